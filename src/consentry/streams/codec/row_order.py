"""Chooses the order in which a segment's rows take the fewest bytes.

The order of n rows holds log2(n) - 1.44 bits per row. Sorting by one integer column and encoding
its differences saves them: 1.9 bytes per row in a full segment. See journal/row-order.md.
"""

import numpy
import pyarrow
from numpy.typing import NDArray

from consentry.streams.codec.columns import get_width, read_validity
from consentry.streams.codec.integers import SAMPLE_SIZE, Integers, is_sequential, view_array


def find_row_order(batch: pyarrow.RecordBatch) -> NDArray[numpy.intp] | None:
    """Return the row indexes in that order, or None if sorting would gain little."""
    best_range, best_keys = 0, None
    for column in batch.columns:
        width = get_width(column.type)
        if width not in (4, 8, 16) or 2 * column.null_count > len(column):
            continue
        if width == 16:  # The first word of a UUID or a wide decimal is encoded by itself.
            keys = view_array(column, "S16").view("<i8")[::2]
        else:
            keys = view_array(column, f"<i{width}").astype(numpy.int64, copy=False)
        if column.null_count:  # The slot of a NULL can hold a value that the filter excluded.
            is_valid = read_validity(column)
            keys = numpy.where(is_valid, keys, keys[is_valid.argmax()])
        sample = numpy.sort(keys[:: max(1, len(keys) // SAMPLE_SIZE)])
        if 4 * numpy.count_nonzero(sample[1:] != sample[:-1]) < len(sample):
            continue
        if is_sequential(keys):  # This column already saves those bits.
            return None
        # An id has a wider interquartile range than an amount, and gains more.
        key_range = int(sample[3 * len(sample) // 4]) - int(sample[len(sample) // 4])
        if key_range > best_range:
            best_range, best_keys = key_range, keys
    return None if best_keys is None else _sort_indexes(best_keys)


def _sort_indexes(keys: Integers) -> NDArray[numpy.intp]:
    """Sorting each key's high bits with its index appended is several times as fast as argsort."""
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
