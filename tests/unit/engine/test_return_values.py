"""A function's return value is refused if Arrow would turn it into other values."""

import pandas
import pytest

from consentry.engine.worker.function import _convert_to_table

ROWS = pandas.DataFrame({"account": [101, 202, 202], "amount": [500, 10, 20]})
TOTALS = ROWS.groupby("account").amount.sum()
MONTHS = pandas.Series(pandas.period_range("2026-01", periods=3, freq="M"), name="month")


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
        ({"account": {101}}, [[101]]),
        ({"country": "US", "code": b"US"}, [["US"], [b"US"]]),
        ([{"details": {"count": 1}}], [[{"count": 1}]]),
    ],
)
def test_similar_value_is_converted(value, expected_columns):
    assert list(_convert_to_table(value).to_pydict().values()) == expected_columns
