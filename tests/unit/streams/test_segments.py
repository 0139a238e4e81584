import random
import struct
from decimal import Decimal

import pyarrow
import pytest
from msgspec.structs import replace

from consentry.columnar.validation import validate_batch
from consentry.streams.codec.segments import (
    decode_checked_segment,
    decode_segment,
    encode_segment,
    read_columns,
    split_batch,
)
from consentry.workers.messages import Segment

BATCH = pyarrow.record_batch(
    {
        "number": range(1000),
        "text": ["abc", None] * 500,
        "category": pyarrow.array(["a", "b"] * 500).dictionary_encode(),
    }
)


def encode_batch(batch, *, is_compressed=False):
    segment, data = encode_segment(batch, is_compressed)
    return segment, bytes(data)


@pytest.mark.parametrize("is_compressed", [False, True])
def test_segment_round_trip(is_compressed):
    segment, data = encode_batch(BATCH, is_compressed=is_compressed)
    assert decode_segment(segment, data).equals(BATCH)
    assert (segment.byte_count < segment.arrow_byte_count) == is_compressed


def test_large_segment_without_buffers_has_no_size_of_zero():
    batch = pyarrow.record_batch({"nothing": pyarrow.nulls(20_000)})
    segment, data = encode_batch(batch)
    assert segment.unpacked_byte_count is None
    assert decode_segment(segment, data).equals(batch)


def read_segment(segment, data, column_types, indexes):
    batch = decode_checked_segment(segment, data, column_types)
    return [column.chunk(0) for column in read_columns([batch], indexes, column_types)]


@pytest.mark.parametrize("is_compressed", [False, True])
def test_large_segment_is_packed_and_read_with_its_declared_types(is_compressed):
    batch = pyarrow.record_batch(
        {
            "number": [-(2**31), None, 2**31 - 1] * 4000,
            "wide": [2**31, None, 0] * 4000,
            "amount": pyarrow.array([Decimal("1.25"), None, 0] * 4000, pyarrow.decimal64(12, 2)),
            "category": ["a", None, ""] * 4000,
            "long_text": ["a" * 3000, "", ""] + [""] * 11997,
        }
    ).slice(1)
    segment, data = encode_batch(batch, is_compressed=is_compressed)
    assert segment.byte_count < 0.8 * batch.nbytes
    assert segment.arrow_byte_count == batch.nbytes
    assert read_segment(segment, data, batch.schema.types, range(5)) == batch.columns
    assert read_segment(segment, data, batch.schema.types, [3]) == [batch["category"]]


@pytest.mark.parametrize("offset", [0, 3])
def test_compressed_segment_keeps_every_fixed_width_type(offset):
    generator = random.Random(offset)
    types = [
        *(pyarrow.int8(), pyarrow.int16(), pyarrow.int32(), pyarrow.int64(), pyarrow.uint64()),
        *(pyarrow.date32(), pyarrow.timestamp("ns", "UTC"), pyarrow.duration("us")),
        *(pyarrow.decimal32(9, 2), pyarrow.decimal64(18, 2), pyarrow.bool_()),
    ]
    buffers = [pyarrow.py_buffer(generator.randbytes(size)) for size in (1250, 80_000)]
    columns = [pyarrow.Array.from_buffers(item, 10_000, buffers) for item in types]
    batch = pyarrow.record_batch(columns, list(map(str, types))).slice(offset, 9001)
    assert decode_segment(*encode_batch(batch, is_compressed=True)).equals(batch)


def test_constant_high_bytes_cost_almost_nothing():
    generator = random.Random(1)
    batch = pyarrow.record_batch(
        {"id": [(7 << 40) + generator.getrandbits(16) for _ in range(122_880)]}
    )
    assert encode_batch(batch, is_compressed=True)[0].byte_count < 2.15 * len(batch)


@pytest.mark.parametrize("row_count", [10, 10_000])
@pytest.mark.parametrize(
    ("column", "column_type"),
    [
        pytest.param(["1"], pyarrow.int64(), id="text_for_integer"),
        pytest.param([1], pyarrow.float64(), id="integer_for_float"),
        pytest.param([2**40], pyarrow.int32(), id="wider_integer"),
    ],
)
def test_column_of_another_type_is_refused(column, column_type, row_count):
    segment, data = encode_batch(pyarrow.record_batch({"value": column * row_count}))
    with pytest.raises(ValueError, match="column types"):
        read_segment(segment, data, [column_type], [0])


@pytest.mark.parametrize("change", [{"unpacked_byte_count": 1000}, {"row_count": 200_000}])
def test_packed_columns_beyond_the_declared_sizes_are_refused(change):
    segment, data = encode_batch(pyarrow.record_batch({"value": [7] * 10_000}))
    with pytest.raises(ValueError, match="do not fit"):
        decode_segment(replace(segment, **change), data)


@pytest.mark.parametrize("is_compressed", [False, True])
def test_packed_segment_keeps_columns_without_an_encoding_in_order(is_compressed):
    columns = {"list": [[1], None], "id": [1, 2], "flag": [True, None], "text": ["a", "b"]}
    batch = pyarrow.record_batch({name: values * 3000 for name, values in columns.items()})
    segment, data = encode_batch(batch, is_compressed=is_compressed)
    assert segment.unpacked_byte_count
    assert decode_segment(segment, data).equals(batch)


@pytest.mark.parametrize("row_count", [8, 8000])
def test_segment_omits_the_contents_of_null_slots(row_count):
    def encode_with_hidden_value(value):
        values = struct.pack("<2q", 2**62, value) * (row_count // 2)
        buffers = [pyarrow.py_buffer(data) for data in (b"\x55" * (row_count // 8), values)]
        column = pyarrow.Array.from_buffers(pyarrow.int64(), row_count, buffers)
        return encode_batch(pyarrow.record_batch({"id": column}).slice(2))

    assert encode_with_hidden_value(0) == encode_with_hidden_value(123456789)


def test_oversized_batch_is_split_in_order():
    batch = pyarrow.record_batch({"text": [str(index) * (1 << 20) for index in range(40)]})
    pieces = list(split_batch(batch))
    assert max(encode_batch(piece)[0].byte_count for piece in pieces) < 17 << 20
    assert pyarrow.concat_batches(pieces).equals(batch)


def test_wrong_row_count_is_refused():
    segment, data = encode_batch(BATCH)
    with pytest.raises(ValueError, match="row_count=999"):
        decode_segment(Segment(999, segment.byte_count), data)


def test_decompression_stops_at_the_declared_size():
    segment, data = encode_batch(BATCH, is_compressed=True)
    with pytest.raises(ValueError, match="byte_count=100"):
        decode_segment(Segment(1000, segment.byte_count, 100), data)


@pytest.mark.parametrize("column", ["number", "category"])
def test_arrow_buffer_compression_is_refused(column):
    batch = BATCH.select([column])
    sink = pyarrow.BufferOutputStream()
    options = pyarrow.ipc.IpcWriteOptions(compression="zstd")
    with pyarrow.ipc.new_stream(sink, batch.schema, options=options) as writer:
        writer.write_batch(batch)
    data = sink.getvalue()
    with pytest.raises(ValueError, match="compression"):
        decode_segment(Segment(1000, data.size), data)


def test_string_offset_outside_its_buffer_is_refused():
    segment, data = encode_batch(pyarrow.record_batch({"text": ["a" * 77, "b"]}))
    data = data.replace(struct.pack("<3i", 0, 77, 78), struct.pack("<3i", 0, 1 << 30, 78))
    with pytest.raises(ValueError, match="ffset"):
        validate_batch(decode_segment(segment, data))


@pytest.mark.parametrize("row_count", [4, 3000])
def test_corrupt_metadata_raises_only_expected_errors(row_count):
    batch = pyarrow.concat_batches([BATCH] * 3).slice(0, row_count)
    segment, data = encode_batch(batch, is_compressed=row_count > 4)
    generator = random.Random(1)
    refusal_count = 0
    for _ in range(2000):
        corrupt = bytearray(data)
        corrupt[generator.randrange(len(data))] = generator.randrange(256)
        try:
            validate_batch(decode_segment(segment, bytes(corrupt)))
        except (ValueError, OSError, pyarrow.ArrowException):
            refusal_count += 1
    assert refusal_count > 100


def create_payments(row_count, key_bit_count):
    generator = random.Random(0)

    def draw_column(create_value, arrow_type):
        values = [create_value() if generator.random() > 0.1 else None for _ in range(row_count)]
        return pyarrow.array(values, arrow_type)

    def draw_key():
        return generator.getrandbits(key_bit_count) - (1 << key_bit_count - 1)

    return pyarrow.record_batch(
        {
            "key": draw_column(draw_key, pyarrow.int64()),
            "total": draw_column(lambda: generator.randint(-9, 99), pyarrow.decimal128(38, 2)),
            "uuid": draw_column(lambda: generator.randbytes(16), pyarrow.binary(16)),
            "channel": draw_column(lambda: generator.choice(["a", "bc"]), pyarrow.string()),
            "city": draw_column(lambda: str(generator.randrange(300)), pyarrow.string()),
            "text": draw_column(lambda: str(generator.random()), pyarrow.string()),
            "code": draw_column(lambda: f"{generator.getrandbits(32):09x}", pyarrow.string()),
        }
    ).slice(3)


@pytest.mark.parametrize(
    ("key_bit_count", "omitted_name"), [(22, "uuid"), (64, "uuid"), (22, "key")]
)
def test_unordered_segment_has_the_same_rows_in_fewer_bytes(key_bit_count, omitted_name):
    batch = create_payments(20_000, key_bit_count).drop_columns(omitted_name)
    segment, data = encode_segment(batch, is_compressed=True, is_unordered=True)
    actual = decode_segment(segment, data)
    assert sorted(map(str, actual.to_pylist())) == sorted(map(str, batch.to_pylist()))
    assert segment.byte_count < encode_batch(batch, is_compressed=True)[0].byte_count - len(batch)


def test_unordered_segment_keeps_the_order_of_a_sequential_column():
    batch = create_payments(5000, 22)
    batch = batch.append_column("time", pyarrow.arange(0, len(batch)))
    assert decode_segment(*encode_segment(batch, True, is_unordered=True)).equals(batch)


def test_row_order_does_not_depend_on_the_slots_of_nulls():
    batch = create_payments(5000, 22).select(["key", "text"])
    key, generator = batch["key"], random.Random(1)
    slots = [generator.getrandbits(60) if value is None else value for value in key.to_pylist()]
    buffers = [pyarrow.array(item).buffers()[1] for item in (key.is_valid().to_pylist(), slots)]
    dirty_key = pyarrow.Array.from_buffers(key.type, len(key), buffers)
    actual, expected = (
        decode_segment(*encode_segment(item, True, is_unordered=True))
        for item in (batch.set_column(0, "key", dirty_key), batch)
    )
    assert actual.equals(expected)


def test_slice_is_not_padded_with_the_slot_of_a_later_null():
    hidden = b"excluded"
    buffers = [pyarrow.py_buffer(item) for item in (bytes([0b1101]), bytes(8) + hidden + bytes(16))]
    batch = pyarrow.record_batch(
        {"number": pyarrow.Array.from_buffers(pyarrow.int64(), 4, buffers)}
    )
    pieces = list(split_batch(batch, target_bytes=9))
    assert len(pieces) == 4
    assert not any(hidden in encode_batch(piece)[1] for piece in pieces)
