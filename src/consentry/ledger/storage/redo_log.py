"""The format of the redo log, and its replay. No I/O.

The log alternates between two files, and overwrites a file once a checkpoint has moved its changes
into SQLite. Each frame holds the changes of one sync. Its id follows from the id and checksum of
its predecessor, so replay stops at a torn frame, and never continues with an old one. The first id
is random, so that a record's value cannot imitate a frame.

A corrupt last frame cannot be told from a torn one. A replica without peers therefore writes each
frame twice, in consecutive blocks, and replay uses the first intact copy.
"""

import sqlite3
import struct
import zlib
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import msgspec

from consentry.ledger.storage.schema import Change, ChangedRows, Row, Table

FILE_COUNT = 2
FRAME_ID_LIMIT = 1 << 63
# Frames start at multiples of this, so that no write shares a disk sector with a synced frame.
BLOCK_BYTES = 4096

_FRAME_ID_DISTANCE_MAX = 1 << 48  # Each frame adds at most 1 << 32
_HEADER = struct.Struct("<QQI")  # Frame id, payload size, CRC-32 of the payload
_encode_changes = msgspec.msgpack.Encoder().encode
_decode_changes = msgspec.msgpack.Decoder(list[Change]).decode


@dataclass(frozen=True, slots=True)
class Checkpoint:
    """What SQLite must commit before the file that precedes `frame_id` may be overwritten."""

    changed_rows: ChangedRows
    frame_id: int


def encode_frame(frame_id: int, changes: list[Change]) -> tuple[bytes, int]:
    """Return the frame, and the id of its successor."""
    payload = _encode_changes(changes)
    checksum = zlib.crc32(payload)
    padding = bytes(-(_HEADER.size + len(payload)) % BLOCK_BYTES)
    frame = b"".join((_HEADER.pack(frame_id, len(payload), checksum), payload, padding))
    return frame, _get_next_frame_id(frame_id, checksum)


def iter_extents(data: bytes) -> Iterator[tuple[bytes, int, list[Change] | None]]:
    """Split the file `data` into intact frames, replayed or not, and the blocks outside them.

    Yields the bytes, frame id and changes of each. Such a block has no changes, and the id 0.
    """
    offset = 0
    while offset < len(data):
        header = data[offset : offset + _HEADER.size].ljust(_HEADER.size, b"\0")
        frame_id, size, checksum = _HEADER.unpack(header)
        start, end = offset + _HEADER.size, offset + _HEADER.size + size
        if size and end <= len(data) and zlib.crc32(data[start:end]) == checksum:
            with suppress(msgspec.DecodeError):  # A record's value can imitate a frame.
                changes = _decode_changes(data[start:end])
                end += -end % BLOCK_BYTES
                yield data[offset:end], frame_id, changes
                offset = end
                continue
        yield data[offset : offset + BLOCK_BYTES], 0, None
        offset += BLOCK_BYTES


def list_first_frame_ids(files: Sequence[bytes]) -> list[int]:
    """Return the id of each file's first frame, the earlier one first."""
    headers = (_HEADER.unpack_from(data) for data in files if len(data) >= _HEADER.size)
    frame_ids = [frame_id for frame_id, size, _ in headers if size]
    if frame_ids and (frame_ids[-1] - frame_ids[0]) % FRAME_ID_LIMIT > FRAME_ID_LIMIT // 2:
        frame_ids.reverse()
    return frame_ids


def _get_next_frame_id(frame_id: int, checksum: int) -> int:
    return (frame_id + checksum + 1) % FRAME_ID_LIMIT


class RedoLog:
    """The position of the next frame, and the rows that SQLite may lack. Starts with a replay."""

    def __init__(self, connection: sqlite3.Connection, files: Sequence[bytes]) -> None:
        self.frame_id: int = connection.execute("SELECT frame_id FROM redo_log").fetchone()[0]
        self.pending_rows: list[dict[Any, Row | None]] = [{} for _ in Table]
        self.checkpoint: Checkpoint | None = None  # Until it has been committed
        self.offset = 0
        self.file_index = 1 if self._find_frame(files[1], 0) is not None else 0
        self._replay_file(files[self.file_index])
        if self.offset and self._find_frame(files[1 - self.file_index], 0) is not None:
            self.switch_file()
            self._replay_file(files[self.file_index])

    def has_later_frame(self, data: bytes) -> bool:
        """Return whether the file `data` has a successor of the frame at which the replay stopped.

        That frame was then synced, so it is corrupt and not merely torn.
        """
        for offset in range(0, len(data) - _HEADER.size, BLOCK_BYTES):
            frame_id, size, checksum = _HEADER.unpack_from(data, offset)
            if size and 0 < (frame_id - self.frame_id) % FRAME_ID_LIMIT < _FRAME_ID_DISTANCE_MAX:
                start = offset + _HEADER.size
                if zlib.crc32(data[start : start + size]) == checksum:
                    return True
        return False

    def switch_file(self) -> None:
        """Continue in the other file, and create the checkpoint that will free this one."""
        self.checkpoint = Checkpoint([rows.copy() for rows in self.pending_rows], self.frame_id)
        self.file_index = 1 - self.file_index
        self.offset = 0

    def finish_checkpoint(self) -> None:
        """Forget the rows that SQLite now holds."""
        assert self.checkpoint is not None
        for rows, committed in zip(self.pending_rows, self.checkpoint.changed_rows, strict=True):
            for key, row in committed.items():
                if rows[key] is row:
                    del rows[key]
            if not rows:
                rows.clear()  # Frees the hash table
        self.checkpoint = None

    def _find_frame(self, data: bytes, start_offset: int) -> tuple[int, bytes, int] | None:
        """Return the offset, payload and checksum of the first intact copy of the next frame."""
        for offset in range(start_offset, len(data) - _HEADER.size, BLOCK_BYTES):
            frame_id, size, checksum = _HEADER.unpack_from(data, offset)
            if frame_id == self.frame_id and size:
                start = offset + _HEADER.size
                if zlib.crc32(payload := data[start : start + size]) == checksum:
                    return offset, payload, checksum
        return None

    def _replay_file(self, data: bytes) -> None:
        while (frame := self._find_frame(data, self.offset)) is not None:
            offset, payload, checksum = frame
            for table, key, row in _decode_changes(payload):
                self.pending_rows[table][key] = row
            self.frame_id = _get_next_frame_id(self.frame_id, checksum)
            frame_bytes = _HEADER.size + len(payload)
            frame_bytes += -frame_bytes % BLOCK_BYTES
            self.offset = offset + frame_bytes
            if data.startswith(data[offset : offset + _HEADER.size], self.offset):
                self.offset += frame_bytes  # The next write must not overwrite the second copy.
