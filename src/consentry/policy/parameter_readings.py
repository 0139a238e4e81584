"""The other values that SQL may read for a parameter, depending on what it is compared with.

A rule approves only if it matches each of them, and rejects if it matches any.
"""

import datetime
import re
import uuid
from collections.abc import Iterator
from contextlib import suppress
from decimal import Decimal, InvalidOperation
from typing import Any

from consentry.policy.expressions import STRING_LITERAL_PATTERN, list_string_literals
from consentry.policy.variables import to_cel_value

_DATE_TEXT = re.compile(
    r"(-?\d+)([-/\\ ])(0?[1-9]|1[0-2])\2(0?[1-9]|[12]\d|3[01])(\D.*)?", re.ASCII | re.DOTALL
)
_TIME_TEXT = re.compile(r"\d{1,2}(:\d{1,2}){1,2}(?!\d)", re.ASCII)
_SPECIAL_DATE_TEXT = re.compile(r"-?(inf|infinity|epoch)", re.IGNORECASE)
_NUMBER_LITERAL = re.compile(r"(?<![\w.])-?\d+(?:\.\d+)?(?:[eE][-+]?\d+)?")
_TOKEN = re.compile(rf"{STRING_LITERAL_PATTERN}|&&|\|\||\w+(?:\s*\()?|.", re.DOTALL)
_BOOLEAN_TEXTS = {"true": ("true", "t", "yes", "y", "1"), "false": ("false", "f", "no", "n", "0")}


def iter_readings(parameters: dict[str, Any], expression: str) -> Iterator[dict[str, Any]]:
    """Yield `parameters` with each one that `expression` names converted, then with all."""
    terms, converted = _split_terms(expression), {}
    for name, value in parameters.items():
        reference = re.compile(rf"parameters\W+{re.escape(name)}\b")
        if text := " ".join(filter(reference.search, terms)):
            reading = _convert_value(value, _index_literals(text))
            if repr(reading) != repr(value):
                converted[name] = reading
    yield from (parameters | {name: value} for name, value in converted.items())
    if len(converted) > 1:
        yield parameters | converted


def _split_terms(expression: str) -> list[str]:
    """Split `expression` at each `&&` and `||` that is not inside a call, such as `exists`."""
    terms = [""]
    are_calls: list[bool] = []  # Per open parenthesis
    for token in _TOKEN.findall(expression):
        if token in ("&&", "||") and not any(are_calls):
            terms.append("")
        elif token.endswith("("):
            are_calls.append(token != "(")
        elif token == ")":
            del are_calls[-1:]
        terms[-1] += token
    return terms


def _index_literals(expression: str) -> dict[Decimal | str, Any]:
    """Return the literals of `expression`, by their `repr` and by what they may denote."""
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
    return literals | {repr(text): text for text in list_string_literals(expression)}


def _convert_value(value: Any, literals: dict[Decimal | str, Any]) -> Any:
    if isinstance(value, list):
        return [_convert_value(item, literals) for item in value]
    text = str(value).strip()
    if _SPECIAL_DATE_TEXT.fullmatch(text):
        return None
    if match := _DATE_TEXT.fullmatch(text):
        return _convert_time(match)
    if match := _TIME_TEXT.match(text):
        return ":".join(part.zfill(2) for part in match[0].split(":")) + text[match.end() :]
    if isinstance(value, str) and repr(value) in literals:
        return value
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
    with suppress(ValueError):
        return Decimal(uuid.UUID(text).int)
    return None
