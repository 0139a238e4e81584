"""The files of retained cells on an escrow node, and the loaders that read and write them."""

import asyncio
import contextlib
import io
import os
import shutil
import tempfile
from collections.abc import Sequence
from typing import cast

from consentry.escrow.store.cell_messages import CopyRequest, LoadOutput, LoadRequest, read_index
from consentry.ir.plan import Column
from consentry.model.errors import UnavailableError
from consentry.owner.scan.outgoing import Stream
from consentry.runtime.priority import Priority
from consentry.runtime.tasks import wait_for_first
from consentry.wire.retention import StoredCellSet
from consentry.wire.storage import DISK_RESERVE_BYTES
from consentry.workers.config import EngineConfig
from consentry.workers.handle import Worker
from consentry.workers.interface import CellLoad, OutgoingStream, SetRead
from consentry.workers.messages import LimitError, SegmentFile
from consentry.workers.pools import ExclusivePool
from consentry.workers.spawner import Spawner
from consentry.workers.supervisor import Activity, Supervisor


class FileCellStore:
    def __init__(self, config: EngineConfig, spawner: Spawner, supervisor: Supervisor) -> None:
        self._config = config
        self._directory = config.directory / "retained"
        self._spawner = spawner
        self._supervisor = supervisor
        self._pool = ExclusivePool(
            self._create_worker, config.scanner_count, config.idle_timeout_seconds
        )

    def list_objects(self) -> list[str]:
        return os.listdir(self._directory) if self._directory.is_dir() else []

    async def read_index(self, object_id: str) -> list[StoredCellSet]:
        def read_file() -> list[StoredCellSet]:
            with contextlib.suppress(OSError, ValueError), self._open_object(object_id) as file:
                return read_index(file)
            return []

        return await asyncio.to_thread(read_file)

    async def delete_object(self, object_id: str) -> None:
        await asyncio.to_thread((self._directory / object_id).unlink, missing_ok=True)

    def create_output_file(self) -> io.FileIO:
        try:
            return tempfile.TemporaryFile(buffering=0, dir=self._config.spill_directory)
        except OSError as error:
            raise UnavailableError(f"cannot stage the cells: {error.strerror}") from None

    async def load_cells(
        self,
        load: CellLoad,
        data: SegmentFile,
        copies: list[tuple[list[int], SegmentFile]],
        output: io.FileIO,
    ) -> LoadOutput:
        with contextlib.ExitStack() as stack:
            target, target_bytes_max = self._create_target(load)
            request = LoadRequest(
                data=data,
                columns=load.columns,
                retained=load.retained,
                files={key: stack.enter_context(self._open_object(key)) for key in load.local_ids},
                copies=copies,
                output=output,
                target=stack.enter_context(target),
                target_bytes_max=target_bytes_max,
            )
            priority = Priority(load.requester, load.run_bytes)
            return await self._call_loader("escrow.store.cell_loader:load_cells", request, priority)

    async def send_cells(
        self,
        stream: OutgoingStream,
        columns: tuple[Column, ...],
        reads: Sequence[SetRead],
        priority: Priority,
    ) -> Sequence[str]:
        connection = cast("Stream", stream)

        async def wait_for_reset() -> LoadOutput:
            await asyncio.wait([connection.finished])
            raise UnavailableError("the stream was aborted")

        with contextlib.ExitStack() as stack:
            object_ids = {read.object_id for read in reads}
            files = {key: stack.enter_context(self._open_object(key)) for key in object_ids}
            file = stack.enter_context(self.create_output_file())
            request = CopyRequest(columns, list(reads), files, file)
            # The keys are those of another node's attempt, whose end resets the stream.
            copying = self._call_loader("escrow.store.cell_loader:copy_cells", request, priority)
            output = await wait_for_first([wait_for_reset(), copying])
            if output.segments is None:
                return output.object_ids
            await connection.send_files([[SegmentFile(file, output.segments)]], priority)
        return ()

    async def _call_loader(
        self, function: str, request: LoadRequest | CopyRequest, priority: Priority
    ) -> LoadOutput:
        async with self._pool.acquire(priority=priority) as worker:
            activity = Activity(
                requester=priority.requester,
                worker=worker,
                files=[request.output],
                memory_bytes_max=self._config.scanner_memory_bytes,
            )
            try:
                async with self._supervisor.supervise(activity):
                    return await worker.call(function, (request,), LoadOutput)
            except LimitError as error:
                raise UnavailableError(f"the loader exceeded {error}") from None

    def _open_object(self, object_id: str) -> io.FileIO:
        """A missing object reads as an empty one, which is damaged."""
        try:
            return io.FileIO(self._directory / object_id)
        except OSError:
            return io.FileIO(os.devnull)

    def _create_target(self, load: CellLoad) -> tuple[io.FileIO, int]:
        """Return the new object's file and its size limit, which is 0 on a full disk."""
        with contextlib.suppress(OSError):
            self._directory.mkdir(mode=0o700, exist_ok=True)
            # Twice the reserve, so that retained cells never take the space that jobs need to start
            free_bytes = shutil.disk_usage(self._directory).free - 2 * DISK_RESERVE_BYTES
            if (byte_count := min(load.object_bytes_max, free_bytes)) > 0:
                return io.FileIO(self._directory / load.object_id, "w"), byte_count
        return io.FileIO(os.devnull), 0

    async def _create_worker(self) -> Worker:
        self._spawner.check_sandbox()
        worker, config = await self._spawner.spawn("loader"), self._config
        private_paths = [str(config.directory), str(config.blob_directory), str(config.key_file)]
        arguments = (private_paths,)
        return await self._spawner.prepare_worker(
            worker, "escrow.store.cell_loader:prepare", arguments
        )
