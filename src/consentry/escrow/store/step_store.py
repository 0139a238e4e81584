"""The files of saved steps on an escrow node: a directory per piece, and a file per step file."""

import asyncio
import contextlib
import io
from collections.abc import Sequence
from functools import cached_property
from typing import cast

from consentry.escrow.store.object_files import delete_step_piece, list_piece_ids, open_step_file
from consentry.owner.scan.outgoing import Stream
from consentry.runtime.priority import Priority
from consentry.wire.saved_steps import StepPiece
from consentry.workers.config import EngineConfig
from consentry.workers.interface import OutgoingStream
from consentry.workers.messages import Segment, SegmentFile

_FORMAT_VERSION = 3  # Of the step files, their keys and the ledger record
_SEGMENT_BYTES = 4 << 20  # A multiple of a segment's alignment, so the copy has no padding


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
                [_divide_file(files.enter_context(open_step_file(self._config, *item)), item[1])]
                for piece in pieces
                for item in zip(piece.list_step_file_names(), piece.step_file_bytes, strict=True)
            ]
            await cast("Stream", stream).send_files(groups, priority)


def _divide_file(file: io.FileIO, byte_count: int) -> SegmentFile:
    """Senders and receivers do not parse segments, so these are just ranges of the ciphertext."""
    offsets = range(0, byte_count, _SEGMENT_BYTES)
    return SegmentFile(file, [Segment(1, min(_SEGMENT_BYTES, byte_count - i)) for i in offsets])
