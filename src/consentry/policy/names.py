"""Finds the tables, columns and members that a policy names and that do not exist.

A limit on a misspelled name would protect nothing.
"""

import re
from collections.abc import Collection, Iterator, Mapping
from typing import Literal, cast, get_args

from consentry.model.conversion import suggest_name
from consentry.model.errors import InvalidPolicyError
from consentry.policy.document import WILDCARD, Policy
from consentry.policy.literals import check_literals, iter_literals, list_column_suffixes

NameKind = Literal["member", "table", "column"]

_NAME_KINDS = get_args(NameKind)
_LISTED_NAME_COUNT_MAX = 20
_PRECONDITION_TABLE = re.compile(r"input\.tables\.(\w+)")


def list_names(policy: Policy) -> dict[str, NameKind]:
    """Return each name in `policy`. A column is `table.column`, where the table may be `*`."""
    return {name: kind for name, kind in _iter_names(policy) if name != WILDCARD}


def check_names(
    policy: Policy, columns_by_table: Mapping[str, Collection[str]], members: Collection[str]
) -> None:
    """Raise `InvalidPolicyError` if a name does not exist and is not in `intended_names`.

    It also does for a literal that can never match.
    """
    for entry in policy.entries:
        check_literals(entry.name, entry.when or "", columns_by_table, members)
    known_names: dict[NameKind, Collection[str]] = {
        "member": members,
        "table": columns_by_table,
        "column": dict.fromkeys(
            f"{prefix}.{column.lower()}"
            for table, columns in columns_by_table.items()
            for prefix in (table, WILDCARD)
            for column in columns
        ),
    }
    unknown = {
        name: kind
        for name, kind in list_names(policy).items()
        if name not in known_names[kind] and name not in policy.intended_names
        # The columns of a table that does not exist cannot be checked.
        if kind != "column" or not _has_missing_table(name, policy, columns_by_table)
    }
    if unknown:
        listed = list(unknown.items())[:_LISTED_NAME_COUNT_MAX]
        causes = (
            f"{k} {name[:200]!r} ({suggest_name(name, known_names[k])})" for name, k in listed
        )
        raise InvalidPolicyError(
            f"the policy names what does not exist: {'; '.join(causes)}. Correct each name, or "
            "list it under intended_names if it is meant for later"
        )


def _has_missing_table(column: str, policy: Policy, tables: Collection[str]) -> bool:
    table = column.partition(".")[0]
    is_declared = table in policy.tables or table in policy.intended_names
    return table != WILDCARD and is_declared and table not in tables


def _iter_names(policy: Policy) -> Iterator[tuple[str, NameKind]]:
    for member in (*policy.trusted_escrows, *policy.host_for):
        yield member, "member"
    yield from ((quota.requester, "member") for quota in policy.quotas)
    for table, limits in policy.tables.items():
        yield table, "table"
        for column in (*(limits.columns or ()), limits.subject, *limits.tokenize):
            if column not in (None, WILDCARD):
                yield f"{table}.{column}", "column"
    for retained in policy.retained_inputs:
        yield retained.table, "table"
        yield from ((escrow, "member") for escrow in retained.escrows)
        yield from ((f"{retained.table}.{c}", "column") for c in retained.columns if c != WILDCARD)
    for entry in policy.entries:
        for name, kind in iter_literals(entry.when or ""):
            if kind in _NAME_KINDS:
                yield name, cast("NameKind", kind)
        for name in list_column_suffixes(entry.when or ""):
            yield f"{WILDCARD}.{name}", "column"
        for expression in entry.conditions.pre:
            for table in _PRECONDITION_TABLE.findall(expression):
                yield table, "table"
