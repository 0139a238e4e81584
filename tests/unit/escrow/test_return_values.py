"""A function's return value is refused if Arrow would turn it into other values."""

import datetime

import duckdb
import numpy
import pandas
import polars
import pytest

from consentry.escrow.compute.function import _convert_to_table

ROWS = pandas.DataFrame({"account": [101, 202, 202], "amount": [500, 10, 20]})
TOTALS = ROWS.groupby("account").amount.sum()
MONTHS = pandas.Series(pandas.period_range("2026-01", periods=3, freq="M"), name="month")
SENT, RECEIVED = pandas.Series({0: 5, 1: 100}), pandas.Series({0: 7, 2: 999})
TEXTS, BLOBS = ["a\0b", "c"], [b"a\0b", b"c"]
DATE_AND_TIME = [datetime.date(2026, 1, 1), datetime.datetime(2026, 1, 1, 3)]


@pytest.mark.parametrize(
    ("value", "expected_message"),
    [
        (ROWS.to_dict(), "not a list"),
        ({"total": TOTALS, "country": "US"}, "not a list"),
        ({"total": TOTALS, "country": b"US"}, "not a list"),
        ({"total": TOTALS, "account": {101, 202}}, "not a list"),
        ({"total": TOTALS, "count": ROWS.account.value_counts()}, "indexes"),
        ({"first": TOTALS.head(1), "last": TOTALS.tail(1)}, "indexes"),
        ({"account": ROWS.account, "total": ROWS.amount.sort_values().cumsum()}, "indexes"),
        ({"sent": TOTALS.rename({101: 0, 202: 1}), "received": TOTALS.rename({101: 0})}, "indexes"),
        ({"sent": SENT.rename_axis("risk"), "received": RECEIVED.rename_axis("risk")}, "indexes"),
        ({"sent": SENT, "received": RECEIVED}, "indexes"),
        ({"first": ROWS.amount.head(2), "last": ROWS.amount.tail(2)}, "indexes"),
        ({"day": pandas.Categorical(DATE_AND_TIME)}, "inferred type"),
        (pandas.DataFrame({"day": pandas.Categorical(DATE_AND_TIME)}), "inferred type"),
        ([{"scores": numpy.ma.array([0.5, 1.5], mask=[False, True])}], "masked"),
        (polars.DataFrame({"item": polars.Series([object()], dtype=polars.Object)}), "addresses"),
        ({"month": MONTHS}, "periods"),
        (ROWS.groupby(MONTHS).sum(), "periods"),
    ],
)
def test_value_without_an_exact_table_is_refused(value, expected_message):
    with pytest.raises(ValueError, match=expected_message):
        _convert_to_table(value)


@pytest.mark.parametrize(
    ("value", "expected_columns"),
    [
        (ROWS.to_dict("list"), [[101, 202, 202], [500, 10, 20]]),
        ({"total": TOTALS, "count": ROWS.groupby("account").size()}, [[500, 30], [1, 2]]),
        ({"account": TOTALS.index, "total": TOTALS}, [[101, 202], [500, 30]]),
        ({"total": TOTALS, "rank": pandas.Series([1, 2])}, [[500, 30], [1, 2]]),
        ({"sent": SENT.rename_axis("risk"), "rank": pandas.Series([2, 1])}, [[5, 100], [2, 1]]),
        ({"text": numpy.array(TEXTS), "blob": numpy.array(BLOBS)}, [TEXTS, BLOBS]),
        ({"text": numpy.ma.array(TEXTS, mask=[False, True])}, [[TEXTS[0], None]]),
        ({"blob": pandas.Series(numpy.array(BLOBS))}, [BLOBS]),
        ({"blob": pandas.Series(numpy.array(BLOBS)).array}, [BLOBS]),
        (pandas.DataFrame({"blob": BLOBS}).astype("S3"), [BLOBS]),
        ({"text": pandas.Series([*TEXTS, None], dtype="utf8[pyarrow]")}, [[*TEXTS, None]]),
        ({"span": numpy.array([2], "timedelta64[10s]")}, [[datetime.timedelta(seconds=20)]]),
        ({"day": numpy.array(["1970-01-15"], "datetime64[7D]")}, [[datetime.date(1970, 1, 15)]]),
        ({"day": pandas.Categorical(DATE_AND_TIME[:1])}, [DATE_AND_TIME[:1]]),
        ([{"scores": numpy.ma.array([0.5, 1.5])}], [[[0.5, 1.5]]]),
        (polars.DataFrame({"text": TEXTS}), [TEXTS]),
        ({"account": {101}}, [[101]]),
        ({"country": "US", "code": b"US"}, [["US"], [b"US"]]),
        ([{"details": {"count": 1}}], [[{"count": 1}]]),
    ],
)
def test_similar_value_is_converted(value, expected_columns):
    assert list(_convert_to_table(value).to_pydict().values()) == expected_columns


@pytest.mark.parametrize(
    "value_sql", ["'101'::BIT", "TIMETZ '01:00:00+02'", f"{2**128 - 1}::UHUGEINT"]
)
def test_relation_without_an_exact_export_is_refused(value_sql):
    with duckdb.connect() as connection, pytest.raises(ValueError, match="changes its values"):
        _convert_to_table(connection.sql(f"SELECT 1, {value_sql}"))


def test_relation_with_an_exact_export_is_converted():
    with duckdb.connect() as connection:
        table = _convert_to_table(connection.sql("SELECT sum(range) AS total FROM range(4)"))
    assert table.to_pydict() == {"total": [6]}
