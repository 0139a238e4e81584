"""Converts and describes attachments. This module runs in engine workers."""

import os
from collections.abc import Callable, Iterable
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

import duckdb
import pyarrow
import pyarrow.parquet
from blake3 import blake3

from consentry.ir.columns import OWNER_COLUMN_NAME, Column
from consentry.model.errors import InvalidRequestError
from consentry.model.sql import deduplicate_names, quote_literal
from consentry.streams.codec.segments import clear_null_slots
from consentry.tables.parquet_tasks import describe_part
from consentry.wire.attachments import (
    FRAME_BYTES_MAX,
    FRAME_LIMIT_MESSAGE,
    FRAME_ROW_COUNT_MAX,
    FRAME_SALT_BYTES,
)
from consentry.wire.storage import PartDescription
from consentry.workers import database

_WARNING_COUNT_MAX = 20


def convert_frame(path: str, temporary_directory: str) -> tuple[PartDescription, str, list[str]]:
    """Replace the Parquet or CSV file at `path` by a frame's file.

    Returns its description, its checksum, and the warnings about skipped lines.
    """
    warnings: list[str] = []
    with open(path, "rb") as file:
        is_parquet = file.read(4) == b"PAR1"
    with TemporaryDirectory(dir=temporary_directory) as directory, database.open_cursor() as cursor:
        try:
            if is_parquet:
                if pyarrow.parquet.read_metadata(path).num_rows > FRAME_ROW_COUNT_MAX:
                    raise InvalidRequestError(FRAME_LIMIT_MESSAGE)
                describe_part(path)  # Validates it
            files = [path] if is_parquet else _convert_csv_file(path, directory, warnings.append)
            paths = map(quote_literal, files)
            sql = f"FROM read_parquet([{', '.join(paths)}], hive_partitioning = false)"
            columns = _describe_query(cursor, sql)
            database.set_lossless_export(True)
            reader = database.open_reader(cursor, sql, {})
            row_count, data = _encode_frame(reader.schema, reader)
        except (duckdb.Error, pyarrow.ArrowException, OSError, UnicodeError) as error:
            cause = str(error).splitlines()[0].replace(path, "frame")
            raise InvalidRequestError(f"cannot read the frame: {cause}") from None
    Path(path).write_bytes(data)
    if (omitted_count := len(warnings) - _WARNING_COUNT_MAX) > 1:
        warnings[_WARNING_COUNT_MAX:] = [f"skipped {omitted_count} more lines"]
    return PartDescription(columns, row_count), blake3(data).hexdigest(), warnings


def describe_result(schema_message: bytes) -> tuple[Column, ...]:
    """Return the columns with which SQL reads a result that starts with `schema_message`."""
    with database.open_cursor() as cursor:
        try:
            schema = pyarrow.ipc.open_stream(schema_message).schema
            numbered = (field.with_name(f"c{index}") for index, field in enumerate(schema))
            cursor.register("result", pyarrow.Table.from_batches([], pyarrow.schema(numbered)))
            types = [column.type for column in _describe_query(cursor, "FROM result")]
        except (duckdb.Error, pyarrow.ArrowException, OSError) as error:
            cause = str(error).splitlines()[0]
            raise InvalidRequestError(f"SQL cannot read the result: {cause}") from None
    names = deduplicate_names(schema.names)
    owner_name = deduplicate_names([*names, "owner"])[-1]  # Another column keeps that name.
    names = [owner_name if name.lower() == OWNER_COLUMN_NAME else name for name in names]
    return tuple(map(Column, names, types))


def _describe_query(cursor: database.Cursor, sql: str) -> tuple[Column, ...]:
    return tuple(Column(*row[:2]) for row in cursor.execute(f"DESCRIBE {sql}").fetchall())


def _convert_csv_file(
    path: str, directory: str, report_warning: Callable[[str], None]
) -> list[str]:
    """Write the file's rows as Parquet files, exactly as the client does for its own frames."""
    from consentry.client.loading.options import ColumnMapping, CsvOptions
    from consentry.client.loading.parts import iter_parts

    mapping, paths = ColumnMapping({}, (), {}), list[str]()
    options = CsvOptions()
    parts = iter_parts(
        Path(path),
        mapping,
        options,
        None,
        lambda _: None,
        directory,
        is_frame=True,
        report_warning=report_warning,
    )
    with closing(parts):
        for part in parts:
            paths.append(f"{directory}/{len(paths)}.parquet")
            Path(paths[-1]).write_bytes(part.data)
    return paths


def _encode_frame(
    schema: pyarrow.Schema, batches: Iterable[pyarrow.RecordBatch]
) -> tuple[int, memoryview]:
    sink, row_count = pyarrow.BufferOutputStream(), 0
    sink.write(os.urandom(FRAME_SALT_BYTES))
    with pyarrow.ipc.new_stream(sink, schema) as writer:
        for batch in batches:
            writer.write_batch(clear_null_slots(batch))
            row_count += batch.num_rows
            if row_count > FRAME_ROW_COUNT_MAX or sink.tell() > FRAME_BYTES_MAX:
                raise InvalidRequestError(FRAME_LIMIT_MESSAGE)
    return row_count, memoryview(sink.getvalue()).cast("B")
