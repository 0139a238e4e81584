"""What a part's record says about its columns. The node process reads it without DuckDB."""

import re
from collections.abc import Iterable, Mapping
from functools import lru_cache

from msgspec import Struct

from consentry.ir.columns import Column
from consentry.model.encoding import decode, encode
from consentry.model.part_files import PartFile

_BOUNDED_TYPE = re.compile(r"U?((TINY|SMALL|BIG)INT|INTEGER)|DECIMAL.*\)|DATE|TIMESTAMP[A-Z_ ]*")
_CACHED_PART_COUNT_MAX = 4096


class ColumnStatistics(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """Computed from every row of a part, so it does not depend on the file's own statistics."""

    null_count: int
    # As DuckDB's text, if `has_bounds`. None if unknown, or if the column has no value.
    low: str | None = None
    high: str | None = None
    value_bytes: int | None = None  # The total length of VARCHAR and BLOB values


def has_bounds(column: Column) -> bool:
    return _BOUNDED_TYPE.fullmatch(column.type) is not None


def remove_bounds(statistics: Iterable[ColumnStatistics]) -> tuple[ColumnStatistics, ...]:
    return tuple(ColumnStatistics(s.null_count, value_bytes=s.value_bytes) for s in statistics)


def encode_statistics(statistics: Mapping[Column, ColumnStatistics]) -> bytes:
    """Return the value of `PartFile.encoded_statistics`."""
    return encode(list(statistics.items())) if statistics else b""


def get_statistics(part: PartFile, column: Column) -> ColumnStatistics | None:
    """Return None unless `part` has statistics for a column of exactly that name and type."""
    return _decode_statistics(part.encoded_statistics).get(column)


@lru_cache(maxsize=_CACHED_PART_COUNT_MAX)
def _decode_statistics(data: bytes) -> dict[Column, ColumnStatistics]:
    return dict(decode(data, list[tuple[Column, ColumnStatistics]])) if data else {}
