"""The planner reports each table of which the SQL can drop rows after the owners' filters."""

import pytest

from consentry.planner.api import find_filtered_tables
from consentry.policy.preconditions import evaluate_preconditions, list_counted_tables
from tests.support.planner.execution import Alliance

SETUP_SQL = """
CREATE TABLE bank_01.accounts AS SELECT range AS id, 7 * range AS balance FROM range(20);
CREATE TABLE bank_01.cases AS SELECT 7 AS id;
"""
TOTAL = "SELECT sum(balance) FROM bank_01.accounts"


@pytest.fixture(scope="module")
def bank():
    return Alliance(("bank_01",), SETUP_SQL)


@pytest.mark.parametrize(
    "sql",
    [
        f"{TOTAL} WHERE id IN (SELECT 7)",
        f"{TOTAL} WHERE id = (SELECT max(id) FROM bank_01.cases)",
        f"{TOTAL} a WHERE EXISTS (FROM bank_01.cases c WHERE c.id = a.id)",
        f"{TOTAL} WHERE list_filter([id], lambda x: x = 7) != []",
        f"{TOTAL} JOIN bank_01.cases USING (id)",
        f"{TOTAL} RIGHT JOIN bank_01.cases USING (id)",
        f"{TOTAL} SEMI JOIN bank_01.cases USING (id)",
        f"{TOTAL} a, bank_01.cases c WHERE a.id = c.id",
        f"{TOTAL} a LEFT JOIN bank_01.cases c USING (id) WHERE c.id > 0",
        f"{TOTAL} JOIN (VALUES (7)) v(id) USING (id)",
        f"{TOTAL} GROUP BY id HAVING max(id) = 7",
        "SELECT sum(balance) FILTER (id = 7) FROM bank_01.accounts",
        "SELECT DISTINCT sum(balance) FILTER (id = 7) OVER () FROM bank_01.accounts",
        "SELECT sum(balance) FROM (FROM bank_01.accounts ORDER BY id LIMIT 1 OFFSET 7)",
        "SELECT balance FROM bank_01.accounts QUALIFY row_number() OVER (ORDER BY id) = 8",
        "SELECT DISTINCT ON (id >= 0) balance FROM bank_01.accounts ORDER BY id = 7 DESC",
        "SELECT unnest(CASE WHEN id = 7 THEN [balance] END) FROM bank_01.accounts",
        "SELECT balance FROM bank_01.accounts INTERSECT SELECT 49",
        f"{TOTAL} WHERE id = 7 UNION ALL SELECT count(*) FROM bank_01.accounts",
        f"{TOTAL} WHERE id = 7 UNION ALL SELECT count(*) FROM alliance.accounts",
    ],
)
def test_query_that_selects_one_account_is_reported(bank, sql):
    assert (49,) in bank.pooled.sql(sql).fetchall()
    assert ("bank_01", "accounts") in find_filtered_tables(bank.create_request(sql))


@pytest.mark.parametrize(
    "sql",
    [
        TOTAL,
        f"{TOTAL} WHERE id = 7",
        f"{TOTAL} WHERE id IN (1, 2) OR balance > 50 GROUP BY id % 2 ORDER BY 1",
        f"{TOTAL} LEFT JOIN bank_01.cases USING (id)",
        "WITH a AS (FROM bank_01.accounts) SELECT count(*), avg(balance) FROM a WHERE id > 3",
        "SELECT DISTINCT balance, rank() OVER (ORDER BY id) FROM bank_01.accounts",
        "SELECT id FROM bank_01.accounts UNION ALL SELECT id FROM bank_01.cases WHERE id > 1",
    ],
)
def test_query_that_uses_every_released_row_is_not_reported(bank, sql):
    assert ("bank_01", "accounts") not in find_filtered_tables(bank.create_request(sql))


@pytest.mark.parametrize(
    ("expression", "expected_tables"),
    [
        ("input.row_count <= 100", ""),
        ("100 > input.row_count && (!has(input.tables.a) || input.tables.a.row_count < 100)", ""),
        ("input.row_count >= 50", "ab"),
        ("!(input.row_count < 50)", "ab"),
        ("input.row_count < 50 == false", "ab"),
        ("input.row_count < 50 ? false : true", "ab"),
        ("input.row_count <= 100 && input.tables.a.row_count > 9", "ab"),
        ('input.tables["a"].row_count > 9', "ab"),
        ("input.tables.a.row_count == 30", "a"),
    ],
)
def test_precondition_is_exempt_only_if_it_holds_for_one_row(expression, expected_tables):
    assert list_counted_tables([expression], ["a", "b"]) == set(expected_tables)
    assert evaluate_preconditions([expression], {"a": [30], "b": [30]}) is None
    failure = evaluate_preconditions([expression], {"a": [1], "b": [1]})
    assert bool(failure) == bool(expected_tables)
