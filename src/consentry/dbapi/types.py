"""The type objects and constructors of PEP 249."""

import datetime
from collections.abc import Callable

import pyarrow
from pyarrow import types

__all__ = [
    "BINARY",
    "DATETIME",
    "NUMBER",
    "ROWID",
    "STRING",
    "Binary",
    "Date",
    "DateFromTicks",
    "Time",
    "TimeFromTicks",
    "Timestamp",
    "TimestampFromTicks",
]


def _format_type(arrow_type: pyarrow.DataType) -> str:
    """Omit the field name of a list's items, with which Polars misreads the item type."""
    if isinstance(arrow_type, pyarrow.ListType | pyarrow.LargeListType | pyarrow.FixedSizeListType):
        return f"list<{_format_type(arrow_type.value_type)}>"
    return str(arrow_type)


class TypeCode(str):
    """The name of an Arrow type. Tools that show or map column types expect text."""

    arrow_type: pyarrow.DataType

    def __new__(cls, arrow_type: pyarrow.DataType) -> "TypeCode":
        code = super().__new__(cls, _format_type(arrow_type))
        code.arrow_type = arrow_type
        return code


class _TypeObject:
    def __init__(self, *predicates: Callable[[pyarrow.DataType], bool]) -> None:
        self._predicates = predicates

    def __eq__(self, other: object) -> bool:
        if isinstance(other, TypeCode):
            return any(predicate(other.arrow_type) for predicate in self._predicates)
        return self is other

    __hash__ = object.__hash__


STRING = _TypeObject(types.is_string, types.is_large_string, types.is_dictionary)
BINARY = _TypeObject(types.is_binary, types.is_large_binary)
NUMBER = _TypeObject(types.is_integer, types.is_floating, types.is_decimal, types.is_boolean)
DATETIME = _TypeObject(types.is_temporal)
ROWID = _TypeObject()

Binary = bytes
Date = datetime.date
Time = datetime.time
Timestamp = datetime.datetime
DateFromTicks = Date.fromtimestamp
TimestampFromTicks = Timestamp.fromtimestamp


def TimeFromTicks(ticks: float) -> datetime.time:
    return TimestampFromTicks(ticks).time()
