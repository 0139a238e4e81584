"""The issuer's sweep of its open permits."""

import asyncio
import zlib
from contextlib import suppress

from consentry.consent.closing import PermitCloser
from consentry.consent.contracts import Contracts
from consentry.consent.messages import StopAttempts
from consentry.consent.permits import PERMIT_GROUP
from consentry.consent.resources import Resources
from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.model.records import PermitRecord

_SWEEP_INTERVAL_SECONDS = 15.0


class IssuedPermits:
    """Closes the permits that no holder returns and no revocation covers."""

    def __init__(self, resources: Resources, contracts: Contracts) -> None:
        self._resources = resources
        self._contracts = contracts

    def start(self) -> None:
        self._resources.tasks.start_periodic(_SWEEP_INTERVAL_SECONDS, self._sweep_permits)

    async def stop_executions(self, run_id: str) -> None:
        """Stop the execution attempts of a run that no longer needs them."""
        for record in await self._resources.ledger.list_open(PERMIT_GROUP):
            attempt = decode(record.value, PermitRecord).attempt
            if attempt.run_id == run_id and attempt.kind == "execution":
                self._resources.tasks.start(self._close_permit(record, is_forced=True))

    async def _sweep_permits(self) -> None:
        environment = self._resources.environment
        node_count = len(environment.roster.get_member(environment.member).nodes)
        for record in self._resources.ledger.list_open_local(PERMIT_GROUP):
            # Each node has a turn, in an order that depends on the permit.
            turn = (zlib.crc32(record.key.encode()) + environment.node.index) % node_count
            if environment.get_time() - record.time > (1 + turn) * _SWEEP_INTERVAL_SECONDS:
                self._resources.tasks.start(self._close_permit(record, is_forced=False))

    async def _close_permit(self, record: Record, *, is_forced: bool) -> None:
        resources, attempt = self._resources, decode(record.value, PermitRecord).attempt
        probe = StopAttempts((attempt.attempt_id,), is_probe=True)
        with suppress(TimeoutError):
            async with asyncio.timeout(_SWEEP_INTERVAL_SECONDS):
                if is_forced or await resources.transport.call(attempt.holder, probe):
                    closer = PermitCloser(resources, self._contracts, [(record.key, attempt)])
                    resources.ledger.publish(await closer.close_permits())
