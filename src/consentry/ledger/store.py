"""The records, Paxos registers and boot ids of one replica."""

import asyncio
import hashlib
import struct
import zlib
from collections.abc import Callable, Iterable, Sequence
from functools import cache

from msgspec import Struct

from consentry.ledger.database import Database
from consentry.ledger.fingerprints import RecentFingerprints, compute_fingerprint
from consentry.ledger.group_commit import GroupCommit
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.ledger.messages import ListTopic, Register
from consentry.model.encoding import decode, encode

# Boot ids are records, so that anti-entropy merges the sets incrementally.
BOOT_PREFIX = "boot/"
CACHE_SIZE_MAX = 4096
_LOOKUP_SIZE_MAX = 64
_RARE_KEY_COUNT_MAX = 2000
_ENTRY_COLUMNS = "key, sequence, checksum, group_name"
_LAST_CHARACTER = "\U0010ffff"


class Entry(Struct, frozen=True, gc=False):
    """A stored record without its value."""

    key: str
    sequence: int
    checksum: int
    group: str


def compute_checksum(record: Record) -> int:
    """Return a number that distinguishes different contents under one key."""
    return zlib.crc32(record.value, zlib.crc32(struct.pack("<d", record.time)))


def get_precedence(record: Record) -> tuple[float, bytes]:
    """Return the sort key by which the lowest of several records under one key wins."""
    return record.time, record.value


@cache
def _get_lookup_statement(key_count: int) -> str:
    return f"SELECT {_ENTRY_COLUMNS} FROM records WHERE key IN ({','.join('?' * key_count)})"


class Store:
    """Every method is synchronous, and raises `UnavailableError` if the storage fails."""

    def __init__(self, database: Database) -> None:
        self.commits = GroupCommit(database, self._discard_uncommitted_state)
        self._connection = database.connection
        self._read = self.commits.read
        self._write = self.commits.write
        self.listeners: list[Callable[[Record, bool], None]] = []  # (record, is_new_key)
        # Guards and `read_last` mostly repeat lookups of absent keys, so absence is cached too.
        self._entries: dict[str, Entry | None] = {}
        self._last_entries: dict[str, Entry | None] = {}
        self.registers: dict[str, Register] = {}
        self.may_have_registers = asyncio.Event()
        self.boot_hash = 0
        self.is_initialized = False
        self.commits.last_sequence = self._read("SELECT max(sequence) FROM records")[0][0] or 0
        self._discard_uncommitted_state()

    def _discard_uncommitted_state(self) -> None:
        self._entries.clear()
        self._last_entries.clear()
        self.fingerprints = RecentFingerprints(self.commits.last_sequence)
        execute = self._connection.execute
        rows = execute("SELECT key, register FROM registers")
        self.registers = {key: decode(register, Register) for key, register in rows}
        self.may_have_registers.set()
        row = execute("SELECT is_initialized, boot_hash FROM replica").fetchone()
        self.is_initialized, self.boot_hash = bool(row[0]), row[1]

    def find_entries(self, keys: Sequence[str]) -> list[Entry]:
        """Return the entries of those `keys` that exist."""
        entries = self._entries
        if len(entries) > CACHE_SIZE_MAX:
            entries.clear()
        unknown = [key for key in keys if key not in entries]
        for start in range(0, len(unknown), _LOOKUP_SIZE_MAX):
            chunk = unknown[start : start + _LOOKUP_SIZE_MAX]
            rows = self._read(_get_lookup_statement(len(chunk)), chunk)
            entries.update(dict.fromkeys(chunk))
            for row in rows:
                entries[row[0]] = Entry(*row)
        return [entry for key in keys if (entry := entries[key]) is not None]

    def find_last_entries(self, prefixes: Iterable[str]) -> list[Entry]:
        """Return the entry with the greatest key under each of those `prefixes` that has one."""
        cached = self._last_entries
        if len(cached) > CACHE_SIZE_MAX:
            cached.clear()
        entries = [cached[name] if name in cached else self._find_last(name) for name in prefixes]
        return [entry for entry in entries if entry is not None]

    def _find_last(self, prefix: str) -> Entry | None:
        rows = self._read(
            f"SELECT {_ENTRY_COLUMNS} FROM records WHERE key >= ? AND key < ?"
            " ORDER BY key DESC LIMIT 1",
            (prefix, prefix + _LAST_CHARACTER),
        )
        entry = Entry(*rows[0]) if rows else None
        if prefix.endswith("/"):  # `_insert` invalidates only these
            self._last_entries[prefix] = entry
        return entry

    def find_open_entries(self, group: str) -> list[Entry]:
        rows = self._read(
            "SELECT key, sequence, checksum, records.group_name FROM open_records"
            " JOIN records USING (sequence) WHERE open_records.group_name = ? ORDER BY sequence",
            (group,),
        )
        return [Entry(*row) for row in rows]

    def find_topic_entries(self, query: ListTopic) -> list[Entry]:
        # The inequalities let SQLite use the partial indexes.
        condition = "topic = ? AND topic != ''"
        parameters: list[object] = [query.topic]
        if query.subject is not None:
            condition = "topic = ? AND subject = ? AND subject != ''"
            parameters.append(query.subject)
        elif query.key_prefix and self._is_rare(query.key_prefix):
            # The unary plus makes SQLite search the key index instead of the whole topic.
            condition = "+topic = ? AND key >= ? AND key < ?"
            parameters += [query.key_prefix, query.key_prefix + _LAST_CHARACTER]
        if query.key_prefix:
            condition += " AND instr(key, ?) = 1"
            parameters.append(query.key_prefix)
        comparison, direction = ("<", "DESC") if query.is_descending else (">", "ASC")
        if query.cursor is not None:
            condition += f" AND (time, key) {comparison} (?, ?)"
            parameters += query.cursor
        rows = self._read(
            f"SELECT {_ENTRY_COLUMNS} FROM records WHERE {condition}"
            f" ORDER BY time {direction}, key {direction} LIMIT ?",
            [*parameters, query.limit],
        )
        return [Entry(*row) for row in rows]

    def _is_rare(self, key_prefix: str) -> bool:
        return not self._read(
            "SELECT 1 FROM records WHERE key >= ? AND key < ? LIMIT 1 OFFSET ?",
            (key_prefix, key_prefix + _LAST_CHARACTER, _RARE_KEY_COUNT_MAX),
        )

    def load_record(self, entry: Entry) -> Record:
        rows = self._read(
            "SELECT key, value, time, group_name, topic, subject FROM records WHERE sequence = ?",
            (entry.sequence,),
        )
        return Record(*rows[0])

    def get_records(self, keys: Sequence[str]) -> list[Record]:
        return [self.load_record(entry) for entry in self.find_entries(keys)]

    def get_record(self, key: str) -> Record | None:
        entries = self.find_entries((key,))
        return self.load_record(entries[0]) if entries else None

    def get_last_record(self, prefix: str) -> Record | None:
        entries = self.find_last_entries((prefix,))
        return self.load_record(entries[0]) if entries else None

    def store_records(self, records: Sequence[Record]) -> None:
        """Store each record, unless its key holds the same or a preceding one."""
        keys = []
        for record in records:
            keys.append(record.key)
            if record.group:
                keys.append(CLOSED_PREFIX + record.key)
            if record.key.startswith(CLOSED_PREFIX):
                keys.append(record.key.removeprefix(CLOSED_PREFIX))
        self.find_entries(keys)  # Fills the cache for all lookups below
        for record in records:
            checksum = compute_checksum(record)
            existing = self._entries[record.key]
            if existing is not None:
                if existing.checksum == checksum:
                    continue
                if get_precedence(self.load_record(existing)) <= get_precedence(record):
                    self.fingerprints.add_merged(compute_fingerprint(record.key, checksum))
                    continue
                self._write("DELETE FROM records WHERE sequence = ?", (existing.sequence,))
                self._close(existing)
            self._insert(record, checksum)
            if existing is None:
                self._apply_new_key(record.key)
            for listener in self.listeners:
                listener(record, existing is None)

    def _insert(self, record: Record, checksum: int) -> None:
        key, group = record.key, record.group
        self.commits.last_sequence = sequence = self.commits.last_sequence + 1
        self._write(
            "INSERT INTO records VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
            (
                sequence,
                key,
                checksum,
                record.time,
                group,
                record.topic,
                record.subject,
                record.value,
            ),
        )
        if group and self._entries[CLOSED_PREFIX + key] is None:
            self._write("INSERT INTO open_records VALUES (?, ?)", (group, sequence))
        self.fingerprints.append(compute_fingerprint(key, checksum))
        self._entries[key] = Entry(key, sequence, checksum, group)
        end = 0
        while end := key.find("/", end) + 1:
            self._last_entries.pop(key[:end], None)

    def _apply_new_key(self, key: str) -> None:
        if self.registers.pop(key, None) is not None:
            self._write("DELETE FROM registers WHERE key = ?", (key,))
        if key.startswith(CLOSED_PREFIX):
            if (closed := self._entries[key.removeprefix(CLOSED_PREFIX)]) is not None:
                self._close(closed)
        elif key.startswith(BOOT_PREFIX):
            # XOR makes the hash of the set incremental and independent of order.
            digest = hashlib.sha256(key.encode()).digest()
            self.boot_hash ^= int.from_bytes(digest[:8], signed=True)
            self._write("UPDATE replica SET boot_hash = ?", (self.boot_hash,))

    def _close(self, entry: Entry) -> None:
        if entry.group:
            self._write(
                "DELETE FROM open_records WHERE group_name = ? AND sequence = ?",
                (entry.group, entry.sequence),
            )

    def store_register(self, key: str, register: Register) -> None:
        self._write("INSERT OR REPLACE INTO registers VALUES (?, ?)", (key, encode(register)))
        self.registers[key] = register
        self.may_have_registers.set()

    def mark_initialized(self) -> None:
        self._write("UPDATE replica SET is_initialized = 1")
        self.is_initialized = True
