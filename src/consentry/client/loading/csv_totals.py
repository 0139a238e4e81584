"""Refuses the rows of a CSV file that hold the sum of other rows."""

import re
from collections.abc import Callable, Sequence

from duckdb import DuckDBPyConnection

from consentry.client.loading.csv_footer import FOOTER_HINT, TOTAL_WORDS
from consentry.client.loading.csv_records import NUMBER_PATTERN
from consentry.client.loading.source import SOURCE_VIEW
from consentry.client.loading.text_forms import normalize_number
from consentry.model.errors import InvalidRequestError

_TOTAL_WORD_PATTERN = re.compile(rf"\b{TOTAL_WORDS}\b", re.IGNORECASE)
_CANDIDATE_COUNT_MAX = 20  # The check reads the file up to this candidate for a subtotal


def format_total_word_test(columns: Sequence[str]) -> str:
    """Return SQL that is true for a row with a word for a total in one of `columns`."""
    text = f"concat_ws(' ', {', '.join(columns)})"
    return f"regexp_matches({text}, '{_TOTAL_WORD_PATTERN.pattern}', 'i')"


def check_total_row(
    connection: DuckDBPyConnection,
    cells: Sequence[str],
    value_counts: Sequence[int],
    describe_row: Callable[[int], str],
) -> None:
    """Refuse a last row that has a column's sum, and a word for it or an unusual empty cell."""
    row_count = max(value_counts)
    gaps = [i for i, cell in enumerate(cells) if not cell and value_counts[i] == row_count - 1]
    # Among very few rows, such as 1, 2 and 3, a sum is often a coincidence.
    has_gap = gaps and row_count >= (3 if gaps[0] == 0 else 4)
    if not has_gap and not any(map(_TOTAL_WORD_PATTERN.search, cells)):
        return
    tests = [
        f"sum({_parse_number(f'trim(c{index})', separator)}) = "
        f"2 * nullif({_parse_number(repr(cell), separator)}, 0) AND count(c{index}) > 2"
        for index, cell in enumerate(cells)
        if NUMBER_PATTERN.fullmatch(cell) and cell.isascii()
        for separator in ".,"
    ]
    if tests and any(connection.sql(f"SELECT {', '.join(tests)} FROM {SOURCE_VIEW}").fetchall()[0]):
        raise InvalidRequestError(
            f"{describe_row(row_count - 1)} looks like a total row: it has the sum of a column. "
            f"{FOOTER_HINT}"
        )


def check_subtotal_rows(
    connection: DuckDBPyConnection,
    value_counts: Sequence[int],
    has_total_word: bool,
    describe_row: Callable[[int], str],
) -> None:
    """Refuse rows that have a word for a total or an empty first cell, and the sum of a group."""
    columns = [f"c{index}" for index in range(len(value_counts))]
    conditions = [format_total_word_test(columns)] if has_total_word else []
    if 0 < value_counts[0] < max(value_counts):
        conditions.append("c0 IS NULL")
    for condition in conditions:
        if (row_index := _find_subtotal_row(connection, columns, condition)) is not None:
            raise InvalidRequestError(
                f"{describe_row(row_index)} looks like a subtotal row: it has the sum of the rows "
                "above it. Export the file without subtotals, or set keep_subtotals if it is data"
            )


def _find_subtotal_row(
    connection: DuckDBPyConnection, columns: Sequence[str], condition: str
) -> int | None:
    """Each row that meets `condition` is a candidate, and ends a group of the rows above it.

    One sum can be a coincidence, so at least half of the candidates must have their group's.
    """
    rows = f"(SELECT *, row_number() OVER () - 1 AS row_index FROM {SOURCE_VIEW})"
    sql = f"SELECT row_index FROM {rows} WHERE {condition} LIMIT {_CANDIDATE_COUNT_MAX}"
    indexes = [index for (index,) in connection.sql(sql).fetchall()]
    if not indexes:
        return None
    # The row after the last candidate shows that it is not the last row, which has its own check.
    matches = connection.sql(f"""
        WITH cells AS (
            SELECT row_index, unnest(range({len(columns)})) AS column_index,
                unnest([{", ".join(f"trim({column})" for column in columns)}]) AS cell,
                (SELECT min(i) FROM unnest({indexes}) AS _(i) WHERE i >= row_index) AS end_index
            FROM (FROM {rows} LIMIT {indexes[-1] + 2})),
        numbers AS (
            SELECT *, unnest(['.', ',']) AS separator,
                unnest([{_parse_number("cell", ".")}, {_parse_number("cell", ",")}]) AS number
            FROM cells),
        groups AS (
            SELECT column_index, separator, end_index, count(number) - 1 AS summand_count
            FROM numbers GROUP BY ALL
            HAVING sum(number) = 2 * nullif(max(number) FILTER (row_index = end_index), 0))
        SELECT min(end_index) AS row_index FROM groups GROUP BY column_index, separator
        HAVING 2 * count(*) >= {len(indexes)} AND max(summand_count) > 1
            AND min(end_index) < (SELECT max(row_index) FROM cells)
        ORDER BY row_index LIMIT 1
    """).fetchall()
    return int(matches[0][0]) if matches else None


def _parse_number(text: str, separator: str) -> str:
    """Return SQL for a number that is narrow enough for any sum, or NULL."""
    return f"TRY_CAST({normalize_number(text, separator)} AS DECIMAL(28,8))"
