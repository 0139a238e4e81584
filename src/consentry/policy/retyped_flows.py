"""Compares the flows of one statement under two sets of parameter types.

A value has the narrowest type that holds it, so the casts in a plan depend on a run's values.
"""

import re
from collections.abc import Collection

from msgspec.structs import replace

from consentry.ir.expressions import NULL_TYPE
from consentry.ir.plan import Column
from consentry.wire.contract import Contract
from consentry.wire.flows import Flows

# A literal, a quoted name, the start of a cast, its `AS`, a parameter or word, or a character
_TOKEN = re.compile(r"""'(?:[^']|'')*'|"(?:[^"]|"")*"|\bCAST\(| AS |\$?\w+|.""", re.DOTALL)
_TYPE_FAMILIES = (re.compile(r"INTEGER|BIGINT|DOUBLE|DECIMAL"), re.compile(r"DATE|TIMESTAMP"))
_INTEGER_TYPE = re.compile(r"INTEGER|BIGINT|HUGEINT")
# The binder's casts to these keep each number and time. At 38 digits, it may reduce the scale.
_EXACT_TYPE = re.compile(
    rf"{_INTEGER_TYPE.pattern}|DECIMAL\((?!38)\d+,\d+\)|TIMESTAMP(?: WITH TIME ZONE)?"
)
_CONVERTIBLE_LITERAL = re.compile(r"'[\s+.-]*\d[^']*'(?! AS INTERVAL)")


def has_retyped_flows(parent: Contract, child: Contract) -> bool:
    """P1: return whether the flows of `child` differ from the parent's only by its values' types.

    A retyped parameter may have any cast. Any other operand may have another only if that keeps
    its value: a cast to DOUBLE rounds a fixed bound, and a text column that is cast to a number
    matches more rows than the value names. A result's type may differ only in an integer's width,
    since the flows omit the casts of some terms, such as `card IN ($p, 4000000000000000001)`.
    """
    parent_types = dict(parent.computation.parameter_types)
    changes = {
        name: (parent_types.get(name, ""), type_name)
        for name, type_name in child.computation.parameter_types
        if type_name != parent_types.get(name)
    }
    if any(
        ("DOUBLE" in old) != ("DOUBLE" in new) and new != NULL_TYPE for old, new in changes.values()
    ):
        return False  # A float also rounds the operands of terms whose casts the flows omit.
    # A plan has NULL in place of such a parameter. Approved flows must show the parameter itself.
    null_names = {f"${name.lower()}" for name, types in changes.items() if types[1] == NULL_TYPE}
    keeps_families = all(
        types[1] == NULL_TYPE or any(all(map(family.match, types)) for family in _TYPE_FAMILIES)
        for types in changes.values()
    )
    retyped_names = {"null", *(f"${name.lower()}" for name in changes)}
    text_names = {f"${name.lower()}" for name, item in parent_types.items() if "VARCHAR" in item}
    approved, actual = (
        _erase_types(
            item.flows, null_names, retyped_names, text_names, erases_column_casts=keeps_families
        )
        for item in (parent, child)
    )
    return bool(changes) and approved == actual


def _erase_types(
    flows: Flows,
    null_names: Collection[str],
    retyped_names: Collection[str],
    text_names: Collection[str],
    *,
    erases_column_casts: bool,
) -> Flows:
    def erase_casts(sql: str) -> str:
        tokens = _TOKEN.findall(sql)
        # Text takes the other operand's type: '2.495' is 2.50 or 2.495, by the scale of a cast.
        has_text = _CONVERTIBLE_LITERAL.search(sql) or any(t.lower() in text_names for t in tokens)
        exact_type = _INTEGER_TYPE if has_text else _EXACT_TYPE
        groups: list[list[str]] = [[]]  # The tokens in each open parenthesis
        for token in tokens:
            if token in ("(", "CAST("):
                groups.append([token])
            elif token == ")" and len(groups) > 1:
                group = groups.pop()
                operand = group[1 : group.index(" AS ")] if " AS " in group else []
                is_parameter = len(operand) == 1 and operand[0].lower() in retyped_names
                target_type = "".join(group[len(operand) + 2 :]).rstrip("[]")
                is_exact = erases_column_casts and exact_type.fullmatch(target_type)
                if group[0] == "CAST(" and operand and (is_parameter or is_exact):
                    groups[-1].append("".join(operand))
                else:
                    groups[-1].append("".join([*group, token]))
            else:
                groups[-1].append("NULL" if token.lower() in null_names else token)
        return "".join(token for group in groups for token in group)

    fragments = (
        replace(
            item,
            row_filter=item.row_filter and erase_casts(item.row_filter),
            aggregates=tuple(map(erase_casts, item.aggregates)),
            group_by=tuple(map(erase_casts, item.group_by)),
        )
        for item in flows.fragments
    )
    queries = (
        replace(item, columns=tuple(map(_erase_integer_width, item.columns)))
        for item in flows.queries
    )
    return replace(flows, fragments=tuple(fragments), queries=tuple(queries))


def _erase_integer_width(column: Column) -> Column:
    return replace(column, type=re.sub(rf"\b(?:{_INTEGER_TYPE.pattern})\b", "INTEGER", column.type))
