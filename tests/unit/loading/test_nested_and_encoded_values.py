"""Values within lists, categories and indexes are loaded exactly, or refused."""

import json

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from consentry.client.frames import convert_to_polars
from consentry.model.errors import InvalidRequestError
from tests.unit.loading.conversion import convert

ESCAPED_TEXT = 'Müller\n"Main" C:\\new/😀'


@pytest.mark.parametrize(
    ("value", "sql_type"),
    [
        ([ESCAPED_TEXT, None, "null"], "VARCHAR[]"),
        ({"a": [ESCAPED_TEXT], "b": 7}, "STRUCT(a VARCHAR[], b BIGINT)"),
        (["C:\\new"], "VARCHAR[]"),
    ],
)
def test_json_text_keeps_its_escaped_characters(value, sql_type):
    actual = convert(pa.table({"v": [json.dumps(value), None]}), schema={"v": sql_type})
    assert actual == convert(pa.table({"v": [value, None]}))


def test_member_that_stays_json_text_keeps_its_escapes():
    member = json.dumps({"name": ESCAPED_TEXT})
    actual = convert(pa.table({"v": [f"[{member}]"]}), schema={"v": "VARCHAR[]"})
    assert actual == convert(pa.table({"v": [[member]]}))


def test_backslash_in_duckdb_list_syntax_is_kept():
    actual = convert(pa.table({"v": [r"[c\d]", r"['it\'s', 'a\\n']"]}), schema={"v": "VARCHAR[]"})
    assert actual == convert(pa.table({"v": [[r"c\d"], ["it's", r"a\n"]]}))


@pytest.mark.parametrize(
    ("text", "sql_type"),
    [
        (r"['a\nb']", "VARCHAR[]"),
        (r'["a\nb", {"c": 1.10}]', "VARCHAR[]"),
        (r'{"a": "\n", "b": 1}', "STRUCT(a VARCHAR)"),
        (r"\x48656c6c6f", "BLOB"),
    ],
)
def test_escape_that_a_cast_would_misread_is_refused(text, sql_type):
    with pytest.raises(InvalidRequestError, match="row 1, column 'v'"):
        convert(pa.table({"v": [text]}), schema={"v": sql_type})


@pytest.mark.parametrize("ids", [[1001, 2007], range(1001, 3000, 1006)])
def test_index_with_the_name_of_a_column_is_kept(ids, tmp_path):
    frame = pd.DataFrame({"id": [2, 1]}, pd.Index(ids, name="id"))
    frame.to_parquet(path := tmp_path / "counts.parquet")
    for data in (frame, path):
        assert convert(data)["__index_level_0__"][1] == ["1001", "2007"]


def test_index_that_copies_a_column_is_omitted(tmp_path):
    frame = pd.DataFrame({"id": np.array([0, 1], "int32")}).rename_axis("id")
    frame.to_parquet(path := tmp_path / "ids.parquet")
    assert list(convert(frame)) == list(convert(path)) == ["id"]
    assert list(convert(frame.astype(str))) == ["id"]


def test_categories_in_a_fixed_size_list_keep_their_values():
    values = [["EUR", "USD"], None, ["USD", None]]
    frame = pl.DataFrame({"v": pl.Series(values, dtype=pl.Array(pl.Categorical, 2))})
    assert convert(frame) == convert(pa.table({"v": values}))
    rows = [{"a": [{"b": code}]} for code in ("CHF", "EUR", "USD")]
    item_type = pa.struct({"b": pa.dictionary(pa.int8(), pa.string())})
    array = pa.array(rows, pa.struct({"a": pa.list_(item_type, 1)}))
    assert convert(pa.table({"v": array[1:]})) == convert(pa.table({"v": rows[1:]}))


def test_categorical_durations_in_parquet_keep_their_unit(tmp_path):
    frame = pd.DataFrame({"v": pd.Categorical(pd.to_timedelta([90], unit="s"))})
    frame.to_parquet(path := tmp_path / "durations.parquet")
    assert convert(path) == {"v": ("INTERVAL", ["00:01:30"])}


@pytest.mark.parametrize(
    "data",
    [
        pd.DataFrame({"v": pd.Series([np.float16(1.5), 3], dtype=object), "n": 1}),
        pd.DataFrame({"v": [[np.float16(1.5), 3]], "n": 1}),
        pd.DataFrame({"v": pd.cut([1, 5], [0, 2, 6]), "n": 1}),
        pa.table({"v": [[pa.MonthDayNano((0, 0, 10**9 + 999))]], "n": [1]}),
        pd.DataFrame({"v": [np.ma.array([0.5, 1.5], mask=[False, True])], "n": 1}),
    ],
    ids=["float16", "nested_float16", "interval_categories", "nested_nanoseconds", "nested_mask"],
)
def test_column_that_arrow_would_change_is_refused(data):
    with pytest.raises(InvalidRequestError, match="column 'v'"):
        convert(data)
    assert list(convert(data, columns=["n"])) == ["n"]


def test_fixed_width_bytes_are_not_truncated_at_nul():
    columns = {"v": [b"a\0b", b"\0c", b""]}
    frame = pd.DataFrame(columns).astype("S3")
    assert convert(frame) == convert(pa.table(columns))
    assert frame.v.dtype == "S3"


@pytest.mark.parametrize(
    "value_sql",
    [
        f"'{-(2**127)}'::HUGEINT",
        f"union_value(a := '{2**128 - 1}'::UHUGEINT)",
        f"MAP {{1: '{10**38}'::HUGEINT}}",
    ],
)
def test_refusal_of_a_wide_integer_names_its_column(value_sql):
    with duckdb.connect() as connection, pytest.raises(InvalidRequestError, match="'v': DuckDB"):
        convert(connection.sql(f"SELECT {value_sql} AS v"))


def test_lossless_export_of_a_relation_is_loaded():
    with duckdb.connect(config={"arrow_lossless_conversion": True}) as connection:
        relation = connection.sql(f"SELECT {10**38} AS a, '101'::BIT AS b, '10:00:00+02'::TIMETZ c")
        actual = convert(relation, schema=dict.fromkeys("abc", "VARCHAR"))
    assert [values for _, values in actual.values()] == [[str(10**38)], ["101"], ["10:00:00+02"]]


def test_repeated_result_names_get_a_suffix_in_polars():
    frame = convert_to_polars(pa.table([[1], [2], [3]], names=["id", "id", "id_2"]))
    assert frame.to_dicts() == [{"id": 1, "id_3": 2, "id_2": 3}]


@pytest.mark.parametrize(
    ("value_sql", "schema"),
    [
        ("TIMETZ '24:00:00+00'", {}),
        ("union_value(a := TIMETZ '10:00:00+02')", {}),
        ("[union_value(a := INTERVAL 1 MICROSECOND)]", {}),
        ("['00:00:00.000001']", {"v": "INTERVAL[]"}),
    ],
)
def test_time_that_parquet_would_change_is_refused(value_sql, schema):
    with duckdb.connect(config={"arrow_lossless_conversion": True}) as connection:
        sql = f"SELECT {value_sql} AS v"
        for data in (connection.sql(sql).to_arrow_table(), connection.sql(sql)):
            with pytest.raises(InvalidRequestError, match=r"row 1, column 'v'.*not exactly"):
                convert(data, schema=schema)
