"""Names and quoting for generated DuckDB SQL."""

from collections.abc import Sequence
from itertools import count


def quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def deduplicate_names(names: Sequence[str]) -> list[str]:
    """Give each repetition of a name a suffix that makes it differ from all `names`."""
    reserved = {name.lower() for name in names}
    unique: dict[str, str] = {}
    for name in names:
        candidate, suffixes = name, count(1)
        while candidate.lower() in unique or (candidate != name and candidate.lower() in reserved):
            candidate = f"{name}_{next(suffixes)}"
        unique[candidate.lower()] = candidate
    return list(unique.values())


def quote_literal(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"
