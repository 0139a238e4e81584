"""A load has every row and column of its source, each in its own position, or is refused."""

import os

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry.client.loading import parts
from consentry.client.loading.options import ColumnMapping, CsvOptions
from consentry.model.errors import InvalidRequestError
from tests.unit.loading.conversion import convert

SCAN_RANGE_BYTES = 8_000_000  # Of DuckDB's parallel CSV reader
HEADER, ROW = b"id,name,amount\n", b"T00000001,Anna Example,125.50\n"


def convert_values(data, **options):
    return {name: values for name, (_, values) in convert(data, **options).items()}


def test_malformed_line_after_a_scan_boundary_is_refused():
    index = SCAN_RANGE_BYTES // len(ROW) + 1
    content = HEADER + ROW * index + b"T99999999,Example, Anna,1.50\n" + ROW * 1000
    with pytest.raises(InvalidRequestError, match=f"line {index + 2}, .* found 4"):
        convert(content)


def test_quoted_line_break_at_a_scan_boundary_loses_no_row():
    row = b'T000000000, "Anna", "Main St 1\r\nBonn", 1250.50\n'
    padding = (SCAN_RANGE_BYTES - len('T000000000, "Anna",')) % len(row)
    content = b"id, name, address, amount\n" + b"T" * padding + row * 180_000
    assert len(convert_values(content, columns=["name"])["name"]) == 180_000


def test_preallocated_file_is_refused():
    with pytest.raises(InvalidRequestError, match="line 1002"):
        convert(HEADER + ROW * 1000 + bytes(40_000_000))


@pytest.mark.parametrize("line_number", [2, 3, 4])
def test_single_row_with_a_further_empty_field_is_refused(line_number):
    lines = [b"text,debit,credit", b"Fee,25.00,", b"Salary,,900.00"]
    lines.insert(line_number - 1, b"Invoices 17,18,250.00,")
    with pytest.raises(InvalidRequestError, match=f"line {line_number}, .* found 4"):
        convert(b"\n".join(lines))


@pytest.mark.parametrize(
    "content",
    [
        b'id,name,\n1,"a,b"\n2,c\n',
        b'id,name\n1,"a,b",\n2,c,\n',
        b'id,name\n1,  "a,b"\n2,   c\n',
        b'id,name\n"1" ,"a,b" \n2,c\n',
    ],
)
def test_padding_and_trailing_delimiters_change_no_value(content):
    assert convert_values(content) == {"id": ["1", "2"], "name": ["a,b", "c"]}


@pytest.mark.parametrize("footer", [b"\n(2 rows affected)\n", b"(2 rows)\n"])
def test_row_count_below_one_column_is_skipped(footer):
    assert convert_values(b"iban\nXX01\n\nXX02\n" + footer) == {"iban": ["XX01", "XX02"]}


def test_sentence_below_one_column_needs_an_option():
    content = b"iban\nXX01\nXX02\n\nFor internal use only\n"
    with pytest.raises(InvalidRequestError, match=r"line 5: .* a row or a footer"):
        convert(content)
    assert len(convert_values(content, skip_footer_lines=0)["iban"]) == 3


def test_compression_suffix_ignores_case(tmp_path):
    with pa.output_stream(tmp_path / "X.CSV.GZ", "gzip") as stream:
        stream.write(HEADER + ROW)
    assert convert(tmp_path / "X.CSV.GZ") == convert(HEADER + ROW)


def test_wrong_encoding_is_named():
    with pytest.raises(InvalidRequestError, match="utf-16-le"):
        convert((HEADER + ROW).decode().encode("utf-16-le"))
    with pytest.raises(InvalidRequestError, match="encoding='hex'"):
        convert(HEADER + ROW, encoding="hex")


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_file_that_changes_during_its_load_is_refused(tmp_path, suffix):
    path = tmp_path / f"export.{suffix}"
    path.write_bytes(HEADER + ROW)
    if suffix == "parquet":
        pq.write_table(pa.table({"id": [1]}), path)
    os.utime(path, (0, 0))

    def overwrite_file(_):
        path.write_bytes(path.read_bytes())

    with pytest.raises(InvalidRequestError, match="changed during the load"):
        list(
            parts.iter_parts(
                path, ColumnMapping({}, ["id"], {}), CsvOptions(), None, overwrite_file
            )
        )


def test_wide_rows_are_divided_among_parts(monkeypatch):
    monkeypatch.setattr(parts, "_PART_ARROW_BYTES_TARGET", 100_000)
    table = pa.table({"image": [os.urandom(10_000).hex() for _ in range(50)]})
    encoded = parts.iter_parts(table, ColumnMapping({}, (), {}), CsvOptions(), None, lambda _: None)
    assert max(len(part.data) for part in encoded) < 200_000
    assert convert_values(table) == table.to_pydict()


@pytest.mark.parametrize("is_parquet", [False, True])
def test_evenly_spaced_named_index_is_a_column(tmp_path, is_parquet):
    data = pd.DataFrame({"id": [1005, 1003, 1001], "amount": [5, 6, 7]}).set_index("id")
    if is_parquet:
        data.to_parquet(data := tmp_path / "frame.parquet")
    assert convert_values(data) == {"amount": ["5", "6", "7"], "id": ["1005", "1003", "1001"]}


def test_index_that_repeats_a_column_is_not_loaded_twice():
    frame = pd.DataFrame({"card": [1.5, None]}).set_index("card", drop=False)
    assert convert_values(frame) == {"card": ["1.5", None]}
    frame = pd.DataFrame({"card": ["A1"], "id": [1]}).set_index(["card", "id"], drop=False)
    assert convert_values(frame) == {"card": ["A1"], "id": ["1"]}


def test_unnamed_index_level_shifts_no_column(tmp_path):
    month = pd.DataFrame({"account_id": ["A1"], "amount": [5]}).set_index("account_id")
    assert convert_values(pd.concat({"jan": month})) == {
        "amount": ["5"],
        "__index_level_0__": ["jan"],
        "account_id": ["A1"],
    }
    pd.DataFrame({"id": [1, 2, 3, 4]}).query("id != 2").to_parquet(path := tmp_path / "a.parquet")
    frame = pl.read_parquet(path).with_columns(fee=pl.col("id") * 10)
    assert convert_values(frame) == {"id": ["1", "3", "4"], "fee": ["10", "30", "40"]}
    assert convert_values(path, table_types={"id": "BIGINT"}) == {"id": ["1", "3", "4"]}


def test_option_selects_the_header_that_it_spells():
    content = b"Account,Account #\nChecking,1001\n"
    assert convert_values(content, rename={"Account #": "id"})["id"] == ["1001"]
    assert convert_values(content, columns=["Account #"]) == {"account_2": ["1001"]}
    actual = convert(content, schema={"Account #": "VARCHAR"}, derive={"kind": "lower(account)"})
    assert actual["account_2"] == ("VARCHAR", ["1001"])


def test_name_of_two_columns_is_refused():
    with pytest.raises(InvalidRequestError, match="'amount' may be column 1"):
        convert(b"amount,billed\n10,61\n", rename={"billed": "amount"}, columns=["amount"])


def test_append_does_not_match_similar_headers_by_position():
    content, table_types = b"Fee (%),Fee ($)\n1,20\n", {"fee": "BIGINT", "fee_2": "BIGINT"}
    with pytest.raises(InvalidRequestError, match="differ only in punctuation"):
        convert(content, table_types=table_types)
    rename = {"Fee ($)": "fee", "Fee (%)": "fee_2"}
    assert convert_values(content, table_types=table_types, rename=rename)["fee"] == ["20"]


@pytest.mark.parametrize("ending", [b"\r\r\n", b"\n\n"])
def test_last_row_of_a_double_spaced_file_is_not_skipped_as_a_footer(ending):
    content = ending.join([b"name,score", b"Ann Lee,7", b"Al Roy,9", b"Maria de la Cruz,", b""])
    with pytest.raises(InvalidRequestError, match="a row or a footer"):
        convert(content)
    assert len(convert_values(content, skip_footer_lines=0)["name"]) == 3
