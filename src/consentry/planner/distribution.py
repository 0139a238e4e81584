"""Finds distributions of the fragments under which each partition computes its rows of a relation.

The search runs from the consumer to the scans. Each operator turns the requirement on its output
into the alternative requirements on its inputs that `requirements` proves sufficient.
"""

from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from itertools import product

from consentry.model.plan import PartitionInput
from consentry.planner.expression_sql import has_sql_form
from consentry.planner.expressions import (
    CallClause,
    Expression,
    UnsupportedError,
    get_column_indexes,
)
from consentry.planner.fragments import ScanFragments, format_at_owner
from consentry.planner.lineage import Demand
from consentry.planner.relations import (
    Aggregate,
    DistinctOn,
    Join,
    Limit,
    Recursion,
    Relation,
    Scan,
    Stored,
    Window,
    list_relations,
)
from consentry.planner.requirements import BROADCAST, Requirement, list_input_requirements

_LAYOUT_COUNT_MAX = 16  # Per relation and requirement
_SEARCH_STEP_COUNT_MAX = 5000

_HASH_COST_FACTOR = 1.5  # Hashing costs the owners CPU, and a hot key unbalances the partitions
_COARSE_HASH_COST_FACTOR = 3.5  # More than that of sending each row twice under a complete key

_ORDER_INDEPENDENT_AGGREGATES = frozenset(
    "avg bool_and bool_or count count_if count_star countif max mean min sum".split()  # noqa: SIM905
)


@dataclass(frozen=True, eq=False)
class DistributedScan(Scan):
    source: PartitionInput | None = None


@dataclass(frozen=True)
class Layout:
    relation: Relation  # What each partition evaluates; its scans are `DistributedScan`s
    inputs: frozenset[PartitionInput]  # Without their final names
    cost_factor: float = 1

    @property
    def rank(self) -> tuple[int, int, float]:
        broadcast_count = sum(item.distribution == "broadcast" for item in self.inputs)
        return broadcast_count, len(self.inputs), self.cost_factor


class LayoutSearch:
    def __init__(self, fragments: ScanFragments, demands: Mapping[Relation, Demand]) -> None:
        self._fragments = fragments
        self._demands = demands
        self._layouts: dict[tuple[Relation, Requirement], list[Layout]] = {}
        # Equal copies are one node, so a shared relation stays shared where its consumers agree.
        self._copies: dict[tuple[Relation, object], Relation] = {}
        self._nondeterministic_origins: dict[Relation, Relation] = {}

    def find_layouts(self, relation: Relation, requirement: Requirement) -> list[Layout]:
        """Return the layouts in which the partitions' outputs meet `requirement`."""
        return list(filter(self._is_consistent, self._search(relation, requirement)))

    def _is_consistent(self, layout: Layout) -> bool:
        """Return whether each relation that may differ between evaluations is evaluated once."""
        origins = Counter(
            origin
            for relation in list_relations([layout.relation])
            if (origin := self._nondeterministic_origins.get(relation))
        )
        return all(count == 1 for count in origins.values())

    def _search(self, relation: Relation, requirement: Requirement) -> list[Layout]:
        if (relation, requirement) not in self._layouts:
            if len(self._layouts) > _SEARCH_STEP_COUNT_MAX:
                return []
            layouts: dict[frozenset[PartitionInput], Layout] = {}
            try:
                for layout in sorted(self._derive(relation, requirement), key=lambda x: x.rank):
                    layouts.setdefault(layout.inputs, layout)
            except UnsupportedError:
                pass
            self._layouts[relation, requirement] = list(layouts.values())[:_LAYOUT_COUNT_MAX]
        return self._layouts[relation, requirement]

    def _derive(self, relation: Relation, requirement: Requirement) -> Iterable[Layout]:
        demand = self._demands[relation]
        is_deterministic = _is_deterministic(relation, demand)
        if requirement == BROADCAST and not is_deterministic:
            return
        if isinstance(relation, Scan):
            yield self._distribute_scan(relation, requirement)
        elif not relation.inputs:
            if requirement == BROADCAST:
                names = [relation.name] if isinstance(relation, Stored) else []
                yield Layout(relation, frozenset(PartitionInput("", n, "broadcast") for n in names))
        else:
            for requirements in list_input_requirements(relation, demand, requirement):
                choices = list(map(self._search, relation.inputs, requirements))
                # The combinations of a union's many branches are too many to try.
                for layouts in product(*(c[:1] if len(choices) > 2 else c for c in choices)):
                    inputs = tuple(layout.relation for layout in layouts)
                    copy = self._copies.setdefault(
                        (relation, inputs), replace(relation, inputs=inputs)
                    )
                    if not is_deterministic:
                        self._nondeterministic_origins[copy] = relation
                    yield Layout(
                        copy,
                        frozenset().union(*(layout.inputs for layout in layouts)),
                        max(layout.cost_factor for layout in layouts),
                    )

    def _distribute_scan(self, scan: Scan, requirement: Requirement) -> Layout:
        hash_sql, cost_factor = None, 1.0
        if requirement.keys:
            indexes = get_column_indexes(*requirement.keys)
            if not indexes or not indexes <= self._fragments.get_released_indexes(scan):
                raise UnsupportedError("the keys are constant, or read an unreleased column")
            hash_sql = _format_hash(scan, requirement.keys)
            cost_factor = _COARSE_HASH_COST_FACTOR if requirement.is_coarse else _HASH_COST_FACTOR
        name = self._fragments.get_name(scan)
        source = PartitionInput("", name, requirement.distribution, hash_sql)
        copy = DistributedScan(
            (), scan.read_index, scan.table, scan.types_of_columns, scan.filters, source
        )
        return Layout(
            self._copies.setdefault((scan, source), copy), frozenset([source]), cost_factor
        )


def _format_hash(scan: Scan, keys: Iterable[Expression]) -> str:
    items = []
    for key in keys:
        if not has_sql_form(key):
            raise UnsupportedError("a key has no SQL form")
        sql = f"CAST({format_at_owner(scan, key)} AS {key.type})"
        # The query may drop a row before it evaluates a key that fails on that row.
        items.append(sql if key.kind == "column" else f"TRY({sql})")
    # The second hash keeps the partition index independent of the buckets of DuckDB's hash tables.
    return f"hash(hash({', '.join(items)}))"


def _is_deterministic(relation: Relation, demand: Demand) -> bool:
    """Return whether equal inputs, in any row order, give equal values in the columns `demand`."""
    match relation:
        case Scan():  # Each partition numbers the rows that it stages
            return relation.row_id_index not in demand
        case Window():
            return all(index < len(relation.inputs[0].types) for index in demand)
        case Aggregate():
            calls = enumerate(relation.aggregates, len(relation.keys))
            return all(_is_order_independent(call) for index, call in calls if index in demand)
        case Join():
            return not relation.is_asof and relation.kind != "POSITIONAL"
        case Recursion():
            return relation.keyword is not None
    return not isinstance(relation, Limit | DistinctOn)


def _is_order_independent(call: Expression) -> bool:
    if call.kind == "clause":  # The planner's own merges and group sizes are exact
        return True
    return call.name in _ORDER_INDEPENDENT_AGGREGATES and (
        call.name.startswith("count")
        or all(
            argument.type not in ("FLOAT", "DOUBLE")
            for argument in call.children[CallClause.ARGUMENTS].children
        )
    )
