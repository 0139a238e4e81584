"""The line that `consentry policy show` writes, among the comments at the top of a policy."""

import re

_HEADER_PATTERN = re.compile(r"\A\ufeff?(?>[ \t\r]*(?:#.*|---.*)?\n)*")
# Only version 0 has no author. Below the first line, any other without one is the user's comment.
_LINE_PATTERN = re.compile(
    r"(?:\A\ufeff?|^(?=# Version (?:0|\d+,)))# Version (\d{1,18})(?:, applied by.*|[ \t\r]*)\n",
    re.MULTILINE,
)


def find_base_version(text: str) -> int | None:
    match = _LINE_PATTERN.search(_HEADER_PATTERN.findall(text)[0])
    return int(match[1]) if match else None


def remove_version_lines(text: str) -> str:
    return _HEADER_PATTERN.sub(lambda header: _LINE_PATTERN.sub("", header[0]), text)
