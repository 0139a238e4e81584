"""The dates and times that a function returns as Python values are exact, or refused."""

import datetime

import numpy
import pandas
import pytest

from consentry.escrow.compute.function import _convert_to_table

DATE, TIME = datetime.date(2026, 10, 1), datetime.datetime(2026, 10, 2, 23, 30)
INSTANT = TIME.replace(tzinfo=datetime.timezone(datetime.timedelta(hours=2)))
FORMS = [
    lambda values: [{"time": value} for value in values],
    lambda values: {"time": values},
    lambda values: {"time": [None, *([{"at": value}, None] for value in values)]},
    lambda values: pandas.DataFrame({"time": values}, dtype=object),
]


@pytest.mark.parametrize("create_value", FORMS)
@pytest.mark.parametrize(
    "values",
    [
        [DATE, TIME],
        [TIME, 5],
        [TIME, INSTANT],
        [INSTANT, None, TIME],
        [INSTANT.timetz()],
        [datetime.timedelta(1), 5],
        [TIME, pandas.Timestamp(1)],
    ],
)
def test_values_that_the_inferred_type_would_change_are_refused(create_value, values):
    with pytest.raises(ValueError, match=r"inferred type|Could not convert"):
        _convert_to_table(create_value(values))


@pytest.mark.parametrize("create_value", FORMS)
@pytest.mark.parametrize(
    "value",
    [
        DATE,
        TIME,
        INSTANT,
        TIME.time(),
        TIME - TIME,
        pandas.Timestamp(TIME),
        numpy.datetime64(1, "ns"),
        numpy.timedelta64(1, "ns"),
    ],
)
def test_values_of_one_type_are_accepted(create_value, value):
    assert _convert_to_table(create_value([value, None, value])).num_rows >= 3
