"""Decides for which joins the escrow may check that each owner's rows reference only its own.

Owners see whether they are then asked for the matching rows or for all. That is one bit about other
owners' rows, and a crafted filter chooses which. See journal/local-joins.md.
"""

from collections.abc import Mapping

from consentry.ir.plan import LocalJoin, Plan
from consentry.protocol.containment import is_check_declared
from consentry.wire.consent import Permit
from consentry.wire.contract import Contract


def list_checked_joins(
    contract: Contract, plan: Plan, permits: Mapping[str, Permit]
) -> list[LocalJoin]:
    """`permits` are those of all approvers. The targets of the other joins are released whole."""
    # 1. P1: a condition or a column limit exists to keep such a bit from a requester.
    conditions = [contract.conditions, *(permit.conditions for permit in permits.values())]
    if not all(item.allows_single_values for item in conditions):
        return []
    if any(permit.has_column_limits for permit in permits.values()):
        return []
    # 2. P1: the approved flows declare the check.
    return [
        join
        for join in plan.local_joins
        if join.check is not None and is_check_declared(contract.flows, plan, join)
    ]
