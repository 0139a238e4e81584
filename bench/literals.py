"""Writes the values of a query's parameters into its SQL."""

import re
from collections.abc import Mapping
from datetime import date, datetime

_PARAMETER_PATTERN = re.compile(r"(?P<operator>\bIN\s+)?\$(?P<name>\w+)(?P<cast>::\w+\[\])?", re.I)


def inline_parameters(sql: str, parameters: Mapping[str, object]) -> str:
    """Replace each `$name` in `sql`. A list after `IN` becomes `(...)`, and any other `[...]`."""

    def format_match(match: re.Match[str]) -> str:
        literal = _format_literal(parameters[match["name"]])
        if match["operator"] and literal.startswith("["):
            return f"{match['operator']}({literal[1:-1]})"
        return f"{match['operator'] or ''}{literal}{match['cast'] or ''}"

    return _PARAMETER_PATTERN.sub(format_match, sql)


def _format_literal(value: object) -> str:
    match value:
        case list():
            return f"[{', '.join(map(_format_literal, value))}]"
        case datetime():
            return f"{'TIMESTAMPTZ' if value.tzinfo else 'TIMESTAMP'} '{value}'"
        case date():
            return f"DATE '{value}'"
        case str():
            return "'" + value.replace("'", "''") + "'"
        case None:
            return "NULL"
    return str(value)
