"""The contents of a piece of a saved step.

Groups of batches are assigned round-robin to one or more step files, because the kernel serializes
writes to one file. A step file is an encrypted object with separate records for each column of each
group, so that a reader decrypts only the columns that it uses. Then come an index and its size.
"""

import contextlib
import struct
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor, Future
from functools import partial
from itertools import cycle, zip_longest

import msgspec
import pyarrow
from msgspec import Struct

from consentry.escrow.compute.relations import BatchSource, GroupLoader, group_by_size
from consentry.escrow.store.column_records import (
    ColumnEntry,
    get_integer_type,
    read_column,
    write_flat_column,
)
from consentry.escrow.store.packing import DECIMAL32_DIGIT_COUNT, DICTIONARY_TYPE, ArrowColumn
from consentry.ir.plan import Column
from consentry.model.encoding import encode
from consentry.model.errors import UnavailableError
from consentry.streams.codec.segments import split_batch
from consentry.wire.saved_steps import DamagedStepError
from consentry.workers.encryption import TAG_BYTES, ObjectReader, ObjectWriter
from consentry.workers.messages import ObjectFile, ObjectSummary

_INDEX_SIZE = struct.Struct("<Q")
_ALL_GROUPS = slice(None)
_INTEGER_SQL_TYPES = {16: "SMALLINT", 32: "INTEGER", 64: "BIGINT"}


class _GroupEntry(Struct, frozen=True, array_like=True):
    row_count: int
    columns: list[ColumnEntry]


class _StepFileIndex(Struct, frozen=True, array_like=True):
    schema: bytes
    step_file_count: int
    groups: list[_GroupEntry]


class _StepFileWriter:
    def __init__(self, target: ObjectFile) -> None:
        self._writer = ObjectWriter(target, has_checksum=False)
        self._groups: list[_GroupEntry] = []

    def write_group(self, batches: list[pyarrow.RecordBatch]) -> None:
        table = pyarrow.Table.from_batches(batches)
        columns = [write_flat_column(self._writer, column) for column in table.columns]
        self._groups.append(_GroupEntry(table.num_rows, columns))

    def finish(self, schema: pyarrow.Schema, step_file_count: int) -> ObjectSummary:
        index = encode(
            _StepFileIndex(schema.serialize().to_pybytes(), step_file_count, self._groups)
        )
        self._writer.write_record(index)
        self._writer.write_record(_INDEX_SIZE.pack(len(index)), is_last=True)
        return self._writer.get_summary(sum(group.row_count for group in self._groups))


def write_saved_step(
    reader: pyarrow.RecordBatchReader,
    step_files: Sequence[ObjectFile],
    executor: Executor,
    expected_bytes: int,
) -> list[ObjectSummary]:
    writers = [_StepFileWriter(step_file) for step_file in step_files]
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


def open_saved_step(
    pieces: Sequence[Sequence[ObjectFile]], executor: Executor | None, share: slice = _ALL_GROUPS
) -> BatchSource:
    """Return the groups `share` of the concatenated `pieces`, each a sequence of step files."""
    groups: list[tuple[ObjectReader, _GroupEntry]] = []
    for step_files in pieces:
        with _report_damage():
            readers = [ObjectReader(step_file) for step_file in step_files]
            indexes = [_read_index(reader) for reader in readers]
        if {index.step_file_count for index in indexes} != {len(step_files)}:
            raise DamagedStepError(f"the piece is incomplete: step_file_count={len(step_files)}")
        for step_file_groups in zip_longest(*(index.groups for index in indexes)):
            groups += [item for item in zip(readers, step_file_groups, strict=True) if item[1]]
    groups = groups[share]
    fields, casts = [], []
    for index, field in enumerate(pyarrow.ipc.read_schema(pyarrow.py_buffer(indexes[0].schema))):
        entries = [group.columns[index] for _, group in groups]
        output_type, sql_type = _choose_output_type(field.type, entries)
        fields.append(field.with_type(output_type))
        if sql_type is not None:
            casts.append(Column(field.name, sql_type))
    schema = pyarrow.schema(fields)
    loaders: list[GroupLoader] = [partial(_load_columns, schema.types, *item) for item in groups]
    return BatchSource(
        schema, sum(group.row_count for _, group in groups), loaders, executor, casts
    )


@contextlib.contextmanager
def _report_damage() -> Iterator[None]:
    try:
        yield
    except UnavailableError as error:
        raise DamagedStepError(str(error)) from None


def _choose_output_type(
    column_type: pyarrow.DataType, entries: list[ColumnEntry]
) -> tuple[pyarrow.DataType, str | None]:
    """Return the type in which DuckDB reads a column, and the SQL type to cast it to, if any."""
    # DuckDB reads a dictionary faster than the strings that it stands for.
    if entries and all(entry.is_dictionary for entry in entries):
        return DICTIONARY_TYPE, None
    # It also widens numbers faster than a loader, but the cast does not pay for a single group.
    bit_widths = [entry.layout.bit_width for entry in entries if entry.layout is not None]
    if len(entries) > 1 and len(bit_widths) == len(entries):
        if pyarrow.types.is_signed_integer(column_type):
            if max(bit_widths) < column_type.bit_width:
                return get_integer_type(max(bit_widths)), _INTEGER_SQL_TYPES[column_type.bit_width]
        elif pyarrow.types.is_decimal64(column_type):
            precision, scale = column_type.precision, column_type.scale
            if max(bit_widths) <= 32 and scale <= DECIMAL32_DIGIT_COUNT < precision:
                sql_type = f"DECIMAL({precision},{scale})"
                return pyarrow.decimal32(DECIMAL32_DIGIT_COUNT, scale), sql_type
    return column_type, None


def _read_index(reader: ObjectReader) -> _StepFileIndex:
    offset = reader.byte_count - _INDEX_SIZE.size - TAG_BYTES
    (index_size,) = _INDEX_SIZE.unpack(reader.read_record(offset, _INDEX_SIZE.size))
    index = reader.read_record(offset - index_size - TAG_BYTES, index_size)
    return msgspec.msgpack.decode(index, type=_StepFileIndex)


def _load_columns(
    types: list[pyarrow.DataType], reader: ObjectReader, group: _GroupEntry, indexes: Sequence[int]
) -> list[ArrowColumn]:
    with _report_damage():
        return [
            read_column(reader, group.columns[index], group.row_count, types[index])
            for index in indexes
        ]
