import pyarrow as pa
import pytest

from consentry.model.errors import ConflictError, InvalidRequestError
from tests.unit.loading.conversion import convert

PLAIN = b"account_id,amount,booked_on\n007,1234.50,2026-01-13\n120,-0.10,2026-02-01\n"
EXPECTED = {
    "account_id": ("VARCHAR", ["007", "120"]),
    "amount": ("DECIMAL(18,2)", ["1234.50", "-0.10"]),
    "booked_on": ("DATE", ["2026-01-13", "2026-02-01"]),
}
EXPORTS = {
    "plain": PLAIN,
    "byte_order_mark": b"\xef\xbb\xbf" + PLAIN,
    "crlf": PLAIN.replace(b"\n", b"\r\n"),
    "mixed_line_endings": PLAIN.replace(b"\n", b"\r\n", 2),
    "empty_rows": b"\n" + PLAIN.replace(b"\n", b"\n\n,,\n"),
    "title": b"Statement 2026\n\n" + PLAIN,
    "padded_title": b"Statement 2026,,\n,,\n" + PLAIN,
    "header_case": PLAIN.replace(b"account_id,amount", b'"Account\nID", AMOUNT '),
    "trailing_delimiter": PLAIN.replace(b"\n", b",\n"),
    "padding": PLAIN.replace(b",", b" , ").replace(b"\n", b"\n  \n"),
    "tabs": PLAIN.replace(b",", b"\t"),
    "german": b"account_id;amount;booked_on\n007;1.234,50;13.01.2026\n120;0,10-;01.02.2026\n",
    "american": b'account_id,amount,booked_on\n007,"1,234.50",1/13/2026\n120,(0.10),2/1/2026',
}


def create_column(*values):
    return "".join(f"{key};{value}\n" for key, value in [("key", "v"), *enumerate(values)]).encode()


@pytest.mark.parametrize("name", EXPORTS)
def test_export_loads_like_the_plain_file(name):
    assert convert(EXPORTS[name]) == EXPECTED


@pytest.mark.parametrize("suffix", ["gz", "bz2", "zst", "lz4"])
def test_compressed_file_loads_unless_truncated(tmp_path, suffix):
    path = tmp_path / f"export.csv.{suffix}"
    with pa.output_stream(path) as stream:
        stream.write(PLAIN)
    assert convert(path) == EXPECTED
    path.write_bytes(path.read_bytes()[:-9])
    with pytest.raises(OSError, match="Truncated"):
        convert(path)


@pytest.mark.parametrize(
    ("values", "options", "expected_type", "expected_values"),
    [
        (["1", " -2 ", ""], {}, "BIGINT", ["1", "-2", None]),
        (["1"] * 5000 + ["01"], {}, "VARCHAR", ["1"] * 5000 + ["01"]),
        (["1", "1234567890123456789012"], {}, "VARCHAR", None),
        (["+4930123", "+4930124"], {}, "VARCHAR", None),
        (["192.168.100.200"], {}, "VARCHAR", None),
        (["1234567890123456.78"], {}, "DECIMAL(18,2)", None),
        (["12345678901234567.8"], {}, "DECIMAL(38,2)", ["12345678901234567.80"]),
        (["1.234", "0.5", "+7"], {}, "DECIMAL(18,3)", ["1.234", "0.500", "7.000"]),
        (["1.234", "0,5"], {}, "DECIMAL(18,2)", ["1234.00", "0.50"]),
        (["1\u00a0234,50", "\u22121,00"], {}, "DECIMAL(18,2)", ["1234.50", "-1.00"]),
        (["1.234"], {"decimal_separator": ","}, "BIGINT", ["1234"]),
        (["1,234,567", "5"], {}, "BIGINT", ["1234567", "5"]),
        (["1.5e-7", "0.125"], {}, "DOUBLE", ["1.5e-07", "0.125"]),
        (["1.50", "N/A"], {"null_values": ["N/A"]}, "DECIMAL(18,2)", ["1.50", None]),
        (["007"], {"schema": {"V": "INTEGER"}}, "INTEGER", ["7"]),
        (
            ["1.500"],
            {"schema": {"v": "DECIMAL(9,1)"}, "decimal_separator": "."},
            "DECIMAL(9,1)",
            ["1.5"],
        ),
        (["TRUE", "false"], {}, "BOOLEAN", ["true", "false"]),
        (["01/02/2026", "13/02/2026"], {}, "DATE", ["2026-02-01", "2026-02-13"]),
        (["01/02/26"], {"date_format": "%m/%d/%y"}, "DATE", ["2026-01-02"]),
        (["20260102"], {"date_format": "%Y%m%d", "schema": {"v": "DATE"}}, "DATE", ["2026-01-02"]),
        (["2-Jan-2026", "March 3, 2026"], {}, "DATE", ["2026-01-02", "2026-03-03"]),
        (["1/13/2026 3:04 PM"], {}, "TIMESTAMP", ["2026-01-13 15:04:00"]),
        (["2026-01-13T10:00:00+01:00"], {}, "TIMESTAMP WITH TIME ZONE", ["2026-01-13 09:00:00+00"]),
        ([], {}, "VARCHAR", []),
    ],
)
def test_column_type_and_values(values, options, expected_type, expected_values):
    expected = (expected_type, values if expected_values is None else expected_values)
    assert convert(create_column(*values), **options)["v"] == expected


@pytest.mark.parametrize(
    ("values", "options", "expected_problem"),
    [
        (["", "01/02/2026"], {}, "ambiguous date"),
        (["", "13/02/26"], {}, "ambiguous date"),
        (["13/01/2026", "01/13/2026", "14/01/2026"], {}, "orders day and month"),
        (["2026-01-01", "2026-02-30"], {}, "not exactly representable"),
        (["2026-01-01", "2026-01-01 10:00"], {"schema": {"v": "DATE"}}, "not exactly"),
        (["2026-01-01 10:00:00Z", "2026-01-01 10:00:00"], {}, "no time zone"),
        (["5", "1.234"], {}, "ambiguous"),
        (["1.5", "1,5"], {}, "decimal separator"),
        (["1.5", "N/A", "2.5"], {}, "not a number"),
        (["123456", "1.23E+15"], {}, "spreadsheet"),
        (["1.50", "1.5051"], {"table_types": {"key": "BIGINT", "v": "DECIMAL(18,2)"}}, "exactly"),
        (["1", "007"], {"table_types": {"key": "BIGINT", "v": "BIGINT"}}, "leading zeros"),
        (["1", "1.5"], {"schema": {"v": "BIGINT"}}, "not exactly"),
        (["1.5", "01,50"], {"schema": {"v": "DOUBLE"}}, "not exactly"),
        (["", "$12.50"], {}, "currency symbol"),
        (["1", "300"], {"schema": {"v": "TINYINT"}}, "not exactly"),
    ],
)
def test_bad_value_is_reported_with_line_and_column(values, options, expected_problem):
    with pytest.raises(InvalidRequestError, match=f"^line 3, column 'v': .*{expected_problem}"):
        convert(create_column(*values), **options)


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (b'Title\na,b\n"x\ny",1.5\n\n,\nz,2.5\nw,?\n', "line 8, column 'b'"),
        (b"a,b\n1,2\n\n3\n4,5\n6,7\n", "line 4, column 2: expected 2 fields"),
        (b"a,b\n1,2\n1,2,3\n1,2,3\n1,2,3\n", "line 3, column 3: expected 2 fields"),
        (b'a,b\n1,"x\n2,"y"\n', "line 2: a quoted field"),
        (b'a,b\n1,x\n2,"y\n3,z\n', "line 3: a quoted field"),
        (b"a,b\n" + b"1,x\n" * 200 + b"2,\xe9\n", "line 202 is not valid utf-8"),
        (b"1,2\n3,4\n", "line 1, column 1: '1' looks like a value"),
        (b"Account;Main;\na;b;c\nx;y;z\n", "line 1, column 3: the column has values but no name"),
        (b"a,\nx,\ny,z\n", "line 1, column 2"),
        (b"\n\n", "no header"),
        (b"_owner,b\nx,y\n", "reserved"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_bad_file_is_reported(content, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        convert(content)


def test_repeated_and_empty_header_names_keep_every_column():
    assert list(convert(b",Name,name,name_2\na,b,c,d\n")) == [
        "column_1",
        "name",
        "name_3",
        "name_2",
    ]


def test_options_describe_an_unusual_file():
    content = "Konto;12\nMüller;1\n".encode("cp1252")
    assert convert(content, encoding="cp1252", skip_lines=1, column_names=["name", "n"]) == {
        "name": ("VARCHAR", ["Müller"]),
        "n": ("BIGINT", ["1"]),
    }


def test_columns_are_mapped_to_a_shared_schema():
    assert convert(
        b"Konto-Nr.;Notiz;Betrag\n12;x;5\n",
        rename={"Konto-Nr.": "account_id", "Betrag": "amount"},
        columns=["amount", "account_id"],
        schema={"account_id": "VARCHAR", "amount": "DECIMAL(18,2)"},
    ) == {"amount": ("DECIMAL(18,2)", ["5.00"]), "account_id": ("VARCHAR", ["12"])}
    with pytest.raises(InvalidRequestError, match="did you mean 'amount'"):
        convert(PLAIN, schema={"amonut": "DOUBLE"})
    with pytest.raises(ConflictError, match="'booked_on' is not in the table"):
        convert(PLAIN, table_types={"account_id": "VARCHAR", "amount": "DOUBLE"})
