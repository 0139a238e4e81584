"""Converts between record batches and segments."""

import struct
from collections.abc import Iterator, Sequence
from itertools import groupby

import pyarrow
from pyarrow.compute import call_function

from consentry.engine.messages import Segment
from consentry.engine.worker.byte_planes import join_planes, split_planes
from consentry.engine.worker.packing import (
    DICTIONARY_TYPE,
    is_stored_as_integer,
    pack_column,
    unpack_column,
)
from consentry.model.arrow import validate_batch

_SEGMENT_BYTES_TARGET = 16 << 20
# Packing does not pay below this range. Its end and the dictionary size bound the unpacked size.
_PACKED_ROW_COUNTS = range(8192, 1 << 17)
_DICTIONARY_BYTES_MAX = 2048
_CODEC = pyarrow.Codec("zstd", compression_level=1)
_WRITE_OPTIONS = pyarrow.ipc.IpcWriteOptions(use_threads=False)
_READ_OPTIONS = pyarrow.ipc.IpcReadOptions(
    use_threads=False, ensure_alignment=pyarrow.ipc.Alignment.DataTypeSpecific
)
# PyArrow does not report whether a message is compressed. These follow Arrow's Message.fbs.
_MESSAGE_HEADER_FIELD, _DICTIONARY_DATA_FIELD, _BATCH_COMPRESSION_FIELD = 2, 1, 3
_OFFSET, _VTABLE_ENTRY = struct.Struct("<i"), struct.Struct("<H")

EncodedSegment = tuple[Segment, memoryview]


def split_batch(
    batch: pyarrow.RecordBatch, target_bytes: int = _SEGMENT_BYTES_TARGET
) -> Iterator[pyarrow.RecordBatch]:
    """Yield non-empty slices that are at most `target_bytes`, or that have a single row."""
    if batch.num_rows > 1 and _is_oversized(batch, target_bytes):
        yield from split_batch(batch.slice(0, batch.num_rows // 2), target_bytes)
        yield from split_batch(batch.slice(batch.num_rows // 2), target_bytes)
    elif batch.num_rows:
        yield batch


def _is_oversized(batch: pyarrow.RecordBatch, target_bytes: int) -> bool:
    # The first is a cheap upper bound of the second.
    return bool(batch.get_total_buffer_size() > target_bytes and batch.nbytes > target_bytes)


def clear_null_slots(batch: pyarrow.RecordBatch) -> pyarrow.RecordBatch:
    """Return a batch that DuckDB exported, with zeros in the buffer slots of its NULLs.

    DuckDB leaves there whatever its vector held: rows that a filter excluded, or freed memory of
    the process. Call this before a batch leaves the node, and before slicing it.
    """
    columns = [_clear_null_slots(column) for column in batch.columns]
    return pyarrow.RecordBatch.from_arrays(columns, schema=batch.schema)


def _clear_null_slots(array: pyarrow.Array) -> pyarrow.Array:
    if isinstance(array, pyarrow.ExtensionArray):
        return array.type.wrap_array(_clear_null_slots(array.storage))
    if array.type.num_fields:
        if isinstance(array, pyarrow.StructArray | pyarrow.UnionArray):
            children = [array.field(index) for index in range(array.type.num_fields)]
        else:
            children = [array.values]
        buffers = array.buffers()[: array.type.num_buffers]
        children = [_clear_null_slots(child) for child in children]
        return pyarrow.Array.from_buffers(array.type, len(array), buffers, children=children)
    # DuckDB exports the NULL of a view type as an empty value, and `take` does not accept views.
    if not array.null_count or array.type.has_variadic_buffers:
        return array
    return call_function("take", [array, pyarrow.arange(0, len(array))])  # Writes zeros for NULLs


def encode_segment(batch: pyarrow.RecordBatch, is_compressed: bool) -> EncodedSegment:
    unpacked_byte_count = None
    # Columns of type NULL have no buffers, and a receiver refuses a size of 0.
    if batch.num_rows in _PACKED_ROW_COUNTS and batch.get_total_buffer_size():
        batch, unpacked_byte_count = _pack_batch(batch)
        if is_compressed:
            batch = split_planes(batch)
    # One copy costs less than a handoff of the GIL for each buffer that is hashed and encrypted.
    sink = pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(sink, batch.schema, options=_WRITE_OPTIONS) as writer:
        writer.write_batch(batch)
    data, uncompressed_byte_count = sink.getvalue(), None
    if is_compressed:
        data, uncompressed_byte_count = _CODEC.compress(data), len(data)
    segment = Segment(batch.num_rows, len(data), uncompressed_byte_count, unpacked_byte_count)
    return segment, memoryview(data).cast("B")


def decode_checked_segment(
    segment: Segment, data: pyarrow.Buffer | bytes, column_types: list[pyarrow.DataType]
) -> pyarrow.RecordBatch:
    """Return a batch for `read_columns`, whose columns have `column_types` or their packed forms.

    Raises `ValueError` or `OSError` if `data` is malformed.
    """
    batch = decode_segment(segment, data)
    if batch.schema.types != column_types:
        for column, column_type in zip(batch.columns, column_types, strict=True):
            if column.type != column_type and not _is_packed_form(column, column_type):
                raise ValueError("unexpected column types")
    return batch


def read_columns(
    batches: Sequence[pyarrow.RecordBatch],
    indexes: Sequence[int],
    output_types: Sequence[pyarrow.DataType],
) -> list[pyarrow.ChunkedArray]:
    """Validate and unpack the columns `indexes`. Raises `ValueError` if they are malformed."""
    chunks: list[list[pyarrow.Array]] = [[] for _ in indexes]
    for _, run in groupby(batches, lambda batch: batch.schema):
        table = pyarrow.Table.from_batches(run).select(indexes)
        validate_batch(table)
        for column_chunks, column, index in zip(chunks, table.columns, indexes, strict=True):
            column_chunks += unpack_column(column, output_types[index]).chunks
    return [
        pyarrow.chunked_array(column_chunks, output_types[index])
        for column_chunks, index in zip(chunks, indexes, strict=True)
    ]


def _pack_batch(batch: pyarrow.RecordBatch) -> tuple[pyarrow.RecordBatch, int]:
    """Return the packed batch, and its size with the declared types."""
    columns = [_pack_column(column) for column in batch.columns]
    fields = (field.with_type(item.type) for field, item in zip(batch.schema, columns, strict=True))
    return pyarrow.RecordBatch.from_arrays(columns, schema=pyarrow.schema(fields)), batch.nbytes


def _pack_column(column: pyarrow.Array) -> pyarrow.Array:
    packed = pack_column(column)
    return packed if _is_packed_form(packed, column.type) else column


def _is_packed_form(column: pyarrow.Array, column_type: pyarrow.DataType) -> bool:
    if len(column) not in _PACKED_ROW_COUNTS:
        return False
    if column.type == DICTIONARY_TYPE:
        byte_count = column.dictionary.get_total_buffer_size()
        return bool(column_type == pyarrow.string() and byte_count <= _DICTIONARY_BYTES_MAX)
    return bool(
        pyarrow.types.is_signed_integer(column.type)
        and is_stored_as_integer(column_type)
        and column.type.bit_width < column_type.bit_width
    )


def decode_segment(segment: Segment, data: pyarrow.Buffer | bytes) -> pyarrow.RecordBatch:
    """Raises `ValueError` or `OSError` if `data` is malformed. Does not check the values."""
    if segment.uncompressed_byte_count is not None:
        data = _CODEC.decompress(data, segment.uncompressed_byte_count)
    batches = list(open_untrusted_stream(data))
    if [batch.num_rows for batch in batches] != [segment.row_count]:
        raise ValueError(f"expected one batch with row_count={segment.row_count}")
    return join_planes(batches[0]) if segment.has_byte_planes else batches[0]


def open_untrusted_stream(data: pyarrow.Buffer | bytes) -> pyarrow.RecordBatchReader:
    """Refuse Arrow's own buffer compression, with which a few bytes can demand any allocation."""
    for message in pyarrow.ipc.MessageReader.open_stream(data):
        if message.type == "schema":
            continue
        metadata = message.metadata.to_pybytes()
        try:
            table = _find_table(metadata, _OFFSET.unpack_from(metadata)[0], _MESSAGE_HEADER_FIELD)
            if table and message.type == "dictionary":
                table = _find_table(metadata, table, _DICTIONARY_DATA_FIELD)
            is_compressed = table and _find_table(metadata, table, _BATCH_COMPRESSION_FIELD)
        except struct.error:
            raise ValueError("malformed Arrow metadata") from None
        if is_compressed:
            raise ValueError("Arrow buffer compression is not accepted")
    return pyarrow.ipc.open_stream(data, options=_READ_OPTIONS)


def _find_table(flatbuffer: bytes, table: int, field_index: int) -> int:
    """Return the position of the table in a field of `table`, or 0 if the field is absent."""
    vtable = table - _OFFSET.unpack_from(flatbuffer, table)[0]
    entry = 4 + 2 * field_index
    if entry >= _VTABLE_ENTRY.unpack_from(flatbuffer, vtable)[0]:
        return 0
    offset = _VTABLE_ENTRY.unpack_from(flatbuffer, vtable + entry)[0]
    return int(offset and table + offset + _OFFSET.unpack_from(flatbuffer, table + offset)[0])
