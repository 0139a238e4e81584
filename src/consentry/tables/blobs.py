"""Immutable files that are replicated to every node of the member.

A blob is live while its ledger record is open. Each node converges on the live set by itself: it
fetches what it lacks and removes everything else.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Callable, Iterator, Sequence
from functools import partial
from pathlib import Path

from consentry.ledger.archive.format import MANIFEST_PREFIX
from consentry.ledger.confirmed_time import ConfirmedTime
from consentry.ledger.interface import CLOSED_PREFIX, Ledger, Record
from consentry.model.encoding import encode
from consentry.model.errors import (
    DiskWriteError,
    InsufficientStorageError,
    NotFoundError,
    OverloadedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.model.part_files import CorruptPartError, PartFile
from consentry.runtime.cache import LruCache
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import Backoff, TaskSet, gather_or_cancel, retry_while_unavailable
from consentry.tables.records import (
    BLOB_GROUP,
    BLOB_PREFIX,
    LOST_BLOB_PREFIX,
    LiveBlob,
    decode_value,
)
from consentry.tables.replica import (
    CHUNK_BYTES,
    FULL_DISK_BYTES,
    BlobReplica,
    GetFreeBytes,
    LostBlobError,
    StoreBlob,
)
from consentry.transport.hedging import call_until_unreachable
from consentry.transport.interface import Transport
from consentry.wire.storage import DISK_RESERVE_BYTES, Blob

SWEEP_INTERVAL_SECONDS = 3600.0
SCRUB_INTERVAL_SECONDS = 7 * 86400.0
ORPHAN_AGE_SECONDS = 3600.0  # An uncommitted file may be in use for this long
# A new record normally arrives together with its file, so the first check for the file is delayed.
FETCH_DELAY_SECONDS = 5.0

_FETCH_DELAY_SECONDS_MAX = 300.0
# A copy may wait for a download slot and for the link, so only a silent node fails it.
_STORE_WATCH_DELAY_SECONDS = 17.0
_SPACE_TIMEOUT_SECONDS = 1.0
_BATCH_SIZE = 500
_MISSED_DELETION_INTERVAL_SECONDS = 20.0
_RESTORE_BATCH_SIZE = 16
_RESTORE_RETRY_SECONDS_MAX = 20.0
_FINAL_COPY_TIMEOUT_SECONDS = 10.0
_DELETION_PREFIX = CLOSED_PREFIX + BLOB_PREFIX

_logger = logging.getLogger(__name__)


class ReplicatedBlobStore:
    def __init__(
        self, environment: Environment, transport: Transport, ledger: Ledger, directory: Path
    ) -> None:
        self._environment = environment
        self._transport = transport
        self._ledger = ledger
        self.confirmed_time = ConfirmedTime(environment, transport)
        self.replica = BlobReplica(
            environment, transport, directory, self._is_deleted, self._is_committed_result
        )
        self._leftover_names = self.replica.files.list_unsynced()  # Of earlier boots
        self._tasks = TaskSet()
        # Blob ids whose deletion only a majority read has shown
        self._missed_deletions: LruCache[str, None] = LruCache(_BATCH_SIZE)
        self._unchecked_blobs: dict[str, Blob] = {}
        self._has_unchecked_blobs = asyncio.Event()
        self._reserved_bytes = 0  # Of the parts that this node is writing
        self._orphan_times: dict[tuple[str, float], float] = {}  # By file name and change time
        # Until this is False, the loss of another node's disk may lose the last copy of a blob.
        self.is_restoring = True
        self.restore_error: str | None = None  # Why the latest attempt has failed

    def start(self) -> None:
        """Start converging on the live set. The ledger must be active."""
        self._ledger.add_listener(BLOB_PREFIX, self._handle_commit_record)
        self._ledger.add_listener(_DELETION_PREFIX, self._handle_deletion_record)
        self._ledger.add_listener(MANIFEST_PREFIX, self._handle_manifest_record)
        self._tasks.start(self._restore_missing_blobs())
        self._tasks.start(self.sweep())
        self._start_with_retries(self._remove_leftovers)
        self._tasks.start_periodic(_MISSED_DELETION_INTERVAL_SECONDS, self._apply_missed_deletions)
        self._tasks.start_periodic(SWEEP_INTERVAL_SECONDS, self.sweep)
        self._tasks.start(self._fetch_unchecked_blobs())

    async def finish_copies(self) -> None:
        """Try briefly to fetch the blobs that are still under way, since a backup may follow."""
        if not self.is_restoring and self._unchecked_blobs:
            with contextlib.suppress(TimeoutError, UnavailableError):
                async with asyncio.timeout(_FINAL_COPY_TIMEOUT_SECONDS):
                    blobs, files = list(self._unchecked_blobs.values()), self.replica.files
                    await self._fetch_missing_blobs(
                        await self.replica.run_io(files.list_missing, blobs)
                    )

    async def stop(self) -> None:
        await self._tasks.stop()
        await self.replica.stop()

    def get_path(self, blob_id: str) -> Path:
        """Return where the file of `blob_id` belongs. It need not exist."""
        return self.replica.files.get_path(blob_id)

    async def check_space(self, byte_count: int) -> None:
        """Refuse a write that would take the ledger's reserve on a node that answers."""
        async with self.reserve_space(byte_count):
            pass

    @contextlib.asynccontextmanager
    async def reserve_space(
        self, byte_count: int, *, is_temporary: bool = False
    ) -> AsyncIterator[None]:
        """Like `check_space`. This node's other checks count `byte_count` until the body ends.

        A temporary copy may use half of the reserve, since loads can fill a disk up to it.
        """
        reserve_bytes = DISK_RESERVE_BYTES // 2 if is_temporary else DISK_RESERVE_BYTES
        self._reserved_bytes += byte_count
        try:
            is_small = byte_count <= CHUNK_BYTES
            await self._verify_free_bytes(self._reserved_bytes, reserve_bytes, is_small)
            yield
        finally:
            self._reserved_bytes -= byte_count

    async def _verify_free_bytes(self, byte_count: int, reserve_bytes: int, is_small: bool) -> None:
        """A small write continues without a minority whose disks are full, as if it were down."""
        free_bytes: dict[NodeId, int] = {}

        async def read_free_bytes(node: NodeId) -> None:
            with contextlib.suppress(UnavailableError):
                if node == self._environment.node:
                    free_bytes[node] = await self.replica.run_io(self.replica.files.get_free_bytes)
                else:
                    request, timeout_seconds = GetFreeBytes(), _SPACE_TIMEOUT_SECONDS
                    free_bytes[node] = await self._transport.call(node, request, timeout_seconds)

        nodes = self._environment.roster.get_member(self._environment.member).node_ids
        await gather_or_cancel(
            read_free_bytes(node) for node in nodes if not self._transport.is_suspected(node)
        )
        full_nodes = [node for node, count in free_bytes.items() if count < FULL_DISK_BYTES]
        ignored_nodes = full_nodes if is_small and 2 * len(full_nodes) < len(nodes) else []
        if self._environment.node in ignored_nodes:  # The client continues at another node.
            raise UnavailableError(f"{self._environment.node} has no free disk space for the write")
        for node, count in free_bytes.items():
            if count < reserve_bytes + byte_count and node not in ignored_nodes:
                raise InsufficientStorageError(
                    f"the change does not fit on node {node}: {count >> 20} MiB are free, it and "
                    f"concurrent ones need {byte_count >> 20} MiB, and the ledger reserves "
                    f"{reserve_bytes >> 20} MiB. Nothing was loaded or changed"
                )

    def is_removed(self, blob: Blob) -> bool:
        """Return whether this node knows that the blob is deleted, and has no verified file."""
        blob_id = blob.blob_id
        return not self.replica.has_verification(blob_id) and (
            blob_id in self._missed_deletions or self._is_deleted(blob_id)
        )

    async def receive(self, blob_id: str, chunks: AsyncIterable[bytes]) -> None:
        """Write `chunks` to a new, uncommitted file."""
        await self.replica.receive(blob_id, chunks)

    async def describe(self, blob_id: str) -> Blob:
        """Compute the size and checksum of an uncommitted file."""
        return await self.replica.run_io(self.replica.files.describe, blob_id)

    async def discard(self, blob_id: str) -> None:
        """Remove an uncommitted file."""
        await self.replica.remove(blob_id)

    async def commit(self, blob: Blob, expires_at: float | None = None) -> None:
        data = None
        if blob.byte_count <= CHUNK_BYTES:
            read_range = self.replica.files.read_range
            data = await self.replica.run_io(read_range, blob.blob_id, 0, CHUNK_BYTES)
        value = encode(LiveBlob(blob, expires_at))
        record = Record(BLOB_PREFIX + blob.blob_id, value, self._environment.get_time(), BLOB_GROUP)
        # In this order, so that no node waits for the file of a commit that a crash interrupted.
        await self._replicate(StoreBlob(blob, data, is_result=expires_at is not None))
        await self._ledger.append([record])

    async def ensure_local(self, blob: Blob) -> Path:
        if not self._is_deleted(blob.blob_id):
            try:
                await self.replica.acquire(blob)
            except UnavailableError as error:
                if not await self._ledger.read([_DELETION_PREFIX + blob.blob_id]):
                    if isinstance(error, LostBlobError):
                        self._ledger.publish([Record(LOST_BLOB_PREFIX + blob.blob_id, b"", 0.0)])
                    raise
                self._missed_deletions.put(blob.blob_id, None)
            else:
                return self.get_path(blob.blob_id)
        raise NotFoundError(f"blob {blob.blob_id} was deleted")

    async def get_part_files(self, blobs: Sequence[Blob]) -> tuple[PartFile, ...]:
        """Like `ensure_local`, but without a look at files that were verified before."""
        while True:
            files = [file for blob in blobs if (file := self.replica.get_part_file(blob))]
            if len(files) == len(blobs):
                return tuple(files)
            missing_blobs = [blob for blob in blobs if not self.replica.get_part_file(blob)]
            await gather_or_cancel(map(self.ensure_local, missing_blobs))

    @contextlib.contextmanager
    def repair_on_corruption(self, files: Sequence[PartFile]) -> Iterator[None]:
        """After a `CorruptPartError` in the body, `files` are hashed again and repaired."""
        try:
            yield
        except CorruptPartError:
            for file in files:
                self.report_corruption(file.blob_id)
            raise

    def report_corruption(self, blob_id: str) -> None:
        if blob := self.replica.discard_verification(blob_id):
            self._queue_check(blob)

    async def delete(self, blob: Blob) -> None:
        key = _DELETION_PREFIX + blob.blob_id
        await self._ledger.append([Record(key, b"", self._environment.get_time())], is_urgent=False)
        await self.replica.remove(blob.blob_id)

    async def sweep(self) -> None:
        """Queue missing and unverified blobs for repair, and remove the files that are not live."""
        change_times = await self.replica.run_io(self.replica.files.list_change_times)
        pages = self._ledger.iter_open_local(BLOB_GROUP)
        live_blobs = [decode_value(record, LiveBlob) async for page in pages for record in page]
        expired_blobs = []
        # Missing files are fetched before existing ones are hashed.
        for live in sorted(live_blobs, key=lambda live: live.blob.blob_id in change_times):
            change_times.pop(live.blob.blob_id, None)
            if live.expires_at is not None and await self.confirmed_time.has_passed(
                live.expires_at
            ):
                expired_blobs.append(live.blob)
            else:
                self._queue_check(live.blob)
        for offset in range(0, len(expired_blobs), _BATCH_SIZE):
            await asyncio.gather(*map(self.delete, expired_blobs[offset : offset + _BATCH_SIZE]))
        # File times come from this node's own clock, so the age counts from the first sighting.
        loop_time = asyncio.get_running_loop().time()
        self._orphan_times = {
            item: self._orphan_times.get(item, loop_time) for item in change_times.items()
        }
        for (name, _), seen_at in self._orphan_times.items():
            # The local replica may lack a record, so only a majority read proves an orphan.
            if self._is_deleted(name) or (
                loop_time - seen_at >= ORPHAN_AGE_SECONDS
                and not await self._ledger.read([BLOB_PREFIX + name])
            ):
                await self.replica.remove(name)

    async def _remove_leftovers(self) -> None:
        """Remove what a crash has left uncommitted, which no deletion or purge would find."""
        committed_names = await self._select_recorded(BLOB_PREFIX, self._leftover_names)
        for name in sorted(set(self._leftover_names).difference(committed_names)):
            await self.replica.remove(name)

    async def _remove_deleted_files(self) -> None:
        for name in await self.replica.run_io(self.replica.files.list_change_times):
            if self._is_deleted(name):
                await self.replica.remove(name)
            await asyncio.sleep(0)

    async def _apply_missed_deletions(self) -> None:
        """A replica that cannot write stores no deletion record, so a majority is asked."""
        if self._ledger.get_status().storage_error is not None:
            names = list(await self.replica.run_io(self.replica.files.list_change_times))
            for name in await self._select_recorded(_DELETION_PREFIX, names):
                await self.replica.remove(name)

    async def _select_recorded(self, prefix: str, names: list[str]) -> list[str]:
        """Return those `names` for which a majority read finds a record under `prefix`."""
        keys: list[str] = []
        for offset in range(0, len(names), _BATCH_SIZE):
            keys += await self._ledger.read(
                [prefix + name for name in names[offset : offset + _BATCH_SIZE]]
            )
        return [key.removeprefix(prefix) for key in keys]

    async def _restore_missing_blobs(self) -> None:
        """Repeat until each live blob has a verified file, is deferred, or is lost."""
        backoff = Backoff(self._environment.random, 1.0, _RESTORE_RETRY_SECONDS_MAX)
        while self.is_restoring:
            try:
                blobs = [
                    live.blob
                    for live in self._list_live_blobs()
                    if not (
                        live.expires_at and await self.confirmed_time.has_passed(live.expires_at)
                    )
                ]
                await self._fetch_missing_blobs(blobs)
                self.is_restoring = False
            except UnavailableError as error:
                self.restore_error = str(error)
                await backoff.sleep()

    async def _fetch_missing_blobs(self, blobs: list[Blob]) -> None:
        """Try each of `blobs` once. Fail if one remains that is not deleted, lost or deferred."""
        errors = []

        async def fetch_blob(blob: Blob) -> None:
            try:
                await self.ensure_local(blob)
            except (LostBlobError, NotFoundError):
                pass
            except UnavailableError as error:
                if not await self.replica.can_defer_copy(blob):  # `sweep` has queued it.
                    errors.append(error)

        for offset in range(0, len(blobs), _RESTORE_BATCH_SIZE):
            await gather_or_cancel(map(fetch_blob, blobs[offset : offset + _RESTORE_BATCH_SIZE]))
        if errors:
            raise errors[0]

    def _list_live_blobs(self) -> list[LiveBlob]:
        return [decode_value(r, LiveBlob) for r in self._ledger.list_open_local(BLOB_GROUP)]

    async def _replicate(self, request: StoreBlob) -> None:
        """Return once a majority has a synced copy. The other nodes finish in the background."""
        blob = request.blob
        nodes = self._environment.roster.get_member(self._environment.member).node_ids
        is_decided = False

        async def store_copy(node: NodeId) -> None:
            if node == self._environment.node:
                return await self.replica.verify(blob)
            backoff = Backoff(self._environment.random)
            while True:
                try:
                    return await call_until_unreachable(
                        self._transport, node, request, _STORE_WATCH_DELAY_SECONDS
                    )
                except OverloadedError:  # The connection's backlog is full.
                    await backoff.sleep()
                    if is_decided:  # The node fetches a committed blob by itself.
                        raise

        pending = {self._tasks.start(store_copy(node)) for node in nodes}
        majority = len(nodes) // 2 + 1
        errors: list[BaseException] = []
        try:
            while len(nodes) - len(pending) - len(errors) < majority:
                if len(nodes) - len(errors) < majority:
                    full_count = sum(isinstance(error, DiskWriteError) for error in errors)
                    is_full = len(nodes) - full_count < majority  # Otherwise a node may return.
                    raise (DiskWriteError if is_full else UnavailableError)(
                        f"blob {blob.blob_id} did not reach a majority of nodes: {errors[0]}"
                    )
                done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                errors.extend(error for future in done if (error := future.exception()))
        finally:
            is_decided = True

    def _is_deleted(self, blob_id: str) -> bool:
        return self._ledger.get_local(_DELETION_PREFIX + blob_id) is not None

    async def _is_committed_result(self, blob_id: str) -> bool:
        key = BLOB_PREFIX + blob_id
        record = self._ledger.get_local(key) or (await self._ledger.read([key])).get(key)
        return record is not None and decode_value(record, LiveBlob).expires_at is not None

    def _handle_commit_record(self, record: Record) -> None:
        self._queue_check(decode_value(record, LiveBlob).blob)

    def _handle_deletion_record(self, record: Record) -> None:
        blob_id = record.key.removeprefix(_DELETION_PREFIX)
        self._start_with_retries(partial(self.replica.remove, blob_id))

    def _handle_manifest_record(self, record: Record) -> None:
        """A deletion record that arrives within an archive segment calls no listener."""
        self._start_with_retries(self._remove_deleted_files)

    def _start_with_retries(self, operation: Callable[[], Awaitable[None]]) -> None:
        self._tasks.start(retry_while_unavailable(self._environment.random, operation))

    def _queue_check(self, blob: Blob) -> None:
        self._unchecked_blobs[blob.blob_id] = blob
        self._has_unchecked_blobs.set()

    async def _fetch_unchecked_blobs(self) -> None:
        delay_seconds = FETCH_DELAY_SECONDS
        while True:
            await self._has_unchecked_blobs.wait()
            # A new record ends the longer wait that follows a failure.
            self._has_unchecked_blobs.clear()
            await asyncio.sleep(FETCH_DELAY_SECONDS)
            if await self._check_blobs():
                delay_seconds = FETCH_DELAY_SECONDS
                continue
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._has_unchecked_blobs.wait(), delay_seconds)
            self._has_unchecked_blobs.set()
            delay_seconds = min(2 * delay_seconds, _FETCH_DELAY_SECONDS_MAX)

    async def _check_blobs(self) -> bool:
        """Verify or fetch each queued blob, and return whether all succeeded."""
        errors = []
        for blob in list(self._unchecked_blobs.values()):
            try:
                if not self.replica.is_verified(blob, SCRUB_INTERVAL_SECONDS):
                    await self.ensure_local(blob)
            except NotFoundError:
                pass
            except UnavailableError as error:
                errors.append(error)
                continue
            del self._unchecked_blobs[blob.blob_id]
        if errors:
            _logger.warning("%d blobs have no verified local copy: %s", len(errors), errors[0])
        return not errors
