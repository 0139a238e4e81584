"""Sources whose meaning the file does not state. See journal/limits/ambiguous-sources.md."""

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry.model.errors import InvalidRequestError
from tests.unit.loading.conversion import convert


def test_unlabelled_subtotal_loads_as_a_row():
    actual = convert(b"branch,amount\nA1,5\nA1,6\nA1,11\nB2,1\nB2,3\n")
    assert actual["amount"] == ("BIGINT", ["5", "6", "11", "1", "3"])


def test_date_serials_under_a_neutral_name_load_as_numbers_unless_declared():
    content = b"id,valuta\n1,46035\n2,46036\n"
    assert convert(content)["valuta"] == ("BIGINT", ["46035", "46036"])
    with pytest.raises(InvalidRequestError, match="date serial"):
        convert(content, schema={"valuta": "DATE"})


@pytest.mark.parametrize(
    ("preserve_index", "expected_ids"), [(None, ["1", "2", "3"]), (True, ["2", "3", "1"])]
)
def test_sorted_file_gets_the_index_that_pandas_reads(tmp_path, preserve_index, expected_ids):
    frame = pd.DataFrame({"amount": [30, 10, 20]}, pd.RangeIndex(1, 4, name="id"))
    table = pa.Table.from_pandas(frame, preserve_index=preserve_index)
    pq.write_table(table.sort_by("amount"), path := tmp_path / "a.parquet")
    assert convert(path)["id"][1] == list(map(str, pd.read_parquet(path).index)) == expected_ids


@pytest.mark.parametrize(
    ("rows", "option", "value"),
    [
        ("Aral,50\nEsso,60\nTotal Oil,50\nTotal Gas,60\n", "skip_footer_lines", 0),
        ("Total Oil,110\nAral,50\nEsso,60\n", "keep_subtotals", True),
    ],
)
def test_merchant_named_total_with_the_sum_of_other_rows_needs_an_option(rows, option, value):
    content = f"v,amount\n{rows}".encode()
    with pytest.raises(InvalidRequestError, match=option):
        convert(content)
    assert len(convert(content, **{option: value})["v"][1]) == rows.count("\n")


def test_code_that_alone_fits_the_date_format_needs_a_type():
    content, options = b"id,bank\n1,20-11-45\n", {"date_format": "%d-%m-%y"}
    with pytest.raises(InvalidRequestError, match=r"column 'bank'.*DATE, VARCHAR"):
        convert(content, **options)
    assert convert(content, schema={"bank": "VARCHAR"}, **options)["bank"][1] == ["20-11-45"]
    assert convert(content, schema={"bank": "DATE"}, **options)["bank"][1] == ["2045-11-20"]
