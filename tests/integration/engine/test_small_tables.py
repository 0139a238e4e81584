"""A scanner keeps a small table's columns decoded from its second scan on, within a budget."""

import asyncio

import duckdb
import pytest

from consentry.model.encoding import encode
from consentry.model.part_files import CorruptPartError
from consentry.owner.scan import column_cache, sources
from consentry.workers import database
from tests.support.engine import open_workspace, plan_scan, read_scan

BUDGET_BYTES = 4 << 20
VALUES_BY_TYPE = {
    "BOOLEAN": ["true", "false"],
    "TINYINT": ["-128", "127"],
    "UBIGINT": ["18446744073709551615"],
    "FLOAT": ["'nan'", "'-0.0'", "'inf'"],
    "DOUBLE": ["'-nan'", "'-0.0'", "5e-324"],
    "DECIMAL(4, 1)": ["-999.9"],
    "DECIMAL(18, 2)": ["9999999999999999.99"],
    "DECIMAL(38, 0)": [f"-{'9' * 38}"],
    "UUID": ["'00000000-0000-0000-0000-000000000001'", "'ffffffff-0000-0000-0000-000000000000'"],
    "DATE": ["'infinity'", "'-infinity'", "'0001-01-01 (BC)'"],
    "TIMESTAMP": ["'infinity'", "'-infinity'", "'294246-12-31 23:59:59.999999'"],
    "TIMESTAMPTZ": ["'infinity'", "'2020-01-01 00:00:00+05'"],
    "VARCHAR": ["''", "'é' || chr(0)", "repeat('x', 500)"],
}


@pytest.fixture(autouse=True)
def cache(monkeypatch):
    monkeypatch.setattr(sources, "column_cache", column_cache.ColumnCache(BUDGET_BYTES))
    return sources.column_cache


def write_part(path, sql, query="FROM alliance.t WHERE id % 1000 = 1"):
    database.set_lossless_export(True)
    duckdb.sql(sql).write_parquet(str(path), compression="zstd")
    return plan_scan(query, path)


def is_cached(scan, path):
    expected = read_scan(scan)
    assert read_scan(scan) == expected
    path.unlink()
    try:
        assert read_scan(scan) == expected
    except CorruptPartError:
        return False
    return True


def test_third_scan_of_a_small_table_reads_no_file(tmp_path):
    sql = "SELECT range AS id, 'nan'::DOUBLE::VARCHAR AS text, uuid() AS key FROM range(5000)"
    assert is_cached(write_part(path := tmp_path / "part", sql), path)


@pytest.mark.parametrize("column_type", VALUES_BY_TYPE)
@pytest.mark.parametrize("row_count", [0, 5, 3000])
def test_cached_column_has_the_type_and_values_of_its_part(tmp_path, cache, column_type, row_count):
    items = [f"CAST({item} AS {column_type})" for item in (*VALUES_BY_TYPE[column_type], "NULL")]
    sql = f"SELECT [{', '.join(items)}][range % {len(items)} + 1] AS v FROM range({row_count})"
    scan = write_part(tmp_path / "part", sql, "FROM alliance.t")

    def read_texts():
        with sources.open_source(scan) as (cursor, source):
            items = "typeof(v), v::VARCHAR, hash(v), v = min(v) OVER ()"
            return "__cached" in source, cursor.execute(f"SELECT {items} FROM {source}").fetchall()

    (was_cached, expected), actual = read_texts(), read_texts()
    assert (was_cached, actual) == (False, (True, expected))


@pytest.mark.parametrize("text", ["'b'", "range::VARCHAR"], ids=["dictionary", "plain"])
def test_cached_parts_keep_their_order_and_lack_an_added_column(tmp_path, text):
    paths = [tmp_path / str(index) for index in range(3)]
    write_part(paths[0], "SELECT range AS id, 'a' AS added FROM range(3000)")
    write_part(paths[1], "SELECT range AS id FROM range(3000, 3010)")
    write_part(paths[2], f"SELECT range AS id, {text} AS added FROM range(3010, 9000)")
    assert is_cached(plan_scan("FROM alliance.t", *paths, paths[0]), paths[1])


@pytest.mark.parametrize(
    ("value", "row_count"),
    [("repeat('x', 10000)", 5000), ("[range]", 5000), ("repeat('x', 100)", 50_000)],
    ids=["long_text", "nested_type", "over_budget"],
)
def test_column_of_a_large_or_unknown_size_is_not_kept(tmp_path, value, row_count):
    sql = f"SELECT range AS id, {value} FROM range({row_count})"
    assert not is_cached(write_part(path := tmp_path / "part", sql), path)


@pytest.mark.parametrize(
    ("protected_seconds", "expected_indexes"), [(60, [0, 1, 2]), (0, [3, 4, 5])]
)
def test_only_unused_columns_are_evicted_for_the_budget(
    tmp_path, monkeypatch, cache, protected_seconds, expected_indexes
):
    monkeypatch.setattr(column_cache, "_PROTECTED_SECONDS", protected_seconds)
    scans = []
    for index in range(6):
        sql = f"SELECT range + {index} AS id FROM range(150000)"
        scans.append(scan := write_part(tmp_path / str(index), sql))
        assert read_scan(scan) == read_scan(scan)
        assert 0 < cache.byte_count <= BUDGET_BYTES
    cached_parts = {part for part, _ in cache._entries}
    assert [i for i, scan in enumerate(scans) if scan.parts[0] in cached_parts] == expected_indexes


def test_concurrent_scans_of_a_small_table_share_one_scanner(run_scenario, list_workers):
    @run_scenario(thread_count=8)
    async def _(escrow, owner):
        path = owner.write_part("SELECT range AS n FROM range(1000)")
        request = encode(plan_scan("FROM alliance.t", path))
        async with open_workspace(escrow) as workspace:
            await asyncio.gather(*(workspace.pull(owner.node, request) for _ in range(16)))
        assert len(list_workers("scanner")) == 1
