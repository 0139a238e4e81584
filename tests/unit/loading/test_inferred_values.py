"""A value that Arrow's inference or DuckDB's scan would change is refused."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from dateutil.relativedelta import relativedelta

from consentry.model.errors import InvalidRequestError
from tests.unit.loading.conversion import convert


def create_frame(values):
    return pd.DataFrame({"v": pd.Series(values, dtype=object)})


@pytest.mark.parametrize(
    "values",
    [
        [pd.DateOffset(day=15)],
        [pd.DateOffset(days=2, n=3)],
        [pd.DateOffset()],
        [pd.DateOffset(days=1.5)],
        [pd.DateOffset(weekday=0)],
        [pd.DateOffset(months=1, normalize=True)],
        [relativedelta(hour=0)],
        [1.5, True],
        [1, np.True_],
    ],
    ids=str,
)
def test_object_that_arrow_would_change_is_refused(values):
    for cells in (values, [values], [{"a": value} for value in values]):
        with pytest.raises(InvalidRequestError, match="column 'v'"):
            convert(create_frame(cells))


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ([pd.DateOffset(years=1, weeks=1, hours=1), None], ["1 year 7 days 01:00:00", None]),
        ([relativedelta(months=2, days=1)], ["2 months 1 day"]),
        ([pa.MonthDayNano((1, 0, 0))], ["1 month"]),
        ([np.array([1.5]), [2.5, None, 1]], ["[1.5]", "[2.5, NULL, 1.0]"]),
    ],
)
def test_exact_object_is_loaded(values, expected):
    assert convert(create_frame(values))["v"][1] == expected


def test_date64_with_a_time_of_day_is_refused():
    dates = pa.array([86_400_000, None, 86_400_005], pa.int64()).view(pa.date64())
    assert convert(pa.table({"v": dates[:2]})) == {"v": ("DATE", ["1970-01-02", None])}
    for array in (dates, pa.ListArray.from_arrays([0, 3], dates), dates.dictionary_encode()):
        with pytest.raises(InvalidRequestError, match="column 'v'"):
            convert(pa.table({"v": array}))
