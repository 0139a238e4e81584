"""The SQL of exact `//` and `cast(x, Numeric)`.

SQLAlchemy's type of an operand may differ from DuckDB's: every `/` is a DOUBLE there.
"""

from collections.abc import Iterator, Sequence
from operator import floordiv  # SQLAlchemy 1.4 lacks it.
from typing import Any

from sqlalchemy import types
from sqlalchemy.sql import operators, visitors
from sqlalchemy.sql.expression import (
    BindParameter,
    Cast,
    ColumnClause,
    FunctionElement,
    Grouping,
    Label,
)

# Leaves the 15 integer digits of DuckDB's own NUMERIC, and holds every digit of a DOUBLE from 1e-7.
_WIDE_SCALE = 23
_WIDE_DECIMAL_PATTERN = "DECIMAL.(1[6-9]|[23][0-9]),.*"
_EXACT_TYPE_PATTERN = "[A-Z]*INT|U?INTEGER|DECIMAL.*"
_DIVIDEND_ERROR = "'the dividend is a decimal, so declare it as Numeric'"
_DOUBLE_DIGIT_COUNT = 15
_CAST_ERROR = "error('the cast to Numeric needs a precision and a scale, as in Numeric(38, 10)')"


def get_storage_type(type_: Any) -> Any:
    return get_storage_type(type_.impl) if isinstance(type_, types.TypeDecorator) else type_


class WideInteger:
    """Marks an integer type whose range exceeds that of `BIGINT`."""

    def coerce_compared_value(self, operator: Any, value: Any) -> Any:
        return types.BIGINT().coerce_compared_value(operator, value)


def is_integer_type(type_: Any) -> bool:
    return isinstance(type_, types.Integer | WideInteger)


def is_unscaled_cast(expression: Any) -> bool:
    if not isinstance(expression, Cast):
        return False
    target = get_storage_type(expression.type)
    is_decimal = isinstance(target, types.Numeric) and not isinstance(target, types.Float)
    return is_decimal and target.precision is None


def add_factors(factors: tuple[Any, ...], product: Any) -> tuple[Any, ...]:
    """Return `factors` and those of `product`, unless an outer product has already added them."""
    added = tuple(_iter_factors(product))
    return factors if set(map(id, added)) <= set(map(id, factors)) else (*factors, *added)


def _iter_factors(expression: Any) -> Iterator[Any]:
    if isinstance(expression, Grouping | Label):
        yield from _iter_factors(expression.element)
    elif getattr(expression, "operator", None) is operators.mul:
        for operand in expression.get_children():
            yield from _iter_factors(operand)
    else:
        yield expression


class Divisor(types.TypeDecorator[int]):
    """An integer literal that is NULL in place of zero, since a division by zero fails the run."""

    impl, cache_ok = types.Integer, True

    def process_literal_param(self, value: Any, dialect: Any) -> Any:
        return value or None


def is_integer_literal(expression: Any) -> bool:
    is_anonymous = isinstance(expression, BindParameter) and expression.unique
    return is_anonymous and isinstance(expression.type, types.Integer)


def is_narrow_decimal(expression: Any) -> bool:
    """Return whether `FLOOR(expression / n)`, a DOUBLE, is exact for every integer n."""
    if isinstance(expression, Grouping | Label):
        return is_narrow_decimal(expression.element)
    if getattr(expression, "operator", None) is floordiv:
        return is_integer_literal(expression.right) and is_narrow_decimal(expression.left)
    type_ = get_storage_type(expression.type)
    return (
        isinstance(expression, ColumnClause)
        and isinstance(type_, types.Numeric)
        and not isinstance(type_, types.Float)
        and 0 < (type_.precision or 0) <= _DOUBLE_DIGIT_COUNT
        and all(item is expression or is_narrow_decimal(item) for item in expression.base_columns)
    )


def count_floor_divisions(expression: Any) -> int:
    nodes = visitors.iterate(expression)
    return sum(getattr(node, "operator", None) is floordiv for node in nodes)


def is_integer_expression(expression: Any) -> bool:
    """Return whether DuckDB has an integer too, which `coalesce(integer, double)` is not."""
    if isinstance(expression, Grouping | Label):
        return is_integer_expression(expression.element)
    if getattr(expression, "operator", None) is floordiv:
        operands = (expression.left, expression.right)
        operand_types = [get_storage_type(item.type) for item in operands]
        if all(isinstance(item, types.Integer) for item in operand_types):
            return all(is_integer_literal(item) or is_integer_expression(item) for item in operands)
        has_float = any(isinstance(item, types.Float) for item in operand_types)
        return not has_float and not is_narrow_decimal(expression)
    if not isinstance(get_storage_type(expression.type), types.Integer):
        return False
    if isinstance(expression, FunctionElement):
        name = getattr(expression, "name", "")
        return name == "count" or (
            name in ("sum", "min", "max") and all(map(is_integer_expression, expression.clauses))
        )
    return isinstance(expression, ColumnClause) and all(
        source is expression or is_integer_expression(source) for source in expression.base_columns
    )


def format_integer_division(left: str, right: str, *, checks_type: bool) -> str:
    """Round the quotient of two integers down. It is a safe form if `right` is a literal.

    `left` may only be declared as an integer. Its quotient is then a DOUBLE, which `trunc` rounds.
    With `checks_type`, the binder refuses a decimal with more digits than that DOUBLE has.
    """
    zero = "0"
    if checks_type:  # The binder evaluates a decimal's new scale, and its error quotes the text.
        is_wide = f"regexp_full_match(typeof({left}), '{_WIDE_DECIMAL_PATTERN}')"
        scale = f"CASE WHEN {is_wide} THEN {_DIVIDEND_ERROR} ELSE '0' END"
        zero = f"round(0.0, CAST({scale} AS INTEGER))"
    return f"(trunc({left} // {right}) - CAST({left} % {right} / {right} < {zero} AS TINYINT))"


def format_floor_division(left: str, right: str, operand_types: Sequence[Any]) -> str:
    """DuckDB's `//` truncates integers. For decimals it is floating point, like `/`."""
    if any(isinstance(item, types.Float) for item in operand_types):
        return f"FLOOR({left} / {right})"
    right = f"NULLIF({right}, 0)"
    float_quotient = f"FLOOR({left} / {right})"
    multiple = f"({left} - {left} % {right})"
    quotient = f"{multiple} // {right}"
    if not all(map(is_integer_type, operand_types)):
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


def format_numeric_cast(sql: str, operand: Any, *, is_rounded: bool, factor_count: int) -> str:
    """Return a decimal with every digit of `operand`, whose SQL is `sql`, or else an error.

    `is_rounded`: the cast is the argument of `round`, so the last decimals do not matter.
    `factor_count` such casts are multiplied, which adds up their scales.
    """
    operand_type = get_storage_type(operand.type)
    if isinstance(operand_type, types.Boolean):
        return f"CAST({sql} AS DECIMAL(18, 0))"
    # A Python value has the type of the cast, whatever its own is.
    is_typed = not isinstance(operand, BindParameter) and not operand_type._isnull
    wide_type = f"DECIMAL(38, {_WIDE_SCALE // factor_count})"
    # The direct cast of a DOUBLE scales in floating point: 1.005 becomes 1.00499...
    number = f"CAST(CAST({sql} AS VARCHAR) AS {wide_type})"
    if not is_rounded:
        is_changed = f"{_format_digits(sql)} <> {_format_digits(number)}"
        number = f"(CASE WHEN {is_changed} THEN {_CAST_ERROR} ELSE {number} END)"
    if not is_typed or isinstance(operand_type, types.String) or _may_be_float(operand):
        return number
    # `operand_type` may be wrong, so the binder chooses the result's type by the actual one.
    # The sum widens an integer to a decimal, and keeps a decimal.
    is_exact = f"regexp_full_match(typeof({sql}), '{_EXACT_TYPE_PATTERN}')"
    fields = f"{{'exact': {sql}, 'wide': CAST(NULL AS {wide_type})}}"
    field = f"struct_extract({fields}, CASE WHEN {is_exact} THEN 'exact' ELSE 'wide' END)"
    prototype = f"{field} + CAST(0 AS DECIMAL(1, 0))"
    return (
        f"(CASE WHEN {is_exact} THEN cast_to_type({sql}, {prototype}) "
        f"ELSE cast_to_type({number}, {prototype}) END)"
    )


def _may_be_float(expression: Any) -> bool:
    for node in visitors.iterate(expression):
        node_type = get_storage_type(getattr(node, "type", None))
        if (
            isinstance(node_type, types.Float)
            or getattr(node, "operator", None) is operators.truediv
            or (getattr(node, "operator", None) is floordiv and is_narrow_decimal(node))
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
