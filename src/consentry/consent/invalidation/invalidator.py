"""Ends a dependency: records the change, closes the permits on it, and acknowledges it."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass, field

from consentry.consent.approval.renewals import RENEWAL_GROUP
from consentry.consent.contracts import Contracts
from consentry.consent.invalidation.dependents import DependentPermits
from consentry.consent.permits.closing import PermitCloser
from consentry.consent.permits.open_permits import PERMIT_GROUP, OpenPermit, OpenPermitIndex
from consentry.consent.resources.peers import PeerResources
from consentry.consent.rollback.older_attempts import OlderAttempts
from consentry.consent.rollback.witnesses import Witnesses
from consentry.ledger.interface import Record
from consentry.runtime.tasks import retry_while_unavailable
from consentry.wire.dependencies import Dependency, InvalidatedSet

# How long a request that reports what is missing, instead of failing, waits for its invalidation
REPORT_TIMEOUT_SECONDS = 5.0
_SLOW_SECONDS = 0.5

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class Invalidation:
    description: str  # The subject of log messages
    dependencies: Sequence[Dependency]
    records: Sequence[Record]  # The guard of each dependent permit names one of their keys
    create_acknowledgment: Callable[[], list[Record]] = list
    create_notifications: Callable[[], Awaitable[list[Record]]] | None = None
    # Runs while the permits are closed, and ends before `create_acknowledgment` is called
    prepare_acknowledgment: Callable[[], Coroutine[None, None, None]] | None = None
    task: asyncio.Task[None] = field(init=False)  # Ends once nothing more can leave
    closer: PermitCloser | None = field(default=None, init=False)  # Set once `records` are stored
    permit_count: int = field(default=0, init=False)  # The dependent permits that were open


class Invalidator:
    def __init__(
        self,
        resources: PeerResources,
        contracts: Contracts,
        index: OpenPermitIndex,
        older_attempts: OlderAttempts,
        witnesses: Witnesses,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._index = index
        self._older_attempts = older_attempts
        self._witnesses = witnesses
        self._dependents = DependentPermits(resources.ledger, contracts)
        self._running: dict[object, Invalidation] = {}

    def invalidate_dependency(self, invalidation: Invalidation) -> Invalidation:
        """Start `invalidation` in the background, or return the equal one that is running."""
        key = (*invalidation.dependencies, *(record.key for record in invalidation.records))
        if self._running.setdefault(key, invalidation) is invalidation:
            invalidation.task = self._resources.tasks.start(self._acknowledge(invalidation))
            invalidation.task.add_done_callback(lambda _: self._running.pop(key))
        return self._running[key]

    async def count_open_permits(self, dependency: Dependency) -> int:
        records = await self._resources.ledger.list_open(PERMIT_GROUP)
        return len(await self._dependents.select_permits(records, InvalidatedSet([dependency])))

    def describe_wait(self, invalidation: Invalidation | None) -> tuple[tuple[str, ...], ...]:
        """Return whom a recorded invalidation waits for, and why."""
        if invalidation is None or (closer := invalidation.closer) is None:
            return (), ()
        nodes, reasons = self._older_attempts.waiting_for, closer.wait_reasons
        if nodes:
            reasons += (self._older_attempts.describe_wait(nodes),)
        return tuple(dict.fromkeys(closer.waiting_for + nodes)), reasons

    async def _record_change(self, invalidation: Invalidation) -> list[OpenPermit]:
        """Either a permit's append sees the records, or this sees that permit."""
        groups = [PERMIT_GROUP, RENEWAL_GROUP]
        records = await self._resources.ledger.revoke_all(invalidation.records, groups)
        invalidated = InvalidatedSet(invalidation.dependencies)
        return await self._dependents.select_permits(records, invalidated)

    async def _acknowledge(self, invalidation: Invalidation) -> None:
        resources, description = self._resources, invalidation.description
        ledger, random = resources.ledger, resources.environment.random
        get_time = asyncio.get_running_loop().time
        started_at = get_time()
        with ledger.expedite_operations():
            permits = await retry_while_unavailable(
                random, lambda: self._record_change(invalidation)
            )
        recorded_at = get_time()
        if invalidation.create_notifications is not None:  # This renews the list's lease.
            resources.tasks.start(resources.webhook_list.list_webhooks())
        closer = PermitCloser(resources, self._contracts, self._index, permits, purpose=description)
        invalidation.closer, invalidation.permit_count = closer, len(permits)
        # A restored ledger has forgotten permits, and a witness reveals a later rollback.
        older_attempts = resources.tasks.start(self._older_attempts.wait_until_closed())
        witness = resources.tasks.start(self._witnesses.publish())
        prepare = invalidation.prepare_acknowledgment
        preparation = resources.tasks.start(prepare()) if prepare else None
        records = await closer.close_permits()
        closed_at = get_time()
        if self._older_attempts.waiting_for:
            ledger.publish(records)
        await older_attempts
        await witness
        if preparation is not None:
            await preparation
        records = [*records, *invalidation.create_acknowledgment()]

        async def append_acknowledgment() -> None:
            # At each try, since a webhook may be added while this node is cut off.
            create = invalidation.create_notifications
            await ledger.append([*records, *(await create() if create else ())])

        with ledger.expedite_operations():
            await retry_while_unavailable(random, append_acknowledgment)
        if get_time() - started_at > _SLOW_SECONDS:
            _logger.warning(
                "%s was slow: recording=%.2f s, closing=%.2f s, "
                "acknowledgment=%.2f s, permit_count=%d, last_peer=%s",
                description,
                recorded_at - started_at,
                closed_at - recorded_at,
                get_time() - closed_at,
                len(permits),
                closer.last_peer,
            )
