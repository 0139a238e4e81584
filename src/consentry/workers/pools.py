"""Bounded sets of warm workers that shrink to nothing while the node is idle."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from dataclasses import dataclass

from consentry.model.errors import ConsentryError
from consentry.runtime.preemption import PreemptibleSlots
from consentry.runtime.priority import Priority, PrioritySemaphore
from consentry.workers.handle import Worker

_IDLE_RESIDENT_BYTES_MAX = 512 << 20
_LARGE_IDLE_TIMEOUT_SECONDS = 20.0
_CALL_CPU_SECONDS_MIN = 0.0125
_CHECK_INTERVAL_SECONDS = 0.05

WorkerFactory = Callable[[], Awaitable[Worker]]


class ExclusivePool:
    """Workers that run one call at a time. Two requesters' calls cannot make all others wait.

    A worker's allocator keeps freed memory, which the node counts as available. So a large worker
    is idle only briefly, and only while it fits in `memory_bytes` beside the running calls. It
    spares the next call with the same memory limit its page faults. Under another limit DuckDB
    would first return that memory, which takes longer than a new worker (journal/compute.md).
    """

    def __init__(
        self,
        create_worker: WorkerFactory,
        size_max: int,
        idle_timeout_seconds: float,
        memory_bytes: int = 0,
        *,
        idle_bytes_max: int = _IDLE_RESIDENT_BYTES_MAX,
        is_preemptible: bool = False,
        start_cpu_seconds: float = 0.0,
    ) -> None:
        """A worker with more than `idle_bytes_max` of resident memory is large.

        With `is_preemptible`, a long call may end with `PreemptedError`. `start_cpu_seconds` is
        what a new worker spends on page faults and empty caches (journal/scan-processes.md).
        """
        self._create_worker = create_worker
        self._idle_bytes_max = idle_bytes_max
        self._start_cpu_seconds = start_cpu_seconds
        self._size_max = size_max
        self._idle_timeout_seconds = idle_timeout_seconds
        self.slots = PrioritySemaphore(size_max, exempt_count=2)
        self._hold_slot = PreemptibleSlots(self.slots).hold if is_preemptible else self.slots.hold
        self._available_bytes = memory_bytes
        self._idle: dict[Worker, asyncio.TimerHandle] = {}
        self._large_idle: dict[int, tuple[Worker, asyncio.TimerHandle]] = {}  # By memory limit
        self._prestart: asyncio.Task[None] | None = None
        self._start_count = 0  # Of workers that `acquire` is creating
        self._acquired: dict[Worker, float] = {}  # Each one's CPU time before its call
        self._released_cpu_seconds = 0.0
        self._waiters: dict[asyncio.Event, None] = {}  # For a warm worker, oldest first

    def prestart(self) -> None:
        """Start a worker in the background if the next `acquire` would have to."""
        if self._prestart is None and not self._idle and self.slots.used_weight < self._size_max:
            self._prestart = asyncio.create_task(self._add_idle_worker())

    @contextlib.asynccontextmanager
    async def acquire(
        self,
        memory_bytes: int = 0,
        priority: Priority | None = None,
        cpu_seconds: float = 0.0,
    ) -> AsyncIterator[Worker]:
        """Yield a worker for a call that has reserved `memory_bytes`.

        `cpu_seconds` is the call's expected CPU time. A short call waits for a busy worker, until
        the calls ahead of it have used as much CPU time as a new worker would cost.

        If the body fails or is cancelled, this returns only after the worker has exited.
        """
        cpu_deadline = self._sum_cpu_seconds() + self._start_cpu_seconds
        cost = max(cpu_seconds / _CALL_CPU_SECONDS_MIN, 1)
        async with self._hold_slot(priority or Priority(), cost=cost):
            with self._reserve_memory(memory_bytes):
                if cpu_seconds < self._start_cpu_seconds / 3:
                    await self._wait_for_idle_worker(cpu_deadline)
                worker = self._take_large_worker(memory_bytes) or await self._take_worker()
                self._acquired[worker] = worker.get_cpu_seconds()
                try:
                    yield worker
                except BaseException:
                    await worker.stop()
                    raise
                finally:
                    used_seconds = worker.get_cpu_seconds() - self._acquired.pop(worker)
                    self._released_cpu_seconds += max(used_seconds, 0)
                    for released in self._waiters:
                        released.set()
            self._release(worker, memory_bytes)

    def _sum_cpu_seconds(self) -> float:
        """Return the CPU time of all calls so far. Wall time would add workers to a busy host."""
        return self._released_cpu_seconds + sum(
            max(worker.get_cpu_seconds() - initial_seconds, 0)
            for worker, initial_seconds in self._acquired.items()
        )

    async def _wait_for_idle_worker(self, cpu_deadline: float) -> None:
        """Also return if no worker is about to become idle, or at `cpu_deadline`."""
        if self._prestart is not None and not self._idle:
            await asyncio.shield(self._prestart)
        is_working = bool(self._acquired)
        self._waiters[released := asyncio.Event()] = None
        try:
            while not self._idle and (is_working or self._start_count):
                if self._sum_cpu_seconds() >= cpu_deadline:
                    return
                released.clear()
                try:
                    async with asyncio.timeout(_CHECK_INTERVAL_SECONDS):
                        await released.wait()
                    is_working = bool(self._acquired)
                except TimeoutError:  # A holder without a call waits for something else.
                    is_working = any(worker.is_busy for worker in self._acquired)
        finally:
            del self._waiters[released]

    @contextlib.contextmanager
    def _reserve_memory(self, memory_bytes: int) -> Iterator[None]:
        self._available_bytes -= memory_bytes
        try:
            yield
        finally:
            self._available_bytes += memory_bytes

    def _take_large_worker(self, memory_bytes: int) -> Worker | None:
        """Return the idle worker that has this limit, and kill the others that no longer fit."""
        worker = self._pop_large_worker(memory_bytes) if memory_bytes in self._large_idle else None
        self._evict_large_workers()
        return worker if worker is not None and worker.is_alive else None

    def _pop_large_worker(self, memory_bytes: int) -> Worker:
        worker, timer = self._large_idle.pop(memory_bytes)
        timer.cancel()
        return worker

    def _evict_large_workers(self) -> None:
        available_bytes = self._available_bytes
        for memory_bytes, (worker, _) in list(self._large_idle.items()):
            if (resident_bytes := worker.get_resident_bytes()) > available_bytes:
                self._pop_large_worker(memory_bytes).kill()
            else:
                available_bytes -= resident_bytes

    async def _take_worker(self) -> Worker:
        if self._prestart is not None and not self._idle:
            await asyncio.shield(self._prestart)
        while self._idle:
            worker, timer = self._idle.popitem()  # The most recently used, so that others expire
            timer.cancel()
            if worker.is_alive:
                return worker
        self._start_count += 1
        try:
            return await self._create_worker()
        finally:
            self._start_count -= 1

    async def _add_idle_worker(self) -> None:
        try:
            with contextlib.suppress(ConsentryError):  # The next `acquire` reports the cause
                self._release(await self._create_worker(), 0)
        finally:
            self._prestart = None

    def _release(self, worker: Worker, memory_bytes: int) -> None:
        if worker.is_demoted:
            worker.kill()
        if not worker.is_alive:
            return
        loop, resident_bytes = asyncio.get_running_loop(), worker.get_resident_bytes()
        if resident_bytes <= self._idle_bytes_max:
            self._idle[worker] = loop.call_later(self._idle_timeout_seconds, self._retire, worker)
        elif resident_bytes <= memory_bytes and memory_bytes not in self._large_idle:
            timer = loop.call_later(
                min(self._idle_timeout_seconds, _LARGE_IDLE_TIMEOUT_SECONDS),
                lambda: self._pop_large_worker(memory_bytes).kill(),
            )
            self._large_idle[memory_bytes] = worker, timer
            self._evict_large_workers()
        else:
            worker.kill()

    def _retire(self, worker: Worker) -> None:
        del self._idle[worker]
        worker.kill()


@dataclass(eq=False)
class SharedWorker:
    """A worker that serves many connections at once, and stops with the last of them."""

    started: asyncio.Future[Worker]
    connection_count: int = 0
    stream_count: int = 0

    @property
    def worker(self) -> Worker | None:
        """The worker if it is running."""
        if not self.started.done() or self.started.cancelled() or self.started.exception():
            return None
        return self.started.result() if self.started.result().is_alive else None

    @property
    def has_failed(self) -> bool:
        return self.started.done() and self.worker is None


class SharedPool:
    def __init__(
        self, create_worker: WorkerFactory, size_max: int, streams_per_worker: int
    ) -> None:
        self._create_worker = create_worker
        self._size_max = size_max
        self._streams_per_worker = streams_per_worker
        self._entries: list[SharedWorker] = []

    @property
    def is_starting(self) -> bool:
        return not all(entry.started.done() for entry in self._entries)

    def get_workers(self) -> list[Worker]:
        return [worker for entry in self._entries if (worker := entry.worker) is not None]

    def acquire(self) -> SharedWorker:
        """Assign a new connection to the least busy worker, starting another if all are busy."""
        self._entries = [entry for entry in self._entries if not entry.has_failed]
        entry = min(self._entries, key=lambda e: (e.stream_count, e.connection_count), default=None)
        if entry is None or (
            entry.stream_count >= self._streams_per_worker and len(self._entries) < self._size_max
        ):
            entry = SharedWorker(asyncio.ensure_future(self._create_worker()))
            self._entries.append(entry)
        entry.connection_count += 1
        return entry

    def release(self, entry: SharedWorker) -> None:
        entry.connection_count -= 1
        if entry.started.done():
            self._retire_if_unused(entry)
        else:
            entry.started.add_done_callback(lambda _: self._retire_if_unused(entry))

    def _retire_if_unused(self, entry: SharedWorker) -> None:
        if (worker := entry.worker) is not None and entry.connection_count == 0:
            worker.kill()
