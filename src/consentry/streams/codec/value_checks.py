"""Checks the values that are valid Arrow, but that DuckDB misreads or uses unchecked."""

from collections.abc import Iterator

import pyarrow
import pyarrow.compute

_DAY_SECONDS = 86_400
_UNITS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
_BIGNUM_HEADER_BYTES = 3
_ZONE_OFFSET_BITS = 24
_ZONE_OFFSET_MAX = 2 * (16 * 3600 - 1)  # DuckDB adds a bias, so that the lowest offset is 0


def check_values(column: pyarrow.Array) -> None:
    """Raise `ValueError` for a malformed time, BIT or BIGNUM. `column` must be valid Arrow."""
    for array in _iter_leaves(column):
        if pyarrow.types.is_time(array.type):
            integers = array.view(
                pyarrow.int32() if array.type.bit_width == 32 else pyarrow.int64()
            )
            bounds = pyarrow.compute.min_max(integers).as_py().values()
            day_end = _DAY_SECONDS * _UNITS_PER_SECOND[array.type.unit]
            is_valid = all(0 <= (bound or 0) <= day_end for bound in bounds)
        elif isinstance(array.type, pyarrow.OpaqueType) and array.type.type_name in _VALUE_TESTS:
            values = (value for value in array.storage.to_pylist() if value is not None)
            is_valid = all(map(_VALUE_TESTS[array.type.type_name], values))
        else:
            continue
        if not is_valid:
            raise ValueError(f"a value of type {array.type} is malformed")


def find_misread_values(column: pyarrow.Array) -> str | None:
    """Describe the values of `column` that DuckDB would read as others, if there are any."""
    if _has_dictionary_in_array(column.type):
        return "categories in a list of fixed size"
    for array in _iter_leaves(column):
        if array.type == pyarrow.month_day_nano_interval() and len(array := array.drop_null()):
            # Each value is months and days in 64 bits, and then nanoseconds.
            buffers, offset = [None, array.buffers()[1]], 2 * array.offset
            words = pyarrow.Array.from_buffers(pyarrow.int64(), 2 * len(array), buffers, 0, offset)
            array = words[1::2].view(pyarrow.duration("ns"))
        if array.type == pyarrow.duration("ns"):
            try:
                array.cast(pyarrow.duration("us"))
            except pyarrow.ArrowInvalid:
                return "durations with nanoseconds"
    return None


def _has_dictionary_in_array(data_type: pyarrow.DataType, is_in_array: bool = False) -> bool:
    if pyarrow.types.is_dictionary(data_type):
        return is_in_array or _has_dictionary_in_array(data_type.value_type)
    is_in_array |= pyarrow.types.is_fixed_size_list(data_type)
    children = (data_type.field(index).type for index in range(data_type.num_fields))
    return any(_has_dictionary_in_array(child, is_in_array) for child in children)


def _iter_leaves(array: pyarrow.Array) -> Iterator[pyarrow.Array]:
    if isinstance(array, pyarrow.DictionaryArray):
        yield from _iter_leaves(array.dictionary)
    elif isinstance(array, pyarrow.StructArray | pyarrow.UnionArray):
        for index in range(array.type.num_fields):
            yield from _iter_leaves(array.field(index))
    elif array.type.num_fields:
        yield from _iter_leaves(array.values)
    else:
        yield array
        if isinstance(array, pyarrow.ExtensionArray):
            yield from _iter_leaves(array.storage)


def _is_bit_string(value: bytes) -> bool:
    """The first byte counts the padding bits at the start of the second."""
    return value == b"\0" or (len(value) > 1 and value[0] < 8)


def _is_bignum(value: bytes) -> bool:
    """The header has a sign bit and the number of data bytes. A negative number inverts it."""
    byte_count = len(value) - _BIGNUM_HEADER_BYTES
    header = int.from_bytes(value[:_BIGNUM_HEADER_BYTES])
    return byte_count > 0 and byte_count in (header - 0x800000, 0x7FFFFF - header)


def _is_time_with_zone(value: bytes) -> bool:
    microseconds, offset = divmod(int.from_bytes(value, "little"), 1 << _ZONE_OFFSET_BITS)
    return microseconds <= _DAY_SECONDS * _UNITS_PER_SECOND["us"] and offset <= _ZONE_OFFSET_MAX


_VALUE_TESTS = {"bit": _is_bit_string, "bignum": _is_bignum, "time_tz": _is_time_with_zone}
