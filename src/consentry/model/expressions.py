"""Checks a user's SQL expression over one row. The node process must not import this module."""

import json
from collections.abc import Iterator
from typing import Any

import duckdb
from duckdb.sqltypes import DuckDBPyType

from consentry.model.errors import InvalidRequestError

_REFUSED_CLASSES = {"SUBQUERY": "a subquery", "WINDOW": "a window", "STAR": "* or COLUMNS"}


def parse_expression(connection: duckdb.DuckDBPyConnection, parameter: str, sql: str) -> set[str]:
    """Return the lower-case names that `sql` mentions. `format_expression` can then embed it."""
    # Only one complete expression parses both without and within parentheses.
    for statement in (f"SELECT {sql}", f"SELECT {format_expression(sql)}"):
        [(text,)] = connection.execute("SELECT json_serialize_sql(?)", [statement]).fetchall()
        tree = json.loads(text)
        if tree["error"]:
            raise InvalidRequestError(f"{parameter} is not one expression: {tree['error_message']}")
    nodes = list(_iter_nodes(tree))
    for node in nodes:
        if description := _REFUSED_CLASSES.get(node.get("class", "")):
            raise InvalidRequestError(
                f"{parameter} has {description}, but can only read the columns of one row"
            )
    return {name.lower() for node in nodes for name in node.get("column_names", ())}


def list_parsed_names(connection: duckdb.DuckDBPyConnection, sql: str) -> set[str]:
    """Return the lower-case names that the expression `sql` casts to a type other than text."""
    [(text,)] = connection.execute("SELECT json_serialize_sql(?)", [f"SELECT {sql}"]).fetchall()
    return {
        name.lower()
        for node in _iter_nodes(json.loads(text))
        if node.get("class") == "CAST"
        and node["type_expr"].get("type_name", "").upper() not in ("VARCHAR", "TEXT", "STRING")
        for name in node["child"].get("column_names", ())
    }


def parse_type(connection: duckdb.DuckDBPyConnection, type_name: str) -> DuckDBPyType:
    """Raises `duckdb.Error`. `sqltype` alone ignores a clause such as DEFAULT or NOT NULL."""
    connection.extract_statements(f"SELECT CAST(NULL AS {type_name})")
    return connection.sqltype(type_name)


def format_expression(sql: str) -> str:
    return f"({sql}\n)"  # `sql` may end with a comment.


def describe_error(error: duckdb.Error) -> str:
    """Return DuckDB's message without the generated statement that it quotes."""
    return " ".join(str(error).partition("\n\nLINE ")[0].split())


def _iter_nodes(tree: Any) -> Iterator[dict[str, Any]]:
    stack = [tree]
    while stack:
        item = stack.pop()
        if isinstance(item, dict):
            yield item
            stack += item.values()
        elif isinstance(item, list):
            stack += item
