"""Finds where DuckDB would convert text although the query has no cast there."""

from collections.abc import Iterable

from consentry.dialect import syntax
from consentry.dialect.bound_expressions import convert_type
from consentry.dialect.database import (
    Json,
    bind_query,
    declare_tables,
    evaluate_expression,
    parse_statements,
)
from consentry.ir.plan import Column
from consentry.planner.frontend.attached_numbers import count_texts
from consentry.planner.frontend.binding import report_sql_errors


def find_implicit_text_cast(
    name: str, sql: str, table: str, columns: Iterable[Column]
) -> str | None:
    """Return a type to which a valid query over one `table` converts text other than a literal."""
    with report_sql_errors(name, sql), declare_tables({("main", table): columns}):
        statement, plan = parse_statements(sql)[0], bind_query(sql)
    written_casts = {
        node["query_location"]: node
        for node in syntax.iter_nodes(statement)
        if node.get("class") == "CAST"
    }
    for node in syntax.iter_nodes(plan):
        if node.get("qname", {}).get("path", [""])[-1] != "__cast":
            continue
        operand, location = node["children"][0], node["query_location"]
        if operand["expression_class"] == "BOUND_CONSTANT":
            continue
        if count_texts(operand) <= count_texts(node):
            continue
        # A cast that the binder adds has the position of its operand, which may be a written cast.
        if (
            location not in written_casts
            or location == operand["query_location"]
            or _count_written_texts(written_casts[location]) > count_texts(node)
        ):
            return convert_type(node["return_type"])
    return None


def _count_written_texts(cast: Json) -> int:
    null = cast | {"child": syntax.parse_expression("NULL"), "alias": ""}
    type_name: str = evaluate_expression(f"typeof({syntax.format_expression(null)})", {})
    return type_name.count("VARCHAR") + type_name.count("JSON")
