"""SQL that tests whether a cast keeps a value. DuckDB's casts round and truncate silently."""

import re
from typing import Any

from duckdb.sqltypes import DuckDBPyType

from consentry.client.loading.text_forms import EXACT_PATTERNS
from consentry.model.sql import quote_identifier

INTEGER_TYPE_IDS = frozenset(
    sign + size for sign in ("", "u") for size in ("tinyint", "smallint", "integer", "bigint")
)
FLOAT_TYPE_IDS = frozenset({"float", "double"})
NUMBER_TYPE_IDS = INTEGER_TYPE_IDS | FLOAT_TYPE_IDS | {"decimal"}
LOSSY_TYPE_PATTERN = re.compile("INTERVAL|TIME WITH")  # Parquet stores only some values.
INTERVAL_MILLISECONDS_MAX = 2**32 - 1  # The Parquet writer turns more hours into days.

_EXACT_NUMBER_TYPE_IDS = INTEGER_TYPE_IDS | {"decimal", "hugeint", "uhugeint", "bignum"}
# The cast ignores all that follows a time, and a third digit of its seconds.
_INTERVAL_PATTERN = r"[^:]*(:\d\d?(:\d\d?(\.\d*)?)?\s*)?"
NESTED_TYPE_IDS = frozenset({"list", "array", "map", "struct"})


def cast_exactly(value: str, source_type: str, target_type: str) -> str:
    """Return SQL for `value` as `target_type`, or NULL if that changes the value."""
    cast = _format_cast(value, source_type, target_type)
    if target_type != "VARCHAR" and source_type.count("BLOB") > target_type.count("BLOB"):
        cast = rf"CASE WHEN NOT contains({cast}::VARCHAR, '\x') THEN {cast} END"  # Escaped bytes
    return f"CASE WHEN {_format_cast(cast, target_type, source_type)} = {value} THEN {cast} END"


def format_significant_digits(number: str) -> str:
    """Return SQL for the digits of `number` without an exponent, and leading or trailing zeros."""
    return rf"trim(regexp_replace(({number})::VARCHAR, '[eE].*|\D', '', 'g'), '0')"


def format_digits_test(text: str, number: str) -> str:
    """Return SQL for whether `number`, which was parsed from `text`, has all of its digits."""
    return f"({format_significant_digits(text)} = {format_significant_digits(number)})"


def format_text_test(text: str, sql_type: DuckDBPyType, depth: int = 0) -> str:
    """Return SQL that is false if `sql_type` in Parquet stores another value than `text` states."""

    def test_items(items: str, item_type: DuckDBPyType) -> str:
        test = format_text_test(f"item_{depth}", item_type, depth + 1)
        return f"NOT list_contains(list_transform({items}, lambda item_{depth}: {test}), false)"

    children: dict[str, Any] = {}
    if sql_type.id in NESTED_TYPE_IDS:
        children = dict(sql_type.children)
    if sql_type.id in ("list", "array"):
        tests = [test_items(f"TRY_CAST({text} AS VARCHAR[])", children["child"])]
    elif sql_type.id == "map":
        entries = f"TRY_CAST({text} AS MAP(VARCHAR, VARCHAR))"
        tests = [test_items(f"map_{name}s({entries})", child) for name, child in children.items()]
    elif sql_type.id == "struct":
        fields = ", ".join(f"{quote_identifier(name)} VARCHAR" for name in children)
        struct = f"(TRY_CAST({text} AS STRUCT({fields})))"
        tests = [
            format_text_test(f"{struct}.{quote_identifier(name)}", child, depth)
            for name, child in children.items()
        ]
    elif sql_type.id in _EXACT_NUMBER_TYPE_IDS:
        tests = [format_digits_test(text, f"TRY_CAST({text} AS {sql_type})")]
    elif sql_type.id == "interval":  # Parquet stores milliseconds.
        tests = [
            f"regexp_full_match({text}, '{_INTERVAL_PATTERN}')",
            f"microsecond(TRY_CAST({text} AS INTERVAL)) % 1000 = 0",
            _format_milliseconds(f"TRY_CAST({text} AS INTERVAL)")
            + f" <= {INTERVAL_MILLISECONDS_MAX}",
            rf"NOT regexp_matches({text}, '\.\d{{6}}0*[1-9]')",
            _format_fraction_test(text),
        ]
    elif sql_type.id == "time with time zone":  # Parquet stores no offset.
        tests = [
            f"regexp_full_match({text}, '{EXACT_PATTERNS[sql_type.id]}')",
            f"date_part('timezone', TRY_CAST({text} AS TIMETZ)) = 0",
            f"hour(TRY_CAST({text} AS TIMETZ)) < 24",  # It would be stored as hour 0.
        ]
    elif sql_type.id == "union" and LOSSY_TYPE_PATTERN.search(str(sql_type)):
        tests = [f"{text} IS NULL"]  # The text does not identify the member to test.
    elif sql_type.id == "blob":  # In PostgreSQL's form, one `\x` precedes all bytes.
        tests = [rf"NOT regexp_full_match({text}, '\\x([[:xdigit:]]{{2}}){{2,}}')"]
    elif pattern := EXACT_PATTERNS.get(sql_type.id):
        tests = [f"regexp_full_match({text}, '{pattern}')"]
    else:
        return "true"
    return f"(({' AND '.join(tests)}) IS NOT FALSE)"


def _format_fraction_test(text: str) -> str:
    """Return SQL that is false if the cast to INTERVAL rounds a part such as `1.9 years`."""

    def count_microseconds(part: str) -> str:  # As in the cast, a month has 30 days.
        interval = f"TRY_CAST({part} AS INTERVAL)"
        days = f"((year({interval})::HUGEINT * 12 + month({interval})) * 30 + day({interval}))"
        minutes = f"(({days} * 24 + hour({interval})) * 60 + minute({interval}))"
        return f"({minutes} * 60000000 + microsecond({interval}))"

    fraction, unit = r"regexp_extract(part, '\.(\d+)', 1)", "regexp_extract(part, '[A-Za-z]+$')"
    is_exact = (
        f"""TRY({count_microseconds(f"'0.' || {fraction} || {unit}")}"""
        f" * ('1' || repeat('0', strlen({fraction})))::HUGEINT"
        f""" = {count_microseconds(f"'1' || {unit}")} * {fraction}::HUGEINT) IS TRUE"""
    )
    units = rf"regexp_replace({text}, ':[\d.]+', ' ', 'g')"  # Without the seconds of a time
    parts = rf"regexp_extract_all({units}, '\.\d{{0,5}}[1-9]0*\s*[A-Za-z]+')"
    return (
        f"CASE WHEN contains({text}, '.') THEN "
        f"NOT list_contains(list_transform({parts}, lambda part: {is_exact}), false) END"
    )


def _format_milliseconds(interval: str) -> str:
    """Return SQL for the time of `interval`, without its months and days."""
    return f"((hour({interval}) * 60 + minute({interval})) * 60000 + millisecond({interval}))"


def _format_cast(value: str, source_type: str, target_type: str) -> str:
    if (source_type, target_type) == ("BLOB", "VARCHAR"):  # The cast would write escapes.
        return f"TRY(decode({value}))"
    if (source_type, target_type) == ("VARCHAR", "BLOB"):
        return f"encode({value})"
    type_names = source_type + target_type
    if "DECIMAL" not in type_names or not ("DOUBLE" in type_names or "FLOAT" in type_names):
        return f"TRY_CAST({value} AS {target_type})"
    # The direct cast scales in floating point, which changes digits. Text is converted exactly.
    text = f"({value})::VARCHAR"
    if source_type in ("FLOAT", "DOUBLE"):  # The shortest text of a large integer lacks digits.
        text = f"if({value} = trunc({value}), TRY_CAST({value} AS HUGEINT)::VARCHAR, {text})"
    return f"TRY_CAST({text} AS {target_type})"
