"""Sends a stored result to the gateway that holds a complete set of delivery permits."""

import asyncio
from dataclasses import dataclass

from consentry.consent.messages import EndDelivery
from consentry.consent.permits.attempts import Attempts
from consentry.consent.permits.releases import OpenRelease, ReleaseLog
from consentry.consent.resources.data import BlobResources
from consentry.escrow.messages import (
    DeliveryClosedError,
    FindEvictions,
    OpenDelivery,
    ReadDelivery,
    ResultChunk,
)
from consentry.escrow.store.objects import EVICTED, StoredResult, get_delivered_key, get_result_key
from consentry.ledger.interface import CLOSED_PREFIX
from consentry.model.encoding import decode, encode
from consentry.model.errors import (
    ConsentryError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from consentry.protocol.issuing import check_holder, check_members, get_next_roster_key
from consentry.protocol.releasing import ResultContent, authenticate_permits, get_fence_key
from consentry.transport.interface import Peer
from consentry.wire.consent import DeliveryEnd
from consentry.wire.records import PermitSet, ReleaseClosure
from consentry.wire.signing import Signed
from consentry.wire.storage import Blob, ResultPartition


@dataclass(slots=True)
class _Stream:
    peer: Peer
    attempt_id: str
    blob: Blob
    partition: ResultPartition | None
    expires_at: float
    is_schema_only: bool
    key: str = ""
    byte_count: int = 0
    is_complete: bool = False


class ResultSender:
    def __init__(self, resources: BlobResources, attempts: Attempts, releases: ReleaseLog) -> None:
        self._resources = resources
        self._attempts = attempts
        self._releases = releases
        self._streams: dict[str, _Stream] = {}

    def start(self) -> None:
        self._resources.transport.register(OpenDelivery, self._handle_open)
        self._resources.transport.register(ReadDelivery, self._handle_read)
        self._resources.transport.register(EndDelivery, self._handle_end)
        self._resources.transport.register(FindEvictions, self._find_evictions)

    async def _find_evictions(self, peer: Peer, request: FindEvictions) -> list[str]:
        """A result's id is random, and only the parties of its run know it."""
        ids_by_key = {CLOSED_PREFIX + get_result_key(item): item for item in request.result_ids}
        closures = await self._resources.ledger.read(list(ids_by_key))
        return [ids_by_key[key] for key, item in closures.items() if item.value == encode(EVICTED)]

    async def _handle_open(self, peer: Peer, request: OpenDelivery) -> ResultChunk:
        resources, attempt = self._resources, request.permit_set.attempt
        result, guard = await self._check_release(peer, request.permit_set)
        partition = result.get_partition(peer.member)
        stream = _Stream(
            peer,
            attempt.attempt_id,
            result.blob,
            partition,
            result.expires_at,
            request.is_schema_only,
        )
        row_filter = result.partition_by and f"{result.partition_by} = '{peer.member}'"

        async def stop_stream(is_received: bool) -> ReleaseClosure:
            self._streams.pop(stream.key, None)
            if stream.byte_count and not is_received:
                resources.transport.reset_deliveries(peer.node)
            return ReleaseClosure(stream.byte_count, stream.is_complete)

        record = self._releases.create_record(
            "delivery",
            attempt,
            peer.node,
            recipient=attempt.recipient,
            proxy=attempt.proxy,
            row_filter="false" if request.is_schema_only else row_filter,
        )
        preparation = resources.tasks.start(
            self._prepare_chunk(result, stream, request.chunk_index)
        )
        stream.key = await self._releases.open_release(
            OpenRelease(record, stop_stream), request.permit_set, guard
        )
        self._streams[stream.key] = stream
        try:
            return self._send_chunk(stream, await preparation)
        except ConsentryError:
            await self._releases.close_release(stream.key)
            raise

    async def _handle_read(self, peer: Peer, request: ReadDelivery) -> ResultChunk:
        stream = self._streams.get(request.stream_key)
        if stream is None or stream.peer != peer:
            raise DeliveryClosedError("the delivery is not open on this connection")
        # A fence may not have reached this node, and a gateway's claim of a reset is not trusted.
        # Nor may the removal of the gateway's member, which the read writes back.
        environment, fence_key = self._resources.environment, get_fence_key(stream.attempt_id)
        chunk, records = await asyncio.gather(
            self._read_chunk(stream, request.chunk_index),
            self._resources.ledger.read([fence_key, get_next_roster_key(environment.roster)]),
        )
        if records or environment.get_time() >= stream.expires_at:
            # The permits of the next attempt give the authoritative refusal.
            await self._releases.close_release(stream.key)
        return self._send_chunk(stream, chunk)

    async def _handle_end(self, peer: Peer, request: EndDelivery) -> None:
        """An issuer needs this member's fence, and the gateway's signed `DeliveryEnd`."""
        attempt, member = request.attempt, self._resources.member
        check_holder(peer.node, attempt)
        if attempt.kind != "delivery" or attempt.escrow != member:
            raise PermissionDeniedError(f"the attempt is not a delivery from {member}")
        attempt_id = attempt.attempt_id
        # For a sender that does not answer, the gateway's reset of their connection stands in.
        await self._releases.fence_attempts(peer, [attempt_id], is_received=True)
        # One return per member, so that a gateway cannot make this node flood an issuer.
        permits = {node.member: (node, variant) for node, variant in request.permits}
        roster = self._resources.environment.roster
        end = Signed(peer.member, encode(DeliveryEnd(attempt_id)), request.signature)
        self._attempts.return_permits(
            attempt_id, [item for issuer, item in permits.items() if issuer in roster], end
        )

    def _send_chunk(self, stream: _Stream, chunk: tuple[bytes, bool]) -> ResultChunk:
        if stream.key not in self._streams:
            raise UnavailableError("the delivery was stopped")
        data, is_last = chunk
        if stream.is_schema_only:  # An IPC message starts with a marker and its length.
            data, is_last = data[: 8 + int.from_bytes(data[4:8], "little")], True
        stream.byte_count += len(data)
        stream.is_complete |= is_last
        return ResultChunk(stream.key, data, is_last)

    async def _read_chunk(self, stream: _Stream, chunk_index: int) -> tuple[bytes, bool]:
        blob = stream.blob
        if chunk_index < 0 or (chunk_index and stream.is_schema_only):
            raise InvalidRequestError(f"invalid chunk_index {chunk_index}")
        try:
            await self._resources.blobs.ensure_local(blob)
        except NotFoundError as error:
            # Deleted or expired meanwhile: the next attempt gets the refusal with its reason.
            raise UnavailableError(str(error)) from None
        try:
            return await self._resources.engine.read_result(blob, chunk_index, stream.partition)
        except UnavailableError:
            self._resources.blobs.report_corruption(blob.blob_id)
            raise

    async def _prepare_chunk(
        self, result: StoredResult, stream: _Stream, chunk_index: int
    ) -> tuple[bytes, bool]:
        """Read the first chunk, and make this the only result that the escrow delivers."""
        resources, result_id = self._resources, result.blob.blob_id
        key = get_delivered_key(result.contract_id, result.run_id)
        chunk, (chosen,) = await asyncio.gather(
            self._read_chunk(stream, chunk_index),
            resources.ledger.decide([resources.create_record(key, result_id)]),
        )
        if decode(chosen.value, str) != result_id:
            raise PermissionDeniedError(f"another result of run {result.run_id} was delivered")
        return chunk

    async def _check_release(
        self, peer: Peer, permit_set: PermitSet
    ) -> tuple[StoredResult, list[str]]:
        """Return the result that the permits name, and the guard of its release."""
        resources, attempt = self._resources, permit_set.attempt
        key = get_result_key(attempt.result_id or "")
        record = await resources.find_record(key)
        if record is None:
            await resources.hold.check_record(peer.member)
            raise PermissionDeniedError(f"{resources.member} stores no such result")
        result = decode(record.value, StoredResult)
        # A restore may have lost the result's deletion, and the fences of its closed permits.
        await resources.hold.check_record(peer.member, result.epoch)
        deletion = resources.ledger.get_local(CLOSED_PREFIX + key)
        content = ResultContent(
            contract_id=result.contract_id,
            approvers=result.approvers,
            expires_at=result.expires_at,
            run_id=result.run_id,
            result_id=result.blob.blob_id,
            origins=result.origins,
            conditions=result.conditions,
            row_count=result.row_count,
            deleted_at=deletion.time if deletion else None,
            is_evicted=deletion is not None and deletion.value == encode(EVICTED),
            partition_members=tuple(result.partitions),
        )
        check_members(resources.member, resources.environment.roster, result.approvers)
        permits = authenticate_permits(resources.signer, permit_set, result.approvers)
        guard = await self._releases.check_release(content, peer.node, attempt, permits)
        return result, [*guard, CLOSED_PREFIX + key]  # This replica may lack the deletion.
