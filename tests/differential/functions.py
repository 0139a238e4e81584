"""Finds a valid call of each function in `duckdb_functions()`, by trying arguments."""

import re
from functools import cache
from typing import NamedTuple

import duckdb

from consentry.model.sql import quote_identifier


class Call(NamedTuple):
    name: str
    arguments: str  # A template with a field for each of `argument_families`
    argument_families: tuple[str, ...]
    family: str | None  # None if the generator has no family for the type of the result
    is_aggregate: bool


_SAMPLES = {
    "integer": "i",
    "decimal": "(i * 0.75)::DECIMAL(12,2)",
    "float": "i / 4",
    "text": "('k' || i)",
    "boolean": "(i > 1)",
    "date": "(DATE '1970-01-01' + i)",
    "timestamp": "(TIMESTAMP '1970-01-01' + to_hours(i))",
    "interval": "to_days(i)",
    "list": "[i, 2]",
}
# By parameter type: the family of the operand, and a template that converts it.
# Integers stay small, since many functions take a length or a repetition count.
_ARGUMENTS = {
    "VARCHAR": ("text", "{}"),
    "BOOLEAN": ("boolean", "{}"),
    "BIGINT": ("integer", "({} % 9)::BIGINT"),
    "INTEGER": ("integer", "({} % 9)::INTEGER"),
    "HUGEINT": ("integer", "({} % 9)::HUGEINT"),
    "UTINYINT": ("integer", "abs({} % 9)::UTINYINT"),
    "UBIGINT": ("integer", "abs({} % 9)::UBIGINT"),
    "DOUBLE": ("float", "{}"),
    "DECIMAL": ("decimal", "{}"),
    "DATE": ("date", "{}"),
    "TIMESTAMP": ("timestamp", "{}"),
    "TIMESTAMP WITH TIME ZONE": ("timestamp", "{}::TIMESTAMPTZ"),
    "TIME": ("timestamp", "{}::TIME"),
    "INTERVAL": ("interval", "{}"),
    "BLOB": ("text", "encode({})"),
    "BIT": ("integer", "({} % 9)::TINYINT::BIT"),
    "JSON": ("list", "to_json({})"),
    "VARIANT": ("integer", "{}::VARIANT"),
    "VARCHAR[]": ("text", "[{}, 'k1']"),
    "DOUBLE[]": ("float", "[coalesce({}, 0), 0.5]::DOUBLE[]"),
    "DOUBLE[ANY]": ("float", "[{}, 0.5, 1]::DOUBLE[3]"),
    "BOOLEAN[]": ("boolean", "[{}, true]"),
    "T[][]": ("list", "[{}, [1]]"),
    "MAP(K, V)": ("integer", "MAP([1, 2], [{}, 3])"),
    "STRUCT": ("integer", "struct_pack(a := {}, b := 'k')"),
    "TUPLE": ("integer", "row({}, 2)"),
    **dict.fromkeys(("ANY", "T", "K", "V"), ("integer", "({} % 9)")),
    **dict.fromkeys(("ANY[]", "T[]", "K[]", "V[]", "BIGINT[]"), ("list", "{}")),
}
# For arguments that must be constant, or have a syntax of their own
_CONSTANTS = ["2", "0.5", "'month'", "'%Y-%m'", "'$[0]'", "'UTC'", "'max'", "'DESC'", "'k'", "true"]
_MACRO_TYPES = ["ANY", "ANY[]", "VARCHAR", "DATE", "JSON"]
_FAMILY_PATTERNS = {
    "integer": r"U?(TINYINT|SMALLINT|INTEGER|BIGINT)|HUGEINT",
    "decimal": r"DECIMAL\([\d,]+\)",
    "float": "DOUBLE|FLOAT",
    "text": "VARCHAR",
    "boolean": "BOOLEAN",
    "date": "DATE",
    "timestamp": "TIMESTAMP( WITH TIME ZONE)?",
    "interval": "INTERVAL",
    "list": r"(INTEGER|BIGINT)\[\]",
}
# Values that depend on the session, the physical plan or the order of the rows, and internals
_EXCLUDED_NAMES = re.compile(
    r"__.*|pg_.*|current_.*|get_current.*|has_.*|icu_collate_.*|json_(de)?serialize.*|.*_description"
    r"|now|today|ago|age|transaction_timestamp|version|vector_type|getvariable|in_search_path|user"
    r"|session_user|txid_current|inet_.*|format_type|get_block_size|alias|stats|can_cast_implicitly"
    r"|reservoir_quantile|approx_(quantile|top_k)|sum_no_overflow|json_group_.*|variant_group_object"
    r"|(list|array)_(distinct|intersect|mode|approx_count_distinct)|sleep_ms|error|lttb"
)
# With one more argument, these take its value from an arbitrary row.
_TOP_N_NAME = re.compile(r"(arg_?)?(min|max)(_by|_null|_nulls_last)?")
_OVERLOAD_COUNT_MAX = 4
_FUNCTIONS_SQL = """
    SELECT DISTINCT function_name, function_type, parameter_types FROM duckdb_functions()
    WHERE function_type IN ('scalar', 'aggregate', 'macro')
        AND stability IS DISTINCT FROM 'VOLATILE'
    ORDER BY 1, hash(parameter_types)
"""


@cache
def list_calls():
    calls = {}
    with duckdb.connect(config={"threads": 1, "disable_database_invalidation": True}) as connection:
        connection.execute("CREATE TABLE samples AS SELECT range::INTEGER AS i FROM range(1, 3)")
        for name, kind, types in connection.execute(_FUNCTIONS_SQL).fetchall():
            overloads = calls.setdefault(name, [])
            if _EXCLUDED_NAMES.fullmatch(name) or len(overloads) == _OVERLOAD_COUNT_MAX:
                continue
            for arguments in _iter_argument_lists(types):
                if _TOP_N_NAME.fullmatch(name) and len(types) > (1 if len(name) == 3 else 2):
                    arguments = [*arguments[:-1], (None, "2")]
                if call := _try_call(connection, name, arguments, kind == "aggregate"):
                    overloads.append(call)
                    break
    return {name: overloads for name, overloads in calls.items() if overloads}


def _iter_argument_lists(types):
    """Yield lists of (family, template) pairs. A constant has no family."""
    if None in types:  # A macro's parameters have no types
        type_lists = [
            [first] + [other] * (len(types) - 1)
            for first in _MACRO_TYPES
            for other in ("ANY", first)
        ]
        yield from ([_ARGUMENTS[name] for name in names] for names in type_lists)
    elif types and all(name in _ARGUMENTS for name in types):
        arguments = [_ARGUMENTS[name] for name in types]
        yield arguments
        for index in reversed(range(len(types) if len(types) > 1 else 0)):
            for constant in _CONSTANTS:
                if constant.startswith("'") == (types[index] == "VARCHAR"):
                    yield [*arguments[:index], (None, constant), *arguments[index + 1 :]]


def _try_call(connection, name, arguments, is_aggregate):
    families = tuple(family for family, _ in arguments if family)
    template = ", ".join(template for _, template in arguments)
    sql = f"{quote_identifier(name)}({template.format(*map(_SAMPLES.get, families))})"
    try:
        rows = connection.execute(
            f"SELECT typeof(x), hash(x) FROM (SELECT {sql} x FROM samples)"
        ).fetchall()
    except duckdb.Error:
        return None
    if (len(rows) == 1) != is_aggregate:  # A macro that aggregates or unnests
        return None
    family = next(
        (f for f, text in _FAMILY_PATTERNS.items() if re.fullmatch(text, rows[0][0])), None
    )
    return Call(name, template, families, family, is_aggregate)
