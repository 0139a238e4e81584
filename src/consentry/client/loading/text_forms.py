"""The written forms of numbers and dates, as SQL that classifies and parses text."""

import re
from collections.abc import Sequence
from enum import IntEnum, auto

from consentry.client.loading.options import CsvOptions
from consentry.client.loading.time_zones import convert_local_time
from consentry.model.sql import quote_literal


class Form(IntEnum):
    TEXT = auto()
    INTEGER = auto()
    PLUS_INTEGER = auto()  # An amount or a telephone number
    CODE = auto()  # Digits with a leading zero
    LONG_INTEGER = auto()  # Over 18 digits
    DIGIT_GROUPS = auto()  # 555 123 456: an amount, a telephone number or an id
    POINT_GROUPS = auto()  # 1.000.000.000: an amount or an IP address
    POINT = auto()  # 1,234.5
    COMMA = auto()  # 1.234,5
    POINT_OR_COMMA = auto()  # 1.234 or 1,234
    EXPONENT = auto()
    ROUNDED = auto()  # 4.11111E+15, as a spreadsheet displays a long number
    CURRENCY = auto()  # $12.50
    BOOLEAN = auto()
    YEAR_FIRST = auto()
    ZONED = auto()  # ISO 8601 with a UTC offset
    DAY_FIRST = auto()
    MONTH_FIRST = auto()
    DAY_OR_MONTH_FIRST = auto()
    SHORT_YEAR = auto()
    MONTH_NAME = auto()
    DATE_FORMAT = auto()  # Matches `CsvOptions.date_format`


NUMBER_FORMS = frozenset(
    {Form.INTEGER, Form.DIGIT_GROUPS, Form.POINT, Form.COMMA, Form.POINT_OR_COMMA, Form.EXPONENT}
)
CODE_FORMS = frozenset({Form.PLUS_INTEGER, Form.CODE, Form.LONG_INTEGER})
DATE_FORMS = frozenset(form for form in Form if form >= Form.YEAR_FIRST)

ROUNDED_PATTERN = r"\d([.,]\d{1,5}[eE]\+?|E\+)0?(1[1-9]|[23]\d)"
ROUNDED_PROBLEM = (
    "may be a number that a spreadsheet has rounded. Export it again, or declare the column as "
    "DOUBLE or VARCHAR in schema"
)
OFFSET_PATTERN = r"(Z|[-+]\d\d(:?\d\d)?| UTC)"

_SPACING_CHARACTERS = " '\u2019\u00a0\u202f"
_CLOCK = r"\d\d?:\d\d(:\d\d(\.\d{1,6}0*)?)?"  # TIMESTAMP has microsecond resolution
_TIME = rf"( {_CLOCK}( [AaPp][Mm])?)?"
_SPACED_DIGITS = rf"[1-9]\d{{0,2}}([{_SPACING_CHARACTERS}]\d{{3}})+"
_OVER_TWELVE = "(1[3-9]|2[0-9]|3[01])"
_MONTH = "(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*"
_TIME_FORMATS = ("", " %H:%M:%S", " %H:%M", " %H:%M:%S.%f", " %I:%M %p", " %I:%M:%S %p")
_TIME_SPECIFIER_PATTERN = re.compile(r"%-?[HIMSTXcfgn]")
_DAY = r"\d{4}(-\d\d?-\d\d?|/\d\d?/\d\d?)"
_YEAR_FIRST = rf"{_DAY}([T ]{_CLOCK})?"
_ZONED = rf"\d{{4}}-\d\d-\d\d[T ]{_CLOCK}{OFFSET_PATTERN}"
_ZONE_NAME = r"[A-Za-z]+(/[A-Za-z][\w+-]*)+"
# By type id. For other text, a cast drops or assumes an offset, or drops a date or digits.
EXACT_PATTERNS = {
    "time": _CLOCK,
    "time_ns": _CLOCK.replace("{1,6}", "{1,9}"),
    "time with time zone": _CLOCK + OFFSET_PATTERN,
    "date": rf"{_DAY}([T ][0:.]+)?",
    "timestamp": _YEAR_FIRST,
    "timestamp_s": _YEAR_FIRST.replace("{1,6}", "{0}"),
    "timestamp_ms": _YEAR_FIRST.replace("{1,6}", "{1,3}"),
    "timestamp_ns": _YEAR_FIRST.replace("{1,6}", "{1,9}"),
    "timestamp with time zone": _ZONED,
    "timestamptz_ns": _ZONED.replace("{1,6}", "{1,9}"),
}


def _add_signs(number: str) -> str:
    return rf"[-+\x{{2212}}]?({number})|({number})-|\(({number})\)"


def _create_decimal_pattern(separator: str, groups: str) -> str:
    whole = rf"0|[1-9]\d*|{_SPACED_DIGITS}"
    return _add_signs(rf"({whole})?{separator}\d+|[1-9]\d{{0,2}}{groups}({separator}\d+)?")


# The first match wins.
_PATTERNS = (
    (Form.INTEGER, r"-?(0|[1-9]\d{0,17})"),
    (Form.PLUS_INTEGER, r"\+(0|[1-9]\d*)"),
    (Form.LONG_INTEGER, r"-?[1-9]\d*"),
    (Form.DIGIT_GROUPS, r"[1-9]\d\d( \d{3}){2,5}"),
    (Form.CODE, r"[-+]?(\d+|0\d+[.,]\d+)"),
    (Form.YEAR_FIRST, _YEAR_FIRST),
    (Form.POINT_OR_COMMA, _add_signs(r"[1-9]\d{0,2}[.,]\d{3}")),
    (Form.POINT, _create_decimal_pattern(r"\.", r"(,\d{2,3})*,\d{3}")),
    (Form.POINT_GROUPS, r"[1-9]\d{0,2}(\.\d{3}){3}"),
    (Form.COMMA, _create_decimal_pattern(",", r"(\.\d{3})+")),
    (Form.INTEGER, _add_signs(rf"0|[1-9]\d{{0,17}}|{_SPACED_DIGITS}")),
    (Form.ROUNDED, ROUNDED_PATTERN),
    (Form.EXPONENT, r"[-+]?\d(\.\d+)?[eE][-+]\d{1,3}|[-+]?\d\.\d+[eE]\d{1,3}"),
    (Form.ZONED, _ZONED),
    (Form.DAY_FIRST, rf"(\d\d?\.\d\d?\.|{_OVER_TWELVE}[-/]\d\d?[-/])\d{{4}}{_TIME}"),
    (Form.MONTH_FIRST, rf"\d\d?[-/]{_OVER_TWELVE}[-/]\d{{4}}{_TIME}"),
    (Form.DAY_OR_MONTH_FIRST, rf"\d\d?[-/]\d\d?[-/]\d{{4}}{_TIME}"),
    (Form.SHORT_YEAR, rf"(\d\d?/\d\d?/|\d\d\.\d\d\.|\d\d?-{_MONTH}-)\d\d{_TIME}"),
    (Form.MONTH_NAME, rf"(\d\d?[- ]{_MONTH}[- ]|{_MONTH} \d\d?, )\d{{4}}{_TIME}"),
    (Form.CURRENCY, r"[-(]?[$€£¥] ?-?\d[\d.,]*\)?|-?\d[\d.,]*\pZ?[$€£¥]"),
    (Form.BOOLEAN, "(?i:true|false)"),
)


def clean_text(column: str, options: CsvOptions) -> str:
    """Return SQL for `column` without surrounding spaces, and NULL for a missing value."""
    # `trim` decodes every character, so it is applied only where it has an effect.
    trimmed = (
        f"CASE WHEN prefix({column}, ' ') OR suffix({column}, ' ') THEN trim({column}) "
        f"ELSE {column} END"
    )
    null_values = ", ".join(map(quote_literal, ["", *options.null_values]))
    return f"CASE WHEN {trimmed} NOT IN ({null_values}) THEN {trimmed} END"


def classify_text(value: str, options: CsvOptions, is_date: str) -> str:
    """Return SQL for the `Form` of `value`. Where `is_date`, `date_format` also matches digits."""
    cases = [
        f"WHEN regexp_full_match({value}, {quote_literal(pattern)}) THEN {form.value}"
        for form, pattern in _PATTERNS
    ]
    if options.date_format is not None:
        year = parse_year(value, options.date_format)
        # `%Y` also accepts one or two digits, which would be a year of the first century.
        is_candidate = rf"({is_date} OR NOT regexp_full_match({value}, '\d+'))"
        cases.insert(0, f"WHEN {is_candidate} AND {year} >= 1000 THEN {Form.DATE_FORMAT:d}")
    return f"CASE WHEN {value} IS NULL THEN NULL {' '.join(cases)} ELSE {Form.TEXT.value} END"


def parse_year(value: str, date_format: str) -> str:
    """Return SQL for the year of `value`, or NULL unless it fits `date_format`."""
    # A fraction that is too long is reported by the conversion.
    truncated = rf"regexp_replace({value}, '(:\d\d[.,]\d{{6}})\d+', '\1')"
    return f"year({_parse_formats(truncated, [date_format])})"


def normalize_number(value: str, decimal_separator: str) -> str:
    """Return SQL that rewrites a number as `-1234.5`."""
    group_separator = "," if decimal_separator == "." else "."
    removed = quote_literal(f"{group_separator}+-\u2212(){_SPACING_CHARACTERS}")
    is_negative = " OR ".join(f"contains({value}, '{sign}')" for sign in "-(\u2212")
    # A group separator cannot follow a leading zero, so such a value becomes NULL.
    has_zero = " OR ".join(f"prefix({value}, '{sign}0')" for sign in ("", "-", "+"))
    # A number with an exponent has no group separator.
    rewritten = (
        f"CASE WHEN contains({value}, 'E') OR contains({value}, 'e') "
        f"THEN replace({value}, ',', '.') "
        f"WHEN NOT (({has_zero}) AND contains({value}, '{group_separator}')) "
        f"THEN if({is_negative}, '-', '') || translate({value}, {removed}, '') END"
    )
    if decimal_separator == ",":
        return f"replace({rewritten}, ',', '.')"
    return f"CASE WHEN TRY_CAST({value} AS DOUBLE) IS NULL THEN {rewritten} ELSE {value} END"


def has_zone(date_format: str) -> bool:
    return "%z" in date_format.lower() or _find_literal_offset(date_format) is not None


def has_time_specifier(date_format: str) -> bool:
    return bool(_TIME_SPECIFIER_PATTERN.search(date_format))


def parse_date(value: str, forms: frozenset[Form], options: CsvOptions, sql_type: str) -> str:
    """Return SQL for the timestamp in `value`, or NULL. All values have one of `forms`."""
    parsers = []
    if Form.DATE_FORMAT in forms and options.date_format is not None:
        parsed = _parse_date_format(value, options.date_format, sql_type)
        parsers.append(f"CASE WHEN year({parsed}) >= 1000 THEN {parsed} END")
    if forms & {Form.DAY_FIRST, Form.MONTH_FIRST}:
        order = "%d/%m/%Y" if Form.DAY_FIRST in forms else "%m/%d/%Y"
        slashed = rf"regexp_replace({value}, '^(\d\d?)[-.](\d\d?)[-.]', '\1/\2/')"
        parsed = _parse_formats(_trim_fraction(slashed), [order])
        parsers.append(f"CASE WHEN year({parsed}) >= 1000 THEN {parsed} END")
    if Form.MONTH_NAME in forms:
        formats = ["%d-%b-%Y", "%d %b %Y", "%d %B %Y", "%b %d, %Y", "%B %d, %Y"]
        parsers.append(_parse_formats(_trim_fraction(value), formats))
    if not parsers:
        return f"TRY_CAST({value} AS {sql_type})"
    is_year_first = f"regexp_full_match({value}, '{_YEAR_FIRST}|{_ZONED}')"
    parsers.append(f"CASE WHEN {is_year_first} THEN TRY_CAST({value} AS {sql_type}) END")
    return f"coalesce({', '.join(f'TRY_CAST({parser} AS {sql_type})' for parser in parsers)})"


def _find_literal_offset(date_format: str) -> str | None:
    """Return the UTC offset that `date_format` has as plain text after its time."""
    text = re.sub(r"%-?.", " ", " ".join(_TIME_SPECIFIER_PATTERN.split(date_format)[1:]))
    if match := re.search(r"([-+])(\d\d?)(?::?(\d\d))?(?!\d)", text):
        return f"{match[1]}{int(match[2]):02}:{match[3] or '00'}"
    return "+00" if re.search(r"(?<![A-Za-z])(Z|UTC|GMT)(?![A-Za-z])", text) else None


def _parse_date_format(value: str, date_format: str, sql_type: str) -> str:
    def parse_text(text: str) -> str:
        if sql_type.endswith("_NS"):
            return _parse_formats(text, [date_format], "%n")
        # With `%n`, the result has nanoseconds: it would be rounded, and end in the year 2262.
        formats = [date_format.replace("%n", "%f")]
        parsers = (_parse_formats(item, formats) for item in (text, _trim_fraction(text)))
        return f"coalesce({', '.join(parsers)})"

    if match := re.match("(%[Yymd]){3}", date_format):
        # Without separators, a missing digit would shift the other fields.
        digit_count = 6 + 2 * match[0].count("Y")
        value = rf"CASE WHEN regexp_matches({value}, '^\d{{{digit_count}}}') THEN {value} END"
    if "%z" not in date_format.lower() and (offset := _find_literal_offset(date_format)):
        return f"TRY_CAST({parse_text(value)}::VARCHAR || '{offset}' AS {sql_type})"
    if "%Z" not in date_format:
        return parse_text(value)
    if "%z" in date_format:  # The offset decides, so the name is replaced with a neutral one.
        return parse_text(rf"regexp_replace({value}, '(\d \(?)[A-Z]{{3,5}}(\)?)$', '\1UTC\2')")
    # ICU drops the minutes of UTC+05:30, but not those of GMT+05:30.
    value = rf"regexp_replace({value}, 'UTC([-+]\d)', 'GMT\1')"
    # An abbreviation such as BST has several meanings.
    zone = f"regexp_extract({value}, '{_ZONE_NAME}')"
    local_time = parse_text(f"regexp_replace({value}, '{_ZONE_NAME}', 'UTC')")
    instant = convert_local_time(f"make_timestamp(epoch_us({local_time}::TIMESTAMPTZ))", zone)
    is_unique = rf"if({zone} = '', regexp_matches({value}, 'UTC|GMT'), {instant} IS NOT NULL)"
    return f"CASE WHEN {is_unique} THEN {parse_text(value)} END"


def _trim_fraction(value: str) -> str:
    """Return SQL for `value` without zeros after the sixth digit of its fraction."""
    return rf"regexp_replace({value}, '([.,:]\d{{6}})0+(\D|$)', '\1\2')"


def _parse_formats(value: str, date_formats: Sequence[str], fraction_specifier: str = "%f") -> str:
    formats = [
        quote_literal(date_format + time_format.replace("%f", fraction_specifier))
        for date_format in date_formats
        for time_format in (("",) if has_time_specifier(date_format) else _TIME_FORMATS)
    ]
    return f"try_strptime({value}, [{', '.join(formats)}])"
