"""Exposes the rows of a CSV file as text, through DuckDB's strict reader."""

import csv
import io
import itertools
import re
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import NoReturn

import duckdb

from consentry.client.loading.compression import open_decompressed
from consentry.client.loading.csv_footer import FOOTER_HINT, remove_footer
from consentry.client.loading.csv_header import (
    ONE_COLUMN_HINT,
    check_file_format,
    detect_delimiter,
    find_header,
)
from consentry.client.loading.csv_records import (
    LINE_BYTES_MAX,
    Record,
    create_quoting_error,
    create_reader,
    normalize_lines,
    parse_records,
)
from consentry.client.loading.csv_totals import (
    check_leading_total_row,
    check_subtotal_rows,
    check_total_blocks,
    check_total_row,
    format_total_word_test,
)
from consentry.client.loading.frame_rules import check_frame_row_count, find_declared_names
from consentry.client.loading.options import CsvOptions, LoadProgress
from consentry.client.loading.source import (
    SOURCE_VIEW,
    Source,
    Workspace,
    check_unchanged,
    normalize_header,
)
from consentry.client.loading.temporary_copy import TemporaryCopy
from consentry.client.unique_names import make_unique
from consentry.contracts.table_rules import COLUMN_COUNT_MAX
from consentry.model.errors import InvalidRequestError
from consentry.model.sql import quote_literal

_HEAD_LINE_COUNT = 100
_FOOTER_LINE_COUNT_MAX = 1000  # Of a frame at its row limit
_COPY_CHARACTER_COUNT = 4 << 20
_UNDECODED_PATTERN = re.compile("[\udc80-\udcff]")


def open_csv(
    workspace: Workspace, path: Path, options: CsvOptions, known_names: Collection[str]
) -> Source:
    """Copy the data rows to a UTF-8 file in the workspace, and create the source view over it.

    A line that has one of `known_names` can be the header.
    """
    # Undecodable bytes are carried along, so that the error can name their line.
    with (
        check_unchanged(path),
        open_decompressed(path) as stream,
        io.TextIOWrapper(stream, options.encoding, "surrogateescape", "") as file,
        workspace.create_copy("rows.csv") as rows_file,
    ):
        lines = iter(lambda: file.readline(LINE_BYTES_MAX), "")
        skipped_count = sum(1 for _ in itertools.islice(lines, options.skip_lines or 0))
        head = list(itertools.islice(lines, _HEAD_LINE_COUNT))
        if not options.column_names:
            check_file_format(head)
        for index, line in enumerate(head):
            _check_encoding(line, skipped_count + index + 1, options)
        if head and "\0" in head[0] and not options.column_names:
            raise InvalidRequestError(
                f"line {skipped_count + 1} has a NUL character. Set encoding, for example to "
                "utf-16-le or utf-16-be"
            )
        delimiter = options.delimiter or detect_delimiter(head, options)
        header = Record(skipped_count, skipped_count, list(options.column_names))
        if workspace.is_frame:
            records = parse_records(head, delimiter)
            known_names = find_declared_names(cell for item in records for cell in item.cells)
        if not header.cells:
            header = find_header(head, delimiter, options, known_names, workspace.report_warning)
        if len(header.cells) > COLUMN_COUNT_MAX:
            raise InvalidRequestError(f"the header has more than {COLUMN_COUNT_MAX} columns")
        del head[: header.last_line_number - skipped_count]
        chunks = iter(lambda: file.read(_COPY_CHARACTER_COUNT) + file.readline(LINE_BYTES_MAX), "")
        row_count = 0
        for text in normalize_lines(itertools.chain(["".join(head)], chunks), delimiter):
            if workspace.is_frame:
                row_count += _count_rows(text, delimiter, len(header.cells))
                check_frame_row_count(row_count - _FOOTER_LINE_COUNT_MAX)
            rows_file.write(text.encode(errors="surrogateescape"))
            workspace.report_progress(LoadProgress("reading", rows_file.tell()))

    rows = _RowFile(rows_file, delimiter, header, options, workspace)
    names, header_cells = rows.create_view(
        workspace.connection, [r.cells for r in parse_records(head, delimiter)]
    )
    return Source(
        names,
        replace(options, delimiter=delimiter),
        text_indexes=frozenset(range(len(names))),
        describe_position=rows.describe_position,
        header_cells=header_cells,
    )


def _count_rows(text: str, delimiter: str, field_count: int) -> int:
    """Return the number of non-empty records in `text`, or 0 if it is malformed."""
    reader = create_reader(io.StringIO(text, newline=""), delimiter, is_strict=False)
    try:
        return sum(map(bool if field_count == 1 else any, reader))
    except csv.Error:  # `_check_records` reports it, with its line.
        return 0


class _RowFile:
    """The rows below the header. Python validates and counts them, and DuckDB reads them."""

    def __init__(
        self,
        copy: TemporaryCopy,
        delimiter: str,
        header: Record,
        options: CsvOptions,
        workspace: Workspace,
    ) -> None:
        self._copy = copy
        self._path = copy.path
        self._delimiter = delimiter
        self._header_cells = header.cells
        self._line_offset = header.last_line_number
        self._options = options
        self._is_frame = workspace.is_frame
        self._report_warning = workspace.report_warning
        # There, `""` is how writers tell a row of one NULL from an empty line.
        self._has_one_column = len(header.cells) == 1

    def create_view(
        self, connection: duckdb.DuckDBPyConnection, sample_rows: list[list[str]]
    ) -> tuple[list[str], list[str]]:
        """Check every row, and create the view without the empty rows.

        Returns its column names, and their spelling in the header.
        """
        options, names = self._options, self._header_cells
        if not options.column_names:
            names = [normalize_header(cell) for cell in names]
        last_cells = remove_footer(
            self._copy,
            self._delimiter,
            options.skip_footer_lines,
            sample_rows,
            self._describe_offset,
            self._report_warning,
            has_one_column=len(names) == 1,
            is_frame=self._is_frame,
        )
        row_count, field_count, has_line_breaks = self._check_records()
        if self._is_frame:
            check_frame_row_count(row_count)
        names, self._header_cells = names[:field_count], self._header_cells[:field_count]
        fields = [f"f{index}" for index in range(len(names))]
        # A thread that starts within a quoted field can take its lines for rows.
        relation, value_counts, has_total_word = self._check_rows(
            connection, fields, row_count, is_parallel=not has_line_breaks
        )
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
        if self._has_one_column:
            columns, has_value = "nullif(f0, '') AS c0", "f0 = ''"
        connection.execute(
            f"CREATE VIEW {SOURCE_VIEW} AS SELECT {columns} FROM {relation} "
            f"WHERE CASE WHEN trim(f0) <> '' THEN true ELSE {has_value} END"
        )
        counts = [value_counts[index] for index in indexes]
        if has_total_word:
            check_total_blocks(connection, counts, options, self.describe_position)
        if not options.keep_subtotals:
            check_leading_total_row(connection, counts, self.describe_position)
            check_subtotal_rows(
                connection,
                counts,
                has_total_word,
                self.describe_position,
                has_skipped_footer=bool(options.skip_footer_lines),
            )
        if len(last_cells) >= len(names):
            cells = [last_cells[index] for index in indexes]
            check_total_row(connection, cells, counts, self.describe_position)
        return (
            make_unique([names[index] or f"column_{index + 1}" for index in indexes]),
            [self._header_cells[index].strip() for index in indexes],
        )

    def describe_position(self, row_index: int) -> str:
        numbers = (
            record.first_line_number
            for record in self._iter_records()
            if record.value_count or self._is_null_row(record.cells)
        )
        return f"line {next(itertools.islice(numbers, row_index, None), 'unknown')}"

    def _is_null_row(self, cells: list[str]) -> bool:
        return self._has_one_column and cells == [""]

    def _describe_offset(self, byte_offset: int) -> str:
        line_number = self._line_offset + 1
        with self._path.open("rb") as file:
            while data := file.read(min(_COPY_CHARACTER_COUNT, byte_offset - file.tell())):
                line_number += data.count(b"\n")
        return f"line {line_number}"

    def _check_rows(
        self,
        connection: duckdb.DuckDBPyConnection,
        fields: list[str],
        row_count: int,
        *,
        is_parallel: bool,
    ) -> tuple[str, list[int], bool]:
        """Return the rows' relation, each column's value count, and whether a row names a total.

        DuckDB can skip a range of the file without an error, so it must find `row_count` rows.
        """
        types = ", ".join(f"{field}: 'VARCHAR'" for field in fields)
        relation = f"""read_csv(
            {quote_literal(str(self._path))}, columns = {{{types}}}, auto_detect = false,
            header = false, delim = {quote_literal(self._delimiter)}, quote = '"', escape = '"',
            new_line = '\\n', strict_mode = true, max_line_size = {LINE_BYTES_MAX},
            hive_partitioning = false, parallel = {is_parallel},
            allow_quoted_nulls = {not self._has_one_column})"""
        header_cells = [cell.strip(" ") for cell in self._header_cells]
        # The header of each of several concatenated files may start with a byte-order mark.
        is_header = " AND ".join(
            f"trim({field}, ' \ufeff') = {quote_literal(cell)}"
            for field, cell in zip(fields, header_cells, strict=True)
            if cell
        )
        is_candidate = f"contains(f0, {quote_literal(header_cells[0])})"
        has_value = f"f0 > '!' OR f0 = '' OR trim(concat({', '.join(fields)}), ' ') <> ''"
        try:
            [(read_count, has_header_row, has_total_word, *value_counts)] = connection.execute(
                f"SELECT count(*) FILTER ({has_value}), "
                f"bool_or(CASE WHEN {is_candidate} THEN {is_header} END), "
                f"bool_or({format_total_word_test(fields)}), "
                f"{', '.join(f'count({field})' for field in fields)} FROM {relation}"
            ).fetchall()
            problem = None if read_count == row_count else f"read {read_count} of {row_count} rows"
        except (duckdb.InvalidInputException, duckdb.NotImplementedException) as error:
            problem = str(error).splitlines()[0]
        if problem is not None:
            if is_parallel:
                return self._check_rows(connection, fields, row_count, is_parallel=False)
            raise InvalidRequestError(f"invalid CSV: {problem}")
        if has_header_row and (len(fields) > 1 or self._options.skip_lines is None):
            for number, _, cells in self._iter_records():
                if [cell.strip(" \ufeff") for cell in cells] == header_cells:
                    raise InvalidRequestError(
                        f"line {number} repeats the column names. Load concatenated files one by "
                        "one. If the names come from column_names, set skip_lines to skip the "
                        "header; if the file has no header, set column_names"
                    )
        return relation, value_counts, bool(has_total_word)

    @contextmanager
    def _open_lines(self, errors: str) -> Iterator[Iterator[str]]:
        with self._path.open(encoding="utf-8", errors=errors, newline="") as file:
            yield iter(partial(file.readline, 2 * LINE_BYTES_MAX), "")

    def _iter_records(self) -> Iterator[Record]:
        with self._open_lines("surrogateescape") as lines:
            yield from parse_records(lines, self._delimiter, self._line_offset)

    def _check_records(self) -> tuple[int, int, bool]:
        """Return the number of rows with a value, their field count, and whether one spans lines.

        The header or the rows may end with delimiters, but all rows with equally many: a single
        row with a further empty field has an unquoted delimiter in one of its values.
        """
        field_count = header_count = len(self._header_cells)
        row_count = empty_count = line_count = first_line_number = 0
        try:
            with self._open_lines("strict") as lines:
                # Unlike DuckDB, this reader refuses `"a" "b"`, which would lose two quotes.
                reader = create_reader(lines, self._delimiter, is_strict=True)
                for cells in reader:
                    line_number, line_count = self._line_offset + line_count + 1, reader.line_num
                    if row_count and len(cells) == field_count <= header_count and cells[0] > "!":
                        row_count += 1  # None of the tests below applies.
                        continue
                    if not "".join(cells).strip(" ") and not self._is_null_row(cells):
                        if row_count and 0 < len(cells) < min(field_count, header_count):
                            self._reject_field_count(line_number, len(cells))
                        empty_count += 1
                        continue
                    if not row_count and not "".join(self._header_cells[len(cells) :]).strip():
                        first_line_number, field_count = line_number, len(cells)
                    if any(cells[header_count:]):
                        self._reject_field_count(line_number, len(cells))
                    if len(cells) != field_count:
                        if len(cells) == header_count:
                            self._reject_field_count(first_line_number, field_count)
                        self._reject_field_count(line_number, len(cells))
                    row_count += 1
        except csv.Error as error:
            raise create_quoting_error(self._line_offset + line_count + 1, error) from None
        except UnicodeDecodeError:
            for line_number, _, cells in self._iter_records():
                _check_encoding("".join(cells), line_number, self._options)
            raise
        return row_count, field_count, line_count > row_count + empty_count

    def _reject_field_count(self, line_number: int, field_count: int) -> NoReturn:
        expected_count = len(self._header_cells)
        hint = ONE_COLUMN_HINT if expected_count == 1 else f"Is it a footer? {FOOTER_HINT}"
        raise InvalidRequestError(
            f"line {line_number}, column {min(field_count, expected_count) + 1}: expected "
            f"{expected_count} fields separated by {self._delimiter!r}, found {field_count}. "
            f"The header ends on line {self._line_offset}; if that is wrong, set "
            f"skip_lines or delimiter. {hint}"
        )


def _check_encoding(text: str, line_number: int, options: CsvOptions) -> None:
    if _UNDECODED_PATTERN.search(text):
        raise InvalidRequestError(
            f"line {line_number} is not valid {options.encoding.removesuffix('-sig')}. Set "
            "encoding, for example to cp1252 or utf-16"
        )
