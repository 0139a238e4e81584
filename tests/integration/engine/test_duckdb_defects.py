"""Statements that DuckDB 2.0.1 answers wrongly by itself, as workers run them."""

import math

import duckdb
import pyarrow.parquet
import pytest

from consentry.escrow.compute.session import open_session
from consentry.ir.plan import PlanRequest
from consentry.planner.api import create_plan
from consentry.tables.mutation_tasks import count_matches, remove_range
from consentry.tables.parquet_tasks import merge_parts
from tests.support.engine import plan_scan, read_scan

ROWS_SQL = """FROM (VALUES
    (1, 'ISMAIL A', TIMESTAMP '2026-01-30 09:00', NULL),
    (2, 'Ismail B', TIMESTAMP '2026-01-30 15:00', {code: 5}),
    (3, 'Other', TIMESTAMP '2026-01-31 09:00', {code: NULL})) v(id, name, opened_at, payer)"""

END_DATE = "if(id = 2, DATE '9999-12-31', opened_at::DATE) AS d"


def create_scan(path, sql):
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute(f"COPY ({sql}) TO '{path}' (FORMAT parquet, DICTIONARY_SIZE_LIMIT 0)")
    return plan_scan("FROM alliance.t", path)


def compute_column(sql, thread_count=1):
    (query,) = create_plan(PlanRequest((("sql", sql),), ())).queries
    with open_session({}, thread_count, 128 << 20) as session:
        return session.open_reader(query.sql, query.traits).read_all()[0].to_pylist()


@pytest.mark.parametrize(
    ("column", "condition", "expected_ids"),
    [
        ("name", "name ILIKE 'İsmail%'", [1, 2]),
        ("opened_at", "date_sub('month', opened_at, TIMESTAMP '2026-04-30 12:00') < 3", [2]),
        ("opened_at", "datesub('month', TIMESTAMP '2026-04-30 12:00', opened_at) = -2", [2]),
        ("payer", "payer.code IS NOT DISTINCT FROM NULL", [1, 3]),
        ("opened_at::TIMESTAMP_NS AS t", "extract(year FROM t) = 2026", [1, 2, 3]),
        ("opened_at::DATE AS d", "date_trunc('hour', d) > '2026-01-30'", [3]),
        ("opened_at::DATE AS d", "datetrunc('minute', d) = '2026-01-30'", [1, 2]),
        ("payer", "payer.code IN (5, NULL)", [2]),
        ("opened_at", "TRY_CAST(opened_at AS TINYINT) IS NOT DISTINCT FROM NULL", [1, 2, 3]),
        (END_DATE, "TRY_CAST(d AS TIMESTAMP_NS) IS NOT DISTINCT FROM NULL", [2]),
        (END_DATE, "NULL IS DISTINCT FROM try_cast(d AS TIMESTAMP_NS)", [1, 3]),
    ],
)
def test_owner_selects_and_deletes_the_matching_rows(tmp_path, column, condition, expected_ids):
    path = tmp_path / "part.parquet"
    create_scan(path, f"SELECT id, {column} {ROWS_SQL}")
    scan = plan_scan(f"SELECT id FROM alliance.t WHERE {condition}", path)
    for _ in range(3):  # The second scan decodes the part into a table
        assert read_scan(scan)[0].to_pylist() == expected_ids
    assert count_matches(scan.parts, scan.table_columns, condition, 0.0) == [len(expected_ids)]


@pytest.mark.parametrize("qualifier", ["", "main.", "system.", "system.main."])
def test_qualified_date_trunc_selects_its_day(qualifier):
    days = "(SELECT DATE '2026-03-01' + range::INTEGER AS d FROM range(10))"
    sql = f"SELECT count(*) FROM {days} WHERE {qualifier}date_trunc('hour', d) = '2026-03-08'"
    assert compute_column(sql) == [1]


@pytest.mark.parametrize(
    "template",
    [
        "SELECT id FROM {rows} WHERE {cast} IS NOT DISTINCT FROM NULL",
        "SELECT id FROM {rows} WHERE NOT {cast} IS DISTINCT /* comment */ FROM NULL",
        "SELECT id FROM {rows} WHERE {cast} IS NOT DISTINCT FROM nullif({time}, {time})",
        "SELECT id FROM (SELECT id, {cast} AS t FROM {rows}) WHERE t IS NOT DISTINCT FROM NULL",
        "SELECT max(id) FILTER ({cast} IS NOT DISTINCT FROM NULL) FROM {rows}",
    ],
)
def test_failed_cast_is_not_distinct_from_null(template):
    rows, cast = f"(SELECT id, {END_DATE} {ROWS_SQL})", "TRY_CAST(d AS TIMESTAMP_NS)"
    sql = template.format(rows=rows, cast=cast, time="TIMESTAMP_NS '2026-01-01'")
    assert compute_column(sql) == [2]


def test_table_of_a_job_is_filtered_by_a_part_of_nanoseconds():
    with open_session({}, 1, 1 << 30) as session:
        session.create_table("result", f"SELECT id, opened_at::TIMESTAMP_NS AS t {ROWS_SQL}")
        session.drop_relations_except("result")
        reader = session.open_reader("FROM result WHERE extract(year FROM t) = 2026")
        assert reader.read_all().num_rows == 3


@pytest.mark.parametrize("template", ["ANTI JOIN {} ON {}", "LEFT JOIN {} ON {} WHERE s.m IS NULL"])
def test_anti_join_on_ranges_drops_every_matched_row(template):
    payments = "(SELECT range * 7919 % 1200 AS m, range % 3 AS c, range AS a FROM range(1200)) p"
    logins = "(SELECT range AS m, range % 7 AS c FROM range(1200)) s"
    condition = "p.m >= s.m AND p.m <= s.m + 60 AND p.c <> s.c AND (p.a + s.m) % 20 = 0"
    expected = f"SELECT count(*) FROM {payments} WHERE NOT EXISTS (FROM {logins} WHERE {condition})"
    sql = f"SELECT count(*) FROM {payments} {template.format(logins, condition)}"
    assert compute_column(sql) == compute_column(expected)


@pytest.mark.parametrize("call", ["list(DISTINCT {})", "string_agg(DISTINCT {}, '')"])
def test_distinct_aggregate_applies_the_collation(call):
    sql = f"SELECT len({call.format('x COLLATE NOCASE')}) FROM (VALUES ('a'), ('A'), ('b')) v(x)"
    assert compute_column(sql) == [2]


def test_nearest_join_keeps_the_sign_of_zero():
    sql = (
        "SELECT x, b.id FROM range(2) a(id) LEFT JOIN (SELECT range AS id, -(range * 0e0) AS x "
        "FROM range(4)) b EXACT NEAREST 2 BY DISTANCE abs(a.id - b.id)"
    )
    assert [math.copysign(1, value) for value in compute_column(sql)] == [-1] * 4


@pytest.mark.parametrize("type_name", ["BIGINT", "DOUBLE"])
def test_nearest_join_does_not_hold_all_pairs(type_name):
    """Its 9 million pairs exceed the session's memory."""
    rows = f"(SELECT unnest(range(3000)) AS id, -(id * 0)::{type_name} AS x)"
    sql = f"SELECT b.x, b.id FROM {rows} a JOIN {rows} b NEAREST 1 BY DISTANCE abs(a.id - b.id)"
    assert list(map(str, compute_column(sql))) == ["0" if type_name == "BIGINT" else "-0.0"] * 3000


@pytest.mark.parametrize("name", ["arg_min_nulls_last", "arg_max_nulls_last"])
def test_combined_states_prefer_a_key_that_is_not_null(name):
    # A sliding frame combines the states of a segment tree, as threads and stages combine theirs.
    sql = (
        f"SELECT DISTINCT {name}(range, if(range = 150, {5 if 'min' in name else -5}, NULL)) "
        "OVER (ORDER BY range ROWS BETWEEN 200 PRECEDING AND 200 FOLLOWING) FROM range(300)"
    )
    assert compute_column(sql) == [150]


@pytest.mark.parametrize("template", ["{}", "[{}::FLOAT]"])
def test_rewritten_part_keeps_the_sign_of_each_nan(tmp_path, template):
    value = template.format("if(range % 2 = 0, 'nan'::DOUBLE, -'nan'::DOUBLE)")
    scan = create_scan(tmp_path / "part.parquet", f"SELECT {value} AS x FROM range(200)")
    merge_parts(scan.parts, scan.table_columns, str(tmp_path / "merged"))
    remove_range(scan.parts[0], scan.table_columns, (0, 2, 198), str(tmp_path / "shortened"))
    for name, pair_count in (("merged", 100), ("shortened", 99)):
        column = pyarrow.parquet.read_table(tmp_path / name)[0].combine_chunks()
        values = (column if template == "{}" else column.flatten()).to_pylist()
        assert [math.copysign(1, item) for item in values] == [1, -1] * pair_count
