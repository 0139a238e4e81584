import numpy
import pyarrow
import pytest
from msgspec.structs import replace

from consentry.streams.buckets import encode_buckets
from consentry.streams.codec.fixed_text import (
    TextPacker,
    decode_fixed_text,
    encode_fixed_text,
    pack_records,
)
from consentry.streams.codec.segments import decode_segment
from consentry.workers.interface import BucketHash


def encode_values(values):
    packer = TextPacker()
    packer.extend_layout(values[:5])
    layout = packer.extend_layout(values[5:])
    return encode_fixed_text(layout, pack_records(layout, values))


def create_ids(count):
    return numpy.array([f"DE{n % 97:02}3704{n * 7919 % 10**6:06}" for n in range(count)], "S14")


@pytest.mark.parametrize("seed", range(40))
def test_any_bytes_survive(seed):
    random = numpy.random.default_rng(seed)
    count, width = random.integers(64, 700), random.integers(1, 65)
    ranges = random.choice([1, 1, 2, 3, 10, 17, 128, 129, 256], width)
    matrix = random.integers(0, 257 - ranges) + random.integers(0, ranges, (count, width))
    matrix[random.choice([0, -1, count // 2]), random.integers(width)] = random.choice([0, 255])
    values = matrix.astype(numpy.uint8).view(f"S{width}").ravel()
    assert decode_fixed_text(encode_values(values), count).tobytes() == values.tobytes()


def test_two_digits_share_a_plane_and_constant_bytes_have_none():
    assert len(encode_values(create_ids(1000)).blocks) == 4


@pytest.mark.parametrize(
    "fields",
    [{"bit_counts": b"\4"}, {"bit_counts": b"\x09" * 14}, {"blocks": []}, {"blocks": [b"x"] * 4}],
    ids=["too_few_bit_counts", "large_bit_count", "missing_plane", "short_plane"],
)
def test_malformed_encoding_is_refused(fields):
    with pytest.raises(ValueError, match=r"bit counts|zip|block"):
        decode_fixed_text(replace(encode_values(create_ids(1000)), **fields), 1000)


@pytest.mark.parametrize("last_value", ["é" * 7, "\0" * 14, "short", "", None])
@pytest.mark.parametrize("offset", [0, 3])
def test_buckets_keep_each_string_with_its_row(last_value, offset):
    texts = [*(item.decode() for item in create_ids(8999)), last_value]
    buckets = pyarrow.array([index % 3 for index in range(9000)], pyarrow.uint8())
    batch = pyarrow.record_batch({"text": texts, "id": range(9000), "bucket": buckets})[offset:]
    for bucket, (segment, data) in encode_buckets([batch], BucketHash("", 3, ""), True):
        expected = [{"text": texts[i], "id": i} for i in range(offset + bucket, 9000, 3)]
        assert decode_segment(segment, bytes(data)).to_pylist() == expected
