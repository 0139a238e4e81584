"""Opens a directory, a glob, JSON Lines or an `s3://` URL as one source."""

import glob
import os
from collections.abc import Collection, Iterator
from dataclasses import replace
from itertools import takewhile
from pathlib import Path, PurePosixPath
from urllib.parse import unquote

import pyarrow
import pyarrow.fs
from fsspec import AbstractFileSystem
from fsspec.implementations.arrow import ArrowFSWrapper
from fsspec.implementations.local import LocalFileSystem

from consentry.client.loading.arrow_source import is_parquet, read_parquet, spool_stream
from consentry.client.loading.csv_source import open_csv
from consentry.client.loading.ignored_options import check_layout_options
from consentry.client.loading.json_source import is_json_lines, iter_json_pieces
from consentry.client.loading.lake_source import S3_PREFIX, open_lake_path
from consentry.client.loading.options import CsvOptions
from consentry.client.loading.pieces import Piece, TextKind, open_pieces
from consentry.client.loading.source import SOURCE_VIEW, Source, Workspace, check_unchanged
from consentry.model.errors import InvalidRequestError

_FILE_COUNT_MAX = 20_000
_NULL_PARTITIONS = ("__HIVE_DEFAULT_PARTITION__",)
# The files of such a table include rows that it has deleted.
_TABLE_MARKERS = ("/_delta_log/", "/.hoodie/", ".metadata.json")


def is_file_set(location: str) -> bool:
    path = Path(location)
    if location.startswith(S3_PREFIX) or path.is_dir() or is_json_lines(path):
        return True
    return not path.exists() and glob.has_magic(location)


def open_file_set(
    workspace: Workspace, location: str, options: CsvOptions, known_names: Collection[str]
) -> Source:
    root = location.removeprefix(S3_PREFIX).rstrip("/")
    if location.startswith(S3_PREFIX):
        s3, _ = pyarrow.fs.FileSystem.from_uri(S3_PREFIX + root.partition("/")[0])
        file_system = ArrowFSWrapper(s3, skip_instance_cache=True)
    else:
        file_system, root = LocalFileSystem(), str(Path(location).absolute())
    if (source := open_lake_path(workspace, file_system, root, location)) is not None:
        check_layout_options(options)
        return replace(source, text_options=options)
    reader = _FileReader(workspace, file_system, options, known_names)
    pieces: list[Piece] = []
    if file_system.isfile(root):
        pieces += reader.iter_pieces(root)
    else:
        for name in _list_files(file_system, root, location):
            try:
                pieces += (_add_partitions(piece, name) for piece in reader.iter_pieces(name))
            except (InvalidRequestError, pyarrow.ArrowException, UnicodeError) as error:
                raise InvalidRequestError(f"{name}: {error}") from error
    if len(reader.formats) > 1:
        formats = " and ".join(sorted(reader.formats))
        raise InvalidRequestError(f"{location} has {formats} files. Select some with a glob")
    return replace(open_pieces(workspace, pieces), text_options=reader.text_options)


def _list_files(file_system: AbstractFileSystem, root: str, location: str) -> list[str]:
    is_glob = not file_system.exists(root)
    matches = file_system.glob(root, detail=True) if is_glob else {root: {"type": "directory"}}
    names = {
        name
        for match, details in matches.items()
        for name in ([match] if details["type"] == "file" else _find_files(file_system, match))
    }
    if marked := [name for name in names if any(marker in name for marker in _TABLE_MARKERS)]:
        raise InvalidRequestError(
            f"{min(marked)} belongs to a Delta, Iceberg or Hudi table, whose files are not its "
            "rows. Load a Delta table's directory, or an Iceberg table's current .metadata.json"
        )
    depth = len(
        list(takewhile(lambda part: not (is_glob and glob.has_magic(part)), root.split("/")))
    )
    selected = sorted(
        name
        for name in names
        if not any(part[0] in "._" and "=" not in part for part in name.split("/")[depth:])
    )
    if not selected:
        raise InvalidRequestError(f"{location} names no data file")
    if len(selected) > _FILE_COUNT_MAX:
        raise InvalidRequestError(
            f"{location} has over {_FILE_COUNT_MAX:,} files. Load them in parts"
        )
    first_names: dict[str, str] = {}
    for name in selected if isinstance(file_system, LocalFileSystem) else ():
        if (first := first_names.setdefault(os.path.realpath(name), name)) != name:
            raise InvalidRequestError(
                f"{first} and {name} are the same file. Select one with a glob"
            )
    return selected


def _find_files(file_system: AbstractFileSystem, directory: str) -> Iterator[str]:
    """Unlike `find`, this follows links and reports an unreadable directory."""
    for name in file_system.ls(directory, detail=False) if file_system.isdir(directory) else ():
        yield from _find_files(file_system, name) if file_system.isdir(name) else [name]


def _add_partitions(piece: Piece, name: str) -> Piece:
    """Add the values of the `key=value` directories directly above a file that lacks them."""
    directories = list(takewhile(lambda part: "=" in part, PurePosixPath(name).parts[-2::-1]))
    table, kinds = piece.table, dict(piece.text_kinds)
    for key, _, text in (directory.partition("=") for directory in reversed(directories)):
        if (key := unquote(key)).lower() not in map(str.lower, table.column_names):
            value = None if text in _NULL_PARTITIONS else unquote(text, errors="strict")
            values = pyarrow.repeat(pyarrow.scalar(value, pyarrow.string()), table.num_rows)
            table, kinds[key] = table.append_column(key, values), "cell"
    return replace(piece, table=table, text_kinds=kinds, file_name=name)


class _FileReader:
    def __init__(
        self,
        workspace: Workspace,
        file_system: AbstractFileSystem,
        options: CsvOptions,
        known_names: Collection[str],
    ) -> None:
        self._workspace = workspace
        self._file_system = file_system
        self._options = self.text_options = options
        self._known_names = known_names
        self.formats: set[str] = set()

    def iter_pieces(self, name: str) -> Iterator[Piece]:
        path, is_remote = Path(name), not isinstance(self._file_system, LocalFileSystem)
        if is_remote:
            path = self._workspace.directory / f"download{''.join(path.suffixes[-2:])}"
            pyarrow.fs.copy_files(name, str(path), source_filesystem=self._file_system.fs)
        with check_unchanged(path):
            if is_parquet(path):
                check_layout_options(self._options)
                self.formats.add("Parquet")
                table, problems = read_parquet(self._workspace, path)
                yield Piece(table, problems={table.column_names[i]: t for i, t in problems.items()})
            elif is_json_lines(path):
                check_layout_options(replace(self._options, encoding=CsvOptions.encoding))
                self.formats.add("JSON Lines")
                yield from iter_json_pieces(self._workspace, path, self._options.encoding)
            else:
                yield self._read_csv(path)

    def _read_csv(self, path: Path) -> Piece:
        workspace = self._workspace
        source = open_csv(workspace, path, self._options, self._known_names)
        self.formats.add(f"{source.text_options.delimiter!r}-separated")
        self.text_options = source.text_options
        rows = workspace.connection.sql(f"FROM {SOURCE_VIEW}").to_arrow_reader()
        table = spool_stream(workspace, rows).rename_columns(source.names)
        workspace.connection.execute(f"DROP VIEW {SOURCE_VIEW}")
        kinds: dict[str, TextKind] = dict.fromkeys(source.names, "cell")
        return Piece(table, kinds, source.describe_position)
