"""Checks a user's SQL expression over one row. The node process must not import this module."""

import json
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, NamedTuple

import duckdb
from duckdb.sqltypes import DuckDBPyType

from consentry.ir.columns import Column
from consentry.model.errors import InvalidRequestError

_SELECT_PREFIX = "SELECT "
_REFUSED_CLASSES = {"SUBQUERY": "a subquery", "WINDOW": "a window", "STAR": "* or COLUMNS"}
_NUMBER_TYPE_PATTERN = re.compile(r"\w*INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL\(.*\)")
_DATE_FIELD_COUNT = 3  # Year, month and day


class ColumnReference(NamedTuple):
    start: int  # `start` and `end` are byte offsets in the expression.
    end: int
    name: str  # In lower case


class ZoneConversion(NamedTuple):
    """A call of `timezone(zone, time)`, or `time AT TIME ZONE zone`."""

    zone: str  # A literal's value or else SQL, in lower case
    is_result: bool  # Whether its time flows into the result, as opposed to a date or a condition
    references: list[ColumnReference]  # The columns whose times flow into `time`
    outer_zone: str | None  # Of the conversion into which its time flows


def parse_expression(connection: duckdb.DuckDBPyConnection, parameter: str, sql: str) -> set[str]:
    """Return the lower-case names that `sql` mentions. `format_expression` can then embed it."""
    # Only one complete expression parses both without and within parentheses.
    for selection in (sql, format_expression(sql)):
        tree = _parse_selection(connection, selection)
        if tree["error"]:
            raise InvalidRequestError(f"{parameter} is not one expression: {tree['error_message']}")
    nodes = list(_iter_nodes(tree))
    for node in nodes:
        if description := _REFUSED_CLASSES.get(node.get("class", "")):
            raise InvalidRequestError(
                f"{parameter} has {description}, but can only read the columns of one row"
            )
    names = [name for node in nodes for name in node.get("column_names", ())]
    return {name.lower() for name in (*names, *filter(None, map(_get_receiver_name, nodes)))}


def list_function_paths(connection: duckdb.DuckDBPyConnection, sql: str) -> list[list[str]]:
    """Return the lower-case qualifiers and name of each function in the expression `sql`."""
    return [
        [name.lower() for name in node["qualified_name"]["path"]]
        for node in _iter_nodes(_parse_selection(connection, sql))
        if node.get("class") == "FUNCTION"
    ]


def list_parsed_names(connection: duckdb.DuckDBPyConnection, sql: str) -> set[str]:
    """Return the lower-case names that the expression `sql` casts to a type other than text."""
    return {
        name.lower()
        for node in _iter_nodes(_parse_selection(connection, sql))
        if node.get("class") == "CAST"
        and node["type_expr"].get("type_name", "").upper() not in ("VARCHAR", "TEXT", "STRING")
        for name in node["child"].get("column_names", ())
    }


def list_zone_conversions(
    connection: duckdb.DuckDBPyConnection, relation: str, sql: str
) -> list[ZoneConversion]:
    """Return the conversions in the expression `sql` over `relation`."""

    def is_conversion(node: dict[str, Any]) -> bool:
        if node.get("function_name", "").lower() != "timezone":
            return False
        if len(node["arguments"]) == 1:  # `zone.timezone(time)`, or the offset `timezone(time)`
            operand = _bind_node(connection, relation, node)
            return operand is not None and "TIMESTAMP" in operand[1]
        return len(node["arguments"]) == 2

    def ends_flow(node: dict[str, Any]) -> bool:
        operand = _bind_node(connection, relation, node)
        return is_conversion(node) or (operand is not None and "TIMESTAMP" not in operand[1])

    tree = _parse_selection(connection, sql)
    calls = list(filter(is_conversion, _iter_nodes(tree)))  # Each precedes those within it.
    result_ids = set(map(id, _iter_nodes(tree, ends_flow))) if calls else set()
    outer_zones: dict[int, str] = {}
    conversions = []
    for call in calls:
        *zone_nodes, time = (argument["expression"] for argument in call["arguments"])
        [zone_node] = zone_nodes or [_build_column_node(call["schema"])]
        literal = zone_node.get("literal", {}).get("text")
        zone = (literal or _format_node(connection, zone_node)).lower()
        references = []
        for node in _iter_nodes(time, ends_flow):
            outer_zones[id(node)] = zone
            if len(names := node.get("column_names", ())) == 1:
                start = node["query_location"] - len(_SELECT_PREFIX)
                end = start + node["query_location_length"]
                references.append(ColumnReference(start, end, names[0].lower()))
        conversions.append(
            ZoneConversion(zone, id(call) in result_ids, references, outer_zones.get(id(call)))
        )
    return conversions


def has_counted_time(connection: duckdb.DuckDBPyConnection, relation: str, sql: str) -> bool:
    """Return whether a zoneless time that a number counts from an epoch flows into the result.

    A time that `timezone()` converts is excluded, and so is one built from calendar fields.
    """

    def get_type(node: dict[str, Any]) -> str:
        operand = _bind_node(connection, relation, node)
        return operand[1] if operand else ""

    def ends_flow(node: dict[str, Any]) -> bool:
        is_time = re.search("^$|TIMESTAMP|VARCHAR", get_type(node))
        return not is_time or node.get("function_name", "").lower() == "timezone"

    def is_input(node: dict[str, Any]) -> bool:
        is_time = re.search("^$|TIME|DATE|INTERVAL", get_type(node))
        return not is_time or node.get("class") == "COLUMN_REF"

    def is_counted(time: dict[str, Any]) -> bool:
        nodes = list(_iter_nodes(time, is_input))
        nodes += map(_build_column_node, filter(None, list(map(_get_receiver_name, nodes))))
        types = [
            sql_type
            for node in filter(is_input, nodes)
            if any("column_names" in item or _get_receiver_name(item) for item in _iter_nodes(node))
            and (sql_type := get_type(node))
        ]
        return 0 < len(types) < _DATE_FIELD_COUNT and all(
            map(_NUMBER_TYPE_PATTERN.fullmatch, types)
        )

    return any(
        re.fullmatch(r"TIMESTAMP(_\w+)?", get_type(node))
        and not ends_flow(node)
        and is_counted(node)
        for node in _iter_nodes(_parse_selection(connection, sql), ends_flow)
    )


def list_text_operands(
    connection: duckdb.DuckDBPyConnection, relation: str, sql: str
) -> dict[str, str]:
    """Return the SQL and the type of each value from which the expression `sql` builds its text."""
    operands = {}

    def record_operand(node: dict[str, Any]) -> bool:
        if operand := _bind_node(connection, relation, node):
            text, sql_type = operand
            if "VARCHAR" not in sql_type or node["class"] in ("COLUMN_REF", "CONSTANT"):
                operands[text] = sql_type
                return True
        return False

    for node in _iter_nodes(_parse_selection(connection, sql), record_operand):
        if name := _get_receiver_name(node):
            record_operand(_build_column_node(name))
    return operands


def bind_expression(connection: duckdb.DuckDBPyConnection, relation: str, sql: str) -> DuckDBPyType:
    """Return the type of the expression `sql` over `relation`. Raises `duckdb.Error`."""
    return connection.sql(f"SELECT {format_expression(sql)} FROM {relation}").types[0]


def parse_column_type(connection: duckdb.DuckDBPyConnection, column: Column) -> DuckDBPyType:
    """Return the type that DuckDB has read for `column`, unless SQL has no name for it."""
    try:
        return connection.sqltype(column.type)
    except duckdb.Error:
        raise InvalidRequestError(
            f"column {column.name!r} has the type {column.type[:200]}, which SQL cannot express. "
            "Give each field of a struct a name"
        ) from None


def parse_type(connection: duckdb.DuckDBPyConnection, type_name: str) -> DuckDBPyType:
    """Raises `duckdb.Error`. `sqltype` alone ignores a clause such as DEFAULT or NOT NULL."""
    connection.extract_statements(f"SELECT CAST(NULL AS {type_name})")
    return connection.sqltype(type_name)


def format_expression(sql: str) -> str:
    return f"({sql}\n)"  # `sql` may end with a comment.


def describe_error(error: duckdb.Error) -> str:
    """Return DuckDB's message without the generated statement that it quotes."""
    return " ".join(str(error).partition("\n\nLINE ")[0].split())


def _bind_node(
    connection: duckdb.DuckDBPyConnection, relation: str, node: dict[str, Any]
) -> tuple[str, str] | None:
    """Return the SQL and the type of `node`, if it is an expression over `relation`."""
    if "class" in node:
        with suppress(duckdb.Error):  # A lambda and its parameters have no type of their own.
            sql = _format_node(connection, node)
            return sql, str(bind_expression(connection, relation, sql))
    return None


def _build_column_node(name: str) -> dict[str, Any]:
    return {"class": "COLUMN_REF", "type": "COLUMN_REF", "column_names": [name]}


def _format_node(connection: duckdb.DuckDBPyConnection, node: dict[str, Any]) -> str:
    tree = _parse_selection(connection, "NULL")
    tree["statements"][0]["node"]["select_list"] = [node]
    [(text,)] = connection.execute("SELECT json_deserialize_sql(?)", [json.dumps(tree)]).fetchall()
    return str(text).removeprefix(_SELECT_PREFIX)


def _get_receiver_name(node: dict[str, Any]) -> str | None:
    """The parser takes the column of a method call, such as `name.upper()`, for a schema."""
    return node.get("schema") if node.get("class") == "FUNCTION" else None


def _parse_selection(connection: duckdb.DuckDBPyConnection, sql: str) -> Any:
    [(text,)] = connection.execute(
        "SELECT json_serialize_sql(?)", [_SELECT_PREFIX + sql]
    ).fetchall()
    return json.loads(text)


def _iter_nodes(
    tree: Any, is_leaf: Callable[[dict[str, Any]], bool] = lambda _: False
) -> Iterator[dict[str, Any]]:
    stack = [tree]
    while stack:
        item = stack.pop()
        if isinstance(item, dict):
            yield item
            stack += () if is_leaf(item) else item.values()
        elif isinstance(item, list):
            stack += item
