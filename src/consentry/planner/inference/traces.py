"""Finds the fragments that a query follows from hop to hop, by recursion or by self-joins.

Owners first release the rows of the start values, and then those of each frontier: the keys that
the rows so far lead to. Once the frontier has no new key, every row that matters has been released.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from consentry.dialect.expression_sql import has_sql_form
from consentry.ir.expressions import Expression, combine_predicates, get_column_indexes
from consentry.ir.plan import Fragment
from consentry.ir.relations import (
    Aggregate,
    Filter,
    Join,
    Project,
    Recursion,
    Relation,
    Scan,
    SetOperation,
    Unnest,
    WorkingTable,
    list_relations,
    list_scans,
)
from consentry.planner.analysis.determinism import find_nondeterministic_relations
from consentry.planner.distribution.recursions import has_bounded_counter
from consentry.planner.inference.memberships import KeySource, trace_values
from consentry.planner.inference.narrowing import find_evaluable_part
from consentry.planner.inference.ranges import ignore_failed_bounds
from consentry.planner.inference.reads import FragmentReads, Key, guard_key, names_values
from consentry.planner.relation_sql import can_format_relation, list_limited_recursions


class Trace(NamedTuple):
    target: Key
    sources: tuple[Key, ...]  # The frontier consists of their values, and of constants
    frontier: Relation  # One column, over the rows released so far
    start: Expression | None  # Selects the rows that matter whatever their key
    # False if the frontier could differ from that of the final job, or not end on partial rows.
    # The fragment is then released whole.
    is_usable: bool


class _Frontier(NamedTuple):
    keys: Relation
    sources: tuple[Key, ...]


def iter_traces(
    reads: FragmentReads, fragment: Fragment, is_shared: Callable[[Key], bool]
) -> Iterator[Trace]:
    """`is_shared` says whether a source's values may be sent."""
    if fragment.spec.is_aggregated:
        return
    scans = reads.scans[fragment.name]
    for target in dict.fromkeys(key for s in scans for key, _, _ in reads.iter_memberships(s)):
        trace = _Tracer(reads, target, is_shared).create_trace(scans)
        if trace and any(source.fragment == fragment for source in trace.sources):
            yield trace


class _Tracer:
    def __init__(self, reads: FragmentReads, target: Key, is_shared: Callable[[Key], bool]) -> None:
        self._reads, self._target, self._is_shared = reads, target, is_shared
        self._rows: dict[Scan, Relation] = {}  # The rows that matter, of each scan visited so far
        self._frontiers: list[_Frontier] = []
        self._starts: list[Expression] = []

    def create_trace(self, scans: Sequence[Scan]) -> Trace | None:
        """Each scan must name its start values, or take its keys from an earlier one."""
        key_indexes = get_column_indexes(self._target.expression)
        names = self._target.fragment.source_columns
        indexes = {i for i, name in enumerate(self._target.scan.names) if name in names}
        while pending := [scan for scan in scans if scan not in self._rows]:
            if not (
                any(self._add_start(scan, key_indexes) for scan in pending)
                or any(map(self._add_hop, pending))
                or any(self._add_start(scan, indexes) for scan in pending)
            ):
                return None
        if not self._frontiers:
            return None
        frontier = SetOperation(tuple(item.keys for item in self._frontiers), "UNION ALL")
        read_fragments = (self._reads.fragments[scan] for scan in list_scans(frontier))
        if any(f.spec.is_aggregated for f in read_fragments):
            return None
        sources = tuple(dict.fromkeys(key for item in self._frontiers for key in item.sources))
        start = combine_predicates("OR", self._starts) if self._starts else None
        is_valid = can_format_relation(frontier, 1) and (start is None or has_sql_form(start))
        is_usable = self._is_repeatable(frontier)
        return Trace(self._target, sources, frontier, start, is_usable) if is_valid else None

    def _is_repeatable(self, frontier: Relation) -> bool:
        relations = list_relations([frontier])
        limited = list_limited_recursions(Relation(tuple(self._reads.roots)))
        return find_nondeterministic_relations(self._reads.outputs).isdisjoint(relations) and all(
            has_bounded_counter(item)
            or (item not in limited and all(map(self._is_monotonic, list_relations([item]))))
            for item in relations
            if isinstance(item, Recursion)
        )

    def _is_monotonic(self, relation: Relation) -> bool:
        """Return whether fewer rows of the target can only remove rows from `relation`."""
        inputs = relation.inputs
        match relation:
            case Project() | Filter() | Unnest() | Recursion() | Aggregate(is_distinct=True):
                return True
            case Join(kind="INNER" | "SEMI", is_asof=False):
                return True
            case SetOperation(keyword="UNION" | "UNION ALL"):
                return True
            case Join(kind="LEFT" | "ANTI" | "MARK" | "SINGLE"):
                inputs = inputs[1:]
        return all(self._reads.fragments[s] != self._target.fragment for s in list_scans(*inputs))

    def _add_start(self, scan: Scan, indexes: set[int]) -> bool:
        terms = [
            item
            for item in (*scan.filters, *self._reads.restrictions.by_leaf[scan])
            if item not in self._target.scan.filters
            and names_values(item)
            and find_evaluable_part(item, indexes)
            and has_sql_form(item)
        ]
        if terms:
            self._starts.append(combine_predicates("AND", terms))
            self._rows[scan] = Filter((scan,), tuple(terms))
        return bool(terms)

    def _add_hop(self, scan: Scan) -> bool:
        for key, source, _ in self._reads.iter_memberships(scan):
            if key == self._target and (frontier := self._create_frontier(source)):
                other = Expression("column", key.expression.type, index=len(scan.types))
                equality = Expression(
                    "clause", "BOOLEAN", "\0 = \0", (guard_key(key.expression), other)
                )
                self._rows[scan] = Join((scan, frontier.keys), "SEMI", (equality,))
                self._frontiers.append(frontier)
                return True
        return False

    def _create_frontier(self, source: KeySource) -> _Frontier | None:
        relation, expression = source
        if isinstance(relation, WorkingTable):
            return self._create_recursive_frontier(relation, expression)
        key = self._reads.create_key(relation, expression)
        if key is None or not self._is_shared(key):
            return None
        rows = self._rows.get(relation) if key.fragment == self._target.fragment else relation
        # Not under TRY: a key that fails releases the whole target, so that the job sees the error.
        return _Frontier(Project((rows,), (expression,)), (key,)) if rows else None

    def _create_recursive_frontier(self, table: WorkingTable, key: Expression) -> _Frontier | None:
        """Every row of a working table is a row of its recursion's output."""
        recursion, *others = (
            item
            for item in list_relations(self._reads.roots)
            if isinstance(item, Recursion) and table in list_relations([item])
            if item.cte_index == table.cte_index
        )
        if others or key.kind != "column":
            return None
        sources = []
        for term in recursion.inputs:
            match trace_values(term, (key,)):
                case Scan() as scan, [expression]:
                    source = self._reads.create_key(scan, expression)
                    if source is None or not self._is_shared(source):
                        return None
                    sources.append(source)
                case _ if not term.is_constant:
                    return None
        # They include the limit on the number of hops.
        indexes = range(len(table.types))
        parts = (find_evaluable_part(p, indexes) for p in self._reads.restrictions.by_leaf[table])
        terms = filter(has_sql_form, map(ignore_failed_bounds, filter(None, parts)))
        return _Frontier(Project((Filter((recursion,), tuple(terms)),), (key,)), tuple(sources))
