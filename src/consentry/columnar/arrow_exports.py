"""Prevents or finds the changes that an export of frames and arrays to Arrow makes to values.

The node process must not import this module.
"""

from collections.abc import Collection, Iterator
from typing import Any

import numpy
import pyarrow
import pyarrow.compute

from consentry.columnar.arrow_trees import iter_arrays
from consentry.columnar.inferred_times import check_times, may_be_inexact

_DECIMAL_MAX = 10**38 - 1


def normalize_array(values: Any) -> Any:
    """Return `values` itself, or a copy of another dtype if Arrow would misread its NumPy dtype."""
    dtype: Any = getattr(values, "dtype", None)
    if not isinstance(dtype, numpy.dtype):
        dtype = getattr(dtype, "numpy_dtype", numpy.dtype(object))  # Of `pandas.Series.array`
    if dtype.kind in "SU" and dtype.itemsize:  # Arrow ends a fixed-width string at its first NUL.
        terminator = "\0" if dtype.kind == "U" else b"\0"
        if any(terminator in item for item in values.tolist() if item):
            return values.astype(object)
    elif dtype.kind in "mM":
        unit, multiplier = numpy.datetime_data(dtype)
        if multiplier != 1:  # Arrow reads `datetime64[10s]` as `datetime64[s]`.
            return values.astype(f"{dtype.kind}8[{unit}]")
    return values


def normalize_frame(frame: Any) -> Any:
    """Return a shallow copy of a pandas frame, with `normalize_array` applied to each column."""
    normalized = frame.copy(deep=False)
    for index, (_, values) in enumerate(frame.items()):
        if (converted := normalize_array(values)) is not values:
            normalized.isetitem(index, converted)
    return normalized


def check_inferred_column(values: Any, column: pyarrow.ChunkedArray) -> None:
    """Raise `ValueError` if `values` has Python objects, and its export `column` changed one."""
    dtype_name = str(getattr(values, "dtype", ""))
    if isinstance(values, list | tuple) or dtype_name == "object":
        if may_be_inexact(column.type):
            check_times(values, column.combine_chunks())
    elif dtype_name == "category" and values.dtype.categories.dtype == object and len(values):
        check_times(values.dtype.categories, column.combine_chunks().dictionary)


def find_polars_problems(frame: Any) -> dict[int, str]:
    """Describe each column of a Polars frame that has no exact export, by index."""
    indexes = [index for index, dtype in enumerate(frame.dtypes) if str(dtype) == "Object"]
    return dict.fromkeys(indexes, "Polars exports only the addresses of Python objects")


def find_relation_problems(
    table: pyarrow.Table, sql_types: list[Any], utc_indexes: Collection[int] = ()
) -> dict[int, str]:
    """`table` is the export of a DuckDB relation, whose columns had `sql_types`.

    In the columns at `utc_indexes`, each TIMETZ had the offset 0.
    """
    problems = {}
    for index, (column, sql_type) in enumerate(zip(table.columns, sql_types, strict=True)):
        if column.null_count == len(column):
            continue
        arrays = [array for chunk in column.chunks for array in _iter_all_arrays(chunk)]
        # With `arrow_lossless_conversion`, DuckDB exports these as opaque types.
        opaque_names = {getattr(array.type, "type_name", "") for array in arrays}
        types = [item for item in _iter_types(sql_type) if _get_type_id(item) not in opaque_names]
        type_ids = set(map(_get_type_id, types)) - ({"time_tz"} if index in utc_indexes else set())
        if type_ids & {"time_tz", "bit", "variant"} or (
            type_ids & {"hugeint", "uhugeint"}
            and any(_has_overflow(chunk, types) for chunk in column.chunks)
        ):
            problems[index] = f"DuckDB's export of {sql_type} to Arrow changes its values"
    return problems


def has_time_offsets(sql_type: Any) -> bool:
    """Return whether `sql_type` is or contains TIMETZ."""
    return "time_tz" in map(_get_type_id, _iter_types(sql_type))


def _iter_all_arrays(root: pyarrow.Array) -> Iterator[pyarrow.Array]:
    for array in iter_arrays(root):
        yield array
        if pyarrow.types.is_union(array.type):
            for index in range(array.type.num_fields):
                yield from _iter_all_arrays(array.field(index))


def _has_overflow(chunk: pyarrow.Array, sql_types: list[Any]) -> bool:
    """A 128-bit integer is exported as DECIMAL(38,0), with the same bits.

    `sql_types` and the arrays of `chunk` are both in preorder.
    """
    type_ids = (item.id for item in sql_types if item.id in ("decimal", "hugeint", "uhugeint"))
    arrays = (item for item in _iter_all_arrays(chunk) if pyarrow.types.is_decimal(item.type))
    for array, type_id in zip(arrays, type_ids, strict=True):
        if type_id == "decimal" or array.null_count == len(array):
            continue
        bounds = pyarrow.compute.min_max(array).as_py()
        minimum = 0 if type_id == "uhugeint" else -_DECIMAL_MAX
        if bounds["min"] < minimum or bounds["max"] > _DECIMAL_MAX:
            return True
    return False


def _iter_types(sql_type: Any) -> Iterator[Any]:
    yield sql_type
    if sql_type.id in ("list", "array", "map", "struct", "tuple", "union"):
        for _, child in sql_type.children:
            if not isinstance(child, int):  # An array's size is among its children.
                yield from _iter_types(child)


def _get_type_id(sql_type: Any) -> str:
    return "time_tz" if sql_type.id == "time with time zone" else str(sql_type.id)  # As in Arrow
