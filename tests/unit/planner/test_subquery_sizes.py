"""The values that an IN or EXISTS subquery selects have the size of the subjects behind them."""

import json

import pytest
from msgspec.structs import replace

from consentry.dialect.syntax import iter_nodes
from consentry.ir.plan import MIN_GROUP_SIZE_PARAMETER, GroupGuard
from consentry.planner.api import create_plan
from tests.support.planner.execution import Alliance
from tests.unit.planner.test_group_guards import (
    SIZE_MIN,
    banks,
    create_request,
    list_rows,
    run_query,
)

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


PADDED_GUESS = "guess * 1000 + id"
PADDED_BALANCES = "SELECT b.balance * 1000 + c.id FROM {0} b, {0} c"
RECURSION = "WITH RECURSIVE r(x) AS ({} UNION SELECT x FROM r) FROM r"


@pytest.mark.parametrize("table", TABLES)
@pytest.mark.parametrize(
    "test",
    [
        "NOT EXISTS (FROM {0} b WHERE b.balance = guess + 0 * a.id)",
        "NOT EXISTS (FROM {0} b WHERE b.balance = guess AND a.id >= 0)",
        "NOT EXISTS (FROM {0} b WHERE b.balance - guess + a.id = a.id)",
        "NOT EXISTS (FROM {0} b, {0} c WHERE b.balance = guess AND c.id = a.id)",
        "NOT EXISTS (FROM {0} c WHERE c.id = a.id "
        "AND EXISTS (FROM {0} b WHERE b.balance = guess + 0 * c.id))",
        "NOT EXISTS (FROM (SELECT DISTINCT balance FROM {0}) b WHERE b.balance = guess + 0 * a.id)",
        "(id < 0 OR NOT EXISTS (FROM {0} b WHERE b.balance = guess + 0 * a.id))",
        "id NOT IN (SELECT NULL::BIGINT FROM {0} b WHERE b.balance = guess)",
        "(guess, id) NOT IN (SELECT b.balance, c.id FROM {0} b, {0} c)",
        "id > ANY (SELECT -1 FROM {0} b WHERE b.balance = guess)",
        "id < ALL (SELECT -1 FROM {0} b WHERE b.balance = guess)",
        f"{PADDED_GUESS} > ANY (SELECT balance * 1000 - 1 FROM {{0}} WHERE id = 7)",
        f"{PADDED_GUESS} NOT IN ({PADDED_BALANCES})",
        f"{PADDED_GUESS} NOT IN (SELECT id + 1000 * first(balance) OVER (ORDER BY id <> 7) "
        "FROM {0})",
        f"{PADDED_GUESS} IN ({PADDED_BALANCES} EXCEPT SELECT 0)",
        f"{PADDED_GUESS} IN ({PADDED_BALANCES} INTERSECT {PADDED_BALANCES})",
        f"{PADDED_GUESS} IN ({RECURSION.format(PADDED_BALANCES)})",
        f"{PADDED_GUESS} NOT IN (SELECT coalesce(b.balance * 1000 + l.range, 0) "
        "FROM (SELECT account AS range, 1 AS k FROM bank_02.payments) l "
        "FULL JOIN (SELECT balance, 1 AS k FROM {0}) b USING (k))",
        "id NOT IN (SELECT coalesce(l.account, b.id) FROM (FROM {0} WHERE balance = 1259) b "
        "FULL JOIN (SELECT account, 8 AS k FROM bank_02.payments WHERE account < 5) l "
        "ON b.id = l.k)",
        "list_contains((SELECT list(balance) FROM {0}), guess)",
        "(SELECT count(*) FROM {0} b WHERE b.balance = guess + 0 * a.id) = 0",
    ],
)
def test_padded_guesses_are_refused(banks, test, table):
    assert run_guesses(banks, test, table) == "small"


@pytest.mark.parametrize(
    "test",
    [
        "NOT EXISTS (FROM {0} a WHERE a.id = p.account AND a.balance < 1300)",
        "NOT EXISTS (FROM {0} a WHERE a.id = p.account AND a.balance < p.amount * 6)",
        "NOT EXISTS (FROM {0} a JOIN bank_02.lists l USING (id) WHERE l.id = p.account)",
        "(amount > 9 OR EXISTS (FROM {0} a WHERE a.id = p.account AND a.fee < p.amount))",
        "account NOT IN (SELECT wide FROM {0} WHERE wide = 7)",
        "account NOT IN (SELECT id FROM {0} JOIN {0} b USING (id) WHERE b.fee > 0)",
        "account NOT IN (SELECT id FROM {0} GROUP BY id HAVING sum(fee) > 0)",
        "account NOT IN (SELECT id FROM {0} WHERE fee > 0 UNION SELECT 3)",
        "account NOT IN (SELECT id FROM {0} ORDER BY balance LIMIT 3)",
        "account NOT IN (SELECT id FROM {0} QUALIFY sum(fee) OVER (PARTITION BY id) > 0)",
        "account IN (SELECT id FROM {0} INTERSECT SELECT id FROM {0} WHERE fee = 0)",
    ],
)
@pytest.mark.parametrize("table", TABLES)
def test_subquery_on_a_key_passes(banks, test, table):
    sql = f"SELECT channel, count(*) FROM bank_02.payments p WHERE {test.format(table)} GROUP BY 1"
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize("condition", ["guess + 0 * a.id", "guess AND b.id <> a.id"])
def test_semi_join_with_padded_guesses_is_refused(banks, condition):
    sql = (
        "SELECT guess, count(*) FROM (SELECT amount + 1100 AS guess FROM bank_01.payments) "
        f"CROSS JOIN {TABLES[0]} a SEMI JOIN {TABLES[0]} b ON b.balance = {condition} GROUP BY 1"
    )
    assert run_query(banks, sql, is_strict=False) == "small"


@pytest.mark.parametrize(
    "template",
    [
        "SELECT k, count(*) FROM (SELECT {} AS k {} UNION ALL SELECT {} {}) GROUP BY 1",
        "SELECT {}, count(*) {} GROUP BY 1 UNION SELECT {}, count(*) {} GROUP BY 1",
    ],
)
def test_branch_without_a_subquery_has_the_size_of_its_own_rows(banks, template):
    source = "FROM bank_02.payments"
    selection = f"{source} WHERE account IN (SELECT id FROM {TABLES[0]})"
    sql = template.format("-1", selection, "-2", source)
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)
    for first_key, second_key in (("amount", "-2"), ("-1", "amount"), ("account % 9", "-2")):
        sql = template.format(first_key, selection, second_key, source)
        assert run_query(banks, sql, is_strict=False) == "small"


ACCOUNTS, PAYMENTS = "bank_02.accounts", "bank_02.payments"


@pytest.mark.parametrize(
    "clause",
    [
        "SEMI JOIN {0} a ON a.id = p.account AND a.balance > p.amount",
        "SEMI JOIN {0} a ON a.id = p.account AND a.balance + p.amount > 0",
        "SEMI JOIN {0} a ON a.id = p.account AND a.region <> p.channel",
        "WHERE amount < ANY (SELECT balance FROM {0} WHERE id = account)",
        "WHERE EXISTS (FROM {0} WHERE id = account AND balance > amount)",
        "WHERE account = 0 OR account IN (SELECT id FROM {0} WHERE id > 0)",
        "WHERE account IN (SELECT id FROM {0} WHERE id > 0 UNION SELECT 0)",
    ],
)
@pytest.mark.parametrize("table", TABLES)
def test_many_matched_keys_of_few_subjects_are_refused(banks, clause, table):
    sql = f"SELECT channel, sum(amount) FROM {PAYMENTS} p {clause.format(table)} GROUP BY 1"
    assert run_query(banks, sql, is_strict=False, subject="region") == "small"
    assert run_query(banks, sql, is_strict=False, subject="name") == list_rows(banks.pooled, sql)


def test_matched_subjects_of_the_requester_do_not_complete_a_group(banks):
    sql = (
        "SELECT count(*) FROM bank_02.payments WHERE payment_id IN "
        "(SELECT id FROM alliance.accounts WHERE _owner = 'bank_01' OR id < {})"
    )
    assert run_query(banks, sql.format(SIZE_MIN - 1), is_strict=False) == "small"
    for passing_sql in map(sql.format, (0, SIZE_MIN)):
        assert run_query(banks, passing_sql, False) == list_rows(banks.pooled, passing_sql)


AVERAGE = "(SELECT avg(balance) FROM {0})"


@pytest.mark.parametrize(
    "test",
    [
        "EXISTS (FROM {0} WHERE balance > 1100)",
        "account IN (SELECT a.id FROM {0} a LEFT JOIN {0} b ON a.id = b.id AND b.fee > 0)",
        "account IN (SELECT id FROM bank_02.lists LEFT JOIN (FROM {0} WHERE fee > 0) USING (id))",
        "account IN (SELECT id FROM {0} WHERE fee > 0 UNION SELECT unnest(range(20)))",
        "account IN (SELECT id FROM {0} WHERE id < 5 UNION ALL SELECT unnest(range(5, 10)))",
        f"account NOT IN (SELECT id FROM {{0}} WHERE balance > {AVERAGE})",
        f"NOT EXISTS (FROM {{0}} WHERE id = account AND balance > {AVERAGE})",
        f"payment_id NOT IN (SELECT payment_id FROM {PAYMENTS} WHERE amount * 9 > {AVERAGE})",
    ],
)
@pytest.mark.parametrize("table", TABLES)
def test_subquery_that_no_single_subject_decides_passes(banks, test, table):
    sql = f"SELECT channel, count(*) FROM {PAYMENTS} WHERE {test.format(table)} GROUP BY 1"
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)
    sql = (
        f"SELECT k, count(*) FROM (SELECT 1 AS k FROM {PAYMENTS} WHERE {test.format(table)} "
        f"UNION ALL SELECT 2 FROM {PAYMENTS}) GROUP BY 1"
    )
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize(
    "test",
    [
        "EXISTS (FROM {0} WHERE id = 7 AND balance > 1100)",
        "EXISTS (FROM {0} a, {0} b WHERE a.id = 7)",
        "NOT EXISTS (FROM {0} WHERE id = 7 AND balance < 1100)",
        "account IN (SELECT id FROM {0} WHERE id < 5 UNION ALL SELECT unnest(range(9)))",
        *(
            f"account NOT IN (SELECT id FROM {{0}} WHERE balance < ({scalar}))"
            for scalar in (
                "SELECT avg(balance) FROM {0} WHERE id = 7",
                "SELECT avg(balance) FILTER (id = 7) FROM {0}",
                "SELECT list(balance ORDER BY id)[8] FROM {0}",
                "SELECT min(balance) FROM alliance.accounts WHERE id = 7 OR _owner = 'bank_01'",
                "SELECT max(balance) FROM (SELECT balance FROM {0} WHERE id = 7 EXCEPT SELECT 0)",
            )
        ),
    ],
)
@pytest.mark.parametrize("table", TABLES)
def test_subquery_that_few_subjects_decide_is_refused(banks, test, table):
    sql = f"SELECT count(*) FROM {PAYMENTS} WHERE {test.format(table)}"
    assert run_query(banks, sql, is_strict=False) == "small"


@pytest.mark.parametrize(
    "clause",
    [
        "WHERE region IN (SELECT region FROM {0} WHERE id > 7)",
        "WHERE region IN (SELECT DISTINCT region FROM {0} WHERE id > 7)",
        "WHERE region IN (SELECT region FROM {0} GROUP BY 1 HAVING sum(balance) > 9000)",
        "WHERE EXISTS (FROM {0} b WHERE b.id > 7 AND b.region = a.region)",
        "SEMI JOIN {0} b ON b.id <> a.id AND b.region = a.region",
    ],
)
@pytest.mark.parametrize("outer_table", [ACCOUNTS, "bank_03.accounts"])
@pytest.mark.parametrize("table", TABLES)
def test_grouping_by_a_tested_value_of_many_subjects_passes(banks, clause, outer_table, table):
    sql = f"SELECT region, count(*) FROM {outer_table} a {clause.format(table)} GROUP BY 1"
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize(
    "test",
    [
        f"amount < {AVERAGE}",
        "EXISTS (FROM {0})",
        "if(amount > 0, 'north', '') IN (SELECT region FROM {0})",
        "channel NOT IN (SELECT DISTINCT region FROM {0} WHERE id > 7)",
    ],
)
def test_subjects_of_a_subquery_do_not_enlarge_a_group_of_one_row(banks, test):
    rows = f"FROM {PAYMENTS} WHERE {test.format(ACCOUNTS)}"
    for branch in ("", f"UNION ALL FROM {PAYMENTS} WHERE EXISTS (FROM {ACCOUNTS})"):
        sql = f"SELECT amount, count(*) FROM ({rows} {branch}) GROUP BY 1"
        assert run_query(banks, sql, is_strict=False) == "small"


@pytest.mark.parametrize(
    "test",
    [
        pytest.param(
            "region IN (SELECT region FROM {0} WHERE id % 2 = 0 UNION SELECT 'south')",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the size is not proved"
            ),
        ),
        "id NOT IN (SELECT coalesce(l.id, a.id) FROM (FROM {0} WHERE fee > 0) a "
        "FULL JOIN bank_02.lists l ON a.id = l.id)",
        "id NOT IN (SELECT id FROM bank_02.lists FULL JOIN (FROM {0} WHERE fee > 0) USING (id))",
    ],
)
def test_safe_subquery_without_a_proof_passes(banks, test):
    sql = f"SELECT region, count(*) FROM {ACCOUNTS} WHERE {test.format(ACCOUNTS)} GROUP BY 1"
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize("table", TABLES)
@pytest.mark.parametrize(
    "clause",
    [
        "WHERE account NOT IN (SELECT id FROM {} WHERE region <> 'north')",
        "WHERE account NOT IN (SELECT if(region = 'north', -1, id) FROM {})",
        "WHERE account NOT IN (SELECT id FROM {} ORDER BY region = 'north' LIMIT 21)",
        "WHERE (account IN (SELECT id FROM {} WHERE region <> 'north')) IS NOT TRUE",
        "WHERE NOT EXISTS (FROM {} WHERE id = account AND region <> 'north')",
        "WHERE NOT EXISTS (FROM {} WHERE id = account AND region <> if(amount > 0, 'north', ''))",
        "ANTI JOIN {} ON id = account AND region <> 'north'",
        "ANTI JOIN {} ON id = account AND region <> if(amount > 0, 'north', '')",
        "ANTI JOIN {} ON id = account AND region = if(amount > 0, 'south', '')",
        f"WHERE account IN (SELECT account FROM {PAYMENTS} "
        "LEFT JOIN (FROM {} WHERE region <> 'north') ON id = account WHERE id IS NULL)",
    ],
)
def test_many_unmatched_keys_of_one_subject_are_refused(banks, clause, table):
    sql = f"SELECT sum(amount) FROM {PAYMENTS} {clause.format(table)}"
    assert run_query(banks, sql, is_strict=False, subject="region") == "small"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the filter withholds the subjects")
@pytest.mark.parametrize(
    "test",
    [
        "NOT EXISTS (FROM {0} a WHERE a.wide = p.account AND a.balance < p.amount * 6)",
        "account NOT IN (SELECT wide FROM {0} WHERE fee > 0)",
    ],
)
def test_unmatched_keys_of_many_filtered_subjects_are_delivered(banks, test):
    sql = f"SELECT channel, count(*) FROM {PAYMENTS} p WHERE {test.format(ACCOUNTS)} GROUP BY 1"
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


@pytest.fixture(scope="module")
def customers():
    """Each customer has 20 accounts. Half of the payments name an account that does not exist."""
    return Alliance(
        ("bank_02",),
        f"CREATE TABLE {ACCOUNTS} AS SELECT i AS id, i // 20 AS customer FROM range(600) t(i);"
        f"CREATE TABLE {PAYMENTS} AS SELECT i::INT AS account, i // 20 AS customer "
        "FROM range(1200) t(i);",
    )


@pytest.mark.parametrize(
    "clause",
    [
        "WHERE account NOT IN (SELECT id FROM {})",
        "WHERE account > 99 AND NOT EXISTS (FROM {} WHERE id = account)",
        "WHERE NOT EXISTS (SELECT 1 FROM {} a WHERE id = account AND a._owner = p._owner)",
        "ANTI JOIN {} ON id = account",
        "WHERE account < 600 AND customer NOT IN (SELECT customer FROM {} WHERE id < 99)",
        "WHERE account < 9 OR account IN (SELECT id FROM {} WHERE customer > 9)",
    ],
)
def test_unmatched_keys_that_no_single_subject_can_have_are_delivered(customers, clause):
    sql = f"SELECT count(*) FROM alliance.payments p {clause.format('alliance.accounts')}"
    rows = run_query(customers, sql, is_strict=False, subject="customer")
    assert rows == list_rows(customers.pooled, sql)


@pytest.mark.parametrize(("outer_table", "key"), [(ACCOUNTS, "id"), (PAYMENTS, "account")])
@pytest.mark.parametrize(("operator", "is_large"), [("=", True), ("<>", False)])
def test_outer_rows_count_the_subjects_of_unmatched_keys(
    customers, outer_table, key, operator, is_large
):
    sql = (
        f"SELECT count(*) FROM {outer_table} WHERE {key} < 600 "
        f"AND {key} NOT IN (SELECT id FROM {ACCOUNTS} WHERE customer {operator} 7)"
    )
    rows = run_query(
        customers, sql, False, subject="customer", other_subjects={"payments": "customer"}
    )
    assert rows == (list_rows(customers.pooled, sql) if is_large else "small")


@pytest.mark.parametrize(
    "test",
    [
        "EXISTS (FROM {0} WHERE id = 7 AND balance = guess + 0 * amount)",
        "guess IN (SELECT balance FROM {0} WHERE id = 7)",
        "guess IN (SELECT balance FROM {0} WHERE id = 7 EXCEPT SELECT 0)",
        "guess IN (SELECT max(balance) FROM {0} WHERE id = 7)",
        "guess = (SELECT max(balance) FROM {0} WHERE id = 7 + 0 * amount)",
        "guess = (SELECT sum(balance) FILTER (id = 7) FROM {0})",
        "guess = (SELECT sum(balance) FILTER (id = 7) FROM {0} WHERE id > 0 * amount)",
    ],
)
@pytest.mark.parametrize(
    "template",
    [
        "SELECT max(guess) FROM ({} UNION ALL SELECT 0)",
        "SELECT max(guess) FROM ({} UNION ALL SELECT NULL FROM bank_02.payments)",
        "SELECT guess, count(*) FROM ({} UNION ALL "
        "SELECT 1259 + amount % 2 FROM bank_01.payments) GROUP BY 1",
    ],
)
def test_uncounted_rows_of_a_union_do_not_complete_a_subquery(banks, template, test):
    matches = (
        "SELECT guess FROM (SELECT 1259 + amount % 2 AS guess, amount FROM bank_01.payments) "
        f"WHERE {test.format(ACCOUNTS)}"
    )
    assert run_query(banks, template.format(matches), is_strict=False) == "small"


@pytest.mark.parametrize(
    "clause",
    [
        "WHERE guess <= ({})",
        "WHERE guess <= ({} WHERE id > 0 * amount)",
        "JOIN ({} GROUP BY id % 2) ON guess <= total",
        ", ({}) ORDER BY abs(guess - total) LIMIT 60",
    ],
)
def test_filter_narrows_an_aggregate_that_only_selects_rows(banks, clause):
    subquery = f"SELECT sum(balance) FILTER (id = 7) AS total FROM {ACCOUNTS}"
    sql = (
        "SELECT max(guess) FROM (SELECT guess FROM (SELECT 1259 + amount % 2 AS guess, amount "
        f"FROM bank_01.payments) {clause.format(subquery)})"
    )
    assert run_query(banks, sql, is_strict=False) == "small"
    sql = sql.replace("id = 7", "id > 7")
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


def test_subjects_without_a_filtered_row_are_counted(banks):
    sql = (
        f"SELECT count(*) FROM (SELECT id FROM {ACCOUNTS} GROUP BY id "
        "HAVING count(*) FILTER (fee > 0) = 0)"
    )
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize("branch", ["balance FROM {0}", "amount FROM bank_02.payments"])
@pytest.mark.parametrize(
    "test",
    [
        "account IN (SELECT id FROM {0})",
        "amount < (SELECT avg(balance) FROM {0})",
        "amount < (SELECT avg(balance) FROM {0} WHERE id % 2 = account % 2)",
    ],
)
def test_each_large_branch_of_a_union_with_a_subquery_is_delivered(banks, test, branch):
    sql = (
        "SELECT kind, sum(amount) FROM (SELECT 'a' AS kind, amount FROM bank_02.payments "
        f"WHERE {test} UNION ALL SELECT 'b', {branch}) GROUP BY 1"
    ).format(ACCOUNTS)
    rows = run_query(banks, sql, is_strict=False, other_subjects={"payments": "account"})
    assert rows == list_rows(banks.pooled, sql)


@pytest.mark.parametrize(
    ("bound", "is_large"), [(0, True), (19000, True), (19900, True), (19990, True), (19991, False)]
)
def test_residual_matches_count_inside_and_outside_the_sample(bound, is_large):
    loaded = Alliance(
        ("bank_02",),
        "CREATE TABLE bank_02.accounts AS SELECT i AS id, 1 AS region FROM range(20000) t(i);"
        f"CREATE TABLE bank_02.payments AS SELECT {bound} AS amount, 1 AS origin FROM range(20);",
    )
    sql = (
        f"SELECT count(*) FROM bank_02.payments SEMI JOIN {ACCOUNTS} "
        "ON region = origin AND id >= amount"
    )
    assert run_query(loaded, sql, is_strict=False) == ([(20,)] if is_large else "small")


def count_check_rows(clause, row_count, credit_interval=20):
    """Return the rows that all operators of a check emit. 1 in `credit_interval` accounts match."""
    loaded = Alliance(
        ("bank_02",),
        f"CREATE TABLE {ACCOUNTS} AS SELECT i AS id, 1 AS region, "
        f"if(i % {credit_interval} = 0, {row_count} + i, 0) AS credit "
        f"FROM range({row_count}) t(i);"
        f"CREATE TABLE {PAYMENTS} AS SELECT i AS amount, 1 AS origin FROM range({row_count}) t(i);",
    )
    loaded.stage(plan := create_plan(create_request(loaded, f"SELECT count(*) FROM {clause}")))
    sql = plan.queries[0].group_checks[0].replace(f"${MIN_GROUP_SIZE_PARAMETER}", str(SIZE_MIN))
    ((_, profile),) = loaded.escrow.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {sql}").fetchall()
    return sum(node.get("intermediate_rows", 0) for node in iter_nodes(json.loads(profile)))


@pytest.mark.parametrize(
    "template",
    [
        "{} SEMI JOIN {} ON {}",
        pytest.param(
            "{} WHERE EXISTS (FROM {} WHERE {})",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the subquery itself has every pair"
            ),
        ),
    ],
)
def test_check_of_a_selective_inequality_emits_a_linear_row_count(template):
    clause = template.format(PAYMENTS, ACCOUNTS, "region = origin AND credit > amount")
    assert count_check_rows(clause, 4000) / count_check_rows(clause, 1000) < 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a branch lacks the limited table")
def test_union_of_a_limited_join_and_an_unlimited_table_is_delivered(banks):
    sql = (
        f"SELECT kind, count(*) FROM (SELECT 1 AS kind FROM bank_02.payments JOIN {ACCOUNTS} "
        "ON id = account UNION ALL SELECT 2 FROM bank_02.payments) GROUP BY 1"
    )
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize("other_subjects", [{}, {"payments": "account"}])
@pytest.mark.parametrize(
    ("condition", "is_large"),
    [
        ("account IN (SELECT id FROM {} WHERE customer = 7)", False),
        ("EXISTS (FROM {} a WHERE id = account AND a.customer = 7)", False),
        ("account NOT IN (SELECT id FROM {} WHERE customer <> 7)", False),
        ("account IN (SELECT id FROM {} WHERE customer > 7)", True),
        ("EXISTS (FROM {} a WHERE id = account AND a.customer > 7)", True),
    ],
)
def test_subquery_in_an_aggregate_filter_has_its_own_size(
    customers, condition, is_large, other_subjects
):
    sql = (
        f"SELECT sum(account) FILTER ({condition.format(ACCOUNTS)}) FROM {PAYMENTS} "
        "WHERE account < 600"
    )
    rows = run_query(customers, sql, False, subject="customer", other_subjects=other_subjects)
    assert rows == (list_rows(customers.pooled, sql) if is_large else "small")


@pytest.fixture(scope="module")
def payers():
    """Each customer has 20 accounts, and each account gets a payment from another customer."""
    return Alliance(
        ("bank_01", "bank_02"),
        f"CREATE TABLE {ACCOUNTS} AS SELECT i AS id, i // 20 AS customer FROM range(600) t(i);"
        f"CREATE TABLE {PAYMENTS} AS SELECT i AS account, i % 30 AS customer FROM range(600) t(i);"
        f"CREATE TABLE bank_01.accounts AS FROM {ACCOUNTS};"
        f"CREATE TABLE bank_01.payments AS FROM {PAYMENTS};",
    )


IS_TARGET = f"account IN (SELECT id FROM {ACCOUNTS} WHERE customer = 7)"
IS_NOT_OTHER = f"account NOT IN (SELECT id FROM {ACCOUNTS} WHERE customer <> 7)"
OUTER_SUBJECT_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/outer_subjects_pass_subquery_size.md"
)


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT sum(account) FILTER ({IS_TARGET}) FROM {PAYMENTS}",
        f"SELECT max(cell) FROM (SELECT sum(account) FILTER ({IS_TARGET}) OVER () AS cell "
        f"FROM {PAYMENTS})",
        f"SELECT sum(account) FROM (SELECT account // 2 AS account FROM {PAYMENTS}) "
        f"WHERE {IS_NOT_OTHER}",
        f"SELECT sum(account) FROM {PAYMENTS} p ANTI JOIN {ACCOUNTS} a "
        "ON id = account // 2 AND a.customer <> 7 + 0 * p.customer",
        pytest.param(  # Each account has one payer
            f"SELECT sum(account) FROM {PAYMENTS} WHERE {IS_NOT_OTHER}", marks=OUTER_SUBJECT_FAILURE
        ),
    ],
)
def test_payments_of_many_subjects_to_one_subject_are_refused(payers, sql):
    options = {"subject": "customer", "other_subjects": {"payments": "customer"}}
    assert run_query(payers, sql, False, **options) == "small"


@pytest.mark.parametrize("key", ["account", "account // 2"])
@pytest.mark.parametrize("table", [PAYMENTS, "alliance.payments"])
def test_unmatched_keys_of_the_same_column_are_delivered(payers, table, key):
    subquery = f"SELECT {key} FROM {table} WHERE customer = 7"
    sql = f"SELECT count(*) FROM {table} WHERE {key} NOT IN ({subquery})"
    rows = run_query(payers, sql, False, other_subjects={"payments": "customer"})
    assert rows == list_rows(payers.pooled, sql)


@pytest.mark.parametrize(
    "template",
    [
        "SELECT count(*) FROM bank_02.payments WHERE account // 2 {}",
        "SELECT _owner, count(*) FROM alliance.payments WHERE account {} GROUP BY 1",
    ],
)
@pytest.mark.parametrize(
    "condition",
    [
        f"IN (SELECT id FROM {ACCOUNTS} WHERE customer <> 7)",
        pytest.param(
            f"NOT IN (SELECT id FROM {ACCOUNTS} WHERE customer = 7)", marks=OUTER_SUBJECT_FAILURE
        ),
    ],
)
def test_keys_of_many_third_party_subjects_are_delivered(payers, condition, template):
    sql = template.format(condition)
    options = {"subject": "customer", "other_subjects": {"payments": "customer"}}
    assert run_query(payers, sql, False, **options) == list_rows(payers.pooled, sql)


@pytest.mark.parametrize("call_count", [1, 4])
@pytest.mark.parametrize("test", [f"NOT {IS_TARGET}", f"NOT {IS_NOT_OTHER}"])
def test_window_filter_that_selects_many_subjects_is_delivered(payers, test, call_count):
    calls = (f"sum(account + {index}) FILTER ({test}) OVER ()" for index in range(call_count))
    sql = f"SELECT max(cell) FROM (SELECT {' + '.join(calls)} AS cell FROM {PAYMENTS})"
    options = {"subject": "customer", "other_subjects": {"payments": "customer"}}
    assert run_query(payers, sql, False, **options) == list_rows(payers.pooled, sql)


@pytest.mark.parametrize(
    ("outer_owner", "inner_owner", "operator", "is_large"),
    [
        ("bank_01", "bank_02", "<>", False),
        (None, "bank_02", "<>", False),
        (None, None, "<>", False),
        ("bank_01", "bank_01", "=", True),
    ],
)
def test_subjects_of_the_requester_count_only_for_its_own_unmatched_keys(
    payers, outer_owner, inner_owner, operator, is_large
):
    condition = "true" if outer_owner else "_owner = 'bank_01'"
    sql = (
        f"SELECT count(*) FROM {outer_owner or 'alliance'}.payments WHERE {condition} "
        f"AND account NOT IN (SELECT id FROM {inner_owner or 'alliance'}.accounts "
        f"WHERE customer {operator} 7)"
    )
    request = payers.create_request(sql, subjects={"accounts": "customer", "payments": "customer"})
    guard = GroupGuard(((outer_owner, "payments"), (inner_owner, "accounts")), ("bank_01",), False)
    payers.stage(plan := create_plan(replace(request, group_guard=guard)))
    checks = (
        list_rows(payers.escrow, check_sql, {MIN_GROUP_SIZE_PARAMETER: SIZE_MIN})
        for check_sql in plan.queries[0].group_checks
    )
    assert all(size >= SIZE_MIN for ((size, _, _),) in checks if size is not None) == is_large


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no sample has enough matches")
def test_check_of_an_inequality_that_few_subjects_pass_emits_a_linear_row_count():
    clause = f"{PAYMENTS} SEMI JOIN {ACCOUNTS} ON region = origin AND credit > amount"
    small, large = (count_check_rows(clause, count, 2000) for count in (20000, 80000))
    assert large / small < 5


@pytest.mark.parametrize(
    ("condition", "is_large"),
    [
        ("b.id % 20 = a.id % 20 AND b.customer >= a.customer", True),
        ("b.id = a.id AND b.customer >= a.customer AND a.customer = 7", False),
        ("b.id % 20 = a.id % 20 AND a.customer = 7", False),
        ("b.id % 20 = a.id % 20 AND b.customer = 7", False),
        ("b.id % 20 = a.id % 20 AND b.customer = 7 AND b.id > a.id", False),
    ],
)
@pytest.mark.parametrize("join", ["JOIN", "SEMI JOIN"])
def test_each_hop_of_a_semi_join_with_an_inequality_is_counted(payers, join, condition, is_large):
    sql = (
        f"SELECT count(*) FROM {PAYMENTS} p SEMI JOIN (SELECT a.* FROM {ACCOUNTS} a {join} "
        f"{ACCOUNTS} b ON {condition}) h ON h.id = p.account AND h.id > p.customer"
    )
    expected = list_rows(payers.pooled, sql) if is_large else "small"
    assert run_query(payers, sql, False, subject="customer") == expected


@pytest.mark.parametrize(("last_bound", "is_large"), [(12, True), (40, False)])
def test_each_of_many_filtered_calls_needs_the_subquery_size(banks, last_bound, is_large):
    calls = ", ".join(f"sum(amount) FILTER (account > {i})" for i in (*range(24), last_bound))
    sql = f"SELECT {calls} FROM bank_02.payments WHERE account IN (SELECT id FROM {ACCOUNTS})"
    expected = list_rows(banks.pooled, sql) if is_large else "small"
    assert run_query(banks, sql, is_strict=False) == expected


@pytest.mark.parametrize("call_count", [9, 12, 24])
def test_many_filtered_calls_over_a_subquery_are_delivered(banks, call_count):
    calls = ", ".join(f"sum(balance) FILTER (id > {index})" for index in range(call_count))
    sql = f"SELECT {calls} FROM {ACCOUNTS} WHERE id IN (SELECT id FROM {ACCOUNTS} WHERE fee = 0)"
    assert run_query(banks, sql, is_strict=False) == list_rows(banks.pooled, sql)


OTHER_SUBQUERY_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each FILTER needs the size of every subquery"
)


@pytest.mark.parametrize(
    "regions",
    [["north"], ["south"], pytest.param(["north", "south"], marks=OTHER_SUBQUERY_FAILURE)],
)
def test_filter_does_not_need_the_subquery_size_of_another_call(banks, regions):
    calls = ", ".join(
        f"count(*) FILTER (account IN (SELECT id FROM {ACCOUNTS} WHERE region = '{region}'))"
        for region in regions
    )
    sql = f"SELECT {calls} FROM bank_02.payments"
    assert run_query(banks, sql, False, subject="name") == list_rows(banks.pooled, sql)


@pytest.mark.parametrize(
    "template",
    [
        "SELECT _owner, count(*) FROM alliance.accounts WHERE {} GROUP BY 1",
        pytest.param(
            "SELECT _owner, count(*) FILTER ({}) FROM alliance.accounts GROUP BY 1",
            marks=OUTER_SUBJECT_FAILURE,
        ),
    ],
)
def test_count_of_matches_per_owner_is_delivered(banks, template):
    sql = template.format("id IN (SELECT id FROM alliance.accounts WHERE region = 'north')")
    assert run_query(banks, sql, False, subject="name") == list_rows(banks.pooled, sql)
