"""A cell that a window call copies to other rows has the size of the rows that supply it."""

import re

import pytest

from consentry.ir.plan import MIN_GROUP_SIZE_PARAMETER
from consentry.planner.api import create_plan
from tests.unit.planner.test_group_guards import banks, create_request, list_rows, run_query
from tests.unit.planner.test_stages import run_stages

__all__ = ["banks"]

FRAME = "OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)"


@pytest.mark.parametrize("subject", ["id", None])
@pytest.mark.parametrize("outputs", ["cell, count(*)", "avg(cell)"])
@pytest.mark.parametrize(
    "call",
    [
        f"nth_value(balance, 7) {FRAME}",
        f"last(balance) {FRAME}",
        f"first_value(bonus IGNORE NULLS) {FRAME}",
        "lag(balance, id - 7, 0) OVER (ORDER BY id)",
        "arg_min(balance, id) OVER ()",
        "max_by(bonus, id) OVER (ORDER BY id)",
        "arg_max_null(balance, id) OVER ()",
        "any_value(balance) OVER (ORDER BY id)",
        "arbitrary(balance) OVER (ORDER BY id)",
        "mode(balance) OVER ()",
        f"mode(balance ORDER BY id <> 7) {FRAME}",
        "fill(bonus) OVER (ORDER BY id)",
        "max(bonus) OVER ()",
        "sum(bonus) OVER ()",
        "median(bonus) OVER (ORDER BY id)",
        "avg(bonus) OVER (ORDER BY id ROWS UNBOUNDED PRECEDING EXCLUDE CURRENT ROW)",
        "sum(balance) OVER (ORDER BY id ROWS BETWEEN id PRECEDING AND id PRECEDING)",
        "max(balance) OVER (ORDER BY id RANGE BETWEEN UNBOUNDED PRECEDING AND id PRECEDING)",
        "sum(balance) OVER (ORDER BY id <> 7 GROUPS BETWEEN 1 PRECEDING AND 1 PRECEDING)",
        "sum(balance) OVER (ORDER BY id <> 7 RANGE UNBOUNDED PRECEDING EXCLUDE GROUP)",
    ],
)
def test_copies_of_one_cell_are_a_small_group(banks, call, outputs, subject):
    sql = f"SELECT {outputs} FROM (SELECT {call} AS cell FROM bank_02.accounts) GROUP BY ALL"
    assert run_query(banks, sql, is_strict=False, subject=subject) == "small"


@pytest.mark.parametrize("table", ["bank_02.accounts", "alliance.accounts"])
@pytest.mark.parametrize("subject", ["id", None])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(gap) FROM (SELECT balance - lag(balance) OVER (ORDER BY id) AS gap FROM {})",
        "SELECT sum(cell) FROM (SELECT lead(balance, 2, 0) OVER (ORDER BY id) AS cell FROM {})",
        "SELECT cell, count(*) FROM (SELECT first_value(id % 2) OVER (PARTITION BY id) AS cell "
        "FROM {}) GROUP BY 1",
        "SELECT count(*) FROM (FROM {} QUALIFY balance > first_value(balance) OVER (ORDER BY id))",
        "SELECT lag(sum(balance)) OVER (ORDER BY id % 2) FROM {} GROUP BY id % 2",
    ],
)
def test_cells_of_many_rows_are_a_large_group(banks, sql, subject, table):
    sql = sql.format(table)
    assert run_query(banks, sql, is_strict=False, subject=subject) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize("subject", ["id", "name", None])
@pytest.mark.parametrize(
    "call",
    [
        "nth_value(balance, 1) OVER (PARTITION BY id)",
        "last(region) OVER (PARTITION BY id)",
        "first_value(balance IGNORE NULLS) OVER (PARTITION BY id)",
        "first_value(balance ORDER BY fee) OVER (PARTITION BY id)",
        "first_value(balance) OVER (ORDER BY id RANGE 3 PRECEDING)",
        "lag(region IGNORE NULLS) OVER (ORDER BY id)",
        "lag(balance, 2, balance) OVER (ORDER BY id)",
        "arg_max(balance, fee) OVER (PARTITION BY id)",
        "min_by(region, name) OVER (PARTITION BY id)",
        "arg_min_null(balance, fee) OVER (PARTITION BY id)",
        "arg_min_nulls_last(balance, fee) OVER (PARTITION BY id)",
        "any_value(balance) OVER (PARTITION BY id)",
        "arbitrary(balance) OVER (PARTITION BY id)",
        "sum(balance) OVER (ORDER BY id ROWS 3 PRECEDING)",
        "sum(balance) OVER (ORDER BY id RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING)",
        "sum(balance) OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)",
        "sum(balance) FILTER (fee = 0) OVER (ORDER BY id ROWS 3 PRECEDING EXCLUDE CURRENT ROW)",
        " + ".join(f"lag(balance, {offset}) OVER (ORDER BY id)" for offset in range(24)),
    ],
)
def test_each_form_of_a_positional_call_can_be_measured(banks, call, subject):
    sql = f"SELECT max(cell) FROM (SELECT {call} AS cell FROM alliance.accounts)"
    assert run_query(banks, sql, is_strict=False, subject=subject) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT avg(cell) FROM "
        "(SELECT nth_value(balance, 7) OVER (PARTITION BY region ORDER BY id) AS cell FROM {})",
        "SELECT sum(cell) FROM "
        "(SELECT lag(balance) OVER (PARTITION BY region ORDER BY id) AS cell FROM {})",
        "SELECT count(*) FROM alliance.payments SEMI JOIN {} ON fee = amount % 2 AND id > amount",
        "SELECT max(amount) FROM alliance.payments WHERE amount < "
        "(SELECT sum(balance) FILTER (id = 7) FROM {} WHERE id % 2 = account % 2)",
    ],
)
def test_stages_compute_the_checks_of_one_job(banks, sql):
    def run_checks(plan):
        checks = plan.queries[0].group_checks
        return [list_rows(banks.escrow, check, {MIN_GROUP_SIZE_PARAMETER: 2}) for check in checks]

    request = create_request(banks, sql.format("alliance.accounts"))
    banks.stage(plan := create_plan(request))
    expected_rows = run_checks(plan)
    assert expected_rows[0][0][0] > 0
    assert run_checks(run_stages(banks, request, measures_groups=True).final) == expected_rows


@pytest.mark.parametrize(("name", "is_small"), [("lag", False), ("first_value", True)])
def test_union_of_many_window_calls_is_measured(banks, name, is_small):
    branch = f"SELECT balance - {name}(balance) OVER (ORDER BY id) AS gap FROM bank_02.accounts"
    sql = f"SELECT sum(gap) FROM ({' UNION ALL '.join([branch] * 5)})"
    expected = "small" if is_small else list_rows(banks.pooled, sql)
    assert run_query(banks, sql, is_strict=False) == expected


@pytest.mark.parametrize(
    "level_count",
    [
        6,
        pytest.param(
            9,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="each level doubles the sources"
            ),
        ),
    ],
)
def test_nested_window_calls_are_measured(banks, level_count):
    sql = "FROM bank_02.accounts"
    for _ in range(level_count):
        sql = f"SELECT id, balance - lag(balance) OVER (ORDER BY id) AS balance FROM ({sql})"
    sql = f"SELECT sum(balance) FROM ({sql})"
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


def test_copies_of_the_mode_of_distinct_values_are_a_small_group(banks):
    sql = "SELECT avg(cell) FROM (SELECT mode(balance) OVER (ORDER BY id) cell FROM {})"
    assert run_query(banks, sql.format("bank_02.accounts"), is_strict=False) == "small"


SPARSE_ACCOUNTS = "(SELECT *, if(id % 3 > 0, balance, NULL) AS sparse FROM alliance.accounts)"


@pytest.mark.parametrize("subject", ["id", "name", None])
@pytest.mark.parametrize(
    ("call", "condition"),
    [
        ("mode(fee) OVER ()", "true"),
        ("length(mode(region) OVER (PARTITION BY id % 2))", "true"),
        ("mode(balance) OVER (PARTITION BY id)", "true"),
        ("mode(fee > 0 OR sparse IS NULL) OVER ()::INT", "true"),
        ("mode(fee) FILTER (id > 3) OVER (ORDER BY id ROWS 5 PRECEDING)", "true"),
        ("fill(sparse) OVER (ORDER BY id)", "true"),
        ("median(sparse) OVER ()", "true"),
        ("quantile_cont(sparse, 0.9) OVER ()", "true"),
        ("ntile(4) OVER (ORDER BY id) + rank() OVER (ORDER BY sparse)", "true"),
        ("sum(sparse) OVER (ORDER BY id ROWS 2 PRECEDING)", "sparse IS NULL"),
        ("max(sparse) OVER ()", "sparse IS NULL"),
        ("count(bonus) OVER ()", "true"),
    ],
)
def test_window_values_of_many_subjects_are_delivered(banks, call, condition, subject):
    sql = (
        f"SELECT sum(cell) FROM (SELECT sparse, {call} AS cell FROM {SPARSE_ACCOUNTS}) "
        f"WHERE {condition}"
    )
    assert run_query(banks, sql, is_strict=False, subject=subject) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT region, count(*) FROM {0} WHERE region IN "
        "(SELECT region FROM {0} QUALIFY balance > avg(balance) OVER ()) GROUP BY 1",
        "SELECT region, count(*) FROM {0} SEMI JOIN "
        "(SELECT *, sum(balance) OVER () FROM {0} WHERE id > 7) USING (region) GROUP BY 1",
        "WITH t AS (SELECT sum(balance + 1) OVER () + max(fee) OVER () AS cell FROM {0}) "
        "SELECT sum(cell) FROM (FROM t UNION ALL FROM t UNION ALL FROM t)",
        "SELECT channel, sum(cell) FROM bank_02.payments JOIN "
        "(SELECT id, sum(balance) OVER (ORDER BY id) AS cell FROM {0}) ON id = account GROUP BY 1",
        "SELECT kind, sum(cell) FROM (SELECT 1 AS kind, max(balance) OVER () AS cell FROM {0} "
        "UNION ALL SELECT 2, balance FROM {0}) GROUP BY 1",
        "SELECT sum(cell) FROM (SELECT max(total) OVER (PARTITION BY id) AS cell FROM (SELECT id, "
        "sum(balance) OVER (ORDER BY id ROWS 99 PRECEDING EXCLUDE CURRENT ROW) AS total FROM {0}))",
    ],
)
def test_window_aggregate_below_another_operator_is_delivered(banks, sql):
    sql = sql.format("bank_02.accounts")
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize("call", ["max(bonus) OVER ()", "mode(id + 1) OVER (ORDER BY id)"])
@pytest.mark.parametrize("clause", ["JOIN ({}) ON amount = cell", "WHERE amount IN ({})"])
def test_guesses_that_match_copies_of_one_cell_are_refused(banks, clause, call):
    subquery = f"SELECT {call} AS cell FROM bank_02.accounts"
    guesses = "(SELECT 1 + amount % 2 * 54 AS amount FROM bank_02.payments)"
    sql = f"SELECT max(amount) FROM (SELECT amount FROM {guesses} {clause.format(subquery)})"
    assert run_query(banks, sql, is_strict=False) == "small"


def test_nested_window_aggregates_are_measured(banks):
    sql = "FROM bank_02.accounts"
    for _ in range(4):
        sql = f"SELECT id, balance + min(balance) OVER (ORDER BY id) AS balance FROM ({sql})"
    sql = f"SELECT sum(balance) FROM ({sql})"
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


SUBJECT_GROUPS = [
    "(SELECT id, sum(balance) AS balance, sum(bonus) AS bonus FROM alliance.accounts GROUP BY 1)",
    "(SELECT DISTINCT id, balance, bonus FROM bank_02.accounts)",
]


@pytest.mark.parametrize("groups", SUBJECT_GROUPS)
@pytest.mark.parametrize(
    ("call", "is_large"),
    [
        ("first_value(balance) OVER (ORDER BY id)", False),
        ("mode(balance) OVER (ORDER BY id)", False),
        ("sum(balance) FILTER (id = 7) OVER ()", False),
        ("sum(if(id = 7, balance, NULL)) OVER ()", False),
        ("max(bonus) OVER ()", False),
        ("lag(balance) OVER (ORDER BY id)", True),
        ("rank() OVER (ORDER BY balance)", True),
        ("sum(balance) OVER ()", True),
        ("sum(balance * 2) OVER (ORDER BY id ROWS 2 PRECEDING)", True),
        ("sum(balance) FILTER (id % 2 = 1) OVER ()", True),
    ],
)
def test_window_call_over_groups_has_the_size_of_its_inputs(banks, groups, call, is_large):
    sql = f"SELECT sum(cell) FROM (SELECT id, {call} AS cell FROM {groups}) WHERE id % 2 = 0"
    expected = list_rows(banks.pooled, sql) if is_large else "small"
    assert run_query(banks, sql, is_strict=False) == expected


@pytest.mark.parametrize(
    "call",
    [
        "first_value(total) OVER (ORDER BY region)",
        "lag(total) OVER (ORDER BY region)",
        "mode(total) OVER (PARTITION BY region)",
        "sum(total) FILTER (region = 'north') OVER ()",
        "sum(total) OVER (ORDER BY region ROWS BETWEEN 1 PRECEDING AND 1 PRECEDING)",
    ],
)
@pytest.mark.parametrize(
    "template",
    [
        "FROM {}",
        "SELECT region, max(coalesce(cell, 0)) FROM {} GROUP BY 1",
        "SELECT cell, count(*) FROM bank_02.accounts JOIN {} USING (region) GROUP BY 1",
        "SELECT a.cell, b.cell FROM {0} a, {0} b",
        "FROM {0} UNION ALL FROM {0}",
    ],
)
def test_window_call_over_large_groups_is_delivered(banks, template, call):
    totals = "SELECT region, sum(balance) AS total FROM bank_02.accounts WHERE id <> 7 GROUP BY 1"
    sql = template.format(f"(SELECT region, {call} AS cell FROM ({totals}))")
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


UNITED_ROWS = (
    "(SELECT 0 AS kind, balance AS value FROM bank_02.accounts WHERE {} UNION ALL "
    "SELECT 1, amount FROM bank_01.payments)"
)
ALLIANCE_ROWS = (
    "(SELECT (_owner = 'bank_01')::INT AS kind, balance AS value FROM alliance.accounts "
    "WHERE _owner = 'bank_01' OR {})"
)
REQUESTER_CELLS = "SELECT sum(cell) FROM (SELECT kind, {} AS cell FROM {}) WHERE kind = 1"


@pytest.mark.parametrize("rows", [UNITED_ROWS, ALLIANCE_ROWS])
@pytest.mark.parametrize(("condition", "is_large"), [("id = 7", False), ("id <> 7", True)])
@pytest.mark.parametrize(
    "call",
    [
        "max(value) OVER ()",
        "max(value + 1) OVER ()",
        "count(value) OVER ()",
        "sum(value) FILTER (value > 0) OVER ()",
        "sum(value) OVER (ORDER BY kind)",
    ],
)
def test_window_value_in_rows_of_the_requester_has_the_size_of_its_frame(
    banks, call, condition, is_large, rows
):
    sql = REQUESTER_CELLS.format(call, rows.format(condition))
    expected = list_rows(banks.pooled, sql) if is_large else "small"
    assert run_query(banks, sql, is_strict=False) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only arguments have a frame size")
@pytest.mark.parametrize("call", ["count(*) OVER ()", "rank() OVER (ORDER BY value)"])
def test_window_call_without_arguments_in_rows_of_the_requester_is_refused(banks, call):
    sql = REQUESTER_CELLS.format(call, UNITED_ROWS.format("id = 7"))
    assert run_query(banks, sql, is_strict=False) == "small"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each frame's subjects are counted")
def test_check_of_a_grand_total_has_no_distinct_window(banks):
    sql = "SELECT sum(cell) FROM (SELECT sum(balance) OVER () AS cell FROM bank_02.accounts)"
    check_sql = create_plan(create_request(banks, sql)).queries[0].group_checks[0]
    assert not re.search(r"count\(DISTINCT (?:(?!count\().)*?\) OVER", check_sql)


@pytest.mark.parametrize("rows", ["bank_02.accounts", SUBJECT_GROUPS[1]])
@pytest.mark.parametrize(
    ("template", "is_large"),
    [
        ("SELECT balance, total, count(*) FROM {} GROUP BY ALL", False),
        ("SELECT balance + total, count(*) FROM {} GROUP BY ALL", False),
        ("SELECT count(*) FROM {} WHERE id = 7 AND total > balance", False),
        ("SELECT count(*) FROM {} WHERE total > balance", True),
        ("SELECT total, count(*) FROM {} GROUP BY ALL", True),
    ],
)
def test_frame_does_not_enlarge_a_group_without_a_subject(banks, rows, template, is_large):
    sql = template.format(f"(SELECT id, balance, sum(balance) OVER () AS total FROM {rows})")
    expected = list_rows(banks.pooled, sql) if is_large else "small"
    assert run_query(banks, sql, is_strict=False, subject=None) == expected


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/window_aggregate_refuses_large_groups.md",
)
@pytest.mark.parametrize(
    "template",
    [
        "SELECT count(*) FROM bank_02.payments SEMI JOIN {} ON id = account AND total > amount",
        "SELECT count(*) FROM bank_02.payments "
        "WHERE account NOT IN (SELECT id FROM {} WHERE total < balance * 30)",
        "SELECT sum(total) FROM (FROM {0} UNION ALL FROM {0} UNION ALL FROM {0})",
    ],
)
def test_large_group_over_a_tested_or_united_window_aggregate_is_delivered(banks, template):
    sql = template.format(f"(SELECT *, sum(balance) OVER () AS total FROM {SUBJECT_GROUPS[0]})")
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/unlimited_union_branch_enlarges_group.md",
)
@pytest.mark.parametrize(
    "template",
    [
        "SELECT max(value) FROM {}",
        "SELECT cell, count(*) FROM (SELECT max(value) OVER () AS cell FROM {}) GROUP BY 1",
    ],
)
def test_maximum_of_one_subject_and_an_unlimited_table_is_refused(banks, template):
    rows = UNITED_ROWS.format("id = 7").replace("bank_01.payments", "bank_02.payments")
    assert run_query(banks, template.format(rows), is_strict=False) == "small"
