"""Finds the header of a CSV file, and exposes its rows as text through DuckDB's strict reader.

DuckDB's own dialect detection is not used: it skips leading rows whose field count differs.
"""

import csv
import io
import itertools
import logging
import re
from collections.abc import Iterable, Iterator
from dataclasses import replace
from pathlib import Path

import duckdb
import pyarrow

from consentry.client.loading.options import CsvOptions, LoadProgress
from consentry.client.loading.source import SOURCE_VIEW, Source, Workspace, normalize_header
from consentry.model.errors import InvalidRequestError
from consentry.model.sql import quote_literal
from consentry.model.tables import COLUMN_COUNT_MAX

LINE_BYTES_MAX = 2_000_000
_HEAD_LINE_COUNT = 100
_COPY_CHARACTER_COUNT = 4 << 20
_DELIMITERS = ",;\t|"
_VALUE_PATTERN = re.compile(r"[-+(]?\d[\d.,:/ -]*\)?")
_BLANK_LINE_PATTERN = re.compile(r"\n +(?=\n|\Z)")
_UNDECODED_PATTERN = re.compile("[\udc80-\udcff]")

_logger = logging.getLogger(__name__)


def open_csv(workspace: Workspace, path: Path, options: CsvOptions) -> Source:
    """Copy the data rows to a UTF-8 file in the workspace, and create the source view over it."""
    rows_path = workspace.directory / "rows.csv"
    csv.field_size_limit(max(csv.field_size_limit(), LINE_BYTES_MAX))
    # Undecodable bytes are carried along, so that the error can name their line.
    with (
        io.TextIOWrapper(pyarrow.input_stream(path), options.encoding, "surrogateescape") as file,
        rows_path.open("w", encoding="utf-8", errors="surrogateescape", newline="") as rows_file,
    ):
        lines = iter(lambda: file.readline(LINE_BYTES_MAX), "")
        skipped_count = sum(1 for _ in itertools.islice(lines, options.skip_lines or 0))
        head = list(itertools.islice(lines, _HEAD_LINE_COUNT))
        for index, line in enumerate(head):
            _check_encoding(line, skipped_count + index + 1, options)
        delimiter = options.delimiter or _detect_delimiter(head)
        names, header_line_count = list(options.column_names), 0
        if not names:
            names, header_line_count = _read_header(head, delimiter, skipped_count, options)
        rows_file.write(_clear_blank_lines("".join(head[header_line_count:])))
        while text := file.read(_COPY_CHARACTER_COUNT) + file.readline(LINE_BYTES_MAX):
            rows_file.write(_clear_blank_lines(text))
            workspace.report_progress(LoadProgress("reading", rows_file.tell()))
    if len(names) > COLUMN_COUNT_MAX:
        raise InvalidRequestError(f"the header has more than {COLUMN_COUNT_MAX} columns")

    rows = _RowFile(rows_path, delimiter, skipped_count + header_line_count, len(names), options)
    names = rows.create_view(workspace.connection, names)
    return Source(
        names,
        replace(options, delimiter=delimiter),
        text_indexes=frozenset(range(len(names))),
        describe_position=rows.describe_position,
    )


class _RowFile:
    """The rows below the header. Python parses them only to find the line of an error."""

    def __init__(
        self, path: Path, delimiter: str, line_offset: int, field_count: int, options: CsvOptions
    ) -> None:
        self._path = path
        self._delimiter = delimiter
        self._line_offset = line_offset
        self._field_count = field_count
        self._options = options

    def create_view(self, connection: duckdb.DuckDBPyConnection, names: list[str]) -> list[str]:
        """Check every row, create the view without the empty rows, and return its column names."""
        fields = [f"f{index}" for index in range(self._field_count)]
        types = ", ".join(f"{field}: 'VARCHAR'" for field in fields)
        relation = f"""read_csv(
            {quote_literal(str(self._path))}, columns = {{{types}}}, auto_detect = false,
            header = false, delim = {quote_literal(self._delimiter)}, quote = '"', escape = '"',
            strict_mode = true, max_line_size = {LINE_BYTES_MAX}, hive_partitioning = false)"""
        counts = ", ".join(f"count({field})" for field in fields)
        try:
            [value_counts] = connection.execute(f"SELECT {counts} FROM {relation}").fetchall()
        except duckdb.InvalidInputException as error:
            self._check_records()
            raise InvalidRequestError(f"invalid CSV: {str(error).splitlines()[0]}") from None
        # A delimiter at the end of every line makes a column with neither a name nor values.
        indexes = [index for index, name in enumerate(names) if name or value_counts[index]]
        # Only the first column, often a row number, commonly has no name in a real header.
        unnamed_indexes = [index for index in indexes[1:] if not names[index]]
        if unnamed_indexes and self._options.skip_lines is None:
            raise InvalidRequestError(
                f"line {self._line_offset}, column {unnamed_indexes[0] + 1}: the column has values "
                "but no name. Set skip_lines to the number of lines above the header"
            )
        columns = ", ".join(f"f{index} AS c{position}" for position, index in enumerate(indexes))
        has_value = " OR ".join(f"trim({field}) <> ''" for field in fields)
        connection.execute(
            f"CREATE VIEW {SOURCE_VIEW} AS SELECT {columns} FROM {relation} "
            f"WHERE CASE WHEN trim(f0) <> '' THEN true ELSE {has_value} END"
        )
        return _make_unique([names[index] or f"column_{index + 1}" for index in indexes])

    def describe_position(self, row_index: int) -> str:
        line_numbers = (number for number, cells in self._iter_records() if _count_values(cells))
        return f"line {next(itertools.islice(line_numbers, row_index, None), 'unknown')}"

    def _iter_records(self) -> Iterator[tuple[int, list[str]]]:
        with self._path.open(encoding="utf-8", errors="surrogateescape", newline="") as file:
            for start, _, cells in _parse_records(file, self._delimiter, self._line_offset):
                yield start, cells

    def _check_records(self) -> None:
        for line_number, cells in self._iter_records():
            _check_encoding("".join(cells), line_number, self._options)
            if 0 < len(cells) < self._field_count or any(cells[self._field_count :]):
                raise InvalidRequestError(
                    f"line {line_number}, column {min(len(cells), self._field_count) + 1}: "
                    f"expected {self._field_count} fields separated by {self._delimiter!r}, found "
                    f"{len(cells)}. The header ends on line {self._line_offset}; if that is wrong, "
                    "set skip_lines or delimiter"
                )


def _parse_records(
    lines: Iterable[str], delimiter: str, line_offset: int, *, is_strict: bool = True
) -> Iterator[tuple[int, int, list[str]]]:
    """Yield the first line number, last line number and cells of each record."""
    reader = csv.reader(lines, delimiter=delimiter, strict=is_strict, skipinitialspace=True)
    start = line_offset + 1
    try:
        for cells in reader:
            yield start, line_offset + reader.line_num, cells
            start = line_offset + reader.line_num + 1
    except csv.Error as error:
        raise InvalidRequestError(
            f"line {start}: a quoted field is not closed correctly, or is too long ({error})"
        ) from None


def _detect_delimiter(head: list[str]) -> str:
    """Return the delimiter that splits the most lines, and then the most consistently."""

    def get_score(delimiter: str) -> tuple[int, int, int]:
        records = _parse_records(head, delimiter, 0, is_strict=False)
        widths = [len(cells) for _, _, cells in records if len(cells) > 1]
        return len(widths), -len(set(widths)), max(widths, default=0)

    return max(_DELIMITERS, key=get_score)


def _read_header(
    head: list[str], delimiter: str, line_offset: int, options: CsvOptions
) -> tuple[list[str], int]:
    """Return the column names, and the number of lines of `head` up to the end of the header."""
    records = [
        record
        for record in _parse_records(head, delimiter, line_offset, is_strict=False)
        if _count_values(record[2])
    ]
    if not records:
        raise InvalidRequestError("the file has no header")
    # A title has one cell, and a table follows it. Anything wider is never skipped.
    wide_indexes = [index for index, record in enumerate(records) if _count_values(record[2]) > 1]
    header_index = wide_indexes[0] if options.skip_lines is None and len(wide_indexes) > 1 else 0
    start, end, cells = records[header_index]
    if options.skip_lines is None:
        for index, cell in enumerate(cells):
            if _VALUE_PATTERN.fullmatch(cell.strip()):
                raise InvalidRequestError(
                    f"line {start}, column {index + 1}: {cell!r} looks like a value, not a column "
                    "name. Set skip_lines to the number of lines above the header, or column_names "
                    "if the file has no header"
                )
    for line_number, _, title in records[:header_index]:
        _logger.warning("skipped the title on line %d: %.80r", line_number, "".join(title))
    return [normalize_header(cell) for cell in cells], end - line_offset


def _clear_blank_lines(text: str) -> str:
    """Empty each line of only spaces, which the reader would take for a row with one field."""
    return _BLANK_LINE_PATTERN.sub("\n", f"\n{text}")[1:]


def _count_values(cells: list[str]) -> int:
    return sum(1 for cell in cells if cell.strip(" "))


def _make_unique(names: list[str]) -> list[str]:
    """Append `_2`, `_3`, ... to each repetition of a name."""
    unique_names: list[str] = []
    for name in names:
        if name in unique_names:
            candidates = (f"{name}_{number}" for number in itertools.count(2))
            used_names = {*names, *unique_names}
            name = next(candidate for candidate in candidates if candidate not in used_names)
        unique_names.append(name)
    return unique_names


def _check_encoding(text: str, line_number: int, options: CsvOptions) -> None:
    if _UNDECODED_PATTERN.search(text):
        raise InvalidRequestError(
            f"line {line_number} is not valid {options.encoding.removesuffix('-sig')}. Set "
            "encoding, for example to cp1252 or utf-16"
        )
