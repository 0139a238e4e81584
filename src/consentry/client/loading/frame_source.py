"""Exposes a data frame or an Arrow stream, and finds what its export to Arrow would change."""

import sys
from dataclasses import replace
from typing import Any

import duckdb
import pyarrow
from duckdb.sqltypes import DuckDBPyType

from consentry.client.loading.arrow_source import open_stream
from consentry.client.loading.source import Source, Workspace
from consentry.model.errors import InvalidRequestError
from consentry.model.inferred_times import check_times, may_be_inexact


def open_frame(workspace: Workspace, data: Any) -> Source:
    problems: dict[int, str] = {}
    valueless_indexes: frozenset[int] = frozenset()
    named_level_indexes: frozenset[int] = frozenset()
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
            indexes = [index for index, dtype in enumerate(data.dtypes) if dtype == polars.Object]
            problems = dict.fromkeys(indexes, "Polars exports only the addresses of Python objects")
        reader = pyarrow.RecordBatchReader.from_stream(data)
    except (TypeError, ValueError, OverflowError) as error:
        cause = "; ".join(map(str, error.args))
        raise InvalidRequestError(f"cannot read the data: {cause}") from error
    source = open_stream(workspace, reader)
    if isinstance(data, duckdb.DuckDBPyRelation):
        problems = _find_relation_problems(workspace, source, data.types)
    return replace(
        source,
        problems={**source.problems, **problems},
        valueless_indexes=valueless_indexes,
        is_stream=True,
        named_level_indexes=named_level_indexes,
    )


def _find_relation_problems(
    workspace: Workspace, source: Source, sql_types: list[DuckDBPyType]
) -> dict[int, str]:
    """`source` is the export of a DuckDB relation, whose columns had `sql_types`."""
    problems = {}
    exported_types = workspace.connection.sql(f"FROM {source.view}").types
    for index, (sql_type, exported_type) in enumerate(zip(sql_types, exported_types, strict=True)):
        type_ids = _list_type_ids(sql_type) - _list_type_ids(exported_type)
        # A 128-bit integer is exported as DECIMAL(38,0), with the same bits.
        pattern = r"\d{39}|\B-\d" if "uhugeint" in type_ids else r"\d{39}"
        sql = f"SELECT 1 FROM {source.view} WHERE regexp_matches(c{index}::VARCHAR, '{pattern}')"
        if type_ids & {"time with time zone", "bit", "variant"} or (
            type_ids & {"hugeint", "uhugeint"}
            and workspace.connection.sql(f"{sql} LIMIT 1").fetchall()
        ):
            problems[index] = f"DuckDB's export of {sql_type} to Arrow changes its values"
    return problems


def _list_type_ids(sql_type: DuckDBPyType) -> set[str]:
    is_nested = sql_type.id in ("list", "array", "map", "struct", "union")
    children = [child for _, child in sql_type.children] if is_nested else []
    return {sql_type.id}.union(
        *(_list_type_ids(c) for c in children if isinstance(c, DuckDBPyType))
    )


def _remove_copied_levels(frame: Any) -> Any:
    """Remove the index levels that repeat a column, as after `set_index(drop=False)`."""
    index = frame.index
    copied_names = [
        name
        for level, name in enumerate(index.names)
        if name in frame.columns
        and frame[name].map(str).equals(index.get_level_values(level).to_series(index).map(str))
    ]
    return frame.reset_index(copied_names, drop=True) if copied_names else frame


def _export_pandas_frame(frame: Any) -> tuple[pyarrow.Table, dict[int, str]]:
    # By default, an evenly spaced index is exported only as metadata.
    has_named_index = any(name is not None for name in frame.index.names)
    table = pyarrow.Table.from_pandas(frame, preserve_index=has_named_index or None)
    columns = [values for _, values in frame.items()]
    columns += map(frame.index.get_level_values, range(frame.index.nlevels))
    problems = {}
    for index, (column, values) in enumerate(zip(table.columns, columns, strict=False)):
        try:
            if values.dtype == object and may_be_inexact(column.type):
                check_times(values, column.combine_chunks())
            elif values.dtype == "category" and values.dtype.categories.dtype == object:
                check_times(values.dtype.categories, column.combine_chunks().dictionary)
            elif values.dtype == "category" and values.dtype.categories.dtype == "interval":
                # Arrow cannot read this type back from the temporary copy.
                table = table.set_column(index, table.field(index).name, pyarrow.nulls(len(table)))
                problems[index] = "its categories are pandas intervals"
        except ValueError as error:
            problems[index] = str(error)
    return table, problems
