"""Resolves a partition scheme. Owners and escrow nodes each derive its plan for themselves."""

from consentry.engine.interface import Engine
from consentry.model.consent import PartitionScheme
from consentry.model.contract import Contract
from consentry.model.encoding import compute_digest
from consentry.model.errors import ConflictError
from consentry.model.plan import PartitionPlan


async def list_partition_plans(
    engine: Engine, contract: Contract, measures_groups: bool
) -> list[PartitionPlan]:
    """Return the plans that read the contract's own fragments.

    Another version of the planner may have derived other fragments from the same computation.
    """
    approved = {item.name: (item.sql, item.columns) for item in contract.plan.fragments}
    return [
        plan
        for plan in await engine.create_partition_plans(contract.computation, measures_groups)
        if all(
            approved.get(item.fragment_name) == (fragment.sql, fragment.columns)
            for item in plan.inputs
            for fragment in [plan.partial.get_fragment(item.name)]
        )
    ]


async def resolve_scheme(
    engine: Engine, contract: Contract, scheme: PartitionScheme
) -> PartitionPlan:
    """Raises `ConflictError` if this node's planner or hash function differs from the scheme's."""
    for plan in await list_partition_plans(engine, contract, scheme.measures_groups):
        if compute_digest(plan) == scheme.plan_id:
            return plan
    raise ConflictError(f"this node derives no partition plan with plan_id={scheme.plan_id!r}")
