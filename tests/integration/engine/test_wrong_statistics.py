"""A stored part with wrong Parquet statistics, as release 0.4.0 accepted it, loses no row."""

import struct

import duckdb
import polars
import pytest

from consentry.owner.scan.part_statistics import read_bounds
from consentry.tables.mutation_tasks import count_matches
from consentry.workers.database import open_cursor
from consentry.workers.part_file_system import format_relation, mount_parts
from tests.support.engine import plan_scan, read_scan


@pytest.fixture
def paths(tmp_path):
    path, other_path = tmp_path / "wrong", tmp_path / "correct"
    polars.DataFrame({"risk": ["high", "tiny"], "n": [1001, 9009]}).write_parquet(path)
    minimums = {b"high": b"mild", struct.pack("<q", 1001): struct.pack("<q", 5005)}
    for actual, stated in minimums.items():
        head, _, tail = path.read_bytes().rpartition(actual)  # In the footer
        path.write_bytes(head + stated + tail)
    duckdb.sql("SELECT 'zero' AS risk, 7007::BIGINT AS n").write_parquet(str(other_path))
    return other_path, path


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("risk = 'high'", [1001]),
        ("risk IN ('high', 'zero')", [7007, 1001]),
        ("risk >= 'mild'", [7007, 9009]),
        ("n < 2000", [1001]),
        ("n > 2000", [7007, 9009]),
        ("n = 1001 OR risk = 'absent'", [1001]),
    ],
)
def test_filter_selects_the_matching_rows(paths, condition, expected):
    scan = plan_scan(f"SELECT n FROM alliance.t WHERE {condition}", *paths)
    table = read_scan(scan)
    assert (table["n"].to_pylist() if table else []) == expected
    assert sum(count_matches(scan.parts, scan.table_columns, condition, 0.0)) == len(expected)


def test_virtual_columns_locate_the_matching_row(paths):
    scan, names = (
        plan_scan("SELECT n FROM alliance.t", *paths),
        ["file_index", "file_row_number"],
    )
    with mount_parts(scan.parts), open_cursor() as cursor:
        relation = format_relation(scan.parts, scan.table_columns, names)
        sql = f"SELECT {', '.join(names)} FROM {relation} WHERE n = 1001"
        assert cursor.execute(sql).fetchall() == [(1, 0)]


def test_bounds_are_those_of_the_values(paths):
    scan = plan_scan("SELECT n FROM alliance.t", paths[1])
    assert read_bounds(scan.parts, scan.table_columns) == [[("high", "tiny"), ("1001", "9009")]]
