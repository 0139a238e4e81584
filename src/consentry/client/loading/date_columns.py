"""Decides which columns a `date_format` describes that amounts or codes can fit too."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import replace

from duckdb import DuckDBPyConnection

from consentry.client.loading.column_names import ColumnNames
from consentry.client.loading.source import Source, normalize_header
from consentry.client.loading.text_column import DATE_TYPE_IDS
from consentry.client.loading.text_forms import Form, classify_text, clean_text, parse_year

DATE_NAME_PATTERN = re.compile(r"(^|_)(date|datetime|timestamp|dob|fecha)(_|$)|datum$|_(at|on)$")

_PERIOD_NAMES = frozenset({"day", "month", "period"})
_NUMERIC_FORMAT_PATTERN = re.compile(r"(%-?[YymdjHMSfgn]|[-.,/ ])+")
_SEPARATOR_PATTERN = re.compile(r"(?<!%)[-.,/ ]")
_CASE_BOUNDARY_PATTERN = re.compile("(?<=[a-z])(?=[A-Z])")


def restrict_date_format(
    connection: DuckDBPyConnection,
    source: Source,
    names: ColumnNames,
    type_ids: Mapping[str, str],
) -> Source:
    """Return `source` with its `non_date_indexes` and `ambiguous_date_indexes`.

    A column that fits the format holds dates if its type in `type_ids`, its name or the form of its
    values says so. Any other column that fits is ambiguous.
    """
    indexes = sorted(source.text_indexes - source.decimal_indexes)
    if not indexes or not _is_ambiguous_format(source.text_options.date_format or ""):
        return source
    non_date_indexes, ambiguous_indexes = set(), set()
    for index, count, match_count, plausible_count, date_count in _count_values(
        connection, source, indexes
    ):
        if type_ids.get(names.names[index].lower()) in DATE_TYPE_IDS:
            continue
        fits_format = 2 * plausible_count > count or (plausible_count > 0 and match_count == count)
        if not fits_format and 2 * (plausible_count + date_count) <= count:
            non_date_indexes.add(index)
        elif not is_date_name(names.header_cells[index]) and 2 * date_count < count:
            ambiguous_indexes.add(index)
    return replace(
        source,
        non_date_indexes=frozenset(non_date_indexes),
        ambiguous_date_indexes=frozenset(ambiguous_indexes),
    )


def format_plausible_year_test(year: str) -> str:
    """Return SQL for whether `year` is in the range of TIMESTAMP_NS, or is that of an open end."""
    return f"({year} BETWEEN 1678 AND 2261 OR {year} = 9999)"


def _is_ambiguous_format(date_format: str) -> bool:
    return bool(_NUMERIC_FORMAT_PATTERN.fullmatch(date_format)) and (
        len(_SEPARATOR_PATTERN.findall(date_format)) <= 1 or "%Y" not in date_format
    )


def is_date_name(header_cell: str) -> bool:
    name = normalize_header(_CASE_BOUNDARY_PATTERN.sub("_", header_cell))
    return name in _PERIOD_NAMES or bool(DATE_NAME_PATTERN.search(name))


def _count_values(
    connection: DuckDBPyConnection, source: Source, indexes: Sequence[int]
) -> list[tuple[int, int, int, int, int]]:
    """Return each column's index, and how many values it has of each of these kinds.

    All; those that fit `date_format`; those with a plausible year; and dates even without it.
    """
    options = source.text_options
    form = classify_text("value", replace(options, date_format=None))
    return connection.execute(f"""
        SELECT index, count(value), count(year),
            count(*) FILTER ({format_plausible_year_test("year")}),
            count(*) FILTER ({form} >= {Form.YEAR_FIRST:d} OR year > 0 AND contains(value, ':'))
        FROM (SELECT *, {parse_year("value", options.date_format or "")} AS year
              FROM (SELECT index, {clean_text("cell", options)} AS value
                    FROM (SELECT unnest({list(indexes)}) AS index,
                                 unnest([{", ".join(f"c{index}" for index in indexes)}]) AS cell
                          FROM {source.view})))
        GROUP BY index
    """).fetchall()
