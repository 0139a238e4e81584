"""Excludes the parts in which no row can pass a selection's row filter, by their column bounds."""

import math
import threading
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import pyarrow

from consentry.engine import database
from consentry.engine.part_file_system import mount_parts
from consentry.engine.worker.predicates import Comparison, Connective, Predicate, Values
from consentry.engine.worker.sources import format_source
from consentry.model.cache import LruCache
from consentry.model.part_files import PartFile
from consentry.model.plan import Column

_SortKey = tuple[bool, Any]
_Bounds = tuple[_SortKey, ...]  # The minimum and the maximum. Empty if every value is NULL
_BoundsTest = Callable[[Mapping[Column, _Bounds]], bool]

_BOUNDS_COUNT_MAX = 1 << 16
_STRING_LENGTH_MAX = 64
_PARTS_PER_STATEMENT = 32
_GREATEST_KEY = (True, 0.0)

_OVERLAP_TESTS: dict[str, Callable[[_SortKey, _SortKey, _SortKey], bool]] = {
    "equal": lambda low, high, constant: low <= constant <= high,
    "not_equal": lambda low, high, constant: not low == constant == high,
    "less": lambda low, _, constant: low < constant,
    "less_equal": lambda low, _, constant: low <= constant,
    "greater": lambda _, high, constant: high > constant,
    "greater_equal": lambda _, high, constant: high >= constant,
}

_bounds: LruCache[tuple[str, Column], _Bounds] = LruCache(_BOUNDS_COUNT_MAX)  # By blob id
_bounds_lock = threading.Lock()


class PartFilter:
    def __init__(self, predicate: Predicate, values: Values) -> None:
        self._physical_types: dict[Column, pyarrow.DataType] = {}
        self._may_match = self._bind_predicate(predicate, values)

    def has_bounds(self, parts: Sequence[PartFile]) -> bool:
        """Return whether `select_parts` needs no file."""
        return len(self._get_cached_bounds(parts)) == len(parts)

    def select_parts(self, parts: Sequence[PartFile]) -> tuple[PartFile, ...]:
        bounds = self._get_cached_bounds(parts)
        missing_parts = [part for part in parts if part.blob_id not in bounds]
        for offset in range(0, len(missing_parts), _PARTS_PER_STATEMENT):
            bounds |= self._load_bounds(missing_parts[offset : offset + _PARTS_PER_STATEMENT])
        return tuple(part for part in parts if self._may_match(bounds[part.blob_id]))

    def _bind_predicate(self, predicate: Predicate, values: Values) -> _BoundsTest:
        if isinstance(predicate, Comparison):
            column, scalar = predicate.column, predicate.create_scalar(values)
            self._physical_types[column] = scalar.type
            constant, overlaps = _get_sort_key(scalar.as_py()), _OVERLAP_TESTS[predicate.function]
            return lambda bounds: (
                bool(pair := bounds[column]) and overlaps(pair[0], pair[1], constant)
            )
        if isinstance(predicate, Connective) and predicate.function != "invert":
            tests = [self._bind_predicate(operand, values) for operand in predicate.operands]
            combine = all if predicate.function == "and_kleene" else any
            return lambda bounds: combine(test(bounds) for test in tests)
        return lambda _: True

    def _get_cached_bounds(self, parts: Sequence[PartFile]) -> dict[str, dict[Column, _Bounds]]:
        """Return, by blob id, the bounds of the parts that have them for every column."""
        bounds = {}
        with _bounds_lock:
            for part in parts:
                pairs = {
                    column: pair
                    for column in self._physical_types
                    if (pair := _bounds.get((part.blob_id, column))) is not None
                }
                if len(pairs) == len(self._physical_types):
                    bounds[part.blob_id] = pairs
        return bounds

    def _load_bounds(self, parts: Sequence[PartFile]) -> dict[str, dict[Column, _Bounds]]:
        """DuckDB answers from the footers if their statistics are exact, and otherwise scans."""
        columns = list(self._physical_types)
        extremes = ", ".join(
            f"min(#{index + 1}), max(#{index + 1})" for index in range(len(columns))
        )
        sql = " UNION ALL ".join(
            f"SELECT {extremes}, {index} FROM ({format_source([part], columns)})"
            for index, part in enumerate(parts)
        )
        with mount_parts(parts), database.open_cursor() as cursor:
            *arrays, indexes = database.open_reader(cursor, sql, {}).read_all().columns
        blob_ids = [parts[index].blob_id for index in indexes.to_pylist()]
        bounds: dict[str, dict[Column, _Bounds]] = {blob_id: {} for blob_id in blob_ids}
        for column, *pair in zip(columns, arrays[::2], arrays[1::2], strict=True):
            lows, highs = (
                array.combine_chunks().view(self._physical_types[column]).to_pylist()
                for array in pair
            )
            with _bounds_lock:
                for blob_id, low, high in zip(blob_ids, lows, highs, strict=True):
                    bounds[blob_id][column] = _create_bounds(low, high)
                    _bounds.put((blob_id, column), bounds[blob_id][column])
        return bounds


def _create_bounds(low: Any, high: Any) -> _Bounds:
    if low is None:
        return ()
    if isinstance(low, str) and max(len(low), len(high)) > _STRING_LENGTH_MAX:
        return _get_sort_key(low[:_STRING_LENGTH_MAX]), _GREATEST_KEY
    return _get_sort_key(low), _get_sort_key(high)


def _get_sort_key(value: Any) -> _SortKey:
    """Order values as SQL does. Python's order of strings is that of their UTF-8 bytes."""
    return _GREATEST_KEY if isinstance(value, float) and math.isnan(value) else (False, value)
