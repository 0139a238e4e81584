"""A row that a condition compares with the total of its own subject counts without a match too."""

import pytest

from tests.unit.planner.test_group_guards import banks, list_rows, run_query

__all__ = ["banks"]

TOTALS = "(SELECT account, sum(amount) total FROM {0}.payments WHERE account % 2 = 0 GROUP BY 1)"
OPTIONS = {"is_strict": False, "other_subjects": {"payments": "account"}}


@pytest.mark.parametrize("schema", ["bank_02", "alliance"])
@pytest.mark.parametrize(
    "clause",
    [
        f"LEFT JOIN {TOTALS} ON account = id WHERE coalesce(total, 0) < balance",
        "JOIN (SELECT account, count(*) FILTER (account % 2 = 0) total FROM {0}.payments "
        "GROUP BY 1) ON account = id WHERE total > 0 OR id % 2 = 1",
        "WHERE balance > (SELECT coalesce(sum(amount), 0) FROM {0}.payments "
        "WHERE account = id AND account % 2 = 0)",
    ],
)
def test_group_without_matching_totals_is_large(banks, clause, schema):
    sql = f"SELECT id % 2, count(*) FROM {schema}.accounts {clause.format(schema)} GROUP BY 1"
    assert run_query(banks, sql, **OPTIONS) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize(
    ("output", "condition"),
    [
        ("sum(coalesce(total, 0))", "account = id"),
        ("count(*)", "account = id WHERE total > 0"),
        ("count(*)", "account = 7 WHERE total < balance"),
        ("count(*)", "account = 7 + 0 * id WHERE total < balance"),
        ("sum(id)", "total % 42 = id WHERE total IS NULL"),
    ],
)
def test_total_of_one_subject_is_a_small_group(banks, output, condition):
    totals = TOTALS.format("bank_02").replace("% 2 = 0", "= 7")
    sql = f"SELECT {output} FROM bank_02.accounts LEFT JOIN {totals} ON {condition}"
    assert run_query(banks, sql, **OPTIONS) == "small"
