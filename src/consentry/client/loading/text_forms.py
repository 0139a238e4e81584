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
    CURRENCY = auto()  # $12.50 or 12,50 PLN
    OTHER_NUMBER = auto()  # 12.50 CR, 5% or 12,-: a number in a form that is not converted
    OTHER_DATE = auto()  # 13JAN2026: a date that only `date_format` or an expression converts
    DATE_OR_CODE = auto()  # 13-01-26 or 01/2026
    PADDED_TIME = auto()  # 09:05 or 09:05:00, whose text has the order of its value
    TIME_OR_RATIO = auto()  # 9:05
    TIME_OF_DAY = auto()  # 9:05:00 or 9:05 PM
    NULL_MARKER = auto()  # N/A
    BOOLEAN = auto()
    YEAR_FIRST = auto()
    ZONED = auto()  # ISO 8601 with a UTC offset
    SPACED_OFFSET = auto()  # 2026-01-13 10:00:00 +0100
    YEAR_FIRST_TWELVE_HOUR = auto()  # 2026-01-13 3:04 PM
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
TIME_FORMS = frozenset({Form.PADDED_TIME, Form.TIME_OR_RATIO, Form.TIME_OF_DAY})

ROUNDED_PATTERN = r"\d([.,]\d{1,5}[eE]\+?|E\+)0?(1[1-9]|[23]\d)"
ROUNDED_PROBLEM = (
    "may be a number that a spreadsheet has rounded. Export it again, or declare the column as "
    "DOUBLE or VARCHAR in schema"
)
_OFFSET_HOURS = r"[-+]([01]\d|2[0-3])"  # As in RFC 3339. DuckDB would accept +99:99.
OFFSET_PATTERN = rf"(Z|{_OFFSET_HOURS}(:?[0-5]\d)?| UTC)"
_INVALID_OFFSET = r":\d\d([.,]\d+)? ?[-+](2[4-9]|[3-9]\d|\d\d:?[6-9])"  # After a time of day

_SPACING_CHARACTERS = " '\u2019\u00a0\u202f"
_CLOCK = r"\d\d?:\d\d(:\d\d(\.\d{1,6}0*)?)?"  # TIMESTAMP has microsecond resolution
_MERIDIEM = r"\pZ?[AaPp][Mm]"
_TIME = rf"(,? {_CLOCK}({_MERIDIEM})?)?"
_SPACED_DIGITS = rf"[1-9]\d{{0,2}}([{_SPACING_CHARACTERS}]\d{{3}})+"
_OVER_TWELVE = "(1[3-9]|2[0-9]|3[01])"
_MONTH = "(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*"
_MONTH_NAME = (
    "(?i:jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?"
    "|oct(ober)?|(nov|dec)(ember)?)"
)
_TIME_FORMATS = (
    *("", " %H:%M:%S", " %H:%M", " %H:%M:%S.%f"),
    *(" %I:%M %p", " %I:%M:%S %p", " %I:%M:%S.%f %p"),
)
_TIME_SPECIFIER_PATTERN = re.compile(r"%-?[HIMSTXcfgn]")
_DAY = r"\d{4}(-\d\d?-\d\d?|/\d\d?/\d\d?)"
_YEAR_FIRST = rf"{_DAY}([T ]{_CLOCK})?"
_ZONED = rf"\d{{4}}-\d\d-\d\d[T ]{_CLOCK}{OFFSET_PATTERN}"
_SPACED_OFFSET = rf"\d{{4}}-\d\d-\d\d[T ]{_CLOCK} {_OFFSET_HOURS}:?[0-5]\d"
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

# The codes of ISO 4217 that are in use, or that recent exports still have
_CURRENCY_CODES = (
    "AED|AFN|ALL|AMD|ANG|AOA|ARS|AUD|AWG|AZN|BAM|BBD|BDT|BGN|BHD|BIF|BMD|BND|BOB|BRL|BSD|BTN|BWP|"
    "BYN|BZD|CAD|CDF|CHF|CLP|CNY|COP|CRC|CUP|CVE|CZK|DJF|DKK|DOP|DZD|EGP|ERN|ETB|EUR|FJD|FKP|GBP|"
    "GEL|GHS|GIP|GMD|GNF|GTQ|GYD|HKD|HNL|HRK|HTG|HUF|IDR|ILS|INR|IQD|IRR|ISK|JMD|JOD|JPY|KES|KGS|"
    "KHR|KMF|KPW|KRW|KWD|KYD|KZT|LAK|LBP|LKR|LRD|LSL|LYD|MAD|MDL|MGA|MKD|MMK|MNT|MOP|MRU|MUR|MVR|"
    "MWK|MXN|MYR|MZN|NAD|NGN|NIO|NOK|NPR|NZD|OMR|PAB|PEN|PGK|PHP|PKR|PLN|PYG|QAR|RON|RSD|RUB|RWF|"
    "SAR|SBD|SCR|SDG|SEK|SGD|SHP|SLE|SOS|SRD|SSP|STN|SYP|SZL|THB|TJS|TMT|TND|TOP|TRY|TTD|TWD|TZS|"
    "UAH|UGX|USD|UYU|UZS|VES|VND|VUV|WST|XAF|XCD|XCG|XOF|XPF|YER|ZAR|ZMW|ZWG"
)
_CURRENCY_SYMBOL = r"[A-Z]{0,3}[^\P{Sc}¢\x{FFE0}]"  # Any but a cent sign, which scales the amount
_CURRENCY_NAME = rf"({_CURRENCY_CODES}|(zł|[Kk]r|Kč|Ft|S?Fr|lei|лв|грн|TL|Rs|Rp|RMB?|円|元|원)\.?)"
_CURRENCY = f"({_CURRENCY_SYMBOL}|{_CURRENCY_NAME})"
_LETTER = r"[A-Za-z\x{C0}-\x{52F}]"  # Latin, Greek or Cyrillic. All letters compile slowly.
_SIGN = r"[+\p{Pd}\x{2212}]"
_OPENING = rf"(({_SIGN}|\()\pZ*)?"
_CLOSING = rf"(\pZ*({_SIGN}{{1,2}}|\)))?"
_WHOLE_DIGITS = r"\d+([.,'\x{2019}\pZ]\d{3}|,\d\d,\d{3})*"
_AMOUNT = rf"({_WHOLE_DIGITS}([.,]\d*)?|\d[\d,]*\.\d+|[.,]\d+)"
_CENTS = r"\d+(([,'\x{2019}\pZ]\d{2,3})*\.|([.'\x{2019}\pZ]\d{3})*,)\d\d?"
# A name that touches an integer, as in PEN123, is part of an identifier.
_CURRENCY_AMOUNT = (
    rf"{_OPENING}(({_CURRENCY_SYMBOL}\pZ*|{_CURRENCY_NAME}\pZ+){_OPENING}{_AMOUNT}"
    rf"|{_CURRENCY_NAME}{_OPENING}{_CENTS}|{_CENTS}{_CURRENCY_NAME}"
    rf"|{_AMOUNT}{_CLOSING}(\pZ*({_CURRENCY_SYMBOL}|[円元원])|\pZ+{_CURRENCY_NAME})){_CLOSING}"
)
_UNIT = r"(%|(?i:CR|DR|DB)\.?)"
_OTHER_NUMBER = (
    rf"[\pZ\t]*({_OPENING}({_CENTS}|\d+([.,]\d*)?){_CLOSING}|{_CURRENCY_AMOUNT})[\pZ\t]*"
    rf"|{_OPENING}{_AMOUNT}(\pZ*[%¢]|\pZ+{_UNIT}){_CLOSING}|{_UNIT}\pZ*{_CENTS}"
    rf"|({_OPENING}{_CENTS}|{_CURRENCY_AMOUNT})\pZ*{_LETTER}{{1,4}}\.?|R\pZ{_CENTS}"
    rf"|{_OPENING}{_AMOUNT}[.,]\d+\pZ[A-Z]{{3,4}}|{_OPENING}\d+[.,]\d+[eE][-+]\d{{1,3}}"
)
_YEAR = r"(19|20)\d\d"
_DAY_NUMBER = r"(0?[1-9]|[12]\d|3[01])"
_ORDINAL = rf"{_DAY_NUMBER}(st|nd|rd|th|er)?"
_ANY_CLOCK = r"\d\d?[:.h]\d\d([:.,]\d+)*(\pZ?[A-Za-z.]{1,5})?(\pZ?[-+][\d:]+)?( \(?[A-Z][\w/]+\)?)?"
_DATE_OR_CODE = rf"\d\d?[-. ]{_DAY_NUMBER}[-. ]\d\d|\d\d?[-/]({_YEAR}|\d\d)|{_YEAR}[-/]\d"
_OTHER_DATE = (
    rf"((?i:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? |{_LETTER}{{2,10}}\.?, )?("
    rf"{_YEAR}[-/.年년] ?{_DAY_NUMBER}[-/.月월] ?{_DAY_NUMBER}[.日일]?"
    rf"|{_DAY_NUMBER}[-/.] ?{_DAY_NUMBER}[-/.] ?{_YEAR}"
    rf"|{_ORDINAL}[-/. ]+(de )?{_LETTER}{{3,12}}[-/., ]+(de )?{_YEAR}"
    rf"|({_ORDINAL}[-/. ]*)?{_MONTH_NAME}[-/., ]*(19|20)?\d\d"
    rf"|{_MONTH_NAME}[-/. ]+{_ORDINAL}[-/, ]+({_ANY_CLOCK} )?(19|20)?\d\d"
    rf"|{_YEAR}[-/. ]{_MONTH_NAME}[-/. ]{_DAY_NUMBER}"
    rf")(([-T:,_\pZ]+| at | um ){_ANY_CLOCK}|Z|[-+]\d\d:\d\d)?"
    rf"|({_DATE_OR_CODE}|\d\d?/\d\d?/\d\d|{_YEAR}\d{{4}})[T, ]+{_ANY_CLOCK}"
)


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
    (Form.SPACED_OFFSET, _SPACED_OFFSET),
    (Form.YEAR_FIRST_TWELVE_HOUR, _DAY + _TIME),
    (Form.DAY_FIRST, rf"(\d\d?\.\d\d?\.|{_OVER_TWELVE}[-/]\d\d?[-/])\d{{4}}{_TIME}"),
    (Form.MONTH_FIRST, rf"\d\d?[-/]{_OVER_TWELVE}[-/]\d{{4}}{_TIME}"),
    (Form.DAY_OR_MONTH_FIRST, rf"\d\d?[-/]\d\d?[-/]\d{{4}}{_TIME}"),
    (Form.SHORT_YEAR, rf"(\d\d?/\d\d?/|\d\d\.\d\d\.|\d\d?-{_MONTH}-)\d\d{_TIME}"),
    (Form.MONTH_NAME, rf"(\d\d?[- ]{_MONTH}[- ]|{_MONTH} \d\d?, )\d{{4}}{_TIME}"),
    (Form.CURRENCY, _CURRENCY_AMOUNT),
    (Form.BOOLEAN, "(?i:true|false)"),
    (Form.TIME_OR_RATIO, r"\d:\d\d"),
    (Form.PADDED_TIME, r"\d\d:\d\d(:\d\d(\.\d+)?)?"),
    (Form.TIME_OF_DAY, f"{_CLOCK}({_MERIDIEM})?"),
    (Form.OTHER_DATE, _OTHER_DATE),
    (Form.DATE_OR_CODE, _DATE_OR_CODE),
    (Form.OTHER_NUMBER, _OTHER_NUMBER),
    (Form.NULL_MARKER, r"(?i:#?n[/.]?a\.?|nan|nat|none|nil|[(<]?null[)>]?|\\N|[.?]|\p{Pd}+)"),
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


def classify_text(value: str, options: CsvOptions) -> str:
    """Return SQL for the `Form` of `value`."""
    cases = [
        f"WHEN regexp_full_match({value}, {quote_literal(pattern)}) THEN {form.value}"
        for form, pattern in _PATTERNS
    ]
    # One pattern spares ordinary text the tests of all others.
    any_form = quote_literal("|".join(pattern for _, pattern in _PATTERNS))
    cases.insert(1, f"WHEN NOT regexp_full_match({value}, {any_form}) THEN {Form.TEXT.value}")
    if options.date_format is not None:
        year = parse_year(value, options.date_format)
        # `%Y` also accepts one or two digits, which would be a year of the first century.
        cases.insert(0, f"WHEN {year} >= 1000 THEN {Form.DATE_FORMAT:d}")
    return f"CASE WHEN {value} IS NULL THEN NULL {' '.join(cases)} END"


def parse_year(value: str, date_format: str) -> str:
    """Return SQL for the year of `value`, or NULL unless it fits `date_format`."""
    # A fraction that is too long is reported by the conversion.
    truncated = rf"regexp_replace({value}, '(:\d\d[.,]\d{{6}})\d+', '\1')"
    return f"year({_parse_formats(_require_all_digits(truncated, date_format), [date_format])})"


def extract_currency(value: str) -> str:
    """Return SQL for the currency of `value`, or NULL unless it has `Form.CURRENCY`."""
    return (
        f"CASE WHEN regexp_full_match({value}, {quote_literal(_CURRENCY_AMOUNT)}) "
        f"THEN regexp_extract({value}, '{_CURRENCY}') END"
    )


def remove_currency(column: str, currency: str) -> str:
    """Return SQL for `column` without `currency`. Other values stay as they are."""
    pattern = quote_literal(rf"\pZ*\Q{currency}\E\pZ*")
    return (
        f"CASE WHEN {extract_currency(f'trim({column})')} = {quote_literal(currency)} "
        f"THEN regexp_replace({column}, {pattern}, '') ELSE {column} END"
    )


def parse_time(value: str) -> str:
    """Return SQL for the time of day in `value`, or NULL."""
    formats = [item.strip() for item in _TIME_FORMATS if "%p" in item]
    return (
        f"CASE WHEN regexp_full_match({value}, '{_CLOCK}') THEN TRY_CAST({value} AS TIME) "
        f"ELSE try_strptime({_normalize_time(value)}, {formats})::TIME END"
    )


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
        parsed = _parse_formats(_normalize_time(slashed), [order])
        parsers.append(f"CASE WHEN year({parsed}) >= 1000 THEN {parsed} END")
    if Form.MONTH_NAME in forms:
        formats = ["%d-%b-%Y", "%d %b %Y", "%d %B %Y", "%b %d, %Y", "%B %d, %Y"]
        parsers.append(_parse_formats(_normalize_time(value), formats))
    if Form.YEAR_FIRST_TWELVE_HOUR in forms:
        parsers.append(_parse_formats(_normalize_time(value), ["%Y-%m-%d", "%Y/%m/%d"]))
    if Form.SPACED_OFFSET in forms:
        parsers.append(
            f"CASE WHEN regexp_full_match({value}, '{_SPACED_OFFSET}') "
            rf"THEN regexp_replace({value}, ' ([-+])', '\1') END"
        )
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

    value = _require_all_digits(value, date_format)
    if "%z" in date_format:
        value = f"CASE WHEN NOT regexp_matches({value}, '{_INVALID_OFFSET}') THEN {value} END"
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


def _require_all_digits(value: str, date_format: str) -> str:
    """In a `date_format` without separators, a missing digit would shift the other fields."""
    if match := re.match("(%[Yymd]){3}", date_format):
        digit_count = 6 + 2 * match[0].count("Y")
        return rf"CASE WHEN regexp_matches({value}, '^\d{{{digit_count}}}') THEN {value} END"
    return value


def _normalize_time(value: str) -> str:
    """Return SQL for `value` with its time of day in one of `_TIME_FORMATS`."""
    value = rf"regexp_replace({value}, ',( \d\d?:)', '\1')"
    return _trim_fraction(rf"regexp_replace({value}, '\pZ?([AaPp][Mm])$', ' \1')")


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
