"""Lets an owner omit the rows of a table that none of its own released rows reference.

That is exact if the join equates the owners too. Otherwise the escrow first checks that no owner's
rows reference another owner's. See journal/local-joins.md.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from consentry.ir.expressions import INTEGER_TYPES
from consentry.ir.plan import Column, Fragment, KeyCheck, LocalJoin, Plan
from consentry.planner.inference.key_flows import format_keys_sql
from consentry.planner.inference.reads import FragmentReads, Key, Match


def add_local_joins(plan: Plan, reads: FragmentReads, *, allows_checks: bool) -> Plan:
    joins: list[LocalJoin] = []
    for match in _iter_candidates(reads):
        source, target = (plan.get_fragment(key.fragment.name) for key in match[:2])
        targets = [join.target_fragment for join in joins]
        sources = [join.source_fragment for join in joins]
        is_chained = source.name in targets or target.name in (*targets, *sources)
        if (match.is_local or allows_checks) and not is_chained:
            keys_sql = format_keys_sql(
                match.source.format_on_output(may_fail=True), f"({source.sql}) AS {source.name}"
            )
            joins.append(
                LocalJoin(
                    source.name,
                    Column(match.source.text, match.source.expression.type),
                    target.name,
                    match.target.text,
                    keys_sql,
                    match.target.format_condition(),
                    None if match.is_local else _create_check(match, target),
                )
            )
    return replace(plan, local_joins=tuple(joins))


def _iter_candidates(reads: FragmentReads) -> Iterator[Match]:
    """Yield the matches whose source probably has fewer keys than their target, the best first."""

    def get_selectivity(key: Key) -> int:
        return reads.estimate_selectivity(key.fragment)

    matches = reads.list_matches()
    for match in sorted(
        matches, key=lambda item: (not item.is_local, -get_selectivity(item.source))
    ):
        is_selective = get_selectivity(match.source) > get_selectivity(match.target)
        if is_selective and (match.is_local or _merits_check(match)):
            yield match


def _has_ranges(key: Key) -> bool:
    """Return whether owners may well number their ids in disjoint ranges."""
    return key.expression.type in INTEGER_TYPES


def _is_own_key(match: Match) -> bool:
    """The SQL's only hint that a key names the owner's own rows is its name in the target."""
    return match.target.columns[0].name.lower() in (match.source.columns[0].name.lower(), "id")


def _merits_check(match: Match) -> bool:
    """A failed check costs a round trip, and the key column if that is the proof."""
    source, target, _ = match
    if any(len(key.columns) > 1 or key.expression.kind == "function" for key in (source, target)):
        return False
    is_own_key = _is_own_key(match)
    if _has_ranges(target):
        return is_own_key or target.fragment.row_filter is None
    return is_own_key and len(target.fragment.columns) > 1


def _create_check(match: Match, target: Fragment) -> KeyCheck:
    source, key, key_type = match.source.fragment, match.target, match.target.expression.type
    value, rows = key.format_on_output(), f"({target.sql}) AS {target.name}"
    if _has_ranges(key):
        names, condition = ["low", "high"], "reference.key BETWEEN proof.low AND proof.high"
        sql = f"SELECT min({value}) AS low, max({value}) AS high FROM {rows} HAVING count(*) > 0"
    else:
        names, condition = ["key"], "reference.key = proof.key"
        sql = f"SELECT DISTINCT {value} AS key FROM {rows}"
    proof = replace(
        target,
        name=f"{target.name}_keys",
        sql=sql,
        columns=tuple(Column(name, key_type) for name in names),
        source_columns=tuple(column.name for column in key.columns),
        deduplicated_sql=None,
        is_unordered=True,
        time_units=(),
    )
    typed = ", ".join(f"CAST({name} AS {key_type}) AS {name}" for name in names)
    # A key that the target's owner references too is among the rows that it releases.
    check_sql = (
        f"WITH reference AS (SELECT DISTINCT {_format_owner(source)} AS owner, "
        f"{match.source.format_on_output()} AS key FROM {source.name}) "
        f"SELECT 1 AS key FROM (SELECT proof.owner, reference.key FROM reference JOIN "
        f"(SELECT {_format_owner(proof)} AS owner, {typed} FROM {proof.name}) AS proof "
        f"ON {condition} AND reference.owner <> proof.owner) "
        "ANTI JOIN reference USING (owner, key) LIMIT 1"
    )
    return KeyCheck(proof, check_sql, _has_ranges(key))


def _format_owner(fragment: Fragment) -> str:
    if fragment.owner is None:
        return "CAST(_owner AS VARCHAR)"
    return "'" + fragment.owner.replace("'", "''") + "'"
