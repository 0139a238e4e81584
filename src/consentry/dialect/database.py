"""DuckDB's parser and binder, on one instance per process that holds no rows."""

import re
import sys
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import cache, lru_cache
from typing import Any

import duckdb
import msgspec

from consentry.contracts.table_rules import RESERVED_NAME_TEXT
from consentry.ir.plan import Column
from consentry.model.sql import quote_identifier, quote_literal

Json = dict[str, Any]

# Settings that affect results. They apply to planning and to every executing connection.
SESSION_SQL = "SET TimeZone = 'UTC'; SET Calendar = 'gregorian'"

# Prefix of the names and string constants that the planner adds to a statement before binding it.
RESERVED_PREFIX = RESERVED_NAME_TEXT

PLAN_BYTES_MAX = 32 * 2**20  # Aliases and macros can expand a short statement exponentially
_RECURSION_LIMIT = 10_000  # Covers the deepest syntax tree that `validation` accepts
# DuckDB writes these constants as bare words, which JSON does not have.
_NON_FINITE_VALUE = re.compile(r'"value":(-?Infinity|NAN)')


class SqlError(Exception):
    """DuckDB refused a statement. `position` is an offset in its UTF-8 encoding."""

    def __init__(self, message: str, position: int | None = None) -> None:
        super().__init__(message)
        self.position = position


@cache
def get_connection() -> duckdb.DuckDBPyConnection:
    sys.setrecursionlimit(max(sys.getrecursionlimit(), _RECURSION_LIMIT))
    connection = duckdb.connect(
        config={
            "threads": 1,
            "async_threads": 0,
            "memory_limit": "512MB",
            "enable_external_access": False,
            "autoinstall_known_extensions": False,
            "autoload_known_extensions": False,
            # An internal error in one statement must not fail the following ones.
            "disable_database_invalidation": True,
        }
    )
    # `delim_join_as_cte` only changes how a bound plan represents correlated subqueries.
    connection.execute(
        f"{SESSION_SQL}; SET python_enable_replacements = false; SET delim_join_as_cte = false; "
        "SET lock_configuration = true"
    )
    return connection


def fetch_value(sql: str, parameters: Mapping[str, Any] | None = None) -> Any:
    return _fetch_rows(sql, parameters)[0][0]


def _fetch_rows(sql: str, parameters: Mapping[str, Any] | None = None) -> list[tuple[Any, ...]]:
    try:
        return get_connection().execute(sql, parameters).fetchall()
    except duckdb.Error as error:
        raise SqlError(str(error)) from None


def _decode_reply(text: str) -> Json:
    reply: Json = msgspec.json.decode(text)
    if reply["error"]:
        position = reply.get("position")
        raise SqlError(reply["error_message"], None if position is None else int(position))
    return reply


def parse_statements(sql: str) -> list[Json]:
    """Return the query node of each SELECT statement in `sql`."""
    reply = _decode_reply(fetch_value(f"SELECT json_serialize_sql({quote_literal(sql)})"))
    return [statement["node"] for statement in reply["statements"]]


def format_query(node: Json) -> str:
    """Invert `parse_statements`."""
    document = msgspec.json.encode({"error": False, "statements": [{"node": node}]}).decode()
    return str(fetch_value("SELECT json_deserialize_sql($document)", {"document": document}))


def bind_query(sql: str) -> Json:
    """Return the root operator of the bound, unoptimized plan of `sql`."""
    text = fetch_value(f"SELECT json_serialize_plan({quote_literal(sql)}, optimize := false)")
    if not text:  # The plan has a constant that is not UTF-8
        raise SqlError("DuckDB cannot serialize a BIT literal; write it as a cast, as in '01'::BIT")
    if len(text) > PLAN_BYTES_MAX:
        raise SqlError(f"the bound plan has {len(text)} bytes; the limit is {PLAN_BYTES_MAX}")
    root: Json = _decode_reply(_NON_FINITE_VALUE.sub(r'"value":"\1"', text))["plans"][0]
    return root


def describe_query(sql: str) -> tuple[Column, ...]:
    """Return the output columns of `sql`, with NULL bound to each parameter."""
    rows = _fetch_rows(f"DESCRIBE {sql}", dict.fromkeys(_get_parameter_names(sql)))
    return tuple(Column(row[0], row[1]) for row in rows)


def evaluate_expression(sql: str, values: Mapping[str, Any]) -> Any:
    """Return the value of a constant expression. `values` may hold unused parameters."""
    query = f"SELECT {sql}"
    return fetch_value(query, {name: values[name] for name in _get_parameter_names(query)})


def _get_parameter_names(sql: str) -> set[str]:
    return set(get_connection().extract_statements(sql)[0].named_parameters if "$" in sql else ())


@contextmanager
def declare_tables(tables: Mapping[tuple[str, str], Iterable[Column]]) -> Iterator[None]:
    """Create empty tables, keyed by (schema, name), for the duration of the block."""
    schemas = sorted({schema for schema, _ in tables} - {"main"})
    statements = [f"CREATE SCHEMA {format_identifier(schema)}" for schema in schemas]
    for (schema, name), columns in tables.items():
        definitions = (f"{format_identifier(c.name)} {normalize_type(c.type)}" for c in columns)
        statements.append(
            f"CREATE TABLE {format_identifier(schema)}.{format_identifier(name)} "
            f"({', '.join(definitions)})"
        )
    _fetch_rows("BEGIN")
    try:
        if statements:
            _fetch_rows("; ".join(statements))
        yield
    finally:
        _fetch_rows("ROLLBACK")


@lru_cache(maxsize=1024)
def normalize_type(type_name: str) -> str:
    """Return DuckDB's spelling of a type. Text from another member never reaches SQL otherwise."""
    try:
        return str(get_connection().sqltype(type_name))
    except duckdb.Error:
        raise SqlError(f"{type_name!r} is not a DuckDB type") from None


@cache
def _get_keywords() -> frozenset[str]:
    sql = "SELECT list(keyword_name) FROM duckdb_keywords() WHERE keyword_category != 'unreserved'"
    return frozenset(fetch_value(sql))


def format_identifier(name: str) -> str:
    """Return `name` as SQL, quoted only if necessary."""
    if name.isascii() and name.isidentifier() and name.lower() not in _get_keywords():
        return name
    return quote_identifier(name)
