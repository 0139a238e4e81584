"""Releases fragments, or estimates of their size, to the holder of a complete permit set."""

from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import asynccontextmanager
from functools import partial
from itertools import compress

from msgspec.structs import replace

from consentry.consent.messages import (
    CreateRequestKey,
    EncryptedRequest,
    ReleaseRequest,
    RequestKey,
)
from consentry.consent.permits.releases import OpenRelease, ReleaseLog
from consentry.consent.quotas import Quotas
from consentry.consent.resources.data import TableResources
from consentry.ir.plan import Plan
from consentry.model.encoding import decode
from consentry.model.errors import InvalidRequestError
from consentry.model.identity import NodeId
from consentry.owner.part_ranges import estimate_inputs
from consentry.owner.request_keys import RequestKeys
from consentry.owner.retained_outputs import RetainedOutputs
from consentry.owner.scans import add_bucket_hash, create_release_scan, get_own_fragment
from consentry.protocol.containment import find_key_flow
from consentry.protocol.releasing import FragmentContent
from consentry.runtime.tasks import gather_or_cancel
from consentry.transport.dispatch import DECODE_ERRORS
from consentry.transport.interface import Peer
from consentry.wire.consent import Permit, get_permitted_snapshots
from consentry.wire.contract import Contract
from consentry.wire.records import PermitSet, ReleaseClosure, ReleaseRecord
from consentry.workers.interface import OutgoingStream, Scan

_VALUE_BYTES_MIN = 8  # That an estimate assumes
_STREAM_BOUND_BYTES_MIN = 16 << 20  # Computed values can make a small table's output large


def _estimate_reserved_bytes(scan: Scan) -> float:
    """An estimate without a sample assumes short texts, so each row counts with all its columns."""
    byte_count, estimate = scan.estimate_output_bytes(), scan.estimate
    if estimate is None or not (row_count := sum(estimate.row_counts)):
        return byte_count
    if estimate.is_lookup:  # It is small, and nothing that the escrow sees may derive from it.
        return 0.0
    output_row_count = byte_count / (_VALUE_BYTES_MIN * max(len(scan.spec.columns), 1))
    return max(byte_count, _estimate_unfiltered_bytes(scan) * min(output_row_count / row_count, 1))


def _estimate_unfiltered_bytes(scan: Scan) -> float:
    """Return the size of all columns of the candidate parts, which no sample affects."""
    if (estimate := scan.estimate) is None:
        return scan.estimate_output_bytes()
    if estimate.is_lookup:
        return 0.0
    parts = tuple(compress(scan.parts, estimate.row_counts))
    return replace(scan, parts=parts, estimate=None).estimate_output_bytes()


class FragmentSender:
    def __init__(
        self,
        resources: TableResources,
        releases: ReleaseLog,
        request_keys: RequestKeys,
        retained: RetainedOutputs,
        quotas: Quotas,
    ) -> None:
        self._quotas = quotas
        self._retained = retained
        self._request_keys = request_keys
        self._resources = resources
        self._releases = releases

    def start(self) -> None:
        self._resources.streams.register(ReleaseRequest, self._handle_stream)
        self._resources.streams.register(EncryptedRequest, self._handle_encrypted_stream)
        self._resources.transport.register(CreateRequestKey, self._handle_key_request)

    async def _handle_key_request(self, peer: Peer, request: CreateRequestKey) -> RequestKey:
        permit_set, _, _, guard = await self._check_permits(peer.node, request.permit_set)
        return await self._request_keys.create_key(permit_set, guard)

    async def _handle_encrypted_stream(
        self, stream: OutgoingStream, request: EncryptedRequest
    ) -> None:
        await self._handle_stream(stream, self._request_keys.decrypt_request(request))

    async def _check_permits(
        self, receiver: NodeId, encoded_permits: bytes
    ) -> tuple[PermitSet, Mapping[str, Permit], FragmentContent, list[str]]:
        """Verify that `receiver` may get fragments. The last item is the guard of a release."""
        try:
            permit_set = decode(encoded_permits, PermitSet)
            contract, plan, permits = await self._releases.authenticate_run(permit_set)
        except DECODE_ERRORS as error:
            raise InvalidRequestError(f"malformed release request: {error}") from None
        attempt = permit_set.attempt
        content = FragmentContent(attempt.contract_id, contract, plan)
        guard = await self._releases.check_release(content, receiver, attempt, permits)
        return permit_set, permits, content, guard

    async def _handle_stream(self, stream: OutgoingStream, request: ReleaseRequest) -> None:
        permit_set, permits, content, guard = await self._check_permits(
            stream.peer, request.permit_set
        )
        resources, attempt = self._resources, permit_set.attempt
        contract, plan = content.contract, content.plan
        # This member compared the attempt's snapshots with its pin before it signed.
        snapshots = get_permitted_snapshots(attempt, resources.member, permits[resources.member])
        conditions = [contract.conditions, *(permit.conditions for permit in permits.values())]
        is_unmeasured = all(item.allows_single_values for item in conditions)
        released = plan.plan.apply_reductions() if is_unmeasured else plan.plan
        names = (item.fragment_name for item in request.inputs)
        fragments = [get_own_fragment(released, resources.member, name) for name in names]
        preparation = gather_or_cancel(
            create_release_scan(
                resources,
                contract,
                released,
                snapshots,
                fragment,
                item,
                is_repeatable=request.buckets is not None,
            )
            for fragment, item in zip(fragments, request.inputs, strict=True)
        )
        scans = await stream.run_until_reset(preparation)
        with resources.tables.repair_on_corruption([part for item in scans for part in item.parts]):
            if (buckets := request.buckets) is None:
                if (byte_count := request.unannounced_bytes_max) is not None:
                    scans = [
                        replace(s, unannounced_bytes_max=byte_count // len(scans)) for s in scans
                    ]
                estimation = gather_or_cancel(map(resources.engine.estimate_scan, scans))
                scans = await stream.run_until_reset(estimation)
            else:
                scans = [
                    await add_bucket_hash(resources, contract, fragments[0], scans[0], buckets)
                ]
            estimates = None
            if request.unannounced_bytes_max is not None:
                node_count = len(resources.environment.roster.get_member(resources.member).nodes)
                estimates = estimate_inputs(scans, node_count, request.unannounced_bytes_max)
            retained = await self._retained.create_release(
                contract, attempt, permits[resources.member], request, () if estimates else scans
            )
            guard = list(dict.fromkeys(guard + retained.guard))
            stream_id = resources.environment.create_id()
            if not estimates and self._quotas.limits_released_bytes(contract.requester):
                sizes = await stream.run_until_reset(self._estimate_bytes(request, scans))
                await stream.run_until_reset(
                    self._quotas.reserve_stream(contract, attempt.run_id, stream_id, *sizes)
                )
            records = [
                self._releases.create_record(
                    "estimate" if estimates else "release",
                    attempt,
                    stream.peer,
                    table=fragment.table,
                    columns=fragment.source_columns,
                    row_filter=fragment.row_filter,
                    snapshot_id=snapshots[fragment.table],
                    stream_id=stream_id,
                    buckets=str(buckets) if buckets else None,
                    retention=retained.notes.get(index),
                    key_receivers=self._list_key_receivers(contract, released, fragment.name)
                    if is_unmeasured and not estimates
                    else (),
                )
                for index, fragment in enumerate(fragments)
            ]
            async with self._log_releases(stream, records, permit_set, guard):
                if buckets:
                    await stream.send_buckets(
                        retained.scans[0], buckets.buckets, attempt.run_id, retained.keys
                    )
                elif estimates:
                    await stream.send_estimates(estimates)
                else:
                    await stream.send(retained.scans, retained.keys)

    async def _estimate_bytes(
        self, request: ReleaseRequest, scans: Sequence[Scan]
    ) -> tuple[float, float]:
        """Return the stream's expected size, and its size if every candidate row passes."""
        share = 1.0
        if (buckets := request.buckets) is not None:
            scans = [await self._resources.engine.estimate_scan(scans[0])]
            share = len(buckets.buckets) / buckets.bucket_count
        return (
            share * sum(map(_estimate_reserved_bytes, scans)),
            max(share * sum(map(_estimate_unfiltered_bytes, scans)), _STREAM_BOUND_BYTES_MIN),
        )

    def _list_key_receivers(self, contract: Contract, plan: Plan, name: str) -> tuple[str, ...]:
        flows = (flow for flow in plan.key_flows if flow.source_fragment == name)
        approved = filter(None, (find_key_flow(contract.flows, plan, flow) for flow in flows))
        receivers = contract.get_key_receivers(*approved)
        return tuple(member for member in receivers if member != self._resources.member)

    @asynccontextmanager
    async def _log_releases(
        self,
        stream: OutgoingStream,
        records: Sequence[ReleaseRecord],
        permit_set: PermitSet,
        guard: Sequence[str],
    ) -> AsyncIterator[None]:
        """Log one record per input of `stream` in one append, and close them after the body."""
        is_complete = False

        async def stop_stream(input_index: int, is_received: bool) -> ReleaseClosure:
            if not is_complete:
                await stream.abort()
            return ReleaseClosure(
                stream.get_byte_count(input_index),
                is_complete,
                stream.get_overhead_byte_count(input_index),
            )

        releases = [
            OpenRelease(record, partial(stop_stream, index)) for index, record in enumerate(records)
        ]
        keys = await self._releases.open_releases(releases, permit_set, guard)
        try:
            yield
            is_complete = True
        finally:
            await self._releases.close_releases(keys)
