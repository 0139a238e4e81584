"""Runs an operation once for all callers that wait for its next start."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from consentry.runtime.tasks import TaskSet

ResultT = TypeVar("ResultT")


class SharedOperation(Generic[ResultT]):
    """No caller joins a run that has started, since it may have missed the caller's last change."""

    def __init__(
        self,
        tasks: TaskSet,
        operation: Callable[[], Awaitable[ResultT]],
        pause_seconds_max: float = 0.0,
    ) -> None:
        """Up to `pause_seconds_max`, the pause after a run is twice as long as that run."""
        self._tasks = tasks
        self._operation = operation
        self._pause_seconds_max = pause_seconds_max
        self._lock = asyncio.Lock()
        self._next_run: asyncio.Task[ResultT] | None = None
        self._next_start_time = 0.0

    def start_next_run(self) -> asyncio.Task[ResultT]:
        if self._next_run is None:
            self._next_run = self._tasks.start(self._run_operation())
        return self._next_run

    async def join_next_run(self) -> ResultT:
        return await asyncio.shield(self.start_next_run())

    async def _run_operation(self) -> ResultT:
        get_time = asyncio.get_running_loop().time
        async with self._lock:
            if self._next_start_time > get_time():
                await asyncio.sleep(self._next_start_time - get_time())
            self._next_run, start_time = None, get_time()
            result = await self._operation()
            pause_seconds = min(2 * (get_time() - start_time), self._pause_seconds_max)
            self._next_start_time = get_time() + pause_seconds
            return result
