"""The expected results: one DuckDB database with all owners' rows."""

import math
import re
import tempfile
from pathlib import Path

import duckdb
import pyarrow

from consentry.cli.values import convert_to_values
from tests.differential.datasets import OWNERS

# Arrow reports an error of a streamed result as its own.
QUERY_ERRORS = (duckdb.Error, pyarrow.ArrowException, OSError)


class Reference:
    def __init__(self, parts):
        """`parts` has the paths of each table, by owner."""
        self.parts = parts
        self.connection = duckdb.connect(
            config={
                "threads": 1,
                "memory_limit": "1GB",
                "max_temp_directory_size": "0B",
                "disable_database_invalidation": True,
            }
        )
        self.connection.execute("SET GLOBAL TimeZone = 'UTC'; SET enable_progress_bar = false")
        self._directory = tempfile.TemporaryDirectory()
        self._catalogs, self._results = set(), {}

    def close(self):
        self.connection.close()
        self._directory.cleanup()

    def get_result(self, statement):
        """Like `run`, but keep the latest results."""
        key = repr(statement)
        if key not in self._results:
            self._results = dict(list(self._results.items())[-3:]) | {key: self.run(statement)}
        return self._results[key]

    def run(self, statement, *, order=0, thread_count=1, is_optimized=True):
        """Each `order` is another physical order of the rows. Raises `QUERY_ERRORS`."""
        self.use_order(order)
        self.connection.execute(
            f"SET threads = {thread_count}; SET enable_optimizer = {is_optimized}"
        )
        try:
            relation = self.connection.sql(
                statement.reference_sql, params=statement.parameters or None
            )
            return relation.to_arrow_table()
        finally:
            self.connection.execute("SET enable_optimizer = true")

    def use_order(self, order):
        catalog = f"order_{order}"
        if catalog not in self._catalogs:
            self._catalogs.add(catalog)
            path = Path(self._directory.name, f"{catalog}.duckdb")
            # Small row groups let several threads scan a table. Only a file can have them.
            self.connection.execute(
                f"ATTACH '{path}' AS {catalog} (ROW_GROUP_SIZE 2048, RECOVERY_MODE no_wal_writes); "
                f"USE {catalog}"
            )
            for schema in (*OWNERS, "alliance"):
                self.connection.execute(f"CREATE SCHEMA {schema}")
            sort_key = ["id", "id DESC"][order] if order < 2 else f"hash(id, {order})"
            for table, paths in self.parts.items():
                reads = {o: f"read_parquet({list(map(str, paths[o]))})" for o in OWNERS}
                union = " UNION ALL ".join(
                    f"SELECT *, '{o}' AS _owner FROM {reads[o]}" for o in OWNERS
                )
                for schema, sql in (reads | {"alliance": f"({union})"}).items():
                    order_clause = f"ORDER BY {sort_key}" if order else ""
                    self.connection.execute(
                        f"CREATE TABLE {schema}.{table} AS FROM {sql} {order_clause}"
                    )
        self.connection.execute(f"USE {catalog}")


def select_parameters(sql, values):
    return {name: values[name] for name in re.findall(r"\$(\w+)", sql) if name in values}


def find_difference(actual, expected, is_ordered):
    """Describe a difference in names, types or rows, or return None."""
    if actual.schema.names != expected.schema.names or actual.schema.types != expected.schema.types:
        return f"the schema is {list(actual.schema)}, expected {list(expected.schema)}"
    if actual.num_rows != expected.num_rows:
        return f"the row count is {actual.num_rows}, expected {expected.num_rows}"
    if actual.equals(expected):
        return None
    rows, expected_rows = (_list_rows(table, is_ordered) for table in (actual, expected))
    for row, expected_row in zip(rows, expected_rows, strict=True):
        if not _is_close(row, expected_row):
            return f"a row is {row!r:.300}, expected {expected_row!r:.300}"
    return None


def _list_rows(table, is_ordered):
    rows = list(zip(*map(convert_to_values, table.columns), strict=True))
    return rows if is_ordered else sorted(rows, key=_format_sort_key)


def _format_sort_key(row):
    return [f"{cell + 0:.6g}" if isinstance(cell, float) else repr(cell) for cell in row]


def _is_close(value, expected):
    """The order of a floating-point sum is not defined."""
    if isinstance(value, float) and isinstance(expected, float):
        return math.isclose(value, expected)
    if isinstance(value, list | tuple) and isinstance(expected, list | tuple):
        return len(value) == len(expected) and all(map(_is_close, value, expected))
    return value == expected
