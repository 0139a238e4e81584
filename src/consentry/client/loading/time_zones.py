"""Converts local times to instants. No time zone is ever assumed."""

from datetime import UTC, datetime, timedelta

import duckdb

from consentry.model.errors import InvalidRequestError
from consentry.model.sql import quote_literal

ZONED_TYPE = "TIMESTAMP WITH TIME ZONE"
ZONED_TYPE_IDS = frozenset({ZONED_TYPE.lower(), "timestamptz_ns"})
LOCAL_TYPE_IDS = frozenset({"timestamp", "timestamp_s", "timestamp_ms", "timestamp_ns"})

MISSING_ZONE_PROBLEM = "has no time zone. Set time_zone, for example to Europe/Berlin or UTC"
LOCAL_TIME_PROBLEM = (
    "is not a valid time in microseconds, or occurs twice or not at all in time_zone because of "
    "daylight saving time. Export it with its UTC offset, or derive the column with timezone()"
)

_DAY_MICROSECONDS = 86_400_000_000


def check_time_zone(connection: duckdb.DuckDBPyConnection, time_zone: str) -> None:
    # An abbreviation such as IST or CST has several meanings.
    rows = connection.execute(
        "FROM pg_timezone_names() WHERE lower(name) = lower(?) "
        "AND (name = 'UTC' OR name LIKE '%/%')",
        [time_zone],
    ).fetchall()
    if not rows:
        raise InvalidRequestError(
            f"{time_zone=} is not UTC or a name of the form Area/City, such as Europe/Berlin"
        )


def convert_complete_through(local_time: datetime, time_zone: str) -> datetime:
    """Return the instant of a load's `complete_through`, by the rules of the times in its rows."""
    with duckdb.connect(config={"threads": 1, "async_threads": 0}) as connection:
        check_time_zone(connection, time_zone)
        instant = convert_local_time("$time::TIMESTAMP", quote_literal(time_zone))
        [(microseconds,)] = connection.execute(
            f"SELECT epoch_us({instant})", {"time": local_time.isoformat()}
        ).fetchall()
    if microseconds is None:
        raise InvalidRequestError(
            f"complete_through={local_time.isoformat()} occurs twice or not at all in {time_zone=} "
            "because of daylight saving time. Add its UTC offset, as in 2026-10-25T02:30+02:00"
        )
    try:
        return datetime.fromtimestamp(0, UTC) + timedelta(microseconds=microseconds)
    except OverflowError:
        raise InvalidRequestError(
            f"complete_through={local_time.isoformat()} in {time_zone=} is outside the years 1 to "
            "9999 in UTC"
        ) from None


def convert_local_time(timestamp: str, zone: str) -> str:
    """Return SQL for the instant of `timestamp` in `zone` (SQL), or NULL unless there is one."""

    def convert_with_offset_after(day_count: int) -> str:
        instant = f"epoch_us(timezone({zone}, t + INTERVAL ({day_count}) DAY))"
        return f"make_timestamptz({instant} - ({day_count * _DAY_MICROSECONDS}))"

    # The two candidates differ only within a day of a change of the offset.
    candidates = f"[{convert_with_offset_after(-1)}, {convert_with_offset_after(1)}]"
    matches = [f"(timezone({zone}, z[{index}]) = t)" for index in (1, 2)]
    choice = (
        f"CASE WHEN z[1] = z[2] THEN z[1] WHEN {matches[0]} AND NOT {matches[1]} THEN z[1] "
        f"WHEN {matches[1]} AND NOT {matches[0]} THEN z[2] END"
    )
    # The lambdas bind names, so that each expression is evaluated once.
    return f"apply([{timestamp}], lambda t: apply([{candidates}], lambda z: {choice})[1])[1]"
