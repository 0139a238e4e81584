"""Saving, reuse, traces and stages neither repeat an open choice of rows nor lose table order."""

import pytest
from msgspec.structs import replace

from consentry.ir.plan import ReuseCandidate, ReuseRequest
from consentry.planner.api import create_reuse_plan
from tests.support.planner.execution import Alliance
from tests.support.planner.reduced_execution import ReducedRun
from tests.unit.planner.test_stages import assert_stages_match_pooled

PAYMENTS = "FROM alliance.payments"
OPEN_QUERIES = [
    f"SELECT src, row_number() OVER () AS v FROM (SELECT DISTINCT src {PAYMENTS})",
    f"SELECT src, row_number() OVER (ORDER BY amount) AS v {PAYMENTS}",
    f"SELECT src, sum(id) OVER (ORDER BY amount ROWS 1 PRECEDING) AS v {PAYMENTS}",
    f"SELECT src, id AS v {PAYMENTS} ORDER BY amount LIMIT 20",
    f"SELECT DISTINCT ON (src) src, id AS v {PAYMENTS} ORDER BY amount",
    f"SELECT src, arg_max(id, amount) AS v {PAYMENTS} GROUP BY 1",
    f"SELECT src, sum(amount::DOUBLE) AS v {PAYMENTS} GROUP BY 1",
]
DETERMINED_QUERIES = [
    f"SELECT src, rank() OVER (ORDER BY amount) AS v {PAYMENTS}",
    f"SELECT src, row_number() OVER (ORDER BY src) AS v FROM (SELECT DISTINCT src {PAYMENTS})",
    f"SELECT src, id AS v {PAYMENTS} ORDER BY amount, id, src LIMIT 20",
    f"SELECT src, avg(amount) AS v {PAYMENTS} GROUP BY 1",
]
CTES = "WITH nodes AS ({}), edges AS (SELECT v FROM nodes WHERE src > 1)"
BOTH_CTES = "SELECT sum(src) FROM edges JOIN nodes USING (v)"
TRACE = (
    "WITH RECURSIVE reached(account, hop) AS ((SELECT account, 0 FROM alliance.accounts {}) "
    "UNION ALL SELECT dst, hop + 1 FROM reached JOIN alliance.payments ON src = account "
    "WHERE hop < 2) SELECT hop, count(*) FROM reached GROUP BY 1"
)


@pytest.mark.parametrize("nodes_sql", OPEN_QUERIES + DETERMINED_QUERIES)
def test_step_is_saved_only_if_what_it_shares_with_its_query_is_determined(alliance, nodes_sql):
    sql = f"{CTES.format(nodes_sql)} {BOTH_CTES}"
    plan = alliance.plan(sql, save=["edges"])
    assert len(plan.steps) == (nodes_sql in DETERMINED_QUERIES)
    assert len(alliance.plan(sql, save=["nodes", "edges"]).steps) == 2


@pytest.mark.parametrize("nodes_sql", OPEN_QUERIES + DETERMINED_QUERIES)
def test_reused_step_meets_no_second_evaluation_of_open_rows(alliance, nodes_sql):
    ctes = f"WITH nodes AS ({nodes_sql}), edges AS (SELECT v FROM nodes WHERE v > 1 GROUP BY 1)"
    (step,) = alliance.plan(f"{ctes} FROM edges", save=["edges"]).steps
    assert alliance.plan_reuse(f"{ctes} FROM edges", {}, [(step, {})], save=["edges"])
    plan = alliance.plan_reuse(f"{ctes} {BOTH_CTES}", {}, [(step, {})])
    assert (plan is not None) == (nodes_sql in DETERMINED_QUERIES)


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT id, name {PAYMENTS} POSITIONAL JOIN alliance.accounts",
        f"SELECT id - lag(id) OVER () {PAYMENTS}",
        f"SELECT id {PAYMENTS} LIMIT 2 OFFSET 70",
        f"SELECT list(id) {PAYMENTS}",
    ],
)
def test_step_does_not_replace_a_table_that_is_read_by_position(alliance, sql):
    (step,) = alliance.plan(f"WITH s AS ({PAYMENTS}) FROM s", save=["s"]).steps
    assert alliance.plan_reuse(sql, {}, [(step, {})]) is None


def test_numbered_step_is_reused_only_with_the_same_order_of_owners(alliance):
    sql = f"WITH s AS (SELECT id, row_number() OVER () {PAYMENTS}) FROM s"
    candidate = ReuseCandidate(alliance.plan(sql, save=["s"]).steps[0], ())
    request = alliance.create_request(sql)
    assert create_reuse_plan(ReuseRequest(request, (), (candidate,)))
    reordered = replace(candidate, has_same_owner_order=False)
    assert create_reuse_plan(ReuseRequest(request, (), (reordered,))) is None


@pytest.mark.parametrize(
    ("item", "output"),
    [
        ("(src, dst)", "v::VARCHAR"),
        ("[(src, dst)]", "v[1][1]"),
        ("union_value(card := src)", "union_tag(v)::VARCHAR"),
    ],
)
def test_step_with_a_type_that_arrow_changes_is_not_saved(alliance, item, output):
    sql = f"WITH s AS (SELECT {item} AS v {PAYMENTS}) SELECT {output} FROM s"
    plan = alliance.plan(sql, save=["s"])
    assert plan.steps == ()
    alliance.assert_matches_pooled(plan, sql)


@pytest.mark.parametrize(
    ("clause", "is_traced"),
    [
        ("ORDER BY country LIMIT 3", False),
        ("QUALIFY row_number() OVER (PARTITION BY _owner ORDER BY country) <= 2", False),
        ("ORDER BY score, account LIMIT 3", True),
        ("QUALIFY row_number() OVER (PARTITION BY _owner ORDER BY country, account) <= 2", True),
    ],
)
def test_trace_needs_start_rows_without_ties(alliance, clause, is_traced):
    sql = TRACE.format(clause)
    plan = alliance.plan(sql, share=["payments.dst", "accounts.account"])
    assert bool(plan.key_flows) == is_traced
    if is_traced:
        alliance.assert_matches_pooled(ReducedRun(alliance, plan).plan, sql)


@pytest.mark.parametrize(
    ("condition", "is_traced"), [("kind IS NULL", False), ("hop < $hops", True)]
)
def test_trace_needs_a_recursion_that_ends_on_partial_rows(alliance, condition, is_traced):
    sql = (
        "WITH RECURSIVE r(account, kind, hop) AS (SELECT 1, NULL::VARCHAR, 0 UNION ALL "
        "SELECT dst, p.kind, hop + 1 FROM r LEFT JOIN alliance.payments p ON src = account "
        f"WHERE r.{condition}) FROM r"
    )
    assert bool(alliance.plan(sql, {"hops": 2}, share=["payments.dst"]).key_flows) == is_traced


@pytest.mark.parametrize(
    "rows_sql",
    [
        "SELECT id, account AS v FROM bank_01.payments POSITIONAL JOIN bank_01.accounts",
        "SELECT id, lag(id) OVER () AS v FROM bank_01.payments",
        "SELECT id, sum(id) OVER (ROWS 1 PRECEDING) AS v FROM bank_01.payments",
        "SELECT id, src AS v FROM bank_01.payments LIMIT 5 OFFSET 40",
    ],
)
def test_stages_keep_the_order_of_a_table_that_is_read_by_position(alliance, rows_sql):
    medians = f"(SELECT median(id) FROM bank_01.payments), (SELECT median(amount) {PAYMENTS})"
    sql = f"SELECT id, v, {medians} FROM ({rows_sql})"
    stages = assert_stages_match_pooled(alliance, sql).stages
    # An escrow that divides a fragment for one stage reads it bucket by bucket in all.
    names = {fragment.name for fragment in alliance.plan(sql).fragments if fragment.owner}
    inputs = (item for stage in stages for item in stage.inputs if item.source_name in names)
    assert all(item.distribution == "broadcast" for item in inputs)


@pytest.mark.parametrize("type_name", ["FLOAT", "DOUBLE"])
def test_staged_quantile_between_values_that_are_not_finite(type_name):
    values = f"unnest(['-inf', '-3e38', '1', '3e38', 'inf', 'nan']::{type_name}[])"
    setup_sql = (
        "CREATE TABLE bank_01.scores AS SELECT a || ' ' || b AS pair, unnest([a, b]) AS score "
        f"FROM {values} x(a), {values} y(b)"
    )
    sql = (
        "SELECT pair, replace(quantile_cont(score, 0.25)::VARCHAR, '-nan', 'nan') "
        "FROM bank_01.scores GROUP BY 1"
    )
    assert assert_stages_match_pooled(Alliance(("bank_01",), setup_sql), sql)
