"""Converts Arrow cells to Python values, or to text where those cannot hold every value."""

import math
from typing import Any

import pyarrow
from pyarrow import types

_DAYS_PER_400_YEARS = 146_097  # The period of the Gregorian calendar
_TICKS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
_PRINTABLE_DAY_COUNT = 10_000_000  # Arrow writes no year beyond 32,767


def convert_to_values(column: pyarrow.Array | pyarrow.ChunkedArray) -> list[Any]:
    value_type = column.type.value_type if types.is_dictionary(column.type) else column.type
    if types.is_nested(column.type) or is_time_span(value_type):
        return list(map(_convert_scalar, column))
    if types.is_temporal(column.type):  # `datetime` has no nanoseconds, and no year after 9999
        if is_beyond_arrow_text(column):
            return list(map(_convert_scalar, column))
        column = column.cast(pyarrow.string())
    values: list[Any] = column.to_pylist()
    return list(map(_convert_float, values)) if types.is_floating(column.type) else values


def is_time_span(data_type: pyarrow.DataType) -> bool:
    """Arrow has no text for an interval, and writes a duration without its unit."""
    return bool(types.is_interval(data_type) or types.is_duration(data_type))


def is_beyond_arrow_text(column: pyarrow.Array | pyarrow.ChunkedArray) -> bool:
    """Return whether a temporal `column` has an infinite value, or a year too distant for Arrow."""
    from pyarrow import compute

    is_calendar_type = types.is_date32(column.type) or types.is_timestamp(column.type)
    return is_calendar_type and any(
        bound.is_valid and _format_distant_time(bound) is not None
        for bound in compute.min_max(column).values()
    )


def _convert_scalar(scalar: pyarrow.Scalar) -> Any:
    value_type = scalar.type
    if not scalar.is_valid:
        return None
    if types.is_union(value_type) or types.is_dictionary(value_type):
        return _convert_scalar(scalar.value)
    if types.is_struct(value_type):
        return {field.name: _convert_scalar(scalar[i]) for i, field in enumerate(value_type)}
    if types.is_map(value_type):
        return list(zip(*map(convert_to_values, scalar.values.flatten()), strict=True))
    if types.is_nested(value_type):
        return convert_to_values(scalar.values)
    if types.is_interval(value_type):
        return _format_interval(scalar.as_py())
    if types.is_duration(value_type):
        return _format_nanoseconds(scalar.value * 10**9 // _TICKS_PER_SECOND[value_type.unit])
    if types.is_date32(value_type) or types.is_timestamp(value_type):
        return _format_distant_time(scalar) or scalar.cast(pyarrow.string()).as_py()
    if types.is_temporal(value_type):
        return scalar.cast(pyarrow.string()).as_py()
    return _convert_float(scalar.as_py()) if types.is_floating(value_type) else scalar.as_py()


def _convert_float(value: float | None) -> float | str | None:
    return value if value is None or math.isfinite(value) else str(value)


def _format_distant_time(scalar: pyarrow.Scalar) -> str | None:
    """Return None for a date or timestamp that Arrow can write."""
    ticks, value_type = scalar.value, scalar.type
    if abs(ticks) == 2 ** (value_type.bit_width - 1) - 1:  # DuckDB's infinity
        return "infinity" if ticks > 0 else "-infinity"
    ticks_per_day = 1 if types.is_date(value_type) else 86_400 * _TICKS_PER_SECOND[value_type.unit]
    if abs(ticks) < _PRINTABLE_DAY_COUNT * ticks_per_day:
        return None
    period_count, ticks = divmod(ticks, _DAYS_PER_400_YEARS * ticks_per_day)
    text = pyarrow.scalar(ticks, value_type).cast(pyarrow.string()).as_py()
    return f"{int(text[:4]) + 400 * period_count}{text[4:]}"


def _format_interval(interval: pyarrow.MonthDayNano) -> str:
    """Return text that DuckDB casts back to the same INTERVAL."""
    parts = [
        f"{interval.months} months " if interval.months else "",
        f"{interval.days} days " if interval.days else "",
        _format_nanoseconds(interval.nanoseconds),
    ]
    return "".join(parts)


def _format_nanoseconds(nanoseconds: int) -> str:
    seconds, fraction = divmod(abs(nanoseconds), 10**9)
    sign = "-" if nanoseconds < 0 else ""
    text = f"{sign}{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}"
    return f"{text}.{fraction:09}".removesuffix("000") if fraction else text
