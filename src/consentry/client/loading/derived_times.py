"""Keeps `time_zone` from converting a time that an expression converts with `timezone()`."""

from collections.abc import Collection, Mapping

import duckdb

from consentry.client.loading.time_zones import LOCAL_TYPE_IDS, ZONED_TYPE_IDS
from consentry.model.errors import InvalidRequestError
from consentry.model.expressions import bind_expression, format_expression, list_zone_conversions
from consentry.model.sql import quote_identifier

LOCAL_TIME_SUFFIX = "#local"  # Of an input column that holds local times as they are written


def substitute_local_times(
    connection: duckdb.DuckDBPyConnection,
    relation: str,
    expressions: Mapping[str, str],
    type_ids: Mapping[str, str],
    converted_names: Collection[str],
) -> dict[str, str]:
    """Return `expressions` in which `timezone()` reads unconverted times, if it yields instants.

    `time_zone` converts the columns `converted_names` of `relation`. `type_ids` are the types that
    the schema or the table has for the results.
    """
    references = {
        name: [item for call in list_zone_conversions(connection, sql) for item in call.references]
        for name, sql in expressions.items()
    }
    local_names = {
        reference.name
        for name, sql in expressions.items()
        for reference in references[name]
        if reference.name in converted_names
        and _is_stored_with_zone(name, type_ids)
        and bind_expression(connection, relation, sql).id in LOCAL_TYPE_IDS | ZONED_TYPE_IDS
    }
    substituted = {}
    for name, sql in expressions.items():
        content = bytearray(sql.encode())
        for start, end, column in sorted(set(references[name]), reverse=True):
            if column in local_names:
                content[start:end] = quote_identifier(column + LOCAL_TIME_SUFFIX).encode()
        substituted[name] = content.decode()
    return substituted


def check_local_results(
    connection: duckdb.DuckDBPyConnection,
    relation: str,
    expressions: Mapping[str, str],
    type_ids: Mapping[str, str],
    time_zone: str,
) -> None:
    """Refuse a local time of another zone that would be stored as an instant in `time_zone`."""
    for name, sql in expressions.items():
        if (
            _is_stored_with_zone(name, type_ids)
            and any(c.zone != time_zone.lower() for c in list_zone_conversions(connection, sql))
            and bind_expression(connection, relation, sql).id in LOCAL_TYPE_IDS
            and connection.sql(
                f"SELECT 1 FROM {relation} WHERE {format_expression(sql)} IS NOT NULL LIMIT 1"
            ).fetchall()
        ):
            raise InvalidRequestError(
                f"derive {name!r}: timezone() returns a local time, which {time_zone=} would "
                "convert again. Declare the column as TIMESTAMP, or remove the call"
            )


def _is_stored_with_zone(name: str, type_ids: Mapping[str, str]) -> bool:
    return name not in type_ids or type_ids[name] in ZONED_TYPE_IDS
