"""Narrows the columns of a saved step, at a lower cost than writing the bytes that it saves."""

from typing import TypeAlias

import pyarrow
import pyarrow.compute

DICTIONARY_TYPE = pyarrow.dictionary(pyarrow.int8(), pyarrow.string())
DECIMAL32_DIGIT_COUNT = 9

_DICTIONARY_SIZE_MAX = 128
_SAMPLE_ROW_COUNT = 1024
_INTEGER_TYPES = {8: pyarrow.int8(), 16: pyarrow.int16(), 32: pyarrow.int32(), 64: pyarrow.int64()}

ArrowColumn: TypeAlias = pyarrow.Array | pyarrow.ChunkedArray


def pack_column(column: ArrowColumn) -> ArrowColumn:
    """Return `column` as narrower integers or as `DICTIONARY_TYPE` if possible, else unchanged."""
    if column.type == pyarrow.string():
        return _pack_strings(column)
    if _is_stored_as_integer(column.type):
        return _pack_integers(column)
    return column


def unpack_column(
    column: pyarrow.ChunkedArray, column_type: pyarrow.DataType
) -> pyarrow.ChunkedArray:
    """Reverse `pack_column`."""
    if column.type == column_type:
        return column
    if column.type == DICTIONARY_TYPE:
        return column.cast(column_type, safe=False)
    return _reinterpret(column.cast(_INTEGER_TYPES[column_type.bit_width]), column_type)


def _is_stored_as_integer(column_type: pyarrow.DataType) -> bool:
    types = pyarrow.types
    predicates = (types.is_signed_integer, types.is_decimal, types.is_temporal)
    return any(test(column_type) for test in predicates) and column_type.bit_width <= 64


def _reinterpret(column: ArrowColumn, column_type: pyarrow.DataType) -> ArrowColumn:
    """Unlike `Array.view`, this keeps the GIL, whose handoff costs more than the call."""
    if column.type == column_type:
        return column
    if isinstance(column, pyarrow.ChunkedArray):
        chunks = [_reinterpret(chunk, column_type) for chunk in column.chunks]
        return pyarrow.chunked_array(chunks, column_type)
    return pyarrow.Array.from_buffers(
        column_type, len(column), column.buffers(), offset=column.offset
    )


def _pack_strings(column: ArrowColumn) -> ArrowColumn:
    if len(column.slice(0, _SAMPLE_ROW_COUNT).unique()) > _DICTIONARY_SIZE_MAX:
        return column
    encoded = column.dictionary_encode()
    # All chunks share one dictionary.
    chunks = encoded.chunks if isinstance(encoded, pyarrow.ChunkedArray) else [encoded]
    if any(len(chunk.dictionary) > _DICTIONARY_SIZE_MAX for chunk in chunks):
        return column
    return encoded.cast(DICTIONARY_TYPE)


def _pack_integers(column: ArrowColumn) -> ArrowColumn:
    bit_width = column.type.bit_width
    integers = _reinterpret(column, _INTEGER_TYPES[bit_width])
    bounds = pyarrow.compute.min_max(integers).as_py()
    minimum, maximum = bounds["min"] or 0, bounds["max"] or 0
    if (
        pyarrow.types.is_decimal(column.type)
        and max(-minimum, maximum) >= 10**DECIMAL32_DIGIT_COUNT
    ):
        return column  # So a packed decimal is always a valid `decimal32`
    required_bit_width = max(~minimum, maximum).bit_length() + 1
    packed_bit_width = next(width for width in _INTEGER_TYPES if width >= required_bit_width)
    if packed_bit_width == bit_width:
        return column
    return integers.cast(_INTEGER_TYPES[packed_bit_width], safe=False)
