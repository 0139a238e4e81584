"""Stores one column of one group of rows as encrypted records.

Nearly every Arrow call releases the GIL, and with several threads each release costs a thread
wakeup. So a column of fixed-width values can be stored as its bare buffers, which take few calls to
write and to read. Any other column is an Arrow IPC stream.
"""

import pyarrow
from msgspec import Struct

from consentry.escrow.store.packing import DICTIONARY_TYPE, ArrowColumn, pack_column, unpack_column
from consentry.workers.encryption import TAG_BYTES, ObjectReader, ObjectWriter

_DICTIONARY_BYTES_MAX = 16 << 10  # It is kept in the step file's index
_WRITE_OPTIONS = pyarrow.ipc.IpcWriteOptions(use_threads=False)
_READ_OPTIONS = pyarrow.ipc.IpcReadOptions(use_threads=False)


class FlatLayout(Struct, frozen=True, array_like=True):
    """The record holds the values. If any is NULL, the next record holds the validity bitmap."""

    bit_width: int
    null_count: int
    dictionary: tuple[bytes, bytes] | None  # The offsets and the text of its strings


class ColumnEntry(Struct, frozen=True, array_like=True):
    offset: int
    byte_count: int
    is_dictionary: bool
    layout: FlatLayout | None = None  # None if the record is an IPC stream


def write_flat_column(writer: ObjectWriter, column: pyarrow.ChunkedArray) -> ColumnEntry:
    """Pack and write `column`, as an IPC stream if its packed values have no fixed width."""
    if _is_fixed_width(column.type):
        return _write_buffers(writer, pack_column(pyarrow.concat_arrays(column.chunks)), None)
    packed = pack_column(column)
    if packed.type == DICTIONARY_TYPE:
        strings = packed.chunk(0).dictionary  # All chunks share it
        if len(strings) and strings.get_total_buffer_size() <= _DICTIONARY_BYTES_MAX:
            _, offsets, text = strings.buffers()
            dictionary = offsets.to_pybytes()[: 4 * (len(strings) + 1)], text.to_pybytes()
            indices = pyarrow.concat_arrays([chunk.indices for chunk in packed.chunks])
            return _write_buffers(writer, indices, dictionary)
    return _write_stream(writer, packed)


def read_column(
    reader: ObjectReader, entry: ColumnEntry, row_count: int, output_type: pyarrow.DataType
) -> ArrowColumn:
    """`output_type` is the column's type, or a packed form that is wide enough for `entry`."""
    data, layout = _read_buffer(reader, entry.offset, entry.byte_count), entry.layout
    if layout is None:
        column = pyarrow.ipc.open_stream(data, options=_READ_OPTIONS).read_all().column(0)
        return unpack_column(column, output_type)
    buffers = [None, data]
    if layout.null_count:
        offset = entry.offset + entry.byte_count + TAG_BYTES
        buffers[0] = _read_buffer(reader, offset, _count_bitmap_bytes(row_count))
    if layout.dictionary is not None:
        offsets, text = map(pyarrow.py_buffer, layout.dictionary)
        strings = pyarrow.StringArray.from_buffers(len(offsets) // 4 - 1, offsets, text)
        array = pyarrow.DictionaryArray.from_buffers(
            DICTIONARY_TYPE, row_count, buffers, strings, layout.null_count
        )
    else:
        is_narrower = layout.bit_width < output_type.bit_width
        array_type = get_integer_type(layout.bit_width) if is_narrower else output_type
        array = pyarrow.Array.from_buffers(array_type, row_count, buffers, layout.null_count)
    if array.type == output_type:
        return array
    return unpack_column(pyarrow.chunked_array([array]), output_type)


def get_integer_type(bit_width: int) -> pyarrow.DataType:
    return pyarrow.type_for_alias(f"int{bit_width}")


def _is_fixed_width(column_type: pyarrow.DataType) -> bool:
    types = pyarrow.types
    predicates = (types.is_integer, types.is_floating, types.is_decimal, types.is_temporal)
    return any(test(column_type) for test in predicates)


def _write_buffers(
    writer: ObjectWriter, array: pyarrow.Array, dictionary: tuple[bytes, bytes] | None
) -> ColumnEntry:
    """`array` must not be a slice."""
    layout = FlatLayout(array.type.bit_width, array.null_count, dictionary)
    entry = ColumnEntry(writer.offset, len(array) * layout.bit_width // 8, bool(dictionary), layout)
    validity, values = array.buffers()
    writer.write_record(_get_bytes(values)[: entry.byte_count])
    if layout.null_count:
        writer.write_record(_get_bytes(validity)[: _count_bitmap_bytes(len(array))])
    return entry


def _write_stream(writer: ObjectWriter, column: pyarrow.ChunkedArray) -> ColumnEntry:
    table = pyarrow.Table.from_arrays([column], [""])
    sink = pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(sink, table.schema, options=_WRITE_OPTIONS) as stream:
        stream.write_table(table)
    data = _get_bytes(sink.getvalue())
    entry = ColumnEntry(writer.offset, len(data), column.type == DICTIONARY_TYPE)
    writer.write_record(data)
    return entry


def _read_buffer(reader: ObjectReader, offset: int, byte_count: int) -> pyarrow.Buffer:
    # Unlike `bytes`, this buffer is not cleared while the GIL is held.
    data = pyarrow.allocate_buffer(byte_count)
    reader.read_record_into(offset, _get_bytes(data))
    return data


def _get_bytes(buffer: pyarrow.Buffer) -> memoryview:
    return memoryview(buffer).cast("B")


def _count_bitmap_bytes(row_count: int) -> int:
    return -(-row_count // 8)
