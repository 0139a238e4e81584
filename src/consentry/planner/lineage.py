"""Traces which columns each relation must produce, and what the statement uses them for."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping

from consentry.model.plan import ColumnUse
from consentry.planner.expressions import (
    NOT_DISTINCT,
    CallClause,
    Expression,
    get_column_indexes,
    is_comparison,
)
from consentry.planner.predicates import strip_casts
from consentry.planner.relations import (
    Aggregate,
    DistinctOn,
    Domain,
    Filter,
    Join,
    Limit,
    Opaque,
    Project,
    Recursion,
    Relation,
    Saved,
    SetOperation,
    Sort,
    Unnest,
    Window,
    WorkingTable,
    list_relations,
)

Uses = frozenset[ColumnUse]
# The required output columns of a relation, by index. A required column may have no use.
Demand = dict[int, Uses]

NO_USES: Uses = frozenset()
OUTPUT: Uses = frozenset(["output"])
_JOIN: Uses = frozenset(["join"])
_FILTER: Uses = frozenset(["filter"])
_GROUP: Uses = frozenset(["group"])
_AGGREGATE: Uses = frozenset(["aggregate"])

# Aggregates that combine their inputs. Any other one may return a cell, like `min` or `list`.
SUMMARIZING_AGGREGATES = frozenset(
    """approx_count_distinct avg corr count count_if count_star countif covar_pop covar_samp entropy
    favg fsum kahan_sum kurtosis kurtosis_pop mean product regr_avgx regr_avgy regr_count
    regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy sem skewness stddev stddev_pop
    stddev_samp sum sumkahan var_pop var_samp variance""".split()  # noqa: SIM905
)


def trace_columns(roots: Mapping[Relation, Demand]) -> dict[Relation, Demand]:
    """Return the demand on each relation under `roots`."""
    tracer = _Tracer(roots)
    relations = list_relations(roots)
    # Only a recursion, or an output use that crosses an equality, flows towards the roots.
    repeats = any(isinstance(relation, Recursion) for relation in relations) or any(
        uses for demand in roots.values() for uses in demand.values()
    )
    while tracer.has_changed:
        tracer.has_changed = False
        for relation in reversed(relations):
            tracer.visit(relation)
        tracer.has_changed &= repeats
    return tracer.demands


def demand_columns(indexes: Iterable[int], uses: Uses = NO_USES) -> Demand:
    return dict.fromkeys(indexes, uses)


class _Tracer:
    def __init__(self, roots: Mapping[Relation, Demand]) -> None:
        self.demands: dict[Relation, Demand] = defaultdict(dict)
        self.demands.update({root: dict(demand) for root, demand in roots.items()})
        self.has_changed = True
        self._recursions: dict[int, Relation] = {}

    def _require(self, relation: Relation, expressions: Iterable[Expression], uses: Uses) -> None:
        self._require_indexes(relation, get_column_indexes(*expressions), uses)

    def _require_indexes(self, relation: Relation, indexes: Iterable[int], uses: Uses) -> None:
        demand = self.demands[relation]
        for index in indexes:
            if index not in demand or not uses <= demand[index]:
                demand[index] = demand.get(index, NO_USES) | uses
                self.has_changed = True

    def _forward(self, demand: Demand, target: Relation) -> None:
        for index, uses in list(demand.items()):
            if index < len(target.types):
                self._require_indexes(target, [index], uses)

    def visit(self, relation: Relation) -> None:
        demand = self.demands[relation]
        all_uses = NO_USES.union(*demand.values())
        match relation:
            case Project(inputs=[child]):
                if isinstance(relation, Domain):
                    self._require(child, relation.expressions, NO_USES)
                for index, uses in demand.items():
                    self._require(child, [relation.expressions[index]], uses)
            case Join():
                self._visit_join(relation, demand)
            case Aggregate():
                self._visit_aggregate(relation, demand)
            case Opaque():
                for child in relation.inputs:
                    self._require(child, child.columns, all_uses or _FILTER)
            case WorkingTable():
                self._forward(demand, self._recursions[relation.cte_index])
            case SetOperation() | Recursion():
                self._visit_set_operation(relation, demand)
            case Relation(inputs=[child]):
                self._forward(demand, child)
                self._visit_row_operator(relation, child, demand, all_uses)

    def _visit_row_operator(
        self, relation: Relation, child: Relation, demand: Demand, all_uses: Uses
    ) -> None:
        """Add what `relation` reads besides the columns that it forwards."""
        match relation:
            case Filter():
                for predicate in relation.predicates:
                    if predicate in relation.derived_predicates:
                        self._require(child, [predicate], NO_USES)
                    else:
                        self._visit_predicate(
                            child, predicate, lambda e, u: self._require(child, e, u)
                        )
            case Saved():
                self._require_indexes(child, range(len(relation.names)), NO_USES)
            case Unnest():
                for index, expression in enumerate(relation.expressions, len(child.types)):
                    self._require(child, [expression], demand.get(index) or _FILTER)
            case Window():
                for index, expression in enumerate(relation.expressions, len(child.types)):
                    if index in demand:
                        self._visit_window_call(child, expression, demand[index])
            case Sort():  # The order of the rows discloses the ranking of the keys
                self._require(child, relation.keys, all_uses & OUTPUT or _FILTER)
            case Limit():
                self._require(child, relation.clauses, _FILTER)
            case DistinctOn():
                self._require_keys(child, relation.keys)
                self._require(child, relation.sort_keys, _FILTER)

    def _require_keys(self, child: Relation, keys: Iterable[Expression]) -> None:
        for key in keys:
            self._require(child, [key], NO_USES if is_correlation_key(child, key) else _GROUP)

    def _visit_window_call(self, child: Relation, call: Expression, uses: Uses) -> None:
        # A frame can hold one row, so even a sum returns a cell.
        for index, clause in enumerate(call.children):
            if call.kind == "window" and index == CallClause.PARTITION:
                self._require_keys(child, clause.children)
            else:
                self._require(child, [clause], uses)

    def _visit_aggregate(self, relation: Aggregate, demand: Demand) -> None:
        child = relation.inputs[0]
        for index, key in enumerate(relation.keys):
            uses = demand.get(index, NO_USES)
            if not is_correlation_key(child, key):
                uses = (uses or _GROUP) if relation.is_distinct else (uses - OUTPUT) | _GROUP
            self._require(child, [key], uses)
        for index, call in enumerate(relation.aggregates, len(relation.keys)):
            if index not in demand:
                continue
            if call.kind != "aggregate":
                self._require(child, [call], demand[index])
                continue
            uses = _AGGREGATE if call.name in SUMMARIZING_AGGREGATES else demand[index]
            self._require(child, call.children[: CallClause.FILTER], uses)
            self._require(child, [call.children[CallClause.FILTER]], _FILTER)

    def _visit_set_operation(self, relation: SetOperation | Recursion, demand: Demand) -> None:
        if isinstance(relation, Recursion):
            self._recursions[relation.cte_index] = relation
        is_union = (relation.keyword or "UNION").startswith("UNION")
        if relation.keyword != "UNION ALL":
            for index in range(len(relation.types)):
                uses = _GROUP if is_union else _JOIN
                self._require_indexes(relation, [index], NO_USES if demand.get(index) else uses)
        for position, child in enumerate(relation.inputs):
            if position and relation.keyword in ("EXCEPT", "EXCEPT ALL"):
                self._require(child, child.columns, _JOIN)
            else:
                self._forward(demand, child)

    def _visit_join(self, join: Join, demand: Demand) -> None:
        left, right = join.inputs
        width = len(left.types)
        pairs = Join(join.inputs, "INNER")

        def require(expressions: Iterable[Expression], uses: Uses) -> None:
            indexes = get_column_indexes(*expressions)
            self._require_indexes(left, [i for i in indexes if i < width], uses)
            self._require_indexes(right, [i - width for i in indexes if i >= width], uses)

        for index, uses in demand.items():
            if index < width or join.outputs_right:
                require([pairs.columns[index]], uses)
        for condition in join.conditions:
            if is_comparison(condition, [NOT_DISTINCT]) and is_correlation_key(
                pairs, condition.children[1]
            ):
                require([condition], NO_USES)
            else:
                self._visit_predicate(pairs, condition, require, join.kind != "ANTI")

    def _visit_predicate(
        self,
        source: Relation,
        predicate: Expression,
        require: Callable[[Iterable[Expression], Uses], None],
        keeps_matches: bool = True,
    ) -> None:
        paths = {_find_join_sides(source, index) for index in get_column_indexes(predicate)}
        require([predicate], _JOIN if len(paths) > 1 else _FILTER)
        # A table that is joined to constants determines which of them are returned or grouped.
        for index in get_column_indexes(predicate):
            for item, _ in _trace_origin(source, index):
                if item.is_constant:
                    require(
                        [predicate], NO_USES.union(*self.demands[item].values()) & (OUTPUT | _GROUP)
                    )
        if not keeps_matches or not is_comparison(predicate, ("=", NOT_DISTINCT)):
            return
        # Returning one side of an equality returns the values of the other side.
        for operand, other in (predicate.children, predicate.children[::-1]):
            if (index := strip_casts(operand).index) >= 0 and self._is_output(source, index):
                require([other], OUTPUT)

    def _is_output(self, source: Relation, index: int) -> bool:
        steps = _trace_origin(source, index)
        return any("output" in self.demands.get(item, {}).get(i, NO_USES) for item, i in steps)


def _trace_origin(relation: Relation, index: int) -> Iterator[tuple[Relation, int]]:
    """Yield each relation that forwards a column, down to the one that computes it."""
    yield relation, index
    while relation.inputs and not isinstance(relation, Domain):
        child = relation.inputs[0]
        if isinstance(relation, Project | Aggregate):
            outputs = relation.keys if isinstance(relation, Aggregate) else relation.expressions
            if index >= len(outputs) or outputs[index].kind != "column":
                return
            index = outputs[index].index
        elif isinstance(relation, Opaque | SetOperation | Recursion):
            return
        elif index >= len(child.types):
            if not (isinstance(relation, Join) and relation.outputs_right):
                return
            child, index = relation.inputs[1], index - len(child.types)
        relation = child
        yield relation, index


def _find_join_sides(relation: Relation, index: int) -> tuple[bool, ...]:
    """Return, for each join that forwards a column, whether it comes from the right input."""
    steps = _trace_origin(relation, index)
    return tuple(i >= len(item.inputs[0].types) for item, i in steps if isinstance(item, Join))


def is_correlation_key(relation: Relation, key: Expression) -> bool:
    """Return whether `key` carries an outer row's value through a decorrelated subquery."""
    steps = _trace_origin(relation, key.index) if key.kind == "column" else ()
    return any(isinstance(item, Domain) for item, _ in steps)
