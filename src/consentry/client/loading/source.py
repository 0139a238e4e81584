"""The common form of all sources: a DuckDB view that can be scanned more than once."""

import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import duckdb

from consentry.client.loading.options import CsvOptions, ProgressCallback

SOURCE_VIEW = "source"


@dataclass(frozen=True)
class Workspace:
    """The resources of one load."""

    connection: duckdb.DuckDBPyConnection
    directory: Path  # Private, and removed after the load
    report_progress: ProgressCallback


def describe_row(row_index: int) -> str:
    return f"row {row_index + 1}"


@dataclass(frozen=True)
class Source:
    """Describes `view`, whose columns are named `c0`, `c1`, ... in the order of `names`."""

    names: list[str]
    text_options: CsvOptions = field(default_factory=CsvOptions)
    # Columns whose type is inferred from their text. Those of `decimal_indexes` are numbers.
    text_indexes: frozenset[int] = frozenset()
    decimal_indexes: frozenset[int] = frozenset()
    describe_position: Callable[[int], str] = describe_row
    problems: Mapping[int, str] = field(default_factory=dict)  # Why a column cannot be loaded
    view: str = SOURCE_VIEW
    # Raises an error that locates a value on which the view itself fails, if there is one.
    check_inputs: Callable[[], None] = lambda: None


def normalize_header(name: str) -> str:
    """Turn a header such as "Account No." into `account_no`."""
    return re.sub(r"\W+", "_", re.sub(r"^\W+|\W+$", "", name.lower()))
