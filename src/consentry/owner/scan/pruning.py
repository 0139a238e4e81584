"""Excludes the parts in which no row can pass a fragment's row filter, by their column bounds.

The filter is rewritten as a condition on each column's minimum and maximum. DuckDB evaluates that
condition, so constants and casts mean what they mean in the scan.
"""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import duckdb
import msgspec

from consentry.dialect.database import Json, SqlError, parse_statements
from consentry.dialect.syntax import contains_class, format_expression, iter_nodes
from consentry.ir.plan import Column
from consentry.model.part_files import PartFile
from consentry.model.sql import quote_identifier
from consentry.runtime.cache import LruCache
from consentry.workers import database
from consentry.workers.interface import Scan
from consentry.workers.part_file_system import format_relation, has_columns, mount_parts

_BOUNDS_COUNT_MAX = 1 << 17
_PARTS_PER_STATEMENT = 32
_COMPARISON_COUNT_MAX = 64
# The types whose bounds in a footer are exact. DuckDB would scan any other column to find them.
_BOUNDED_TYPE = re.compile(r"U?((TINY|SMALL|BIG)INT|INTEGER)|DECIMAL.*\)|DATE|TIMESTAMP[A-Z_ ]*")
# A cast from one of these types to another never reverses the order of two values.
_TEMPORAL_TYPE = re.compile(r"DATE|TIMESTAMP[A-Z_ ]*")
_ROW_DEPENDENT_CLASSES = ("COLUMN_REF", "POSITIONAL_REFERENCE", "STAR", "SUBQUERY", "LAMBDA")
_CONNECTIVES = {"CONJUNCTION_AND": " AND ", "CONJUNCTION_OR": " OR "}
# For each comparison, the condition if the column is on the left, and if it is on the right
_BELOW, _ABOVE = "{low} <= {constant}", "{high} >= {constant}"
_OVERLAPS = f"{_BELOW} AND {_ABOVE}"
_CONDITIONS = {
    "COMPARE_EQUAL": (_OVERLAPS, _OVERLAPS),
    "COMPARE_LESSTHAN": ("{low} < {constant}", "{high} > {constant}"),
    "COMPARE_GREATERTHAN": ("{high} > {constant}", "{low} < {constant}"),
    "COMPARE_LESSTHANOREQUALTO": (_BELOW, _ABOVE),
    "COMPARE_GREATERTHANOREQUALTO": (_ABOVE, _BELOW),
}

# By blob id and aggregate, as text
_aggregates: LruCache[tuple[str, str], tuple[str | None]] = LruCache(_BOUNDS_COUNT_MAX)


@dataclass(frozen=True, slots=True)
class RowFilter:
    columns: tuple[Column, ...]  # Those that the filter reads
    bounded_columns: tuple[Column, ...]
    condition: str  # True for a part that may have a matching row. Reads the list `bounds`


@lru_cache(maxsize=256)
def parse_row_filter(count_sql: str, table_columns: tuple[Column, ...]) -> RowFilter:
    """`count_sql` is that of a `Fragment`."""
    try:
        (query,) = parse_statements(count_sql)
        clause = query["where_clause"]
        rewriter = BoundsRewriter(table_columns)
        condition = rewriter.rewrite(clause) if clause else "true"
    except (SqlError, ValueError, RecursionError):
        return RowFilter(table_columns, (), "true")
    names = {name for node in iter_nodes(clause) for name in node.get("column_names", ())}
    columns = tuple(column for column in table_columns if column.name in names)
    return RowFilter(columns, tuple(rewriter.bounded_columns), condition)


def count_candidate_rows(row_filter: RowFilter, scan: Scan, values: Mapping[str, Any]) -> list[int]:
    """Return each part's row count, or 0 if none of its rows can pass `row_filter`."""
    bounds = get_bounds(scan.parts, row_filter.bounded_columns)
    row_counts = [int(item[0] or 0) for item in bounds]
    if not row_filter.bounded_columns:
        return row_counts
    matches = evaluate_on_bounds(f"coalesce({row_filter.condition}, false)", bounds, values)
    if matches is None:
        return row_counts
    return [row_count * is_match for row_count, is_match in zip(row_counts, matches, strict=True)]


def evaluate_on_bounds(
    expression: str, bounds: Sequence[Sequence[str | None]], values: Mapping[str, Any]
) -> list[Any] | None:
    """Return the value of `expression` for each part's `bounds`, or None if it fails."""
    sql = (
        f"SELECT {expression} "
        """FROM (SELECT unnest(from_json_strict($__bounds, '[["VARCHAR"]]')) AS bounds)"""
    )
    values = {**values, "__bounds": msgspec.json.encode(bounds).decode()}
    try:
        with database.open_cursor() as cursor:
            return list(database.open_reader(cursor, sql, values).read_all()[0].to_pylist())
    except (duckdb.Error, OSError):  # Such as an overflow in a cast, which the scan may avoid
        return None


class BoundsRewriter:
    """Whatever it does not know becomes `true`, and so excludes no part."""

    def __init__(self, table_columns: Sequence[Column]) -> None:
        self.bounded_columns: list[Column] = []
        self._comparison_count = 0
        self._columns = {
            (column.name,): column
            for column in table_columns
            if _BOUNDED_TYPE.fullmatch(column.type)
        }

    def rewrite(self, node: Json) -> str:
        kind = node["type"]
        if kind == "OPERATOR_IS_NULL" and not contains_class(node, *_ROW_DEPENDENT_CLASSES):
            return f"({format_expression(node)})"
        if kind in _CONNECTIVES:
            return f"({_CONNECTIVES[kind].join(map(self.rewrite, node['children']))})"
        if kind in _CONDITIONS:
            template, mirrored = _CONDITIONS[kind]
            left, right = node["left"], node["right"]
            return (
                self.compare(template, left, right) or self.compare(mirrored, right, left) or "true"
            )
        if kind == "COMPARE_BETWEEN":
            lower = self.compare(_ABOVE, node["input"], node["lower"]) or "true"
            upper = self.compare(_BELOW, node["input"], node["upper"]) or "true"
            return f"({lower} AND {upper})"
        return "true"

    def compare(self, template: str, operand: Json, constant: Json) -> str | None:
        """Return None unless `operand` has bounds, and `constant` is equal in all rows."""
        cast_type = None
        match operand:
            case {"class": "CAST", "try_cast": False, "type_expr": {"children": []} as target}:
                operand, cast_type = operand["child"], target["type_name"]
        column = self._columns.get(tuple(operand.get("column_names", ())))
        if (
            column is None
            or contains_class(constant, *_ROW_DEPENDENT_CLASSES)
            or self._comparison_count >= _COMPARISON_COUNT_MAX
            or (cast_type and not all(map(_TEMPORAL_TYPE.fullmatch, (column.type, cast_type))))
        ):
            return None
        self._comparison_count += 1
        if column not in self.bounded_columns:
            self.bounded_columns.append(column)
        index = 2 * self.bounded_columns.index(column) + 2
        low, high = (
            f"CAST(CAST(bounds[{item}] AS {column.type}) AS {cast_type or column.type})"
            for item in (index, index + 1)
        )
        sql = template.format(low=low, high=high, constant=f"({format_expression(constant)})")
        return f"({sql})"


def get_bounds(parts: Sequence[PartFile], columns: tuple[Column, ...]) -> list[list[str | None]]:
    """Return for each part its row count, and then each column's minimum and maximum."""
    aggregates = ["count(*)"]
    aggregates += (
        f"CAST({function}({quote_identifier(column.name)}) AS {column.type})"
        for column in columns
        for function in ("min", "max")
    )
    return get_part_aggregates(parts, aggregates, columns)


def get_part_aggregates(
    parts: Sequence[PartFile], aggregates: Sequence[str], columns: Sequence[Column]
) -> list[list[str | None]]:
    """Return for each part the values of `aggregates`, which read `columns`, as text."""
    bounds: dict[str, list[str | None]] = {}
    for part in parts:
        cached = [item for sql in aggregates if (item := _aggregates.get((part.blob_id, sql)))]
        if len(cached) == len(aggregates):
            bounds[part.blob_id] = [value for (value,) in cached]
    missing_parts = [part for part in parts if part.blob_id not in bounds]
    for offset in range(0, len(missing_parts), _PARTS_PER_STATEMENT):
        batch = missing_parts[offset : offset + _PARTS_PER_STATEMENT]
        bounds |= _load_bounds(batch, aggregates, columns)
    return [bounds[part.blob_id] for part in parts]


def _load_bounds(
    parts: Sequence[PartFile], aggregates: Sequence[str], columns: Sequence[Column]
) -> dict[str, list[str | None]]:
    """DuckDB scans a part only if it lacks one of `columns`, or its footer has no statistics."""
    items = ", ".join(f"CAST({item} AS VARCHAR)" for item in aggregates)
    sql = " UNION ALL ".join(
        f"SELECT {index}, [{items}] FROM "
        + format_relation([part], () if has_columns(part, columns) else columns)
        for index, part in enumerate(parts)
    )
    with mount_parts(parts), database.open_cursor() as cursor:
        bounds = {parts[index].blob_id: item for index, item in cursor.execute(sql).fetchall()}
    for blob_id, values in bounds.items():
        for aggregate, value in zip(aggregates, values, strict=True):
            _aggregates.put((blob_id, aggregate), (value,))
    return bounds
