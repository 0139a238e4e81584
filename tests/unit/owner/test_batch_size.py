"""Checks the size of the batches that a scan exports from DuckDB."""

import duckdb
import pyarrow.parquet
import pytest

from consentry.owner.scan import evaluation
from consentry.workers import database
from tests.support.engine import plan_scan, read_scan

WIDE_ROW_COUNT, NARROW_ROW_COUNT = 1000, 130_000


@pytest.fixture(scope="module")
def paths(tmp_path_factory):
    """A part of narrow rows, and four parts with 128 MB of distinct values of 32 kB."""
    directory = tmp_path_factory.mktemp("parts")
    for index, (row_count, repeat_count) in enumerate(
        [(NARROW_ROW_COUNT, 1), *[(WIDE_ROW_COUNT, 1000)] * 4]
    ):
        duckdb.sql(f"""
            SELECT range AS id, repeat(md5(range::VARCHAR), {repeat_count}) AS Body
            FROM range({row_count})
            """).write_parquet(str(directory / str(index)), compression="zstd")
    return sorted(directory.iterdir())


@pytest.fixture
def batch_sizes(monkeypatch):
    """The row count and byte count of each exported batch."""
    sizes, encode_buckets = [], evaluation.encode_buckets

    def record_sizes(batches):
        for batch in batches:
            sizes.append((len(batch), batch.nbytes))
            yield batch

    database.set_lossless_export(True)
    monkeypatch.setattr(
        evaluation,
        "encode_buckets",
        lambda batches, *arguments: encode_buckets(record_sizes(batches), *arguments),
    )
    return sizes


def test_wide_rows_are_exported_in_bounded_batches(paths, batch_sizes):
    table = read_scan(plan_scan("SELECT id, body FROM alliance.t WHERE id % 100 <> 1", *paths))
    ids = [*range(NARROW_ROW_COUNT), *list(range(WIDE_ROW_COUNT)) * 4]
    assert table["id"].to_pylist() == [value for value in ids if value % 100 != 1]
    assert max(byte_count for _, byte_count in batch_sizes) <= 64 << 20


@pytest.mark.parametrize(
    ("sql", "part_count"),
    [
        ("SELECT id, body FROM alliance.t", 1),
        ("SELECT id, body FROM alliance.t", 2),
        ("SELECT id FROM alliance.t WHERE body <> ''", 5),
    ],
    ids=["narrow_rows", "few_wide_rows", "wide_filter_column"],
)
def test_other_scans_keep_full_batches(paths, batch_sizes, sql, part_count):
    read_scan(plan_scan(sql, *paths[:part_count]))
    assert batch_sizes[0][0] == database.BATCH_ROW_COUNT


@pytest.mark.parametrize("part_indexes", [(0, 1, 2, 3), (1, 2, 3, 0), (1, 0, 2, 0, 3)], ids=str)
def test_narrow_rows_beside_wide_parts_keep_full_batches(paths, batch_sizes, part_indexes):
    selected = [paths[index] for index in part_indexes]
    table = read_scan(plan_scan("SELECT id, body FROM alliance.t", *selected))
    row_counts = [WIDE_ROW_COUNT if index else NARROW_ROW_COUNT for index in part_indexes]
    assert table["id"].to_pylist() == [value for count in row_counts for value in range(count)]
    assert len(batch_sizes) <= 2 * len(part_indexes)
    assert max(byte_count for _, byte_count in batch_sizes) <= 64 << 20


@pytest.mark.xfail(strict=True, reason="a footer counts each value of a dictionary once")
def test_repeated_wide_values_are_exported_in_bounded_batches(tmp_path, batch_sizes):
    path = tmp_path / "part"
    values = pyarrow.array(["x" * 32_000] * 4000)
    pyarrow.parquet.write_table(pyarrow.table({"body": values}), path, use_dictionary=True)
    read_scan(plan_scan("SELECT body FROM alliance.t", path))
    assert max(byte_count for _, byte_count in batch_sizes) <= 64 << 20
