"""Durations such as `90s`, `24h` and `1d12h`."""

import re

from consentry.model.errors import InvalidRequestError

_UNIT_SECONDS = {"w": 604800.0, "d": 86400.0, "h": 3600.0, "ms": 0.001, "m": 60.0, "s": 1.0}
_UNIT_NAMES = {"d": "day", "h": "hour", "m": "minute", "s": "second"}
_TERM = re.compile(rf"([0-9]{{1,9}}(?:\.[0-9]{{1,9}})?) ?({'|'.join(_UNIT_SECONDS)}) ?")
_DURATION = re.compile(rf"(?:{_TERM.pattern}){{1,6}}")


def parse_duration(text: str) -> float:
    """Return the number of seconds in `text`, which is always positive."""
    terms = _TERM.findall(text) if _DURATION.fullmatch(text) else []
    seconds = sum(float(count) * _UNIT_SECONDS[unit] for count, unit in terms)
    if seconds <= 0:
        raise InvalidRequestError(
            f"invalid duration {text[:80]!r}; expected a positive number with a unit "
            "(ms, s, m, h, d or w), such as 90s, 24h or 1d12h"
        )
    return seconds


def parse_optional_duration(value: str | int) -> float | None:
    """Like `parse_duration`, but return None for zero, with or without a unit."""
    return None if str(value).rstrip("wdhms") == "0" else parse_duration(str(value))


def format_duration(seconds: float) -> str:
    """Return `seconds` in words, such as `1 day 12 hours`."""
    terms = []
    remainder = round(seconds, 3)
    for unit, name in _UNIT_NAMES.items():
        count, remainder = (remainder, 0) if unit == "s" else divmod(remainder, _UNIT_SECONDS[unit])
        if count:
            terms.append(f"{count:g} {name}{'' if count == 1 else 's'}")
    return " ".join(terms) or "0 seconds"
