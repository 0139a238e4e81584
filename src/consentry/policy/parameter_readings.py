"""The other values that SQL may read for a parameter, depending on what it is compared with.

A rule's outcome counts only if it is the same for each of them.
"""

import datetime
import re
from collections.abc import Iterator
from contextlib import suppress
from decimal import Decimal, InvalidOperation
from typing import Any

from consentry.policy.expressions import STRING_LITERAL_PATTERN, list_string_literals
from consentry.policy.variables import to_cel_value

_DATE_TEXT = re.compile(
    r"(-?\d+)([-/\\ ])(0?[1-9]|1[0-2])\2(0?[1-9]|[12]\d|3[01])(\D.*)?", re.ASCII | re.DOTALL
)
_SPECIAL_DATE_TEXT = re.compile(r"-?(inf|infinity|epoch)", re.IGNORECASE)
_NUMBER_LITERAL = re.compile(r"(?<![\w.])-?\d+(?:\.\d+)?(?:[eE][-+]?\d+)?")
_BOOLEAN_TEXTS = {"true": ("true", "t", "yes", "y", "1"), "false": ("false", "f", "no", "n", "0")}


def iter_readings(parameters: dict[str, Any], expression: str) -> Iterator[dict[str, Any]]:
    """Yield `parameters` with each one that `expression` names converted, then with all."""
    literals = _index_literals(expression)
    words = set(re.findall(r"\w+", expression))
    converted = {
        name: reading
        for name, value in parameters.items()
        if name in words and repr(reading := _convert_value(value, literals)) != repr(value)
    }
    yield from (parameters | {name: value} for name, value in converted.items())
    if len(converted) > 1:
        yield parameters | converted


def _index_literals(expression: str) -> dict[Decimal | str, Any]:
    """Return the literals of `expression`, by the number or the Boolean text that they denote."""
    code = re.sub(STRING_LITERAL_PATTERN, "''", expression)
    numbers = [
        int(text) if text.lstrip("-").isdigit() else float(text)
        for text in _NUMBER_LITERAL.findall(code)
    ]
    literals: dict[Decimal | str, Any] = {
        number: literal
        for literal in (*numbers, *list_string_literals(expression))
        if (number := _parse_number(str(literal))) is not None
    }
    for word in re.findall(r"\b(?:true|false)\b", code):
        literals |= dict.fromkeys(_BOOLEAN_TEXTS[word], word == "true")
    return literals


def _convert_value(value: Any, literals: dict[Decimal | str, Any]) -> Any:
    if isinstance(value, list):
        return [_convert_value(item, literals) for item in value]
    text = str(value).strip()
    if _SPECIAL_DATE_TEXT.fullmatch(text):
        return None
    if match := _DATE_TEXT.fullmatch(text):
        return _convert_time(match)
    number = _parse_number(text)
    return literals[number] if number in literals else literals.get(text.lower(), value)


def _convert_time(match: re.Match[str]) -> Any:
    """Return None, which no comparison accepts, unless the text denotes one known time."""
    year, _, month, day, time = match.groups()
    date = f"{year}-{month:0>2}-{day:0>2}"
    with suppress(ValueError, OverflowError):
        if time is None:
            return to_cel_value(datetime.date.fromisoformat(date))
        value = datetime.datetime.fromisoformat(date + time)
        return to_cel_value(value.astimezone(datetime.UTC) if value.tzinfo else value)
    return None


def _parse_number(text: str) -> Decimal | None:
    with suppress(ValueError):
        return Decimal(int(text, 0))  # DuckDB reads 0x2A and 0b101010 too
    with suppress(InvalidOperation):
        return number if (number := Decimal(text)).is_finite() else None
    return None
