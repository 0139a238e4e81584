"""Reads single rows of parts through a map of their Parquet pages.

DuckDB reads a whole column chunk to return one row of it. A part's page map has the offset and
checksum of each page, so that only the pages with the rows are read and decoded.
"""

import itertools
import os
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import numpy
import pyarrow
from blake3 import blake3

from consentry.columnar.parquet_pages import (
    NO_DICTIONARY,
    ColumnFormat,
    Page,
    decode_rows,
    iter_columns,
)
from consentry.ir.columns import Column
from consentry.model.part_files import (
    BLOCK_CHECKSUM_BYTES,
    INDEX_DIRECTORY_SUFFIX,
    PartFile,
    compute_block_checksum,
)
from consentry.workers.part_file_system import read_footer, read_part

_MAPPED_WRITERS = ("DuckDB", "parquet-cpp-arrow")  # The page parser is tested on their files
_FORMAT_VERSION = b"1"
# Pages are decoded together until they reach either.
_BATCH_ROW_COUNT = 1 << 20
_BATCH_BYTES = 4 << 20
# The types for which Arrow and DuckDB read the same values from Parquet, besides decimals
_TYPE_NAMES = {
    "bool": "BOOLEAN",
    "float": "FLOAT",
    "double": "DOUBLE",
    "string": "VARCHAR",
    "binary": "BLOB",
    "extension<arrow.uuid>": "UUID",
    "date32[day]": "DATE",
    "time64[us]": "TIME",
    "timestamp[us]": "TIMESTAMP",
    "timestamp[ns]": "TIMESTAMP_NS",
    "timestamp[us, tz=UTC]": "TIMESTAMP WITH TIME ZONE",
} | {
    f"{prefix}int{bit_count}": prefix.upper() + name
    for bit_count, name in {8: "TINYINT", 16: "SMALLINT", 32: "INTEGER", 64: "BIGINT"}.items()
    for prefix in ("", "u")
}


class _ColumnMap(msgspec.Struct, array_like=True):
    format: ColumnFormat
    checksums: bytes  # Concatenated
    locations: list[bytes]  # For each field of `PageLocation`, a 32-bit integer per page
    type: str | None = None  # DuckDB's name for the decoded values


PartMap = dict[str, _ColumnMap]  # By column name

_decoder = msgspec.msgpack.Decoder(PartMap)


def ensure_page_map(part: PartFile) -> None:
    """Write the map unless it is intact. A file that cannot be mapped gets an empty one."""
    path = Path(_get_path(part))
    if _read_map(part) is not None:
        path.touch()
        return
    columns: PartMap = {}
    if read_footer(part).writer.startswith(_MAPPED_WRITERS):
        with suppress(LookupError, ValueError, OverflowError, pyarrow.ArrowException):
            columns = _map_columns(read_part(part))
    data = msgspec.msgpack.encode(columns)
    path.parent.mkdir(mode=0o700, exist_ok=True)
    path.write_bytes(data + _compute_checksum(part, data))


def find_page_map(part: PartFile, columns: Sequence[Column]) -> PartMap:
    """Return an empty map unless it is intact, and has each of `columns` with its name and type."""
    part_map = _read_map(part) or {}
    selected = {c.name: m for c in columns if (m := part_map.get(c.name)) and m.type == c.type}
    return selected if len(selected) == len(columns) else {}


def fetch_rows(requests: Sequence[tuple[PartFile, PartMap, Sequence[int]]]) -> pyarrow.Table:
    """Each request has a result of `find_page_map` for the same columns, and sorted row numbers.

    Raises `OSError` if a page fails its checksum.
    """
    names = list(requests[0][1])
    columns = ([(part, maps[name], numbers) for part, maps, numbers in requests] for name in names)
    return pyarrow.table(list(map(_fetch_column, columns)), names=names)


def _fetch_column(requests: Sequence[tuple[PartFile, _ColumnMap, Sequence[int]]]) -> pyarrow.Array:
    arrays: list[pyarrow.Array] = []
    for column_format, group in itertools.groupby(requests, lambda request: request[1].format):
        pages = (page for request in group for page in _read_pages(*request))
        arrays += (decode_rows(column_format, batch) for batch in _iter_batches(pages))
    return pyarrow.concat_arrays(arrays)


def _iter_batches(pages: Iterator[Page]) -> Iterator[list[Page]]:
    batch, row_count, byte_count = list[Page](), 0, 0
    for page in pages:
        if row_count >= _BATCH_ROW_COUNT or byte_count >= _BATCH_BYTES:
            yield batch
            batch, row_count, byte_count = [], 0, 0
        batch.append(page)
        row_count += page.row_count
        byte_count += len(page.data) + len(page.dictionary)
    yield batch


def _read_pages(part: PartFile, column: _ColumnMap, row_numbers: Sequence[int]) -> list[Page]:
    descriptor = os.open(part.path, os.O_RDONLY)
    try:
        return _select_pages(column, row_numbers, partial(os.pread, descriptor))
    finally:
        os.close(descriptor)


def _select_pages(
    column: _ColumnMap, row_numbers: Sequence[int], read_range: Callable[[int, int], bytes]
) -> list[Page]:
    """`read_range` receives a length and an offset."""
    row_ends, offsets, lengths, dictionary_indexes = (
        memoryview(data).cast("i") for data in column.locations
    )

    def read_page(index: int) -> bytes:
        data = read_range(lengths[index], offsets[index])
        checksum = compute_block_checksum(data)
        if not column.checksums.startswith(checksum, index * BLOCK_CHECKSUM_BYTES):
            raise OSError(f"the page at offset={offsets[index]} fails its checksum")
        return data

    pages, dictionaries = [], {NO_DICTIONARY: b""}
    for index, numbers in itertools.groupby(row_numbers, lambda n: bisect_right(row_ends, n)):
        if (dictionary_index := dictionary_indexes[index]) not in dictionaries:
            dictionaries[dictionary_index] = read_page(dictionary_index)
        start, dictionary = row_ends[index - 1] if index else 0, dictionaries[dictionary_index]
        row_indexes = [number - start for number in numbers]
        pages.append(Page(read_page(index), dictionary, row_ends[index] - start, row_indexes))
    return pages


def _map_columns(data: memoryview) -> PartMap:
    def read_range(length: int, offset: int) -> bytes:
        return bytes(data[offset : offset + length])

    columns = {}
    for column_format, pages in iter_columns(data):
        column = columns[column_format.name] = _ColumnMap(
            column_format,
            b"".join(compute_block_checksum(data[p.offset : p.offset + p.length]) for p in pages),
            [items.tobytes() for items in numpy.array(pages, numpy.int32).T],
        )
        arrow_type = decode_rows(column_format, _select_pages(column, [0], read_range)).type
        column.type = _TYPE_NAMES.get(str(arrow_type))
        if pyarrow.types.is_decimal128(arrow_type):
            column.type = f"DECIMAL({arrow_type.precision},{arrow_type.scale})"
    return columns


def _get_path(part: PartFile) -> str:
    return f"{part.path}{INDEX_DIRECTORY_SUFFIX}/pages"


def _compute_checksum(part: PartFile, data: bytes | memoryview) -> bytes:
    key = blake3(_FORMAT_VERSION + part.block_checksums).digest()
    return blake3(data, key=key).digest(BLOCK_CHECKSUM_BYTES)


def _read_map(part: PartFile) -> PartMap | None:
    with suppress(OSError), open(_get_path(part), "rb", buffering=0) as file:
        data = memoryview(file.read())
        if _compute_checksum(part, data[:-BLOCK_CHECKSUM_BYTES]) == data[-BLOCK_CHECKSUM_BYTES:]:
            return _decoder.decode(data[:-BLOCK_CHECKSUM_BYTES])
    return None
