"""A conversion keeps each value, or names the one that it cannot keep."""

import datetime
import re
import uuid
from decimal import Decimal

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry.client.loading.options import ColumnMapping, CsvOptions
from consentry.client.loading.parts import iter_parts
from consentry.columnar.parquet_checks import find_misdescribed_columns
from consentry.model.errors import InvalidRequestError
from consentry.tables.mutation_tasks import resolve_type
from consentry.tables.parquet_tasks import describe_part
from tests.unit.loading.conversion import convert

ZONE_FORMAT = "%Y-%m-%d %H:%M %Z"


def convert_texts(texts, sql_type, **options):
    content = "key;v\n" + "".join(f"k;{text}\n" for text in texts)
    schema = {"v": sql_type} if sql_type else {}
    return convert(content.encode(), schema=schema, delimiter=";", skip_lines=0, **options)["v"][1]


@pytest.mark.parametrize(
    ("text", "sql_type", "date_format", "expected"),
    [
        ("4,11111E+15", "DOUBLE", None, "4111110000000000.0"),
        ("0E-8", "DECIMAL(18,8)", None, "0.00000000"),
        ("3.8e-07", "DECIMAL(18,8)", None, "0.00000038"),
        ("-00012.50", "DECIMAL(18,2)", None, "-12.50"),
        ("1.000.000.000", "BIGINT", None, "1000000000"),
        ("31.12.9999", None, None, "9999-12-31"),
        ("31-Dec-9999", None, None, "9999-12-31"),
        ("12/31/9999 23:59:59.9999990", None, None, "9999-12-31 23:59:59.999999"),
        ("99991231", "DATE", "%Y%m%d", "9999-12-31"),
        ("2026-01-13 10", None, "%Y-%m-%d %H", "2026-01-13 10:00:00"),
        ("1/2/2026 10:00:00.1234567", "TIMESTAMP_NS", "%d/%m/%Y", "2026-02-01 10:00:00.1234567"),
        ("2026-07-13 10:00 Europe/London", None, ZONE_FORMAT, "2026-07-13 09:00:00+00"),
        ("2026-07-13 10:00 GMT", None, ZONE_FORMAT, "2026-07-13 10:00:00+00"),
        ("2026-07-13 10:00 UTC+05:30", None, ZONE_FORMAT, "2026-07-13 04:30:00+00"),
        ("2026-07-13 10 +0100 BST", None, "%Y-%m-%d %H %z %Z", "2026-07-13 09:00:00+00"),
        ("20260113.230000000", "TIMESTAMP", "%Y%m%d.%H%M%S%g", "2026-01-13 23:00:00"),
        ("[1.5, NULL]", "DECIMAL(9,2)[]", None, "[1.50, NULL]"),
        ("{a: [1], b: 2026-01-13}", "STRUCT(a INT[], b DATE)", None, "{'a': [1], 'b': 2026-01-13}"),
        ("00:00:00.999", "INTERVAL", None, "00:00:00.999"),
    ],
)
def test_text_is_converted_exactly(text, sql_type, date_format, expected):
    assert convert_texts([text, ""], sql_type, date_format=date_format) == [expected, None]


@pytest.mark.parametrize(
    ("text", "sql_type", "date_format"),
    [
        ("3.85e-07", "DECIMAL(18,8)", None),
        ("1e-300", "DECIMAL(18,8)", None),
        ("1.23E+09", "BIGINT", None),
        ("-01,50", "DECIMAL(18,2)", None),
        ("00:00:00.000999", "INTERVAL", None),
        ("00:00:00.0000009", "INTERVAL", None),
        ("[1.555]", "DECIMAL(18,2)[]", None),
        ("{a=[1.5]}", "MAP(VARCHAR, INT[])", None),
        ("{a: 2026-01-13 10:00}", "STRUCT(a DATE)", None),
        ("1200 hours", "INTERVAL", None),
        ("12:00:00-09", "TIMETZ", None),
        ("1.0e+45", "FLOAT", None),
        ("1.0e-60", "FLOAT", None),
        ("50101", "DATE", "%y%m%d"),
        ("1.5", "BIGNUM", None),
        ("10:00:00+02", "TIME_NS", None),
        ("31/12/2026 23:59:59.9999999", None, "%d/%m/%Y"),
        ("2026-12-31 23:59:59.9999999", None, "%Y-%m-%d %H:%M:%S.%n"),
        ("2026-01-13 10", "DATE", "%Y-%m-%d %H"),
        ("2026-07-13 10:00 BST", None, ZONE_FORMAT),
        ("2026-10-25 02:30 Europe/Berlin", None, ZONE_FORMAT),
    ],
)
def test_text_that_its_type_would_change_is_refused(text, sql_type, date_format):
    with pytest.raises(InvalidRequestError, match=r"^line 2, column 'v'"):
        convert_texts([text], sql_type, date_format=date_format)


def test_inferred_double_rounds_no_decimal():
    assert convert_texts(["1.5e-7", "0.10000000000000001"], None) == ["1.5e-07", "0.1"]
    with pytest.raises(InvalidRequestError, match=r"^line 3, .* not exactly"):
        convert_texts(["0E-8", "1234567890.12345678"], None)


@pytest.mark.parametrize(
    ("value", "sql_type", "expected"),
    [
        (1e6, "DECIMAL(38,18)", "1000000"),
        (0.1, "DECIMAL(38,20)", "0.1"),
        (5000000001.0, "DECIMAL(38,10)", "5000000001"),
        (4111111111111111.0, "DECIMAL(18,2)", "4111111111111111"),
        (2.0**60, "DECIMAL(38,2)", str(2**60)),
    ],
)
def test_double_keeps_its_value_as_a_decimal(value, sql_type, expected):
    _, (actual,) = convert(pa.table({"v": [value]}), schema={"v": sql_type})["v"]
    assert Decimal(actual) == Decimal(expected)


def create_object_frame(*values):
    return pd.DataFrame({"v": pd.Series(values, dtype=object)})


@pytest.mark.parametrize(
    "frame",
    [
        pl.DataFrame({"v": [uuid.UUID(int=1)]}),
        pd.DataFrame({"v": [pd.Period("2026-02")]}),
        pd.DataFrame({"v": pd.arrays.SparseArray([1, 0])}),
        create_object_frame(datetime.date(2026, 1, 1), datetime.datetime(2026, 1, 2, 13)),
        create_object_frame(pd.Timestamp("2026-01-01", tz="UTC"), pd.Timestamp("2026-01-01")),
        create_object_frame(pd.Timestamp("2026-01-01 00:00:00.000000001")),
        create_object_frame(datetime.time(10, tzinfo=datetime.UTC)),
        create_object_frame(10**30),
        create_object_frame(datetime.date(2026, 1, 1), 46035),
        create_object_frame([datetime.date(2026, 1, 1), datetime.datetime(2026, 1, 2, 13)]),
        pa.table({"v": [pa.MonthDayNano([0, 0, 1200 * 3600 * 10**9])]}),
        pa.table({"v": [[pa.MonthDayNano([0, 0, 1000])]]}),
    ],
)
def test_column_that_its_export_would_change_is_refused(frame):
    with pytest.raises(InvalidRequestError, match=r"\bv\b|int too large"):
        convert(frame)


def test_binary_that_is_declared_as_text_is_decoded():
    schema = {"v": "VARCHAR"}
    assert convert(pa.table({"v": ["Müller".encode()]}), schema=schema)["v"][1] == ["Müller"]
    with pytest.raises(InvalidRequestError, match="row 1"):
        convert(pa.table({"v": [b"\xff"]}), schema=schema)


@pytest.mark.parametrize("type_name", ["INT DEFAULT 5", "INT NOT NULL", "TEXT COLLATE nocase"])
def test_clause_after_a_type_is_refused(type_name):
    with pytest.raises(InvalidRequestError, match="is not a DuckDB type"):
        convert_texts([""], type_name)
    with pytest.raises(InvalidRequestError, match="is not a column type"):
        resolve_type(type_name)


def test_pandas_column_without_values_has_no_type():
    assert convert(pd.DataFrame({"v": [float("nan")]})) == {"v": ('"NULL"', [None])}


def test_derivation_uses_the_time_zone():
    derive = {"day": "booked_at::DATE", "instant": "(d || ' 16:30')::TIMESTAMPTZ"}
    content = b"booked_at,d\n2026-01-13 16:30,2026-01-13\n"
    actual = convert(content, derive=derive, time_zone="America/Juneau")
    assert actual["day"][1] == ["2026-01-13"]
    assert actual["instant"][1] == actual["booked_at"][1] == ["2026-01-14 01:30:00+00"]


def test_replaced_text_column_is_read_as_text_if_its_expression_accepts_text():
    derive = {"id": "'B-' || id", "day": "strftime(day, '%Y')"}
    types = {"schema": {"id": "VARCHAR", "day": "VARCHAR"}}
    actual = convert(b"id,day\n4711.1,2026-01-13\n4712,2027-01-13\n", derive=derive, **types)
    assert (actual["id"][1], actual["day"][1]) == (["B-4711.1", "B-4712"], ["2026", "2027"])


@pytest.mark.parametrize("option", ["schema", "table_types"])
def test_cast_of_a_replaced_column_uses_the_date_format(option):
    options = {option: {"v": "VARCHAR"}, "date_format": "%d/%m/%y"}
    actual = convert(b"v\n13/01/26\n", derive={"v": "strftime(v::DATE, '%Y-%m')"}, **options)
    assert actual["v"][1] == ["2026-01"]


def test_cast_in_another_expression_does_not_change_a_text_column():
    derive = {"v": "'v' || v", "number": "v::DOUBLE"}
    assert convert_texts(["1.10", "1.1"], "VARCHAR", derive=derive) == ["v1.10", "v1.1"]


def test_expression_reads_a_pandas_column_without_values_as_double():
    actual = convert(pd.DataFrame({"v": [float("nan")]}), derive={"v": "coalesce(v, 0)"})
    assert actual == {"v": ("DOUBLE", ["0.0"])}


@pytest.mark.parametrize(
    ("value", "sql_type"),
    [(datetime.datetime(2026, 1, 13, 12), "TIMESTAMPTZ[]"), ("Müller".encode(), "VARCHAR[]")],
)
def test_nested_cast_that_changes_a_value_is_refused(value, sql_type):
    with pytest.raises(InvalidRequestError, match="row 1"):
        convert(pa.table({"v": [[value]]}), schema={"v": sql_type})


def test_address_among_zeros_is_not_inferred_as_a_number():
    with pytest.raises(InvalidRequestError, match="not a number"):
        convert_texts(["0", "0", "192.168.100.200"], None)


def write_legacy_spark_file(path, values):
    metadata = {"org.apache.spark.version": "3.3.0", "org.apache.spark.legacyDateTime": ""}
    pq.write_table(pa.table({"v": values}, metadata=metadata), path)
    return path


def test_julian_dates_of_spark_keep_their_day(tmp_path):
    days = pa.array([-719164, -141428, -141427, 0, None], pa.date32())
    actual = convert(write_legacy_spark_file(tmp_path / "dates.parquet", days))["v"][1]
    assert actual == ["0001-01-01", "1582-10-04", "1582-10-15", "1970-01-01", None]
    path = write_legacy_spark_file(tmp_path / "times.parquet", [datetime.datetime(1500, 1, 1)])
    with pytest.raises(InvalidRequestError, match="legacy calendar"):
        convert(path)


def test_decimal_in_byte_stream_split_encoding_loads(tmp_path):
    table, path = pa.table({"v": [Decimal("1.25")]}), tmp_path / "split.parquet"
    pq.write_table(table, path, use_dictionary=False, use_byte_stream_split=True)
    assert convert(path)["v"][1] == ["1.25"]


def test_checksum_of_a_dictionary_page_is_verified_alone(tmp_path):
    path = tmp_path / "accounts.parquet"
    options = {"compression": "none", "write_page_checksum": True, "write_statistics": False}
    pq.write_table(pa.table({"v": ["ACCT1001"] * 2}), path, **options)
    data = path.read_bytes()
    start = pq.read_metadata(path).row_group(0).column(0).data_page_offset
    end = len(data) - 8 - int.from_bytes(data[-8:-4], "little")
    # Remove field 4 of the data page's Thrift header, and add 1 to the next field id's increment.
    field = rb"\x15[\x80-\xff]*[\x00-\x7f]"
    head, next_id, rest = re.match(
        rb"(?s)((?:%b){3})%b(.)(.*)" % (field, field), data[start:end]
    ).groups()
    page = (head + bytes([next_id[0] + 0x10]) + rest).ljust(end - start, b"\0")
    path.write_bytes(data[:start].replace(b"ACCT1001", b"ACCT1003") + page + data[end:])
    with pytest.raises(InvalidRequestError, match="corrupt"):
        convert(path, columns=["v"])


@pytest.mark.parametrize(
    ("suffix", "hour"),
    [
        ("Z", 22),
        (" (UTC)", 22),
        (":00.000Z", 22),
        ("+01:00", 21),
        (" GMT+01:00", 21),
        (" UTC-1", 23),
    ],
)
def test_literal_zone_in_the_date_format_is_applied(suffix, hour):
    options = {"date_format": f"%m/%d/%Y %H:%M{suffix}", "time_zone": "America/Juneau"}
    actual = convert_texts([f"01/13/2026 22:00{suffix}"], None, **options)
    assert actual == [f"2026-01-13 {hour}:00:00+00"]


def test_int96_instant_is_not_read_as_a_local_time(tmp_path):
    table = pa.table({"v": [datetime.datetime(2026, 1, 13, 22, tzinfo=datetime.UTC)]})
    pq.write_table(table, path := tmp_path / "spark.parquet", flavor="spark")
    assert convert(path, time_zone="America/Juneau")["v"][1] == ["2026-01-13 22:00:00+00"]


def test_wrong_statistics_do_not_reach_a_part(tmp_path):
    path = tmp_path / "ratings.parquet"
    columns = {"risk": ["high", "tiny"], "rate": [1.5, float("nan")], "tags": [["a"], None]}
    columns |= {
        "at": [datetime.datetime(2026, 1, 1, tzinfo=datetime.UTC)] * 2,
        "id": [b"\xff", b""],
    }
    pl.DataFrame(columns).write_parquet(path)
    assert not find_misdescribed_columns(path)
    head, _, tail = path.read_bytes().rpartition(b"high")  # The minimum in the footer
    path.write_bytes(head + b"mild" + tail)
    assert describe_part(str(path)).row_count == 2  # No scan trusts that writer.
    actual = convert(path, derive={"is_high": "risk = 'high'"})
    assert actual["is_high"][1] == ["true", "false"]
    (part,) = iter_parts(path, ColumnMapping({}, (), {}), CsvOptions(), None, lambda _: None)
    assert (
        pq.read_metadata(pa.BufferReader(part.data)).row_group(0).column(0).statistics.min == "high"
    )


def test_load_of_a_polars_file_verifies_no_column_chunk(tmp_path, monkeypatch):
    chunks = []
    monkeypatch.setattr("consentry.columnar.parquet_statistics._select_extremes", chunks.append)
    pl.DataFrame({"v": range(100)}).write_parquet(path := tmp_path / "a.parquet", row_group_size=10)
    (part,) = iter_parts(path, ColumnMapping({}, (), {}), CsvOptions(), None, lambda _: None)
    path.write_bytes(part.data)
    assert (describe_part(str(path)).row_count, chunks) == (100, [])
