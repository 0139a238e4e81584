import random
import uuid

import msgspec
import numpy
import pyarrow
import pytest
import zstandard

from consentry.streams.codec.column_buffer import ColumnBuffer, encode_array
from consentry.streams.codec.columns import (
    Dictionary,
    EncodedColumn,
    Text,
    decode_column,
)
from consentry.streams.codec.integers import Planes
from consentry.streams.codec.selection import RowSelection

ROW_COUNT = 20_000
INT64_MIN, INT64_MAX = -(2**63), 2**63 - 1


def draw_account(generator):
    return generator.randrange(16), generator.randrange(2**16)


def format_iban(bank, number):
    return f"{['DE', 'NL'][bank % 2]}{10 + number % 89}{37040000 + bank * 1013}{number:010}"


# The function of a generator and a row index that gives a value, its type, and its bytes at most
COLUMNS = {
    "constant": (lambda g, i: 7, pyarrow.int64(), 0.01),
    "sequence": (lambda g, i: 10**12 - 3 * i, pyarrow.int64(), 0.01),
    "sorted_times": (lambda g, i: i * 10**5 + g.randrange(100), pyarrow.timestamp("us"), 1),
    "whole_seconds": (lambda g, i: g.randrange(60_000) * 10**6, pyarrow.timestamp("us"), 2.1),
    "one_fraction": (lambda g, i: g.randrange(99) * 1000 + (i == 9000), pyarrow.int32(), 2.5),
    "clustered_ids": (lambda g, i: g.randrange(16) * 10**9 + i * 7 % 251, pyarrow.int64(), 1.6),
    "extremes": (lambda g, i: g.choice([INT64_MIN, -1, 0, INT64_MAX]), pyarrow.int64(), 0.4),
    "overflow": (lambda g, i: (2**63 - 9999 + i * 5) % 2**64, pyarrow.uint64(), 0.01),
    "random": (lambda g, i: g.randint(INT64_MIN, INT64_MAX), pyarrow.int64(), 8.1),
    "small": (lambda g, i: g.randint(-128, 127), pyarrow.int8(), 1.1),
    "floats": (lambda g, i: g.choice([0.0, -0.0, 1.5, float("inf")]), pyarrow.float64(), 0.4),
    "wide_decimals": (lambda g, i: g.randint(-99, 99), pyarrow.decimal128(38, 0), 1.3),
    "uuids": (lambda g, i: g.randbytes(16), pyarrow.uuid(), 16.1),
    "hot_uuids": (lambda g, i: random.Random(g.randrange(2000)).randbytes(16), pyarrow.uuid(), 3.3),
    "categories": (lambda g, i: g.choice(["card", "", "überweisung", "x"]), pyarrow.string(), 0.3),
    "hot_texts": (lambda g, i: f"é{int(g.paretovariate(0.3))}", pyarrow.string(), 1.6),
    "ibans": (lambda g, i: format_iban(*draw_account(g)), pyarrow.string(), 4.5),
    "hexadecimal": (lambda g, i: str(uuid.UUID(int=g.getrandbits(128))), pyarrow.string(), 17),
    "zero_bytes": (lambda g, i: f"\0{g.randrange(10**5):05}\0\0\0", pyarrow.string(), 2.3),
    "texts": (lambda g, i: f"Invoice {g.randrange(10**6)}", pyarrow.string(), 5),
    "empty_texts": (lambda g, i: "", pyarrow.string(), 0.01),
}


def create_column(name, null_share=0.0, row_count=ROW_COUNT):
    draw_value, column_type, _ = COLUMNS[name]
    generator = random.Random(name)
    values = [draw_value(generator, index) for index in range(row_count)]
    values = [None if generator.random() < null_share else value for value in values]
    return pyarrow.array(values, column_type)


def encode_bytes(column, is_compressed=True):
    return msgspec.msgpack.encode(encode_array(column, is_compressed))


def decode_bytes(data, column):
    encoded = msgspec.msgpack.decode(data, type=EncodedColumn)
    decoded = decode_column(encoded, len(column), column.type)
    decoded.validate(full=pyarrow.types.is_string(column.type))
    return decoded if decoded.type == column.type else decoded.dictionary_decode()


@pytest.mark.parametrize("name", COLUMNS)
@pytest.mark.parametrize("null_share", [0, 0.3, 0.9995, 1])
def test_column_round_trip(name, null_share):
    column = create_column(name, null_share, 10_000)
    for rows in (column, column.slice(3, 9001), column.slice(5, 1)):
        for is_compressed in (False, True):
            assert decode_bytes(encode_bytes(rows, is_compressed), rows).equals(rows)


@pytest.mark.parametrize("name", COLUMNS)
def test_encoded_size(name):
    assert len(encode_bytes(create_column(name))) / ROW_COUNT <= COLUMNS[name][2]


@pytest.mark.parametrize("name", COLUMNS)
def test_encoding_is_independent_of_null_slots_and_of_rows_outside_the_slice(name):
    column = create_column(name, row_count=5000)
    storage = getattr(column, "storage", column)
    bitmap = pyarrow.py_buffer(random.Random(1).randbytes(625))
    masked = pyarrow.Array.from_buffers(storage.type, 5000, [bitmap, *storage.buffers()[1:]])
    rows = masked.slice(11, 4001)
    copy = rows.take(pyarrow.arange(0, len(rows)))
    assert encode_bytes(rows) == encode_bytes(copy)


@pytest.mark.parametrize("name", COLUMNS)
@pytest.mark.parametrize("null_share", [0, 0.3, 0.9995, 1])
@pytest.mark.parametrize("is_compressed", [False, True])
def test_pieces_have_the_selected_rows_of_several_chunks(name, null_share, is_compressed):
    check_selections(create_column(name, null_share, 6000), is_compressed)


@pytest.mark.parametrize("null_share", [0, 0.3])
@pytest.mark.parametrize("first", ["id", "repeated", "unique", "null"])
@pytest.mark.parametrize("second", ["id", "higher_id", "lower_id", "short_id", "repeated", "null"])
def test_later_chunks_may_have_strings_of_another_form(first, second, null_share):
    formats = {
        "id": lambda n: f"DE{n:06}",
        "higher_id": lambda n: f"zz{n * 97:06}",
        "lower_id": lambda n: f"\0A{n:06}",
        "short_id": lambda n: f"{n:05}",
        "repeated": lambda n: "x" * (n % 3) + str(n // 12),
        "unique": lambda n: "x" * (n % 3) + str(n),
        "null": lambda n: None,
    }
    generator = random.Random(1)
    values = [formats[first if n < 2503 else second](n) for n in range(6000)]
    values = [None if generator.random() < null_share else value for value in values]
    check_selections(pyarrow.array(values, pyarrow.string()), True)


def check_selections(column, is_compressed):
    generator, buffer = numpy.random.default_rng(1), ColumnBuffer(column.type, is_compressed)
    slices, selected_rows = [slice(2, 2400), slice(0, 0), slice(5, 3000)], []
    for start, end, item in zip([0, 2502, 2503], [2502, 2503, 6000], slices, strict=True):
        order = generator.permutation(end - start)
        buffer.add_chunk(column[start:end], order)
        selected_rows.extend(start + order[item])
    pieces = numpy.split(generator.permutation(len(selected_rows))[:5000], [1, 3001, 3008])
    selection = RowSelection(slices, pieces)
    results = (buffer.encode_pieces(selection), buffer.iter_arrays(selection))
    for rows, encoded, array in zip(pieces, *results, strict=True):
        expected = column.take(numpy.take(selected_rows, rows))
        assert decode_bytes(msgspec.msgpack.encode(encoded), expected).equals(expected)
        assert array.equals(expected)


@pytest.mark.parametrize("rare_value", ["a secret of another piece", "sicrit"])
def test_dictionary_has_only_the_values_of_its_piece(rare_value):
    column = pyarrow.array(["public", "common"] * 3000 + [rare_value])
    buffer = ColumnBuffer(column.type, True)
    buffer.add_chunk(column)
    (first,) = buffer.encode_pieces(RowSelection([slice(0, 6000)]))
    assert decode_column(first, 6000, column.type).dictionary.to_pylist() == ["public", "common"]


@pytest.mark.parametrize("name", COLUMNS)
def test_corrupt_column_is_refused_or_valid(name):
    column, generator = create_column(name, 0.1, 2000), random.Random(1)
    data, refusal_count = encode_bytes(column), 0
    # Most of the structure is at either end.
    for offset in [*range(min(60, len(data))), *range(-min(60, len(data)), 0)] * 3:
        corrupt = bytearray(data)
        corrupt[offset] = generator.randrange(256)
        try:
            encoded = msgspec.msgpack.decode(corrupt, type=EncodedColumn)
            decoded = decode_column(encoded, len(column), column.type)
        except ValueError:
            refusal_count += 1
        else:
            decoded.validate(full=pyarrow.types.is_string(column.type))
            assert len(decoded) == len(column)
    assert refusal_count > 10


def create_text(length, data):
    return Text(Planes(length, []), memoryview(data))


@pytest.mark.parametrize(
    ("dictionary", "values", "message"),
    [
        (Dictionary(1, Planes(1, [])), create_text(1, b"a"), "out of bounds"),
        (Dictionary(1, Planes(-1, [])), create_text(1, b"a"), "out of bounds"),
        (Dictionary(10**9, Planes(0, [])), create_text(0, b""), "dictionary size"),
        (Dictionary(1, Planes(0, [])), create_text(1000, bytes(1000)), "strings exceed"),
        (Dictionary(1, Planes(0, [])), create_text(1, b"\xff"), "UTF8"),
        (None, create_text(2**62, b""), "strings exceed"),
        (None, create_text(-1, b""), "strings exceed"),
        (None, create_text(1, "é".encode() * 2048), "UTF8"),
        (None, create_text(1, zstandard.compress(bytes(10**7))), "byte_count=4096"),
    ],
)
def test_malformed_strings_are_refused(dictionary, values, message):
    with pytest.raises(ValueError, match=message):
        decode_column(EncodedColumn(100_000, None, dictionary, values), 4096, pyarrow.string())


def test_random_integer_patterns_round_trip():
    generator = numpy.random.default_rng(1)
    for _ in range(300):
        count = int(generator.integers(1, 3000))
        values = numpy.zeros(count, numpy.int64)
        for _ in range(3):
            term = generator.integers(0, 1 << int(generator.integers(1, 12)), count)
            term = term.cumsum() if generator.random() < 0.3 else term
            values += term * (int(generator.integers(INT64_MIN, INT64_MAX)) >> int(term[0] % 64))
        column = pyarrow.array(values)
        assert decode_bytes(encode_bytes(column), column).equals(column)
