"""The check of a `min_group_size` whose guard lists every table of the query."""

import pytest
from msgspec.structs import replace

from consentry.ir.plan import GroupGuard
from consentry.planner.api import create_plan
from tests.support.planner.execution import Alliance

# Region north has 5 visits by 2 people, and south has 3 visits by 3 people.
SETUP_SQL = """
CREATE TABLE bank_01.visits AS FROM (VALUES
    (1, 'north', 10), (1, 'north', 20), (2, 'north', 30), (3, 'south', 40)) t(person, region, cost);
CREATE TABLE bank_02.visits AS FROM (VALUES
    (1, 'north', 50), (2, 'north', 60), (4, 'south', 70), (5, 'south', 80)) t(person, region, cost);
CREATE TABLE bank_01.regions AS FROM (VALUES ('north', 'N'), ('south', 'S')) t(region, code);
CREATE TABLE bank_02.regions AS FROM bank_01.regions;
"""
TOTALS = "SELECT region, sum(cost) AS total FROM alliance.visits GROUP BY region"
PER_PERSON = "SELECT person, sum(cost) AS total FROM alliance.visits GROUP BY person"

# SQL -> (size in rows, size in distinct people)
EXPECTED_SIZES = {
    TOTALS: (3, 2),
    "SELECT region, avg(cost) FROM alliance.visits GROUP BY region": (3, 2),
    "SELECT count(*) FROM alliance.visits": (8, 5),
    "SELECT count(*) FROM alliance.visits WHERE cost > 1000": (0, 0),
    "SELECT DISTINCT region FROM alliance.visits": (3, 2),
    # The groups that HAVING or LIMIT would drop count too.
    f"{TOTALS} HAVING total < 180": (3, 2),
    f"{TOTALS} HAVING total > 1000": (3, 2),
    f"{TOTALS} ORDER BY total LIMIT 1": (3, 2),
    f"{TOTALS} ORDER BY total DESC LIMIT 1": (3, 2),
    # A join does not enlarge a group: each table needs enough rows.
    "SELECT code, count(*) FROM alliance.visits JOIN bank_01.regions USING (region) "
    "GROUP BY code": (1, 1),
    # A window copies the value of a group that is not returned.
    f"SELECT lag(total) OVER (ORDER BY total DESC) AS x FROM ({TOTALS}) QUALIFY x > 0": (3, 2),
    f"{TOTALS} ORDER BY total LIMIT 1 OFFSET 1": (3, 2),
    f"SELECT * FROM ({TOTALS} ORDER BY total LIMIT 2) ORDER BY total DESC LIMIT 1": (3, 2),
}


@pytest.fixture(scope="module")
def clinics():
    return Alliance(("bank_01", "bank_02"), SETUP_SQL)


@pytest.mark.parametrize("sql", EXPECTED_SIZES)
@pytest.mark.parametrize("has_subject", [False, True])
def test_group_size_is_the_smallest_group_behind_an_output_row(clinics, sql, has_subject):
    subjects = {"visits": "person"} if has_subject else None
    plan = clinics.plan(sql, subjects=subjects, is_guarded=True)
    assert clinics.measure_group_size(plan) == EXPECTED_SIZES[sql][has_subject]


@pytest.mark.parametrize("sql", EXPECTED_SIZES)
@pytest.mark.parametrize("guard", [None, GroupGuard((), (), True), GroupGuard(((None, "other"),))])
def test_query_without_a_guarded_table_has_no_check(clinics, sql, guard):
    (query,) = create_plan(replace(clinics.create_request(sql), group_guard=guard)).queries
    assert query.group_check_sql is None


@pytest.mark.parametrize("sql", [f"{TOTALS} LIMIT 1", f"{TOTALS} ORDER BY total > 0 LIMIT 1"])
def test_group_size_covers_whichever_group_passes_a_limit(clinics, sql):
    assert clinics.measure_group_size(clinics.plan(sql, is_guarded=True)) == 3


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT cost FROM alliance.visits",
        "SELECT sum(cost) OVER () FROM alliance.visits",
        "SELECT list(cost) FROM alliance.visits",
        f"{TOTALS} UNION ALL SELECT region, cost FROM alliance.visits",
        "SELECT string_agg(region) FROM alliance.visits",
        f"SELECT total, cost FROM ({TOTALS}) JOIN alliance.visits USING (region)",
        "SELECT (SELECT count(*) + v.cost FROM alliance.visits w WHERE w.cost > v.cost) "
        "FROM alliance.visits v",
        "SELECT cost, count(*) FROM alliance.visits, range(9) GROUP BY cost",
        "SELECT region, count(*) FROM alliance.visits GROUP BY ROLLUP (region)",
        f"SELECT avg(total) FROM ({PER_PERSON})",
        "SELECT region, count(*) FROM alliance.visits WHERE to_days(cost) > '1 month' GROUP BY 1",
    ],
)
def test_only_a_safe_form_has_a_check(clinics, sql):
    (query,) = clinics.plan(sql, is_guarded=True).queries
    assert query.group_check_sql is None


def test_group_size_is_measured_if_an_output_has_no_sql_form(clinics):
    output = "list_transform([sum(cost)], lambda total: total + 1)"
    sql = f"SELECT region, {output} FROM alliance.visits GROUP BY region"
    plan = clinics.plan(sql, subjects={"visits": "person"}, is_guarded=True)
    assert clinics.measure_group_size(plan) == 2
    clinics.assert_matches_pooled(plan, sql)
    assert clinics.measure_group_size(clinics.plan(f"{sql} LIMIT 1", is_guarded=True)) == 3


def test_subject_is_released_only_to_measure_groups(clinics):
    subjects = {"visits": "Person"}
    plan = clinics.plan(TOTALS, subjects=subjects)
    assert plan.fragments[0].source_columns == ("person", "region", "cost")
    assert "person" not in [usage.column for usage in plan.column_usage]
    plan = clinics.plan("SELECT cost FROM alliance.visits", subjects=subjects)
    assert plan.fragments[0].source_columns == ("cost",)


@pytest.mark.parametrize("subjects", [None, {"visits": "person"}])
def test_guarded_plan_reuses_no_step(clinics, subjects):
    step = "SELECT code, cost FROM alliance.visits JOIN alliance.regions USING (region)"
    origin = clinics.plan(f"WITH s AS ({step}) FROM s", save=["s"], subjects=subjects)
    sql = f"SELECT code, sum(cost) FROM ({step}) GROUP BY code"
    steps = [(origin.steps[0], {})]
    plan = clinics.plan_reuse(sql, {}, steps, subjects=subjects)
    assert (plan.fragments, plan.queries[0].group_check_sql) == ((), None)
    assert clinics.plan(sql, subjects=subjects, is_guarded=True).queries[0].group_check_sql
    assert clinics.plan_reuse(sql, {}, steps, subjects=subjects, is_guarded=True) is None


@pytest.mark.parametrize(
    ("schema", "expected_failure"), [("alliance", "repeated"), ("bank_01", None)]
)
def test_join_must_not_repeat_a_summed_row(clinics, schema, expected_failure):
    sql = f"SELECT sum(cost) FROM alliance.visits JOIN {schema}.regions USING (region)"
    clinics.stage(plan := clinics.plan(sql, is_guarded=True))
    assert clinics.find_group_failure(plan, 2) == expected_failure
