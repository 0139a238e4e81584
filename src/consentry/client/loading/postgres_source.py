"""Reads a PostgreSQL table or query in one read-only transaction."""

import re
from concurrent import futures
from dataclasses import replace
from typing import Any

import adbc_driver_postgresql.dbapi as postgresql

from consentry.client.loading.arrow_source import open_stream
from consentry.client.loading.options import LoadProgress, PostgresSource
from consentry.client.loading.source import Source, Workspace
from consentry.client.worker_threads import start_thread
from consentry.model.errors import InvalidRequestError
from consentry.model.sql import quote_literal

# The driver returns any other type as raw bytes, so the server converts it to text.
_NATIVE_TYPES = frozenset(
    {
        "boolean",
        "smallint",
        "integer",
        "bigint",
        "real",
        "double precision",
        "text",
        "character varying",
        "bytea",
        "time without time zone",
        "interval",
    }
)
_DATE_TYPES = frozenset({"date", "timestamp without time zone", "timestamp with time zone"})
_TIMESTAMP_END = "294247-01-01"  # Arrow's microseconds overflow in that year.
_PASSWORD_PATTERN = re.compile(r"://[^:/@]*:(.+)@|[?&]password=([^&]+)")
_PROGRESS_INTERVAL_SECONDS = 0.2
_PRECISION_MAX = 38  # A wider type is inferred from its values.
_DECIMAL_TYPES = frozenset({"numeric", "money"})
# Each setting, an exact value, the pattern of all exact values, and the types whose text depends
# on it. The fields of a `record` are unknown. Other geometric types have `float8` elements.
_OUTPUT_SETTINGS = (
    ("DateStyle", "ISO", "ISO", {"date", "timestamp", "timestamptz", "record"}),
    (
        "extra_float_digits",
        "3",
        "[1-3]",
        {"float4", "float8", "path", "polygon", "circle", "record"},
    ),
)
# A type and those within it. `rngmultitypid` is read through JSON, as it is new in PostgreSQL 14.
_NESTED_TYPES_QUERY = """
    WITH RECURSIVE nested(id) AS (
        SELECT $1::text::regtype::oid
        UNION
        SELECT child.id FROM nested JOIN pg_type t ON t.oid = nested.id, LATERAL (
            VALUES (t.typelem), (t.typbasetype)
            UNION SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
            UNION SELECT rngsubtype FROM pg_range r
                WHERE t.oid IN (rngtypid, (to_jsonb(r) ->> 'rngmultitypid')::oid)) AS child(id))
    SELECT typname::text FROM nested JOIN pg_type t ON t.oid = nested.id
"""


def open_postgres(workspace: Workspace, source: PostgresSource) -> Source:
    """Nothing interrupts the driver's wait for the server, so a daemon thread does the reading.

    This thread keeps reporting progress, which raises once the load has been cancelled.
    """
    latest = LoadProgress("reading")

    def record_progress(progress: LoadProgress) -> None:
        nonlocal latest
        workspace.report_progress(latest := progress)

    future = start_thread(
        _read_source, replace(workspace, report_progress=record_progress), source, is_daemon=True
    )
    while futures.wait([future], _PROGRESS_INTERVAL_SECONDS).not_done:
        workspace.report_progress(latest)
    return future.result()


def _read_source(workspace: Workspace, source: PostgresSource) -> Source:
    try:
        with postgresql.connect(source.uri) as connection, connection.cursor() as cursor:
            cursor.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY")
            cursor.execute("SET LOCAL client_encoding = 'UTF8'")
            cursor.execute("SET LOCAL standard_conforming_strings = on")
            if not _is_query(cursor, source):  # These settings could change the result of a query.
                for name, value, _, _ in _OUTPUT_SETTINGS:
                    cursor.execute(f"SET LOCAL {name} = '{value}'")
            query = _get_query(cursor, source)
            cursor.execute(f"SELECT * FROM {query} AS q LIMIT 0")
            schema = cursor.fetch_arrow_table().schema
            names = schema.names
            columns = [f"c{index}" for index in range(len(names))]
            relation = f"{query} AS q({', '.join(columns)})"
            types = _get_types(cursor, relation, columns)
            problems = _find_output_problems(cursor, relation, types)
            relation = _format_nested_intervals(cursor, relation, columns, types)
            expressions = map(_get_expression, columns, names, types)
            cursor.execute(f"SELECT {', '.join(expressions)} FROM {relation}")
            rows = open_stream(workspace, cursor.fetch_record_batch())
    except (postgresql.Error, OSError) as error:
        message = str(error).replace(source.uri, "URI")
        for match in _PASSWORD_PATTERN.finditer(source.uri):  # libpq quotes an invalid one.
            message = message.replace(f'"{match[1] or match[2]}"', "the password")
        raise InvalidRequestError(f"PostgreSQL: {message}") from None
    indexes = frozenset(index for index, name in enumerate(types) if name in _DECIMAL_TYPES)
    modifiers = {
        index: int(schema.field(index).metadata[b"POSTGRESQL:typmod"])
        for index in indexes
        if b"POSTGRESQL:typmod" in (schema.field(index).metadata or {})
    }
    lengths = {index: _decode_lengths(value) for index, value in modifiers.items() if value >= 0}
    return replace(
        rows,
        names=names,
        problems={**rows.problems, **problems},
        text_indexes=indexes,
        decimal_indexes=indexes,
        decimal_lengths={i: item for i, item in lengths.items() if sum(item) <= _PRECISION_MAX},
    )


def _decode_lengths(type_modifier: int) -> tuple[int, int]:
    """Return the digits of a `numeric(precision, scale)` before and after the point."""
    precision, scale_bits = divmod(type_modifier - 4, 1 << 16)
    scale = ((scale_bits & 0x7FF) ^ 0x400) - 0x400  # Signed, in 11 bits
    return max(precision - scale, 0), max(scale, 0)


def _is_query(cursor: Any, source: PostgresSource) -> bool:
    """A view, and a table with row security policies, evaluate expressions as a query does."""
    if source.query is not None:
        return True
    cursor.execute(
        "SELECT relkind = 'v' OR row_security_active(oid) FROM pg_class "
        "WHERE oid = $1::text::regclass",
        (source.table,),
    )
    return bool(cursor.fetchone()[0])


def _get_query(cursor: Any, source: PostgresSource) -> str:
    if source.query is not None:
        return f"({source.query.rstrip().removesuffix(';')}\n)"
    # The server resolves the name by its own rules for case, quotes and the search path.
    cursor.execute("SELECT $1::text::regclass::text", (source.table,))
    return f"(SELECT * FROM {cursor.fetchone()[0]})"


def _get_types(cursor: Any, relation: str, columns: list[str]) -> tuple[str, ...]:
    """Return the type name of each column. `coalesce` reduces a domain to its base type."""
    types = ", ".join(f"pg_typeof(coalesce({name}, NULL))::text AS {name}" for name in columns)
    cursor.execute(
        f"SELECT {types} FROM (SELECT) one LEFT JOIN (SELECT * FROM {relation} LIMIT 0) q ON true"
    )
    return tuple(cursor.fetchone())


def _find_output_problems(cursor: Any, relation: str, types: tuple[str, ...]) -> dict[int, str]:
    """Describe, by index, each column whose text a setting would round or reorder."""
    problems = {}
    for setting, value, pattern, affected_types in _OUTPUT_SETTINGS:
        cursor.execute("SELECT current_setting($1)", (setting,))
        if re.match(pattern, current_value := cursor.fetchone()[0]):
            continue
        # A startup option also replaces DateStyle's second part, the order of day and month.
        option = ",".join([f"-c{setting}={value}", *current_value.split(", ")[1:]])
        indexes = _list_affected_indexes(cursor, types, affected_types)
        if setting == "extra_float_digits":
            indexes += _list_rounded_json_indexes(cursor, relation, types, current_value)
        for index in indexes:
            problems[index] = (
                f"the server's {setting} may change the text of {types[index]}. "
                f"Set PGOPTIONS={option}, which also applies to casts in a query or view"
            )
    return problems


def _list_affected_indexes(
    cursor: Any, types: tuple[str, ...], affected_types: set[str]
) -> list[int]:
    """Return the index of each type that loads as text and contains one of `affected_types`."""
    indexes = []
    for index, type_name in enumerate(types):
        if type_name not in _NATIVE_TYPES | _DATE_TYPES:
            cursor.execute(_NESTED_TYPES_QUERY, (type_name,))
            if any(name in affected_types for (name,) in cursor.fetchall()):
                indexes.append(index)
    return indexes


def _list_rounded_json_indexes(
    cursor: Any, relation: str, types: tuple[str, ...], extra_float_digits: str
) -> list[int]:
    """Compare checksums under both settings, as no type distinguishes stored from computed JSON."""
    if not (indexes := _list_affected_indexes(cursor, types, {"json", "jsonb"})):
        return []
    sums = ", ".join(_format_json_checksum(f"c{index}") for index in indexes)
    checksums = []
    for value in ("3", extra_float_digits):
        cursor.execute(f"SET LOCAL extra_float_digits = {quote_literal(value)}")
        cursor.execute(f"SELECT {sums} FROM {relation}")
        checksums.append(cursor.fetchall()[0])
    return [
        index for index, exact, actual in zip(indexes, *checksums, strict=True) if exact != actual
    ]


def _format_json_checksum(column: str) -> str:
    """Sum the hashes of the tokens of `column`, since a parallel `json_agg` has no fixed order."""
    delimiters = '[]{}()":\\ \n'
    text = f"translate({column}::text, $${delimiters}$$, '{',' * len(delimiters)}')"
    tokens = f"unnest(string_to_array({text}, ',')) AS token"
    return f"sum((SELECT sum(hashtext(token)) FROM {tokens}))::text AS {column}"


def _format_nested_intervals(
    cursor: Any, relation: str, columns: list[str], types: tuple[str, ...]
) -> str:
    """Return `relation`, with each array, range or record of intervals in the default style.

    The style changes only around each cast, so `relation` is evaluated under the server's.
    """
    cursor.execute("SELECT current_setting('IntervalStyle')")
    if (style := cursor.fetchone()[0]) == "postgres":
        return relation
    if not (indexes := _list_affected_indexes(cursor, types, {"interval", "record"})):
        return relation
    for value in ("postgres", style):  # `OFFSET 0` prevents the merging of the three levels.
        condition = f"set_config('IntervalStyle', {quote_literal(value)}, true) IS NOT NULL"
        items = (
            f"CASE WHEN {condition} THEN {name}::text END AS {name}" if index in indexes else name
            for index, name in enumerate(columns)
        )
        relation = f"(SELECT {', '.join(items)} FROM (SELECT * FROM {relation} OFFSET 0) q) q"
    return relation


def _get_expression(column: str, name: str, type_name: str) -> str:
    if type_name in _DATE_TYPES:
        # The driver does not report a value that Arrow cannot represent. The failing cast does.
        problem = quote_literal(f"column {name} must be finite and in range, but is ")
        failure = f"({problem} || {column}::text)::{type_name}"
        is_valid = f"isfinite({column})"
        if type_name != "date":
            is_valid += f" AND {column} < '{_TIMESTAMP_END}'"
        return f"CASE WHEN {is_valid} THEN {column} ELSE {failure} END AS {column}"
    if type_name == "inet":  # Its cast to text, unlike its output, adds the netmask of a host.
        return f"abbrev({column}) AS {column}"
    if type_name in _NATIVE_TYPES:
        return column
    return f"{column}{'::numeric' if type_name in _DECIMAL_TYPES else ''}::text AS {column}"
