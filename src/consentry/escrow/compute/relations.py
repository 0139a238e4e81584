"""Presents Arrow data to DuckDB as a relation that is loaded while it is scanned.

Most Arrow calls release the GIL, and with several threads each release costs a thread wakeup. So
the unit of loading is a group of batches, handled in few calls on chunked arrays.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor, Future
from contextlib import contextmanager
from typing import TypeVar

import pyarrow

# DuckDB estimates a public Arrow stream at one row. This class, stable within the pinned version,
# also reports the row count and accepts a projection.
from duckdb._sources import ArrowScanSource

from consentry.escrow.store.packing import ArrowColumn
from consentry.ir.plan import Column
from consentry.model.errors import ConsentryError, RefusalReason, RefusedError
from consentry.model.thresholds import get_thresholds
from consentry.streams.codec.value_checks import find_misread_values
from consentry.workers.database import BATCH_ROW_COUNT

ItemT = TypeVar("ItemT")

_PREFETCH_GROUP_COUNT = 3  # More groups in flight cost page faults and GIL handoffs
_GROUP_COUNT_TARGET = 16
_GROUP_BYTES_MAX = 64 << 20

# Returns the columns of one group that have the given indexes.
GroupLoader = Callable[[Sequence[int]], list[ArrowColumn]]


class BatchSource(ArrowScanSource):
    """A relation that can be scanned repeatedly, and need not fit in memory.

    DuckDB reads a source under a lock, so `executor` runs expensive loaders ahead of the scan.
    """

    schema_is_stable = True

    def __init__(
        self,
        schema: pyarrow.Schema,
        row_count: int,
        loaders: list[GroupLoader],
        executor: Executor | None,
        casts: Sequence[Column] = (),
    ) -> None:
        super().__init__(None)
        self.casts = casts  # The true types of the columns that `schema` has in a packed form
        self.error: ConsentryError | None = None  # DuckDB passes on only the text of an error
        self._schema = schema
        self._row_count = row_count
        self._loaders = loaders
        self._executor = executor

    def __arrow_c_schema__(self) -> object:
        return self._schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self.stream(None, ())[0]

    def rows(self) -> int:
        return self._row_count

    def stream(
        self, columns: Sequence[int] | None, filters: Sequence[object]
    ) -> tuple[object, bool]:
        indexes = list(range(len(self._schema)) if columns is None else columns)
        schema = pyarrow.schema([self._schema.field(index) for index in indexes])
        reader = pyarrow.RecordBatchReader.from_batches(schema, self._iter_batches(indexes, schema))
        return reader.__arrow_c_stream__(), True

    def close(self) -> None:
        """Drop the references to the data, which DuckDB may release later."""
        self._loaders.clear()

    @contextmanager
    def _record_error(self) -> Iterator[None]:
        try:
            yield
        except ConsentryError as error:
            self.error = error
            raise

    def _iter_batches(
        self, indexes: list[int], schema: pyarrow.Schema
    ) -> Iterator[pyarrow.RecordBatch]:
        def load_group(loader: GroupLoader) -> list[pyarrow.RecordBatch]:
            with self._record_error():
                table = pyarrow.Table.from_arrays(loader(indexes), schema=schema)
                return list(table.to_batches(BATCH_ROW_COUNT))

        if self._executor is None or len(self._loaders) == 1:
            for loader in self._loaders:
                yield from load_group(loader)
            return
        pending: deque[Future[list[pyarrow.RecordBatch]]] = deque()
        for loader in self._loaders:
            pending.append(self._executor.submit(load_group, loader))
            if len(pending) > _PREFETCH_GROUP_COUNT:
                yield from pending.popleft().result()
        while pending:
            yield from pending.popleft().result()


def create_table_source(table: pyarrow.Table) -> BatchSource:
    def load_columns(indexes: Sequence[int]) -> list[ArrowColumn]:
        columns: list[ArrowColumn] = table.select(indexes).columns
        check_readable(chunk for column in columns for chunk in column.chunks)
        return columns

    return BatchSource(table.schema, table.num_rows, [load_columns], None)


def check_readable(arrays: Iterable[pyarrow.Array]) -> None:
    """Refuse the run rather than let SQL read other values than a function returned."""
    for description in filter(None, map(find_misread_values, arrays)):
        raise RefusedError(
            RefusalReason.EXECUTION_FAILED,
            None,
            f"SQL cannot read a function's {description} exactly. Return durations in "
            "microseconds or as integers, and categories in a list of variable size",
        )


def group_by_size(
    items: Iterable[ItemT], get_byte_count: Callable[[ItemT], int], total_bytes: int
) -> Iterator[list[ItemT]]:
    """Yield runs of `items`, which are expected to have `total_bytes` together."""
    bytes_min = get_thresholds().decoded_group_bytes_min
    target_bytes = min(max(total_bytes // _GROUP_COUNT_TARGET, bytes_min), _GROUP_BYTES_MAX)
    group, byte_count = [], 0
    for item in items:
        group.append(item)
        byte_count += get_byte_count(item)
        if byte_count >= target_bytes:
            yield group
            group, byte_count = [], 0
    if group:
        yield group
