"""Lists the files of a directory, an S3 prefix or a glob. No file is omitted without an error."""

import glob
import json
import os
import re
from collections.abc import Collection, Iterator, Mapping, Sequence
from fnmatch import fnmatchcase
from itertools import takewhile
from pathlib import Path, PurePosixPath
from typing import NamedTuple

import pyarrow.fs
from fsspec import AbstractFileSystem
from fsspec.implementations.arrow import ArrowFSWrapper

from consentry.model.errors import InvalidRequestError

FileVersion = tuple[int, ...]

_FILE_COUNT_MAX = 20_000
_BACKUP_SUFFIXES = (
    *("~", ".bak", ".old", ".orig", ".tmp", ".temp", ".part", ".partial", "._copying_"),
    *(".filepart", ".crdownload", ".download", ".inprogress", ".incomplete", ".gstmp"),
)
_CODEC_EXTENSION = r"(\.(gz|gzip|bz2|zst|zstd|lz4|snappy|br|brotli))?"
_DATA_EXTENSION = rf"\.(csv|tsv|txt|json|jsonl|ndjson|parquet){_CODEC_EXTENSION}"
_DATA_NAME_PATTERN = re.compile(rf"{_DATA_EXTENSION}$", re.IGNORECASE)
# Such as the random suffix of a download. A number or a date after the extension is none.
_EXTENDED_NAME_PATTERN = re.compile(rf"{_DATA_EXTENSION}\.[^/]*[a-z][^/]*$", re.IGNORECASE)
_ROTATED_NAME_PATTERN = re.compile(
    rf"{_DATA_EXTENSION}\.\d[\d.:_+-]*(T\d[\d.:_+-]*Z?)?{_CODEC_EXTENSION}$", re.IGNORECASE
)
_TRANSACTION_ID_PATTERN = re.compile(r"-tid-(\d+)-")  # In the name of a file from Databricks
_BRACKET_PATTERN = re.compile(r"\[[!^]?+\]?+[^\]]*\]")
_DOT_COMPONENTS = frozenset((".", ".."))


class _Entry(NamedTuple):
    path: str
    is_directory: bool
    version: FileVersion  # Empty unless it is a regular file


def get_depth(file_system: AbstractFileSystem, root: str) -> int:
    """Return how many leading components of a file's name the user has spelled out."""
    parts = root.split("/")
    if file_system.exists(root):
        return len(parts)
    start = len(Path.cwd().parts) if root.startswith(f"{Path.cwd()}/") else 0
    return start + len(list(takewhile(lambda part: not glob.has_magic(part), parts[start:])))


def list_files(file_system: AbstractFileSystem, root: str, location: str) -> dict[str, FileVersion]:
    """Return the data files that `root` selects, sorted by name."""
    versions = _list_versions(file_system, root)
    _check_plain_files(file_system, versions)
    if not versions:
        raise InvalidRequestError(f"{location} names no data file")
    if len(versions) > _FILE_COUNT_MAX:
        raise InvalidRequestError(
            f"{location} has over {_FILE_COUNT_MAX:,} files. Load them in parts"
        )
    _check_finished_files(versions)
    _check_committed_files(file_system, versions)
    for name, version in versions.items():
        if not version:
            raise InvalidRequestError(f"{name} is a broken link or no regular file")
    if not isinstance(file_system, ArrowFSWrapper):
        for name in _list_aliases(file_system, root, versions):
            del versions[name]
    return versions


def _list_aliases(file_system: AbstractFileSystem, root: str, names: Collection[str]) -> list[str]:
    """Return the further names of files that a glob matches more than once, as through `latest`."""
    directory = "/".join(root.split("/")[: get_depth(file_system, root)]) or "/"
    real_directory = os.path.realpath(directory)
    real_names = {name: os.path.realpath(name) for name in names}
    direct_names = {
        name
        for name in names
        if os.path.relpath(name, directory) == os.path.relpath(real_names[name], real_directory)
    }
    # Of a file that only links reach, the direct name is the last one in a chain of links.
    direct_files = {real_names[name] for name in direct_names}
    targets = {
        name: {item for item in _iter_link_targets(name) if real_names.get(item) == real_name}
        for name, real_name in real_names.items()
        if real_name not in direct_files
    }
    direct_names |= {item for items in targets.values() for item in items if not targets[item]}
    first_names: dict[str, str] = {}
    aliases = []
    for name in sorted(names, key=lambda name: name not in direct_names):
        if (first := first_names.setdefault(real_names[name], name)) == name:
            continue
        adds_partition = not set(_list_partitions(name)) <= set(_list_partitions(first))
        is_alias = not adds_partition if first in direct_names else _is_directory_alias(first, name)
        if file_system.exists(root) or not is_alias:
            raise InvalidRequestError(
                f"{first} and {name} are the same file. Select one with a glob"
            )
        aliases.append(name)
    return aliases


def _iter_link_targets(name: str) -> Iterator[str]:
    """Yield `name` with one of its links replaced by that link's target, for each link."""
    path = Path(name)
    for link in filter(Path.is_symlink, (path, *path.parents)):
        yield os.path.normpath(link.parent / link.readlink() / path.relative_to(link))


def _list_partitions(name: str) -> tuple[str, ...]:
    return tuple(part for part in Path(name).parent.parts if "=" in part)


def _check_finished_files(names: Collection[str]) -> None:
    """Refuse a known temporary suffix, and any other beside names that end with their format."""
    other_names = [name for name in names if not _DATA_NAME_PATTERN.search(name)]
    for name in other_names:
        if name.lower().endswith(_BACKUP_SUFFIXES) or (
            len(other_names) < len(names)
            and _EXTENDED_NAME_PATTERN.search(name)
            and not _ROTATED_NAME_PATTERN.search(name)
        ):
            raise InvalidRequestError(f"{name} is a backup or unfinished. Omit it with a glob")


def _check_committed_files(file_system: AbstractFileSystem, names: Collection[str]) -> None:
    """Databricks keeps the files of failed and overwritten jobs until a VACUUM."""
    paths = [PurePosixPath(name) for name in names]
    directories = {path.parent for path in paths if _TRANSACTION_ID_PATTERN.search(path.name)}
    for directory in sorted(directories):
        siblings = {PurePosixPath(n).name for n in file_system.ls(str(directory), detail=False)}
        commits = {
            name: _read_commit(file_system, f"{directory}/{name}")
            for name in siblings
            if name.startswith("_committed_")
        }
        removed_names = {name for commit in commits.values() for name in commit.get("removed", ())}
        for path in (path for path in paths if path.parent == directory):
            is_committed = True
            if match := _TRANSACTION_ID_PATTERN.search(path.name):
                commit = commits.get(f"_committed_{match[1]}")
                is_started = f"_started_{match[1]}" in siblings
                is_committed = path.name in commit.get("added", ()) if commit else not is_started
            if path.name in removed_names or not is_committed:
                raise InvalidRequestError(
                    f"{path} is removed or uncommitted according to the _committed_ files beside "
                    "it. Run VACUUM on the directory in Databricks, or omit the file with a glob"
                )


def _read_commit(file_system: AbstractFileSystem, name: str) -> dict[str, set[str]]:
    try:
        commit = json.loads(file_system.cat_file(name))
        return {key: set(commit.get(key, ())) for key in ("added", "removed")}
    except (ValueError, AttributeError, TypeError):
        raise InvalidRequestError(f"{name} is no complete commit file of Databricks") from None


def _is_directory_alias(first: str, second: str) -> bool:
    """Return whether two names of a file differ only by a link such as `latest -> 2026`."""
    paths = Path(first), Path(second)
    partitions = {_list_partitions(first), _list_partitions(second)}
    return len({path.parent.resolve() / path.name for path in paths}) == len(partitions) == 1


def check_files_unchanged(
    file_system: AbstractFileSystem, root: str, versions: Mapping[str, FileVersion]
) -> None:
    """A job that rewrites the files one by one would otherwise give a mix of two exports."""
    current_versions = _list_versions(file_system, root)
    for name, version in versions.items():
        if current_versions.get(name) != version:
            raise InvalidRequestError(f"{name} changed during the load. Nothing was loaded")


def _list_versions(file_system: AbstractFileSystem, root: str) -> dict[str, FileVersion]:
    parts, depth = root.split("/"), get_depth(file_system, root)
    directory = "/".join(parts[:depth]) or "/"
    for pattern in parts[depth:]:
        if "**" in pattern and pattern != "**":
            raise InvalidRequestError(
                f"invalid glob component {pattern!r}: write ** as a whole component, as in **/*.csv"
            )
    entries = _iter_matches(file_system, directory, parts[depth:])
    return {entry.path: entry.version for entry in sorted(entries)}


def _iter_matches(
    file_system: AbstractFileSystem, directory: str, patterns: Sequence[str]
) -> Iterator[_Entry]:
    """Yield the files that `patterns` match, and those below a directory that they match.

    The globs of fsspec and of the standard library skip links or unreadable directories.
    """
    if not patterns or patterns[0] == "**":
        for entry in _iter_files(file_system, directory):
            parts = entry.path[len(directory) :].strip("/").split("/")
            if _is_match(parts, patterns) or _is_broken_link(entry):
                yield entry
        return
    for entry in _list_entries(file_system, directory, is_recursive=False):
        if _is_name_match(entry.path.rpartition("/")[2], patterns[0]):
            if entry.is_directory:
                yield from _iter_matches(file_system, entry.path, patterns[1:])
            elif len(patterns) == 1 or _is_broken_link(entry):
                yield entry


def _is_broken_link(entry: _Entry) -> bool:
    """Its target may be a directory of matching files, on a volume that is not mounted.

    The name does not exclude that: `2026.Q2` and Spark's `part.parquet` are directories.
    """
    return not entry.version and not os.path.exists(entry.path)


def _is_name_match(name: str, pattern: str) -> bool:
    """As in a shell, `[^a]` is `[!a]`."""
    pattern = _BRACKET_PATTERN.sub(lambda match: re.sub(r"^\[\^", "[!", match[0]), pattern)
    return fnmatchcase(name, pattern)


def _is_match(parts: Sequence[str], patterns: Sequence[str]) -> bool:
    """Return whether `patterns` match the first components of `parts`."""
    if not patterns or not parts:
        return not patterns
    if patterns[0] == "**":
        return _is_match(parts, patterns[1:]) or _is_match(parts[1:], patterns)
    return _is_name_match(parts[0], patterns[0]) and _is_match(parts[1:], patterns[1:])


def _iter_files(
    file_system: AbstractFileSystem, directory: str, parents: tuple[str, ...] = ()
) -> Iterator[_Entry]:
    if isinstance(file_system, ArrowFSWrapper):
        entries = _list_entries(file_system, directory, is_recursive=True)
        yield from (entry for entry in entries if not entry.is_directory)
        return
    if (real_path := os.path.realpath(directory)) in parents:
        raise InvalidRequestError(f"{directory} links to a directory that contains it")
    for entry in _list_entries(file_system, directory, is_recursive=False):
        if entry.is_directory:
            yield from _iter_files(file_system, entry.path, (*parents, real_path))
        else:
            yield entry


def _list_entries(
    file_system: AbstractFileSystem, directory: str, *, is_recursive: bool
) -> list[_Entry]:
    """Omit hidden names, such as `_SUCCESS`. Only S3 supports `is_recursive`."""
    if isinstance(file_system, ArrowFSWrapper):
        entries = _iter_objects(file_system.fs, directory, is_recursive)
    else:
        entries = _iter_local_entries(directory)
    return [entry for entry in entries if not _is_hidden(entry, directory)]


def _is_hidden(entry: _Entry, directory: str) -> bool:
    """A partition's directory such as `_year=2026` is not hidden, and neither is a link to one."""
    parts = entry.path[len(directory) :].split("/")
    if entry.version and parts[-1].startswith("_"):
        return True
    return any(part.startswith(".") or (part.startswith("_") and "=" not in part) for part in parts)


def _iter_local_entries(directory: str) -> Iterator[_Entry]:
    for path in Path(directory).iterdir() if os.path.isdir(directory) else ():
        if path.is_file():
            status = path.stat()
            yield _Entry(str(path), False, (status.st_ino, status.st_size, status.st_mtime_ns))
        else:
            yield _Entry(str(path), path.is_dir(), ())


def _iter_objects(s3: pyarrow.fs.FileSystem, prefix: str, is_recursive: bool) -> Iterator[_Entry]:
    """In S3, a name can be both an object and a prefix."""
    selector = pyarrow.fs.FileSelector(prefix, allow_not_found=True, recursive=is_recursive)
    entries = s3.get_file_info(selector)
    prefixes = {entry.path for entry in entries if not entry.is_file}
    for entry in entries:
        if entry.is_file and "//" in entry.path:
            raise InvalidRequestError(f"cannot read {entry.path}: its key has an empty component")
        relative_path = entry.path[len(prefix) :].strip("/")
        has_dot_component = not _DOT_COMPONENTS.isdisjoint(relative_path.split("/"))
        if entry.is_file and has_dot_component:
            raise InvalidRequestError(f"cannot read {entry.path}: its key has a . or .. component")
        if not is_recursive and (has_dot_component or not relative_path):
            list(_iter_objects(s3, prefix, is_recursive=True))  # Raises for such a key
        elif not entry.is_file:
            yield _Entry(entry.path, True, ())
        # Hadoop marks a directory with an empty object.
        elif entry.size or not (entry.path in prefixes or entry.path.endswith("_$folder$")):
            yield _Entry(entry.path, False, (entry.size, entry.mtime_ns))


def _check_plain_files(file_system: AbstractFileSystem, names: Collection[str]) -> None:
    """Refuse the files of a table with a log, which include deleted or uncommitted rows."""
    for directory in sorted({parent for name in names for parent in PurePosixPath(name).parents}):
        if not directory.name:
            continue
        if (
            file_system.isdir(f"{directory}/_delta_log")
            or file_system.isdir(f"{directory}/.hoodie")
            or _has_iceberg_metadata(file_system, f"{directory}/metadata")
        ):
            raise InvalidRequestError(
                f"{directory} is a Delta, Iceberg or Hudi table, whose files are not its rows. "
                "Load a Delta table's directory, or an Iceberg table's current .metadata.json"
            )
        if file_system.isdir(f"{directory}/_spark_metadata"):
            raise InvalidRequestError(
                f"{directory} is the output of a Spark streaming query, whose files are not its "
                "rows: only _spark_metadata lists the committed ones. Export it with a batch query"
            )


def _has_iceberg_metadata(file_system: AbstractFileSystem, directory: str) -> bool:
    names = file_system.ls(directory, detail=False) if file_system.isdir(directory) else ()
    return any(name.endswith(".metadata.json") for name in names)
