"""Selects the rows of some segments from the chunks of a column."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy
import pyarrow

from consentry.streams.codec.integers import Rows, take_rows, wrap_array


@dataclass(frozen=True, slots=True)
class RowSelection:
    slices: Sequence[slice] | None = None  # One for each chunk. None selects all of a single chunk
    pieces: Sequence[Rows] = (None,)  # Each segment's indexes into the concatenated slices

    def join_values(self, chunks: Sequence[numpy.ndarray]) -> numpy.ndarray:
        if self.slices is None:
            return chunks[0]
        return numpy.concatenate([a[item] for a, item in zip(chunks, self.slices, strict=True)])

    def iter_values(self, chunks: Sequence[numpy.ndarray]) -> Iterator[numpy.ndarray]:
        values = self.join_values(chunks)
        return (take_rows(values, rows) for rows in self.pieces)

    def iter_arrays(self, chunks: Sequence[pyarrow.Array]) -> Iterator[pyarrow.Array]:
        """With `slices`, each array is a copy that has no value of another row."""
        array = chunks[0]
        if self.slices is not None:
            pairs = zip(chunks, self.slices, strict=True)
            array = pyarrow.concat_arrays([a.slice(s.start, s.stop - s.start) for a, s in pairs])
        return (take_array(array, rows) for rows in self.pieces)


def take_array(array: pyarrow.Array, rows: Rows) -> pyarrow.Array:
    return array if rows is None else array.take(wrap_array(rows, pyarrow.int64()))
