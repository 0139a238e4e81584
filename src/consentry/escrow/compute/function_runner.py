"""Runs a contract function in a single-use process, between two calls of a compute worker."""

import asyncio
import io

from consentry.escrow.compute.pools import WORKER_BASE_BYTES
from consentry.model.errors import ConsentryError, RefusalReason, RefusedError
from consentry.workers.config import EngineConfig
from consentry.workers.handle import (
    Worker,
)
from consentry.workers.interface import Job
from consentry.workers.linux import create_memory_file
from consentry.workers.messages import (
    ComputeRequest,
    FunctionOutcome,
    ObjectFile,
    ObjectSummary,
    Segment,
    SegmentFile,
    StepSummaries,
)
from consentry.workers.spawner import Spawner
from consentry.workers.supervisor import Activity, Supervisor

_LOAD_ERROR_LENGTH_MAX = 500
_MEMORY_BYTES_MIN = 512 << 20  # The libraries that a function imports, and their threads


class FunctionRunner:
    def __init__(
        self, member: str, config: EngineConfig, spawner: Spawner, supervisor: Supervisor
    ) -> None:
        self._config = config
        self._spawner = spawner
        self._supervisor = supervisor
        self._member = member

    async def run_job(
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
        memory_bytes = min(memory_bytes, max(self._config.memory_bytes, _MEMORY_BYTES_MIN))
        timeout_seconds = self._config.function_timeout_seconds
        worker = await self._spawner.spawn("function")
        try:
            settings = (memory_bytes, self._config.private_paths)
            await self._spawner.prepare_worker(worker, "escrow.compute.function:prepare", settings)
            worker.is_trusted = False
            activity = Activity(
                requester=job.requester,
                worker=worker,
                job=job,
                memory_files=[output_file],
                memory_bytes_max=memory_bytes + WORKER_BASE_BYTES,
            )
            async with self._supervisor.supervise(activity), asyncio.timeout(timeout_seconds):
                # Until it receives `query_files`, the process has no data that a text could leak.
                error = await _call_untrusted(
                    worker, "escrow.compute.function:load", (job.function,), str | None
                )
                if error is not None:
                    error = str(error)[:_LOAD_ERROR_LENGTH_MAX]
                    raise RefusedError(
                        RefusalReason.EXECUTION_FAILED,
                        self._member,
                        f"the function cannot be loaded: {error!r}",
                    )
                arguments = (job.parameters, query_files, output_file)
                outcome = await _call_untrusted(
                    worker, "escrow.compute.function:run", arguments, FunctionOutcome
                )
        except TimeoutError:
            raise RefusedError(
                RefusalReason.EXECUTION_FAILED,
                self._member,
                f"the function exceeded its limit of {timeout_seconds:g} s",
            ) from None
        finally:
            await worker.stop()
        if outcome is not FunctionOutcome.RETURNED:
            raise RefusedError(
                RefusalReason.EXECUTION_FAILED, self._member, f"the function {outcome}"
            )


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
