"""Tells a node that its event loop or its machine is busy."""

import asyncio
import logging
import math
import os
from collections import deque
from collections.abc import Callable
from pathlib import Path
from time import monotonic, process_time

_CPU_WINDOW_SECONDS = 0.25
_BUSY_CPU_SHARE = 0.7
_TICK_SECONDS = 0.025
_LATE_SECONDS = 0.05
_TICK_COUNT = 5
_LATE_TICK_COUNT_MIN = 4  # Of the last `_TICK_COUNT`, so that one pause does not count
_ACTIVE_SECONDS = 1.0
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


class CpuMeter:
    """Tells whether the event loop itself, and not the machine around it, is the bottleneck."""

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


class StarvationMeter:
    """Measures how late timers are, less the process's own CPU time. It stops while unused.

    See journal/partial-failures.md.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._are_late: deque[bool] = deque([False], maxlen=_TICK_COUNT)
        self._is_starved = False
        self._use_time = 0.0
        self._is_running = False

    def is_starved(self) -> bool:
        """Return the latest verdict, and keep measuring for a while."""
        self._use_time = monotonic()
        if not self._is_running:
            self._start_tick()
        return self._is_starved

    def _start_tick(self) -> None:
        self._is_running = True
        self._loop.call_later(_TICK_SECONDS, self._handle_tick, monotonic() - process_time())

    def _handle_tick(self, idle_time_at_start: float) -> None:
        now = monotonic()
        self._are_late.append(
            now - process_time() - idle_time_at_start > _TICK_SECONDS + _LATE_SECONDS
        )
        late_count = sum(self._are_late)
        if late_count >= _LATE_TICK_COUNT_MIN and not self._is_starved:
            _logger.warning("the node gets too little CPU time, and asks callers to prefer others")
        # It takes a whole window of punctual ticks to end, so that callers do not alternate.
        self._is_starved = late_count >= (1 if self._is_starved else _LATE_TICK_COUNT_MIN)
        self._is_running = False
        if now - self._use_time < _ACTIVE_SECONDS or late_count:
            self._start_tick()
