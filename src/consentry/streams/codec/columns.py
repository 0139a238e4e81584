"""Encodes a column of fixed-width values or strings. The slots of NULLs are left out.

The decoder trusts nothing: it allocates a small multiple of the column's declared `byte_count`,
and returns a valid array or raises `ValueError`.
"""

from typing import Annotated, TypeAlias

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

_PAIR_TYPE = pyarrow.binary(16)
# The largest share of distinct values in a sample for which a dictionary is built. A repeated UUID
# saves 16 bytes that nothing else can compress, and a sample has fewer repeats than its column.
_STRING_DISTINCT_SHARE_MAX, _PAIR_DISTINCT_SHARE_MAX = 0.5, 0.995
_SMALL_DICTIONARY_SIZE = 256

_Rows: TypeAlias = NDArray[numpy.intp] | None  # None selects all rows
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


def encode_column(
    column: pyarrow.Array, is_compressed: bool, order: NDArray[numpy.intp] | None = None
) -> EncodedColumn:
    """`order` is a permutation of the row indexes."""
    byte_count, width = column.nbytes, get_width(column.type)
    if isinstance(column, pyarrow.ExtensionArray):
        column = column.storage
    # A decimal's high word is its sign, so its planes are smaller than a dictionary.
    if width == _PAIR_TYPE.byte_width and not pyarrow.types.is_decimal(column.type):
        buffers, offset = column.buffers(), column.offset
        column = pyarrow.Array.from_buffers(_PAIR_TYPE, len(column), buffers, offset=offset)
    validity, dictionary, rows = None, None, order
    if column.null_count:
        is_valid = _take_rows(read_validity(column), rows)
        validity = encode_block(numpy.packbits(is_valid, bitorder="little").data, is_compressed)
        rows = numpy.flatnonzero(is_valid) if order is None else order.compress(is_valid)
    if _has_repeats(column, is_compressed):
        encoded = column.dictionary_encode()
        codes = _take_rows(view_array(encoded.indices, "<i4"), rows)
        column, rows = encoded.dictionary, None
        if order is not None and len(column) > _SMALL_DICTIONARY_SIZE:  # See `_encode_codes`
            renumbered = wrap_array(codes, pyarrow.int32()).dictionary_encode()
            column = column.take(renumbered.dictionary)
            codes = view_array(renumbered.indices, "<i4")
        dictionary = _encode_codes(codes, len(column), is_compressed)
    values: Words | Text | FixedText
    if not width:
        values = _encode_strings(column, rows, is_compressed)
    elif width > 8:
        pairs = _take_rows(view_array(column, f"S{width}"), rows).view("<i8")
        words = (pairs[index::2].copy() for index in range(2))
        values = Words(width, [encode_integers(word, is_compressed) for word in words])
    else:
        integers = _take_rows(view_array(column, f"<i{width}"), rows)
        word = encode_integers(integers.astype(numpy.int64, copy=False), is_compressed)
        values = Words(width, [word])
    return EncodedColumn(byte_count, validity, dictionary, values)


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
    lengths, data = _decode_strings(encoded.values, count, encoded.byte_count)
    if codes is None:
        return _create_strings(column_type, insert_nulls(lengths), data, validity)
    is_bounded = lengths.max() * len(codes) <= encoded.byte_count
    if not is_bounded and lengths.take(codes).sum() > encoded.byte_count:
        raise ValueError(f"the strings exceed byte_count={encoded.byte_count}")
    indices = wrap_array(insert_nulls(codes.astype(numpy.int32)), pyarrow.int32(), validity)
    strings = _create_strings(column_type, lengths, data, None)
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


def _take_rows(values: numpy.ndarray, rows: _Rows) -> numpy.ndarray:
    return values if rows is None else values.take(rows)


def read_validity(column: pyarrow.Array) -> NDArray[numpy.bool]:
    """`column` must have a NULL."""
    return _unpack_bits(column.buffers()[0], column.offset + len(column))[column.offset :]


def _unpack_bits(bitmap: pyarrow.Buffer, count: int) -> NDArray[numpy.bool]:
    packed = numpy.frombuffer(bitmap, numpy.uint8)
    return numpy.unpackbits(packed, count=count, bitorder="little").view(numpy.bool)


def _has_repeats(column: pyarrow.Array, is_compressed: bool) -> bool:
    if column.type == pyarrow.string():
        share_max = _STRING_DISTINCT_SHARE_MAX
    elif column.type == _PAIR_TYPE and is_compressed:
        share_max = _PAIR_DISTINCT_SHARE_MAX
    else:
        return False
    sample = column.slice(0, SAMPLE_SIZE)
    distinct_count = len(sample.unique()) - bool(sample.null_count)
    return bool(distinct_count < share_max * (len(sample) - sample.null_count))


def _encode_codes(codes: NDArray[numpy.int32], size: int, is_compressed: bool) -> Dictionary:
    """Arrow numbers the values in the order of their first occurrences."""
    if size > _SMALL_DICTIONARY_SIZE:
        is_repeat = codes[1:] <= numpy.maximum.accumulate(codes)[:-1]
        codes = numpy.concatenate([codes[:1], (codes[1:] + 1) * is_repeat])
    return Dictionary(size, encode_planes(codes, is_compressed))


def _decode_codes(dictionary: Dictionary, count: int) -> Integers:
    if not 0 < dictionary.size <= count:
        raise ValueError(f"dictionary size={dictionary.size} is not between 1 and count={count}")
    codes = decode_planes(dictionary.codes, count)
    if dictionary.size > _SMALL_DICTIONARY_SIZE:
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


def _encode_strings(strings: pyarrow.Array, rows: _Rows, is_compressed: bool) -> Text | FixedText:
    _, offset_buffer, data_buffer = strings.buffers()
    offsets = numpy.frombuffer(offset_buffer, "<i4", len(strings) + 1, 4 * strings.offset)
    data = memoryview(data_buffer or b"").cast("B")[offsets[0] : offsets[-1]]
    sizes = _take_rows(offsets[1:] - offsets[:-1], rows)
    is_dense = rows is None or sizes.sum() == len(data)  # Arrow lets a NULL have bytes
    if is_compressed and is_dense and len(sizes) > _SMALL_DICTIONARY_SIZE:
        width = int(sizes[0])
        if 0 < width <= WIDTH_MAX and sizes.min() == sizes.max():
            indexes = rows
            if rows is not None and len(data) != width * len(strings):  # NULLs have no bytes.
                indexes = (offsets.take(rows) - offsets[0]) // width
            values = _take_rows(numpy.frombuffer(data, f"S{width}"), indexes)
            return encode_fixed_text(values)
    if rows is not None:
        return _encode_strings(strings.take(wrap_array(rows, pyarrow.int64())), None, is_compressed)
    return Text(encode_planes(sizes, is_compressed), encode_block(data, is_compressed))


def _decode_strings(
    encoded: Words | Text | FixedText, count: int, byte_count_max: int
) -> tuple[Integers, pyarrow.Buffer]:
    """Return the lengths of the strings, and their concatenation."""
    if isinstance(encoded, Words):
        raise ValueError("expected strings")
    if isinstance(encoded, FixedText):
        lengths = numpy.full(count, len(encoded.minimums))
    else:
        lengths = decode_planes(encoded.lengths, count)
    byte_count = int(lengths.sum())
    if max(int(lengths.view(numpy.uint64).max(initial=0)), byte_count) > byte_count_max:
        raise ValueError(f"the strings exceed byte_count={byte_count_max}")
    if isinstance(encoded, FixedText):
        return lengths, pyarrow.py_buffer(decode_fixed_text(encoded, count))
    return lengths, pyarrow.py_buffer(decode_block(encoded.block, byte_count))


def _create_strings(
    column_type: pyarrow.DataType,
    lengths: Integers,
    data: pyarrow.Buffer,
    validity: pyarrow.Buffer | None,
) -> pyarrow.Array:
    offsets = numpy.zeros(len(lengths) + 1, numpy.int32)
    offsets[1:] = lengths.cumsum()
    buffers = [validity, pyarrow.py_buffer(offsets), data]
    strings = pyarrow.Array.from_buffers(column_type, len(lengths), buffers)
    if numpy.frombuffer(data, numpy.uint8).max(initial=0) > 127:  # ASCII is valid UTF-8
        strings.validate(full=True)
    return strings
