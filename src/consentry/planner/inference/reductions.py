"""Applies every way of releasing less than a plan's fragments hold."""

from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from consentry.ir.plan import KeySuggestion, Plan, PlanRequest
from consentry.ir.relations import Relation, Scan, list_scans
from consentry.planner.analysis.lineage import demand_columns
from consentry.planner.inference.key_flows import add_key_flows, choose_routes, list_routes
from consentry.planner.inference.local_joins import add_local_joins
from consentry.planner.inference.narrowing import (
    add_encoding_hints,
    add_inferred_terms,
    add_row_reductions,
)
from consentry.planner.inference.reads import FragmentReads, names_values
from consentry.planner.inference.segment_filters import add_segment_filters
from consentry.planner.relation_sql import ScanFormatter


def reduce_fragments(
    plan: Plan,
    request: PlanRequest,
    outputs: Mapping[Relation, int],
    checks: Sequence[Relation],
    get_fragment_name: Callable[[Scan], str],
    format_scan: ScanFormatter,
) -> Plan:
    """`outputs` holds each query with its column count. `checks` are those of a group guard."""
    roots = {**outputs, **{check: len(check.types) for check in checks}}
    reads = FragmentReads(plan, roots, {s: get_fragment_name(s) for s in list_scans(*roots)})
    routes = (
        choose_routes(plan, reads, request.shared_join_keys) if request.shared_join_keys else []
    )
    sources = {name for route in routes for name in route.input_names}
    plan = add_inferred_terms(plan, reads, sources)
    # A saved step keeps duplicate rows for later contracts, and a guard counts them.
    is_measured = bool(request.saved_steps) or request.group_guard is not None
    if not is_measured:
        demands = {root: demand_columns(range(count)) for root, count in outputs.items()}
        plan = add_row_reductions(plan, reads, demands, sources)
    plan = add_encoding_hints(plan, reads)
    if routes:
        return add_key_flows(plan, routes, format_scan)
    plan = add_segment_filters(plan, reads)
    plan = add_local_joins(plan, reads, allows_checks=not is_measured)
    return plan if is_measured else replace(plan, key_suggestions=_suggest_keys(plan, reads))


def _suggest_keys(plan: Plan, reads: FragmentReads) -> tuple[KeySuggestion, ...]:
    """Return the best route to each fragment that its source probably narrows a lot."""
    local_targets = [join.target_fragment for join in plan.local_joins if join.check is None]
    suggestions: dict[str, KeySuggestion] = {}
    for route in list_routes(plan, reads, None):
        target, source = route.target.fragment, route.sources[0].fragment
        is_selective = reads.estimate_selectivity(source) > reads.estimate_selectivity(target)
        # A range says little about which side is the short list that may be disclosed.
        is_lookup = is_selective and any(map(names_values, route.sources[0].scan.filters))
        if route.is_usable and (route.trace or is_lookup) and target.name not in local_targets:
            suggestion = KeySuggestion(tuple(route.key_names), target.name, route.target.text)
            suggestions.setdefault(target.name, suggestion)
    return tuple(suggestions.values())
