"""Finds uses of a parameter in the text of statements. The node process does not import DuckDB.

The plain spellings suffice: a limit on a value restricts only SQL that the owner has reviewed.
"""

import re

from consentry.model.plan import PlanRequest

_GAP = r"(?:\s|/\*[^*]{0,200}+\*/|--[^\n]{0,200}+\n){0,200}+"  # Bounded, for a linear search
_EXACT_TYPE = (
    r"(?:U?(?:TINY|SMALL|BIG|HUGE)?INT(?:EGER|\d*)\b"
    r"|(DEC|DECIMAL|NUMERIC)\b\s*(?:\(\s*(\d+)\s*(?:,\s*(\d\d?)\s*)?\))?)"
)
_DEFAULT_DECIMAL_SCALE = 3  # DuckDB's


def is_used_as_list(computation: PlanRequest, name: str) -> bool:
    """Return whether the SQL searches or indexes `$name`, which for text selects a substring."""
    use = rf"\${re.escape(name)}\b"
    pattern = rf"\b(?:IN|contains\s*\(){_GAP}{use}|{use}{_GAP}(?:\[|\.contains\b)"
    return bool(_find_matches(computation, pattern))


def list_cast_scales(computation: PlanRequest, name: str) -> set[int]:
    """Return the scale of each integer or decimal type to which the SQL casts `$name`."""
    pattern = rf"\${re.escape(name)}\b{_GAP}(?:::|AS\b){_GAP}{_EXACT_TYPE}"
    return {
        _DEFAULT_DECIMAL_SCALE if decimal and not width else int(scale or 0)
        for decimal, width, scale in (m.groups() for m in _find_matches(computation, pattern))
    }


def _find_matches(computation: PlanRequest, pattern: str) -> list[re.Match[str]]:
    return [m for _, sql in computation.queries for m in re.finditer(pattern, sql, re.IGNORECASE)]
