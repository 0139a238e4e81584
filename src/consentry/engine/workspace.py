"""The staged inputs and running operations of one attempt."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

from consentry.engine.incoming import StreamClient
from consentry.engine.interface import Job, JobOutput, JoinKeys, StagedPart, StagedStream
from consentry.engine.jobs import JobRunner
from consentry.engine.messages import InputPart, SegmentFile
from consentry.engine.supervisor import Activity, Supervisor
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId

ResultT = TypeVar("ResultT")


class AttemptWorkspace:
    def __init__(self, client: StreamClient, runner: JobRunner, supervisor: Supervisor) -> None:
        self._client = client
        self._runner = runner
        self._supervisor = supervisor
        self._staged_bytes = 0  # Including the streams in progress
        self._parts: dict[str, SegmentFile] = {}
        self._operations: dict[asyncio.Task[Any], bool] = {}  # Whether it is a pull
        self._is_closed = False

    async def pull(
        self, node: NodeId, request: bytes, input_count: int = 1, is_large: bool = False
    ) -> StagedStream:
        staging = self._stage_stream(node, request, input_count, is_large)
        return await self._run_operation(staging, is_pull=True)

    async def compute(self, job: Job) -> JobOutput:
        return await self._run_operation(self._runner.run(job, self._get_inputs(job)))

    async def collect_keys(self, job: Job) -> JoinKeys | None:
        return await self._run_operation(self._runner.collect_keys(job, self._get_inputs(job)))

    async def stop(self) -> None:
        self._is_closed = True
        for operation in self._operations:
            operation.cancel()
        if pulls := [operation for operation, is_pull in self._operations.items() if is_pull]:
            await asyncio.wait(pulls)

    async def close(self) -> None:
        await self.stop()
        if self._operations:
            await asyncio.wait(self._operations)
        parts, self._parts = self._parts, {}
        if parts:
            # Closing frees the files' pages, which takes time.
            asyncio.get_running_loop().run_in_executor(None, _close_files, list(parts.values()))

    async def _stage_stream(
        self, node: NodeId, request: bytes, input_count: int, is_large: bool
    ) -> StagedStream:
        stream_bytes = 0

        def set_stream_bytes(byte_count: int) -> None:
            nonlocal stream_bytes
            self._staged_bytes += byte_count - stream_bytes
            stream_bytes = byte_count

        parts = None
        activity = Activity(get_staged_bytes=lambda: self._staged_bytes)
        try:
            with self._runner.refuse_past_limits():
                async with self._supervisor.supervise(activity):
                    stream = await self._client.pull(
                        node, request, input_count, is_large, set_stream_bytes
                    )
                    parts = tuple(map(self._add_part, stream.inputs))
                    set_stream_bytes(sum(data.byte_count for data in stream.inputs))
        finally:
            if parts is None:
                set_stream_bytes(0)
        return StagedStream(parts, stream.estimates)

    def _add_part(self, data: SegmentFile) -> StagedPart:
        part_id = str(len(self._parts))
        self._parts[part_id] = data
        return StagedPart(part_id, sum(segment.arrow_byte_count for segment in data.segments))

    def _get_inputs(self, job: Job) -> list[InputPart]:
        if self._is_closed:
            raise UnavailableError("the workspace is closed")
        return [
            InputPart(staged.fragment_name, staged.owner, self._parts[staged.part.part_id])
            for staged in job.inputs
        ]

    async def _run_operation(
        self, coroutine: Coroutine[None, None, ResultT], *, is_pull: bool = False
    ) -> ResultT:
        """Run `coroutine` as a task that `close` can cancel, and whose cleanup it waits for."""
        if self._is_closed:
            coroutine.close()
            raise UnavailableError("the workspace is closed")
        operation = asyncio.create_task(coroutine)
        self._operations[operation] = is_pull
        operation.add_done_callback(self._operations.pop)
        try:
            await asyncio.wait((operation,))
        except asyncio.CancelledError:
            operation.cancel()
            raise
        if operation.cancelled():
            raise UnavailableError("the workspace was closed")
        return operation.result()


def _close_files(parts: list[SegmentFile]) -> None:
    for part in parts:
        part.file.close()
