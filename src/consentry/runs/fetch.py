"""One client's download at its gateway: fresh permits, then a relay that keeps no copy."""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from consentry.consent.messages import CheckMajority, EndDelivery
from consentry.consent.permits.attempts import Attempts, HeldAttempt, MemberUnavailableError
from consentry.consent.resources.data import EngineResources
from consentry.escrow.messages import DeliveryClosedError, OpenDelivery, ReadDelivery, ResultChunk
from consentry.escrow.waits import get_wait_reason
from consentry.model.errors import (
    AuthenticationError,
    ConsentryError,
    InvalidRequestError,
    OverloadedError,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.protocol.leases import LEASE_SECONDS, LEASE_WAIT_SECONDS, compute_lease_seconds
from consentry.runs.chunk_requests import ChunkRequests
from consentry.runs.result_checkpoints import ResultCheckpoints
from consentry.runs.result_tokens import ResultOpener
from consentry.runtime.tasks import Backoff, gather_or_cancel, wait_for_first
from consentry.transport.hedging import call_from_node, hedge, rank_from_node
from consentry.transport.interface import Request
from consentry.wire.consent import DeliveryEnd
from consentry.wire.runs import ResultReference, get_requester
from consentry.wire.storage import RESULT_CHUNK_BYTES
from consentry.wire.views import RunStatus

_ATTEMPTS_PER_CHUNK = 4
_QUEUED_CHUNK_TIMEOUT_SECONDS = 1800.0  # While other fetches receive their chunks
_TOKEN_CHECK_SECONDS = 0.25
_RENEWAL_INTERVAL_SECONDS = LEASE_SECONDS / 3
_RENEWAL_TIMEOUT_SECONDS = 120.0  # Closes a fetch that is paused, or has sent every byte


@dataclass(slots=True)
class _Delivery:
    """One attempt of a fetch."""

    held: HeldAttempt
    sender: NodeId | None = None
    stream_key: str = ""
    # Chunk requests without a reply, by node and by the node's reset count at the request
    unanswered: Counter[tuple[NodeId, int]] = field(default_factory=Counter)


class Fetch:
    """One client connection. Each of its attempts stays open until it and its lease have ended."""

    def __init__(
        self,
        resources: EngineResources,
        attempts: Attempts,
        status: RunStatus,
        result: ResultReference,
        recipient: str,
        fetch_id: str,
        proxy: str | None,
        reset_client: Callable[[], None],
        on_end: Callable[[], object],
        wait_for_commit: Callable[[], Awaitable[None]],
        unavailable_members: set[str],
        reset_counts: Counter[NodeId],
        has_escrow_majority: bool,
        is_schema_only: bool,
        offset: int,
        reserve_memory: Callable[[], Awaitable[None]] | None,
        checkpoints: ResultCheckpoints,
        chunk_requests: ChunkRequests,
    ) -> None:
        self._chunk_requests = chunk_requests
        self._reserve_memory = reserve_memory  # None once the reservation exists
        self._is_memory_refused = False
        self._is_schema_only = is_schema_only
        self._has_escrow_majority = has_escrow_majority  # Evidence for the first attempt only
        self._reset_counts = reset_counts
        self._unavailable_members = unavailable_members
        self._wait_for_commit = wait_for_commit
        self._resources = resources
        self._attempts = attempts
        self._status = status
        self.result = result
        self._recipient = recipient
        self._fetch_id = fetch_id
        self._reset_client = reset_client
        self._proxy = proxy
        self._on_end = on_end
        self._deliveries: list[_Delivery] = []
        self._buffered: ResultChunk | None = None
        self._opener = None
        # It starts with the chunk of the last byte that the client has, which may end the result.
        self._chunk_index = max(offset - 1, 0) // RESULT_CHUNK_BYTES
        self._skipped_bytes = offset - self._chunk_index * RESULT_CHUNK_BYTES
        if result.tokens is not None and not is_schema_only:
            start = checkpoints.find_checkpoint(result, offset)
            share_checkpoint = partial(checkpoints.share_checkpoint, result)
            self._opener = ResultOpener(resources, result.tokens, offset, start, share_checkpoint)
            self._chunk_index, self._skipped_bytes = self._opener.first_chunk_index, 0
        self._may_have_unsent_bytes = False
        self.has_relayed_all = False
        self._closed = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self._lease_granted_at = -math.inf
        self._is_paused = False
        self._lease_changed = asyncio.Event()
        self._lease_timer: asyncio.TimerHandle | None = None

    @property
    def is_closed(self) -> bool:
        return self._closed.is_set()

    async def prefetch_chunk(self) -> None:
        """Obtain the next chunk, with a new attempt if the current one fails."""
        if self._buffered is None:
            chunk = await wait_for_first([self._raise_when_closed(), self._obtain_clear_chunk()])
            self._check_open()
            self._buffered = chunk

    async def read_chunk(self) -> bytes:
        """Return the next bytes of the Arrow IPC stream, or b"" after the last."""
        if self.has_relayed_all:
            return b""
        await self._wait_while_paused()
        await self.prefetch_chunk()
        chunk, self._buffered = self._buffered, None
        assert chunk is not None
        self._chunk_index += 1
        self._may_have_unsent_bytes = True
        self.has_relayed_all = chunk.is_last
        start, self._skipped_bytes = self._skipped_bytes, 0
        if start > len(chunk.data):
            raise InvalidRequestError("offset is past the end of the result")
        return chunk.data[start:] or await self.read_chunk()

    def abort_if_unauthorized(self, check_token: Callable[[], Awaitable[None]]) -> None:
        """Discard the buffered bytes too, once `check_token` raises `AuthenticationError`."""

        async def watch_token() -> None:
            while not self.is_closed:
                try:
                    await check_token()
                except AuthenticationError:
                    self.abort()
                except UnavailableError:
                    pass  # The check before the next chunk ends the download.
                await asyncio.sleep(_TOKEN_CHECK_SECONDS)

        self._resources.tasks.start(watch_token())

    def grant_lease(self, received_at: float) -> float:
        """Return the duration of the lease for a request that has arrived by `received_at`."""
        self._check_open()
        self._lease_granted_at = self._loop.time()
        self._lease_changed.set()
        return compute_lease_seconds(received_at, self._lease_granted_at)

    def set_paused(self, is_paused: bool) -> None:
        self._is_paused = is_paused
        self._lease_changed.set()

    async def _wait_while_paused(self) -> None:
        """A renewal may be late because it is queued behind the result, so let that queue drain."""
        while not self.is_closed and self._lease_granted_at > -math.inf:
            if not self._is_paused and self._loop.time() < self._lease_granted_at + LEASE_SECONDS:
                return
            self._lease_changed.clear()
            try:
                async with asyncio.timeout(_RENEWAL_TIMEOUT_SECONDS):
                    await self._lease_changed.wait()
            except TimeoutError:
                self.abort()  # An idle connection does not reveal that its client has died.

    async def wait_for_renewal_time(self) -> None:
        """Return early if the fetch closes, so that its client can send the receipt at once."""
        with suppress(TimeoutError):
            async with asyncio.timeout_at(self._lease_granted_at + _RENEWAL_INTERVAL_SECONDS):
                await self._closed.wait()

    def accept_receipt(self) -> None:
        """End the fetch and its lease, because the client accepts no more bytes."""
        self._lease_granted_at = -math.inf
        if self.is_closed:
            self._end_after_lease()
        elif self.has_relayed_all:
            self.close()
        else:
            self.abort()

    def end_response(self) -> None:
        """Note that this machine holds no written byte any more."""
        self._may_have_unsent_bytes = False
        # A proxy may hold the rest of the result, for which the client still renews its lease.
        deadline = self._lease_granted_at + _RENEWAL_TIMEOUT_SECONDS
        if self.has_relayed_all and not self.is_closed and self._loop.time() < deadline:
            self._set_lease_timer(self._loop.call_at(deadline, self.end_response))
        else:
            self.close()

    def abort(self) -> None:
        if self._may_have_unsent_bytes and not self._closed.is_set():
            self._reset_client()
        self.close()

    def close(self) -> None:
        """Relay no more chunks and grant no more leases. No written byte may still be unsent."""
        if not self._closed.is_set():
            self._closed.set()
            self._lease_changed.set()
            self._buffered = None
            self._end_after_lease()

    def _end_after_lease(self) -> None:
        """P2: until its lease ends, the client would accept the bytes that a proxy holds."""
        expires_at = self._lease_granted_at + LEASE_WAIT_SECONDS
        if self._loop.time() < expires_at:
            self._set_lease_timer(self._loop.call_at(expires_at, self._end_after_lease))
            return
        self._set_lease_timer(None)
        self._on_end()
        for delivery in self._deliveries:
            self._end_delivery(delivery)

    def _set_lease_timer(self, timer: asyncio.TimerHandle | None) -> None:
        if self._lease_timer is not None:
            self._lease_timer.cancel()
        self._lease_timer = timer

    def _check_open(self) -> None:
        if self._closed.is_set():
            # Retryable: the permits of the next fetch give the authoritative refusal.
            raise UnavailableError("the fetch was stopped")

    async def _raise_when_closed(self) -> ResultChunk:
        while True:
            await self._closed.wait()
            self._check_open()

    async def _obtain_clear_chunk(self) -> ResultChunk:
        """An opener may need several of the escrow's chunks before it has any output."""
        chunk = await self._obtain_chunk()
        if self._opener is None:
            return chunk
        while not (data := await self._opener.open_chunk(chunk.data, chunk.is_last)):
            if chunk.is_last:
                break
            self._chunk_index += 1
            chunk = await self._obtain_chunk()
        return replace(chunk, data=data)

    async def _obtain_chunk(self) -> ResultChunk:
        if self._deliveries and (current := self._deliveries[-1]).sender is not None:
            with suppress(UnavailableError):
                return await wait_for_first(
                    [self._continue_delivery(current), self._raise_when_silent(current.sender)]
                )
        backoff = Backoff(self._resources.environment.random, initial_seconds=0.01)
        for _ in range(_ATTEMPTS_PER_CHUNK - 1):
            try:
                return await self._start_delivery()
            except UnavailableError:
                if self._is_memory_refused:
                    raise
            await backoff.sleep()
        return await self._start_delivery()

    async def _raise_when_silent(self, node: NodeId) -> ResultChunk:
        await asyncio.sleep(1.0)
        await self._resources.transport.wait_until_silent(node)
        raise UnavailableError(f"{node} is silent")

    async def _continue_delivery(self, delivery: _Delivery) -> ResultChunk:
        assert delivery.sender is not None
        request = ReadDelivery(delivery.stream_key, self._chunk_index)
        return await self._request_chunk(delivery, delivery.sender, request)

    def _register_delivery(self) -> _Delivery:
        result = self.result

        async def stop_attempt() -> None:
            self.abort()

        held = self._attempts.register_attempt(
            result.approvers,
            stop_attempt,
            kind="delivery",
            contract_id=self._status.executed_contract_id,
            run_id=self._status.run_id,
            slot=result.slot,
            escrow=result.escrow,
            origin_ids=result.origin_ids,
            result_id=result.result_id,
            fetch_id=self._fetch_id,
            recipient=self._recipient,
            proxy=self._proxy,
        )
        return _Delivery(held)

    async def _start_delivery(self) -> ResultChunk:
        escrow_node = await self._check_members()
        self._check_open()
        delivery = self._register_delivery()
        held, transport = delivery.held, self._resources.transport
        self._deliveries.append(delivery)
        try:
            await self._acquire_permits(held)
            await self._ensure_memory_reserved()
        except ConsentryError as error:
            if isinstance(error, MemberUnavailableError):
                self._unavailable_members.add(error.member)
            self._check_open()
            self._deliveries.remove(delivery)  # No byte was requested under it.
            self._end_delivery(delivery)
            if isinstance(error, RefusedError):
                # P4: a refusal is final, and the run may commit a result of another escrow.
                await self._wait_for_commit()
            raise
        request = OpenDelivery(held.permit_set, self._chunk_index, self._is_schema_only)

        async def open_at_node(node: NodeId) -> tuple[NodeId, ResultChunk]:
            return node, await self._request_chunk(delivery, node, request)

        nodes = rank_from_node(transport, escrow_node)
        delivery.sender, chunk = await hedge(transport, nodes, open_at_node)
        delivery.stream_key = chunk.stream_key
        return chunk

    async def _check_members(self) -> NodeId:
        """Return a node of the escrow, once no outage is known that would waste the permits.

        Only the escrow can close a delivery's permits, so none is taken while it has no majority.
        """
        result, transport = self.result, self._resources.transport

        async def check_member(first: NodeId) -> NodeId:
            # The escrow verifies each approver's permit with the key in its roster.
            signers = result.approvers if first.member == result.escrow else ()

            async def check_node(node: NodeId) -> NodeId:
                await transport.call(node, CheckMajority(tuple(item.member for item in signers)))
                return node

            try:
                node = await hedge(transport, rank_from_node(transport, first), check_node)
            except UnavailableError as error:
                if get_wait_reason(error) == "roster":
                    raise
                message = f"no majority of the nodes of {first.member} answers: {error}"
                raise UnavailableError(message) from None
            self._unavailable_members.discard(first.member)
            return node

        nodes = [NodeId(result.escrow, result.node_index)]
        nodes += [node for node in result.approvers if node.member in self._unavailable_members]
        has_escrow_majority, self._has_escrow_majority = self._has_escrow_majority, False
        if has_escrow_majority and len(nodes) == 1:
            return nodes[0]
        return (await gather_or_cancel(map(check_member, nodes)))[0]

    async def _acquire_permits(self, held: HeldAttempt) -> None:
        """The requester's member permits only the committed result. The others need not wait."""
        requester = get_requester(self._status.run_id)

        async def acquire_after_commit() -> None:
            await self._wait_for_commit()
            await self._attempts.acquire_permits(held, [requester])

        others = [member for member in held.approvers if member != requester]
        await gather_or_cancel(
            [acquire_after_commit(), self._attempts.acquire_permits(held, others)]
        )

    async def _ensure_memory_reserved(self) -> None:
        """Call this after the permits, which may take any time, and before the logged release."""
        if self._reserve_memory is not None:
            try:
                await self._reserve_memory()
            except OverloadedError:
                self._is_memory_refused = True
                raise
            self._reserve_memory = None

    async def _request_chunk(
        self, delivery: _Delivery, node: NodeId, request: Request[ResultChunk]
    ) -> ResultChunk:
        async with self._chunk_requests.admit_request(node, self._recipient):
            self._check_open()
            transport, connection = self._resources.transport, (node, self._reset_counts[node])
            delivery.unanswered[connection] += 1
            try:
                chunk = await transport.call(node, request, _QUEUED_CHUNK_TIMEOUT_SECONDS)
            except (DeliveryClosedError, OverloadedError):  # No chunk follows, unlike a timeout.
                delivery.unanswered[connection] -= 1
                raise
            delivery.unanswered[connection] -= 1
        return chunk

    def _end_delivery(self, delivery: _Delivery) -> None:
        # A sender that answers later then has nothing to write to.
        for node, reset_count in +delivery.unanswered:
            # After another reset, this one would only break the requests of other fetches.
            if reset_count == self._reset_counts[node]:
                self._reset_counts[node] += 1
                self._resources.transport.reset_deliveries(node)
        self._attempts.remove_attempt(delivery.held)
        if delivery.held.grants:
            self._resources.tasks.start(self._return_permits(delivery))

    async def _return_permits(self, delivery: _Delivery) -> None:
        """Return them through the escrow, without whose fence no issuer closes a permit."""
        sender = delivery.sender or NodeId(self.result.escrow, self.result.node_index)
        end = self._resources.signer.sign(DeliveryEnd(delivery.held.attempt_id))
        request = EndDelivery(delivery.held.attempt, delivery.held.list_variants(), end.signature)
        await call_from_node(self._resources.transport, sender, request)
