"""Writes the plans that run a query as independent partial jobs and one merge."""

from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import islice
from typing import cast

import duckdb
from msgspec import structs

from consentry.model.plan import (
    RESULT_QUERY,
    Column,
    Fragment,
    PartitionInput,
    PartitionPlan,
    Plan,
    Query,
)
from consentry.planner.cuts import Cut, find_row_id_columns, iter_cuts
from consentry.planner.distribution import DistributedScan, Layout, LayoutSearch
from consentry.planner.expressions import Expression, UnsupportedError, has_exact_equality
from consentry.planner.fragments import ScanFragments
from consentry.planner.group_sizes import append_size
from consentry.planner.lineage import Demand, demand_columns, trace_columns
from consentry.planner.relation_sql import add_measured_sql, format_relation
from consentry.planner.relations import (
    Aggregate,
    DistinctOn,
    Join,
    Limit,
    Project,
    Recursion,
    Relation,
    Scan,
    SetOperation,
    Stored,
    Window,
    list_relations,
    replace_relations,
)
from consentry.planner.rewrites import unshare_scans

_PARTIALS_NAME = "_partials"
_RELATION_COUNT_MAX = 400  # Finding the cuts takes quadratic time
_PLAN_COUNT_MAX = 16


class PartitionPlanner:
    """`root` outputs the columns of `query`, then the hidden ones that `size` reads."""

    def __init__(
        self,
        query: Query,
        root: Relation,
        size: Expression | None,
        scan_fragments: ScanFragments,
        fragments: Sequence[Fragment],
    ) -> None:
        self._query, self._root, self._size = query, root, size
        self._scan_fragments = scan_fragments
        self._fragments = {fragment.name: fragment for fragment in fragments}
        self._demands = self._trace_outputs(root)
        self._row_ids = find_row_id_columns(root)

    def create_plans(self) -> tuple[PartitionPlan, ...]:
        if len(list_relations([self._root])) > _RELATION_COUNT_MAX:
            return ()
        return tuple(islice(self._iter_plans(), _PLAN_COUNT_MAX))

    def _iter_plans(self) -> Iterator[PartitionPlan]:
        search = LayoutSearch(self._scan_fragments, self._demands)
        candidates = [
            (relation, cut, layout)
            for relation in _list_dominators(self._root)
            for cut in iter_cuts(relation, self._demands[relation], self._row_ids)
            for layout in search.find_layouts(cut.source, cut.requirement)
        ]
        accepted: list[Layout] = []
        # The sort is stable, so among equal layouts the highest cut comes first.
        for relation, cut, layout in sorted(candidates, key=lambda item: item[2].rank):
            if _divides_input(layout) and not any(_is_no_worse(a, layout) for a in accepted):
                with suppress(UnsupportedError):
                    yield self._create_plan(relation, cut, layout)
                    accepted.append(layout)

    def _trace_outputs(self, root: Relation) -> dict[Relation, Demand]:
        outputs = {root: demand_columns(range(len(self._query.columns)))}
        if self._size is not None:
            outputs[append_size(root, 0, self._size)] = demand_columns([0])
        return trace_columns(outputs)

    def _create_plan(self, relation: Relation, cut: Cut, layout: Layout) -> PartitionPlan:
        partial = cut.create_partial(layout.relation)
        schema = tuple(Column(f"c{index}", name) for index, name in enumerate(partial.types))
        partials = Stored((), _PARTIALS_NAME, schema)
        merge = replace_relations(self._root, {relation: cut.create_merge(partials)})
        demands = self._trace_outputs(merge)
        stored = next(item for item in list_relations([merge]) if isinstance(item, Stored))
        indexes = sorted(demands[stored])
        columns = tuple(schema[index] for index in indexes)
        if not indexes or not all(_is_transferable(column.type) for column in columns):
            raise UnsupportedError("the partial output has no column, or one without an Arrow type")
        if not find_row_id_columns(partial)[partial].isdisjoint(indexes):
            raise UnsupportedError("the merge would compare row ids of different partitions")
        if not _relieves_merge(partial, merge):
            raise UnsupportedError("the merge would do the work of the whole query")
        inputs = _name_inputs(layout)
        output = Project((partial,), tuple(partial.columns[index] for index in indexes))
        return PartitionPlan(
            tuple(inputs.values()),
            self._create_partial_plan(output, columns, inputs),
            self._create_merge_plan(merge, columns),
            duckdb.__version__,
            layout.cost_factor,
        )

    def _create_partial_plan(
        self,
        output: Relation,
        columns: tuple[Column, ...],
        inputs: dict[PartitionInput | None, PartitionInput],
    ) -> Plan:
        def format_scan(scan: Scan, indexes: Sequence[int]) -> str:
            name = inputs[cast("DistributedScan", scan).source].name
            return self._scan_fragments.format_read(scan, indexes, name)

        sql = format_relation(unshare_scans(output), [c.name for c in columns], format_scan)
        fragments = tuple(
            structs.replace(self._fragments[item.fragment_name], name=item.name)
            for item in inputs.values()
        )
        return Plan(fragments, (Query(RESULT_QUERY, sql, columns),), ())

    def _create_merge_plan(self, merge: Relation, columns: tuple[Column, ...]) -> Plan:
        format_scan = self._scan_fragments.format_read
        sql = format_relation(merge, [column.name for column in self._query.columns], format_scan)
        query = structs.replace(self._query, sql=sql)
        if self._size is not None:
            query = add_measured_sql(query, merge, self._size, format_scan)
        return Plan((Fragment(_PARTIALS_NAME, None, "", "", columns, ()),), (query,), ())


def _list_dominators(root: Relation) -> list[Relation]:
    """Return the relations that lie on every path from `root` to a fragment, from the top."""
    dominators: dict[Relation, list[Relation]] = {}
    for relation in list_relations([root]):
        paths = [dominators[child] for child in relation.inputs if child in dominators]
        if isinstance(relation, Recursion) and relation.inputs[1] in dominators:
            dominators[relation] = [relation]  # A part of the recursive term cannot run alone
        elif paths:
            common = set(paths[0]).intersection(*paths)
            dominators[relation] = [relation, *(item for item in paths[0] if item in common)]
        elif isinstance(relation, Scan | Stored):
            dominators[relation] = [relation]
    return dominators.get(root, [])


def _count_inputs(layout: Layout, *, is_broadcast: bool) -> Counter[str]:
    return Counter(
        item.fragment_name
        for item in layout.inputs
        if (item.distribution == "broadcast") == is_broadcast
    )


def _divides_input(layout: Layout) -> bool:
    """Return whether some fragment is not staged whole by every partition."""
    divided = _count_inputs(layout, is_broadcast=False)
    return not divided.keys() <= _count_inputs(layout, is_broadcast=True).keys()


def _is_no_worse(layout: Layout, other: Layout) -> bool:
    """Return whether `layout` costs at most as much as `other`, for any fragment sizes."""
    return (
        layout.cost_factor <= other.cost_factor
        and _count_inputs(layout, is_broadcast=True) <= _count_inputs(other, is_broadcast=True)
        and Counter(item.fragment_name for item in layout.inputs)
        <= Counter(item.fragment_name for item in other.inputs)
    )


def _relieves_merge(partial: Relation, merge: Relation) -> bool:
    """Return whether the partitions shrink the rows, or leave no join or grouping to the merge."""

    def has_any(root: Relation, kinds: tuple[type[Relation], ...]) -> bool:
        return any(isinstance(relation, kinds) for relation in list_relations([root]))

    top = partial
    while len(top.inputs) == 1 and not isinstance(top, Aggregate | Limit):
        top = top.inputs[0]
    expensive_kinds = (Join, Aggregate, Window, DistinctOn, SetOperation)
    return isinstance(top, Aggregate | Limit) or (
        has_any(partial, expensive_kinds) and not has_any(merge, expensive_kinds)
    )


def _is_transferable(type_name: str) -> bool:
    element_type = type_name.removesuffix("[]")
    return has_exact_equality(element_type) or element_type in ("FLOAT", "DOUBLE", "INTERVAL")


def _name_inputs(layout: Layout) -> dict[PartitionInput | None, PartitionInput]:
    """A broadcast input, or else the first one of a fragment, keeps the fragment's name."""
    counts: Counter[str] = Counter()
    inputs: dict[PartitionInput | None, PartitionInput] = {}
    for item in sorted(layout.inputs, key=lambda i: (i.fragment_name, i.distribution, i.hash_sql)):
        suffix = f"_{counts[item.fragment_name]}" if counts[item.fragment_name] else ""
        inputs[item] = structs.replace(item, name=item.fragment_name + suffix)
        counts[item.fragment_name] += 1
    return inputs
