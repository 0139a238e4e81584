"""The pools of compute workers, by the size of their jobs, so that none waits for a larger one."""

import contextlib
import io
from collections.abc import AsyncIterator, Sequence

from consentry.runtime.priority import Priority
from consentry.runtime.timings import enter_phase
from consentry.workers.config import EngineConfig, get_small_input_bytes
from consentry.workers.handle import (
    Worker,
)
from consentry.workers.interface import Job, count_input_bytes
from consentry.workers.messages import (
    InputPart,
)
from consentry.workers.pools import ExclusivePool
from consentry.workers.spawner import Spawner
from consentry.workers.supervisor import Activity, Supervisor

_MEDIUM_IDLE_TIMEOUT_SECONDS = 10.0
_MEDIUM_INPUT_FACTOR = 4  # Times the limit of a small job
_STAGE_IDLE_TIMEOUT_SECONDS = 3.0  # The memory of an idle worker counts as available
WORKER_BASE_BYTES = 256 << 20  # The interpreter, the libraries and the batches in transit


class ComputePools:
    def __init__(self, config: EngineConfig, spawner: Spawner, supervisor: Supervisor) -> None:
        self._config = config
        self._spawner = spawner
        self._supervisor = supervisor
        size_max, timeout_seconds = config.job_count, config.idle_timeout_seconds
        self.small_pool = ExclusivePool(
            self._create_compute_worker,
            size_max,
            timeout_seconds,
            config.memory_bytes // 4,
            is_preemptible=True,
        )
        self.medium_pool = ExclusivePool(
            self._create_compute_worker, size_max, _MEDIUM_IDLE_TIMEOUT_SECONDS, is_preemptible=True
        )
        self.large_pool = ExclusivePool(
            self._create_large_worker,
            size_max,
            timeout_seconds,
            config.memory_bytes,
            is_preemptible=True,
        )
        # The escrow admits tasks by their memory, so none waits for one of these workers.
        self._stage_pool = ExclusivePool(
            self._create_large_worker,
            2 * config.thread_count,
            _STAGE_IDLE_TIMEOUT_SECONDS,
            idle_bytes_max=config.memory_bytes // config.thread_count + WORKER_BASE_BYTES,
        )
        self._small_input_bytes = get_small_input_bytes(config.memory_bytes, config.job_count)

    @contextlib.asynccontextmanager
    async def acquire_worker(
        self,
        job: Job,
        inputs: list[InputPart],
        files: Sequence[io.FileIO] = (),
        result_file: io.FileIO | None = None,
    ) -> AsyncIterator[Worker]:
        """Yield a supervised worker. The wait for it does not count against the time limit."""
        staged_bytes = sum(part.data.byte_count for part in inputs)
        # DuckDB keeps to `job.memory_bytes` only in what it accounts for.
        memory_bytes = min(2 * job.memory_bytes, self._config.memory_bytes * 5 // 4)
        input_bytes = max(count_job_bytes(job), job.run_bytes)
        pool = self._stage_pool if job.run_bytes else self._choose_pool(input_bytes)
        enter_phase("worker_queue")
        async with pool.acquire(job.memory_bytes, Priority(job.requester, input_bytes)) as worker:
            enter_phase("compute")
            activity = Activity(
                requester=job.requester,
                worker=worker,
                job=job,
                memory_bytes_max=memory_bytes + WORKER_BASE_BYTES,
                files=files,
                result_file=result_file,
                get_staged_bytes=lambda: staged_bytes,
            )
            async with self._supervisor.supervise(activity):
                yield worker

    def _choose_pool(self, input_bytes: int) -> ExclusivePool:
        if input_bytes <= self._small_input_bytes:
            return self.small_pool
        if input_bytes <= _MEDIUM_INPUT_FACTOR * self._small_input_bytes:
            return self.medium_pool
        return self.large_pool

    async def _create_compute_worker(self) -> Worker:
        worker = await self._spawner.spawn("compute")
        directory = str(self._spawner.create_spill_directory(worker))
        arguments = (directory, self._config.thread_count, self._config.private_paths)
        return await self._spawner.prepare_worker(
            worker, "escrow.compute.worker:prepare", arguments
        )

    async def _create_large_worker(self) -> Worker:
        worker = await self._create_compute_worker()
        worker.move_to_background()
        return worker


def count_job_bytes(job: Job) -> int:
    result = job.attached and job.attached.result
    return count_input_bytes(job.inputs, job.saved_steps) + (result.byte_count if result else 0)
