"""Chooses the type of a text column from all of its values, and converts it without loss."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import NoReturn

from duckdb import DuckDBPyConnection
from duckdb.sqltypes import DuckDBPyType

from consentry.client.loading.options import CsvOptions
from consentry.client.loading.source import SOURCE_VIEW
from consentry.client.loading.text_forms import (
    CODE_FORMS,
    DATE_FORMS,
    NUMBER_FORMS,
    Form,
    classify_text,
    clean_text,
    normalize_number,
    parse_date,
)

INTEGER_TYPE_IDS = frozenset(
    sign + size for sign in ("", "u") for size in ("tinyint", "smallint", "integer", "bigint")
)
NUMBER_TYPE_IDS = INTEGER_TYPE_IDS | {"decimal", "float", "double"}
ZONED_TYPE = "TIMESTAMP WITH TIME ZONE"
DATE_TYPE_IDS = frozenset({"date", "timestamp", "timestamp_ns", ZONED_TYPE.lower()})

# Money gets the same type in every file and at every member, whatever its values happen to be.
_SCALE_MIN = 2
_PRECISIONS = (18, 38)
_FORMS_HINT = "Correct the value, add it to null_values, or declare the column as VARCHAR in schema"


@dataclass(frozen=True)
class Conversion:
    """`sql` has the type `type`. It is NULL for a non-NULL `value` that it cannot represent."""

    type: str
    sql: str
    value: str


@dataclass(frozen=True)
class TextProfile:
    form_counts: dict[Form, int]
    has_time: bool
    # For each decimal separator, the most characters before it and after it in any number.
    number_lengths: dict[str, tuple[int, int]]


class TextColumn:
    """`reject(condition, problem)` raises an error for the first row that meets `condition`."""

    def __init__(
        self,
        column: str,
        options: CsvOptions,
        target_type: DuckDBPyType | None,
        reject: Callable[[str, str], NoReturn],
    ) -> None:
        self.name = column
        self.value = clean_text(column, options)
        self._options = options
        self._target_type = target_type
        self._reject = reject
        self.is_date = target_type is not None and target_type.id in DATE_TYPE_IDS

    def convert(
        self, profile: TextProfile, *, is_declared: bool, is_decimal: bool
    ) -> Conversion | None:
        """Return None if the column stays text. `is_declared`: the user chose the target type."""
        forms = frozenset(profile.form_counts)
        target_type = self._target_type
        if target_type is None:
            return self._infer_conversion(profile, is_decimal)
        if target_type.id in NUMBER_TYPE_IDS:
            if Form.CODE in forms and not is_declared:
                self._reject_forms(
                    [Form.CODE],
                    f"would lose its leading zeros as {target_type}. Replace the table "
                    "with this column as VARCHAR, or declare its type in schema",
                )
            return self._convert_number(profile, NUMBER_FORMS | CODE_FORMS)
        if self.is_date:
            return self._convert_date(profile)
        return Conversion(str(target_type), f"TRY_CAST({self.value} AS {target_type})", self.value)

    def _infer_conversion(self, profile: TextProfile, is_decimal: bool) -> Conversion | None:
        counts = profile.form_counts

        def is_majority(forms: Iterable[Form]) -> bool:
            return 2 * sum(counts.get(form, 0) for form in forms) > sum(counts.values())

        has_fractions = counts.keys() & {Form.POINT, Form.COMMA, Form.POINT_OR_COMMA}
        if is_decimal:
            return self._convert_number(profile, NUMBER_FORMS | CODE_FORMS, is_decimal=True)
        valid_forms = NUMBER_FORMS | {Form.PLUS_INTEGER}
        if is_majority(valid_forms) and (has_fractions or not CODE_FORMS & counts.keys()):
            is_exact = Form.INTEGER in counts or has_fractions
            if (
                Form.EXPONENT in counts
                and is_exact
                and profile.number_lengths["."][1] <= _SCALE_MIN
            ):
                self._reject_forms(
                    [Form.EXPONENT],
                    "may be a number that a spreadsheet has rounded. Export it again, or "
                    "declare the column as DOUBLE in schema",
                )
            return self._convert_number(profile, valid_forms)
        if is_majority([Form.CURRENCY]):
            self._reject_forms(
                [Form.CURRENCY],
                "has a currency symbol, which a number cannot store. Export the amount without it, "
                "or declare the column as VARCHAR in schema",
            )
        if is_majority(DATE_FORMS):
            return self._convert_date(profile)
        if counts.keys() == {Form.BOOLEAN}:
            return Conversion("BOOLEAN", f"TRY_CAST({self.value} AS BOOLEAN)", self.value)
        return None

    def _convert_number(
        self, profile: TextProfile, valid_forms: frozenset[Form], *, is_decimal: bool = False
    ) -> Conversion:
        forms = frozenset(profile.form_counts)
        if invalid_forms := forms - valid_forms:
            self._reject_forms(invalid_forms, f"is not a number. {_FORMS_HINT}")
        separator = self._choose_decimal_separator(profile.form_counts)
        number = normalize_number(self.value, separator)
        whole_length, scale = profile.number_lengths[separator]
        target_type = self._target_type
        if target_type is not None:
            sql_type = str(target_type)
            if target_type.id not in ("float", "double"):
                # A cast would round, so digits beyond the scale of the type must be zeros.
                type_scale = dict(target_type.children)["scale"] if "(" in sql_type else 0
                if scale > int(str(type_scale)) or forms & {Form.EXPONENT, Form.CODE}:
                    is_exact = (
                        rf"regexp_full_match({number}, '[-+]?\d*(\.\d{{0,{type_scale}}}0*)?')"
                    )
                    number = f"CASE WHEN {is_exact} THEN {number} END"
        elif Form.EXPONENT in forms:
            sql_type = "DOUBLE"
        elif scale or is_decimal:
            scale = max(scale, _SCALE_MIN)
            precision = _PRECISIONS[whole_length + scale > _PRECISIONS[0]]
            if scale > precision:
                self._reject(
                    f"strlen({self.value}) > {precision}",
                    "has too many digits for DECIMAL. Declare the column as DOUBLE or VARCHAR",
                )
            sql_type = f"DECIMAL({precision},{scale})"
        else:
            sql_type = "BIGINT"
        return Conversion(sql_type, f"TRY_CAST({number} AS {sql_type})", self.value)

    def _choose_decimal_separator(self, counts: dict[Form, int]) -> str:
        point_count = counts.get(Form.POINT, 0) + counts.get(Form.EXPONENT, 0)
        comma_count = counts.get(Form.COMMA, 0)
        separator = self._options.decimal_separator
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
                [Form.COMMA] if separator == "." else [Form.POINT, Form.EXPONENT],
                f"does not use the column's decimal separator {separator!r}. {_FORMS_HINT}",
            )
        return separator

    def _convert_date(self, profile: TextProfile) -> Conversion:
        counts = profile.form_counts
        forms = frozenset(counts)
        valid_forms = DATE_FORMS
        if self._options.date_format is not None:
            valid_forms = frozenset({Form.DATE_FORMAT, Form.YEAR_FIRST, Form.ZONED})
        if invalid_forms := forms - valid_forms:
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
        is_zoned = Form.ZONED in forms or "%z" in (self._options.date_format or "")
        sql_type = ZONED_TYPE if is_zoned else "TIMESTAMP" if profile.has_time else "DATE"
        if self._target_type is not None:
            sql_type = str(self._target_type)
            if Form.ZONED in forms and sql_type != ZONED_TYPE:
                self._reject_forms([Form.ZONED], f"has a time zone, which {sql_type} cannot store")
        elif Form.ZONED in forms and len(forms) > 1:
            self._reject_forms(
                forms - {Form.ZONED},
                "has no time zone, unlike other rows. Declare TIMESTAMPTZ to read it as UTC",
            )
        if sql_type == "DATE" and profile.has_time:
            timestamp = parse_date(self.value, forms, self._options, "TIMESTAMP")
            sql = f"CASE WHEN {timestamp} = {timestamp}::DATE THEN {timestamp}::DATE END"
        else:
            sql = parse_date(self.value, forms, self._options, sql_type)
        return Conversion(sql_type, sql, self.value)

    def _reject_forms(self, forms: Iterable[Form], problem: str) -> NoReturn:
        values = ", ".join(f"{item:d}" for item in forms)
        form = classify_text(self.value, self._options, str(self.is_date))
        self._reject(f"{form} IN ({values})", problem)


def compute_profiles(
    connection: DuckDBPyConnection, columns: Sequence[TextColumn], options: CsvOptions
) -> tuple[int, list[TextProfile]]:
    """Return the source's row count and the profile of each of `columns`, in one scan."""
    if not columns:
        return connection.execute(f"SELECT count(*) FROM {SOURCE_VIEW}").fetchall()[0][0], []
    is_number = f"form BETWEEN {Form.INTEGER:d} AND {Form.POINT_OR_COMMA:d}"
    length = "length(value) - (suffix(value, '-') OR suffix(value, ')'))::INTEGER"
    lengths = []
    for separator in ".,":
        position = f"nullif(instr(value, '{separator}'), 0)"
        lengths += [
            f"max(CASE WHEN {is_number} THEN coalesce({position} - 1, strlen(value)) END)",
            f"max(CASE WHEN {is_number} AND {position} > 0 THEN {length} - {position} END)",
        ]
    date_indexes = [-1, *(index for index, column in enumerate(columns) if column.is_date)]
    form = classify_text("value", options, f"index IN ({', '.join(map(str, date_indexes))})")
    # All cells pass through one expression, because DuckDB compiles each occurrence of a pattern
    # again in each thread.
    rows = connection.execute(f"""
        SELECT count(*), histogram(form),
               bool_or(CASE WHEN form >= {Form.YEAR_FIRST:d} THEN contains(value, ':') END),
               {", ".join(lengths)}
        FROM (SELECT *, {form} AS form
              FROM (SELECT index, {clean_text("cell", options)} AS value
                    FROM (SELECT unnest({list(range(len(columns)))}) AS index,
                                 unnest([{", ".join(column.name for column in columns)}]) AS cell
                          FROM {SOURCE_VIEW})))
        GROUP BY index ORDER BY index
    """).fetchall()
    rows = rows or [(0, None, False, 0, 0, 0, 0)] * len(columns)
    return rows[0][0], [_create_profile(*row[1:]) for row in rows]


def _create_profile(
    histogram: dict[int, int] | None, has_time: bool | None, *lengths: int | None
) -> TextProfile:
    form_counts = {Form(form): count for form, count in (histogram or {}).items()}
    point_whole, point_scale, comma_whole, comma_scale = (length or 0 for length in lengths)
    number_lengths = {".": (point_whole, point_scale), ",": (comma_whole, comma_scale)}
    return TextProfile(form_counts, bool(has_time), number_lengths)
