"""Chooses the type of a text column from all of its values, and converts it without loss."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, replace
from typing import NoReturn

from duckdb import DuckDBPyConnection
from duckdb.sqltypes import DuckDBPyType

from consentry.client.loading.exact_casts import (
    FLOAT_TYPE_IDS,
    NUMBER_TYPE_IDS,
    format_digits_test,
    format_significant_digits,
    format_text_test,
)
from consentry.client.loading.options import CsvOptions
from consentry.client.loading.source import Source
from consentry.client.loading.text_forms import (
    CODE_FORMS,
    DATE_FORMS,
    NUMBER_FORMS,
    ROUNDED_PROBLEM,
    TIME_FORMS,
    Form,
    classify_text,
    clean_text,
    extract_currency,
    has_time_specifier,
    has_zone,
    normalize_number,
    parse_date,
    parse_time,
    remove_currency,
)
from consentry.client.loading.time_zones import (
    LOCAL_TIME_PROBLEM,
    MISSING_ZONE_PROBLEM,
    ZONED_TYPE,
    ZONED_TYPE_IDS,
    convert_local_time,
)
from consentry.contracts.table_rules import UNDETERMINED_TYPE
from consentry.model.sql import quote_literal

DATE_TYPE_IDS = ZONED_TYPE_IDS | {"date", "timestamp", "timestamp_ns"}
SERIAL_HINT = (
    "export the cells as dates, or derive the column as DATE '1899-12-30' + COLUMN::INTEGER (with "
    "a time of day: DATE '1899-12-30' + to_seconds(round(COLUMN * 86400)))"
)

# Money gets the same type in every file and at every member, whatever its values happen to be.
_SCALE_MIN = 2
_PRECISIONS = (18, 38)
_DOUBLE_DIGIT_COUNT = 15  # Also what a spreadsheet keeps of a longer number
_ZONE_NAME_PROBLEM = f"has a zone other than UTC or Area/City, or {LOCAL_TIME_PROBLEM}"
_FORMS_HINT = "Correct the value, add it to null_values, or declare the column as VARCHAR in schema"
_DERIVE_HINT = "declare the column as VARCHAR in schema, and derive another column from it"
_UNCONVERTED_PROBLEMS = {
    Form.CURRENCY: (
        "has a currency symbol or code, which a number cannot store. If all rows have the same "
        f"currency, declare the column as DECIMAL(18,2) in schema. Otherwise {_DERIVE_HINT}"
    ),
    Form.OTHER_NUMBER: (
        "looks like a number with a unit, or with an unusual sign or spacing. Export plain "
        f"numbers, or {_DERIVE_HINT}"
    ),
    Form.OTHER_DATE: (
        "is not a date in a known format. Set date_format, for example to %d%b%Y (%n reads "
        f"nanoseconds into a declared TIMESTAMP_NS), or {_DERIVE_HINT}"
    ),
}


@dataclass(frozen=True)
class Conversion:
    """`sql` has the type `type`. It is NULL for a non-NULL `value` that it cannot represent."""

    type: str
    sql: str
    value: str
    problem: str | None = None  # Describes such a value
    local_time: "Conversion | None" = None  # The value as written, if `sql` applies `time_zone`
    # If `sql` itself fails on some values: each condition on which it does, and the problem
    failures: tuple[tuple[str, str], ...] = ()

    def format_checked_sql(self) -> str:
        """Return SQL that fails on a value that cannot be represented."""
        failure = f"CASE WHEN {self.value} IS NOT NULL THEN error('bad value') END"
        return f"coalesce({self.sql}, {failure})"

    def describe_problem(self) -> str:
        return self.problem or (
            f"is not exactly representable as {self.type}. Correct the value, or declare another "
            "type in schema"
        )

    def list_failures(self) -> Sequence[tuple[str, str]]:
        condition = f"{self.value} IS NOT NULL AND {self.sql} IS NULL"
        return self.failures or [(condition, self.describe_problem())]


@dataclass(frozen=True)
class TextProfile:
    form_counts: dict[Form, int]
    has_time: bool
    # Whether several integers have over 15 digits, and each has only zeros after the fifteenth
    has_truncated_integers: bool
    has_negative_integer: bool
    # For each decimal separator, the most characters before it and after it in any number.
    number_lengths: dict[str, tuple[int, int]]
    has_exact_exponents: bool = False  # No spreadsheet has rounded the numbers that have one.

    def reclassify_exponents(self) -> "TextProfile":
        """Return the profile of JSON numbers, in which each further form has an exponent."""
        counts = Counter[Form]()
        for form, count in self.form_counts.items():
            counts[form if form in NUMBER_FORMS | CODE_FORMS else Form.EXPONENT] += count
        return replace(self, form_counts=dict(counts), has_exact_exponents=True)


class TextColumn:
    """`reject(condition, problem)` raises an error for the first row that meets `condition`.

    `is_item`: the values are the leaves of a list, struct or map.
    """

    def __init__(
        self,
        column: str,
        options: CsvOptions,
        target_type: DuckDBPyType | None,
        time_zone: str | None,
        reject: Callable[[str, str], NoReturn],
        *,
        is_item: bool = False,
    ) -> None:
        if target_type is not None and target_type.id in NUMBER_TYPE_IDS:
            options = replace(options, date_format=None)
        self.name = column
        self.value = clean_text(column, options)
        if target_type is not None and target_type.id == "blob":  # Spaces are bytes of the value.
            is_empty_null = options.delimiter is not None and not is_item  # An empty CSV cell
            null_values = [item for item in options.null_values if item] + [""] * is_empty_null
            is_null = " OR ".join(f"{column} = {quote_literal(item)}" for item in null_values)
            self.value = f"CASE WHEN NOT ({is_null or 'false'}) THEN {column} END"
        elif target_type is not None and target_type.id == "enum" and is_item:
            is_member = f"TRY_CAST({column} AS {target_type}) IS NOT NULL"
            is_padded = f"{column} IS DISTINCT FROM nullif(trim({column}), '')"
            self.value = f"if({is_member} AND {is_padded}, {column}, {self.value})"
        self.options = options
        self._is_item = is_item
        self._target_type = target_type
        self._time_zone = time_zone
        self._reject = reject
        self.is_date = target_type is not None and target_type.id in DATE_TYPE_IDS

    def convert(
        self, profile: TextProfile, *, is_declared: bool, is_decimal: bool
    ) -> Conversion | None:
        """Return None if the column stays text. `is_declared`: the user chose the target type."""
        forms = frozenset(profile.form_counts)
        target_type = self._target_type
        if not is_declared and (target_type is None or target_type.id not in ("float", "double")):
            self._check_spreadsheet_rounding(profile, is_decimal)
        if target_type is None:
            return self._infer_conversion(profile, is_decimal)
        if target_type.id in NUMBER_TYPE_IDS:
            hint = "Replace the table with this column as VARCHAR, or declare its type in schema"
            if Form.CODE in forms and not is_declared:
                self._reject_forms(
                    [Form.CODE], f"would lose its leading zeros as {target_type}. {hint}"
                )
            if Form.PLUS_INTEGER in forms and not is_declared and not _get_scale(target_type):
                self._reject_forms(
                    [Form.PLUS_INTEGER], f"would lose its plus sign as {target_type}. {hint}"
                )
            valid_forms = NUMBER_FORMS | CODE_FORMS | {Form.ROUNDED}
            return self._convert_number(profile, valid_forms, is_decimal=is_decimal)
        if self.is_date:
            return self._convert_date(profile)
        if target_type.id == "time":
            return Conversion("TIME", parse_time(self.value), self.value)
        sql = f"TRY_CAST({self.value} AS {target_type})"
        sql = f"CASE WHEN {format_text_test(self.value, target_type)} THEN {sql} END"
        return Conversion(str(target_type), sql, self.value)

    def remove_first_currency(
        self, connection: DuckDBPyConnection, source: Source, profile: TextProfile
    ) -> tuple["TextColumn", TextProfile]:
        """An amount in a second currency keeps it, so that the conversion refuses it."""
        is_number = self._target_type is not None and self._target_type.id in NUMBER_TYPE_IDS
        if not is_number or Form.CURRENCY not in profile.form_counts:
            return self, profile
        [(currency,)] = connection.execute(
            f"SELECT {extract_currency(self.value)} AS currency FROM {source.view} "
            "WHERE currency IS NOT NULL LIMIT 1"
        ).fetchall()
        text = remove_currency(self.name, currency)
        column = TextColumn(text, self.options, self._target_type, self._time_zone, self._reject)
        return column, compute_profiles(connection, [column], source)[1][0]

    def _check_spreadsheet_rounding(self, profile: TextProfile, is_decimal: bool) -> None:
        if Form.ROUNDED in profile.form_counts:
            self._reject_forms([Form.ROUNDED], ROUNDED_PROBLEM)
        if profile.has_truncated_integers and not is_decimal and self._target_type is None:
            self._reject(
                f"regexp_full_match({self.value}, '\\d{{{_DOUBLE_DIGIT_COUNT + 1},}}')",
                f"may have been rounded by a spreadsheet: no value has over {_DOUBLE_DIGIT_COUNT} "
                "significant digits. Export it again, or declare the column's type in schema",
            )

    def _infer_conversion(self, profile: TextProfile, is_decimal: bool) -> Conversion | None:
        counts = profile.form_counts

        def is_majority(forms: Iterable[Form]) -> bool:
            value_count = sum(counts.values()) - counts.get(Form.NULL_MARKER, 0)
            return 2 * sum(counts.get(form, 0) for form in forms) > value_count

        has_fractions = counts.keys() & {Form.POINT, Form.COMMA, Form.POINT_OR_COMMA}
        if is_decimal and (counts or any(profile.number_lengths["."])):
            return self._convert_number(profile, NUMBER_FORMS | CODE_FORMS, is_decimal=True)
        if not counts:
            return Conversion(UNDETERMINED_TYPE, f"NULL::{UNDETERMINED_TYPE}", "NULL")
        valid_forms = NUMBER_FORMS | {Form.PLUS_INTEGER, Form.LONG_INTEGER}
        # Three groups of three digits are a sum only next to other numbers.
        has_codes = CODE_FORMS & counts.keys() or counts.keys() == {Form.DIGIT_GROUPS}
        # A telephone number has no minus sign.
        is_signed = profile.has_negative_integer and not counts.keys() & {
            Form.CODE,
            Form.LONG_INTEGER,
        }
        if is_majority(valid_forms) and (has_fractions or is_signed or not has_codes):
            is_exact = Form.INTEGER in counts or has_fractions
            if (
                Form.EXPONENT in counts
                and is_exact
                and profile.number_lengths["."][1] <= _SCALE_MIN
            ):
                self._reject_forms([Form.EXPONENT], ROUNDED_PROBLEM)
            if Form.EXPONENT in counts and profile.number_lengths["."][0] > _DOUBLE_DIGIT_COUNT:
                self._reject_forms(
                    [Form.EXPONENT],
                    "needs DOUBLE, which would round other values of the column. Declare the "
                    "column as DOUBLE or VARCHAR in schema",
                )
            return self._convert_number(profile, valid_forms)
        if is_majority(NUMBER_FORMS | {Form.CURRENCY, Form.OTHER_NUMBER}):
            self._reject_unconverted(counts.keys() - {Form.OTHER_DATE})
        has_scale = any(scale for _, scale in profile.number_lengths.values())
        if Form.CODE in counts and has_scale and is_majority(valid_forms | {Form.CODE}):
            self._reject_forms(
                [Form.CODE],
                "may be a code, or an amount with leading zeros. Declare the column as VARCHAR or "
                "DECIMAL(18,2) in schema",
            )
        if is_majority(DATE_FORMS | {Form.OTHER_DATE}):
            return self._convert_date(profile)
        if is_majority(TIME_FORMS) and Form.TIME_OF_DAY in counts:
            problem = f"is not a time of day. {_FORMS_HINT}"
            return Conversion("TIME", parse_time(self.value), self.value, problem)
        if is_majority(TIME_FORMS) and Form.TIME_OR_RATIO in counts:
            self._reject_forms(
                [Form.TIME_OR_RATIO],
                "may be a time of day, a duration or a ratio. Declare the column as TIME or "
                "VARCHAR in schema",
            )
        if counts.keys() == {Form.BOOLEAN}:
            return Conversion("BOOLEAN", f"TRY_CAST({self.value} AS BOOLEAN)", self.value)
        return None

    def _convert_number(
        self, profile: TextProfile, valid_forms: frozenset[Form], *, is_decimal: bool = False
    ) -> Conversion:
        forms = frozenset(profile.form_counts)
        if self._target_type or Form.COMMA in forms or self.options.decimal_separator == ",":
            valid_forms |= {Form.POINT_GROUPS}
        if invalid_forms := forms - valid_forms:
            self._reject_unconverted(invalid_forms - {Form.OTHER_DATE})
            self._reject_forms(invalid_forms, f"is not a number. {_FORMS_HINT}")
        separator = "." if is_decimal else self._choose_decimal_separator(profile.form_counts)
        number = normalize_number(self.value, separator)
        whole_length, scale = profile.number_lengths[separator]
        target_type = self._target_type
        if target_type is not None:
            sql_type = str(target_type)
            cast = f"TRY_CAST({number} AS {sql_type})"
            is_exact = format_digits_test(number, cast)
            if target_type.id not in FLOAT_TYPE_IDS:
                unmeasured_forms = {Form.EXPONENT, Form.ROUNDED, Form.CODE}
                if scale > _get_scale(target_type) or forms & unmeasured_forms:
                    # A spreadsheet writes a positive exponent for a number that it has rounded.
                    is_rounded = f"regexp_matches({number}, '[eE][+]?0*[1-9]')"
                    if not profile.has_exact_exponents:
                        is_exact = f"{is_exact} AND NOT {is_rounded}"
                    number = f"CASE WHEN {is_exact} THEN {number} END"
            else:
                # The cast gives infinity or zero for a number beyond the type's range.
                is_zero = f"{format_significant_digits(number)} = ''"
                is_valid = f"if({cast} = 0, {is_zero}, isfinite({cast}))"
                if is_decimal:
                    is_integer = format_digits_test(number, f"TRY_CAST({cast} AS HUGEINT)")
                    is_exact = f"{is_exact} OR {is_integer}"
                    if self._is_item:  # A fraction is text, as in a CSV file.
                        is_fraction = f"regexp_matches({self.value}, '[.eE]')"
                        is_exact = f"if({is_fraction}, {is_valid}, {is_exact})"
                    # Equal text spares most numbers the patterns.
                    is_valid = f"if({cast}::VARCHAR = {self.value}, true, {is_exact})"
                number = f"CASE WHEN {is_valid} THEN {number} END"
        elif Form.EXPONENT in forms:
            sql_type = "DOUBLE"
            # The text must be that of a DOUBLE, printed with some number of digits.
            cast = f"TRY_CAST({number} AS DOUBLE)"
            places = f"least(greatest(strlen({format_significant_digits(number)}) - 1, 0), 99)"
            is_printed = format_digits_test(number, f"printf('%.' || {places} || 'e', {cast})")
            is_shortest = format_digits_test(number, cast)
            number = f"CASE WHEN {is_shortest} OR {is_printed} THEN {number} END"
        elif scale or is_decimal:
            scale = max(scale, _SCALE_MIN)
            precision = _PRECISIONS[whole_length + scale > _PRECISIONS[0]]
            if scale > precision:
                self._reject(
                    f"strlen({self.value}) > {precision}",
                    "has too many digits for DECIMAL. "
                    + (
                        "Round it in the source, or declare the column as VARCHAR"
                        if is_decimal
                        else "Declare the column as DOUBLE or VARCHAR"
                    ),
                )
            sql_type = f"DECIMAL({precision},{scale})"
        else:
            sql_type = "BIGINT"
        return Conversion(sql_type, f"TRY_CAST({number} AS {sql_type})", self.value)

    def _choose_decimal_separator(self, counts: dict[Form, int]) -> str:
        point_count = counts.get(Form.POINT, 0) + counts.get(Form.EXPONENT, 0)
        comma_count = counts.get(Form.COMMA, 0) + counts.get(Form.POINT_GROUPS, 0)
        separator = self.options.decimal_separator
        if separator is None:
            if Form.POINT_OR_COMMA in counts and not point_count and not comma_count:
                self._reject_forms(
                    [Form.POINT_OR_COMMA],
                    "is ambiguous: the separator may mark thousands or decimals. Set "
                    "decimal_separator to '.' or ','",
                )
            separator = "." if point_count >= comma_count else ","
        if comma_count if separator == "." else point_count:
            self._reject_forms(
                [Form.COMMA, Form.POINT_GROUPS]
                if separator == "."
                else [Form.POINT, Form.EXPONENT],
                f"does not use the column's decimal separator {separator!r}. {_FORMS_HINT}",
            )
        return separator

    def _convert_date(self, profile: TextProfile) -> Conversion:
        counts = profile.form_counts
        forms = frozenset(counts)
        valid_forms = DATE_FORMS
        if self.options.date_format is not None:
            valid_forms = frozenset({Form.DATE_FORMAT, Form.YEAR_FIRST, Form.ZONED})
            valid_forms |= {Form.SPACED_OFFSET, Form.YEAR_FIRST_TWELVE_HOUR}
        if forms and forms <= NUMBER_FORMS and self.options.date_format is None:
            self._reject_forms(
                forms,
                f"is a number, not a date. For digits such as 20260113, set date_format to %Y%m%d. "
                f"For a spreadsheet's date serial, {SERIAL_HINT}",
            )
        if invalid_forms := forms - valid_forms:
            self._reject_unconverted(invalid_forms & {Form.OTHER_DATE})
            self._reject_forms(invalid_forms, f"is not a date. Set date_format. Or: {_FORMS_HINT}")
        orders = sorted(forms & {Form.DAY_FIRST, Form.MONTH_FIRST}, key=counts.__getitem__)
        if len(orders) > 1:
            self._reject_forms(orders[:1], "orders day and month differently from other rows")
        if ambiguous_forms := forms & {
            Form.SHORT_YEAR,
            *([] if orders else [Form.DAY_OR_MONTH_FIRST]),
        }:
            self._reject_forms(
                ambiguous_forms,
                "is an ambiguous date. Set date_format, for example to %d/%m/%Y or %m/%d/%y",
            )
        return self._parse_dates(profile)

    def _parse_dates(self, profile: TextProfile) -> Conversion:
        forms = frozenset(profile.form_counts)
        has_offset_format = has_zone(self.options.date_format or "")
        zoned_forms = forms & {Form.ZONED, Form.SPACED_OFFSET}
        if has_offset_format:
            zoned_forms |= forms & {Form.DATE_FORMAT}
        has_time = profile.has_time or (
            Form.DATE_FORMAT in forms and has_time_specifier(self.options.date_format or "")
        )
        local_forms = forms - zoned_forms
        if self._target_type is not None:
            sql_type, is_zoned = str(self._target_type), self._target_type.id in ZONED_TYPE_IDS
        else:
            is_zoned = bool(zoned_forms or (has_time and self._time_zone))
            sql_type = ZONED_TYPE if is_zoned else "TIMESTAMP" if has_time else "DATE"
        if zoned_forms and not is_zoned:
            self._reject_forms(
                zoned_forms,
                f"has a time zone, which {sql_type} cannot store. Declare the column as "
                "TIMESTAMPTZ, or derive it",
            )
        timestamp = parse_date(self.value, forms, self.options, "TIMESTAMP")
        sql = parse_date(self.value, forms, self.options, sql_type)
        if is_zoned and local_forms:
            if self._time_zone is None:
                self._reject_forms(local_forms, MISSING_ZONE_PROBLEM)
            instant = (
                convert_local_time(timestamp, quote_literal(self._time_zone)) + f"::{sql_type}"
            )
            if zoned_forms:
                is_local = self._format_form_test(local_forms)
                instant = f"CASE WHEN {is_local} THEN {instant} ELSE {sql} END"
            local_time = None if zoned_forms else Conversion("TIMESTAMP", timestamp, self.value)
            return Conversion(sql_type, instant, self.value, LOCAL_TIME_PROBLEM, local_time)
        if sql_type == "DATE" and has_time:
            sql = f"CASE WHEN {timestamp} = {timestamp}::DATE THEN {timestamp}::DATE END"
        has_zone_name = Form.DATE_FORMAT in forms and "%Z" in (self.options.date_format or "")
        return Conversion(sql_type, sql, self.value, _ZONE_NAME_PROBLEM if has_zone_name else None)

    def _reject_unconverted(self, forms: Collection[Form]) -> None:
        for form, problem in _UNCONVERTED_PROBLEMS.items():
            if form in forms:
                self._reject_forms([form], problem)

    def _reject_forms(self, forms: Iterable[Form], problem: str) -> NoReturn:
        self._reject(self._format_form_test(forms), problem)

    def _format_form_test(self, forms: Iterable[Form]) -> str:
        values = ", ".join(f"{item:d}" for item in forms)
        return f"{classify_text(self.value, self.options)} IN ({values})"


def _get_scale(number_type: DuckDBPyType) -> int:
    """Return the number of decimal places that every value of `number_type` keeps."""
    if number_type.id in ("float", "double"):
        return _SCALE_MIN
    return int(str(dict(number_type.children)["scale"])) if number_type.id == "decimal" else 0


def compute_profiles(
    connection: DuckDBPyConnection, columns: Sequence[TextColumn], source: Source
) -> tuple[int, list[TextProfile]]:
    """Return the source's row count and the profile of each of `columns`, in one scan.

    Columns with other options than the first one need a further scan.
    """
    if not columns:
        return connection.execute(f"SELECT count(*) FROM {source.view}").fetchall()[0][0], []
    options = columns[0].options
    if others := [column for column in columns if column.options != options]:
        first = [column for column in columns if column.options == options]
        row_count, profiles = compute_profiles(connection, first, source)
        profiles += compute_profiles(connection, others, source)[1]
        by_column = dict(zip([*first, *others], profiles, strict=True))
        return row_count, [by_column[column] for column in columns]
    is_number = f"form BETWEEN {Form.INTEGER:d} AND {Form.POINT_OR_COMMA:d}"
    length = "length(value) - (suffix(value, '-') OR suffix(value, ')'))::INTEGER"
    lengths = []
    for separator in ".,":
        position = f"nullif(instr(value, '{separator}'), 0)"
        lengths += [
            f"max(CASE WHEN {is_number} THEN coalesce({position} - 1, strlen(value)) END)",
            f"max(CASE WHEN {is_number} AND {position} > 0 THEN {length} - {position} END)",
        ]
    is_integer = f"form IN ({Form.INTEGER:d}, {Form.LONG_INTEGER:d})"
    is_long = f"{is_integer} AND strlen(value) > {_DOUBLE_DIGIT_COUNT}"
    significant_length = f"CASE WHEN {is_long} THEN strlen(rtrim(value, '0')) END"
    form = classify_text("value", options)
    # All cells pass through one expression, because DuckDB compiles each occurrence of a pattern
    # again in each thread.
    rows = connection.execute(f"""
        SELECT count(*), histogram(form),
               bool_or(CASE WHEN form >= {Form.YEAR_FIRST:d} THEN contains(value, ':') END),
               count({significant_length}) > 1
                   AND max({significant_length}) <= {_DOUBLE_DIGIT_COUNT},
               bool_or(form = {Form.INTEGER:d} AND prefix(value, '-')),
               {", ".join(lengths)}
        FROM (SELECT *, {form} AS form
              FROM (SELECT index, {clean_text("cell", options)} AS value
                    FROM (SELECT unnest({list(range(len(columns)))}) AS index,
                                 unnest([{", ".join(column.name for column in columns)}]) AS cell
                          FROM {source.view})))
        GROUP BY index ORDER BY index
    """).fetchall()
    rows = rows or [(0, None, False, False, False, 0, 0, 0, 0)] * len(columns)
    return rows[0][0], [_create_profile(*row[1:]) for row in rows]


def _create_profile(
    histogram: dict[int, int] | None,
    has_time: bool | None,
    is_truncated: bool | None,
    has_negative_integer: bool | None,
    *lengths: int | None,
) -> TextProfile:
    form_counts = {Form(form): count for form, count in (histogram or {}).items()}
    point_whole, point_scale, comma_whole, comma_scale = (length or 0 for length in lengths)
    number_lengths = {".": (point_whole, point_scale), ",": (comma_whole, comma_scale)}
    return TextProfile(
        form_counts, bool(has_time), bool(is_truncated), bool(has_negative_integer), number_lengths
    )
