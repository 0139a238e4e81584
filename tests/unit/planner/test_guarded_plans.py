"""A `GroupGuard` changes no result, and its checks run for any SQL that an officer can approve."""

import re

import pytest
from msgspec.structs import replace

from consentry.contracts.parameters import create_parameters
from consentry.ir.plan import MIN_GROUP_SIZE_PARAMETER, FormRequest, GroupGuard
from consentry.planner.api import create_plan, find_aggregation_violation
from tests.support.planner.execution import fetch_table
from tests.unit.planner.test_equivalence import QUERIES, VALUES


def assert_guarded_plan_runs(alliance, sql, seed):
    values = {name: VALUES[name] for name in re.findall(r"\$(\w+)", sql)}
    subjects = {"accounts": "account"} if seed % 2 else None
    request = alliance.create_request(sql, values, subjects=subjects)
    tables = tuple((table.owner, table.table) for table in request.tables)
    guard = GroupGuard(tables, alliance.owners[: seed % 3])
    request = replace(request, group_guard=guard)
    plan = create_plan(request)
    alliance.assert_matches_pooled(plan, sql, values)
    find_aggregation_violation(
        FormRequest(request, create_parameters(values), tables, guard.uncounted_members)
    )
    assert plan.queries[0].group_checks
    for check_sql in plan.queries[0].group_checks:
        table = fetch_table(alliance.escrow, check_sql, values | {MIN_GROUP_SIZE_PARAMETER: 2})[1]
        assert table.shape == (1, 3)


@pytest.mark.parametrize("index", range(len(QUERIES)))
def test_guarded_plan_of_a_listed_query_runs(alliance, index):
    assert_guarded_plan_runs(alliance, QUERIES[index], index)


def test_guarded_plan_with_an_aggregate_in_a_recursive_term_runs(alliance):
    sql = """
        WITH RECURSIVE walk(node) AS (
            SELECT DISTINCT account % 2 FROM alliance.accounts UNION
            SELECT DISTINCT account % 3 FROM walk JOIN alliance.accounts ON node < account)
        SELECT node FROM walk UNION ALL SELECT count(*) FROM alliance.accounts"""
    assert_guarded_plan_runs(alliance, sql, 0)


def test_measured_sql_has_each_scalar_subquery_once(alliance):
    sql = """
        SELECT sum((SELECT count(*) FROM alliance.accounts b WHERE b.account < a.account))
        FROM alliance.accounts a"""
    (query,) = create_plan(alliance.create_request(sql, {})).queries
    assert query.measured_sql.count(" r WHERE ") == 1
