"""Assembles a computation's plan from the drafts of its queries.

A query runs as its author wrote it, with only its table references, removed conjuncts and saved
CTEs replaced. Where an owner aggregates, a step is reused, a scan is unshared or DuckDB would
return wrong rows, it is generated from its relations.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace

from msgspec import structs

from consentry.dialect.database import format_identifier
from consentry.ir.plan import (
    Plan,
    PlanRequest,
    Query,
    ReusedStep,
    Step,
    TableSchema,
)
from consentry.ir.relations import (
    Aggregate,
    Domain,
    Relation,
    Saved,
    Scan,
    Stored,
    get_readable_columns,
    list_relations,
    list_scans,
    rewrite_relations,
)
from consentry.planner.analysis.join_cycles import has_join_cycle
from consentry.planner.drafts import (
    Draft,
    apply_aggregations,
    apply_tokens,
    create_draft,
    find_stored_names,
    has_aggregate,
    trace_drafts,
)
from consentry.planner.fragments import ScanFragments, format_null_column, format_stored_column
from consentry.planner.frontend.binding import report_sql_errors
from consentry.planner.frontend.requests import analyze_request, find_column_usage
from consentry.planner.inference.reductions import reduce_fragments
from consentry.planner.privacy.group_checks import (
    CHECK_COLUMN_NAMES,
)
from consentry.planner.privacy.tokens import TokenPass, check_row_order
from consentry.planner.relation_sql import (
    format_relation,
    list_iterated_reads,
)
from consentry.planner.rewrites.equivalences import unshare_scans
from consentry.planner.rewrites.group_filters import filter_small_groups
from consentry.planner.rewrites.nearest_joins import is_top_n_exact, needs_sign_columns
from consentry.planner.rewrites.partial_aggregation import (
    find_partial_aggregations,
)


def create_plan(request: PlanRequest) -> Plan:
    """Raises `InvalidContractError`."""
    return create_reduced_plan(Planner(request), request)


def create_reduced_plan(planner: "Planner", request: PlanRequest) -> Plan:
    plan = planner.assemble_plan(planner.aggregated_drafts)
    names = {name for draft in planner.drafts for name in draft.query.bound.checked_parameters}
    plan = structs.replace(plan, checked_parameters=tuple(sorted(names)))
    if plan.tokens is not None:
        return plan  # Reductions, bounds and keys would compare or disclose clear values
    outputs = {draft.root: len(draft.query.bound.columns) for draft in planner.drafts}
    checks = [check for draft in planner.drafts for check in draft.checks if request.group_guard]
    if any(draft.query.bound.is_value_dependent for draft in planner.drafts):
        return plan  # No reduction, and so no shared key, is proved for the statement that runs
    return reduce_fragments(
        plan,
        request,
        outputs,
        checks,
        planner.get_fragment_name,
        planner.scan_fragments.format_read,
    )


class Planner:
    """Derives a request's fragments, which all of its plans read."""

    def __init__(self, request: PlanRequest) -> None:
        self._queries = analyze_request(request)
        self.drafts: list[Draft] = []
        for query in self._queries:
            step_count = sum(len(draft.steps) for draft in self.drafts)
            self.drafts.append(create_draft(query, step_count, request.group_guard))
        self._tokens: TokenPass | None = None
        if request.tokenized_columns:
            self._tokens, self.drafts = apply_tokens(request, self.drafts)
        self.demands = trace_drafts([replace(draft, check=None) for draft in self.drafts])
        roots = [draft.root for draft in self.drafts]
        aggregations = find_partial_aggregations(
            [
                draft.root
                for draft in self.drafts
                if has_aggregate(draft)
                and draft.can_be_generated
                and not (draft.check and request.group_guard)
            ],
            roots,
            self.demands,
            list_relations(draft.root for draft in self.drafts if draft.check),
        )
        if self._tokens is not None and not all(
            self._tokens.allows_aggregation(item.fragment) for item in aggregations.values()
        ):
            aggregations = {}
        self.merges: dict[Relation, Relation] = {
            aggregate: item.merge for aggregate, item in aggregations.items()
        }
        self._aggregated_names = {item.scan: item.fragment.name for item in aggregations.values()}
        self.aggregated_drafts = [apply_aggregations(draft, aggregations) for draft in self.drafts]
        scans = list_scans(*(r for d in self.aggregated_drafts for r in (d.root, *d.checks)))
        is_changed = aggregations or any(draft.check for draft in self.drafts)
        demands = trace_drafts(self.aggregated_drafts) if is_changed else self.demands
        self.scan_fragments = ScanFragments(
            ((scan, demands[scan]) for scan in scans),
            first_index=len(aggregations),
            allows_escrow_filters=self._tokens is None,
        )
        self.fragments = [item.fragment for item in aggregations.values()]
        self.fragments += self.scan_fragments.fragments
        if self._tokens is not None:
            self.fragments = list(map(self._tokens.mark_fragment, self.fragments))
            self._check_row_order()

    def _check_row_order(self) -> None:
        (draft,) = self.drafts
        names = {item.name for item in self.fragments if item.spec.has_tokens}
        scans = [scan for scan in list_scans(draft.root) if self.get_fragment_name(scan) in names]
        with report_sql_errors(draft.query.name, draft.query.sql):
            check_row_order(draft.query, draft.root, scans)

    def get_fragment_name(self, scan: Scan) -> str:
        return self._aggregated_names.get(scan) or self.scan_fragments.get_name(scan)

    def assemble_plan(
        self, drafts: Sequence[Draft], reused_steps: tuple[ReusedStep, ...] = ()
    ) -> Plan:
        steps: list[Step] = []
        queries = tuple(self._format_query(draft, steps) for draft in drafts)
        scans = list_scans(*(draft.root for draft in drafts))
        names = find_stored_names(drafts) | set(map(self.scan_fragments.get_name, scans))
        fragments = tuple(fragment for fragment in self.fragments if fragment.name in names)
        return Plan(
            fragments,
            queries,
            find_column_usage(self._queries, self.fragments),
            tuple(steps),
            reused_steps,
            tokens=self._tokens.layout if self._tokens else None,
        )

    def _format_query(self, draft: Draft, steps: list[Step]) -> Query:
        """Return the query of `draft`, and append its steps to `steps`."""
        format_scan = self.scan_fragments.format_read
        step_queries: dict[str, str] = {}

        def store_step(relation: Relation, inputs: tuple[Relation, ...]) -> Relation:
            if not isinstance(relation, Saved):
                return replace(relation, inputs=inputs)
            step = draft.steps[relation.label]
            if draft.has_generated_steps:
                names = [column.name for column in step.columns]
                sql, traits = format_relation(inputs[0], names, format_scan)
            else:
                sql = self._format_statement(draft, step_queries, relation.label)
                traits = draft.written_traits
            steps.append(structs.replace(step, sql=sql, traits=traits))
            items = (
                f"{format_stored_column(column, step.name)} AS {format_identifier(column.name)}"
                for column in step.columns
            )
            step_queries[relation.label] = f"SELECT {', '.join(items)} FROM {step.name}"
            return Stored((), step.name, step.columns)

        root = unshare_scans(rewrite_relations(draft.root, store_step))
        columns = draft.query.bound.columns
        is_generated = draft.is_generated
        filtered = filter_small_groups(root)
        if (
            filtered is not root
            or list_iterated_reads(root)
            or needs_sign_columns(root, len(columns))
        ) and draft.can_be_generated:  # That test binds every expression, so it comes last.
            root, is_generated = filtered, True
        if is_generated:
            sql, traits = format_relation(root, [item.name for item in columns], format_scan)
        else:
            sql = self._format_statement(draft, step_queries)
            is_exact = is_top_n_exact(root, len(columns), draft.query.bound.plan)
            traits = structs.replace(draft.written_traits, has_exact_top_n=is_exact)
        check_sql = None
        if draft.check is not None and draft.is_measured:
            check_sql = format_relation(draft.check, CHECK_COLUMN_NAMES, format_scan).sql
        has_eager_rewrite = not draft.is_generated and any(
            isinstance(relation, Domain)
            or (isinstance(relation, Aggregate) and relation.grouping_sets)
            for relation in list_relations([draft.query.bound.root])
        )
        return Query(
            draft.query.name,
            sql,
            columns,
            group_check_sql=check_sql,
            has_eager_rewrite=has_eager_rewrite,
            has_join_cycle=has_join_cycle(draft.root),
            traits=traits,
        )

    def _format_statement(
        self, draft: Draft, step_queries: Mapping[str, str], output_label: str | None = None
    ) -> str:
        query = draft.query
        reads = list(map(_format_empty_read, query.bound.tables))  # For the CTEs that nothing reads
        for scan in list_scans(draft.root):
            reads[scan.read_index] = self.scan_fragments.format_table(scan)
        return query.statement.format_for_execution(
            reads, query.removed_conjuncts, step_queries, output_label
        )


def _format_empty_read(table: TableSchema) -> str:
    return f"SELECT {', '.join(map(format_null_column, get_readable_columns(table)))} WHERE false"
