"""Collects all writes in memory, logs them with one sync, and moves them to SQLite in batches."""

import asyncio
import logging
import sqlite3
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from consentry.ledger.storage.checksums import describe_corruption, is_intact_header
from consentry.ledger.storage.database import Database, SyncError
from consentry.ledger.storage.redo_log import encode_frame
from consentry.ledger.storage.schema import (
    INDEX_COPY_PREFIX,
    TABLE_LAYOUTS,
    Change,
    Row,
    RowKey,
    Table,
)
from consentry.model.errors import UnavailableError

# Writes that no reply depends on are synced after this delay, or once they are this many.
IDLE_COMMIT_SECONDS = 5.0
_IDLE_CHANGE_COUNT_MAX = 256
# After this much longer without a write, the log moves into SQLite and all caches are freed.
RELEASE_MEMORY_SECONDS = 20.0
_RETRY_SECONDS = 0.5
# Writes are refused beyond this many unsynced changes, which bounds memory on a stalled disk.
UNSYNCED_CHANGE_COUNT_MAX = 50_000
# Syncs wait for a slow checkpoint once the log is this many times its usual size.
_LOG_GROWTH_MAX = 16

SyncCallback = Callable[[UnavailableError | None], None]

_logger = logging.getLogger(__name__)


class GroupCommit:
    """Reports when the writes so far are durable.

    A reader must combine the result of `read` with `pending_rows`, which take precedence.
    After a failed write its changes stay in memory, and new ones are refused until a retry
    succeeds. A failed sync is permanent for this boot. Writes then stay in memory, unacknowledged,
    so that the node still learns of deletions.
    """

    def __init__(self, database: Database, release_memory: Callable[[], None]) -> None:
        self._database = database
        self._release_memory = release_memory
        self._connection = database.connection
        self._connection.create_function("is_intact_header", -1, lambda *row: is_intact_header(row))
        self._loop = asyncio.get_running_loop()
        self._log = database.read_log()
        database.rewrite_log()  # Replay stops at a lost frame, and would drop all later ones.
        self.pending_rows = self._log.pending_rows
        self._changes: list[Change] = []  # Not yet in a frame
        self._callbacks: list[SyncCallback] = []  # Wait for `_changes`
        self._syncing_callbacks: list[SyncCallback] | None = None  # None unless a sync is running
        self._is_sync_requested = False
        self._is_checkpoint_running = False
        self._checkpoint_waiter: asyncio.Future[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._release_timer: asyncio.TimerHandle | None = None
        self._is_broken = self._is_closed = False
        self._sync_start_time = 0.0
        self.has_overflowed = asyncio.Event()  # After a failed sync, no further write fits
        self._read_error: str | None = None  # Until a later sync succeeds
        self._corruption = database.corruption
        self._log_error: str | None = None
        self._checkpoint_error: str | None = None
        # Each is called before a checkpoint's rows leave `pending_rows`.
        self.checkpoint_listeners: list[Callable[[], None]] = []
        self.last_sequence = 0  # The end of the record log
        self.synced_sequence = 0  # Records up to this sequence are durable
        self._start_checkpoint()  # One that the previous boot did not finish

    @property
    def error(self) -> str | None:
        return self._log_error or self._checkpoint_error or self._corruption or self._read_error

    def report_corruption(self, description: str) -> UnavailableError:
        """Report `description` until the next boot. The intact records stay available."""
        if self._corruption is None:
            _logger.error("%s", description)
            self._corruption = description
        return UnavailableError(f"ledger storage failed: {description}")

    def read(self, statement: str, parameters: Sequence[object] = ()) -> list[Any]:
        try:
            return self._connection.execute(statement, parameters).fetchall()
        except sqlite3.DatabaseError as error:
            if not self._is_broken and self._read_error is None:
                _logger.error("cannot read the ledger: %s", error)
            self._read_error = str(error)
            raise UnavailableError(f"ledger storage failed: {error}") from error

    def read_indexed(self, statement: str, parameters: Sequence[object]) -> list[Any]:
        """Like `read`, and compare with the copy of the index that `statement` names, if any."""
        copy_statement = statement.replace("INDEXED BY ", f"INDEXED BY {INDEX_COPY_PREFIX}")
        copy_statement = copy_statement.replace(
            "records NOT INDEXED", f"records INDEXED BY {INDEX_COPY_PREFIX}records"
        )
        if copy_statement == statement:
            return self.read(statement, parameters)
        self.read("BEGIN")  # A checkpoint may commit between the two statements.
        with self._connection:
            rows = self.read(statement, parameters)
            if rows != self.read(copy_statement, parameters):
                raise self.report_corruption(describe_corruption("an index differs from its copy"))
        return rows

    def read_table(self, table: Table) -> list[Row]:
        """Return all rows of a small table whose first column is its key."""
        name, _, columns = TABLE_LAYOUTS[table]
        rows = {row[0]: row for row in self.read(f"SELECT {columns} FROM {name}")}
        return [row for row in (rows | self.pending_rows[table]).values() if row is not None]

    @property
    def sync_seconds(self) -> float:
        """The age of the running sync, or 0."""
        return 0.0 if self._syncing_callbacks is None else self._loop.time() - self._sync_start_time

    def verify_durability(self) -> None:
        """Raise unless a write can become durable."""
        if self._is_broken:
            raise self._create_error()
        self.verify_writable()

    def verify_writable(self) -> None:
        """Must precede the `write` calls of one atomic step."""
        has_error = self._log_error or self._checkpoint_error
        if self._is_closed or (has_error and not self._is_broken):
            raise self._create_error()
        if len(self._changes) > UNSYNCED_CHANGE_COUNT_MAX:
            if self._is_broken:
                self.has_overflowed.set()
            raise UnavailableError("ledger storage is too slow: too many writes wait for a sync")

    def write(self, table: Table, key: RowKey, row: Row | None) -> None:
        """Insert or replace a row, or delete it if `row` is None."""
        self.pending_rows[table][key] = row
        self._changes.append((table, key, row))
        if self._timer is None:
            self._timer = self._loop.call_later(IDLE_COMMIT_SECONDS, self._handle_timer)
        if len(self._changes) == _IDLE_CHANGE_COUNT_MAX:
            self._schedule_commit()

    def call_when_synced(self, callback: SyncCallback) -> None:
        """Call `callback` once all writes so far are durable, or on failure. See `request_sync`."""
        if self._is_broken:
            callback(self._create_error())
        elif self._changes:
            self._callbacks.append(callback)
        elif self._syncing_callbacks is not None:
            self._syncing_callbacks.append(callback)
        else:
            callback(None)

    def request_sync(self) -> None:
        """Sync in the next loop iteration, or after the running sync, if a callback waits."""
        if self._callbacks:
            self._schedule_commit()

    def resolve_when_synced(
        self, result: Any = None, *, is_immediate: bool = False
    ) -> "asyncio.Future[Any]":
        """Request a sync, and return a future that yields `result` after it."""
        future = self._loop.create_future()
        self.call_when_synced(partial(_resolve_future, future, result))
        self.request_sync()
        if is_immediate:
            self._commit()
        return future

    async def close(self) -> None:
        """Sync, and move the log into SQLite, so that the next start has nothing to replay."""
        try:
            await self.resolve_when_synced()
        except UnavailableError:
            _logger.warning("closing the ledger without its last unacknowledged writes")
        self._is_closed = True
        self._break("the ledger is closed")
        await self._wait_for_checkpoint()
        self._checkpoint_synced_log()
        await self._wait_for_checkpoint()
        self._database.close()

    def _handle_timer(self) -> None:
        self._timer = None
        self._start_checkpoint()
        self._schedule_commit()
        if self._release_timer is not None:
            self._release_timer.cancel()
        self._release_timer = self._loop.call_later(RELEASE_MEMORY_SECONDS, self._release_if_idle)

    def _release_if_idle(self) -> None:
        if self._timer is None and not self._is_broken:
            self._checkpoint_synced_log()
            self._release_memory()
            self._connection.execute("PRAGMA shrink_memory")

    def _checkpoint_synced_log(self) -> None:
        """Move the log into SQLite, unless a frame or a checkpoint is unfinished."""
        if self._log.checkpoint is None and not self._changes and self._syncing_callbacks is None:
            self._log.switch_file()
            self._start_checkpoint()

    def _schedule_commit(self) -> None:
        if not self._is_sync_requested:
            self._is_sync_requested = True
            self._loop.call_soon(self._commit)

    def _commit(self) -> None:
        log, checkpoint_bytes = self._log, self._database.checkpoint_bytes
        is_log_full = log.offset >= checkpoint_bytes * _LOG_GROWTH_MAX
        if self._syncing_callbacks is not None or (is_log_full and self._is_checkpoint_running):
            return  # The end of that write calls this again.
        self._is_sync_requested = False
        if not self._changes or self._is_broken:
            return
        # A failed write may have left a complete frame, which its retry must overwrite.
        if log.offset >= checkpoint_bytes and log.checkpoint is None and self._log_error is None:
            # The checkpoint includes the frame below, whose replay then changes nothing.
            log.switch_file()
            self._start_checkpoint()
        changes, self._changes = self._changes, []
        self._syncing_callbacks, self._callbacks = self._callbacks, []
        self._sync_start_time = self._loop.time()
        frame, next_frame_id = encode_frame(log.frame_id, changes)
        if self._database.is_only_replica:
            frame *= 2
        finish = partial(self._finish_sync, changes, len(frame), next_frame_id, self.last_sequence)
        self._database.write_log(log.file_index, log.offset, frame, finish)

    def _finish_sync(
        self,
        changes: list[Change],
        frame_bytes: int,
        next_frame_id: int,
        last_sequence: int,
        cause: Exception | None,
    ) -> None:
        callbacks, self._syncing_callbacks = self._syncing_callbacks or [], None
        if cause is None:
            self._log.offset += frame_bytes
            self._log.frame_id = next_frame_id
            self.synced_sequence = last_sequence
            if not self._is_broken:
                self._log_error = self._read_error = None
        else:
            self._changes[:0] = changes
            self._log_error = self._report_failure(cause)
            self._break_on_sync_error(cause)
        for callback in callbacks:
            callback(None if cause is None else self._create_error())
        if self._is_sync_requested:
            self._loop.call_soon(self._commit)

    def _start_checkpoint(self) -> None:
        if self._log.checkpoint is not None and not self._is_checkpoint_running:
            self._is_checkpoint_running = True
            self._database.write_checkpoint(self._log.checkpoint, self._finish_checkpoint)

    def _finish_checkpoint(self, cause: Exception | None) -> None:
        self._is_checkpoint_running = False
        if cause is None:
            self._checkpoint_error = None
            for listener in self.checkpoint_listeners:
                listener()
            self._log.finish_checkpoint()
        else:
            self._checkpoint_error = self._report_failure(cause)
            self._break_on_sync_error(cause)
        if self._checkpoint_waiter is not None:
            _resolve_future(self._checkpoint_waiter, None, None)
        if self._is_sync_requested:
            self._commit()

    async def _wait_for_checkpoint(self) -> None:
        if self._is_checkpoint_running:
            self._checkpoint_waiter = self._loop.create_future()
            await self._checkpoint_waiter

    def _report_failure(self, cause: Exception) -> str:
        """Schedule a retry, and return the error message."""
        if self.error is None:
            _logger.error("ledger storage failed: %s", cause)
        if self._timer is not None:
            self._timer.cancel()
        if not self._is_broken:
            self._timer = self._loop.call_later(_RETRY_SECONDS, self._handle_timer)
        return str(cause) or type(cause).__name__

    def _break_on_sync_error(self, cause: Exception) -> None:
        if isinstance(cause, SyncError):
            self._break(f"a sync failed ({cause}); check the disk, then restart the node")

    def _break(self, message: str) -> None:
        self._is_broken = True
        self._log_error = message
        if self._timer is not None:
            self._timer.cancel()
        callbacks, self._callbacks = self._callbacks, []
        for callback in callbacks:
            callback(self._create_error())

    def _create_error(self) -> UnavailableError:
        return UnavailableError(f"ledger storage failed: {self.error}")


def _resolve_future(
    future: "asyncio.Future[Any]", result: Any, error: UnavailableError | None
) -> None:
    if future.done():
        return
    if error is None:
        future.set_result(result)
    else:
        future.set_exception(error)
