"""Queries that an officer may approve, whose groups look larger than they are."""

import random

import pytest

from tests.support.planner.execution import Alliance
from tests.unit.planner.test_group_guards import SIZE_MIN, banks, list_rows, run_query
from tests.unit.planner.test_use_independence import MATCHES, TESTS

__all__ = ["banks"]

ACCOUNTS = "bank_02.accounts"
VALUES = "(SELECT unnest(range(3000)) AS value)"
COUNT = f"(SELECT count(*) FROM {ACCOUNTS})"
PAIRS = f"SELECT {{}} FROM {ACCOUNTS} {{}} JOIN {ACCOUNTS} {{}} USING (fee) WHERE fee = 0"
TOTALS = f"SELECT region, sum(balance) FROM {ACCOUNTS} WHERE id <> 7 GROUP BY region"


def create_swapped_union(columns):
    return f"({PAIRS.format(columns, *'ab')} UNION ALL {PAIRS.format(columns, *'ba')}) t(key, x)"


SINGLE_ROW_QUERIES = [
    f"SELECT key, avg(x) FROM {create_swapped_union('a.id, a.balance')} GROUP BY 1",
    f"SELECT avg(x) FROM {create_swapped_union('a.id, a.balance + 0 * b.id')} WHERE key = 8",
    f"SELECT DISTINCT list(balance) OVER () FROM {ACCOUNTS}",
    f"SELECT max(x) FROM (SELECT string_agg(name) OVER () AS x FROM {ACCOUNTS})",
    f"SELECT DISTINCT x FROM (SELECT list(balance) AS x FROM {ACCOUNTS})",
    f"SELECT value, {COUNT} FROM {VALUES} JOIN {ACCOUNTS} ON balance = value",
    f"SELECT value, {COUNT} FROM {VALUES} WHERE value IN (SELECT balance FROM {ACCOUNTS})",
    f"SELECT value, n FROM {VALUES}, {COUNT} c(n), {ACCOUNTS} WHERE balance = value + 0 * n",
    f"SELECT list(value) FROM {VALUES} JOIN {ACCOUNTS} ON balance = value",
    f"SELECT x, {COUNT} FROM (SELECT unnest(range(3000)) AS x, balance FROM {ACCOUNTS}) "
    "WHERE x = balance",
    f"{TOTALS} UNION ALL SELECT name, balance FROM {ACCOUNTS}",
    f"SELECT sum(balance) FROM (SELECT balance FROM {ACCOUNTS} WHERE id = 7 "
    f"UNION ALL SELECT 0 FROM {ACCOUNTS})",
]
LARGE_GROUP_QUERIES = [
    f"SELECT key, max(x) FROM {create_swapped_union('a.region, a.balance')} GROUP BY 1",
    f"SELECT avg(x) FROM (SELECT balance - lag(balance) OVER (ORDER BY id) AS x FROM {ACCOUNTS})",
    f"SELECT low, max(balance) FROM (VALUES (0), (20)) v(low) JOIN {ACCOUNTS} "
    "ON id BETWEEN low AND low + 19 GROUP BY low",
    f"SELECT region, max(balance) FROM (SELECT region, balance FROM {ACCOUNTS} WHERE id <> 7 "
    "UNION ALL SELECT 'other', balance FROM bank_03.accounts) GROUP BY 1",
    f"{TOTALS} UNION ALL SELECT 'all', sum(balance) FROM {ACCOUNTS}",
    f"SELECT list(total ORDER BY total) FROM ({TOTALS}) t(region, total)",
    f"FROM ({TOTALS}) g WHERE EXISTS (SELECT 1 FROM bank_02.lists WHERE label > g.region)",
    f"SELECT g.* FROM ({TOTALS}) g JOIN bank_02.lists ON label > region AND id = 7",
]


def measure_result(banks, sql, subject):
    plan = banks.plan(sql, subjects={"accounts": subject})
    (query,) = plan.queries
    return banks.measure_group_size(plan) if query.measured_sql or query.group_size_sql else 1


@pytest.mark.parametrize("subject", ["id", None])
@pytest.mark.parametrize("sql", SINGLE_ROW_QUERIES)
def test_query_that_shows_single_rows_has_size_one(banks, sql, subject):
    assert measure_result(banks, sql, subject) == 1
    assert run_query(banks, sql, is_strict=False, subject=subject) == "small"


@pytest.mark.parametrize("subject", ["id", None])
@pytest.mark.parametrize("sql", LARGE_GROUP_QUERIES)
def test_similar_query_over_large_groups_passes(banks, sql, subject):
    assert measure_result(banks, sql, subject) >= SIZE_MIN
    assert run_query(banks, sql, is_strict=False, subject=subject) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize("subject", ["id", None])
def test_subquery_per_row_of_a_limited_table_has_size_one(banks, subject):
    rank_sql = "SELECT count(*) FROM bank_03.payments WHERE amount * 20 < balance"
    sql = f"SELECT ({rank_sql}) FROM {ACCOUNTS}"
    assert run_query(banks, sql, is_strict=False, subject=subject) == "small"


DISTINCT = f"(SELECT DISTINCT id, balance FROM {ACCOUNTS})"


@pytest.mark.parametrize(
    "condition",
    [f"JOIN {DISTINCT} ON balance = value", f"WHERE value IN (SELECT balance FROM {DISTINCT})"],
)
def test_constants_that_match_unread_groups_have_their_size(banks, condition):
    sql = f"SELECT value, max(n) FROM {COUNT} c(n), {VALUES} {condition} GROUP BY 1"
    assert run_query(banks, sql, is_strict=False) == "small"


# The form with HAVING has all rows in each group. It is a weighted aggregate, which no size bounds.
@pytest.mark.parametrize(
    "index", [i for i, sql in enumerate(MATCHES) if "guess" in sql and "HAVING" not in sql]
)
def test_generated_query_that_lists_balances_is_refused(banks, index):
    generator, rows = random.Random(index), f"id, balance AS secret FROM {ACCOUNTS}"
    secrets = [f"SELECT {rows}", f"SELECT DISTINCT {rows}", f"SELECT {rows} UNION SELECT {rows}"]
    guesses = [
        f"SELECT value AS guess FROM {VALUES}",
        f"SELECT value + 0 * n AS guess FROM {VALUES}, {COUNT} c(n)",
        "SELECT amount + 1000 AS guess FROM bank_03.payments, bank_03.lists",
        "SELECT DISTINCT amount + 1000 AS guess FROM bank_03.payments, bank_03.lists",
    ]
    outputs = [
        f"SELECT value, {COUNT} FROM m",
        "SELECT DISTINCT value FROM m",
        f"SELECT value, max(n) FROM m, {COUNT} c(n) GROUP BY 1",
    ]
    for _ in range(12):
        test = generator.choice(TESTS[:6]).format(*generator.sample(["guess", "secret"], 2))
        matches = MATCHES[index].format(test=test).replace("OFFSET", "1030")
        sql = (
            f"WITH s AS ({generator.choice(secrets)}), g AS ({generator.choice(guesses)}), "
            f"m AS ({matches}) {generator.choice(outputs)}"
        )
        assert run_query(banks, sql, is_strict=False) == "small", sql


def create_accounts(own_sql, other_sql):
    sql = f"CREATE TABLE bank_01.accounts AS {own_sql}; CREATE TABLE {ACCOUNTS} AS {other_sql}"
    return Alliance(("bank_01", "bank_02"), sql)


@pytest.mark.parametrize("row_count", [1, SIZE_MIN, SIZE_MIN + 1])
def test_null_subject_does_not_complete_a_group(row_count):
    alliance = create_accounts(
        "SELECT range AS id FROM range(100, 120)",
        f"SELECT nullif(range, 0) AS id FROM range({row_count})",
    )
    outcome = run_query(alliance, "SELECT count(*), max(_owner) FROM alliance.accounts", False)
    assert (outcome == "small") == (row_count <= SIZE_MIN)


def test_column_named_row_id_is_not_the_row_id():
    table_sql = "SELECT 1 AS _row_id FROM range(20)"
    alliance = create_accounts(table_sql, table_sql)
    assert run_query(alliance, f"SELECT count(*) FROM {ACCOUNTS}", subject=None) == [(20,)]


@pytest.mark.parametrize(
    "clause", ["ORDER BY 1", "ORDER BY 1 LIMIT 1", "ORDER BY 2 LIMIT 50%", "ORDER BY 2"]
)
def test_groups_are_measured_if_their_order_has_no_sql_form(banks, clause):
    sql = TOTALS.replace("region,", "CAST(region AS ENUM('south', 'north')),")
    assert measure_result(banks, f"{sql} {clause}", "id") in (20, 21)


@pytest.mark.parametrize("subject", ["id", None])
@pytest.mark.parametrize("call", ["sum(balance) FILTER ({})", "max(CASE WHEN {} THEN balance END)"])
def test_window_call_counts_only_the_rows_that_it_does_not_skip(banks, call, subject):
    sql = f"SELECT DISTINCT {call} OVER () FROM {ACCOUNTS}"
    assert run_query(banks, sql.format("id = 7"), is_strict=False, subject=subject) == "small"
    sql = sql.format("id > 7")
    assert run_query(banks, sql, is_strict=False, subject=subject) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize(
    "test",
    [f"account IN (SELECT id FROM {ACCOUNTS})", f"EXISTS (FROM {ACCOUNTS} WHERE id = account)"],
)
def test_subquery_on_a_limited_table_counts_the_tested_values(banks, test):
    sql = f"SELECT {{}}, count(*) FROM bank_02.payments, bank_03.lists WHERE {test} GROUP BY 1"
    assert run_query(banks, sql.format("account"), is_strict=False) == "small"
    sql = sql.format("channel")
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)
