"""Unites the types that several owners have for one column, without changing any value."""

import re
from collections.abc import Iterable

from consentry.contracts.table_rules import UNDETERMINED_TYPE
from consentry.ir.plan import Plan
from consentry.wire.flows import Flows

_PRECISION_MAX = 38
_DECIMAL_PATTERN = re.compile(r"DECIMAL\((\d+),(\d+)\)")
_INTEGER_RANGES = {  # Narrowest first
    sign + name: range(2**bit_count)
    if sign
    else range(-(2 ** (bit_count - 1)), 2 ** (bit_count - 1))
    for name, bit_count in (("TINYINT", 8), ("SMALLINT", 16), ("INTEGER", 32), ("BIGINT", 64))
    for sign in ("", "U")
}
_DOUBLE_SUBTYPES = {"FLOAT", "DOUBLE", *_INTEGER_RANGES} - {"BIGINT", "UBIGINT"}


def unite_types(type_names: Iterable[str]) -> str | None:
    """Return the narrowest type that has every value of each of `type_names`, or None.

    A date, a local time and an instant are different things, so no two of them are united.
    """
    names = set(type_names) - {UNDETERMINED_TYPE}
    if len(names) <= 1:
        return next(iter(names), UNDETERMINED_TYPE)
    if names <= _INTEGER_RANGES.keys():
        low = min(_INTEGER_RANGES[name][0] for name in names)
        high = max(_INTEGER_RANGES[name][-1] for name in names)
        for name, values in _INTEGER_RANGES.items():
            if low in values and high in values:
                return name
    if names <= _DOUBLE_SUBTYPES:
        return "DOUBLE"
    whole_length = scale = 0
    for name in names:
        if match := _DECIMAL_PATTERN.fullmatch(name):
            whole_length = max(whole_length, int(match[1]) - int(match[2]))
            scale = max(scale, int(match[2]))
        elif name in _INTEGER_RANGES:
            whole_length = max(whole_length, len(str(_INTEGER_RANGES[name][-1])))
        else:
            return None
    precision = whole_length + scale
    return f"DECIMAL({precision},{scale})" if precision <= _PRECISION_MAX else None


def is_widening(source_type: str, target_type: str) -> bool:
    """Return whether `target_type` has every value of `source_type`."""
    return unite_types((source_type, target_type)) == target_type


def list_read_columns(plan: Plan | Flows, owner: str | None, table: str) -> set[str]:
    """Return, in lower case, the columns of one `TableSchema` whose types matter to `plan`."""
    key = (owner, table)
    names = [usage.column for usage in plan.column_usage if (usage.owner, usage.table) == key]
    for fragment in plan.fragments:
        if (fragment.owner, fragment.table) == key:
            names += fragment.source_columns
    return {name.lower() for name in names}
