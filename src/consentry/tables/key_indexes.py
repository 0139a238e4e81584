"""Builds key indexes in the background, on every node, for the columns that lookups use.

The files are the only durable state. A lookup requests its indexes again after a while, which
replaces those that are missing or corrupt.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from typing import ClassVar, NoReturn

from consentry.ir.columns import Column
from consentry.ir.lookups import list_key_tests
from consentry.model.errors import ConsentryError
from consentry.model.identity import NodeId
from consentry.model.part_files import INDEXED_ROW_COUNT_MAX, PartFile, format_index_name
from consentry.model.thresholds import get_thresholds
from consentry.runtime.cache import LruCache
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import TaskSet
from consentry.tables.blobs import ReplicatedBlobStore
from consentry.tables.records import Snapshot
from consentry.transport.interface import Peer, Request, Transport
from consentry.wire.storage import KeyIndexInfo
from consentry.workers.interface import Engine, Scan

REQUEST_INTERVAL_SECONDS = 60.0
# Lookups without an index can saturate a host, and would then starve their own build.
BACKGROUND_SECONDS_MAX = 120.0
VERIFICATION_INTERVAL_SECONDS = 3600.0
SWEEP_INTERVAL_SECONDS = 600.0
UNUSED_LIFETIME_SECONDS = 40 * 86400.0  # A monthly analysis keeps its indexes

_REQUEST_COUNT_MAX = 1024
_VERIFICATION_COUNT_MAX = 1 << 16
_CALL_TIMEOUT_SECONDS = 10.0

_logger = logging.getLogger(__name__)


class BuildKeyIndexes(Request[None], frozen=True):
    """Returns before the callee has built any."""

    tag = "BuildKeyIndexes"
    is_internal: ClassVar[bool] = True

    snapshot_id: str
    columns: tuple[Column, ...]


class KeyIndexes:
    def __init__(
        self,
        environment: Environment,
        transport: Transport,
        blobs: ReplicatedBlobStore,
        engine: Engine,
        get_parts: Callable[[str], Awaitable[Sequence[PartFile]]],
        tasks: TaskSet,
    ) -> None:
        self._environment = environment
        self._transport = transport
        self._blobs = blobs
        self._files, self._run_io = blobs.replica.files, blobs.replica.run_io
        self._engine = engine
        self._get_parts = get_parts
        self._tasks = tasks
        # Both by blob id and column. The first has the last large part of a snapshot.
        self._request_times: LruCache[tuple[str, Column], float] = LruCache(_REQUEST_COUNT_MAX)
        self._verification_times: LruCache[tuple[str, Column], float] = LruCache(
            _VERIFICATION_COUNT_MAX
        )
        # These have no rare value in that part, so earlier parts get no index of them.
        self._frequent_columns = LruCache[tuple[str, Column], None](_VERIFICATION_COUNT_MAX)
        # By blob id and file name. Each load lists the tables, and beside a busy event loop a
        # thread waits for the interpreter's lock after every system call.
        self._index_sizes = LruCache[str, dict[str, int]](_VERIFICATION_COUNT_MAX)
        # Each with the time until which it yields to all other work
        self._requests: asyncio.Queue[tuple[BuildKeyIndexes, float]] = asyncio.Queue(
            _REQUEST_COUNT_MAX
        )
        transport.register(BuildKeyIndexes, self._handle_request)

    def start(self) -> None:
        self._tasks.start(self._serve_requests())
        self._tasks.start(self._remove_unused_indexes())
        self._tasks.start_periodic(SWEEP_INTERVAL_SECONDS, self._remove_unused_indexes)

    def request_indexes(self, snapshot_id: str, scan: Scan) -> None:
        columns = list(dict.fromkeys(t.column for t in list_key_tests(scan.find_key_condition())))
        if not columns or not (large_parts := _select_large_parts(scan.parts)):
            return
        blob_id, times = large_parts[-1].blob_id, self._request_times
        if due := _select_due_columns(times, blob_id, columns, REQUEST_INTERVAL_SECONDS):
            _record_time(times, blob_id, due)
            for node in self._environment.roster.get_member(self._environment.member).node_ids:
                self._tasks.start(self._send_request(node, BuildKeyIndexes(snapshot_id, due)))

    async def list_indexes(self, snapshot: Snapshot) -> tuple[KeyIndexInfo, ...]:
        blob_ids = [part.blob.blob_id for part in snapshot.parts]
        if missing_ids := [blob_id for blob_id in blob_ids if blob_id not in self._index_sizes]:
            listing = await self._run_io(self._files.list_index_sizes, missing_ids)
            for blob_id in missing_ids:
                if blob_id not in self._index_sizes:  # A build may have ended meanwhile.
                    self._index_sizes.put(blob_id, listing[blob_id])
        part_sizes = list(filter(None, map(self._index_sizes.get, blob_ids)))
        infos = []
        for column in snapshot.table.columns:
            name = format_index_name(column.name, column.type)
            if sizes := [item[name] for item in part_sizes if name in item]:
                infos.append(KeyIndexInfo(column.name, len(sizes), sum(sizes)))
        return tuple(infos)

    async def _refresh_index_sizes(self, blob_ids: Iterable[str]) -> dict[str, dict[str, int]]:
        listing = await self._run_io(self._files.list_index_sizes, blob_ids)
        for blob_id, sizes in listing.items():
            self._index_sizes.put(blob_id, sizes)
        return listing

    async def _send_request(self, node: NodeId, request: BuildKeyIndexes) -> None:
        if node == self._environment.node:
            self._queue_request(request)
        else:
            with suppress(ConsentryError):
                await self._transport.call(node, request, _CALL_TIMEOUT_SECONDS)

    async def _handle_request(self, peer: Peer, request: BuildKeyIndexes) -> None:
        self._queue_request(request)

    def _queue_request(self, request: BuildKeyIndexes) -> None:
        deadline = asyncio.get_running_loop().time() + BACKGROUND_SECONDS_MAX
        with suppress(asyncio.QueueFull):
            self._requests.put_nowait((request, deadline))

    async def _serve_requests(self) -> NoReturn:
        while True:
            request, deadline = await self._requests.get()
            try:
                parts = await self._get_parts(request.snapshot_id)
                columns = request.columns
                # Most time windows end at the newest part. A scan of a small part costs 2 ms.
                for part in [*reversed(_select_large_parts(parts)), *_select_small_parts(parts)]:
                    if columns and await self._has_free_space():
                        await self._ensure_indexes(part, columns, deadline)
                        columns = tuple(
                            c for c in columns if (part.blob_id, c) not in self._frequent_columns
                        )
            except ConsentryError as error:
                _logger.warning("cannot index snapshot %s: %s", request.snapshot_id, error)

    async def _ensure_indexes(
        self, part: PartFile, columns: Sequence[Column], deadline: float
    ) -> None:
        blob_id, times = part.blob_id, self._verification_times
        sizes = (await self._refresh_index_sizes([blob_id]))[blob_id]
        existing = [c for c in columns if format_index_name(c.name, c.type) in sizes]
        due = _select_due_columns(times, blob_id, columns, VERIFICATION_INTERVAL_SECONDS)
        if not (due := tuple(c for c in columns if c in due or c not in existing)):
            return
        arguments = (part, due, asyncio.get_running_loop().time() < deadline)
        try:
            with self._blobs.repair_on_corruption([part]):
                frequent_columns = await self._engine.run_task(
                    "workers.key_index:run_build", arguments, list[Column]
                )
        finally:
            await asyncio.shield(self._run_io(self._files.remove_orphaned_indexes, blob_id))
        await self._refresh_index_sizes([blob_id])
        _record_time(times, blob_id, due)
        for column in frequent_columns:
            self._frequent_columns.put((blob_id, column), None)

    async def _has_free_space(self) -> bool:
        free_bytes = await self._run_io(self._files.get_free_bytes)
        return free_bytes >= get_thresholds().scan_cache_free_bytes_min

    async def _remove_unused_indexes(self) -> None:
        """Remove all indexes if the disk is filling."""
        cutoff_time = self._environment.get_time() - UNUSED_LIFETIME_SECONDS
        cutoff_time = cutoff_time if await self._has_free_space() else math.inf
        blob_ids = await self._run_io(self._files.remove_unused_indexes, cutoff_time)
        await self._refresh_index_sizes(sorted(blob_ids))


def _select_large_parts(parts: Sequence[PartFile]) -> list[PartFile]:
    thresholds = get_thresholds()
    if sum(part.byte_count for part in parts) < thresholds.estimated_bytes_min:
        return []
    row_count_min = thresholds.indexed_row_count_min
    return [p for p in parts if row_count_min <= (p.row_count or 0) <= INDEXED_ROW_COUNT_MAX]


def _select_small_parts(parts: Sequence[PartFile]) -> list[PartFile]:
    return [p for p in parts if 0 < (p.row_count or 0) < get_thresholds().indexed_row_count_min]


def _select_due_columns(
    times: LruCache[tuple[str, Column], float],
    blob_id: str,
    columns: Sequence[Column],
    interval_seconds: float,
) -> tuple[Column, ...]:
    cutoff = asyncio.get_running_loop().time() - interval_seconds
    return tuple(c for c in columns if (time := times.get((blob_id, c))) is None or time <= cutoff)


def _record_time(
    times: LruCache[tuple[str, Column], float], blob_id: str, columns: Sequence[Column]
) -> None:
    for column in columns:
        times.put((blob_id, column), asyncio.get_running_loop().time())
