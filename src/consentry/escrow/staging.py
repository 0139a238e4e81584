"""Pulls an attempt's fragments from their owners."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import nullcontext

from consentry.consent.attempts import Attempts, MemberUnavailableError
from consentry.consent.messages import ReleaseRequest
from consentry.consent.resources import Resources
from consentry.engine.interface import StagedInput, StagedPart
from consentry.escrow.attempts import Execution
from consentry.escrow.slices import Slice, shuffle_slices
from consentry.model.encoding import encode
from consentry.model.errors import DiskWriteError, UnavailableError
from consentry.model.identity import NodeId
from consentry.model.tasks import gather_or_cancel, wait_for_first
from consentry.transport.hedging import hedge, rank_from_node

# More streams overflow the queue of the node's link, which then loses control messages.
LARGE_PULL_COUNT_MAX = 12

SliceObserver = Callable[[Slice, StagedPart], Awaitable[None]]


class Stager:
    def __init__(self, resources: Resources, attempts: Attempts) -> None:
        self._resources = resources
        self._attempts = attempts

    async def stage_slices(
        self, execution: Execution, slices: Sequence[Slice], observer: SliceObserver | None = None
    ) -> list[StagedInput]:
        """Return every one of `slices`, in that order, or raise: there is no partial input.

        `observer` is called with each complete slice. An error that it raises ends the staging.
        """
        permit_set = encode(execution.held.permit_set)
        large_pulls = asyncio.Semaphore(LARGE_PULL_COUNT_MAX)
        parts: dict[int, StagedPart] = {}  # By the identity of the slice

        async def stage_slice(item: Slice) -> None:
            tags = execution.held.get_tags(item.owner)
            request = ReleaseRequest(
                permit_set, item.fragment.name, item.index, item.count, tags=tags
            )
            async with large_pulls if item.is_large else nullcontext():
                parts[id(item)] = await self._pull_slice(execution, item, request)
            if observer is not None:
                await observer(item, parts[id(item)])

        # The first large slices are the sample from which the input size is estimated.
        is_large = any(item.is_large for item in slices)
        order = shuffle_slices(slices, self._resources.environment.random) if is_large else slices
        pulls = gather_or_cancel(map(stage_slice, order))
        await wait_for_first([pulls, self._attempts.watch_approvers(execution.held)])
        return [StagedInput(item.fragment.name, item.owner, parts[id(item)]) for item in slices]

    async def _pull_slice(
        self, execution: Execution, item: Slice, request: ReleaseRequest
    ) -> StagedPart:
        transport, held = self._resources.transport, execution.held
        payload = encode(request)

        async def pull_from_node(node: NodeId) -> StagedPart | DiskWriteError:
            try:
                return await execution.workspace.pull(node, payload, item.is_large)
            except DiskWriteError as error:  # Returned, so that no other replica is tried
                return error

        nodes = rank_from_node(transport, held.approvers[item.owner])
        # Slices, and partitions, are read from different replicas.
        partition = held.attempt.partition
        start = (item.index + (partition.index if partition else 0)) % len(nodes)
        try:
            part = await hedge(transport, nodes[start:] + nodes[:start], pull_from_node)
        except UnavailableError as error:
            raise MemberUnavailableError(str(error), item.owner) from None
        if isinstance(part, DiskWriteError):
            raise part
        return part
