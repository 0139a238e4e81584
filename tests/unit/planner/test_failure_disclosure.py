"""Nothing that a rule-approved run evaluates can fail on the value of a small group."""

import duckdb
import pytest
from msgspec.structs import replace

from consentry.ir.plan import FormRequest
from consentry.planner.api import find_aggregation_violation
from tests.support.planner.execution import Alliance
from tests.unit.planner.test_group_guards import (
    SUM,
    banks,
    create_request,
    find_violation,
    list_rows,
    run_query,
)
from tests.unit.planner.test_stages import run_stages

__all__ = ["banks"]

FAILING = "CAST(CASE WHEN id = 7 AND balance >= $x THEN 'x' ELSE '1' END AS INTEGER)"
SIZE_FILTER = "count(DISTINCT a.id) >= 10"


@pytest.mark.parametrize(
    "column",
    [
        FAILING,
        "id > balance",
        "CASE WHEN balance > 5 THEN 2147483647 + $x END",
        "CASE WHEN id > 5 THEN INTERVAL '3000000 hours' END",
    ],
)
def test_unread_column_that_can_fail_is_not_a_safe_form(banks, column):
    sql = "WITH t AS (SELECT {}, balance FROM bank_02.accounts) SELECT sum(balance) FROM t"
    assert "CTE" in find_violation(banks, sql.format(column))
    assert find_violation(banks, sql.format("upper(name), id > 5")) is None


@pytest.mark.parametrize(
    "cast",
    [
        "CAST(CASE WHEN sum(balance) > $x THEN DATE '5000000-01-01' END AS TIMESTAMP)",
        f"CAST(CASE WHEN sum(balance) > $x THEN {10**37}::DECIMAL(38, 0) END AS DECIMAL(30, 0))",
        "date_trunc('day', coalesce(CASE WHEN sum(balance) > $x THEN DATE '2020-01-01' END, "
        "DATE '5000000-01-01'))",
    ],
)
def test_conversion_that_fails_on_a_branch_of_case_is_not_a_safe_form(banks, cast):
    assert find_violation(banks, f"{SUM} HAVING {cast} IS NOT NULL") is not None
    in_range = cast.replace("5000000", "2021").replace(str(10**37), "5")
    assert find_violation(banks, f"{SUM} HAVING {in_range} IS NOT NULL") is None


@pytest.mark.parametrize("omits", [False, True])
@pytest.mark.parametrize("bound", [1259, 1260])
def test_having_never_reads_the_aggregates_of_a_dropped_group(omits, bound):
    """A key that the requester loads can make a listed cast fail, whatever the constants are."""
    loaded = Alliance(
        ("bank_01", "bank_02"),
        "".join(
            f"CREATE TABLE {owner}.accounts AS SELECT 7 AS id, 1259 AS balance;"
            f"CREATE TABLE {owner}.days AS SELECT 7 AS id, DATE '5000000-01-01' AS day;"
            for owner in ("bank_01", "bank_02")
        ),
    )
    sql = (
        f"{SUM} a JOIN bank_01.days USING (id) GROUP BY day HAVING CAST(CASE WHEN "
        f"sum(balance) >= {bound} THEN day END AS TIMESTAMP) IS NOT NULL"
    )
    if bound == 1259:
        with pytest.raises(duckdb.ConversionException):
            list_rows(loaded.pooled, sql)
    sql += f" AND {SIZE_FILTER}" * (not omits)
    assert find_violation(loaded, sql, omits=omits) is None
    assert run_query(loaded, sql, omits=omits) == []


def test_unread_column_tests_no_column_that_allows_only_aggregate(banks):
    sql = "WITH t AS (SELECT balance > 5, id FROM bank_02.accounts) SELECT count(*) FROM t"
    request = create_request(banks, sql)
    secrets = (("accounts", "balance"),)
    form_request = FormRequest(request, (), request.group_guard.tables, (), (), secrets)
    assert "allows only" in find_aggregation_violation(form_request)


def test_checked_query_runs_with_the_types_that_were_checked(banks):
    unit = "CASE WHEN $since > '' THEN 'year' END"
    test = f"cast_to_type(length($since) / 9, date_part({unit}, DATE '2020-01-01'))::DOUBLE = 1"
    sql = f"SELECT {{}} FROM bank_02.accounts GROUP BY CASE WHEN {test} THEN id END"
    count_sql = sql.format("count(*)")
    assert find_violation(banks, count_sql) or run_query(banks, count_sql) in ("small", [(42,)])
    assert find_violation(banks, sql.format("list_transform([count(*)], lambda n: n)")) is not None


def test_size_filter_beside_another_term_needs_generated_sql(banks):
    sql = (
        f"SELECT {{}} FROM bank_02.accounts a GROUP BY region HAVING {SIZE_FILTER} "
        "AND sum(balance) > 36000"
    )
    assert "lambda" in find_violation(banks, sql.format("list_transform([count(*)], lambda n: n)"))
    sql = sql.format("region, sum(balance)")
    assert find_violation(banks, sql) is None
    assert run_query(banks, sql) == list_rows(banks.pooled, sql) != []


@pytest.mark.parametrize(
    ("tables", "is_safe"),
    [
        ("alliance.lists l JOIN bank_02.accounts a", False),
        ("(FROM alliance.lists WHERE _owner = 'bank_01') l JOIN alliance.accounts a", False),
        ("alliance.lists l JOIN alliance.accounts a", True),
        ("bank_03.lists l JOIN bank_02.accounts a", True),
    ],
)
def test_alliance_table_has_the_weights_of_the_requester(banks, tables, is_safe):
    defect = find_violation(banks, f"SELECT sum(weight) FROM {tables} ON a.fee = l.id")
    assert (defect is None) == is_safe


@pytest.mark.parametrize("output", ["count(DISTINCT balance)", "count(*)"])
def test_subject_of_another_owner_is_not_counted_if_it_allows_only_aggregate(banks, output):
    request = create_request(banks, f"SELECT {output} FROM alliance.accounts", subject="balance")
    request = FormRequest(request, (), request.group_guard.tables, ("bank_01",))
    assert find_aggregation_violation(request) is None
    request = replace(request, aggregate_only_columns=(("accounts", "balance"),))
    assert "another owner names as the subject" in find_aggregation_violation(request)


def test_stages_evaluate_no_output_before_the_groups_are_checked(banks):
    output = "CAST(CASE WHEN sum(balance) = 1259 THEN 'x' END AS INTEGER)"
    sql = f"SELECT {output} FROM bank_02.accounts GROUP BY id = 7"
    (query,) = run_stages(banks, create_request(banks, sql), measures_groups=True).final.queries
    assert list_rows(banks.escrow, query.group_check_sql, {}) == [(1, 0)]
    with pytest.raises(duckdb.ConversionException):
        list_rows(banks.escrow, query.sql)


def test_sum_that_repetition_overflows_in_a_dropped_group_is_not_a_safe_form():
    def create_alliance(balance):
        sql = "".join(
            f"CREATE TABLE {owner}.accounts AS SELECT 7 AS id, {balance}::SMALLINT AS balance;"
            f"CREATE TABLE {owner}.copies AS SELECT 7 AS id FROM range(1000);"
            for owner in ("bank_01", "bank_02")
        )
        return Alliance(("bank_01", "bank_02"), sql)

    sql = (
        "SELECT sum(CAST(balance AS DECIMAL(38, {}))) FROM bank_02.accounts a "
        f"JOIN bank_01.copies USING (id) HAVING {SIZE_FILTER}"
    )
    low, high = map(create_alliance, (99, 100))
    assert run_query(low, sql.format(33)) == []
    with pytest.raises(duckdb.OutOfRangeException):
        run_query(high, sql.format(33))
    assert "can overflow" in find_violation(high, sql.format(33))
    assert find_violation(high, sql.format(2)) is None


@pytest.mark.parametrize(
    ("column", "is_safe"),
    [("CASE WHEN id > 5 THEN 'ab' END LIKE '%a'", False), ("id > 5", True), ("id AS copy", True)],
)
def test_counted_secret_subject_cannot_decide_what_is_evaluated(banks, column, is_safe):
    sql = f"WITH t AS (SELECT id, {column} FROM bank_02.accounts) SELECT count(DISTINCT id) FROM t"
    request = create_request(banks, sql)
    form_request = FormRequest(request, (), request.group_guard.tables, ())
    assert find_aggregation_violation(form_request) is None
    defect = find_aggregation_violation(
        replace(form_request, secret_subjects=(("accounts", "id"),))
    )
    assert (defect is None) == is_safe
