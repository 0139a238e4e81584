"""Converts the constants of a row filter to Arrow, only where the conversion loses nothing.

No rounding, overflow or parsing rule of DuckDB is reproduced here: such a value is unsupported.
"""

import datetime
import re
import struct
from decimal import Decimal
from typing import Any

import pyarrow

_INTEGER_TYPES = {
    "TINYINT": pyarrow.int8(),
    "SMALLINT": pyarrow.int16(),
    "INTEGER": pyarrow.int32(),
    "BIGINT": pyarrow.int64(),
}
_TIMESTAMP_TYPES = ("TIMESTAMP", "TIMESTAMP WITH TIME ZONE")  # The session's time zone is UTC
_DECIMAL_TYPE = re.compile(r"DECIMAL\((\d+),(\d+)\)")
_DECIMAL_WIDTH_MAX = 18  # Wider decimals have no integer type in Arrow
_DOUBLE_DIGIT_COUNT = 15
_ISO_TIME = re.compile(r"\d{4}-\d\d-\d\d([ T]\d\d:\d\d:\d\d(\.\d{1,6})?)?", re.ASCII)
_EPOCH = datetime.datetime(1970, 1, 1)
_MICROSECOND = datetime.timedelta(microseconds=1)


class UnsupportedError(Exception):
    """Only DuckDB can evaluate the fragment."""


def cast_exactly(value: Any, type_name: str) -> Any:
    """Return `value` as the Python type that represents `type_name`."""
    value_type = type(value)
    if type_name in _INTEGER_TYPES and value_type is int:
        if value.bit_length() < _INTEGER_TYPES[type_name].bit_width:
            return value
    elif (match := _DECIMAL_TYPE.fullmatch(type_name)) and value_type in (int, float, Decimal):
        width, scale = map(int, match.groups())
        if value_type is float:
            value = _check_round_trip(Decimal(repr(value)), scale)
        numerator, denominator = value.as_integer_ratio()
        unscaled, remainder = divmod(numerator * 10**scale, denominator)
        if width <= _DECIMAL_WIDTH_MAX and not remainder and abs(unscaled) < 10**width:
            return Decimal(unscaled).scaleb(-scale)
    elif type_name == "DOUBLE":
        if value_type is float or (value_type is int and abs(value) <= 2**53):
            return float(value)
        if value_type is Decimal:
            return float(_check_round_trip(value, -value.as_tuple().exponent))
    elif (type_name, value_type) in (("VARCHAR", str), ("BOOLEAN", bool)):
        return value
    elif type_name == "DATE":
        if (timestamp := _convert_to_timestamp(value)).time() == datetime.time():
            return timestamp.date()
    elif type_name in _TIMESTAMP_TYPES:
        return _convert_to_timestamp(value)
    raise UnsupportedError


def create_scalar(value: Any, type_name: str) -> pyarrow.Scalar:
    """Return `value` in the physical representation of a column of the type `type_name`.

    Built from buffers, because `pyarrow.scalar` imports pandas.
    """
    match value := cast_exactly(value, type_name):
        case str():
            data = value.encode()
            return _read_scalar(pyarrow.string(), struct.pack("<ii", 0, len(data)), data)
        case bool():
            type_name = "TINYINT"
        case float():
            return _read_scalar(pyarrow.float64(), struct.pack("<d", value))
        case Decimal():
            width, scale = map(int, re.findall(r"\d+", type_name))
            value, type_name = int(value.scaleb(scale)), "INTEGER" if width <= 9 else "BIGINT"
        case datetime.datetime():
            value, type_name = (value - _EPOCH) // _MICROSECOND, "BIGINT"
        case datetime.date():
            value, type_name = (value - _EPOCH.date()).days, "INTEGER"
    arrow_type = _INTEGER_TYPES[type_name]
    return _read_scalar(arrow_type, value.to_bytes(arrow_type.byte_width, "little", signed=True))


def _check_round_trip(value: Decimal, scale: int) -> Decimal:
    """Return `value` if it and its neighbors at `scale` convert to distinct doubles and back."""
    if scale > _DOUBLE_DIGIT_COUNT or abs(value) >= 10 ** (_DOUBLE_DIGIT_COUNT - scale):
        raise UnsupportedError
    return value


def _read_scalar(arrow_type: pyarrow.DataType, *buffers: bytes) -> pyarrow.Scalar:
    return pyarrow.Array.from_buffers(arrow_type, 1, [None, *map(pyarrow.py_buffer, buffers)])[0]


def _convert_to_timestamp(value: Any) -> datetime.datetime:
    """Return a naive timestamp in UTC."""
    match value:
        case str() if _ISO_TIME.fullmatch(value):
            try:
                return datetime.datetime.fromisoformat(value)
            except ValueError:
                pass
        case datetime.datetime() if not value.utcoffset():
            return value.replace(tzinfo=None)
        case datetime.date() if type(value) is datetime.date:
            return datetime.datetime(value.year, value.month, value.day)
    raise UnsupportedError
