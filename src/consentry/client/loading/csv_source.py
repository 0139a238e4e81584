"""Exposes the rows of a CSV file as text, through DuckDB's strict reader."""

import io
import itertools
import re
from collections.abc import Collection, Iterator
from dataclasses import replace
from pathlib import Path

import duckdb
import pyarrow

from consentry.client.loading.csv_footer import FOOTER_HINT, remove_footer
from consentry.client.loading.csv_header import ONE_COLUMN_HINT, detect_delimiter, find_header
from consentry.client.loading.csv_records import (
    LINE_BYTES_MAX,
    Record,
    normalize_lines,
    parse_records,
)
from consentry.client.loading.csv_totals import (
    check_subtotal_rows,
    check_total_row,
    format_total_word_test,
)
from consentry.client.loading.options import CsvOptions, LoadProgress
from consentry.client.loading.source import SOURCE_VIEW, Source, Workspace, normalize_header
from consentry.model.errors import InvalidRequestError
from consentry.model.sql import quote_literal
from consentry.model.tables import COLUMN_COUNT_MAX

_HEAD_LINE_COUNT = 100
_COPY_CHARACTER_COUNT = 4 << 20
_UNDECODED_PATTERN = re.compile("[\udc80-\udcff]")


def open_csv(
    workspace: Workspace, path: Path, options: CsvOptions, known_names: Collection[str]
) -> Source:
    """Copy the data rows to a UTF-8 file in the workspace, and create the source view over it.

    A line that has one of `known_names` can be the header.
    """
    rows_path = workspace.directory / "rows.csv"
    # Undecodable bytes are carried along, so that the error can name their line.
    with (
        io.TextIOWrapper(
            pyarrow.input_stream(path), options.encoding, "surrogateescape", ""
        ) as file,
        rows_path.open("w", encoding="utf-8", errors="surrogateescape", newline="") as rows_file,
    ):
        lines = iter(lambda: file.readline(LINE_BYTES_MAX), "")
        skipped_count = sum(1 for _ in itertools.islice(lines, options.skip_lines or 0))
        head = list(itertools.islice(lines, _HEAD_LINE_COUNT))
        for index, line in enumerate(head):
            _check_encoding(line, skipped_count + index + 1, options)
        delimiter = options.delimiter or detect_delimiter(head, options)
        header = Record(skipped_count, skipped_count, list(options.column_names))
        if not header.cells:
            header = find_header(head, delimiter, options, known_names)
        if len(header.cells) > COLUMN_COUNT_MAX:
            raise InvalidRequestError(f"the header has more than {COLUMN_COUNT_MAX} columns")
        del head[: header.last_line_number - skipped_count]
        chunks = iter(lambda: file.read(_COPY_CHARACTER_COUNT) + file.readline(LINE_BYTES_MAX), "")
        for text in normalize_lines(itertools.chain(["".join(head)], chunks), delimiter):
            rows_file.write(text)
            workspace.report_progress(LoadProgress("reading", rows_file.tell()))

    rows = _RowFile(rows_path, delimiter, header, options)
    names = rows.create_view(
        workspace.connection, [r.cells for r in parse_records(head, delimiter)]
    )
    return Source(
        names,
        replace(options, delimiter=delimiter),
        text_indexes=frozenset(range(len(names))),
        describe_position=rows.describe_position,
    )


class _RowFile:
    """The rows below the header. Python parses them only to find the line of an error."""

    def __init__(self, path: Path, delimiter: str, header: Record, options: CsvOptions) -> None:
        self._path = path
        self._delimiter = delimiter
        self._header_cells = header.cells
        self._line_offset = header.last_line_number
        self._options = options

    def create_view(
        self, connection: duckdb.DuckDBPyConnection, sample_rows: list[list[str]]
    ) -> list[str]:
        """Check every row, create the view without the empty rows, and return its column names."""
        options, names = self._options, self._header_cells
        if not options.column_names:
            names = [normalize_header(cell) for cell in names]
        last_cells = remove_footer(
            self._path,
            self._delimiter,
            options.skip_footer_lines,
            sample_rows if len(names) > 1 else [],
            self._describe_offset,
        )
        fields = [f"f{index}" for index in range(len(names))]
        relation, value_counts, has_total_word = self._check_rows(connection, fields)
        # A delimiter at the end of every line makes a column with neither a name nor values.
        indexes = [index for index, name in enumerate(names) if name or value_counts[index]]
        # Only the first column, often a row number, commonly has no name in a real header.
        unnamed_indexes = [index for index in indexes[1:] if not names[index]]
        if unnamed_indexes and options.skip_lines is None:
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
        counts = [value_counts[index] for index in indexes]
        if not options.keep_subtotals:
            check_subtotal_rows(connection, counts, has_total_word, self.describe_position)
        if len(last_cells) >= len(names):
            cells = [last_cells[index] for index in indexes]
            check_total_row(connection, cells, counts, self.describe_position)
        return _make_unique([names[index] or f"column_{index + 1}" for index in indexes])

    def describe_position(self, row_index: int) -> str:
        numbers = (
            record.first_line_number for record in self._iter_records() if record.value_count
        )
        return f"line {next(itertools.islice(numbers, row_index, None), 'unknown')}"

    def _describe_offset(self, byte_offset: int) -> str:
        line_number = self._line_offset + 1
        with self._path.open("rb") as file:
            while data := file.read(min(_COPY_CHARACTER_COUNT, byte_offset - file.tell())):
                line_number += data.count(b"\n")
        return f"line {line_number}"

    def _check_rows(
        self, connection: duckdb.DuckDBPyConnection, fields: list[str], *, is_parallel: bool = True
    ) -> tuple[str, list[int], bool]:
        """Return the rows' relation, each column's value count, and whether a row names a total."""
        types = ", ".join(f"{field}: 'VARCHAR'" for field in fields)
        relation = f"""read_csv(
            {quote_literal(str(self._path))}, columns = {{{types}}}, auto_detect = false,
            header = false, delim = {quote_literal(self._delimiter)}, quote = '"', escape = '"',
            new_line = '\\n', strict_mode = true, max_line_size = {LINE_BYTES_MAX},
            hive_partitioning = false, parallel = {is_parallel})"""
        header_cells = [cell.strip(" ") for cell in self._header_cells]
        # The header of each of several concatenated files may start with a byte-order mark.
        is_header = " AND ".join(
            f"trim({field}, ' \ufeff') = {quote_literal(cell)}"
            for field, cell in zip(fields, header_cells, strict=True)
            if cell
        )
        is_candidate = f"contains(f0, {quote_literal(header_cells[0])})"
        try:
            [(has_header_row, has_total_word, *value_counts)] = connection.execute(
                f"SELECT bool_or(CASE WHEN {is_candidate} THEN {is_header} END), "
                f"bool_or({format_total_word_test(fields)}), "
                f"{', '.join(f'count({field})' for field in fields)} FROM {relation}"
            ).fetchall()
        except (duckdb.InvalidInputException, duckdb.NotImplementedException) as error:
            if is_parallel:
                self._check_records()  # The serial reader drops a last field that is not closed.
                # A thread that starts within a quoted field fails if its lines look like rows.
                return self._check_rows(connection, fields, is_parallel=False)
            raise InvalidRequestError(f"invalid CSV: {str(error).splitlines()[0]}") from None
        if has_header_row and (len(fields) > 1 or self._options.skip_lines is None):
            for number, _, cells in self._iter_records():
                if [cell.strip(" \ufeff") for cell in cells] == header_cells:
                    raise InvalidRequestError(
                        f"line {number} repeats the column names. Load concatenated files one by "
                        "one. If the names come from column_names, set skip_lines to skip the "
                        "header; if the file has no header, set column_names"
                    )
        return relation, value_counts, bool(has_total_word)

    def _iter_records(self) -> Iterator[Record]:
        with self._path.open(encoding="utf-8", errors="surrogateescape", newline="") as file:
            yield from parse_records(file, self._delimiter, self._line_offset, is_strict=True)

    def _check_records(self) -> None:
        field_count = len(self._header_cells)
        for line_number, _, cells in self._iter_records():
            _check_encoding("".join(cells), line_number, self._options)
            if 0 < len(cells) < field_count or any(cells[field_count:]):
                hint = ONE_COLUMN_HINT if field_count == 1 else f"Is it a footer? {FOOTER_HINT}"
                raise InvalidRequestError(
                    f"line {line_number}, column {min(len(cells), field_count) + 1}: expected "
                    f"{field_count} fields separated by {self._delimiter!r}, found {len(cells)}. "
                    f"The header ends on line {self._line_offset}; if that is wrong, set "
                    f"skip_lines or delimiter. {hint}"
                )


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
