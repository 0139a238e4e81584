"""Pulls an attempt's fragments from their owners."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import nullcontext

from consentry.consent.attempts import Attempts, MemberUnavailableError
from consentry.consent.messages import ReleaseRequest
from consentry.consent.resources import Resources
from consentry.engine.interface import StagedInput, StagedPart
from consentry.escrow.attempts import Execution
from consentry.escrow.join_keys import KeySender, KeySet, collect_key_set
from consentry.escrow.slices import Slice, list_reduced_slices, shuffle_slices
from consentry.model.encoding import encode
from consentry.model.errors import DiskWriteError, UnavailableError
from consentry.model.identity import NodeId
from consentry.model.plan import KeyFlow
from consentry.model.tasks import gather_or_cancel, wait_for_first
from consentry.transport.hedging import hedge, rank_from_node

# More streams overflow the queue of the node's link, which then loses control messages.
LARGE_PULL_COUNT_MAX = 12

SliceObserver = Callable[[Slice, StagedPart], Awaitable[None]]


class Stager:
    def __init__(self, resources: Resources, attempts: Attempts, key_sender: KeySender) -> None:
        self._resources = resources
        self._attempts = attempts
        self._key_sender = key_sender

    async def stage_slices(
        self,
        execution: Execution,
        slices: Sequence[Slice],
        observer: SliceObserver | None = None,
        key_sets: Mapping[str, KeySet] = {},
    ) -> list[StagedInput]:
        """Return every one of `slices`, in that order, or raise: there is no partial input.

        `observer` is called with each complete slice. An error that it raises ends the staging.
        `key_sets` narrow the fragments by whose names they are indexed.
        """
        permit_set = encode(execution.held.permit_set)
        large_pulls = asyncio.Semaphore(LARGE_PULL_COUNT_MAX)
        parts: dict[int, StagedPart] = {}  # By the identity of the slice

        async def stage_slice(item: Slice) -> None:
            key_set = key_sets.get(item.fragment.name)
            async with large_pulls if item.is_large else nullcontext():
                parts[id(item)] = await self._pull_slice(execution, item, permit_set, key_set)
            if observer is not None:
                await observer(item, parts[id(item)])

        # The first large slices are the sample from which the input size is estimated.
        is_large = any(item.is_large for item in slices)
        order = shuffle_slices(slices, self._resources.environment.random) if is_large else slices
        pulls = gather_or_cancel(map(stage_slice, order))
        await wait_for_first([pulls, self._attempts.watch_approvers(execution.held)])
        return [StagedInput(item.fragment.name, item.owner, parts[id(item)]) for item in slices]

    async def stage_with_keys(
        self,
        execution: Execution,
        slices: Sequence[Slice],
        flows: Sequence[KeyFlow],
        memory_bytes: int,
    ) -> list[StagedInput]:
        """Stage the targets of `flows` last, each narrowed by the keys of its complete source."""
        targets = {flow.target_fragment for flow in flows}
        first = [item for item in slices if item.fragment.name not in targets]
        inputs = await self.stage_slices(execution, first)
        last, key_sets = [], {}
        for flow in flows:
            whole = [item for item in slices if item.fragment.name == flow.target_fragment]
            if key_set := await collect_key_set(execution, flow, inputs, memory_bytes):
                key_sets[flow.target_fragment] = key_set
            last += list_reduced_slices(whole, len(key_set.keys.data)) if key_set else whole
        return inputs + await self.stage_slices(execution, last, key_sets=key_sets)

    async def _pull_slice(
        self, execution: Execution, item: Slice, permit_set: bytes, key_set: KeySet | None
    ) -> StagedPart:
        transport, held = self._resources.transport, execution.held
        request = ReleaseRequest(
            permit_set,
            item.fragment.name,
            item.index,
            item.count,
            tags=held.get_tags(item.owner),
            keys=key_set.keys if key_set else None,
        )
        payload = encode(request)

        async def pull_from_node(node: NodeId) -> StagedPart | DiskWriteError:
            async def pull() -> StagedPart:
                stream = await execution.workspace.pull(node, payload, 1, item.needs_own_receiver)
                return stream.parts[0]

            try:
                if key_set is None:
                    return await pull()
                return await self._key_sender.send_keys(execution, key_set, node, pull)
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
