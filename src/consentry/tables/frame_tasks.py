"""Converts and describes attachments. This module runs in engine workers."""

import csv
import os
from collections.abc import Iterable
from pathlib import Path

import duckdb
import pyarrow
from blake3 import blake3

from consentry.contracts.table_rules import check_column_names
from consentry.ir.columns import OWNER_COLUMN_NAME, Column
from consentry.model.errors import InvalidRequestError
from consentry.model.sql import deduplicate_names, quote_identifier, quote_literal
from consentry.streams.codec.segments import clear_null_slots
from consentry.tables.parquet_tasks import describe_part
from consentry.wire.attachments import FRAME_BYTES_MAX, FRAME_ROW_COUNT_MAX, FRAME_SALT_BYTES
from consentry.wire.storage import PartDescription
from consentry.workers import database

_CSV_TYPES = ("BIGINT", "DATE", "TIMESTAMP")


def convert_frame(path: str, temporary_directory: str) -> tuple[PartDescription, str]:
    """Replace the Parquet or CSV file at `path` by a frame's file, and return that's checksum."""
    with open(path, "rb") as file:
        is_parquet = file.read(4) == b"PAR1"
    with database.open_cursor() as cursor:
        try:
            if is_parquet:
                describe_part(path)  # Validates it
                sql = f"FROM read_parquet({quote_literal(path)}, hive_partitioning = false)"
            else:
                sql = _format_csv_query(cursor, path)
            columns = _describe_query(cursor, sql)
            database.set_lossless_export(True)
            reader = database.open_reader(cursor, sql, {})
            row_count, data = _encode_frame(reader.schema, reader)
        except (duckdb.Error, pyarrow.ArrowException, OSError, csv.Error, UnicodeError) as error:
            cause = str(error).splitlines()[0].replace(path, "frame")
            raise InvalidRequestError(f"cannot read the frame: {cause}") from None
    Path(path).write_bytes(data)
    return PartDescription(columns, row_count), blake3(data).hexdigest()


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


def _format_csv_query(cursor: database.Cursor, path: str) -> str:
    """A column gets a type only if that spells every value as the file does."""
    with open(path, encoding="utf-8-sig", newline="") as file:
        if not (header := next(csv.reader(file), None)):
            raise InvalidRequestError("cannot read the frame: expected Parquet, or a CSV header")
    check_column_names(header)
    columns = ", ".join(f"{quote_literal(name)}: 'VARCHAR'" for name in header)
    source = (
        f"read_csv({quote_literal(path)}, columns = {{{columns}}}, header = true, "
        "auto_detect = false, quote = '\"', escape = '\"', hive_partitioning = false)"
    )
    items = []
    for name in map(quote_identifier, header):
        has_value = cursor.execute(
            f"SELECT 1 FROM {source} WHERE {name} NOTNULL LIMIT 1"
        ).fetchall()
        types = (item for item in _CSV_TYPES if has_value and _has_type(cursor, source, name, item))
        type_name = next(types, "VARCHAR")
        items.append(f"{name}::{type_name} AS {name}")
    return f"SELECT {', '.join(items)} FROM {source}"


def _has_type(cursor: database.Cursor, source: str, name: str, type_name: str) -> bool:
    """Most columns end the scan at their first row."""
    test = f"TRY_CAST({name} AS {type_name})::VARCHAR IS DISTINCT FROM {name}"
    return not cursor.execute(f"SELECT 1 FROM {source} WHERE {test} LIMIT 1").fetchall()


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
                raise InvalidRequestError(
                    f"a frame has at most {FRAME_ROW_COUNT_MAX:,} rows and "
                    f"{FRAME_BYTES_MAX >> 20} MiB of values; load more as a table"
                )
    return row_count, memoryview(sink.getvalue()).cast("B")
