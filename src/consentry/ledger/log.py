"""Incremental copying of one replica's log to another, with cursors that survive rollbacks."""

import asyncio
from collections.abc import Awaitable

from consentry.ledger.interface import Record
from consentry.ledger.messages import (
    CALL_TIMEOUT_SECONDS,
    MESSAGE_BYTES_MAX,
    Cursor,
    LedgerFetch,
    LedgerListLog,
    LedgerNotify,
    LogPage,
    ReplicaState,
)
from consentry.ledger.replica import Replica
from consentry.ledger.store import Store
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.transport.interface import Peer, Transport

PAGE_SIZE = 1000


class LogServer:
    """Serves the local log to peers, also during recovery."""

    def __init__(self, boot_id: str, replica: Replica) -> None:
        self._boot_id = boot_id
        self._replica = replica
        self._store = replica.store
        self._commits = replica.store.commits
        self._sequence_at_boot = self._commits.last_sequence
        self._is_boot_recorded = False

    async def record_boot(self, boot: Record) -> None:
        """Durably end the previous boot's part of the log. Nothing may be stored before this."""
        self._commits.write(
            "UPDATE boots SET last_sequence = ? WHERE last_sequence IS NULL",
            (self._sequence_at_boot,),
        )
        self._commits.write("INSERT INTO boots VALUES (?, NULL)", (self._boot_id,))
        self._store.store_records((boot,))
        await self._commits.resolve_when_synced()
        self._is_boot_recorded = True

    def verify_boot_recorded(self) -> None:
        if not self._is_boot_recorded:
            raise UnavailableError("the ledger replica has not recorded its boot yet")

    def list_log(self, request: LedgerListLog) -> LogPage | Awaitable[LogPage]:
        self.verify_boot_recorded()
        store = self._store
        if request.boot is not None:
            store.store_records((request.boot,))
        rows = self._commits.read(
            "SELECT sequence, key, checksum FROM records WHERE sequence > ?"
            " ORDER BY sequence LIMIT ?",
            (self._resolve_cursor(request.cursor), PAGE_SIZE),
        )
        checksums = {key: checksum for _, key, checksum in rows}
        if len(rows) == PAGE_SIZE:
            return LogPage(checksums, Cursor(self._boot_id, rows[-1][0]), False, None)
        cursor = Cursor(self._boot_id, self._commits.last_sequence)
        if request.boot is None:
            return LogPage(checksums, cursor, True, None)
        state = ReplicaState(
            store.boot_hash, self._replica.is_active, store.is_initialized, dict(store.registers)
        )
        return self._commits.resolve_when_synced(LogPage(checksums, cursor, True, state))

    def _resolve_cursor(self, cursor: Cursor) -> int:
        """Return the sequence up to which this log equals the one that `cursor` refers to."""
        rows = self._commits.read(
            "SELECT coalesce(min(last_sequence, ?1), ?1) FROM boots WHERE boot_id = ?2",
            (cursor.sequence, cursor.boot_id),
        )
        return int(rows[0][0]) if rows else 0

    def fetch_records(self, peer: Peer, request: LedgerFetch) -> list[Record]:
        entries = self._store.find_entries(request.keys)
        if request.boot_id != self._boot_id or len(entries) != len(request.keys):
            raise UnavailableError("the ledger replica's log has changed since it was listed")
        records = []
        byte_count = 0
        for entry in entries:
            records.append(self._store.load_record(entry))
            byte_count += len(records[-1].value)
            if byte_count >= MESSAGE_BYTES_MAX:
                break
        return records


class LogClient:
    """Copies the log of the peer `node` into the local store."""

    def __init__(self, node: NodeId, transport: Transport, store: Store) -> None:
        self.node = node
        self._transport = transport
        self._store = store
        self._lock = asyncio.Lock()

    async def pull(self, boot: Record | None = None) -> LogPage:
        """Store all records that the peer holds now, and return its last page."""
        async with self._lock:
            while not (page := await self._pull_page(boot)).is_last:
                pass
            return page

    async def catch_up(self, request: LedgerNotify) -> None:
        """Skip the records whose fingerprints are known, and pull only if others remain."""
        async with self._lock:
            start, cursor = request.start, self._get_cursor()
            end = start.sequence + self._store.fingerprints.count_merged(request.fingerprints)
            if cursor.boot_id == start.boot_id and start.sequence <= cursor.sequence < end:
                self._store_cursor(cursor := Cursor(start.boot_id, end))
        if cursor.boot_id != start.boot_id or cursor.sequence < request.end_sequence:
            await self.pull()

    def _get_cursor(self) -> Cursor:
        rows = self._store.commits.read(
            "SELECT boot_id, sequence FROM cursors WHERE node_index = ?", (self.node.index,)
        )
        return Cursor(*rows[0]) if rows else Cursor()

    def _store_cursor(self, cursor: Cursor) -> None:
        # The cursor shares the database with the records, so a rollback takes both.
        self._store.commits.write(
            "INSERT OR REPLACE INTO cursors VALUES (?, ?, ?)",
            (self.node.index, cursor.boot_id, cursor.sequence),
        )

    async def _pull_page(self, boot: Record | None) -> LogPage:
        store, commits = self._store, self._store.commits
        rollback_count = commits.rollback_count
        cursor = self._get_cursor()
        request = LedgerListLog(cursor, boot, store.boot_hash)
        page = await self._transport.call(self.node, request, CALL_TIMEOUT_SECONDS)
        held = {entry.key: entry.checksum for entry in store.find_entries(list(page.checksums))}
        keys = [key for key, checksum in page.checksums.items() if held.get(key) != checksum]
        while keys:
            fetch = LedgerFetch(page.cursor.boot_id, keys)
            records = await self._transport.call(self.node, fetch, CALL_TIMEOUT_SECONDS)
            store.store_records(records)
            keys = keys[len(records) :]
        commits.verify_no_rollback(rollback_count)
        if page.cursor != cursor:
            self._store_cursor(page.cursor)
        return page
