"""The ledger's SQLite schema, and the changes to its rows."""

import sqlite3
from collections.abc import Mapping, Sequence
from enum import IntEnum
from itertools import chain
from typing import Any

from consentry.ledger.storage.checksums import (
    add_missing_checksums,
    compute_stored_checksum,
    store_state_checksum,
    verify_state_checksum,
    verify_structure,
)
from consentry.ledger.storage.locators import compute_locator
from consentry.model.errors import ConflictError, InvalidRequestError
from consentry.wire.records import get_sequence_key
from consentry.wire.versions import ACTIVE_VERSION_PREFIX, SUPPORTED_VERSIONS

BASE_SCHEMA_VERSION = 6  # That of protocol version 6
# (protocol version, SQL) of each later schema version. The previous release cannot read the result,
# so a replica migrates at its first start after that version has become active.
DEFERRED_MIGRATIONS: list[tuple[int, str]] = []
NODE_COUNTS = (1, 3, 5)

# The checkpoint thread competes for the GIL after each statement, so one covers many rows.
_ROWS_PER_STATEMENT = 128
_APPLICATION_ID_MAX = (1 << 31) - 1

_VERSION_1_SCHEMA = """
CREATE TABLE replica (node_count INTEGER, is_initialized INTEGER, boot_hash INTEGER);
-- The log. `value` is last, so that reading the other columns touches no overflow page.
CREATE TABLE records (
    sequence INTEGER PRIMARY KEY, key TEXT NOT NULL UNIQUE, checksum INTEGER, time REAL,
    group_name TEXT, topic TEXT, subject TEXT, value BLOB
);
CREATE INDEX records_by_topic ON records (topic, time, key) WHERE topic != '';
CREATE INDEX records_by_subject ON records (subject, topic, time, key) WHERE subject != '';
CREATE TABLE open_records (
    group_name TEXT, sequence INTEGER, PRIMARY KEY (group_name, sequence)
) WITHOUT ROWID;
CREATE TABLE registers (key TEXT PRIMARY KEY, register BLOB);
-- The boots that wrote this log. `last_sequence` is NULL for the latest one.
CREATE TABLE boots (boot_id TEXT PRIMARY KEY, last_sequence INTEGER) WITHOUT ROWID;
CREATE TABLE cursors (node_index INTEGER PRIMARY KEY, boot_id TEXT, sequence INTEGER);
"""
# The id of the first frame of the redo log that the tables may lack.
_VERSION_2_ADDITIONS = "CREATE TABLE redo_log (frame_id INTEGER);"
# A query must repeat these expressions for SQLite to use their indexes.
KIND_EXPRESSION = "substr({0}, 1, instr({0}, '/'))"  # The first component of a key
SHORT_SUBJECT_EXPRESSION = "iif(length({0}) = 64, substr({0}, 1, 8), {0})"
# Only `locator` and `records_by_subject` are written in random order.
_VERSION_3_CHANGES = f"""
ALTER TABLE records RENAME TO version_2_records;
DROP INDEX records_by_topic;
DROP INDEX records_by_subject;
CREATE TABLE records (
    sequence INTEGER PRIMARY KEY, key TEXT NOT NULL, checksum INTEGER, time REAL,
    group_name TEXT, topic TEXT, subject TEXT, locator BLOB NOT NULL, value BLOB
);
INSERT INTO records
SELECT sequence, key, checksum, time, group_name, topic, subject, compute_locator(key), value
FROM version_2_records;
DROP TABLE version_2_records;
CREATE UNIQUE INDEX records_by_locator ON records (locator);
CREATE INDEX records_by_topic ON records (topic, time) WHERE topic != '';
CREATE INDEX records_by_kind ON records ({KIND_EXPRESSION.format("key")}, topic, time)
WHERE topic != '';
CREATE INDEX records_by_subject ON records
({SHORT_SUBJECT_EXPRESSION.format("subject")}, topic, time) WHERE subject != '';
"""

OPEN_RECORDS_INDEX = "sqlite_autoindex_open_records_1"  # The table itself
# SQLite does not notice that a corrupt index lacks an entry. Two majorities may share only one
# replica, so each has a copy of each index, whose name has this prefix.
INDEX_COPY_PREFIX = "copy_of_"
_INDEX_COPIES = {
    "records": "records (sequence)",  # Of the table's own B-tree, which `NOT INDEXED` selects
    "records_by_locator": "records (locator)",
    "records_by_topic": "records (topic, time) WHERE topic != ''",
    "records_by_kind": f"records ({KIND_EXPRESSION.format('key')}, topic, time) WHERE topic != ''",
    "records_by_subject": (
        f"records ({SHORT_SUBJECT_EXPRESSION.format('subject')}, topic, time) WHERE subject != ''"
    ),
    OPEN_RECORDS_INDEX: "open_records (group_name, sequence)",
}


class Table(IntEnum):
    """The numbers are stored in the redo log."""

    RECORDS = 0
    OPEN_RECORDS = 1
    REGISTERS = 2
    BOOTS = 3
    CURSORS = 4
    REPLICA = 5
    PRUNED_RECORDS = 6  # Only deletions, by sequence


Row = tuple[Any, ...]
RowKey = str | int | tuple[str, int]
Change = tuple[Table, RowKey, Row | None]  # None deletes the row
ChangedRows = Sequence[Mapping[Any, Row | None]]  # Indexed by `Table`

REPLICA_ROW_KEY = 1
# The name, key columns and row columns of each table.
TABLE_LAYOUTS = {
    Table.RECORDS: (
        "records",
        "key",
        "sequence, key, checksum, time, group_name, topic, subject, value, locator",
    ),
    Table.OPEN_RECORDS: ("open_records", "group_name, sequence", "group_name, sequence"),
    Table.REGISTERS: ("registers", "key", "key, register"),
    Table.BOOTS: ("boots", "boot_id", "boot_id, last_sequence"),
    Table.CURSORS: ("cursors", "node_index", "node_index, boot_id, sequence"),
    Table.REPLICA: ("replica", "rowid", "rowid, node_count, is_initialized, boot_hash"),
    Table.PRUNED_RECORDS: ("records", "sequence", "sequence"),  # After the insertions
}


def prepare_schema(connection: sqlite3.Connection, node_count: int, first_frame_id: int) -> None:
    """Create the schema of a blank replica, or verify and migrate that of an existing one."""
    if node_count not in NODE_COUNTS:
        raise InvalidRequestError(f"node_count must be one of {NODE_COUNTS}, not {node_count}")
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    version_max = BASE_SCHEMA_VERSION + len(DEFERRED_MIGRATIONS)
    if not 0 <= version <= version_max:
        raise ConflictError(
            f"the ledger has schema version {version}; "
            f"this release reads versions up to {version_max}"
        )
    migrations = [
        f"{_VERSION_1_SCHEMA} INSERT INTO replica VALUES ({node_count:d}, 0, 0);",
        f"{_VERSION_2_ADDITIONS} INSERT INTO redo_log VALUES ({first_frame_id:d});",
        _VERSION_3_CHANGES,
        "",  # Version 4 may have records in the archive, which earlier releases would overlook.
        "ALTER TABLE redo_log ADD COLUMN checksum INTEGER;",  # NULL until every row is migrated
        "",  # Version 6 may have records of protocol version 6, which release 0.5.0 would misread.
    ][version:]
    if migrations:
        if version >= 3:  # The migration to version 3 replaces the indexes.
            verify_structure(connection)  # After a failure, the earlier release can still start.
        connection.create_function("compute_locator", 1, compute_locator)
        connection.executescript(
            f"BEGIN; {''.join(migrations)} PRAGMA user_version = {BASE_SCHEMA_VERSION}; COMMIT;"
            "PRAGMA wal_checkpoint(TRUNCATE);"  # The WAL holds a copy of every record.
        )
    verify_node_count(connection, node_count)
    add_missing_checksums(connection)
    for name, target in _INDEX_COPIES.items():
        connection.execute(f"CREATE INDEX IF NOT EXISTS {INDEX_COPY_PREFIX}{name} ON {target}")
    _apply_deferred_migrations(connection, version)


def _apply_deferred_migrations(connection: sqlite3.Connection, stored_version: int) -> None:
    for version, (protocol_version, sql) in enumerate(DEFERRED_MIGRATIONS, BASE_SCHEMA_VERSION + 1):
        if version <= stored_version:
            continue
        locator = compute_locator(get_sequence_key(ACTIVE_VERSION_PREFIX, protocol_version))
        rows = connection.execute("SELECT 1 FROM records WHERE locator = ?", (locator,)).fetchall()
        if not rows and protocol_version > SUPPORTED_VERSIONS.lowest:
            return
        connection.executescript(f"BEGIN; {sql} PRAGMA user_version = {version}; COMMIT;")


def verify_node_count(connection: sqlite3.Connection, node_count: int) -> None:
    (stored_count,) = connection.execute("SELECT node_count FROM replica").fetchone()
    if stored_count != node_count:
        raise ConflictError(
            f"the ledger was created for {stored_count} nodes, but the member has {node_count}"
        )


def apply_changes(connection: sqlite3.Connection, changed_rows: ChangedRows, frame_id: int) -> None:
    """Commit `changed_rows`, which include every frame of the redo log before `frame_id`."""
    with connection:
        connection.execute("BEGIN")
        verify_state_checksum(connection)  # The new one must not cover corrupt rows.
        for table, (name, key_columns, columns) in TABLE_LAYOUTS.items():
            changes = changed_rows[table]
            deleted_keys = [
                key if isinstance(key, tuple) else (key,)
                for key, row in changes.items()
                if row is None
            ]
            _execute_for_rows(
                connection,
                # The join gives the keys their columns' affinity, without which no index is used.
                f"WITH deleted ({key_columns}) AS (VALUES {{}}) DELETE FROM {name}"
                f" WHERE ({key_columns}) IN"
                f" (SELECT {key_columns} FROM {name} JOIN deleted USING ({key_columns}))",
                deleted_keys,
            )
            rows = [row for row in changes.values() if row is not None]
            if table is Table.RECORDS:  # The redo log omits what follows from the other columns.
                rows = [
                    (*row[:2], compute_stored_checksum(row), *row[3:], compute_locator(row[1]))
                    for row in rows
                ]
            _execute_for_rows(
                connection, f"INSERT OR REPLACE INTO {name} ({columns}) VALUES {{}}", rows
            )
        is_redacted = has_redaction_marker(connection)
        connection.execute("UPDATE redo_log SET frame_id = ?", (frame_id,))
        store_state_checksum(connection)
        if is_redacted:
            store_redaction_marker(connection)


def has_redaction_marker(connection: sqlite3.Connection) -> bool:
    """Return whether release 0.6.0 has written no checkpoint since the files were redacted."""
    (marker,) = connection.execute("PRAGMA application_id").fetchone()
    return bool(marker == _compute_redaction_marker(connection))


def store_redaction_marker(connection: sqlite3.Connection) -> None:
    connection.execute(f"PRAGMA application_id = {_compute_redaction_marker(connection):d}")


def _compute_redaction_marker(connection: sqlite3.Connection) -> int:
    frame_id: int = connection.execute("SELECT frame_id FROM redo_log").fetchone()[0]
    return frame_id % _APPLICATION_ID_MAX + 1


def _execute_for_rows(connection: sqlite3.Connection, template: str, rows: list[Row]) -> None:
    for start in range(0, len(rows), _ROWS_PER_STATEMENT):
        chunk = rows[start : start + _ROWS_PER_STATEMENT]
        placeholders = ",".join([f"({','.join('?' * len(chunk[0]))})"] * len(chunk))
        connection.execute(template.format(placeholders), list(chain.from_iterable(chunk)))
