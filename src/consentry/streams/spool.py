"""Collects segments in an unlinked file, which a worker then hands to the node."""

import errno
import os
import shutil
import tempfile
from collections import defaultdict

from consentry.wire.storage import DISK_RESERVE_BYTES
from consentry.workers.encryption import write_fully
from consentry.workers.linux import create_memory_file
from consentry.workers.messages import Segment, SegmentFile

# Above this, the page cache of a file costs less CPU time than shared memory (journal/streams.md).
_MEMORY_BYTES_MAX = 256 << 10


class Spool:
    """Keeps a few segments in memory, and moves more to `directory`. All inputs share the file."""

    def __init__(self, directory: str) -> None:
        self.byte_count = 0
        self._directory = directory
        self._file = create_memory_file("segments")
        self._is_in_memory = True
        # Both by input index
        self._segments: defaultdict[int, list[Segment]] = defaultdict(list)
        self._offsets: defaultdict[int, list[int]] = defaultdict(list)

    def start_segment(self, segment: Segment, input_index: int = 0) -> None:
        """Raises `OSError` if the segment would take disk space that the ledger needs."""
        if self.byte_count + segment.byte_count > _MEMORY_BYTES_MAX:
            if shutil.disk_usage(self._directory).free < DISK_RESERVE_BYTES + segment.byte_count:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            if self._is_in_memory:
                self._move_to_disk()
        self._file.seek(self.byte_count)
        self._segments[input_index].append(segment)
        self._offsets[input_index].append(self.byte_count)
        self.byte_count += segment.padded_byte_count

    def write(self, data: memoryview) -> None:
        write_fully(self._file, data)

    def get_contents(self, input_index: int = 0) -> SegmentFile:
        """Call this after the last `start_segment`, which may replace the file."""
        return SegmentFile(self._file, self._segments[input_index], self._offsets[input_index])

    def _move_to_disk(self) -> None:
        with self._file as memory_file:
            self._file = tempfile.TemporaryFile(buffering=0, dir=self._directory)  # noqa: SIM115
            size, offset = memory_file.seek(0, os.SEEK_END), 0
            while offset < size:
                offset += os.sendfile(self._file.fileno(), memory_file.fileno(), offset, size)
        self._is_in_memory = False
