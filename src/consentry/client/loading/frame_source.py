"""Exposes a data frame or an Arrow stream, and finds what its export to Arrow would change."""

import datetime
import sys
from dataclasses import replace
from typing import Any

import pyarrow

from consentry.client.loading.arrow_source import open_stream
from consentry.client.loading.source import Source, Workspace
from consentry.model.errors import InvalidRequestError


def open_frame(workspace: Workspace, data: Any) -> Source:
    problems: dict[int, str] = {}
    pandas, polars = sys.modules.get("pandas"), sys.modules.get("polars")  # Both are optional.
    try:
        if pandas and isinstance(data, pandas.DataFrame):
            data, problems = _export_pandas_frame(data)
        elif polars and isinstance(data, polars.DataFrame):
            indexes = [index for index, dtype in enumerate(data.dtypes) if dtype == polars.Object]
            problems = dict.fromkeys(indexes, "Polars exports only the addresses of Python objects")
        reader = pyarrow.RecordBatchReader.from_stream(data)
    except (TypeError, ValueError, OverflowError) as error:
        cause = "; ".join(map(str, error.args))
        raise InvalidRequestError(f"cannot read the data: {cause}") from error
    source = open_stream(workspace, reader)
    return replace(source, problems={**source.problems, **problems}, is_stream=True)


def _export_pandas_frame(frame: Any) -> tuple[pyarrow.Table, dict[int, str]]:
    # By default, an evenly spaced index is exported only as metadata.
    has_named_index = any(name is not None for name in frame.index.names)
    table = pyarrow.Table.from_pandas(frame, preserve_index=has_named_index or None)
    columns = [values for _, values in frame.items()]
    columns += map(frame.index.get_level_values, range(frame.index.nlevels))
    problems = {}
    for index, (field, values) in enumerate(zip(table.schema, columns, strict=False)):
        if values.dtype == "float64" and 0 < table.num_rows == table[index].null_count:
            # pandas gives this type to every column that it reads without values.
            table = table.set_column(index, field.name, pyarrow.nulls(table.num_rows))
        elif (
            values.dtype == object
            and pyarrow.types.is_temporal(field.type)
            and (problem := _find_temporal_problem(values.dropna()))
        ):
            problems[index] = problem
    return table, problems


def _find_temporal_problem(values: Any) -> str | None:
    """Arrow gives a column of objects the type of its first value, in microseconds."""
    kinds = set()
    for value in values:
        has_zone = getattr(value, "tzinfo", None) is not None
        if has_zone and isinstance(value, datetime.time):
            return "Arrow drops the time zone of a time of day"
        if getattr(value, "nanosecond", 0) or getattr(value, "nanoseconds", 0):
            return "Arrow drops the nanoseconds in a column of objects"
        kinds.add((isinstance(value, datetime.datetime), has_zone))
    return "it mixes dates, local times or times with a zone" if len(kinds) > 1 else None
