"""Replaces the parts of a query that a saved step already holds."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import accumulate, islice
from typing import Any

from msgspec import structs

from consentry.contracts.parameters import get_python_value
from consentry.dialect.expression_sql import format_expression
from consentry.ir.expressions import (
    Expression,
    UnsupportedError,
    combine_predicates,
    create_column,
    create_null,
    get_column_indexes,
    renumber_columns,
    transform_expression,
)
from consentry.ir.plan import Column, Parameter, ReuseCandidate, ReusedStep
from consentry.ir.relations import (
    Filter,
    Join,
    Project,
    Relation,
    Saved,
    Stored,
    list_relations,
    list_scans,
)
from consentry.planner.analysis.determinism import (
    find_nondeterministic_relations,
    find_positional_reads,
)
from consentry.planner.analysis.lineage import Demand
from consentry.planner.fragments import format_stored_column
from consentry.planner.reuse.blocks import (
    Block,
    Descriptor,
    LeafKey,
    LeafKeys,
    decode_descriptor,
    flatten_relation,
    is_block_operator,
)
from consentry.planner.reuse.implication import Premises

_ASSIGNMENT_COUNT_MAX = 120  # Orders of identical leaves that are tried, as in a 5-way self-join


@dataclass(frozen=True)
class _Candidate:
    index: int
    columns: tuple[Column, ...]
    descriptor: Descriptor
    # Maps the name of each of its parameters to a key of `StepMatcher._values`.
    parameter_names: dict[str, str]
    has_same_owner_order: bool


class StepMatcher:
    """Rewrites relations to read `reused_steps`.

    A reused step applies every filter that the query has on the replaced leaves, including their
    fragments' filters, and keeps only the columns that the query requires.
    """

    def __init__(
        self,
        candidates: Sequence[ReuseCandidate],
        parameters: Sequence[Parameter],
        outputs: Mapping[Relation, int],
        demands: Mapping[Relation, Demand],
        partial_merges: Mapping[Relation, Relation],
    ) -> None:
        self.reused_steps: list[ReusedStep] = []
        self._unfiltered_names: set[str] = set()  # Of `reused_steps`
        self._demands = demands
        self._positional_reads = find_positional_reads(list(outputs), includes_groups=True)
        self._nondeterministic = find_nondeterministic_relations(outputs)
        # For each of those: the indexes of the candidates that hold an evaluation of it
        self._evaluations: dict[Relation, set[int]] = defaultdict(set)
        self._leaf_keys = LeafKeys()
        self._matched: dict[Relation, Relation] = {}
        # Only aggregates leave the owners there, so no step may supply the rows below.
        self._descended: dict[Relation, Relation] = dict(partial_merges)
        self._values: dict[str, Any] = {p.name.lower(): get_python_value(p) for p in parameters}
        own_parameters = {structs.replace(p, name=p.name.lower()) for p in parameters}
        self._candidates = []
        for index, candidate in enumerate(candidates):
            names = {}
            for parameter in candidate.parameters:
                name = parameter.name.lower()
                is_equal = structs.replace(parameter, name=name) in own_parameters
                names[name] = name if is_equal else f"_{index}_{name}"
                self._values[names[name]] = get_python_value(parameter)
            descriptor = decode_descriptor(candidate.step.descriptor)
            if descriptor.leaves:
                self._candidates.append(
                    _Candidate(
                        index,
                        candidate.step.columns,
                        descriptor,
                        names,
                        candidate.has_same_owner_order,
                    )
                )
        self._candidates.sort(key=lambda candidate: -len(candidate.descriptor.leaves))

    def rewrite(self, relation: Relation, *, inlines_steps: bool = False) -> Relation:
        if relation not in self._matched:
            self._matched[relation] = self._match(relation, inlines_steps) or self._descend(
                relation
            )
        return self._matched[relation]

    def has_repeated_evaluation(self) -> bool:
        """Return whether the rewrites read two evaluations of a nondeterministic relation."""
        return any(
            len(indexes) > 1 or relation in self._descended
            for relation, indexes in self._evaluations.items()
        )

    def _is_whole_step(self, relation: Relation) -> bool:
        """Return whether `relation` has all rows of a candidate, and only columns of it."""
        if isinstance(relation, Project) and all(e.kind == "column" for e in relation.expressions):
            return self._is_whole_step(relation.inputs[0])
        return isinstance(relation, Stored) and relation.name in self._unfiltered_names

    def _descend(self, relation: Relation) -> Relation:
        if relation not in self._descended:
            inputs = tuple(
                self._descend(child)
                if is_block_operator(relation)
                else self.rewrite(child, inlines_steps=isinstance(relation, Saved))
                for child in relation.inputs
            )
            # A copy would have the terms and the expiry of its source, and so serve nothing more.
            is_copy = isinstance(relation, Saved) and self._is_whole_step(inputs[0])
            self._descended[relation] = inputs[0] if is_copy else replace(relation, inputs=inputs)
        return self._descended[relation]

    def _match(self, relation: Relation, inlines_steps: bool) -> Relation | None:
        if isinstance(relation, Saved):
            return None
        try:
            original = flatten_relation(relation, inlines_steps=inlines_steps)
        except UnsupportedError:
            return None
        demand = self._demands[relation]
        outputs = (
            e if i in demand else create_null(e.type) for i, e in enumerate(original.outputs)
        )
        block = replace(original, outputs=tuple(outputs))
        for candidate in self._candidates:
            while replaced := self._apply_candidate(block, candidate):
                block = replaced
        if block.leaves == original.leaves:
            return None
        source, *others = map(self._descend, block.leaves)
        for leaf in others:
            source = Join((source, leaf), "INNER")
        source = Filter((source,), block.predicates) if block.predicates else source
        return Project((source,), block.outputs)

    def _apply_candidate(self, block: Block, candidate: _Candidate) -> Block | None:
        keys = list(map(self._find_key, block.leaves))
        for key in candidate.descriptor.leaves:
            if any(candidate.parameter_names.get(name) != name for name in key.parameter_names):
                return None
            if keys.count(key) < candidate.descriptor.leaves.count(key):
                return None
        assignments = _iter_assignments(candidate.descriptor.leaves, keys, ())
        for assignment in islice(assignments, _ASSIGNMENT_COUNT_MAX):
            try:
                return self._replace_leaves(block, candidate, assignment)
            except UnsupportedError:
                continue
        return None

    def _find_key(self, leaf: Relation) -> LeafKey | None:
        try:
            return self._leaf_keys.get_key(leaf)
        except UnsupportedError:
            return None

    def _replace_leaves(
        self, block: Block, candidate: _Candidate, assignment: Sequence[int]
    ) -> Block:
        """Replace `block.leaves[assignment[i]]`, for every `i`, by the candidate's leaf `i`."""
        replaced = [block.leaves[index] for index in assignment]
        self._check_row_order(replaced, candidate)
        offsets = [0, *accumulate(len(leaf.types) for leaf in block.leaves)]
        covered = [i for leaf in assignment for i in range(offsets[leaf], offsets[leaf + 1])]
        remaining = sorted(set(range(block.width)) - set(covered))

        def translate(expression: Expression) -> Expression:
            expression = renumber_columns(expression, covered.__getitem__)
            return _rename_parameters(expression, candidate.parameter_names)

        def is_local(predicate: Expression) -> bool:
            return get_column_indexes(predicate) <= set(covered)

        own_predicates = block.predicates + block.owner_predicates
        step_predicates = list(map(translate, candidate.descriptor.predicates))
        if not all(map(Premises(own_predicates, self._values).implies, step_predicates)):
            raise UnsupportedError("the step lacks rows that the query reads")
        step = Premises(step_predicates, self._values)
        # The step's columns are numbered after the block's.
        step_columns = {
            step.normalize(translate(output)): create_column(block.width + index, output.type)
            for index, output in reversed(list(enumerate(candidate.descriptor.outputs)))
            if get_column_indexes(output)
        }

        def read_step(expression: Expression) -> Expression:
            result = transform_expression(expression, lambda e: step_columns.get(step.normalize(e)))
            if not get_column_indexes(result).isdisjoint(covered):
                raise UnsupportedError("the step lacks a column that the query reads")
            return result

        filters = [read_step(p) for p in own_predicates if is_local(p) and not step.implies(p)]
        groups = [
            [read_step(item) for item in block.predicates if not is_local(item)],
            [read_step(item) for item in block.owner_predicates if not is_local(item)],
            [read_step(item) for item in block.outputs],
        ]
        read = sorted(i for items in groups for i in get_column_indexes(*items) if i >= block.width)
        read = list(dict.fromkeys(read))
        columns = dict(enumerate(candidate.columns, block.width))
        stored = self._add_reused_step(candidate.index, columns, read, filters)
        for relation in self._nondeterministic.intersection(list_relations(replaced)):
            self._evaluations[relation].add(candidate.index)
        leaves = (*(leaf for i, leaf in enumerate(block.leaves) if i not in assignment), stored)
        predicates, owner_predicates, outputs = (
            tuple(renumber_columns(item, [*remaining, *read].index) for item in items)
            for items in groups
        )
        return Block(leaves, predicates, owner_predicates, outputs)

    def _check_row_order(self, leaves: Sequence[Relation], candidate: _Candidate) -> None:
        if not self._positional_reads.isdisjoint(leaves):
            raise UnsupportedError("the step may not have its rows in table order")
        unions = (scan for scan in list_scans(*leaves) if scan.table.owner is None)
        if not candidate.has_same_owner_order and not self._positional_reads.isdisjoint(unions):
            raise UnsupportedError("the step depends on the order of the owners")

    def _add_reused_step(
        self,
        candidate_index: int,
        columns: Mapping[int, Column],
        read: list[int],
        filters: list[Expression],
    ) -> Stored:
        def get_column_sql(index: int) -> str:
            return format_stored_column(columns[index], "saved_step")

        schema = tuple(Column(f"c{i}", columns[index].type) for i, index in enumerate(read))
        items = [f"{get_column_sql(index)} AS c{i}" for i, index in enumerate(read)]
        sql = f"SELECT {', '.join(items) or 'true AS _row'} FROM saved_step"
        if filters:
            sql += f" WHERE {format_expression(combine_predicates('AND', filters), get_column_sql)}"
        for step in self.reused_steps:
            if (step.candidate_index, step.sql) == (candidate_index, sql):
                return Stored((), step.name, schema)
        name = f"_reused_{len(self.reused_steps)}"
        self.reused_steps.append(ReusedStep(name, candidate_index, sql))
        if not filters:
            self._unfiltered_names.add(name)
        return Stored((), name, schema)


def _iter_assignments(
    required: Sequence[LeafKey], available: Sequence[LeafKey | None], chosen: tuple[int, ...]
) -> Iterator[tuple[int, ...]]:
    """Yield each way to give every key of `required` its own index of `available`."""
    if len(chosen) == len(required):
        yield chosen
        return
    for index, key in enumerate(available):
        if key == required[len(chosen)] and index not in chosen:
            yield from _iter_assignments(required, available, (*chosen, index))


def _rename_parameters(expression: Expression, names: Mapping[str, str]) -> Expression:
    return transform_expression(
        expression,
        lambda item: (
            structs.replace(item, name=names[item.name]) if item.kind == "parameter" else None
        ),
    )
