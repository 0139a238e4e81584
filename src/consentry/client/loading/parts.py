"""Turns a source into a sequence of Parquet parts, with bounded memory."""

import os
import tempfile
import uuid
from collections.abc import Generator, Iterable, Iterator
from contextlib import nullcontext, suppress
from dataclasses import dataclass, replace
from itertools import chain
from pathlib import Path
from typing import Any

import duckdb
import pyarrow
import pyarrow.parquet
from fsspec.implementations.memory import MemoryFileSystem

from consentry.client.loading.arrow_source import (
    is_parquet,
    open_parquet,
    open_table,
)
from consentry.client.loading.column_names import ColumnNames
from consentry.client.loading.csv_source import open_csv
from consentry.client.loading.date_columns import restrict_date_format
from consentry.client.loading.derivation import derive_columns
from consentry.client.loading.file_sets import is_file_set, open_file_set
from consentry.client.loading.frame_rules import (
    FRAME_OPTIONS_HINT,
    check_frame_row_count,
    declare_column_types,
)
from consentry.client.loading.frame_source import open_frame
from consentry.client.loading.ignored_options import check_layout_options
from consentry.client.loading.options import (
    ColumnMapping,
    CsvOptions,
    LoadProgress,
    PostgresSource,
    ProgressCallback,
)
from consentry.client.loading.projection import Projection
from consentry.client.loading.source import (
    SOURCE_VIEW,
    EmptySourceError,
    Source,
    WarningCallback,
    Workspace,
    check_unchanged,
    log_warning,
    normalize_header,
)
from consentry.client.loading.target_types import resolve_type_ids
from consentry.columnar.expressions import parse_column_type
from consentry.columnar.part_options import choose_part_options
from consentry.contracts.table_rules import PART_BYTES_TARGET, PART_ROWS_TARGET
from consentry.model.errors import InvalidRequestError
from consentry.model.sql import quote_identifier, quote_literal
from consentry.wire.attachments import FRAME_LIMIT_MESSAGE
from consentry.wire.storage import TableInfo

_BATCH_ROW_COUNT = 8192
_PART_ARROW_BYTES_TARGET = 2 * PART_BYTES_TARGET
_THREAD_COUNT_MAX = 8
_DISABLED_OPTIMIZERS = (
    "common_subexpressions",  # Its planning time is quadratic in the number of converted columns.
    # These rely on the statistics of a Parquet file, which are not verified.
    *("statistics_propagation", "filter_pushdown", "row_group_pruner"),
)


@dataclass(frozen=True)
class EncodedPart:
    data: bytes
    source_row_count: int  # Of all parts together


def iter_parts(
    data: object,
    mapping: ColumnMapping,
    csv_options: CsvOptions,
    table: TableInfo | None,
    report_progress: ProgressCallback,
    temporary_directory: str | None = None,
    *,
    is_frame: bool = False,
    report_warning: WarningCallback = log_warning,
) -> Generator[EncodedPart]:
    """Yield at least one part. `table` is the existing table if the load appends to one."""
    if isinstance(data, str | os.PathLike):
        location = os.fspath(data)
        data = location if is_file_set(location) else Path(location)
    # A Parquet file is read until the last part. Other sources are copied first.
    with check_unchanged(data) if isinstance(data, Path) and is_parquet(data) else nullcontext():
        try:
            yield from _encode_parts(
                data,
                mapping,
                csv_options,
                table,
                report_progress,
                temporary_directory,
                is_frame,
                report_warning,
            )
        except InvalidRequestError as error:
            is_csv_frame = is_frame and isinstance(data, Path) and not is_parquet(data)
            if not is_csv_frame or str(error) == FRAME_LIMIT_MESSAGE:
                raise
            raise InvalidRequestError(
                f"cannot read the frame: {error}. {FRAME_OPTIONS_HINT}"
            ) from None


def _encode_parts(
    data: object,
    mapping: ColumnMapping,
    csv_options: CsvOptions,
    table: TableInfo | None,
    report_progress: ProgressCallback,
    temporary_directory: str | None,
    is_frame: bool,
    report_warning: WarningCallback,
) -> Iterator[EncodedPart]:
    try:
        with (
            tempfile.TemporaryDirectory(
                prefix="consentry-load-", dir=temporary_directory
            ) as directory,
            _connect(directory) as connection,
        ):
            workspace = Workspace(
                connection,
                Path(directory),
                report_progress,
                is_frame=is_frame,
                report_warning=report_warning,
            )
            known_names = _list_known_names(mapping, table)
            try:
                source = _open_source(workspace, data, csv_options, known_names)
            except EmptySourceError:
                if table is None:
                    raise
                source, mapping = _create_empty_source(connection, table), ColumnMapping({}, (), {})
            if is_frame:
                source, schema = declare_column_types(source)
                mapping = replace(mapping, schema=schema)
            report_progress(LoadProgress("checking"))
            table_columns = table.columns if table else ()
            names = ColumnNames(source, mapping.rename)
            mapping = replace(mapping, derive=names.resolve_derived_names(mapping.derive))
            type_ids = resolve_type_ids(connection, names, mapping, table_columns)
            source = restrict_date_format(connection, source, names, type_ids)
            if mapping.derive:
                source, mapping = derive_columns(
                    connection, source, mapping, table_columns, type_ids
                )
            try:
                projection = Projection(connection, source, mapping, table_columns)
                projection.check_columns(table)
                if is_frame:
                    check_frame_row_count(projection.row_count)
                    projection.check_ambiguous_integers()
                yield from _convert(workspace, projection)
            except (duckdb.Error, pyarrow.ArrowException, OSError):
                source.check_inputs()
                raise
            for copy in workspace.copies:
                copy.verify_checksum()
    except (duckdb.Error, pyarrow.ArrowException, UnicodeError) as error:
        raise InvalidRequestError(f"cannot read the data: {str(error).splitlines()[0]}") from error


def _connect(directory: str) -> duckdb.DuckDBPyConnection:
    settings: dict[str, Any] = {
        "threads": min(os.cpu_count() or 1, _THREAD_COUNT_MAX),
        "async_threads": 0,
        "temp_directory": directory,
        "autoinstall_known_extensions": False,
    }
    connection = duckdb.connect(config=settings)
    connection.execute(
        "SET GLOBAL TimeZone = 'UTC'; SET GLOBAL arrow_lossless_conversion = true; "
        "SET GLOBAL arrow_large_buffer_size = true; SET enable_progress_bar = false; "
        f"SET disabled_optimizers = '{','.join(_DISABLED_OPTIMIZERS)}'"
    )
    return connection


def _list_known_names(mapping: ColumnMapping, table: TableInfo | None) -> set[str]:
    table_names = [column.name for column in table.columns] if table else []
    names = [*mapping.rename, *mapping.columns, *mapping.schema, *table_names]
    return set(map(normalize_header, names)) - {""}


def _create_empty_source(connection: duckdb.DuckDBPyConnection, table: TableInfo) -> Source:
    columns = ", ".join(
        f"CAST(NULL AS {parse_column_type(connection, column)}) AS c{index}"
        for index, column in enumerate(table.columns)
    )
    connection.execute(f"CREATE VIEW {SOURCE_VIEW} AS SELECT {columns} LIMIT 0")
    return Source([column.name for column in table.columns])


def _open_source(
    workspace: Workspace, data: object, csv_options: CsvOptions, known_names: set[str]
) -> Source:
    if isinstance(data, str):
        return open_file_set(workspace, data, csv_options, known_names)
    if isinstance(data, Path) and not is_parquet(data):
        return open_csv(workspace, data, csv_options, known_names)
    check_layout_options(csv_options)
    return replace(_open_typed_source(workspace, data), text_options=csv_options)


def _open_typed_source(workspace: Workspace, data: object) -> Source:
    if isinstance(data, PostgresSource):
        from consentry.client.loading.postgres_source import open_postgres

        return open_postgres(workspace, data)
    if isinstance(data, Path):
        return open_parquet(workspace, data)
    if isinstance(data, pyarrow.Table):
        return open_table(workspace, data)
    if not hasattr(data, "__arrow_c_stream__"):
        raise InvalidRequestError(
            f"cannot load a {type(data).__name__}: pass a path, a PostgresSource, a data frame, or "
            "an Arrow table or stream"
        )
    return open_frame(workspace, data)


def _convert(workspace: Workspace, projection: Projection) -> Iterator[EncodedPart]:
    # The default store is shared by the whole process, and is not thread-safe.
    file_system = MemoryFileSystem(global_store=False, skip_instance_cache=True)
    workspace.connection.register_filesystem(file_system)
    try:
        reader = workspace.connection.sql(projection.get_sql()).to_arrow_reader(_BATCH_ROW_COUNT)
        with workspace.connection.cursor() as cursor:
            for batches in _group_batches(reader):
                table = pyarrow.Table.from_batches(batches, reader.schema)
                yield EncodedPart(_encode_table(cursor, file_system, table), projection.row_count)
    except (duckdb.Error, pyarrow.ArrowException, OSError):
        projection.check_values()
        raise


def _encode_table(
    cursor: duckdb.DuckDBPyConnection, file_system: MemoryFileSystem, table: pyarrow.Table
) -> bytes:
    """Return `table` as Parquet. DuckDB writes no page checksums, so the file stays in memory."""
    url = f"memory://consentry-{uuid.uuid4()}.parquet"
    cursor.register("part", table)
    options = choose_part_options(cursor, "FROM part")
    try:
        cursor.execute(f"COPY part TO {quote_literal(url)} ({options})")
        return bytes(file_system.cat_file(url))
    except duckdb.InvalidInputException:
        for name in table.column_names:
            _check_map_keys(cursor, name)
        raise
    finally:
        with suppress(FileNotFoundError):
            file_system.rm_file(url)


def _check_map_keys(cursor: duckdb.DuckDBPyConnection, name: str) -> None:
    """DuckDB's own error names no column."""
    try:
        cursor.execute(f"SELECT max(hash({quote_identifier(name)})) FROM part").fetchall()
    except duckdb.InvalidInputException as error:
        if "duplicate key" in str(error):
            raise InvalidRequestError(f"column {name!r} has a map with a repeated key") from None


def _split_batch(batch: pyarrow.RecordBatch) -> Iterator[pyarrow.RecordBatch]:
    if batch.nbytes <= _PART_ARROW_BYTES_TARGET or batch.num_rows <= 1:
        yield batch
    else:
        yield from _split_batch(batch.slice(0, batch.num_rows // 2))
        yield from _split_batch(batch.slice(batch.num_rows // 2))


def _group_batches(batches: Iterable[pyarrow.RecordBatch]) -> Iterator[list[pyarrow.RecordBatch]]:
    """Yield the batches of each part. A source without rows has one empty part."""
    group: list[pyarrow.RecordBatch] = []
    row_count = byte_count = 0
    for batch in chain.from_iterable(map(_split_batch, batches)):
        row_count += batch.num_rows
        byte_count += batch.nbytes
        if group and (row_count > PART_ROWS_TARGET or byte_count > _PART_ARROW_BYTES_TARGET):
            yield group
            group, row_count, byte_count = [], batch.num_rows, batch.nbytes
        group.append(batch)
    yield group
