"""One open transaction that all writes share, committed and synced on demand."""

import asyncio
import logging
import sqlite3
from collections.abc import Callable, Sequence
from typing import Any

from consentry.ledger.database import Database
from consentry.model.errors import UnavailableError

# Writes that no reply depends on are committed after this delay at the latest.
IDLE_COMMIT_SECONDS = 1.0

SyncCallback = Callable[[UnavailableError | None], None]

_logger = logging.getLogger(__name__)


class GroupCommit:
    """Executes statements, and reports when the writes so far are durable.

    A failed statement or commit rolls back all uncommitted writes and fails their callbacks.
    A failed sync is permanent for this boot, because the kernel may have dropped the dirty pages.
    """

    def __init__(self, database: Database, on_rollback: Callable[[], None]) -> None:
        self._database = database
        self._connection = database.connection
        self._on_rollback = on_rollback
        self._callbacks: list[SyncCallback] = []  # Wait for the open transaction
        self._syncing_callbacks: list[SyncCallback] | None = None  # None unless a sync is running
        self._is_sync_requested = False
        self._timer: asyncio.TimerHandle | None = None
        self._is_broken = False
        self.error: str | None = None
        self.rollback_count = 0
        # The end of the log. A rollback does not decrease it, because peers hold cursors.
        self.last_sequence = 0
        self.synced_sequence = 0  # Records up to this sequence are durable
        self._syncing_sequence = 0

    def read(self, statement: str, parameters: Sequence[object] = ()) -> list[Any]:
        try:
            return self._connection.execute(statement, parameters).fetchall()
        except sqlite3.DatabaseError as error:
            raise self._roll_back(error) from error

    def write(self, statement: str, parameters: Sequence[object] = ()) -> None:
        if self._is_broken:
            raise self._create_error()
        try:
            if not self._connection.in_transaction:
                self._connection.execute("BEGIN")
                if self._timer is None:
                    loop = asyncio.get_running_loop()
                    self._timer = loop.call_later(IDLE_COMMIT_SECONDS, self._commit_idle)
            self._connection.execute(statement, parameters)
        except sqlite3.DatabaseError as error:
            raise self._roll_back(error) from error

    def call_when_synced(self, callback: SyncCallback) -> None:
        """Call `callback` once all writes so far are durable or lost. See `request_sync`."""
        if self._is_broken:
            callback(self._create_error())
        elif self._connection.in_transaction:
            self._callbacks.append(callback)
        elif self._syncing_callbacks is not None:
            self._syncing_callbacks.append(callback)
        else:
            callback(None)

    def request_sync(self) -> None:
        """Commit in the next loop iteration, or after the running sync, if a callback waits."""
        if self._callbacks and not self._is_sync_requested:
            self._is_sync_requested = True
            if self._syncing_callbacks is None:
                asyncio.get_running_loop().call_soon(self._commit)

    def resolve_when_synced(self, result: Any = None) -> "asyncio.Future[Any]":
        """Request a sync, and return a future that yields `result` after it."""
        future = asyncio.get_running_loop().create_future()

        def resolve(error: UnavailableError | None) -> None:
            if future.done():
                return
            if error is None:
                future.set_result(result)
            else:
                future.set_exception(error)

        self.call_when_synced(resolve)
        self.request_sync()
        return future

    async def wait_until_synced(self, rollback_count: int) -> None:
        """Sync, and raise if any write was rolled back since `rollback_count` was read."""
        self.verify_no_rollback(rollback_count)
        await self.resolve_when_synced()

    def verify_no_rollback(self, rollback_count: int) -> None:
        if self.rollback_count != rollback_count:
            raise self._create_error()

    async def close(self) -> None:
        try:
            await self.resolve_when_synced()
        except UnavailableError:
            _logger.warning("closing the ledger without its last unacknowledged writes")
        self._roll_back("the ledger is closed", is_permanent=True)
        if self._timer is not None:
            self._timer.cancel()
        self._database.close()

    def _commit_idle(self) -> None:
        self._timer = None
        self.call_when_synced(lambda error: None)
        self.request_sync()

    def _commit(self) -> None:
        self._is_sync_requested = False
        if not self._callbacks:
            return
        try:
            self._connection.execute("COMMIT")
        except sqlite3.DatabaseError as error:
            self._roll_back(error)
            return
        self._syncing_callbacks, self._callbacks = self._callbacks, []
        self._syncing_sequence = self.last_sequence
        self._database.sync(self._finish_sync)

    def _finish_sync(self, cause: OSError | None) -> None:
        callbacks, self._syncing_callbacks = self._syncing_callbacks or [], None
        error = None
        if cause is not None:
            error = self._roll_back(cause, is_permanent=True)
        elif not self._is_broken:
            self.synced_sequence = self._syncing_sequence
            self.error = None
        if self._is_sync_requested:
            self._commit()
        for callback in callbacks:
            callback(error)

    def _roll_back(self, cause: object, *, is_permanent: bool = False) -> UnavailableError:
        if self._is_broken:
            return self._create_error()
        if self.error is None and isinstance(cause, Exception):
            _logger.error("ledger storage failed: %s", cause)
        self.error = str(cause)
        self._is_broken = is_permanent
        self.rollback_count += 1
        self._connection.rollback()
        self._on_rollback()
        callbacks, self._callbacks = self._callbacks, []
        for callback in callbacks:
            callback(self._create_error())
        return self._create_error()

    def _create_error(self) -> UnavailableError:
        return UnavailableError(f"ledger storage failed: {self.error}")
