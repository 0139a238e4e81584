"""Resolves a partition scheme. Owners and escrow nodes each derive its plan for themselves."""

from consentry.engine.interface import Engine
from consentry.model.consent import PartitionScheme
from consentry.model.contract import Contract
from consentry.model.encoding import compute_digest
from consentry.model.errors import ConflictError
from consentry.model.plan import PartitionPlan


async def resolve_scheme(
    engine: Engine, contract: Contract, scheme: PartitionScheme
) -> PartitionPlan:
    """Raises `ConflictError` if this node's planner or hash function differs from the scheme's."""
    for plan in await engine.create_partition_plans(contract.computation, scheme.measures_groups):
        if compute_digest(plan) == scheme.plan_id:
            return plan
    raise ConflictError(f"this node derives no partition plan with plan_id={scheme.plan_id!r}")
