"""A scanner keeps a small table decoded from its second scan on, within a memory budget."""

import duckdb
import pytest

from consentry.model.part_files import CorruptPartError
from consentry.owner.scan import sources
from consentry.workers import database
from tests.support.engine import plan_scan, read_scan


def write_part(path, sql):
    database.set_lossless_export(True)
    duckdb.sql(sql).write_parquet(str(path), compression="zstd")
    return plan_scan("FROM alliance.t WHERE id % 1000 = 1", path)


def measure_table_bytes():
    with database.open_cursor() as cursor:
        sql = "SELECT memory_usage_bytes FROM duckdb_memory() WHERE tag = 'IN_MEMORY_TABLE'"
        return cursor.execute(sql).fetchall()[0][0]


def test_third_scan_of_a_small_table_reads_no_file(tmp_path):
    sql = "SELECT range AS id, 'nan'::DOUBLE::VARCHAR AS text, uuid() AS key FROM range(5000)"
    scan = write_part(path := tmp_path / "part", sql)
    expected = read_scan(scan)
    assert read_scan(scan) == expected
    path.unlink()
    assert read_scan(scan) == expected


@pytest.mark.parametrize("value", ["repeat('x', 10000)", "[range]"])
def test_table_of_a_large_or_unknown_size_is_not_kept(tmp_path, value):
    scan = write_part(path := tmp_path / "part", f"SELECT range AS id, {value} FROM range(5000)")
    assert read_scan(scan) == read_scan(scan)
    path.unlink()
    with pytest.raises(CorruptPartError):
        read_scan(scan)


def test_decoded_tables_stay_within_the_budget(tmp_path):
    for index in range(12):
        sql = f"SELECT range AS id, repeat('x', 100) || {index} AS text FROM range(100000)"
        scan = write_part(tmp_path / str(index), sql)
        assert read_scan(scan) == read_scan(scan)
        assert 0 < measure_table_bytes() <= sources._DECODED_BYTES_MAX
