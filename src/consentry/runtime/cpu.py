"""Tells a node that its event loop or its machine is busy."""

import asyncio
import io
import logging
import math
import operator
import os
from collections import deque
from collections.abc import Callable
from pathlib import Path
from time import monotonic, process_time

from consentry.runtime.liveness import Health

_STATISTICS_PATH = "/proc/thread-self/schedstat"
_CPU_WINDOW_SECONDS = 0.25
_BUSY_CPU_SHARE = 0.7
_TICK_SECONDS = 0.025
_LATE_SECONDS = 0.05
_PUNCTUAL_INTERVAL_SECONDS = 0.3  # After a punctual tick, since each wakes the process
_TICK_COUNT = 5
_LATE_TICK_COUNT_MIN = 4  # Of the last `_TICK_COUNT`, so that one pause does not count
_SATURATED_THREADS_PER_CORE = 1.5
_SATURATED_LOAD_PER_CORE = 0.5  # A burst of half a minute, in the average of one

_logger = logging.getLogger(__name__)


def is_host_saturated() -> bool:
    """Return whether threads wait for a core now, or did so for much of the last minute."""
    fields, core_count = Path("/proc/loadavg").read_text().split(), os.cpu_count() or 1
    runnable_count = int(fields[3].partition("/")[0])
    return (
        runnable_count > _SATURATED_THREADS_PER_CORE * core_count
        or float(fields[0]) > _SATURATED_LOAD_PER_CORE * core_count
    )


def read_runnable_seconds() -> float:
    """Return how long this thread has run or waited for a core."""
    run_nanoseconds, queued_nanoseconds, _ = Path(_STATISTICS_PATH).read_text().split()
    return (int(run_nanoseconds) + int(queued_nanoseconds)) / 1e9


class CpuMeter:
    """Tells whether `get_cpu_time` grows by more than `busy_share` of the elapsed time."""

    def __init__(
        self, get_cpu_time: Callable[[], float], busy_share: float = _BUSY_CPU_SHARE
    ) -> None:
        self._get_cpu_time = get_cpu_time
        self._busy_share = busy_share
        self._time = -math.inf
        self._cpu_time = 0.0
        self._is_busy = False

    def is_busy(self, now: float) -> bool:
        if now - self._time >= _CPU_WINDOW_SECONDS:
            cpu_time = self._get_cpu_time()
            self._is_busy = (cpu_time - self._cpu_time) / (now - self._time) > self._busy_share
            self._time, self._cpu_time = now, cpu_time
        return self._is_busy


class _LateTicks:
    """Is set by mostly late ticks, and cleared by none, so that callers do not alternate."""

    def __init__(self) -> None:
        self.is_set = False
        self.are_late: deque[bool] = deque(maxlen=_TICK_COUNT)

    def add_tick(self, seconds: float) -> None:
        self.are_late.append(seconds > _TICK_SECONDS + _LATE_SECONDS)
        self.is_set = sum(self.are_late) >= (1 if self.is_set else _LATE_TICK_COUNT_MIN)


class SchedulingMeter:
    """Tells from the kernel's counters why timers are late. See journal/load-is-not-a-fault.md."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._delayed = _LateTicks()
        self._suspended = _LateTicks()
        self._statistics = io.FileIO(_STATISTICS_PATH)
        self._timer: asyncio.TimerHandle | None = None
        self._next_tick_time = 0.0

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._statistics.close()

    def get_health(self) -> Health:
        """Return the latest verdict. A call may start a tick, and ticks repeat while they are late.

        A process that waits for a core is busy. One that is repeatedly not even runnable is
        impaired, as on a throttled or swapping machine.
        """
        is_due = self._timer is None and monotonic() >= self._next_tick_time
        if is_due and not self._statistics.closed:
            self._start_tick()
        if self._suspended.is_set:
            return Health.IMPAIRED
        return Health.BUSY if self._delayed.is_set else Health.HEALTHY

    def _read_clocks(self) -> tuple[float, float]:
        """Return the seconds in which this process did not run, and its run queue delay."""
        queued_nanoseconds = int(os.pread(self._statistics.fileno(), 128, 0).split()[1])
        return monotonic() - process_time(), queued_nanoseconds / 1e9

    def _start_tick(self) -> None:
        self._timer = self._loop.call_later(_TICK_SECONDS, self._handle_tick, self._read_clocks())

    def _handle_tick(self, initial_clocks: tuple[float, float]) -> None:
        was_suspended, self._timer = self._suspended.is_set, None
        idle_seconds, queued_seconds = map(operator.sub, self._read_clocks(), initial_clocks)
        self._delayed.add_tick(idle_seconds)
        self._suspended.add_tick(idle_seconds - queued_seconds)
        if self._suspended.is_set and not was_suspended:
            _logger.warning("the node is repeatedly suspended, and asks callers to use others")
        if any(self._delayed.are_late):
            self._start_tick()
        else:
            self._next_tick_time = monotonic() + _PUNCTUAL_INTERVAL_SECONDS
