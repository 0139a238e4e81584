import datetime

import numpy
import pandas
import polars
import pyarrow
import pytest

from consentry import InvalidContractError
from consentry.client.documents import encode_contract


def encode_value(value):
    fields = {"purpose": "test", "owners": ["bank_01"], "sql": "SELECT $value"}
    return encode_contract({**fields, "parameters": {"value": value}})


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (numpy.int64(2**62 + 1), 2**62 + 1),
        (numpy.bool_(True), True),
        (numpy.datetime64("2026-01-02T03:04", "ns"), datetime.datetime(2026, 1, 2, 3, 4)),
        (numpy.datetime64("2026-01-02"), datetime.date(2026, 1, 2)),
        (list(numpy.arange(2)), [0, 1]),
        (numpy.array(["a", "b"]), ["a", "b"]),
        (pandas.Series([1, None], dtype="Int64", index=[5, 3]), [1, None]),
        (pandas.Series(["a", "b", "a"], dtype="category").unique(), ["a", "b"]),
        (polars.Series([2**62 + 1, None]), [2**62 + 1, None]),
        (pyarrow.chunked_array([[2**62 + 1], [None, 2]]), [2**62 + 1, None, 2]),
    ],
)
def test_array_parameter_equals_its_python_form(value, expected):
    assert encode_value(value) == encode_value(expected)


@pytest.mark.parametrize(
    ("value", "message"),
    [
        (pandas.DataFrame({"id": [1]}), "one dimension"),
        (numpy.datetime64(1, "ns"), "nanoseconds"),
        (numpy.timedelta64(1, "ns"), "unsupported type"),
        (numpy.arange(1_000_000), "values"),
    ],
)
def test_unsupported_array_parameter_is_refused(value, message):
    with pytest.raises(InvalidContractError, match=message):
        encode_value(value)
