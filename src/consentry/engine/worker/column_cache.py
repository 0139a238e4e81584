"""Decoded columns of an owner's Parquet parts, shared by the scans of one sender."""

import os
import threading
import time
from collections import OrderedDict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import pyarrow

from consentry.model.plan import Column

_ENTRY_OVERHEAD_BYTES = 1024


class PartFile(NamedTuple):
    """One version of a file. A repaired or rewritten part matches no older entry."""

    path: str
    byte_count: int
    inode: int
    changed_at_ns: int


def identify_part(path: str) -> PartFile:
    status = os.stat(path)
    return PartFile(path, status.st_size, status.st_ino, status.st_ctime_ns)


@dataclass(slots=True)
class _Entry:
    array: pyarrow.Array
    byte_count: int
    used_at: float


class ColumnCache:
    """Evicts the least recently used columns above `byte_count_max`. Thread-safe."""

    def __init__(self, byte_count_max: int) -> None:
        self.byte_count_max = byte_count_max
        self.byte_count = 0
        self._entries: OrderedDict[tuple[PartFile, Column], _Entry] = OrderedDict()
        self._lock = threading.Lock()

    def get(self, part: PartFile, columns: Sequence[Column]) -> dict[Column, pyarrow.Array]:
        """Return those of `columns` that are cached."""
        arrays, now = {}, time.monotonic()
        with self._lock:
            for column in columns:
                if (entry := self._entries.get(key := (part, column))) is not None:
                    self._entries.move_to_end(key)
                    entry.used_at = now
                    arrays[column] = entry.array
        return arrays

    def put(self, part: PartFile, column: Column, array: pyarrow.Array) -> None:
        entry = _Entry(
            array, array.get_total_buffer_size() + _ENTRY_OVERHEAD_BYTES, time.monotonic()
        )
        with self._lock:
            if self._entries.setdefault((part, column), entry) is entry:
                self.byte_count += entry.byte_count
            while self.byte_count > self.byte_count_max:
                self._evict_oldest()

    def evict_idle(self, idle_seconds: float) -> None:
        deadline = time.monotonic() - idle_seconds
        with self._lock:
            while self._entries and next(iter(self._entries.values())).used_at <= deadline:
                self._evict_oldest()

    def _evict_oldest(self) -> None:
        self.byte_count -= self._entries.popitem(last=False)[1].byte_count
