"""Opens the files of retained inputs for the workers that encrypt and decrypt them."""

import contextlib
import io
import shutil
from functools import partial

from consentry.escrow.store.object_files import get_piece_path
from consentry.escrow.store.output_format import MergeReply
from consentry.model.errors import DiskWriteError
from consentry.runtime.priority import Priority
from consentry.wire.storage import DISK_RESERVE_BYTES
from consentry.workers.config import EngineConfig
from consentry.workers.interface import RetainedOutput
from consentry.workers.messages import SegmentFile
from consentry.workers.pools import ExclusivePool
from consentry.workers.spawner import Spawner

_FORMAT = "escrow.store.output_format"


class OutputFiles:
    def __init__(self, config: EngineConfig, spawner: Spawner) -> None:
        self._config = config
        self._pool = ExclusivePool(
            partial(spawner.spawn, "task"), config.scanner_count, config.idle_timeout_seconds
        )

    async def write_outputs(
        self,
        inputs: list[SegmentFile],
        outputs: list[RetainedOutput],
        piece_id: str,
        bytes_max: int,
        priority: Priority,
    ) -> list[int]:
        path = get_piece_path(self._config, piece_id)
        async with self._pool.acquire(priority=priority) as worker:
            try:
                path.parent.mkdir(mode=0o700, exist_ok=True)
                # Twice the reserve, so that retention never takes the space that jobs need to start
                free_bytes = shutil.disk_usage(path.parent).free - 2 * DISK_RESERVE_BYTES
                target = io.FileIO(path, "x")
            except OSError as error:
                raise DiskWriteError(f"cannot create {piece_id}: {error.strerror}") from None
            with target:
                arguments = (inputs, outputs, target, min(bytes_max, free_bytes))
                return await worker.call(f"{_FORMAT}:write_outputs", arguments, list[int])

    async def merge_outputs(
        self,
        inputs: list[SegmentFile],
        outputs: list[RetainedOutput],
        copies: dict[str, io.FileIO],
        priority: Priority,
    ) -> MergeReply:
        files = dict(copies)
        with contextlib.ExitStack() as stack:
            for index, output in enumerate(outputs):
                if output.extent and (name := output.extent.piece_id) not in files:
                    try:
                        file = io.FileIO(get_piece_path(self._config, name))
                    except OSError:
                        return MergeReply(damaged_index=index)
                    files[name] = stack.enter_context(file)
            async with self._pool.acquire(priority=priority) as worker:
                arguments = (inputs, outputs, files, str(self._config.spill_directory))
                return await worker.call(f"{_FORMAT}:merge_outputs", arguments, MergeReply)
