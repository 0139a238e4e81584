"""The objects of retained cells on this escrow node: their index, quota and lifetime.

An object is what one stream added of one fragment. Its ledger record is the authority on whether it
exists, so a file that returns with an old disk is deleted before it is offered.
"""

import contextlib
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass

from consentry.consent.resources import Resources
from consentry.consent.retained_inputs import ListRetainedInputs
from consentry.escrow.objects import RETAINED_GROUP, RetainedCells
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError
from consentry.model.retention import RetainedInput, StoredCellSet
from consentry.transport.interface import Peer

_SWEEP_INTERVAL_SECONDS = 60.0
# The record of an expired object stays this long, so that its owner can collect a receipt.
_RECEIPT_PERIOD_SECONDS = 86400.0
_OBJECT_COUNT_MAX = 8192
_INDEX_BYTES_MAX = 128 << 20  # Of the node process's memory
_SET_OVERHEAD_BYTES = 1024


@dataclass(frozen=True, slots=True)
class LocalObject:
    record: RetainedCells
    sets: Sequence[StoredCellSet]
    index_bytes: int


class RetainedInputs:
    def __init__(self, resources: Resources, quota_bytes: int) -> None:
        self.quota_bytes = quota_bytes
        self._resources = resources
        self._objects: dict[str, LocalObject] = {}  # By id, least recently used first
        self._by_owner: dict[str, dict[str, LocalObject]] = {}
        self._byte_count = self._index_bytes = 0

    def start(self) -> None:
        resources = self._resources
        resources.transport.register(ListRetainedInputs, self._handle_listing)
        resources.ledger.add_listener(f"{CLOSED_PREFIX}{RETAINED_GROUP}/", self._handle_closure)
        resources.tasks.start_periodic(_SWEEP_INTERVAL_SECONDS, self._delete_expired_objects)
        records, object_ids = self._list_own_records(), resources.engine.cells.list_objects()
        if records or object_ids:
            resources.tasks.start(self._recover_objects(records, object_ids))

    def has_cells(self, owners: Collection[str]) -> bool:
        return any(self._by_owner.get(owner) for owner in owners)

    def iter_objects(self, owner: str, table: str) -> Iterator[LocalObject]:
        objects = self._by_owner.get(owner, {}).values()
        return (item for item in objects if table in item.record.snapshots[owner])

    def record_use(self, object_id: str) -> None:
        if object_id in self._objects:
            self._objects[object_id] = self._objects.pop(object_id)

    async def add_object(self, record: RetainedCells, sets: Sequence[StoredCellSet]) -> None:
        """Offer the file of `record` once a deletion can find it. A failure only deletes it."""
        resources, is_recorded = self._resources, False
        try:
            with contextlib.suppress(ConsentryError):
                await resources.ledger.append(
                    [resources.create_record(record.key, record, group=RETAINED_GROUP)]
                )
                is_recorded = True
        finally:
            if is_recorded:
                self._index_object(record, sets)
            else:
                self.delete_object(record.blob.blob_id)

    def delete_object(self, object_id: str) -> None:
        self._remove_object(object_id)
        closure = self._resources.create_closure(f"{RETAINED_GROUP}/{object_id}")
        self._resources.ledger.publish([closure])

    def _index_object(self, record: RetainedCells, sets: Sequence[StoredCellSet]) -> None:
        object_id = record.blob.blob_id
        if not sets or self._resources.ledger.get_local(CLOSED_PREFIX + record.key) is not None:
            self.delete_object(object_id)
            return
        item = LocalObject(record, sets, sum(len(s.cells.rows) + _SET_OVERHEAD_BYTES for s in sets))
        self._objects[object_id] = self._by_owner.setdefault(record.owner, {})[object_id] = item
        self._byte_count += record.blob.byte_count
        self._index_bytes += item.index_bytes
        while (
            self._byte_count > self.quota_bytes
            or self._index_bytes > _INDEX_BYTES_MAX
            or len(self._objects) > _OBJECT_COUNT_MAX
        ):
            self.delete_object(next(iter(self._objects)))

    def _remove_object(self, object_id: str) -> None:
        if (item := self._objects.pop(object_id, None)) is not None:
            del self._by_owner[item.record.owner][object_id]
            self._byte_count -= item.record.blob.byte_count
            self._index_bytes -= item.index_bytes
        self._resources.tasks.start(self._resources.engine.cells.delete_object(object_id))

    def _handle_closure(self, closure: Record) -> None:
        if (object_id := closure.key.rpartition("/")[2]) in self._objects:
            self._remove_object(object_id)

    def _list_own_records(self) -> list[RetainedCells]:
        records = self._resources.ledger.list_open_local(RETAINED_GROUP)
        objects = (decode(record.value, RetainedCells) for record in records)
        return [item for item in objects if item.node == self._resources.environment.node]

    async def _recover_objects(
        self, records: Sequence[RetainedCells], object_ids: Collection[str]
    ) -> None:
        cells, now = self._resources.engine.cells, self._resources.environment.get_time()
        live = {item.blob.blob_id: item for item in records if item.expires_at > now}
        for object_id in object_ids:
            if object_id not in live:
                await cells.delete_object(object_id)
        for object_id, record in live.items():
            self._index_object(record, await cells.read_index(object_id))

    async def _delete_expired_objects(self) -> None:
        now = self._resources.environment.get_time()
        for record in self._list_own_records():
            if record.expires_at + _RECEIPT_PERIOD_SECONDS <= now:
                self.delete_object(record.blob.blob_id)
            elif record.expires_at <= now and record.blob.blob_id in self._objects:
                self._remove_object(record.blob.blob_id)

    async def _handle_listing(
        self, peer: Peer, request: ListRetainedInputs
    ) -> tuple[RetainedInput, ...]:
        records = await self._resources.ledger.list_open(RETAINED_GROUP)
        return tuple(
            RetainedInput(
                item.blob.blob_id, item.contract_id, item.terms, item.part_ids, item.expires_at
            )
            for item in (decode(record.value, RetainedCells) for record in records)
            if item.owner == peer.member
        )
