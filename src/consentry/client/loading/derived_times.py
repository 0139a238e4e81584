"""Keeps `time_zone` from converting a time that an expression converts with `timezone()`."""

from collections.abc import Collection, Iterator, Mapping

import duckdb

from consentry.client.loading.time_zones import LOCAL_TYPE_IDS, ZONED_TYPE_IDS
from consentry.model.errors import InvalidRequestError
from consentry.model.expressions import (
    ColumnReference,
    ZoneConversion,
    bind_expression,
    format_expression,
    list_zone_conversions,
)
from consentry.model.sql import quote_identifier

LOCAL_TIME_SUFFIX = "#local"  # Of an input column that holds local times as they are written


def substitute_local_times(
    connection: duckdb.DuckDBPyConnection,
    relation: str,
    expressions: Mapping[str, str],
    type_ids: Mapping[str, str],
    converted_names: Collection[str],
    time_zone: str,
) -> dict[str, str]:
    """Return `expressions` in which `timezone()` reads unconverted times, if it yields instants.

    `time_zone` converts the columns `converted_names` of `relation`. `type_ids` are the types that
    the schema or the table has for the results.
    """
    calls = {name: list_zone_conversions(connection, sql) for name, sql in expressions.items()}
    local_names = {
        reference.name
        for name, sql in expressions.items()
        for call in calls[name]
        for reference in call.references
        if reference.name in converted_names
        and _is_stored_with_zone(name, type_ids)
        and bind_expression(connection, relation, sql).id in LOCAL_TYPE_IDS | ZONED_TYPE_IDS
    }
    substituted = {}
    for name, sql in expressions.items():
        content = bytearray(sql.encode())
        references = {
            item for call in calls[name] for item in call.references if item.name in local_names
        }
        references.update(_iter_nested_references(calls[name], time_zone))
        for start, end, column in sorted(references, reverse=True):
            if column in converted_names:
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


def _iter_nested_references(
    calls: Collection[ZoneConversion], time_zone: str
) -> Iterator[ColumnReference]:
    """Yield each `t` of `t AT TIME ZONE a AT TIME ZONE b`, unless `a` only reverts `time_zone`."""
    for call in calls:
        for operand in call.operands:
            if operand.zone != time_zone.lower():
                yield from operand.references
        yield from _iter_nested_references(call.operands, time_zone)


def _is_stored_with_zone(name: str, type_ids: Mapping[str, str]) -> bool:
    return name not in type_ids or type_ids[name] in ZONED_TYPE_IDS
