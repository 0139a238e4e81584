"""Bounds the measured memory of all jobs and scans of a node. See journal/memory-budget.md.

Admission reserves estimates, and lets jobs exceed them so that none blocks the others. When too
many do, the newest large one is stopped and restarts later. A long one yields to another
requester, and may then run twice as long, so all finish.
"""

import asyncio
import contextlib
from collections.abc import Callable, Collection
from dataclasses import dataclass
from operator import attrgetter

from consentry.workers.handle import Worker

_BUDGET_BYTES_MIN = 1 << 30  # What one scan may use on any node
_UNCOUNTED_BYTES = 128 << 20  # Of each worker. Most of it is shared with the fork server
_LARGE_BYTES = 128 << 20  # Only a larger activity is stopped, or counts as the oldest
_LONG_SECONDS = 30.0
_POLL_INTERVAL_SECONDS = 0.1


@dataclass(slots=True, eq=False)
class MemoryUsage:
    """The memory of one activity's worker."""

    worker: Worker
    requester: str
    job: object  # Identical for the workers of one job, which finish or restart together
    started_at: float
    initial_bytes: int
    byte_count: int
    has_sent_rows: Callable[[], bool]  # Then a restart would release them again
    queued_at: float  # Orders the activities by age. A preempted one keeps its rank as it restarts
    protected_seconds: float  # It yields to no newer activity before it has run this long

    @property
    def is_large(self) -> bool:
        return self.byte_count > _LARGE_BYTES

    @property
    def elapsed_seconds(self) -> float:
        return asyncio.get_running_loop().time() - self.started_at

    @property
    def restart_key(self) -> tuple[str, str]:
        return self.requester, self.worker.role


@dataclass(frozen=True, slots=True)
class _Preemption:
    """Of an older activity, in favor of a newer one."""

    stopped_at: float
    lost_seconds: float

    @property
    def expires_at(self) -> float:
        """By then the activity has restarted, unless it was cancelled."""
        return self.stopped_at + 2 * self.lost_seconds + 4 * _LONG_SECONDS


class MemoryBudget:
    def __init__(self, memory_bytes: int) -> None:
        # The quarter is for scans, and for what DuckDB does not account for.
        self._total_bytes_max = max(memory_bytes * 5 // 4, _BUDGET_BYTES_MIN)
        self._function_bytes_max = max(memory_bytes, _BUDGET_BYTES_MIN)
        self._usages: dict[Worker, MemoryUsage] = {}
        self._idle_bytes: dict[Worker, int] = {}  # What its allocator and caches have kept
        self._preemptions: dict[tuple[str, str], _Preemption] = {}  # The last by `restart_key`

    def add_worker(
        self, worker: Worker, requester: str, job: object, has_sent_rows: Callable[[], bool]
    ) -> MemoryUsage:
        byte_count, now = self._idle_bytes.pop(worker, 0), asyncio.get_running_loop().time()
        self._preemptions = {
            key: item for key, item in self._preemptions.items() if now < item.expires_at
        }
        preemption = self._preemptions.get((requester, worker.role), _Preemption(now, 0))
        usage = MemoryUsage(
            worker,
            requester,
            job or worker,
            now,
            byte_count,
            byte_count,
            has_sent_rows,
            queued_at=preemption.stopped_at,
            protected_seconds=2 * preemption.lost_seconds,
        )
        self._usages[worker] = usage
        return usage

    def record_usage(self, worker: Worker, private_bytes: int) -> None:
        self._usages[worker].byte_count = max(private_bytes - _UNCOUNTED_BYTES, 0)

    def remove_worker(self, worker: Worker) -> None:
        self._usages.pop(worker, None)
        self._remove_exited_workers()
        if worker.is_alive and (byte_count := worker.get_private_bytes() - _UNCOUNTED_BYTES) > 0:
            self._idle_bytes[worker] = byte_count

    def record_completion(self, usage: MemoryUsage) -> None:
        """Call this if the activity has ended, and will not restart."""
        preemption = self._preemptions.get(usage.restart_key)
        # A shorter one is another job of the same requester.
        if preemption and usage.elapsed_seconds >= preemption.lost_seconds:
            del self._preemptions[usage.restart_key]

    def reclaim_memory(self) -> list[Worker]:
        """Kill idle workers, and return the busy ones to stop, until the rest fit the budget."""
        self._remove_exited_workers()
        available_bytes = self._total_bytes_max - _sum_bytes(self._usages.values())
        while self._idle_bytes and sum(self._idle_bytes.values()) > available_bytes:
            largest = max(self._idle_bytes, key=self._idle_bytes.__getitem__)
            del self._idle_bytes[largest]
            largest.kill()
        victims = []
        while victim := self._choose_victim():
            victims.append(self._usages.pop(victim.worker).worker)
        return victims

    async def wait_for_memory(self, usage: MemoryUsage) -> None:
        """Return once the stopped activity could grow twice as far, or could stop a long one."""
        required_bytes = 2 * max(usage.byte_count - usage.initial_bytes, 0)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_LONG_SECONDS):
                while any(item.is_large for item in self._usages.values()) and any(
                    _sum_bytes(usages) + required_bytes > bytes_max
                    for usages, bytes_max in self._list_groups(not usage.worker.is_trusted)
                ):
                    await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    def _list_groups(self, includes_functions: bool) -> list[tuple[list[MemoryUsage], int]]:
        """Return the sets of workers that have a common limit, each with that limit."""
        groups = [(list(self._usages.values()), self._total_bytes_max)]
        if includes_functions:
            functions = [item for item in self._usages.values() if not item.worker.is_trusted]
            groups.append((functions, self._function_bytes_max))
        return groups

    def _choose_victim(self) -> MemoryUsage | None:
        get_age_key = attrgetter("queued_at")
        all_large = (item for item in self._usages.values() if item.is_large)
        oldest = min(all_large, key=get_age_key, default=None)
        for usages, bytes_max in self._list_groups(includes_functions=True):
            if oldest is None or _sum_bytes(usages) <= bytes_max:
                continue
            large = sorted((item for item in usages if item.is_large), key=get_age_key)
            if candidates := [item for item in large if item.job is not oldest.job]:
                newest = min(reversed(candidates), key=_get_restart_cost)
                if (victim := self._find_yielding_job(newest, large)) is None:
                    return newest
                now = asyncio.get_running_loop().time()
                self._preemptions[victim.restart_key] = _Preemption(now, victim.elapsed_seconds)
                return victim
        return None

    def _find_yielding_job(
        self, newest: MemoryUsage, large: list[MemoryUsage]
    ) -> MemoryUsage | None:
        """Return an older activity to stop instead of `newest`, which it would otherwise block."""
        others = [item for item in large if item.job is not newest.job]
        if newest.has_sent_rows():
            seconds_min = 0.0
        elif any(item.requester == newest.requester for item in others):
            return None
        else:
            seconds_min = _LONG_SECONDS
        candidates = (
            item
            for item in reversed(others)
            if not item.has_sent_rows()
            and item.elapsed_seconds >= max(seconds_min, item.protected_seconds)
        )
        return min(candidates, key=_get_restart_cost, default=None)

    def _remove_exited_workers(self) -> None:
        for worker in [worker for worker in self._idle_bytes if not worker.is_alive]:
            del self._idle_bytes[worker]


def _get_restart_cost(usage: MemoryUsage) -> tuple[bool, bool]:
    """Other nodes' jobs wait for a scan."""
    return usage.has_sent_rows(), usage.worker.role == "scanner"


def _sum_bytes(usages: Collection[MemoryUsage]) -> int:
    return sum(usage.byte_count for usage in usages)
