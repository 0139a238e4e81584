"""The issuer's sweep of its open permits."""

import asyncio
import zlib
from contextlib import suppress

from consentry.consent.closing import OpenPermit, PermitCloser, decode_permit, iter_holder_batches
from consentry.consent.contracts import Contracts
from consentry.consent.messages import StopAttempts
from consentry.consent.permits import PERMIT_GROUP
from consentry.consent.resources import Resources
from consentry.ledger.interface import Record

_SWEEP_INTERVAL_SECONDS = 15.0
_SWEEP_PERMIT_COUNT_MAX = 256  # After an outage, thousands may be due at once.


class IssuedPermits:
    """Closes the permits that no holder returns and no revocation covers."""

    def __init__(self, resources: Resources, contracts: Contracts) -> None:
        self._resources = resources
        self._contracts = contracts

    def start(self) -> None:
        self._resources.tasks.start_periodic(_SWEEP_INTERVAL_SECONDS, self._sweep_permits)

    async def stop_executions(self, run_id: str) -> None:
        """Stop the execution attempts of a run that no longer needs them."""
        records = await self._resources.ledger.list_open(PERMIT_GROUP)
        for permit in map(decode_permit, records):
            if permit.attempt.run_id == run_id and permit.attempt.kind == "execution":
                self._resources.tasks.start(self._close_permits([permit]))

    async def _sweep_permits(self) -> None:
        resources = self._resources
        records = list(filter(self._is_due, resources.ledger.list_open_local(PERMIT_GROUP)))
        if len(records) > _SWEEP_PERMIT_COUNT_MAX:
            # At random, so that the nodes take different ones and no silent holder blocks the rest.
            records = resources.environment.random.sample(records, _SWEEP_PERMIT_COUNT_MAX)
        for permits in iter_holder_batches(map(decode_permit, records)):
            resources.tasks.start(self._close_ended(permits))

    def _is_due(self, record: Record) -> bool:
        """Each node has a turn, in an order that depends on the permit."""
        environment = self._resources.environment
        node_count = len(environment.roster.get_member(environment.member).nodes)
        turn = (zlib.crc32(record.key.encode()) + environment.node.index) % node_count
        return environment.get_time() - record.time > (1 + turn) * _SWEEP_INTERVAL_SECONDS

    async def _close_ended(self, permits: list[OpenPermit]) -> None:
        probe = StopAttempts(tuple(permit.attempt_id for permit in permits), is_probe=True)
        live_ids = set(await self._resources.transport.call(permits[0].attempt.holder, probe))
        await self._close_permits([item for item in permits if item.attempt_id not in live_ids])

    async def _close_permits(self, permits: list[OpenPermit]) -> None:
        closer = PermitCloser(self._resources, self._contracts, permits)
        with suppress(TimeoutError):
            async with asyncio.timeout(_SWEEP_INTERVAL_SECONDS):
                self._resources.ledger.publish(await closer.close_permits())
