"""Evaluates a fragment over an owner's Parquet parts."""

import contextlib
import itertools
import threading
from collections.abc import Generator, Iterator
from typing import Any

import duckdb
import pyarrow
from blake3 import blake3
from msgspec.structs import replace

from consentry.engine import database
from consentry.engine.interface import Scan
from consentry.engine.worker.column_cache import ColumnCache
from consentry.engine.worker.exact_export import format_exact_query
from consentry.engine.worker.pruning import PartFilter
from consentry.engine.worker.segments import (
    EncodedSegment,
    clear_null_slots,
    encode_segment,
    merge_batches,
    split_batch,
)
from consentry.engine.worker.selections import Arrays, Selection, create_selection
from consentry.engine.worker.sources import format_query, open_source
from consentry.model.description import describe_fragment_failure
from consentry.model.errors import RefusalReason, RefusedError, UnavailableError
from consentry.model.part_files import PartFile
from consentry.model.plan import Fragment
from consentry.model.tables import OWNER_COLUMN_NAME

_READ_BYTES = 2 << 20
_QUICK_SCAN_BYTES_MAX = 4 << 20
# DuckDB filters a larger part faster than the cache can load it, so a scan does not wait for that.
_SMALL_PART_BYTES_MAX = 8 << 20
_PRUNED_SCAN_BYTES_MIN = 4 << 20  # Below this, finding the bounds costs more than they save


class ScanReader:
    """Produces the segments of a scan. Create it on one thread; its methods may run on any."""

    def __init__(self, scan: Scan, member: str, cache: ColumnCache, is_compressed: bool) -> None:
        self.row_count = 0
        self.hasher = blake3()
        self.is_finished = False
        self.is_quick = False  # Whether reading costs less than handing it to another thread
        self._scan = scan
        self._values = _get_parameter_values(scan, member)
        self._cache = cache
        self._cursor: database.Cursor | None = None
        self._lock = threading.Lock()
        self._interrupt_lock = threading.Lock()
        with _hide_engine_errors(scan.fragment, member):
            self._segments = self._iter_segments(self._choose_batches(), member, is_compressed)

    def read_segments(self) -> list[EncodedSegment]:
        """Return the next segments. A small scan finishes in one call."""
        segments: list[EncodedSegment] = []
        with self._lock:
            for item in self._segments:
                segments.append(item)
                if sum(segment.byte_count for segment, _ in segments) >= _READ_BYTES:
                    break
        return segments

    def interrupt(self) -> None:
        """Make a running `read_segments` fail."""
        with self._interrupt_lock, contextlib.suppress(duckdb.ConnectionException):
            if self._cursor is not None:
                self._cursor.interrupt()

    def close(self) -> None:
        with self._lock:
            self._segments.close()

    def _choose_batches(self) -> Iterator[pyarrow.RecordBatch]:
        scan = self._scan
        selection = create_selection(scan.fragment.sql, scan.table_columns, self._values)
        if selection is None or scan.partition is not None:
            return self._run_query(scan.parts)  # DuckDB prunes by the footers, which it caches
        if selection.predicate is None or _sum_bytes(scan.parts) < _PRUNED_SCAN_BYTES_MIN:
            return self._select_from_parts(selection, scan.parts)
        part_filter = PartFilter(selection.predicate, self._values)
        if part_filter.has_bounds(scan.parts):
            return self._select_from_parts(selection, part_filter.select_parts(scan.parts))

        def select_on_reading_thread() -> Iterator[pyarrow.RecordBatch]:
            yield from self._select_from_parts(selection, part_filter.select_parts(scan.parts))

        return select_on_reading_thread()

    def _select_from_parts(
        self, selection: Selection, parts: tuple[PartFile, ...]
    ) -> Iterator[pyarrow.RecordBatch]:
        if _sum_bytes(parts) <= self._cache.scan_bytes_max:
            cached = {part: self._cache.get(part, selection.input_columns) for part in parts}
            arrays = [array for part in parts for array in cached[part].values()]
            self.is_quick = (
                len(arrays) == len(parts) * len(selection.input_columns)
                and sum(array.get_total_buffer_size() for array in arrays) <= _QUICK_SCAN_BYTES_MAX
            )
            selected = (self._select_rows(selection, part, cached[part]) for part in parts)
            return merge_batches(itertools.chain.from_iterable(selected), database.BATCH_ROW_COUNT)
        return self._run_query(parts)

    def _iter_segments(
        self, batches: Iterator[pyarrow.RecordBatch], member: str, is_compressed: bool
    ) -> Generator[EncodedSegment, None, None]:
        with _hide_engine_errors(self._scan.fragment, member):
            for batch in batches:
                for piece in split_batch(batch):
                    segment, data = encode_segment(piece, is_compressed)
                    self.row_count += segment.row_count
                    self.hasher.update(data)
                    yield segment, data
        self.is_finished = True

    def _run_query(self, parts: tuple[PartFile, ...]) -> Iterator[pyarrow.RecordBatch]:
        scan = replace(self._scan, parts=parts)
        with open_source(scan) as self._cursor:
            sql = format_exact_query(
                self._cursor,
                format_query(scan),
                self._values,
                scan.fragment.columns,
                is_lossless=True,
            )
            with database.open_reader(self._cursor, sql, self._values) as reader:
                yield from map(clear_null_slots, reader)
            with self._interrupt_lock:
                self._cursor = None  # Another scan may take it

    def _select_rows(
        self, selection: Selection, part: PartFile, arrays: Arrays
    ) -> Iterator[pyarrow.RecordBatch]:
        columns = selection.input_columns
        if len(arrays) < len(columns) and part.byte_count <= _SMALL_PART_BYTES_MAX:
            arrays = self._cache.load(part, columns)
        if len(arrays) == len(columns):
            yield selection.apply(arrays)
        else:
            yield from self._run_query((part,))
            self._cache.record_miss(part, columns)


def count_scan_rows(scan: Scan, member: str) -> int:
    with _hide_engine_errors(scan.fragment, member), open_source(scan) as cursor:
        values = _get_parameter_values(scan, member)
        table = database.open_reader(cursor, scan.fragment.count_sql, values).read_all()
        return int(table[0][0].as_py())


def _sum_bytes(parts: tuple[PartFile, ...]) -> int:
    return sum(part.byte_count for part in parts)


def _get_parameter_values(scan: Scan, member: str) -> dict[str, Any]:
    return database.get_parameter_values(scan.parameters) | {OWNER_COLUMN_NAME: member}


@contextlib.contextmanager
def _hide_engine_errors(fragment: Fragment, member: str) -> Iterator[None]:
    """The text of an error of DuckDB or Arrow can quote cell values."""
    try:
        yield
    except (duckdb.Error, pyarrow.ArrowException, OSError, MemoryError) as error:
        if database.is_storage_error(error) or database.is_memory_error(error):
            raise UnavailableError("the owner's node ran out of memory or disk space") from None
        message = describe_fragment_failure(fragment, member)
        raise RefusedError(RefusalReason.EXECUTION_FAILED, member, message) from None
