import pyarrow as pa
import pytest

from consentry.client.loading import csv_source
from consentry.model.errors import ConflictError, InvalidRequestError
from tests.unit.loading.conversion import convert, create_column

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
    "end_of_file_byte": PLAIN.replace(b"\n", b"\r\n") + b"\x1a",
    "end_of_file_byte_in_last_line": PLAIN.rstrip() + b"\x1a",
    "carriage_returns": PLAIN.replace(b"\n", b"\r"),
    "footer": PLAIN + b'\n"For information only, as of today."\nPage 1 of 1\n\n',
    "footer_with_commas": PLAIN + b"\nFor information only, as of today, no advice.\n",
    "adjacent_footer": PLAIN + b"(2 rows)",
    "padded_footer": PLAIN + b",,\nEnd of report,,\n",
    "separator_hint": b"sep=;\n" + PLAIN.replace(b",", b";"),
    "tabs": PLAIN.replace(b",", b"\t"),
    "german": b"account_id;amount;booked_on\n007;1.234,50;13.01.2026\n120;0,10-;01.02.2026\n",
    "american": b'account_id,amount,booked_on\n007,"1,234.50",1/13/2026\n120,(0.10),2/1/2026',
}


def quote_field(text):
    return '"' + text.replace('"', '""') + '"'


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
    with pytest.raises(InvalidRequestError, match="Truncated"):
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
        ([], {}, '"NULL"', []),
        (["", " "], {}, '"NULL"', [None, None]),
        (["7 000", "12,50", "1 234,50"], {}, "DECIMAL(18,2)", ["7000.00", "12.50", "1234.50"]),
        (["7\u00a0000", "-12 000", "1'500"], {}, "BIGINT", ["7000", "-12000", "1500"]),
        (["100 000 000", "7 000"], {}, "BIGINT", ["100000000", "7000"]),
        (["555 123 456", "555 123 457"], {}, "VARCHAR", None),
        (
            ["1234567890123456789"],
            {"table_types": {"key": "BIGINT", "v": "BIGINT"}},
            "BIGINT",
            None,
        ),
        (["+5"], {"table_types": {"key": "BIGINT", "v": "DECIMAL(9,2)"}}, "DECIMAL(9,2)", ["5.00"]),
        (["4.11111E+15"], {"schema": {"v": "VARCHAR"}}, "VARCHAR", None),
        (["4.5E+15"], {"schema": {"v": "DOUBLE"}}, "DOUBLE", ["4500000000000000.0"]),
        (["4111111111111110", "4111111111111111"], {}, "BIGINT", None),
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
        (["", "4.11111E+15", "5.50001E+15"], {}, "spreadsheet"),
        (["", "4.11111e+015"], {}, "spreadsheet"),
        (["007", "4,11111E+15", "008"], {}, "spreadsheet"),
        (["DE1", "4.1E+15"], {"table_types": {"key": "BIGINT", "v": "VARCHAR"}}, "spreadsheet"),
        (["", "4111111111111110", "5500005555555550"], {}, "spreadsheet"),
        (["12345678901234567.015", "1.5e-7"], {}, "would round"),
        (["1", "+49151"], {"table_types": {"key": "BIGINT", "v": "BIGINT"}}, "plus sign"),
        (["10:00", "10:00:00+02"], {"schema": {"v": "TIME"}}, "not exactly"),
        (["10:00:00+00", "10:00:00"], {"schema": {"v": "TIMETZ"}}, "not exactly"),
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
        (b"a,\n1,\n2,z\n", "line 1, column 2"),
        (b"\n\n", "no header"),
        (b"DE89370400440532013000,Anna\n", "line 1, column 1: .* column_names"),
        (b"Anna,A-17\nBOB,B-203\n", "line 1, column 2: .* column_names"),
        (b"Anna Meier,Berlin\nBob,Paris\n", "line 1: .* may be the header or a row"),
        (b"name\nMadonna\nCher\nSmith, John\nJones, Mary\n", "one column, set delimiter"),
        (b"name\nSmith, John\nJONES, MARY\n", "one column, set delimiter"),
        (b"name\nCher\nSmith, John\nMadonna\n", "line 3, .* one column, set delimiter"),
        (b"address\nMain St, Berlin\nHigh St 5, Paris\n", "one column, set delimiter"),
        (b"tags\nred;green\nblue;black\n", "one column, set delimiter"),
        (b"Name, Vorname;Ort\nMeier, Anna;Bonn\n", "',' or ';'. Set delimiter"),
        (b"name,amount\nAnna,5\nBob,6\nTotal,11\n", "line 4: 'Total' .* skip_footer_lines"),
        (b"id;name;amount\n1;a;5\n\n;Summe:;5\n\nEnd of the report\n", "line 4: 'Summe:'"),
        (b"name,n\nAnna,5\nBob,6\nTOTAL in EUR,11\n", "line 4 looks like a total row"),
        (b"amount\n1,50\n2,50\n", "one column, set delimiter"),
        (b"id,amount\n1,5.5\n2,6.50\n,12\n", "line 4 looks like a total row"),
        (b"a;b;c\nx;p;1,5\ny;q;2\nz;r;1\nRazem;;4,50\n", "line 5 looks like a total row"),
        (b"name,n\nAnna,1\nExported by the bank,\n", "line 3: .* a row or a footer"),
        (b"name,n\nAnna Meier,1\nBob Mei", "line 3, column 2: expected 2 fields"),
        (b"id,n\n1,1\n\n2", "line 4, column 2: expected 2 fields"),
        (b"a,b\n1,y\n\xef\xbb\xbfa,b\n2,w\n3,w\n4,w\n", "line 3 repeats the column names"),
        (b"_owner,b\nx,y\n", "reserved"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_bad_file_is_reported(content, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        convert(content)


@pytest.mark.parametrize(
    ("content", "options", "expected"),
    [
        (b"Konto;Betrag, EUR\nA;1,50\n", {}, {"konto": ["A"], "betrag_eur": ["1.50"]}),
        (b"A;1,50\n", {"column_names": ["a", "b"]}, {"a": ["A"], "b": ["1.50"]}),
        (b"name\nCher\nSmith, John\n", {"delimiter": ";"}, {"name": ["Cher", "Smith, John"]}),
        (b"Name,City\nAnna,Bonn\n", {"skip_lines": 0}, {"name": ["Anna"], "city": ["Bonn"]}),
        (b"Name\nAnna\n", {"table_types": {"name": "VARCHAR"}}, {"name": ["Anna"]}),
        (b"Name,Land\nAnna,DE\n", {}, {"name": ["Anna"], "land": ["DE"]}),
        (b"a,n\nx,5\nTotal,5\n\nEnd\n", {"skip_footer_lines": 2}, {"a": ["x"], "n": ["5"]}),
        (b"a,n\nTotal,5\n", {"skip_footer_lines": 0}, {"a": ["Total"], "n": ["5"]}),
        (b"a,n\nx,5\ny,6\nTotal Oil,7\n", {}, {"a": ["x", "y", "Total Oil"], "n": ["5", "6", "7"]}),
        (b"n,a\n1,x\n2,y\n3,\n", {}, {"n": ["1", "2", "3"], "a": ["x", "y", None]}),
        (b"a,n\nBob,1\n\nAnna Meier,\n", {}, {"a": ["Bob", "Anna Meier"], "n": ["1", None]}),
        (b'n,a\n1,"x\n\nend of the note"\n', {}, {"n": ["1"], "a": ["x\n\nend of the note"]}),
    ],
)
def test_file_loads_every_row_and_nothing_else(content, options, expected):
    assert {name: values for name, (_, values) in convert(content, **options).items()} == expected


@pytest.mark.parametrize("line_ending", ["\n", "\r\n"])
def test_quoted_line_breaks_are_kept_across_chunks(monkeypatch, line_ending):
    monkeypatch.setattr(csv_source, "_COPY_CHARACTER_COUNT", 7)
    notes = ["a\r\nb", "a\rb", "a\n  \nb", 'say "x,\r\n" now', "1,a\n2,b", '5" pipe'] * 40
    quoted_notes = [note if "pipe" in note else quote_field(note) for note in notes]
    lines = ["id,note", *(f"{index},{note}" for index, note in enumerate(quoted_notes))]
    assert convert(line_ending.join(lines).encode())["note"] == ("VARCHAR", notes)


def test_large_file_whose_quoted_lines_look_like_rows():
    notes = [f"{index},x\n" * (1 + index % 400) + "y" for index in range(12_000)]
    content = "".join(["id,note\n", *(f'{i},"{note}"\n' for i, note in enumerate(notes))])
    assert convert(content.encode())["note"][1] == notes


def test_unclosed_quote_at_the_end_of_a_large_file_is_reported():
    content = b"id,note\n" + (b"1," + b"x" * 1000 + b"\n") * 40_000 + b'2,"y\n3,z\n'
    with pytest.raises(InvalidRequestError, match="line 40002: a quoted field"):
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


SUBTOTAL_FILES = {
    "label": b"branch,amount\nA1,5.5\nA1,6.5\nSubtotal,12\nB2,1\nB2,2\n",
    "label_with_a_key": b"branch,amount\nA1,5\nA1,6\nA1 Total,11\nB2,1\nB2 Total,1\nTotal,12\n",
    "decimal_comma": b"ort;betrag\nA1;1.000,5\nA1;2,5\nZwischensumme;1.003,00\nB2;1,5\n",
    "empty_first_cell": b"id,amount\n1,5\n2,6\n,11\n3,1\n4,2\n,3\n5,9\n",
}


@pytest.mark.parametrize("name", SUBTOTAL_FILES)
def test_subtotal_row_is_refused_unless_it_is_kept(name):
    content = SUBTOTAL_FILES[name]
    footer_line_count = int(name == "label_with_a_key")
    with pytest.raises(InvalidRequestError, match=r"line 4 looks like a subtotal.*keep_subtotals"):
        convert(content, skip_footer_lines=footer_line_count)
    _, values = next(iter(convert(content, skip_footer_lines=0, keep_subtotals=True).values()))
    assert len(values) == content.count(b"\n") - 1


@pytest.mark.parametrize(
    "content",
    [
        pytest.param(b"payee,amount\nAral,5\nEsso,6\nTotal,12\nAral,1\n", id="no_sum"),
        pytest.param(b"payee,amount\nAral,5\nTotal,5\nAral,1\n", id="one_summand"),
        pytest.param(
            b"payee,amount\nAral,1\nEsso,1\nTotal,2\nAral,4\nTotal,3\nTotal,8\nAral,1\n",
            id="one_sum_in_three_candidates",
        ),
    ],
)
def test_row_with_a_word_for_a_total_is_data(content):
    assert len(convert(content)["payee"][1]) == content.count(b"\n") - 1


def test_date_serials_need_a_type_or_a_derivation():
    content = b"id,Booking Date,paid_at\n1,46035,46035.75\n2,,46036\n"
    with pytest.raises(InvalidRequestError, match=r"line 2, column 'booking_date'.*date serial"):
        convert(content)
    with pytest.raises(InvalidRequestError, match=r"'paid_at'.*date serial.*derive"):
        convert(content, schema={"booking_date": "BIGINT"})
    with pytest.raises(InvalidRequestError, match=r"not a date.*date serial.*derive"):
        convert(content, table_types={"booking_date": "DATE"})
    derive = {
        "booking_date": "DATE '1899-12-30' + booking_date::INTEGER",
        "paid_at": "DATE '1899-12-30' + to_seconds(round(paid_at * 86400))",
    }
    assert convert(content, derive=derive) == {
        "id": ("BIGINT", ["1", "2"]),
        "booking_date": ("DATE", ["2026-01-13", None]),
        "paid_at": ("TIMESTAMP", ["2026-01-13 18:00:00", "2026-01-14 00:00:00"]),
    }


def test_numbers_without_the_name_or_the_range_of_a_date_stay_numbers():
    assert convert(b"zip,update_count,date_key\n46035,46035,20260113\n") == {
        "zip": ("BIGINT", ["46035"]),
        "update_count": ("BIGINT", ["46035"]),
        "date_key": ("BIGINT", ["20260113"]),
    }


def test_lower_case_text_may_have_no_header():
    content = b"anna,bonn\nbert,kiel\n"
    with pytest.raises(InvalidRequestError, match=r"may be the header or a row.*column_names"):
        convert(content)
    assert convert(content, column_names=["name", "city"])["name"][1] == ["anna", "bert"]
    assert convert(content, skip_lines=0)["anna"][1] == ["bert"]


PAYMENTS = "name,currency,side,amount\nA,EUR,D,5\nB,USD,D,7\nC,EUR,C,-6.5\nD,USD,C,20\n"
TOTAL_ROWS = {
    "currency": "Total EUR,EUR,x,-1.5\nTotal USD,USD,x,27\n",
    "side": "Total debits,,,12\nTotal credits,,,13.5\n",
    "sign": "Total in,,,32\nTotal out,,,6.5\n",
    "tax": "Total net,,,25.5\nTotal tax,,,5\nTotal gross,,,30.5\n",
    "count": "Total records,,,4\nTotal value,,,25.5\n",
    "merged_label": "Total,EUR,,-1.5\n,USD,,27\n",
    "heading": "Totals,,,\n,EUR,,-1.5\n,USD,,27\n",
    "currency_and_sign": "Total in,EUR,,5\nTotal out,EUR,,-6.5\nTotal in,USD,,27\n",
    "interleaved": "Total EUR,,,-1.5\nCount,,,2\nTotal USD,,,27\n",
}


@pytest.mark.parametrize("name", TOTAL_ROWS)
def test_several_total_rows_are_refused_unless_skipped_or_kept(name):
    content, line_count = (PAYMENTS + TOTAL_ROWS[name]).encode(), TOTAL_ROWS[name].count("\n")
    with pytest.raises(InvalidRequestError, match=r"line 6 .*total.*skip_footer_lines"):
        convert(content)
    assert convert(content, skip_footer_lines=line_count)["name"][1] == list("ABCD")
    assert len(convert(content, skip_footer_lines=0)["name"][1]) == 4 + line_count
    content += b"E,EUR,D,1\n"
    for options in ({}, {"skip_footer_lines": 1}):
        with pytest.raises(InvalidRequestError, match=r"line 6 .*keep_subtotals"):
            convert(content, **options)
    assert len(convert(content, keep_subtotals=True)["name"][1]) == 5 + line_count


def test_total_row_above_the_skipped_footer_is_refused():
    with pytest.raises(InvalidRequestError, match="line 6 looks like a subtotal"):
        convert((PAYMENTS + TOTAL_ROWS["currency"]).encode(), skip_footer_lines=1)
    with pytest.raises(InvalidRequestError, match="line 4 looks like a subtotal"):
        convert(b"name,amount\nA,5\nB,6\nSubtotal,11\nTotal,11\n", skip_footer_lines=1)


@pytest.mark.parametrize(
    "content",
    [
        PAYMENTS + "Total Oil,EUR,D,27\nTotal Gas,EUR,D,5\n",
        "name,amount\nAral,50\nEsso,50\nTotal Oil,50\nTotal Gas,50\n",
        "name,amount\nTotal Oil,50\nTotal Gas,60\n",
    ],
)
def test_adjacent_rows_with_a_word_for_a_total_are_data(content):
    assert len(convert(content.encode())["name"][1]) == content.count("\n") - 1


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
@pytest.mark.parametrize("chunk_size", [7, 1 << 20])
def test_concatenated_files_lose_their_byte_order_marks(monkeypatch, encoding, chunk_size):
    monkeypatch.setattr(csv_source, "_COPY_CHARACTER_COUNT", chunk_size)
    files = ["A1,1\r\n", "", '"B,2",2\n', '"C\n\ufeff3",3\n', "D\ufeff4,4\n"] * 40
    content = b"".join(text.encode(encoding) for text in files)
    actual = convert(content, column_names=["id", "n"], encoding=encoding)
    assert actual["id"][1] == ["A1", "B,2", "C\n\ufeff3", "D\ufeff4"] * 40


def test_total_row_below_the_header_is_refused_unless_it_is_kept():
    content = b"name,amount\nTotal,11\nA,5\nB,6\n"
    with pytest.raises(InvalidRequestError, match=r"line 2 .*total row.*keep_subtotals"):
        convert(content)
    assert len(convert(content, keep_subtotals=True)["name"][1]) == 3
    assert len(convert(content + b"C,1\n")["name"][1]) == 4
