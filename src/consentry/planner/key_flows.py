"""Derives the key flows that a contract declares in `share_join_keys`."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from consentry.model.errors import InvalidContractError
from consentry.model.plan import (
    JOIN_KEY_COUNT_MAX,
    JOIN_KEYS_RELATION,
    Column,
    ColumnUsage,
    Fragment,
    KeyFlow,
    Plan,
)
from consentry.planner.database import format_identifier
from consentry.planner.expressions import INTEGER_TYPES
from consentry.planner.fragments import format_stored_column
from consentry.planner.key_restrictions import KeySource, find_key_restrictions
from consentry.planner.partial_aggregation import find_key_column
from consentry.planner.relations import Relation, Scan

_KEY_TYPES = (*INTEGER_TYPES[:-2], "VARCHAR", "BLOB", "UUID", "DATE")


class _Candidate(NamedTuple):
    source: Fragment
    source_column: Column
    target: Fragment
    target_column: str

    @property
    def names(self) -> tuple[str, str]:
        """The spellings of the source column in `share_join_keys`."""
        name = f"{self.source.table}.{self.source_column.name}".lower()
        return name, f"{self.source.owner or 'alliance'}.{name}"


def add_key_flows(
    plan: Plan,
    key_names: Sequence[str],
    roots: Sequence[Relation],
    fragment_names: Mapping[Scan, str],
) -> Plan:
    """Return `plan` with the flows of the columns `key_names`, or raise `InvalidContractError`."""
    candidates = _list_candidates(plan, roots, fragment_names)
    chosen: list[_Candidate] = []
    for key_name in key_names:
        chosen_count = len(chosen)
        matching = [item for item in candidates if key_name.lower() in item.names]
        for candidate in matching:
            targets = [item.target for item in chosen]
            if candidate.source not in targets and not any(
                candidate.target in (item.source, item.target) for item in chosen
            ):
                chosen.append(candidate)
        if len(chosen) == chosen_count:
            raise InvalidContractError(_describe_error(key_name, bool(matching), candidates))
    return replace(
        plan,
        key_flows=tuple(map(_create_flow, chosen)),
        column_usage=tuple(_add_output_use(usage, chosen) for usage in plan.column_usage),
    )


def _list_candidates(
    plan: Plan, roots: Sequence[Relation], fragment_names: Mapping[Scan, str]
) -> list[_Candidate]:
    """Return the restrictions that hold for every read of a fragment. Filtered sources lead."""
    common: dict[str, set[tuple[str, KeySource]]] = {}
    columns = {}
    for scan, restrictions in find_key_restrictions(roots, fragment_names.__getitem__).items():
        name = fragment_names[scan]
        common[name] = common.get(name, restrictions) & restrictions
        columns.update({KeySource(name, column.name): column for column in scan.table.columns})
    candidates = [
        _Candidate(plan.get_fragment(source.fragment_name), column, target, target_column)
        for target in plan.fragments
        for target_column, source in sorted(common[target.name])
        for column in [columns[source]]
        if source.fragment_name != target.name
        and (column.type in _KEY_TYPES or column.type.startswith(("DECIMAL", "TIMESTAMP")))
    ]
    return sorted(candidates, key=lambda item: item.source.row_filter is None)


def _create_flow(candidate: _Candidate) -> KeyFlow:
    source, column, target, target_column = candidate
    key = format_stored_column(
        find_key_column(source, format_identifier(column.name)) or column, source.name
    )
    keys_sql = (
        f"SELECT DISTINCT {key} AS key FROM {source.name} WHERE {key} IS NOT NULL "
        f"LIMIT {JOIN_KEY_COUNT_MAX + 1}"
    )
    reduced_sql = (
        f"WITH source AS (SELECT * FROM source WHERE source.{format_identifier(target_column)} "
        f"IN (SELECT key FROM {JOIN_KEYS_RELATION})) {target.sql}"
    )
    return KeyFlow(source.name, column, target.name, target_column, keys_sql, reduced_sql)


def _add_output_use(usage: ColumnUsage, chosen: Sequence[_Candidate]) -> ColumnUsage:
    shared = [(c.source.owner, c.source.table, c.source_column.name) for c in chosen]
    if (usage.owner, usage.table, usage.column) not in shared or "output" in usage.uses:
        return usage
    return replace(usage, uses=(*usage.uses, "output"))


def _describe_error(key_name: str, has_conflict: bool, candidates: Sequence[_Candidate]) -> str:
    if has_conflict:
        return (
            f"share_join_keys: {key_name!r} conflicts with an earlier entry; a fragment is reduced "
            "by at most one key column, and a reduced fragment shares no keys"
        )
    names = ", ".join(sorted({item.names[0] for item in candidates})) or "none"
    return (
        f"share_join_keys: the keys of {key_name!r} would reduce no fragment. The column must "
        "equal a column of the same type in an inner join, IN or EXISTS, and no other part of the "
        f"query may read the other column's fragment. Columns that qualify: {names}"
    )
