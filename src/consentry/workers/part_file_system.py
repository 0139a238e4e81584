"""The file system through which DuckDB reads table parts. It returns only verified bytes."""

import contextlib
import datetime
import os
import sys
import threading
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cache, lru_cache
from typing import NamedTuple

import pyarrow.parquet
from fsspec import AbstractFileSystem

from consentry.columnar.parquet_statistics import has_trusted_statistics
from consentry.ir.plan import Column
from consentry.model.part_files import (
    BLOCK_BYTES,
    BLOCK_CHECKSUM_BYTES,
    CorruptPartError,
    PartFile,
    compute_block_checksum,
)
from consentry.model.sql import quote_identifier, quote_literal
from consentry.workers import database
from consentry.workers.shared_files import SharedFile

_PROTOCOL = "part"
URL_PREFIX = f"{_PROTOCOL}://"
_CACHED_PART_COUNT_MAX = 8192
_SMALL_READ_BYTES_MAX = 16 << 10
_TRAILER_BYTES = 8  # A Parquet file ends with its footer's length and a magic number
# A part is immutable. DuckDB trusts a cached footer only if the file is not recent.
_MODIFIED_AT = datetime.datetime(2000, 1, 1, tzinfo=datetime.UTC)


@dataclass(slots=True)
class _Mount:
    part: PartFile
    reference_count: int = 0
    failure_count: int = 0


_mounts: dict[str, _Mount] = {}  # By blob id
_mounts_lock = threading.Lock()


@contextlib.contextmanager
def mount_parts(parts: Sequence[PartFile]) -> Iterator[None]:
    """Let DuckDB read `parts`. If a read of one fails, the body's error is `CorruptPartError`."""
    with _mounts_lock:
        register_file_system()
        mounts = [_mounts.setdefault(part.blob_id, _Mount(part)) for part in parts]
        for mount in mounts:
            mount.reference_count += 1
    failure_count = sum(mount.failure_count for mount in mounts)
    try:
        yield
    except Exception:
        # DuckDB and Arrow keep only the text of an exception that passes through them.
        if sum(mount.failure_count for mount in mounts) > failure_count:
            raise CorruptPartError("a table part is unreadable or fails its checksum") from None
        raise
    finally:
        with _mounts_lock:
            for mount in mounts:
                mount.reference_count -= 1
                if not mount.reference_count:
                    del _mounts[mount.part.blob_id]


def read_part(part: PartFile) -> memoryview:
    with mount_parts([part]):
        return _PartReader(_mounts[part.blob_id]).read(part.byte_count)


def format_relation(
    parts: Sequence[PartFile], columns: Sequence[Column], virtual_names: Sequence[str] = ()
) -> str:
    """Return the SQL relation that reads `columns` of `parts` while they are mounted.

    A column is NULL in the parts that were written before it was added, or got its type. Without
    `columns` the relation has the first part's own columns, and DuckDB knows their bounds.
    `virtual_names` are those of DuckDB's virtual columns that the caller reads.
    """
    # Column names ignore the case of every letter, but DuckDB ignores only that of ASCII letters.
    spellings = {column.name.lower(): {_fold_ascii(column.name): column} for column in columns}
    for name in dict.fromkeys(name for part in parts for name in _read_column_names(part)):
        if known := spellings.get(name.lower()):
            known.setdefault(_fold_ascii(name), Column(name, next(iter(known.values())).type))
    stored_columns = [column for known in spellings.values() for column in known.values()]
    relation = _format_read(parts, stored_columns)
    # DuckDB pushes no filter below an offset, so it decides none by the parts' statistics.
    barrier = "" if all(read_footer(part).has_trusted_statistics for part in parts) else " OFFSET 0"
    if len(stored_columns) == len(columns):
        items = ["*", *virtual_names]
        return f"(SELECT {', '.join(items)} FROM {relation}{barrier})" if barrier else relation
    items = [
        f"coalesce({', '.join(quote_identifier(item.name) for item in known.values())}) "
        f"AS {quote_identifier(column.name)}"
        for column, known in zip(columns, spellings.values(), strict=True)
    ]
    return f"(SELECT {', '.join([*items, *virtual_names])} FROM {relation}{barrier})"


def has_columns(part: PartFile, columns: Sequence[Column]) -> bool:
    """Return whether DuckDB resolves the name of each of `columns` to a column of the file."""
    names = set(map(_fold_ascii, _read_column_names(part)))
    return all(_fold_ascii(column.name) in names for column in columns)


class Footer(NamedTuple):
    row_count: int
    writer: str
    has_trusted_statistics: bool
    null_counts: dict[str, int]  # By name, of the flat columns that have a trusted count
    uncompressed_bytes: Counter[str]  # By lowercase name. A dictionary has each value once


@lru_cache(maxsize=_CACHED_PART_COUNT_MAX)
def read_footer(part: PartFile) -> Footer:
    with mount_parts([part]):
        reader = _PartReader(_mounts[part.blob_id])
        reader.seek(part.byte_count - _TRAILER_BYTES)
        byte_count = int.from_bytes(reader.read(4), "little") + _TRAILER_BYTES
        reader.seek(max(part.byte_count - byte_count, 0))
        metadata = pyarrow.parquet.read_metadata(pyarrow.BufferReader(reader.read(byte_count)))
    writer = sys.intern(metadata.created_by or "")
    row_groups, null_counts = list(map(metadata.row_group, range(metadata.num_row_groups))), {}
    sizes = Counter[str]()
    for index, column in enumerate(metadata.schema):
        name = column.path if column.path == column.name else column.path.partition(".")[0]
        chunk_sizes = (row_group.column(index).total_uncompressed_size for row_group in row_groups)
        sizes[sys.intern(name.lower())] += sum(chunk_sizes)
    if not has_trusted_statistics(metadata):
        return Footer(metadata.num_rows, writer, False, {}, sizes)
    for index, column in enumerate(metadata.schema):
        if column.path == column.name and not column.max_repetition_level:
            chunks = [row_group.column(index).statistics for row_group in row_groups]
            if all(item is not None and item.has_null_count for item in chunks):
                null_counts[sys.intern(column.name)] = sum(item.null_count for item in chunks)
    return Footer(metadata.num_rows, writer, True, null_counts, sizes)


def _fold_ascii(name: str) -> bytes:
    return name.encode().lower()


@lru_cache(maxsize=_CACHED_PART_COUNT_MAX)
def _read_column_names(part: PartFile) -> tuple[str, ...]:
    with mount_parts([part]), database.open_cursor() as cursor:
        return tuple(map(sys.intern, cursor.sql(f"FROM {_format_read([part], ())}").columns))


def _format_read(parts: Sequence[PartFile], columns: Sequence[Column]) -> str:
    fields = ", ".join(
        f"{(name := quote_literal(column.name))}: "
        f"{{name: {name}, type: {quote_literal(column.type)}, default_value: NULL}}"
        for column in columns
    )
    urls = ", ".join(quote_literal(URL_PREFIX + part.blob_id) for part in parts)
    # Other writers leave NaN out of a column's bounds, from which DuckDB would decide a filter.
    options = "hive_partitioning = false, can_have_nan = true"
    schema = f"schema = MAP {{{fields}}}, " if columns else ""
    return f"read_parquet([{urls}], {schema}{options})"


@cache
def register_file_system() -> None:
    with database.open_cursor() as cursor:
        cursor.register_filesystem(PartFileSystem())


class _PartReader(SharedFile):
    def __init__(self, mount: _Mount) -> None:
        super().__init__()
        self._mount = mount
        # The last verified ranges, with their offsets. DuckDB alternates between columns and
        # its Bloom filters, which are a few bytes at the end of the file.
        self._ranges = {is_small: (0, memoryview(b"")) for is_small in (False, True)}

    def read(self, byte_count: int = -1, /) -> memoryview:
        start = self.tell()
        end = self.seek(min(start + byte_count, self._mount.part.byte_count))
        for offset, blocks in self._ranges.values():
            if offset <= start <= end <= offset + len(blocks):
                return blocks[start - offset : end - offset]
        offset = start - start % BLOCK_BYTES
        try:
            blocks = _read_blocks(self._mount.part, offset, end + -end % BLOCK_BYTES)
        except OSError:
            self._mount.failure_count += 1
            raise
        self._ranges[byte_count <= _SMALL_READ_BYTES_MAX] = offset, blocks
        return blocks[start - offset : end - offset]


def _read_blocks(part: PartFile, start: int, end: int) -> memoryview:
    """Raise `OSError` unless every block from `start` to `end` has its checksum."""
    descriptor = os.open(part.path, os.O_RDONLY)
    try:
        data = os.pread(descriptor, min(end, part.byte_count) - start, start)
    finally:
        os.close(descriptor)
    view = memoryview(data)
    for offset in range(start, end, BLOCK_BYTES):
        checksum = compute_block_checksum(view[offset - start : offset - start + BLOCK_BYTES])
        if not part.block_checksums.startswith(
            checksum, offset // BLOCK_BYTES * BLOCK_CHECKSUM_BYTES
        ):
            raise OSError(f"the block at offset={offset} of part {part.blob_id} is corrupt")
    return view


class PartFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """Has the methods that DuckDB calls to read a Parquet file."""

    protocol = _PROTOCOL

    def glob(self, path: str) -> list[str]:
        return [path]

    def open(self, path: str, mode: str) -> _PartReader:
        return _PartReader(_get_mount(path))

    def size(self, path: str) -> int:
        return _get_mount(path).part.byte_count

    def modified(self, path: str) -> datetime.datetime:
        return _MODIFIED_AT


def _get_mount(url: str) -> _Mount:
    return _mounts[url.removeprefix(URL_PREFIX)]
