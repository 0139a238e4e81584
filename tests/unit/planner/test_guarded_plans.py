"""A `GroupGuard` changes no result, and each safe form has a check that runs."""

import re

import pytest
from msgspec.structs import replace

from consentry.contracts.parameters import create_parameters
from consentry.ir.plan import FormRequest, GroupGuard
from consentry.planner.api import create_plan, find_aggregation_violation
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
    violation = find_aggregation_violation(
        FormRequest(request, create_parameters(values), tables, guard.uncounted_members)
    )
    if violation is None or plan.queries[0].group_check_sql:
        assert list(alliance.run_group_check(plan, 2, values)) == ["size", "repetition_count"]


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
