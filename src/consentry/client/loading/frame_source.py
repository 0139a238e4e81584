"""Exposes a data frame or an Arrow stream, and finds what its export to Arrow would change."""

import sys
from dataclasses import replace
from typing import Any

import duckdb
import pyarrow

from consentry.client.loading.arrow_source import open_table, spool_stream
from consentry.client.loading.source import Source, Workspace
from consentry.columnar.arrow_exports import (
    check_inferred_column,
    find_polars_problems,
    find_relation_problems,
    has_time_offsets,
    normalize_frame,
)
from consentry.model.errors import InvalidRequestError
from consentry.model.sql import quote_identifier

_NONZERO_OFFSET_PATTERN = r":\d\d(\.\d+)?[+-]([1-9]|0[1-9]|00:)"  # In the text of a TIMETZ


def open_frame(workspace: Workspace, data: Any) -> Source:
    problems: dict[int, str] = {}
    valueless_indexes: frozenset[int] = frozenset()
    named_level_indexes: frozenset[int] = frozenset()
    sql_types = data.types if isinstance(data, duckdb.DuckDBPyRelation) else []
    offset_indexes = _list_offset_indexes(data) if sql_types else []
    pandas, polars = sys.modules.get("pandas"), sys.modules.get("polars")  # Both are optional.
    try:
        if pandas and isinstance(data, pandas.DataFrame):
            # pandas gives this type to every column that it reads without values.
            valueless_indexes = frozenset(
                index
                for index, (_, values) in enumerate(data.items())
                if values.dtype == "float64" and len(values) and values.isna().all()
            )
            data = _remove_copied_levels(data)
            levels = enumerate(data.index.names, len(data.columns))
            named_level_indexes = frozenset(index for index, name in levels if name is not None)
            data, problems = _export_pandas_frame(data)
        elif polars and isinstance(data, polars.DataFrame):
            problems = find_polars_problems(data)
        elif offset_indexes:
            data = _append_offset_flags(data, offset_indexes)
        reader = pyarrow.RecordBatchReader.from_stream(data)
    except (TypeError, ValueError, OverflowError) as error:
        cause = "; ".join(map(str, error.args))
        raise InvalidRequestError(f"cannot read the data: {cause}") from error
    table = spool_stream(workspace, reader)
    if sql_types:
        flags = zip(offset_indexes, table.columns[len(sql_types) :], strict=True)
        utc_indexes = [index for index, column in flags if column.null_count == len(column)]
        table = table.select(range(len(sql_types)))
        problems = find_relation_problems(table, sql_types, utc_indexes)
    source = open_table(workspace, table)
    return replace(
        source,
        problems={**source.problems, **problems},
        valueless_indexes=valueless_indexes,
        is_stream=True,
        named_level_indexes=named_level_indexes,
    )


def _list_offset_indexes(relation: Any) -> list[int]:
    """Return the index of each column with a TIMETZ, or none if a name would be ambiguous."""
    if len({name.lower() for name in relation.columns}) < len(relation.columns):
        return []
    return [index for index, sql_type in enumerate(relation.types) if has_time_offsets(sql_type)]


def _append_offset_flags(relation: Any, indexes: list[int]) -> Any:
    """Append a column per index, which is NULL unless the export would drop a TIMETZ offset.

    A second execution cannot find these, as `relation` may be volatile or consume a stream.
    """
    flags = (
        f"CASE WHEN regexp_matches({name}::VARCHAR, '{_NONZERO_OFFSET_PATTERN}') THEN 1 END"
        for name in (quote_identifier(relation.columns[index]) for index in indexes)
    )
    return relation.project(", ".join(["*", *flags]))


def _remove_copied_levels(frame: Any) -> Any:
    """Remove the index levels that repeat a column, as after `set_index(drop=False)`."""
    index = frame.index
    copied_names = [
        name
        for level, name in enumerate(index.names)
        if name in frame.columns
        and _has_equal_values(frame[name], index.get_level_values(level).to_series())
    ]
    return frame.reset_index(copied_names, drop=True) if copied_names else frame


def _has_equal_values(column: Any, level: Any) -> bool:
    """Compare by position, as values or as text. All kinds of missing value are equal."""
    left, right = (item.reset_index(drop=True).dropna().astype(object) for item in (column, level))
    return bool(left.equals(right) or left.map(str).equals(right.map(str)))


def _export_pandas_frame(frame: Any) -> tuple[pyarrow.Table, dict[int, str]]:
    frame = normalize_frame(frame)
    # By default, an evenly spaced index is exported only as metadata.
    has_named_index = any(name is not None for name in frame.index.names)
    table = pyarrow.Table.from_pandas(frame, preserve_index=has_named_index or None)
    columns = [values for _, values in frame.items()]
    columns += map(frame.index.get_level_values, range(frame.index.nlevels))
    problems = {}
    for index, (column, values) in enumerate(zip(table.columns, columns, strict=False)):
        try:
            check_inferred_column(values, column)
            if values.dtype == "category" and values.dtype.categories.dtype == "interval":
                # Arrow cannot read this type back from the temporary copy.
                table = table.set_column(index, table.field(index).name, pyarrow.nulls(len(table)))
                problems[index] = "its categories are pandas intervals"
        except ValueError as error:
            problems[index] = str(error)
    return table, problems
