"""Keeps the encoded output of scan tasks at the owner. See journal/scan-cache.md.

The cache authorizes nothing: a stream reads it only after its own release is logged.
"""

import asyncio
import contextlib
import io
import os
import shutil
from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from consentry.model.encoding import compute_digest
from consentry.model.errors import CorruptFileError
from consentry.model.thresholds import get_thresholds
from consentry.owner.scan.tasks import ScanTask
from consentry.workers.checksums import verify_segments
from consentry.workers.config import EngineConfig
from consentry.workers.linux import duplicate_file
from consentry.workers.messages import SegmentFile

_ENTRY_BYTES_MIN = 1 << 20  # Each entry holds a descriptor
_IDLE_TIMEOUT_SECONDS = 900.0
_SWEEP_INTERVAL_SECONDS = 2.0
# Most filters have a value that no later run repeats. Other outputs outlive theirs by this long.
_REUSABLE_EXTENSION_SECONDS = 600.0


@dataclass(slots=True)
class _Entry:
    data: SegmentFile
    part_paths: list[str]
    used_at: float
    is_reusable: bool  # It has no filter, or has had a hit

    @property
    def byte_count(self) -> int:
        return max(self.data.byte_count, _ENTRY_BYTES_MIN)

    @property
    def eviction_time(self) -> float:
        """The entry with the earliest is evicted first."""
        return self.used_at + self.is_reusable * _REUSABLE_EXTENSION_SECONDS


def compute_task_key(task: ScanTask, is_compressed: bool) -> str | None:
    """Return None if no other run can have the task's output. A new field becomes part of it."""
    scan = task.scan
    has_hash_parameter = scan.bucket_hash is not None and bool(scan.bucket_hash.parameters)
    if not task.is_cacheable or scan.spec.has_run_inputs or has_hash_parameter:
        return None
    scan = replace(
        scan,
        parameters=(),
        requester="",
        created_at=0.0,
        part_range_count=1,
        expected_bytes=None,
        unannounced_bytes_max=None,
    )
    return compute_digest((scan, is_compressed))


class ScanCache:
    def __init__(self, config: EngineConfig) -> None:
        self._directory = config.directory
        self._bytes_max = config.scan_cache_bytes
        self._entries: dict[str, _Entry] = {}
        self._byte_count = 0
        self._running: dict[tuple[str, bool], asyncio.Event] = {}
        self._timer: asyncio.TimerHandle | None = None
        self.hit_count = 0

    async def open_output(self, key: str | None) -> SegmentFile | None:
        """Return a verified output, whose file the caller closes."""
        if key is None or (entry := self._entries.get(key)) is None:
            return None
        entry.used_at, entry.is_reusable = asyncio.get_running_loop().time(), True
        if not await _is_intact(entry.data):
            self._delete_entry(key)
        if self._entries.get(key) is not entry:
            return None
        self.hit_count += 1
        return replace(entry.data, file=duplicate_file(entry.data.file))

    def add_output(self, key: str, task: ScanTask, data: SegmentFile) -> None:
        loop, paths = asyncio.get_running_loop(), [part.path for part in task.scan.parts]
        data = replace(data, file=duplicate_file(data.file))
        self._delete_entry(key)
        self._entries[key] = entry = _Entry(
            data, paths, loop.time(), not task.scan.spec.stated_terms
        )
        self._byte_count += entry.byte_count
        self._evict_entries(self._bytes_max)
        self._timer = self._timer or loop.call_later(_SWEEP_INTERVAL_SECONDS, self._sweep_entries)

    def is_available(self, key: str | None, is_bulk: bool) -> bool:
        """Return whether the output exists, or a scanner of the same pool is computing it."""
        return key is not None and (key in self._entries or (key, is_bulk) in self._running)

    async def wait_for_scan(self, key: str | None, is_bulk: bool) -> None:
        if key is not None and (ended := self._running.get((key, is_bulk))) is not None:
            await ended.wait()

    @contextlib.contextmanager
    def register_scan(self, key: str, is_bulk: bool) -> Iterator[None]:
        """The body must not wait for a receiver, because other streams wait for it."""
        self._running[key, is_bulk] = asyncio.Event()
        try:
            yield
        finally:
            self._running.pop((key, is_bulk)).set()

    def clear(self) -> None:
        self._evict_entries(0)

    def _evict_entries(self, bytes_max: int) -> None:
        if self._byte_count > bytes_max:
            for key in sorted(self._entries, key=lambda key: self._entries[key].eviction_time):
                self._delete_entry(key)
                if self._byte_count <= bytes_max:
                    return

    def _delete_entry(self, key: str) -> None:
        if (entry := self._entries.pop(key, None)) is not None:
            self._byte_count -= entry.byte_count
            # Closing frees the file's pages, which takes time.
            asyncio.get_running_loop().run_in_executor(None, entry.data.file.close)

    def _sweep_entries(self) -> None:
        """Delete what is unused or derives from a deleted part, and what the disk cannot hold."""
        loop, items = asyncio.get_running_loop(), list(self._entries.items())
        self._timer = (
            loop.call_later(_SWEEP_INTERVAL_SECONDS, self._sweep_entries) if items else None
        )
        free_bytes_min = get_thresholds().scan_cache_free_bytes_min
        if items:
            spare_bytes = shutil.disk_usage(self._directory).free - free_bytes_min
            self._evict_entries(self._byte_count + spare_bytes)
        paths = {path for _, entry in items for path in entry.part_paths}
        deleted_paths = {path for path in paths if not os.path.exists(path)}
        for key, entry in items:
            is_idle = loop.time() - entry.used_at > _IDLE_TIMEOUT_SECONDS
            if is_idle or not deleted_paths.isdisjoint(entry.part_paths):
                self._delete_entry(key)


async def _is_intact(data: SegmentFile) -> bool:
    """The file of `data` may be closed meanwhile."""

    def verify_file(duplicate: io.FileIO) -> None:
        with duplicate:
            verify_segments(replace(data, file=duplicate))

    try:
        await asyncio.to_thread(verify_file, duplicate_file(data.file))
    except (OSError, CorruptFileError):
        return False
    return True
