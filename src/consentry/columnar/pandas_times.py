"""Restores the times that fastparquet describes only in a file's pandas metadata.

The node process must not import this module.
"""

import pyarrow
import pyarrow.compute
import pyarrow.parquet
from pyarrow import types

_NAT = -(2**63)  # How a column that cannot hold NULL stores a missing time


def find_pandas_time_types(parquet: pyarrow.parquet.ParquetFile) -> dict[str, pyarrow.DataType]:
    """Return the type of each column that needs `restore_pandas_times`."""
    if b"ARROW:schema" in (parquet.metadata.metadata or {}):  # Arrow keeps outdated metadata.
        return {}
    schema, data_types = parquet.schema_arrow, {}
    try:
        columns = schema.pandas_metadata["columns"]
        pandas_types = {column["field_name"]: column["pandas_type"] for column in columns}
    except (KeyError, TypeError, ValueError):  # The metadata is absent or malformed.
        return {}
    for field in schema:
        pandas_type = pandas_types.get(field.name)
        if pandas_type == "timedelta64" and types.is_time64(field.type):
            data_types[field.name] = pyarrow.duration(field.type.unit)
        elif pandas_type not in ("datetime", "datetimetz") or not types.is_timestamp(field.type):
            continue
        elif pandas_type == "datetimetz" and _is_int96(parquet, field.name):
            data_types[field.name] = pyarrow.timestamp(field.type.unit, "UTC")
        elif not field.nullable and any(
            _find_missing(batch[0]).true_count
            for batch in parquet.iter_batches(columns=[field.name], use_threads=False)
        ):
            data_types[field.name] = field.type
    return data_types


def restore_pandas_times(
    column: pyarrow.ChunkedArray, data_type: pyarrow.DataType
) -> pyarrow.ChunkedArray:
    integers = column.cast(pyarrow.int64())
    return pyarrow.compute.if_else(_find_missing(integers), None, integers).cast(data_type)


def _find_missing(values: pyarrow.Array | pyarrow.ChunkedArray) -> pyarrow.Array:
    return pyarrow.compute.equal(values.cast(pyarrow.int64()), _NAT)


def _is_int96(parquet: pyarrow.parquet.ParquetFile, name: str) -> bool:
    return any((item.path, item.physical_type) == (name, "INT96") for item in parquet.schema)
