"""Compares a Python float with a reflected column in that column's type.

Beside any other operand it is a DOUBLE, as through the driver, since SQLAlchemy's type of an
expression may differ from DuckDB's. In an `IN` list of an operand that may be a FLOAT, it is a
decimal, which DuckDB converts to the operand's type. See journal/sqlalchemy-floats.md.
"""

import math
import re
from collections.abc import Sequence
from copy import copy
from decimal import Decimal
from typing import Any

import numpy
from sqlalchemy import Column, exc, types
from sqlalchemy.sql import operators, visitors
from sqlalchemy.sql.expression import BindParameter, Cast, ColumnClause, Label, TextClause, Tuple

from consentry.dbapi.arithmetic import get_storage_type
from consentry.dbapi.values import convert_value

CATALOG_TYPE_KEY = "consentry_type"  # In the `info` of a reflected column
MIXED_TYPE = "MIXED"  # Of a list whose operands are a FLOAT column and one of another type
_NON_FLOAT_TYPE = "NOT FLOAT"  # Stands for the catalog type of an expression that is no FLOAT
_DOUBLE_INTEGER_MAX = 2**53
_INTEGER_TYPE_PATTERN = re.compile("U?(TINYINT|SMALLINT|INTEGER|BIGINT)")
_INTEGER_MAX = 2**64  # Of those types


class Float32(types.TypeDecorator[Any]):
    """A DOUBLE would convert a FLOAT column, whose 0.1 is then 0.10000000149011612."""

    impl, cache_ok = types.NullType, True

    def process_bind_param(self, value: Any, dialect: Any) -> Any:
        return _round_to_float32(convert_value(value))


def _round_to_float32(value: Any) -> Any:
    """A float beyond the range of FLOAT stays as it is, and so equals no FLOAT."""
    if not isinstance(value, float):
        return value
    with numpy.errstate(over="ignore", under="ignore"):
        rounded = float(numpy.float32(value))
    return rounded if rounded and math.isfinite(rounded) else value


def get_catalog_type(operand: Any) -> str | None:
    """Return DuckDB's type of `operand` if it is a reflected column, also through subqueries."""
    if not isinstance(operand, ColumnClause | Label):
        return None
    names = {
        column.info.get(CATALOG_TYPE_KEY) if isinstance(column, Column) else None
        for column in operand.base_columns
    }
    return names.pop() if len(names) == 1 else None


def list_catalog_types(operand: Any) -> list[str | None]:
    """Return the `get_catalog_type` of each field of a tuple, or of a scalar `operand`."""
    if isinstance(operand, ColumnClause) and isinstance(operand.type, types.String):
        return [get_catalog_type(operand)]  # A model may declare a FLOAT as String.
    return [
        get_catalog_type(item)
        or (None if any(map(_may_be_float, visitors.iterate(item))) else _NON_FLOAT_TYPE)
        for item in (operand.clauses if isinstance(operand, Tuple) else [operand])
    ]


def _may_be_float(element: Any) -> bool:
    """Return whether `element` may bring a FLOAT into the expression that contains it."""
    if isinstance(element, ColumnClause):
        is_text = isinstance(element.type, types.String | types.JSON)
        return not is_text and get_catalog_type(element) in ("FLOAT", None)
    if isinstance(element, Cast):
        return isinstance(get_storage_type(element.type), types.Float)
    return isinstance(element, TextClause)


def adapt_comparison(binary: Any) -> Any:
    """Return `binary` with the type `Float32` for each parameter beside a FLOAT column."""
    adapted = copy(binary)
    adapted.left = _adapt_parameter(binary.left, binary.right)
    if binary.operator in (operators.between_op, operators.not_between_op):
        adapted.right = copy(binary.right)
        adapted.right.clauses = [_adapt_parameter(item, binary.left) for item in binary.right]
    else:
        adapted.right = _adapt_parameter(binary.right, binary.left)
    return adapted


def _adapt_parameter(parameter: Any, operand: Any) -> Any:
    if isinstance(parameter, Tuple) and isinstance(operand, Tuple):
        if len(parameter.clauses) == len(operand.clauses):
            parameter = copy(parameter)
            parameter.clauses = list(map(_adapt_parameter, parameter.clauses, operand.clauses))
    elif (
        isinstance(parameter, BindParameter)
        and isinstance(parameter.type, types.Float | types.NullType)
        and get_catalog_type(operand) == "FLOAT"
    ):
        # `type_coerce` would rename it, and its expression would not match that of `GROUP BY`.
        parameter = parameter._clone(maintain_key=True)
        parameter.type = Float32()
    return parameter


def adapt_items(items: Sequence[Any], catalog_type: str | None) -> list[Any]:
    """Return the items of an `IN` list for an operand with that `list_catalog_types` entry.

    One DOUBLE makes every item a DOUBLE, so a list in which that would change an item is refused.
    """
    if catalog_type == "DOUBLE" or not any(isinstance(item, float) for item in items):
        return list(items)
    if catalog_type == "FLOAT":
        numbers = (float(item) if type(item) in (int, Decimal) else item for item in items)
        return list(map(_round_to_float32, numbers))
    if _INTEGER_TYPE_PATTERN.fullmatch(catalog_type or ""):
        return list(map(_convert_for_integer_column, items))
    # A decimal would round a text operand to its scale, and may overflow a wide DECIMAL.
    is_large = any(isinstance(item, float) and abs(item) >= _DOUBLE_INTEGER_MAX for item in items)
    changed = next(filter(_is_changed_as_double, items), None)
    needs_decimals = catalog_type in (None, MIXED_TYPE) or is_large or changed
    if needs_decimals and all(map(_has_decimal_form, items)):
        return [Decimal(str(item)) if isinstance(item, float) else item for item in items]
    if catalog_type == MIXED_TYPE and any(_round_to_float32(item) != item for item in items):
        raise exc.CompileError(
            "an IN list in which a float has an exponent is rounded to 32 bits for a FLOAT column, "
            "so its other operands need a parameter of their own"
        )
    if changed:
        raise exc.CompileError(
            f"a float in the IN list would round its item {changed!r}; pass no float beside it"
        )
    return list(items)


def _has_decimal_form(value: Any) -> bool:
    """A float that prints with an exponent is a DOUBLE, also as a literal."""
    return not isinstance(value, float) or (math.isfinite(value) and "e" not in str(value))


def _convert_for_integer_column(value: Any) -> Any:
    """A float that equals no value of the column becomes 0.5, which converts no other item."""
    if not isinstance(value, float) or not math.isfinite(value):
        return value
    return int(value) if value.is_integer() and abs(value) <= _INTEGER_MAX else Decimal("0.5")


def _is_changed_as_double(value: Any) -> bool:
    return isinstance(value, int | Decimal) and (
        abs(float(value)) >= _DOUBLE_INTEGER_MAX or Decimal(str(float(value))) != value
    )
