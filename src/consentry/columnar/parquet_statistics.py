"""Verifies the statistics of a Parquet file. The node process must not import this module.

DuckDB skips rows and decides filters by them, and by Bloom filters. A writer's name does not prove
them right: old releases have defects, and a program that appends to a file may keep that name.
"""

import glob
import os
from collections.abc import Callable

import duckdb
import pyarrow
import pyarrow.compute
import pyarrow.parquet

from consentry.model.part_files import PART_MARK, PART_MARK_VALUE, UNMARKED_PART_WRITER

_STATISTICS_SQL = """
    SELECT column_id, list(coalesce(stats_min_value, stats_min) ORDER BY row_group_id),
        list(coalesce(stats_max_value, stats_max) ORDER BY row_group_id),
        list(stats_null_count ORDER BY row_group_id)
    FROM parquet_metadata(?) GROUP BY column_id
"""


def has_trusted_statistics(metadata: pyarrow.parquet.FileMetaData) -> bool:
    """Return whether a scan of a stored part may skip rows by its statistics and Bloom filters."""
    return _is_marked(metadata) or (metadata.created_by or "").startswith(UNMARKED_PART_WRITER)


def _is_marked(metadata: pyarrow.parquet.FileMetaData) -> bool:
    """A program that rewrites a part may keep its metadata, but states its own name."""
    has_mark = (metadata.metadata or {}).get(PART_MARK.encode()) == PART_MARK_VALUE.encode()
    return has_mark and (metadata.created_by or "").startswith("DuckDB version ")


def find_wrong_statistics(
    path: str | os.PathLike[str],
    parquet: pyarrow.parquet.ParquetFile,
    read_values: Callable[[int, int], pyarrow.Array],
) -> set[str]:
    """Return the columns whose wrong statistics a scan would trust.

    `read_values` takes a row group and a column.
    """
    if _is_marked(parquet.metadata) or not has_trusted_statistics(parquet.metadata):
        return set()
    names = set()
    with duckdb.connect(config={"threads": 1, "async_threads": 0}) as connection:
        rows = connection.execute(_STATISTICS_SQL, [glob.escape(os.path.abspath(path))]).fetchall()
        for column_index, lows, highs, null_counts in rows:
            column, extremes = parquet.schema.column(column_index), []
            for group_index, null_count in enumerate(null_counts):
                values = read_values(group_index, column_index)
                if column.path == column.name and null_count not in (None, values.null_count):
                    names.add(column.path)
                extremes.append(_select_extremes(values))
            if not _is_within_bounds(connection, extremes, lows, highs):
                names.add(column.path)
    return names


def _select_extremes(values: pyarrow.Array) -> pyarrow.Array:
    """Return the minimum and the maximum, ignoring NaN: parts are read with `can_have_nan`."""
    if isinstance(values, pyarrow.ExtensionArray):
        return values.type.wrap_array(_select_extremes(values.storage))
    if pyarrow.types.is_dictionary(values.type):
        values = values.dictionary_decode()
    if values.type.has_variadic_buffers:
        is_text = pyarrow.types.is_string_view(values.type)
        values = values.cast(pyarrow.large_string() if is_text else pyarrow.large_binary())
    if pyarrow.types.is_floating(values.type):
        values = values.filter(pyarrow.compute.invert(pyarrow.compute.is_nan(values)))
    try:
        return pyarrow.array(pyarrow.compute.min_max(values).values(), values.type)
    except pyarrow.ArrowNotImplementedError:
        return values


def _is_within_bounds(
    connection: duckdb.DuckDBPyConnection,
    chunks: list[pyarrow.Array],
    lows: list[str | None],
    highs: list[str | None],
) -> bool:
    def repeat_bounds(bounds: list[str | None]) -> pyarrow.Array:
        pairs = zip(bounds, chunks, strict=True)
        return pyarrow.array([item for item, chunk in pairs for _ in chunk], pyarrow.string())

    if pyarrow.types.is_null(chunks[0].type):  # It has no values, and DuckDB cannot cast to it.
        return all(bound is None for bound in (*lows, *highs))
    columns = [pyarrow.chunked_array(chunks), repeat_bounds(lows), repeat_bounds(highs)]
    try:
        connection.register("chunks", pyarrow.table(columns, ["v", "low", "high"]).combine_chunks())
        return not connection.execute(
            "SELECT 1 FROM chunks WHERE v < cast_to_type(low, v) OR v > cast_to_type(high, v)"
        ).fetchall()
    except duckdb.Error:
        return False
