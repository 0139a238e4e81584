"""An owner's view of its retention terms, and the deletion of cells whose term has ended.

Such cells are already unusable, because the owner sends no key for them. Safety does not depend on
the deletion.
"""

import asyncio
from collections.abc import Collection, Iterable
from functools import partial

from consentry.consent.approval.decisions import get_decision_prefix
from consentry.consent.approval.policies import Policies
from consentry.consent.invalidation.holdings import Holdings
from consentry.consent.resources import Resources
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.encoding import decode
from consentry.protocol.retaining import OwnerState, has_term_ended, is_withdrawn
from consentry.runtime.tasks import retry_while_unavailable
from consentry.transport.hedging import call_member
from consentry.transport.interface import Request
from consentry.wire.records import (
    POLICY_PREFIX,
    RETENTION_USE_TOPIC,
    VOID_PREFIX,
    DecisionRecord,
    get_scope_kind_prefix,
)
from consentry.wire.retention import RetainedInput

_SWEEP_INTERVAL_SECONDS = 60.0
_READ_DECISION_COUNT_MAX = 256  # The cells of any other contract are sent again
_TAKEOVER_SECONDS = 2.0  # Per node index, so that usually one node collects the receipts


class ListRetainedInputs(Request[tuple[RetainedInput, ...]], frozen=True):
    """Owner to escrow."""

    tag = "ListRetainedInputs"
    may_be_stale: bool = False  # For a periodic sweep, since the next finds what this one misses


class RetentionTerms:
    def __init__(self, resources: Resources, policies: Policies, holdings: Holdings) -> None:
        self._resources = resources
        self._policies = policies
        self._holdings = holdings
        self._swept_escrows: set[str] = set()  # Those with a periodic sweep in progress

    def start(self) -> None:
        resources = self._resources
        revocations = CLOSED_PREFIX + get_scope_kind_prefix("retention")
        for prefix in (POLICY_PREFIX, VOID_PREFIX, revocations):
            resources.ledger.add_listener(prefix, self._schedule_sweep)
        interval_seconds = (1 + resources.environment.node.index) * _SWEEP_INTERVAL_SECONDS
        resources.tasks.start_periodic(interval_seconds, self._start_sweeps)

    async def read_state(self, contract_ids: Iterable[str] = ()) -> OwnerState:
        """Also read those decisions of `contract_ids` that have yet to reach this replica."""
        ledger = self._resources.ledger
        prefixes = map(get_decision_prefix, dict.fromkeys(contract_ids))
        missing = [prefix for prefix in prefixes if ledger.get_last_local(prefix) is None]
        found = await ledger.read_last(missing[:_READ_DECISION_COUNT_MAX]) if missing else {}
        policy = self._policies.get_known_policy(ledger.get_last_local(POLICY_PREFIX))

        def find_decision(contract_id: str) -> DecisionRecord | None:
            prefix = get_decision_prefix(contract_id)
            record = ledger.get_last_local(prefix) or found.get(prefix)
            return None if record is None else decode(record.value, DecisionRecord)

        return OwnerState(
            now=self._resources.environment.get_time(),
            policy_version=policy.version,
            policy_generation=policy.retention_generation,
            find_decision=find_decision,
            has_record=lambda key: ledger.get_local(key) is not None,
        )

    async def delete_erased_cells(self, escrow: str, table: str) -> None:
        """Delete each object with a part that `table` no longer has. Tries `escrow` once."""
        if not await self._resources.ledger.read_last([f"{RETENTION_USE_TOPIC}/"]):
            return  # Otherwise no time decides, since this member's clock may be ahead.
        objects = await call_member(self._resources.transport, escrow, ListRetainedInputs())
        # Read after the objects, so that it has the parts of each concurrent load.
        tables = self._resources.tables
        info = (await tables.list_tables()).get(table)
        parts = await tables.get_parts(info.snapshot_id) if info else ()
        part_ids = {part.blob_id for part in parts}
        erased = [
            item
            for item in objects
            if item.table == table and not part_ids.issuperset(item.part_ids)
        ]
        await self._delete_objects(escrow, erased)

    def _has_used_retention(self) -> bool:
        record = self._resources.ledger.get_last_local(f"{RETENTION_USE_TOPIC}/")
        return record is not None and record.time > self._resources.environment.get_time()

    async def _list_escrows(self) -> list[str]:
        if not self._has_used_retention():
            return []
        environment = self._resources.environment
        pages = self._resources.iter_pages(RETENTION_USE_TOPIC, cursor=(environment.get_time(), ""))
        escrows = {decode(record.value, str) async for page in pages for record in page}
        return sorted(escrow for escrow in escrows if escrow in environment.roster)

    def _schedule_sweep(self, record: Record) -> None:
        async def sweep_escrows() -> None:
            await asyncio.sleep(_TAKEOVER_SECONDS * self._resources.environment.node.index)
            for escrow in await self._list_escrows():
                self._resources.tasks.start(self._sweep_escrow(escrow))

        if self._has_used_retention():
            self._resources.tasks.start(sweep_escrows())

    async def _start_sweeps(self) -> None:
        """Finds expired cells, and those that were being stored during an earlier sweep."""

        async def sweep_escrow(escrow: str) -> None:
            try:
                await self._sweep_escrow(escrow, is_periodic=True)
            finally:
                self._swept_escrows.remove(escrow)

        for escrow in await self._list_escrows():
            if escrow not in self._swept_escrows:
                self._swept_escrows.add(escrow)
                self._resources.tasks.start(sweep_escrow(escrow))

    async def _sweep_escrow(self, escrow: str, is_periodic: bool = False) -> None:
        resources, request = self._resources, ListRetainedInputs(is_periodic)
        list_objects = partial(call_member, resources.transport, escrow, request)
        objects = await retry_while_unavailable(resources.environment.random, list_objects)
        state = await self.read_state()

        def has_ended(item: RetainedInput) -> bool:
            decision = state.find_decision(item.contract_id)
            return (
                item.expires_at <= state.now
                or any(has_term_ended(term, state) for term in item.terms)
                or (decision is not None and is_withdrawn(decision, state))
            )

        await self._delete_objects(escrow, list(filter(has_ended, objects)))

    async def _delete_objects(self, escrow: str, objects: Collection[RetainedInput]) -> None:
        if objects:
            contract_ids = list(dict.fromkeys(item.contract_id for item in objects))
            object_ids = tuple(item.object_id for item in objects)
            await self._holdings.collect_receipts(escrow, contract_ids, object_ids)
