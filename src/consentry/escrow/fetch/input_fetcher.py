"""Pulls an attempt's fragments from their owners."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Sequence
from functools import partial

from consentry.consent.messages import InputRequest, ReleaseRequest
from consentry.consent.permits.attempts import MemberUnavailableError
from consentry.consent.resources.data import EngineResources
from consentry.escrow.admission import Reservation
from consentry.escrow.attempts import Execution
from consentry.escrow.fetch.part_ranges import (
    OwnerEstimate,
    check_estimates,
    divide_requests,
    get_stream_count_max,
)
from consentry.escrow.fetch.range_lag import RangeLag
from consentry.escrow.fetch.requests import Requests
from consentry.escrow.fetch.stream_hedging import pull_from_replicas
from consentry.ir.plan import Fragment
from consentry.model.encoding import encode
from consentry.model.errors import DiskWriteError, SpoolWriteError, UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.tasks import gather_or_cancel
from consentry.transport.hedging import rank_from_node
from consentry.workers.interface import InputEstimate, SpooledInput, StagedInput, StagedStream

_LARGE_STREAM_BYTES_MIN = 16 << 20
_ESTIMATE_DELAY_SECONDS = 0.05  # For the other owners' estimates, which show a large run
_SHARE_COUNT_MAX = 16  # A smaller share of the limit would cost small runs a second round
_UNANNOUNCED_BYTES_MAX = 64 << 20


async def pull_from_owner(
    resources: EngineResources,
    nodes: Sequence[NodeId],
    pull: Callable[[NodeId, asyncio.Event], Awaitable[StagedStream]],
    offset: int = 0,
    *,
    is_spooled: bool = False,
    lag: RangeLag | None = None,
) -> StagedStream:
    """Like `pull_from_replicas`, with the errors on which a run's driver acts."""
    spool_errors: dict[NodeId, SpoolWriteError] = {}

    async def pull_from_node(node: NodeId, stalled: asyncio.Event) -> StagedStream | DiskWriteError:
        if node in spool_errors:  # Each request would be another release.
            raise spool_errors[node]
        try:
            return await pull(node, stalled)
        except SpoolWriteError as error:
            spool_errors[node] = error
            raise
        except DiskWriteError as error:  # Returned, so that no other replica is tried
            return error

    try:
        stream = await pull_from_replicas(
            resources, nodes, pull_from_node, offset, is_spooled=is_spooled, lag=lag
        )
    except UnavailableError as error:
        is_majority_full = len(spool_errors) > len(nodes) // 2
        cause = next(iter(spool_errors.values())) if is_majority_full else None
        raise MemberUnavailableError(str(error), nodes[0].member) from cause
    if isinstance(stream, DiskWriteError):
        raise stream
    return stream


class InputFetcher:
    """Asks one node of each owner, which sends either the rows or estimates and part ranges."""

    def __init__(
        self,
        resources: EngineResources,
        execution: Execution,
        large_bytes: int,
        reservation: Reservation,
        announce_inputs: Callable[[int], Awaitable[None]],
    ) -> None:
        """Inputs that may exceed `large_bytes` wait for all owners, and for `announce_inputs`."""
        self._reservation = reservation
        self._announce_inputs = announce_inputs
        self.execution = execution
        self._resources = resources
        self._large_bytes = large_bytes
        self._permit_set = encode(execution.held.permit_set)
        self._requests = Requests()  # Of the latest round, which also pulls the pending inputs
        self._round_index = 0
        self._estimated_bytes = 0
        self._unannounced_bytes = 0
        self._pending: list[OwnerEstimate] = []  # Estimated, and not pulled yet
        # By owner, then by fragment name, round and first part
        self._parts: dict[str, dict[tuple[str, int, int], SpooledInput]] = {
            owner: {} for owner in execution.entry.contract.owners
        }

    def list_inputs(self) -> list[StagedInput]:
        """Return the staged rows, by owner and in table order."""
        return [
            StagedInput(key[0], owner, parts[key])
            for owner, parts in self._parts.items()
            for key in sorted(parts)
        ]

    def add_parts(self, fragment_name: str, parts: Sequence[SpooledInput]) -> None:
        """Stage rows without an owner. No SQL sees that they are numbered with the first one's."""
        first_parts = next(iter(self._parts.values()))
        first_parts |= {(fragment_name, 0, index): part for index, part in enumerate(parts)}

    async def stage_small_inputs(self, fragments: Sequence[Fragment], requests: Requests) -> None:
        """Stage `fragments` from each owner that has few rows. The others become pending."""
        self._requests, self._round_index = requests, self._round_index + 1
        await gather_or_cancel(
            self._ask_owner(
                owner,
                [requests.create_request(f.name) for f in fragments if f.owner in (None, owner)],
            )
            for owner in self._parts
        )

    async def stage_moderate_inputs(self) -> bool:
        """Stage the pending inputs unless they are large together. Return whether none is left."""
        if sum(item.byte_count for item in self._pending) <= self._large_bytes:
            await self.stage_large_inputs()
        return not self._pending

    def list_pending(self) -> list[OwnerEstimate]:
        return sorted(self._pending, key=lambda item: item.owner)

    async def admit_stages(self, input_bytes: int, descriptor_count: int) -> None:
        """Call this before `stage_large_inputs`. `descriptor_count` is that of one node."""
        # A job with complete inputs keeps its disk share, so that queue already bounds such jobs.
        if self._pending or not self._reservation.has_disk_share():
            node_count = self._count_nodes(self._resources.member)
            await self._reservation.admit_stages(
                input_bytes, descriptor_count, node_count, self._count_staged_bytes()
            )

    async def stage_large_inputs(self, omitted: Collection[tuple[str, str]] = ()) -> None:
        """Stage the pending inputs, but for the (owner, fragment name) pairs in `omitted`.

        The escrow's nodes pull equal shares of those.
        """
        if not self._pending:
            return
        total_bytes = self.sum_fragment_bytes().total()
        large = [rest for item in self.list_pending() if (rest := item.omit_inputs(omitted)).inputs]
        local_bytes = self._count_staged_bytes() + sum(item.byte_count for item in large)
        local_bytes += (total_bytes - local_bytes) // self._count_nodes(self._resources.member)
        self._pending = []
        await self._reservation.reserve_disk(local_bytes, self._unannounced_bytes)
        await self._announce_inputs(total_bytes)
        await gather_or_cancel(
            self._pull_part_ranges(item, get_stream_count_max(item.byte_count, total_bytes))
            for item in large
        )

    def discard_fragments(self, fragments: Sequence[Fragment]) -> None:
        names = {fragment.name for fragment in fragments}
        omitted = {(owner, name) for owner in self._parts for name in names}
        self._pending = [rest for e in self._pending if (rest := e.omit_inputs(omitted)).inputs]
        for parts in self._parts.values():
            discarded = [parts.pop(key) for key in list(parts) if key[0] in names]
            self.execution.workspace.delete_parts(discarded)
        self._reservation.record_staged_bytes(self._count_staged_bytes())

    async def _ask_owner(self, owner: str, inputs: Sequence[InputRequest]) -> None:
        if not inputs:
            return
        byte_count_max = self._large_bytes // min(len(self._parts), _SHARE_COUNT_MAX)
        unannounced_bytes_max = min(byte_count_max, _UNANNOUNCED_BYTES_MAX)
        if estimates := await self._pull_stream(owner, inputs, unannounced_bytes_max):
            answer = OwnerEstimate(owner, inputs, estimates)
            self._estimated_bytes += answer.byte_count
            if answer.byte_count > byte_count_max and await self._may_be_large():
                self._pending.append(answer)
            else:
                expected_bytes = self._estimated_bytes + self._unannounced_bytes
                await self._reservation.reserve_disk(expected_bytes, self._unannounced_bytes)
                await self._pull_part_ranges(answer, self._count_nodes(owner))

    async def _may_be_large(self) -> bool:
        """If not, an owner's part ranges need not wait for the rows of all other owners."""
        if self._estimated_bytes <= self._large_bytes // 2:
            await asyncio.sleep(_ESTIMATE_DELAY_SECONDS)
        return self._estimated_bytes > self._large_bytes // 2

    def sum_fragment_bytes(self) -> Counter[str]:
        """Return the Arrow size of each fragment's staged and pending rows."""
        fragment_bytes: Counter[str] = Counter()
        for parts in self._parts.values():
            for (name, _, _), part in parts.items():
                fragment_bytes[name] += part.byte_count
        for answer in self._pending:
            for request, estimate in zip(answer.inputs, answer.estimates, strict=True):
                fragment_bytes[request.fragment_name] += estimate.size_class
        return fragment_bytes

    async def _pull_part_ranges(self, answer: OwnerEstimate, stream_count_max: int) -> None:
        streams = divide_requests(answer.inputs, answer.estimates, stream_count_max)
        is_large = answer.byte_count >= _LARGE_STREAM_BYTES_MIN * len(streams)
        # Runs with few part ranges must not all meet on the same replicas.
        offset = self._resources.environment.random.randrange(self._count_nodes(answer.owner))
        is_repeatable = answer.byte_count <= self._large_bytes  # Else too long to start again
        lag = RangeLag(self._resources.transport, len(streams)) if is_repeatable else None
        await gather_or_cancel(
            self._pull_stream(answer.owner, inputs, None, offset + index, is_large, lag)
            for index, inputs in enumerate(streams)
        )

    async def _pull_stream(
        self,
        owner: str,
        inputs: Sequence[InputRequest],
        unannounced_bytes_max: int | None,
        node_offset: int = 0,
        is_large: bool = False,
        lag: RangeLag | None = None,
    ) -> Sequence[InputEstimate]:
        """Stage `inputs` from any replica, or return the estimates that it sends instead."""
        execution, transport = self.execution, self._resources.transport
        request = ReleaseRequest(self._permit_set, tuple(inputs), unannounced_bytes_max)
        requests = self._requests

        async def pull_from_node(
            request: ReleaseRequest, node: NodeId, stalled: asyncio.Event
        ) -> StagedStream:
            stream = await requests.send_request(
                request,
                node,
                stalled,
                lambda data: execution.workspace.pull(node, data, len(inputs), is_large, stalled),
            )
            if stream.estimates and unannounced_bytes_max is None:
                raise UnavailableError(f"{node} sent an estimate instead of a part range")
            check_estimates(stream.estimates, self._count_nodes(owner))
            return stream

        nodes = rank_from_node(transport, execution.held.approvers[owner])
        stream = await execution.pull_release(
            owner,
            request,
            lambda request: pull_from_owner(
                self._resources, nodes, partial(pull_from_node, request), node_offset, lag=lag
            ),
        )
        for item, part in zip(inputs, stream.parts, strict=False):
            self._parts[owner][item.fragment_name, self._round_index, item.part_range.start] = part
            self._unannounced_bytes += 0 if unannounced_bytes_max is None else part.byte_count
        self._reservation.record_staged_bytes(self._count_staged_bytes())
        return stream.estimates

    def _count_staged_bytes(self) -> int:
        return sum(part.byte_count for parts in self._parts.values() for part in parts.values())

    def _count_nodes(self, owner: str) -> int:
        return len(self._resources.transport.rank_nodes(owner))
