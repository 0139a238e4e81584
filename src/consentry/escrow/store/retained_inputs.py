"""The objects of retained cells on this escrow node: their quota, lifetime and use by its peers.

An object is what one stream added of one fragment. Its ledger record is the authority on whether it
exists, so a file that returns with an old disk is deleted before it is offered.
"""

import asyncio
import contextlib
import logging
from collections.abc import Collection, Iterable, Sequence
from typing import ClassVar

from consentry.consent.invalidation.retained_inputs import ListRetainedInputs
from consentry.consent.resources import Resources
from consentry.consent.streams import StreamRequest
from consentry.escrow.store.cell_index import CellIndex
from consentry.escrow.store.objects import RETAINED_GROUP, RetainedCells
from consentry.ir.plan import Column
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError, UnavailableError
from consentry.model.identity import NodeId
from consentry.protocol.merging import check_exchange
from consentry.runtime.priority import Priority
from consentry.transport.interface import Peer, Request
from consentry.wire.retention import RetainedInput, StoredCellSet
from consentry.workers.interface import OutgoingStream, SetRead

_SWEEP_INTERVAL_SECONDS = 60.0
# The record of an expired object stays this long, so that its owner can collect a receipt.
_RECEIPT_PERIOD_SECONDS = 86400.0
_OBJECT_COUNT_MAX = 8192
_INDEX_BYTES_MAX = 128 << 20  # Of the node process's memory
_SET_OVERHEAD_BYTES = 1024
# A set with a larger bitmap serves only its own node, so that the others' indexes stay small.
_SHARED_BITMAP_BYTES_MAX = 4 << 10
_INDEX_TIMEOUT_SECONDS = 10.0

_logger = logging.getLogger(__name__)


class GetSharedSets(Request[list[StoredCellSet]], frozen=True):
    tag = "GetSharedSets"
    is_internal: ClassVar[bool] = True
    object_id: str


class FetchCells(StreamRequest, frozen=True, tag="FetchCells"):
    """On a data connection, to the node that has the sets. The stream has one input."""

    columns: tuple[Column, ...]
    reads: list[SetRead]
    requester: str
    run_bytes: int


class RetainedInputs:
    def __init__(self, resources: Resources, quota_bytes: int) -> None:
        self.quota_bytes = quota_bytes
        self.index = CellIndex(resources.environment.node)
        self._resources = resources
        # The index size of each of this node's objects, by id, least recently used first
        self._objects: dict[str, int] = {}
        self._byte_count = self._index_bytes = 0

    def start(self) -> None:
        resources = self._resources
        resources.transport.register(ListRetainedInputs, self._handle_listing)
        resources.transport.register(GetSharedSets, self._handle_index_request)
        resources.streams.register(FetchCells, self._handle_fetch)
        resources.ledger.add_listener(f"{RETAINED_GROUP}/", self._handle_record)
        resources.ledger.add_listener(f"{CLOSED_PREFIX}{RETAINED_GROUP}/", self._handle_closure)
        resources.tasks.start_periodic(_SWEEP_INTERVAL_SECONDS, self._sweep_objects)
        records, object_ids = self._list_records(), resources.engine.cells.list_objects()
        if records or object_ids:
            resources.tasks.start(self._recover_objects(records, object_ids))

    def record_uses(self, object_ids: Iterable[str]) -> None:
        for object_id in object_ids:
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
                self._delete_object(record.blob.blob_id)

    def delete_damaged_objects(self, object_ids: Iterable[str]) -> None:
        for object_id in object_ids:
            _logger.warning("the retained object %s is missing or damaged", object_id)
            self._delete_object(object_id)

    def _delete_object(self, object_id: str) -> None:
        self._remove_object(object_id)
        closure = self._resources.create_closure(f"{RETAINED_GROUP}/{object_id}")
        self._resources.ledger.publish([closure])

    def _index_object(self, record: RetainedCells, sets: Sequence[StoredCellSet]) -> None:
        object_id = record.blob.blob_id
        if not sets or self._is_closed(record):
            self._delete_object(object_id)
            return
        self.index.add_object(record, sets)
        self._objects[object_id] = sum(len(s.cells.rows) + _SET_OVERHEAD_BYTES for s in sets)
        self._byte_count += record.blob.byte_count
        self._index_bytes += self._objects[object_id]
        while (
            self._byte_count > self.quota_bytes
            or self._index_bytes > _INDEX_BYTES_MAX
            or len(self._objects) > _OBJECT_COUNT_MAX
        ):
            self._delete_object(next(iter(self._objects)))

    async def _index_peer_objects(self, records: Iterable[RetainedCells]) -> None:
        """The next sweep asks a node again that does not answer."""
        resources, silent_nodes = self._resources, set[NodeId]()
        for record in records:
            object_id, node = record.blob.blob_id, record.node
            if (
                node in (resources.environment.node, *silent_nodes)
                or object_id in self.index.records
            ):
                continue
            try:
                request = GetSharedSets(object_id)
                sets = await resources.transport.call(node, request, _INDEX_TIMEOUT_SECONDS)
            except ConsentryError:
                silent_nodes.add(node)
            else:
                if not (self._is_closed(record) or object_id in self.index.records):
                    self.index.add_object(record, sets)

    def _remove_object(self, object_id: str) -> None:
        if object_id in self._objects:
            self._byte_count -= self.index.records[object_id].blob.byte_count
            self._index_bytes -= self._objects.pop(object_id)
        self.index.remove_object(object_id)
        self._resources.tasks.start(self._delete_file(object_id))

    async def _delete_file(self, object_id: str) -> None:
        while True:
            try:
                return await self._resources.engine.cells.delete_object(object_id)
            except OSError as error:
                _logger.warning("cannot delete the retained object %s yet: %s", object_id, error)
                await asyncio.sleep(_SWEEP_INTERVAL_SECONDS)

    def _is_closed(self, record: RetainedCells) -> bool:
        return self._resources.ledger.get_local(CLOSED_PREFIX + record.key) is not None

    def _handle_record(self, record: Record) -> None:
        item, environment = decode(record.value, RetainedCells), self._resources.environment
        if item.expires_at > environment.get_time() and not self._is_closed(item):
            self._resources.tasks.start(self._index_peer_objects([item]))

    def _handle_closure(self, closure: Record) -> None:
        if (object_id := closure.key.rpartition("/")[2]) in self.index.records:
            self._remove_object(object_id)

    def _list_records(self) -> list[RetainedCells]:
        records = self._resources.ledger.list_open_local(RETAINED_GROUP)
        return [decode(record.value, RetainedCells) for record in records]

    async def _recover_objects(
        self, records: Sequence[RetainedCells], object_ids: Collection[str]
    ) -> None:
        cells, environment = self._resources.engine.cells, self._resources.environment
        records = [item for item in records if item.expires_at > environment.get_time()]
        live = {item.blob.blob_id: item for item in records if item.node == environment.node}
        for object_id in object_ids:
            if object_id not in live:
                await self._delete_file(object_id)
        for object_id, record in live.items():
            self._index_object(record, await cells.read_index(object_id))
        await self._index_peer_objects(records)

    async def _sweep_objects(self) -> None:
        ledger = self._resources.ledger
        if ledger.get_status().storage_error is not None:  # The local replica misses closures.
            keys = [f"{CLOSED_PREFIX}{RETAINED_GROUP}/{object_id}" for object_id in self._objects]
            for closure in (await ledger.read(keys)).values():
                self._handle_closure(closure)
        environment, records = self._resources.environment, self._list_records()
        now = environment.get_time()
        for record in records:
            is_own = record.node == environment.node
            if is_own and record.expires_at + _RECEIPT_PERIOD_SECONDS <= now:
                self._delete_object(record.blob.blob_id)
            elif record.expires_at <= now and record.blob.blob_id in self.index.records:
                self._remove_object(record.blob.blob_id)
        await self._index_peer_objects(item for item in records if item.expires_at > now)

    async def _handle_index_request(
        self, peer: Peer, request: GetSharedSets
    ) -> list[StoredCellSet]:
        """From the file, since the peer may see the object's record before this node indexes it."""
        sets = await self._resources.engine.cells.read_index(request.object_id)
        return [item for item in sets if len(item.cells.rows) <= _SHARED_BITMAP_BYTES_MAX]

    async def _handle_fetch(self, stream: OutgoingStream, request: FetchCells) -> None:
        resources, object_ids = self._resources, [read.object_id for read in request.reads]
        check_exchange(resources.environment.node, stream.peer)
        if not all(object_id in self._objects for object_id in object_ids):
            raise UnavailableError(f"{resources.environment.node} no longer has the cells")
        self.record_uses(object_ids)
        priority = Priority(request.requester, request.run_bytes)
        cells = resources.engine.cells
        if damaged_ids := await cells.send_cells(stream, request.columns, request.reads, priority):
            self.delete_damaged_objects(damaged_ids)
            raise UnavailableError(f"the cells at {resources.environment.node} are damaged")

    async def _handle_listing(
        self, peer: Peer, request: ListRetainedInputs
    ) -> tuple[RetainedInput, ...]:
        ledger = self._resources.ledger
        if request.may_be_stale:
            records = ledger.list_open_local(RETAINED_GROUP)
        else:
            records = await ledger.list_open(RETAINED_GROUP)
        return tuple(
            RetainedInput(
                item.blob.blob_id, item.contract_id, item.terms, item.part_ids, item.expires_at
            )
            for item in (decode(record.value, RetainedCells) for record in records)
            if item.owner == peer.member
        )
