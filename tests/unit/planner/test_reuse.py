import pytest

JOINED = "FROM alliance.payments p JOIN alliance.accounts a ON a.account = p.dst"
STEP = f"SELECT p._owner AS payer, a.account, p.amount, p.kind {JOINED} WHERE p.amount >= $minimum"
TOTALS = (
    "SELECT src, sum(amount) AS total FROM alliance.payments WHERE amount >= $minimum GROUP BY src"
)
VALUES = {"minimum": 200}


def save_step(alliance, sql, values=VALUES):
    plan = alliance.plan(f"WITH s AS ({sql}) SELECT count(*) FROM s", values, save=["s"])
    alliance.stage(plan, values)
    return (plan.steps[0], values), alliance.read_relation(plan.steps[0].name)


def run_reuse_plan(alliance, step_sql, sql, values, **options):
    candidate, saved_step = save_step(alliance, step_sql)
    plan = alliance.plan_reuse(sql, values, [candidate], **options)
    assert plan is not None
    assert set(plan.fragments) <= set(alliance.plan(sql, values, **options).fragments)
    assert alliance.assert_matches_pooled(plan, sql, values, [saved_step]) > 0
    return plan


@pytest.mark.parametrize(
    ("sql", "values"),
    [
        (f"WITH other AS ({STEP}) SELECT account, sum(amount) FROM other GROUP BY 1", VALUES),
        (f"SELECT * FROM ({STEP})", {"minimum": 500}),
        (f"SELECT payer FROM ({STEP}) WHERE kind = 'card' AND account > 2", VALUES),
        (
            "select Y.DST, y.amount * 2 from alliance.accounts x, alliance.payments y "
            "where $floor <= y.amount and y.dst = x.account",
            {"floor": 200},
        ),
        (f"SELECT kind {JOINED} WHERE amount > 200", {}),
        (f"SELECT count(*) {JOINED} WHERE amount BETWEEN 300 AND 900", {}),
        (f"WITH s AS ({STEP}) SELECT x.amount, y.kind FROM s x JOIN s y USING (account)", VALUES),
        (f"WITH s AS ({STEP}) SELECT account, rank() OVER (ORDER BY amount) FROM s", VALUES),
        (
            f"WITH RECURSIVE s AS ({STEP}), r(n) AS (SELECT 0 UNION "
            "SELECT account FROM r JOIN s ON account = n + 1) FROM r",
            VALUES,
        ),
    ],
)
def test_saved_join_replaces_every_fragment(alliance, sql, values):
    assert run_reuse_plan(alliance, STEP, sql, values).fragments == ()


@pytest.mark.parametrize(
    ("sql", "values"),
    [
        (STEP, {"minimum": 199}),
        (f"SELECT kind {JOINED}", {}),
        (f"SELECT kind {JOINED} WHERE amount >= 200 OR kind = 'card'", {}),
        (f"SELECT kind {JOINED} WHERE amount <= 200", {}),
        (STEP.replace("p.kind", "p.memo"), VALUES),
        (f"{STEP} AND a.country = 'US'", VALUES),
        (STEP.replace("p.dst", "p.src"), VALUES),
        (STEP.replace("= p.dst", ">= p.dst"), VALUES),
        (STEP.replace("= p.dst", "IS NOT DISTINCT FROM p.dst"), VALUES),
        (STEP.replace("JOIN", "LEFT JOIN"), VALUES),
        (STEP.replace("alliance.accounts", "bank_01.accounts"), VALUES),
        ("SELECT amount FROM alliance.payments WHERE amount >= $minimum", VALUES),
    ],
)
def test_saved_join_is_not_reused_if_anything_differs(alliance, sql, values):
    assert alliance.plan_reuse(sql, values, [save_step(alliance, STEP)[0]]) is None


def test_constant_filter_applies_to_the_reused_step(alliance):
    candidate, saved_step = save_step(alliance, STEP)
    sql = f"SELECT kind FROM (SELECT *, 1 AS version FROM ({STEP})) WHERE version = 2"
    plan = alliance.plan_reuse(sql, VALUES, [candidate])
    assert alliance.assert_matches_pooled(plan, sql, VALUES, [saved_step]) == 0


def test_filter_on_a_column_that_the_step_lacks_must_be_equal(alliance):
    step = f"SELECT kind {JOINED} WHERE amount >= $minimum"
    assert run_reuse_plan(alliance, step, step, VALUES).fragments == ()
    assert alliance.plan_reuse(step, {"minimum": 500}, [save_step(alliance, step)[0]]) is None


def test_worker_receives_only_the_rows_and_columns_of_its_own_flows(alliance):
    sql = f"SELECT kind {JOINED} WHERE amount >= $minimum AND account = 3"
    plan = run_reuse_plan(alliance, STEP, sql, {"minimum": 500})
    relation = alliance.read_relation(plan.reused_steps[0].name)
    assert relation.shape == (alliance.pooled.sql(sql, params={"minimum": 500}).shape[0], 1)


def test_further_join_reads_only_its_own_fragment(alliance):
    sql = f"SELECT s.amount, b.name FROM ({STEP}) s JOIN bank_02.accounts b USING (account)"
    sql += " WHERE b.country = 'US'"
    plan = run_reuse_plan(alliance, STEP, sql, VALUES)
    assert [(f.owner, f.table) for f in plan.fragments] == [("bank_02", "accounts")]


def test_saved_aggregate_is_reused_only_with_equal_parameters(alliance):
    sql = f"SELECT src FROM ({TOTALS}) t WHERE total > 5000"
    assert run_reuse_plan(alliance, TOTALS, sql, VALUES).fragments == ()
    assert alliance.plan_reuse(sql, {"minimum": 500}, [save_step(alliance, TOTALS)[0]]) is None


def test_saved_rows_are_not_reused_where_owners_release_only_aggregates(alliance):
    candidate, _ = save_step(alliance, "FROM alliance.payments WHERE amount >= $minimum")
    assert alliance.plan_reuse(TOTALS, VALUES, [candidate]) is None


def test_step_derived_from_a_reused_step_is_reusable(alliance):
    derived = f"SELECT account, max(amount) AS peak FROM ({STEP}) GROUP BY account"
    sql = f"WITH d AS ({derived}) SELECT * FROM d"
    plan = run_reuse_plan(alliance, STEP, sql, VALUES, save=["d"])
    saved_step = alliance.read_relation(plan.steps[0].name)
    assert plan.steps[0].descriptor == alliance.plan(sql, VALUES, save=["d"]).steps[0].descriptor
    later_plan = alliance.plan_reuse(derived, VALUES, [(plan.steps[0], VALUES)])
    assert later_plan.fragments == ()
    assert alliance.assert_matches_pooled(later_plan, derived, VALUES, [saved_step]) > 0


def test_reused_step_names_the_matching_candidate(alliance):
    candidates = [save_step(alliance, STEP, {"minimum": n})[0] for n in (900, 100)]
    plan = alliance.plan_reuse(STEP, VALUES, candidates)
    assert [step.candidate_index for step in plan.reused_steps] == [1]


@pytest.mark.parametrize(("minimum", "expected_count"), [(200, 0), (300, 1)])
def test_step_is_saved_again_only_if_it_differs_from_its_source(alliance, minimum, expected_count):
    sql = f"WITH s AS ({STEP}) SELECT kind, sum(amount) FROM s GROUP BY kind"
    plan = run_reuse_plan(alliance, STEP, sql, {"minimum": minimum}, save=["s"])
    assert len(plan.steps) == expected_count
