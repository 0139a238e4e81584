"""Divides a query's rows into hash buckets. Owners' scans and the escrow's stages share this."""

from collections.abc import Iterable, Iterator
from itertools import repeat

import duckdb
import numpy
import pyarrow

from consentry.model.errors import ConflictError
from consentry.streams.codec.columns import is_encodable
from consentry.streams.codec.integers import view_array
from consentry.streams.codec.segments import (
    SEGMENT_BYTES_TARGET,
    EncodedSegment,
    TableBuffer,
    clear_unencodable_null_slots,
    encode_segment,
    is_packable,
    split_batch,
)
from consentry.streams.codec.selection import RowSelection
from consentry.streams.protocol import SEGMENT_BYTES_MAX
from consentry.workers.database import BATCH_ROW_COUNT
from consentry.workers.interface import BucketHash
from consentry.workers.messages import BUCKETED_BYTES_MAX, BUCKETED_ROW_COUNT_MAX, LimitError

_ARROW_BYTES_MAX = 2 * BUCKETED_BYTES_MAX  # The rows of one bucket may be converted back to Arrow
_BUCKETS = numpy.arange(256, dtype=numpy.uint8)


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
    segments: Iterator[tuple[int, EncodedSegment]]
    if bucket_hash is None:
        segments = ((0, s) for b in batches for s in _encode_batch(b, is_compressed, is_unordered))
    else:
        segments = _encode_hashed_batches(batches, is_compressed, is_unordered)
    for bucket, (segment, data) in segments:
        if max(segment.byte_count, segment.arrow_byte_count) > SEGMENT_BYTES_MAX:
            raise LimitError(f"the row size limit of {SEGMENT_BYTES_MAX >> 20} MiB")
        yield bucket, (segment, data)


def _encode_batch(
    batch: pyarrow.RecordBatch, is_compressed: bool, is_unordered: bool
) -> Iterator[EncodedSegment]:
    return (encode_segment(piece, is_compressed, is_unordered) for piece in split_batch(batch))


def _encode_hashed_batches(
    batches: Iterable[pyarrow.RecordBatch], is_compressed: bool, is_unordered: bool
) -> Iterator[tuple[int, EncodedSegment]]:
    buffer = None
    for batch in filter(len, batches):
        if buffer is not None and not buffer.has_capacity(batch):
            yield from buffer.encode_buckets(is_unordered)
            buffer = None
        buffer = buffer or _BucketBuffer(batch, is_compressed)
        buffer.add_batch(batch)
    if buffer is not None:
        yield from buffer.encode_buckets(is_unordered)


class _BucketBuffer:
    """Orders each batch by bucket as it arrives, so that no step reads all rows at random."""

    def __init__(self, first_batch: pyarrow.RecordBatch, is_compressed: bool) -> None:
        schema = first_batch.schema.remove(first_batch.num_columns - 1)
        # A batch that is not full is usually the last, and its buckets may be too small to pack.
        keeps_text = len(first_batch) < BATCH_ROW_COUNT and not is_packable(
            min(int(numpy.bincount(_view_buckets(first_batch)).max()), BATCH_ROW_COUNT)
        )
        self._table = TableBuffer(schema, is_compressed, keeps_text)
        self._is_compressed = is_compressed
        self._column_indexes = range(len(schema))
        self._has_encodable_column = any(map(is_encodable, schema.types))
        self._bounds: list[list[int]] = []  # Of the buckets in each chunk
        self._row_count = 0
        self._arrow_byte_count = 0

    def has_capacity(self, batch: pyarrow.RecordBatch) -> bool:
        byte_count = batch.get_total_buffer_size()
        return (
            self._table.byte_count + byte_count <= BUCKETED_BYTES_MAX
            and self._arrow_byte_count + byte_count <= _ARROW_BYTES_MAX
            and self._row_count + len(batch) <= BUCKETED_ROW_COUNT_MAX
        )

    def add_batch(self, batch: pyarrow.RecordBatch) -> None:
        buckets = _view_buckets(batch)
        order = buckets.argsort(kind="stable")
        self._bounds.append([0, *buckets.searchsorted(_BUCKETS, "right", order).tolist()])
        self._table.add_batch(batch, order)
        self._row_count += len(batch)
        self._arrow_byte_count += batch.nbytes

    def encode_buckets(self, is_unordered: bool) -> Iterator[tuple[int, EncodedSegment]]:
        """Unless `is_unordered`, a bucket's rows keep their order."""
        row_counts = numpy.diff(self._bounds).sum(axis=0).tolist()
        buckets = [bucket for bucket, row_count in enumerate(row_counts) if row_count]
        if is_unordered:
            median_bucket = sorted(buckets, key=row_counts.__getitem__)[len(buckets) // 2]
            self._table.choose_sort_column(RowSelection(self._list_slices(median_bucket)))
        for bucket in buckets:
            segments = self._encode_bucket(self._list_slices(bucket), row_counts[bucket])
            yield from zip(repeat(bucket), segments)

    def _list_slices(self, bucket: int) -> list[slice]:
        return [slice(bounds[bucket], bounds[bucket + 1]) for bounds in self._bounds]

    def _encode_bucket(self, slices: list[slice], row_count: int) -> Iterator[EncodedSegment]:
        row_count_max = (
            self._row_count * (SEGMENT_BYTES_TARGET // 2) // (self._arrow_byte_count + 1)
        )
        piece_count = -(-row_count // min(max(row_count_max, 1), BATCH_ROW_COUNT))
        order = self._table.sort_rows(RowSelection(slices))
        pieces, row_counts = [order], [row_count]
        if piece_count > 1:
            arrays = numpy.array_split(
                numpy.arange(row_count) if order is None else order, piece_count
            )
            pieces, row_counts = list(arrays), list(map(len, arrays))
        if not (self._has_encodable_column and is_packable(row_counts[-1])):
            yield from self._encode_arrays(RowSelection(slices, pieces))
            return
        segments = self._table.pack_segments(RowSelection(slices, pieces), row_counts)
        for rows, (segment, data) in zip(pieces, segments, strict=True):
            # Its rows may be far wider than the others.
            if segment.arrow_byte_count > SEGMENT_BYTES_TARGET:
                yield from self._encode_arrays(RowSelection(slices, [rows]))
            else:
                yield segment, data

    def _encode_arrays(self, selection: RowSelection) -> Iterator[EncodedSegment]:
        for batch in self._table.iter_batches(selection, self._column_indexes):
            yield from _encode_batch(batch, self._is_compressed, False)


def _view_buckets(batch: pyarrow.RecordBatch) -> numpy.ndarray:
    return view_array(batch.column(batch.num_columns - 1), "u1")
