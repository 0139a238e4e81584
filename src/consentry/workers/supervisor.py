"""Enforces the limits of jobs and scans from the node process. See journal/job-limits.md.

A worker cannot be relied on to do this: DuckDB accounts for only a part of its memory, and checks
for an interrupt only between vectors.
"""

import asyncio
import io
import logging
import math
import os
import shutil
from collections import Counter
from collections.abc import AsyncIterator, Callable, Collection
from contextlib import asynccontextmanager
from dataclasses import dataclass

from consentry.model.errors import ConsentryError, DiskWriteError
from consentry.runtime.interruption import allow_interruption
from consentry.runtime.preemption import PreemptedError
from consentry.wire.storage import DISK_RESERVE_BYTES
from consentry.workers.config import EngineConfig
from consentry.workers.handle import Worker
from consentry.workers.memory_budget import MemoryBudget
from consentry.workers.messages import LimitError, MemoryLimitError

_CHECK_INTERVAL_SECONDS = 0.05
# A trusted worker that has used less CPU time since its last check is measured less often.
_CHECK_CPU_SECONDS = _CHECK_INTERVAL_SECONDS / 2
_STARVED_CHECK_INTERVAL_SECONDS = 1.0
_SHORT_ACTIVITY_SECONDS = 0.5  # Too short to fill the memory and then spill much
# A large job is stopped this far above the reserve, so that it never leaves small ones no space.
_LARGE_JOB_MARGIN_BYTES = 512 << 20
_LARGE_JOB_DISK_BYTES = 64 << 20
_SMALL_JOB_DISK_BYTES = 1 << 20  # Less than this is no threat to the reserve
_GROWTH_WINDOW_SECONDS = 5.0  # An activity that has written nothing for this long fills no disk
_DELETION_SECONDS = 2.0  # For a stopped activity's files, before the margin stops another
# Of one requester within the job timeout, so that an endless job is refused on a busy node too
_DISK_RESTART_COUNT_MAX = 4
_RESTART_CHECK_INTERVAL_SECONDS = 0.25
_IDLE_WRITER_SECONDS = 60.0  # A stopped job does not wait for an activity that is idle this long
# CPU time, since on a busy host even the smallest job can take seconds.
_DEMOTION_CPU_SECONDS = 30.0
_CONTENDED_DEMOTION_CPU_SECONDS = 3.0
# A function's threads count against the process limit that it shares with the node.
_FUNCTION_THREAD_COUNT_MAX = 512

_logger = logging.getLogger(__name__)


class _MemoryShortageError(Exception):
    """The activity is within its own limit, but all activities together exceed the node's."""


@dataclass(frozen=True, kw_only=True, eq=False)
class Activity:
    """A job, a scan or an attempt's staging, and the resources that count against its limits."""

    requester: str = ""
    worker: Worker | None = None  # Runs nothing else. Its spill directory counts as disk use
    job: object = None  # Identical for the activities that cannot finish without each other
    memory_bytes_max: int = 0
    memory_files: Collection[io.FileIO] = ()  # They count against the node's budget only
    files: Collection[io.FileIO] = ()
    result_file: io.FileIO | None = None
    get_staged_bytes: Callable[[], int] = int
    has_sent_rows: Callable[[], bool] = bool


@dataclass(slots=True)
class _Entry:
    started_at: float
    interrupt: Callable[[Exception], None]
    disk_bytes: int  # To within `_SMALL_JOB_DISK_BYTES`
    grown_at: float = -math.inf  # The time at which `disk_bytes` last increased
    initial_cpu_seconds: float | None = None  # Of the worker, at the first check
    cpu_seconds: float = 0.0
    checked_at: float = -math.inf
    checked_cpu_seconds: float = 0.0
    has_displaced_job: bool = False  # A smaller job was restarted for this stream's disk space


class _DiskContentionError(PreemptedError):
    """The job keeps its inputs, deletes its other files, and restarts after the other writers."""

    def __init__(self, has_writers: Callable[[], bool]) -> None:
        super().__init__("other jobs and streams fill the node's disk")
        self._has_writers = has_writers

    async def wait_for_restart(self) -> None:
        while self._has_writers():
            await asyncio.sleep(_RESTART_CHECK_INTERVAL_SECONDS)


def format_size(byte_count: int) -> str:
    return f"{byte_count / (1 << 20):,.0f} MiB"


class Supervisor:
    """Costs nothing while there is no activity, and one timer for a short one."""

    def __init__(self, config: EngineConfig) -> None:
        self._config = config
        self._entries: dict[Activity, _Entry] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._margin_suspended_until = -math.inf
        self._disk_restarts: list[tuple[str, float]] = []  # The requester and the time of each
        self._memory = MemoryBudget(config.memory_bytes)

    @asynccontextmanager
    async def supervise(self, activity: Activity) -> AsyncIterator[None]:
        """Past a limit, kill the worker, cancel the body and raise `LimitError`.

        Raises `DiskWriteError` instead if the activity fills the disk up to the ledger's reserve.
        If it must yield its memory, raises `PreemptedError` once it may restart. A job that must
        yield its disk space raises that at once, for `retry_if_preempted`.
        """
        if (worker := activity.worker) is None:
            async with self._enforce_limits(activity):
                yield
            return
        self._demote_competitors(activity.requester)
        usage = self._memory.add_worker(
            worker, activity.requester, activity.job, activity.has_sent_rows
        )
        is_restarting = False
        try:
            async with self._enforce_limits(activity):
                yield
        except _MemoryShortageError:
            await self._memory.wait_for_memory(usage)
            is_restarting = True
            raise PreemptedError("other jobs and scans occupy the node's memory") from None
        finally:
            self._memory.remove_worker(worker)
            if not is_restarting:
                self._memory.record_completion(usage)

    @asynccontextmanager
    async def _enforce_limits(self, activity: Activity) -> AsyncIterator[None]:
        loop = asyncio.get_running_loop()
        async with allow_interruption() as interrupt:
            self._entries[activity] = _Entry(loop.time(), interrupt, activity.get_staged_bytes())
            if self._timer is None:
                self._timer = loop.call_later(_CHECK_INTERVAL_SECONDS, self._check_activities)
            try:
                yield
            finally:
                self._entries.pop(activity, None)
        # The activity may have ended between two checks.
        if error := self._check_sizes(activity, _count_file_bytes(activity)):
            raise error

    def _demote_competitors(self, requester: str) -> None:
        for activity, entry in self._entries.items():
            if (
                activity.requester != requester
                and entry.cpu_seconds > _CONTENDED_DEMOTION_CPU_SECONDS
            ):
                _demote_worker(activity)

    def _check_activities(self) -> None:
        self._timer = None
        if not self._entries:
            return
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(_CHECK_INTERVAL_SECONDS, self._check_activities)
        for activity, entry in list(self._entries.items()):
            if not _claim_check(entry, activity.worker, loop.time()):
                continue
            worker, disk_bytes, private_bytes = activity.worker, _count_file_bytes(activity), 0
            if worker is not None:
                if loop.time() - entry.started_at > _SHORT_ACTIVITY_SECONDS:
                    disk_bytes += worker.get_spill_bytes()
                _record_cpu_time(entry, worker)
                private_bytes = worker.get_private_bytes()
                file_bytes = sum(map(_get_file_bytes, activity.memory_files))
                self._memory.record_usage(worker, private_bytes + file_bytes)
            _record_disk_bytes(entry, disk_bytes, loop.time())
            error: ConsentryError | None = self._check_sizes(activity, disk_bytes)
            if private_bytes > activity.memory_bytes_max:
                error = MemoryLimitError("the memory limit")
            elif worker is not None and _has_too_many_threads(worker):
                error = LimitError(f"the limit of {_FUNCTION_THREAD_COUNT_MAX} threads")
            if error := error or self._check_duration(loop.time() - entry.started_at):
                self._stop_activity(activity, error)
        self._reclaim_disk_space(loop.time())
        victims = self._memory.reclaim_memory()
        for activity in [item for item in self._entries if item.worker in victims]:
            _logger.warning("restarting a worker for memory: requester=%r", activity.requester)
            self._stop_activity(activity, _MemoryShortageError())

    def _stop_activity(self, activity: Activity, error: Exception) -> None:
        if activity.worker is not None:
            activity.worker.kill()
            self._memory.remove_worker(activity.worker)
        self._entries.pop(activity).interrupt(error)

    def _reclaim_disk_space(self, now: float) -> None:
        """Of the growing activities, stop the largest at the margin, and all at the reserve."""
        sizes = {
            activity: entry.disk_bytes
            for activity, entry in self._entries.items()
            if now - entry.grown_at < _GROWTH_WINDOW_SECONDS
        }
        if not sizes:
            return
        spare_bytes = shutil.disk_usage(self._config.directory).free - DISK_RESERVE_BYTES
        if spare_bytes < 0:
            victims = list(sizes)
        elif spare_bytes >= _LARGE_JOB_MARGIN_BYTES or now < self._margin_suspended_until:
            return
        elif large := _sort_large_activities(sizes):
            self._margin_suspended_until = now + _DELETION_SECONDS
            victims = [] if self._yield_disk_space(large, now) else large[:1]
        else:
            return
        for activity in victims:
            error = DiskWriteError("the node's disk has no free space for the job")
            self._stop_activity(activity, error)

    def _yield_disk_space(self, large: list[Activity], now: float) -> bool:
        """Restart the first job of `large` after the others, since any of them may be endless.

        Return False if there is no such job or no other, or if its requester has no restart left.
        A stream cannot restart, and displaces one job only, since it may be the endless one.
        """
        victim = next((activity for activity in large if activity.job is not None), None)
        largest = self._entries[large[0]]
        if victim is None or largest.has_displaced_job:
            return False
        start_time = now - self._config.job_timeout_seconds
        self._disk_restarts = [item for item in self._disk_restarts if item[1] > start_time]
        restart_count = sum(name == victim.requester for name, _ in self._disk_restarts)
        writers = [activity for activity in large if activity.job is not victim.job]
        if not writers or restart_count >= _DISK_RESTART_COUNT_MAX:
            return False

        def has_writers() -> bool:
            idle_time = asyncio.get_running_loop().time() - _IDLE_WRITER_SECONDS
            entries = filter(None, map(self._entries.get, writers))
            return any(entry.grown_at > idle_time for entry in entries)

        _logger.warning("restarting a worker for disk space: requester=%r", victim.requester)
        largest.has_displaced_job = victim is not large[0]
        self._disk_restarts.append((victim.requester, now))
        self._stop_activity(victim, _DiskContentionError(has_writers))
        return True

    def _check_sizes(self, activity: Activity, disk_bytes: int) -> LimitError | None:
        config, result_file = self._config, activity.result_file
        if result_file is not None and _get_file_bytes(result_file) > config.result_bytes:
            size = format_size(config.result_bytes)
            return LimitError(f"the result size limit of {size} (limits.result_bytes)")
        if disk_bytes > config.job_disk_bytes:
            size = format_size(config.job_disk_bytes)
            return LimitError(f"the disk limit of {size} (limits.job_disk_bytes)")
        return None

    def _check_duration(self, elapsed_seconds: float) -> LimitError | None:
        if elapsed_seconds > (seconds := self._config.job_timeout_seconds):
            return LimitError(f"the time limit of {seconds:g} s (limits.job_timeout_seconds)")
        return None


def _sort_large_activities(sizes: dict[Activity, int]) -> list[Activity]:
    """Return the large activities of the largest requester first, and of those the largest."""
    totals: Counter[str] = Counter()  # A stage has many tasks. A stream has no requester
    for activity, disk_bytes in sizes.items():
        totals[activity.requester] += disk_bytes if activity.requester else 0
    return sorted(
        (activity for activity in sizes if sizes[activity] > _LARGE_JOB_DISK_BYTES),
        key=lambda item: (totals[item.requester] or sizes[item], sizes[item]),
        reverse=True,
    )


def _claim_check(entry: _Entry, worker: Worker | None, now: float) -> bool:
    """A worker that waits for a core allocates and writes nothing."""
    if worker is None or not worker.is_trusted:
        return True
    cpu_seconds = worker.get_cpu_seconds()
    has_run = cpu_seconds - entry.checked_cpu_seconds >= _CHECK_CPU_SECONDS
    if is_due := has_run or now - entry.checked_at >= _STARVED_CHECK_INTERVAL_SECONDS:
        entry.checked_at, entry.checked_cpu_seconds = now, cpu_seconds
    return is_due


def _record_cpu_time(entry: _Entry, worker: Worker) -> None:
    cpu_seconds = worker.get_cpu_seconds()
    if entry.initial_cpu_seconds is None:
        entry.initial_cpu_seconds = cpu_seconds
    entry.cpu_seconds = cpu_seconds - entry.initial_cpu_seconds
    if entry.cpu_seconds > _DEMOTION_CPU_SECONDS:
        worker.demote()


def _has_too_many_threads(worker: Worker) -> bool:
    return not worker.is_trusted and worker.count_threads() > _FUNCTION_THREAD_COUNT_MAX


def _demote_worker(activity: Activity) -> None:
    if activity.worker is not None:
        activity.worker.demote()


def _record_disk_bytes(entry: _Entry, disk_bytes: int, now: float) -> None:
    if disk_bytes > entry.disk_bytes + _SMALL_JOB_DISK_BYTES:
        entry.disk_bytes, entry.grown_at = disk_bytes, now
    entry.disk_bytes = min(entry.disk_bytes, disk_bytes)


def _get_file_bytes(file: io.FileIO) -> int:
    return os.fstat(file.fileno()).st_size


def _count_file_bytes(activity: Activity) -> int:
    return activity.get_staged_bytes() + sum(map(_get_file_bytes, activity.files))
