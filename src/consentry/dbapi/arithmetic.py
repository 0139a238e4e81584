"""The SQL of exact `//` and `cast(x, Numeric)`.

SQLAlchemy's type of an operand may differ from DuckDB's: every `/` is a DOUBLE there.
"""

from collections.abc import Sequence
from typing import Any

from sqlalchemy import types
from sqlalchemy.sql import operators, visitors
from sqlalchemy.sql.expression import BindParameter, ColumnClause, FunctionElement

# Holds the 15 integer digits of DuckDB's own NUMERIC, and every digit of a DOUBLE from 1e-7.
_WIDE_DECIMAL = "DECIMAL(38, 23)"
_CAST_ERROR = "error('the cast to Numeric needs a precision and a scale, as in Numeric(38, 10)')"


def get_storage_type(type_: Any) -> Any:
    return get_storage_type(type_.impl) if isinstance(type_, types.TypeDecorator) else type_


def format_floor_division(left: str, right: str, operand_types: Sequence[Any]) -> str:
    """DuckDB's `//` truncates integers. For decimals it is floating point, like `/`."""
    float_quotient = f"FLOOR({left} / {right})"
    if any(isinstance(item, types.Float) for item in operand_types):
        return float_quotient
    multiple = f"({left} - {left} % {right})"
    quotient = f"{multiple} // {right}"
    if not all(isinstance(item, types.Integer) for item in operand_types):
        # The remainder of a rounded estimate is exact, and so small that its quotient is too.
        estimate = f"CAST({quotient} AS BIGINT)"
        remainder = f"({multiple} - CAST({estimate} AS DECIMAL(19, 0)) * {right})"
        correction = f"CAST({remainder} // {right} AS BIGINT)"
        quotient = f"{estimate} + {correction}"
    is_rounded_up = f"{left} % {right} <> 0 AND ({left} < 0) <> ({right} < 0)"
    return (
        f"(CASE WHEN {_format_float_test(left)} OR {_format_float_test(right)} "
        f"THEN CAST({float_quotient} AS BIGINT) "
        f"ELSE {quotient} - CASE WHEN {is_rounded_up} THEN 1 ELSE 0 END END)"
    )


def format_numeric_cast(sql: str, operand: Any, *, is_rounded: bool) -> str:
    """Return a decimal with every digit of `operand`, whose SQL is `sql`, or else an error.

    `is_rounded`: the cast is the argument of `round`, so the last decimals do not matter.
    """
    operand_type = get_storage_type(operand.type)
    if isinstance(operand_type, types.Boolean):
        return f"CAST({sql} AS DECIMAL(18, 0))"
    # A Python value has the type of the cast, whatever its own is.
    is_typed = not isinstance(operand, BindParameter) and not operand_type._isnull
    if is_typed and not isinstance(operand_type, types.String) and not _may_be_float(operand):
        # The sum widens an integer to a decimal, and keeps a decimal.
        number = f"{sql} + CAST(0 AS DECIMAL(1, 0))"
        return f"(CASE WHEN {_format_float_test(sql)} THEN {_CAST_ERROR} ELSE {number} END)"
    # The direct cast of a DOUBLE scales in floating point: 1.005 becomes 1.00499...
    number = f"CAST(CAST({sql} AS VARCHAR) AS {_WIDE_DECIMAL})"
    if is_rounded:
        return number
    is_changed = f"{_format_digits(sql)} <> {_format_digits(number)}"
    return f"(CASE WHEN {is_changed} THEN {_CAST_ERROR} ELSE {number} END)"


def _may_be_float(expression: Any) -> bool:
    for node in visitors.iterate(expression):
        node_type = get_storage_type(getattr(node, "type", None))
        if (
            isinstance(node_type, types.Float)
            or getattr(node, "operator", None) is operators.truediv
            or (isinstance(node, FunctionElement) and isinstance(node_type, types.NullType))
        ):
            return True
        sources = node.base_columns if isinstance(node, ColumnClause) else ()  # In a subquery
        if any(_may_be_float(source) for source in sources if source is not node):
            return True
    return False


def _format_float_test(sql: str) -> str:
    return f"typeof({sql}) IN ('FLOAT', 'DOUBLE')"


def _format_digits(sql: str) -> str:
    """Return SQL for the significant digits of the number `sql`."""
    return f"trim(regexp_replace(CAST({sql} AS VARCHAR), '[eE].*|[^0-9]', '', 'g'), '0')"
