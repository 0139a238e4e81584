"""Keeps `time_zone` from converting a time that an expression converts with `timezone()`."""

from collections.abc import Collection, Mapping

import duckdb

from consentry.client.loading.time_zones import LOCAL_TYPE_IDS, ZONED_TYPE_IDS
from consentry.columnar.expressions import (
    bind_expression,
    format_expression,
    has_counted_time,
    list_zone_conversions,
)
from consentry.model.errors import InvalidRequestError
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
    local_uses, zoned_uses, substituted = set(), {}, {}
    for name, sql in expressions.items():
        references = set()
        for call in list_zone_conversions(connection, relation, sql):
            if call.outer_zone is None:
                reads_local_time = call.is_result and _is_stored_with_zone(name, type_ids)
            else:  # A call that reverts `time_zone`, or is reverted itself, needs an instant.
                reads_local_time = call.zone not in (time_zone.lower(), call.outer_zone)
            for reference in call.references:
                if not reads_local_time:
                    zoned_uses[reference.name, call.zone] = name
                elif reference.name in converted_names:
                    local_uses.add((reference.name, call.zone))
                    references.add(reference)
        content = bytearray(sql.encode())
        for start, end, column in sorted(references, reverse=True):
            content[start:end] = quote_identifier(column + LOCAL_TIME_SUFFIX).encode()
        substituted[name] = content.decode()
    for (column, zone), name in zoned_uses.items():
        if (column, zone) in local_uses and zone != time_zone.lower():
            raise InvalidRequestError(
                f"derive {name!r}: timezone() may convert {column!r} from or to {zone!r}. Write "
                f"({column} AT TIME ZONE 'FROM' AT TIME ZONE 'TO')"
            )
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
        if not _is_stored_with_zone(name, type_ids):
            continue
        result_type_id = bind_expression(connection, relation, sql).id
        is_time = type_ids.get(name, result_type_id) in LOCAL_TYPE_IDS | ZONED_TYPE_IDS
        if is_time and time_zone.upper() != "UTC" and has_counted_time(connection, relation, sql):
            raise InvalidRequestError(
                f"derive {name!r}: a time that is computed from a number may be in UTC or in "
                f"{time_zone=}. Enclose it in timezone('UTC', ...) for a Unix time, or in "
                f"timezone({time_zone!r}, ...) for a local time"
            )
        if (
            any(
                c.is_result and c.zone != time_zone.lower()
                for c in list_zone_conversions(connection, relation, sql)
            )
            and result_type_id in LOCAL_TYPE_IDS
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
