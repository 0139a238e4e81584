"""Opens a directory, a glob, JSON Lines or an `s3://` URL as one source."""

import glob
import re
from collections.abc import Collection, Iterator
from dataclasses import replace
from pathlib import Path

import duckdb
import pyarrow
from fsspec import AbstractFileSystem
from fsspec.implementations.arrow import ArrowFSWrapper
from fsspec.implementations.local import LocalFileSystem

from consentry.client.loading.arrow_source import is_parquet, read_parquet, spool_stream
from consentry.client.loading.csv_source import open_csv
from consentry.client.loading.file_listing import check_files_unchanged, get_depth, list_files
from consentry.client.loading.ignored_options import check_layout_options
from consentry.client.loading.json_source import is_json_lines, iter_json_pieces
from consentry.client.loading.lake_source import open_lake_path
from consentry.client.loading.options import CsvOptions
from consentry.client.loading.partitions import add_partitions
from consentry.client.loading.pieces import Piece, TextKind, open_pieces
from consentry.client.loading.s3_objects import S3_PREFIX, connect_bucket, download_object
from consentry.client.loading.source import SOURCE_VIEW, Source, Workspace, check_unchanged
from consentry.model.errors import InvalidRequestError

_READ_ERRORS = (InvalidRequestError, duckdb.Error, pyarrow.ArrowException, OSError, UnicodeError)


def is_file_set(location: str) -> bool:
    path = Path(location)
    if location.startswith((S3_PREFIX, "file://")) or path.is_dir() or is_json_lines(path):
        return True
    return not path.exists() and glob.has_magic(location)


def open_file_set(
    workspace: Workspace, location: str, options: CsvOptions, known_names: Collection[str]
) -> Source:
    root = location.removeprefix(S3_PREFIX).rstrip("/")
    if location.startswith(S3_PREFIX):
        file_system = ArrowFSWrapper(connect_bucket(root), skip_instance_cache=True)
    else:
        file_system, root = (
            LocalFileSystem(),
            str(Path(location.removeprefix("file://")).absolute()),
        )
    if (source := open_lake_path(workspace, file_system, root, location)) is not None:
        check_layout_options(options)
        return replace(source, text_options=options)
    reader = _FileReader(workspace, file_system, options, known_names)
    pieces: list[Piece] = []
    is_one_file = file_system.isfile(root) and not location.endswith("/")
    versions = {} if is_one_file else list_files(file_system, root, location)
    for name in versions or [root]:
        try:
            file_name = "" if is_one_file else name
            pieces += (replace(piece, file_name=file_name) for piece in reader.iter_pieces(name))
        except _READ_ERRORS as error:
            if getattr(error, "errno", None):  # Of the system, and not of the file's content
                raise
            cause = str(error).partition("\n")[0].removeprefix(f"{name} ")
            raise InvalidRequestError(f"{name}: {cause}") from error
    if len(reader.formats) > 1:
        formats = " and ".join(sorted(reader.formats))
        raise InvalidRequestError(f"{location} has {formats} files. Select some with a glob")
    if not is_one_file:
        check_files_unchanged(file_system, root, versions)
        pieces = add_partitions(workspace.connection, pieces, get_depth(file_system, root), options)
    source = open_pieces(workspace, pieces)
    header_cells = [reader.header_cells.get(name, name) for name in source.names]
    return replace(source, text_options=reader.text_options, header_cells=header_cells)


def _normalize_spacing(header_cell: str) -> str:
    return re.sub(r"[\s_]+", " ", header_cell).strip().lower()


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
        self.header_cells: dict[str, str] = {}  # By column name
        self.formats: set[str] = set()

    def iter_pieces(self, name: str) -> Iterator[Piece]:
        path, is_remote = Path(name), not isinstance(self._file_system, LocalFileSystem)
        if is_remote:
            path = self._workspace.directory / f"download{''.join(path.suffixes[-2:])}"
            download_object(self._file_system.fs, name, path)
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
        for name, cell in zip(source.names, source.header_cells, strict=True):
            # Names lose their punctuation, which may be all that tells two columns apart.
            first = self.header_cells.setdefault(name, cell)
            if _normalize_spacing(first) != _normalize_spacing(cell):
                raise InvalidRequestError(
                    f"the header has {cell!r} where an earlier file has {first!r}. Load them apart"
                )
        rows = workspace.connection.sql(f"FROM {SOURCE_VIEW}").to_arrow_reader()
        table = spool_stream(workspace, rows).rename_columns(source.names)
        workspace.connection.execute(f"DROP VIEW {SOURCE_VIEW}")
        kinds: dict[str, TextKind] = dict.fromkeys(source.names, "cell")
        return Piece(table, kinds, source.describe_position)
