"""An amount or a time is converted or refused, and no option is ignored."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry.model.errors import InvalidRequestError
from tests.unit.loading.conversion import convert, create_column

MONEY = "DECIMAL(18,2)"


@pytest.mark.parametrize(
    ("values", "expected_values"),
    [
        (["1 240,50 PLN", "-95,00 PLN", "0"], ["1240.50", "-95.00", "0.00"]),
        (["EUR 1,240.50", "EUR -95", "-EUR 5"], ["1240.50", "-95.00", "-5.00"]),
        (["CHF1'240.50"], ["1240.50"]),
        (["($1,240.50)", "$ (95.00)"], ["-1240.50", "-95.00"]),
        (["R$ 1.240,50"], ["1240.50"]),
        (["1\u00a0240,50\u00a0€", "5,00- €"], ["1240.50", "-5.00"]),
        (["₹1,24,000.50"], ["124000.50"]),
        (["12,50 zł"], ["12.50"]),
        (["kr. 12,50"], ["12.50"]),
        (["1200円"], ["1200.00"]),
    ],
)
def test_amounts_in_one_currency_need_a_declared_type(values, expected_values):
    content = create_column(*values)
    for table_types in (None, {"key": "BIGINT", "v": MONEY}):
        with pytest.raises(InvalidRequestError, match=r"line 2, column 'v'.*currency.*DECIMAL"):
            convert(content, table_types=table_types)
    assert convert(content, schema={"v": MONEY})["v"] == (MONEY, expected_values)


@pytest.mark.parametrize(
    "values", [["5 EUR", "6 USD"], ["$5", "C$6"], ["$5", "1$2"], ["1.50", "50¢"]]
)
def test_second_currency_is_refused_despite_a_declared_type(values):
    with pytest.raises(InvalidRequestError, match="line 3, column 'v'"):
        convert(create_column(*values), schema={"v": MONEY})


@pytest.mark.parametrize(
    "value",
    [
        *(
            "1,240.50 CR",
            "95 DR",
            "12,50 S",
            "12.5%",
            "5¢",
            "12,-",
            "- 12.50",
            "12.50+",
            "\u201312.50",
        ),
        *("$12.50 USD", "0.00125 BTC", "1\u2009240,50", "12.50\u00a0", "1,5E-07", "-0012.50"),
        *("9:05", "13. Januar 2026", "Jan-26", "2026年1月13日", "2026-01-13 10:00 CET"),
        *("Tue Jan 13 10:00:00 UTC 2026", "January 13th, 2026", "13-JAN-26 10.00.00.000000 AM"),
    ],
)
def test_unconverted_amount_or_time_is_text_only_if_declared(value):
    with pytest.raises(InvalidRequestError, match=r"line 2, column 'v'.*VARCHAR"):
        convert(create_column(value))
    assert convert(create_column(value), schema={"v": "VARCHAR"})["v"] == ("VARCHAR", [value])


@pytest.mark.parametrize(
    ("value", "date_format"),
    [
        ("13JAN2026:09:05:00", "%d%b%Y:%H:%M:%S"),
        ("2026.01.13 9:05", "%Y.%m.%d"),
        ("13. 1. 2026 9:05", "%d. %m. %Y"),
        ("13.01.2026 09.05", "%d.%m.%Y %H.%M"),
        ("2026-01-13-09.05.00.000000", "%Y-%m-%d-%H.%M.%S.%f"),
        ("Tue, 13 Jan 2026 09:05:00", "%a, %d %b %Y"),
        ("Jan 13 2026 9:05AM", "%b %d %Y %I:%M%p"),
        ("20260113 9:05", "%Y%m%d"),
    ],
)
def test_unusual_date_needs_a_date_format(value, date_format):
    with pytest.raises(InvalidRequestError, match=r"line 2, column 'v'.*date_format"):
        convert(create_column(value))
    actual = convert(create_column(value), date_format=date_format)
    assert actual["v"] == ("TIMESTAMP", ["2026-01-13 09:05:00"])


@pytest.mark.parametrize(
    ("values", "expected_type", "expected_values"),
    [
        (["+120", "-5"], "BIGINT", ["120", "-5"]),
        (["9:05:00", "10:00:00.5"], "TIME", ["09:05:00", "10:00:00.5"]),
        (["9:05 PM", "12:30am"], "TIME", ["21:05:00", "00:30:00"]),
        (["1/13/2026, 3:04:05\u202fPM"], "TIMESTAMP", ["2026-01-13 15:04:05"]),
        (["Jan 13, 2026, 3:04PM"], "TIMESTAMP", ["2026-01-13 15:04:00"]),
        (["2026-01-13 3:04 PM"], "TIMESTAMP", ["2026-01-13 15:04:00"]),
        (["2026-01-13 10:00:00 +0130"], "TIMESTAMP WITH TIME ZONE", ["2026-01-13 08:30:00+00"]),
    ],
)
def test_unambiguous_spelling_is_converted(values, expected_type, expected_values):
    assert convert(create_column(*values))["v"] == (expected_type, expected_values)


@pytest.mark.parametrize("value", ["2026-01-13 3:04 PM", "2026-01-13 15:04:00 +0000"])
def test_year_first_time_loads_beside_a_date_format(value):
    actual = convert(f"day,v\n01/02/2026,{value}\n".encode(), date_format="%d/%m/%Y")
    assert actual["v"][1][0].startswith("2026-01-13 15:04:00")


def test_codes_that_resemble_amounts_or_times_stay_text():
    values = [
        *("PEN123", "INV 2026", "1234 AB", "12A", "E11.65", "v1.10", "1.2.10", "20-11-45"),
        *("10.0.0.1", "10.100.200.12", "+49 30 1234", "(030) 1234", "123-45-6789", "2026-01"),
        *("4111 1111 1111 1111", "123.456.789-09", "2026-01-13-0001", "marketing12", "09:05", "NA"),
    ]
    names = [f"code_{index}" for index in range(len(values))]
    actual = convert(";".join(values).encode(), column_names=names)
    assert list(actual.values()) == [("VARCHAR", [value]) for value in values]


@pytest.mark.parametrize(("value", "marker"), [("12.50", "-"), ("2026-01-13", "NULL")])
def test_column_of_mostly_null_markers_needs_null_values(value, marker):
    content = create_column(value, marker, marker)
    with pytest.raises(InvalidRequestError, match=r"line 3, column 'v'.*null_values"):
        convert(content)
    assert convert(content, null_values=[marker])["v"][1] == [value, None, None]


def test_short_dates_under_the_name_of_a_date_need_a_date_format():
    with pytest.raises(InvalidRequestError, match=r"column 'value_date'.*date_format"):
        convert(b"id,value_date\n1,13-01-26\n")


def test_compact_date_format_applies_to_a_column_with_the_name_of_a_date():
    assert convert(b"booking_date,id\n20260314,201011\n", date_format="%Y%m%d") == {
        "booking_date": ("DATE", ["2026-03-14"]),
        "id": ("BIGINT", ["201011"]),
    }


@pytest.mark.parametrize(
    "content",
    [
        pytest.param(b"id,valuta\n1,20260314\n", id="neutral_name"),
        pytest.param(b"id,date\n1,14032026\n", id="other_format"),
        pytest.param(b"id,date\n1,20260314\n2,0\n3,0\n", id="minority"),
    ],
)
def test_date_format_that_would_not_apply_is_refused(content):
    with pytest.raises(InvalidRequestError, match=r"line 2, column '(valuta|date)'"):
        convert(content, date_format="%Y%m%d")


@pytest.mark.parametrize(
    ("value", "options", "sql_type", "expected"),
    [
        ("14/03/2026", {"date_format": "%d/%m/%Y"}, "DATE", "2026-03-14"),
        (20260314, {"date_format": "%Y%m%d"}, "DATE", "2026-03-14"),
        ("12,50", {"decimal_separator": ","}, MONEY, "12.50"),
        ("2026-03-14 10:00", {"time_zone": "Asia/Tokyo"}, "TIMESTAMPTZ", "2026-03-14 01:00:00+00"),
    ],
)
def test_option_for_a_parquet_column_needs_a_type(tmp_path, value, options, sql_type, expected):
    pq.write_table(pa.table({"v": [value], "name": ["a"]}), path := tmp_path / "a.parquet")
    with pytest.raises(InvalidRequestError, match=f"row 1, column 'v'.*{next(iter(options))}"):
        convert(path, **options)
    assert convert(path, schema={"v": sql_type}, **options)["v"][1] == [expected]


def test_null_values_apply_only_to_the_text_of_a_parquet_file(tmp_path):
    columns = {"text": ["0", "", " a"], "count": [0, 1, 10], "rate": [-999.5, -999.0, None]}
    pq.write_table(pa.table(columns), path := tmp_path / "a.parquet")
    with pytest.raises(InvalidRequestError, match=r"row 2, column 'rate'.*null_values.*nullif"):
        convert(path, null_values=["0", "-999"])
    assert convert(path, null_values=["0", "-999"], derive={"rate": "nullif(rate, -999)"}) == {
        "text": ("VARCHAR", [None, "", " a"]),
        "count": ("BIGINT", ["0", "1", "10"]),
        "rate": ("DOUBLE", ["-999.5", None, None]),
    }


@pytest.mark.parametrize(
    "options", [{"skip_lines": 1}, {"skip_footer_lines": 1}, {"column_names": ["a"]}]
)
def test_layout_option_is_refused_for_a_parquet_file(tmp_path, options):
    pq.write_table(pa.table({"v": [1, 2]}), path := tmp_path / "a.parquet")
    with pytest.raises(InvalidRequestError, match=f"{next(iter(options))}=.* only to a CSV file"):
        convert(path, **options)


@pytest.mark.parametrize("field", ['"Fund" "North"', '"Fund"  ""', '"a "b" c"', r'"a \"b\" c"'])
def test_unescaped_quote_in_a_quoted_field_is_refused(field):
    with pytest.raises(InvalidRequestError, match=r"line 2: a quoted field.*doubled"):
        convert(f'id,text,amount\n1,{field},5\n2,"Fee",6\n'.encode())


def test_spaces_around_a_quoted_field_are_ignored():
    content = b'id,text,note\n1, "a"" , ""b"  ,5" \n2,"c" ,"d" '
    actual = convert(content)
    assert (actual["text"][1], actual["note"][1]) == (['a" , "b', "c"], ['5"', "d"])


@pytest.mark.parametrize(
    ("content", "expected_format"),
    [
        (b'<?xml version="1.0"?>\n<Document>\n<Amt>5</Amt>\n</Document>\n', "XML"),
        (b"\n<rows>\n<row>1</row>\n<row>2</row>\n</rows>\n", "XML"),
        (b'[\n  {"id": 1},\n  {"id": 2}\n]\n', "JSON"),
        (b":20:STARTUMS\n:25:1234/5678\n", "SWIFT"),
        (b"PK\x03\x04\x14\x00\xff", "ZIP"),
    ],
)
def test_file_in_another_format_is_refused(content, expected_format):
    for options in ({}, {"skip_lines": 0, "delimiter": ";"}):
        with pytest.raises(InvalidRequestError, match=f"looks like .*{expected_format}"):
            convert(content, **options)


@pytest.mark.parametrize("header", [b"<ID>,<AMOUNT>", b"[id],[amount]"])
def test_header_with_brackets_is_csv(header):
    assert list(convert(header + b"\n1,5\n")) == ["id", "amount"]
