"""Presents staged parts to DuckDB as relations that are decoded while they are scanned."""

import contextlib
import mmap
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future
from functools import partial
from typing import NamedTuple

import pyarrow

# DuckDB estimates a public Arrow stream at one row. This class, stable within the pinned version,
# also reports the row count and accepts a projection.
from duckdb._sources import ArrowScanSource

from consentry.engine.messages import InputPart, Segment
from consentry.engine.worker.packing import DICTIONARY_TYPE, WIDE_DICTIONARY_TYPE
from consentry.engine.worker.segments import decode_segment, read_columns
from consentry.model.errors import ConsentryError, RefusalReason, RefusedError
from consentry.model.plan import STAGED_ROW_ID

# `row_number() OVER ()` would make the rest of its pipeline single-threaded.
_ROW_ID_FIELD = pyarrow.field(STAGED_ROW_ID, pyarrow.int64())
_OWNER_FIELD = pyarrow.field("_owner", pyarrow.dictionary(pyarrow.int8(), pyarrow.string()))

_PREFETCH_BATCH_COUNT = 8
_PREFETCH_BYTES_MIN = 256 << 20

# Returns the columns of one batch that have the given indexes.
BatchLoader = Callable[[Sequence[int]], list[pyarrow.Array]]


class Executors(NamedTuple):
    """The threads that load batches ahead of DuckDB, and that write them."""

    light: Executor  # Short calls, for which more threads only contend for the GIL
    heavy: Executor


class BatchSource(ArrowScanSource):
    """A relation that can be scanned repeatedly, and need not fit in memory.

    DuckDB reads a source under a lock, so `executor` runs expensive loaders ahead of the scan.
    """

    schema_is_stable = True

    def __init__(
        self,
        schema: pyarrow.Schema,
        row_count: int,
        loaders: list[BatchLoader],
        executor: Executor | None,
    ) -> None:
        super().__init__(None)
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

    def _iter_batches(
        self, indexes: list[int], schema: pyarrow.Schema
    ) -> Iterator[pyarrow.RecordBatch]:
        def load_batch(loader: BatchLoader) -> pyarrow.RecordBatch:
            try:
                return pyarrow.RecordBatch.from_arrays(loader(indexes), schema=schema)
            except ConsentryError as error:
                self.error = error
                raise

        if self._executor is None:
            yield from map(load_batch, self._loaders)
            return
        pending: deque[Future[pyarrow.RecordBatch]] = deque()
        for loader in self._loaders:
            pending.append(self._executor.submit(load_batch, loader))
            if len(pending) > _PREFETCH_BATCH_COUNT:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()


class _StagedSegment(NamedTuple):
    owner: str
    first_row_id: int
    segment: Segment
    data: pyarrow.Buffer


def create_fragment_source(
    schema: pyarrow.Schema, parts: list[InputPart], has_owner_column: bool, executors: Executors
) -> BatchSource:
    """Concatenate `parts` in order. Each batch is checked against `schema` before it is read."""
    staged = list(_map_segments(parts))
    segments = [item.segment for item in staged]
    executor = None
    if any(segment.uncompressed_byte_count for segment in segments):
        executor = executors.heavy
    elif sum(segment.arrow_byte_count for segment in segments) > _PREFETCH_BYTES_MIN:
        executor = executors.light
    column_types = schema.types
    output_types = _choose_output_types(column_types, staged)
    fields = map(pyarrow.Field.with_type, schema, output_types)
    return BatchSource(
        pyarrow.schema([*fields, _ROW_ID_FIELD, *([_OWNER_FIELD] if has_owner_column else [])]),
        sum(segment.row_count for segment in segments),
        [partial(_load_segment, column_types, output_types, item) for item in staged],
        executor,
    )


def _map_segments(parts: list[InputPart]) -> Iterator[_StagedSegment]:
    row_id = 0
    for part in parts:
        if not part.data.segments:
            continue
        data = pyarrow.py_buffer(mmap.mmap(part.data.file.fileno(), 0, access=mmap.ACCESS_READ))
        offset = 0
        for segment in part.data.segments:
            yield _StagedSegment(
                part.owner, row_id, segment, data.slice(offset, segment.byte_count)
            )
            row_id += segment.row_count
            offset += segment.padded_byte_count


def _choose_output_types(
    column_types: list[pyarrow.DataType], staged: list[_StagedSegment]
) -> list[pyarrow.DataType]:
    """Present a string column as a dictionary if the first packed segment stores it as one."""
    sample = next((item for item in staged if item.segment.unpacked_byte_count), None)
    if sample is None or pyarrow.string() not in column_types:
        return column_types
    with _refuse_malformed_data(sample.owner):
        packed_types = decode_segment(sample.segment, sample.data).schema.types
        return [
            WIDE_DICTIONARY_TYPE if pair == (pyarrow.string(), DICTIONARY_TYPE) else pair[0]
            for pair in zip(column_types, packed_types, strict=True)
        ]


def _load_segment(
    column_types: list[pyarrow.DataType],
    output_types: list[pyarrow.DataType],
    staged: _StagedSegment,
    indexes: Sequence[int],
) -> list[pyarrow.Array]:
    owner, first_row_id, segment, data = staged
    staged_indexes = [index for index in indexes if index < len(column_types)]
    with _refuse_malformed_data(owner):
        columns = read_columns(segment, data, column_types, staged_indexes, output_types)

    def get_column(index: int) -> pyarrow.Array:
        if index < len(column_types):
            return columns[staged_indexes.index(index)]
        if index == len(column_types):
            return pyarrow.arange(first_row_id, first_row_id + segment.row_count)
        return _repeat_owner(owner, segment.row_count)

    return [get_column(index) for index in indexes]


@contextlib.contextmanager
def _refuse_malformed_data(owner: str) -> Iterator[None]:
    try:
        yield
    except (ValueError, OSError, pyarrow.ArrowException):
        raise RefusedError(
            RefusalReason.EXECUTION_FAILED,
            None,
            f"{owner} sent data that is not valid Arrow with the fragment's columns",
        ) from None


def _repeat_owner(owner: str, row_count: int) -> pyarrow.Array:
    """Built from buffers, because `pyarrow.array` imports pandas."""
    name = owner.encode()
    offsets = pyarrow.py_buffer(bytes(4) + len(name).to_bytes(4, "little"))
    dictionary = pyarrow.StringArray.from_buffers(1, offsets, pyarrow.py_buffer(name))
    return pyarrow.DictionaryArray.from_buffers(
        _OWNER_FIELD.type, row_count, [None, pyarrow.py_buffer(bytes(row_count))], dictionary
    )
