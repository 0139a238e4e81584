"""What needs no waiver under an owner's limits, and what the escrow then checks.

bank_01 requests and receives the result. bank_02 sets `min_group_size` for `accounts`.
"""

import pytest
from msgspec.structs import replace

from consentry.contracts.parameters import create_parameters
from consentry.ir.plan import MIN_GROUP_SIZE_PARAMETER, FormRequest, GroupGuard
from consentry.model.errors import InvalidContractError
from consentry.planner.api import create_plan, find_aggregation_violation
from tests.support.planner.execution import Alliance, fetch_table

SIZE_MIN = 10
# Each bank has 20 customers in each of the regions north and south. Customer 7 of bank_02 is the
# target: it is alone in the region isle, and alone in having a bonus and a fee.
OWNER_SQL = """
CREATE TABLE {owner}.accounts AS SELECT
    i AS id, CAST(1000 + 37 * i AS DECIMAL(18, 2)) AS balance,
    CASE WHEN i = 7 THEN 'isle' WHEN i % 2 = 0 THEN 'north' ELSE 'south' END AS region,
    CASE WHEN i = 7 THEN 55 END AS bonus, CASE WHEN i = 7 THEN 9 ELSE 0 END AS fee,
    CAST(i AS DECIMAL(38, 2)) AS wide, 'name ' || i AS name
FROM range({start}, {start} + 42) t(i);
CREATE TABLE {owner}.payments AS SELECT
    i AS payment_id, {start} + i % 42 AS account, i + 1 AS amount, ['card', 'wire'][i // 126 + 1] AS
    channel, TIMESTAMP '2026-10-01' + to_days(CAST(i // 126 * 40 AS INTEGER)) AS paid_at
FROM range(252) t(i);
CREATE TABLE {owner}.lists AS
SELECT 7 AS id, 'with' AS label, 1 AS weight UNION ALL
SELECT i, label, 1 FROM range(10, 30) t(i), (VALUES ('with'), ('without')) v(label);
"""
STARTS = {"bank_01": 100, "bank_02": 0, "bank_03": 200}
VALUES = {"x": 1000, "ids": list(range(8, 30)), "since": "2026-01-01"}
SUM = "SELECT sum(balance) FROM bank_02.accounts"
BY_REGION = "SELECT region, sum(balance) FROM bank_02.accounts {} GROUP BY region {}"
PAYMENTS = "alliance.accounts a JOIN alliance.payments p ON p.account = a.id"


@pytest.fixture(scope="module")
def banks():
    setup_sql = "".join(OWNER_SQL.format(owner=o, start=s) for o, s in STARTS.items())
    return Alliance(tuple(STARTS), setup_sql)


def create_request(
    banks, sql, uncounted=("bank_01",), subject="id", omits=False, other_subjects=None
):
    subjects = {"accounts": subject} | (other_subjects or {})
    request = banks.create_request(sql, VALUES, subjects=subjects)
    tables = tuple(
        (item.owner, item.table)
        for item in request.tables
        if item.table in subjects and item.owner in (None, "bank_02")
    )
    return replace(request, group_guard=GroupGuard(tables, uncounted, omits))


def find_violation(banks, sql, **options):
    request = create_request(banks, sql, **options)
    guard = request.group_guard
    parameters = create_parameters(VALUES)
    return find_aggregation_violation(
        FormRequest(request, parameters, guard.tables, guard.uncounted_members)
    )


def run_query(banks, sql, **options):
    """Return the sorted result rows, or the check that fails."""
    plan = create_plan(create_request(banks, sql, **options))
    banks.stage(plan, VALUES)
    values = VALUES | {MIN_GROUP_SIZE_PARAMETER: SIZE_MIN}
    (query,) = plan.queries
    failure = banks.find_group_failure(plan, SIZE_MIN, VALUES)
    return failure or list_rows(banks.escrow, query.sql, values)


def list_rows(connection, sql, values=VALUES):
    columns = fetch_table(connection, sql, values)[1].columns
    return sorted(zip(*(column.to_pylist() for column in columns), strict=True), key=repr)


@pytest.mark.parametrize("subject", ["id", None])
@pytest.mark.parametrize(
    "sql",
    [
        SUM,
        "SELECT _owner, count(*), count(1), count(bonus), avg(balance) FROM alliance.accounts "
        "GROUP BY ALL",
        "SELECT DISTINCT upper(region) FROM alliance.accounts WHERE region LIKE '%th'",
        BY_REGION.format(
            "WHERE id <> 7 AND balance BETWEEN $x AND 1e6", "HAVING sum(balance) > 1.5"
        ),
        BY_REGION.format("WHERE id IN $ids", "ORDER BY 2 DESC LIMIT 1"),
        BY_REGION.format("WHERE id = 8 OR id > 9", "HAVING sum(balance) / count(*) > 1e9"),
        "SELECT region, round(100 * sum(balance) / sum(sum(balance)) OVER (), 1) "
        "FROM alliance.accounts WHERE region IN ('north', 'south') GROUP BY 1",
        f"SELECT region, date_trunc('month', paid_at), count(*), count(DISTINCT a.id), avg(amount) "
        f"FROM {PAYMENTS} WHERE region <> 'isle' AND paid_at >= $since GROUP BY ALL",
        f"WITH j AS (SELECT * FROM {PAYMENTS} AND a._owner = p._owner) "
        "SELECT channel, sum(amount) FROM j GROUP BY 1",
        "SELECT channel, count(p.account), sum(amount) FROM bank_02.accounts a, bank_02.payments p "
        "WHERE a.id = p.account AND paid_at < DATE '2027-01-01' - INTERVAL 1 DAY GROUP BY 1",
        "SELECT count(l.id), count(*) FROM bank_02.accounts LEFT JOIN bank_03.lists l USING (id)",
        f"{SUM} WHERE id IN (SELECT id FROM bank_01.lists WHERE label = 'without')",
        f"{SUM} JOIN bank_01.lists USING (id) WHERE label = 'without'",
    ],
)
def test_ordinary_query_is_proved_safe_and_returns_the_pooled_rows(banks, sql, subject):
    assert find_violation(banks, sql, subject=subject) is None
    assert run_query(banks, sql, subject=subject) == list_rows(banks.pooled, sql)


UNSAFE_QUERIES = {
    "SELECT unnest(arg_min(t::VARCHAR, [''], 100000)) FROM bank_02.accounts t": "not that of one",
    "SELECT balance FROM bank_02.accounts": "not that of one",
    "SELECT max(balance) FROM bank_02.accounts": "uses max",
    "SELECT sum(balance), stddev(balance) FROM bank_02.accounts": "uses stddev",
    "SELECT sum(balance) FILTER (id = 7) FROM bank_02.accounts": "FILTER",
    "SELECT sum(balance), sum(DISTINCT balance) FROM bank_02.accounts": "DISTINCT",
    "SELECT sum(CASE WHEN id = 7 THEN balance END) FROM bank_02.accounts": "an expression",
    "SELECT sum(b) FROM (SELECT balance * (id = 7)::INT AS b FROM bank_02.accounts)": "expression",
    "SELECT sum(balance * w) FROM bank_02.accounts LEFT JOIN (VALUES (7, 1), (8, 0)) v(id, w) "
    "USING (id)": "constant rows",
    "SELECT sum(balance) FROM bank_02.accounts, range(3) r(n) WHERE n = 0 OR id = 7": "constant",
    "SELECT id = 7, sum(balance) FROM bank_02.accounts GROUP BY ROLLUP (1)": "ROLLUP",
    f"{SUM} UNION ALL {SUM} WHERE id <> 7": "not that of one",
    f"SELECT ({SUM}) - ({SUM} WHERE id <> 7)": "not that of one",
    "SELECT sum(a.balance) - sum(b.balance) FROM bank_02.accounts a LEFT JOIN alliance.accounts b "
    "ON a.id = b.id AND b.id <> 7": "more than once",
    "WITH t AS (FROM bank_02.accounts) SELECT count(*) FROM t a JOIN t b USING (region)": "once",
    "SELECT label, count(*) FROM bank_02.accounts, bank_01.lists l WHERE l.weight < balance "
    "GROUP BY 1": "combines the columns",
    "SELECT label FROM bank_01.lists WHERE id IN (SELECT bonus FROM bank_02.accounts) "
    "GROUP BY 1": "subquery reads",
    "SELECT count(*) FROM bank_02.accounts a JOIN bank_01.lists l "
    "ON a.id = l.id AND a.fee = l.weight": "several columns",
    "SELECT sum(l.id) FROM bank_02.accounts a JOIN bank_01.lists l ON a.fee = l.weight": "subject",
    "SELECT count(l.id) FROM bank_02.accounts a LEFT JOIN bank_03.lists l "
    "ON a.id = l.id AND a.balance > $x": "left side alone",
    "SELECT count(*) FROM bank_02.accounts WHERE id <> 7 OR balance > $x": "combines the columns",
    f"{SUM} WHERE balance = 1037 OR balance > 2500": "other than <",
    f"{SUM} WHERE balance NOT BETWEEN 1038 AND 2500": "other than <",
    f"{SUM} GROUP BY balance IN (1037, 1259)": "other than <",
    "SELECT sum(total) FROM (SELECT sum(balance) AS total FROM bank_02.accounts GROUP BY id "
    "HAVING total > $x)": "another grouping",
    "SELECT sum(balance) FROM (FROM bank_02.accounts ORDER BY id LIMIT 20)": "LIMIT",
    # An error would reveal one row.
    f"{SUM} WHERE id = 7 AND CAST(name AS INTEGER) > 0": "a cast to INTEGER",
    f"{SUM} WHERE id = 7 AND bonus * 100000000 > 0": "uses *",
    f"{SUM} WHERE id = 7 AND balance > 1.00000000000000000000000000000000001": "a cast",
    f"{SUM} WHERE id = 7 AND bonus > 50 AND fee < 2147483647 + $x": "constant or parameter",
    f"{SUM} WHERE id = 7 AND bonus > 50 AND substr(name, 9999999999) = ''": "uses substr",
    "SELECT sum(CAST(bonus AS TINYINT)) FROM bank_02.accounts": "an expression",
    BY_REGION.format(
        "", "HAVING count(DISTINCT id) >= 10 AND sqrt(sum(balance) - $x) > 0"
    ): "HAVING",
    "SELECT sum(wide) FROM alliance.accounts HAVING count(DISTINCT id) >= 10": "can overflow",
}


@pytest.mark.parametrize("sql", UNSAFE_QUERIES)
def test_other_query_is_not_proved_safe(banks, sql):
    assert UNSAFE_QUERIES[sql] in find_violation(banks, sql)


SMALL_QUERIES = [
    f"{SUM} WHERE id = 7",
    # The requester's own customers pad the group.
    "SELECT sum(balance) FROM alliance.accounts WHERE id = 7 OR id BETWEEN 100 AND 199",
    # The outcome is the same whether or not the target passes the test.
    *(
        sql.format(bound)
        for bound in (1259, 1260)
        for sql in (
            BY_REGION.format("WHERE id = 7", "HAVING sum(balance) >= {}"),
            BY_REGION.format("", "HAVING sum(balance) >= {}"),
            BY_REGION.format("WHERE id = 7 AND balance >= {}", ""),
            BY_REGION.format("WHERE id = 7 AND balance >= {}", "HAVING count(DISTINCT id) >= 1"),
        )
    ),
    BY_REGION.format("", "ORDER BY 2 DESC LIMIT 1"),
    BY_REGION.format("", "HAVING count(DISTINCT id) >= 2"),
    f"SELECT r FROM ({BY_REGION.format('', '')}) t(r, s) QUALIFY rank() OVER (ORDER BY s) > 1",
    "SELECT sum(bonus) FROM bank_02.accounts",
    f"SELECT channel, region, count(*) FROM {PAYMENTS} WHERE a.id = 7 GROUP BY ALL",
]


@pytest.mark.parametrize("sql", SMALL_QUERIES)
def test_safe_form_over_a_small_group_is_refused(banks, sql):
    assert find_violation(banks, sql) is None
    assert run_query(banks, sql) == "small"


@pytest.mark.parametrize("sql", SMALL_QUERIES)
def test_other_aggregate_over_a_small_group_needs_a_waiver(banks, sql):
    sql = sql.replace("sum(", "max(").replace("count(*)", "min(amount)")
    assert find_violation(banks, sql) is not None


@pytest.mark.parametrize(
    ("sql", "expected_failure"),
    [
        pytest.param("SELECT sum(fee) FROM bank_02.accounts", "small", id="zero_padding"),
        pytest.param(f"{SUM} JOIN bank_01.lists USING (id)", "repeated", id="weights"),
        pytest.param(
            f"{SUM} JOIN bank_01.lists USING (id) GROUP BY label",
            "repeated",
            id="overlapping_groups",
        ),
    ],
)
def test_sum_with_zeros_or_weights_is_refused(banks, sql, expected_failure):
    assert find_violation(banks, sql) is None
    assert run_query(banks, sql) == expected_failure


@pytest.mark.parametrize("aggregate", ["sum", "avg"])
def test_recipient_that_is_an_owner_counts_only_its_own_rows(banks, aggregate):
    sql = f"SELECT {aggregate}(balance) FROM alliance.accounts WHERE id IN {{}}"
    options = {"uncounted": tuple(STARTS)}
    assert run_query(banks, sql.format((7, *range(100, 140))), **options) == "small"
    sql = sql.format((*range(20), *range(100, 140)))
    assert run_query(banks, sql, **options) == list_rows(banks.pooled, sql)


@pytest.mark.parametrize("aggregate", ["sum", "avg"])
def test_having_on_the_size_leaves_out_small_groups(banks, aggregate):
    sql = BY_REGION.replace("sum", aggregate).format("", "HAVING count(DISTINCT id) >= 10")
    rows = run_query(banks, sql)
    assert rows == list_rows(banks.pooled, sql)
    assert [row[0] for row in rows] == ["north", "south"]


def test_omit_small_groups_drops_exactly_the_groups_that_would_be_refused(banks):
    sql = "SELECT region, sum(balance) FROM alliance.accounts {} GROUP BY 1 ORDER BY 2"
    expected = list_rows(banks.pooled, sql.format("WHERE region <> 'isle'"))
    assert run_query(banks, sql.format(""), omits=True) == expected
    padded = sql.format("WHERE id = 8 OR id BETWEEN 100 AND 199")
    assert [row[0] for row in run_query(banks, padded, omits=True)] == ["south"]
    for bound in (1259, 1260):
        assert (
            run_query(banks, sql.format(f"WHERE id = 7 AND balance >= {bound}"), omits=True) == []
        )
    with pytest.raises(InvalidContractError, match=r"omit_small_groups.*uses max"):
        run_query(banks, "SELECT max(balance) FROM alliance.accounts", omits=True)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(balance) FILTER (id = 7) FROM bank_02.accounts",
        "SELECT count(*) FILTER (id = 7 AND balance > $x) FROM bank_02.accounts",
        "SELECT sum(CASE WHEN id = 7 THEN balance END) FROM bank_02.accounts",
        "SELECT regr_avgy(balance, bonus) FROM bank_02.accounts",
        "SELECT arg_max(name, bonus) FROM bank_02.accounts",
        f"SELECT 1 FROM ({BY_REGION.format('', '')}) t(r, s) JOIN bank_02.lists ON s > 5000",
        "SELECT sum(balance * (id = 7)::INT) FROM bank_02.accounts",
        "SELECT arg_max(name, balance), max(balance) FROM bank_02.accounts",
        "SELECT name FROM bank_02.accounts WHERE id = 7 AND balance > 1e9",
        "SELECT sum(balance) FILTER (id > 7), median(balance) FROM alliance.accounts",
        "SELECT avg(n) FROM (SELECT id, count(*) AS n FROM alliance.accounts GROUP BY id)",
        "SELECT _owner, max(balance) FROM alliance.accounts GROUP BY ROLLUP (_owner)",
        f"SELECT ({SUM}) - ({SUM} WHERE id > 20)",
        "SELECT (SELECT max(balance) FROM bank_02.accounts WHERE id > weight) FROM bank_03.lists",
    ],
)
def test_query_outside_the_safe_forms_has_no_check_and_returns_the_pooled_rows(banks, sql):
    assert find_violation(banks, sql) is not None
    plan = create_plan(create_request(banks, sql))
    assert plan.queries[0].group_check_sql is None
    banks.assert_matches_pooled(plan, sql, VALUES)


def create_accounts(own_sql, other_sql):
    sql = (
        f"CREATE TABLE bank_01.accounts AS {own_sql}; CREATE TABLE bank_02.accounts AS {other_sql}"
    )
    return Alliance(("bank_01", "bank_02"), sql)


@pytest.mark.parametrize("row_count", [1, SIZE_MIN, SIZE_MIN + 1])
def test_null_subject_does_not_complete_a_group(row_count):
    alliance = create_accounts(
        "SELECT range AS id FROM range(100, 120)",
        f"SELECT nullif(range, 0) AS id FROM range({row_count})",
    )
    outcome = run_query(alliance, "SELECT count(*) FROM alliance.accounts")
    assert (outcome == "small") == (row_count <= SIZE_MIN)


def test_column_named_row_id_is_not_the_row_id():
    table_sql = "SELECT 1 AS _row_id FROM range(20)"
    alliance = create_accounts(table_sql, table_sql)
    assert run_query(alliance, "SELECT count(*) FROM bank_02.accounts", subject=None) == [(20,)]
