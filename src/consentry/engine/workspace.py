"""The staged inputs and running operations of one attempt."""

import asyncio
import contextlib
import io
from collections import Counter
from collections.abc import Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from itertools import count
from typing import Any, TypeVar, cast

from consentry.escrow.compute.runner import JobRunner
from consentry.escrow.store.output_files import OutputFiles
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.owner.scan.outgoing import Stream
from consentry.runtime.priority import Priority
from consentry.streams.incoming import StreamClient
from consentry.workers.interface import (
    Job,
    JobOutput,
    JoinKeys,
    OutgoingStream,
    Partition,
    RetainedOutput,
    SpooledInput,
    StagedStream,
    TaskResult,
)
from consentry.workers.linux import duplicate_file
from consentry.workers.messages import InputPart, SegmentFile
from consentry.workers.supervisor import Activity, Supervisor

ResultT = TypeVar("ResultT")


class AttemptWorkspace:
    def __init__(
        self, client: StreamClient, runner: JobRunner, supervisor: Supervisor, outputs: OutputFiles
    ) -> None:
        self._outputs = outputs
        self._client = client
        self._runner = runner
        self._supervisor = supervisor
        self._staged_bytes = 0  # Including the streams in progress
        self._parts: dict[str, SegmentFile] = {}
        self._operations: dict[asyncio.Task[Any], None] = {}
        self._stream_resets: list[Callable[[], None]] = []
        self._part_counts: Counter[io.FileIO] = Counter()  # Parts of a task or stream share files
        self._part_ids = count()
        self._is_closed = False

    async def pull(
        self,
        node: NodeId,
        request: bytes,
        input_count: int = 1,
        is_large: bool = False,
        stalled: asyncio.Event | None = None,
        file_count: int = 1,
    ) -> StagedStream:
        staging = self._stage_stream(node, request, input_count, is_large, stalled, file_count)
        return await self._run_operation(staging)

    async def merge_outputs(
        self,
        parts: Sequence[SpooledInput],
        outputs: list[RetainedOutput],
        copies: Mapping[str, SpooledInput],
        priority: Priority,
    ) -> tuple[SpooledInput, ...] | int:
        async def stage_outputs() -> tuple[SpooledInput, ...] | int:
            inputs = list(map(self._get_part, parts))
            files = {name: self._get_part(part).file for name, part in copies.items()}
            reply = await self._outputs.merge_outputs(inputs, outputs, files, priority)
            if reply.damaged_index is not None:
                return reply.damaged_index
            self._staged_bytes += sum(data.byte_count for data in reply.inputs.values())
            self.delete_parts(parts[index] for index in reply.inputs)
            merged = {index: self._add_part(data) for index, data in reply.inputs.items()}
            return tuple(merged.get(index, part) for index, part in enumerate(parts))

        return await self._run_operation(stage_outputs())

    async def write_outputs(
        self,
        parts: Sequence[SpooledInput],
        outputs: list[RetainedOutput],
        piece_id: str,
        bytes_max: int,
        priority: Priority,
    ) -> list[int]:
        inputs = list(map(self._get_part, parts))
        write = self._outputs.write_outputs(inputs, outputs, piece_id, bytes_max, priority)
        return await self._run_operation(write)

    async def compute(self, job: Job) -> JobOutput:
        return await self._run_operation(self._runner.run(job, self._get_inputs(job)))

    async def collect_keys(self, job: Job) -> JoinKeys | None:
        return await self._run_operation(self._runner.collect_keys(job, self._get_inputs(job)))

    async def compute_task(self, job: Job, partition: Partition) -> TaskResult:
        return await self._run_operation(self._stage_task(job, self._get_inputs(job), partition))

    async def send_parts(
        self, stream: OutgoingStream, groups: Sequence[Sequence[SpooledInput]], priority: Priority
    ) -> None:
        files = [[self._get_part(part) for part in group] for group in groups]
        outgoing = cast("Stream", stream)
        with self._register_reset(outgoing.reset):
            await self._run_operation(outgoing.send_files(files, priority))

    def delete_parts(self, parts: Iterable[SpooledInput]) -> None:
        self._delete_parts([part.part_id for part in parts if part.part_id in self._parts])

    async def stop(self) -> None:
        """Does not yield: a cancellation takes several loop iterations to reach a connection."""
        self._is_closed = True
        for operation in self._operations:
            operation.cancel()
        for reset_stream in list(self._stream_resets):
            reset_stream()

    async def close(self) -> None:
        await self.stop()
        if self._operations:
            await asyncio.wait(self._operations)
        self._delete_parts(list(self._parts))

    @contextlib.contextmanager
    def _register_reset(self, reset_stream: Callable[[], None]) -> Iterator[None]:
        """Every stream moves its bytes within this context, so `stop` reaches them all."""
        if self._is_closed:
            reset_stream()
            raise UnavailableError("the workspace is closed")
        self._stream_resets.append(reset_stream)
        try:
            yield
        except BaseException:
            reset_stream()  # Its operation may still be running.
            raise
        finally:
            self._stream_resets.remove(reset_stream)

    def _delete_parts(self, part_ids: list[str]) -> None:
        files = []
        for data in map(self._parts.pop, part_ids):
            self._staged_bytes -= data.byte_count
            self._part_counts[data.file] -= 1
            if not self._part_counts[data.file]:
                del self._part_counts[data.file]
                files.append(data.file)
        if files:
            # The last close frees a file's pages, which takes time. A stream may still have the
            # original, which another thread could close between that stream's check and its use.
            duplicates = []
            for file in files:
                with file, contextlib.suppress(OSError):
                    duplicates.append(duplicate_file(file))
            asyncio.get_running_loop().run_in_executor(None, _close_files, duplicates)

    async def _stage_task(
        self, job: Job, inputs: list[InputPart], partition: Partition
    ) -> TaskResult:
        outputs, steps = await self._runner.compute_task(job, inputs, partition)
        self._staged_bytes += sum(data.byte_count for data in outputs.values())
        return TaskResult({bucket: self._add_part(data) for bucket, data in outputs.items()}, steps)

    async def _stage_stream(
        self,
        node: NodeId,
        request: bytes,
        input_count: int,
        is_large: bool,
        stalled: asyncio.Event | None,
        file_count: int,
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
                        node,
                        request,
                        input_count,
                        is_large,
                        set_stream_bytes,
                        self._register_reset,
                        stalled,
                        file_count,
                    )
                    parts = tuple(map(self._add_part, stream.inputs))
                    set_stream_bytes(sum(data.byte_count for data in stream.inputs))
        finally:
            if parts is None:
                set_stream_bytes(0)
        return StagedStream(parts, stream.estimates, stream.keys)

    def _add_part(self, data: SegmentFile) -> SpooledInput:
        part_id = str(next(self._part_ids))
        self._part_counts[data.file] += 1
        self._parts[part_id] = data
        byte_count = sum(segment.arrow_byte_count for segment in data.segments)
        return SpooledInput(part_id, byte_count)

    def _get_part(self, part: SpooledInput) -> SegmentFile:
        if part.part_id not in self._parts:
            raise UnavailableError(f"the staged part {part.part_id} was deleted")
        return self._parts[part.part_id]

    def _get_inputs(self, job: Job) -> list[InputPart]:
        if self._is_closed:
            raise UnavailableError("the workspace is closed")
        return [
            InputPart(item.fragment_name, item.owner, self._get_part(item.part), item.first_row_id)
            for item in job.inputs
        ]

    async def _run_operation(self, coroutine: Coroutine[None, None, ResultT]) -> ResultT:
        """Run `coroutine` as a task that `close` can cancel, and whose cleanup it waits for."""
        if self._is_closed:
            coroutine.close()
            raise UnavailableError("the workspace is closed")
        operation = asyncio.create_task(coroutine)
        self._operations[operation] = None
        operation.add_done_callback(self._operations.pop)
        try:
            await asyncio.wait((operation,))
        except asyncio.CancelledError:
            operation.cancel()
            raise
        if operation.cancelled():
            raise UnavailableError("the workspace was closed")
        return operation.result()


def _close_files(files: list[io.FileIO]) -> None:
    for file in files:
        file.close()
