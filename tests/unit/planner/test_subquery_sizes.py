"""The values that an IN or EXISTS subquery selects have the size of the subjects behind them."""

import pytest

from tests.unit.planner.test_group_guards import banks, list_rows, run_query

__all__ = ["banks"]

GUESS_SQL = (
    "SELECT guess, count(*) FROM (SELECT amount + 1100 AS guess FROM bank_01.payments), "
    "{table} a WHERE {test} GROUP BY guess"
)
TABLES = ["bank_02.accounts", "alliance.accounts"]


def run_guesses(banks, test, table):
    sql = GUESS_SQL.format(table=table, test=test.format(table))
    return run_query(banks, sql, is_strict=False)


@pytest.mark.parametrize("table", TABLES)
@pytest.mark.parametrize(
    "test",
    [
        "guess IN (SELECT DISTINCT balance FROM {0})",
        "guess NOT IN (SELECT DISTINCT balance FROM {0})",
        "guess IN (SELECT sum(balance) FROM {0} WHERE id = 7)",
        "guess IN (SELECT max(balance) FROM {0} GROUP BY region)",
        "guess IN (SELECT sum(balance) FILTER (id = 7) FROM {0})",
        "guess IN (SELECT unnest(list(balance)) FROM {0})",
        "guess IN (SELECT balance FROM {0} UNION SELECT balance FROM {0})",
        "guess IN (SELECT balance FROM {0} INTERSECT SELECT balance FROM {0})",
        "guess > ANY (SELECT sum(balance) FROM {0} WHERE id = 7)",
        "guess > ALL (SELECT DISTINCT balance FROM {0} WHERE id = 7)",
        "EXISTS (FROM (SELECT DISTINCT balance FROM {0}) b WHERE b.balance = guess)",
        "NOT EXISTS (FROM (SELECT DISTINCT balance FROM {0}) b WHERE b.balance = guess)",
        "EXISTS (SELECT count(*) FROM {0} b WHERE b.balance = guess GROUP BY b.region)",
        "guess + 0 * id IN (SELECT balance FROM {0})",
        "guess + 0 * id NOT IN (SELECT balance FROM {0})",
        "EXISTS (FROM {0} b WHERE b.balance = guess + 0 * a.id)",
        "guess * 1000 + id IN (SELECT b.balance * 1000 + c.id FROM {0} b, {0} c)",
        "guess IN (SELECT amount + 1100 FROM bank_01.payments, {0} "
        "WHERE amount + 1100 IN (SELECT DISTINCT balance FROM {0}))",
    ],
)
def test_guesses_that_single_subjects_select_are_refused(banks, test, table):
    assert run_guesses(banks, test, table) == "small"


@pytest.mark.parametrize("table", TABLES)
@pytest.mark.parametrize(
    "test",
    [
        "id IN (SELECT id FROM {0} WHERE balance > 1100)",
        "id IN (SELECT DISTINCT id FROM {0} WHERE balance > 1100)",
        "id NOT IN (SELECT DISTINCT id FROM {0} WHERE balance < 1100)",
        "id IN (SELECT id FROM {0} EXCEPT SELECT 3)",
        "(fee = 0 OR id IN (SELECT id FROM {0} WHERE balance < 1100))",
        "region IN (SELECT DISTINCT region FROM {0})",
        "region IN (SELECT region FROM {0} GROUP BY 1 HAVING count(*) > 5)",
        "region >= ANY (SELECT region FROM {0} GROUP BY 1 HAVING count(*) > 5)",
        "region NOT IN (SELECT max(region) FROM {0})",
        "region NOT IN (SELECT DISTINCT region FROM {0} WHERE id < 0)",
        "EXISTS (FROM (SELECT DISTINCT region FROM {0}) b WHERE b.region = a.region)",
        "EXISTS (FROM {0} b WHERE b.id = a.id AND b.region = a.region)",
        "EXISTS (FROM {0} b WHERE b.id <> a.id AND b.region = a.region)",
        "NOT EXISTS (FROM {0} b WHERE b.id = a.id + 1 AND b.region = a.region)",
    ],
)
def test_subquery_over_large_groups_passes(banks, test, table):
    sql = f"SELECT region, sum(balance) FROM {table} a WHERE id <> 7 AND {test} GROUP BY 1"
    sql = sql.format(table)
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize("other_test", ["id > 7", "id IN (SELECT id FROM {0} WHERE id > 7)"])
@pytest.mark.parametrize("keyword", ["", "DISTINCT"])
def test_branches_of_a_union_add_up(banks, keyword, other_test):
    sql = (
        f"SELECT count(*) FROM (FROM {{0}} WHERE id IN (SELECT {keyword} id FROM {{0}} "
        f"WHERE id < 3) UNION ALL FROM {{0}} WHERE {other_test})"
    ).format(TABLES[0])
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)
    assert run_query(banks, f"{sql} GROUP BY balance", is_strict=False) == "small"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="rows without a match count their tested values"
)
def test_negated_subquery_with_a_padded_test_is_refused(banks):
    test = "NOT EXISTS (FROM {0} b WHERE b.balance = guess + 0 * a.id)"
    assert run_guesses(banks, test, TABLES[0]) == "small"
