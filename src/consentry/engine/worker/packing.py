"""Narrows columns, at a lower cost than writing or sending the bytes that it saves."""

import pyarrow
import pyarrow.compute

DICTIONARY_TYPE = pyarrow.dictionary(pyarrow.int8(), pyarrow.string())
# Holds any string column. DuckDB scans a dictionary several times faster than its decoded strings.
WIDE_DICTIONARY_TYPE = pyarrow.dictionary(pyarrow.int32(), pyarrow.string())

_DICTIONARY_SIZE_MAX = 128
_SAMPLE_ROW_COUNT = 1024
_INTEGER_TYPES = {8: pyarrow.int8(), 16: pyarrow.int16(), 32: pyarrow.int32(), 64: pyarrow.int64()}


def pack_column(column: pyarrow.Array) -> pyarrow.Array:
    """Return `column` as narrower integers or as `DICTIONARY_TYPE` if possible, else unchanged."""
    if column.type == pyarrow.string():
        return _pack_strings(column)
    if is_stored_as_integer(column.type):
        return _pack_integers(column)
    return column


def unpack_column(column: pyarrow.Array, column_type: pyarrow.DataType) -> pyarrow.Array:
    """Reverse `pack_column`. For strings, `column_type` may be `WIDE_DICTIONARY_TYPE`."""
    if column.type == column_type:
        return column
    if column_type == WIDE_DICTIONARY_TYPE:
        return _widen_dictionary(column)
    if column.type == DICTIONARY_TYPE:
        return column.dictionary_decode()
    return column.cast(_INTEGER_TYPES[column_type.bit_width]).view(column_type)


def is_stored_as_integer(column_type: pyarrow.DataType) -> bool:
    types = pyarrow.types
    predicates = (types.is_signed_integer, types.is_decimal, types.is_temporal)
    return any(test(column_type) for test in predicates) and column_type.bit_width <= 64


def _widen_dictionary(column: pyarrow.Array) -> pyarrow.Array:
    if column.type == DICTIONARY_TYPE:
        indices, values = column.indices, column.dictionary
    else:
        indices, values = pyarrow.arange(0, len(column)), column
    return pyarrow.DictionaryArray.from_arrays(indices.cast(pyarrow.int32()), values, safe=False)


def _pack_strings(column: pyarrow.Array) -> pyarrow.Array:
    if len(column.slice(0, _SAMPLE_ROW_COUNT).unique()) > _DICTIONARY_SIZE_MAX:
        return column
    encoded = column.dictionary_encode()
    if len(encoded.dictionary) > _DICTIONARY_SIZE_MAX:
        return column
    return encoded.cast(DICTIONARY_TYPE)


def _pack_integers(column: pyarrow.Array) -> pyarrow.Array:
    bit_width = column.type.bit_width
    integers = column.view(_INTEGER_TYPES[bit_width])
    bounds = pyarrow.compute.min_max(integers).as_py()
    minimum, maximum = bounds["min"] or 0, bounds["max"] or 0
    required_bit_width = max(~minimum, maximum).bit_length() + 1
    packed_bit_width = next(width for width in _INTEGER_TYPES if width >= required_bit_width)
    if packed_bit_width == bit_width:
        return column
    return integers.cast(_INTEGER_TYPES[packed_bit_width], safe=False)
