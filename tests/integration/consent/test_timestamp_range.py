"""An owner's filter converts rows that a join would drop."""

import datetime

import pyarrow
import pytest

from tests.support.alliances import TIMEOUT_SECONDS, assert_refused, create_contract

YEARS = {"bank_01": [2026], "bank_02": [2026, 2999]}
SQL = """
    SELECT count(*) AS row_count FROM bank_01.events a JOIN bank_02.events b USING (event_time)
    WHERE {table}.event_time > '2020-01-01 00:00:00'::{type}
"""


@pytest.fixture(scope="module", autouse=True)
def load_events(alliance):
    for bank, years in YEARS.items():
        table = pyarrow.table({"event_time": [datetime.datetime(year, 1, 1) for year in years]})
        alliance.connect(bank, "admin").load_table("events", table)


def submit_comparison(analyst, table, type_name):
    sql = SQL.format(table=table, type=type_name)
    return analyst.submit(create_contract(owners=list(YEARS), sql=sql, parameters={}))


def test_refusal_names_the_range_of_nanosecond_timestamps(analyst):
    run = submit_comparison(analyst, "b", "TIMESTAMP_NS")
    message = str(assert_refused(run, "execution_failed", "bank_02"))
    assert "filter on events compares with a TIMESTAMP_NS" in message
    assert "2999" not in message


@pytest.mark.parametrize(("table", "type_name"), [("b", "TIMESTAMP"), ("a", "TIMESTAMP_NS")])
def test_comparison_within_the_range_of_its_own_table_is_delivered(analyst, table, type_name):
    result = submit_comparison(analyst, table, type_name).fetch_result(TIMEOUT_SECONDS)
    assert result.to_pylist() == [{"row_count": 1}]
