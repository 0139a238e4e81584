"""Incremental copying of one replica's log to another, with cursors that survive rollbacks."""

import asyncio
from collections.abc import Awaitable
from contextlib import nullcontext, suppress
from functools import partial

from consentry.ledger.archive.replication import ArchiveReplication
from consentry.ledger.interface import Record
from consentry.ledger.messages import (
    CALL_TIMEOUT_SECONDS,
    MESSAGE_BYTES_MAX,
    Cursor,
    Handoff,
    LedgerFetch,
    LedgerListLog,
    LedgerNotify,
    LogPage,
    ReplicaState,
)
from consentry.ledger.replica import Replica
from consentry.ledger.replication.fingerprints import compute_fingerprint
from consentry.ledger.replication.history import History
from consentry.ledger.storage.schema import Table
from consentry.ledger.storage.store import Store
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.transport.interface import Peer, Transport

PAGE_SIZE = 1000


class _HistoryChangedError(Exception):
    """The local replica has entered another history during a call, whose reply is outdated."""


class LogServer:
    """Serves the local log to peers, also during recovery."""

    def __init__(self, boot_id: str, replica: Replica, history: History) -> None:
        self._boot_id = boot_id
        self._history = history
        self._replica = replica
        self._store = replica.store
        self._commits = replica.store.commits
        # The sequence at which each boot's part of the log ends. It is None for this boot.
        self._end_sequences: dict[str, int | None] = {}
        for earlier_boot_id, sequence in self._commits.read_table(Table.BOOTS):
            self._end_sequences[earlier_boot_id] = sequence
            if sequence is None:
                self._set_end_sequence(earlier_boot_id, self._commits.last_sequence)
        self._set_end_sequence(boot_id, None)
        self._is_boot_recorded = False

    def _set_end_sequence(self, boot_id: str, sequence: int | None) -> None:
        self._end_sequences[boot_id] = sequence
        self._commits.write(Table.BOOTS, boot_id, (boot_id, sequence))

    async def record_boot(self, boot: Record) -> None:
        """Store `boot`, and durably end the previous boot's part of the log."""
        self._store.store_records((boot,))
        await self._commits.resolve_when_synced()
        self._is_boot_recorded = True

    def verify_boot_recorded(self) -> None:
        if not self._is_boot_recorded:
            raise UnavailableError("the ledger replica has not recorded its boot yet")

    def list_log(
        self, request: LedgerListLog, handoff: Handoff | None
    ) -> LogPage | Awaitable[LogPage]:
        self.verify_boot_recorded()
        store = self._store
        if request.boot is not None:
            store.store_records((request.boot,))
        start_sequence = self._resolve_cursor(request.cursor)
        # A fetch of a corrupt row fails, so the caller passes it only with a copy from elsewhere.
        entries = store.index.list_log(start_sequence, PAGE_SIZE, includes_corrupt_rows=True)
        checksums = {entry.key: entry.checksum for entry in entries}
        history = self._history.get_state()
        is_continuation = self._history.is_continuation(request.history)
        create_page = partial(LogPage, checksums, history=history, is_continuation=is_continuation)
        if len(entries) == PAGE_SIZE:
            return create_page(Cursor(self._boot_id, entries[-1].sequence), False, None)
        cursor = Cursor(self._boot_id, self._commits.last_sequence)
        if request.boot is None:
            return create_page(cursor, True, None)
        is_active, registers = self._replica.is_active, dict(store.registers)
        state = ReplicaState(store.boot_hash, is_active, history.is_initialized, registers, handoff)
        return self._commits.resolve_when_synced(create_page(cursor, True, state))

    def _resolve_cursor(self, cursor: Cursor) -> int:
        """Return the sequence up to which this log equals the one that `cursor` refers to."""
        end_sequence = self._end_sequences.get(cursor.boot_id, 0)
        return cursor.sequence if end_sequence is None else min(cursor.sequence, end_sequence)

    def fetch_records(self, peer: Peer, request: LedgerFetch) -> list[Record]:
        entries = self._store.index.find_entries(request.keys)
        if request.boot_id != self._boot_id or len(entries) != len(request.keys):
            raise UnavailableError("the ledger replica's log has changed since it was listed")
        records = []
        byte_count = 0
        for entry in entries:
            records.append(self._store.index.load_record(entry))
            byte_count += len(records[-1].value)
            if byte_count >= MESSAGE_BYTES_MAX:
                break
        return records


class LogClient:
    """Copies the log of the peer `node` into the local store."""

    def __init__(
        self,
        node: NodeId,
        transport: Transport,
        store: Store,
        history: History,
        archive: ArchiveReplication,
        catch_up_lock: asyncio.Lock,
    ) -> None:
        """All clients of one store share `catch_up_lock`."""
        self._catch_up_lock = catch_up_lock
        self._history = history
        self._archive = archive
        self.node = node
        self._transport = transport
        self._store = store
        self._lock = asyncio.Lock()
        cursors = {row[0]: Cursor(*row[1:]) for row in store.commits.read_table(Table.CURSORS)}
        self._cursor = cursors.get(node.index, Cursor())

    async def pull(self, boot: Record | None = None) -> LogPage:
        """Store all records that the peer holds now, and return its last page."""
        async with self._lock:
            while not (page := await self._pull_page(boot)).is_last:
                pass
            return page

    async def catch_up(self, request: LedgerNotify) -> None:
        """Skip the records whose fingerprints are known, and pull only if others remain."""
        async with self._lock:
            start, cursor = request.start, self._cursor
            end = start.sequence + self._store.fingerprints.count_merged(request.fingerprints)
            if cursor.boot_id == start.boot_id and start.sequence <= cursor.sequence < end:
                self._store_cursor(cursor := Cursor(start.boot_id, end))
            # Later records are not pulled, since their copies are still under way.
            while cursor.boot_id != start.boot_id or cursor.sequence < request.end_sequence:
                page = await self._pull_page(None)
                if page.is_last:
                    break
                cursor = page.cursor

    def _store_cursor(self, cursor: Cursor) -> None:
        # The cursor follows its records in the redo log, so it never outlives them.
        commits, index = self._store.commits, self.node.index
        commits.verify_writable()
        commits.write(Table.CURSORS, index, (index, cursor.boot_id, cursor.sequence))
        self._cursor = cursor

    async def _pull_page(self, boot: Record | None) -> LogPage:
        while True:
            with suppress(_HistoryChangedError):
                return await self._try_pull_page(boot)

    async def _try_pull_page(self, boot: Record | None) -> LogPage:
        history = self._history
        history_key = history.key
        request = LedgerListLog(self._cursor, boot, self._store.boot_hash, history.get_state())
        page = await self._transport.call(self.node, request, CALL_TIMEOUT_SECONDS)
        self._verify_history(history_key)
        history.join_peer(self.node, page, is_recovering=boot is not None)
        history_key = history.key
        fetch_records = partial(self._fetch_missing_records, page, history_key)
        # During a long catch-up all peers list the same records, which one of them should send.
        async with nullcontext() if page.is_last else self._catch_up_lock:
            try:
                await self._archive.run_with_repair(fetch_records)
            except UnavailableError:
                if self._store.archive.unreadable_digests:
                    await self._fetch_replaced_manifests(page, history_key)
                raise
        if page.cursor != self._cursor:
            self._store_cursor(page.cursor)
        return page

    def _verify_history(self, history_key: str) -> None:
        if self._history.key != history_key:
            raise _HistoryChangedError

    async def _fetch_replaced_manifests(self, page: LogPage, history_key: str) -> None:
        """A redaction deletes files, and its manifests may be later in the log than `page`."""
        archive = self._store.archive
        for key, manifest in list(archive.manifests.items()):
            if not (
                manifest.is_redacted
                or archive.unreadable_digests.isdisjoint(manifest.list_digests())
            ):
                fetch = LedgerFetch(page.cursor.boot_id, [key])
                records = await self._transport.call(self.node, fetch, CALL_TIMEOUT_SECONDS)
                self._verify_history(history_key)
                self._store.store_records(records)

    async def _fetch_missing_records(self, page: LogPage, history_key: str) -> None:
        store = self._store
        checksums, merged = page.checksums, store.fingerprints.merged
        keys = [key for key in checksums if compute_fingerprint(key, checksums[key]) not in merged]
        held = {entry.key: entry.checksum for entry in store.index.find_entries(keys)}
        keys = [key for key in keys if held.get(key) != checksums[key]]
        while keys:
            fetch = LedgerFetch(page.cursor.boot_id, keys)
            records = await self._transport.call(self.node, fetch, CALL_TIMEOUT_SECONDS)
            self._verify_history(history_key)
            store.store_records(records)
            keys = keys[len(records) :]
            if keys or not page.is_last:  # A long pull must not outrun the disk.
                await store.commits.resolve_when_synced()
