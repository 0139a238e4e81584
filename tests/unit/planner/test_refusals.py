import re

import pytest

from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.model.errors import InvalidContractError
from consentry.planner.api import check_postconditions, create_plan, find_tables
from tests.support.planner.execution import connect

EXPECTED_MESSAGES = {
    "": "expected one SELECT statement, found 0",
    "SELECT 1; SELECT 2": "expected one SELECT statement, found 2",
    "DROP TABLE alliance.payments": "expected one SELECT",
    "SELECT 1; COPY (SELECT 1) TO 'x.csv'": "expected one SELECT",
    "DESCRIBE alliance.payments": "found DESCRIBE",
    "WITH d AS (DELETE FROM alliance.payments RETURNING *) FROM d": "a CTE modifies data",
    "WITH d AS (INSERT INTO alliance.payments (id) VALUES (1)) SELECT 1": "a CTE modifies data",
    "WITH d AS (COPY (SELECT 1) TO 'x.csv') SELECT 1": "expected one SELECT",
    "PIVOT alliance.payments ON kind USING sum(amount)": "a PIVOT must list its values",
    "SELECT id\nFROM alliance.payments WHERE WHERE": "sql, line 2, column 30: syntax error",
    "SELECT 'é',\n  amout FROM alliance.payments": 'line 2, column 3: Referenced column "amout"',
    "SELECT amout FROM alliance.payments": 'Candidate bindings: "amount"',
    "SELECT sum(memo) FROM alliance.payments": "sum(VARCHAR)",
    "SELECT rowid FROM alliance.payments": "rowid is not a declared column",
    "SELECT _owner FROM bank_01.payments": 'Referenced column "_owner" not found',
    "FROM payments": "column 6: unknown table 'payments'",
    "FROM 'payments.csv'": "unknown table 'payments.csv'",
    "FROM memory.alliance.payments": "unknown table",
    "FROM duckdb_tables": "unknown table 'duckdb_tables'",
    "FROM duckdb_tables, (WITH duckdb_tables AS (SELECT 1) FROM duckdb_tables) t": (
        "table function duckdb_tables"
    ),
    "FROM read_csv('payments.csv')": "the table function read_csv is not allowed",
    "FROM query('SELECT 1')": "the table function query is not allowed",
    "FROM enable_logging()": "the table function enable_logging is not allowed",
    "SELECT RANDOM()": "column 8: the function random is volatile",
    "SELECT now()": "the function now",
    "SELECT current_setting('threads')": "the function current_setting",
    "FROM range(DATE '2020-01-01', current_date, INTERVAL 1 DAY)": "the function current_date",
    "SELECT ago(INTERVAL 1 DAY)": "the function ago",
    "SELECT paid_at.age() FROM alliance.payments": "the function age",
    "FROM alliance.payments USING SAMPLE 5": "sampling is not deterministic",
    "FROM alliance.payments TABLESAMPLE 5%": "sampling is not deterministic",
    "SELECT $missing": "column 8: the parameter $missing is not in `parameters`",
    "SELECT ?": "a parameter needs a name",
    "SELECT COLUMNS($pattern) FROM alliance.payments": "a parameter cannot select columns",
    "SELECT '__consentry_conjunct_0'": "is reserved",
    "WITH _fragment_0 AS (SELECT 1) FROM alliance.payments": "is reserved",
    "SELECT '\0'": "NUL character",
    f"SELECT {'(' * 65}1{')' * 65}": "nested deeper than the limit of 64",
    f"SELECT 1{' + 1' * 300}": "nested deeper than the limit of 230",
    f"SELECT '{'x' * 300_000}'": "the limit is 262144",
}


@pytest.mark.parametrize("sql", EXPECTED_MESSAGES, ids=lambda sql: repr(sql[:60]))
def test_invalid_statement_is_refused_with_its_cause(alliance, sql):
    with pytest.raises(InvalidContractError, match=re.escape(EXPECTED_MESSAGES[sql])):
        alliance.plan(sql)


@pytest.mark.parametrize(
    ("values", "options", "expected_message"),
    [
        ({}, {"save": ["absent"]}, "'absent' must name a CTE"),
        ({}, {"save": ["unread"]}, "'unread' must name a CTE"),
        ({}, {"subjects": {"payments": "person"}}, "no subject column 'person'"),
    ],
)
def test_inconsistent_request_is_refused(alliance, values, options, expected_message):
    with pytest.raises(InvalidContractError, match=re.escape(expected_message)):
        alliance.plan("WITH unread AS (SELECT 1) FROM alliance.payments", values, **options)


@pytest.mark.parametrize(
    ("columns", "expected_message"),
    [
        ((Column("a", "INTEGER); SELECT (1"),), "is not a DuckDB type"),
        ((Column("_owner", "VARCHAR"),), "is reserved"),
        ((Column("a", "INTEGER"), Column("A", "INTEGER")), "already exists"),
        ((), "at least one column"),
    ],
)
def test_invalid_schema_is_refused(columns, expected_message):
    request = PlanRequest((("sql", "FROM bank_01.t"),), (TableSchema("bank_01", "t", columns),))
    with pytest.raises(InvalidContractError, match=expected_message):
        create_plan(request)


def test_constant_that_duckdb_cannot_serialize_is_refused(alliance):
    with pytest.raises(InvalidContractError, match="BIT literal"):
        alliance.plan("SELECT b'01'")
    assert alliance.plan("SELECT '01'::BIT").queries[0].columns[0].type == "BIT"


def test_unused_parameter_is_accepted():
    request = PlanRequest((), (), (("threshold", "DOUBLE"),))
    assert create_plan(request).fragments == ()


def test_undeclared_table_is_refused():
    with pytest.raises(InvalidContractError, match=r"unknown table bank_01\.t"):
        create_plan(PlanRequest((("sql", "FROM bank_01.t"),), ()))


def test_every_volatile_function_and_environment_macro_of_duckdb_is_refused():
    rows = (
        connect()
        .execute(
            r"""SELECT DISTINCT function_name FROM duckdb_functions()
        WHERE (stability = 'VOLATILE' AND function_name != 'error')
           OR (stability = 'CONSISTENT_WITHIN_QUERY' AND len(parameters) = 0 AND varargs IS NULL)
           OR (function_type = 'macro'
               AND macro_definition ~ '.*(current_[a-z]|duckdb_|pragma_|now\(|random\().*')"""
        )
        .fetchall()
    )
    assert len(rows) > 30
    for (name,) in rows:
        with pytest.raises(InvalidContractError, match="volatile"):
            find_tables((("sql", f'SELECT "{name}"()'),))


RESULT_COLUMNS = (Column("total", "DECIMAL(38,2)"), Column("Total", "VARCHAR"))


@pytest.mark.parametrize(
    ("sql", "expected_message"),
    [
        ("SELECT max(total) FROM result", "expected one BOOLEAN column, found DECIMAL"),
        ("SELECT max(totl) < 1 FROM result", r"post\[1\], line 1, column 12: Referenced column"),
        ("SELECT count(*) > 0 FROM alliance.payments", "reads only the table result"),
        ("SELECT random() < 0.5", "volatile"),
        ("SELECT $limit > 0", "cannot use parameters"),
        ("SELECT true FROM result l ASOF FULL JOIN result r USING (total)", "ASOF RIGHT or FULL"),
    ],
)
def test_invalid_postcondition_is_refused(sql, expected_message):
    with pytest.raises(InvalidContractError, match=expected_message):
        check_postconditions(("SELECT max(total) < 1e9 FROM Result", sql), RESULT_COLUMNS)


@pytest.mark.parametrize(
    "source",
    [
        "result WHERE iban <> ''",
        "result r(a, b) WHERE a <> ''",
        "result r WHERE r IS NOT NULL",
        "result WHERE #1 <> ''",
        "result WHERE COLUMNS(*) IS NOT NULL",
        "(SELECT DISTINCT * FROM result)",
        "(SUMMARIZE result)",
        "result NATURAL JOIN result other",
        "result WHERE EXISTS (SELECT 1 WHERE iban LIKE 'NL%')",
    ],
)
def test_postcondition_reads_no_tokenized_column(source):
    columns = (Column("iban", "VARCHAR"), Column("total", "BIGINT"))
    check_postconditions(("SELECT count(*) < 9 AND max(total) > 0 FROM result",), columns, (0,))
    with pytest.raises(InvalidContractError, match=r"tokenized column 'iban'|SUMMARIZE|SHOW"):
        check_postconditions((f"SELECT count(*) < 9 FROM {source}",), columns, (0,))


def test_postcondition_without_result_columns_is_only_parsed():
    with pytest.raises(InvalidContractError, match=r"post\[1\].*syntax error"):
        check_postconditions(("SELECT accuracy > 0.9 FROM result", "SELECT FROM FROM"), None)


@pytest.mark.parametrize(
    "column", ["kind::ENUM('wire', 'card', 'cash')", "['a'::ENUM('a')]", "kind COLLATE nocase"]
)
def test_step_column_whose_order_storage_would_change_is_refused(alliance, column):
    sql = f"WITH s AS (SELECT {column} AS x FROM alliance.payments) SELECT min(x) FROM s"
    alliance.assert_matches_pooled(alliance.plan(sql), sql)
    with pytest.raises(InvalidContractError, match="column 'x' of 's' has an ENUM type or a coll"):
        alliance.plan(sql, save=["s"])
