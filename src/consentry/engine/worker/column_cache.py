"""Decoded columns of an owner's Parquet parts, shared by the scans of one sender."""

import threading
import time
from collections import OrderedDict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pyarrow

from consentry.engine import database
from consentry.engine.part_file_system import mount_parts
from consentry.engine.worker.dictionaries import encode_strings
from consentry.engine.worker.segments import clear_null_slots
from consentry.engine.worker.sources import format_source
from consentry.model.cache import LruCache
from consentry.model.part_files import PartFile
from consentry.model.plan import Column

_ENTRY_OVERHEAD_BYTES = 1024
_MISSED_PART_COUNT_MAX = 1024


@dataclass(slots=True)
class _Entry:
    array: pyarrow.Array
    byte_count: int
    used_at: float


class ColumnCache:
    """Evicts the least recently used columns above `byte_count_max`. Thread-safe."""

    def __init__(self, byte_count_max: int) -> None:
        self.byte_count = 0
        self.scan_bytes_max = byte_count_max // 4  # So that no scan evicts everything else
        self._byte_count_max = byte_count_max
        self._entries: OrderedDict[tuple[str, Column], _Entry] = OrderedDict()
        self._missed_parts: LruCache[str, bool] = LruCache(_MISSED_PART_COUNT_MAX)
        self._loader = ThreadPoolExecutor(1)
        self._lock = threading.Lock()

    def get(self, part: PartFile, columns: Sequence[Column]) -> dict[Column, pyarrow.Array]:
        """Return those of `columns` that are cached."""
        arrays, now = {}, time.monotonic()
        with self._lock:
            for column in columns:
                if (entry := self._entries.get(key := (part.blob_id, column))) is not None:
                    self._entries.move_to_end(key)
                    entry.used_at = now
                    arrays[column] = entry.array
        return arrays

    def load(self, part: PartFile, columns: Sequence[Column]) -> dict[Column, pyarrow.Array]:
        """Like `get`, but decode the missing columns, unless they exceed `scan_bytes_max`."""
        arrays = self.get(part, columns)
        missing_columns = [column for column in columns if column not in arrays]
        if missing_columns and (batch := self._decode_columns(part, missing_columns)):
            for column, array in zip(
                missing_columns, map(encode_strings, batch.columns), strict=True
            ):
                arrays[column] = array
                self._put(part, column, array)
        return arrays

    def record_miss(self, part: PartFile, columns: Sequence[Column]) -> None:
        """From the second miss of `part` on, load `columns` in the background if they fit.

        A table that is scanned once, or that exceeds the cache, then causes no wasted decoding.
        """

        def load_without_eviction() -> None:
            if self.byte_count + self.scan_bytes_max <= self._byte_count_max:
                self.load(part, columns)

        with self._lock:
            if self._missed_parts.get(part.blob_id):
                self._loader.submit(load_without_eviction)  # The next scan reports a failure
            self._missed_parts.put(part.blob_id, True)

    def evict_idle(self, idle_seconds: float) -> None:
        deadline = time.monotonic() - idle_seconds
        with self._lock:
            while self._entries and next(iter(self._entries.values())).used_at <= deadline:
                self._evict_oldest()

    def _decode_columns(
        self, part: PartFile, columns: Sequence[Column]
    ) -> pyarrow.RecordBatch | None:
        batches, byte_count = [], 0
        with (
            mount_parts([part]),
            database.open_cursor() as cursor,
            database.open_reader(cursor, format_source([part], columns), {}) as reader,
        ):
            for batch in reader:
                batches.append(clear_null_slots(batch))
                byte_count += batch.get_total_buffer_size()
                if byte_count > self.scan_bytes_max:
                    return None
        # Copied even if there is one batch, whose buffers have the capacity of a full one.
        return pyarrow.concat_batches(batches) if batches else None

    def _put(self, part: PartFile, column: Column, array: pyarrow.Array) -> None:
        byte_count = array.get_total_buffer_size() + _ENTRY_OVERHEAD_BYTES
        with self._lock:
            if (key := (part.blob_id, column)) not in self._entries:
                self._entries[key] = _Entry(array, byte_count, time.monotonic())
                self.byte_count += byte_count
            while self.byte_count > self._byte_count_max:
                self._evict_oldest()

    def _evict_oldest(self) -> None:
        self.byte_count -= self._entries.popitem(last=False)[1].byte_count
