"""A part whose rows are too wide for a full row group is written in smaller ones."""

import duckdb
import pyarrow.parquet as pq
import pytest

from consentry.model.errors import InvalidRequestError
from consentry.tables.parquet_tasks import write_part


def write_rows(path, text_length):
    with duckdb.connect(
        config={"memory_limit": "100MB", "temp_directory": "", "threads": 1}
    ) as connection:
        sql = f"SELECT range AS id, range || repeat('x', {text_length}) FROM range(140000)"
        write_part(connection, sql, str(path))


def test_wide_rows_are_written_in_order(tmp_path):
    write_rows(tmp_path / "part", 1000)
    assert pq.read_table(tmp_path / "part", columns=["id"])["id"].to_pylist() == list(range(140000))


def test_rows_beyond_the_memory_limit_are_refused_for_good(tmp_path):
    with pytest.raises(InvalidRequestError, match="too wide"):
        write_rows(tmp_path / "part", 100_000)
