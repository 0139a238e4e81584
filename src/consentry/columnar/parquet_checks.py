"""Finds what DuckDB's Parquet reader would misread. The node process must not import it."""

import base64
import datetime
import operator
import os
import re
from collections.abc import Iterator
from typing import Any

import pyarrow
import pyarrow.compute
import pyarrow.parquet

from consentry.columnar.arrow_trees import has_period_type, replace_types
from consentry.columnar.pandas_times import find_pandas_time_types
from consentry.columnar.parquet_statistics import find_wrong_statistics
from consentry.model.errors import InvalidRequestError

GREGORIAN_START = datetime.datetime(1582, 10, 15, tzinfo=datetime.UTC)

# Before this time, Spark's legacy calendar also has other offsets for most time zones.
_STANDARD_TIME_START = datetime.datetime(1900, 1, 1, tzinfo=datetime.UTC)
_PRECISION_MAX = 38  # Of DuckDB's DECIMAL
# A page header is a Thrift struct. Its fourth consecutive 32-bit field is the optional checksum.
_CHECKSUMMED_PAGE_PATTERN = re.compile(rb"(\x15[\x80-\xff]*[\x00-\x7f]){4}")
_PAGE_HEADER_PREFIX_BYTES = 24
_NANOSECOND_RANGE_MICROSECONDS = 2**63 // 1000


def check_page_checksums(path: str | os.PathLike[str]) -> None:
    """Verify the pages that have a checksum. Most writers store none, which costs no decoding."""
    with (
        pyarrow.parquet.ParquetFile(path, page_checksum_verification=True) as parquet,
        open(path, "rb") as file,
    ):
        for group_index in range(parquet.num_row_groups):
            group = parquet.metadata.row_group(group_index)
            for column_index in range(group.num_columns):
                chunk = group.column(column_index)
                headers = (
                    os.pread(file.fileno(), _PAGE_HEADER_PREFIX_BYTES, offset)
                    for offset in (chunk.dictionary_page_offset, chunk.data_page_offset)
                    if offset
                )
                if not any(map(_CHECKSUMMED_PAGE_PATTERN.match, headers)):
                    continue
                try:
                    _read_chunk(parquet, group_index, column_index)
                except OSError as error:
                    raise InvalidRequestError(
                        f"column {chunk.path_in_schema!r} of row group {group_index} is corrupt: "
                        f"{str(error).splitlines()[0]}. Copy or export the Parquet file again"
                    ) from None


def find_inexact_columns(path: str | os.PathLike[str]) -> dict[str, str]:
    """Return, by column, a description of the values that DuckDB would not read exactly."""
    with pyarrow.parquet.ParquetFile(path) as parquet:
        descriptions = {
            field.name: str(leaf_type)
            for field in parquet.schema_arrow
            for leaf_type in iter_leaf_types(field.type)
            # DuckDB reads a duration as an integer without its unit, and a wide decimal as DOUBLE.
            if pyarrow.types.is_duration(leaf_type) or is_wide_decimal(leaf_type)
        }
        for field in filter(has_period_type, parquet.schema_arrow):
            descriptions[field.name] = "pandas periods"
        for field in parquet.schema_arrow:  # Only Arrow reads this type from the metadata.
            if "extension<arrow.bool8>" in str(field.type):
                descriptions[field.name] = "Booleans that are stored as integers"
        for index, column in enumerate(parquet.schema):
            if column.physical_type == "FIXED_LEN_BYTE_ARRAY" and any(
                "BYTE_STREAM_SPLIT" in parquet.metadata.row_group(group).column(index).encodings
                for group in range(parquet.num_row_groups)
            ):
                descriptions[column.path] = "fixed-length values in BYTE_STREAM_SPLIT encoding"
        descriptions |= dict.fromkeys(find_julian_columns(path), "dates of the Julian calendar")
        descriptions |= dict.fromkeys(find_zoned_int96_types(parquet), "INT96 times with a zone")
        descriptions |= dict.fromkeys(find_categorical_duration_types(parquet), "durations")
        descriptions |= dict.fromkeys(
            find_pandas_time_types(parquet), "times in the form of pandas"
        )
        for name, nanoseconds, microseconds in _iter_int96_chunks(path, parquet):
            # Outside the range of nanoseconds, both sides wrap around alike.
            is_equal = pyarrow.compute.equal(
                nanoseconds, pyarrow.compute.multiply(microseconds, 1000)
            )
            if is_equal.false_count:
                descriptions[name] = "INT96 timestamps with nanoseconds"
    return descriptions


def find_misdescribed_columns(path: str | os.PathLike[str]) -> dict[str, str]:
    """Like `find_inexact_columns`, for a reader that uses statistics. It reads every chunk."""
    with pyarrow.parquet.ParquetFile(path) as parquet:
        names = find_wrong_statistics(
            path, parquet, lambda *indexes: _get_leaf_values(_read_chunk(parquet, *indexes))
        )
    return dict.fromkeys(names, "values that contradict the file's statistics")


def find_julian_columns(path: str | os.PathLike[str]) -> list[str]:
    """Return the columns with a value that has another meaning in Spark's legacy calendar."""
    with pyarrow.parquet.ParquetFile(path, coerce_int96_timestamp_unit="us") as parquet:
        metadata = parquet.metadata.metadata or {}
        version = metadata.get(b"org.apache.spark.version", b"")
        is_utc = metadata.get(b"org.apache.spark.timeZone") in (b"UTC", b"Etc/UTC", b"GMT", b"Z")
        names = []
        for index, column in enumerate(parquet.schema):
            if column.physical_type == "INT96":
                key, is_old = b"org.apache.spark.legacyINT96", version.startswith(b"3.0.")
            elif column.logical_type.type in ("DATE", "TIMESTAMP"):
                key, is_old = b"org.apache.spark.legacyDateTime", False
            else:
                continue
            if not (key in metadata or is_old or version.startswith((b"1.", b"2."))):
                continue
            is_date = column.logical_type.type == "DATE"
            start = GREGORIAN_START if is_date or is_utc else _STANDARD_TIME_START
            for group_index in range(parquet.num_row_groups):
                chunk = _read_chunk(parquet, group_index, index)
                earliest = pyarrow.compute.min(_get_leaf_values(chunk))
                seconds = earliest.cast(pyarrow.timestamp("s"), safe=False).value
                if seconds is not None and seconds < start.timestamp():
                    names += chunk.column_names
    return list(dict.fromkeys(names))


def find_zoned_int96_types(parquet: pyarrow.parquet.ParquetFile) -> dict[str, pyarrow.DataType]:
    """Return the type of each column whose time zone only the writer's Arrow schema states."""
    if all(column.physical_type != "INT96" for column in parquet.schema):
        return {}

    def has_zone(field: pyarrow.Field) -> bool:
        return any(getattr(leaf_type, "tz", None) for leaf_type in iter_leaf_types(field.type))

    fields = _list_written_fields(parquet)
    return {read.name: field.type for read, field in fields if has_zone(field) > has_zone(read)}


def find_categorical_duration_types(
    parquet: pyarrow.parquet.ParquetFile,
) -> dict[str, pyarrow.DataType]:
    """Return the type of each column whose dictionary of durations Arrow reads as integers."""

    def count_durations(field: pyarrow.Field) -> int:
        return sum(map(pyarrow.types.is_duration, iter_leaf_types(field.type)))

    def remove_dictionary(data_type: pyarrow.DataType) -> pyarrow.DataType:
        return data_type.value_type if pyarrow.types.is_dictionary(data_type) else data_type

    return {
        read.name: replace_types(field.type, remove_dictionary)
        for read, field in _list_written_fields(parquet)
        if read.name == field.name and count_durations(field) > count_durations(read)
    }


def read_range_indexes(path: str | os.PathLike[str]) -> dict[str, range]:
    """Return the named index of a pandas frame if it is evenly spaced, and so has no column."""
    with pyarrow.parquet.ParquetFile(path) as file:
        schema, row_count = file.schema_arrow, file.metadata.num_rows
    ranges = {
        str(index["name"]): range(index["start"], index["stop"], index["step"])
        for index in (schema.pandas_metadata or {}).get("index_columns", ())
        if isinstance(index, dict) and index["name"] is not None
    }
    # Like pandas, ignore the metadata if another program has changed the number of rows.
    ranges = {name: values for name, values in ranges.items() if len(values) == row_count}
    for name in ranges.keys() & schema.names:
        if not _is_range_column(path, name, values := ranges.pop(name)):
            ranges["__index_level_0__"] = values  # As Arrow names any other such index
    return ranges


def exceeds_nanosecond_range(path: str | os.PathLike[str]) -> bool:
    """Return whether an INT96 timestamp lies outside the years 1677 to 2262."""
    with pyarrow.parquet.ParquetFile(path) as parquet:
        return any(
            (pyarrow.compute.max(pyarrow.compute.abs(microseconds)).as_py() or 0)
            >= _NANOSECOND_RANGE_MICROSECONDS
            for _, _, microseconds in _iter_int96_chunks(path, parquet)
        )


def is_wide_decimal(data_type: pyarrow.DataType) -> bool:
    return isinstance(data_type, pyarrow.Decimal256Type) and data_type.precision > _PRECISION_MAX


def iter_leaf_types(data_type: pyarrow.DataType) -> Iterator[pyarrow.DataType]:
    if pyarrow.types.is_dictionary(data_type):
        yield from iter_leaf_types(data_type.value_type)
    elif not data_type.num_fields:
        yield data_type
    for index in range(data_type.num_fields):
        yield from iter_leaf_types(data_type.field(index).type)


def _is_range_column(path: str | os.PathLike[str], name: str, values: range) -> bool:
    with pyarrow.parquet.ParquetFile(path) as file:
        cells = (cell for batch in file.iter_batches(columns=[name]) for cell in batch[0].tolist())
        return all(map(operator.eq, cells, values))


def _list_written_fields(
    parquet: pyarrow.parquet.ParquetFile,
) -> list[tuple[pyarrow.Field, pyarrow.Field]]:
    """Return each field as it is read and as the writer's Arrow schema has it, if there is one."""
    if (encoded := (parquet.metadata.metadata or {}).get(b"ARROW:schema")) is None:
        return []
    written = pyarrow.ipc.read_schema(pyarrow.py_buffer(base64.b64decode(encoded)))
    return list(zip(parquet.schema_arrow, written, strict=False))


def _iter_int96_chunks(
    path: str | os.PathLike[str], parquet: pyarrow.parquet.ParquetFile
) -> Iterator[tuple[str, pyarrow.Array, pyarrow.Array]]:
    """Yield each INT96 chunk's column, and its values in nanoseconds and in microseconds."""
    indexes = [i for i, column in enumerate(parquet.schema) if column.physical_type == "INT96"]
    if not indexes:
        return
    with pyarrow.parquet.ParquetFile(path, coerce_int96_timestamp_unit="us") as truncating:
        for group_index in range(parquet.num_row_groups):
            for index in indexes:
                exact, truncated = (
                    _read_chunk(file, group_index, index) for file in (parquet, truncating)
                )
                yield exact.column_names[0], _get_integers(exact), _get_integers(truncated)


def _read_chunk(parquet: pyarrow.parquet.ParquetFile, group_index: int, column_index: int) -> Any:
    return parquet.reader.read_row_group(group_index, [column_index], use_threads=False)


def _get_integers(chunk: pyarrow.Table) -> pyarrow.Array:
    return _get_leaf_values(chunk).view(pyarrow.int64())


def _get_leaf_values(chunk: pyarrow.Table) -> pyarrow.Array:
    """Return the values of the only leaf column of `chunk`."""
    array = chunk.column(0).combine_chunks()
    while array.type.num_fields:
        array = array.field(0) if pyarrow.types.is_struct(array.type) else array.values
    return array
