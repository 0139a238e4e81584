"""Tells an analyst how a contract could release much less, from its SQL and the catalog alone."""

from collections.abc import Iterator

from consentry.ir.plan import ATTACHED_SCHEMA, Fragment, Plan
from consentry.ir.scans import NotNull
from consentry.wire.contract import Contract

_TIME_TYPES = ("TIMESTAMP",)  # A DATE is more often an attribute than the time of an event


def suggest_reductions(contract: Contract, plan: Plan) -> tuple[str, ...]:
    suggestions = (
        *_suggest_time_ranges(contract, plan),
        *_suggest_owner_joins(plan),
        *_suggest_shared_keys(contract, plan),
    )
    return tuple(dict.fromkeys(suggestions))


def _suggest_time_ranges(contract: Contract, plan: Plan) -> Iterator[str]:
    schemas = {(table.owner, table.table): table for table in contract.computation.tables}
    targets = [flow.target_fragment for flow in plan.key_flows]
    for fragment in plan.fragments:
        columns = schemas[fragment.owner, fragment.table].columns
        names = [column.name for column in columns if column.type.startswith(_TIME_TYPES)]
        if fragment.owner == ATTACHED_SCHEMA:
            continue
        if names and _is_unbounded(fragment, names) and fragment.name not in targets:
            yield (
                f"Every row of {fragment.table} can leave, however old. If the analysis concerns "
                f"a period, add a range such as {names[0]} >= $since."
            )


def _is_unbounded(fragment: Fragment, time_columns: list[str]) -> bool:
    spec = fragment.spec
    bounds = (term for term in spec.inferred_terms if not isinstance(term.predicate, NotNull))
    has_bound = any(name in time_columns for term in bounds for name in term.expression.columns)
    return not (spec.stated_terms or spec.is_aggregated or fragment.reduction or has_bound)


def _suggest_owner_joins(plan: Plan) -> Iterator[str]:
    for join in plan.local_joins:
        source, target = map(plan.get_fragment, (join.source_fragment, join.target_fragment))
        if join.check is not None and source.owner is None and target.owner is None:
            yield (
                f"If {source.table}.{join.source_key} always refers to the same owner's "
                f"{target.table}, also join these tables on _owner. Each owner can then leave out "
                f"its unmatched {target.table} without a check."
            )


def _suggest_shared_keys(contract: Contract, plan: Plan) -> Iterator[str]:
    allows_keys = contract.conditions.allows_single_values and not contract.attached_runs
    for item in plan.key_suggestions if allows_keys else ():
        yield (
            f"With share_join_keys: [{', '.join(item.key_names)}], only the rows of "
            f"{plan.get_fragment(item.target_fragment).table} with a matching "
            f"{item.target_column} would leave. In exchange, its owners would learn those keys, "
            "and every owner must approve that."
        )
