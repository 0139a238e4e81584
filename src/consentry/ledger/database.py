"""The ledger's SQLite schema, and the database file that production nodes use."""

import asyncio
import os
import queue
import random
import sqlite3
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Protocol

from consentry.model.errors import ConflictError, InvalidRequestError, UnavailableError

SCHEMA_VERSION = 1
NODE_COUNTS = (1, 3, 5)

_INLINE_SYNC_SECONDS_MAX = 0.004  # Below this, the handover to a thread costs more than it saves
# A checkpoint blocks the event loop. A random threshold keeps replicas from blocking together.
_CHECKPOINT_PAGE_COUNTS = range(1500, 2500)

_SyncRequest = tuple[asyncio.AbstractEventLoop, Callable[[OSError | None], None]]

_SCHEMA = """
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
CREATE INDEX latest_boot ON boots (last_sequence) WHERE last_sequence IS NULL;
CREATE TABLE cursors (node_index INTEGER PRIMARY KEY, boot_id TEXT, sequence INTEGER);
"""


class Database(Protocol):
    """A connection in autocommit mode whose commits are not durable until `sync`."""

    connection: sqlite3.Connection

    def sync(self, callback: Callable[[OSError | None], None]) -> None:
        """Make all earlier commits durable, then call `callback` on the running loop."""

    def close(self) -> None: ...


def prepare_schema(connection: sqlite3.Connection, node_count: int) -> None:
    """Create the schema of a blank replica, or verify that of an existing one."""
    if node_count not in NODE_COUNTS:
        raise InvalidRequestError(f"node_count must be one of {NODE_COUNTS}, not {node_count}")
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    if version == 0:
        connection.executescript(
            f"BEGIN; {_SCHEMA} INSERT INTO replica VALUES ({node_count:d}, 0, 0);"
            f"PRAGMA user_version = {SCHEMA_VERSION}; COMMIT;"
        )
    elif version != SCHEMA_VERSION:
        raise ConflictError(
            f"the ledger has schema version {version}; this release reads version {SCHEMA_VERSION}"
        )
    (stored_count,) = connection.execute("SELECT node_count FROM replica").fetchone()
    if stored_count != node_count:
        raise ConflictError(
            f"the ledger was created for {stored_count} nodes, but the member has {node_count}"
        )


def mark_initialized(connection: sqlite3.Connection) -> None:
    """Declare that a blank replica belongs to a new member and has therefore lost nothing."""
    connection.execute("UPDATE replica SET is_initialized = 1")


def mark_restored(connection: sqlite3.Connection) -> None:
    """Declare that a replica is a backup, which counts like a blank one during recovery."""
    connection.execute("UPDATE replica SET is_initialized = 0")


class FileDatabase:
    """A database file in write-ahead log mode.

    `synchronous = NORMAL` differs from `FULL` only by omitting the sync of the write-ahead log
    after each commit. `sync` performs that one, on a thread unless the disk is fast.
    """

    def __init__(self, path: Path, node_count: int) -> None:
        self.connection = sqlite3.connect(path, isolation_level=None, timeout=0)
        try:
            path.chmod(0o600)
            self.connection.executescript(
                # Most commits change a few bytes of many index pages, and write each one whole.
                "PRAGMA page_size = 2048; PRAGMA locking_mode = EXCLUSIVE;"
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;"
                f"PRAGMA wal_autocheckpoint = {random.choice(_CHECKPOINT_PAGE_COUNTS)};"
            )
            prepare_schema(self.connection, node_count)
            _sync_directory(path.parent)
            self._log_descriptor = os.open(f"{path}-wal", os.O_RDWR)
        except BaseException:
            self.connection.close()
            raise
        self._sync_seconds = 0.0  # Moving average
        self._requests: queue.SimpleQueue[_SyncRequest | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._serve_syncs, name="ledger-sync", daemon=True)
        self._thread.start()

    def sync(self, callback: Callable[[OSError | None], None]) -> None:
        loop = asyncio.get_running_loop()
        if self._sync_seconds < _INLINE_SYNC_SECONDS_MAX:
            loop.call_soon(lambda: callback(self._sync_log()))
        else:
            self._requests.put((loop, callback))

    def _sync_log(self) -> OSError | None:
        started_at = time.monotonic()
        try:
            os.fdatasync(self._log_descriptor)
        except OSError as error:
            return error
        self._sync_seconds += (time.monotonic() - started_at - self._sync_seconds) / 4
        return None

    def _serve_syncs(self) -> None:
        while (request := self._requests.get()) is not None:
            loop, callback = request
            loop.call_soon_threadsafe(callback, self._sync_log())

    def close(self) -> None:
        self._requests.put(None)
        self._thread.join()
        os.close(self._log_descriptor)
        self.connection.close()


def _sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def open_database(path: Path, node_count: int) -> FileDatabase:
    """Open the replica at `path`. A missing file becomes a blank replica."""
    try:
        return FileDatabase(path, node_count)
    except sqlite3.Error as error:
        raise UnavailableError(f"cannot open the ledger {path}: {error}") from error


def initialize_database(path: Path, node_count: int) -> None:
    """Create the replica of one node of a new member."""
    if path.exists():
        raise ConflictError(f"the ledger {path} already exists")
    database = open_database(path, node_count)
    try:
        mark_initialized(database.connection)
    finally:
        database.close()  # Closing checkpoints and syncs the database.
