"""Lets the escrow skip the segments of a large fragment that match no key of a small one."""

from msgspec.structs import replace

from consentry.ir.expressions import INTEGER_TYPES
from consentry.ir.plan import Plan, SegmentFilter
from consentry.ir.predicates import can_fail
from consentry.planner.inference.key_flows import format_keys_sql
from consentry.planner.inference.reads import FragmentReads

_KEY_TYPES = (*INTEGER_TYPES[:-2], "VARCHAR", "UUID")


def add_segment_filters(plan: Plan, reads: FragmentReads) -> Plan:
    filters = (
        SegmentFilter(
            source.fragment.name,
            target.fragment.name,
            target.text,
            format_keys_sql(source.format_on_output(), source.fragment.name),
        )
        for source, target, _ in reads.list_matches()
        if target.expression.kind == "column"
        and source.expression.type == target.expression.type
        and target.expression.type in _KEY_TYPES
        and not can_fail(source.expression)  # A join with an empty target would hide the error.
        and len(target.fragment.columns) > 1
        and not target.fragment.spec.is_aggregated
    )
    return replace(plan, segment_filters=tuple(dict.fromkeys(filters)))
