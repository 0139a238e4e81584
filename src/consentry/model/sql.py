"""Names, quoting and tokens of DuckDB SQL."""

import re
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import count

_TOKEN = re.compile(
    r"(?P<comment>--[^\r\n]*|/\*)"
    r"|(?P<literal>e'(?:[^'\\]|\\.|'')*+'?|'(?:[^']|'')*+'?|(?P<tag>\$\w*\$).*?(?:(?P=tag)|\Z))"
    r'|"(?P<word>\w+)"(?!")|(?P<name>"(?:[^"]|"")*+"?)|\$?\w[\w$]*|::|[<>=!]+|\S',
    re.DOTALL | re.IGNORECASE,
)
_COMMENT_DELIMITER = re.compile(r"/\*|\*/")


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


@lru_cache(maxsize=32)
def normalize_tokens(sql: str) -> str:
    """Return the tokens of `sql` in lower case, each between single spaces.

    Comments are omitted, string literals are emptied, and a name of one word loses its quotes.
    """
    matches = _iter_tokens(sql.lower())
    tokens = ("''" if match["literal"] else match["word"] or match[0] for match in matches)
    return f" {' '.join(tokens)} "


def split_at_token(sql: str, token: str) -> list[str]:
    """Like `str.split`, except inside literals, quoted names and comments."""
    offsets = [offset for item in _iter_tokens(sql) if item[0] == token for offset in item.span()]
    bounds = [0, *offsets, len(sql)]
    return [sql[start:end] for start, end in zip(bounds[::2], bounds[1::2], strict=True)]


def _iter_tokens(sql: str) -> Iterator[re.Match[str]]:
    offset = 0
    while match := _TOKEN.search(sql, offset):
        offset = _find_comment_end(sql, match.start()) if match[0] == "/*" else match.end()
        if not match["comment"]:
            yield match


def _find_comment_end(text: str, offset: int) -> int:
    """Return the end of the block comment at `offset`, which may contain others."""
    depth = 0
    for match in _COMMENT_DELIMITER.finditer(text, offset):
        depth += 1 if match[0] == "/*" else -1
        if not depth:
            return match.end()
    return len(text)


def quote_literal(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"
