"""The intervals, lists and structs of a rule that a parameter may denote in another spelling.

The node process does not import DuckDB, so only the plainest spellings are proved different.
"""

import ast
import re
from contextlib import suppress
from typing import Any

from consentry.policy.expressions import STRING_LITERAL_PATTERN, list_string_literals

_UNIT_SECONDS = {
    "second": 1,
    "minute": 60,
    "hour": 3600,
    "day": 86_400,
    "week": 7 * 86_400,
    "month": 30 * 86_400,  # As DuckDB compares intervals
    "year": 360 * 86_400,
}
_PLAIN_INTERVAL = re.compile(rf"(\d{{1,9}}) ({'|'.join(_UNIT_SECONDS)})s?", re.ASCII)
_INTERVAL_LITERAL = re.compile(
    r"[@\s]*-?[\d.]+\s*((mil|millenni(um|a)|c|cent|centur(y|ie)|dec|decade|y|yr|year|quarter|mon"
    r"|month|w|week|d|day|h|hr|hour|m|min|minute|(m|u|milli|micro)?(s|sec|second))s?)\b",
    re.IGNORECASE,
)
_LIST_LITERAL = re.compile(
    rf"""{STRING_LITERAL_PATTERN}|(?:\bin\s*|\w)?\[(?:{STRING_LITERAL_PATTERN}|[^\[\]"'])*\]"""
)
_TIME_LITERAL = re.compile(r"(\d{1,9}):(\d\d?)(?::(\d\d?(?:\.\d{0,6})?))?", re.ASCII)
_PATTERN_ARGUMENT = re.compile(rf"\b(?:matches|duration)\s*\(\s*[rR]?{STRING_LITERAL_PATTERN}")
_ITEM_ACCESS = re.compile(r"\.(all|exists|exists_one|filter|map)\s*\(|\bin\s+contract\.|[\w\]]\[\d")


def list_possible_values(value: Any, expression: str, *, is_used_as_list: bool) -> list[Any]:
    """Return copies of `value` in which it, or its items, become a literal that they may denote."""
    values: list[Any] = []
    literals = list_string_literals(_PATTERN_ARGUMENT.sub("", expression))
    code = re.sub(STRING_LITERAL_PATTERN, "''", expression)
    tests_items = isinstance(value, list) and _ITEM_ACCESS.search(code)
    for literal in literals:
        if not tests_items and value not in literals and _may_denote(value, literal):
            values.append(literal)
        elif isinstance(value, list):
            values.append(
                [literal if v not in literals and _may_denote(v, literal) else v for v in value]
            )
    lists = [text for text in _LIST_LITERAL.findall(expression) if text.startswith("[")]
    # Under `IN $name`, text selects what a list of its substrings does.
    if (is_used_as_list and isinstance(value, str)) or (
        _is_nested_text(value) and value not in literals
    ):
        for text in lists:
            with suppress(ValueError, SyntaxError):  # It has an item that is no literal
                values.append(ast.literal_eval(text))
    elif is_used_as_list and isinstance(value, list) and not (lists or tests_items):
        values += [literal for literal in literals if literal in value]
    return [item for item in values if item != value]


def _is_nested_text(value: Any) -> bool:
    return isinstance(value, str) and value.strip()[:1] + value.strip()[-1:] in ("[]", "{}", "()")


def _may_denote(value: Any, literal: str) -> bool:
    if _is_nested_text(literal):
        return isinstance(value, list) or _is_nested_text(value)
    if not isinstance(value, str):
        return False
    if _TIME_LITERAL.fullmatch(literal):
        is_duration = re.match(r"\s*\d+:", value) or _INTERVAL_LITERAL.match(value)
    else:
        is_duration = _INTERVAL_LITERAL.match(literal) and re.match(r"[@\s]*[-+.\d]", value)
    durations = {_parse_seconds(value), _parse_seconds(literal)}
    return bool(is_duration) and len(durations - {None}) < 2


def _parse_seconds(text: str) -> float | None:
    if match := _PLAIN_INTERVAL.fullmatch(text):
        return int(match[1]) * _UNIT_SECONDS[match[2]]
    if match := _TIME_LITERAL.fullmatch(text):
        return int(match[1]) * 3600 + int(match[2]) * 60 + float(match[3] or 0)
    return None
