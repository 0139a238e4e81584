"""Stops the execution attempts that read purged snapshots, as a revocation does for its scope."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from consentry.consent.contracts import Contracts
from consentry.consent.permits.closing import PermitCloser
from consentry.consent.permits.open_permits import (
    PERMIT_GROUP,
    OpenPermit,
    OpenPermitIndex,
    decode_permit,
)
from consentry.consent.resources import Resources
from consentry.consent.rollback.older_attempts import OlderAttempts
from consentry.model.encoding import decode
from consentry.protocol.issuing import get_purge_key
from consentry.wire.records import SlotRecord, get_slot_key

_TIMEOUT_SECONDS = 5.0


class Purges:
    def __init__(
        self,
        resources: Resources,
        contracts: Contracts,
        index: OpenPermitIndex,
        older_attempts: OlderAttempts,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._index = index
        self._older_attempts = older_attempts

    async def stop_executions(self, snapshot_ids: Sequence[str]) -> tuple[str, ...]:
        """Bar new permits for `snapshot_ids`, and close the open ones.

        Returns the nodes and members whose answers are missing. Only an empty result says that no
        row of these snapshots can leave any more.
        """
        resources, purged_ids = self._resources, set(snapshot_ids)
        records = [resources.create_record(get_purge_key(item), None) for item in snapshot_ids]
        # Either a permit's append sees the purge, or the purge sees that permit.
        permits = map(decode_permit, await resources.ledger.revoke_all(records, [PERMIT_GROUP]))
        covered = [permit for permit in permits if self._may_read(permit, purged_ids)]
        closer = PermitCloser(resources, self._contracts, self._index, covered, purpose="a purge")
        with suppress(TimeoutError):
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                resources.ledger.publish(await closer.close_permits())
                await self._older_attempts.wait_until_closed()
                return ()
        return closer.waiting_for + self._older_attempts.waiting_for or (resources.member,)

    def _may_read(self, permit: OpenPermit, snapshot_ids: set[str]) -> bool:
        """An unknown pin counts, since stopping another attempt only makes it start again."""
        attempt = permit.attempt
        if attempt.kind != "execution":
            return False
        pin = self._resources.ledger.get_local(get_slot_key(attempt.contract_id, attempt.slot))
        return pin is None or not snapshot_ids.isdisjoint(
            decode(pin.value, SlotRecord).snapshots.values()
        )
