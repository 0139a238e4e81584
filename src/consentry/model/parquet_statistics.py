"""Verifies the statistics of a Parquet file. The node process must not import this module.

DuckDB skips rows and decides filters by them, but some writers order values differently.
"""

import glob
import os
from collections.abc import Callable

import duckdb
import pyarrow
import pyarrow.parquet

_TRUSTED_WRITERS = ("DuckDB", "parquet-cpp-arrow")
_STATISTICS_SQL = """
    SELECT row_group_id, column_id, coalesce(stats_min_value, stats_min),
        coalesce(stats_max_value, stats_max), stats_null_count
    FROM parquet_metadata(?)
"""


def find_wrong_statistics(
    path: str | os.PathLike[str],
    parquet: pyarrow.parquet.ParquetFile,
    read_values: Callable[[int, int], pyarrow.Array],
) -> set[str]:
    """Return the columns with such statistics. `read_values` takes a row group and a column."""
    if (parquet.metadata.created_by or "").startswith(_TRUSTED_WRITERS):
        return set()
    names = set()
    with duckdb.connect(config={"threads": 1, "async_threads": 0}) as connection:
        rows = connection.execute(_STATISTICS_SQL, [glob.escape(os.path.abspath(path))]).fetchall()
        for group_index, column_index, low, high, null_count in rows:
            column = parquet.schema.column(column_index)
            values = read_values(group_index, column_index)
            is_flat = column.path == column.name
            has_wrong_count = is_flat and null_count not in (None, values.null_count)
            if has_wrong_count or not _is_within_bounds(connection, values, low, high):
                names.add(column.path)
    return names


def _is_within_bounds(
    connection: duckdb.DuckDBPyConnection, values: pyarrow.Array, low: str | None, high: str | None
) -> bool:
    if low is None and high is None:
        return True
    is_outside = "(value < cast_to_type($1, value) OR value > cast_to_type($2, value))"
    if pyarrow.types.is_floating(values.type):
        is_outside += " AND NOT isnan(value)"  # Parts are read with `can_have_nan`.
    try:
        connection.register("chunk", pyarrow.table({"value": values}))
        sql = f"SELECT 1 FROM chunk WHERE {is_outside} LIMIT 1"
        return not connection.execute(sql, [low, high]).fetchall()
    except duckdb.Error:
        return False
