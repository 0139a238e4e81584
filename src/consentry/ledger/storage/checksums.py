"""The checksums that a replica stores in SQLite, which has none of its own.

The low 32 bits of `records.checksum` cover the record's time and value, and are equal on all
replicas. The high bits cover the other columns. `redo_log.checksum` covers the other tables.
"""

import hashlib
import sqlite3
import struct
import zlib
from collections.abc import Iterator, Sequence
from functools import reduce
from operator import xor
from typing import Any

import msgspec

from consentry.ledger.interface import BOOT_PREFIX, Record
from consentry.ledger.storage.locators import compute_locator

RECORD_CHECKSUM_MASK = 0xFFFFFFFF
HEADER_COLUMNS = "sequence, key, checksum, time, records.group_name, topic, subject"

_MIGRATION_BATCH_SIZE = 10_000
_STATE_STATEMENTS = (
    "SELECT frame_id FROM redo_log",
    "SELECT group_name, count(*), total(sequence) FROM open_records GROUP BY 1 ORDER BY 1",
    *(f"SELECT * FROM {name} ORDER BY 1" for name in ("replica", "registers", "boots", "cursors")),
)

_pack_time = struct.Struct("<d").pack


def compute_checksum(record: Record) -> int:
    """Return a number that distinguishes different contents under one key."""
    return zlib.crc32(record.value, zlib.crc32(_pack_time(record.time)))


def compute_boot_hash(key: str) -> int:
    """The XOR of these is the hash of a set of boots, incremental and independent of order."""
    return int.from_bytes(hashlib.sha256(key.encode()).digest()[:8], signed=True)


def compute_stored_checksum(row: Sequence[Any]) -> int:
    """Return `records.checksum` for a row that starts with `HEADER_COLUMNS`."""
    checksum: int = row[2] & RECORD_CHECKSUM_MASK
    header = msgspec.msgpack.encode((row[0], row[1], checksum, float(row[3]), *row[4:7]))
    return zlib.crc32(header) >> 1 << 32 | checksum


def is_intact_header(row: Sequence[Any]) -> bool:
    has_numbers = isinstance(row[2], int) and isinstance(row[3], float)
    return has_numbers and row[2] == compute_stored_checksum(row)


def is_intact_record(record: Record, checksum: int) -> bool:
    return isinstance(record.value, bytes) and compute_checksum(record) == checksum


def is_intact_row(row: Sequence[Any]) -> bool:
    """Verify a row that consists of `HEADER_COLUMNS` and the value."""
    record = Record(row[1], row[-1], row[3])
    return is_intact_header(row) and is_intact_record(record, row[2] & RECORD_CHECKSUM_MASK)


def store_state_checksum(connection: sqlite3.Connection) -> None:
    connection.execute("UPDATE redo_log SET checksum = ?", (_compute_state_checksum(connection),))


def verify_state_checksum(connection: sqlite3.Connection) -> None:
    stored_rows = connection.execute("SELECT checksum FROM redo_log").fetchall()
    if stored_rows != [(_compute_state_checksum(connection),)]:
        raise sqlite3.DatabaseError(describe_corruption("its state has a wrong checksum"))


def _compute_state_checksum(connection: sqlite3.Connection) -> int:
    tables = [connection.execute(statement).fetchall() for statement in _STATE_STATEMENTS]
    return zlib.crc32(msgspec.msgpack.encode(tables))


def has_column_checksums(connection: sqlite3.Connection) -> bool:
    """Return whether the migration to schema version 5 has finished."""
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    statement = "SELECT checksum FROM redo_log"
    return bool(version >= 5 and connection.execute(statement).fetchone() != (None,))


def migrate_checksum(locator: bytes, *row: Any) -> Any:
    """Return the checksum of schema version 5 for `row`, unless its key is corrupt."""
    return compute_stored_checksum(row) if locator == compute_locator(row[1]) else row[2]


def add_missing_checksums(connection: sqlite3.Connection) -> None:
    """Finish the migration to schema version 5, in steps that need little free space."""
    if has_column_checksums(connection):
        return
    verify_structure(connection)  # The new checksums must not cover corrupt columns.
    connection.create_function("migrate_checksum", -1, migrate_checksum)
    sequence = 0
    statement = "SELECT min(sequence) FROM records WHERE sequence >= ?"
    while (start := connection.execute(statement, (sequence,)).fetchone()[0]) is not None:
        sequence = start + _MIGRATION_BATCH_SIZE
        connection.execute(
            f"UPDATE records SET checksum = migrate_checksum(locator, {HEADER_COLUMNS})"
            " WHERE sequence >= ? AND sequence < ?",
            (start, sequence),
        )
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    store_state_checksum(connection)


def verify_database(connection: sqlite3.Connection) -> str | None:
    """Read the whole database. Return the description of a corrupt record, if there is one.

    Raises `sqlite3.DatabaseError` for any other damage, which a query might not notice.
    """
    verify_structure(connection)
    verify_state_checksum(connection)
    return next(map(describe_corrupt_row, _iter_corrupt_sequences(connection)), None)


def verify_structure(connection: sqlite3.Connection, table_name: str | None = None) -> None:
    """Check one table with its indexes, or the whole database up to its first defect."""
    (result,) = connection.execute(f"PRAGMA integrity_check({table_name or 1})").fetchone()
    if result != "ok":
        raise sqlite3.DatabaseError(describe_corruption(result))


def _iter_corrupt_sequences(connection: sqlite3.Connection) -> Iterator[int]:
    for row in connection.execute(f"SELECT {HEADER_COLUMNS}, value FROM records"):
        if not is_intact_row(row):
            yield row[0]


def delete_corrupt_rows(connection: sqlite3.Connection) -> None:
    """Leave a replica that has never had its corrupt records, and so pulls them again."""
    sequences = [(sequence,) for sequence in _iter_corrupt_sequences(connection)]
    with connection:
        connection.execute("BEGIN")
        for table in ("records", "open_records"):
            connection.executemany(f"DELETE FROM {table} WHERE sequence = ?", sequences)
        connection.execute("DELETE FROM cursors")
        connection.execute("UPDATE boots SET last_sequence = 0")  # Resets the peers' cursors
        rows = connection.execute("SELECT key FROM records WHERE instr(key, ?) = 1", (BOOT_PREFIX,))
        boot_hash = reduce(xor, (compute_boot_hash(key) for (key,) in rows), 0)
        connection.execute("UPDATE replica SET boot_hash = ?", (boot_hash,))
        store_state_checksum(connection)


def delete_dangling_open_rows(connection: sqlite3.Connection) -> None:
    """Delete each row of `open_records` whose record is absent. Must follow `verify_database`.

    Every index then agrees that the record is absent, so the replica has a gap and is not corrupt.
    """
    with connection:
        connection.execute("BEGIN")
        statement = "DELETE FROM open_records WHERE sequence NOT IN (SELECT sequence FROM records)"
        if connection.execute(statement).rowcount:
            store_state_checksum(connection)


def describe_corrupt_row(sequence: int) -> str:
    return describe_corruption(f"the record with sequence={sequence} has a wrong checksum")


def describe_corruption(defect: str) -> str:
    return f"the ledger is corrupt ({defect}); replace the node, or restore it from a backup"
