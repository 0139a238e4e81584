"""Kills a worker that has a call to answer and does not run. See journal/partial-failures.md.

The evidence is the kernel's: no CPU time and no runnable thread. A worker that only waits for a
core is therefore never taken for hung, however loaded the machine is.
"""

import asyncio
import logging
import math
from collections.abc import Callable, Collection
from dataclasses import dataclass

from consentry.workers.handle import Worker
from consentry.workers.linux import get_process_cpu_seconds, list_thread_states

_CHECK_INTERVAL_SECONDS = 0.2
_PING_DELAY_SECONDS = 0.5
# In one system call, such as a read from a hung volume. Other roles sync large files.
_BLOCKED_SECONDS_MAX = {
    "planner": 1.5,
    "scanner": 1.5,
    "sender": 1.5,
    "receiver": 5.0,
}
_DEFAULT_BLOCKED_SECONDS_MAX = 30.0
_STOPPED_STATES = frozenset("Tt")

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Observation:
    cpu_seconds: float = -math.inf
    idle_seconds: float = 0.0  # Counted in checks, so a pause of the whole node adds nothing


def is_stopped(process_id: int) -> bool:
    return not _STOPPED_STATES.isdisjoint(list_thread_states(process_id))


class Watchdog:
    """Its timer runs only while a worker has a call to answer."""

    def __init__(self, workers: Collection[Worker], on_hang: Callable[[], None]) -> None:
        self._workers = workers
        self._on_hang = on_hang
        self._observations: dict[Worker, _Observation] = {}
        self._timer: asyncio.TimerHandle | None = None

    def start_timer(self) -> None:
        if self._timer is None:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(_CHECK_INTERVAL_SECONDS, self._check_workers)

    def _check_workers(self) -> None:
        self._timer = None
        # Contract code may sleep. It has a time limit instead.
        self._observations = {
            worker: self._observations.get(worker) or _Observation()
            for worker in self._workers
            if worker.is_busy and worker.is_trusted
        }
        if self._observations:
            self.start_timer()
        hung = [worker for worker, item in self._observations.items() if _is_hung(worker, item)]
        if hung:
            # The cause rarely hits one process, and the next call would take an idle one.
            others = [item for item in self._workers if item.is_trusted and item not in hung]
            for worker in hung + [item for item in others if is_stopped(item.process_id)]:
                _logger.warning("replacing a hung worker: role=%s", worker.role)
                worker.kill(is_hung=True)
            self._on_hang()


def _is_hung(worker: Worker, observation: _Observation) -> bool:
    cpu_seconds = get_process_cpu_seconds(worker.process_id)
    if cpu_seconds != observation.cpu_seconds or "R" in list_thread_states(worker.process_id):
        observation.cpu_seconds, observation.idle_seconds = cpu_seconds, 0.0
        return False
    observation.idle_seconds += _CHECK_INTERVAL_SECONDS
    if is_stopped(worker.process_id):
        return True
    if worker.is_concurrent and observation.idle_seconds >= _PING_DELAY_SECONDS:
        # It may be waiting for a peer. If so, its answer takes CPU time.
        worker.call("engine.worker_main:answer_ping", (), None).cancel()
    role = worker.role if worker.has_started else "fork server"
    return observation.idle_seconds >= _BLOCKED_SECONDS_MAX.get(role, _DEFAULT_BLOCKED_SECONDS_MAX)
