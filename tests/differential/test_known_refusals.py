"""Queries that one DuckDB database answers, and that a run refuses, except `ANSWERED_NAMES`."""

import duckdb
import pytest

from consentry.contracts.description import is_data_failure
from consentry.model.errors import InvalidContractError, RefusedError
from tests.differential.datasets import OWNERS
from tests.differential.in_process import InProcessTarget
from tests.differential.queries import Statement
from tests.differential.reference import select_parameters

TABLES = {
    "payments": """
        SELECT range AS id, range // 500 AS kind, if(range = 999, 'N/A', range::VARCHAR) AS payee,
            if(range = 999, 1::BIGINT << 62, range) AS amount FROM range(1000)""",
    "kinds": "SELECT 0::BIGINT AS kind, range AS code FROM range(100)",
    "accounts": "SELECT range * 2 AS id FROM range(3)",
    "extremes": f"SELECT ({{sign}} * {'9' * 38})::DECIMAL(38) AS amount",
}
LAMBDA = "list_transform([count(*)], lambda x: x)"  # The statement then has no generated SQL
# SQL leaves the order of evaluation open: see "Failing expressions" in docs/sql.md.
ORDER_DEPENDENT_QUERIES = {
    "sum_overflows_in_another_row_order": """
        SELECT sum(amount) FROM bank_01.kinds k, alliance.extremes WHERE code < 2""",
    "filter_fails_on_a_row_that_a_join_drops": """
        SELECT count(*) FROM bank_01.payments p JOIN bank_01.accounts a ON p.kind = a.id + 5
        WHERE (amount * 4) % 3 = 0""",
    "another_join_order_reaches_a_failing_cast": """
        SELECT count(*) FROM bank_01.payments JOIN bank_01.kinds USING (kind)
        JOIN bank_01.accounts a ON a.id = payee::BIGINT""",
}
QUERIES = {
    "asof_right_join": f"""
        SELECT {LAMBDA} FROM bank_01.payments p
        ASOF RIGHT JOIN bank_01.accounts a ON p.id >= a.id""",
    "asof_full_join": f"""
        SELECT {LAMBDA} FROM bank_01.payments p
        ASOF FULL JOIN bank_01.accounts a ON p.id >= a.id""",
    "count_of_the_nullable_table": f"""
        SELECT count(a.*), {LAMBDA} FROM bank_01.payments
        LEFT JOIN bank_01.accounts a USING (id)""",
    "count_of_a_table_whose_null_rows_can_match": f"""
        SELECT count(a.*), {LAMBDA} FROM bank_01.payments p
        LEFT JOIN bank_01.accounts a ON p.id < 2""",
    "ordered_lag_that_ignores_nulls": """
        SELECT lag(id ORDER BY id IGNORE NULLS) OVER (ORDER BY id) FROM bank_01.accounts""",
    "histogram_with_null_bins_in_a_group_that_a_join_drops": """
        SELECT count(h) FROM bank_01.accounts JOIN (
            SELECT id, histogram_exact(id, if(id = 999, NULL, [id])) AS h
            FROM bank_01.payments GROUP BY id) USING (id)""",
    "parameter_names_a_function": "SELECT list_aggregate([id], $name) FROM bank_01.accounts",
    "one_parameter_value_changes_a_type": """
        SELECT to_json([id]) ->> if($n = 7, '$[*]', '$') AS value FROM bank_01.accounts""",
}
PARAMETERS = {"name": "max", "n": 7}
ANSWERED_NAMES = {"count_of_the_nullable_table"}
REFUSAL_MARK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the run is refused")


@pytest.mark.parametrize(
    "name",
    [pytest.param(name, marks=() if name in ANSWERED_NAMES else REFUSAL_MARK) for name in QUERIES],
)
def test_query_is_answered(tmp_path, name):
    actual, expected = run_query(tmp_path, QUERIES[name])
    assert actual == expected


@pytest.mark.parametrize("name", ORDER_DEPENDENT_QUERIES)
def test_expression_that_fails_in_another_order_refuses_the_run(tmp_path, name):
    actual, expected = run_query(tmp_path, ORDER_DEPENDENT_QUERIES[name])
    assert len(expected) == 1
    assert isinstance(actual, RefusedError)
    assert is_data_failure(actual)


def run_query(tmp_path, sql):
    """Return the rows or the error of a run, and the rows of one DuckDB database."""
    target = InProcessTarget(tmp_path)
    parameters = select_parameters(sql, PARAMETERS)
    with duckdb.connect(config={"threads": 1}) as reference:
        reference.execute("CREATE SCHEMA bank_01; CREATE SCHEMA alliance")
        for table, template in TABLES.items():
            paths = [tmp_path / f"{table}_{owner}.parquet" for owner in OWNERS]
            for path, sign in zip(paths, (1, -1, 0), strict=True):
                reference.execute(f"COPY ({template.format(sign=sign)}) TO '{path}'")
            reference.execute(f"CREATE TABLE bank_01.{table} AS FROM '{paths[0]}'")
            reference.read_parquet(list(map(str, paths))).create(f"alliance.{table}")
            target.load_table(table, {o: [path] for o, path in zip(OWNERS, paths, strict=True)})
        expected = reference.sql(sql, params=parameters or None).to_arrow_table().to_pylist()
    try:
        actual = target.run_plain(Statement(sql, sql, parameters))[0].table.to_pylist()
    except (InvalidContractError, RefusedError) as error:
        actual = error
    return actual, expected
