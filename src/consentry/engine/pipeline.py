"""Sends a backlog of short calls to one worker in batches. See journal/submission-bursts.md.

A call that has a worker to itself holds it for several iterations of the event loop. On a busy node
those take much longer than the call, so the worker is mostly idle however long the queue is.
"""

import asyncio
from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from consentry.model.errors import ConsentryError, UnavailableError
from consentry.runtime.priority import Priority, PrioritySemaphore
from consentry.workers.handle import Worker
from consentry.workers.pools import ExclusivePool

_BATCH_SIZE_MAX = 16
_CALL_CPU_SECONDS_MAX = 0.5
_CHECK_INTERVAL_SECONDS = 0.05


class BatchAbortedError(Exception):
    """A call of the batch was slow or has failed. The caller repeats its own call by itself."""


@dataclass(frozen=True, slots=True)
class _Call:
    function: str
    arguments: tuple[object, ...]
    result_type: Any
    result: asyncio.Future[Any]


class CallPipeline:
    """The called functions must have no side effects."""

    def __init__(self, pool: ExclusivePool, lane: PrioritySemaphore, batch_rank: int) -> None:
        """Each batch holds one slot of `lane`, where its `Priority.size` is `batch_rank`."""
        self.slots = PrioritySemaphore(_BATCH_SIZE_MAX)
        self._pool = pool
        self._lane = lane
        self._batch_rank = batch_rank
        self._calls: deque[_Call] = deque()  # Unanswered, in the order of execution
        self._task: asyncio.Task[None] | None = None

    async def call(
        self, priority: Priority, function: str, arguments: tuple[object, ...], result_type: Any
    ) -> Any:
        async with self.slots.hold(priority):
            result = asyncio.get_running_loop().create_future()
            self._calls.append(_Call(function, arguments, result_type, result))
            self._task = self._task or asyncio.create_task(self._run_batches())
            return await result

    async def _run_batches(self) -> None:
        try:
            with suppress(BatchAbortedError, ConsentryError):
                while self._calls:
                    priority = Priority(size=self._batch_rank)
                    async with self._lane.hold(priority), self._pool.acquire() as worker:
                        await self._run_batch(worker)
        finally:
            self._task = None
            while self._calls:
                _fail_call(self._calls.popleft().result, BatchAbortedError())

    async def _run_batch(self, worker: Worker) -> None:
        """An error ends the batch and the worker, whose state it may have affected."""
        replies = [worker.call(c.function, c.arguments, c.result_type) for c in self._calls]
        try:
            for reply in replies:
                await _wait_for_reply(worker, reply)
                if isinstance(error := reply.exception(), UnavailableError):
                    raise error  # The worker has failed, and any call may be the cause.
                result = self._calls.popleft().result
                if error is not None:
                    _fail_call(result, error)
                    raise BatchAbortedError
                if not result.done():
                    result.set_result(reply.result())
        finally:
            for reply in replies:
                reply.cancel()


def _fail_call(result: asyncio.Future[Any], error: BaseException) -> None:
    if not result.done():  # Its caller may have been cancelled.
        result.set_exception(error)


async def _wait_for_reply(worker: Worker, reply: asyncio.Future[Any]) -> None:
    initial_cpu_seconds, cpu_seconds = worker.get_cpu_seconds(), 0.0
    while not reply.done():
        if cpu_seconds > _CALL_CPU_SECONDS_MAX:
            raise BatchAbortedError
        # Sampled before the wait, since the worker starts the next call before `reply` is read.
        cpu_seconds = worker.get_cpu_seconds() - initial_cpu_seconds
        await asyncio.wait((reply,), timeout=_CHECK_INTERVAL_SECONDS)
