"""Conventions of fastparquet, and of DuckDB's export to Arrow, must change no value."""

import json

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry.model.errors import InvalidRequestError
from tests.unit.loading.conversion import convert

NAT = -(2**63)


@pytest.mark.parametrize(
    ("pandas_type", "array", "is_int96", "expected"),
    [
        ("datetime", pa.array([0, NAT], pa.timestamp("ns")), False, ["1970-01-01 00:00:00", None]),
        ("datetimetz", pa.array([NAT], pa.timestamp("us", "UTC")), False, [None]),
        ("datetimetz", pa.array([0], pa.timestamp("ns")), True, ["1970-01-01 00:00:00+00"]),
        ("timedelta64", pa.array([10**11, NAT], pa.time64("us")), False, ["27:46:40", None]),
        ("time", pa.array([10**6], pa.time64("us")), False, ["00:00:01"]),
    ],
)
def test_pandas_metadata_gives_times_their_meaning(
    tmp_path, pandas_type, array, is_int96, expected
):
    """The files have the schema and the values that fastparquet writes with `has_nulls=False`."""
    column = {"name": "v", "field_name": "v", "pandas_type": pandas_type}
    metadata = {"pandas": json.dumps({"columns": [column]})}
    table = pa.table(
        [array], schema=pa.schema([pa.field("v", array.type, nullable=False)], metadata)
    )
    options = {"use_deprecated_int96_timestamps": is_int96, "store_schema": False}
    with pq.ParquetWriter(path := tmp_path / "a.parquet", table.schema, **options) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata(metadata)
    assert convert(path)["v"][1] == expected


def test_arrow_schema_overrides_outdated_pandas_metadata(tmp_path):
    column = {"name": "v", "field_name": "v", "pandas_type": "datetimetz"}
    metadata = {"pandas": json.dumps({"columns": [column]})}
    table = pa.table({"v": pa.array([0], pa.timestamp("us"))}, metadata=metadata)
    pq.write_table(table, path := tmp_path / "a.parquet", flavor="spark")
    assert convert(path)["v"] == ("TIMESTAMP", ["1970-01-01 00:00:00"])


@pytest.mark.parametrize(
    "sql",
    [
        f"'{2**128 - 1}'::UHUGEINT",
        f"['{2**128 - 1}'::UHUGEINT]",
        f"'{10**38}'::HUGEINT",
        "'10:00:00+02'::TIMETZ",
        "'10:00:00.5-00:30'::TIMETZ",
        "['10:00:00+00'::TIMETZ, '10:00:00+10'::TIMETZ]",
        f"{{'a': -1::HUGEINT, 'b': 1.5, 'c': '{2**128 - 1}'::UHUGEINT}}",
        f"(1.5, '{2**128 - 1}'::UHUGEINT)",
        "(1, '10:00:00+02'::TIMETZ)",
        "42::VARIANT",
        "{'a': '101'::BIT}",
    ],
)
def test_relation_that_duckdb_exports_inexactly_is_refused(sql):
    with duckdb.connect() as connection:
        relation = connection.sql(
            f"SELECT {sql} AS v, -5::HUGEINT AS a, 5::UHUGEINT AS b, {{'BIT': 1}} AS c"
        )
        with pytest.raises(InvalidRequestError, match="column 'v': DuckDB"):
            convert(relation)
        actual = convert(relation, columns=["a", "b", "c"])
        assert [values for _, values in actual.values()] == [["-5"], ["5"], ["{'BIT': 1}"]]
