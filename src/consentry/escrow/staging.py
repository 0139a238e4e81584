"""Pulls an attempt's fragments from their owners."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from functools import partial

from consentry.consent.attempts import Attempts, MemberUnavailableError
from consentry.consent.messages import InputRequest, ReleaseRequest
from consentry.consent.resources import Resources
from consentry.engine.interface import InputEstimate, StagedInput, StagedPart, StagedStream
from consentry.escrow.attempts import Execution
from consentry.escrow.join_keys import KeySender, KeySet, collect_key_set
from consentry.escrow.stream_hedging import pull_from_replicas
from consentry.escrow.stripes import (
    OwnerEstimate,
    check_estimates,
    divide_requests,
    get_stream_count_max,
)
from consentry.model.encoding import encode
from consentry.model.errors import DiskWriteError, UnavailableError
from consentry.model.identity import NodeId
from consentry.model.plan import Fragment, KeyFlow
from consentry.model.tasks import gather_or_cancel, wait_for_first
from consentry.transport.hedging import rank_from_node

_LARGE_STREAM_BYTES_MIN = 16 << 20
_SHARE_COUNT_MAX = 16  # A smaller share of the limit would cost small runs a second round
_UNANNOUNCED_BYTES_MAX = 64 << 20

# Receives the expected Arrow size of each fragment over all owners, and the estimates of the rows
# that are not staged yet. Returns the (owner, fragment name) pairs that it will pull itself.
EstimateObserver = Callable[
    [Mapping[str, int], Sequence[OwnerEstimate]], Awaitable[Collection[tuple[str, str]]]
]


async def pull_from_owner(
    resources: Resources,
    nodes: Sequence[NodeId],
    pull: Callable[[NodeId, asyncio.Event], Awaitable[StagedStream]],
    offset: int = 0,
) -> StagedStream:
    """Like `pull_from_replicas`, with the errors on which a run's driver acts."""

    async def pull_from_node(node: NodeId, stalled: asyncio.Event) -> StagedStream | DiskWriteError:
        try:
            return await pull(node, stalled)
        except DiskWriteError as error:  # Returned, so that no other replica is tried
            return error

    try:
        stream = await pull_from_replicas(resources, nodes, pull_from_node, offset)
    except UnavailableError as error:
        raise MemberUnavailableError(str(error), nodes[0].member) from None
    if isinstance(stream, DiskWriteError):
        raise stream
    return stream


class Stager:
    def __init__(
        self, resources: Resources, attempts: Attempts, key_sender: KeySender, large_bytes: int
    ) -> None:
        """Inputs that may exceed `large_bytes` together wait until every owner has answered."""
        self._resources = resources
        self._attempts = attempts
        self._key_sender = key_sender
        self._large_bytes = large_bytes

    async def stage_fragments(
        self,
        execution: Execution,
        fragments: Sequence[Fragment],
        observer: EstimateObserver | None = None,
        key_sets: Mapping[str, KeySet] = {},
    ) -> list[StagedInput]:
        """Return all rows of `fragments`, by owner and in table order, or raise.

        `observer` is called before large inputs are pulled, and an error that it raises ends the
        staging. `key_sets` narrow the fragments by whose names they are indexed.
        """
        staging = _Staging(self._resources, self._key_sender, execution, key_sets)
        pulls = staging.stage_fragments(fragments, self._large_bytes, observer)
        return await wait_for_first([pulls, self._attempts.watch_approvers(execution.held)])

    async def stage_with_keys(
        self,
        execution: Execution,
        fragments: Sequence[Fragment],
        flows: Sequence[KeyFlow],
        observer: EstimateObserver,
        memory_bytes: int,
    ) -> list[StagedInput]:
        """Stage the targets of `flows` last, each narrowed by the keys of its complete source."""
        targets = {flow.target_fragment for flow in flows}
        first = [item for item in fragments if item.name not in targets]
        inputs = await self.stage_fragments(execution, first, observer)
        key_sets = {
            flow.target_fragment: key_set
            for flow in flows
            if (key_set := await collect_key_set(execution, flow, inputs, memory_bytes))
        }
        last = [item for item in fragments if item.name in targets]
        return inputs + await self.stage_fragments(execution, last, observer, key_sets)


class _Staging:
    """Asks one node of each owner, which sends either the rows or estimates and stripes."""

    def __init__(
        self,
        resources: Resources,
        key_sender: KeySender,
        execution: Execution,
        key_sets: Mapping[str, KeySet],
    ) -> None:
        self._resources = resources
        self._key_sender = key_sender
        self._execution = execution
        self._key_sets = key_sets
        self._permit_set = encode(execution.held.permit_set)
        # By owner, then by fragment name and first part
        self._parts: dict[str, dict[tuple[str, int], StagedPart]] = {
            owner: {} for owner in execution.entry.contract.owners
        }

    async def stage_fragments(
        self, fragments: Sequence[Fragment], large_bytes: int, observer: EstimateObserver | None
    ) -> list[StagedInput]:
        share_bytes = large_bytes // min(len(self._parts), _SHARE_COUNT_MAX)
        answers = await gather_or_cancel(
            self._stage_small_inputs(owner, fragments, share_bytes) for owner in self._parts
        )
        if large := [answer for answer in answers if answer is not None]:
            fragment_bytes = self._sum_fragment_bytes(large)
            omitted = await observer(fragment_bytes, large) if observer else ()
            large = [rest for item in large if (rest := item.omit_inputs(omitted)).inputs]
            total_bytes = fragment_bytes.total()
            await gather_or_cancel(
                self._pull_stripes(item, get_stream_count_max(item.byte_count, total_bytes))
                for item in large
            )
        return [
            StagedInput(name, owner, parts[name, start])
            for owner, parts in self._parts.items()
            for name, start in sorted(parts)
        ]

    async def _stage_small_inputs(
        self, owner: str, fragments: Sequence[Fragment], byte_count_max: int
    ) -> OwnerEstimate | None:
        """Return the owner's estimate, without its rows, if it exceeds `byte_count_max`."""
        inputs = [
            InputRequest(item.name, keys=key_set.keys if key_set else None)
            for item in fragments
            if item.owner in (None, owner)
            for key_set in [self._key_sets.get(item.name)]
        ]
        if not inputs:
            return None
        unannounced_bytes_max = min(byte_count_max, _UNANNOUNCED_BYTES_MAX)
        if not (estimates := await self._pull_stream(owner, inputs, unannounced_bytes_max)):
            return None
        answer = OwnerEstimate(owner, inputs, estimates)
        if answer.byte_count > byte_count_max:
            return answer
        await self._pull_stripes(answer, self._count_nodes(owner))
        return None

    def _sum_fragment_bytes(self, large: Sequence[OwnerEstimate]) -> Counter[str]:
        fragment_bytes: Counter[str] = Counter()
        for parts in self._parts.values():
            for (name, _), part in parts.items():
                fragment_bytes[name] += part.byte_count
        for answer in large:
            for request, estimate in zip(answer.inputs, answer.estimates, strict=True):
                fragment_bytes[request.fragment_name] += estimate.size_class
        return fragment_bytes

    async def _pull_stripes(self, answer: OwnerEstimate, stream_count_max: int) -> None:
        streams = divide_requests(answer.inputs, answer.estimates, stream_count_max)
        is_large = answer.byte_count >= _LARGE_STREAM_BYTES_MIN * len(streams)
        # Runs with few stripes must not all meet on the same replicas.
        offset = self._resources.environment.random.randrange(self._count_nodes(answer.owner))
        await gather_or_cancel(
            self._pull_stream(answer.owner, inputs, None, offset + index, is_large)
            for index, inputs in enumerate(streams)
        )

    async def _pull_stream(
        self,
        owner: str,
        inputs: Sequence[InputRequest],
        unannounced_bytes_max: int | None,
        node_offset: int = 0,
        is_large: bool = False,
    ) -> Sequence[InputEstimate]:
        """Stage `inputs` from any replica, or return the estimates that it sends instead."""
        execution, transport = self._execution, self._resources.transport
        tags = execution.held.get_tags(owner)
        payload = encode(
            ReleaseRequest(self._permit_set, tuple(inputs), unannounced_bytes_max, tags)
        )
        key_sets = [self._key_sets[item.fragment_name] for item in inputs if item.keys]

        async def pull_from_node(node: NodeId, stalled: asyncio.Event) -> StagedStream:
            pull = partial(execution.workspace.pull, node, payload, len(inputs), is_large, stalled)
            if key_sets:
                stream = await self._key_sender.send_keys(execution, key_sets, node, pull)
            else:
                stream = await pull()
            if stream.estimates and unannounced_bytes_max is None:
                raise UnavailableError(f"{node} sent an estimate instead of a stripe")
            check_estimates(stream.estimates, self._count_nodes(owner))
            return stream

        nodes = rank_from_node(transport, execution.held.approvers[owner])
        stream = await pull_from_owner(self._resources, nodes, pull_from_node, node_offset)
        for item, part in zip(inputs, stream.parts, strict=False):
            self._parts[owner][item.fragment_name, item.stripe.start] = part
        return stream.estimates

    def _count_nodes(self, owner: str) -> int:
        return len(self._resources.transport.rank_nodes(owner))
