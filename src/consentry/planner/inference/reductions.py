"""Applies every way of releasing less than a plan's flows allow."""

from collections.abc import Callable, Mapping, Sequence

from consentry.model.plan import Plan, PlanRequest
from consentry.planner.inference.narrowing import (
    FragmentReads,
    add_inferred_terms,
    add_unmeasured_sql,
)
from consentry.planner.key_flows import add_key_flows
from consentry.planner.lineage import demand_columns
from consentry.planner.relations import Relation, Scan, list_scans


def reduce_fragments(
    plan: Plan,
    request: PlanRequest,
    outputs: Mapping[Relation, int],
    checks: Sequence[Relation],
    get_fragment_name: Callable[[Scan], str],
) -> Plan:
    """`outputs` holds each query with its column count. `checks` are those of a group guard."""
    roots = [*outputs, *checks]
    reads = FragmentReads(roots, {scan: get_fragment_name(scan) for scan in list_scans(*roots)})
    if request.shared_join_keys:
        plan = add_key_flows(plan, request.shared_join_keys, list(outputs), reads.fragment_names)
    plan = add_inferred_terms(plan, reads)
    # A saved step keeps the sizes of its groups, for the conditions of later contracts.
    if request.saved_steps or request.group_guard is not None:
        return plan
    demands = {root: demand_columns(range(count)) for root, count in outputs.items()}
    return add_unmeasured_sql(plan, reads, demands)
