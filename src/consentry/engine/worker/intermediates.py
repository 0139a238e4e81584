"""The contents of saved steps and partial outputs.

Groups of batches are assigned round-robin to one or more stripes, because the kernel serializes
writes to one file. A stripe is an encrypted object with a record for each column of each group, so
that a reader decrypts only the columns that it uses. Then come an index and the size of the index.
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
from consentry.engine.worker.relations import BatchSource, GroupLoader, group_by_size
from consentry.engine.worker.segments import split_batch
from consentry.model.encoding import encode
from consentry.model.errors import UnavailableError

_INDEX_SIZE = struct.Struct("<Q")
_WRITE_OPTIONS = pyarrow.ipc.IpcWriteOptions(use_threads=False)
_READ_OPTIONS = pyarrow.ipc.IpcReadOptions(use_threads=False)


class _ColumnEntry(Struct, frozen=True, array_like=True):
    """A record that holds an Arrow IPC stream with one packed column."""

    offset: int
    byte_count: int
    is_dictionary: bool


class _GroupEntry(Struct, frozen=True, array_like=True):
    row_count: int
    columns: list[_ColumnEntry]


class _StripeIndex(Struct, frozen=True, array_like=True):
    schema: bytes
    stripe_count: int
    groups: list[_GroupEntry]


class _StripeWriter:
    def __init__(self, target: ObjectFile) -> None:
        self._writer = ObjectWriter(target)
        self._groups: list[_GroupEntry] = []

    def write_group(self, batches: list[pyarrow.RecordBatch]) -> None:
        table = pyarrow.Table.from_batches(batches)
        columns = [self._write_column(pack_column(column)) for column in table.columns]
        self._groups.append(_GroupEntry(table.num_rows, columns))

    def finish(self, schema: pyarrow.Schema, stripe_count: int) -> ObjectSummary:
        index = encode(_StripeIndex(schema.serialize().to_pybytes(), stripe_count, self._groups))
        self._writer.write_record(index)
        self._writer.write_record(_INDEX_SIZE.pack(len(index)), is_last=True)
        return self._writer.get_summary(sum(group.row_count for group in self._groups))

    def _write_column(self, column: pyarrow.ChunkedArray) -> _ColumnEntry:
        table = pyarrow.Table.from_arrays([column], [""])
        sink = pyarrow.BufferOutputStream()
        with pyarrow.ipc.new_stream(sink, table.schema, options=_WRITE_OPTIONS) as writer:
            writer.write_table(table)
        data = memoryview(sink.getvalue()).cast("B")
        entry = _ColumnEntry(self._writer.offset, len(data), column.type == DICTIONARY_TYPE)
        self._writer.write_record(data)
        return entry


def write_intermediate(
    reader: pyarrow.RecordBatchReader,
    stripes: Sequence[ObjectFile],
    executor: Executor,
    expected_bytes: int,
) -> list[ObjectSummary]:
    writers = [_StripeWriter(stripe) for stripe in stripes]
    batches = (piece for batch in reader for piece in split_batch(batch))
    groups = group_by_size(batches, pyarrow.RecordBatch.get_total_buffer_size, expected_bytes)
    pending: deque[Future[None]] = deque()
    for writer, group in zip(cycle(writers), groups):
        if len(pending) == len(writers):
            pending.popleft().result()  # The previous group of `writer`
        pending.append(executor.submit(writer.write_group, group))
    for future in pending:
        future.result()
    return [writer.finish(reader.schema, len(writers)) for writer in writers]


def open_intermediate(
    objects: Sequence[Sequence[ObjectFile]], executor: Executor | None
) -> BatchSource:
    """Return the concatenation of `objects`, each a sequence of stripes, with equal schemas."""
    groups: list[tuple[ObjectReader, _GroupEntry]] = []
    for stripes in objects:
        readers = [ObjectReader(stripe) for stripe in stripes]
        indexes = [_read_index(reader) for reader in readers]
        if {index.stripe_count for index in indexes} != {len(stripes)}:
            raise UnavailableError(f"the stored object is incomplete: stripe_count={len(stripes)}")
        for entries in zip_longest(*(index.groups for index in indexes)):
            groups += [item for item in zip(readers, entries, strict=True) if item[1]]
    # DuckDB reads a dictionary faster than the strings that it stands for.
    schema = pyarrow.schema(
        field.with_type(DICTIONARY_TYPE)
        if groups and all(group.columns[column_index].is_dictionary for _, group in groups)
        else field
        for column_index, field in enumerate(
            pyarrow.ipc.read_schema(pyarrow.py_buffer(indexes[0].schema))
        )
    )
    types = schema.types
    loaders: list[GroupLoader] = [partial(_load_columns, types, *item) for item in groups]
    return BatchSource(schema, sum(group.row_count for _, group in groups), loaders, executor)


def _read_index(reader: ObjectReader) -> _StripeIndex:
    offset = reader.byte_count - _INDEX_SIZE.size - TAG_BYTES
    (index_size,) = _INDEX_SIZE.unpack(reader.read_record(offset, _INDEX_SIZE.size))
    index = reader.read_record(offset - index_size - TAG_BYTES, index_size)
    return msgspec.msgpack.decode(index, type=_StripeIndex)


def _load_columns(
    types: list[pyarrow.DataType], reader: ObjectReader, group: _GroupEntry, indexes: Sequence[int]
) -> list[pyarrow.ChunkedArray]:
    columns = []
    for index in indexes:
        entry = group.columns[index]
        # Unlike `bytes`, this buffer is not cleared while the GIL is held.
        data = pyarrow.allocate_buffer(entry.byte_count)
        reader.read_record_into(entry.offset, memoryview(data).cast("B"))
        column = pyarrow.ipc.open_stream(data, options=_READ_OPTIONS).read_all().column(0)
        columns.append(unpack_column(column, types[index]))
    return columns
