"""Carries constant bounds across comparisons: `x <= y` and `y < c` give `x <= c`.

A computed bound is wrapped in TRY, and stands for no bound if it overflows.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from consentry.dialect.expression_sql import has_sql_form
from consentry.ir.expressions import (
    Expression,
    combine_predicates,
    create_generated,
    get_column_indexes,
    has_exact_equality,
    is_comparison,
)
from consentry.ir.predicates import strip_casts
from consentry.planner.analysis.total_expressions import (
    count_integer_digits,
    find_partial_operation,
)

# For each comparison: whether its right operand is a lower bound of its left one, an upper, or both
_DIRECTIONS = {"=": (True, False), ">": (True,), ">=": (True,), "<": (False,), "<=": (False,)}
_SHIFTED_TIME_TYPES = ("DATE", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE")
# Adding a month is not monotonic: January 30 at noon and January 31 at midnight change places.
_FIXED_INTERVAL = re.compile(
    r"'(\s*-?\d+\s*(week|day|hour|minute|(milli|micro)?second)s?)+'", re.IGNORECASE
)
_FIXED_INTERVAL_FUNCTION = re.compile(r"to_(week|day|hour|minute|(milli|micro)?second)s")

# Leads from an expression's bound to the same bound of another expression.
_Edge = tuple[Expression, Callable[[Expression], Expression]]


class Bound(NamedTuple):
    operand: Expression
    is_lower: bool
    constant: Expression


def list_bounds(predicate: Expression) -> list[Bound]:
    """Return the constant bounds that `predicate` states, without their strictness."""
    return [item for item in _iter_orderings(predicate) if not get_column_indexes(item.constant)]


def derive_bounds(predicates: Sequence[Expression]) -> list[Expression]:
    """Return comparisons with constants that hold wherever all `predicates` are true."""
    edges: dict[tuple[Expression, bool], list[_Edge]] = defaultdict(list)
    for ordering in (item for predicate in predicates for item in _iter_orderings(predicate)):
        if get_column_indexes(ordering.constant):
            edges[ordering.constant, ordering.is_lower].append((ordering.operand, lambda c: c))
        for source, edge in _iter_monotonic_edges(ordering.operand):
            edges[source, True].append(edge)
            edges[source, False].append(edge)
    derived: list[Expression] = []
    for start in dict.fromkeys(item for p in predicates for item in list_bounds(p)):
        queue, visited = [(start.operand, _unwrap_try(start.constant))], {start.operand}
        for operand, constant in queue:
            for target, convert in edges.get((operand, start.is_lower), ()):
                if target not in visited:
                    visited.add(target)
                    queue.append((target, convert(constant)))
        derived += (
            _create_comparison(Bound(operand, start.is_lower, constant))
            for operand, constant in queue[1:]
            if operand.name not in ("+", "-")  # Its argument has the same bound, shifted
        )
    return derived


def ignore_failed_bounds(predicate: Expression) -> Expression:
    """Return `predicate` with each computed bound made true for all rows if it overflows."""
    if predicate.kind == "operator" and predicate.name in ("AND", "OR"):
        template = f" {predicate.name} ".join(["{}"] * len(predicate.children))
        terms = map(ignore_failed_bounds, predicate.children)
        return create_generated("BOOLEAN", f"({template})", *terms)
    if (constant := _find_computed_bound(predicate)) is not None:
        template = f"({{}} {predicate.name} TRY({{}}) OR TRY({{}}) IS NULL)"
        return create_generated("BOOLEAN", template, predicate.children[0], constant, constant)
    return predicate


def expand_failed_bounds(predicate: Expression) -> Expression:
    """Like `ignore_failed_bounds`, but with operators, which have no verified SQL form."""
    if predicate.kind == "operator" and predicate.name in ("AND", "OR"):
        return combine_predicates(predicate.name, map(expand_failed_bounds, predicate.children))
    if (constant := _find_computed_bound(predicate)) is None:
        return predicate
    operands = predicate.children[0], create_generated(constant.type, "TRY({})", constant)
    comparison = Expression("function", "BOOLEAN", predicate.name, operands)
    has_failed = create_generated("BOOLEAN", "TRY({}) IS NULL", constant)
    return combine_predicates("OR", (comparison, has_failed))


def _find_computed_bound(predicate: Expression) -> Expression | None:
    if is_comparison(predicate, (">=", "<=")) and predicate.children[1].name == "TRY":
        return _generate(predicate.children[1].children[0])
    return None


def _generate(constant: Expression) -> Expression:
    """DuckDB respells a literal that is an argument, so no text binds to a call built here."""
    templates = {
        "+": "({} + {})",
        "-": "({} - {})",
        "date_trunc": "date_trunc({}, {})",
        "CAST": f"CAST({{}} AS {constant.type})",
    }
    template = templates.get(constant.name, "")
    if has_sql_form(constant) or not template or template.count("{}") != len(constant.children):
        return constant
    return create_generated(constant.type, template, *map(_generate, constant.children))


def _iter_orderings(predicate: Expression) -> Iterator[Bound]:
    """Yield each operand that reads a column, with the other operand as its bound."""
    if not is_comparison(predicate, list(_DIRECTIONS)):
        return
    left, right = predicate.children
    if left.type == right.type and has_exact_equality(left.type):
        for is_lower in _DIRECTIONS[predicate.name]:
            bounds = Bound(left, is_lower, right), Bound(right, not is_lower, left)
            yield from (item for item in bounds if get_column_indexes(item.operand))


def _iter_monotonic_edges(call: Expression) -> Iterator[tuple[Expression, _Edge]]:
    """Yield the edges between `call` and its one variable argument, at any depth."""
    indexes = [i for i, child in enumerate(call.children) if get_column_indexes(child)]
    if len(indexes) != 1:
        return
    argument = call.children[indexes[0]]
    offset = _find_offset(call, indexes[0])
    is_truncation = call.kind == "function" and call.name == "date_trunc"
    is_conversion = (call.kind == "cast" or is_truncation) and not find_partial_operation(
        _replace_child(call, indexes[0], Expression("column", argument.type, index=0))
    )
    if not (offset or is_conversion) or not has_exact_equality(argument.type):
        return
    yield argument, (call, partial(_replace_child, call, indexes[0]))
    if offset and argument.type == call.type:
        inverse = replace(call, name="-" if call.name == "+" else "+", children=(call, offset))
        yield call, (argument, partial(_replace_child, inverse, 0))
    yield from _iter_monotonic_edges(argument)


def _replace_child(call: Expression, index: int, child: Expression) -> Expression:
    return replace(call, children=(*call.children[:index], child, *call.children[index + 1 :]))


def _find_offset(call: Expression, argument_index: int) -> Expression | None:
    """Return the constant that `call` adds or subtracts, if it moves all values equally far."""
    is_shift = call.name == "+" or (call.name == "-" and argument_index == 0)
    if call.kind != "function" or not is_shift or len(call.children) != 2:
        return None
    argument, offset = call.children[argument_index], call.children[1 - argument_index]
    if argument.type in _SHIFTED_TIME_TYPES and _is_fixed_interval(offset):
        return offset
    is_countable = argument.type == "DATE" or count_integer_digits(argument.type) is not None
    return offset if is_countable and count_integer_digits(offset.type) is not None else None


def _is_fixed_interval(expression: Expression) -> bool:
    if expression.type != "INTERVAL":
        return False
    if expression.kind != "function":
        return bool(_FIXED_INTERVAL.fullmatch(strip_casts(expression).name))
    if expression.name == "*":
        return any(map(_is_fixed_interval, expression.children))
    return bool(_FIXED_INTERVAL_FUNCTION.fullmatch(expression.name))


def _unwrap_try(constant: Expression) -> Expression:
    return constant.children[0] if constant.name == "TRY" else constant


def _create_comparison(bound: Bound) -> Expression:
    constant = bound.constant
    if constant.children:
        constant = Expression("operator", constant.type, "TRY", (constant,))
    operator = ">=" if bound.is_lower else "<="
    return Expression("function", "BOOLEAN", operator, (bound.operand, constant))
