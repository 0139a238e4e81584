"""Plans that must not release more, or hide more, than an equivalent plain query."""

import pytest

from tests.unit.planner.test_column_usage import format_usage


@pytest.mark.parametrize(
    ("condition", "expected_columns"),
    [
        ("COLUMNS('amount') > 300", ("id",)),
        ("COLUMNS('src|dst') BETWEEN 2 AND 9 AND amount > 5", ("id",)),
        ("greatest(*COLUMNS('src|dst')) > 5", ("id",)),
        ("COLUMNS(* EXCLUDE id) IS NOT NULL", ("id",)),
        ("COLUMNS(lambda name: name = 'src') > 5 OR dst = 1", ("id",)),
    ],
)
def test_column_that_only_a_star_filter_reads_is_not_released(
    alliance, condition, expected_columns
):
    sql = f"SELECT id FROM bank_01.payments WHERE {condition}"
    plan = alliance.plan(sql)
    assert plan.fragments[0].source_columns == expected_columns
    assert alliance.assert_matches_pooled(plan, sql)


@pytest.mark.parametrize("kind", ["INNER", "LEFT", "FULL"])
def test_star_filter_stays_in_the_statement_unless_owners_apply_all_its_terms(alliance, kind):
    sql = (
        f"SELECT id, name FROM bank_01.payments {kind} JOIN bank_01.accounts ON src = account "
        "WHERE COLUMNS('dst|score') > 0.5"
    )
    assert alliance.assert_matches_pooled(alliance.plan(sql), sql)


def test_saved_column_that_can_fail_counts_as_output(alliance):
    sql = "WITH s AS (SELECT id, memo::INT, upper(kind) FROM alliance.payments) SELECT id FROM s"
    assert format_usage(alliance.plan(sql)) == "id:output"
    assert format_usage(alliance.plan(sql, save=["s"])) == "id:output kind: memo:output"


def test_saved_column_with_valid_constants_has_no_use(alliance):
    columns = "amount > 100, coalesce(src, $x), paid_at > '2027-01-01'"
    sql = f"WITH s AS (SELECT id, {columns} FROM alliance.payments) SELECT id FROM s"
    plan = alliance.plan(sql, {"x": 1}, save=["s"])
    assert format_usage(plan) == "id:output src: amount: paid_at:"


@pytest.mark.parametrize(
    ("column", "expected_use"),
    [
        ("CASE WHEN src > 5 THEN INTERVAL '3000000 hours' END", "output"),
        ("(CASE WHEN src > 5 THEN day END)::TIMESTAMP", "output"),
        ("CASE WHEN src > 5 THEN year(day::TIMESTAMP) END", "output"),
        ("src > 5 AND day::TIMESTAMP IS NULL", "output"),
        ("CASE WHEN src > 5 THEN text END", "output"),
        ("CASE WHEN src > 5 THEN repeat('x', 1000000) END", "output"),
        ("CASE WHEN src > 5 THEN 'high' WHEN src > 2 THEN 'low' END", "filter"),
        ("CASE WHEN src > 5 AND text = 'a' THEN dst ELSE 0 END", "filter"),
        ("src > 5 AND contains(repeat('a', 1000), text)", "filter"),
        ("src < 5 OR text LIKE '%a'", "filter"),
        ("src // 10 > dst", ""),
        ("CASE WHEN src > 5 THEN dayofweek(span) END", "output"),
        ("CASE WHEN src > 5 THEN day(span) END", "filter"),
    ],
)
def test_saved_column_that_selects_a_failing_value_counts_as_output(alliance, column, expected_use):
    sql = (
        f"WITH s AS (SELECT id, {column} FROM alliance.payments, (VALUES "
        "(DATE '5000000-01-01', 'a'), (DATE '2000-01-01', 'b')) v(day, text), "
        "(VALUES (INTERVAL 1 DAY), (INTERVAL 2 DAY)) spans(span)) SELECT id FROM s"
    )
    assert f"src:{expected_use}" in format_usage(alliance.plan(sql, save=["s"])).split()


def test_step_is_not_reused_if_owners_would_release_more(alliance):
    saving_sql = "WITH listed AS (FROM alliance.accounts) SELECT count(*) FROM listed"
    steps = [(alliance.plan(saving_sql, save=["listed"]).steps[0], {})]
    sql = "SELECT name, memo FROM alliance.payments JOIN alliance.accounts ON src = account"
    assert alliance.plan_reuse(sql, {}, steps) is not None
    assert alliance.plan_reuse(sql, {}, steps, share=["accounts.account"]) is None
