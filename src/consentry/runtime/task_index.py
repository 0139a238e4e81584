"""Running tasks by key, so that a repeated request can join the first."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

from consentry.runtime.tasks import TaskSet

ResultT = TypeVar("ResultT")


class TaskIndex(Generic[ResultT]):
    def __init__(self, tasks: TaskSet) -> None:
        self._tasks = tasks
        self._by_key: dict[Hashable, asyncio.Task[ResultT]] = {}

    def get_task(self, key: Hashable) -> asyncio.Task[ResultT] | None:
        return self._by_key.get(key)

    def ensure_task(
        self, key: Hashable, create_coroutine: Callable[[], Coroutine[Any, Any, ResultT]]
    ) -> asyncio.Task[ResultT]:
        """Return the running task with `key`, or start one. No outcome is cached.

        Await it through `asyncio.shield`, unless a cancellation should reach the other callers.
        """
        if (task := self._by_key.get(key)) is None:
            task = self._by_key[key] = self._tasks.start(create_coroutine())
            task.add_done_callback(lambda _: self._by_key.pop(key))
        return task
