import pytest

JOINED = "FROM alliance.payments p JOIN alliance.accounts a ON a.account = p.src"

# SQL -> the uses of each column that it reads.
EXPECTED_USAGE = {
    "SELECT id FROM alliance.payments WHERE amount > 5": "id:output amount:filter",
    "SELECT count(*) FROM alliance.payments": "",
    f"SELECT a.account, sum(amount) {JOINED} WHERE amount > 5 GROUP BY 1 "
    "HAVING count(DISTINCT p._owner) > 1": (
        "src:join,group amount:filter,aggregate account:join,group"
    ),
    "SELECT name FROM alliance.payments, alliance.accounts WHERE src = account AND src > dst": (
        "src:join,filter dst:filter account:join name:output"
    ),
    # Returning one side of an equality returns the other.
    f"SELECT a.account {JOINED}": "src:join,output account:join,output",
    f"SELECT a.account {JOINED} JOIN alliance.payments q ON q.dst = p.src": (
        "src:join,output account:join,output dst:join,output"
    ),
    "SELECT i FROM range(99) r(i) WHERE i IN (SELECT id FROM alliance.payments)": "id:join,output",
    "SELECT max(amount), list(memo), median(id), avg(src) FROM alliance.payments": (
        "id:output src:aggregate amount:output memo:output"
    ),
    "SELECT arg_max(memo, amount), count(id) FILTER (kind = 'card') FROM alliance.payments": (
        "id:aggregate amount:output kind:filter memo:output"
    ),
    "SELECT kind FROM alliance.payments GROUP BY kind HAVING max(amount) > 5": (
        "amount:filter kind:group"
    ),
    "SELECT sum(src) FROM (FROM alliance.payments ORDER BY id LIMIT 5)": "id:filter src:aggregate",
    "SELECT i FROM range(99) r(i) JOIN bank_01.payments ON id BETWEEN i AND i GROUP BY i": (
        "id:join,group"
    ),
    "SELECT y FROM (VALUES (1, 1)) v(x, y) JOIN bank_01.payments ON id = x": "id:join,output",
    "SELECT src FROM bank_01.payments WHERE id IN (SELECT unnest([1]))": "id:join src:output",
    "SELECT DISTINCT kind FROM alliance.payments": "kind:output",
    "SELECT count(*) FROM (SELECT DISTINCT kind FROM alliance.payments)": "kind:group",
    "SELECT id FROM alliance.payments ORDER BY amount": "id:output amount:output",
    "SELECT src FROM alliance.payments GROUP BY src ORDER BY sum(amount)": (
        "src:group amount:aggregate"
    ),
    "SELECT sum(amount) OVER (PARTITION BY src) FROM alliance.payments": "src:group amount:output",
    "SELECT id FROM alliance.payments QUALIFY rank() OVER (PARTITION BY src ORDER BY amount) = 1": (
        "id:output src:group amount:filter"
    ),
    "WITH c AS (SELECT upper(memo) || kind AS x, id FROM alliance.payments) "
    "SELECT x FROM c UNION ALL SELECT ssn FROM bank_01.accounts": (
        "kind:output memo:output ssn:output"
    ),
    "SELECT src FROM alliance.payments EXCEPT SELECT account FROM alliance.accounts": (
        "src:output account:join,output"
    ),
    "SELECT name, (SELECT sum(amount) FROM alliance.payments WHERE src = account) "
    "FROM alliance.accounts": "account:join name:output src:join amount:aggregate",
    "SELECT (SELECT count(*) || ssn FROM alliance.payments WHERE src > account) "
    "FROM alliance.accounts": "account:join ssn:output src:join",
    "SELECT name FROM bank_01.accounts WHERE EXISTS (FROM alliance.payments WHERE src = account)": (
        "account:join name:output src:join"
    ),
    "WITH RECURSIVE r(a, b, n) AS (SELECT '', ssn, 0 FROM alliance.accounts "
    "UNION ALL SELECT b, a, n + 1 FROM r WHERE n < 1) SELECT a FROM r": "ssn:output",
    "SELECT tag FROM alliance.accounts, unnest(tags) t(tag)": "tags:join,output",
    "SELECT * FROM unnest((SELECT list(ssn) FROM alliance.accounts))": "ssn:output",
}


def format_usage(plan):
    return " ".join(f"{usage.column}:{','.join(usage.uses)}" for usage in plan.column_usage)


@pytest.mark.parametrize("sql", EXPECTED_USAGE)
def test_column_usage_lists_each_use(alliance, sql):
    assert format_usage(alliance.plan(sql)) == EXPECTED_USAGE[sql]


def test_column_that_is_only_saved_has_no_use(alliance):
    sql = "WITH s AS (SELECT id, memo FROM alliance.payments) SELECT id FROM s"
    assert format_usage(alliance.plan(sql, save=["s"])) == "id:output memo:"


def test_every_column_is_output_if_the_plan_is_not_understood(alliance):
    plan = alliance.plan(
        "SELECT round(sum(amount), $n) FROM alliance.payments WHERE src = 1", {"n": 1}
    )
    assert format_usage(plan) == "src:output amount:output"
