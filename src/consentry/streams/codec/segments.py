"""Converts between record batches and segments."""

import struct
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

import msgspec
import pyarrow
from pyarrow.compute import call_function

from consentry.columnar.validation import validate_column
from consentry.model.thresholds import get_thresholds
from consentry.streams.codec.blocks import decode_block, encode_block
from consentry.streams.codec.column_buffer import ColumnBuffer
from consentry.streams.codec.columns import (
    STRING_DICTIONARY_TYPE,
    EncodedColumn,
    decode_column,
    is_encodable,
)
from consentry.streams.codec.integers import Rows
from consentry.streams.codec.row_order import find_sort_column, sort_indexes
from consentry.streams.codec.selection import RowSelection, take_array
from consentry.streams.codec.value_checks import check_values
from consentry.workers.messages import Segment

SEGMENT_BYTES_TARGET = 16 << 20
_PACKED_ROW_COUNT_MAX = 1 << 17
_WRITE_OPTIONS = pyarrow.ipc.IpcWriteOptions(use_threads=False)
_READ_OPTIONS = pyarrow.ipc.IpcReadOptions(
    use_threads=False, ensure_alignment=pyarrow.ipc.Alignment.DataTypeSpecific
)
# PyArrow does not report whether a message is compressed. These follow Arrow's Message.fbs.
_MESSAGE_HEADER_FIELD, _DICTIONARY_DATA_FIELD, _BATCH_COMPRESSION_FIELD = 2, 1, 3
_OFFSET, _VTABLE_ENTRY = struct.Struct("<i"), struct.Struct("<H")

EncodedSegment = tuple[Segment, memoryview]


class _PackedBatch(msgspec.Struct, frozen=True, array_like=True):
    """The contents of a segment that has `unpacked_byte_count`."""

    schema: bytes
    columns: list[EncodedColumn]  # Those of an encodable type
    stream_byte_count: int
    stream: memoryview  # A block with an Arrow IPC stream of the other columns, if there are any


_PACKED_BATCH_DECODER = msgspec.msgpack.Decoder(_PackedBatch)


@dataclass(frozen=True, slots=True)
class ParsedSegment:
    """Its values are not decoded or validated until a query reads their column."""

    row_count: int
    schema: pyarrow.Schema
    columns: list[pyarrow.Array | EncodedColumn]

    def has_string_dictionary(self, index: int) -> bool:
        column = self.columns[index]
        is_string = self.schema.field(index).type == pyarrow.string()
        return is_string and isinstance(column, EncodedColumn) and column.dictionary is not None

    def read_column(self, index: int, output_type: pyarrow.DataType) -> pyarrow.Array:
        """`output_type` is the column's type, or `STRING_DICTIONARY_TYPE` for strings."""
        column = self.columns[index]
        if isinstance(column, EncodedColumn):
            column = decode_column(column, self.row_count, self.schema.field(index).type)
        else:
            validate_column(column)
        check_values(column)
        if column.type == output_type:
            return column
        if column.type == STRING_DICTIONARY_TYPE:
            return column.dictionary_decode()
        indices = pyarrow.arange(0, len(column)).cast(pyarrow.int32())
        return pyarrow.DictionaryArray.from_arrays(indices, column, safe=False)


def split_batch(
    batch: pyarrow.RecordBatch, target_bytes: int = SEGMENT_BYTES_TARGET
) -> Iterator[pyarrow.RecordBatch]:
    """Yield non-empty slices that are at most `target_bytes`, or that have a single row."""
    if batch.num_rows > 1 and _is_oversized(batch, target_bytes):
        for half in (batch.slice(0, batch.num_rows // 2), batch.slice(batch.num_rows // 2)):
            yield from split_batch(_copy_views(half), target_bytes)
    elif batch.num_rows:
        yield batch


def _copy_views(batch: pyarrow.RecordBatch) -> pyarrow.RecordBatch:
    """A slice of a view type keeps the data of all rows, and the IPC writer would write it."""

    def copy_leaf(array: pyarrow.Array) -> pyarrow.Array:
        if not array.type.has_variadic_buffers:
            return array
        return array.cast(pyarrow.large_binary()).cast(array.type)

    columns = [
        _map_leaves(pyarrow.concat_arrays([item]), copy_leaf) if _has_view(item.type) else item
        for item in batch.columns
    ]
    return pyarrow.RecordBatch.from_arrays(columns, schema=batch.schema)


def _has_view(data_type: pyarrow.DataType) -> bool:
    data_type = getattr(data_type, "storage_type", data_type)
    child_types = (data_type.field(index).type for index in range(data_type.num_fields))
    return data_type.has_variadic_buffers or any(map(_has_view, child_types))


def _is_oversized(batch: pyarrow.RecordBatch, target_bytes: int) -> bool:
    # The first is a cheap upper bound of the second.
    return bool(batch.get_total_buffer_size() > target_bytes and batch.nbytes > target_bytes)


def clear_null_slots(batch: pyarrow.RecordBatch) -> pyarrow.RecordBatch:
    """Return a batch that DuckDB exported, with zeros in the buffer slots of its NULLs.

    DuckDB leaves there whatever its vector held: rows that a filter excluded, or freed memory of
    the process. Call this before a batch leaves the node, and before slicing it.
    """
    return _clear_columns(batch, lambda _: True)


def clear_unencodable_null_slots(batch: pyarrow.RecordBatch) -> pyarrow.RecordBatch:
    """Like `clear_null_slots`, for only the columns that `encode_segment` would copy unchanged."""
    return _clear_columns(batch, lambda column_type: not is_encodable(column_type))


def _clear_columns(
    batch: pyarrow.RecordBatch, is_selected: Callable[[pyarrow.DataType], bool]
) -> pyarrow.RecordBatch:
    columns = [
        _map_leaves(item, _clear_null_slots) if is_selected(item.type) else item
        for item in batch.columns
    ]
    return pyarrow.RecordBatch.from_arrays(columns, schema=batch.schema)


def _map_leaves(
    array: pyarrow.Array, convert: Callable[[pyarrow.Array], pyarrow.Array]
) -> pyarrow.Array:
    """`array` must not be a slice."""
    if isinstance(array, pyarrow.ExtensionArray):
        return array.type.wrap_array(_map_leaves(array.storage, convert))
    if array.type.num_fields:
        if isinstance(array, pyarrow.StructArray | pyarrow.UnionArray):
            children = [array.field(index) for index in range(array.type.num_fields)]
        else:
            children = [array.values]
        buffers = array.buffers()[: array.type.num_buffers]
        children = [_map_leaves(child, convert) for child in children]
        return pyarrow.Array.from_buffers(array.type, len(array), buffers, children=children)
    return convert(array)


def _clear_null_slots(array: pyarrow.Array) -> pyarrow.Array:
    # DuckDB exports the NULL of a view type as an empty value, and `take` does not accept views.
    if not array.null_count or array.type.has_variadic_buffers:
        return array
    return call_function("take", [array, pyarrow.arange(0, len(array))])  # Writes zeros for NULLs


def is_packable(row_count: int) -> bool:
    return get_thresholds().packed_row_count_min <= row_count <= _PACKED_ROW_COUNT_MAX


def encode_segment(
    batch: pyarrow.RecordBatch, is_compressed: bool, is_unordered: bool = False
) -> EncodedSegment:
    """With `is_unordered`, the segment may have the rows in another order."""
    row_count = batch.num_rows
    if not is_packable(row_count) or not any(map(is_encodable, batch.schema.types)):
        # Arrow pads a slice with the next slots, which may be those of NULLs.
        arrays = [pyarrow.concat_arrays([c]) if is_encodable(c.type) else c for c in batch.columns]
        batch = pyarrow.RecordBatch.from_arrays(arrays, schema=batch.schema)
        stream = _write_stream(_clear_columns(batch, is_encodable))
        data = encode_block(stream, is_compressed)
        return Segment(row_count, len(data), None if data is stream else len(stream)), data
    buffer = TableBuffer(batch.schema, is_compressed)
    buffer.add_batch(batch)
    if is_unordered:
        buffer.choose_sort_column(RowSelection())
    selection = RowSelection(pieces=[buffer.sort_rows(RowSelection())])
    return next(buffer.pack_segments(selection, [row_count]))


class TableBuffer:
    """Holds batches until selections of their rows are encoded. Each batch is a chunk."""

    def __init__(
        self, schema: pyarrow.Schema, is_compressed: bool, keeps_text: bool = False
    ) -> None:
        """See `ColumnBuffer` for `keeps_text`."""
        self._schema = schema
        self._schema_bytes = schema.serialize().to_pybytes()
        self._is_compressed = is_compressed
        self._columns = {
            index: ColumnBuffer(column_type, is_compressed, keeps_text)
            for index, column_type in enumerate(schema.types)
            if is_encodable(column_type)
        }
        self._other_chunks: dict[int, list[pyarrow.Array]] = {
            index: [] for index in range(len(schema)) if index not in self._columns
        }
        self._other_byte_count = 0
        self._sort_column: ColumnBuffer | None = None

    @property
    def byte_count(self) -> int:
        return self._other_byte_count + sum(item.byte_count for item in self._columns.values())

    def add_batch(self, batch: pyarrow.RecordBatch, order: Rows = None) -> None:
        """The chunk has the rows of `batch` in `order`. Without one, it is only packed whole."""
        for index, column in self._columns.items():
            column.add_chunk(batch.column(index), order)
        for index, chunks in self._other_chunks.items():
            array, plain_type = batch.column(index), _replace_views(self._schema.field(index)).type
            chunks.append(array if order is None else take_array(_cast(array, plain_type), order))
            self._other_byte_count += chunks[-1].get_total_buffer_size()

    def choose_sort_column(self, sample: RowSelection) -> None:
        if self._is_compressed and not self._other_chunks:
            self._sort_column = find_sort_column(list(self._columns.values()), sample)

    def sort_rows(self, selection: RowSelection) -> Rows:
        """Return the order of the one piece by the column from `choose_sort_column`, if any."""
        result = self._sort_column and self._sort_column.read_sort_keys(selection)
        return sort_indexes(result[0]) if result else None

    def pack_segments(
        self, selection: RowSelection, row_counts: Sequence[int]
    ) -> Iterator[EncodedSegment]:
        """Yield a segment for each piece. Their `row_counts` must be packable."""
        encoded = [column.encode_pieces(selection) for column in self._columns.values()]
        others = self.iter_batches(selection, list(self._other_chunks))
        for row_count, *columns in zip(row_counts, *encoded, strict=True):
            stream = _write_stream(next(others)) if self._other_chunks else memoryview(b"")
            block = encode_block(stream, self._is_compressed)
            packed = _PackedBatch(self._schema_bytes, columns, len(stream), block)
            data = memoryview(msgspec.msgpack.encode(packed))
            unpacked_byte_count = len(stream) + sum(column.byte_count for column in columns)
            yield Segment(row_count, len(data), None, unpacked_byte_count), data

    def iter_batches(
        self, selection: RowSelection, indexes: Sequence[int]
    ) -> Iterator[pyarrow.RecordBatch]:
        """Yield the columns `indexes` of each piece. They must still pass `encode_segment`."""
        schema = pyarrow.schema(map(self._schema.field, indexes), self._schema.metadata)
        columns = (
            self._columns[index].iter_arrays(selection)
            if index in self._columns
            else selection.iter_arrays(self._other_chunks[index])
            for index in indexes
        )
        for arrays in zip(*columns, strict=True):
            yield pyarrow.RecordBatch.from_arrays(
                list(map(_cast, arrays, schema.types)), schema=schema
            )


def _cast(array: pyarrow.Array, arrow_type: pyarrow.DataType) -> pyarrow.Array:
    return array if array.type == arrow_type else array.cast(arrow_type)


def _replace_views(field: pyarrow.Field) -> pyarrow.Field:
    """`take` accepts no view, and a slice of one would carry the values of all buckets."""
    arrow_type = field.type
    if "binary_view" not in str(arrow_type):
        return field
    children = [_replace_views(arrow_type.field(index)) for index in range(arrow_type.num_fields)]
    if pyarrow.types.is_struct(arrow_type):
        return field.with_type(pyarrow.struct(children))
    if pyarrow.types.is_map(arrow_type):
        return field.with_type(pyarrow.map_(*children[0].type.fields))
    if children:
        return field.with_type(pyarrow.list_(children[0], getattr(arrow_type, "list_size", -1)))
    return field.with_type(pyarrow.binary())


def join_segments(
    segments: Sequence[EncodedSegment], schema: pyarrow.Schema
) -> EncodedSegment | None:
    """Return one segment with the single column of each of `segments`, without decoding any.

    Returns None unless all are packed. Raises `ValueError` or `OSError` if one is malformed.
    """
    row_count, columns = segments[0][0].row_count, []
    for (segment, data), column_type in zip(segments, schema.types, strict=True):
        if segment.unpacked_byte_count is None or segment.row_count != row_count:
            return None
        (column,) = decode_checked_segment(segment, data, [column_type]).columns
        if not isinstance(column, EncodedColumn):
            return None
        columns.append(column)
    if (unpacked_byte_count := sum(item.byte_count for item in columns)) > SEGMENT_BYTES_TARGET:
        return None
    packed = _PackedBatch(schema.serialize().to_pybytes(), columns, 0, memoryview(b""))
    data = memoryview(msgspec.msgpack.encode(packed))
    return Segment(row_count, len(data), None, unpacked_byte_count), data


def _write_stream(batch: pyarrow.RecordBatch) -> memoryview:
    sink = pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(sink, batch.schema, options=_WRITE_OPTIONS) as writer:
        writer.write_batch(batch)
    return memoryview(sink.getvalue()).cast("B")


def decode_checked_segment(
    segment: Segment, data: pyarrow.Buffer | bytes, column_types: list[pyarrow.DataType]
) -> ParsedSegment:
    """Raises `ValueError` or `OSError` if `data` is malformed, or lacks `column_types`."""
    parsed = _parse_segment(segment, data)
    if parsed.schema.types != column_types:
        raise ValueError("unexpected column types")
    return parsed


def read_columns(
    segments: Sequence[ParsedSegment],
    indexes: Sequence[int],
    output_types: Sequence[pyarrow.DataType],
) -> list[pyarrow.ChunkedArray]:
    """Validate and unpack the columns `indexes`. Raises `ValueError` if they are malformed."""
    return [
        pyarrow.chunked_array(
            [item.read_column(index, output_types[index]) for item in segments], output_types[index]
        )
        for index in indexes
    ]


def decode_segment(segment: Segment, data: pyarrow.Buffer | bytes) -> pyarrow.RecordBatch:
    """Raises `ValueError` or `OSError` if `data` is malformed."""
    parsed = _parse_segment(segment, data)
    columns = [parsed.read_column(*item) for item in enumerate(parsed.schema.types)]
    return pyarrow.RecordBatch.from_arrays(columns, schema=parsed.schema)


def _parse_segment(segment: Segment, data: pyarrow.Buffer | bytes) -> ParsedSegment:
    block, row_count = memoryview(data).cast("B"), segment.row_count
    if segment.unpacked_byte_count is None:
        batch = _read_stream(block, segment.arrow_byte_count, row_count)
        return ParsedSegment(row_count, batch.schema, batch.columns)
    packed = _PACKED_BATCH_DECODER.decode(block)
    sizes = [packed.stream_byte_count, *(column.byte_count for column in packed.columns)]
    if not is_packable(row_count) or min(sizes) < 0 or sum(sizes) > segment.arrow_byte_count:
        raise ValueError(f"the packed columns do not fit {segment}")
    schema, others = pyarrow.ipc.read_schema(pyarrow.py_buffer(packed.schema)), []
    if packed.stream_byte_count:
        others = _read_stream(packed.stream, packed.stream_byte_count, row_count).columns
    other_types = [item for item in schema.types if not is_encodable(item)]
    column_count = len(packed.columns) + len(others)
    if [column.type for column in others] != other_types or column_count != len(schema):
        raise ValueError("unexpected column types")
    encoded_columns, other_columns = iter(packed.columns), iter(others)
    columns = [next(encoded_columns if is_encodable(t) else other_columns) for t in schema.types]
    return ParsedSegment(row_count, schema, columns)


def _read_stream(block: memoryview, byte_count: int, row_count: int) -> pyarrow.RecordBatch:
    batches = list(open_untrusted_stream(pyarrow.py_buffer(decode_block(block, byte_count))))
    if [batch.num_rows for batch in batches] != [row_count]:
        raise ValueError(f"expected one batch with row_count={row_count}")
    batches[0].validate()
    return batches[0]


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
