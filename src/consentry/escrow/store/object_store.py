"""Lists and deletes an escrow's results, saved steps and retained inputs.

An object exists while its ledger record is open. A node that missed a deletion, or that returns
with an old disk, learns of the closed record when it recovers, and deletes the files.
"""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable, Collection, Iterable, Mapping, Sequence
from functools import partial

from consentry.consent.resources.data import BlobResources
from consentry.escrow.store.hosted_index import HostedIndex
from consentry.escrow.store.objects import (
    EVICTED,
    OBJECT_TYPES,
    PARTIAL_OUTPUT_GROUP,
    RESULT_GROUP,
    RESULT_TOPIC,
    RETAINED_GROUP,
    SAVED_STEP_GROUP,
    LocalObject,
    StoredObject,
    StoredResult,
)
from consentry.escrow.store.receipts import (
    SWEEP_INTERVAL_SECONDS,
    create_reports,
    is_overdue,
    repeat_reports,
    send_reports,
)
from consentry.escrow.store.step_pieces import StepPieces
from consentry.ledger.interface import CLOSED_PREFIX, GuardError, Record
from consentry.model.encoding import decode
from consentry.runtime.shared_operation import SharedOperation
from consentry.runtime.tasks import gather_or_cancel, retry_while_unavailable
from consentry.wire.saved_steps import StepPiece

# An approver, and the ids of the contracts whose approval it has withdrawn
Withdrawal = tuple[str, Collection[str]]

_LOCAL_GROUPS = (SAVED_STEP_GROUP, RETAINED_GROUP)
# What an object counts for at least, so that a quota also bounds the records in memory
_OBJECT_BYTES_MIN = 1 << 20
_DELETION_BATCH_SIZE = 250


class ObjectStore:
    def __init__(
        self, resources: BlobResources, pieces: StepPieces, quota_bytes: Mapping[str, int]
    ) -> None:
        """`quota_bytes` limits this node's pieces, by `LocalObject.group`."""
        self.quota_bytes = quota_bytes
        self._resources = resources
        self._pieces = pieces
        # The open records of the local replica, by group and key. Later ones come last.
        self._objects: dict[str, dict[str, LocalObject]] = {group: {} for group in _LOCAL_GROUPS}
        self._listeners: list[Callable[[LocalObject, bool], None]] = []
        self._charged_bytes: Counter[str] = Counter()  # By group
        self._is_sweeping = self._is_sweep_due = False
        self._swept_epoch = 0  # No result of an earlier epoch remains
        self._index = HostedIndex()
        self._is_indexed = asyncio.Event()
        self._listings = {
            group: SharedOperation(resources.tasks, partial(self._read_objects, group))
            for group in _LOCAL_GROUPS
        }
        self._current_index = SharedOperation(resources.tasks, self._read_current_index)

    def start(self) -> None:
        ledger, tasks = self._resources.ledger, self._resources.tasks
        for group in _LOCAL_GROUPS:
            ledger.add_listener(f"{group}/", self._handle_record)
            ledger.add_listener(f"{CLOSED_PREFIX}{group}/", partial(self._handle_closure, group))
            for record in sorted(ledger.list_open_local(group), key=lambda record: record.time):
                self._handle_record(record)
        ledger.add_listener(f"{RESULT_GROUP}/", self._index_result)
        ledger.add_listener(
            f"{CLOSED_PREFIX}{RESULT_GROUP}/",
            lambda closure: self._index.remove_object(closure.key.removeprefix(CLOSED_PREFIX)),
        )
        tasks.start(retry_while_unavailable(self._resources.environment.random, self._load_index))
        tasks.start_periodic(SWEEP_INTERVAL_SECONDS, self._sweep_pieces)
        tasks.start_periodic(SWEEP_INTERVAL_SECONDS, self._sweep_results)
        tasks.start_periodic(SWEEP_INTERVAL_SECONDS, partial(repeat_reports, self._resources))
        self.start_sweep()

    def start_sweep(self) -> None:
        self._resources.tasks.start(self._sweep_pieces())

    def add_listener(self, listener: Callable[[LocalObject, bool], None]) -> None:
        """Call `listener` with each object that is added or deleted, and whether it now exists."""
        self._listeners.append(listener)

    def list_known_objects(self, group: str) -> Collection[LocalObject]:
        """Return what the local replica lists, which may be stale."""
        return self._objects[group].values()

    async def list_objects(self, groups: Iterable[str] = _LOCAL_GROUPS) -> list[LocalObject]:
        """Return the saved steps and retained inputs of all nodes, by a majority read."""
        listings = await gather_or_cancel(self._listings[name].join_next_run() for name in groups)
        return [item for objects in listings for item in objects]

    async def get_index(self, *, is_current: bool = False) -> HostedIndex:
        """With `is_current` or a failed disk, the index reflects every acknowledged record."""
        await self._is_indexed.wait()
        if is_current or self._resources.ledger.get_status().storage_error is not None:
            return await self._current_index.join_next_run()
        return self._index

    async def iter_results(
        self, is_selected: Callable[[StoredResult], bool] = bool
    ) -> AsyncIterator[list[StoredResult]]:
        """Yield pages of the unexpired results that have not been deleted, by majority reads."""
        cursor = (self._resources.environment.get_time(), "")
        async for page in self._resources.iter_pages(RESULT_TOPIC, cursor=cursor):
            decoded = (decode(record.value, StoredResult) for record in page)
            yield await self.select_stored(filter(is_selected, decoded))
            await asyncio.sleep(0)  # The reads of a single node do not yield to the event loop.

    async def list_results(self, is_selected: Callable[[StoredResult], bool]) -> list[StoredResult]:
        return [item async for page in self.iter_results(is_selected) for item in page]

    async def iter_expired_results(self, now: float) -> AsyncIterator[list[StoredResult]]:
        """Yield pages of the results that the local replica lists although they have expired."""
        await self._is_indexed.wait()
        ledger, index = self._resources.ledger, self._index
        keys = list(index.list_expired_results(now))
        for offset in range(0, len(keys), _DELETION_BATCH_SIZE):
            page = []
            for key in keys[offset : offset + _DELETION_BATCH_SIZE]:
                if ledger.get_local(CLOSED_PREFIX + key):  # No listener reports an archived one.
                    index.remove_object(key)
                elif (record := ledger.get_local(key)) is not None:
                    page.append(decode(record.value, StoredResult))
            yield page
            await asyncio.sleep(0)

    async def find_objects(self, object_ids: Iterable[str]) -> list[StoredObject]:
        """Return the objects with `object_ids` that have not been deleted, by a majority read."""
        keys = [
            f"{group}/{name}" for name in object_ids for group in (RESULT_GROUP, *_LOCAL_GROUPS)
        ]
        records = await self._resources.ledger.read([*keys, *(CLOSED_PREFIX + key for key in keys)])
        return [
            decode(record.value, OBJECT_TYPES[record.group])
            for key in keys
            if (record := records.get(key)) and CLOSED_PREFIX + key not in records
        ]

    async def select_stored(self, results: Iterable[StoredResult]) -> list[StoredResult]:
        """Return the `results` that have not been deleted."""
        by_key = {CLOSED_PREFIX + item.key: item for item in results}
        closures = await self._resources.ledger.read(list(by_key))
        return [item for key, item in by_key.items() if key not in closures]

    async def evict_objects(
        self, objects: Iterable[StoredObject], is_by_user: bool = False
    ) -> None:
        """Like `delete_objects`, but send the receipts in the background."""
        if reports := await self.delete_objects(objects, cause=EVICTED if is_by_user else None):
            self._resources.tasks.start(send_reports(self._resources, reports))

    async def delete_objects(
        self,
        objects: Iterable[StoredObject],
        withdrawal: Withdrawal = ("", ()),
        cause: str | None = None,
    ) -> list[Record]:
        """Delete `objects` on every node, and return their receipts, for `send_reports`.

        Only its approver learns of a deletion that `withdrawal` has caused.
        """
        items, reports = list({item.key: item for item in objects}.values()), []
        for offset in range(0, len(items), _DELETION_BATCH_SIZE):
            batch = items[offset : offset + _DELETION_BATCH_SIZE]
            # The records are closed last, so that a repetition finishes an interrupted deletion.
            blobs = (item.blob for item in batch if not isinstance(item, LocalObject))
            await gather_or_cancel(map(self._resources.blobs.delete, blobs))
            local_objects = (item for item in batch if isinstance(item, LocalObject))
            await self._pieces.delete_pieces(p for item in local_objects for p in item.pieces)
            for records in await gather_or_cancel(
                self._close_record(item, withdrawal, cause) for item in batch
            ):
                reports += records
        return reports

    async def _close_record(
        self, item: StoredObject, withdrawal: Withdrawal, cause: str | None
    ) -> list[Record]:
        resources, (approver, withdrawn_ids) = self._resources, withdrawal
        reports = [
            record
            for contract_id in item.list_contracts(approver)
            if contract_id in withdrawn_ids
            for record in create_reports(resources, item, contract_id, [approver])
        ] or create_reports(resources, item, item.contract_id, item.receipt_recipients)
        closure = resources.create_closure(item.key, cause)
        try:
            await resources.ledger.append([closure, *reports], [closure.key])
        except GuardError:  # Another call has deleted it, and has signed a receipt
            return []
        return reports

    async def _read_objects(self, group: str) -> list[LocalObject]:
        return list(map(self._decode_object, await self._resources.ledger.list_open(group)))

    async def _read_current_index(self) -> HostedIndex:
        """If the local replica cannot catch up, build a temporary index by majority reads."""
        if await self._resources.ledger.catch_up():
            return self._index
        index = HostedIndex()
        for item in await self.list_objects():
            index.add_object(item)
        async for page in self.iter_results():
            for result in page:
                index.add_object(result)
        return index

    async def _load_index(self) -> None:
        async for page in self._resources.ledger.iter_open_local(RESULT_GROUP):
            for record in page:
                self._index.add_object(decode(record.value, StoredResult))
        self._is_indexed.set()

    def _index_result(self, record: Record) -> None:
        if self._resources.ledger.get_local(CLOSED_PREFIX + record.key) is None:
            self._index.add_object(decode(record.value, StoredResult))

    def _decode_object(self, record: Record) -> LocalObject:
        item = self._objects[record.group].get(record.key)
        decoded = item or decode(record.value, OBJECT_TYPES[record.group])
        assert isinstance(decoded, LocalObject)
        return decoded

    def _handle_record(self, record: Record) -> None:
        item, objects = self._decode_object(record), self._objects[record.group]
        if item.key in objects or self._resources.ledger.get_local(CLOSED_PREFIX + item.key):
            return
        objects[item.key] = item
        self._index.add_object(item)
        self._charged_bytes[item.group] += self._get_charged_bytes(item)
        for listener in self._listeners:
            listener(item, True)
        if self._charged_bytes[item.group] > self.quota_bytes[item.group]:
            self.start_sweep()

    def _handle_closure(self, group: str, closure: Record) -> None:
        if item := self._objects[group].pop(closure.key.removeprefix(CLOSED_PREFIX), None):
            self._index.remove_object(item.key)
            self._charged_bytes[group] -= self._get_charged_bytes(item)
            for listener in self._listeners:
                listener(item, False)
            piece_ids = [piece.piece_id for piece in self._list_local_pieces(item)]
            self._resources.tasks.start(self._pieces.delete_local_pieces(piece_ids))

    async def _sweep_results(self) -> None:
        resources = self._resources
        # A restore may have brought back results that were deleted against a receipt.
        if (epoch := resources.hold.epoch) != self._swept_epoch:
            await self.evict_objects(await self.list_results(lambda item: item.epoch < epoch))
            self._swept_epoch = epoch
        records = resources.ledger.list_open_local(PARTIAL_OUTPUT_GROUP)
        await self.evict_objects(decode(item.value, OBJECT_TYPES[item.group]) for item in records)
        has_passed = resources.confirmed_time.has_passed
        async for page in self.iter_expired_results(resources.environment.get_time()):
            await self.evict_objects([item for item in page if await has_passed(item.expires_at)])

    async def _sweep_pieces(self) -> None:
        """A call during a sweep makes that sweep run once more."""
        self._is_sweep_due = True
        if self._is_sweeping:
            return
        self._is_sweeping = True
        try:
            while self._is_sweep_due:
                self._is_sweep_due = False
                # A piece is written before its record, so the records must be listed first.
                objects = [item for items in self._objects.values() for item in items.values()]
                piece_ids = set(await self._resources.engine.steps.list_pieces())
                # A replica that cannot write still lists the objects that have been deleted since.
                is_stale = self._resources.ledger.get_status().storage_error is not None
                recorded_ids = _collect_piece_ids(() if is_stale else objects)
                await self._delete_unrecorded_pieces(piece_ids - recorded_ids)
                await self.evict_objects(self._select_evictions(objects[::-1], piece_ids))
        finally:
            self._is_sweeping = False

    async def _delete_unrecorded_pieces(self, piece_ids: Collection[str]) -> None:
        # A run records its objects before it ends, so the runs must be listed first.
        if piece_ids and (unprotected := await self._pieces.select_unprotected(sorted(piece_ids))):
            recorded = _collect_piece_ids(await self.list_objects())
            await self._pieces.delete_local_pieces(i for i in unprotected if i not in recorded)

    def _select_evictions(
        self, objects: Sequence[LocalObject], piece_ids: Collection[str]
    ) -> list[LocalObject]:
        """`objects` are newest first, which is the order of those not used since a boot."""
        resources, use_times = self._resources, self._pieces.last_use_times
        environment, version = resources.environment, resources.engine.steps.version
        now, epoch, evictions, kept = environment.get_time(), resources.hold.epoch, [], []
        for item in objects:
            pieces = self._list_local_pieces(item)
            if pieces or item.node == environment.node:
                # An expired object's node may be deleting it, and concurrent closures can all fail.
                is_lost = item.expires_at > now and any(p.piece_id not in piece_ids for p in pieces)
                is_expired = item.node == environment.node and item.expires_at <= now
                if is_lost or is_expired or not item.is_readable(version, epoch):
                    evictions.append(item)
                    continue
            is_retired = any(environment.roster.get_successor(n) != n for n in item.list_holders())
            if is_retired or (item.expires_at <= now and is_overdue(environment, item.expires_at)):
                evictions.append(item)
            elif pieces:
                kept.append((max(use_times.setdefault(p.piece_id, now) for p in pieces), item))
        free_bytes = {group: _get_target_bytes(quota) for group, quota in self.quota_bytes.items()}
        for _, item in sorted(kept, key=lambda pair: -pair[0]):
            is_over_quota = self._charged_bytes[item.group] > self.quota_bytes[item.group]
            charged_bytes = self._get_charged_bytes(item)
            if is_over_quota and charged_bytes > free_bytes[item.group]:
                evictions.append(item)
            else:
                free_bytes[item.group] -= charged_bytes
        return evictions

    def _get_charged_bytes(self, item: LocalObject) -> int:
        pieces = self._list_local_pieces(item)
        return max(sum(piece.byte_count for piece in pieces), _OBJECT_BYTES_MIN) if pieces else 0

    def _list_local_pieces(self, item: LocalObject) -> list[StepPiece]:
        node_index = self._resources.environment.node.index
        return [piece for piece in item.pieces if piece.node_index == node_index]


def _get_target_bytes(quota_bytes: int) -> int:
    """An eviction leaves room for 1 in 32 objects, so that few additions cost a sweep."""
    return quota_bytes - quota_bytes // (32 * _OBJECT_BYTES_MIN) * _OBJECT_BYTES_MIN


def _collect_piece_ids(objects: Iterable[LocalObject]) -> set[str]:
    return {piece.piece_id for item in objects for piece in item.pieces}
