"""Refuses the rows of a CSV file that hold the sum of other rows."""

import re
from collections.abc import Callable, Sequence

import numpy
from duckdb import DuckDBPyConnection

from consentry.client.loading.csv_footer import FOOTER_HINT, TOTAL_LABEL_PATTERN, TOTAL_WORDS
from consentry.client.loading.csv_records import NUMBER_PATTERN
from consentry.client.loading.options import CsvOptions
from consentry.client.loading.source import SOURCE_VIEW
from consentry.client.loading.text_forms import normalize_number
from consentry.model.errors import InvalidRequestError

_TOTAL_WORD_PATTERN = re.compile(rf"\b{TOTAL_WORDS}\b", re.IGNORECASE)
_CANDIDATE_COUNT_MAX = 20  # The check reads the file up to this candidate for a subtotal
_BLOCK_ROW_COUNT_MAX = 10_000
_BLOCK_ROW_DISTANCE_MAX = 3
_NUMBERED_ROWS = f"(SELECT *, row_number() OVER () - 1 AS row_index FROM {SOURCE_VIEW})"
_SUBTOTAL_PROBLEM = (
    "looks like a subtotal row: it has the sum of the rows above it. Export the file without "
    "subtotals, include it in skip_footer_lines, or set keep_subtotals if it is data"
)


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
    if _has_column_sum(connection, cells):
        raise InvalidRequestError(
            f"{describe_row(row_count - 1)} looks like a total row: it has the sum of a column. "
            f"{FOOTER_HINT}"
        )


def check_leading_total_row(
    connection: DuckDBPyConnection, value_counts: Sequence[int], describe_row: Callable[[int], str]
) -> None:
    """Refuse a first row that has a word for a total, and a column's sum."""
    cells = _read_cells(connection, 0)
    if any(map(_TOTAL_WORD_PATTERN.search, cells)) and _has_column_sum(connection, cells):
        raise InvalidRequestError(
            f"{describe_row(0)} looks like a total row: it has the sum of the rows below it. "
            "Export the file without it, or set keep_subtotals if it is data"
        )


def check_subtotal_rows(
    connection: DuckDBPyConnection,
    value_counts: Sequence[int],
    has_total_word: bool,
    describe_row: Callable[[int], str],
    *,
    has_skipped_footer: bool,
) -> None:
    """Refuse rows that have a word for a total or an empty first cell, and the sum of a group."""
    columns = [f"c{index}" for index in range(len(value_counts))]
    conditions = [(format_total_word_test(columns), has_skipped_footer)] if has_total_word else []
    if 0 < value_counts[0] < max(value_counts):
        conditions.append(("c0 IS NULL", False))
    for condition, includes_last_row in conditions:
        row_index = _find_subtotal_row(connection, columns, condition, includes_last_row)
        if row_index is not None:
            raise InvalidRequestError(f"{describe_row(row_index)} {_SUBTOTAL_PROBLEM}")


def check_total_blocks(
    connection: DuckDBPyConnection,
    value_counts: Sequence[int],
    options: CsvOptions,
    describe_row: Callable[[int], str],
) -> None:
    """Refuse a block of several labelled total rows, such as one for each currency."""
    columns = [f"c{index}" for index in range(len(value_counts))]
    [(row_count,)] = connection.sql(f"SELECT count(*) FROM {SOURCE_VIEW}").fetchall()
    has_label = format_total_word_test(columns)
    blocks = [(has_label, *block) for block in _list_blocks(connection, has_label)]
    if 0 < value_counts[0] < max(value_counts):  # Only the first row of a block may have the label.
        is_total = f"{has_label} OR c0 IS NULL"
        blocks += [(is_total, a, b, False) for a, b, _ in _list_blocks(connection, is_total)]
    if options.skip_footer_lines and _has_total_layout(
        _read_cells(connection, max(row_count - 1, 0)), value_counts
    ):  # The other rows of the last row's block may have been skipped.
        blocks.append((has_label, row_count - 1, row_count - 1, False))
    for condition, first_index, last_index, has_first_candidate in blocks:
        is_footer = last_index == row_count - 1
        may_be_data = condition != has_label or not (is_footer or has_first_candidate)
        if not _has_sums(connection, columns, condition, first_index, last_index, may_be_data):
            continue
        if is_footer and options.skip_footer_lines == 0:
            return
        if is_footer and options.skip_footer_lines is None:
            raise InvalidRequestError(
                f"{describe_row(first_index)} looks like the first of several total rows: they "
                f"have the sums of the rows above them. {FOOTER_HINT}"
            )
        if not options.keep_subtotals:
            raise InvalidRequestError(f"{describe_row(first_index)} {_SUBTOTAL_PROBLEM}")


def _read_cells(connection: DuckDBPyConnection, row_index: int) -> list[str]:
    rows = connection.sql(f"FROM {SOURCE_VIEW} LIMIT 1 OFFSET {row_index}").fetchall()
    return [(cell or "").strip() for row in rows for cell in row]


def _has_total_layout(cells: Sequence[str], value_counts: Sequence[int]) -> bool:
    """Return whether a word for a total labels the row, as opposed to being part of a name.

    It must be in the first cell, be a whole cell, or accompany a gap in a mostly filled column.
    """
    gap_counts = [value_counts[index] for index, cell in enumerate(cells) if not cell]
    return any(map(_TOTAL_WORD_PATTERN.search, cells)) and (
        bool(_TOTAL_WORD_PATTERN.search(cells[0]))
        or any(map(TOTAL_LABEL_PATTERN.fullmatch, cells))
        or 2 * max(gap_counts, default=0) > max(value_counts)
    )


def _has_column_sum(connection: DuckDBPyConnection, cells: Sequence[str]) -> bool:
    """Return whether one of a row's `cells` is the sum of that column in the other rows."""
    tests = [
        f"sum({_parse_number(f'trim(c{index})', separator)}) = "
        f"2 * nullif({_parse_number(repr(cell), separator)}, 0) AND count(c{index}) > 2"
        for index, cell in enumerate(cells)
        if NUMBER_PATTERN.fullmatch(cell) and cell.isascii()
        for separator in ".,"
    ]
    return bool(tests) and any(
        connection.sql(f"SELECT {', '.join(tests)} FROM {SOURCE_VIEW}").fetchall()[0]
    )


def _list_blocks(connection: DuckDBPyConnection, condition: str) -> list[tuple[int, int, bool]]:
    """Return blocks as their first and last row index, and whether no labelled row precedes them.

    A block's rows are adjacent, or alternate with others, such as counts. Only the first and the
    last block of each kind are returned.
    """
    sql = f"SELECT row_index FROM {_NUMBERED_ROWS} WHERE {condition}"
    indexes = connection.sql(sql).fetchnumpy()["row_index"]
    blocks = set()
    for distance_max in (1, _BLOCK_ROW_DISTANCE_MAX):
        gaps = numpy.flatnonzero(numpy.diff(indexes) > distance_max) + 1
        starts, ends = numpy.append(0, gaps), numpy.append(gaps, len(indexes))
        matches = numpy.flatnonzero((ends - starts > 1) & (ends - starts <= _BLOCK_ROW_COUNT_MAX))
        for i in (*matches[:1], *matches[-1:]):
            blocks.add((int(indexes[starts[i]]), int(indexes[ends[i] - 1]), not starts[i]))
    return sorted(blocks, key=lambda block: (block[0], -block[1]))


def _has_sums(
    connection: DuckDBPyConnection,
    columns: Sequence[str],
    condition: str,
    first_index: int,
    last_index: int,
    may_be_data: bool,
) -> bool:
    """Return whether a block has, in one column, the sum of every group of the rows above it.

    The rows are grouped by sign, by the values of one column, by both, or not at all. A block of
    one row, which is the remainder of a longer one, needs the sum of only one group.
    """
    numbers = [_parse_number(f"trim({column})", mark) for column in columns for mark in ".,"]
    rows = connection.sql(f"""
        SELECT {", ".join(f"abs({number})" for number in numbers)}
        FROM (FROM {SOURCE_VIEW} LIMIT {last_index - first_index + 1} OFFSET {first_index})
        WHERE {condition}
    """).fetchall()
    totals = {
        number: set(values) for number, *values in zip(numbers, *rows, strict=True) if any(values)
    }
    if not totals or first_index < 2:
        return False
    summands = f"(FROM {SOURCE_VIEW} LIMIT {first_index})"
    is_partial = first_index == last_index
    group_count_max = _CANDIDATE_COUNT_MAX if is_partial else 2 * len(rows)
    # The sum of all rows cannot exceed that of the groups, which excludes most columns in one scan.
    [column_sums] = connection.sql(
        f"SELECT {', '.join(f'abs(sum({number}))' for number in totals)} FROM {summands}"
    ).fetchall()
    totals = {
        number: values
        for (number, values), total in zip(totals.items(), column_sums, strict=True)
        if total is not None
        and (is_partial or total <= group_count_max * max(filter(None, values)))
    }
    keys = [f"trim({column})" for column in columns]
    [key_counts] = connection.sql(
        f"SELECT {', '.join(f'approx_count_distinct({key})' for key in keys)} FROM {summands}"
    ).fetchall()
    keys = [key for key, count in zip(keys, key_counts, strict=True) if count <= group_count_max]
    keys += [f"concat(sign(number), ':', {key})" for key in keys]
    # A single sum is a coincidence if the labelled rows are not adjacent, or `may_be_data`.
    sum_count_min = 2 if may_be_data or len(rows) <= last_index - first_index else 1
    for number, values in totals.items():
        groupings = connection.sql(f"""
            SELECT list(DISTINCT abs(total)), max(summand_count) FROM (
                SELECT key_index, sum(number) AS total, count(number) AS summand_count
                FROM (SELECT number, unnest(range({len(keys) + 2})) AS key_index,
                          unnest([{", ".join(["''", "sign(number)::VARCHAR", *keys])}]) AS key
                      FROM (SELECT *, {number} AS number FROM {summands}))
                GROUP BY key_index, key HAVING total <> 0 AND summand_count > {is_partial:d})
            GROUP BY key_index
        """).fetchall()
        for sums, summand_count in groupings:
            if is_partial and values.intersection(sums):
                return True
            if values.issuperset(sums) and len(sums) >= (sum_count_min if summand_count > 1 else 2):
                return True
    return False


def _find_subtotal_row(
    connection: DuckDBPyConnection, columns: Sequence[str], condition: str, includes_last_row: bool
) -> int | None:
    """Each row that meets `condition` is a candidate, and ends a group of the rows above it.

    One sum can be a coincidence, so at least half of the candidates must have their group's.
    """
    sql = f"SELECT row_index FROM {_NUMBERED_ROWS} WHERE {condition} LIMIT {_CANDIDATE_COUNT_MAX}"
    indexes = [index for (index,) in connection.sql(sql).fetchall()]
    if not indexes:
        return None
    # The row after the last candidate shows that it is not the last row, which has its own check.
    matches = connection.sql(f"""
        WITH cells AS (
            SELECT row_index, unnest(range({len(columns)})) AS column_index,
                unnest([{", ".join(f"trim({column})" for column in columns)}]) AS cell,
                (SELECT min(i) FROM unnest({indexes}) AS _(i) WHERE i >= row_index) AS end_index
            FROM (FROM {_NUMBERED_ROWS} LIMIT {indexes[-1] + 2})),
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
            AND ({includes_last_row} OR min(end_index) < (SELECT max(row_index) FROM cells))
        ORDER BY row_index LIMIT 1
    """).fetchall()
    return int(matches[0][0]) if matches else None


def _parse_number(text: str, separator: str) -> str:
    """Return SQL for a number that is narrow enough for any sum, or NULL."""
    return f"TRY_CAST({normalize_number(text, separator)} AS DECIMAL(28,8))"
