"""Releases a fragment to the holder of a complete permit set."""

import asyncio
from dataclasses import dataclass

from consentry.consent.contracts import Contracts
from consentry.consent.messages import ReleaseRequest
from consentry.consent.permits import check_holder, verify_permit_set
from consentry.consent.refusals import check_expiry
from consentry.consent.releases import OpenRelease, ReleaseLog
from consentry.consent.resources import Resources
from consentry.engine.interface import OutgoingStream
from consentry.model.cache import LruCache
from consentry.model.consent import get_permitted_snapshots
from consentry.model.contract import Contract
from consentry.model.encoding import decode
from consentry.model.errors import InvalidRequestError, PermissionDeniedError
from consentry.model.records import PermitSet, ReleaseClosure, ReleaseRecord
from consentry.owner.scans import create_release_scan
from consentry.transport.dispatch import DECODE_ERRORS

_CACHE_SIZE = 256
_BATCH_SECONDS = 0.001


@dataclass(frozen=True, slots=True)
class _VerifiedSet:
    """The result of the signature checks. It authorizes nothing without the guarded append."""

    attempt_id: str
    permit_set: PermitSet
    contract: Contract
    snapshots: dict[str, str]
    guard: tuple[str, ...]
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
            # 1. Every approver has signed a permit for this one attempt.
            verified = await self._verify_permits(request.permit_set, request.tags)
        except DECODE_ERRORS as error:
            raise InvalidRequestError(f"malformed release request: {error}") from None
        attempt, contract = verified.permit_set.attempt, verified.contract
        # 2. The peer is the holder of those permits.
        check_holder(stream.peer, attempt)
        # 3. The contract is in force and has this flow.
        check_expiry(resources.environment, contract.expires_at)
        # This member compared the attempt's snapshots with its pin before it signed.
        snapshots = verified.snapshots
        scan = await create_release_scan(resources, contract, snapshots, attempt.partition, request)
        fragment = scan.fragment
        is_complete = False

        async def stop_stream(is_received: bool) -> ReleaseClosure:
            if not is_complete:
                await stream.abort()
            return ReleaseClosure(stream.byte_count, is_complete)

        record = ReleaseRecord(
            kind="release",
            contract_id=attempt.contract_id,
            run_id=attempt.run_id,
            attempt_id=verified.attempt_id,
            sender=resources.environment.node,
            destination=stream.peer,
            table=fragment.table,
            columns=fragment.source_columns,
            row_filter=fragment.row_filter,
            snapshot_id=snapshots[fragment.table],
            partition=str(attempt.partition) if attempt.partition else None,
        )
        await asyncio.shield(verified.batched)
        # 4. The release is on a majority that holds neither a revocation nor a fence.
        key = await self._releases.open_release(
            OpenRelease(record, stop_stream), verified.permit_set, verified.guard
        )
        try:
            with resources.tables.repair_on_corruption(scan.parts):
                await stream.send(scan)
            is_complete = True
        finally:
            await self._releases.close_release(key)

    async def _verify_permits(self, encoded_set: bytes, tags: dict[str, bytes]) -> _VerifiedSet:
        verified = self._verified_sets.get(encoded_set)
        if verified is not None:
            return verified
        resources = self._resources
        permit_set = decode(encoded_set, PermitSet)
        attempt = permit_set.attempt
        if attempt.kind != "execution":
            raise PermissionDeniedError("a fragment is released only for an execution attempt")
        contract = (await self._contracts.get_contract(attempt.contract_id)).contract
        if resources.member not in contract.owners:
            raise PermissionDeniedError(f"{resources.member} is not an owner of the contract")
        permits = verify_permit_set(resources.signer, permit_set, contract.approvers, tags)
        own = permits[resources.member]
        guard = await self._releases.find_guard(own)
        delay_seconds = _BATCH_SECONDS if len(contract.get_fragments(resources.member)) > 1 else 0
        batched = resources.tasks.start(asyncio.sleep(delay_seconds))
        snapshots = get_permitted_snapshots(attempt, resources.member, own)
        verified = _VerifiedSet(own.attempt_id, permit_set, contract, snapshots, guard, batched)
        self._verified_sets.put(encoded_set, verified)
        return verified
