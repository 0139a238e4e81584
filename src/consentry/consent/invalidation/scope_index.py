"""Reads the records of `create_index_records`, and adds those that version 6 did not write."""

import asyncio
from collections.abc import Iterable

from consentry.consent.approval.approvals import REVIEW_GROUP
from consentry.consent.approval.dependencies import read_links
from consentry.consent.approval.inbox import iter_review_pages
from consentry.consent.approval.index_records import create_index_records, get_scope_use_prefix
from consentry.consent.contracts import Contracts
from consentry.consent.resources.ledger import LedgerResources
from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.runtime.task_index import TaskIndex
from consentry.runtime.tasks import retry_while_unavailable
from consentry.wire.consent import Scope
from consentry.wire.records import (
    COVERAGE_TOPIC,
    ESCROW_USE_TOPIC,
    CoverageRecord,
    ReviewRecord,
)
from consentry.wire.versions import ACTIVE_VERSION_PREFIX

_COMPLETION_KEY = "migrated/scope_index"
_INDEX_VERSION = 7  # Each node of a member with this active version writes the index.


class ScopeIndex:
    def __init__(self, resources: LedgerResources, contracts: Contracts) -> None:
        self._resources = resources
        self._contracts = contracts
        self._scans = TaskIndex[None](resources.tasks)

    def start(self) -> None:
        self._start_scan()
        # The final scan follows `upgrade finalize`, so that no revocation waits for it.
        self._resources.ledger.add_listener(ACTIVE_VERSION_PREFIX, lambda _: self._start_scan())

    def _start_scan(self) -> None:
        resources = self._resources
        has_approvals = resources.ledger.get_last_local(f"{ESCROW_USE_TOPIC}/") is not None
        if has_approvals or resources.ledger.count_open_local(REVIEW_GROUP):
            random = resources.environment.random
            resources.tasks.start(retry_while_unavailable(random, self._scan_until_current))

    async def _scan_until_current(self) -> None:
        await self.add_missing_records()
        if self._resources.versions.get_active_version() >= _INDEX_VERSION:
            await self.add_missing_records()  # The first call may have joined an earlier scan.

    async def is_used(self, scope: Scope) -> bool:
        """Return whether an approval or review with `scope` was still unexpired today."""
        records = await self._resources.ledger.read_last([get_scope_use_prefix(scope)])
        return any(item.time > self._resources.environment.get_time() for item in records.values())

    async def add_missing_records(self) -> None:
        """Scan the approvals and reviews, unless a scan has followed the last node of version 6."""
        if self._resources.ledger.get_local(_COMPLETION_KEY) is None:
            await asyncio.shield(self._scans.ensure_task("", self._scan_contracts))

    async def _scan_contracts(self) -> None:
        resources, ledger = self._resources, self._resources.ledger
        is_final = resources.versions.get_active_version() >= _INDEX_VERSION
        # Reviews come first, since one that is closed meanwhile has become an approval.
        async for page in iter_review_pages(ledger):
            await self._append_missing([await self._index_review(record) for record in page])
        cursor = (resources.environment.get_time(), "")
        async for page in resources.iter_pages(COVERAGE_TOPIC, cursor=cursor):
            await self._append_missing([await self._index_approval(record) for record in page])
        if is_final:
            await ledger.append([Record(_COMPLETION_KEY, b"", 0.0)], is_urgent=False)

    async def _index_review(self, record: Record) -> list[Record]:
        contract_id, review = record.key.split("/")[1], decode(record.value, ReviewRecord)
        if not (scopes := [item.scope for item in review.scopes]):  # Up to release 0.5.0
            contract = (await self._contracts.get_contract(contract_id)).contract
            scopes = [Scope("table", name) for name in contract.get_tables(self._resources.member)]
            scopes.append(Scope("purpose", contract.purpose))
        attachments = (await read_links(self._resources, contract_id)).attachments
        return create_index_records(contract_id, scopes, attachments, review.expires_at)

    async def _index_approval(self, record: Record) -> list[Record]:
        item = decode(record.value, CoverageRecord)
        links = None if item.is_child else await read_links(self._resources, item.contract_id)
        scopes = [generation.scope for generation in item.scopes]
        attachments = links.attachments if links else ()
        return create_index_records(item.contract_id, scopes, attachments, record.time)

    async def _append_missing(self, record_lists: Iterable[list[Record]]) -> None:
        ledger = self._resources.ledger
        records = {record.key: record for items in record_lists for record in items}
        if missing := [record for key, record in records.items() if not ledger.get_local(key)]:
            await ledger.append(missing, is_urgent=False)
        await asyncio.sleep(0)  # Local reads do not yield to the event loop
