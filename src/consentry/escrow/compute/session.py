"""The DuckDB connection of one job. Closing it drops everything that the job created."""

import contextlib
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from typing import Any

import duckdb
import pyarrow

from consentry.escrow.compute.batches import BATCH_BYTES_MAX, merge_batches
from consentry.escrow.compute.relations import BatchSource
from consentry.ir.plan import NO_TRAITS, Column, SqlTraits
from consentry.model.errors import DiskWriteError, RefusalReason, RefusedError
from consentry.model.sql import quote_identifier
from consentry.streams.codec.segments import clear_null_slots, split_batch
from consentry.workers import database, exact_export
from consentry.workers.checksums import create_corruption_error
from consentry.workers.messages import MemoryLimitError

_EXECUTOR_THREAD_COUNT_MAX = 8  # More threads only contend for the GIL
_FLUSH_BYTES_MIN = 512 << 20  # DuckDB's default
# A batch has at most 2 GiB in a column. See journal/bugs/long_values_overflow_batch.md.
_RESULT_BATCH_ROW_COUNT = 2048
_RETRY_BATCH_ROW_COUNT = 256

Batches = Iterable[pyarrow.RecordBatch]


class Session:
    def __init__(
        self,
        cursor: database.Cursor,
        executor: Executor,
        parameters: Mapping[str, Any],
        thread_count: int,
    ) -> None:
        self.executor = executor
        self.prefetcher = executor if thread_count > 1 else None
        self.sources: list[BatchSource] = []
        self.copies_sources = False  # DuckDB has distinct counts only for its own tables
        self.has_small_batches = False
        self._cursor = cursor
        self._parameters = parameters
        self._view_names: list[str] = []
        self._table_names: dict[str, str] = {}  # By the name under which SQL reads the rows

    def add_source(self, name: str, source: BatchSource, columns: Sequence[Column] = ()) -> None:
        """Expose `source` as `name`, casting `columns` whose type Arrow does not preserve."""
        self.sources.append(source)
        # Arrow has no enumeration or tuple type.
        casts = [column for column in columns if re.search(r"(ENUM|TUPLE)\(", column.type)]
        casts += source.casts
        source_name = f"{name}_arrow" if casts else name
        if self.copies_sources:
            self._register(f"{name}_stream", source)
            self.create_table(source_name, f"FROM {quote_identifier(f'{name}_stream')}")
        else:
            self._register(source_name, source)
        if casts:
            replacements = database.format_casts(casts)
            self.add_view(
                name, f"SELECT * REPLACE ({replacements}) FROM {quote_identifier(source_name)}"
            )

    def add_view(self, name: str, sql: str) -> None:
        self._register(
            name, self._cursor.sql(sql, params=database.select_parameters(sql, self._parameters))
        )

    def drop_relations_except(self, table_name: str) -> None:
        while self._view_names:
            self._cursor.unregister(self._view_names.pop())
        for name in self._table_names.keys() - {table_name}:
            dropped_name = self._table_names.pop(name)
            self._cursor.execute(f"DROP TABLE {quote_identifier(dropped_name)}").fetchall()

    def create_table(
        self, name: str, sql: str, traits: SqlTraits = NO_TRAITS, column_names: Sequence[str] = ()
    ) -> None:
        aliases = f"({', '.join(map(quote_identifier, column_names))})" if column_names else ""
        statement = f"CREATE TEMP TABLE {quote_identifier(name)}{aliases} AS\n{sql}"
        values = database.select_parameters(sql, self._parameters)
        database.submit_query(
            self._cursor,
            sql,
            traits,
            values,
            lambda: self._cursor.execute(statement, values).fetchall(),
        )
        self._table_names[name] = name
        self._hide_nanosecond_bounds(name)

    def _hide_nanosecond_bounds(self, name: str) -> None:
        """DuckDB 2.0.1 would skip the wrong row groups for `date_part` of a TIMESTAMP_NS."""
        view, table = map(quote_identifier, (name, f"{name}_rows"))
        items = ", ".join(
            "coalesce({0}, NULL) AS {0}".format(quote_identifier(column_name))
            for column_name, type_name, *_ in self._cursor.execute(f"DESCRIBE {view}").fetchall()
            if "_NS" in type_name
        )
        if items:
            self._table_names[name] = f"{name}_rows"
            self._cursor.execute(
                f"ALTER TABLE {view} RENAME TO {table}; "
                f"CREATE TEMP VIEW {view} AS SELECT * REPLACE ({items}) FROM {table}"
            ).fetchall()

    def fetch_row(self, sql: str) -> tuple[Any, ...]:
        """Return the row of an aggregate query that has no parameters."""
        return self._cursor.execute(sql).fetchall()[0]

    def open_reader(
        self,
        sql: str,
        traits: SqlTraits = NO_TRAITS,
        columns: Sequence[Column] = (),
        *,
        is_lossless: bool = False,
        row_count: int = database.BATCH_ROW_COUNT,
    ) -> pyarrow.RecordBatchReader:
        """Given the `columns` of `sql`, the reader fails rather than change a value.

        DuckDB exports `row_count` rows at once. Fewer than the default are merged up to a size.
        """
        database.set_lossless_export(is_lossless)
        sql = exact_export.format_exact_query(
            self._cursor, sql, self._parameters, columns, is_lossless=is_lossless
        )
        row_count = _RETRY_BATCH_ROW_COUNT if self.has_small_batches else row_count
        reader = database.open_reader(self._cursor, sql, self._parameters, traits, row_count)
        return reader if row_count == database.BATCH_ROW_COUNT else merge_batches(reader)

    @contextlib.contextmanager
    def export_query(
        self, sql: str, columns: Sequence[Column], traits: SqlTraits = NO_TRAITS
    ) -> Iterator[tuple[pyarrow.Schema, Batches]]:
        """Yield the schema and batches of a query for a recipient or a contract function."""
        with self.open_reader(sql, traits, columns, row_count=_RESULT_BATCH_ROW_COUNT) as reader:
            cleared = map(clear_null_slots, reader)
            batches = (piece for batch in cleared for piece in split_batch(batch, BATCH_BYTES_MAX))
            yield reader.schema, (exact_export.check_result_batch(b, columns) for b in batches)

    def _register(self, name: str, relation: object) -> None:
        self._cursor.register(name, relation)
        self._view_names.append(name)


@contextlib.contextmanager
def open_session(
    parameters: Mapping[str, Any], thread_count: int, memory_bytes: int
) -> Iterator[Session]:
    """Errors of DuckDB and Arrow can quote cell values, so they leave without their text."""
    # Before a larger allocation, such as a hash table's, one thread returns all free memory.
    flush_bytes = max(memory_bytes // 4, _FLUSH_BYTES_MIN)
    database.apply_settings(
        threads=thread_count,
        memory_limit=f"{memory_bytes}B",
        allocator_bulk_deallocation_flush_threshold=f"{flush_bytes}B",
    )
    with (
        ThreadPoolExecutor(min(thread_count, _EXECUTOR_THREAD_COUNT_MAX)) as executor,
        database.open_cursor() as cursor,
    ):
        session = Session(cursor, executor, parameters, thread_count)
        try:
            yield session
        except (duckdb.Error, pyarrow.ArrowException, OSError, MemoryError) as error:
            raise translate_error(error, session.sources) from None
        finally:
            for source in session.sources:
                source.close()


def translate_error(error: BaseException, sources: list[BatchSource]) -> Exception:
    for source in sources:
        if source.error is not None:
            return source.error
    if database.is_corrupt_spill_error(error):
        return create_corruption_error()
    if exact_export.is_inexact_error(error):
        return exact_export.create_inexact_refusal()
    if database.is_memory_error(error) or database.is_batch_overflow_error(error):
        return MemoryLimitError("the memory limit")  # The retry has small batches.
    if database.is_storage_error(error):
        return DiskWriteError("the escrow's node cannot write to its disk")
    return RefusedError(
        RefusalReason.EXECUTION_FAILED,
        None,
        "the SQL failed on the data, for example in a cast, an overflow or a scalar subquery; "
        "the engine's message is withheld because it can quote values",
    )
