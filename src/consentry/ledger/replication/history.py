"""Keeps the records of an abandoned history out of the current one.

A recovery without a majority of active peers may start from old disks, and then uses sequence keys
such as `policy/<n>` a second time. So each such recovery starts a history, whose record lists the
boots that took part. Replicas exchange records only if each disk continues the other's history.
"""

import asyncio
import hashlib
import statistics
from collections.abc import Collection

from consentry.ledger.holds import HOLD_PREFIX, create_cold_start_record
from consentry.ledger.interface import BOOT_PREFIX, CLOSED_PREFIX, Record
from consentry.ledger.messages import HistoryState, LogPage
from consentry.ledger.storage.schema import Table
from consentry.ledger.storage.store import Store
from consentry.model.encoding import decode, encode
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.wire.records import get_sequence_key

HISTORY_PREFIX = "history/"
# Precedes a history's key. Logs are copied in order, so its holder has the earlier records too.
_COMPLETION_PREFIX = "complete/"
_INSPECTED_RECORD_COUNT = 1000


class HistoryMismatchError(UnavailableError):
    def __init__(self, node: NodeId) -> None:
        super().__init__(f"the ledger of node {node} belongs to another history")


def _create_completion_record(history: Record) -> Record:
    return Record(_COMPLETION_PREFIX + history.key, b"", 0.0)


class History:
    """The history to which the local replica belongs. A blank replica has none."""

    def __init__(self, store: Store, boot_id: str, node_count: int) -> None:
        self._store = store
        self._node_count = node_count
        self._majority = node_count // 2 + 1
        self._boot_ids = {boot_id, *(row[0] for row in store.commits.read_table(Table.BOOTS))}
        self._record = store.get_last_record(HISTORY_PREFIX)
        self._foreign_states: dict[NodeId, HistoryState] = {}
        self._uninitialized_nodes: set[NodeId] = set()
        self._successor: Record | None = None
        self._is_superseded = asyncio.Event()
        store.listeners.append(self._handle_record)
        if self._record is None:
            self._label_unversioned_replica()

    @property
    def key(self) -> str:
        return self._record.key if self._record else ""

    def get_state(self) -> HistoryState:
        store, record = self._store, self._record
        if record is None:
            return HistoryState(None, (), store.is_initialized, store.is_initialized)
        boot_ids = decode(record.value, tuple[str, ...])
        # If an operator has left nodes out, only participants admit another, until the closure.
        is_closed = store.get_record(CLOSED_PREFIX + record.key) is not None
        if len(boot_ids) < self._node_count and (is_closed or self._boot_ids.isdisjoint(boot_ids)):
            boot_ids = ()
        is_complete = store.get_record(_COMPLETION_PREFIX + record.key) is not None
        return HistoryState(record, boot_ids, is_complete, is_complete and store.is_initialized)

    def is_continuation(self, state: HistoryState) -> bool:
        """Return whether this disk is blank, is in the history of `state`, or helped start it."""
        if state.record is None or self._record is None or self._is_participant(state):
            return True
        return self._store.get_record(state.record.key) is not None

    def create_records(self, boot_ids: Collection[str]) -> list[Record]:
        """Return the records that start the next history from the merged logs of `boot_ids`."""
        number = int(self.key.split("/")[1]) + 1 if self._record else 1
        value = encode(sorted(boot_ids))
        # Nodes that start together write the same record.
        boots = self._store.get_records([BOOT_PREFIX + boot_id for boot_id in boot_ids])
        time = statistics.median_high(boot.time for boot in boots)
        digest = hashlib.sha256(value).hexdigest()[:32]
        record = Record(f"{get_sequence_key(HISTORY_PREFIX, number)}/{digest}", value, time)
        return [record, create_cold_start_record(record.key), _create_completion_record(record)]

    def mark_complete(self) -> None:
        assert self._record is not None
        self._store.store_records([_create_completion_record(self._record)])

    def join_peer(self, node: NodeId, page: LogPage, is_recovering: bool) -> None:
        """Enter the history of `page`, which must precede storing any of its records."""
        peer = page.history
        self._uninitialized_nodes.discard(node)
        if not peer.is_initialized:
            self._uninitialized_nodes.add(node)
        if not (page.is_continuation and self.is_continuation(peer)):
            self._foreign_states[node] = peer
            if self._is_superseded_by(page, is_recovering):
                self._successor = peer.record
                self._is_superseded.set()
            raise HistoryMismatchError(node)
        self._foreign_states.pop(node, None)
        if peer.record is not None and peer.key > self.key:
            # A node that kept running must know of the cold start before it gets votes.
            records = [peer.record, create_cold_start_record(peer.key)]
            if self._is_participant(peer) and self.get_state().is_complete:
                records.append(_create_completion_record(peer.record))
            self._store.store_records(records)

    async def wait_for_successor(self) -> Record:
        """Return the record of a history that this node can join only with a new replica."""
        await self._is_superseded.wait()
        assert self._successor is not None
        return self._successor

    def _is_superseded_by(self, page: LogPage, is_recovering: bool) -> bool:
        peer = page.history
        if not (self._record and peer.record and peer.is_complete) or self.is_continuation(peer):
            return False
        if (
            page.is_continuation
        ):  # The peer's history follows this one, and began without this disk.
            return True
        # Neither follows the other. Clocks decide only if no initialized majority does.
        keys = [state.key for state in self._foreign_states.values() if state.is_initialized]
        if keys.count(peer.key) >= self._majority:
            return True
        lacks_majority = (
            not self.get_state().is_initialized
            or len(self._uninitialized_nodes.union(self._foreign_states)) >= self._majority
        )
        return is_recovering and lacks_majority and peer.record.time > self._record.time

    def _is_participant(self, state: HistoryState) -> bool:
        return not self._boot_ids.isdisjoint(state.boot_ids)

    def _handle_record(self, record: Record, is_new_key: bool) -> None:
        if record.key.startswith(HISTORY_PREFIX) and record.key >= self.key:
            self._record = record

    def _label_unversioned_replica(self) -> None:
        """Identify the history of a replica of schema version 4 or lower by its latest hold."""
        store = self._store
        entries = store.index.list_log(0, _INSPECTED_RECORD_COUNT)
        if not all(entry.key.startswith(BOOT_PREFIX) for entry in entries):
            hold = store.get_last_record(HOLD_PREFIX) or Record("", b"", 0.0)
            key = f"{get_sequence_key(HISTORY_PREFIX, 0)}/{hold.key}"
            record = Record(key, encode(()), hold.time)
            store.store_records([record, _create_completion_record(record)])
