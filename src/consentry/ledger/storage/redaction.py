"""Erases the bounds that release 0.6.0 has written from the files of a stopped replica."""

import os
import shutil
import sqlite3
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from consentry.ledger.interface import Record
from consentry.ledger.redaction import REDACTED_PREFIX, has_plaintext_bounds, redact_record
from consentry.ledger.storage.checksums import HEADER_COLUMNS, compute_checksum, is_intact_row
from consentry.ledger.storage.locators import compute_locator_range
from consentry.ledger.storage.redo_log import RedoLog, encode_frame, iter_extents
from consentry.ledger.storage.schema import (
    Change,
    Row,
    Table,
    apply_changes,
    has_redaction_marker,
    store_redaction_marker,
)
from consentry.model.files import sync_paths

CORRUPT_LOG_SUFFIX = ".corrupt"

_SPARE_BYTES = 16 << 20  # For the redo log and the WAL to grow again
_DIGIT_MASK = bytes.maketrans(b"0123456789", b"?" * 10)


def redact_files(connection: sqlite3.Connection, path: Path, log_paths: Sequence[Path]) -> bool:
    """Return whether the files are now redacted, which takes free disk space unless they were.

    After an interruption, the next call starts again.
    """
    for log_path in log_paths:
        _redact_corrupt_log(Path(f"{log_path}{CORRUPT_LOG_SUFFIX}"))
    files = [item.read_bytes() for item in log_paths]
    log = RedoLog(connection, files)
    statement = f"SELECT {HEADER_COLUMNS}, value FROM records WHERE locator >= ? AND locator < ?"
    stored_rows = connection.execute(statement, compute_locator_range(REDACTED_PREFIX))
    rows = {row[1]: row for row in stored_rows if is_intact_row(row)}
    rows |= log.pending_rows[Table.RECORDS]
    redacted_rows = {key: item for key, row in rows.items() if (item := _redact_row(row))}
    if not redacted_rows and has_redaction_marker(connection) and not any(map(_has_bounds, files)):
        return True
    # A rewrite that fails would use up the space of the redo log, without which no write succeeds.
    page_count, page_size = (
        connection.execute(f"PRAGMA {name}").fetchone()[0] for name in ("page_count", "page_size")
    )
    if shutil.disk_usage(path.parent).free < 2 * page_count * page_size + _SPARE_BYTES:
        return False
    connection.execute("PRAGMA application_id = 0")
    log.pending_rows[Table.RECORDS] |= redacted_rows
    apply_changes(connection, log.pending_rows, log.frame_id)
    for log_path in log_paths:
        os.truncate(log_path, 0)
    sync_paths(log_paths)
    _vacuum_database(connection, Path(f"{path}.rebuilt"))
    store_redaction_marker(connection)
    return True


def _has_bounds(data: bytes) -> bool:
    """The log file `data` also has rows that a later frame has replaced by their redacted form."""
    frames = (changes for _, _, changes in iter_extents(data) if changes)
    return any(_redact_change(change) is not change for changes in frames for change in changes)


def _redact_corrupt_log(path: Path) -> None:
    """Redact the copy of a corrupt log in place, since it may be the only trace of lost records.

    A damaged frame cannot be decoded, so it loses all its digits: bounds are numbers and times.
    """
    if not path.exists():
        return
    data, extents = path.read_bytes(), []
    for extent, frame_id, changes in iter_extents(data):
        if changes is None:
            extents.append(extent.translate(_DIGIT_MASK))
        else:
            frame, _ = encode_frame(frame_id, list(map(_redact_change, changes)))
            extents.append(frame.ljust(len(extent), b"\0"))
    if (redacted := b"".join(extents)) != data:
        with path.open("r+b") as file:  # A replacement would need free disk space.
            file.write(redacted)
        sync_paths([path])


def _redact_change(change: Change) -> Change:
    table, key, row = change
    redacted_row = _redact_row(row) if table == Table.RECORDS and row else None
    return change if redacted_row is None else (table, key, redacted_row)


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
