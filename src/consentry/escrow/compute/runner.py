"""Runs a job on a compute worker and, for a contract function, a single-use process."""

import asyncio
import contextlib
import io
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from functools import partial
from itertools import pairwise
from typing import TypeAlias, TypeVar

from msgspec.structs import replace

from consentry.contracts.description import is_data_failure
from consentry.escrow.compute.memory_retries import MemoryRetries
from consentry.escrow.compute.task_shares import (
    SHARE_COUNT_MAX,
    list_divisions,
    list_parallel_shares,
)
from consentry.escrow.store.object_files import ObjectFiles, open_object_files
from consentry.escrow.store.step_writes import StepWrites, TaskPieces
from consentry.ir.graph import Compute
from consentry.model.errors import ConsentryError, RefusalReason, RefusedError, UnavailableError
from consentry.runtime.environment import Environment
from consentry.runtime.preemption import retry_if_preempted
from consentry.runtime.priority import Priority
from consentry.runtime.timings import enter_phase
from consentry.streams.sockets import are_remote
from consentry.wire.storage import Blob
from consentry.workers.config import EngineConfig, get_small_input_bytes
from consentry.workers.handle import (
    WORKER_FAILURE_COUNT_MAX,
    Worker,
    WorkerFailedError,
    retry_if_hung,
)
from consentry.workers.interface import Job, JobOutput, JoinKeys, Partition, count_input_bytes
from consentry.workers.linux import create_memory_file
from consentry.workers.messages import (
    BucketSegment,
    ComputeRequest,
    FunctionOutcome,
    InputPart,
    LimitError,
    MemoryLimitError,
    ObjectFile,
    ObjectSummary,
    Segment,
    SegmentFile,
    StepSummaries,
    TaskRequest,
    group_by_bucket,
)
from consentry.workers.pools import ExclusivePool
from consentry.workers.spawner import Spawner
from consentry.workers.supervisor import Activity, Supervisor, format_size

ResultT = TypeVar("ResultT")
_TaskReply: TypeAlias = tuple[list[BucketSegment], list[StepSummaries]]

_LOAD_ERROR_LENGTH_MAX = 500
_MEDIUM_IDLE_TIMEOUT_SECONDS = 10.0
_MEDIUM_INPUT_FACTOR = 4  # Times the limit of a small job
_PARALLEL_INPUT_BYTES_MIN = 1 << 20  # A job with less has one thread anyway
_STAGE_IDLE_TIMEOUT_SECONDS = 3.0  # The memory of an idle worker counts as available
_STEP_FILE_BYTES = 16 << 20
_STEP_FILE_COUNT_MAX = 8
_WORKER_BASE_BYTES = 256 << 20  # The interpreter, the libraries and the batches in transit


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
        self._spawner = spawner
        self._supervisor = supervisor
        size_max, timeout_seconds = config.job_count, config.idle_timeout_seconds
        self.pool = ExclusivePool(
            self._create_compute_worker,
            size_max,
            timeout_seconds,
            config.memory_bytes // 4,
            is_preemptible=True,
        )
        self.medium_pool = ExclusivePool(
            self._create_compute_worker, size_max, _MEDIUM_IDLE_TIMEOUT_SECONDS
        )
        self.large_pool = ExclusivePool(
            self._create_large_worker, size_max, timeout_seconds, config.memory_bytes
        )
        # The escrow admits tasks by their memory, so none waits for one of these workers.
        self._stage_pool = ExclusivePool(
            self._create_large_worker,
            2 * config.thread_count,
            _STAGE_IDLE_TIMEOUT_SECONDS,
            idle_bytes_max=config.memory_bytes // config.thread_count + _WORKER_BASE_BYTES,
        )
        self._small_input_bytes = get_small_input_bytes(config.memory_bytes, config.job_count)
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
        if _count_input_bytes(job) >= _PARALLEL_INPUT_BYTES_MIN or job.run_bytes:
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

    @contextlib.asynccontextmanager
    async def _acquire_worker(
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
        input_bytes = max(_count_input_bytes(job), job.run_bytes)
        pool = self._stage_pool if job.run_bytes else self._choose_pool(input_bytes)
        enter_phase("worker_queue")
        async with pool.acquire(job.memory_bytes, Priority(job.requester, input_bytes)) as worker:
            enter_phase("compute")
            activity = Activity(
                requester=job.requester,
                worker=worker,
                memory_bytes_max=memory_bytes + _WORKER_BASE_BYTES,
                files=files,
                result_file=result_file,
                get_staged_bytes=lambda: staged_bytes,
            )
            async with self._supervisor.supervise(activity):
                yield worker

    def _choose_pool(self, input_bytes: int) -> ExclusivePool:
        if input_bytes <= self._small_input_bytes:
            return self.pool
        if input_bytes <= _MEDIUM_INPUT_FACTOR * self._small_input_bytes:
            return self.medium_pool
        return self.large_pool

    async def _collect_keys(self, inputs: list[InputPart], job: Job) -> JoinKeys | None:
        request = _create_request(job, inputs)
        async with self._acquire_worker(job, inputs) as worker:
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
                    job_request = _open_request(job, inputs, files)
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
            async with self._acquire_worker(job, item.job.inputs, [file, *step_files]) as worker:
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
                async with self._acquire_worker(job, [], files) as worker:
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
            request = replace(_open_request(job, inputs, files), steps=step_files)
            target = files.open_result(result_id, "x+")
            query_files = {
                query.name: temporary_files.enter_context(
                    tempfile.TemporaryFile(buffering=0, dir=self._config.spill_directory)
                )
                for query in (job.task.queries if job.function else ())
            }
            outputs = [*writes.step_files, target.file, *query_files.values()]
            async with self._acquire_worker(job, inputs, outputs, target.file) as worker:
                if job.function is None:
                    result, steps = await worker.call(
                        "escrow.compute.worker:compute_result",
                        (request, target),
                        tuple[ObjectSummary, StepSummaries],
                    )
                else:
                    result, steps = await self._run_function_job(
                        worker, job, request, query_files, target
                    )
        return JobOutput(
            Blob(result_id, result.byte_count, result.checksum),
            result.row_count,
            {name: piece for name, (piece,) in writes.describe_pieces([steps]).items()},
            result.partitions,
        )

    def _choose_step_file_count(self, job: Job) -> int:
        input_bytes = _count_input_bytes(job)
        return min(
            1 + input_bytes // _STEP_FILE_BYTES, self._config.thread_count, _STEP_FILE_COUNT_MAX
        )

    async def _run_function_job(
        self,
        worker: Worker,
        job: Job,
        request: ComputeRequest,
        query_files: dict[str, io.FileIO],
        target: ObjectFile,
    ) -> tuple[ObjectSummary, StepSummaries]:
        segments, steps = await worker.call(
            "escrow.compute.worker:export_queries",
            (request, query_files),
            tuple[dict[str, Segment], StepSummaries],
        )
        inputs = [SegmentFile(query_files[name], [item]) for name, item in segments.items()]
        # In memory, since an untrusted process could not be believed that the disk is full.
        with create_memory_file("output") as output_file:
            try:
                await self._run_function(job, query_files, output_file)
            except RefusedError:
                await worker.call("escrow.compute.worker:verify_files", (inputs,), None)
                raise
            await worker.call("escrow.compute.worker:verify_files", (inputs,), None)
            # The function's process is gone, so it cannot change the output after it is checked.
            result = await worker.call(
                "escrow.compute.worker:store_function_output",
                (output_file, request.result_check, request.memory_bytes, target),
                ObjectSummary,
            )
        return result, steps

    async def _run_function(
        self, job: Job, query_files: dict[str, io.FileIO], output_file: io.FileIO
    ) -> None:
        memory_bytes = max(job.memory_bytes, self._config.function_memory_bytes)
        timeout_seconds = self._config.function_timeout_seconds
        worker = await self._spawner.spawn("function")
        try:
            settings = (memory_bytes, self._get_private_paths())
            await self._spawner.prepare_worker(worker, "escrow.compute.function:prepare", settings)
            worker.is_trusted = False
            activity = Activity(
                requester=job.requester,
                worker=worker,
                memory_bytes_max=memory_bytes + _WORKER_BASE_BYTES,
            )
            async with asyncio.timeout(timeout_seconds), self._supervisor.supervise(activity):
                # Until it receives `query_files`, the process has no data that a text could leak.
                error = await _call_untrusted(
                    worker, "escrow.compute.function:load", (job.function,), str | None
                )
                if error is not None:
                    error = str(error)[:_LOAD_ERROR_LENGTH_MAX]
                    raise self._create_refusal(f"the function cannot be loaded: {error!r}")
                arguments = (job.parameters, query_files, output_file)
                outcome = await _call_untrusted(
                    worker, "escrow.compute.function:run", arguments, FunctionOutcome
                )
        except TimeoutError:
            raise self._create_refusal(
                f"the function exceeded its limit of {timeout_seconds:g} s"
            ) from None
        finally:
            await worker.stop()
        if outcome is not FunctionOutcome.RETURNED:
            raise self._create_refusal(f"the function {outcome}")

    async def _create_compute_worker(self) -> Worker:
        worker = await self._spawner.spawn("compute")
        directory = str(self._spawner.create_spill_directory(worker))
        arguments = (directory, self._config.thread_count, self._get_private_paths())
        return await self._spawner.prepare_worker(
            worker, "escrow.compute.worker:prepare", arguments
        )

    async def _create_large_worker(self) -> Worker:
        worker = await self._create_compute_worker()
        worker.move_to_background()
        return worker

    def _get_private_paths(self) -> list[str]:
        config = self._config
        return [str(path) for path in (config.directory, config.blob_directory, config.key_file)]

    def _create_refusal(self, message: str) -> RefusedError:
        return RefusedError(RefusalReason.EXECUTION_FAILED, self._environment.member, message)


def may_fail_in_rewrite(task: Compute, error: RefusedError) -> bool:
    """Return whether a job of `task` may succeed without `EAGER_REWRITES`."""
    return is_data_failure(error) and any(query.has_eager_rewrite for query in task.queries)


async def _call_untrusted(
    worker: Worker, function: str, arguments: tuple[object, ...], result_type: object
) -> object:
    """Call a worker that runs contract code, and discard the text of its errors."""
    try:
        return await worker.call(function, arguments, result_type)  # type: ignore[arg-type]
    except ConsentryError:
        raise RefusedError(
            RefusalReason.EXECUTION_FAILED, None, "the function's process ended abnormally"
        ) from None


def _count_input_bytes(job: Job) -> int:
    result = job.attached and job.attached.result
    return count_input_bytes(job.inputs, job.saved_steps) + (result.byte_count if result else 0)


def _open_request(job: Job, inputs: list[InputPart], files: ObjectFiles) -> ComputeRequest:
    copies = {part.fragment_name: part.data.file for part in inputs}
    saved_steps = {name: files.open_step(step, copies) for name, step in job.saved_steps.items()}
    result = job.attached and job.attached.result
    return replace(
        _create_request(job, inputs),
        saved_steps=saved_steps,
        attached=job.attached,
        attached_file=files.open_result(result.blob_id, "r") if result else None,
    )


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
