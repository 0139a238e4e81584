"""Counts the DuckDB statements of estimates and scans, and compares estimates with actual sizes."""

import datetime

import duckdb
import pytest
from msgspec.structs import replace

from consentry.owner.scan.estimates import estimate_scan
from consentry.owner.scan.tasks import list_scan_tasks
from consentry.workers import database
from tests.support.engine import plan_scan, read_scan

ROW_COUNT = 600_000  # Of each part. One row is booked each second
START = datetime.datetime(2026, 1, 1)
WINDOW = "FROM alliance.t WHERE booked >= $since AND booked < $until"


@pytest.fixture(scope="module")
def paths(tmp_path_factory):
    directory = tmp_path_factory.mktemp("parts")
    for index in range(4):
        duckdb.sql(f"""
            SELECT TIMESTAMP '{START}' + to_seconds(range) AS booked, hash(range) AS payer,
                hash(range, 1) AS payee, hash(range, 2) AS device, range % 100 AS fee
            FROM range({index * ROW_COUNT}, {(index + 1) * ROW_COUNT})
            """).write_parquet(str(directory / str(index)))
    return sorted(directory.iterdir())


@pytest.fixture(autouse=True)
def disable_column_cache(monkeypatch):
    """As in the scanners of large tables."""
    monkeypatch.setattr("consentry.owner.scan.sources.column_cache.bytes_max", 0)


@pytest.fixture
def statements(monkeypatch):
    """The SQL that DuckDB has parsed or run."""
    texts = []

    def record_calls(method):
        def call(cursor, sql, *arguments, **options):
            count = len(texts)
            result = method(cursor, sql, *arguments, **options)
            texts[count:] = [sql]  # One of these methods may call another.
            return result

        return call

    database.set_lossless_export(True)
    for name in ("execute", "sql", "extract_statements", "_submit"):
        monkeypatch.setattr(database.Cursor, name, record_calls(getattr(database.Cursor, name)))
    return texts


def plan_window(sql, paths, start, end):
    """`start` and `end` are offsets in parts."""
    since, until = (START + datetime.timedelta(seconds=x * ROW_COUNT) for x in (start, end))
    return plan_scan(sql, *paths, parameters={"since": since, "until": until})


def add_estimate(scan):
    return replace(scan, estimate=estimate_scan(scan, "bank_01"))


@pytest.mark.parametrize(
    ("sql", "expected_bytes", "expected_count"),
    [
        pytest.param("SELECT payer, payee FROM alliance.t", None, 0, id="no_filter"),
        pytest.param(f"SELECT payer, payee {WINDOW}", None, 1, id="bounds"),
        pytest.param(f"SELECT fee, sum(payer) {WINDOW} GROUP BY 1", None, 1, id="cached_sample"),
        pytest.param(f"{WINDOW} AND fee = second($since)", None, 2, id="new_sample"),
        pytest.param(f"{WINDOW} AND fee = second($since)", 1 << 30, 1, id="part_range"),
    ],
)
def test_statement_count_of_an_estimate(paths, statements, sql, expected_bytes, expected_count):
    add_estimate(plan_window(sql, paths, 0.5, 3.5))
    scan = replace(plan_window(sql, paths, 0.6, 3.6), expected_bytes=expected_bytes)
    statements.clear()
    add_estimate(scan)
    assert len(statements) == expected_count, statements


def test_task_inside_a_window_is_one_statement_that_binds_only_its_outputs(paths, statements):
    (task,) = list_scan_tasks([add_estimate(plan_window(f"SELECT payer {WINDOW}", paths, 1, 2))])
    statements.clear()
    assert len(read_scan(task.scan)) == ROW_COUNT
    (sql,) = statements
    assert [item.name for item in task.scan.table_columns if f'"{item.name}"' in sql] == ["payer"]


@pytest.mark.parametrize(
    ("sql", "start", "end"),
    [
        pytest.param(f"{WINDOW} AND fee = 7", 1, 2, id="selective_in_one_part"),
        pytest.param(f"{WINDOW} AND fee < 50", 1.7, 2, id="end_of_one_part"),
        pytest.param(WINDOW, 1.98, 2.01, id="edges_of_two_parts"),
        pytest.param(f"{WINDOW} AND fee = 7", 0.2, 3.9, id="selective_in_four_parts"),
    ],
)
def test_estimate_is_near_the_actual_size(paths, sql, start, end):
    database.set_lossless_export(True)
    scan = replace(plan_window(sql, paths, start, end), unannounced_bytes_max=2 << 20)
    actual_bytes = read_scan(scan).nbytes
    assert add_estimate(scan).estimate_output_bytes() == pytest.approx(actual_bytes, rel=0.2)


def test_scan_that_is_sent_at_once_is_not_sampled(paths, statements):
    scan = plan_window(f"SELECT payer {WINDOW} AND fee = 7", paths, 1.5, 2)
    add_estimate(scan := replace(scan, unannounced_bytes_max=8 << 20))
    statements.clear()
    assert add_estimate(scan).estimate_output_bytes() == 8 * ROW_COUNT
    assert len(statements) == 1


def test_estimate_of_a_scan_includes_long_text(tmp_path):
    """An escrow reserves no disk space for a scan that is estimated as small."""
    path = tmp_path / "part"
    rows = duckdb.sql("SELECT repeat(md5(range::TEXT), 30) AS body FROM range(100000)")
    rows.write_parquet(str(path))
    estimate = estimate_scan(plan_scan("SELECT body FROM alliance.t", path), "bank_01")
    assert estimate.output_row_bytes == pytest.approx(30 * 32, rel=0.5)


def test_long_text_does_not_raise_the_estimate_of_another_column(tmp_path, statements):
    path = tmp_path / "part"
    sql = "SELECT repeat(md5(range::TEXT), 30) AS body, range::TEXT AS name FROM range(100000)"
    duckdb.sql(sql).write_parquet(str(path))
    scan = plan_scan("SELECT name FROM alliance.t", path)
    statements.clear()
    assert estimate_scan(scan, "bank_01").output_row_bytes == 20
    assert not statements
