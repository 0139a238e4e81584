"""Refuses a load in which an option would not apply to the values that it describes."""

from collections.abc import Iterator
from typing import NamedTuple

from consentry.client.loading.date_columns import format_plausible_year_test
from consentry.client.loading.options import CsvOptions
from consentry.client.loading.text_forms import (
    DATE_FORMS,
    NUMBER_FORMS,
    Form,
    classify_text,
    parse_year,
)
from consentry.model.errors import InvalidRequestError

_VALUE_OPTIONS = ("decimal_separator", "date_format", "null_values")  # These apply to any source.


class ColumnCheck(NamedTuple):
    """A column has `problem` if every value meets `all_test`, and at least one `any_test`."""

    all_test: str
    any_test: str
    problem: str


def list_given_options(options: CsvOptions) -> list[str]:
    """Return the names of the fields of `options` that differ from their defaults."""
    defaults = vars(CsvOptions())
    return [name for name, value in vars(options).items() if value not in (defaults[name], [])]


def check_layout_options(options: CsvOptions) -> None:
    """Raise an error if `options`, of a source that is no CSV file, describe a file's layout."""
    for name in list_given_options(options):
        if name not in _VALUE_OPTIONS:
            raise InvalidRequestError(
                f"{name}={getattr(options, name)!r} applies only to a CSV file, which this source "
                "is not. Omit it"
            )


def iter_column_checks(
    value: str,
    options: CsvOptions,
    time_zone: str | None,
    *,
    is_text: bool,
    has_date_name: bool,
    has_date_column: bool,
) -> Iterator[ColumnCheck]:
    """Yield the checks of a column without a declared type that would load as text or integers.

    `value` is SQL for its text. `has_date_column`: another column of the load has a date type.
    """
    form = classify_text(value, CsvOptions())
    if (date_format := options.date_format) is not None:
        fits_format = format_plausible_year_test(parse_year(value, date_format))
        hint = "Declare the column as DATE, TIMESTAMP, VARCHAR or BIGINT in schema"
        problem = f"fits {date_format=}, but would not load as a date. {hint}"
        yield ColumnCheck("true" if has_date_name else fits_format, fits_format, problem)
        if has_date_name and not has_date_column:
            problem = f"does not fit {date_format=}, nor does another column. {hint}"
            yield ColumnCheck("true", rf"regexp_matches({value}, '(\d.*){{4}}')", problem)
    if is_text and (decimal_separator := options.decimal_separator) is not None:
        yield ColumnCheck(
            f"{form} IN ({_format_forms(*NUMBER_FORMS, Form.CODE, Form.NULL_MARKER)})",
            rf"regexp_matches({value}, '[{decimal_separator}]\d')",
            f"fits {decimal_separator=}, but would load as text. Declare the column as "
            "DECIMAL(18,2) or VARCHAR in schema",
        )
    if is_text and time_zone is not None:
        yield ColumnCheck(
            f"{form} IN ({_format_forms(*DATE_FORMS, Form.OTHER_DATE, Form.NULL_MARKER)})",
            f"contains({value}, ':')",
            f"would load as text, to which {time_zone=} does not apply. Declare the column as "
            "TIMESTAMPTZ or VARCHAR in schema",
        )


def _format_forms(*forms: Form) -> str:
    return ", ".join(f"{form:d}" for form in forms)
