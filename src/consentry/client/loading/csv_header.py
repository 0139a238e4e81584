"""Finds the delimiter and the header in the first lines of a CSV file, or asks for the option.

DuckDB's own dialect detection is not used: it skips leading rows whose field count differs.
"""

import re
from collections import Counter
from collections.abc import Callable, Collection, Sequence

from consentry.client.loading.csv_records import NUMBER_PATTERN, Record, parse_records
from consentry.client.loading.options import CsvOptions
from consentry.client.loading.source import WarningCallback, normalize_header
from consentry.model.errors import InvalidRequestError

ONE_COLUMN_HINT = "For a file of one column, set delimiter to a character that it does not contain"

_DELIMITERS = ",;\t|"
_HEADER_HINT = (
    "Set skip_lines to the number of lines above the header (0 if it is the first line), or "
    "column_names if the file has no header"
)
_IDENTIFIER_VALUE_PATTERN = re.compile(r"\d{7}|\w@\w+\.\w")
_TEXT_COMMA_PATTERN = re.compile(r"(?<!\d),|,(?!\d)")
_SEPARATOR_LINE_PATTERN = re.compile(r'"?sep=."?[\r\n]*', re.IGNORECASE)  # A directive for Excel
# How files start that are mistaken for CSV. `<DATE>,<AMOUNT>` and `[id],[name]` are headers.
_FORMAT_PATTERNS = {
    "XML or HTML": re.compile(r"<([?!]|[A-Za-z_][^<>]*>(?! *[,;\t|]))"),
    "JSON": re.compile(r'(\[\s*)*\{\s*"|\[\s*[\["\n]'),
    "Markdown": re.compile("```"),
    "OFX": re.compile("OFXHEADER:"),
    "QIF": re.compile("!(Type:|Account|Option:)"),
    "a SWIFT message": re.compile(r"\{1:|:(20|940):"),
    "PDF": re.compile("%PDF-"),
    "a ZIP archive or a spreadsheet": re.compile("PK\x03\x04"),
}


def check_file_format(head: list[str]) -> None:
    """Raise an error if the lines `head` are the start of a file in another format than CSV."""
    text = "".join(head).lstrip("\ufeff \t\r\n")
    for name, pattern in _FORMAT_PATTERNS.items():
        if pattern.match(text):
            raise InvalidRequestError(
                f"the file looks like {name}, not CSV: it starts with {text[:30]!r}. Export it as "
                "CSV or Parquet. If it is CSV, set column_names, and skip_lines to skip its header"
            )


def detect_delimiter(head: list[str], options: CsvOptions) -> str:
    """Return the delimiter that splits the most lines into one number of fields."""
    records = {delimiter: list(parse_records(head, delimiter)) for delimiter in _DELIMITERS}

    def count_lines(delimiter: str) -> tuple[int, int]:
        widths = Counter(len(record.cells) for record in records[delimiter] if record.cells[1:])
        if options.column_names:
            return widths[len(options.column_names)], widths.total()
        return max(widths.values(), default=0), widths.total()

    best_count = max(map(count_lines, _DELIMITERS))
    candidates = [delimiter for delimiter in _DELIMITERS if count_lines(delimiter) == best_count]
    if len(candidates) == 1 or not best_count[0]:
        return candidates[0]
    rows = [record for record in records[candidates[-1]] if record.cells[1:]]
    cells = [cell for row in rows[0 if options.column_names else 1 :] for cell in row.cells]
    if candidates[0] == "," and not any(map(_TEXT_COMMA_PATTERN.search, cells)):
        candidates.remove(",")  # Every comma below the header is part of a number.
    if len(candidates) > 1:
        raise InvalidRequestError(
            f"line {rows[0].first_line_number}: the fields may be separated by "
            f"{' or '.join(map(repr, candidates))}. Set delimiter"
        )
    return candidates[0]


def find_header(
    head: list[str],
    delimiter: str,
    options: CsvOptions,
    known_names: Collection[str],
    report_warning: WarningCallback,
) -> Record:
    """`head` starts after `skip_lines`. `known_names` are names that the user or the table gave."""
    all_records = parse_records(head, delimiter, options.skip_lines or 0)
    records = [record for record in all_records if record.value_count]
    if records and options.skip_lines is None and _SEPARATOR_LINE_PATTERN.fullmatch(head[0]):
        del records[0]
    if not records:
        raise InvalidRequestError("the file has no header")
    if options.skip_lines is not None:
        return records[0]
    # A title has one cell, and a table follows it. Anything wider is never skipped.
    wide_indexes = [index for index, record in enumerate(records) if record.value_count > 1]
    index = wide_indexes[0] if len(wide_indexes) > 1 else 0
    titles, header = records[:index], records[index]
    rows = [
        record.cells for record in records[index + 1 :] if record.cells[len(header.cells) - 1 :]
    ]
    columns = [
        (cell.strip(), [value for row in rows if (value := row[position].strip())])
        for position, cell in enumerate(header.cells)
    ]
    if not any(normalize_header(cell) in known_names for cell in header.cells):
        _check_header(header, columns)
        if titles:
            _check_title(titles[-1], header, columns, head[header.first_line_number - 1])
    for title in titles:
        text = "".join(title.cells)
        report_warning(f"skipped the title on line {title.first_line_number}: {text!r:.80}")
    return header


def _check_header(header: Record, columns: Sequence[tuple[str, list[str]]]) -> None:
    """Raise an error unless something distinguishes `header` from the rows below it."""
    for index, (cell, values) in enumerate(columns):
        if (
            NUMBER_PATTERN.fullmatch(cell)
            or _IDENTIFIER_VALUE_PATTERN.search(cell)
            or (_has_digit(cell) and {_get_shape(value) for value in values} == {_get_shape(cell)})
        ):
            raise InvalidRequestError(
                f"line {header.first_line_number}, column {index + 1}: {cell[:80]!r} looks like a "
                f"value, not a column name. {_HEADER_HINT}. {ONE_COLUMN_HINT}"
            )
    if (
        any(values for _, values in columns)
        and not _differs_from_rows(columns, _has_digit, _is_boolean, str.isupper, str.islower)
        and not _differs_from_rows(columns, lambda text: "@" in text, lambda text: "_" in text)
    ):
        raise InvalidRequestError(
            f"line {header.first_line_number}: {', '.join(header.cells)[:80]!r} may be the header "
            f"or a row, since it looks like the lines below it. {_HEADER_HINT}. {ONE_COLUMN_HINT}"
        )


def _check_title(
    title: Record, header: Record, columns: Sequence[tuple[str, list[str]]], header_line: str
) -> None:
    """Raise an error if `title` may be the header or a row of one column of unquoted text."""
    if title.cells[1:] or title.last_line_number + 1 < header.first_line_number:
        return
    has_numbers = any(
        2 * sum(1 for value in values if NUMBER_PATTERN.fullmatch(value)) > len(values)
        for _, values in columns
    )
    if not has_numbers and (", " in header_line or not _differs_from_rows(columns, _has_digit)):
        raise InvalidRequestError(
            f"line {title.first_line_number}: {title.cells[0][:80]!r} may be a title, or part of "
            f"a file of one column. If it is a title, set skip_lines to {title.last_line_number}. "
            f"{ONE_COLUMN_HINT}"
        )


def _differs_from_rows(
    columns: Sequence[tuple[str, list[str]]], *features: Callable[[str], bool]
) -> bool:
    """Return whether in some column the header cell differs from most values in one feature."""
    return any(
        4 * sum(feature(value) != feature(cell) for value in values) > 3 * len(values)
        for cell, values in columns
        for feature in features
        if cell
    )


def _has_digit(text: str) -> bool:
    return any(map(str.isdigit, text))


def _is_boolean(text: str) -> bool:
    return text.lower() in ("true", "false")


def _get_shape(text: str) -> str:
    return re.sub(r"\d+", "9", re.sub(r"[a-z]+", "a", re.sub(r"[A-Z]+", "A", text)))
