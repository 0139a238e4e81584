import numpy
import pyarrow
import pytest

from consentry.streams import buckets as buckets_module
from consentry.streams.buckets import encode_buckets
from consentry.streams.codec.segments import SEGMENT_BYTES_TARGET, decode_segment
from consentry.workers.interface import BucketHash

ROW_COUNT = 30_000


def create_table(has_nested_columns):
    generator = numpy.random.default_rng(1)
    numbers = generator.permutation(ROW_COUNT).tolist()
    columns = {
        "id": [number * 1009 for number in numbers],
        "account": [f"DE{n % 89:02}{n % 5000:08}" if n % 7 else None for n in numbers],
        "channel": [["card", "instant", "", None][n % 4] for n in numbers],
        "text": [f"note {n}" for n in numbers],
    }
    if has_nested_columns:
        columns["is_even"] = [n % 2 == 0 for n in numbers]
        columns["items"] = [[n, None] if n % 3 else None for n in numbers]
        columns["blob"] = pyarrow.array([b"x" * (n % 20) for n in numbers], pyarrow.binary_view())
    # Bucket 9 has too few rows to be packed, and several buckets have none.
    buckets = generator.choice([0, 3, 9, 159], ROW_COUNT, p=[0.7, 0.19, 0.01, 0.1])
    return pyarrow.table(columns | {"bucket": buckets.astype(numpy.uint8)})


def encode_table(table, is_compressed=True, is_unordered=False):
    batches = [pyarrow.concat_batches([batch]) for batch in table.to_batches(7001)]
    return list(encode_buckets(batches, BucketHash("", 160, ""), is_compressed, is_unordered))


def decode_rows(segments):
    return [
        row | {"bucket": bucket}
        for bucket, (segment, data) in segments
        for row in decode_segment(segment, bytes(data)).to_pylist()
    ]


@pytest.mark.parametrize("has_nested_columns", [False, True])
@pytest.mark.parametrize("is_compressed", [False, True])
@pytest.mark.parametrize("buffered_row_count", [10_000, ROW_COUNT])
def test_bucket_keeps_its_rows_in_order(
    monkeypatch, has_nested_columns, is_compressed, buffered_row_count
):
    monkeypatch.setattr(buckets_module, "BUCKETED_ROW_COUNT_MAX", buffered_row_count)
    table = create_table(has_nested_columns)
    actual = sorted(decode_rows(encode_table(table, is_compressed)), key=lambda row: row["bucket"])
    assert actual == sorted(table.to_pylist(), key=lambda row: row["bucket"])


def test_unordered_rows_stay_in_their_buckets_and_take_fewer_bytes():
    table = create_table(has_nested_columns=False).select(["id", "channel", "bucket"])
    segments = encode_table(table, is_unordered=True)
    assert [bucket for bucket, _ in segments] == [0, 3, 9, 159]
    actual = sorted(decode_rows(segments), key=lambda row: row["id"])
    assert actual == table.sort_by("id").to_pylist()
    ordered_bytes = sum(len(data) for _, (_, data) in encode_table(table))
    assert sum(len(data) for _, (_, data) in segments) < 0.7 * ordered_bytes


def test_bucket_of_wide_rows_is_split_into_segments_of_the_target_size():
    texts = [f"{index:8000}" if index % 10 == 0 else "" for index in range(ROW_COUNT)]
    buckets = pyarrow.array([not text for text in texts], pyarrow.bool_()).cast(pyarrow.uint8())
    table = pyarrow.table({"text": texts, "bucket": buckets})
    segments = encode_table(table)
    assert max(segment.arrow_byte_count for _, (segment, _) in segments) <= SEGMENT_BYTES_TARGET
    assert decode_rows(segments) == sorted(table.to_pylist(), key=lambda row: row["bucket"])


def test_batch_is_freed_before_the_later_ones_are_read():
    table = create_table(has_nested_columns=False).select(["id", "account", "channel", "bucket"])
    allocated_bytes = []

    def iter_batches():
        for _ in range(10):
            allocated_bytes.append(pyarrow.total_allocated_bytes())
            yield pyarrow.concat_batches(table.to_batches())

    list(encode_buckets(iter_batches(), BucketHash("", 160, ""), True))
    assert allocated_bytes[-1] - allocated_bytes[0] < 2 * table.nbytes
