"""Decides which columns a `date_format` describes that amounts or codes can fit too."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import replace

from duckdb import DuckDBPyConnection

from consentry.client.loading.column_names import ColumnNames
from consentry.client.loading.source import Source, normalize_header
from consentry.client.loading.text_column import DATE_TYPE_IDS
from consentry.client.loading.text_forms import Form, classify_text, clean_text, parse_year
from consentry.columnar.expressions import parse_expression

DATE_NAME_PATTERN = re.compile(r"(^|_)(date|datetime|timestamp|dob|fecha)(_|$)|datum$|_(at|on)$")

_PERIOD_NAMES = frozenset({"day", "month", "period"})
_NON_DATE_NAME_PATTERN = re.compile(r"(code|number|amount|balance|(^|_)(id|no|nr|fee))$")
_NUMERIC_FORMAT_PATTERN = re.compile(r"(%-?[YymdjHMS]|[-.,/ ])+")
_SEPARATOR_PATTERN = re.compile(r"(?<!%)[-.,/ ]")
_CASE_BOUNDARY_PATTERN = re.compile("(?<=[a-z])(?=[A-Z])")
# The range of TIMESTAMP_NS, and the usual year of an open end date
_PLAUSIBLE_YEAR_SQL = "year BETWEEN 1678 AND 2261 OR year = 9999"


def restrict_date_format(
    connection: DuckDBPyConnection,
    source: Source,
    names: ColumnNames,
    type_ids: Mapping[str, str],
    expressions: Mapping[str, str],
) -> Source:
    """Return `source` with its `non_date_indexes` and `ambiguous_date_indexes`.

    A column that fits the format holds dates if its type in `type_ids`, its name or the form of its
    values says so, or if the format can describe no other column, nor one of `expressions`.
    """
    indexes = sorted(source.text_indexes - source.decimal_indexes)
    if not indexes or not _is_ambiguous_format(source.text_options.date_format or ""):
        return source
    candidates, non_date_indexes, unconfirmed_indexes = set(), set(), set()
    for index, count, match_count, plausible_count, date_count in _count_values(
        connection, source, indexes
    ):
        type_id = type_ids.get(names.names[index].lower())
        has_date_name = _is_date_name(names.header_cells[index])
        fits_format = 2 * plausible_count > count or (plausible_count > 0 and match_count == count)
        if type_id in DATE_TYPE_IDS:
            is_candidate = bool(match_count or not count)
        else:
            is_candidate = type_id is None and (fits_format or (has_date_name and not count))
            if not fits_format and 2 * (plausible_count + date_count) <= count:
                non_date_indexes.add(index)
            elif not has_date_name and 2 * date_count < count:
                unconfirmed_indexes.add(index)
        if is_candidate:
            candidates.add(index)
    candidate_names = {names.names[index].lower() for index in candidates}
    has_derived_date = any(
        type_ids.get(name.lower()) in DATE_TYPE_IDS
        and (read_names := parse_expression(connection, f"derive {name!r}", sql))
        and not read_names & candidate_names
        for name, sql in expressions.items()
    )
    return replace(
        source,
        non_date_indexes=frozenset(non_date_indexes),
        ambiguous_date_indexes=frozenset(
            i
            for i in unconfirmed_indexes
            if candidates - {i}
            or has_derived_date
            or _NON_DATE_NAME_PATTERN.search(names.names[i].lower())
        ),
    )


def _is_ambiguous_format(date_format: str) -> bool:
    """Digits without a separator are dates only in a column that has a date type."""
    separator_count = len(_SEPARATOR_PATTERN.findall(date_format))
    return bool(_NUMERIC_FORMAT_PATTERN.fullmatch(date_format)) and (
        separator_count == 1 or (separator_count > 1 and "%Y" not in date_format)
    )


def _is_date_name(header_cell: str) -> bool:
    name = normalize_header(_CASE_BOUNDARY_PATTERN.sub("_", header_cell))
    return name in _PERIOD_NAMES or bool(DATE_NAME_PATTERN.search(name))


def _count_values(
    connection: DuckDBPyConnection, source: Source, indexes: Sequence[int]
) -> list[tuple[int, int, int, int, int]]:
    """Return each column's index, and how many values it has of each of these kinds.

    All; those that fit `date_format`; those with a plausible year; and dates even without it.
    """
    options = source.text_options
    form = classify_text("value", replace(options, date_format=None), "false")
    return connection.execute(f"""
        SELECT index, count(value), count(year), count(*) FILTER ({_PLAUSIBLE_YEAR_SQL}),
            count(*) FILTER ({form} >= {Form.YEAR_FIRST:d} OR year > 0 AND contains(value, ':'))
        FROM (SELECT *, {parse_year("value", options.date_format or "")} AS year
              FROM (SELECT index, {clean_text("cell", options)} AS value
                    FROM (SELECT unnest({list(indexes)}) AS index,
                                 unnest([{", ".join(f"c{index}" for index in indexes)}]) AS cell
                          FROM {source.view})))
        GROUP BY index
    """).fetchall()
