"""Converts NumPy, pandas, Polars and Arrow parameters to Python values, without changing one."""

from typing import Any

import numpy
import pyarrow

from consentry.columnar.arrow_trees import has_period_type
from consentry.model.documents import VALUE_COUNT_MAX

_ITEM_COUNT_MAX = VALUE_COUNT_MAX + 1  # Enough for the caller to refuse a longer array


def convert_to_python(value: Any) -> Any:
    """Return the items of an array, or the value of a NumPy scalar. Raises `ValueError`."""
    if not hasattr(value, "__array__"):
        return value
    try:
        if (shape := getattr(value, "shape", (0,))) == ():
            return _list_items(value.reshape(1))[0]
        if len(shape) > 1:
            raise ValueError(f"expected one dimension, got shape={shape}")
        return _list_items(value)
    except (OverflowError, NotImplementedError, pyarrow.ArrowException) as error:
        raise ValueError(str(error)) from None


def _list_items(array: Any) -> list[Any]:
    dtype = getattr(array, "dtype", None)
    kind = getattr(dtype, "kind", None)
    if kind in ("O", "U"):  # Arrow would coerce the items to one type.
        items = array[:_ITEM_COUNT_MAX].tolist()
        if hasattr(array, "isna"):  # pandas marks a missing item with NaN, NaT or NA.
            flags = array.isna()
            items = [None if flag else item for item, flag in zip(items, flags, strict=False)]
        return [convert_to_python(i) if isinstance(i, numpy.generic) else i for i in items]
    if kind == "M" and isinstance(array, numpy.ndarray):  # Arrow ignores the 10 of `[10s]`.
        array = array.astype(f"datetime64[{numpy.datetime_data(array.dtype)[0]}]")
    if hasattr(array, "to_arrow"):  # Arrow would iterate over a Polars series, in microseconds.
        array = array.to_arrow()
    if not isinstance(array, pyarrow.Array | pyarrow.ChunkedArray):
        array = pyarrow.array(array)  # `tolist` would turn nanoseconds into an integer.
    array = array[:_ITEM_COUNT_MAX]
    if has_period_type(pyarrow.field("items", array.type)):
        raise ValueError("unsupported type Period; pass its first date or its text")
    if pyarrow.types.is_date64(array.type):
        array = array.cast(pyarrow.date32())  # Raises for a time of day
    return list(array.to_pylist())
