"""The files of a replica: a SQLite database, and the redo log that precedes it."""

import asyncio
import fcntl
import logging
import os
import queue
import secrets
import shutil
import sqlite3
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from typing import Protocol

from consentry.ledger.archive.files import DIRECTORY_NAME, ArchiveDirectory, ArchiveFiles
from consentry.ledger.storage.checksums import (
    delete_corrupt_rows,
    delete_dangling_open_rows,
    verify_database,
)
from consentry.ledger.storage.rebuilding import repair_index, salvage_records
from consentry.ledger.storage.redaction import CORRUPT_LOG_SUFFIX, redact_files
from consentry.ledger.storage.redo_log import FILE_COUNT, FRAME_ID_LIMIT, Checkpoint, RedoLog
from consentry.ledger.storage.schema import (
    REPLICA_ROW_KEY,
    ChangedRows,
    Table,
    apply_changes,
    prepare_schema,
    verify_node_count,
)
from consentry.model.errors import ConflictError, UnavailableError
from consentry.model.files import sync_paths
from consentry.runtime.cpu import CpuMeter

_INLINE_SYNC_SECONDS_MAX = 0.004  # Below this, the handover to a thread costs more than it saves
# A mostly idle event loop waits for slower syncs too, as on a machine that is short of cores. The
# limit is below the delays at which peers hedge or suspect this node.
_IDLE_INLINE_SYNC_SECONDS_MAX = 0.02
_BUSY_CPU_SHARE = 0.2
# Files grow in steps of zeros, because a sync that changes a file's size also writes metadata.
_GROWTH_BYTES = 256 << 10
_REWRITE_CHUNK_BYTES = 1 << 20
_READER_CACHE_KIB = 400  # Random keys rarely hit it, and the kernel holds the pages anyway
_WRITER_CACHE_KIB = 4000  # Holds the dirty pages of a checkpoint, and is freed after it
_WAL_BYTES = 8 << 20  # A larger WAL is copied into the database
_WAL_HEADER_BYTES = 32
_BUSY_TIMEOUT_MILLISECONDS_MAX = (1 << 31) - 1

StorageCallback = Callable[[Exception | None], None]

_logger = logging.getLogger(__name__)


class SyncError(OSError):
    """A sync failed, after which the kernel may have dropped the dirty pages."""


class Database(Protocol):
    """Each callback runs on the event loop, with the error if there was one."""

    connection: sqlite3.Connection  # For reads. It sees each checkpoint atomically
    checkpoint_bytes: int  # The size of a log file at which a checkpoint starts
    archive_files: ArchiveFiles
    is_only_replica: bool  # It then has two copies of each frame
    corruption: str | None  # Describes a corrupt record that was found at the start

    def read_log(self) -> RedoLog: ...

    def rewrite_log(self) -> None:
        """Make durable all that `read_log` returns, even a frame whose sync has failed."""

    def write_log(
        self, file_index: int, offset: int, frame: bytes, callback: StorageCallback
    ) -> None:
        """Write and sync `frame`. `callback` may run before this returns."""

    def write_checkpoint(self, checkpoint: Checkpoint, callback: StorageCallback) -> None:
        """Commit `checkpoint` durably, in the background."""

    def close(self) -> None: ...


class _StorageThread:
    """Runs writes in order. A handover costs a fraction of an executor's chained futures."""

    def __init__(self, name: str) -> None:
        self._requests: queue.SimpleQueue[Callable[[], object] | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._serve_requests, name=name, daemon=True)
        self._thread.start()

    def submit(self, write: Callable[[], None], callback: StorageCallback) -> None:
        loop = asyncio.get_running_loop()
        self._requests.put(lambda: loop.call_soon_threadsafe(callback, _catch_error(write)))

    def close(self) -> None:
        self._requests.put(None)
        self._thread.join()

    def _serve_requests(self) -> None:
        while (request := self._requests.get()) is not None:
            request()
            del request  # Frees a checkpoint's rows


def _catch_error(write: Callable[[], None]) -> Exception | None:
    try:
        write()
    except Exception as error:
        return error
    return None


class FileDatabase:
    """Only a sync of a fast disk blocks the event loop. All other writes run on threads."""

    checkpoint_bytes = 1 << 20

    def __init__(self, path: Path, node_count: int, *, rebuilds_if_corrupt: bool = False) -> None:
        self.is_only_replica = node_count == 1
        with ExitStack() as stack:
            # Its statements differ in their row counts, so they are not cached.
            self._writer = stack.enter_context(closing(_connect(path, _WRITER_CACHE_KIB, 0)))
            path.chmod(0o600)
            self._writer.executescript(
                "PRAGMA page_size = 4096; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
                # An automatic checkpoint discards its errors. See `_copy_wal`.
                f"PRAGMA wal_autocheckpoint = 0; PRAGMA journal_size_limit = {_WAL_BYTES};"
                "PRAGMA temp_store = MEMORY;"
                # Overwriting the freed pages would double the writes of a migration.
                "PRAGMA secure_delete = OFF;"
            )
            self.corruption = _prepare_database(self._writer, path, node_count, rebuilds_if_corrupt)
            self._writer.execute(f"PRAGMA busy_timeout = {_BUSY_TIMEOUT_MILLISECONDS_MAX}")
            if self.corruption is not None:
                _logger.error("%s", self.corruption)
            delete_dangling_open_rows(self._writer)
            self._writer.execute("PRAGMA shrink_memory")
            self.connection = stack.enter_context(closing(_connect(path, _READER_CACHE_KIB, 128)))
            self._log_paths = _list_log_paths(path)
            self._descriptors = []
            for log_path in self._log_paths:
                self._descriptors.append(os.open(log_path, os.O_RDWR | os.O_CREAT, 0o600))
                stack.callback(os.close, self._descriptors[-1])
            # SQLite has read the WAL from the page cache, and chains later commits behind it.
            self._wal_path = Path(f"{path}-wal")
            _rewrite_file(self._wal_path)
            self._discard_corrupt_log()
            self._redact_files(path)
            sync_paths([path.parent])
            self._sync_thread = stack.enter_context(closing(_StorageThread("ledger-sync")))
            self._checkpoint_thread = stack.enter_context(
                closing(_StorageThread("ledger-checkpoint"))
            )
            self._resources = stack.pop_all()
        self._file_sizes = [log_path.stat().st_size for log_path in self._log_paths]
        self.archive_files: ArchiveFiles = ArchiveDirectory(path.parent / DIRECTORY_NAME)
        self._sync_seconds = 0.0  # Moving average
        self._cpu_meter = CpuMeter(time.thread_time, _BUSY_CPU_SHARE)

    def read_log(self) -> RedoLog:
        return RedoLog(self.connection, [path.read_bytes() for path in self._log_paths])

    def rewrite_log(self) -> None:
        try:
            for path in self._log_paths:
                _rewrite_file(path)
        except OSError as error:
            raise UnavailableError(f"cannot sync the redo log {path}: {error}") from error

    def write_log(
        self, file_index: int, offset: int, frame: bytes, callback: StorageCallback
    ) -> None:
        write = partial(self._write_frame, file_index, offset, frame)
        is_busy = self._cpu_meter.is_busy(time.monotonic())
        limit_seconds = _INLINE_SYNC_SECONDS_MAX if is_busy else _IDLE_INLINE_SYNC_SECONDS_MAX
        if self._sync_seconds < limit_seconds:
            callback(_catch_error(write))
        else:
            self._sync_thread.submit(write, callback)

    def write_checkpoint(self, checkpoint: Checkpoint, callback: StorageCallback) -> None:
        def write() -> None:
            try:
                apply_changes(self._writer, checkpoint.changed_rows, checkpoint.frame_id)
                self._copy_wal()
            except sqlite3.OperationalError as error:
                if getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_IOERR_FSYNC:
                    raise SyncError(str(error)) from error
                raise
            self._writer.execute("PRAGMA shrink_memory")

        self._checkpoint_thread.submit(write, callback)

    def apply_log(self) -> None:
        """Move the whole redo log into SQLite. No ledger may be running on this database."""
        log = self.read_log()
        apply_changes(self._writer, log.pending_rows, log.frame_id)

    def write_rows(self, rows: ChangedRows) -> None:
        """Commit `rows`. No ledger may be running on this database."""
        self.apply_log()
        apply_changes(self._writer, rows, self.read_log().frame_id)

    def delete_corrupt_records(self) -> None:
        """The replica must count as restored, and no ledger may be running on it."""
        delete_corrupt_rows(self._writer)

    def set_initialized(self, is_initialized: bool) -> bool:
        """Declare whether the replica can have lost nothing, and return the previous value.

        No ledger may be running on the replica.
        """
        log = self.read_log()
        rows = log.pending_rows[Table.REPLICA]
        stored_row = self._writer.execute("SELECT rowid, * FROM replica").fetchone()
        _, node_count, was_initialized, boot_hash = rows.get(REPLICA_ROW_KEY) or stored_row
        rows[REPLICA_ROW_KEY] = (REPLICA_ROW_KEY, node_count, is_initialized, boot_hash)
        apply_changes(self._writer, log.pending_rows, log.frame_id)
        return bool(was_initialized)

    def close(self) -> None:
        self._resources.close()

    def _copy_wal(self) -> None:
        """Copy the whole WAL, if it is large. This waits for a running read.

        SQLite counts the pages of a partial copy as written without syncing them, so it would not
        write them again after a failed sync.
        """
        if self._wal_path.stat().st_size > _WAL_BYTES:
            # While `copy_running_database` holds the lock, the WAL grows instead.
            with suppress(BlockingIOError), self._log_paths[0].open("rb") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                self._writer.execute("PRAGMA wal_checkpoint(RESTART)").fetchall()

    def _discard_corrupt_log(self) -> None:
        """After the loss of synced frames, the replica counts as restored from a backup."""
        log = self.read_log()
        if any(log.has_later_frame(path.read_bytes()) for path in self._log_paths):
            _logger.error("the redo log is corrupt, so this node has lost its latest records")
            self.set_initialized(False)
            for path in self._log_paths:
                sync_paths([Path(shutil.copy(path, f"{path}{CORRUPT_LOG_SUFFIX}"))])
                os.truncate(path, 0)

    def _redact_files(self, path: Path) -> None:
        try:
            is_redacted = redact_files(self._writer, path, self._log_paths)
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_FULL:
                raise
            is_redacted = False
        if not is_redacted:
            _logger.error(
                "%s may keep values of purged rows until the node starts with twice that file's "
                "size, plus 16 MiB, of free disk space",
                path,
            )

    def _write_frame(self, file_index: int, offset: int, frame: bytes) -> None:
        started_at = time.monotonic()
        descriptor = self._descriptors[file_index]
        if offset + len(frame) > self._file_sizes[file_index]:
            frame += bytes(-(offset + len(frame)) % _GROWTH_BYTES)
        while frame:
            written_bytes = os.pwrite(descriptor, frame, offset)
            frame, offset = frame[written_bytes:], offset + written_bytes
        try:
            os.fdatasync(descriptor)
        except OSError as error:
            raise SyncError(*error.args) from error
        self._file_sizes[file_index] = max(self._file_sizes[file_index], offset)
        self._sync_seconds += (time.monotonic() - started_at - self._sync_seconds) / 4


def _list_log_paths(path: Path) -> list[Path]:
    return [Path(f"{path}-redo{index}") for index in range(FILE_COUNT)]


def _prepare_database(
    connection: sqlite3.Connection, path: Path, node_count: int, rebuilds_if_corrupt: bool
) -> str | None:
    """Migrate and verify the database. Return a description of any damage to its contents."""
    try:
        prepare_schema(connection, node_count, secrets.randbelow(FRAME_ID_LIMIT))
        return verify_database(connection)
    except sqlite3.DatabaseError as error:
        temporary_path = Path(f"{path}.rebuilt")
        if repair_index(connection, node_count, temporary_path):
            _logger.warning("rebuilt a corrupt index of %s without loss; check the disk", path)
            defect = None
        elif rebuilds_if_corrupt:
            salvage_records(connection, node_count, temporary_path, _list_log_paths(path))
            defect = str(error)
        else:
            raise
    verify_node_count(connection, node_count)
    return verify_database(connection) or defect


def _connect(path: Path, cache_kib: int, cached_statements: int) -> sqlite3.Connection:
    # `unix-excl` locks out other processes, and lets this one's connections share the file.
    connection = sqlite3.connect(
        f"{path.absolute().as_uri()}?vfs=unix-excl",
        uri=True,
        timeout=0,
        isolation_level=None,
        check_same_thread=False,
        cached_statements=cached_statements,
    )
    # Invalid UTF-8 must fail the checksum of its row, and not the whole statement.
    connection.text_factory = partial(str, errors="replace")
    connection.execute(f"PRAGMA cache_size = -{cache_kib}")
    return connection


def _rewrite_file(path: Path) -> None:
    """Overwrite the file with its own contents, and sync it.

    After a failed sync, Linux keeps the pages readable but marks them clean. A second sync then
    succeeds without writing them.
    """
    with path.open("r+b") as file:
        while chunk := file.read(_REWRITE_CHUNK_BYTES):
            file.seek(-len(chunk), os.SEEK_CUR)
            file.write(chunk)
        file.flush()
        os.fsync(file.fileno())


def open_database(
    path: Path, node_count: int, *, rebuilds_if_corrupt: bool = False
) -> FileDatabase:
    """Open the replica at `path`. A missing file becomes a blank replica.

    `rebuilds_if_corrupt` may drop records, so the caller must mark the replica as restored.
    """
    try:
        return FileDatabase(path, node_count, rebuilds_if_corrupt=rebuilds_if_corrupt)
    except (sqlite3.Error, OSError) as error:
        raise UnavailableError(f"cannot open the ledger {path}: {error}") from error


def redact_database(path: Path) -> None:
    """Redact a replica that no node opens anymore."""
    try:
        with closing(_connect(path, _READER_CACHE_KIB, 0)) as connection:
            (node_count,) = connection.execute("SELECT node_count FROM replica").fetchone()
    except sqlite3.Error as error:
        raise UnavailableError(f"cannot open the ledger {path}: {error}") from error
    open_database(path, node_count).close()


def copy_running_database(source: Path, destination: Path) -> bool:
    """Copy the replica `source` while its node writes to it.

    Returns True if the copy has every synced write. False means that the replay stopped before the
    last frame, because a frame is corrupt or was written during the read.
    """
    log_paths, wal_path = _list_log_paths(source), Path(f"{source}-wal")
    with log_paths[0].open("rb") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_SH)  # The node now only appends to the WAL.
        modified_at_ns = source.stat().st_mtime_ns
        shutil.copy(source, destination)
        # The node overwrites a frame only after the WAL has its changes, so the WAL comes last.
        logs = [path.read_bytes() for path in log_paths]
        wal = wal_path.read_bytes()
        with wal_path.open("rb") as wal_file:  # The first commit after `_copy_wal` restarts it.
            if wal_file.read(_WAL_HEADER_BYTES) != wal[:_WAL_HEADER_BYTES]:
                wal = wal_path.read_bytes()
        if source.stat().st_mtime_ns != modified_at_ns:
            raise ConflictError(f"the node of {source} stopped during the copy; repeat the command")
    Path(f"{destination}-wal").write_bytes(wal)
    with closing(_connect(destination, _WRITER_CACHE_KIB, 0)) as connection:
        log = RedoLog(connection, logs)
        apply_changes(connection, log.pending_rows, log.frame_id)
    return not any(map(log.has_later_frame, logs))


def initialize_database(path: Path, node_count: int) -> None:
    """Create the replica of one node of a new member."""
    if path.exists():
        raise ConflictError(f"the ledger {path} already exists")
    with closing(open_database(path, node_count)) as database:
        database.set_initialized(True)
