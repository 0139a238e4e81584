"""The files of saved steps on an escrow node: a directory per piece, and a file per step file."""

import asyncio
import contextlib
import io
from collections.abc import Sequence
from functools import cached_property
from typing import cast

from consentry.escrow.store.object_files import (
    delete_step_piece,
    get_piece_path,
    list_piece_ids,
    open_step_file,
)
from consentry.owner.scan.outgoing import Stream
from consentry.runtime.priority import Priority
from consentry.wire.saved_steps import DamagedStepError, Extent, StepPiece
from consentry.workers.config import EngineConfig
from consentry.workers.interface import OutgoingStream
from consentry.workers.messages import divide_file

_FORMAT_VERSION = 3  # Of the step files, their keys and the ledger record


class FileStepStore:
    def __init__(self, config: EngineConfig) -> None:
        self._config = config

    @cached_property
    def version(self) -> str:
        from importlib.metadata import version

        return f"{_FORMAT_VERSION}/{version('consentry')}/{version('duckdb')}"

    async def list_pieces(self) -> list[str]:
        return await asyncio.to_thread(list_piece_ids, self._config)

    async def delete_piece(self, piece_id: str) -> None:
        await asyncio.to_thread(delete_step_piece, self._config, piece_id)

    async def send_pieces(
        self, stream: OutgoingStream, pieces: Sequence[StepPiece], priority: Priority
    ) -> None:
        with contextlib.ExitStack() as files:
            groups = [
                [divide_file(files.enter_context(open_step_file(self._config, *item)), item[1])]
                for piece in pieces
                for item in zip(piece.list_step_file_names(), piece.step_file_bytes, strict=True)
            ]
            await cast("Stream", stream).send_files(groups, priority)

    async def send_extents(
        self, stream: OutgoingStream, extents: Sequence[Extent], priority: Priority
    ) -> None:
        with contextlib.ExitStack() as stack:
            try:
                files = {
                    name: stack.enter_context(io.FileIO(get_piece_path(self._config, name)))
                    for name in {extent.piece_id for extent in extents}
                }
                group = [divide_file(files[e.piece_id], e.byte_count, e.offset) for e in extents]
                sizes = {name: file.seek(0, io.SEEK_END) for name, file in files.items()}
            except OSError as error:
                raise DamagedStepError(f"cannot open a retained input: {error.strerror}") from None
            if any(item.offset + item.byte_count > sizes[item.piece_id] for item in extents):
                raise DamagedStepError("a retained input is truncated")
            await cast("Stream", stream).send_files([group], priority)
