"""Answers approvers that list what this escrow stores, or have it deleted."""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Iterable
from functools import partial
from itertools import chain, product

from consentry.consent.contracts import is_contract_id
from consentry.consent.messages import DeleteDerivedData, ListDependencies, ListHoldings
from consentry.consent.resources.peers import PeerResources
from consentry.escrow.store.object_store import ObjectStore, Withdrawal
from consentry.escrow.store.objects import (
    OBJECT_TYPES,
    RESULT_GROUP,
    RESULT_ORIGIN_TOPIC,
    RESULT_TOPIC,
    RETAINED_GROUP,
    SAVED_STEP_GROUP,
    Origin,
    SavedStep,
    StoredObject,
    StoredResult,
    get_result_key,
)
from consentry.escrow.store.receipts import send_reports
from consentry.model.encoding import decode
from consentry.model.errors import InvalidRequestError
from consentry.runtime.shared_operation import SharedOperation
from consentry.runtime.tasks import gather_or_cancel, retry_while_unavailable
from consentry.transport.interface import Peer
from consentry.wire.dependencies import Dependency, InvalidatedSet
from consentry.wire.views import Holding

_SCAN_PAUSE_SECONDS_MAX = 30.0  # Frequent revocations must not keep a node scanning.
_LATE_DELETION_SECONDS = 5.0  # Lets a running request delete the object first


def _get_withdrawal_key(contract_id: str, approver: str) -> str:
    return f"withdrawn/{contract_id}/{approver}"


class StoreRequests:
    def __init__(self, resources: PeerResources, store: ObjectStore) -> None:
        self._resources = resources
        self._store = store
        self._result_scans = SharedOperation(
            resources.tasks, self._scan_results, _SCAN_PAUSE_SECONDS_MAX
        )

    def start(self) -> None:
        resources = self._resources
        resources.transport.register(ListHoldings, self._list_holdings)
        resources.transport.register(ListDependencies, self._list_dependencies)
        resources.transport.register(DeleteDerivedData, self._delete_dependents)
        resources.ledger.add_listener(
            f"{RESULT_GROUP}/", lambda item: self._observe_object(decode(item.value, StoredResult))
        )
        self._store.add_listener(self._observe_object)
        random = resources.environment.random
        resources.tasks.start(retry_while_unavailable(random, self._observe_stored_objects))

    async def _observe_stored_objects(self) -> None:
        """The previous boot may have ended before it deleted a late object."""
        for group in (RESULT_GROUP, SAVED_STEP_GROUP, RETAINED_GROUP):
            async for page in self._resources.ledger.iter_open_local(group):
                for record in page:
                    self._observe_object(decode(record.value, OBJECT_TYPES[group]))

    def _observe_object(self, item: StoredObject, exists: bool = True) -> None:
        """Delete what a node that was paused or cut off stores after its contract's deletion."""
        resources = self._resources

        async def delete_object(withdrawal: Withdrawal) -> None:
            await asyncio.sleep(_LATE_DELETION_SECONDS)
            delete = partial(self._store.delete_objects, [item], withdrawal)
            reports = await retry_while_unavailable(resources.environment.random, delete)
            await send_reports(resources, reports)

        sources: list[StoredObject | Origin] = [item, *item.origins] if exists else []
        for source in sources:
            if resources.ledger.get_last_local(_get_withdrawal_key(source.contract_id, "")):
                for name in source.approvers:
                    if resources.ledger.get_local(_get_withdrawal_key(source.contract_id, name)):
                        resources.tasks.start(delete_object((name, [source.contract_id])))
                        return

    async def _list_dependencies(self, peer: Peer, request: ListDependencies) -> list[Dependency]:
        store = self._store
        objects: Iterable[StoredObject]
        contract_ids: Collection[str] = ()
        if request.coverage == "known_retained":
            objects = store.list_known_objects(RETAINED_GROUP)
        elif request.coverage == "retained":
            objects = await store.list_objects([RETAINED_GROUP])
        else:
            contract_ids = (await self._result_scans.join_next_run()).get(peer.member, ())
            objects = await store.list_objects()
        if request.coverage != "all":
            objects = (item for item in objects if peer.member in item.snapshots)
        dependencies = {
            item for stored in objects for item in stored.list_dependencies(peer.member)
        }
        return sorted(dependencies.union(Dependency("contract", name) for name in contract_ids))

    async def _scan_results(self) -> dict[str, set[str]]:
        """Return the ids of the contracts behind the stored results, by approver."""
        contract_ids: defaultdict[str, set[str]] = defaultdict(set)
        async for page in self._store.iter_results():
            for item in page:
                for name in item.approvers:
                    contract_ids[name].update(item.list_contracts(name))
        return contract_ids

    async def _delete_dependents(self, peer: Peer, request: DeleteDerivedData) -> int:
        contract_ids = [item.name for item in request.dependencies if item.kind == "contract"]
        if not all(map(is_contract_id, contract_ids)):
            raise InvalidRequestError("a contract id must have 64 hexadecimal digits")
        unsettled_ids = await self._select_unsettled(peer.member, contract_ids)
        await self._record_withdrawals(peer.member, contract_ids)
        invalidated = InvalidatedSet(request.dependencies)
        results = await self._find_results(unsettled_ids)
        objects = [
            item
            for item in (*results, *await self._store.list_objects())
            if peer.member in item.approvers
            and invalidated.contains_any(item.list_dependencies(peer.member))
        ]
        reports = await self._store.delete_objects(objects, (peer.member, contract_ids))
        await send_reports(self._resources, reports)
        return sum(isinstance(item, SavedStep) for item in objects)

    async def _select_unsettled(self, approver: str, contract_ids: list[str]) -> list[str]:
        """Omit each contract that the local replica lists as withdrawn, and without a result.

        If that replica lacks a result, `_observe_object` deletes it on its arrival.
        """
        ledger = self._resources.ledger
        if not contract_ids or ledger.get_status().storage_error is not None:
            return contract_ids
        index = await self._store.get_index()
        return [
            contract_id
            for contract_id in contract_ids
            if index.has_derived_result(contract_id)
            or ledger.get_local(_get_withdrawal_key(contract_id, approver)) is None
        ]

    async def _record_withdrawals(self, approver: str, contract_ids: Collection[str]) -> None:
        resources = self._resources
        keys = (_get_withdrawal_key(contract_id, approver) for contract_id in contract_ids)
        records = [
            resources.create_record(k, None) for k in keys if not resources.ledger.get_local(k)
        ]
        resources.charge_records([approver], records, "deletions")
        await resources.ledger.append(records)

    async def _find_results(self, contract_ids: Iterable[str]) -> list[StoredResult]:
        async def list_subject(topic: str, subject: str) -> list[StoredResult]:
            pages = self._resources.iter_pages(topic, subject=subject)
            return [decode(record.value, StoredResult) async for page in pages for record in page]

        subjects = product((RESULT_TOPIC, RESULT_ORIGIN_TOPIC), contract_ids)
        listings = await gather_or_cancel(list_subject(*item) for item in subjects)
        return await self._store.select_stored(chain.from_iterable(listings))

    async def _list_holdings(self, peer: Peer, request: ListHoldings) -> tuple[Holding, ...]:
        resources, cursor = self._resources, request.cursor
        now = resources.environment.get_time()
        if request.owner_time is not None:
            now = min(now, request.owner_time)
        selected_ids = None if request.snapshot_ids is None else set(request.snapshot_ids)

        def is_selected(item: StoredObject) -> bool:
            snapshot_ids = item.snapshots.get(peer.member, {}).values()
            if selected_ids is not None and selected_ids.isdisjoint(snapshot_ids):
                return False
            is_on_page = cursor is None or (item.expires_at, item.blob.blob_id) < cursor
            return bool(snapshot_ids) and is_on_page

        def is_listed(item: StoredObject) -> bool:
            return item.expires_at > now and is_selected(item)

        objects: list[StoredObject] = []
        start = cursor and (cursor[0], get_result_key(cursor[1]))
        async for page in resources.iter_pages(RESULT_TOPIC, cursor=start, is_descending=True):
            results = (decode(record.value, StoredResult) for record in page)
            objects += await self._store.select_stored(filter(is_listed, results))
            if len(objects) >= request.limit or not page or page[-1].time <= now:
                break
            await asyncio.sleep(0)  # The reads of a single node do not yield to the event loop.
        # `now` may be ahead. An expired result stays stored until another member confirms the time.
        async for expired in self._store.iter_expired_results(now):
            objects += await self._store.select_stored(filter(is_selected, expired))
        objects += filter(is_listed, await self._store.list_objects())
        holdings = [
            Holding(
                resources.member,
                item.blob.blob_id,
                item.kind,
                item.label,
                item.contract_id,
                tuple(item.snapshots[peer.member]),
                item.expires_at,
            )
            for item in objects
        ]
        holdings.sort(key=lambda holding: holding.position, reverse=True)
        return tuple(holdings[: request.limit])
