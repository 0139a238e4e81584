"""Encodes strings of one length by byte position. See journal/encodings.md.

An id has a constant byte at most positions, and a digit at the others. Neighbors with a narrow
range share a byte plane, which halves the work of zstd.
"""

from collections.abc import Iterable, Iterator
from functools import lru_cache
from typing import Annotated

import numpy
from msgspec import Meta, Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from consentry.streams.codec.blocks import decode_block, encode_block

WIDTH_MAX = 64

# NumPy vectorizes a reduction only along long rows, so this many strings form one.
_GROUP_SIZE = 64
_BLOCK_ROW_COUNT = (
    32_768  # Each position is a pass over the strings, which must stay in the L2 cache
)

_PerPosition = Annotated[bytes, Meta(min_length=1, max_length=WIDTH_MAX)]


class FixedText(Struct, frozen=True, array_like=True, tag=2):
    minimums: _PerPosition
    bit_counts: _PerPosition  # Of each byte's offset from its minimum
    blocks: Annotated[list[memoryview], Meta(max_length=WIDTH_MAX)]  # One for each plane


class TextPacker:
    """Finds the layout, a `FixedText` without blocks, that fits all strings so far."""

    def __init__(self) -> None:
        self.width: int | None = None
        self._extremes: list[NDArray[numpy.uint8]] = []

    def extend_layout(self, strings: NDArray[numpy.bytes_]) -> FixedText:
        """The first call must have at least one string."""
        rows = numpy.concatenate([*self._extremes, *map(_select_extremes, _iter_matrices(strings))])
        minimums, maximums = rows.min(axis=0), rows.max(axis=0)
        self.width, self._extremes = strings.itemsize, [numpy.stack([minimums, maximums])]
        bit_counts = bytes(item.bit_length() for item in (maximums - minimums).tolist())
        return FixedText(minimums.tobytes(), bit_counts, [])


def pack_records(layout: FixedText, strings: NDArray[numpy.bytes_]) -> numpy.ndarray:
    """Return for each string a record of its planes' bytes.

    An IBAN's record has 8 bytes, so it is moved and hashed four times as fast as the text.
    """
    planes = _list_planes(layout.bit_counts)
    record_size = 1 << max(len(planes) - 1, 0).bit_length()
    records, start = numpy.zeros((len(strings), record_size), numpy.uint8), 0
    for matrix in _iter_matrices(strings):
        for index, shifts in enumerate(planes):
            plane = numpy.zeros(len(matrix), numpy.uint8)
            for position, shift in shifts.items():
                offsets = matrix[:, position].copy()
                offsets -= layout.minimums[position]
                offsets *= 1 << shift  # NumPy does not vectorize a shift of bytes.
                plane |= offsets
            records[start : start + len(matrix), index] = plane
        start += len(matrix)
    return records.ravel().view(f"S{record_size}" if record_size > 8 else f"<i{record_size}")


def unpack_records(layout: FixedText, records: numpy.ndarray) -> NDArray[numpy.bytes_]:
    data = _join_planes(layout, _split_records(layout, records), len(records))
    return data.view(f"S{len(layout.minimums)}")


def encode_fixed_text(layout: FixedText, records: numpy.ndarray) -> FixedText:
    """`records`, or any selection of them, come from `pack_records` with `layout`."""
    planes = _split_records(layout, records)
    return replace(layout, blocks=[encode_block(item.data, True, is_plane=True) for item in planes])


def _split_records(layout: FixedText, records: numpy.ndarray) -> Iterator[NDArray[numpy.uint8]]:
    data, plane_count = records.view(numpy.uint8), len(_list_planes(layout.bit_counts))
    return (data[index :: records.itemsize].copy() for index in range(plane_count))


def _iter_matrices(strings: NDArray[numpy.bytes_]) -> Iterator[NDArray[numpy.uint8]]:
    for start in range(0, len(strings), _BLOCK_ROW_COUNT):
        block = strings[start : start + _BLOCK_ROW_COUNT]
        yield block.view(numpy.uint8).reshape(-1, strings.itemsize)


def _select_extremes(matrix: NDArray[numpy.uint8]) -> NDArray[numpy.uint8]:
    """Return a few rows whose columns have the same minimums and maximums as those of `matrix`."""
    row_count, width = matrix.shape
    if row_count < _GROUP_SIZE:
        return matrix
    groups = matrix[: row_count - row_count % _GROUP_SIZE].reshape(-1, _GROUP_SIZE * width)
    extremes = [groups.min(axis=0), groups.max(axis=0), matrix[-_GROUP_SIZE:].ravel()]
    return numpy.concatenate(extremes).reshape(-1, width)


def decode_fixed_text(encoded: FixedText, count: int) -> NDArray[numpy.uint8]:
    """Return the concatenated strings. Raises `ValueError` unless `encoded` has `count` of them."""
    bit_counts, width = encoded.bit_counts, len(encoded.minimums)
    if len(bit_counts) != width or max(bit_counts) > 8:
        raise ValueError(f"expected width={width} bit counts of at most 8")
    planes = (numpy.frombuffer(decode_block(item, count), numpy.uint8) for item in encoded.blocks)
    return _join_planes(encoded, planes, count)


def _join_planes(
    layout: FixedText, planes: Iterable[NDArray[numpy.uint8]], count: int
) -> NDArray[numpy.uint8]:
    minimums, bit_counts, width = layout.minimums, layout.bit_counts, len(layout.minimums)
    data = numpy.frombuffer(bytearray(minimums) * count, numpy.uint8)
    for shifts, plane in zip(_list_planes(bit_counts), planes, strict=True):
        for position, shift in shifts.items():
            offsets = plane // (1 << shift)
            offsets &= (1 << bit_counts[position]) - 1
            offsets += minimums[position]
            data[position::width] = offsets
    return data


@lru_cache(maxsize=64)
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
