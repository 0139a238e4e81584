"""Pulls an attempt's fragments from their owners."""

import asyncio
from collections.abc import Sequence
from contextlib import nullcontext

from consentry.consent.attempts import Attempts, HeldAttempt, MemberUnavailableError
from consentry.consent.messages import ReleaseRequest
from consentry.consent.resources import Resources
from consentry.engine.interface import StagedInput, Workspace
from consentry.model.contract import Contract
from consentry.model.encoding import encode
from consentry.model.errors import UnavailableError
from consentry.model.plan import Fragment, Plan
from consentry.model.tasks import gather_or_cancel, wait_for_first
from consentry.transport.hedging import hedge, rank_from_node

_SLICE_BYTES = 64 << 20
_SLICES_PER_FRAGMENT_MAX = 10
# More streams overflow the queue of the node's link. Its pongs are then lost, so the driver repeats
# the job on other nodes.
LARGE_PULL_COUNT_MAX = 12


def _list_flows(contract: Contract, plan: Plan) -> list[tuple[Fragment, str]]:
    return [
        (fragment, owner) for owner in contract.owners for fragment in plan.get_fragments(owner)
    ]


def _get_size_class(held: HeldAttempt, fragment: Fragment, owner: str) -> int:
    return max(0, held.grants[owner].size_classes.get(fragment.table, 0))


def estimate_stored_bytes(contract: Contract, plan: Plan, held: HeldAttempt) -> int:
    """Return the stored size of the columns that the plan reads, before any row filter."""
    column_counts = {
        (schema.owner, schema.table): len(schema.columns) for schema in contract.computation.tables
    }
    return sum(
        _get_size_class(held, fragment, owner)
        * len(fragment.columns)
        // column_counts[fragment.owner, fragment.table]
        for fragment, owner in _list_flows(contract, plan)
    )


async def stage_inputs(
    resources: Resources,
    attempts: Attempts,
    workspace: Workspace,
    contract: Contract,
    plan: Plan,
    held: HeldAttempt,
) -> Sequence[StagedInput]:
    """Return every slice of every fragment of `plan`, or raise: there is no partial input."""
    transport = resources.transport
    permit_set = encode(held.permit_set)
    large_pulls = asyncio.Semaphore(LARGE_PULL_COUNT_MAX)

    async def pull_slice(fragment: Fragment, owner: str, index: int, count: int) -> StagedInput:
        request = encode(ReleaseRequest(permit_set, fragment.name, index, count))
        nodes = rank_from_node(transport, held.approvers[owner])
        start = index % len(nodes)  # Slices are read from different replicas
        is_large = _get_size_class(held, fragment, owner) >= _SLICE_BYTES
        try:
            async with large_pulls if is_large else nullcontext():
                part = await hedge(
                    transport,
                    nodes[start:] + nodes[:start],
                    lambda node: workspace.pull(node, request, is_large),
                )
        except UnavailableError as error:
            raise MemberUnavailableError(str(error), owner) from None
        return StagedInput(fragment.name, owner, part)

    async def pull_slices() -> list[StagedInput]:
        pulls = []
        for fragment, owner in _list_flows(contract, plan):
            count = _get_size_class(held, fragment, owner) // _SLICE_BYTES
            count = min(max(count, 1), _SLICES_PER_FRAGMENT_MAX)
            pulls += [pull_slice(fragment, owner, index, count) for index in range(count)]
        return await gather_or_cancel(pulls)

    return await wait_for_first([pull_slices(), attempts.watch_approvers(held)])
