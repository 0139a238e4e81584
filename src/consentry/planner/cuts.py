"""The ways to divide a relation between the partitions and the merge."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace

from consentry.planner.decomposition import is_distinct_call, merge_counts, split_with_rounding
from consentry.planner.expressions import (
    Expression,
    UnsupportedError,
    create_column,
    create_generated,
    create_null,
    get_column_indexes,
    has_exact_equality,
    has_template,
)
from consentry.planner.group_sizes import DISTINCT_COUNT_TEMPLATE, REPRESENTATIVE_TEMPLATE
from consentry.planner.lineage import Demand
from consentry.planner.relations import (
    Aggregate,
    Join,
    Limit,
    Project,
    Relation,
    Scan,
    Sort,
    list_relations,
    replace_relations,
)
from consentry.planner.requirements import SPLIT, Requirement


@dataclass(frozen=True)
class Cut:
    """`create_merge` over the union of each partition's `create_partial` equals a relation."""

    source: Relation
    requirement: Requirement = SPLIT  # On `source`
    create_partial: Callable[[Relation], Relation] = lambda source: source
    create_merge: Callable[[Relation], Relation] = lambda partials: partials


def iter_cuts(
    relation: Relation, demand: Demand, row_ids: Mapping[Relation, set[int]]
) -> Iterator[Cut]:
    """Yield the cuts of `relation`, those with the least partial output first."""
    yield Cut(relation)
    if isinstance(relation, Aggregate):
        child_row_ids = row_ids[relation.inputs[0]]
        for hashes_argument in (True, False):
            with suppress(UnsupportedError):
                yield _AggregateSplitter(relation, child_row_ids, hashes_argument).split(demand)
    if isinstance(relation, Limit) and (cut := _cut_limit(relation)):
        yield cut


def find_row_id_columns(root: Relation) -> dict[Relation, set[int]]:
    """Return the columns that hold staged row ids, which only one partition can compare."""
    results: dict[Relation, set[int]] = {}
    for relation in list_relations([root]):
        indexes = set().union(*(results[child] for child in relation.inputs))
        match relation:
            case Scan():
                indexes = {relation.row_id_index}
            case Project():
                indexes = _find_readers(relation.expressions, indexes)
            case Aggregate():
                outputs = relation.keys + relation.aggregates
                indexes = {
                    index
                    for index in _find_readers(outputs, indexes)
                    if index < len(relation.keys)
                    or has_template(outputs[index], REPRESENTATIVE_TEMPLATE)
                }
            case Join(inputs=[left, right]):
                offsets = results[right] if relation.outputs_right else ()
                indexes = results[left] | {len(left.types) + index for index in offsets}
        results[relation] = indexes
    return results


def _find_readers(expressions: Sequence[Expression], indexes: set[int]) -> set[int]:
    return {i for i, item in enumerate(expressions) if get_column_indexes(item) & indexes}


def _cut_limit(limit: Limit) -> Cut | None:
    """Each partition keeps the first LIMIT + OFFSET of its rows."""
    if not limit.clauses[0].name.startswith("LIMIT") or get_column_indexes(*limit.clauses):
        return None
    ordering = limit.inputs[0]
    while type(ordering) is Project:
        ordering = ordering.inputs[0]
    source = ordering.inputs[0] if isinstance(ordering, Sort) else limit.inputs[0]
    bounds = [clause.children[0] for clause in limit.clauses]
    clause = create_generated("", "LIMIT " + " + ".join(["{}"] * len(bounds)), *bounds)

    def create_partial(rows: Relation) -> Relation:
        if isinstance(ordering, Sort):
            rows = replace(ordering, inputs=(rows,))
        return Limit((rows,), (clause,))

    return Cut(source, SPLIT, create_partial, lambda rows: replace_relations(limit, {source: rows}))


class _AggregateSplitter:
    """Distinct counts add up only if each value is in one partition.

    A row id always is. With `hashes_argument`, the one other counted expression is the hash key.
    Otherwise the partitions group by each counted expression too, and the merge counts.
    """

    def __init__(self, aggregate: Aggregate, row_ids: set[int], hashes_argument: bool) -> None:
        self._aggregate = aggregate
        self._row_ids = row_ids
        self._hashes_argument = hashes_argument
        self._hashed: dict[Expression, None] = {}
        self._adds_distinct_counts = False
        self._keys = list(aggregate.keys)
        self._outputs = list(aggregate.keys)  # Keys and partial calls, in order of first use

    def split(self, demand: Demand) -> Cut:
        aggregate = self._aggregate
        merged_calls = tuple(
            self._split_call(call) if index in demand else create_null(call.type)
            for index, call in enumerate(aggregate.aggregates, len(aggregate.keys))
        )
        if self._hashes_argument and len(self._hashed) != 1:
            raise UnsupportedError(f"{len(self._hashed)} expressions are counted, expected 1")
        if self._adds_distinct_counts and (
            aggregate.grouping_sets or len(self._keys) > len(aggregate.keys)
        ):
            raise UnsupportedError("one value could be counted in several partial groups")
        calls = [item for item in self._outputs if item not in self._keys]

        def create_partial(source: Relation) -> Relation:
            grouped = Aggregate((source,), tuple(self._keys), tuple(calls))
            columns = dict(zip(self._keys + calls, grouped.columns, strict=True))
            return Project((grouped,), tuple(columns[item] for item in self._outputs))

        def create_merge(partials: Relation) -> Relation:
            keys = partials.columns[: len(aggregate.keys)]
            return replace(aggregate, inputs=(partials,), keys=keys, aggregates=merged_calls)

        requirement = Requirement("hash", tuple(self._hashed)) if self._hashed else SPLIT
        return Cut(aggregate.inputs[0], requirement, create_partial, create_merge)

    def _store(self, expression: Expression) -> Expression:
        if expression not in self._outputs:
            self._outputs.append(expression)
        return create_column(self._outputs.index(expression), expression.type)

    def _split_call(self, call: Expression) -> Expression:
        if has_template(call, DISTINCT_COUNT_TEMPLATE):
            return self._split_distinct_count(call, call.children[0], call.children[0])
        if has_template(call, REPRESENTATIVE_TEMPLATE) or has_template(call, "max({})"):
            return create_generated(call.type, call.name, self._store(call))
        if call.kind == "aggregate" and call.name == "count" and is_distinct_call(call):
            arguments, _, condition = call.children
            key = argument = arguments.children[0]
            if condition.children:
                template = "CASE WHEN {} THEN {} END"
                key = create_generated(argument.type, template, condition.children[0], argument)
            return self._split_distinct_count(call, argument, key)
        return split_with_rounding(call, self._store)

    def _split_distinct_count(
        self, call: Expression, argument: Expression, key: Expression
    ) -> Expression:
        """`key` is `argument` in the rows that `call` counts, and NULL in the others."""
        if get_column_indexes(argument) & self._row_ids:
            return self._add_distinct_counts(call)
        if self._hashes_argument:
            if not has_exact_equality(argument.type) or not get_column_indexes(argument):
                raise UnsupportedError("the counted expression is constant or of an inexact type")
            self._hashed[argument] = None
            return self._add_distinct_counts(call)
        if key not in self._keys:
            self._keys.append(key)
        return create_generated(call.type, DISTINCT_COUNT_TEMPLATE, self._store(key))

    def _add_distinct_counts(self, call: Expression) -> Expression:
        self._adds_distinct_counts = True
        return merge_counts(call, self._store)
