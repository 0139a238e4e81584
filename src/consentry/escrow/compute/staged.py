"""Presents the staged parts of a fragment as one relation, validating them as they are read."""

import contextlib
import io
import mmap
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import cache, partial
from itertools import compress

import pyarrow
import pyarrow.compute

from consentry.escrow.compute.relations import BatchSource, group_by_size
from consentry.escrow.store.packing import DICTIONARY_TYPE
from consentry.ir.plan import STAGED_ROW_ID
from consentry.model.errors import RefusalReason, RefusedError
from consentry.streams.codec.columns import STRING_DICTIONARY_TYPE
from consentry.streams.codec.segments import ParsedSegment, decode_checked_segment, read_columns
from consentry.workers import database
from consentry.workers.interface import Relation
from consentry.workers.messages import InputPart, Segment

# `row_number() OVER ()` would make the rest of its pipeline single-threaded.
_ROW_ID_FIELD = pyarrow.field(STAGED_ROW_ID, pyarrow.int64())
_OWNER_FIELD = pyarrow.field("_owner", DICTIONARY_TYPE)
_ALL_SEGMENTS = slice(None)
_MALFORMED_DATA_ERRORS = (ValueError, OSError, pyarrow.ArrowException)


@dataclass(frozen=True, slots=True)
class ColumnKeys:
    column_name: str
    values: pyarrow.ChunkedArray


@dataclass(slots=True)
class _StagedSegment:
    owner: str
    first_row_id: int
    segment: Segment
    data: pyarrow.Buffer
    column_types: list[pyarrow.DataType]
    batch: ParsedSegment | None = None  # Refers to `data`

    def decode(self) -> ParsedSegment:
        if self.batch is not None:
            return self.batch
        with _refuse_malformed_data(self.owner):
            return decode_checked_segment(self.segment, self.data, self.column_types)


def create_relation_source(
    relation: Relation,
    parts: list[InputPart],
    memory_bytes: int,
    executor: Executor | None,
    segments: slice = _ALL_SEGMENTS,
    keys: ColumnKeys | None = None,
) -> BatchSource:
    """Return those of `parts` that have the name of `relation`."""
    return create_fragment_source(
        database.get_arrow_schema(relation.columns),
        [part for part in parts if part.fragment_name == relation.name],
        relation.has_owner_column,
        memory_bytes,
        executor,
        has_row_ids=relation.has_row_ids,
        segments=segments,
        keys=keys,
    )


def create_fragment_source(
    schema: pyarrow.Schema,
    parts: list[InputPart],
    has_owner_column: bool,
    memory_bytes: int,
    executor: Executor | None,
    *,
    has_row_ids: bool = True,
    segments: slice = _ALL_SEGMENTS,
    keys: ColumnKeys | None = None,
) -> BatchSource:
    """Concatenate `parts` in order. Each batch is checked against `schema` before it is read.

    A segment that has none of `keys` is omitted.
    """
    staged = list(_map_segments(parts, schema.types))[segments]
    if keys is not None:
        has_key = partial(_has_key, schema.get_field_index(keys.column_name), keys.values)
        staged = list(compress(staged, (executor.map if executor else map)(has_key, staged)))
    arrow_bytes = sum(map(_get_arrow_bytes, staged))
    # Parsing is fastest on one thread. It reads from disk, and copies a misaligned buffer.
    if arrow_bytes < memory_bytes:
        for item in staged:
            if item.segment.uncompressed_byte_count is None:
                item.batch = item.decode()
    output_types = _choose_output_types(schema.types, staged)
    fields = map(pyarrow.Field.with_type, schema, output_types)
    groups = group_by_size(staged, _get_arrow_bytes, arrow_bytes)
    added_fields = [_ROW_ID_FIELD, _OWNER_FIELD][: has_row_ids + has_owner_column]
    return BatchSource(
        pyarrow.schema([*fields, *added_fields]),
        sum(item.segment.row_count for item in staged),
        [partial(_load_group, output_types, group) for group in groups],
        executor,
    )


def _has_key(index: int, keys: pyarrow.ChunkedArray, item: _StagedSegment) -> bool:
    with _refuse_malformed_data(item.owner):
        column = item.decode().read_column(index, item.column_types[index])
    if isinstance(column, pyarrow.ExtensionArray):
        column, keys = column.storage, keys.cast(column.storage.type)
    elif pyarrow.types.is_integer(column.type):  # Ids are often in order, and hashing is slower.
        bounds = pyarrow.compute.min_max(column)
        keys = keys.filter(pyarrow.compute.greater_equal(keys, bounds["min"]))
        keys = keys.filter(pyarrow.compute.less_equal(keys, bounds["max"]))
    return len(keys) > 0 and bool(pyarrow.compute.is_in(column, value_set=keys).true_count)


def _get_arrow_bytes(item: _StagedSegment) -> int:
    return item.segment.arrow_byte_count


def _map_segments(
    parts: list[InputPart], column_types: list[pyarrow.DataType]
) -> Iterator[_StagedSegment]:
    row_id, map_file = 0, cache(_map_file)
    for part in parts:
        row_id = row_id if part.first_row_id is None else part.first_row_id
        for segment, offset in part.data.iter_segments():
            segment_data = map_file(part.data.file).slice(offset, segment.byte_count)
            yield _StagedSegment(part.owner, row_id, segment, segment_data, column_types)
            row_id += segment.row_count


def _map_file(file: io.FileIO) -> pyarrow.Buffer:
    return pyarrow.py_buffer(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))


def _choose_output_types(
    column_types: list[pyarrow.DataType], staged: list[_StagedSegment]
) -> list[pyarrow.DataType]:
    """Present a string column as a dictionary if the first packed segment stores it as one."""
    sample = next((item for item in staged if item.segment.unpacked_byte_count), None)
    if sample is None or pyarrow.string() not in column_types:
        return column_types
    parsed = sample.decode()
    return [
        STRING_DICTIONARY_TYPE if parsed.has_string_dictionary(index) else column_type
        for index, column_type in enumerate(column_types)
    ]


def _load_group(
    output_types: list[pyarrow.DataType], group: list[_StagedSegment], indexes: Sequence[int]
) -> list[pyarrow.ChunkedArray]:
    staged_indexes = [index for index in indexes if index < len(output_types)]
    batches = [item.decode() for item in group]
    try:
        columns = read_columns(batches, staged_indexes, output_types)
    except _MALFORMED_DATA_ERRORS:
        for item, batch in zip(group, batches, strict=True):
            with _refuse_malformed_data(item.owner):
                read_columns([batch], staged_indexes, output_types)
        raise

    def get_column(index: int) -> pyarrow.ChunkedArray:
        if index < len(output_types):
            return columns[staged_indexes.index(index)]
        if index == len(output_types):
            ranges = ((item.first_row_id, item.segment.row_count) for item in group)
            return pyarrow.chunked_array([pyarrow.arange(i, i + count) for i, count in ranges])
        return _create_owner_column(group)

    return [get_column(index) for index in indexes]


@contextlib.contextmanager
def _refuse_malformed_data(owner: str) -> Iterator[None]:
    try:
        yield
    except _MALFORMED_DATA_ERRORS:
        raise RefusedError(
            RefusalReason.EXECUTION_FAILED,
            None,
            f"{owner} sent data that is not valid Arrow with the fragment's columns",
        ) from None


def _create_owner_column(group: list[_StagedSegment]) -> pyarrow.ChunkedArray:
    """Built from buffers, because `pyarrow.array` imports pandas."""
    zeros = pyarrow.py_buffer(bytes(max(item.segment.row_count for item in group)))
    chunks = []
    for item in group:
        name = item.owner.encode()
        offsets = pyarrow.py_buffer(bytes(4) + len(name).to_bytes(4, "little"))
        dictionary = pyarrow.StringArray.from_buffers(1, offsets, pyarrow.py_buffer(name))
        chunks.append(
            pyarrow.DictionaryArray.from_buffers(
                DICTIONARY_TYPE, item.segment.row_count, [None, zeros], dictionary
            )
        )
    return pyarrow.chunked_array(chunks)
