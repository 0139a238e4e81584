import random

import duckdb
import pytest

from consentry.ir.scan_sql import format_scan
from tests.support.planner.execution import format_exact_scan, get_time_units
from tests.support.planner.join_queries import create_alliance

JOIN = "FROM alliance.payments p JOIN alliance.logins l ON p.account = l.account"
DAY = "l.booked::DATE"


@pytest.fixture(scope="module")
def banks():
    return create_alliance("integer")


def plan_payments(banks, sql):
    plan = banks.plan(sql)
    return plan, next(item for item in plan.fragments if item.table == "payments")


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (f"SELECT l.name, sum(p.amount), median(p.id) {JOIN} GROUP BY 1", True),
        ("SELECT account, count(*) FROM alliance.payments GROUP BY 1", True),
        ("FROM alliance.logins WHERE account IN (SELECT account FROM alliance.payments)", True),
        ("FROM alliance.payments WHERE account IN (SELECT account FROM alliance.logins)", False),
        (f"SELECT p.id {JOIN}", False),
        ("SELECT first(id) FROM alliance.payments", False),
        ("SELECT list(id), count(*) FROM alliance.payments", False),
        ("SELECT min(amount::DOUBLE) FROM alliance.payments", False),
        ("SELECT sum(id) FROM (FROM alliance.payments LIMIT 5)", False),
        (
            "SELECT sum(id * n) FROM (SELECT id, row_number() OVER () n FROM alliance.payments)",
            False,
        ),
        (
            "SELECT sum(p.id * l.id) FROM alliance.payments p POSITIONAL JOIN alliance.logins l",
            False,
        ),
        (
            "WITH p AS (FROM alliance.payments) SELECT id, (SELECT sum(id) FROM p) FROM p",
            False,
        ),
    ],
)
def test_fragment_is_unordered_only_if_no_read_observes_its_order(banks, sql, expected):
    assert plan_payments(banks, sql)[1].spec.is_unordered == expected


@pytest.mark.parametrize(
    ("items", "expected_unit"),
    [
        ("p.booked::DATE", "day"),
        ("date_trunc('week', p.booked), extract(dow FROM p.booked)", "day"),
        ("year(p.booked), hour(p.booked)", "hour"),
        ("date_trunc('minute', p.booked), p.booked::DATE", "minute"),
        (f"date_diff('day', {DAY}, p.booked), date_diff('month', p.booked, l.booked)", "day"),
        (f"p.booked < {DAY} + l.id % 3 * INTERVAL '1' DAY, p.booked >= {DAY} - 2", "day"),
        (f"{DAY} - INTERVAL 1 MONTH > p.booked, date_trunc('day', l.booked) <= p.booked", "day"),
        (f"p.booked <= {DAY}", None),
        (f"p.booked > {DAY}", None),
        (f"p.booked = {DAY}", None),
        (f"p.booked < {DAY} + INTERVAL 36 HOUR", None),
        (f"p.booked < {DAY} + INTERVAL '1.5 days'", None),
        (f"p.booked < {DAY} + 0.5 * INTERVAL 1 DAY", None),
        ("p.booked < date_trunc('hour', l.booked)", None),
        ("p.booked < l.booked", None),
        ("date_diff('second', p.booked, l.booked)", None),
        ("(p.booked + INTERVAL 1 HOUR)::DATE", None),
        ("p.booked::DATE, p.booked", None),
        ("p.booked::DATE, rank() OVER (ORDER BY p.booked)", None),
    ],
)
def test_timestamp_is_truncated_to_the_unit_that_the_query_reads(banks, items, expected_unit):
    sql = f"SELECT p.id, l.id AS login, {items} {JOIN}"
    plan, fragment = plan_payments(banks, sql)
    assert get_time_units(fragment).get("booked") == expected_unit
    banks.assert_matches_pooled(plan, sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT booked::DATE FROM alliance.payments ORDER BY booked, id LIMIT 7",
        "SELECT booked::DATE FROM (SELECT DISTINCT booked FROM alliance.payments)",
        "SELECT max(booked)::DATE, list(id ORDER BY booked, id) FROM alliance.payments",
        "SELECT l.id, p.id AS payment FROM alliance.logins l ASOF JOIN alliance.payments p "
        f"ON l.account = p.account AND {DAY}::TIMESTAMP > p.booked",
        "SELECT booked::DATE FROM (SELECT booked FROM alliance.payments "
        "INTERSECT SELECT booked FROM alliance.logins)",
        "SELECT id, booked::DATE FROM alliance.payments UNION ALL SELECT id, booked::DATE "
        "FROM alliance.payments WHERE booked > TIMESTAMP '2027-02-01 12:00:00'",
    ],
)
def test_timestamp_is_exact_if_an_operator_compares_it(banks, sql):
    plan = banks.plan(sql)
    exact = [f for f in plan.fragments if f.table == "payments" and not get_time_units(f)]
    assert exact
    banks.assert_matches_pooled(plan, sql)


def test_truncation_changes_no_date_part_of_any_timestamp(banks):
    """The values include those before 1970, and the earliest, whose truncation overflows."""
    generator = random.Random(0)
    values = [generator.randint(-(2**bits), 2**bits) for bits in range(20, 63) for _ in range(20)]
    values += [-(2**63) + 2, 2**63 - 2]
    connection = duckdb.connect()
    connection.execute(
        "CREATE TABLE source AS SELECT make_timestamp(unnest(?::BIGINT[])) AS booked "
        "UNION ALL VALUES ('infinity'::TIMESTAMP), ('-infinity'), (NULL)",
        [values],
    )
    names = """day dayname dayofmonth dayofweek dayofyear isodow isoyear last_day month monthname
        quarter week weekday weekofyear year yearweek hour minute""".split()  # noqa: SIM905
    calls = [f"{name}(booked)" for name in names]
    for part in ("day", "month", "quarter", "year"):
        calls.append(f"date_diff('{part}', TIMESTAMP '1969-03-04 05:06:07', booked)")
    calls += (f"date_trunc('{part}', booked)" for part in ("minute", "hour", "week", "year"))
    for call in [*calls, "booked::DATE"]:
        fragment = plan_payments(banks, f"SELECT {call} FROM alliance.payments")[1]
        assert get_time_units(fragment), call
        actual, expected = (
            connection.sql(f"SELECT TRY({call})::VARCHAR FROM ({sql})").fetchall()
            for sql in (format_scan(fragment.spec), format_exact_scan(fragment.spec))
        )
        assert actual == expected, call
