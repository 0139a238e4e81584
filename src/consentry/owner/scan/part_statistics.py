"""Reads the row count of a part, and the bounds and NULLs of its columns, from its record.

For a part of release 0.5.0 or earlier, they come from its footer.
"""

from collections.abc import Sequence
from typing import NamedTuple

import duckdb

from consentry.ir.columns import Column
from consentry.model.part_files import PartFile
from consentry.model.sql import quote_identifier
from consentry.runtime.cache import LruCache
from consentry.wire.part_statistics import get_statistics
from consentry.workers import database
from consentry.workers.part_file_system import (
    format_relation,
    has_columns,
    mount_parts,
    read_footer,
)

_ENTRY_COUNT_MAX = 1 << 16
_PARTS_PER_STATEMENT = 32


class Bounds(NamedTuple):
    """A column's minimum and maximum as text. Both are None if it has no value."""

    low: str | None
    high: str | None


_bounds: LruCache[tuple[str, Column], Bounds] = LruCache(_ENTRY_COUNT_MAX)  # By blob id
_null_tests: LruCache[tuple[str, Column], bool] = LruCache(_ENTRY_COUNT_MAX)


def get_row_count(part: PartFile) -> int:
    return read_footer(part).row_count if part.row_count is None else part.row_count


def read_bounds(parts: Sequence[PartFile], columns: Sequence[Column]) -> list[list[Bounds]]:
    """Return for each part the bounds of each column."""
    bounds = {
        part: [item for column in columns if (item := _get_known_bounds(part, column))]
        for part in parts
    }
    missing_parts = [part for part, items in bounds.items() if len(items) < len(columns)]
    for uses_footer in (True, False):
        group = [part for part in missing_parts if _can_use_footer(part, columns) == uses_footer]
        for offset in range(0, len(group), _PARTS_PER_STATEMENT):
            batch = group[offset : offset + _PARTS_PER_STATEMENT]
            bounds |= _query_bounds(batch, columns, uses_footer)
    return [bounds[part] for part in parts]


def may_have_nulls(part: PartFile, column: Column) -> bool:
    """Scan `column` only if the footer has no trusted NULL count for it."""
    if (statistics := get_statistics(part, column)) is not None:
        return statistics.null_count > 0
    if (null_count := read_footer(part).null_counts.get(column.name)) is not None:
        return null_count > 0
    if (result := _null_tests.get((part.blob_id, column))) is None:
        value = f"CAST({quote_identifier(column.name)} AS {column.type})"
        with mount_parts([part]), database.open_cursor() as cursor:
            sql = f"SELECT 1 FROM {format_relation([part], [column])} WHERE {value} IS NULL LIMIT 1"
            try:
                result = bool(cursor.execute(sql).fetchall())
            except duckdb.ConversionException:  # The scan may not read the row that fails
                result = True
        _null_tests.put((part.blob_id, column), result)
    return result


def _get_known_bounds(part: PartFile, column: Column) -> Bounds | None:
    statistics = get_statistics(part, column)
    if statistics is not None and statistics.low is not None:
        return Bounds(statistics.low, statistics.high)
    return _bounds.get((part.blob_id, column))


def _can_use_footer(part: PartFile, columns: Sequence[Column]) -> bool:
    return read_footer(part).has_trusted_statistics and has_columns(part, columns)


def _query_bounds(
    parts: Sequence[PartFile], columns: Sequence[Column], uses_footer: bool
) -> dict[PartFile, list[Bounds]]:
    """With `uses_footer`, DuckDB scans a column only if the footer has no statistics for it."""
    items = ", ".join(
        f"CAST(CAST([min({name}), max({name})] AS {column.type}[]) AS VARCHAR[])"
        for column in columns
        for name in [quote_identifier(column.name)]
    )
    sql = " UNION ALL ".join(
        f"SELECT {index}, {items} FROM {format_relation([part], () if uses_footer else columns)}"
        for index, part in enumerate(parts)
    )
    # Only this rewrite answers an aggregate from a footer. Its defects concern filters and limits.
    with (
        mount_parts(parts),
        database.disable_optimizers("", ["statistics_propagation"] if uses_footer else []),
        database.open_cursor() as cursor,
    ):
        rows = cursor.execute(sql).fetchall()
    bounds = {parts[index]: [Bounds(*pair) for pair in pairs] for index, *pairs in rows}
    for part, part_bounds in bounds.items():
        for column, item in zip(columns, part_bounds, strict=True):
            _bounds.put((part.blob_id, column), item)
    return bounds
