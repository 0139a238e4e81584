import datetime
from decimal import Decimal

import duckdb
import pytest

from consentry.contracts.description import format_literal


@pytest.mark.parametrize(
    "value",
    [0.1, 1e20, [0.5], Decimal("1E-7"), 7, datetime.datetime(2027, 1, 1, tzinfo=datetime.UTC)],
    ids=repr,
)
def test_displayed_literal_has_the_type_and_value_of_the_parameter(value):
    literal = format_literal(value)
    relation = duckdb.sql(f"SELECT {literal}, $1, {literal} = $1 AS is_equal", params=[value])
    assert relation.types[0].id == relation.types[1].id
    assert relation.select("is_equal").fetchall() == [(True,)]
