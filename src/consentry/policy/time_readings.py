"""The dates and timestamps that SQL reads from text, in the form that a rule's literals have.

The node process does not import DuckDB, so this parses its grammar. A test compares the two.
"""

import re
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

from consentry.policy.variables import to_cel_value

_DATE_TEXT = re.compile(
    r"(-?\d+)([-/\\ ])(0?[1-9]|1[0-2])\2(0?[1-9]|[12]\d|3[01])(\D.*)?", re.ASCII | re.DOTALL
)
_SPECIAL_DATE_TEXT = re.compile(r"-?(inf|infinity|epoch)", re.IGNORECASE)
_TIME_TEXT = re.compile(r"[T\s]\s*(\d+):(\d\d?)?(?::(\d\d?)?(\.\d{0,6})?\d*)?\s*(.*)", re.ASCII)
_OFFSET_TEXT = re.compile(r"([-+])(\d\d)(?::?(\d\d))?(?::?(\d\d))?:?", re.ASCII)

# As DATE, TIMESTAMP and TIMESTAMPTZ in UTC. None is unknown, or outside the years 1 to 9999.
_Casts = tuple[datetime | None, datetime | None, datetime | None]


def list_time_readings(
    texts: Sequence[str], literals: Sequence[str]
) -> list[dict[str, str | None]]:
    """Return the readings of `texts` as DATE, TIMESTAMP and TIMESTAMPTZ, each by text.

    A reading that denotes one of `literals` is that literal. An unknown one is None, on which
    every test but equality fails.
    """
    by_time = {time: text for text in literals if (time := parse_utc_time(text))}
    has_date = any(re.search(r"\d-\d\d?$", text) for text in literals)
    has_year = not literals or any(re.search(r"\d{4}", text) for text in literals)
    separator = " " if any(re.search(r"-\d\d \d", text) for text in literals) else "T"

    def format_time(time: datetime | None, *, is_date: bool) -> str | None:
        if time is None:
            return None
        text = to_cel_value(time.date() if is_date else time).replace("T", separator)
        return by_time.get(time, text)

    readings: list[dict[str, str | None]] = [{}, {}, {}]
    for text in texts:
        if (casts := _cast_text(text)) is None:
            continue
        date, timestamp, utc_timestamp = casts
        if not has_year and date not in by_time and not re.match(r"\s*\d{4}", text):
            continue  # A code such as 20-12-15 or INF, under a rule that names no date
        if timestamp and not utc_timestamp:  # An unknown time zone can make it any nearby time
            nearby = (time for time in by_time if abs(time - timestamp) < timedelta(days=1))
            timestamp = next(nearby, timestamp)
        is_date = ":" not in text
        readings[1][text] = format_time(timestamp, is_date=is_date)
        readings[2][text] = format_time(utc_timestamp, is_date=is_date)
        readings[0][text] = format_time(date, is_date=True) if has_date else readings[1][text]
    return readings


def parse_utc_time(text: str) -> datetime | None:
    """Return the TIMESTAMPTZ that SQL reads from `text`, in UTC, if it is known."""
    return casts[-1] if (casts := _cast_text(text)) else None


def _cast_text(text: str) -> _Casts | None:
    """Return None if `text` does not start with a date."""
    text = "1970-01-01" if text.strip().lower() == "epoch" else text.strip()
    if (match := _DATE_TEXT.fullmatch(text)) is None:
        return (None, None, None) if _SPECIAL_DATE_TEXT.fullmatch(text) else None
    year, _, month, day, suffix = match.groups()
    date = timestamp = utc_timestamp = None
    with suppress(ValueError, OverflowError, KeyError, OSError):  # The last two are ZoneInfo's
        date = datetime(int(year.lstrip("0")), int(month), int(day))
        if time := _TIME_TEXT.fullmatch(suffix or " 0:0"):
            hours, minutes, seconds, fraction, zone = time.groups("")
            timestamp = date + _parse_duration(hours, minutes, seconds + fraction)
            utc_timestamp = _convert_to_utc(timestamp, zone)
    return date, timestamp, utc_timestamp


def _parse_duration(*fields: str) -> timedelta:
    hours, minutes, seconds = (float(field or 0) for field in fields)
    return timedelta(hours=hours, minutes=minutes, seconds=seconds)


def _convert_to_utc(timestamp: datetime, zone: str) -> datetime:
    if zone.upper() in ("", "Z", "UTC"):
        return timestamp
    if match := _OFFSET_TEXT.fullmatch(zone):
        offset = _parse_duration(*match.groups("")[1:])
        return timestamp - offset if match[1] == "+" else timestamp + offset
    # Where a clock change repeats or skips a time, DuckDB takes the later instant.
    times = (timestamp.replace(tzinfo=ZoneInfo(zone), fold=fold) for fold in (0, 1))
    return max(time.astimezone(UTC) for time in times).replace(tzinfo=None)
