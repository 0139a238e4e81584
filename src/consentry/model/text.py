"""Keeps text from other members inert in terminals and spreadsheets."""

import re

# A spreadsheet evaluates a cell that matches this. The syntax is common to `re` and RE2.
FORMULA_PATTERN = r"^([\t\r\n]| *[=+\-@])"

# C0 and C1 controls except tab and line feed, and the Unicode bidirectional overrides.
_CONTROL_CHARACTERS = re.compile("[\x00-\x08\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]")


def escape_formula(text: str) -> str:
    """Prefix `text` with an apostrophe if a spreadsheet would evaluate it."""
    return re.sub(FORMULA_PATTERN, r"'\1", text)


def escape_control_characters(text: str) -> str:
    """Replace each character that a terminal would interpret with its Python escape sequence."""
    return _CONTROL_CHARACTERS.sub(lambda match: repr(match.group())[1:-1], text)


def convert_to_text(value: object) -> str:
    """Like `str`, which would return the name of a `(str, Enum)` member instead of its text."""
    return str.__str__(value) if isinstance(value, str) else str(value)
