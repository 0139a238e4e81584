"""Exposes Parquet files and Arrow data as the source view, without altering a value."""

import datetime
import uuid
from collections.abc import Collection
from dataclasses import replace
from itertools import chain
from pathlib import Path

import pyarrow
import pyarrow.compute
import pyarrow.parquet

from consentry.client.loading.exact_casts import INTERVAL_MILLISECONDS_MAX
from consentry.client.loading.options import LoadProgress
from consentry.client.loading.source import SOURCE_VIEW, Source, Workspace
from consentry.columnar.arrow_trees import has_period_type, iter_arrays, replace_types
from consentry.columnar.pandas_times import find_pandas_time_types, restore_pandas_times
from consentry.columnar.parquet_checks import (
    GREGORIAN_START,
    check_page_checksums,
    exceeds_nanosecond_range,
    find_categorical_duration_types,
    find_inexact_columns,
    find_julian_columns,
    find_zoned_int96_types,
    is_wide_decimal,
    iter_leaf_types,
    read_range_indexes,
)
from consentry.model.errors import InvalidRequestError
from consentry.model.sql import quote_literal

_BATCH_ROW_COUNT = 65_536
_JULIAN_DAYS_BEFORE_EPOCH = 719_470  # From 1 March of the year 0 to 1970-01-01


def is_parquet(path: Path) -> bool:
    if not path.is_file():
        return False
    with path.open("rb") as file:
        return path.suffix.lower() == ".parquet" or file.read(5) == b"PAR1\x15"


def read_parquet(workspace: Workspace, path: Path) -> tuple[pyarrow.Table, dict[int, str]]:
    """Return the file's exact values, and why some of its columns cannot be loaded.

    Arrow reads only the columns that DuckDB would misread, since it has no INTERVAL, ENUM, VARIANT
    or TIMETZ, and rejects some of DuckDB's pages. Pass `keeps_extensions` to `open_table`.
    """
    check_page_checksums(path)
    names = pyarrow.parquet.read_schema(path).names
    descriptions = find_inexact_columns(path)
    # The key of a nested column may be the path of one of its leaves.
    inexact_names = {n for n in names for key in descriptions if f"{key}.".startswith(f"{n}.")}
    table = pyarrow.table({})
    problems: dict[str, str] = {}
    if exact_indexes := [index for index, name in enumerate(names) if name not in inexact_names]:
        columns = ", ".join(f"c{index}" for index in exact_indexes)
        relation = workspace.connection.sql(f"SELECT {columns} {_format_scan(workspace, path)}")
        table = spool_stream(workspace, relation.to_arrow_reader(_BATCH_ROW_COUNT))
    fields, arrays = list(table.schema), table.columns
    if inexact_names:
        has_nanoseconds = any("nanoseconds" in item for item in descriptions.values())
        table, problems = _read_inexact_columns(workspace, path, inexact_names, has_nanoseconds)
        indexes = (index for index, name in enumerate(names) if name in inexact_names)
        for index, field, array in zip(indexes, table.schema, table.columns, strict=True):
            fields.insert(index, field)
            arrays.insert(index, array)
    schema = pyarrow.schema(map(pyarrow.Field.with_name, fields, names))
    table = pyarrow.Table.from_arrays(arrays, schema=schema)
    for name, values in read_range_indexes(path).items():
        table = table.append_column(name, pyarrow.arange(values.start, values.stop, values.step))
    return table, {names.index(name): problem for name, problem in problems.items()}


def _read_inexact_columns(
    workspace: Workspace, path: Path, names: Collection[str], has_nanoseconds: bool
) -> tuple[pyarrow.Table, dict[str, str]]:
    if has_nanoseconds and exceeds_nanosecond_range(path):
        raise InvalidRequestError(
            "the file's INT96 timestamps have both nanoseconds and years outside 1677 to "
            "2262, which no type stores together. Export them in microseconds"
        )
    unit = "ns" if has_nanoseconds else "us"
    with pyarrow.parquet.ParquetFile(path, coerce_int96_timestamp_unit=unit) as file:
        leaf_indexes = [i for i, leaf in enumerate(file.reader.column_paths) if leaf[0] in names]
        batches = file.reader.iter_batches(
            _BATCH_ROW_COUNT, range(file.num_row_groups), leaf_indexes
        )
        schema = pyarrow.schema(field for field in file.schema_arrow if field.name in names)
        table = spool_stream(workspace, pyarrow.RecordBatchReader.from_batches(schema, batches))
        for name, data_type in find_pandas_time_types(file).items():
            index = table.column_names.index(name)
            table = table.set_column(index, name, restore_pandas_times(table[index], data_type))
        written_types = find_zoned_int96_types(file) | find_categorical_duration_types(file)
        for name, data_type in written_types.items():
            index = table.column_names.index(name)
            table = table.set_column(index, name, table[index].cast(data_type))
    problems = {}
    for name in find_julian_columns(path):
        index = table.column_names.index(name)
        try:
            table = table.set_column(index, name, _convert_julian_dates(table[index]))
        except ValueError as error:
            problems[name] = f"Spark wrote it in its legacy calendar, and {error}"
    return table, problems


def open_parquet(workspace: Workspace, path: Path) -> Source:
    """Like `read_parquet`, but without a temporary copy if DuckDB reads every column."""
    if find_inexact_columns(path) or read_range_indexes(path):
        table, problems = read_parquet(workspace, path)
        source = open_table(workspace, table, keeps_extensions=True)
        return replace(source, problems={**source.problems, **problems})
    check_page_checksums(path)
    workspace.connection.execute(f"CREATE VIEW {SOURCE_VIEW} AS {_format_scan(workspace, path)}")
    return Source(pyarrow.parquet.read_schema(path).names)


def _format_scan(workspace: Workspace, path: Path) -> str:
    """Return a FROM clause that reads `path`, with the columns `c0`, `c1`, ..."""
    # DuckDB would interpret `*`, `[` and `name=value` in the original path. It also caches by name.
    link = workspace.directory / f"{uuid.uuid4()}.parquet"
    link.symlink_to(path.resolve())
    aliases = ", ".join(f"c{index}" for index in range(len(pyarrow.parquet.read_schema(path))))
    return (
        f"FROM read_parquet({quote_literal(str(link))}, hive_partitioning = false, "
        f"can_have_nan = true) AS t({aliases})"
    )


def open_stream(workspace: Workspace, reader: pyarrow.RecordBatchReader) -> Source:
    return open_table(workspace, spool_stream(workspace, reader))


def spool_stream(workspace: Workspace, reader: pyarrow.RecordBatchReader) -> pyarrow.Table:
    """Spool `reader`, which can be read only once, to a temporary Arrow file."""
    row_count = 0
    # Unlike the file format, the stream format lets each batch have its own dictionary.
    with (
        workspace.create_copy("source.arrow") as copy,
        pyarrow.ipc.new_stream(copy, reader.schema) as writer,
    ):
        for batch in reader:
            writer.write_batch(batch)
            row_count += batch.num_rows
            workspace.report_progress(LoadProgress("reading", row_count))
    with pyarrow.memory_map(str(copy.path)) as file:  # The mapping outlives the descriptor.
        return pyarrow.ipc.open_stream(file).read_all()


def open_table(
    workspace: Workspace, table: pyarrow.Table, *, keeps_extensions: bool = False
) -> Source:
    """With `keeps_extensions`, the metadata of a field can make it a VARIANT or a GEOMETRY."""
    columns, fields, problems = [], [], {}
    for index, (field, column) in enumerate(zip(table.schema, table.columns, strict=True)):
        try:
            if has_period_type(field):
                raise pyarrow.ArrowInvalid("it has the ordinals of pandas periods")
            columns.append(_convert_column(column))
        except pyarrow.ArrowInvalid as error:
            columns.append(pyarrow.nulls(table.num_rows))
            problems[index] = f"{column.type} cannot be stored exactly: {error}"
        metadata = field.metadata if keeps_extensions and columns[-1] is column else None
        fields.append(pyarrow.field(f"c{index}", columns[-1].type, metadata=metadata))
    workspace.connection.register(
        SOURCE_VIEW, pyarrow.table(columns, schema=pyarrow.schema(fields))
    )
    indexes = frozenset(i for i, field in enumerate(table.schema) if is_wide_decimal(field.type))
    return Source(
        table.column_names, text_indexes=indexes, decimal_indexes=indexes, problems=problems
    )


def _convert_julian_dates(column: pyarrow.ChunkedArray) -> pyarrow.ChunkedArray:
    """Return the dates that have the same year, month and day. Raises `ValueError`."""
    if not pyarrow.types.is_date32(column.type):
        raise ValueError("only a column of dates can be converted from that calendar")
    epoch = datetime.date(1970, 1, 1)

    def convert_day(day: int) -> int:
        if day >= (GREGORIAN_START.date() - epoch).days:
            return day
        year, quarter_days = divmod(4 * (day + _JULIAN_DAYS_BEFORE_EPOCH) + 3, 1461)
        month, fifth_days = divmod(5 * (quarter_days // 4) + 2, 153)  # Month 0 is March.
        date = datetime.date(year + month // 10, (month + 2) % 12 + 1, fifth_days // 5 + 1)
        return (date - epoch).days

    days = column.cast(pyarrow.int32())
    distinct_days = days.drop_null().unique()
    dates = pyarrow.array(map(convert_day, distinct_days.to_pylist()), pyarrow.date32())
    return pyarrow.compute.take(dates, pyarrow.compute.index_in(days, distinct_days))


def _convert_column(column: pyarrow.ChunkedArray) -> pyarrow.ChunkedArray:
    """Return the same values in a type that DuckDB reads exactly, or raise `ArrowInvalid`."""
    data_type = column.type
    if is_wide_decimal(data_type):
        return pyarrow.chunked_array(map(_format_decimals, column.chunks), pyarrow.string())
    if pyarrow.types.is_decimal256(data_type):
        return column.cast(pyarrow.decimal128(data_type.precision, data_type.scale))
    if pyarrow.types.is_float16(data_type):
        return column.cast(pyarrow.float32())
    if pyarrow.types.is_duration(data_type):
        return column.cast(pyarrow.duration("us"))
    if any(map(pyarrow.types.is_interval, iter_leaf_types(data_type))):
        for array in chain.from_iterable(map(iter_arrays, column.chunks)):
            if pyarrow.types.is_interval(array.type):
                _check_intervals(array.drop_null())
    if any(map(pyarrow.types.is_date64, iter_leaf_types(data_type))):
        for array in chain.from_iterable(map(iter_arrays, column.chunks)):
            if pyarrow.types.is_date64(array.type):
                array.cast(pyarrow.date32())  # Refuses a time of day, which DuckDB would drop
    for leaf_type in iter_leaf_types(data_type):
        if pyarrow.types.is_duration(leaf_type) or pyarrow.types.is_decimal256(leaf_type):
            raise pyarrow.ArrowInvalid(f"it contains {leaf_type}")
    if (readable_type := replace_types(data_type, _replace_fixed_size_list)) != data_type:
        return column.cast(readable_type)
    return column


def _replace_fixed_size_list(data_type: pyarrow.DataType) -> pyarrow.DataType:
    """DuckDB's Arrow scan ignores a dictionary below a fixed-size list."""

    def has_dictionary(item: pyarrow.DataType) -> bool:
        children = (item.field(index).type for index in range(item.num_fields))
        return pyarrow.types.is_dictionary(item) or any(map(has_dictionary, children))

    if pyarrow.types.is_fixed_size_list(data_type) and has_dictionary(data_type):
        return pyarrow.large_list(data_type.value_field)
    return data_type


def _check_intervals(array: pyarrow.Array) -> None:
    if not len(array):
        return
    # Each value is months and days in 64 bits, and then nanoseconds. The cast checks those.
    words = pyarrow.Array.from_buffers(
        pyarrow.duration("ns"), 2 * len(array), [None, array.buffers()[1]], 0, 2 * array.offset
    )
    microseconds = words[1::2].cast(pyarrow.duration("us")).view(pyarrow.int64())
    if pyarrow.compute.max(microseconds).as_py() > 1000 * INTERVAL_MILLISECONDS_MAX:
        raise pyarrow.ArrowInvalid("over 1,193 hours would be stored as days")


def _format_decimals(array: pyarrow.Array) -> pyarrow.Array:
    """Return `array` as text without trailing zeros. Arrow's own cast may write an exponent."""
    compute, scale = pyarrow.compute, array.type.scale
    integers = array.view(pyarrow.decimal256(array.type.precision, 0))
    if scale <= 0:
        return array.cast(pyarrow.string())
    digits = compute.utf8_lpad(compute.abs(integers).cast(pyarrow.string()), scale + 1, "0")
    text = compute.utf8_replace_slice(digits, -scale, -scale, ".")
    text = compute.utf8_rtrim(compute.utf8_rtrim(text, "0"), ".")
    is_negative = compute.equal(compute.sign(integers), -1)
    return compute.if_else(is_negative, compute.utf8_replace_slice(text, 0, 0, "-"), text)
