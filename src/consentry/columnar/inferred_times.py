"""Checks the dates, times, intervals and numbers whose Arrow type was inferred from Python values.

Arrow takes the type of the first value, and converts the others to it even if that changes them.
The node process must not import this module.
"""

import datetime
import numbers
from collections.abc import Iterable
from itertools import chain, compress
from typing import Any

import numpy
import pyarrow
from pyarrow import types

_INTERVAL_UNITS = frozenset(
    {"years", "months", "weeks", "days", "hours", "minutes", "seconds"}
    | {"milliseconds", "microseconds", "nanoseconds"}
)


def check_times(values: Iterable[Any], array: pyarrow.Array) -> None:
    """Raise `ValueError` if `array`, which was built from `values`, has changed one of them."""
    array_type = array.type
    if not may_be_inexact(array_type):
        return
    if array.null_count:
        values, array = compress(values, array.is_valid().to_pylist()), array.drop_null()
    if types.is_struct(array_type):
        rows = list(values)
        for field, child in zip(array_type, array.flatten(), strict=True):
            name, bytes_name = field.name, field.name.encode()  # Arrow accepts both as keys.
            check_times((row.get(name, row.get(bytes_name)) for row in rows), child)
    elif types.is_list(array_type):
        lists = list(values)
        if any(isinstance(item, numpy.ma.MaskedArray) and item.mask.any() for item in lists):
            raise ValueError("a nested NumPy array has masked values, which Arrow would unmask")
        if types.is_floating(array_type.value_type):  # Only a Python `bool` becomes a float.
            arrays = (item for item in lists if getattr(item, "dtype", "O") == "O")
            _check_number_types(chain.from_iterable(arrays), array_type.value_type)
        else:
            check_times(chain.from_iterable(lists), array.flatten())
    elif types.is_integer(array_type) or types.is_floating(array_type):
        _check_number_types(values, array_type)
    elif types.is_interval(array_type):
        if not all(map(_is_fixed_interval, values)):
            raise ValueError(
                "an offset sets a date's field, or has a multiplier or a fraction, which an "
                "interval cannot store. Use only whole plural units, as in DateOffset(days=15)"
            )
    elif not all(_is_exact(value, array_type) for value in values):
        raise ValueError(f"a value is not of the inferred type {array_type}")


def may_be_inexact(array_type: pyarrow.DataType) -> bool:
    if types.is_struct(array_type):
        return any(may_be_inexact(array_type.field(i).type) for i in range(array_type.num_fields))
    is_number = types.is_integer(array_type) or types.is_floating(array_type)
    return bool(is_number or types.is_list(array_type) or types.is_temporal(array_type))


def _check_number_types(values: Iterable[Any], array_type: pyarrow.DataType) -> None:
    value_types = set(map(type, values))
    if numpy.float16 in value_types and types.is_integer(array_type):
        raise ValueError(f"a float16 value is not of the inferred type {array_type}")
    if value_types & {bool, numpy.bool_}:
        raise ValueError(f"a boolean value is not of the inferred type {array_type}")


def _is_fixed_interval(value: Any) -> bool:
    """Arrow reads only the plural units of a `DateOffset` or `relativedelta`, as integers."""
    if isinstance(value, pyarrow.MonthDayNano | datetime.timedelta):
        return True
    if getattr(value, "n", 1) != 1 or getattr(value, "normalize", False):
        return False
    fields = getattr(value, "kwds", None)
    if fields is None:
        fields = {name: item for name, item in vars(value).items() if not name.startswith("_")}
    return bool(fields) and all(  # Without fields, a `DateOffset` is one day.
        item % 1 == 0
        if name in _INTERVAL_UNITS
        else item is None or (name, item) == ("leapdays", 0)
        for name, item in fields.items()
    )


def _is_exact(value: Any, array_type: pyarrow.DataType) -> bool:
    nanoseconds = getattr(value, "nanosecond", 0) or getattr(value, "nanoseconds", 0)  # Of pandas
    if nanoseconds and getattr(array_type, "unit", None) != "ns":
        return False
    match value:
        case datetime.datetime():
            is_local = value.utcoffset() is None
            return bool(types.is_timestamp(array_type)) and is_local == (array_type.tz is None)
        case datetime.date():
            return bool(types.is_date(array_type))
        case datetime.time():
            return bool(types.is_time(array_type)) and value.tzinfo is None
        case datetime.timedelta():
            return bool(types.is_duration(array_type))
    return not isinstance(value, numbers.Number) or type(value).__name__ == "timedelta64"
