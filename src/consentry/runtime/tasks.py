"""Task management on the running event loop."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from random import Random
from typing import Any, TypeVar

from consentry.model.errors import ConsentryError, OverloadedError, UnavailableError

ResultT = TypeVar("ResultT")

_logger = logging.getLogger(__name__)


class TaskSet:
    """Background tasks that are cancelled together."""

    def __init__(self) -> None:
        # The loop references tasks weakly. A dict keeps the cancellation order deterministic.
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self._is_stopped = False

    def start(self, coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
        """Run `coroutine`. A failure is logged unless it is a `ConsentryError`."""
        task = asyncio.get_running_loop().create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._remove_task)
        if self._is_stopped:
            task.cancel()
        return task

    def start_periodic(
        self, interval_seconds: float, operation: Callable[[], Awaitable[None]]
    ) -> None:
        async def repeat() -> None:
            while True:
                await asyncio.sleep(interval_seconds)
                await asyncio.wait([self.start(_await_result(operation()))])

        self.start(repeat())

    def cancel(self) -> None:
        """Cancel the running tasks and any later one, without waiting for them to end."""
        self._is_stopped = True
        for task in self._tasks:
            task.cancel()

    async def stop(self) -> None:
        self.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _remove_task(self, task: asyncio.Task[Any]) -> None:
        del self._tasks[task]
        error = None if task.cancelled() else task.exception()
        if error is not None and not isinstance(error, ConsentryError):
            _logger.error("a background task failed", exc_info=error)


async def _await_result(awaitable: Awaitable[ResultT]) -> ResultT:
    return await awaitable


async def gather_or_cancel(awaitables: Iterable[Awaitable[ResultT]]) -> list[ResultT]:
    """Like `asyncio.gather`, but the first failure cancels the other awaitables."""
    futures = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return await asyncio.gather(*futures)
    finally:
        for future in futures:
            future.cancel()


async def wait_for_first(awaitables: Iterable[Awaitable[ResultT]]) -> ResultT:
    """Return the outcome of the first awaitable to finish, and cancel the others."""
    futures = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        return next(future for future in futures if future.done()).result()
    finally:
        for future in futures:
            future.cancel()
            # A task that is being cancelled may still end with an error of its own.
            future.add_done_callback(lambda done: done.cancelled() or done.exception())


class Backoff:
    """Exponentially growing delays with jitter."""

    def __init__(
        self, random: Random, initial_seconds: float = 0.02, max_seconds: float = 1.0
    ) -> None:
        self._random = random
        self._delay_seconds = initial_seconds
        self._max_seconds = max_seconds

    def get_next_delay(self) -> float:
        delay_seconds = self._delay_seconds * self._random.uniform(0.5, 1.0)
        self._delay_seconds = min(self._delay_seconds * 2, self._max_seconds)
        return delay_seconds

    async def sleep(self) -> None:
        await asyncio.sleep(self.get_next_delay())


async def retry_while_unavailable(
    random: Random, operation: Callable[[], Awaitable[ResultT]]
) -> ResultT:
    backoff = Backoff(random)
    while True:
        try:
            return await operation()
        except UnavailableError as error:
            await asyncio.sleep(max(backoff.get_next_delay(), get_retry_after_seconds(error)))


async def retry_while_overloaded(
    random: Random, operation: Callable[[], Awaitable[ResultT]], timeout_seconds: float
) -> ResultT:
    """Wait out a burst at a `ConcurrencyLimit`. No try starts after `timeout_seconds`."""
    backoff, get_time = Backoff(random), asyncio.get_running_loop().time
    deadline = get_time() + timeout_seconds
    while True:
        try:
            return await operation()
        except OverloadedError as error:
            delay_seconds = max(backoff.get_next_delay(), error.retry_after_seconds)
            if get_time() + delay_seconds > deadline:
                raise
            await asyncio.sleep(delay_seconds)


def get_retry_after_seconds(error: UnavailableError) -> int:
    return error.retry_after_seconds if isinstance(error, OverloadedError) else 0
