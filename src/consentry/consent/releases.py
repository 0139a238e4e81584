"""The release log: records each outgoing stream before its first byte, and fences attempts."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from consentry.consent.messages import FenceAttempts, StopRelease
from consentry.consent.permits import get_permit_key
from consentry.consent.resources import Resources
from consentry.ledger.interface import CLOSED_PREFIX, GuardError, Record
from consentry.model.consent import FenceReceipt, Permit
from consentry.model.encoding import decode
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.model.records import (
    AUDIT_TOPIC,
    PermitRecord,
    PermitSet,
    ReleaseClosure,
    ReleaseRecord,
    get_audit_index_fields,
)
from consentry.model.tasks import gather_or_cancel
from consentry.transport.interface import Peer

_STOP_TIMEOUT_SECONDS = 0.5


def get_fence_key(attempt_id: str) -> str:
    return f"fence/{attempt_id}"


def _get_release_group(attempt_id: str) -> str:
    return f"release/{attempt_id}"


def _get_permit_set_key(attempt_id: str) -> str:
    return f"permit_set/{attempt_id}"


@dataclass(frozen=True, slots=True)
class OpenRelease:
    """A stream that this node may be sending."""

    record: ReleaseRecord
    # Returns once nothing more can be sent. The argument says that the receiver has every byte.
    stop: Callable[[bool], Awaitable[ReleaseClosure]]


class ReleaseLog:
    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self._open_releases: dict[str, OpenRelease] = {}

    def start(self) -> None:
        self._resources.transport.register(FenceAttempts, self._handle_fence)
        self._resources.transport.register(StopRelease, self._handle_stop)

    async def find_guard(self, permit: Permit) -> tuple[str, ...]:
        """Return the keys of the revocations that would cover this member's own `permit`."""
        record = await self._resources.find_record(
            get_permit_key(permit.attempt_id, permit.variant)
        )
        if record is None:
            raise UnavailableError(f"{self._resources.member} has no record of its permit")
        return tuple(item.revocation_key for item in decode(record.value, PermitRecord).scopes)

    async def open_release(
        self, release: OpenRelease, permit_set: PermitSet, guard: Sequence[str]
    ) -> str:
        """Durably log the release and return its key. The caller may then send, until stopped."""
        resources, attempt_id = self._resources, release.record.attempt_id
        group = _get_release_group(attempt_id)
        key = f"{group}/{resources.environment.create_id()}"
        records = [
            resources.create_record(
                key,
                release.record,
                group=group,
                topic=AUDIT_TOPIC,
                subject=release.record.contract_id,
            ),
            resources.create_record(_get_permit_set_key(attempt_id), permit_set),
        ]
        terms = release.record.list_index_terms()
        records += [Record(**get_audit_index_fields(term, records[0].time)) for term in terms]
        # Registered first, so that a fence that sees the record always finds the stream.
        self._open_releases[key] = release
        try:
            await resources.ledger.append(records, [get_fence_key(attempt_id), *guard])
        except (GuardError, UnavailableError) as error:
            await self.close_release(key)
            # Retryable: the permits of the next attempt give the authoritative refusal.
            raise UnavailableError(f"{resources.member} did not start the release") from error
        if key not in self._open_releases:
            raise UnavailableError(f"{resources.member} stopped the release")
        return key

    async def close_release(self, key: str, *, is_received: bool = False) -> None:
        """Stop the stream, then record its size. An unknown stream belongs to an earlier boot."""
        release = self._open_releases.get(key)
        if release is None:
            return
        closure = await release.stop(is_received)
        if self._open_releases.pop(key, None) is not None:
            # A crash may lose the byte count, but never the release record.
            self._resources.ledger.publish([self._resources.create_closure(key, closure)])

    async def _handle_stop(self, peer: Peer, request: StopRelease) -> None:
        await self.close_release(request.release_key)

    async def _handle_fence(self, peer: Peer, request: FenceAttempts) -> list[FenceReceipt]:
        with self._resources.ledger.expedite_operations():
            return await asyncio.gather(
                *(self.fence_attempt(peer, attempt_id) for attempt_id in request.attempt_ids)
            )

    async def fence_attempt(
        self, peer: Peer, attempt_id: str, *, is_received: bool = False
    ) -> FenceReceipt:
        """Only an attempt's participants know its id, and a fence only forces a retry.

        `is_received` says that `peer` has every byte that was sent to it.
        """
        resources = self._resources
        fence = resources.create_record(get_fence_key(attempt_id), None)
        if not self._has_record_of(attempt_id):
            # A quota of its own, so that no other request of any member can delay a revocation.
            resources.charge_records([peer.member], [fence], "fences")
        # Either a release's append sees the fence, or the fence sees that release.
        records = await resources.ledger.revoke(fence, _get_release_group(attempt_id))
        senders = await gather_or_cancel(
            self._stop_sender(record, peer.node if is_received else None) for record in records
        )
        # A release that is already closed is no longer in the group, but its permit set remains.
        is_released = bool(records or await resources.find_record(_get_permit_set_key(attempt_id)))
        open_senders = tuple(dict.fromkeys(sender for sender in senders if sender is not None))
        return FenceReceipt(attempt_id, is_released, open_senders)

    def _has_record_of(self, attempt_id: str) -> bool:
        """Return whether the local replica holds a permit, release or fence of the attempt."""
        ledger = self._resources.ledger
        return bool(
            ledger.get_local(_get_permit_set_key(attempt_id))
            or ledger.get_local(get_fence_key(attempt_id))
            or ledger.get_last_local(get_permit_key(attempt_id, ""))
        )

    async def _stop_sender(self, record: Record, receiver: NodeId | None) -> NodeId | None:
        """Return the sender if it does not confirm that it has stopped."""
        resources = self._resources
        release = decode(record.value, ReleaseRecord)
        if release.sender == resources.environment.node:
            await self.close_release(record.key, is_received=receiver == release.destination)
        elif resources.ledger.get_local(CLOSED_PREFIX + record.key) is None:
            try:
                await resources.transport.call(
                    release.sender, StopRelease(record.key), _STOP_TIMEOUT_SECONDS
                )
            except UnavailableError:
                return release.sender
        return None
