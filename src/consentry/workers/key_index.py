"""The file that maps the hashes of one column's values to row numbers of one part.

An entry has 64 bits: 39 of the value's hash, a flag, and a row number. A value with many rows has
one flagged entry, with their count. The file has the sorted entries in blocks, then the first entry
of each block, and then the block count. Each of the first two ends with a checksum, whose key
covers the part's contents, the column and the hash function. So the index of other rows is corrupt.
"""

import os
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import duckdb
import numpy
from blake3 import blake3

from consentry.ir.columns import Column
from consentry.model.part_files import INDEXED_ROW_COUNT_MAX, PartFile, get_index_path
from consentry.model.sql import quote_identifier
from consentry.model.thresholds import get_thresholds
from consentry.workers import database
from consentry.workers.page_maps import ensure_page_map
from consentry.workers.part_file_system import format_relation, mount_parts

_FORMAT_VERSION = 1
_BACKGROUND_NICENESS_INCREMENT = 19
_ROW_MASK = INDEXED_ROW_COUNT_MAX
_COUNT_FLAG = _ROW_MASK + 1
_LOW_MASK = _COUNT_FLAG | _ROW_MASK
_HASH_MASK = (1 << 64) - 1 - _LOW_MASK
_ENTRY_BYTES = 8
_CHECKSUM_BYTES = 16
_BLOCK_BYTES = 4096
_BLOCK_ENTRY_COUNT = (_BLOCK_BYTES - _CHECKSUM_BYTES) // _ENTRY_BYTES


class Candidates(NamedTuple):
    """The rows of a part that may pass a condition."""

    row_count: int  # An upper bound
    row_numbers: frozenset[int] | None = None  # None if a scan reads that many rows faster


def format_hash(value_sql: str) -> str:
    return f"(hash({value_sql}) & {_HASH_MASK}::UBIGINT)"


def find_candidates(part: PartFile, column: Column, hashes: Sequence[int]) -> Candidates | None:
    """Return None unless the index is intact. `hashes` are sorted results of `format_hash`."""
    row_count, row_numbers = 0, []
    with suppress(OSError), _open_index(part, column) as index:
        for entry in index.iter_entries(hashes):
            if entry & _COUNT_FLAG:
                row_count += entry & _ROW_MASK
            else:
                row_count += 1
                row_numbers.append(entry & _ROW_MASK)
        is_listed = len(row_numbers) == row_count <= get_thresholds().fetched_row_count_max
        return Candidates(row_count, frozenset(row_numbers) if is_listed else None)
    return None


def run_build(part: PartFile, columns: tuple[Column, ...], is_background: bool) -> list[Column]:
    """Call `ensure_indexes`. Return the columns whose values are all too frequent to be fetched."""
    # Niceness belongs to a thread, and an unprivileged process cannot lower it again.
    increment = _BACKGROUND_NICENESS_INCREMENT if is_background else 0
    with ThreadPoolExecutor(1, initializer=os.nice, initargs=(increment,)) as executor:
        executor.submit(ensure_indexes, part, columns).result()
    return [column for column in columns if _has_only_frequent_values(part, column)]


def ensure_indexes(part: PartFile, columns: tuple[Column, ...]) -> None:
    """Build each index that is missing or corrupt, and mark the others as used."""
    with suppress(OSError):
        ensure_page_map(part)
    for column in columns:
        path = Path(get_index_path(part.path, column.name, column.type))
        try:
            with _open_index(part, column) as index:
                index.verify_blocks()
            path.touch()
        except OSError:
            # Such as a full disk, or a value that cannot be cast. Scans need no index.
            with suppress(OSError, duckdb.Error):
                _write_index(part, column, path)


def _has_only_frequent_values(part: PartFile, column: Column) -> bool:
    with suppress(OSError), _open_index(part, column) as index:
        entries = index.read_block(0)
        return len(entries) < _BLOCK_ENTRY_COUNT and all(item & _COUNT_FLAG for item in entries)
    return False


def _write_index(part: PartFile, column: Column, path: Path) -> None:
    """The file is not synced: an incomplete one fails its checksums."""
    entries, key = _compute_entries(part, column), _derive_key(part, column)
    directory = entries[::_BLOCK_ENTRY_COUNT]
    directory_checksum = _compute_checksum(key, directory.tobytes())
    path.parent.mkdir(mode=0o700, exist_ok=True)
    path.unlink(missing_ok=True)
    with path.open("xb") as file:
        for block_index, offset in enumerate(range(0, len(entries), _BLOCK_ENTRY_COUNT)):
            block = entries[offset : offset + _BLOCK_ENTRY_COUNT].tobytes()
            block_key = _derive_block_key(directory_checksum, block_index)
            file.write(block + _compute_checksum(block_key, block))
        file.write(directory.tobytes() + directory_checksum + len(directory).to_bytes(8, "little"))


def _compute_entries(part: PartFile, column: Column) -> numpy.ndarray:
    name = quote_identifier(column.name)
    source = f"SELECT {database.format_casts([column])} FROM {format_relation([part], [column])}"
    sql = f"SELECT {format_hash(name)} AS hashes, {name} IS NOT NULL AS are_valid FROM ({source})"
    with mount_parts([part]), database.open_cursor() as cursor:
        arrays = cursor.execute(sql).fetchnumpy()
    hashes = numpy.asarray(arrays["hashes"])
    if len(hashes) > INDEXED_ROW_COUNT_MAX:
        raise OSError(f"part {part.blob_id} has too many rows for an index")
    entries = hashes | numpy.arange(len(hashes), dtype=numpy.uint64)
    entries = numpy.sort(entries[numpy.asarray(arrays["are_valid"])])
    hashes = entries & numpy.uint64(_HASH_MASK)
    starts = numpy.flatnonzero(numpy.diff(hashes, prepend=numpy.uint64(1)))
    counts = numpy.diff(starts, append=len(entries))
    are_frequent = counts > get_thresholds().fetched_row_count_max
    are_kept, starts = numpy.repeat(~are_frequent, counts), starts[are_frequent]
    entries[starts] = hashes[starts] | (counts[are_frequent] | _COUNT_FLAG).astype(numpy.uint64)
    are_kept[starts] = True
    return entries[are_kept]


def _derive_key(part: PartFile, column: Column) -> bytes:
    identity = repr((_FORMAT_VERSION, duckdb.__version__, column.name, column.type))
    return blake3(identity.encode() + part.block_checksums).digest()


def _derive_block_key(directory_checksum: bytes, block_index: int) -> bytes:
    return directory_checksum + block_index.to_bytes(16, "little")


def _compute_checksum(key: bytes, data: bytes) -> bytes:
    return blake3(data, key=key).digest(_CHECKSUM_BYTES)


@contextmanager
def _open_index(part: PartFile, column: Column) -> Iterator["_IndexReader"]:
    descriptor = os.open(get_index_path(part.path, column.name, column.type), os.O_RDONLY)
    try:
        yield _IndexReader(descriptor, _derive_key(part, column))
    finally:
        os.close(descriptor)


class _IndexReader:
    """Raises `OSError` for bytes that fail their checksum. With mmap, a bad sector is SIGBUS."""

    def __init__(self, descriptor: int, key: bytes) -> None:
        self._descriptor = descriptor
        end = os.lseek(descriptor, -8, os.SEEK_END)
        block_count = int.from_bytes(os.pread(descriptor, 8, end), "little")
        self._blocks_end = end - _CHECKSUM_BYTES - block_count * _ENTRY_BYTES
        self._directory, self._checksum = self._read_entries(self._blocks_end, end, key)

    def iter_entries(self, hashes: Sequence[int]) -> Iterator[int]:
        block: Sequence[int] = ()
        block_index = None
        for low in hashes:
            high = low | _LOW_MASK
            first_index = max(bisect_right(self._directory, low) - 1, 0)
            for index in range(first_index, bisect_right(self._directory, high)):
                if index != block_index:
                    block, block_index = self.read_block(index), index
                yield from block[bisect_left(block, low) : bisect_right(block, high)]

    def verify_blocks(self) -> None:
        for index in range(len(self._directory)):
            self.read_block(index)

    def read_block(self, index: int) -> Sequence[int]:
        start, key = index * _BLOCK_BYTES, _derive_block_key(self._checksum, index)
        return self._read_entries(start, min(start + _BLOCK_BYTES, self._blocks_end), key)[0]

    def _read_entries(self, start: int, end: int, key: bytes) -> tuple[Sequence[int], bytes]:
        """Return the entries of a range of the file, and the checksum that ends it."""
        data = os.pread(self._descriptor, end - start, start) if 0 <= start < end else b""
        entries, checksum = data[:-_CHECKSUM_BYTES], data[-_CHECKSUM_BYTES:]
        if _compute_checksum(key, entries) != checksum:
            raise OSError(f"the key index fails its checksum at offset={start}")
        return memoryview(entries).cast("Q"), checksum
