"""Erases the bounds that release 0.6.0 has written from the files of a stopped replica."""

import os
import sqlite3
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from consentry.ledger.interface import Record
from consentry.ledger.redaction import REDACTED_PREFIX, has_plaintext_bounds, redact_record
from consentry.ledger.storage.checksums import HEADER_COLUMNS, compute_checksum, is_intact_row
from consentry.ledger.storage.locators import compute_locator_range
from consentry.ledger.storage.redo_log import RedoLog
from consentry.ledger.storage.schema import (
    Row,
    Table,
    apply_changes,
    has_redaction_marker,
    store_redaction_marker,
)
from consentry.model.files import sync_paths


def redact_files(connection: sqlite3.Connection, path: Path, log_paths: Sequence[Path]) -> None:
    """Do nothing if the files are redacted. After an interruption, the next call starts again."""
    log = RedoLog(connection, [item.read_bytes() for item in log_paths])
    statement = f"SELECT {HEADER_COLUMNS}, value FROM records WHERE locator >= ? AND locator < ?"
    stored_rows = connection.execute(statement, compute_locator_range(REDACTED_PREFIX))
    rows = {row[1]: row for row in stored_rows if is_intact_row(row)}
    rows |= log.pending_rows[Table.RECORDS]
    redacted_rows = {key: item for key, row in rows.items() if (item := _redact_row(row))}
    if not redacted_rows and has_redaction_marker(connection):
        return
    connection.execute("PRAGMA application_id = 0")
    log.pending_rows[Table.RECORDS] |= redacted_rows
    apply_changes(connection, log.pending_rows, log.frame_id)
    for log_path in log_paths:
        os.truncate(log_path, 0)
    sync_paths(log_paths)
    _vacuum_database(connection, Path(f"{path}.rebuilt"))
    store_redaction_marker(connection)


def _redact_row(row: Row) -> Row | None:
    """The row keeps its sequence, since each peer derives the same record by itself."""
    sequence, key, _, time, *columns, value = row
    if not has_plaintext_bounds(record := Record(key, value, time)):
        return None
    record = redact_record(record)
    return (sequence, key, compute_checksum(record), record.time, *columns, record.value)


def _vacuum_database(connection: sqlite3.Connection, temporary_path: Path) -> None:
    """Free pages and the unused part of any page may have copies of replaced and archived rows.

    A plain `VACUUM` would put its copy in memory, or on another volume.
    """
    temporary_path.unlink(missing_ok=True)
    temporary_path.touch(0o600)
    (page_size,) = connection.execute("PRAGMA page_size").fetchone()
    connection.execute(f"PRAGMA page_size = {page_size:d}")  # The copy must have the same one.
    try:
        connection.execute("VACUUM INTO ?", (str(temporary_path.absolute()),))
        with closing(sqlite3.connect(temporary_path)) as source:
            source.backup(connection)
    finally:
        temporary_path.unlink()
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
