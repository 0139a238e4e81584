"""Runs jobs on compute workers, and again with more memory or fewer threads if they fail."""

import asyncio
import contextlib
import io
import tempfile
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import partial
from itertools import pairwise
from typing import TypeAlias, TypeVar

from msgspec.structs import replace

from consentry.contracts.description import is_data_failure
from consentry.escrow.compute.function_runner import FunctionRunner
from consentry.escrow.compute.memory_retries import MemoryRetries
from consentry.escrow.compute.pools import ComputePools, count_job_bytes
from consentry.escrow.compute.task_shares import (
    SHARE_COUNT_MAX,
    list_divisions,
    list_parallel_shares,
)
from consentry.escrow.store.object_files import ObjectFiles, open_object_files
from consentry.escrow.store.step_writes import StepWrites, TaskPieces
from consentry.ir.graph import Compute
from consentry.model.errors import RefusalReason, RefusedError, UnavailableError
from consentry.runtime.environment import Environment
from consentry.runtime.preemption import retry_if_preempted
from consentry.streams.sockets import are_remote
from consentry.wire.storage import Blob
from consentry.workers.config import EngineConfig
from consentry.workers.handle import (
    WORKER_FAILURE_COUNT_MAX,
    WorkerFailedError,
    retry_if_hung,
)
from consentry.workers.interface import Job, JobOutput, JoinKeys, Partition
from consentry.workers.messages import (
    BucketSegment,
    ComputeRequest,
    InputPart,
    LimitError,
    MemoryLimitError,
    ObjectSummary,
    SegmentFile,
    StepSummaries,
    TaskRequest,
    group_by_bucket,
)
from consentry.workers.spawner import Spawner
from consentry.workers.supervisor import Supervisor, format_size

ResultT = TypeVar("ResultT")
_TaskReply: TypeAlias = tuple[list[BucketSegment], list[StepSummaries]]

_PARALLEL_INPUT_BYTES_MIN = 1 << 20  # A job with less has one thread anyway
_STEP_FILE_BYTES = 16 << 20
_STEP_FILE_COUNT_MAX = 8


class JobRunner:
    def __init__(
        self,
        environment: Environment,
        config: EngineConfig,
        spawner: Spawner,
        supervisor: Supervisor,
    ) -> None:
        self._environment = environment
        self._config = config
        self.pools = ComputePools(config, spawner, supervisor)
        self._functions = FunctionRunner(environment.member, config, spawner, supervisor)
        self._memory_retries = MemoryRetries(config.memory_bytes)

    async def run(self, job: Job, inputs: list[InputPart]) -> JobOutput:
        compute = partial(self._compute, inputs)
        try:
            return await self._run_with_limits(job, compute)
        except RefusedError as error:
            if not may_fail_in_rewrite(job.task, error):
                raise
        return await self._run_with_limits(replace(job, avoids_eager_rewrites=True), compute)

    async def collect_keys(self, job: Job, inputs: list[InputPart]) -> JoinKeys | None:
        return await self._run_with_limits(job, partial(self._collect_keys, inputs))

    async def compute_task(
        self, job: Job, inputs: list[InputPart], partition: Partition
    ) -> tuple[dict[int, SegmentFile], TaskPieces]:
        """Return the output by bucket, and the saved pieces. All buckets share one file."""
        return await self._run_with_limits(job, partial(self._compute_task, inputs, partition))

    @contextlib.contextmanager
    def refuse_past_limits(self) -> Iterator[None]:
        try:
            yield
        except MemoryLimitError:
            size = format_size(self._config.memory_bytes)
            message = f"the job exceeded the memory limit of {size} (limits.memory_bytes)"
        except LimitError as error:
            message = f"the job exceeded {error}"
        else:
            return
        raise self._create_refusal(
            f"{message} at {self._environment.member}. "
            "Check the join conditions and recursions, and filter or aggregate earlier."
        )

    async def _run_with_limits(
        self, job: Job, run_job: Callable[[Job], Awaitable[ResultT]]
    ) -> ResultT:
        with self.refuse_past_limits():
            for _ in range(WORKER_FAILURE_COUNT_MAX):
                try:
                    return await retry_if_hung(partial(self._run_with_retry, job, run_job))
                except WorkerFailedError:
                    continue  # The inputs are still staged, so no owner releases them again
                except RefusedError as error:
                    raise RefusedError(error.reason, self._environment.member, str(error)) from None
                except OSError as error:
                    message = f"cannot open the job's files: {error.strerror}"
                    raise UnavailableError(message) from error
        raise self._create_refusal(
            f"the job's worker process ended abnormally {WORKER_FAILURE_COUNT_MAX} times, "
            "probably for lack of memory. Filter or aggregate earlier."
        )

    async def _run_with_retry(
        self, job: Job, run_job: Callable[[Job], Awaitable[ResultT]]
    ) -> ResultT:
        # `memory_bytes` is an estimate from the input size, and not every operator can spill.
        retries = [replace(job, memory_bytes=self._config.memory_bytes)]
        if count_job_bytes(job) >= _PARALLEL_INPUT_BYTES_MIN or job.run_bytes:
            # Each thread has hash tables and buffers of its own.
            retries.append(replace(retries[0], thread_count_max=1))
        retries = [item for previous, item in pairwise([job, *retries]) if item != previous]
        try:
            return await retry_if_preempted(partial(run_job, job))
        except MemoryLimitError:
            if not retries:
                raise
        return await retry_if_preempted(
            partial(self._memory_retries.retry_job, job, retries, run_job)
        )

    async def _collect_keys(self, inputs: list[InputPart], job: Job) -> JoinKeys | None:
        request = _create_request(job, inputs)
        async with self.pools.acquire_worker(job, inputs) as worker:
            return await worker.call(
                "escrow.compute.worker:collect_keys",
                (request,),
                JoinKeys | None,  # type: ignore[arg-type]
            )

    async def _compute_task(
        self, inputs: list[InputPart], partition: Partition, job: Job
    ) -> tuple[dict[int, SegmentFile], TaskPieces]:
        """Only the last retry, on one thread and with all memory, runs shares in sequence."""
        divisions = [list_parallel_shares(job.task, job)]
        if (job.thread_count_max, job.memory_bytes) == (1, self._config.memory_bytes):
            divisions = list_divisions(job.task)
        nodes = self._environment.roster.get_member(self._environment.member).nodes
        is_compressed = are_remote([node.data_address for node in nodes])
        first_index = partition.first_bucket * SHARE_COUNT_MAX
        # A node runs several tasks at once, so each writes with one thread.
        step_file_count = self._choose_step_file_count(job) if job.task.is_single else 1
        while True:
            shares = divisions.pop(0)
            try:
                with open_object_files(self._config) as files:
                    writes = StepWrites(self._environment, files, job.step_target)
                    steps = [writes.create_pieces(job.task.steps, step_file_count) for _ in shares]
                    job_request = self._open_request(job, inputs, files)
                    request = TaskRequest(
                        job_request, partition, shares, first_index, is_compressed, steps
                    )
                    outputs, summaries = await self._call_task(job, request, writes.step_files)
                    return outputs, writes.describe_pieces(summaries)
            except MemoryLimitError:
                if not divisions:
                    raise

    async def _call_task(
        self, job: Job, request: TaskRequest, step_files: Sequence[io.FileIO]
    ) -> tuple[dict[int, SegmentFile], list[StepSummaries]]:
        """With several threads, each of the request's shares runs in a worker of its own."""
        requests = [request]
        if job.thread_count_max != 1 and (count := len(request.shares)) > 1:
            job = replace(job, memory_bytes=job.memory_bytes // count)
            job_request = replace(request.job, memory_bytes=job.memory_bytes, thread_count_max=1)
            requests = [
                TaskRequest(
                    job_request, request.partition, [share], index, request.is_compressed, [steps]
                )
                for index, (share, steps) in enumerate(
                    zip(request.shares, request.steps, strict=True), request.first_task_index
                )
            ]

        async def call_worker(item: TaskRequest, file: io.FileIO) -> _TaskReply:
            async with self.pools.acquire_worker(
                job, item.job.inputs, [file, *step_files]
            ) as worker:
                return await worker.call(
                    "escrow.compute.stages:compute_task",
                    (item, file),
                    _TaskReply,  # type: ignore[arg-type]
                )

        with contextlib.ExitStack() as cleanup:
            directory = self._config.spill_directory
            files = [
                cleanup.enter_context(tempfile.TemporaryFile(buffering=0, dir=directory))
                for _ in requests
            ]
            try:  # Unlike `gather_or_cancel`, this returns only once all workers have exited
                async with asyncio.TaskGroup() as group:
                    calls = list(map(group.create_task, map(call_worker, requests, files)))
            except ExceptionGroup as errors:
                raise errors.exceptions[0] from None
            replies = [call.result() for call in calls]
            segments = replies[0][0]
            if len(files) > 1:
                arguments = files, [items for items, _ in replies]
                async with self.pools.acquire_worker(job, [], files) as worker:
                    segments = await worker.call(
                        "escrow.compute.stages:concatenate_outputs", arguments, list[BucketSegment]
                    )
            if segments:
                cleanup.pop_all()
        for file in files[1:]:
            file.close()
        return group_by_bucket(files[0], segments), [s for _, items in replies for s in items]

    async def _compute(self, inputs: list[InputPart], job: Job) -> JobOutput:
        result_id = self._environment.create_id()
        with open_object_files(self._config) as files, contextlib.ExitStack() as temporary_files:
            writes = StepWrites(self._environment, files, job.step_target)
            step_files = writes.create_pieces(job.task.steps, self._choose_step_file_count(job))
            request = replace(self._open_request(job, inputs, files), steps=step_files)
            target = files.open_result(result_id, "x+")
            query_files = {
                query.name: temporary_files.enter_context(
                    tempfile.TemporaryFile(buffering=0, dir=self._config.spill_directory)
                )
                for query in (job.task.queries if job.function else ())
            }
            outputs = [*writes.step_files, target.file, *query_files.values()]
            async with self.pools.acquire_worker(job, inputs, outputs, target.file) as worker:
                if job.function is None:
                    result, steps = await worker.call(
                        "escrow.compute.worker:compute_result",
                        (request, target),
                        tuple[ObjectSummary, StepSummaries],
                    )
                else:
                    result, steps = await self._functions.run_job(
                        worker, job, request, query_files, target
                    )
        return JobOutput(
            Blob(result_id, result.byte_count, result.checksum),
            result.row_count,
            {name: piece for name, (piece,) in writes.describe_pieces([steps]).items()},
            result.partitions,
        )

    def _open_request(
        self, job: Job, inputs: list[InputPart], files: ObjectFiles
    ) -> ComputeRequest:
        copies = {part.fragment_name: part.data.file for part in inputs}
        saved_steps = {
            name: files.open_step(step, copies) for name, step in job.saved_steps.items()
        }
        result = job.attached and job.attached.result
        return replace(
            _create_request(job, inputs),
            saved_steps=saved_steps,
            has_small_batches=job.memory_bytes == self._config.memory_bytes,  # Only in a retry
            attached=job.attached,
            attached_file=files.open_result(result.blob_id, "r") if result else None,
        )

    def _choose_step_file_count(self, job: Job) -> int:
        input_bytes = count_job_bytes(job)
        return min(
            1 + input_bytes // _STEP_FILE_BYTES, self._config.thread_count, _STEP_FILE_COUNT_MAX
        )

    def _create_refusal(self, message: str) -> RefusedError:
        return RefusedError(RefusalReason.EXECUTION_FAILED, self._environment.member, message)


def may_fail_in_rewrite(task: Compute, error: RefusedError) -> bool:
    """Return whether a job of `task` may succeed without `EAGER_REWRITES`."""
    return is_data_failure(error) and any(query.has_eager_rewrite for query in task.queries)


def _create_request(job: Job, inputs: list[InputPart]) -> ComputeRequest:
    return ComputeRequest(
        task=job.task,
        parameters=job.parameters,
        conditions=job.conditions,
        inputs=inputs,
        saved_steps={},
        steps={},
        memory_bytes=job.memory_bytes,
        relations=job.relations,
        result_check=job.result_check,
        thread_count_max=job.thread_count_max,
        avoids_eager_rewrites=job.avoids_eager_rewrites,
    )
