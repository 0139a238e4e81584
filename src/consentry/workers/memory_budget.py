"""Bounds the measured memory of all jobs and scans of a node. See journal/memory-budget.md.

Admission reserves estimates, and lets jobs exceed them so that none blocks the others. When too
many do, the newest large one is stopped and restarts later. The oldest continues, so all finish.
"""

import asyncio
import contextlib
from collections.abc import Collection
from dataclasses import dataclass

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

    @property
    def is_large(self) -> bool:
        return self.byte_count > _LARGE_BYTES


class MemoryBudget:
    def __init__(self, memory_bytes: int) -> None:
        # The quarter is for scans, and for what DuckDB does not account for.
        self._total_bytes_max = max(memory_bytes * 5 // 4, _BUDGET_BYTES_MIN)
        self._function_bytes_max = max(memory_bytes, _BUDGET_BYTES_MIN)
        self._usages: dict[Worker, MemoryUsage] = {}  # Oldest first
        self._idle_bytes: dict[Worker, int] = {}  # What its allocator and caches have kept

    def add_worker(self, worker: Worker, requester: str, job: object) -> MemoryUsage:
        byte_count, now = self._idle_bytes.pop(worker, 0), asyncio.get_running_loop().time()
        usage = MemoryUsage(worker, requester, job or worker, now, byte_count, byte_count)
        self._usages[worker] = usage
        return usage

    def record_usage(self, worker: Worker, private_bytes: int) -> None:
        self._usages[worker].byte_count = max(private_bytes - _UNCOUNTED_BYTES, 0)

    def remove_worker(self, worker: Worker) -> None:
        self._usages.pop(worker, None)
        self._remove_exited_workers()
        if worker.is_alive and (byte_count := worker.get_private_bytes() - _UNCOUNTED_BYTES) > 0:
            self._idle_bytes[worker] = byte_count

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
        for usages, bytes_max in self._list_groups(includes_functions=True):
            if _sum_bytes(usages) > bytes_max:
                oldest = next((item for item in self._usages.values() if item.is_large), None)
                large = [item for item in usages if item.is_large]
                if victims := [item for item in large if oldest and item.job is not oldest.job]:
                    return _choose_newest(victims, large)
        return None

    def _remove_exited_workers(self) -> None:
        for worker in [worker for worker in self._idle_bytes if not worker.is_alive]:
            del self._idle_bytes[worker]


def _choose_newest(candidates: list[MemoryUsage], large: list[MemoryUsage]) -> MemoryUsage:
    """A long job yields to a requester without another large one, so that it blocks nobody."""
    # A scan that has sent rows cannot restart by itself.
    candidates = [item for item in candidates if item.worker.role != "scanner"] or candidates
    newest, now = candidates[-1], asyncio.get_running_loop().time()
    if any(item.requester == newest.requester and item.job is not newest.job for item in large):
        return newest
    long = [item for item in candidates if now - item.started_at >= _LONG_SECONDS]
    return long[-1] if long else newest


def _sum_bytes(usages: Collection[MemoryUsage]) -> int:
    return sum(usage.byte_count for usage in usages)
