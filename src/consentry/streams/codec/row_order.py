"""Chooses the order in which a segment's rows take the fewest bytes.

The order of n rows holds log2(n) - 1.44 bits per row. Sorting by one integer column and encoding
its differences saves them: 1.9 bytes per row in a full segment. See journal/row-order.md.
"""

from collections.abc import Sequence

import numpy
from numpy.typing import NDArray

from consentry.streams.codec.column_buffer import ColumnBuffer
from consentry.streams.codec.integers import SAMPLE_SIZE, Integers, is_sequential
from consentry.streams.codec.selection import RowSelection


def find_sort_column(
    columns: Sequence[ColumnBuffer], selection: RowSelection
) -> ColumnBuffer | None:
    """Return that column, or None if sorting the one piece of `selection` would gain little."""
    best_range, best_column = 0, None
    for column in columns:
        if (result := column.read_sort_keys(selection)) is None:
            continue
        keys, mask = result
        if mask is not None and 2 * numpy.count_nonzero(mask) < len(mask):
            continue
        sample = numpy.sort(keys[:: max(1, len(keys) // SAMPLE_SIZE)])
        if 4 * numpy.count_nonzero(sample[1:] != sample[:-1]) < len(sample):
            continue
        if is_sequential(keys):  # This column already saves those bits.
            return None
        # An id has a wider interquartile range than an amount, and gains more.
        key_range = int(sample[3 * len(sample) // 4]) - int(sample[len(sample) // 4])
        if key_range > best_range:
            best_range, best_column = key_range, column
    return best_column


def sort_indexes(keys: Integers) -> NDArray[numpy.intp]:
    """Return the row indexes by the high bits of the key.

    Sorting those with the index appended is several times as fast as argsort.
    """
    minimum, index_bit_count = int(keys.min()), len(keys).bit_length()
    packed = (keys - minimum).view(numpy.uint64)
    excess_bit_count = (int(keys.max()) - minimum).bit_length() + index_bit_count - 64
    if excess_bit_count > 0:
        packed >>= excess_bit_count
    packed <<= index_bit_count
    packed |= numpy.arange(len(keys), dtype=numpy.uint64)
    packed.sort()
    packed &= (1 << index_bit_count) - 1
    return packed.view(numpy.intp)
