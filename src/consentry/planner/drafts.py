"""A query with its relations, its steps and its group check, before any SQL is written for it."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cached_property

from msgspec import structs

from consentry.dialect.database import SqlError
from consentry.ir.expressions import UnsupportedError
from consentry.ir.plan import (
    Column,
    GroupGuard,
    PlanRequest,
    SqlTraits,
    Step,
)
from consentry.ir.relations import (
    Aggregate,
    Relation,
    Stored,
    list_relations,
    list_saved,
    list_scans,
    replace_relations,
)
from consentry.model.errors import InvalidContractError
from consentry.planner.analysis.lineage import Demand, trace_outputs
from consentry.planner.analysis.rewrite_causes import (
    find_rewrite_cause,
    has_failing_unused_column,
    has_owner_row_count,
)
from consentry.planner.analysis.sql_traits import find_written_traits
from consentry.planner.frontend.binding import report_sql_errors
from consentry.planner.frontend.requests import AnalyzedQuery
from consentry.planner.privacy.group_checks import (
    CHECK_COLUMN_NAMES,
    create_group_check,
    omit_small_groups,
    rewrite_grouping,
)
from consentry.planner.privacy.tokens import TokenPass
from consentry.planner.relation_sql import (
    can_format_relation,
)
from consentry.planner.reuse.blocks import encode_descriptor
from consentry.planner.rewrites.equivalences import unshare_scans
from consentry.planner.rewrites.join_order import has_many_cross_products
from consentry.planner.rewrites.partial_aggregation import (
    PartialAggregation,
)


@dataclass(frozen=True)
class Draft:
    query: AnalyzedQuery
    root: Relation
    steps: Mapping[str, Step]  # By label; their `sql` is not written yet
    has_generated_steps: bool
    is_generated: bool = False
    check: Relation | None = None  # Of `min_group_size`, if the query is in a safe form
    is_measured: bool = False  # A guard lists a table of the query. If not, `check` never runs

    @property
    def checks(self) -> tuple[Relation, ...]:
        return () if self.check is None else (self.check,)

    @cached_property
    def written_traits(self) -> SqlTraits:
        """The traits of the query, or of any of its steps, if that runs as it was written."""
        bound = self.query.bound
        # Unlike a relation, the bound plan also has the joins of an opaque query.
        return structs.replace(
            find_written_traits(self.query.statement.root, bound.root),
            has_positional_join=any(
                node.get("type") == "LOGICAL_POSITIONAL_JOIN" for node in bound.plan_nodes
            ),
        )

    @cached_property
    def can_be_generated(self) -> bool:
        column_count = len(self.query.bound.columns)
        return self.has_generated_steps and can_format_relation(self.root, column_count)


def create_draft(query: AnalyzedQuery, first_step_index: int, guard: GroupGuard | None) -> Draft:
    root, check = unshare_scans(query.root), None
    with suppress(UnsupportedError):  # Only a safe form has a check
        check = create_group_check(root, guard)
    if guard is not None and guard.omits_small_groups:
        root = _omit_groups(query, guard)
    elif guard is not None:
        with suppress(UnsupportedError):  # Such a query needs a waiver
            root = rewrite_grouping(root, guard)
    has_generated_steps = all(can_format_relation(s, len(s.types)) for s in list_saved(root))
    steps = {}
    for index, saved in enumerate(list_saved(root), first_step_index):
        steps[saved.label] = Step(
            name=f"_step_{index}",
            label=saved.label,
            sql="",
            columns=tuple(map(Column, saved.names, saved.types)),
            tables=tuple(dict.fromkeys((s.table.owner, s.table.table) for s in list_scans(saved))),
            descriptor=encode_descriptor(saved if has_generated_steps else None),
        )
    tables = {(scan.table.owner, scan.table.table) for scan in list_scans(root)}
    is_measured = guard is not None and not tables.isdisjoint(guard.tables)
    draft = Draft(query, root, steps, has_generated_steps, check=check, is_measured=is_measured)
    cause = find_rewrite_cause(query.statement.root, query.bound.root)
    if cause is not None and not draft.can_be_generated:
        with report_sql_errors(query.name, query.sql):
            raise cause
    is_rewritten = (
        cause is not None
        or root is not query.root
        or bool(check and (guard or query.bound.checked_parameters))  # It must describe what runs
        or has_many_cross_products(root)
        or has_failing_unused_column(query.bound.root)
        or has_owner_row_count(query.statement.root, query.bound.root)
    )
    return replace(draft, is_generated=is_rewritten and draft.can_be_generated)


def apply_tokens(request: PlanRequest, drafts: Sequence[Draft]) -> tuple[TokenPass, list[Draft]]:
    """The layout describes the relations, so the query must be generated from them."""
    if len(drafts) != 1 or request.saved_steps or request.shared_join_keys:
        raise InvalidContractError("tokenize: requires one query, without steps or shared keys")
    (draft,) = drafts
    with report_sql_errors(draft.query.name, draft.query.sql):
        if draft.query.bound.is_value_dependent or not draft.can_be_generated:
            raise SqlError(
                "the planner cannot prove that this query uses its tokenized columns only by "
                "equality. Avoid table functions, lambdas, row values, ENUM, COLLATE, PIVOT and "
                "USING KEY, and parameters that DuckDB evaluates while binding"
            )
        tokens = TokenPass(request, draft.query, (draft.root, *draft.checks))
        root, *checks = tokens.roots
        draft = replace(draft, root=root, check=next(iter(checks), None), is_generated=True)
        if not draft.can_be_generated:
            raise SqlError("the query is too deep for its tokenized columns")
    return tokens, [draft]


def _omit_groups(query: AnalyzedQuery, guard: GroupGuard) -> Relation:
    try:
        if list_saved(query.root):
            raise UnsupportedError("it saves a step")
        root = omit_small_groups(query.root, guard)
        if not can_format_relation(root, len(query.bound.columns)):
            raise UnsupportedError("an output uses a lambda, a row value or COLLATE")
    except UnsupportedError as error:
        raise InvalidContractError(
            f"omit_small_groups: {query.name} is not in a safe form, because {error}"
        ) from None
    return root


def _list_outputs(draft: Draft) -> list[tuple[Relation, int]]:
    """Return each relation that the escrow evaluates for `draft`, with its column count."""
    column_count = len(draft.query.bound.columns)
    outputs = [(draft.root, column_count)]
    outputs += [(saved, len(saved.types)) for saved in list_saved(draft.root)]
    outputs += [(check, len(CHECK_COLUMN_NAMES)) for check in draft.checks]
    return outputs


def trace_drafts(drafts: Sequence[Draft]) -> dict[Relation, Demand]:
    outputs = (output for draft in drafts for output in _list_outputs(draft))
    return trace_outputs(outputs)


def can_generate_all(draft: Draft) -> bool:
    return all(can_format_relation(*output) for output in _list_outputs(draft))


def has_aggregate(draft: Draft) -> bool:
    return any(isinstance(relation, Aggregate) for relation in list_relations([draft.root]))


def apply_aggregations(draft: Draft, aggregations: Mapping[Relation, PartialAggregation]) -> Draft:
    own = {
        item: aggregations[item] for item in list_relations([draft.root]) if item in aggregations
    }
    if not own:
        return draft
    root = replace_relations(draft.root, {aggregate: item.merge for aggregate, item in own.items()})
    return replace(draft, root=root, is_generated=True, check=None)


def find_stored_names(drafts: Sequence[Draft]) -> set[str]:
    relations = list_relations(draft.root for draft in drafts)
    return {relation.name for relation in relations if isinstance(relation, Stored)}
