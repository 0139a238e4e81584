"""Splits CSV text into records, to validate them and to find the header and the footer."""

import _csv
import csv
import re
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from consentry.model.errors import InvalidRequestError

LINE_BYTES_MAX = 2_000_000
NUMBER_PATTERN = re.compile(r"[-+(]?\d[\d.,:/ -]*\)?")  # Also a date or a time

_BLANK_LINE_PATTERN = re.compile(r"\n +(?=\n)")


class Record(NamedTuple):
    first_line_number: int
    last_line_number: int
    cells: list[str]

    @property
    def value_count(self) -> int:
        return sum(1 for cell in self.cells if cell.strip(" "))


def create_reader(lines: Iterable[str], delimiter: str, *, is_strict: bool) -> "_csv.Reader":
    csv.field_size_limit(max(csv.field_size_limit(), LINE_BYTES_MAX))
    return csv.reader(
        lines, delimiter=delimiter, strict=is_strict, skipinitialspace=delimiter != " "
    )


def create_quoting_error(line_number: int, error: csv.Error) -> InvalidRequestError:
    return InvalidRequestError(
        f"line {line_number}: a quoted field is not closed correctly, or is too long ({error}). "
        'Export the file with each quote within a field doubled, as in "a ""b"" c"'
    )


def parse_records(lines: Iterable[str], delimiter: str, line_offset: int = 0) -> Iterator[Record]:
    reader = create_reader(lines, delimiter, is_strict=False)
    start = line_offset + 1
    try:
        for cells in reader:
            yield Record(start, line_offset + reader.line_num, cells)
            start = line_offset + reader.line_num + 1
    except csv.Error as error:
        raise create_quoting_error(start, error) from None


def normalize_lines(chunks: Iterable[str], delimiter: str) -> Iterator[str]:
    """Give DuckDB's reader one line ending and no line of spaces. Quoted fields stay as they are.

    Each of `chunks` ends at the end of a line.
    """
    separators = rf"{re.escape(delimiter)}\r\n"
    opening = rf'(?:(?<![^{separators}])|(?<= )(?<![^{separators}] ))"'
    single_line_field = rf'{opening}(?:[^"\r\n]++|"")*+"'
    # Text without a line break in quotes, and then a field that has one or is not closed
    pattern = re.compile(
        rf'((?:[^"]++|{single_line_field}|(?!{opening})")*+)(?:"(?:[^"]++|"")*+"|(".*)|\Z)', re.S
    )
    padded_field_pattern = re.compile(
        rf'(?<![^{separators}]) *+("(?:[^"]++|"")*+"?)(?: ++(?![^{separators}]))?'
    )
    # Each of several concatenated files may start with a byte-order mark.
    mark_pattern = re.compile(
        rf'(?:(?<![^\r\n])\ufeff++|(?<![^{separators}]))( *+"(?:[^"]++|"")*+"?)?'
    )
    unclosed_field = ""
    for chunk in chunks:
        text, unclosed_field = unclosed_field + chunk, ""
        if "\ufeff" in text:
            text = mark_pattern.sub(r"\1", text)
        if '"' not in text:
            yield _normalize_unquoted_lines(text)
            continue
        # DuckDB allows one space before an opening quote, and `csv` none after a closing quote.
        if ('  "' in text or '" ' in text) and delimiter != " ":
            text = padded_field_pattern.sub(r"\1", text)
        pieces = []
        for match in pattern.finditer(text):
            pieces.append(_normalize_unquoted_lines(match[1]))
            if match[2] and len(match[2]) <= LINE_BYTES_MAX:
                unclosed_field = match[2]
            else:
                pieces.append(text[match.end(1) : match.end()])
        yield "".join(pieces)
    yield unclosed_field


def _normalize_unquoted_lines(text: str) -> str:
    if "\r" in text:
        text = text.replace("\r\r\n", "\n").replace("\r\n", "\n").replace("\r", "\n")
    return _BLANK_LINE_PATTERN.sub("\n", f"\n{text}")[1:]
