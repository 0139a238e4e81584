"""The records, Paxos registers and boot ids of one replica."""

import asyncio
from collections.abc import Callable, Sequence

from consentry.ledger.archive.format import MANIFEST_PREFIX
from consentry.ledger.archive.reader import ArchiveReader
from consentry.ledger.interface import BOOT_PREFIX, CLOSED_PREFIX, Record, get_precedence
from consentry.ledger.messages import Register
from consentry.ledger.redaction import redact_record
from consentry.ledger.replication.fingerprints import RecentFingerprints, compute_fingerprint
from consentry.ledger.storage.checksums import compute_boot_hash, compute_checksum
from consentry.ledger.storage.database import Database
from consentry.ledger.storage.group_commit import GroupCommit
from consentry.ledger.storage.index import Entry, RecordIndex, create_record_row
from consentry.ledger.storage.schema import REPLICA_ROW_KEY, ChangedRows, Row, RowKey, Table
from consentry.model.encoding import decode, encode


def _list_related_keys(records: Sequence[Record]) -> list[str]:
    """Return the keys that storing `records` looks up."""
    keys = []
    for record in records:
        key = record.key
        keys.append(key)
        if record.group:
            keys.append(CLOSED_PREFIX + key)
        if key.startswith(CLOSED_PREFIX):
            keys.append(key.removeprefix(CLOSED_PREFIX))
    return keys


class Store:
    """Every method is synchronous, and raises `UnavailableError` if the storage fails."""

    def __init__(self, database: Database) -> None:
        self.commits = commits = GroupCommit(database, self._release_memory)
        self.archive = ArchiveReader(database.archive_files)
        self.index = RecordIndex(commits, self.archive)
        self._write = commits.write
        self._entries = self.index.cached_entries
        self.listeners: list[Callable[[Record, bool], None]] = []  # (record, is_new_key)
        self.fingerprints = RecentFingerprints(commits.last_sequence)
        self.registers: dict[str, Register] = {
            key: decode(register, Register) for key, register in commits.read_table(Table.REGISTERS)
        }
        self.may_have_registers = asyncio.Event()
        ((_, self._node_count, is_initialized, boot_hash),) = commits.read_table(Table.REPLICA)
        self.is_initialized = bool(is_initialized)
        self.boot_hash: int = boot_hash

    def _release_memory(self) -> None:
        self.index.clear_caches()
        self.archive.clear_caches()
        self.fingerprints = RecentFingerprints(self.commits.last_sequence)

    def get_records(self, keys: Sequence[str]) -> list[Record]:
        return list(map(self.index.load_record, self.index.find_entries(keys)))

    def get_record(self, key: str) -> Record | None:
        entries = self.index.find_entries((key,))
        return self.index.load_record(entries[0]) if entries else None

    def get_last_record(self, prefix: str) -> Record | None:
        entries = self.index.find_last_entries((prefix,))
        return self.index.load_record(entries[0]) if entries else None

    def store_records(self, records: Sequence[Record]) -> None:
        """Store each record, unless its key holds the same or a preceding one."""
        self.index.cache_entries(_list_related_keys(records))
        # All that can fail comes first, so that a failure leaves no partial write.
        accepted: dict[str, tuple[Record, int, int]] = {}
        superseded = []
        for record in map(redact_record, records):
            key, checksum = record.key, compute_checksum(record)
            if key in accepted:
                previous = accepted[key][0]
            elif (entry := self._entries[key]) is None:
                previous = None
            elif entry.checksum == checksum:
                continue
            else:
                previous = self.index.load_record(entry)
            fingerprint = compute_fingerprint(key, checksum)
            if previous is None or get_precedence(record) < get_precedence(previous):
                accepted[key] = record, checksum, fingerprint
            else:
                superseded.append(fingerprint)
        if accepted:
            self.commits.verify_writable()
        for fingerprint in superseded:
            self.fingerprints.add_superseded(fingerprint)
        for record, checksum, fingerprint in accepted.values():
            self._insert(record, checksum, fingerprint)
        for key in accepted:  # Afterwards, since it clears the cache that `_insert` relies on
            if key.startswith(MANIFEST_PREFIX):
                self.index.add_manifest(accepted[key][0])

    def prune_row(self, entry: Entry) -> None:
        """Delete the row of a record that the archive holds."""
        self.commits.verify_writable()
        self.index.close_entry(entry)
        # The next boot continues from the last row's sequence, which peers' cursors may refer to.
        if entry.sequence != self.commits.last_sequence:
            self._write(Table.PRUNED_RECORDS, entry.sequence, None)

    def is_pruned(self, entry: Entry) -> bool:
        """Return whether the next checkpoint deletes the row of `entry`."""
        return entry.sequence in self.commits.pending_rows[Table.PRUNED_RECORDS]

    def close_if_archived(self, entry: Entry) -> None:
        """Close an open row whose closure this replica has received only through the archive."""
        if self.archive.find_record(CLOSED_PREFIX + entry.key):
            self.commits.verify_writable()
            self.index.close_entry(entry)

    def drop_register_if_archived(self, key: str) -> None:
        if key in self.registers and self.archive.find_record(key):
            self.commits.verify_writable()
            del self.registers[key]
            self._write(Table.REGISTERS, key, None)

    def _insert(self, record: Record, checksum: int, fingerprint: int) -> None:
        key, group = record.key, record.group
        replaced = self._entries[key]
        entry = self.index.insert_record(record, checksum)
        if group and self._entries[CLOSED_PREFIX + key] is None:
            self.index.open_entry(entry)
        self.fingerprints.append(fingerprint)
        if replaced is None:
            self._apply_new_key(key)
        else:
            self.index.close_entry(replaced)
        for listener in self.listeners:
            listener(record, replaced is None)

    def _apply_new_key(self, key: str) -> None:
        if self.registers.pop(key, None) is not None:
            self._write(Table.REGISTERS, key, None)
        if key.startswith(CLOSED_PREFIX):
            if (closed := self._entries[key.removeprefix(CLOSED_PREFIX)]) is not None:
                self.index.close_entry(closed)
        elif key.startswith(BOOT_PREFIX):
            self.boot_hash ^= compute_boot_hash(key)
            self._write_replica_row()

    def store_register(self, key: str, register: Register) -> None:
        self.commits.verify_writable()
        self._write(Table.REGISTERS, key, (key, encode(register)))
        self.registers[key] = register
        self.may_have_registers.set()

    def mark_initialized(self, node_count: int | None = None) -> None:
        """With `node_count`, the replica then opens only for that many nodes."""
        self.commits.verify_writable()
        self._node_count = node_count or self._node_count
        self.is_initialized = True
        self._write_replica_row()

    def create_initial_rows(self, record: Record) -> ChangedRows:
        """Return the rows of a new replica that has only `record`, and this one's backup mark."""
        rows: list[dict[RowKey, Row]] = [{} for _ in Table]
        rows[Table.RECORDS][record.key] = create_record_row(1, record, compute_checksum(record))
        replica_row = (REPLICA_ROW_KEY, self._node_count, self.is_initialized, 0)
        rows[Table.REPLICA][REPLICA_ROW_KEY] = replica_row
        return rows

    def _write_replica_row(self) -> None:
        row = (REPLICA_ROW_KEY, self._node_count, self.is_initialized, self.boot_hash)
        self._write(Table.REPLICA, REPLICA_ROW_KEY, row)
