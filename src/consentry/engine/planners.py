"""Calls planner workers in two lanes, so that slow plans never occupy the workers of quick ones."""

import asyncio
from collections import Counter
from contextlib import suppress
from functools import partial
from typing import Any

from consentry.engine.pipeline import BatchAbortedError, CallPipeline
from consentry.model.errors import InvalidContractError, OverloadedError
from consentry.runtime.priority import Priority, PrioritySemaphore, get_current_requester
from consentry.workers.handle import WORKER_FAILURE_COUNT_MAX, WorkerFailedError, retry_if_hung
from consentry.workers.pools import ExclusivePool, WorkerFactory

_WORKERS_PER_LANE = 2
# A call is batched behind this many calls of its own requester, since a batch is served in order.
_BACKLOG_COUNT_MIN = 2
_CALL_COUNT_MAX = 1024
_CALL_COUNT_PER_REQUESTER_MIN = 8  # Admitted past that count, up to twice the count
# CPU time, so that a pause or an overload does not make a contract invalid.
_CPU_SECONDS_MAX = 20
_QUICK_CPU_SECONDS_MAX = 0.2
_START_CPU_SECONDS = 0.15
_CHECK_INTERVAL_SECONDS = 0.05


class _SlowLaneFullError(Exception):
    pass


class Planners:
    def __init__(self, create_worker: WorkerFactory, idle_timeout_seconds: float) -> None:
        self._pool = ExclusivePool(
            create_worker,
            2 * _WORKERS_PER_LANE,
            idle_timeout_seconds,
            start_cpu_seconds=_START_CPU_SECONDS,
        )
        self.quick_lane = PrioritySemaphore(_WORKERS_PER_LANE)
        self.slow_lane = PrioritySemaphore(_WORKERS_PER_LANE)
        self.pipeline = CallPipeline(self._pool, self.quick_lane, _BACKLOG_COUNT_MIN)
        self._call_counts: Counter[str] = Counter()  # By requester
        self.total_counts: Counter[str] = Counter()  # By function

    async def call(self, function: str, arguments: tuple[object, ...], result_type: Any) -> Any:
        """A call that turns out to be slow changes lanes, or restarts once that lane has room."""
        requester = get_current_requester()
        own_count = self._call_counts[requester]
        is_light = own_count < _CALL_COUNT_PER_REQUESTER_MIN
        if self._call_counts.total() >= _CALL_COUNT_MAX * (2 if is_light else 1):
            raise OverloadedError(f"{_CALL_COUNT_MAX} calls are waiting for a planner")
        priority = Priority(requester, own_count)  # So every requester's first call goes first
        self._call_counts[requester] += 1
        self.total_counts[function.partition(":")[2]] += 1
        lane, failure_count = self.quick_lane, 0
        try:
            if own_count >= _BACKLOG_COUNT_MIN:
                with suppress(BatchAbortedError):
                    return await self.pipeline.call(priority, function, arguments, result_type)
            while failure_count < WORKER_FAILURE_COUNT_MAX:
                call = partial(self._call_in_lane, lane, priority, function, arguments, result_type)
                try:
                    return await retry_if_hung(call)
                except _SlowLaneFullError:
                    lane = self.slow_lane
                except WorkerFailedError:
                    failure_count += 1
        finally:
            self._call_counts -= Counter([requester])
        raise InvalidContractError(f"the planner failed {failure_count} times on the SQL")

    async def _call_in_lane(
        self,
        lane: PrioritySemaphore,
        priority: Priority,
        function: str,
        arguments: tuple[object, ...],
        result_type: Any,
    ) -> Any:
        await lane.acquire(priority)
        try:
            async with self._pool.acquire() as worker:
                initial_cpu_seconds = worker.get_cpu_seconds()
                reply = worker.call(function, arguments, result_type)
                try:
                    while not (await asyncio.wait((reply,), timeout=_CHECK_INTERVAL_SECONDS))[0]:
                        cpu_seconds = worker.get_cpu_seconds() - initial_cpu_seconds
                        if cpu_seconds > _CPU_SECONDS_MAX:
                            raise InvalidContractError(
                                f"planning the SQL takes more than {_CPU_SECONDS_MAX} s"
                            )
                        if lane is self.quick_lane and cpu_seconds > _QUICK_CPU_SECONDS_MAX:
                            if self.slow_lane.used_weight >= _WORKERS_PER_LANE:
                                raise _SlowLaneFullError
                            await self.slow_lane.acquire(priority)  # Does not block
                            lane.release(priority)
                            lane = self.slow_lane
                    return reply.result()
                finally:
                    reply.cancel()
        finally:
            lane.release(priority)
