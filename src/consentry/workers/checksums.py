"""Detects a change to a temporary file between its write and its read."""

import io
import os
from typing import Any

from blake3 import blake3
from msgspec.structs import replace

from consentry.model.errors import CorruptFileError
from consentry.model.part_files import BLOCK_CHECKSUM_BYTES, compute_block_checksum
from consentry.workers.messages import Segment, SegmentFile

_READ_BYTES = 1 << 20


def create_corruption_error() -> CorruptFileError:
    return CorruptFileError("a temporary file is unreadable or fails its checksum")


def add_checksum(segment: Segment, data: memoryview) -> Segment:
    return replace(segment, checksum=compute_block_checksum(data))


def read_segment(file: io.FileIO, segment: Segment, offset: int) -> bytes:
    data = _read_range(file, offset, segment.byte_count)
    if segment.checksum and compute_block_checksum(data) != segment.checksum:
        raise create_corruption_error()
    return data


def verify_segments(data: SegmentFile) -> None:
    for segment, start in data.iter_segments():
        if segment.checksum:
            hasher, end = blake3(), start + segment.byte_count
            for offset in range(start, end, _READ_BYTES):
                hasher.update(_read_range(data.file, offset, min(_READ_BYTES, end - offset)))
            if hasher.digest(BLOCK_CHECKSUM_BYTES) != segment.checksum:
                raise create_corruption_error()


def _read_range(file: io.FileIO, offset: int, byte_count: int) -> bytes:
    try:
        data = os.pread(file.fileno(), byte_count, offset)
    except OSError:
        raise create_corruption_error() from None
    if len(data) != byte_count:
        raise create_corruption_error()
    return data


class ChecksumWriter(io.RawIOBase):
    """Writes to `file`, which stays open, and describes the written bytes as one segment."""

    def __init__(self, file: io.FileIO) -> None:
        self._file = file
        self._hasher = blake3()

    def writable(self) -> bool:
        return True

    def write(self, data: Any, /) -> int:
        byte_count = self._file.write(data)
        self._hasher.update(data[:byte_count])
        return byte_count

    def create_segment(self) -> Segment:
        return Segment(1, self._file.tell(), checksum=self._hasher.digest(BLOCK_CHECKSUM_BYTES))
