"""Follows text from VALUES, list parameters and constant select items to the casts of it."""

from collections.abc import Iterator
from contextlib import suppress

from consentry.dialect.bound_plans import convert_plan
from consentry.dialect.database import Json
from consentry.dialect.syntax import replace_nodes
from consentry.ir.expressions import (
    Expression,
    UnsupportedError,
    get_column_indexes,
    has_template,
)
from consentry.ir.predicates import strip_casts
from consentry.ir.relations import (
    Aggregate,
    Extend,
    Filter,
    Join,
    Opaque,
    Project,
    Relation,
    Saved,
    SetOperation,
    Sort,
    Values,
    list_relations,
)
from consentry.planner.frontend.binding import BoundStatement

_IMPLICIT_CAST = "__implicit_cast"


def iter_constant_column_casts(bound: BoundStatement) -> Iterator[tuple[Expression, Expression]]:
    """Yield each constant text that reaches a cast through a column, with that cast.

    A cast that the binder added has the kind `function`. A list stands for its items. Text behind
    a filter or a CASE may not reach the cast.
    """
    # A cast that the binder adds has the position of its operand.
    sql = bound.form.sql.encode()
    implicit_casts = [
        id(node)
        for node in bound.plan_nodes
        if node.get("qname", {}).get("path", [""])[-1] == "__cast"
        and node["children"][0].get("return_type", {}).get("id") == "VARCHAR"
        and node["children"][0]["expression_class"] == "BOUND_REF"
        and node["query_location"] < len(sql)
        and not sql.startswith((b"CAST(", b"TRY_CAST("), node["query_location"])
    ]
    root = bound.root
    if implicit_casts or isinstance(root, Opaque):
        plan = replace_nodes(bound.plan, dict.fromkeys(implicit_casts, _mark_implicit_cast))
        with suppress(UnsupportedError):
            root = convert_plan(plan, bound.tables)
    for relation in list_relations([root]):
        for cast in _iter_casts(_get_expressions(relation)):
            (operand,) = cast.children
            if operand.kind == "column" and operand.type == "VARCHAR":
                for text in _iter_constants(relation.inputs, operand, set()):
                    yield text, cast


def _mark_implicit_cast(node: Json) -> Json:
    return node | {"qname": {"path": [_IMPLICIT_CAST]}}


def _get_expressions(relation: Relation) -> tuple[Expression, ...]:
    match relation:
        case Project() | Extend():
            return relation.expressions
        case Filter():
            return relation.predicates
        case Join():
            return relation.conditions
        case Aggregate():
            return relation.keys + relation.aggregates
    return ()


def _iter_casts(expressions: tuple[Expression, ...]) -> Iterator[Expression]:
    for expression in expressions:
        if expression.kind == "cast" or expression.name == _IMPLICIT_CAST:
            yield expression
        if (expression.kind, expression.name) not in (("operator", "CASE"), ("operator", "TRY")):
            yield from _iter_casts(expression.children)


def _iter_constants(
    inputs: tuple[Relation, ...], expression: Expression, visited: set[tuple[Relation, int]]
) -> Iterator[Expression]:
    """Yield the constant values of `expression`, which reads the columns of `inputs`."""
    if has_template(expression, "unnest({})"):
        yield from _iter_constants(inputs, expression.children[0], visited)
    elif (expression.kind, expression.name) == ("aggregate", "first"):  # Of a scalar subquery
        yield from _iter_constants(inputs, expression.children[0].children[0], visited)
    elif expression.name == "CASE" and strip_casts(expression.children[1]).name == "error":
        # A scalar subquery's value follows the test of its row count.
        yield from _iter_constants(inputs, expression.children[-1], visited)
    elif expression.kind == "column":
        index = expression.index
        for relation in inputs:
            if 0 <= index < len(relation.types) and (relation, index) not in visited:
                visited.add((relation, index))
                yield from _iter_column_constants(relation, index, visited)
            index -= len(relation.types)
    elif expression.kind not in ("aggregate", "window") and not get_column_indexes(expression):
        yield expression


def _iter_column_constants(
    relation: Relation, index: int, visited: set[tuple[Relation, int]]
) -> Iterator[Expression]:
    inputs, column = relation.inputs, relation.columns[index]
    sources: list[tuple[tuple[Relation, ...], Expression]] = []
    match relation:
        case Values():
            sources = [((), row[index]) for row in relation.rows]
        case Project() | Aggregate():
            sources = [(inputs, _get_expressions(relation)[index])]
        case Extend():
            sources = [(inputs, (inputs[0].columns + relation.expressions)[index])]
        case Join() | Saved() | Sort():
            sources = [(inputs, column)]
        case SetOperation() if relation.keyword.startswith("UNION"):
            sources = [((child,), column) for child in inputs]
    for source in sources:
        yield from _iter_constants(*source, visited)
