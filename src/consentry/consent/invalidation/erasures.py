"""Completes a purge: stops the attempts on its snapshots, then has escrows delete their copies.

No new run can use a saved step of these snapshots, so safety does not wait for that deletion.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from consentry.consent.invalidation.holdings import Holdings, list_escrows_for_deletion
from consentry.consent.invalidation.purges import (
    SLOW_PEER_TIMEOUT_SECONDS,
    Purges,
    wait_for_silent_peer,
)
from consentry.consent.invalidation.reconciliation import Reconciliation
from consentry.consent.messages import DeleteDerivedData, ListHoldings
from consentry.consent.resources.peers import PeerResources
from consentry.contracts.table_rules import TableChange
from consentry.model.encoding import compute_digest, decode
from consentry.model.errors import ConsentryError
from consentry.runtime.task_index import TaskIndex
from consentry.runtime.tasks import gather_or_cancel, retry_while_overloaded, wait_for_first
from consentry.transport.hedging import call_member
from consentry.transport.interface import Request, ResponseT
from consentry.wire.api import PAGE_SIZE_MAX
from consentry.wire.dependencies import Dependency
from consentry.wire.records import RETENTION_USE_TOPIC
from consentry.wire.views import Holding

_PENDING_GROUP = "pending_erasure"
_PAGE_COUNT_MAX = 1000
_SWEEP_INTERVAL_SECONDS = 60.0
# A holder that was fenced while it did not answer may still save a step during this time.
_REPETITION_PERIOD_SECONDS = 3600.0


class _Erasure(Struct, frozen=True):
    snapshot_ids: tuple[str, ...]

    @property
    def deletion(self) -> DeleteDerivedData:
        return DeleteDerivedData(tuple(Dependency("snapshot", name) for name in self.snapshot_ids))


class _EscrowOutcome(Struct, frozen=True):
    deleted_step_count: int
    results: list[Holding]


class Erasures:
    def __init__(
        self,
        resources: PeerResources,
        reconciliation: Reconciliation,
        purges: Purges,
        holdings: Holdings,
    ) -> None:
        self._holdings = holdings
        self._purges = purges
        self._resources = resources
        self._reconciliation = reconciliation
        self._repetitions = TaskIndex[None](resources.tasks)  # By record key and escrow
        self._final_escrows: dict[str, set[str]] = {}  # That need no repetition, by record key

    def start(self) -> None:
        # The nodes repeat at different rates, so that one usually suffices.
        interval_seconds = (1 + self._resources.environment.node.index) * _SWEEP_INTERVAL_SECONDS
        self._resources.tasks.start_periodic(interval_seconds, self._repeat_deletions)

    async def stop_executions(
        self, change: TableChange, snapshot_ids: Sequence[str]
    ) -> tuple[str, ...]:
        """Record the purge of `snapshot_ids`, and return whose answers are missing."""
        # The record of an earlier purge covers the other snapshots until every escrow has answered.
        if unpurged_ids := await self._purges.select_unpurged(snapshot_ids):
            await self._record_erasure(change, unpurged_ids)
        return await self._purges.stop_executions(snapshot_ids)

    async def complete_purge(self, change: TableChange, snapshot_ids: Sequence[str]) -> TableChange:
        """Return `change` with what the escrows hold of the purged `snapshot_ids`."""
        if not snapshot_ids:
            return change
        resources = self._resources
        request = _Erasure(tuple(snapshot_ids))
        waiting_for = await self.stop_executions(change, snapshot_ids)
        escrows = await list_escrows_for_deletion(resources)
        replies = await gather_or_cancel(self._ask_escrow(escrow, request) for escrow in escrows)
        outcomes = [reply for reply in replies if reply is not None]
        if len(outcomes) < len(escrows):  # It may have been outside the roster at an earlier purge.
            await self._record_erasure(change, snapshot_ids)
        return replace(
            change,
            waiting_for=waiting_for,
            deleted_step_count=sum(outcome.deleted_step_count for outcome in outcomes),
            stored_results=tuple(result for outcome in outcomes for result in outcome.results),
            pending_escrows=tuple(
                e for e, reply in zip(escrows, replies, strict=True) if not reply
            ),
        )

    async def _record_erasure(self, change: TableChange, snapshot_ids: Sequence[str]) -> None:
        resources, request = self._resources, _Erasure(tuple(snapshot_ids))
        key = f"{_PENDING_GROUP}/{change.table.snapshot_id}/{compute_digest(snapshot_ids)[:16]}"
        await resources.ledger.append([resources.create_record(key, request, group=_PENDING_GROUP)])

    async def _ask_escrow(self, escrow: str, request: _Erasure) -> _EscrowOutcome | None:
        """Return None if the escrow does not answer."""
        silence = wait_for_silent_peer(self._resources, lambda: (escrow,))
        with contextlib.suppress(ConsentryError):
            return await wait_for_first([self._erase_at_escrow(escrow, request), silence])
        return None

    async def _erase_at_escrow(self, escrow: str, request: _Erasure) -> _EscrowOutcome | None:
        results: list[Holding] = []
        step_count = await self._call_escrow(escrow, request.deletion)
        await self._delete_inputs(escrow)
        cursor, now = None, self._resources.environment.get_time()
        for _ in range(_PAGE_COUNT_MAX):
            listing = ListHoldings(cursor, PAGE_SIZE_MAX, request.snapshot_ids, now)
            page = await self._call_escrow(escrow, listing)
            results += (self._holdings.name_parent(item) for item in page if item.kind == "result")
            if len(page) < PAGE_SIZE_MAX:
                return _EscrowOutcome(step_count, results)
            cursor = page[-1].position
        return None

    async def _call_escrow(self, escrow: str, request: Request[ResponseT]) -> ResponseT:
        resources, seconds = self._resources, SLOW_PEER_TIMEOUT_SECONDS
        call = partial(call_member, resources.transport, escrow, request, timeout_seconds=seconds)
        return await retry_while_overloaded(resources.environment.random, call, seconds)

    async def _delete_inputs(self, escrow: str) -> None:
        # No time decides, since this member's clock may be ahead.
        if await self._resources.ledger.read_last([f"{RETENTION_USE_TOPIC}/"]):
            await asyncio.shield(self._reconciliation.start_pass(escrow, "retained"))

    async def _repeat_deletions(self) -> None:
        """An escrow that has not answered the previous repetition gets no further one."""
        resources = self._resources
        records = resources.ledger.list_open_local(_PENDING_GROUP)
        self._final_escrows = {r.key: self._final_escrows.get(r.key, set()) for r in records}
        for record in records:
            request, final_escrows = decode(record.value, _Erasure), self._final_escrows[record.key]
            is_final = resources.environment.get_time() - record.time > _REPETITION_PERIOD_SECONDS
            is_final &= not await self._purges.stop_executions(request.snapshot_ids)
            escrows = [
                e for e in await list_escrows_for_deletion(resources) if e not in final_escrows
            ]
            for escrow in escrows:
                repeat = partial(self._repeat_at_escrow, escrow, request, final_escrows, is_final)
                self._repetitions.ensure_task((record.key, escrow), repeat)
            if is_final and not escrows:
                resources.ledger.publish([resources.create_closure(record.key)])

    async def _repeat_at_escrow(
        self, escrow: str, request: _Erasure, final_escrows: set[str], is_final: bool
    ) -> None:
        await self._resources.background_calls.call_until_answered(escrow, request.deletion)
        await self._delete_inputs(escrow)
        if is_final:
            final_escrows.add(escrow)
