"""Bounds how statements may use a parameter, from their tokens. The node does not import DuckDB.

Only the listed forms show which operation receives a parameter. From any other position, such as a
column of a CTE, it may reach every operation of its statement.
"""

import re
from collections.abc import Iterable, Iterator

from consentry.ir.plan import RESULT_QUERY, PlanRequest
from consentry.model.sql import normalize_tokens

_OPERATOR = r"(?:[-+*/%<>=!]+|(?:not )?i?like|between|is (?:not )?distinct from)"
_COLUMN = r"\w+(?: \. \w+)?"
_OPERAND = rf"(?:{_COLUMN}|''|\$\w+|(?:lower|upper|trim) \( {_COLUMN} \))"
_TYPE = r"\w+(?: precision)?(?: \( \d+(?: , \d+)? \))?(?: \[ \])*"
# In these patterns, `{0}` is the parameter.
_SCALAR_USES = (
    rf" (?:{_OPERATOR}|between \S+ and) {{0}}(?: :: double)?(?! (?:\[|\.|::))",
    rf"(?<! in) {{0}}(?= (?:{_OPERATOR}|is) )",
    rf" in \( (?:{_OPERAND} , )*{{0}}(?= [,)])",
    r" (?:lower|upper|date_trunc) \( {0}(?= [,)])",
    r" case {0}(?= when )",
    r" when {0}(?= then )",
    r" i?like '' \| \| {0}(?! (?:\[|\.|::))",
    rf" regexp_(?:matches|full_match) \( {_OPERAND} , {{0}} \)",
    r" (?:limit|offset) {0}(?! (?:\[|\.|::))",
    rf" (?:contains|starts_with|ends_with|strftime|quantile\w*) \( {_OPERAND} , {{0}} \)",
)
_LIST_USES = (
    r" in {0}(?! ::)",
    r" (?:any|all|unnest|contains) \( {0}(?= [,)])",
    r" (?:array|list)_(?:contains|has|has_any|position) \( {0}(?= [,)])",
    rf" (?:array|list)_has_any \( (?:{_COLUMN}|\[(?: (?:{_COLUMN}|''|,))+ \]) , {{0}} \)",
)
_SEARCH_USES = (
    r"(?<! not) in (?:{0}(?! (?:\[|\.|::))|\( select unnest \( {0} \) \))",
    r" (?:= any|(?:array_|list_)?contains) \( {0}(?= [,)])",
)
_SEARCH_OPERAND = r"(?: (?!(?:not|is|in) )(?:\$?\w+|''|\"[^\"]*\"|::|[-+*/%|.]+))+"
# `@` marks parentheses in which each search is a term of AND and OR.
_SEARCH_TERM = rf"{_SEARCH_OPERAND} in {{0}}| {{0}} in{_SEARCH_OPERAND}| @ {{0}}"
_INNERMOST_GROUP = re.compile(r" ([(\[{]|case)((?: (?!(?:[(\[{]|case) )\S+)*?) (?:[)\]}]|end)(?= )")
_WHERE_CLAUSE = re.compile(
    r" where(?= )(.*?)(?= (?:group|having|window|qualify|order|limit|offset|union|intersect|;) | $)"
)
_LENGTH_USE = r" (?:len|length|array_length) \( {0} \)"
# These pass the value on, so the position of the whole expression decides what receives it.
_WRAPPERS = (
    rf"{{0}} :: {_TYPE}(?= )",
    rf"(?:try_)?cast \( {{0}} as {_TYPE} \)",
    r"trim \( {0} \)",
    rf"(?:coalesce|ifnull) \( {{0}} , {_OPERAND} \)",
)
_TEXT_TYPE = r"(?:n?varchar|text|string|(?:bp)?char|character|json) (?!\[)"
_CAST_USE = rf" {{0}}(?= :: (?!{_TEXT_TYPE}))| (?:try_)?cast \( {{0}}(?= as (?!{_TEXT_TYPE}))"
# DuckDB defines these for both text and lists. A literal or another parameter is no alias.
_LIST_OPERATION = (
    r" (?:in(?! \()|(?:contains|len|(?:char_|character_)?length"
    r"|(?:array|list)_(?:extract|element|slice)) \()(?= {0}| [^$'\[])"
    r"|(?<! in)(?<=[\w)\]\"]) \[ (?!\])"
)
_TEXT_CONVERSION = re.compile(
    rf" (?:::|as) {_TEXT_TYPE}| (?:format|printf|concat_ws) \("
    r"| try_cast \( (?!\S+ as \w+ \[)"  # To a scalar type, it turns a list into NULL
)
_EXACT_CAST = re.compile(
    r" (?:::|as) (?:u?(?:tiny|small|big|huge|var)?int(?:eger|egral|\d*)|long|short|signed|oid"
    r"|bignum|(dec|decimal|numeric)(?: \( (\d+)(?: , (\d\d?))? \))?)(?= )"
)
_DEFAULT_DECIMAL_SCALE = 3  # DuckDB's
# In these uses, the type of the result does not depend on that of the parameter.
_OPERAND_TERMINATOR = (
    r"(?= (?:$|(?:[,;)]|and|or|then|when|else|end|as|from|where|join|inner|left|group|having"
    r"|qualify|order|limit|union|except|intersect|right|full|cross|natural|semi|anti|asof"
    r"|positional|window|offset|asc|desc|nulls|\w+ (?:,|from)) ))"  # The last form is an alias.
)
_COMPARED_USES = (
    rf"(?<=[\w)\]\"']) (?:[<>]=?|==?|<>|!=|in) (?:{{0}}|\( {{0}} \)){_OPERAND_TERMINATOR}",
    r" (?:where|having|on|and|or|not|when|\() {0}"
    r"(?= (?:[<>]=?|==?|<>|!=|is(?: not)? null|(?:not )?between) )",
    rf" (?:any|in \( select unnest) \( {{0}} \)(?= \)|{_OPERAND_TERMINATOR})",
    _CAST_USE,
)
_BOUND = r"(?:\$\w+|\d{1,15}|\d{1,11} \. \d{1,4}|'')"  # A float keeps 15 digits.
_BETWEEN = re.compile(rf" between ({_BOUND}) and ({_BOUND}){_OPERAND_TERMINATOR}")
_TYPE_FUNCTION = re.compile(
    r" (?:cast_to_type|replace_type|\w*typeof|get_type|can_cast_implicitly) \("
)
_RETYPED_USE = r"(?<= cast_to_type \() {0}(?= , )"  # The result has the second argument's type.
_FACTOR_USE = r" \* {0}| {0}(?= \* )"
_LABEL_USE = r"(?:(?<=^ select)|(?<= ,)) {0}(?= as (\w+) (?:,|from) )"
# A set operation converts the other branch, and a quoted name may hide a parenthesis or an alias.
_LABEL_HAZARD = re.compile(r' (?:union|except|intersect) |"')
_INTEGER_DIVISION = re.compile(r" (?:/ /|\"//\"|divide \() ")


def is_used_as_list(computation: PlanRequest, name: str) -> bool:
    """Return whether the SQL may search or index `$name`, which for text selects a substring."""
    pattern = _LIST_OPERATION.format(_format_parameter(name))
    texts = _iter_remaining_texts(computation, name, *_SCALAR_USES, _CAST_USE)
    return any(re.search(pattern, text) for text in texts)


def is_converted_to_text(computation: PlanRequest, name: str) -> bool:
    """Return whether the SQL may convert `$name` to a scalar, which for a list is no item."""
    texts = _iter_remaining_texts(computation, name, *_SCALAR_USES, *_LIST_USES, _LENGTH_USE)
    return any(map(_TEXT_CONVERSION.search, texts))


def is_only_compared(computation: PlanRequest, name: str) -> bool:
    """Return whether each use of `$name` is a whole operand of a comparison or a non-text cast."""
    return not _list_uncompared_texts(computation, name)


def is_only_compared_or_multiplied(computation: PlanRequest, name: str) -> bool:
    """Like `is_only_compared`, but `$name` may also be a whole factor or a result's label."""
    return not _list_uncompared_texts(computation, name, _FACTOR_USE, allows_labels=True)


def may_copy_type(computation: PlanRequest, name: str) -> bool:
    """Return whether a function such as `cast_to_type` may receive the type of `$name`."""
    texts = _list_uncompared_texts(computation, name, _RETYPED_USE)
    return any(map(_TYPE_FUNCTION.search, texts))


def may_divide_integers(computation: PlanRequest, name: str) -> bool:
    """Return whether the type of `$name` may decide if `//` keeps the fraction."""
    return any(map(_INTEGER_DIVISION.search, _list_uncompared_texts(computation, name)))


def _list_uncompared_texts(
    computation: PlanRequest, name: str, *safe_uses: str, allows_labels: bool = False
) -> list[str]:
    parameter = _format_parameter(name)
    use = re.compile("|".join(_COMPARED_USES + safe_uses).format(parameter))
    texts = [
        _erase_labels(text, parameter) if allows_labels and query_name == RESULT_QUERY else text
        for query_name, sql in computation.queries
        for text in [normalize_tokens(sql)]
    ]
    kinds = {sql_type.partition("(")[0] for _, sql_type in computation.parameter_types}
    types = {f"${key.lower()}": sql_type for key, sql_type in computation.parameter_types}

    def split_between(match: re.Match[str]) -> str:
        bound_types = {"VARCHAR" if bound == "''" else types.get(bound) for bound in match.groups()}
        is_rounded = bound_types == {"DOUBLE", "VARCHAR"}  # The text may have over 15 digits.
        return match[0] if is_rounded else f" >= {match[1]} and '' <= {match[2]}"

    # One float bound makes BETWEEN round its other bound too.
    if "DOUBLE" not in kinds or kinds.isdisjoint({"BIGINT", "DECIMAL"}):
        texts = [_BETWEEN.sub(split_between, text) for text in texts]
    return [text for text in texts if re.search(parameter, use.sub(" ''", text))]


def _erase_labels(text: str, parameter: str) -> str:
    """Erase `parameter` where it is a whole output of the outermost SELECT that nothing reads."""

    def erase_label(match: re.Match[str]) -> str:
        prefix = text[: match.start()]
        is_outermost = prefix.count("(") == prefix.count(")")
        return " ''" if is_outermost and text.split().count(match[1]) == 1 else match[0]

    if not text.startswith(" select ") or _LABEL_HAZARD.search(text):
        return text
    return re.sub(_LABEL_USE.format(parameter), erase_label, text)


def is_only_searched(computation: PlanRequest, name: str) -> bool:
    """Return whether the SQL only searches `$name`, so that an empty list matches nothing."""
    texts = _iter_remaining_texts(computation, name, *_SEARCH_USES)
    wrapper = "|".join(_WRAPPERS).format(_format_parameter(name))
    return all(re.fullmatch(f" (?:{wrapper}) ", text) for text in texts) and not any(
        _may_negate_search(sql, name) for _, sql in computation.queries
    )


def _may_negate_search(sql: str, name: str) -> bool:
    """Return False if only AND and OR lie between each search of `$name` and the outermost WHERE.

    From any other position, such as a subquery or a CASE, a false search may add rows.
    """
    parameter, token = _format_parameter(name), f"${name.lower()}"
    wrapper = re.compile(f" (?:{'|'.join(_WRAPPERS)})".format(parameter))
    search_term = re.compile(f"(?:{_SEARCH_TERM.format(parameter)}) ")

    def has_only_search_terms(condition: str) -> bool:
        terms = (term for term in re.split(r" (?:and|or)(?= )", condition) if token in term.split())
        return all(search_term.fullmatch(f"{term} ") for term in terms)

    def reduce_group(group: re.Match[str]) -> str:
        if token not in (tokens := group[2].split()):
            return " ''"
        is_condition = group[1] == "(" and {"select", "from"}.isdisjoint(tokens)
        return f" {'@' if is_condition and has_only_search_terms(group[2]) else 'not'} {token}"

    text = normalize_tokens(sql)
    while wrapper.search(text):
        text = wrapper.sub(f" {token}", text)
    search = rf" (?:= any \( {parameter} \)|in \( select unnest \( {parameter} \) \))"
    text = re.sub(search, f" in {token}", text)
    text = re.sub(rf" (?:array_|list_)?contains \( {parameter} ,", f" ( {token} in", text)
    while _INNERMOST_GROUP.search(text):
        text = _INNERMOST_GROUP.sub(reduce_group, text)
    if {"except", "(", ")", "case", "end"}.isdisjoint(text.split()):
        text = _WHERE_CLAUSE.sub(lambda m: "" if has_only_search_terms(m[1]) else m[0], text)
    return token in text.split()


def list_cast_scales(computation: PlanRequest, name: str, sql_types: Iterable[str]) -> set[int]:
    """Return the scale of each integer or decimal type to which the SQL may cast `$name`.

    `sql_types` are those to which the binder converts it.
    """
    texts = list(_iter_remaining_texts(computation, name, *_SCALAR_USES, *_LIST_USES))
    if any(" cast_to_type ( " in text for text in texts):
        texts += map(_format_cast, sql_types)
    return {scale for text in texts for scale in _list_scales(text)}


def get_scale(sql_type: str) -> int | None:
    """Return the scale of `sql_type`, if it is an integer or decimal type."""
    return next(iter(_list_scales(_format_cast(sql_type))), None)


def _format_cast(sql_type: str) -> str:
    return normalize_tokens(f"x::{sql_type}")


def _list_scales(text: str) -> list[int]:
    return [
        _DEFAULT_DECIMAL_SCALE if decimal and not width else int(scale or 0)
        for decimal, width, scale in _EXACT_CAST.findall(text)
    ]


def _format_parameter(name: str) -> str:
    return rf"\${re.escape(name.lower())}(?= )"


def _iter_remaining_texts(computation: PlanRequest, name: str, *safe_uses: str) -> Iterator[str]:
    """Yield the tokens of each wrapper and statement that has `$name` outside `safe_uses`."""
    parameter = _format_parameter(name)
    safe_use = re.compile("|".join(safe_uses).format(parameter))
    wrapper = re.compile(f" (?:{'|'.join(_WRAPPERS)})".format(parameter))
    for _, sql in computation.queries:
        text = safe_use.sub(" ''", normalize_tokens(sql))
        while wrappers := wrapper.findall(text):
            yield from (f"{item} " for item in wrappers)
            text = safe_use.sub(" ''", wrapper.sub(f" ${name.lower()}", text))
        if re.search(parameter, text):
            yield text
