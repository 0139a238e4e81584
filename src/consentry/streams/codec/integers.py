"""Encodes 64-bit integers as byte planes, after removing the patterns that zstd cannot find.

A plane holds one byte of every value, so each gets its own Huffman code. Arithmetic wraps around,
which makes every step reversible for any input. journal/encodings.md has the measurements.
"""

from typing import Annotated, TypeAlias

import numpy
import pyarrow
from msgspec import Meta, Struct
from numpy.typing import NDArray

from consentry.streams.codec.blocks import decode_block, encode_block

Integers: TypeAlias = NDArray[numpy.int64]
Rows: TypeAlias = NDArray[numpy.intp] | None  # None selects all rows, in their order

SAMPLE_SIZE = 1024

_PREFIX_COUNT_MAX = SAMPLE_SIZE // 4
_DIVISOR_SAMPLE_SIZE = 32

_Int64 = Annotated[int, Meta(ge=-(1 << 63), le=(1 << 63) - 1)]


class Planes(Struct, frozen=True, array_like=True):
    base: _Int64
    blocks: Annotated[list[memoryview], Meta(max_length=8)]  # Of `value - base`; low byte first


class Prefixes(Struct, frozen=True, array_like=True):
    """A dictionary of the values' high bytes, such as the bank's number in an account id."""

    count: Annotated[int, Meta(ge=1)]
    values: Planes
    codes: Planes


class EncodedIntegers(Struct, frozen=True, array_like=True):
    planes: Planes  # With `prefixes`, only the bytes below them
    prefixes: Prefixes | None
    multiplier: _Int64
    first_value: _Int64 | None  # If set, the rest describes the differences between neighbors


def encode_integers(values: Integers, is_compressed: bool) -> EncodedIntegers:
    first_value, multiplier = None, 1
    if is_sequential(values):
        first_value, values = int(values[0]), values[1:] - values[:-1]
    if is_compressed and (divisor := int(numpy.gcd.reduce(values[:_DIVISOR_SAMPLE_SIZE]))) > 1:
        quotients = values // divisor
        if numpy.array_equal(quotients * divisor, values):
            values, multiplier = quotients, divisor
    base, offsets, plane_count = _subtract_minimum(values)
    prefixes = None
    if is_compressed and (suffix_size := _find_suffix_size(offsets, plane_count)) is not None:
        prefixes, plane_count = _encode_prefixes(offsets >> 8 * suffix_size), suffix_size
    planes = Planes(base, _split_planes(offsets, plane_count, is_compressed))
    return EncodedIntegers(planes, prefixes, multiplier, first_value)


def decode_integers(encoded: EncodedIntegers, count: int) -> Integers:
    """Raises `ValueError` unless `encoded` has `count` values."""
    result = numpy.empty(count, numpy.int64)
    values = result if encoded.first_value is None else result[1:]
    _join_planes(encoded.planes, values)
    if (prefixes := encoded.prefixes) is not None:
        if prefixes.count > count:
            raise ValueError(f"prefix count={prefixes.count} exceeds count={count}")
        dictionary = decode_planes(prefixes.values, prefixes.count)
        dictionary <<= 8 * len(encoded.planes.blocks)
        values += dictionary.take(decode_planes(prefixes.codes, len(values)), mode="clip")
    if encoded.multiplier != 1:
        values *= encoded.multiplier
    if encoded.first_value is not None:
        result[:1] = encoded.first_value
        result.cumsum(out=result)
    return result


def encode_planes(values: NDArray[numpy.signedinteger], is_compressed: bool) -> Planes:
    """For lengths and dictionary codes, which have none of the other patterns."""
    base, offsets, plane_count = _subtract_minimum(values)
    return Planes(base, _split_planes(offsets, plane_count, is_compressed))


def decode_planes(planes: Planes, count: int) -> Integers:
    return _join_planes(planes, numpy.empty(count, numpy.int64))


def is_sequential(values: Integers) -> bool:
    """Return whether neighbors are much closer to each other than distant values."""
    half = len(values) // 2
    step = max(1, half // 128)
    starts = values[:half:step]
    near = abs(values[1 : half + 1 : step] - starts)
    far = abs(values[half : 2 * half : step] - starts)
    return bool(numpy.count_nonzero(near < far >> 3) > 0.7 * len(starts))


def _subtract_minimum(values: NDArray[numpy.signedinteger]) -> tuple[int, Integers, int]:
    """Return the minimum, the offsets from it, and the number of bytes that they need."""
    minimum, maximum = (int(values.min()), int(values.max())) if len(values) else (0, 0)
    offsets = values - minimum if minimum else values
    return minimum, offsets, ((maximum - minimum).bit_length() + 7) // 8


def _find_suffix_size(offsets: Integers, plane_count: int) -> int | None:
    """Return the fewest low bytes above which several planes together have few distinct values."""
    if plane_count < 2:
        return None
    sample = numpy.sort(offsets[:: max(1, len(offsets) // SAMPLE_SIZE)])
    changes = (sample[1:] ^ sample[:-1]).view(numpy.uint64)
    count_max = min(_PREFIX_COUNT_MAX, len(sample) // 4)
    # A shift that clears this change leaves at most `count_max` of them.
    suffix_size = (int(numpy.sort(changes)[-1 - count_max]).bit_length() + 7) // 8
    # A Huffman code is as good if most prefixes differ in one plane only.
    spread = (int(sample[len(sample) * 7 // 8]) - int(sample[len(sample) // 8])) >> 8 * suffix_size
    return suffix_size if abs(spread) >= 256 and suffix_size <= plane_count - 2 else None


def _encode_prefixes(prefixes: Integers) -> Prefixes:
    encoded = wrap_array(prefixes, pyarrow.int64()).dictionary_encode()
    values = view_array(encoded.dictionary, "<i8")
    codes = view_array(encoded.indices, "<i4")
    return Prefixes(len(values), encode_planes(values, True), encode_planes(codes, True))


def _split_planes(offsets: Integers, plane_count: int, is_compressed: bool) -> list[memoryview]:
    data = offsets.view(numpy.uint8)
    planes = (data[index :: offsets.itemsize].copy() for index in range(plane_count))
    return [encode_block(plane.data, is_compressed, is_plane=True) for plane in planes]


def _join_planes(planes: Planes, output: Integers) -> Integers:
    data = output.view(numpy.uint8)
    if not planes.blocks:
        output.fill(0)
    for index, block in enumerate(planes.blocks):
        # Widening the first plane also clears the other bytes.
        target = data[index::8] if index else output
        target[:] = numpy.frombuffer(decode_block(block, len(output)), numpy.uint8)
    if planes.base:
        output += planes.base
    return output


def view_array(array: pyarrow.Array, dtype: str) -> numpy.ndarray:
    """Return the value buffer of a fixed-width array. `to_numpy` would import pandas."""
    offset = array.offset * numpy.dtype(dtype).itemsize
    return numpy.frombuffer(array.buffers()[1] or b"", dtype, len(array), offset)


def take_rows(values: numpy.ndarray, rows: Rows) -> numpy.ndarray:
    return values if rows is None else values.take(rows)


def wrap_array(
    values: numpy.ndarray, arrow_type: pyarrow.DataType, validity: pyarrow.Buffer | None = None
) -> pyarrow.Array:
    buffers = [validity, pyarrow.py_buffer(values)]
    return pyarrow.Array.from_buffers(arrow_type, len(values), buffers)
