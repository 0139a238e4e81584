"""SQL that splits the text of a list, struct or map into text items, without changing any."""

from typing import Any

from duckdb.sqltypes import DuckDBPyType

from consentry.client.loading.exact_casts import NESTED_TYPE_IDS, format_digits_test
from consentry.model.sql import quote_identifier, quote_literal

QUOTE_MARKER = "chr(1)"  # Valid JSON cannot contain this character.

_JSON_STRING = r'"(?:[^"\\]|\\.)*"'
_STRING = rf"(?:{_JSON_STRING}|'(?:[^'\\]|\\.)*')"
_QUOTED_ESCAPE_PATTERN = r"""["']([^\\]|\\.)*\\[^\\"'/]"""
_NUMBER_PATTERN = r"\d+(?:\.\d+)?(?:[eE][-+]?\d+)?"
_LONG_NUMBER_PATTERN = r"[\d.]{16}|\d[eE][-+]?\d{3}"  # A DOUBLE keeps any other number.
_UNQUOTED_DEPTH_MAX = 4  # Of the brackets within one item, such as a member that stays JSON text


def get_child_types(sql_type: DuckDBPyType) -> dict[str, DuckDBPyType]:
    children: dict[str, Any] = dict(sql_type.children)
    return {name: child for name, child in children.items() if not isinstance(child, int)}


def format_text_type(sql_type: DuckDBPyType, *, keeps_json: bool = True) -> str:
    """Return `sql_type` with VARCHAR in place of each leaf type, but JSON if `keeps_json`."""
    if sql_type.id not in NESTED_TYPE_IDS:
        return str(sql_type) if sql_type.id == "varchar" and keeps_json else "VARCHAR"
    types = {
        name: format_text_type(child, keeps_json=keeps_json)
        for name, child in get_child_types(sql_type).items()
    }
    if sql_type.id == "struct":
        return f"STRUCT({', '.join(f'{quote_identifier(n)} {t}' for n, t in types.items())})"
    if sql_type.id == "map":
        return f"MAP({types['key']}, {types['value']})"
    return f"{types['child']}[{dict(sql_type.children).get('size', '')}]"


def split_text(text: str, sql_type: DuckDBPyType, *, is_strict: bool) -> str:
    """Return SQL for `text` as `format_text_type(sql_type)`.

    If `is_strict`, the result is NULL where a part of `text` has another structure, or where the
    cast would lose a quote or an escaped character. Otherwise it may be any value for such text.
    """
    text_type = format_text_type(sql_type)

    def cast(value: str) -> str:  # TRY_CAST sets only the failing child to NULL.
        return f"TRY({value}::{text_type})" if is_strict else f"TRY_CAST({value} AS {text_type})"

    def cast_json(value: str) -> str:
        return f"TRY_CAST(TRY_CAST({value} AS JSON) AS {text_type})"

    # Within quotes, that cast drops each backslash. The cast from JSON decodes escapes, but rounds
    # numbers and ignores keys, so both must agree on the text without its escapes.
    plain = rf"regexp_replace({text}, '\\.', '_', 'g')"
    json_cases = " ".join(
        f"WHEN {cast(plain)} = {cast_json(rewrite(plain))} THEN {cast_json(rewrite(text))}"
        for rewrite in (str, _quote_json_numbers)
    )
    # A member that stays JSON text keeps its backslashes, which marked escapes reveal.
    marked = rf"regexp_replace({text}, '\\.', '\\/ESCAPE', 'g')"
    is_kept = rf"NOT regexp_matches(TRY_CAST({marked} AS {text_type})::VARCHAR, '[^\\]/ESCAPE')"
    has_escape = (
        rf"CASE WHEN contains({text}, '\') "
        f"THEN regexp_matches({text}, {quote_literal(_QUOTED_ESCAPE_PATTERN)}) ELSE false END"
    )
    sql = f"CASE WHEN NOT {has_escape} THEN {cast(text)} WHEN {is_kept} THEN {cast(text)} "
    sql += f"{json_cases} END"
    if "JSON[" in text_type:  # That cast parses and prints each item.
        sql = _require_all_digits(text, sql)
    return f"CASE WHEN {_format_quote_test(text, sql_type)} THEN {sql} END" if is_strict else sql


def mark_quoted_items(text: str, sql_type: DuckDBPyType) -> str:
    """Like `split_text`, but each item that had quotes ends with `QUOTE_MARKER`."""
    return f"TRY_CAST({_mark_strings(text)} AS {format_text_type(sql_type, keeps_json=False)})"


def split_json(text: str, sql_type: DuckDBPyType, *, is_strict: bool) -> str:
    """Like `split_text`, for JSON whose objects may be maps. Its cast reads numbers as DOUBLE."""
    text_type = format_text_type(sql_type)

    def cast(value: str) -> str:
        if is_strict:
            return f"TRY({value}::JSON::{text_type})"
        return f"TRY_CAST(TRY_CAST({value} AS JSON) AS {text_type})"

    def keep_quotes(value: str) -> str:
        return f"""regexp_replace({value}::VARCHAR, '[^"]', '', 'g')"""

    # A number in quotes keeps its text, but an item that stays JSON would keep the quotes too.
    plain, quoted = cast(text), cast(_quote_json_numbers(text))
    return (
        f"CASE WHEN {keep_quotes(plain)} = {keep_quotes(quoted)} THEN {quoted} "
        f"ELSE {_require_all_digits(text, plain) if is_strict else plain} END"
    )


def mark_json_strings(text: str, sql_type: DuckDBPyType) -> str:
    """Like `split_json`, but each item that was a string ends with `QUOTE_MARKER`."""
    marked = rf"""replace({_mark_strings(text)}, '"' || {QUOTE_MARKER}, '\u0001"')"""
    text_type = format_text_type(sql_type, keeps_json=False)
    return f"TRY_CAST(TRY_CAST({_quote_json_numbers(marked)} AS JSON) AS {text_type})"


def _require_all_digits(text: str, items: str) -> str:
    """Return SQL for `items`, or NULL if DuckDB's JSON parser has rounded a number of `text`."""

    def count_inexact_numbers(value: str) -> str:
        is_kept = format_digits_test("number", "TRY(('[' || number || ']')::JSON[])[1]")
        numbers = f"regexp_extract_all({value}, '{_NUMBER_PATTERN}')"
        return f"len(list_filter({numbers}, lambda number: NOT {is_kept}))"

    # A number that the parser has printed is exact, so any other one is still in the items.
    is_exact = f"{count_inexact_numbers(text)} <= {count_inexact_numbers('parsed::VARCHAR')}"
    return (
        f"list_transform([{items}], lambda parsed: "
        f"CASE WHEN NOT regexp_matches({text}, '{_LONG_NUMBER_PATTERN}') THEN parsed "
        f"WHEN {is_exact} THEN parsed END)[1]"
    )


def _mark_strings(text: str) -> str:
    marked = rf"regexp_replace({text}, {quote_literal(_STRING)}, '\0' || {QUOTE_MARKER}, 'g')"
    return rf"regexp_replace({marked}, '\x01(\s*:)', '\1', 'g')"  # The name of a field


def _quote_json_numbers(text: str) -> str:
    pattern = rf"({_JSON_STRING})|(-?\d[-+.\deE]*)"
    replacement = rf"'\1' || {QUOTE_MARKER} || '\2' || {QUOTE_MARKER}"
    marked = f"regexp_replace({text}, {quote_literal(pattern)}, {replacement}, 'g')"
    return f"""replace(replace({marked}, repeat({QUOTE_MARKER}, 2), ''), {QUOTE_MARKER}, '"')"""


def _format_quote_test(text: str, sql_type: DuckDBPyType) -> str:
    """Return SQL for whether all quotes enclose whole items. The cast drops any other quote."""
    # With a comma after the last item too, the pattern of an item occurs only once.
    terminated = rf"regexp_replace({text}, '[\]}})]', ',\0', 'g')"
    is_json = rf"""json_valid({text}) AND NOT regexp_matches({text}, '"\s*[\[{{(]')"""
    return (
        f"""CASE WHEN NOT contains({text}, '"') AND NOT contains({text}, '''') THEN true """
        f"WHEN {is_json} THEN true "
        f"ELSE regexp_full_match({terminated}, {quote_literal(_create_pattern(sql_type))}) END"
    )


def _create_pattern(sql_type: DuckDBPyType) -> str:
    if sql_type.id not in NESTED_TYPE_IDS:
        return _create_leaf_pattern()
    children = list(map(_create_pattern, get_child_types(sql_type).values()))
    if sql_type.id == "map":
        container = rf"\{{(?:{children[0]}={children[1]},)*\s*,?\}}"
    elif sql_type.id == "struct":
        value = "|".join(dict.fromkeys(children))
        container = rf"""\{{(?:(?:\s*{_STRING}\s*|[^"':,]*):(?:{value}),)*\s*,?\}}"""
        # A tuple. With nested fields, the pattern would double at each level.
        if value == _create_leaf_pattern():
            container += rf"|\((?:{value},)*\)"
    else:
        container = rf"\[(?:{children[0]},)*\s*,?\]"
    return rf"""\s*(?:{container}|(?i:null)|"[^"']*"|'[^"']*')\s*"""


def _create_leaf_pattern() -> str:
    group = ""
    for _ in range(_UNQUOTED_DEPTH_MAX):  # The cast keeps the quotes within brackets.
        group = (
            rf"""|[\[{{(](?:\s*{_STRING})?(?:[^"'\[{{(\]}})]|[,:=]\s*{_STRING}{group})*[\]}})]"""
        )
    return rf"""(?:\s*{_STRING}\s*|(?:[^"',\[{{(]|,\){group})*)"""
