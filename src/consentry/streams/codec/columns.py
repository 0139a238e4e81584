"""Encodes a column of fixed-width values or strings. The slots of NULLs are left out.

The decoder trusts nothing: it allocates a small multiple of the column's declared `byte_count`,
and returns a valid array or raises `ValueError`.
"""

from typing import Annotated

import numpy
import pyarrow
from msgspec import Meta, Struct
from numpy.typing import NDArray

from consentry.streams.codec.blocks import decode_block, encode_block
from consentry.streams.codec.fixed_text import (
    WIDTH_MAX,
    FixedText,
    decode_fixed_text,
    encode_fixed_text,
)
from consentry.streams.codec.integers import (
    SAMPLE_SIZE,
    EncodedIntegers,
    Integers,
    Planes,
    decode_integers,
    decode_planes,
    encode_integers,
    encode_planes,
    view_array,
    wrap_array,
)

# DuckDB scans a dictionary several times faster than its decoded strings.
STRING_DICTIONARY_TYPE = pyarrow.dictionary(pyarrow.int32(), pyarrow.string())

# The largest share of distinct values in a sample for which a dictionary is built. A repeated UUID
# saves 16 bytes that nothing else can compress, and a sample has fewer repeats than its column.
_STRING_DISTINCT_SHARE_MAX, _PAIR_DISTINCT_SHARE_MAX = 0.5, 0.995
SMALL_DICTIONARY_SIZE = 256
_WORD_FACTORS = 0x5851F42D4C957F2D ** numpy.arange(
    WIDTH_MAX // 8, dtype=numpy.int64
)  # Wraps around

_Size = Annotated[int, Meta(ge=0, lt=1 << 31)]  # Arrow's string offsets have 32 bits


class Words(Struct, frozen=True, array_like=True, tag=0):
    """Values of one width, cut into 64-bit integers."""

    width: Annotated[int, Meta(ge=1, le=16)]
    words: list[EncodedIntegers]


class Text(Struct, frozen=True, array_like=True, tag=1):
    lengths: Planes
    block: memoryview


class Dictionary(Struct, frozen=True, array_like=True):
    """In a large dictionary, 0 is the code of a value's first occurrence, and the rest add 1."""

    size: _Size
    codes: Planes


class EncodedColumn(Struct, frozen=True, array_like=True):
    byte_count: _Size  # As Arrow, without a dictionary
    validity: memoryview | None
    dictionary: Dictionary | None
    values: Words | Text | FixedText  # The dictionary's, or else those that are not NULL


def is_encodable(column_type: pyarrow.DataType) -> bool:
    return get_width(column_type) is not None


def decode_column(
    encoded: EncodedColumn, row_count: int, column_type: pyarrow.DataType
) -> pyarrow.Array:
    """Return an array of `column_type`, or a dictionary array if that is a type of strings."""
    width = get_width(column_type)
    if width is None or row_count * (width or 4) > encoded.byte_count:
        raise ValueError(f"byte_count={encoded.byte_count} does not fit the column's type")
    if isinstance(column_type, pyarrow.BaseExtensionType):
        return column_type.wrap_array(decode_column(encoded, row_count, column_type.storage_type))
    validity, valid_rows, count = None, None, row_count
    if encoded.validity is not None:
        validity = pyarrow.py_buffer(decode_block(encoded.validity, (row_count + 7) // 8))
        valid_rows = numpy.flatnonzero(_unpack_bits(validity, row_count))
        count = len(valid_rows)

    def insert_nulls(values: numpy.ndarray) -> numpy.ndarray:
        if valid_rows is None:
            return values
        result = numpy.zeros(row_count, values.dtype)
        result[valid_rows] = values
        return result

    codes = None
    if encoded.dictionary is not None:
        codes, count = _decode_codes(encoded.dictionary, count), encoded.dictionary.size
    if width:
        values = _decode_fixed_width(encoded.values, count, width)
        values = values if codes is None else values.take(codes)
        return wrap_array(insert_nulls(values), column_type, validity)
    offsets, data = _decode_strings(encoded.values, count, encoded.byte_count)
    if codes is None and valid_rows is not None:  # A NULL ends where the preceding value does.
        ends = numpy.zeros(row_count + 1, numpy.int32)
        ends[1:][valid_rows] = offsets[1:]
        offsets = numpy.maximum.accumulate(ends, out=ends)
        return _create_strings(column_type, offsets, data, validity)
    strings = _create_strings(column_type, offsets, data, None)
    if codes is None:
        return strings
    lengths = numpy.diff(offsets)
    is_bounded = int(lengths.max()) * len(codes) <= encoded.byte_count
    if not is_bounded and lengths.take(codes).sum(dtype=numpy.int64) > encoded.byte_count:
        raise ValueError(f"the strings exceed byte_count={encoded.byte_count}")
    indices = wrap_array(insert_nulls(codes.astype(numpy.int32)), pyarrow.int32(), validity)
    return pyarrow.DictionaryArray.from_arrays(indices, strings, safe=False)


def get_width(column_type: pyarrow.DataType) -> int | None:
    """Return the bytes per value, 0 for strings, and None for a type that has no encoding."""
    if isinstance(column_type, pyarrow.BaseExtensionType):
        return get_width(column_type.storage_type) or None
    types = pyarrow.types
    if types.is_string(column_type):
        return 0
    predicates = (types.is_primitive, types.is_decimal, types.is_fixed_size_binary)
    if any(test(column_type) for test in predicates) and not types.is_null(column_type):
        return {8: 1, 16: 2, 32: 4, 64: 8, 128: 16}.get(column_type.bit_width)
    return None


def read_validity(array: pyarrow.Array) -> NDArray[numpy.bool]:
    if not array.null_count:
        return numpy.ones(len(array), numpy.bool)
    return _unpack_bits(array.buffers()[0], array.offset + len(array))[array.offset :]


def _unpack_bits(bitmap: pyarrow.Buffer, count: int) -> NDArray[numpy.bool]:
    packed = numpy.frombuffer(bitmap, numpy.uint8)
    return numpy.unpackbits(packed, count=count, bitorder="little").view(numpy.bool)


def has_repeats(column: pyarrow.Array) -> bool:
    sample = column.slice(0, SAMPLE_SIZE)
    distinct_count = len(sample.unique()) - bool(sample.null_count)
    return bool(distinct_count < _STRING_DISTINCT_SHARE_MAX * (len(sample) - sample.null_count))


def _extract_dictionary(
    values: numpy.ndarray, distinct_share_max: float
) -> tuple[Dictionary | None, numpy.ndarray]:
    """Return the compressed codes and the distinct values, or `values` if few are repeated."""
    width = values.itemsize
    sample = values[:: max(len(values) // SAMPLE_SIZE, 1)][:SAMPLE_SIZE].copy()
    if width > 8:  # Sorting one word for each value is several times as fast as hashing them.
        sample = sample.view("<i8").reshape(-1, width // 8) @ _WORD_FACTORS[: width // 8]
    sample.sort()
    if numpy.count_nonzero(sample[1:] != sample[:-1]) + 1 >= distinct_share_max * len(sample):
        return None, values
    value_type = pyarrow.binary(width) if width > 8 else pyarrow.from_numpy_dtype(values.dtype)
    encoded = wrap_array(values, value_type).dictionary_encode()
    dictionary = _encode_codes(view_array(encoded.indices, "<i4"), len(encoded.dictionary), True)
    return dictionary, view_array(encoded.dictionary, values.dtype.str)


def encode_fixed_width(values: numpy.ndarray, is_compressed: bool, is_pair: bool) -> EncodedColumn:
    width, dictionary = values.itemsize, None
    if is_pair and is_compressed:
        dictionary, values = _extract_dictionary(values, _PAIR_DISTINCT_SHARE_MAX)
    if width > 8:
        words = [values.view("<i8")[index::2].copy() for index in range(2)]
    else:
        words = [values.astype(numpy.int64, copy=False)]
    encoded_words = Words(width, [encode_integers(word, is_compressed) for word in words])
    return EncodedColumn(0, None, dictionary, encoded_words)


def _encode_codes(codes: numpy.ndarray, size: int, is_compressed: bool) -> Dictionary:
    """Arrow numbers the values in the order of their first occurrences."""
    if size > SMALL_DICTIONARY_SIZE:
        is_repeat = codes[1:] <= numpy.maximum.accumulate(codes)[:-1]
        codes = numpy.concatenate([codes[:1], (codes[1:] + 1) * is_repeat])
    return Dictionary(size, encode_planes(codes, is_compressed))


def _decode_codes(dictionary: Dictionary, count: int) -> Integers:
    if not 0 < dictionary.size <= count:
        raise ValueError(f"dictionary size={dictionary.size} is not between 1 and count={count}")
    codes = decode_planes(dictionary.codes, count)
    if dictionary.size > SMALL_DICTIONARY_SIZE:
        first_rows = numpy.flatnonzero(codes == 0)
        codes -= 1
        codes[first_rows] = numpy.arange(len(first_rows))
    if codes.view(numpy.uint64).max() >= dictionary.size:
        raise ValueError(f"a code is out of bounds for dictionary size={dictionary.size}")
    return codes


def _decode_fixed_width(encoded: Words | Text | FixedText, count: int, width: int) -> numpy.ndarray:
    if not isinstance(encoded, Words) or encoded.width != width:
        raise ValueError(f"expected values of width={width}")
    if width > 8:
        pairs = numpy.empty(2 * count, "<i8")
        for index, word in zip(range(2), encoded.words, strict=True):
            pairs[index::2] = decode_integers(word, count)
        return pairs.view(f"S{width}")
    (word,) = encoded.words
    return decode_integers(word, count).astype(f"<i{width}", copy=False)


def encode_records(layout: FixedText, records: numpy.ndarray) -> EncodedColumn:
    dictionary, values = _extract_dictionary(records, _STRING_DISTINCT_SHARE_MAX)
    byte_count = len(records) * len(layout.minimums)
    return EncodedColumn(byte_count, None, dictionary, encode_fixed_text(layout, values))


def encode_repeats(
    codes: numpy.ndarray, strings: pyarrow.Array, is_compressed: bool
) -> EncodedColumn:
    """The result has only those of `strings` that `codes` name."""
    if not len(codes):
        return encode_text(strings[:0], is_compressed)
    counts = numpy.bincount(codes, minlength=len(strings)) if codes.itemsize == 1 else None
    if counts is None or not counts.all():
        renumbered = wrap_array(codes, pyarrow.from_numpy_dtype(codes.dtype)).dictionary_encode()
        strings, codes = strings.take(renumbered.dictionary), view_array(renumbered.indices, "<i4")
        counts = numpy.bincount(codes)
    byte_count = int((counts * _read_strings(strings)[0]).sum())
    dictionary = _encode_codes(codes, len(strings), is_compressed)
    return EncodedColumn(byte_count, None, dictionary, encode_text(strings, is_compressed).values)


def encode_text(strings: pyarrow.Array, is_compressed: bool) -> EncodedColumn:
    sizes, data = _read_strings(strings)
    text = Text(encode_planes(sizes, is_compressed), encode_block(data, is_compressed))
    return EncodedColumn(len(data), None, None, text)


def _read_strings(strings: pyarrow.Array) -> tuple[NDArray[numpy.int32], memoryview]:
    """Return the lengths of the strings, and their concatenation."""
    _, offset_buffer, data_buffer = strings.buffers()
    offsets = numpy.frombuffer(offset_buffer, "<i4", len(strings) + 1, 4 * strings.offset)
    data = memoryview(data_buffer or b"").cast("B")[offsets[0] : offsets[-1]]
    return offsets[1:] - offsets[:-1], data


def view_fixed_text(array: pyarrow.Array, width: int | None) -> NDArray[numpy.bytes_] | None:
    """Return the strings that are not NULL, if all have one width: `width`, if it is given."""
    sizes, data = _read_strings(array)
    if array.null_count:
        sizes = sizes * read_validity(array)
        if sizes.sum() != len(data):  # Arrow lets a NULL have bytes.
            sizes, data = _read_strings(array.drop_null())
    width_max = int(sizes.max(initial=0))
    width = width or width_max
    is_fixed = width_max <= width and len(data) == width * (len(array) - array.null_count)
    return numpy.frombuffer(data, f"S{width}") if is_fixed and 0 < width <= WIDTH_MAX else None


def _decode_strings(
    encoded: Words | Text | FixedText, count: int, byte_count_max: int
) -> tuple[NDArray[numpy.int32], pyarrow.Buffer]:
    """Return the Arrow offsets of the strings, and their concatenation."""
    if isinstance(encoded, Words):
        raise ValueError("expected strings")
    if isinstance(encoded, FixedText):
        if (byte_count := count * (width := len(encoded.minimums))) <= byte_count_max:
            offsets = numpy.arange(0, byte_count + 1, width, dtype=numpy.int32)
            return offsets, pyarrow.py_buffer(decode_fixed_text(encoded, count))
    else:
        lengths = decode_planes(encoded.lengths, count)
        byte_count = int(lengths.sum())
        if max(int(lengths.view(numpy.uint64).max(initial=0)), byte_count) <= byte_count_max:
            offsets = numpy.zeros(count + 1, numpy.int32)
            offsets[1:] = lengths.cumsum()
            return offsets, pyarrow.py_buffer(decode_block(encoded.block, byte_count))
    raise ValueError(f"the strings exceed byte_count={byte_count_max}")


def _create_strings(
    column_type: pyarrow.DataType,
    offsets: NDArray[numpy.int32],
    data: pyarrow.Buffer,
    validity: pyarrow.Buffer | None,
) -> pyarrow.Array:
    buffers = [validity, pyarrow.py_buffer(offsets), data]
    strings = pyarrow.Array.from_buffers(column_type, len(offsets) - 1, buffers)
    if numpy.frombuffer(data, numpy.uint8).max(initial=0) > 127:  # ASCII is valid UTF-8
        strings.validate(full=True)
    return strings
