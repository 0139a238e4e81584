"""Releases a fragment to the holder of a complete permit set."""

import asyncio
from dataclasses import dataclass

from consentry.consent.contracts import Contracts
from consentry.consent.messages import ReleaseRequest
from consentry.consent.releases import OpenRelease, ReleaseLog
from consentry.consent.resources import Resources
from consentry.engine.interface import OutgoingStream
from consentry.model.cache import LruCache
from consentry.model.consent import Permit, get_permitted_snapshots
from consentry.model.contract import Contract
from consentry.model.encoding import decode
from consentry.model.errors import InvalidRequestError
from consentry.model.records import PermitSet, ReleaseClosure, ReleaseRecord
from consentry.owner.scans import create_release_scan
from consentry.protocol.releasing import FragmentContent, authenticate_permits
from consentry.transport.dispatch import DECODE_ERRORS

_CACHE_SIZE = 256
_BATCH_SECONDS = 0.001


@dataclass(frozen=True, slots=True)
class _VerifiedSet:
    """The result of the signature checks. It authorizes nothing without the guarded append."""

    permit_set: PermitSet
    contract: Contract
    permits: dict[str, Permit]
    # Lets the streams of one attempt, which arrive together, share one ledger write.
    batched: asyncio.Task[None]


class FragmentSender:
    def __init__(self, resources: Resources, contracts: Contracts, releases: ReleaseLog) -> None:
        self._resources = resources
        self._contracts = contracts
        self._releases = releases
        self._verified_sets: LruCache[bytes, _VerifiedSet] = LruCache(_CACHE_SIZE)

    def start(self) -> None:
        self._resources.engine.serve_streams(self._handle_stream)

    async def _handle_stream(self, stream: OutgoingStream, payload: bytes) -> None:
        resources = self._resources
        try:
            request = decode(payload, ReleaseRequest)
            verified = await self._verify_permits(request.permit_set, request.tags)
        except DECODE_ERRORS as error:
            raise InvalidRequestError(f"malformed release request: {error}") from None
        attempt, contract = verified.permit_set.attempt, verified.contract
        plan = await self._contracts.plans.get_plan(attempt.contract_id, contract)
        content = FragmentContent(attempt.contract_id, contract, plan)
        guard = await self._releases.check_release(content, stream.peer, attempt, verified.permits)
        own_permit = verified.permits[resources.member]
        # This member compared the attempt's snapshots with its pin before it signed.
        snapshots = get_permitted_snapshots(attempt, resources.member, own_permit)
        scan = await create_release_scan(
            resources, contract, plan.plan, snapshots, attempt.partition, request
        )
        fragment = scan.fragment
        is_complete = False

        async def stop_stream(is_received: bool) -> ReleaseClosure:
            if not is_complete:
                await stream.abort()
            return ReleaseClosure(stream.get_byte_count(0), is_complete)

        record = ReleaseRecord(
            kind="release",
            contract_id=attempt.contract_id,
            run_id=attempt.run_id,
            attempt_id=own_permit.attempt_id,
            sender=resources.environment.node,
            destination=stream.peer,
            table=fragment.table,
            columns=fragment.source_columns,
            row_filter=fragment.row_filter,
            snapshot_id=snapshots[fragment.table],
            partition=str(attempt.partition) if attempt.partition else None,
        )
        await asyncio.shield(verified.batched)
        key = await self._releases.open_release(
            OpenRelease(record, stop_stream), verified.permit_set, guard
        )
        try:
            with resources.tables.repair_on_corruption(scan.parts):
                await stream.send([await resources.engine.estimate_scan(scan)])
            is_complete = True
        finally:
            await self._releases.close_release(key)

    async def _verify_permits(self, encoded_set: bytes, tags: dict[str, bytes]) -> _VerifiedSet:
        verified = self._verified_sets.get(encoded_set)
        if verified is not None:
            return verified
        resources = self._resources
        permit_set = decode(encoded_set, PermitSet)
        contract = (await self._contracts.get_contract(permit_set.attempt.contract_id)).contract
        permits = authenticate_permits(resources.signer, permit_set, contract.approvers, tags)
        delay_seconds = _BATCH_SECONDS if len(contract.get_fragments(resources.member)) > 1 else 0
        batched = resources.tasks.start(asyncio.sleep(delay_seconds))
        verified = _VerifiedSet(permit_set, contract, permits, batched)
        self._verified_sets.put(encoded_set, verified)
        return verified
