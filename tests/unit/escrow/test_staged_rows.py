"""After a node's failure, a run combines buckets from two releases of the same rows."""

import asyncio
from unittest import mock

import duckdb
import pytest

from consentry.escrow.stages.layout import STAGED_ROWS, ExecutionLayout, can_combine_scans
from consentry.escrow.stages.messages import Task
from consentry.escrow.stages.session import Session
from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.ir.scan_sql import format_scan
from consentry.planner import api
from consentry.workers.interface import SpooledInput, StagedInput, TaskResult
from tests.support.planner.execution import format_exact_scan, get_time_units
from tests.support.planner.stage_execution import plan_stages

BUCKET_COUNT = 4
COLUMNS = (Column("payee", "BIGINT"), Column("booked", "TIMESTAMP"), Column("fee", "BIGINT"))
JOIN_SQL = "FROM alliance.payments a LEFT JOIN alliance.receipts b USING (payee)"
ROWS_SQL = """
    SELECT NULL::BIGINT AS payee, TIMESTAMP '2026-01-01' + to_hours(range) AS booked
    FROM range(1000)"""


def plan_left_join(items_sql, suffix_sql=""):
    """Return the request, its layout and the preserved fragment, whose NULL keys are spread."""
    tables = tuple(TableSchema(None, name, COLUMNS) for name in ("payments", "receipts"))
    request = PlanRequest((("sql", f"SELECT {items_sql} {JOIN_SQL} {suffix_sql}"),), tables)
    plan = api.create_plan(request)
    stage_plan = plan_stages(request, plan, lambda _: 1 << 30)
    layout = ExecutionLayout(
        "contract", "run", {}, plan.fragments, stage_plan, None, BUCKET_COUNT, 1, 1, ()
    )
    fragment = next(item for item in plan.fragments if item.table == "payments")
    assert layout.get_layout(fragment.name).spreads_nulls
    return request, layout, fragment


async def capture_hash_task(request, layout, name):
    resources = mock.Mock()
    resources.engine.find_hash_keys = mock.AsyncMock(return_value=api.find_hash_keys(request))
    staged_inputs = [StagedInput(name, "bank_01", SpooledInput("part", 1))]
    execution, unused = mock.Mock(), mock.Mock()
    execution.held.permit_set = None
    session = Session(resources, unused, unused, execution, layout, unused, unused, staged_inputs)
    session.store = mock.Mock()
    with mock.patch.object(session, "_run_stage", return_value=TaskResult({}, {})) as run_stage:
        await session.run_task(Task(name, (STAGED_ROWS,)))
    return run_stage.call_args.args[0]


def test_retained_and_fresh_rows_with_a_null_key_go_to_the_same_buckets():
    """Retained timestamps are exact, while an owner truncates those that it sends afresh."""
    request, layout, fragment = plan_left_join("a.booked::DATE, median(b.payee)", "GROUP BY 1")
    assert get_time_units(fragment) == {"booked": "day"}
    assert layout.is_deterministic(fragment.name)

    stage = asyncio.run(capture_hash_task(request, layout, fragment.name)).stage

    def list_bucket_days(rows_sql):
        return duckdb.sql(f"""
            WITH source AS ({ROWS_SQL}), {fragment.name} AS ({rows_sql})
            SELECT ({stage.hash_sql}) % {BUCKET_COUNT}, booked::DATE
            FROM ({stage.sql}) ORDER BY ALL""").fetchall()

    exact_sql, truncated_sql = format_exact_scan(fragment.spec), format_scan(fragment.spec)
    assert list_bucket_days(exact_sql) == list_bucket_days(truncated_sql)


@pytest.mark.parametrize(
    ("items_sql", "expected"), [("a.fee > 10", True), ("a.fee > 10, year(a.booked)", False)]
)
def test_scans_are_combined_only_if_they_share_a_row_of_each_group(items_sql, expected):
    _, layout, fragment = plan_left_join(f"DISTINCT {items_sql}, b.fee")
    rows = ["(NULL, TIMESTAMP '2026-01-01', 50)", "(NULL, TIMESTAMP '2026-01-02', 20)"]

    def scan_rows(task_rows):
        source = f"source(payee, booked, fee) AS (VALUES {', '.join(task_rows)})"
        sql = format_scan(fragment.apply_reduction().spec)
        return set(duckdb.sql(f"WITH {source} {sql}").fetchall())

    has_common_row = bool(scan_rows(rows) & (scan_rows(rows[:1]) | scan_rows(rows[1:])))
    assert can_combine_scans(layout.plan, fragment) == has_common_row == expected


@pytest.mark.parametrize(
    ("items_sql", "suffix_sql", "expected"),
    [
        ("a.fee, b.fee", "ORDER BY a.fee LIMIT 100000000", False),
        ("DISTINCT CASE WHEN a.fee > 10 THEN 'OVER LIMIT' END, b.fee", "", True),
        ("DISTINCT CASE WHEN a.fee > 10 THEN 'min(released.' END, b.fee", "", True),
    ],
)
def test_only_a_real_limit_prevents_combined_scans(items_sql, suffix_sql, expected):
    _, layout, _ = plan_left_join("a.fee, b.fee")
    tables = tuple(TableSchema(None, name, COLUMNS) for name in ("payments", "receipts"))
    request = PlanRequest((("sql", f"SELECT {items_sql} {JOIN_SQL} {suffix_sql}"),), tables)
    fragment = next(item for item in api.create_plan(request).fragments if item.table == "payments")
    assert fragment.reduction is not None
    assert can_combine_scans(layout.plan, fragment) == expected
