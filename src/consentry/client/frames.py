"""Converts a result to a data frame without changing a value."""

from importlib.util import find_spec
from typing import Any

import pyarrow
from pyarrow import types

from consentry.client.unique_names import make_unique
from consentry.columnar.arrow_trees import iter_arrays
from consentry.model.errors import InvalidRequestError

_MICROSECONDS_PER_DAY = 86_400_000_000


def check_installed(package: str) -> None:
    if find_spec(package) is None:
        raise ModuleNotFoundError(f"fetch_{package} needs `pip install {package}`", name=package)


def convert_to_pandas(table: pyarrow.Table) -> Any:
    import pandas

    # Arrow looks up each column's pandas type by name, so the names must be unique.
    numbered = table.rename_columns(list(map(str, range(table.num_columns))))
    frame = numbered.to_pandas(types_mapper=pandas.ArrowDtype)
    frame.columns = table.column_names
    return frame


def convert_to_polars(table: pyarrow.Table) -> Any:
    import polars

    series = []
    for name, column in zip(make_unique(table.column_names), table.columns, strict=True):
        try:
            series.append(polars.Series(name, _adapt_for_polars(column)))
        except (
            ValueError,
            OverflowError,
            polars.exceptions.PolarsError,
            polars.exceptions.PanicException,
        ) as error:
            raise InvalidRequestError(
                f"Polars cannot hold column {name!r} of type {column.type}; cast it in the SQL, or "
                f"use fetch_result: {error}"
            ) from error
    return polars.DataFrame(series)


def _check_timestamps(array: pyarrow.Array) -> None:
    """Raise `ValueError` for seconds that overflow as milliseconds, which Polars would ignore."""
    for child in iter_arrays(array):
        if types.is_timestamp(child.type) and child.type.unit == "s":
            child.cast(pyarrow.timestamp("ms", child.type.tz))


def _adapt_for_polars(column: pyarrow.ChunkedArray) -> pyarrow.Array | pyarrow.ChunkedArray:
    for chunk in column.chunks:
        _check_timestamps(chunk)
    if not types.is_interval(column.type):
        return column
    intervals = column.to_pylist()
    if any(item and item.months for item in intervals):
        raise ValueError("an interval with months is no fixed duration")
    values = [
        item and item.days * _MICROSECONDS_PER_DAY + item.nanoseconds // 1000 for item in intervals
    ]
    return pyarrow.array(values, pyarrow.duration("us"))
