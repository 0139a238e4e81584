"""Reads the chunks of retained cells, and combines them into the segments of a selection."""

import io
import os
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import pyarrow
import pyarrow.compute

from consentry.streams.buckets import encode_buckets
from consentry.streams.codec.cells import (
    ChunkValues,
    EncodedValues,
    create_mask,
    decode_values,
    decrypt_values,
    encode_values,
)
from consentry.streams.codec.segments import EncodedSegment, join_segments


@dataclass(frozen=True, slots=True)
class Cells:
    """The values of one column in some rows of one chunk."""

    rows: int
    values: EncodedValues | pyarrow.Array

    def __post_init__(self) -> None:
        values = self.values
        is_encoded = isinstance(values, list)
        count = sum(segment.row_count for segment, _ in values) if is_encoded else len(values)
        if count != self.rows.bit_count():
            raise ValueError("the number of cells differs from the number of rows")

    def select_rows(self, rows: int, column_type: pyarrow.DataType) -> "Cells":
        """`rows` are some of `self.rows`, whose values are still encoded."""
        if rows == self.rows:
            return self
        row_count = self.rows.bit_length()
        mask = create_mask(rows, row_count)
        if self.rows.bit_count() < row_count:
            mask = mask.filter(create_mask(self.rows, row_count))
        return Cells(rows, decode_values(self.values, column_type, mask))

    def encode(self, is_compressed: bool) -> EncodedValues:
        values = self.values
        return values if isinstance(values, list) else encode_values(values, is_compressed)

    def decode(self, column_type: pyarrow.DataType) -> pyarrow.Array:
        values = self.values
        return decode_values(values, column_type) if isinstance(values, list) else values


def read_chunk(
    file: io.FileIO, extents: tuple[int, tuple[int, ...]], key: bytes, chunk_index: int
) -> EncodedValues:
    """`extents` are those of one column in a `StoredCellSet`."""
    start, sizes = extents
    byte_count = min(sizes[chunk_index], os.fstat(file.fileno()).st_size)
    ciphertext = os.pread(file.fileno(), byte_count, start + sum(sizes[:chunk_index]))
    return decrypt_values(key, chunk_index, ciphertext)


def list_cells(rows_by_chunk: Mapping[int, int], values: ChunkValues) -> dict[int, Cells]:
    return {index: Cells(rows, values[index]) for index, rows in rows_by_chunk.items()}


def merge_cells(pieces: Sequence[Cells], column_type: pyarrow.DataType) -> Cells:
    """Return the cells of `pieces`, which have no row in common, in the order of their rows."""
    if len(pieces) == 1:
        return pieces[0]
    masks = (create_mask(item.rows, item.rows.bit_length()) for item in pieces)
    indexes = pyarrow.concat_arrays([pyarrow.compute.indices_nonzero(mask) for mask in masks])
    values = pyarrow.concat_arrays([item.decode(column_type) for item in pieces])
    order = pyarrow.compute.array_sort_indices(indexes)
    return Cells(sum(item.rows for item in pieces), values.take(order))


def encode_chunk(columns: Sequence[Cells], schema: pyarrow.Schema) -> Iterator[EncodedSegment]:
    """Columns that are still encoded are copied as they are, if their encodings allow."""
    if any(isinstance(item.values, list) for item in columns):
        encoded = [item.encode(is_compressed=False) for item in columns]
        if all(len(values) == 1 for values in encoded) and (
            joined := join_segments([values[0] for values in encoded], schema)
        ):
            yield joined
            return
    arrays = [item.decode(field.type) for item, field in zip(columns, schema, strict=True)]
    batch = pyarrow.RecordBatch.from_arrays(arrays, schema=schema)
    yield from (segment for _, segment in encode_buckets([batch], None, False))
