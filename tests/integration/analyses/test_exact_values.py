"""Every value of a result is exact, or the run is refused."""

import csv
import json

import duckdb
import pytest

import consentry
from consentry.cli import results
from tests.support.engine import create_scan, read_scan

TIMEOUT_SECONDS = 60
CONTAINERS = [
    "{}",
    "[[{}], NULL]",
    "array_value({})",
    "struct_pack(a := 1, b := [{}])",
    "(1, {})",
    "MAP([1], [{}])",
    "MAP([{}], [1])",
    "union_value(a := {})",
]


def submit_sql(alliance, sql, **fields):
    contract = {"purpose": "fraud_investigation", "owners": ["bank_01", "bank_02"], "sql": sql}
    return alliance.connect("bank_01").submit(contract | fields)


def fetch_sql(alliance, sql, **fields):
    return submit_sql(alliance, sql, **fields).fetch_result(TIMEOUT_SECONDS)


def select_once(*expressions):
    return f"SELECT {', '.join(expressions)} FROM bank_01.accounts LIMIT 1"


@pytest.mark.parametrize(
    "expression",
    [
        f"'{2**127}'::UHUGEINT",
        f"'{2**128 - 1}'::UHUGEINT",
        f"'{-(10**38)}'::HUGEINT",
        f"[{{'a': '{2**127 - 1}'::HUGEINT}}]",
        "-to_hours(2562048)",
        "TIME '24:00:00'",
        "1::VARIANT",
        *(container.format("to_hours(3000000)") for container in CONTAINERS),
    ],
)
def test_value_without_an_exact_arrow_form_is_refused(alliance, expression):
    with pytest.raises(consentry.RefusedError, match="no exact form in Arrow"):
        fetch_sql(alliance, select_once(expression))


def test_long_interval_does_not_wrap_in_a_saved_step(alliance):
    sql = (
        "WITH s AS (SELECT to_hours(3000000 + account_id % 2) AS x FROM alliance.accounts) "
        "SELECT min(x::VARCHAR) FROM s"
    )
    with pytest.raises(consentry.RefusedError, match="no exact form in Arrow"):
        fetch_sql(alliance, sql, reuse={"save": ["s"]})


def test_long_interval_does_not_wrap_in_a_fragment():
    with pytest.raises(consentry.RefusedError):
        read_scan(create_scan("SELECT [to_hours(3000000)] AS n", [("n", "INTERVAL[]")]))


@pytest.mark.parametrize("container", CONTAINERS)
def test_types_that_arrow_lacks_are_delivered_as_text(alliance, container):
    texts = {"TIMETZ": "10:00:00+02", "BIT": "10101", "BIGNUM": str(-(10**50))}
    typed = [container.format(f"'{text}'::{name}") for name, text in texts.items()]
    untyped = [container.format(f"'{text}'") for text in texts.values()]

    table = fetch_sql(alliance, select_once(*typed))

    assert table.columns == duckdb.sql(f"SELECT {', '.join(untyped)}").to_arrow_table().columns


def test_largest_exact_values_keep_their_types_and_order(alliance):
    sql = (
        f"SELECT '{10**38 - 1}'::UHUGEINT AS a, {10**38 - 1} AS a, to_hours(2562046 - i) AS c "
        "FROM range(5000) AS t(i), (SELECT count(*) FROM bank_01.accounts) ORDER BY hash(i)"
    )
    expected = duckdb.sql(sql.replace("bank_01.accounts", "range(1)")).to_arrow_table()

    assert fetch_sql(alliance, sql).columns == expected.columns


def test_command_line_writes_distant_and_nested_values_exactly(tmp_path):
    expected = {
        "'infinity'::DATE": "infinity",
        "'-infinity'::TIMESTAMP": "-infinity",
        "DATE '5877641-06-25'": "5877641-06-25",
        "TIMESTAMP '200000-02-29 01:02:03.000004'": "200000-02-29 01:02:03.000004",
        "[INTERVAL '1 month 1 microsecond']": ["1 months 00:00:00.000001"],
        "{'t': '2027-01-31 00:00:00.000000001'::TIMESTAMP_NS}": {
            "t": "2027-01-31 00:00:00.000000001"
        },
        "[['nan'::DOUBLE, NULL]]": [["nan", None]],
        "[DATE '20000-01-01', 'infinity']": ["20000-01-01", "infinity"],
        "MAP {1: '-inf'::FLOAT}": [[1, "-inf"]],
    }
    table = duckdb.sql(f"SELECT {', '.join(expected)}").to_arrow_table()

    (record,) = results.convert_to_records(table)
    results.write_batches(table.to_batches(), tmp_path / "result.csv")

    assert json.loads(json.dumps(list(record.values()))) == list(expected.values())
    _, row = csv.reader((tmp_path / "result.csv").read_text().splitlines())
    assert row == [v if isinstance(v, str) else json.dumps(v) for v in expected.values()]


@pytest.mark.parametrize("text", ["15/12/26", "2026-12-15 00:00 CET", "2026-11-31"])
def test_misread_parameter_is_invalid_before_it_is_proposed(alliance, text):
    contract = {
        "purpose": "fraud_investigation",
        "owners": ["bank_01", "bank_02"],
        "sql": "SELECT count(*) FROM alliance.transactions WHERE booked_at >= $since",
    }
    analyst = alliance.connect("bank_01")
    analyst.explain(contract | {"parameters": {"since": "2026-12-15"}})
    for method in (analyst.explain, analyst.submit):
        with pytest.raises(consentry.InvalidContractError, match=r"parameter \$since"):
            method(contract | {"parameters": {"since": text}})
