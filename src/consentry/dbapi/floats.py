"""Compares Python floats in the precision of the other operand, as DuckDB does its literals.

A DOUBLE parameter would convert a FLOAT operand instead, whose 0.1 is then 0.10000000149011612.
"""

import math
import re
from collections.abc import Collection, Mapping, Sequence
from copy import copy
from decimal import Decimal
from typing import Any

from sqlalchemy import exc, types
from sqlalchemy.sql import operators
from sqlalchemy.sql.expression import BindParameter, Tuple

from consentry.dbapi import values
from consentry.dbapi.arithmetic import get_storage_type, is_integer_type

_INTEGER_SCALE_MAX = 18  # A DECIMAL(38) with this scale holds every 64-bit integer.


class Double(types.Float):  # type: ignore[type-arg]
    """A reflected DOUBLE. A column that is only declared as `Float` may be a FLOAT."""


class _ComparedFloat(types.TypeDecorator[Any]):
    """A float that becomes a decimal with the same digits, which adapts to FLOAT and to DOUBLE."""

    impl, cache_ok = types.NullType, True

    def __init__(self, is_real: bool) -> None:
        super().__init__()
        self.is_real = is_real

    def process_bind_param(self, value: Any, dialect: Any) -> Any:
        number = values.convert_value(value)
        if not _differs_as_float32(number):
            return value
        if isinstance(digits := values.convert_float(number), float) or _has_large_scale(digits):
            return values.round_to_float32(number) if self.is_real else value
        return digits


def adapt_comparison(binary: Any) -> Any:
    """Return `binary` with parameters that adapt to an operand that may be a FLOAT."""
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
        return parameter
    operand_type = get_storage_type(getattr(operand, "type", None))  # A list of clauses has none.
    if (
        isinstance(parameter, BindParameter)
        and not isinstance(operand, BindParameter)
        and _may_be_real(operand_type)
        and isinstance(parameter.type, types.Float | types.NullType)
    ):
        # `type_coerce` would rename it, and its expression would not match that of `GROUP BY`.
        parameter = parameter._clone(maintain_key=True)
        parameter.type = _ComparedFloat(isinstance(operand_type, types.REAL))
        parameter.compared_operand = operand
    return parameter


def get_compared_operand(parameter: Any) -> Any:
    """Return the operand for which `adapt_comparison` has adapted `parameter`, or None."""
    return parameter.__dict__.get("compared_operand")


def adapt_placeholders(
    statement: str, parameters: Mapping[str, Any], operands: Mapping[str, Collection[str | None]]
) -> str:
    """Return `statement` with `format_compared_value` of each compared parameter.

    It runs at each execution, since the compiled SQL is cached for all values. `operands` has, by
    placeholder, the SQL of the operand of each use. None stands for a use outside a comparison.
    """

    def replace_placeholder(match: re.Match[str]) -> str:
        uses = operands.get(match[0], ())
        if not any(uses):
            return match[0]
        return format_compared_value(match[0], parameters.get(match[0][1:]), uses)

    return re.sub(r"'[^']*'|\"[^\"]*\"|\$\w+", replace_placeholder, statement)


def format_compared_value(sql: str, value: Any, operands: Collection[str | None]) -> str:
    """Return `sql`, which the binder rounds beside a FLOAT operand if `value` is a DOUBLE."""
    if not _differs_as_float32(number := values.convert_value(value)):
        return sql
    operand, *others = operands
    if others or operand is None or "__[POSTCOMPILE_" in operand:
        raise exc.CompileError(
            f"the float {number!r} is very large or very small, so its parameter must have one "
            "operand, which contains neither an IN list nor //; select the operand in a subquery, "
            "or declare it as REAL"
        )
    return _format_rounding(sql, number, operand)


def _format_rounding(sql: str, number: float, operand: str) -> str:
    rounded = values.format_literal(values.round_to_float32(number))
    return f"CASE WHEN typeof({operand}) = 'FLOAT' THEN {rounded} ELSE {sql} END"


def _may_be_real(operand_type: Any) -> bool:
    is_float = isinstance(operand_type, types.Float) and not isinstance(operand_type, Double)
    return is_float or isinstance(operand_type, types.NullType)


def _differs_as_float32(value: Any) -> bool:
    is_finite_float = isinstance(value, float) and math.isfinite(value)
    return is_finite_float and values.round_to_float32(value) != value


def _has_large_scale(value: Any) -> bool:
    return isinstance(value, Decimal) and -int(value.as_tuple().exponent) > _INTEGER_SCALE_MAX


def depends_on_operand_type(items: Sequence[Any], operand_type: Any) -> bool:
    """Return whether no one type of the converted `items` suits every type of the operand."""
    may_be_integer = is_integer_type(operand_type) or isinstance(operand_type, types.NullType)
    return (may_be_integer and any(map(_has_large_scale, items))) or (
        _may_be_real(operand_type) and any(map(_differs_as_float32, items))
    )


def format_typed_list(items: Sequence[Any], operand: str | None) -> str:
    """Return an `IN` list whose items the binder chooses by the type of the SQL `operand`."""
    if operand is None:
        raise exc.CompileError(
            "the IN list has a very large or very small float, so its operand must contain neither "
            "another IN list nor //; select the operand in a subquery"
        )

    def format_item(number: Any) -> str:
        literal = values.format_literal(number)
        if _differs_as_float32(number):
            return _format_rounding(literal, number, operand)
        if _has_large_scale(number) and number != number.to_integral_value():
            # Like the item, 0.5 equals no integer. Unlike CASE, a field keeps its own type.
            name = f"CASE WHEN contains(typeof({operand}), 'INT') THEN 'integer' ELSE 'other' END"
            return f"struct_extract({{'integer': 0.5, 'other': {literal}}}, {name})"
        return literal

    return f"({', '.join(map(format_item, items))})"
