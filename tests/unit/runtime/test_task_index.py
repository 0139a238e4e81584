"""Concurrent requests with one key share a task, whose outcome is not cached."""

import asyncio

from consentry.model.errors import UnavailableError
from consentry.runtime.task_index import TaskIndex
from consentry.runtime.tasks import TaskSet


def test_running_task_is_shared_and_a_failed_one_is_started_again():
    async def fail_once():
        calls.append(None)
        if len(calls) == 1:
            raise UnavailableError("failed")
        return len(calls)

    async def run_scenario():
        index = TaskIndex(TaskSet())
        task = index.ensure_task("key", fail_once)
        assert index.ensure_task("key", fail_once) is task
        await asyncio.wait([task])
        assert isinstance(task.exception(), UnavailableError)
        assert await index.ensure_task("key", fail_once) == 2

    calls = []
    asyncio.run(run_scenario())
