"""Encodes strings of one length by byte position. See journal/encodings.md.

An id has a constant byte at most positions, and a digit at the others. Neighbors with a narrow
range share a byte plane, which halves the work of zstd.
"""

from typing import Annotated

import numpy
from msgspec import Meta, Struct
from numpy.typing import NDArray

from consentry.streams.codec.blocks import decode_block, encode_block

WIDTH_MAX = 64

# NumPy vectorizes a reduction only along long rows, so this many strings form one.
_GROUP_SIZE = 64

_PerPosition = Annotated[bytes, Meta(min_length=1, max_length=WIDTH_MAX)]


class FixedText(Struct, frozen=True, array_like=True, tag=2):
    minimums: _PerPosition
    bit_counts: _PerPosition  # Of each byte's offset from its minimum
    blocks: Annotated[list[memoryview], Meta(max_length=WIDTH_MAX)]  # One for each plane


def encode_fixed_text(values: NDArray[numpy.bytes_]) -> FixedText:
    """`values` must have at least `_GROUP_SIZE` items."""
    width = values.itemsize
    matrix = values.view(numpy.uint8).reshape(-1, width)
    groups = matrix[: len(matrix) - len(matrix) % _GROUP_SIZE].reshape(-1, _GROUP_SIZE * width)
    extremes = [groups.min(axis=0), groups.max(axis=0), matrix[-_GROUP_SIZE:].ravel()]
    sample = numpy.concatenate(extremes).reshape(-1, width)
    minimums = sample.min(axis=0)
    bit_counts = bytes(item.bit_length() for item in (sample.max(axis=0) - minimums).tolist())
    blocks = []
    for shifts in _list_planes(bit_counts):
        plane = numpy.zeros(len(matrix), numpy.uint8)
        for position, shift in shifts.items():
            offsets = matrix[:, position].copy()
            offsets -= minimums[position]
            offsets *= 1 << shift  # NumPy does not vectorize a shift of bytes.
            plane |= offsets
        blocks.append(encode_block(plane.data, True, is_plane=True))
    return FixedText(minimums.tobytes(), bit_counts, blocks)


def decode_fixed_text(encoded: FixedText, count: int) -> NDArray[numpy.uint8]:
    """Return the concatenated strings. Raises `ValueError` unless `encoded` has `count` of them."""
    minimums, bit_counts, width = encoded.minimums, encoded.bit_counts, len(encoded.minimums)
    if len(bit_counts) != width or max(bit_counts) > 8:
        raise ValueError(f"expected width={width} bit counts of at most 8")
    data = numpy.frombuffer(bytearray(minimums) * count, numpy.uint8)
    for shifts, block in zip(_list_planes(bit_counts), encoded.blocks, strict=True):
        plane = numpy.frombuffer(decode_block(block, count), numpy.uint8)
        for position, shift in shifts.items():
            offsets = plane // (1 << shift)
            offsets &= (1 << bit_counts[position]) - 1
            offsets += minimums[position]
            data[position::width] = offsets
    return data


def _list_planes(bit_counts: bytes) -> list[dict[int, int]]:
    """Return for each plane the shift of each of its positions."""
    planes: list[dict[int, int]] = []
    shift = 8
    for position, bit_count in enumerate(bit_counts):
        if bit_count:
            if shift + bit_count > 8:
                planes.append({})
                shift = 0
            planes[-1][position] = shift
            shift += bit_count
    return planes
