"""Lists and deletes the results and saved steps that an escrow stores."""

import asyncio
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import chain
from typing import Literal

from consentry.consent.messages import (
    DeleteDerivedData,
    DeleteSavedSteps,
    ListHoldings,
    ListStoredContracts,
)
from consentry.consent.resources import Resources
from consentry.escrow.store.deletion_reporter import SWEEP_INTERVAL_SECONDS, DeletionReporter
from consentry.escrow.store.objects import (
    PARTIAL_OUTPUT_GROUP,
    RESULT_GROUP,
    RESULT_ORIGIN_TOPIC,
    RESULT_TOPIC,
    RETAINED_GROUP,
    SAVED_STEP_GROUP,
    Origin,
    PartialOutput,
    RetainedCells,
    SavedStep,
    StoredObject,
    StoredResult,
    get_result_key,
)
from consentry.escrow.store.step_deletions import StepDeletions
from consentry.escrow.store.step_pieces import StepPieces
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.encoding import decode
from consentry.runtime.tasks import gather_or_cancel, retry_while_unavailable
from consentry.transport.interface import Peer
from consentry.wire.consent import DeletionReceipt
from consentry.wire.signing import Signed
from consentry.wire.views import Holding

_DELETION_BATCH_SIZE = 500
_RECEIPT_TOPIC = "issued_receipt"
_LATE_DELETION_SECONDS = 5.0  # Lets a running request find the object, and return its receipt
_HOLDING_KINDS: dict[str, Literal["result", "intermediate", "retained_input"]] = {
    RESULT_GROUP: "result",
    RETAINED_GROUP: "retained_input",
}


def _get_withdrawal_key(contract_id: str, approver: str) -> str:
    return f"withdrawn/{contract_id}/{approver}"


class Retention:
    def __init__(
        self,
        resources: Resources,
        pieces: StepPieces,
        deletions: StepDeletions,
        reporter: DeletionReporter,
    ) -> None:
        self._resources = resources
        self._pieces = pieces
        self._deletions = deletions
        self._reporter = reporter
        self._swept_epoch = 0  # No result of an earlier epoch remains

    def start(self) -> None:
        resources = self._resources
        resources.transport.register(ListHoldings, self._handle_listing)
        resources.transport.register(DeleteDerivedData, self._handle_deletion)
        resources.transport.register(DeleteSavedSteps, self._handle_step_deletion)
        resources.transport.register(ListStoredContracts, self._handle_contract_listing)
        resources.tasks.start_periodic(SWEEP_INTERVAL_SECONDS, self._delete_expired_objects)
        for object_type in (StoredResult, SavedStep, RetainedCells):
            listener = partial(self._observe_object, object_type)
            resources.ledger.add_listener(f"{object_type.group}/", listener)

    def _observe_object(self, object_type: type[StoredObject], record: Record) -> None:
        """Delete what a node that was paused or cut off stores after its contract's deletion."""
        resources, item = self._resources, decode(record.value, object_type)
        sources: list[StoredObject | Origin] = [item, *item.origins]

        async def delete_object() -> None:
            await asyncio.sleep(_LATE_DELETION_SECONDS)
            random = resources.environment.random
            await retry_while_unavailable(random, partial(self._delete_objects, [item]))

        if any(
            resources.ledger.get_local(_get_withdrawal_key(source.contract_id, approver))
            for source in sources
            if resources.ledger.get_last_local(_get_withdrawal_key(source.contract_id, ""))
            for approver in source.approvers
        ):
            resources.tasks.start(delete_object())

    async def _handle_contract_listing(
        self, peer: Peer, request: ListStoredContracts
    ) -> tuple[str, ...]:
        resources, contract_ids = self._resources, set[str]()
        cursor = (resources.environment.get_time(), "")
        async for page in resources.iter_pages(RESULT_TOPIC, cursor=cursor):
            results = (decode(record.value, StoredResult) for record in page)
            for result in await self._select_stored(
                r for r in results if peer.member in r.approvers
            ):
                contract_ids.update(result.list_contracts(peer.member))
        for item in await self._list_open_objects():
            contract_ids.update(item.list_contracts(peer.member))
        return tuple(sorted(contract_ids))

    async def _record_withdrawals(self, approver: str, contract_ids: Sequence[str]) -> None:
        resources = self._resources
        keys = (_get_withdrawal_key(contract_id, approver) for contract_id in contract_ids)
        records = [
            resources.create_record(k, None) for k in keys if not resources.ledger.get_local(k)
        ]
        resources.charge_records([approver], records, "deletions")
        await resources.ledger.append(records)

    async def _delete_void_results(self) -> None:
        """A restore may have brought back results that were deleted against a receipt."""
        if (epoch := self._resources.hold.epoch) != self._swept_epoch:
            cursor = (self._resources.environment.get_time(), "")
            async for page in self._resources.iter_pages(RESULT_TOPIC, cursor=cursor):
                results = (decode(record.value, StoredResult) for record in page)
                void = await self._select_stored(item for item in results if item.epoch < epoch)
                await self._delete_objects(void)
            self._swept_epoch = epoch

    async def _delete_expired_objects(self) -> None:
        await self._delete_void_results()
        outputs = self._resources.ledger.list_open_local(PARTIAL_OUTPUT_GROUP)
        await self._delete_objects([decode(record.value, PartialOutput) for record in outputs])
        # A result record's time is its expiry.
        results = [
            decode(record.value, StoredResult)
            for record in self._resources.ledger.list_open_local(RESULT_GROUP)
            if await self._resources.confirmed_time.has_passed(record.time)
        ]
        for offset in range(0, len(results), _DELETION_BATCH_SIZE):
            batch = results[offset : offset + _DELETION_BATCH_SIZE]
            # The files come first, because a revocation skips a result whose record is closed.
            await gather_or_cancel(self._resources.blobs.delete(item.blob) for item in batch)
            await gather_or_cancel(map(self._reporter.record_deletion, batch))

    async def _list_open_objects(self) -> list[StoredObject]:
        """Return the saved steps, the partial outputs and the retained cells."""
        groups = map(
            self._resources.ledger.list_open,
            (SAVED_STEP_GROUP, PARTIAL_OUTPUT_GROUP, RETAINED_GROUP),
        )
        steps, outputs, cells = await gather_or_cancel(groups)
        return [
            *(decode(record.value, SavedStep) for record in steps),
            *(decode(record.value, PartialOutput) for record in outputs),
            *(decode(record.value, RetainedCells) for record in cells),
        ]

    async def _select_stored(self, results: Iterable[StoredResult]) -> list[StoredResult]:
        """Return the `results` that have not been deleted."""
        by_key = {CLOSED_PREFIX + item.key: item for item in results}
        closures = await self._resources.ledger.read(list(by_key))
        return [item for key, item in by_key.items() if key not in closures]

    async def _list_records(self, topic: str, subjects: Iterable[str]) -> list[Record]:
        async def list_subject(subject: str) -> list[Record]:
            pages = self._resources.iter_pages(topic, subject=subject)
            return [record async for page in pages for record in page]

        return list(chain.from_iterable(await gather_or_cancel(map(list_subject, subjects))))

    async def _delete_objects(
        self, objects: Sequence[StoredObject], receipts: Sequence[Record] = ()
    ) -> None:
        """Close the records last, so that a repetition finishes an interrupted deletion."""
        resources = self._resources
        await gather_or_cancel(
            resources.blobs.delete(item.blob)
            for item in objects
            if not isinstance(item, SavedStep | RetainedCells)
        )
        steps = (item for item in objects if isinstance(item, SavedStep))
        await self._pieces.delete_pieces(piece for step in steps for piece in step.pieces)
        closures = [resources.create_closure(item.key) for item in objects]
        await resources.ledger.append([*closures, *receipts])

    async def _handle_listing(self, peer: Peer, request: ListHoldings) -> tuple[Holding, ...]:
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
            objects += await self._select_stored(filter(is_listed, results))
            if len(objects) >= request.limit or not page or page[-1].time <= now:
                break
        # `now` may be ahead. An expired result stays stored until another member confirms the time.
        records = resources.ledger.list_open_local(RESULT_GROUP)
        expired = (decode(record.value, StoredResult) for record in records if record.time <= now)
        if undeleted := list(filter(is_selected, expired)):
            objects += await self._select_stored(undeleted)
        objects += filter(is_listed, await self._list_open_objects())
        holdings = [
            Holding(
                resources.member,
                item.blob.blob_id,
                _HOLDING_KINDS.get(item.group, "intermediate"),
                item.label,
                item.contract_id,
                tuple(item.snapshots[peer.member]),
                item.expires_at,
            )
            for item in objects
        ]
        holdings.sort(key=lambda holding: holding.position, reverse=True)
        return tuple(holdings[: request.limit])

    async def _handle_deletion(self, peer: Peer, request: DeleteDerivedData) -> tuple[Signed, ...]:
        if request.object_ids is None:
            await self._record_withdrawals(peer.member, request.contract_ids)
        derived = await self._find_derived(peer.member, request.contract_ids)
        if request.object_ids is not None:
            object_ids = set(request.object_ids)
            for items in derived.values():
                items[:] = [item for item in items if item.blob.blob_id in object_ids]
        # Read after the objects, so that it finds the receipt of each one that was seen as deleted.
        subjects = (f"{peer.member}/{contract_id}" for contract_id in derived)
        earlier = await self._list_records(_RECEIPT_TOPIC, subjects)
        receipts = [
            self._create_receipt(peer.member, contract_id, items)
            for contract_id, items in derived.items()
            if items
        ]
        objects = {item.blob.blob_id: item for items in derived.values() for item in items}
        await self._delete_objects(list(objects.values()), receipts)
        return tuple(decode(record.value, Signed) for record in (*earlier, *receipts))

    async def _handle_step_deletion(self, peer: Peer, request: DeleteSavedSteps) -> int:
        snapshot_ids = set(request.snapshot_ids)
        steps = [
            item
            for item in await self._list_open_objects()
            if isinstance(item, SavedStep)
            and item.snapshots.get(peer.member, {}).get(request.table) in snapshot_ids
            and not {(None, request.table), (peer.member, request.table)}.isdisjoint(
                item.step.tables
            )
        ]
        await self._deletions.delete_steps(steps)
        return len(steps)

    async def _find_derived(
        self, approver: str, contract_ids: Iterable[str]
    ) -> dict[str, list[StoredObject]]:
        """Return the stored objects behind which `approver` approved each of `contract_ids`."""
        derived: dict[str, list[StoredObject]] = {key: [] for key in contract_ids}
        found = await gather_or_cancel(
            self._list_records(topic, derived) for topic in (RESULT_TOPIC, RESULT_ORIGIN_TOPIC)
        )
        results = (decode(record.value, StoredResult) for record in chain.from_iterable(found))
        for item in [*await self._select_stored(results), *await self._list_open_objects()]:
            for contract_id in item.list_contracts(approver):
                if contract_id in derived:
                    derived[contract_id].append(item)
        return derived

    def _create_receipt(
        self, approver: str, contract_id: str, objects: Sequence[StoredObject]
    ) -> Record:
        resources, subject = self._resources, f"{approver}/{contract_id}"
        object_ids = tuple(item.blob.blob_id for item in objects)
        now = resources.environment.get_time()
        signed = resources.signer.sign(DeletionReceipt(contract_id, object_ids, now))
        key = f"{_RECEIPT_TOPIC}/{subject}/{signed.digest[:16]}"
        return resources.create_record(key, signed, topic=_RECEIPT_TOPIC, subject=subject)
