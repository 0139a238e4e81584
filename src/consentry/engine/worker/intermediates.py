"""The contents of saved steps and partial outputs.

Batches are dealt out in turn to one or more stripes, because the kernel serializes writes to one
file. A stripe is an encrypted object with a record for each column of each batch, so that a reader
decrypts only the columns that it uses. Then come an index and the size of the index.
"""

import struct
from collections import deque
from collections.abc import Sequence
from concurrent.futures import Executor, Future
from functools import partial
from itertools import cycle, zip_longest

import msgspec
import pyarrow
from msgspec import Struct

from consentry.engine.encryption import TAG_BYTES, ObjectReader, ObjectWriter
from consentry.engine.messages import ObjectFile, ObjectSummary
from consentry.engine.worker.packing import DICTIONARY_TYPE, pack_column, unpack_column
from consentry.engine.worker.relations import BatchLoader, BatchSource
from consentry.engine.worker.segments import split_batch
from consentry.model.encoding import encode
from consentry.model.errors import UnavailableError

_BATCH_BYTES_TARGET = 48 << 20
_INDEX_SIZE = struct.Struct("<Q")
_WRITE_OPTIONS = pyarrow.ipc.IpcWriteOptions(use_threads=False)
_READ_OPTIONS = pyarrow.ipc.IpcReadOptions(use_threads=False)


class _ColumnEntry(Struct, frozen=True, array_like=True):
    """A record that holds an Arrow IPC stream with one packed column."""

    offset: int
    byte_count: int
    is_dictionary: bool


class _BatchEntry(Struct, frozen=True, array_like=True):
    row_count: int
    columns: list[_ColumnEntry]


class _StripeIndex(Struct, frozen=True, array_like=True):
    schema: bytes
    stripe_count: int
    batches: list[_BatchEntry]


class _StripeWriter:
    def __init__(self, target: ObjectFile) -> None:
        self._writer = ObjectWriter(target)
        self._batches: list[_BatchEntry] = []

    def write_batch(self, batch: pyarrow.RecordBatch) -> None:
        columns = [self._write_column(pack_column(column)) for column in batch.columns]
        self._batches.append(_BatchEntry(batch.num_rows, columns))

    def finish(self, schema: pyarrow.Schema, stripe_count: int) -> ObjectSummary:
        index = encode(_StripeIndex(schema.serialize().to_pybytes(), stripe_count, self._batches))
        self._writer.write_record(index)
        self._writer.write_record(_INDEX_SIZE.pack(len(index)), is_last=True)
        return self._writer.get_summary(sum(batch.row_count for batch in self._batches))

    def _write_column(self, column: pyarrow.Array) -> _ColumnEntry:
        batch = pyarrow.RecordBatch.from_arrays([column], [""])
        sink = pyarrow.BufferOutputStream()
        with pyarrow.ipc.new_stream(sink, batch.schema, options=_WRITE_OPTIONS) as writer:
            writer.write_batch(batch)
        data = memoryview(sink.getvalue()).cast("B")
        entry = _ColumnEntry(self._writer.offset, len(data), column.type == DICTIONARY_TYPE)
        self._writer.write_record(data)
        return entry


def write_intermediate(
    reader: pyarrow.RecordBatchReader, stripes: Sequence[ObjectFile], executor: Executor
) -> list[ObjectSummary]:
    writers = [_StripeWriter(stripe) for stripe in stripes]
    pieces = (piece for batch in reader for piece in split_batch(batch, _BATCH_BYTES_TARGET))
    pending: deque[Future[None]] = deque()
    for writer, piece in zip(cycle(writers), pieces):
        if len(pending) == len(writers):
            pending.popleft().result()  # The previous batch of `writer`
        pending.append(executor.submit(writer.write_batch, piece))
    for future in pending:
        future.result()
    return [writer.finish(reader.schema, len(writers)) for writer in writers]


def open_intermediate(
    objects: Sequence[Sequence[ObjectFile]], executor: Executor | None
) -> BatchSource:
    """Return the concatenation of `objects`, each a sequence of stripes, with equal schemas."""
    batches: list[tuple[ObjectReader, _BatchEntry]] = []
    for stripes in objects:
        readers = [ObjectReader(stripe) for stripe in stripes]
        indexes = [_read_index(reader) for reader in readers]
        if {index.stripe_count for index in indexes} != {len(stripes)}:
            raise UnavailableError(f"the stored object is incomplete: stripe_count={len(stripes)}")
        for entries in zip_longest(*(index.batches for index in indexes)):
            batches += [item for item in zip(readers, entries, strict=True) if item[1]]
    # DuckDB reads a dictionary faster than the strings that it stands for.
    schema = pyarrow.schema(
        field.with_type(DICTIONARY_TYPE)
        if batches and all(batch.columns[column_index].is_dictionary for _, batch in batches)
        else field
        for column_index, field in enumerate(
            pyarrow.ipc.read_schema(pyarrow.py_buffer(indexes[0].schema))
        )
    )
    types = schema.types
    loaders: list[BatchLoader] = [partial(_load_columns, types, *item) for item in batches]
    return BatchSource(schema, sum(batch.row_count for _, batch in batches), loaders, executor)


def _read_index(reader: ObjectReader) -> _StripeIndex:
    offset = reader.byte_count - _INDEX_SIZE.size - TAG_BYTES
    (index_size,) = _INDEX_SIZE.unpack(reader.read_record(offset, _INDEX_SIZE.size))
    index = reader.read_record(offset - index_size - TAG_BYTES, index_size)
    return msgspec.msgpack.decode(index, type=_StripeIndex)


def _load_columns(
    types: list[pyarrow.DataType], reader: ObjectReader, batch: _BatchEntry, indexes: Sequence[int]
) -> list[pyarrow.Array]:
    columns = []
    for index in indexes:
        entry = batch.columns[index]
        # Unlike `bytes`, this buffer is not cleared while the GIL is held.
        data = pyarrow.allocate_buffer(entry.byte_count)
        reader.read_record_into(entry.offset, memoryview(data).cast("B"))
        column = pyarrow.ipc.open_stream(data, options=_READ_OPTIONS).read_next_batch().column(0)
        columns.append(unpack_column(column, types[index]))
    return columns
