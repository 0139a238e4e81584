"""Queries for which a rewrite, or the printing of SQL, needs more than its usual conditions."""

import duckdb
import pytest

from consentry.model.encoding import encode
from tests.support.planner.execution import Alliance
from tests.support.planner.stage_execution import plan_stages
from tests.unit.planner.test_stages import run_stages

PAYMENTS = "FROM alliance.payments"
TOP = f"(SELECT id, src {PAYMENTS} ORDER BY id DESC LIMIT 9)"
TWO_OWNERS = "FROM bank_01.accounts JOIN bank_02.accounts USING (account)"
IS_LISTED = "src IN (SELECT account FROM alliance.accounts WHERE country = $country)"
VALUES = {"country": "US", "page_size": None}


@pytest.mark.parametrize(
    "sql",
    [
        f"{TOP} OFFSET 3",
        f"{TOP} ORDER BY src, id",
        f"({TOP} ORDER BY -id LIMIT 5 OFFSET 1) LIMIT 9 OFFSET 2",
        f"(SELECT DISTINCT src {PAYMENTS} ORDER BY 1 OFFSET 2) LIMIT 3",
        f"(SELECT id {PAYMENTS} UNION SELECT 1000 ORDER BY 1 DESC LIMIT 4) ORDER BY 1 LIMIT 2",
        f"WITH t AS ({TOP} OFFSET 3) (FROM t WHERE id IN (SELECT id FROM ({TOP} OFFSET 4)) "
        "ORDER BY 1 LIMIT 4) OFFSET 1",
    ],
)
def test_clauses_after_a_parenthesized_query_stay_outside_it(alliance, sql):
    assert alliance.assert_matches_pooled(alliance.plan(sql).apply_reductions(), sql) > 0


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT * EXCLUDE (bank_01.accounts.score) {TWO_OWNERS}",
        f"SELECT * EXCLUDE (accounts.score) {TWO_OWNERS}",
        f"SELECT score FROM (SELECT * RENAME (bank_01.accounts.score AS other) {TWO_OWNERS})",
        f"SELECT other FROM (SELECT * RENAME (accounts.score AS other) {TWO_OWNERS})",
        "SELECT * EXCLUDE (Bank_01.accounts.score) FROM bank_01.accounts",
        "SELECT * RENAME (bank_01.accounts.score AS other) FROM bank_01.accounts",
    ],
)
def test_star_finds_a_qualified_column(alliance, sql):
    sql = f"FROM ({sql})"  # For unique names
    assert alliance.assert_matches_pooled(alliance.plan(sql), sql) > 0


@pytest.mark.parametrize("limit", ["ALL", "$page_size", "nullif(1, 1)"])
def test_offset_without_a_limit(alliance, limit):
    sql = f"SELECT id {PAYMENTS} ORDER BY id LIMIT {limit} OFFSET 170"
    plan = alliance.plan(sql, VALUES).apply_reductions()
    assert alliance.assert_matches_pooled(plan, sql, VALUES) == 10


@pytest.mark.parametrize(
    "clauses", ["GROUP BY {0}", "GROUP BY {0} HAVING {0} ORDER BY {0}", "GROUP BY ROLLUP ({0})"]
)
def test_group_by_key_with_a_subquery_matches_its_select_item(alliance, clauses):
    sql = f"SELECT {IS_LISTED} AS is_listed, count(*) {PAYMENTS} {clauses.format(IS_LISTED)}"
    assert alliance.assert_matches_pooled(alliance.plan(sql, VALUES), sql, VALUES) > 0


def test_filter_on_a_scalar_subquery_does_not_hide_its_second_row(alliance):
    sql = (
        "SELECT account FROM bank_01.accounts "
        f"WHERE (SELECT id {PAYMENTS} WHERE src = account) = 205"
    )
    plan = alliance.plan(sql)
    alliance.stage(plan)
    with pytest.raises(duckdb.InvalidInputException, match="More than one row"):
        alliance.escrow.execute(plan.queries[0].sql).fetchall()


@pytest.mark.parametrize(
    "condition",
    ["a.flags + b.flags <> []", "a.code::UNION(n INT)::VARCHAR = b.code::UNION(n INT)::VARCHAR"],
)
def test_null_operand_is_kept_unless_its_operation_is_strict(condition):
    rows = "FROM (VALUES (1, ['x'], 7), (1, NULL, NULL)) v(id, flags, code)"
    alliance = Alliance(("bank_01",), f"CREATE TABLE bank_01.t AS {rows}")
    sql = f"SELECT count(*) FROM bank_01.t a JOIN bank_01.t b USING (id) WHERE {condition}"
    alliance.assert_matches_pooled(alliance.plan(sql), sql)


@pytest.mark.parametrize(
    "call",
    [
        "arg_min_nulls_last(id, v)",
        "arg_max_nulls_last(id, -v) FILTER (id > 0)",
        "arg_min_nulls_last(DISTINCT id, v ORDER BY id, v)",
        "id.arg_min_nulls_last(v)",
        "arg_min_nulls_last(val := v, arg := id)",
        "arg_min_nulls_last(id, v, 1)",
    ],
)
def test_staged_call_prefers_a_key_that_is_not_null(alliance, call):
    sql = f"SELECT {call} FROM (SELECT id, if(id = 230, 5, NULL) AS v {PAYMENTS}) GROUP BY id < 999"
    (query,) = run_stages(alliance, alliance.create_request(sql)).final.queries
    result = alliance.escrow.sql(query.sql)
    assert result.columns == alliance.pooled.sql(sql).columns
    assert result.fetchall() == [([230] if call.endswith("1)") else 230,)]


def test_filter_with_a_long_list_is_planned(alliance):
    sql = f"SELECT count(*) {PAYMENTS} WHERE id IN ({', '.join(map(str, range(10_500)))})"
    alliance.assert_matches_pooled(alliance.plan(sql), sql)


def test_stage_plan_with_a_huge_estimate_can_be_encoded(alliance):
    sql = (
        f"SELECT a.memo, b.memo, c.memo {PAYMENTS} a JOIN alliance.payments b ON a.id < b.src "
        "JOIN alliance.payments c ON a.id < c.dst"
    )
    stage_plan = plan_stages(alliance.create_request(sql), alliance.plan(sql), lambda _: 1 << 34)
    assert stage_plan.stages
    assert encode(stage_plan)


def test_no_task_reads_all_buckets_of_a_divided_fragment(alliance):
    """That would take a file for every owner and bucket."""
    sql = (
        f"SELECT count(*), (SELECT max(n) FROM (SELECT rank() OVER (ORDER BY src) n {PAYMENTS})) "
        f"{PAYMENTS} JOIN alliance.accounts ON src = account"
    )
    stage_plan = run_stages(alliance, alliance.create_request(sql))
    alliance.assert_staged_matches_pooled(stage_plan.final, sql)
    inputs = [item for stage in stage_plan.stages for item in stage.inputs]
    names = {item.source_name for item in inputs if item.distribution == "broadcast"}
    assert stage_plan.final.fragments == ()
    assert names.isdisjoint(layout.fragment_name for layout in stage_plan.layouts)


def test_limit_can_end_a_recursion(alliance):
    sql = (
        "WITH RECURSIVE r(id, hop) AS (SELECT 1::BIGINT, 0 UNION ALL "
        f"SELECT id, if(hop < 99999, hop + 1, error('endless')) {PAYMENTS} JOIN r USING (id)) "
        "SELECT hop FROM r WHERE hop > 2 LIMIT 1"
    )
    assert alliance.assert_matches_pooled(alliance.plan(sql), sql) == 1
    assert alliance.plan(sql, share=["payments.id"]).key_flows == ()
