"""Converts bound expressions over a scan to the expressions and terms of a `ScanSpec`."""

from collections.abc import Sequence
from typing import Literal

from msgspec.structs import replace

from consentry.dialect.database import format_identifier
from consentry.dialect.expression_sql import format_expression
from consentry.ir.columns import Column
from consentry.ir.expressions import (
    Expression,
    UnsupportedError,
    create_generated,
    get_column_indexes,
    is_comparison,
    iter_subexpressions,
    split_terms,
)
from consentry.ir.relations import Scan
from consentry.ir.scans import (
    OWNER_PARAMETER,
    Comparison,
    ComparisonOperator,
    Connective,
    ConstantTest,
    NotNull,
    Predicate,
    ScanExpression,
    Term,
)
from consentry.planner.analysis.total_expressions import (
    find_partial_operation,
    has_partial_operation,
)
from consentry.planner.inference.ranges import expand_failed_bounds, ignore_failed_bounds

_CONNECTIVE_DEPTH_MAX = 4
_OPERAND_COUNT_MAX = 64
# Each operator as it is if the column is on the left, and if it is on the right
_OPERATORS: dict[str, tuple[ComparisonOperator, ComparisonOperator]] = {
    "=": ("=", "="),
    "<": ("<", ">"),
    "<=": ("<=", ">="),
    ">": (">", "<"),
    ">=": (">=", "<="),
}


def format_at_owner(scan: Scan, expression: Expression, *, is_readable: bool = False) -> str:
    """Return `expression` over the columns of the owner's table."""

    def get_column_sql(index: int) -> str:
        if index < len(scan.table.columns) or is_readable:
            return format_identifier(scan.names[index])
        return f"CAST(${OWNER_PARAMETER} AS VARCHAR)"

    return format_expression(expression, get_column_sql, is_readable=is_readable)


def create_owner_expression(scan: Scan, expression: Expression) -> ScanExpression:
    """Raises `UnsupportedError` if `expression` has no SQL form."""
    return describe_expression(expression, format_at_owner(scan, expression), scan.table.columns)


def describe_expression(
    expression: Expression, sql: str, columns: Sequence[Column]
) -> ScanExpression:
    """`sql` is the text of `expression`. A column index beyond `columns` is the owner's name."""
    indexes = sorted(get_column_indexes(expression))
    names = tuple(columns[index].name for index in indexes if index < len(columns))
    parts = iter_subexpressions(expression)
    parameters = {part.name.lower() for part in parts if part.kind == "parameter"}
    if len(names) < len(indexes):
        parameters.add(OWNER_PARAMETER)
    is_column = expression.kind == "column" and bool(names)
    return ScanExpression(sql, expression.type, names, tuple(sorted(parameters)), is_column)


def create_term(scan: Scan, condition: Expression) -> Term:
    expression = create_owner_expression(scan, condition)
    return Term(
        replace(expression, sql=hide_from_bounds(condition, expression.sql)),
        format_at_owner(scan, condition, is_readable=True),
        create_predicate(scan, condition),
        has_partial_operation(condition),
    )


def create_inferred_term(scan: Scan, condition: Expression) -> Term:
    """`condition` must fail for no row, except in a computed bound."""
    written = ignore_failed_bounds(condition)
    return Term(
        create_owner_expression(scan, written),
        format_at_owner(scan, written, is_readable=True),
        create_predicate(scan, expand_failed_bounds(condition)),
        is_inferred=True,
    )


def create_predicate(scan: Scan, condition: Expression) -> Predicate | None:
    return _create_predicate(scan, condition, _CONNECTIVE_DEPTH_MAX)


def hide_from_bounds(condition: Expression, sql: str) -> str:
    """Hide a call of an unlisted function from the bounds of row groups.

    DuckDB 2.0.1 derives wrong bounds for some, such as `date_part` of a TIMESTAMP_NS, and fails on
    a comparison of a struct's field with NULL.
    """
    has_unlisted_call = any(
        part.kind == "function" and not is_comparison(part) and has_partial_operation(part)
        for part in iter_subexpressions(condition)
    )
    return f"coalesce({sql}, false)" if has_unlisted_call else sql


def _create_predicate(scan: Scan, condition: Expression, depth_max: int) -> Predicate | None:
    name, children = condition.name, condition.children
    if condition.kind == "operator" and name in ("AND", "OR") and depth_max:
        items = split_terms(condition, name)
        operands = [_create_predicate(scan, i, depth_max - 1) for i in items[:_OPERAND_COUNT_MAX]]
        keyword: Literal["AND", "OR"] = "AND" if name == "AND" else "OR"
        return Connective(keyword, (*operands, *[None] * (len(items) > len(operands))))
    if (value := _create_constant(scan, condition)) is not None:
        return ConstantTest(value)
    match condition.kind, name, children:
        case "operator", "IS NOT NULL", [operand]:
            column = find_column(scan, operand)
            return None if column is None else NotNull(column)
        case "operator", "IN", [operand, *items] if all(i.type == operand.type for i in items):
            template = f"[{', '.join(['{}'] * len(items))}]"
            values = create_generated(f"{operand.type}[]", template, *items)
            return _create_comparison(scan, operand, "IN", values)
        case "function", "contains" | "list_contains", [values, operand]:
            if values.type == f"{operand.type}[]":
                return _create_comparison(scan, operand, "IN", values)
        case "function", _, [left, right] if name in _OPERATORS:
            operator, mirrored = _OPERATORS[name]
            comparison = _create_comparison(scan, left, operator, right)
            return comparison or _create_comparison(scan, right, mirrored, left)
    return None


def _create_comparison(
    scan: Scan, operand: Expression, operator: ComparisonOperator, other: Expression
) -> Comparison | None:
    cast_type = None
    if _is_monotonic_cast(operand):
        operand, cast_type = operand.children[0], operand.type
    column = find_column(scan, operand)
    if column is None or (value := _create_constant(scan, other)) is None:
        return None
    return Comparison(column, operator, value, cast_type)


def find_column(scan: Scan, expression: Expression) -> Column | None:
    is_stored = expression.kind == "column" and expression.index < len(scan.table.columns)
    return Column(scan.names[expression.index], expression.type) if is_stored else None


def _create_constant(scan: Scan, expression: Expression) -> ScanExpression | None:
    """Return None unless `expression` has one value for all rows of an owner."""
    if any(index < len(scan.table.columns) for index in get_column_indexes(expression)):
        return None
    try:
        return create_owner_expression(scan, expression)
    except UnsupportedError:
        return None


def _is_monotonic_cast(expression: Expression) -> bool:
    if (expression.kind, expression.name) != ("cast", "CAST"):
        return False
    types = expression.children[0].type, expression.type
    is_temporal = all(t.startswith(("DATE", "TIMESTAMP")) and not t.endswith("]") for t in types)
    return is_temporal or not find_partial_operation(expression)  # Then it only widens
