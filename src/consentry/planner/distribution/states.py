"""Partial aggregates from DuckDB's `EXPORT_STATE`, which need no formula per function.

A state travels as a value of its plain type. A signature is used only if merged states give the
value of the direct call on a sample.
"""

import math
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

from msgspec import structs

from consentry.dialect.bound_expressions import convert_type
from consentry.dialect.database import SqlError, bind_query, fetch_value
from consentry.dialect.expression_sql import format_expression
from consentry.ir.expressions import (
    INTEGER_TYPES,
    UNKNOWN_TYPE_PREFIX,
    CallClause,
    Expression,
    UnsupportedError,
    create_list_clause,
    iter_subexpressions,
    renumber_columns,
)

# Their states have a bounded size. Those of `list` or `median` would hold every value.
_AGGREGATES = frozenset(
    """approx_count_distinct approx_quantile arbitrary arg_max arg_max_null
    arg_min arg_min_null argmax argmin avg corr count_if countif covar_pop
    covar_samp favg first fsum kahan_sum kurtosis kurtosis_pop last max max_by mean min min_by
    product regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy
    regr_syy sem skewness stddev stddev_pop stddev_samp sum sumkahan var_pop var_samp
    variance""".split()  # noqa: SIM905
)
# Of the integer `{}`, between 1 and 9
_SAMPLE_VALUES = {
    **dict.fromkeys((*INTEGER_TYPES, "FLOAT", "DOUBLE"), "{}"),
    "BOOLEAN": "{} > 3",
    "DECIMAL": "{} / 10",
    "VARCHAR": "repeat('ab', 2 * {})",
    "UUID": "md5(CAST({} AS VARCHAR))",
    **dict.fromkeys(
        ("DATE", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE"), "DATE '2000-01-01' + {} * 3"
    ),
}
# Groups: two parts with values and NULLs, a part of NULLs alone, and a part without a state
_SAMPLE_SQL = (
    "(VALUES (0, 4, 2), (0, 9, NULL), (0, NULL, 9), (0, 2, 7), (1, NULL, NULL), (2, 7, 1), "
    "(2, 1, 5), (2, 5, 3)) v(part, v0, v1)"
)


@dataclass(frozen=True)
class StateForm:
    type: str
    export_template: str  # Of the call
    combine_template: str  # These two aggregate a column of states
    merge_template: str


def find_state_form(call: Expression) -> StateForm | None:
    """`call` has no DISTINCT or ORDER BY, and each of its arguments is a column or a constant."""
    if call.name not in _AGGREGATES:
        return None
    no_clause = create_list_clause("", ())
    bare = structs.replace(call, children=(call.children[CallClause.ARGUMENTS], *[no_clause] * 2))
    indexes: dict[int, int] = {}
    return _derive_form(renumber_columns(bare, lambda i: indexes.setdefault(i, len(indexes))))


@lru_cache(maxsize=1024)
def _derive_form(call: Expression) -> StateForm | None:
    types = {item.index: item.type for item in iter_subexpressions(call) if item.kind == "column"}
    samples = {index: _SAMPLE_VALUES.get(name.partition("(")[0]) for index, name in types.items()}
    if not 1 <= len(types) <= 2 or any(name.endswith("]") for name in types.values()):
        return None
    columns = [
        f"CAST({sample.format(f'v{index}')} AS {types[index]}) AS c{index}"
        for index, sample in samples.items()
        if sample is not None
    ]
    try:  # A type without a sample, or a parameter among the arguments, fails here
        empty_state = format_expression(call, lambda index: f"CAST(NULL AS {types[index]})")
        form = _create_form(f"{empty_state} EXPORT_STATE")
        sql, source = format_expression(call, "c{}".format), ", ".join(["part", *columns])
        is_correct = all(
            _merges_correctly(form, sql, f"(SELECT {source} FROM {_SAMPLE_SQL} WHERE {condition})")
            for condition in ("true", "part = 1", "false")
        )
    except (SqlError, UnsupportedError):
        return None
    return form if is_correct and UNKNOWN_TYPE_PREFIX not in form.type else None


def _create_form(state_sql: str) -> StateForm:
    node = bind_query(f"SELECT {state_sql}")["expressions"][0]["return_type"]
    info = node["type_info"] | {"alias": ""}
    is_scalar = info["type"] == "GENERIC_TYPE_INFO"
    type_name = convert_type(node | {"type_info": None if is_scalar else info})
    combined = f"combine_aggr(cast_to_type({{}}, (SELECT {state_sql})))"
    return StateForm(
        type_name,
        f"CAST({{}} EXPORT_STATE AS {type_name})",
        f"CAST({combined} AS {type_name})",
        f"finalize({combined})",
    )


def _merges_correctly(form: StateForm, call_sql: str, source: str) -> bool:
    states = (
        f"SELECT part, {form.export_template.replace('{}', call_sql)} AS state FROM {source} "
        "GROUP BY part UNION ALL SELECT 3, NULL ORDER BY part"
    )
    combined = f"SELECT {form.combine_template.replace('{}', 'state')} AS state FROM ({states})"
    actual, expected = (
        fetch_value(
            "SELECT [CAST(value AS VARCHAR), typeof(value)] "
            f"FROM (SELECT {form.merge_template.replace('{}', 'state')} AS value FROM ({combined}))"
        ),
        fetch_value(f"SELECT [CAST({call_sql} AS VARCHAR), typeof({call_sql})] FROM {source}"),
    )
    return bool(actual == expected) or _are_close(actual, expected)


def _are_close(actual: list[Any], expected: list[Any]) -> bool:
    """Each argument is the text of a value, and its type."""
    return (
        actual[1] == expected[1] == "DOUBLE"
        and None not in (actual[0], expected[0])
        and math.isclose(float(actual[0]), float(expected[0]), abs_tol=1e-12)
    )
