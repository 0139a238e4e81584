"""Deletes the parts that a change has written and not committed.

Each such part has an open `NewPart` record. The change closes it when it ends. If its outcome is
unknown, or its node has crashed, a sweep finds that record.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable, Hashable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from typing import Any, Generic, NoReturn, TypeVar

from consentry.model.errors import (
    ConsentryError,
    InsufficientStorageError,
    StaleRequestError,
    UnavailableError,
)
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import TaskSet, retry_while_unavailable
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.change_lock import RESERVATION_SECONDS
from consentry.tables.parts import PartStore, PartWriter
from consentry.tables.records import Snapshot
from consentry.tables.retention import PartRetention
from consentry.tables.retirement import PartRetirement

StateT = TypeVar("StateT")

SWEEP_INTERVAL_SECONDS = 3600.0
NEW_PART_HOURS = 2  # After this, any node deletes an uncommitted part.

_logger = logging.getLogger(__name__)


@dataclass
class Change(Generic[StateT]):
    writer: PartWriter
    state: StateT  # Refers to the parts of `writer`
    snapshot: Snapshot | None = None  # The one that it has committed


class PartWriters:
    def __init__(
        self,
        environment: Environment,
        catalog: VersionedCatalog,
        parts: PartStore,
        retention: PartRetention,
        retirement: PartRetirement,
        tasks: TaskSet,
    ) -> None:
        self._environment = environment
        self._catalog = catalog
        self._parts = parts
        self._retention = retention
        self._retirement = retirement
        self._tasks = tasks
        self._active_ids: set[str] = set()
        # By the request's key and the snapshot id of its refusal
        self._stale_changes: dict[tuple[Hashable, str | None], Change[Any]] = {}
        self._is_sweep_due = asyncio.Event()

    @asynccontextmanager
    async def open_change(
        self,
        key: Hashable,
        expected_snapshot_id: str | None,
        create_state: Callable[[PartWriter], StateT],
    ) -> AsyncIterator[Change[StateT]]:
        """The body sets `Change.snapshot` once it has committed.

        Only the immediate retry of a stale request, which has the same `key`, continues its change,
        since a deletion's condition may depend on the time.
        """
        if (change := self._stale_changes.pop((key, expected_snapshot_id), None)) is None:
            writer = PartWriter(self._environment.create_id())
            change = Change(writer, create_state(writer))
            self._active_ids.add(writer.writer_id)
        try:
            yield change
        except StaleRequestError as error:
            self._retain_for_retry(Change(change.writer, change.state), key, error)
            raise
        except InsufficientStorageError:  # No proposal of this or another copy can follow.
            await self._finish_change(change)
            raise
        except BaseException:  # Its proposal may still be chosen.
            self._end_writer(change.writer)
            raise
        await self._finish_change(change)

    def _retain_for_retry(
        self, change: Change[Any], key: Hashable, error: StaleRequestError
    ) -> None:
        retry_key = key, error.snapshot_id

        async def expire_change() -> None:
            await asyncio.sleep(RESERVATION_SECONDS)
            if self._stale_changes.get(retry_key) is change:
                del self._stale_changes[retry_key]
                await self._finish_change(change)

        if replaced := self._stale_changes.get(retry_key):
            self._tasks.start(self._finish_change(replaced))
        self._stale_changes[retry_key] = change
        self._tasks.start(expire_change())

    async def _finish_change(self, change: Change[Any]) -> None:
        writer, parts = change.writer, change.snapshot.parts if change.snapshot else ()
        try:
            with suppress(UnavailableError):
                committed = [part for part in parts if part in writer.parts]
                self._parts.close_new_parts([part.blob.blob_id for part in committed])
                for part in committed:
                    writer.parts.pop(part, None)
                await self._parts.delete_written(writer, list(writer.parts))
        finally:
            self._end_writer(writer)

    def _end_writer(self, writer: PartWriter) -> None:
        self._active_ids.discard(writer.writer_id)
        if writer.parts:
            self._is_sweep_due.set()

    async def sweep_periodically(self) -> NoReturn:
        while True:
            self._is_sweep_due.clear()
            try:
                await retry_while_unavailable(self._environment.random, self.delete_abandoned_parts)
            except ConsentryError as error:
                _logger.warning("the deletion of uncommitted parts is postponed: %s", error)
            with suppress(TimeoutError):
                await asyncio.wait_for(self._is_sweep_due.wait(), SWEEP_INTERVAL_SECONDS)

    async def delete_abandoned_parts(self) -> None:
        """Delete the uncommitted parts of this node's ended changes, and all that are old."""
        if not (items := self._parts.list_new_parts()):
            return
        own_ids = {
            item.part_id
            for item in items
            if item.node_index == self._environment.node.index
            and item.writer_id not in self._active_ids
        }
        current = await self._catalog.read_current()
        number = await self._retention.find_version_number(current, NEW_PART_HOURS)
        uploads = [
            upload
            for upload in await self._parts.read_uploads([item.part_id for item in items])
            if upload.part.blob.blob_id in own_ids or upload.catalog_version < number
        ]
        if uploads:
            await self._catalog.commit_empty_version()  # It decides every earlier proposal.
            await self._retirement.discard_uploads(uploads)
            self._parts.close_new_parts([upload.part.blob.blob_id for upload in uploads])
