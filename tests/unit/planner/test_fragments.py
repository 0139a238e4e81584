import subprocess
import sys

import pytest

from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.ir.scan_sql import format_row_count
from consentry.model.encoding import compute_digest, encode
from consentry.planner.api import create_plan, find_tables

ALL_ACCOUNT_COLUMNS = "account name ssn country score tags Home Address"

# SQL -> "<table>: <released columns> | <row filter>" per fragment.
EXPECTED_FRAGMENTS = {
    "SELECT id FROM alliance.payments WHERE amount > 5 AND kind = 'card'": [
        "payments: id | amount > 5 AND kind = 'card'"
    ],
    "SELECT id FROM alliance.payments WHERE amount >= $minimum": [
        "payments: id | amount >= $minimum"
    ],
    "SELECT id FROM alliance.payments WHERE _owner = 'bank_01'": [
        "payments: id | _owner = 'bank_01'"
    ],
    "SELECT id FROM alliance.payments WHERE to_hours(src) < INTERVAL 2 DAY": [
        "payments: id | to_hours(src) < '2 days'"
    ],
    "SELECT 1 FROM alliance.payments WHERE src = dst": ["payments:  | src = dst"],
    "SELECT count(*) FROM alliance.accounts": ["accounts:  | None"],
    "SELECT id FROM (SELECT *, amount * 2 AS twice FROM bank_01.payments) WHERE twice > 9": [
        "payments: id | (amount * 2) > 9"
    ],
    "WITH unused AS (FROM alliance.accounts) SELECT 1": [],
    # Each of these reads a column that the syntax tree does not name.
    "SELECT a FROM alliance.accounts a": [f"accounts: {ALL_ACCOUNT_COLUMNS} | None"],
    "SELECT to_json(a) FROM alliance.accounts a": [f"accounts: {ALL_ACCOUNT_COLUMNS} | None"],
    "SELECT COLUMNS('^ss') FROM alliance.accounts": ["accounts: ssn | None"],
    "SELECT * LIKE 'ss%' FROM alliance.accounts": ["accounts: ssn | None"],
    "SELECT #3 FROM alliance.accounts": ["accounts: ssn | None"],
    "SELECT ssn.upper() FROM alliance.accounts": ["accounts: ssn | None"],
    "SELECT c FROM alliance.accounts t(a, b, c)": ["accounts: ssn | None"],
    "SELECT list_transform([1], lambda x: ssn) FROM alliance.accounts": ["accounts: ssn | None"],
    "SELECT 1 FROM alliance.accounts NATURAL JOIN (SELECT 'x' AS ssn)": [
        "accounts: ssn | ssn = 'x'"
    ],
    # Joins
    "SELECT id FROM alliance.payments JOIN alliance.accounts ON src = account WHERE src = 3": [
        "payments: id src | src = 3",
        "accounts: account | account = 3",
    ],
    "SELECT id FROM (FROM alliance.accounts WHERE account < 3) a, alliance.payments "
    "WHERE src = a.account": ["accounts: account | account < 3", "payments: id src | src < 3"],
    "SELECT id, name FROM alliance.payments LEFT JOIN alliance.accounts "
    "ON src = account AND country = 'US' AND kind = 'card'": [
        "payments: id src kind | None",
        "accounts: account name | country = 'US'",
    ],
    "SELECT id FROM alliance.payments WHERE src = 3 AND src NOT IN "
    "(SELECT account FROM alliance.accounts)": [
        "accounts: account | None",
        "payments: id src | src = 3",
    ],
    "SELECT name FROM alliance.accounts WHERE country = 'US' AND "
    "EXISTS (SELECT * FROM alliance.payments WHERE src = account AND kind = 'card')": [
        "accounts: account name | country = 'US'",
        "payments: src | kind = 'card'",
    ],
    "SELECT a.id FROM bank_01.payments a ASOF JOIN bank_02.payments b "
    "ON a.src = b.src AND a.id >= b.id WHERE a.src = 1 AND b.amount > 5": [
        "payments: id src | src = 1",
        "payments: id src amount | src = 1",
    ],
    # A table or CTE that is read twice
    "SELECT a.id, b.id FROM alliance.payments a JOIN alliance.payments b ON a.dst = b.src "
    "WHERE a.kind = 'card' AND b.amount > 5": [
        "payments: id dst | kind = 'card'",
        "payments: id src | amount > 5",
    ],
    "SELECT a.id FROM alliance.payments a JOIN alliance.payments b ON a.dst = b.src "
    "WHERE b.id > 5": ["payments: id dst | None", "payments: src | id > 5"],
    "SELECT a.id, a.src FROM alliance.payments a JOIN alliance.payments b ON a.dst = b.src "
    "WHERE b.id > 5": ["payments: id src dst | None"],
    "WITH p AS (FROM alliance.payments) SELECT a.id FROM p a JOIN p b ON a.dst = b.src "
    "WHERE a.amount > 5 AND b.amount > 5": ["payments: id src dst | amount > 5"],
    "WITH p AS (FROM alliance.payments) SELECT a.id FROM p a JOIN p b ON a.dst = b.src "
    "WHERE a.kind = 'card' AND b.kind = 'wire'": [
        "payments: id src dst kind | (kind = 'card') OR (kind = 'wire')"
    ],
    # Filters that must stay in the escrow
    "SELECT id FROM (FROM alliance.payments ORDER BY id LIMIT 5) WHERE amount > 5": [
        "payments: id amount | None"
    ],
    "SELECT id FROM alliance.payments JOIN bank_01.accounts ON src = account "
    "WHERE memo::INTEGER = 1": ["payments: id src memo | None", "accounts: account | None"],
}


@pytest.mark.parametrize("sql", EXPECTED_FRAGMENTS)
def test_fragments_hold_only_the_required_rows_and_columns(alliance, sql):
    plan = alliance.plan(sql, {"minimum": 5} if "$minimum" in sql else None)
    fragments = [
        f"{f.table}: {' '.join(f.source_columns)} | {f.row_filter}" for f in plan.fragments
    ]
    assert fragments == EXPECTED_FRAGMENTS[sql]


@pytest.mark.parametrize("items", [[1, 2, 2], [3, None], [2**40, 3], [], [1.5, 2.0]])
@pytest.mark.parametrize(
    ("predicate", "is_pushed_down"),
    [
        ("id = ANY($items)", True),
        ("src = ANY($items) AND dst + 1 = ANY($items)", True),
        ("src IN (SELECT unnest($items))", True),
        ("NOT src = ANY($items)", False),
        ("src = ANY($items) OR id = 7", False),
        ("(src = ANY($items)) IS NULL", False),
        ("src > ANY($items)", False),
        ("src IN (SELECT unnest($items) + 1)", False),
        ("src IN (SELECT unnest($items) LIMIT 1)", False),
    ],
)
def test_any_of_a_list_filters_at_the_owner(alliance, predicate, is_pushed_down, items):
    sql, values = f"SELECT id FROM alliance.payments WHERE {predicate}", {"items": items}
    plan = alliance.plan(sql, values)
    alliance.assert_matches_pooled(plan, sql, values)
    if items and isinstance(items[0], int):
        assert ("$items" in (plan.fragments[0].row_filter or "")) == is_pushed_down


def test_saved_step_receives_no_outer_filter_or_projection(alliance):
    step_sql = "SELECT id, src FROM alliance.payments WHERE amount > 5"
    sql = f"WITH s AS ({step_sql}) SELECT id FROM s WHERE src = 1"
    plan = alliance.plan(sql, save=["S"])
    (fragment,) = plan.fragments
    assert (fragment.source_columns, fragment.row_filter) == (("id", "src"), "amount > 5")
    assert [(step.label, step.tables) for step in plan.steps] == [("s", ((None, "payments"),))]


def test_row_count_has_the_filtered_rows_of_an_aggregated_fragment(alliance):
    (fragment,) = alliance.plan("SELECT sum(amount) FROM bank_01.payments WHERE id < 10").fragments
    assert alliance.release(fragment, "bank_01", {}).num_rows == 1
    assert alliance.pooled.execute(format_row_count(fragment.spec.stated_terms)).fetchone() == (10,)


@pytest.mark.parametrize(
    ("select_list", "group_by", "expected_aggregates", "expected_keys"),
    [
        ("count(*)", "", ("count(*)",), ()),
        ("kind, sum(amount)", "GROUP BY 1", ("sum(amount)", "count(*)"), ("kind",)),
        ("_owner, max(src)", "GROUP BY 1", ("max(src)",), ()),
        ("count(DISTINCT src)", "", ("count(*)",), ("src",)),
        ("paid_at::DATE, count(*)", "GROUP BY 1", ("count(*)",), ("CAST(paid_at AS DATE)",)),
        ("paid_at, count(*)", "GROUP BY 1", (), ()),
        ("src, dst, count(*)", "GROUP BY ALL", ("count(*)",), ("src", "dst")),
        ("src, dst, min(id), max(id)", "GROUP BY ALL", (), ()),
        ("avg(amount)", "", (), ()),
        ("sum(amount::DOUBLE)", "", (), ()),
        ("median(amount)", "", (), ()),
    ],
)
def test_owners_aggregate_only_where_it_is_exact_and_shrinks_the_fragment(
    alliance, select_list, group_by, expected_aggregates, expected_keys
):
    sql = f"SELECT {select_list} FROM alliance.payments {group_by}"
    plan = alliance.plan(sql)
    assert [(f.aggregates, f.group_by) for f in plan.fragments] == [
        (expected_aggregates, expected_keys)
    ]
    alliance.assert_matches_pooled(plan, sql)


def test_queries_of_one_request_share_fragments(alliance):
    tables = alliance.create_request("FROM alliance.payments").tables
    queries = (
        ("a", "SELECT id FROM alliance.payments"),
        ("b", "SELECT src FROM alliance.payments"),
    )
    plan = create_plan(PlanRequest(queries, tables))
    assert [fragment.source_columns for fragment in plan.fragments] == [("id", "src")]
    assert [query.name for query in plan.queries] == ["a", "b"]


def test_union_of_200_owners_is_within_the_nesting_limits():
    owners = [f"bank_{number:02d}" for number in range(1, 201)]
    union = " UNION ALL ".join(f"FROM {owner}.t" for owner in owners)
    tables = tuple(TableSchema(owner, "t", (Column("a", "INTEGER"),)) for owner in owners)
    plan = create_plan(PlanRequest((("sql", f"FROM ({union}) WHERE a > 1"),), tables))
    assert [(f.owner, f.row_filter) for f in plan.fragments] == [(o, "a > 1") for o in owners]


def test_find_tables_ignores_ctes_and_letter_case():
    sql = 'WITH t AS (FROM Bank_02.T) FROM t, ALLIANCE.u, (FROM "bank_02".t)'
    assert find_tables((("sql", sql),)) == [(None, "u"), ("bank_02", "t")]


def test_plan_does_not_depend_on_the_process(alliance):
    sql = """WITH s AS (SELECT * FROM alliance.payments p, alliance.accounts a
        WHERE src = account AND src > 1 AND kind IN ('a', 'b') AND country != 'US' AND dst < 9)
        SELECT a.kind, sum(b.amount) FROM s a JOIN s b USING (src) GROUP BY ALL"""
    request = alliance.create_request(sql, save=["s"], subjects={"accounts": "ssn"})
    script = """import sys
from consentry.ir import plan
from consentry.model import encoding
from consentry.planner.api import create_plan
request = encoding.decode(sys.stdin.buffer.read(), plan.PlanRequest)
print(encoding.compute_digest(create_plan(request)))"""
    for seed in ("1", "2"):
        output = subprocess.check_output(
            [sys.executable, "-c", script],
            input=encode(request),
            env={"PYTHONHASHSEED": seed, "TZ": "Asia/Tokyo"},
        )
        assert output.decode().strip() == compute_digest(create_plan(request))


def test_disjunction_of_ranges_is_evaluated_by_the_owner(alliance):
    sql = "SELECT id FROM alliance.payments WHERE src BETWEEN 1 AND 3 AND kind = 'card' OR dst = 4"
    plan = alliance.plan(sql)
    assert plan.fragments[0].source_columns == ("id",)
    alliance.assert_matches_pooled(plan, sql)


def test_aggregates_of_a_shared_cte_are_computed_by_the_owners(alliance):
    sql = (
        "WITH p AS (FROM alliance.payments WHERE kind = 'card') "
        "FROM (SELECT src AS k, sum(amount) AS a FROM p GROUP BY 1) "
        "JOIN (SELECT dst AS k, sum(amount) AS b FROM p GROUP BY 1) USING (k)"
    )
    plan = alliance.plan(sql)
    assert sorted(fragment.group_by for fragment in plan.fragments) == [("dst",), ("src",)]
    alliance.assert_matches_pooled(plan, sql)


def test_shared_cte_of_one_fragment_is_not_materialized(alliance):
    sql = "WITH p AS (FROM alliance.payments) SELECT a.id FROM p a JOIN p b ON a.dst = b.src"
    plan = alliance.plan(sql)
    assert len(plan.fragments) == 1
    assert "WITH" not in plan.queries[0].sql
    alliance.assert_matches_pooled(plan, sql)


@pytest.mark.parametrize(
    "source",
    [
        "alliance.payments, c WHERE amount > minimum",
        "c, alliance.payments p WHERE p.amount > c.minimum",
        "alliance.payments JOIN c ON amount > minimum",
    ],
)
def test_filter_on_a_row_of_constants_is_evaluated_by_the_owner(alliance, source):
    sql = f"WITH c AS (SELECT $n * 100 AS minimum) SELECT id, minimum FROM {source}"
    plan = alliance.plan(sql, {"n": 7})
    assert plan.fragments[0].row_filter == "amount > ($n * 100)"
    assert alliance.assert_matches_pooled(plan, sql, {"n": 7}) > 0
