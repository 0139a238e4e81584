"""The common form of all sources: a DuckDB view that can be scanned more than once."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import duckdb
import pyarrow

from consentry.client.loading.options import CsvOptions, LoadProgress, ProgressCallback
from consentry.model.sql import quote_literal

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
    """Describes `SOURCE_VIEW`, whose columns are named `c0`, `c1`, ... in the order of `names`."""

    names: list[str]
    text_options: CsvOptions
    # Columns whose type is inferred from their text. Those of `decimal_indexes` are numbers.
    text_indexes: frozenset[int] = frozenset()
    decimal_indexes: frozenset[int] = frozenset()
    describe_position: Callable[[int], str] = describe_row


def normalize_header(name: str) -> str:
    """Turn a header such as "Account No." into `account_no`."""
    return re.sub(r"\W+", "_", re.sub(r"^\W+|\W+$", "", name.lower()))


def create_view(workspace: Workspace, relation: str, column_count: int) -> None:
    aliases = ", ".join(f"c{index}" for index in range(column_count))
    workspace.connection.execute(f"CREATE VIEW {SOURCE_VIEW} AS FROM {relation} AS t({aliases})")


def open_parquet(workspace: Workspace, path: Path, names: list[str]) -> None:
    # DuckDB would interpret `*`, `[` and `name=value` in the original path.
    link = workspace.directory / "source.parquet"
    link.symlink_to(path.resolve())
    relation = f"read_parquet({quote_literal(str(link))}, hive_partitioning = false)"
    create_view(workspace, relation, len(names))


def open_table(workspace: Workspace, table: pyarrow.Table) -> None:
    names = [f"c{index}" for index in range(table.num_columns)]
    workspace.connection.register(SOURCE_VIEW, table.rename_columns(names))


def open_stream(workspace: Workspace, reader: pyarrow.RecordBatchReader) -> None:
    """Spool `reader`, which can be read only once, to a temporary Arrow file."""
    path = str(workspace.directory / "source.arrow")
    row_count = 0
    with pyarrow.ipc.new_file(path, reader.schema) as writer:
        for batch in reader:
            writer.write_batch(batch)
            row_count += batch.num_rows
            workspace.report_progress(LoadProgress("reading", row_count))
    open_table(workspace, pyarrow.ipc.open_file(pyarrow.memory_map(path)).read_all())
