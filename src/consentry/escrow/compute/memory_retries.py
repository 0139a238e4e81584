"""Admits the jobs that run again because they have exceeded their first memory limit."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, suppress
from typing import TypeVar

from msgspec.structs import replace

from consentry.runtime.preemption import PreemptibleSlots
from consentry.runtime.priority import Priority, PrioritySemaphore
from consentry.runtime.timings import enter_phase
from consentry.workers.interface import Job
from consentry.workers.messages import MemoryLimitError

ResultT = TypeVar("ResultT")

_LOCK_TIMEOUT_SECONDS = 5.0


class MemoryRetries:
    """Runs a job each of three requesters. One gets the node's memory, the others a quarter."""

    def __init__(self, memory_bytes: int) -> None:
        self._spare_bytes = memory_bytes // 4
        self._slots = PreemptibleSlots(PrioritySemaphore(1, exempt_count=2))
        self._lock = asyncio.Lock()

    async def retry_job(
        self, failed_job: Job, retries: Sequence[Job], run_job: Callable[[Job], Awaitable[ResultT]]
    ) -> ResultT:
        """Return the first result of `retries`, or raise the `MemoryLimitError` of the last."""
        enter_phase("memory_queue")
        async with self._slots.hold(Priority(failed_job.requester)), AsyncExitStack() as stack:
            try:
                async with asyncio.timeout(_LOCK_TIMEOUT_SECONDS):
                    await stack.enter_async_context(self._lock)
            except TimeoutError:
                if self._spare_bytes > failed_job.memory_bytes:
                    with suppress(MemoryLimitError):
                        return await run_job(replace(failed_job, memory_bytes=self._spare_bytes))
                enter_phase("memory_queue")
                await stack.enter_async_context(self._lock)
            for job in retries[:-1]:
                with suppress(MemoryLimitError):
                    return await run_job(job)
            return await run_job(retries[-1])
