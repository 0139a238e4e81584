"""Dictionary-encoded string columns in the column cache, and their use in a segment.

A filter leaves the values of the excluded rows in a dictionary, and the order of a dictionary can
reveal theirs. So every dictionary is sorted, and is sent only with rows that use all its values.
"""

import pyarrow
from pyarrow.compute import call_function

from consentry.engine.worker.packing import DICTIONARY_TYPE, pack_column

VALUE_BYTES_MAX = 32
_ROW_COUNT_MIN = 1 << 15  # The calls cost more than they save in a shorter column


def encode_strings(array: pyarrow.Array) -> pyarrow.Array:
    """Return `array` as `DICTIONARY_TYPE` if it has few and short strings, else unchanged."""
    if array.type != pyarrow.string() or len(array) < _ROW_COUNT_MIN:
        return array
    encoded = pack_column(array)
    if encoded.type != DICTIONARY_TYPE or not len(encoded.dictionary):
        return array
    if max(_get_lengths(encoded.dictionary)) > VALUE_BYTES_MAX:
        return array
    return sort_dictionary(encoded)


def sort_dictionary(encoded: pyarrow.DictionaryArray) -> pyarrow.DictionaryArray:
    order = call_function("sort_indices", [encoded.dictionary])
    ranks = call_function("sort_indices", [order]).cast(pyarrow.int8())
    return pyarrow.DictionaryArray.from_arrays(
        ranks.take(encoded.indices), encoded.dictionary.take(order), safe=False
    )


def decode_strings(batch: pyarrow.RecordBatch) -> pyarrow.RecordBatch:
    """Reverse `encode_strings` for each column."""
    for index, column_type in enumerate(batch.schema.types):
        if column_type == DICTIONARY_TYPE:
            column = batch.column(index).dictionary_decode()
            batch = batch.set_column(index, batch.schema.field(index).name, column)
    return batch


def measure_strings(array: pyarrow.DictionaryArray) -> int | None:
    """Return the size of `array` as plain strings, or None if its dictionary has unused values."""
    indexes, counts = (
        item.to_pylist() for item in call_function("value_counts", [array.indices]).flatten()
    )
    lengths = _get_lengths(array.dictionary)
    sizes = [lengths[i] * count for i, count in zip(indexes, counts, strict=True) if i is not None]
    return 4 * len(array) + sum(sizes) if len(sizes) == len(lengths) else None


def _get_lengths(strings: pyarrow.Array) -> list[int]:
    return [len(value.encode()) for value in strings.to_pylist()]
