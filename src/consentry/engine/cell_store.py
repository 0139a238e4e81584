"""The files of retained cells on an escrow node, and the loaders that read and write them."""

import asyncio
import contextlib
import io
import os
import shutil
import tempfile

from consentry.engine.cell_messages import LoadOutput, LoadRequest, OpenCellSet, read_index
from consentry.engine.config import DISK_RESERVE_BYTES, EngineConfig
from consentry.engine.interface import CellLoad
from consentry.engine.messages import LimitError, SegmentFile
from consentry.engine.pools import ExclusivePool
from consentry.engine.spawner import Spawner
from consentry.engine.supervisor import Activity, Supervisor
from consentry.engine.workers import Worker
from consentry.model.errors import UnavailableError
from consentry.model.retention import StoredCellSet
from consentry.runtime.priority import Priority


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

    async def load_cells(self, data: SegmentFile, load: CellLoad, output: io.FileIO) -> LoadOutput:
        with contextlib.ExitStack() as stack:
            object_ids = dict.fromkeys(object_id for object_id, _ in load.retained)
            file_indexes = {object_id: index for index, object_id in enumerate(object_ids)}
            target, target_bytes_max = self._create_target(load)
            request = LoadRequest(
                data=data,
                columns=load.columns,
                output=output,
                target=stack.enter_context(target),
                target_bytes_max=target_bytes_max,
                files=[stack.enter_context(self._open_object(item)) for item in object_ids],
                retained=[OpenCellSet(file_indexes[key], stored) for key, stored in load.retained],
            )
            priority = Priority(load.requester, data.byte_count)
            async with self._pool.acquire(priority=priority) as worker:
                activity = Activity(
                    requester=load.requester,
                    worker=worker,
                    files=[output],
                    memory_bytes_max=self._config.scanner_memory_bytes,
                )
                try:
                    async with self._supervisor.supervise(activity):
                        return await worker.call("loader:load_cells", (request,), LoadOutput)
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
                return io.FileIO(self._directory / load.object_id, "x"), byte_count
        return io.FileIO(os.devnull), 0

    async def _create_worker(self) -> Worker:
        self._spawner.check_sandbox()
        worker, config = await self._spawner.spawn("loader"), self._config
        private_paths = [str(config.directory), str(config.blob_directory), str(config.key_file)]
        arguments = (private_paths,)
        return await self._spawner.prepare_worker(worker, "loader:prepare", arguments)
