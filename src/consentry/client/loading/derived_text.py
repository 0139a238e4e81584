"""Reconciles the numbers and dates that an expression prints with the source's text options."""

import re

import duckdb

from consentry.client.loading.exact_casts import NUMBER_TYPE_IDS
from consentry.client.loading.source import Source
from consentry.client.loading.text_column import DATE_TYPE_IDS
from consentry.columnar.expressions import bind_expression, format_expression, list_text_operands
from consentry.model.errors import InvalidRequestError

_FRACTIONAL_TYPE_PATTERN = re.compile("DECIMAL|DOUBLE|FLOAT")
_DATE_TYPE_PATTERN = re.compile("DATE|TIMESTAMP")
_YEAR_DAY_FORMAT_PATTERN = re.compile("%Y-%-?d")
_ONE_POINT_PATTERN = r"^([^.,]*)\.([^.,]*)$"


def adapt_derived_text(
    connection: duckdb.DuckDBPyConnection,
    source: Source,
    relation: str,
    name: str,
    sql: str,
    type_id: str | None,
) -> str:
    """Return SQL for the expression `sql` that the text options parse correctly as `type_id`.

    DuckDB prints a decimal point and ISO 8601 dates, whatever the options of `source` say.
    """
    options, value = source.text_options, format_expression(sql)
    if bind_expression(connection, relation, sql).id != "varchar":
        return value
    if type_id in DATE_TYPE_IDS and _YEAR_DAY_FORMAT_PATTERN.match(options.date_format or ""):
        operands = list_text_operands(connection, relation, sql)
        if any(map(_DATE_TYPE_PATTERN.search, operands.values())):
            raise InvalidRequestError(
                f"derive {name!r}: date_format={options.date_format!r} would exchange the day and "
                "the month of a date that the expression prints. Cast the result to its type"
            )
    if type_id not in NUMBER_TYPE_IDS or options.decimal_separator != ",":
        return value
    operands = list_text_operands(connection, relation, sql)
    if not any(map(_FRACTIONAL_TYPE_PATTERN.search, operands.values())):
        return value
    if texts := [operand for operand, sql_type in operands.items() if "VARCHAR" in sql_type]:
        rows = connection.sql(rf"""
            SELECT row_index, value FROM (
                SELECT row_number() OVER () - 1, {value}, concat_ws(' ', {", ".join(texts)})
                FROM {relation}) AS _(row_index, value, text)
            WHERE regexp_matches(value, '{_ONE_POINT_PATTERN}')
                AND regexp_matches(text, '\d\.\d{{3}}') LIMIT 1
        """).fetchall()
        for row_index, text in rows:
            raise InvalidRequestError(
                f"{source.describe_position(row_index)}, derive {name!r}: the point in "
                f"{text[:80]!r} may mark the decimals of a number or the thousands of a text. "
                "Cast the operands to numbers"
            )
    return rf"regexp_replace({value}, '{_ONE_POINT_PATTERN}', '\1,\2')"
