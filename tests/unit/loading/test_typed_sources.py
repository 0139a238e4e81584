from decimal import Decimal

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry.client.loading import parts
from consentry.model.errors import InvalidRequestError
from tests.unit.loading.conversion import convert

VALUES = {"Account": ["007", "12"], "count": [1, 2], "is_open": [True, False]}
EXPECTED = {
    "Account": ("VARCHAR", ["007", "12"]),
    "count": ("BIGINT", ["1", "2"]),
    "is_open": ("BOOLEAN", ["true", "false"]),
}


@pytest.mark.parametrize(
    "create_source",
    [
        pa.table,
        pl.DataFrame,
        pd.DataFrame,
        lambda values: pd.DataFrame(values, index=[5, 2]),
        lambda values: pd.DataFrame(values).astype({"Account": "category"}),
        lambda values: pa.table(values).to_reader(),
    ],
)
def test_in_memory_source_keeps_names_and_types(create_source):
    assert convert(create_source(VALUES)) == EXPECTED


def test_small_parquet_file_keeps_names_and_types(tmp_path):
    path = tmp_path / "table.parquet"
    pq.write_table(pa.table(VALUES), path)
    assert convert(path) == EXPECTED


def test_large_parquet_file_is_split_in_order(tmp_path, monkeypatch):
    monkeypatch.setattr(parts, "PART_ROWS_TARGET", 20_000)
    path = tmp_path / "year=2026" / "table[1].parquet"
    path.parent.mkdir()
    pq.write_table(pa.table({"id": range(50_000)}), path, row_group_size=7000)
    assert convert(path) == {"id": ("BIGINT", [str(index) for index in range(50_000)])}


def test_append_converts_numbers_only_without_loss():
    table_types = {"amount": "DECIMAL(18,2)"}
    exact = pa.table({"amount": [Decimal("1.500")]})
    assert convert(exact, table_types=table_types) == {"amount": ("DECIMAL(18,2)", ["1.50"])}
    with pytest.raises(InvalidRequestError, match="row 2, column 'amount'"):
        convert(pa.table({"amount": [1.5, 1.505]}), table_types=table_types)


def test_declared_type_parses_a_string_column():
    table = pa.table({"amount": ["1,50", None]})
    assert convert(table, schema={"amount": "DECIMAL(9,2)"})["amount"][1] == ["1.50", None]


@pytest.mark.parametrize(
    ("data", "options", "expected_message"),
    [
        (pa.table({"delay": pa.array([1500], pa.duration("us"))}), {}, "row 1, column 'delay'"),
        (pa.table({"delay": pa.array([1], pa.duration("ns"))}), {}, "'delay': .* would lose"),
        (pa.table({"delay": pa.array([-1], pa.duration("s"))}), {}, "negative intervals"),
        (pa.table({"a": pa.array([[1]], pa.list_(pa.duration("us")))}), {}, "contains duration"),
        (pa.table({"a": pa.array([(1, 1, 1)], pa.month_day_nano_interval())}), {}, "would lose"),
        (42, {}, "cannot load a int"),
        (pa.table(VALUES), {"schema": {"count": "MONEY"}}, "not a DuckDB type"),
        (pa.table(VALUES), {"schema": {"count": "HUGEINT"}}, "cannot store HUGEINT"),
        (pa.table(VALUES), {"rename": {"count": "account"}}, "repeated"),
    ],
)
def test_invalid_arguments_are_explained(data, options, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        convert(data, **options)
