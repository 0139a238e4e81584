"""Divides a query's rows into hash buckets. Owners' scans and the escrow's stages share this."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import repeat

import duckdb
import numpy
import pyarrow
import pyarrow.compute

from consentry.model.errors import ConflictError
from consentry.streams.codec.integers import view_array
from consentry.streams.codec.segments import (
    EncodedSegment,
    clear_unencodable_null_slots,
    encode_segment,
    split_batch,
)
from consentry.streams.protocol import SEGMENT_BYTES_MAX
from consentry.workers.database import BATCH_ROW_COUNT
from consentry.workers.interface import BucketHash
from consentry.workers.messages import BUCKETED_BYTES_MAX, LimitError

BucketBatch = tuple[int, pyarrow.RecordBatch]


def check_engine_version(engine_version: str) -> None:
    """Another version may hash a key differently, which would lose matches without an error."""
    if engine_version != duckdb.__version__:
        raise ConflictError(
            f"engine_version={engine_version!r} differs from this node's {duckdb.__version__!r}"
        )


def format_bucket_query(sql: str, bucket_hash: BucketHash | None) -> str:
    """Return `sql`. With a hash, each row's bucket is an additional last column."""
    if bucket_hash is None:
        return sql
    check_engine_version(bucket_hash.engine_version)
    bucket = f"(({bucket_hash.sql}) % {bucket_hash.bucket_count}::UBIGINT)::UTINYINT"
    return f"SELECT *, {bucket} AS __consentry_bucket FROM (\n{sql}\n)"


def encode_buckets(
    batches: Iterable[pyarrow.RecordBatch],
    bucket_hash: BucketHash | None,
    is_compressed: bool,
    is_unordered: bool = False,
) -> Iterator[tuple[int, EncodedSegment]]:
    """Encode the output of `format_bucket_query`. Without a hash, every row is in bucket 0."""
    batches = map(clear_unencodable_null_slots, batches)
    for bucket, batch in _group_rows(batches) if bucket_hash else zip(repeat(0), batches):
        for piece in split_batch(batch):
            segment, data = encode_segment(piece, is_compressed, is_unordered)
            if max(segment.byte_count, segment.arrow_byte_count) > SEGMENT_BYTES_MAX:
                raise LimitError(f"the row size limit of {SEGMENT_BYTES_MAX >> 20} MiB")
            yield bucket, (segment, data)


def _group_rows(batches: Iterable[pyarrow.RecordBatch]) -> Iterator[BucketBatch]:
    """A bucket's rows keep their order, in which they compress well."""
    slices: defaultdict[int, list[pyarrow.RecordBatch]] = defaultdict(list)
    row_counts: Counter[int] = Counter()
    buffered_bytes = 0

    def flush_bucket(bucket: int) -> BucketBatch:
        del row_counts[bucket]
        rows = pyarrow.concat_batches(slices.pop(bucket))
        return bucket, rows if rows.schema == schema else rows.cast(schema)

    for batch in filter(len, batches):
        schema = batch.schema.remove(batch.num_columns - 1)
        for bucket, rows in _sort_by_bucket(batch):
            if bucket in slices and row_counts[bucket] + rows.num_rows > BATCH_ROW_COUNT:
                yield flush_bucket(bucket)
            slices[bucket].append(rows)
            row_counts[bucket] += rows.num_rows
        buffered_bytes += batch.get_total_buffer_size()
        if buffered_bytes >= BUCKETED_BYTES_MAX:
            yield from map(flush_bucket, sorted(slices))
            buffered_bytes = 0
    yield from map(flush_bucket, sorted(slices))


def _sort_by_bucket(batch: pyarrow.RecordBatch) -> Iterator[BucketBatch]:
    bucket_index = batch.num_columns - 1
    buckets, rows = batch.column(bucket_index), batch.remove_column(bucket_index)
    order = pyarrow.compute.array_sort_indices(buckets)  # A stable counting sort
    if (schema := pyarrow.schema(map(_replace_views, rows.schema))) != rows.schema:
        rows = rows.cast(schema)
    columns = [_reorder_column(column, order) for column in rows.columns]
    rows = pyarrow.RecordBatch.from_arrays(columns, schema=schema)
    runs, start = pyarrow.compute.run_end_encode(buckets.take(order)), 0
    for bucket, end in zip(runs.values.to_pylist(), runs.run_ends.to_pylist(), strict=True):
        yield bucket, rows.slice(start, end - start)
        start = end


def _reorder_column(column: pyarrow.Array, order: pyarrow.Array) -> pyarrow.Array:
    """NumPy moves strings of one length several times as fast as Arrow, and their offsets stay."""
    if column.type == pyarrow.string() and not (column.null_count or column.offset):
        _, offset_buffer, data_buffer = column.buffers()
        offsets = numpy.frombuffer(offset_buffer, "<i4", len(column) + 1)
        if not offsets[0] and (width := offsets[1]) and (numpy.diff(offsets) == width).all():
            values = numpy.frombuffer(data_buffer, f"V{width}", len(column))
            data = pyarrow.py_buffer(values.take(view_array(order, "<i8")))
            return pyarrow.Array.from_buffers(column.type, len(column), [None, offset_buffer, data])
    return pyarrow.compute.take(column, order, boundscheck=False)


def _replace_views(field: pyarrow.Field) -> pyarrow.Field:
    """`take` accepts no view, and a slice of one would carry the values of all buckets."""
    arrow_type = field.type
    if "binary_view" not in str(arrow_type):
        return field
    children = [_replace_views(arrow_type.field(index)) for index in range(arrow_type.num_fields)]
    if pyarrow.types.is_struct(arrow_type):
        return field.with_type(pyarrow.struct(children))
    if pyarrow.types.is_map(arrow_type):
        return field.with_type(pyarrow.map_(*children[0].type.fields))
    if children:
        return field.with_type(pyarrow.list_(children[0], getattr(arrow_type, "list_size", -1)))
    return field.with_type(pyarrow.binary())
