"""Which references bank_01 can rebind by changing the columns of its table."""

import pytest

from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.planner.api import create_plan, find_variable_binding

JOIN = "FROM bank_01.requests r JOIN bank_02.accounts a ON r.id = a.id"
EXISTS = "FROM bank_02.accounts a WHERE EXISTS (FROM bank_01.requests r WHERE r.id = a.id AND {})"


def find_column(sql, *added_columns):
    key = Column("id", "BIGINT")
    accounts = (key, Column("balance", "BIGINT"), Column("country", "VARCHAR"))
    tables = (
        TableSchema("bank_01", "requests", (key, Column("tag", "VARCHAR"), *added_columns)),
        TableSchema("bank_02", "accounts", accounts),
    )
    request = PlanRequest((("sql", sql),), tables)
    create_plan(request)
    return find_variable_binding(request, ("bank_01",))


@pytest.mark.parametrize(
    ("sql", "name", "type_name"),
    [
        (f"SELECT a.balance > 9 AS flagged {JOIN} WHERE flagged", "flagged", "BOOLEAN"),
        (f"SELECT a.balance // 9 AS band, band + 1 {JOIN}", "band", "BIGINT"),
        (f"SELECT row_number() OVER (ORDER BY a.id) n {JOIN} QUALIFY n = 1", "n", "BIGINT"),
        (f"WITH j AS (SELECT r.*, a.country {JOIN}) SELECT j.country FROM j", "country", "VARCHAR"),
        (f"SELECT country FROM (SELECT * {JOIN})", "country", "VARCHAR"),
        (EXISTS.format("country = 'SE'"), "country", "VARCHAR"),
        (EXISTS.format("(country).upper() = 'SE'"), "country", "VARCHAR"),
        (
            "SELECT (SELECT max(a.balance) FROM bank_01.requests a) FROM bank_02.accounts a",
            "balance",
            "BIGINT",
        ),
        (f"SELECT z FROM (SELECT r.*, a.balance, a.country {JOIN}) t(w, x, y, z)", "*", "BIGINT"),
        (f"SELECT r.*, count(*) n {JOIN} GROUP BY ALL HAVING n > 9", "n", "BIGINT"),
        (f"SELECT #4 {JOIN}", "*", "BIGINT"),
        (f"SELECT r.*, a.id, a.balance {JOIN} ORDER BY 4 LIMIT 1", "*", "BIGINT"),
        (f"SELECT COLUMNS('bal.*') {JOIN}", "*", "BIGINT"),
        ("FROM bank_02.accounts NATURAL JOIN bank_01.requests", "*", "BIGINT"),
    ],
)
def test_second_binding_is_found_with_and_without_the_column(sql, name, type_name):
    assert find_column(sql) == find_column(sql, Column(name, type_name)) == f"requests.{name}"


def test_struct_column_that_shadows_a_table_alias_is_found():
    column = Column("a", "STRUCT(id BIGINT, balance BIGINT)")
    assert find_column(EXISTS.format("a.balance > 9"), column) == "requests.a"


@pytest.mark.parametrize(
    "sql",
    [
        EXISTS.format("a.balance > 9 AND tag = 'x'"),
        f"SELECT tag, country, sum(balance) AS total {JOIN} GROUP BY 1, 2 "
        "HAVING total > 1 ORDER BY total",
        f"SELECT lower(tag) AS tag, count(*) {JOIN} GROUP BY tag ORDER BY ALL",
        f"WITH j AS (SELECT a.country, r.* {JOIN}) SELECT j.country, tag FROM j",
        f"SELECT r.* EXCLUDE (tag), a.* RENAME (id AS account) {JOIN}",
        f"SELECT list_transform([balance], lambda x: x + 1) {JOIN}, range(2), (VALUES (1))",
        "SELECT id FROM (FROM bank_01.requests JOIN bank_02.accounts USING (id))",
        "FROM bank_02.accounts WHERE id IN (SELECT id FROM bank_01.requests WHERE id > 1)",
        "FROM bank_02.accounts JOIN (SELECT DISTINCT id FROM bank_01.requests) USING (id)",
        "SELECT id, country FROM bank_02.accounts UNION ALL FROM bank_01.requests ORDER BY 1",
        "SELECT id FROM (FROM bank_02.accounts UNION ALL BY NAME SELECT id FROM bank_01.requests)",
        "WITH RECURSIVE c(n) AS (SELECT id FROM bank_01.requests UNION "
        "SELECT balance FROM c JOIN bank_02.accounts ON id = n) FROM c",
    ],
)
def test_statement_with_one_binding_passes(sql):
    assert find_column(sql) is None


@pytest.mark.parametrize("clause", ["ORDER BY total / n", "HAVING abs(total) > 1"])
def test_alias_in_a_sort_or_having_expression_passes_without_such_a_column(clause):
    sql = f"SELECT a.country, sum(a.balance) total, count(*) n {JOIN} GROUP BY a.country {clause}"
    assert find_column(sql) is None


@pytest.mark.parametrize(
    ("sql", "name"),
    [
        (f"SELECT a.balance AS amount {JOIN} ORDER BY -amount LIMIT 1", "amount"),
        (f"SELECT tag AS country_1 FROM (SELECT * {JOIN}) ORDER BY hash(country_1)", "country"),
    ],
)
def test_column_that_shadows_an_alias_in_a_sort_expression_is_found(sql, name):
    assert find_column(sql) is None
    assert find_column(sql, Column(name, "BIGINT")) == f"requests.{name}"
