"""A size means the same with `omit_small_groups` as without it."""

import pytest
from msgspec.structs import replace

from consentry.ir.plan import GroupGuard
from consentry.planner.api import create_plan
from consentry.wire.contract import MIN_RESULT_GROUP_SIZE_PARAMETER
from tests.support.planner.execution import fetch_table
from tests.unit.planner.test_group_guards import banks, list_rows

__all__ = ["banks"]

LISTED = "bank_02.payments p JOIN bank_03.lists l ON l.id = p.account"
QUERIES = [
    f"SELECT l.id, count(*), sum(amount) FROM {LISTED} GROUP BY 1",
    f"SELECT label, count(weight) FROM {LISTED} GROUP BY 1",
    f"SELECT label, sum(count(weight)) OVER (PARTITION BY label) FROM {LISTED} GROUP BY 1",
    f"SELECT label, count(*) FROM {LISTED} GROUP BY 1 HAVING sum(weight) > 0",
    "SELECT region, sum(balance) FROM bank_02.accounts GROUP BY 1",
    "SELECT region, count(*) FROM bank_02.accounts "
    "JOIN bank_02.payments ON id = account GROUP BY 1",
    "SELECT a.id, count(*) FROM bank_01.lists a JOIN bank_02.lists b USING (label) GROUP BY 1",
]


@pytest.mark.parametrize("subjects", [{}, {"accounts": "id", "payments": "account"}])
@pytest.mark.parametrize("sql", QUERIES)
def test_omitted_groups_are_those_that_would_refuse_the_run(banks, sql, subjects):
    request = banks.create_request(sql, subjects=subjects, is_guarded=True)
    banks.stage(plan := create_plan(request))
    smallest_size = banks.measure_staged_group_size(plan)
    all_rows = list_rows(banks.pooled, sql)
    guard = GroupGuard(request.group_guard.tables, (), True)
    banks.stage(plan := create_plan(replace(request, group_guard=guard)))
    kept_rows, fewer_rows = (
        list_rows(banks.escrow, plan.queries[0].sql, {"_min_group_size": size})
        for size in (smallest_size, smallest_size + 1)
    )
    assert kept_rows == all_rows
    assert set(fewer_rows) < set(all_rows)
    assert banks.find_group_failure(plan, smallest_size + 1) != "small"


@pytest.mark.parametrize(("result_size", "is_passed"), [(1, True), (2, False)])
def test_result_size_counts_the_subjects_of_an_unguarded_table(banks, result_size, is_passed):
    tables = "bank_02.accounts JOIN bank_02.payments ON id = account"
    sql = f"SELECT id, count(*) FROM {tables} GROUP BY 1"
    request = banks.create_request(sql, subjects={"accounts": "id"})
    guard = GroupGuard((("bank_02", "payments"),))
    banks.stage(plan := create_plan(replace(request, group_guard=guard)))
    values = {"_min_group_size": 1, MIN_RESULT_GROUP_SIZE_PARAMETER: result_size}
    (row,) = fetch_table(banks.escrow, plan.queries[0].group_check_sql, values)[1].to_pylist()
    assert (row["size"] >= 1) == is_passed
