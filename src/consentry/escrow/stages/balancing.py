"""Tracks the started tasks of a run's stages, to find idle nodes and overdue tasks.

See journal/slow-nodes-in-stages.md.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from statistics import median

from consentry.escrow.stages.messages import Location, Task

_PREFETCHING_TASK_COUNT_MIN = 2  # Started in addition to those that have a slot
# A task is overdue after this multiple of its expected duration, plus the margin.
_OVERDUE_FACTOR = 1.5
_OVERDUE_MARGIN_SECONDS = 0.3

Assignment = tuple[Location, Task]
_TaskKey = tuple[str, tuple[int, ...]]
_Sample = tuple[float, float]  # The seconds and input bytes of a finished task


@dataclass(eq=False)
class _StartedTask:
    task: Task
    byte_count: int  # Of its inputs
    started_at: float  # When it got a slot, as far as this run's tasks tell, or else infinite


class Balancer:
    def __init__(self, slot_count: int, get_time: Callable[[], float]) -> None:
        """`slot_count` is the number of tasks that each node is assumed to compute at once."""
        self._slot_count = slot_count
        self._get_time = get_time
        self._window_max = slot_count + max(slot_count // 2, _PREFETCHING_TASK_COUNT_MIN)
        # The most tasks that each node may have. It falls when one of them needs a backup.
        self._windows: defaultdict[Location, int] = defaultdict(lambda: self._window_max)
        self._started: dict[_TaskKey, dict[Location, _StartedTask]] = {}  # The original first
        self._queues: defaultdict[Location, list[_StartedTask]] = defaultdict(list)
        self._samples: defaultdict[str, list[_Sample]] = defaultdict(list)  # By stage

    @property
    def has_tasks(self) -> bool:
        return bool(self._started)

    def has_capacity(self, location: Location) -> bool:
        return len(self._queues[location]) < self._windows[location]

    def is_started(self, task: Task) -> bool:
        return (task.name, task.buckets) in self._started

    def find_idle_worker(self, locations: Iterable[Location]) -> Location | None:
        """Return the one of `locations` that has the most free slots, if any has one."""

        def count_free_slots(location: Location) -> int:
            return min(self._slot_count, self._windows[location]) - len(self._queues[location])

        return max(
            (i for i in locations if count_free_slots(i) > 0), key=count_free_slots, default=None
        )

    def add_task(self, location: Location, task: Task) -> None:
        self.remove_task(location, task)
        blocks = (block for outputs in task.inputs for item in outputs for block in item.blocks)
        started = _StartedTask(task, sum(block.byte_count for block in blocks), math.inf)
        self._started.setdefault((task.name, task.buckets), {})[location] = started
        self._queues[location].append(started)
        self._assign_slots(location)

    def remove_task(self, location: Location, task: Task) -> None:
        key = task.name, task.buckets
        if (started := self._started.get(key, {}).pop(location, None)) is not None:
            self._queues[location].remove(started)
            self._assign_slots(location)
            if not self._started[key]:
                del self._started[key]

    def finish_task(self, location: Location, task: Task) -> list[Assignment]:
        """Remove all copies of `task`, and return those at other locations than `location`."""
        copies = dict(self._started.get((task.name, task.buckets), {}))
        for other in copies:
            self.remove_task(other, task)
        if location in copies and copies[location].started_at < math.inf:
            self._record_duration(location, copies)
        return [(other, item.task) for other, item in copies.items() if other != location]

    def list_overdue_tasks(self, name: str) -> list[Assignment]:
        """Return the tasks of the stage `name` that need a backup, the latest first.

        They are overdue, or wait for a slot behind one that is. The fastest tasks finish first, so
        none is overdue while fewer have finished than run.
        """
        samples = self._samples[name]
        running = [copies for key, copies in self._started.items() if key[0] == name]
        if not 0 < len(running) <= len(samples):
            return []
        medians, time = _get_medians(samples), self._get_time() - _OVERDUE_MARGIN_SECONDS

        def is_overdue(item: _StartedTask) -> bool:
            return time > item.started_at + _OVERDUE_FACTOR * _estimate_seconds(medians, item)

        slow = {key for copies in running for key, item in copies.items() if is_overdue(item)}
        return [
            (location, item.task)
            for copies in reversed(running)
            if len(copies) == 1
            for location, item in copies.items()
            if is_overdue(item) or (location in slow and item.started_at == math.inf)
        ]

    def _assign_slots(self, location: Location) -> None:
        for item in self._queues[location][: self._slot_count]:
            item.started_at = min(item.started_at, self._get_time())

    def _record_duration(self, location: Location, copies: dict[Location, _StartedTask]) -> None:
        """A late task without a backup keeps its node's window, since no other node was idle."""
        now, finished = self._get_time(), copies[location]
        original_location, original = next(iter(copies.items()))
        samples, window = self._samples[finished.task.name], self._windows[original_location]
        if samples and original.started_at < math.inf:
            seconds = now - original.started_at
            expected_seconds = _estimate_seconds(_get_medians(samples), original)
            if seconds <= expected_seconds:
                window = min(window + 1, self._window_max)
            elif len(copies) > 1:
                window = min(window, max(int(self._slot_count * expected_seconds / seconds), 1))
        self._windows[original_location] = window
        samples.append((now - finished.started_at, finished.byte_count))


def _get_medians(samples: list[_Sample]) -> _Sample:
    return median(item[0] for item in samples), median(item[1] for item in samples)


def _estimate_seconds(medians: _Sample, started: _StartedTask) -> float:
    """A task with more input, as that of a hot key, would take longer on every node."""
    seconds, byte_count = medians
    return seconds * max(started.byte_count / max(byte_count, 1), 1)
