"""Finds where DuckDB would convert text although the query has no cast there."""

from collections.abc import Iterable

from consentry.dialect import syntax
from consentry.dialect.bound_expressions import convert_type
from consentry.dialect.database import Json, bind_query, declare_tables, parse_statements
from consentry.ir.plan import Column
from consentry.planner.frontend.binding import report_sql_errors


def find_implicit_text_cast(
    name: str, sql: str, table: str, columns: Iterable[Column]
) -> str | None:
    """Return a type to which a valid query over one `table` converts text other than a literal."""
    with report_sql_errors(name, sql), declare_tables({("main", table): columns}):
        plan = bind_with_try_casts(sql)
    for node in filter(is_strict_text_cast, syntax.iter_nodes(plan)):
        if node["children"][0]["expression_class"] != "BOUND_CONSTANT":
            return convert_type(node["return_type"])
    return None


def bind_with_try_casts(sql: str) -> Json:
    """Bind `sql` with TRY_CAST for each written cast of a computed value.

    The strict casts of such values are then the binder's. Positions cannot tell them apart, since
    the binder changes those of an expanded alias and of a lambda's body.
    """
    statement = parse_statements(sql)[0]
    for node in syntax.iter_nodes(statement):
        for item in node.get("select_list", ()):  # Keep the names that DuckDB generates.
            classes = {part.get("class") for part in syntax.iter_nodes(item)}
            if not item["alias"] and "CAST" in classes and "STAR" not in classes:
                item["alias"] = syntax.format_expression(item)
        if node.get("class") == "CAST" and node["child"]["class"] not in ("CONSTANT", "PARAMETER"):
            node["try_cast"] = True
    return bind_query(syntax.format_statement(statement))


def is_cast(node: Json) -> bool:
    return bool(node.get("qname", {}).get("path", [""])[-1] == "__cast")


def is_strict_text_cast(node: Json) -> bool:
    """Return whether the bound `node` converts text, and is no TRY_CAST."""
    return (
        is_cast(node)
        and not node["function_data"]["try_cast"]
        and count_texts(node["children"][0]) > count_texts(node)
    )


def count_texts(node: Json) -> int:
    return str(node.get("return_type")).count("'VARCHAR'")
