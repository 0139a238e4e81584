"""Finds the tables of which a result may use fewer rows than a precondition counts."""

from collections import defaultdict
from collections.abc import Sequence

from consentry.ir.expressions import CallClause, Expression
from consentry.ir.relations import (
    Aggregate,
    Join,
    Project,
    Relation,
    Saved,
    Scan,
    SetOperation,
    Sort,
    Window,
    list_relations,
)

_PRESERVED_INPUTS = {"LEFT": (0,), "SINGLE": (0,), "MARK": (0,), "RIGHT": (1,), "FULL": (0, 1)}


def list_filtered_scans(roots: Sequence[Relation]) -> list[Scan]:
    """`roots` have their filters pushed down. An operator that is not listed may drop rows.

    A precondition counts a table once, so a scan with more filters than another is filtered too.
    """
    relations = list_relations(roots)
    filtered_inputs = (
        child
        for relation in relations
        for index, child in enumerate(relation.inputs)
        if not _preserves_rows(relation, index)
    )
    filtered = set(list_relations(filtered_inputs))
    scans = [item for item in relations if isinstance(item, Scan)]
    scans_by_table = defaultdict(list)
    for scan in scans:
        scans_by_table[scan.table.table].append(scan)
    for items in scans_by_table.values():
        distinct = {(scan.table.owner, frozenset(scan.filters)) for scan in items}
        filtered.update(
            scan
            for scan in items
            for owner, filters in distinct
            if (None in (owner, scan.table.owner) or owner == scan.table.owner)
            and not filters.issuperset(scan.filters)
        )
    return [scan for scan in scans if scan in filtered]


def _preserves_rows(relation: Relation, input_index: int) -> bool:
    match relation:
        case Project() | Sort() | Saved():
            return True
        case Window():
            return relation.is_row_id or not any(map(_has_filter_clause, relation.expressions))
        case Aggregate():
            return not any(map(_has_filter_clause, relation.aggregates))
        case SetOperation():
            return relation.keyword.startswith("UNION")
        case Join() if relation.is_plain_inner:
            return not relation.conditions
        case Join():
            return input_index in _PRESERVED_INPUTS.get(relation.kind, ())
    return False


def _has_filter_clause(call: Expression) -> bool:
    return call.kind not in ("aggregate", "window") or bool(
        call.children[CallClause.FILTER].children
    )
