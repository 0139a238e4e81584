"""Derives the stages of a plan, and the hash keys that its owners accept."""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace

import duckdb
from msgspec import structs

from consentry.dialect.database import format_identifier
from consentry.dialect.expression_sql import has_sql_form
from consentry.ir.expressions import (
    Expression,
    UnsupportedError,
    get_column_indexes,
    iter_subexpressions,
)
from consentry.ir.graph import StagePlan
from consentry.ir.plan import STAGED_ROW_ID, Column, Fragment, PlanRequest, Query, ReusedStep
from consentry.ir.predicates import is_hashable, is_key_equality
from consentry.ir.relations import (
    Aggregate,
    DistinctOn,
    Domain,
    Filter,
    Join,
    Project,
    Relation,
    Saved,
    Scan,
    Stored,
    Window,
    list_relations,
    list_scans,
    replace_relations,
    rewrite_relations,
)
from consentry.ir.scans import Distinct
from consentry.ir.stages import (
    FragmentKeys,
    FragmentLayout,
    StageRequest,
    format_fragment_hash,
)
from consentry.model.encoding import compute_digest
from consentry.planner.analysis.determinism import find_positional_reads
from consentry.planner.analysis.join_cycles import has_join_cycle
from consentry.planner.distribution.assembly import Assembler, create_query, format_key
from consentry.planner.distribution.estimates import RowEstimator, estimate_row_bytes
from consentry.planner.distribution.expansions import expand_operators
from consentry.planner.distribution.guarded_queries import project_grouping
from consentry.planner.distribution.keys import get_partition_keys, trace_keys
from consentry.planner.distribution.partitionings import HashKeys
from consentry.planner.distribution.placement import FragmentFacts, PlacementSearch
from consentry.planner.distribution.saved_steps import (
    describe_step,
    list_loads,
    name_steps,
)
from consentry.planner.drafts import Draft
from consentry.planner.planning import Planner
from consentry.planner.privacy.group_checks import CHECK_COLUMN_NAMES
from consentry.planner.reuse.planning import match_steps
from consentry.planner.rewrites.equivalences import simplify_row_counts
from consentry.planner.rewrites.join_order import order_joins
from consentry.planner.scan_terms import describe_expression

_RELATION_COUNT_MAX = 1000
_SPREAD_COLUMN_COUNT_MAX = 4
_NO_HASH = HashKeys(())


def find_hash_keys(request: PlanRequest) -> tuple[FragmentKeys, ...]:
    """Return the keys of each fragment of the request's plan. No size affects them."""
    sources = _Sources(Planner(request))
    return tuple(sources.format_keys(fragment) for fragment in sources.plan.fragments)


def create_stage_plan(request: StageRequest) -> StagePlan | None:
    """Return None if one job has to run the whole plan, or if stages would gain nothing."""
    with suppress(UnsupportedError):
        stage_plan = _create_stage_plan(request)
        # Only in generated SQL is the working table a join's right input, whose hash table fits.
        has_recursion = any(
            query.traits.has_generated_recursion for query in stage_plan.final.queries
        )
        if has_recursion or not all(stage.is_single for stage in stage_plan.stages):
            return stage_plan
    return None


class _Sources:
    """The fragments of a plan, as the relations that stages read."""

    def __init__(self, planner: Planner) -> None:
        self._fragments = planner.scan_fragments
        self.plan = planner.assemble_plan(planner.aggregated_drafts)
        roots = tuple(r for draft in planner.aggregated_drafts for r in (draft.root, *draft.checks))
        relations = list_relations([self.replace_scans(Relation(roots), keeps_steps=False)])
        self._leaves = {item.name: item for item in relations if isinstance(item, Stored)}
        self._subjects = {self._fragments.get_name(s): s.table.subject for s in list_scans(*roots)}
        self._keys = {item.name: self._list_columns(item) for item in self.plan.fragments}
        for relation in relations:
            self._add_derived_keys(relation)

    def replace_scans(self, root: Relation, *, keeps_steps: bool) -> Relation:
        """Also replace the relations that only mark a role in the statement."""

        def rewrite(relation: Relation, inputs: tuple[Relation, ...]) -> Relation:
            match relation:
                case Scan():
                    names = [*relation.names[:-1], STAGED_ROW_ID]
                    schema = tuple(map(Column, names, relation.types))
                    stored = Stored((), self._fragments.get_name(relation), schema)
                    filters = self._fragments.list_escrow_filters(relation)
                    return Filter((stored,), tuple(filters)) if filters else stored
                case Domain():
                    return Aggregate(inputs, relation.expressions, ())
                case Saved() if not keeps_steps:
                    return inputs[0]
            return replace(relation, inputs=inputs)

        return rewrite_relations(root, rewrite)

    def describe_fragment(self, fragment: Fragment, byte_count: int) -> FragmentFacts:
        """`fragment.spec` has any reduction that its owners apply."""
        leaf, subject = self._leaves[fragment.name], self._subjects.get(fragment.name)
        columns = {item.name: key for item, key in zip(leaf.schema, leaf.columns, strict=True)}
        spec, keys = fragment.spec, []
        if isinstance(spec.reduction, Distinct):
            keys = [o for o in spec.outputs if o.column.name not in spec.reduction.minimum_columns]
        return FragmentFacts(
            byte_count,
            self._keys[fragment.name],
            columns.get(subject or ""),
            [columns[item.column.name] for item in keys or spec.grouping_keys],
        )

    def format_keys(self, fragment: Fragment) -> FragmentKeys:
        schema = self._leaves[fragment.name].schema

        def format_column(index: int) -> str:
            return f"CAST({format_identifier(schema[index].name)} AS {schema[index].type})"

        keys = self._keys[fragment.name]
        columns = sorted(self._list_columns(fragment), key=lambda c: estimate_row_bytes([c.type]))
        wide_columns = [column for column in columns if estimate_row_bytes([column.type]) > 4]
        # Narrow types have few values, and text is slow to hash.
        spread = list(dict.fromkeys(wide_columns + columns))[:_SPREAD_COLUMN_COUNT_MAX]
        return FragmentKeys(
            fragment.name,
            tuple(describe_expression(k, format_key(k, format_column), schema) for k in keys),
            tuple(format_column(column.index) for column in spread),
        )

    def create_layout(self, fragment: Fragment, hash_keys: HashKeys) -> FragmentLayout:
        indexes = tuple(map(self._keys[fragment.name].index, hash_keys.keys))
        keys_digest = compute_digest(self.format_keys(fragment))
        return FragmentLayout(fragment.name, indexes, hash_keys.spreads_nulls, keys_digest)

    def _list_columns(self, fragment: Fragment) -> list[Expression]:
        """Return the released columns, without partial aggregates."""
        names = {item.column.name for item in fragment.spec.outputs if not item.is_aggregate}
        leaf = self._leaves[fragment.name]
        columns = zip(leaf.schema, leaf.columns, strict=True)
        return [item for column, item in columns if column.name in names and is_hashable(item)]

    def _add_derived_keys(self, relation: Relation) -> None:
        """Add the keys of `relation` that are functions of one fragment's column keys."""
        source = relation.inputs[0] if relation.inputs else relation
        if isinstance(relation, Join):
            source = Join(relation.inputs, "INNER")
        for operand in filter(is_hashable, _iter_keys(relation)):
            for leaf, (key,) in trace_keys(source, [operand]):
                known = self._keys[leaf.name]
                is_released = all(leaf.columns[i] in known for i in get_column_indexes(key))
                # An owner would hash a parameter's clear value, and a stage its token.
                if self.plan.tokens and any(
                    i.kind == "parameter" for i in iter_subexpressions(key)
                ):
                    continue
                if key not in known and is_released and is_hashable(key) and has_sql_form(key):
                    known.append(key)


def _iter_keys(relation: Relation) -> Iterator[Expression]:
    match relation:
        case Filter(predicates=predicates) | Join(conditions=predicates):
            for equality in filter(is_key_equality, iter_subexpressions(*predicates)):
                yield from equality.children
        case Aggregate() | DistinctOn():
            yield from relation.keys
        case Window():
            yield from (key for call in relation.expressions for key in get_partition_keys(call))


def _create_stage_plan(request: StageRequest) -> StagePlan:
    planner = Planner(request.request)
    drafts, reused_steps = planner.aggregated_drafts, tuple[ReusedStep, ...]()
    if request.reuse is not None:
        drafts, reused_steps = match_steps(planner, request.reuse)
    statements = [item for draft in drafts for item in _list_statements(draft, request)]
    if len(list_relations(statements)) > _RELATION_COUNT_MAX:
        raise UnsupportedError(f"the plan has more than {_RELATION_COUNT_MAX} relations")
    sources, fragment_bytes = _Sources(planner), dict(request.fragment_bytes)
    plan = planner.assemble_plan(drafts, reused_steps) if reused_steps else sources.plan
    fragments, steps = plan.fragments, {step.name: step for step in plan.steps}
    root = simplify_row_counts(Relation(tuple(statements)))
    root = sources.replace_scans(root, keeps_steps=True)
    positional_reads = find_positional_reads(root.inputs, includes_groups=False)
    positional_names = [item.name for item in positional_reads if isinstance(item, Stored)]
    loads = list_loads(root, reused_steps)
    indexes = {step.name: step.candidate_index for step in reused_steps}
    sizes = {load.name: request.step_sizes[indexes[load.name]] for load in loads}
    row_counts = {name: size.row_count for name, size in sizes.items()}
    estimator = RowEstimator(fragments, fragment_bytes, row_counts)
    root = expand_operators(
        order_joins(root, estimator.estimate),
        estimator,
        dict(request.integers),
        request.memory_bytes,
    )
    released = fragments if request.measures_groups else [f.apply_reduction() for f in fragments]
    facts = {f.name: sources.describe_fragment(f, fragment_bytes[f.name]) for f in released}
    facts |= {name: describe_step(size) for name, size in sizes.items()}
    # One task reads such a fragment whole, as it does a small one.
    facts |= {name: replace(facts[name], byte_count=0) for name in positional_names}
    placement = PlacementSearch(root, facts, estimator, request.bucket_count).find_placement()
    choices = placement.exchanges.choices
    layouts = tuple(sources.create_layout(f, choices.get(f.name, _NO_HASH)) for f in fragments)
    hashes = {
        fragment.name: format_fragment_hash(sources.format_keys(fragment), layout)
        for fragment, layout in zip(fragments, layouts, strict=True)
        if layout.key_indexes
    }
    assembler = Assembler(placement, hashes, steps)
    saved = [*assembler.final_steps, *(step for item in assembler.stages for step in item.steps)]
    if sorted(step.name for step in saved) != sorted(steps):
        raise UnsupportedError("a step is not saved by exactly one stage")
    relations = iter(assembler.statements)
    final = structs.replace(
        plan,
        fragments=tuple(item for item in fragments if item.name in assembler.final_inputs),
        queries=tuple(_format_query(item, relations, request.measures_groups) for item in drafts),
        steps=tuple(assembler.final_steps),
        reused_steps=tuple(item for item in reused_steps if item.name in assembler.final_inputs),
    )
    return StagePlan(
        layouts,
        # `_list_statements` gives the stages of a checked query nothing but its safe form.
        tuple(structs.replace(s, is_total=request.measures_groups) for s in assembler.stages),
        final,
        tuple(name for name in assembler.final_inputs if name not in facts),
        tuple(assembler.numbered_fragments),
        duckdb.__version__,
        tuple(loads),
    )


def _list_statements(draft: Draft, request: StageRequest) -> tuple[Relation, ...]:
    """Return what the last stage evaluates for `draft`: its query, or its groups and check."""
    if not draft.has_generated_steps:
        raise UnsupportedError("a step has no generated SQL")
    if not request.measures_groups:
        columns = draft.root.columns[: len(draft.query.bound.columns)]
        return name_steps(draft, [Project((draft.root,), columns)])
    if draft.check is None or not draft.is_measured:
        raise UnsupportedError("the query has no group check, so its job refuses it")
    _, groups = project_grouping(draft.root)
    return name_steps(draft, [groups, Project((draft.check,), draft.check.columns)])


def _format_query(draft: Draft, relations: Iterator[Relation], measures_groups: bool) -> Query:
    columns, relation, check_sql = draft.query.bound.columns, next(relations), None
    if measures_groups:
        grouping, _ = project_grouping(draft.root)
        relation = replace_relations(draft.root, {grouping: relation})
        check = next(relations)
        check_sql = create_query("", check, tuple(map(Column, CHECK_COLUMN_NAMES, check.types))).sql
    return structs.replace(
        create_query(draft.query.name, relation, columns),
        group_check_sql=check_sql,
        has_join_cycle=has_join_cycle(relation),
    )
