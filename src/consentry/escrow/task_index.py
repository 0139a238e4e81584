"""Running tasks by key, so that a repeated request can join the first."""

import asyncio
from collections.abc import Coroutine, Hashable
from typing import Any, Generic, TypeVar

from consentry.model.tasks import TaskSet

ResultT = TypeVar("ResultT")


class TaskIndex(Generic[ResultT]):
    def __init__(self, tasks: TaskSet) -> None:
        self._tasks = tasks
        self._by_key: dict[Hashable, asyncio.Task[ResultT]] = {}

    def get_task(self, key: Hashable) -> asyncio.Task[ResultT] | None:
        return self._by_key.get(key)

    def start_task(
        self, key: Hashable, coroutine: Coroutine[Any, Any, ResultT]
    ) -> asyncio.Task[ResultT]:
        """No task with `key` may be running."""
        task = self._by_key[key] = self._tasks.start(coroutine)
        task.add_done_callback(lambda _: self._by_key.pop(key))
        return task
