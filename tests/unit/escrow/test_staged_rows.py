"""After a node's failure, a run combines buckets from two releases of the same rows."""

import duckdb
import pytest

from consentry.escrow.stages.layout import can_combine_scans
from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.ir.scan_sql import format_scan
from consentry.planner import api
from tests.support.planner.stage_execution import plan_stages

COLUMNS = (Column("payee", "BIGINT"), Column("booked", "TIMESTAMP"), Column("fee", "BIGINT"))
JOIN_SQL = "FROM alliance.payments a LEFT JOIN alliance.receipts b USING (payee)"


def plan_left_join(items_sql, suffix_sql=""):
    """Return the request, its layout and the preserved fragment, whose NULL keys are spread."""
    tables = tuple(TableSchema(None, name, COLUMNS) for name in ("payments", "receipts"))
    request = PlanRequest((("sql", f"SELECT {items_sql} {JOIN_SQL} {suffix_sql}"),), tables)
    plan = api.create_plan(request)
    stage_plan = plan_stages(request, plan, lambda _: 1 << 30)
    fragment = next(item for item in plan.fragments if item.table == "payments")
    layout = next(item for item in stage_plan.layouts if item.fragment_name == fragment.name)
    assert layout.spreads_nulls
    return request, layout, fragment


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
    assert can_combine_scans(layout, fragment.apply_reduction().spec) == has_common_row == expected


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
    assert can_combine_scans(layout, fragment.apply_reduction().spec) == expected
