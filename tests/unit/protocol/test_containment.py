"""Flows are approved for one statement, and the plan is that of another over the same table."""

import json
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.planner.api import create_plan
from consentry.protocol.containment import find_excess
from consentry.wire.flows import Flows, create_flows

COLUMNS = (Column("a", "INTEGER"), Column("b", "INTEGER"), Column("c", "VARCHAR"))
TABLES = (TableSchema("bank_01", "t", COLUMNS), TableSchema("bank_02", "t", COLUMNS))
STORED_PLANS = json.loads(Path(__file__).with_name("plans_0.3.0.json").read_text())


def create_request(sql, shared_join_keys=()):
    return PlanRequest(
        (("sql", sql.replace("FROM t", "FROM bank_01.t")),), TABLES, (), (), shared_join_keys
    )


def compare_fragments(approved_sql, sql, shared_join_keys=()):
    request = create_request(sql, shared_join_keys)
    plan = create_plan(request)
    approved = create_flows(create_plan(create_request(approved_sql, shared_join_keys)))
    flows = replace(create_flows(plan), fragments=approved.fragments, key_flows=approved.key_flows)
    return find_excess(request, flows, plan)


@pytest.mark.parametrize(
    ("approved_sql", "sql"),
    [
        ("SELECT a, b FROM t", "SELECT a FROM t"),
        ("SELECT a, b FROM t", "SELECT a FROM t WHERE b > 1"),
        ("SELECT a FROM t WHERE b > 1 AND c = 'x'", "SELECT a FROM t WHERE c = 'x' AND b > 1"),
        (
            "SELECT a FROM t WHERE b = 1 OR b = 2",
            "SELECT a FROM t WHERE a > 0 AND (b = 1 OR b = 2)",
        ),
        ("SELECT a FROM t WHERE c = 'x AND y'", "SELECT a FROM t WHERE c = 'x AND y' AND a > 0"),
        ("SELECT a, b FROM t WHERE c = 'x'", "SELECT b, sum(a) FROM t WHERE c = 'x' GROUP BY b"),
        ("SELECT b, sum(a), count(*) FROM t GROUP BY b", "SELECT sum(a) FROM t WHERE b > 1"),
    ],
)
def test_plan_that_is_computable_from_the_flows_is_contained(approved_sql, sql):
    assert compare_fragments(approved_sql, sql) is None


@pytest.mark.parametrize(
    ("approved_sql", "sql"),
    [
        ("SELECT a FROM t", "SELECT a, b FROM t"),
        ("SELECT a FROM t", "SELECT a FROM bank_02.t"),
        pytest.param("SELECT a FROM t", "SELECT a FROM t WHERE b > 1", id="filter_discloses_b"),
        ("SELECT a FROM t WHERE a > 1", "SELECT a FROM t"),
        ("SELECT a FROM t WHERE a > 1", "SELECT a FROM t WHERE a > 10"),
        ("SELECT a FROM t WHERE a > 1 AND a < 9", "SELECT a FROM t WHERE a > 1"),
        ("SELECT a FROM t WHERE a > 1", "SELECT a FROM t WHERE a > 1 OR a < 0"),
        ("SELECT a FROM t WHERE a > 1 UNION ALL SELECT b FROM t WHERE a < 1", "SELECT a, b FROM t"),
        ("SELECT sum(a) FROM t", "SELECT a FROM t"),
        ("SELECT sum(a) FROM t", "SELECT max(a) FROM t"),
        ("SELECT sum(a) FROM t", "SELECT sum(a) FROM t WHERE a > 1"),
        ("SELECT sum(a), sum(b) FROM t", "SELECT b, sum(a) FROM t GROUP BY b"),
    ],
)
def test_plan_that_needs_other_data_is_an_excess(approved_sql, sql):
    assert "which no flow covers" in compare_fragments(approved_sql, sql)


@pytest.mark.parametrize("row_filter", ["a > 1 -- AND b = 2", "a > 1 AND ", "a > 1 AND a > 1"])
def test_filter_with_any_other_text_covers_nothing(row_filter):
    request = create_request("SELECT a, b FROM t WHERE a > 1 AND b < 5")
    plan = create_plan(request)
    flows = create_flows(plan)
    flows = replace(flows, fragments=(replace(flows.fragments[0], row_filter=row_filter),))
    assert "which no flow covers" in find_excess(request, flows, plan)


def test_keys_of_fewer_rows_than_approved_are_an_excess():
    sql = "SELECT l.b FROM t l JOIN bank_02.t r ON l.a = r.a WHERE l.c = 'x'"
    keys = ("bank_01.t.a",)
    assert compare_fragments(sql, sql, keys) is None
    assert "shares keys of bank_01.t.a" in compare_fragments(sql, f"{sql} AND l.b > 1", keys)


@pytest.mark.parametrize(
    ("change_flows", "expected_message"),
    [
        (lambda flows: {"column_usage": ()}, "uses bank_01.t.a as output"),
        (lambda flows: {"queries": (replace(flows.queries[0], columns=()),)}, "other columns"),
        (
            lambda flows: {"fragments": (*flows.fragments, replace(flows.fragments[0], table="u"))},
            "name bank_01.u, which the SQL does not read",
        ),
    ],
)
def test_flows_that_misstate_the_sql_are_refused(change_flows, expected_message):
    request = create_request("SELECT a FROM t")
    plan = create_plan(request)
    flows = create_flows(plan)
    assert expected_message in find_excess(request, replace(flows, **change_flows(flows)), plan)


@pytest.mark.parametrize("stored", STORED_PLANS, ids=lambda stored: stored["name"])
def test_plan_is_compared_with_the_flows_that_release_0_3_0_stored(stored):
    """A change of the readable text of filters or aggregates must keep these contained."""
    request = msgspec.convert(stored["computation"], PlanRequest)
    excess = find_excess(request, msgspec.convert(stored["plan"], Flows), create_plan(request))
    assert stored["excess"] in excess if stored["excess"] else excess is None
