import pytest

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
    "SELECT region, count(*) FROM alliance.visits GROUP BY ROLLUP (region)": (3, 2),
    f"{TOTALS} HAVING total < 180": (5, 2),
    f"{TOTALS} HAVING total > 1000": (None, None),
    f"{TOTALS} ORDER BY total LIMIT 1": (5, 2),
    f"{TOTALS} ORDER BY total DESC LIMIT 1": (3, 3),
    # Repeating rows does not enlarge a group.
    "SELECT code, sum(cost) FROM alliance.visits JOIN alliance.regions USING (region) "
    "GROUP BY code": (3, 2),
    "SELECT cost, count(*) FROM alliance.visits, (VALUES (1), (2), (3)) GROUP BY cost": (1, 1),
    "SELECT a.cost, sum(b.cost) FROM alliance.visits a, alliance.visits b GROUP BY 1": (1, 1),
    "SELECT cost, count(*) FROM (SELECT cost, unnest([1, 2]) FROM alliance.visits) GROUP BY 1": (
        1,
        1,
    ),
    "SELECT cost, count(*) FROM (SELECT cost FROM alliance.visits UNION ALL "
    "SELECT cost FROM bank_02.visits WHERE cost > 50) GROUP BY cost": (1, 1),
    "SELECT region, count(*) FROM (FROM bank_01.visits UNION ALL FROM bank_02.visits) GROUP BY 1": (
        3,
        2,
    ),
    f"{TOTALS} UNION ALL SELECT 'one', sum(cost) FROM alliance.visits WHERE cost = 10": (1, 1),
    # Nested aggregation and windows
    f"SELECT avg(total) FROM ({PER_PERSON})": (5, 5),
    f"SELECT max(total) FROM ({PER_PERSON})": (1, 1),
    f"SELECT total, count(*) FROM ({TOTALS}) GROUP BY total": (3, 2),
    f"SELECT lag(total) OVER (ORDER BY total DESC) AS x FROM ({TOTALS}) QUALIFY x > 0": (3, 2),
    f"SELECT * FROM ({TOTALS}) WHERE region IN (SELECT region FROM alliance.regions)": (3, 2),
    "SELECT (SELECT sum(cost) FROM alliance.visits v WHERE v.region = r.region) "
    "FROM bank_01.regions r": (3, 2),
}


@pytest.fixture(scope="module")
def clinics():
    return Alliance(("bank_01", "bank_02"), SETUP_SQL)


@pytest.mark.parametrize("sql", EXPECTED_SIZES)
@pytest.mark.parametrize("has_subject", [False, True])
def test_group_size_is_the_smallest_group_behind_an_output_row(clinics, sql, has_subject):
    subjects = {"visits": "person"} if has_subject else None
    plan = clinics.plan(sql, subjects=subjects)
    assert clinics.measure_group_size(plan) == EXPECTED_SIZES[sql][has_subject]


@pytest.mark.parametrize("sql", [f"{TOTALS} LIMIT 1", f"{TOTALS} ORDER BY total > 0 LIMIT 1"])
def test_group_size_covers_whichever_group_passes_a_limit(clinics, sql):
    separate = clinics.plan(sql.replace(" FROM ", ", count(DISTINCT (person, cost)) FROM ", 1))
    assert separate.queries[0].group_size_sql
    assert clinics.measure_group_size(separate) == 3
    plan = clinics.plan(sql)
    clinics.stage(plan)
    (row,) = clinics.escrow.sql(plan.queries[0].measured_sql).fetchall()
    assert row in [("north", 170, 5), ("south", 190, 3)]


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
    ],
)
def test_group_size_is_absent_unless_output_rows_are_provably_aggregates(clinics, sql):
    (query,) = clinics.plan(sql).queries
    assert (query.measured_sql, query.group_size_sql) == (None, None)


@pytest.mark.parametrize(
    "output",
    ["count(DISTINCT (person, cost))", "list_transform([sum(cost)], lambda total: total + 1)"],
)
def test_group_size_is_measured_if_an_output_has_no_sql_form(clinics, output):
    sql = f"SELECT region, {output} FROM alliance.visits GROUP BY region"
    plan = clinics.plan(sql, subjects={"visits": "person"})
    assert clinics.measure_group_size(plan) == 2
    clinics.assert_matches_pooled(plan, sql)
    assert clinics.measure_group_size(clinics.plan(f"{sql} LIMIT 1")) == 3


def test_group_size_is_measured_behind_a_comparison_of_intervals(clinics):
    sql = "SELECT region, count(*) FROM alliance.visits WHERE to_days(cost) > '1 month' GROUP BY 1"
    assert clinics.measure_group_size(clinics.plan(sql)) == 2


def test_subject_is_released_only_to_measure_groups(clinics):
    subjects = {"visits": "Person"}
    plan = clinics.plan(TOTALS, subjects=subjects)
    assert plan.fragments[0].source_columns == ("person", "region", "cost")
    assert "person" not in [usage.column for usage in plan.column_usage]
    plan = clinics.plan("SELECT cost FROM alliance.visits", subjects=subjects)
    assert plan.fragments[0].source_columns == ("cost",)


@pytest.mark.parametrize(("subjects", "expected_size"), [(None, 3), ({"visits": "person"}, 2)])
def test_reuse_plan_measures_groups_from_the_saved_step(clinics, subjects, expected_size):
    step = "SELECT code, cost FROM alliance.visits JOIN alliance.regions USING (region)"
    origin = clinics.plan(f"WITH s AS ({step}) FROM s", save=["s"], subjects=subjects)
    clinics.stage(origin)
    saved_step = clinics.read_relation(origin.steps[0].name)
    sql = f"SELECT code, sum(cost) FROM ({step}) GROUP BY code"
    plan = clinics.plan_reuse(sql, {}, [(origin.steps[0], {})], subjects=subjects)
    assert plan.fragments == ()
    assert clinics.measure_group_size(plan, {}, [saved_step]) == expected_size
