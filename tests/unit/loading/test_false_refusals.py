"""Valid sources that resemble those which a check refuses must load."""

from datetime import date

import duckdb
import pandas as pd
import pyarrow as pa
import pytest

from consentry.model.errors import InvalidRequestError
from tests.unit.loading.conversion import convert


def load_values(data, **options):
    """Return the values of the column `v`. A refusal raises `AssertionError`."""
    try:
        return convert(data, **options)["v"][1]
    except InvalidRequestError as error:
        raise AssertionError(str(error)) from error


def test_copied_index_is_omitted_despite_missing_values_and_conversions():
    frame = pd.DataFrame({"id": [1, 1], "code": ["EUR", None], "day": [date(2026, 1, 13), None]})
    for names in ("id", "code", ["id", "day"]):
        indexed = frame.set_index(names, drop=False)
        converted = indexed.astype({"id": float, "code": "category"})
        for data in (indexed, converted, indexed.convert_dtypes()):
            assert list(convert(data)) == list(frame)


@pytest.mark.parametrize(
    ("rows", "footer_line_count"),
    [
        ("T0,Lump sum loan,FR,201,\nT1,Rate,FR,100,\nT2,Rate,FR,100,late\n", None),
        ("T0,A,BE,1,a\nT1,B,BE,1,b\nT2,C,FR,5,c\nT3,Total Access,FR,2,d\nEnd\n", 1),
    ],
)
def test_complete_row_with_a_word_for_a_total_is_data(rows, footer_line_count):
    content = f"v,text,country,amount,note\n{rows}".encode()
    expected = [line[:2] for line in rows.splitlines() if line != "End"]
    assert load_values(content, skip_footer_lines=footer_line_count) == expected


@pytest.mark.parametrize("cells", ["Total payments,all", "T0,Total", ",Total payments"])
def test_leading_total_with_a_label_or_an_empty_cell_is_refused(cells):
    with pytest.raises(InvalidRequestError, match="line 2 looks like a total row"):
        convert(f"id,text,amount\n{cells},11\nT1,A,5\nT2,B,6\n".encode())


@pytest.mark.parametrize("sql_type", ["TIMETZ", "BIT", "TIMETZ[]"])
def test_null_column_of_a_relation_is_loaded(sql_type):
    with duckdb.connect() as connection:
        assert load_values(connection.sql(f"SELECT NULL::{sql_type} AS v")) == [None]


def test_dictionary_with_bytes_keys_is_loaded_and_checked():
    assert load_values(pd.DataFrame({"v": [{b"a": [1, 2]}]})) == ["{'a': [1, 2]}"]
    with pytest.raises(InvalidRequestError, match="inferred type"):
        convert(pd.DataFrame({"v": [{b"a": [date(2026, 1, 13), 5]}]}))


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("'10:00:00+00'::TIMETZ", "10:00:00"),
        ("['10:00:00.5+00'::TIMETZ, NULL]", "['10:00:00.5', NULL]"),
        ("{'a': 5::UHUGEINT, 'b': -1::HUGEINT}", "{'a': 5, 'b': -1}"),
        ("{'a': -1::DECIMAL(38), 'b': [5::UHUGEINT]}", "{'a': -1, 'b': [5]}"),
    ],
)
def test_relation_with_an_exact_export_is_loaded(sql, expected):
    with duckdb.connect() as connection:
        assert load_values(connection.sql(f"SELECT {sql} AS v")) == [expected]


def test_joined_and_sorted_stream_with_a_timetz_keeps_its_rows():
    with duckdb.connect() as connection:
        stream = connection.from_arrow(pa.table({"id": [1, 2], "amount": [7, 8]}).to_reader())
        times = connection.sql("SELECT id, '10:00:00+00'::TIMETZ AS v FROM range(3) t(id)")
        actual = convert(times.set_alias("a").join(stream.set_alias("b"), "id").order("id DESC"))
    assert {name: values for name, (_, values) in actual.items()} == {
        "id": ["2", "1"],
        "v": ["10:00:00", "10:00:00"],
        "amount": ["8", "7"],
    }


@pytest.mark.parametrize(
    "rows",
    [
        "ALL,Total payments,18,a\nT1,A,5,a\nT2,B,6,a\nT3,C,7,a\n",
        "T0,Lump sum loan,200,\nT1,Rate,100,\nT2,Rate,100,late\n",
        "T0,Total Access,1,a\nT1,Shop,0,a\nT2,Shop,1,a\n",
    ],
)
def test_first_row_with_a_word_for_a_total_and_the_sum_needs_keep_subtotals(rows):
    content = f"v,text,amount,note\n{rows}".encode()
    with pytest.raises(InvalidRequestError, match=r"line 2 looks like a total.*keep_subtotals"):
        convert(content)
    assert len(load_values(content, keep_subtotals=True)) == rows.count("\n")
