"""Decides for which joins the escrow may check that each owner's rows reference only its own.

Owners see whether they are then asked for the matching rows or for all. That is one bit about other
owners' rows, and a crafted filter chooses which. See journal/local-joins.md.
"""

from consentry.ir.plan import LocalJoin, Plan
from consentry.protocol.constraints import Constraints
from consentry.protocol.containment import is_check_declared
from consentry.wire.flows import Flows


def list_checked_joins(flows: Flows, plan: Plan, constraints: Constraints) -> list[LocalJoin]:
    """P1: return the joins whose check is declared and allowed. Other targets are sent whole."""
    joins = plan.local_joins if constraints.allows_pass("key_checks") else ()
    return [join for join in joins if join.check and is_check_declared(flows, plan, join)]
