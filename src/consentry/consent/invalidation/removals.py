"""Stops the attempts in which a member takes part that has been removed from the roster."""

import asyncio
from collections.abc import Collection, Iterable
from contextlib import suppress

from consentry.consent.contracts import Contracts
from consentry.consent.permits.attempts import Attempts, HeldAttempt
from consentry.consent.permits.closing import PermitCloser
from consentry.consent.permits.open_permits import (
    PERMIT_GROUP,
    OpenPermit,
    OpenPermitIndex,
    decode_permit,
)
from consentry.consent.permits.releases import ReleaseLog
from consentry.consent.resources import Resources
from consentry.model.encoding import decode
from consentry.model.errors import NotFoundError
from consentry.model.membership import UnconfirmedPermit
from consentry.protocol.issuing import list_participants
from consentry.wire.records import ROSTER_PREFIX, RosterVersion, get_sequence_key
from consentry.wire.signing import Signed

_TIMEOUT_SECONDS = 5.0


class Removals:
    def __init__(
        self,
        resources: Resources,
        contracts: Contracts,
        index: OpenPermitIndex,
        attempts: Attempts,
        releases: ReleaseLog,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._index = index
        self._attempts = attempts
        self._releases = releases

    def start(self) -> None:
        self._resources.environment.roster.add_listener(self._stop_local_work)

    def _stop_local_work(self) -> None:
        """A removed member can no longer ask this node to stop what it does under its permits."""
        tasks, roster = self._resources.tasks, self._resources.environment.roster

        def is_affected(held: HeldAttempt) -> bool:
            return any(name not in roster for name in (held.attempt.escrow, *held.approvers))

        def has_removed_issuer(permits: Iterable[Signed]) -> bool:
            return any(permit.member not in roster for permit in permits)

        tasks.start(self._attempts.stop_attempts(is_affected))
        tasks.start(self._releases.stop_releases(has_removed_issuer))

    async def close_permits(
        self, roster_version: int, members: Collection[str]
    ) -> tuple[UnconfirmedPermit, ...]:
        """Close the permits that involve `members`, which `roster_version` has removed.

        Returns those whose attempts are not confirmed to have stopped.
        """
        resources, key = self._resources, get_sequence_key(ROSTER_PREFIX, roster_version)
        ledger = resources.ledger
        # A late copy of the request must leave a member alone that has been added again.
        latest = decode(
            (await ledger.read_last([ROSTER_PREFIX]))[ROSTER_PREFIX].value, RosterVersion
        )
        members = [name for name in members if all(item.name != name for item in latest.members)]
        if not members:
            return ()
        # Either a permit's append sees the roster version, or this sees that permit.
        records = await ledger.revoke((await ledger.read([key]))[key], PERMIT_GROUP)
        permits = [p for p in map(decode_permit, records) if await self._involves_any(p, members)]
        purpose = f"the removal of {', '.join(members)}"
        closer = PermitCloser(resources, self._contracts, self._index, permits, purpose=purpose)

        async def close_and_record() -> None:
            await ledger.append(await closer.close_permits())

        await asyncio.wait([resources.tasks.start(close_and_record())], timeout=_TIMEOUT_SECONDS)
        attempts = {permit.attempt_id: permit.attempt for permit in closer.list_unconfirmed()}
        return tuple(
            UnconfirmedPermit(item.kind, item.contract_id, item.run_id, str(item.holder))
            for item in attempts.values()
        )

    async def _involves_any(self, permit: OpenPermit, members: Collection[str]) -> bool:
        """An unknown contract counts, since stopping another attempt only makes it start again."""
        with suppress(NotFoundError):
            contract = (await self._contracts.get_contract(permit.attempt.contract_id)).contract
            return any(name in members for name in list_participants(permit.attempt, contract))
        return True
