"""Prints a result, or writes it to a Parquet or CSV file."""

import io
import json
import re
from collections.abc import Iterable, Iterator
from contextlib import closing
from decimal import Decimal
from itertools import chain, count
from pathlib import Path
from typing import Any

import pyarrow
from pyarrow import types

from consentry.cli.common import print_line, print_table
from consentry.cli.values import convert_to_values, is_beyond_arrow_text, is_time_span
from consentry.client.files import replace_file
from consentry.model.errors import InvalidRequestError
from consentry.model.text import FORMULA_PATTERN, escape_formula

PRINTED_ROW_COUNT_MAX = 1000
_PLAIN_DECIMAL_SCALE_MAX = 6  # Arrow writes 0.0000001 as 1E-7.
_QUOTED_TEXT_OR_EMPTY_LINE = re.compile(rb'"[^"]*"|^(?=\n)', re.MULTILINE)


def collect_batches(batches: Iterable[pyarrow.RecordBatch]) -> pyarrow.Table:
    return pyarrow.Table.from_batches(batches)


def print_rows(table: pyarrow.Table) -> None:
    columns = map(convert_to_values, table.slice(0, PRINTED_ROW_COUNT_MAX).columns)
    rows = zip(*columns, strict=True)
    print_table(table.column_names, ([_format_cell(cell) for cell in row] for row in rows))
    if table.num_rows > PRINTED_ROW_COUNT_MAX:
        print_line(
            f"First {PRINTED_ROW_COUNT_MAX:,} of {table.num_rows:,} rows. Use --output for all.",
            "yellow",
        )
    else:
        print_line(f"{table.num_rows:,} row{'' if table.num_rows == 1 else 's'}", "dim")


def _format_cell(value: object) -> str:
    return "NULL" if value is None else _format_value(value)


def _format_value(value: object) -> str:
    if isinstance(value, list | dict):
        return json.dumps(value, default=_format_value, ensure_ascii=False)
    if isinstance(value, Decimal):
        return f"{value:f}"
    return value.hex() if isinstance(value, bytes) else str(value)


def convert_to_records(table: pyarrow.Table) -> list[dict[str, Any]]:
    names = _get_unique_names(table)
    rows = zip(*map(convert_to_values, table.columns), strict=True)
    return [dict(zip(names, row, strict=True)) for row in rows]


def _get_unique_names(data: pyarrow.Table | pyarrow.RecordBatch) -> list[str]:
    """Suffix repeated column names, which JSON objects and Parquet readers cannot keep apart."""
    used_names = set(data.column_names)
    names: dict[str, None] = {}
    for name in data.column_names:
        if name in names:
            name = next(f"{name}_{n}" for n in count(1) if f"{name}_{n}" not in used_names)
            used_names.add(name)
        names[name] = None
    return list(names)


class _CsvWriter:
    """Writes `""` for a row of one NULL, because readers skip the empty line that Arrow writes."""

    def __init__(self, path: str, schema: pyarrow.Schema) -> None:
        self._file = pyarrow.output_stream(path, compression=None)
        self._is_single_column = len(schema) == 1

    def write_batch(self, batch: pyarrow.RecordBatch) -> None:
        from pyarrow import csv

        options = csv.WriteOptions(include_header=self._file.tell() == 0)
        csv.write_csv(batch, buffer := io.BytesIO(), options)
        data = buffer.getvalue()
        if self._is_single_column and batch.column(0).null_count:
            data = _QUOTED_TEXT_OR_EMPTY_LINE.sub(lambda match: match[0] or b'""', data)
        self._file.write(data)

    def close(self) -> None:
        self._file.close()


def write_batches(batches: Iterable[pyarrow.RecordBatch], path: Path) -> int:
    """Replace `path` once all `batches`, at least one, are written. Return the row count."""
    from pyarrow import parquet

    is_csv = path.suffix.lower() == ".csv"
    converted: Iterator[pyarrow.RecordBatch] = map(
        _convert_for_csv if is_csv else _convert_for_parquet, batches
    )
    first_batch = next(converted)
    row_count = 0
    with replace_file(path) as partial_path:
        writer_type = _CsvWriter if is_csv else parquet.ParquetWriter
        try:
            with closing(writer_type(str(partial_path), first_batch.schema)) as writer:
                for batch in chain([first_batch], converted):
                    writer.write_batch(batch)
                    row_count += batch.num_rows
        except (pyarrow.ArrowNotImplementedError, pyarrow.ArrowInvalid) as error:
            raise InvalidRequestError(
                f"{path.suffix} cannot store a column of this result; cast it in the SQL: {error}"
            ) from None
    return row_count


def _convert_for_parquet(batch: pyarrow.RecordBatch) -> pyarrow.RecordBatch:
    columns = [  # Arrow's Parquet writer has no interval type
        _convert_to_text(column) if types.is_interval(column.type) else column
        for column in batch.columns
    ]
    return pyarrow.record_batch(columns, names=_get_unique_names(batch))


def _convert_to_text(column: pyarrow.Array) -> pyarrow.Array:
    values = convert_to_values(column)
    texts = [None if value is None else _format_value(value) for value in values]
    return pyarrow.array(texts, pyarrow.string())


def _convert_for_csv(batch: pyarrow.RecordBatch) -> pyarrow.RecordBatch:
    columns = [_convert_column_for_csv(column) for column in batch.columns]
    return pyarrow.record_batch(columns, names=list(map(escape_formula, batch.column_names)))


def _has_exponent(column: pyarrow.Array) -> bool:
    from pyarrow import compute

    return bool(compute.any(compute.match_substring(column.cast(pyarrow.string()), "E")).as_py())


def _convert_column_for_csv(column: pyarrow.Array) -> pyarrow.Array:
    from pyarrow import compute

    column_type = column.type
    is_temporal = types.is_temporal(column_type) and not is_time_span(column_type)
    if is_temporal and is_beyond_arrow_text(column):
        return _convert_to_text(column)
    if types.is_decimal(column_type) and column_type.scale > _PLAIN_DECIMAL_SCALE_MAX:
        return _convert_to_text(column) if _has_exponent(column) else column
    is_number = types.is_integer(column_type) or types.is_floating(column_type)
    if is_temporal or is_number or types.is_decimal(column_type) or types.is_boolean(column_type):
        return column
    if not types.is_string(column_type):
        column = _convert_to_text(column)
    return compute.replace_substring_regex(column, FORMULA_PATTERN, r"'\1", max_replacements=1)
