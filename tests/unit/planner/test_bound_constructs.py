"""Constructs whose bound plan is easy to misread: results, and the column uses that limits see."""

import pytest

from consentry.model.errors import InvalidContractError
from tests.support.planner.execution import Alliance

WINDOW_FILTER = "sum(amount) FILTER (kind = 'cash') OVER (ORDER BY id)"
QUERIES = [
    f"SELECT id, {WINDOW_FILTER} FROM alliance.payments",
    f"SELECT max(total), count(*) FROM (SELECT {WINDOW_FILTER} AS total FROM alliance.payments)",
    f"SELECT {WINDOW_FILTER}, sum(amount) FILTER (src > 3) OVER () FROM bank_01.payments",
    f"SELECT id FROM alliance.payments QUALIFY {WINDOW_FILTER} > 2000",
    "SELECT count(*) FILTER (kind = 'card') OVER w, list(id ORDER BY memo) FILTER (dst > 5) OVER w "
    "FROM alliance.payments WINDOW w AS (PARTITION BY src ORDER BY id ROWS 2 PRECEDING)",
    "SELECT lag(id, src, dst ORDER BY memo) OVER (ORDER BY id) FROM bank_01.payments",
    "SELECT lag(id, src, dst IGNORE NULLS) OVER (ORDER BY id) FROM bank_01.payments",
    "SELECT sum(id) OVER (ORDER BY id ROWS BETWEEN coalesce(src, 0) PRECEDING AND coalesce(dst, 0) "
    "FOLLOWING EXCLUDE CURRENT ROW) FROM bank_01.payments",
    "SELECT id, amount + ('nan'::DOUBLE + 1e999) > 0 FROM bank_01.payments",
    "SELECT alias(src), count(*) FROM alliance.payments GROUP BY ALL",
]
COUNT_QUERIES = [
    "SELECT count(r.*) FROM bank_01.payments p LEFT JOIN bank_02.accounts r ON p.id > 50",
    "SELECT count(r.*) FROM bank_01.payments p LEFT JOIN alliance.accounts r ON p.id > 50",
    "SELECT count(p.*), count(r.*), count(*) FROM bank_01.payments p FULL JOIN bank_02.accounts r "
    "ON p.src IS NOT DISTINCT FROM r.account",
    "SELECT country, count(p.*) FILTER (id > 9) FROM bank_01.payments p RIGHT JOIN "
    "bank_02.accounts ON src = account GROUP BY ROLLUP (country)",
    "SELECT id, count(r.*) OVER (ORDER BY id) FROM bank_01.payments LEFT JOIN bank_02.accounts r "
    "ON id > 57",
    "SELECT count(r.*) FROM bank_01.payments LEFT JOIN (SELECT account FROM bank_02.accounts) r "
    "ON id > 50",
    "SELECT name, (SELECT count(r.*) FROM bank_01.payments LEFT JOIN bank_02.accounts r ON id > 50 "
    "WHERE src = a.account) FROM alliance.accounts a",
    "SELECT count(p.*) FROM bank_01.payments p",
]


def get_uses(plan):
    return {usage.column: usage.uses for usage in plan.column_usage}


@pytest.mark.parametrize("sql", QUERIES + COUNT_QUERIES, ids=lambda sql: sql[7:77])
def test_result_equals_the_pooled_result(alliance, sql):
    assert alliance.assert_matches_pooled(alliance.plan(sql), sql) > 0


@pytest.mark.parametrize("sql", [QUERIES[0], COUNT_QUERIES[0]])
def test_saved_step_equals_the_pooled_result(alliance, sql):
    sql = f"WITH step AS ({sql}) FROM step"
    alliance.assert_matches_pooled(alliance.plan(sql, save=["step"]), sql)


def test_step_with_another_window_filter_is_not_reused(alliance):
    sql = f"WITH step AS (SELECT id, kind, {WINDOW_FILTER} FROM alliance.payments) FROM step"
    (step,) = alliance.plan(sql, save=["step"]).steps
    assert alliance.plan_reuse(sql, {}, [(step, {})]) is not None
    assert alliance.plan_reuse(sql.replace("'cash'", "'card'"), {}, [(step, {})]) is None


def test_column_of_a_window_filter_counts_as_output(alliance):
    assert get_uses(alliance.plan(QUERIES[0]))["kind"] == ("output",)


def test_qualified_count_includes_rows_of_only_nulls():
    alliance = Alliance(("bank_01",), "CREATE TABLE bank_01.t AS FROM (VALUES (1), (NULL)) v(a)")
    sql = "SELECT count(r.*), count(r.a) FROM bank_01.t l LEFT JOIN bank_01.t r ON l.a = 1"
    alliance.assert_matches_pooled(alliance.plan(sql), sql)


NULLABLE_ROWS = """CREATE TABLE bank_01.t AS FROM (VALUES
    (1, NULL, {'x': NULL::INT}, [NULL::INT]), (2, 5, {'x': 1}, [1]), (NULL, 5, NULL, NULL),
    (NULL, NULL, NULL, NULL)) v(a, b, s, items)"""
LAMBDA_COUNT = "SELECT count(r.*), list_apply([count(*)], lambda x: x) FROM bank_01.t l"


@pytest.mark.parametrize(
    "join_sql",
    [
        "LEFT JOIN bank_01.t r USING (a)",
        "LEFT JOIN bank_01.t r USING (s)",
        "LEFT JOIN bank_01.t r USING (items)",
        "NATURAL LEFT JOIN bank_01.t r",
        "LEFT JOIN bank_01.t r ON l.a < r.b",
        "CROSS JOIN (SELECT 5 AS c) LEFT JOIN bank_01.t r ON c = r.b",
        "LEFT JOIN bank_01.t r ON l.a = r.a WHERE l.a = 1",
        "LEFT JOIN bank_01.t r ON l.a = r.a WHERE r.a = 1",
        "LEFT JOIN bank_01.t r ON l.a = r.a AND r.b IS NULL",
        "LEFT JOIN bank_01.t r ON l.a = r.a AND r.a = 1",
        "ASOF LEFT JOIN bank_01.t r ON l.a > r.a",
        "LEFT JOIN bank_01.t r USING (a) FULL JOIN range(4) n(a) USING (a)",
    ],
)
def test_qualified_count_runs_as_written_if_its_join_rejects_nulls(join_sql):
    alliance, sql = Alliance(("bank_01",), NULLABLE_ROWS), f"{LAMBDA_COUNT} {join_sql}"
    alliance.assert_matches_pooled(alliance.plan(sql), sql)


@pytest.mark.parametrize(
    "join_sql",
    [
        "FULL JOIN bank_01.t r USING (a)",
        "LEFT JOIN bank_01.t r ON r.b = 5",
        "LEFT JOIN bank_01.t r ON r.b = 5 AND l.a IS NOT DISTINCT FROM r.a",
        "LEFT JOIN bank_01.t r ON l.a IS NOT DISTINCT FROM r.a",
        "LEFT JOIN bank_01.t r ON l.a = coalesce(r.a, 1)",
        "LEFT JOIN bank_01.t r ON l.a = r.a OR l.a = 1",
        "LEFT JOIN bank_01.t other USING (a) LEFT JOIN bank_01.t r ON l.a = 1",
    ],
)
def test_qualified_count_is_refused_if_its_join_keeps_a_row_of_nulls(join_sql):
    with pytest.raises(InvalidContractError, match="over an outer join"):
        Alliance(("bank_01",), NULLABLE_ROWS).plan(f"{LAMBDA_COUNT} {join_sql}")


def test_qualified_count_without_generated_sql_is_refused(alliance):
    sql = f"{COUNT_QUERIES[0]} WHERE list_apply(tags, lambda x: x + 1) != []"
    with pytest.raises(InvalidContractError, match=r"column 8: count\(<table>.\*\) over an outer"):
        alliance.plan(sql)


@pytest.mark.parametrize(
    ("key", "constants"),
    [
        ("octet_length(encode(a.name) || '{}'::BLOB)", ("a", "aaaa")),
        ("hour(TIME '{}' + to_hours(a.account))", ("01:00", "09:00")),
    ],
)
def test_expressions_that_differ_in_an_opaque_constant_are_not_equal(alliance, key, constants):
    joined, filtered = map(key.format, constants)
    sql = (
        "SELECT a.name, p.id FROM bank_01.accounts a JOIN bank_02.payments p "
        f"ON p.id - 100 = {joined} WHERE {filtered} > 9"
    )
    assert alliance.assert_matches_pooled(alliance.plan(sql), sql) > 0


def test_aggregate_of_a_keyed_recursion_that_reads_another_column_counts_as_output(alliance):
    sql = """WITH RECURSIVE t(k, v, secret) USING KEY (k, max(secret) AS v) AS (
        SELECT account, name, ssn FROM bank_01.accounts UNION ALL FROM t WHERE false
    ) SELECT v FROM t"""
    plan = alliance.plan(sql)
    alliance.assert_matches_pooled(plan, sql)
    assert "output" in get_uses(plan)["ssn"]
