import csv
import re

from playwright.sync_api import expect

from consentry.model.text import escape_formula
from tests.support.console import click, download_file, submit_contract

MARKUP = '<img src="x" onerror="document.title=1"><b>bold</b>'


def open_result(alliance, open_console, sql):
    return open_console("bank_01", "analyst", f"#/runs/{submit_contract(alliance, sql).run_id}")


def download_csv_rows(page):
    with download_file(page, "Download CSV").open(encoding="utf-8-sig", newline="") as file:
        return list(csv.reader(file))


def test_values_are_exact_and_inert(alliance, open_console):
    texts = ["=1+1", " @SUM(A1)", "-2", "\tx", 'a,"b"\nc', "Zoë", MARKUP]
    expected_numbers = {
        "9007199254740993": "9007199254740993",
        "18446744073709551615::UBIGINT": "18446744073709551615",
        "-99999999999999999999999999::HUGEINT": "-99999999999999999999999999",
        "-0.05::DECIMAL(9,2)": "-0.05",
        "12345678901234567890.123456789::DECIMAL(38,9)": "12345678901234567890.123456789",
        "0.1::FLOAT": "0.1",
        "'-0.0'::DOUBLE": "-0",
        f"'{10**38 - 1}'::UHUGEINT": str(10**38 - 1),
    }
    expected_texts = {f"'{text}'": text for text in texts} | {
        "DATE '1969-07-20'": "1969-07-20",
        "DATE '9999-12-31'": "9999-12-31",
        "DATE 'infinity'": "infinity",
        "TIMESTAMP '1969-12-31 23:59:59.000001'": "1969-12-31 23:59:59.000001",
        "TIMESTAMPTZ '2026-01-13 10:00:00+01'": "2026-01-13 09:00:00Z",
        "TIME '10:30:00'": "10:30:00",
        "TIMETZ '10:30:00+02'": "10:30:00+02",
        "'10101'::BIT": "10101",
        f"'{10**50}'::BIGNUM": str(10**50),
        "TIMESTAMP '200000-02-29 01:02:03'": "200000-02-29 01:02:03",
        "[[DATE 'infinity', NULL]]": '[["infinity", null]]',
        "[TIMESTAMP_NS '2027-01-31 00:00:00.000000001']": '["2027-01-31 00:00:00.000000001"]',
        "array_value(to_hours(2562046))": '["2562046:00:00"]',
        "MAP {9007199254740993: [1.5::DECIMAL(30,1)]}": "{9007199254740993: [1.5]}",
        "{'a': (2, 'x')}": '{"a": {"element1": 2, "element2": "x"}}',
        "INTERVAL '2 days 36 hours'": "2 days 36:00:00",
        "INTERVAL 3000 HOUR": "3000:00:00",
        "{'ids': [1.50, NULL], 'name': 'x'}": '{"ids": [1.50, null], "name": "x"}',
        "MAP {'a': 1}": '{"a": 1}',
        "'=x'::ENUM('=x', 'y')": "=x",
        "'\\xAB'::BLOB": "ab",
        "true": "true",
    }
    expressions = [*expected_numbers, *expected_texts]
    columns = ", ".join(f'{sql} AS "=c{index}"' for index, sql in enumerate(expressions))
    page = open_result(alliance, open_console, f"SELECT {columns} FROM bank_01.accounts LIMIT 1")
    expect(page.locator(".result td")).to_have_count(len(expressions))
    assert page.locator(".result td").all_text_contents() == [
        *expected_numbers.values(),
        *expected_texts.values(),
    ]
    assert download_csv_rows(page) == [
        [f"'=c{index}" for index in range(len(expressions))],
        [*expected_numbers.values(), *map(escape_formula, expected_texts.values())],
    ]


def test_table_has_pages_and_sorts_all_rows(alliance, open_console):
    sql = "SELECT row_number() OVER () AS n FROM bank_01.transactions ORDER BY n LIMIT 150"
    page = open_result(alliance, open_console, sql)
    click(page, "Next")
    expect(page.locator(".result td")).to_have_text([str(n) for n in range(101, 151)])
    page.locator("button.sort").dblclick()
    expect(page.locator(".result td")).to_have_text([str(n) for n in range(150, 50, -1)])


def test_empty_result_keeps_its_header(alliance, open_console):
    page = open_result(alliance, open_console, "SELECT country FROM bank_01.accounts LIMIT 0")
    expect(page.get_by_text("No rows")).to_be_visible()
    assert download_csv_rows(page) == [["country"]]


def test_large_result_is_previewed_and_downloaded_in_full(alliance, open_console):
    sql = """SELECT r.range AS n, repeat('x', 100) AS padding
        FROM (SELECT country FROM bank_01.accounts LIMIT 1), range(600000) r ORDER BY n"""
    page = open_result(alliance, open_console, sql)
    expect(page.get_by_text(re.compile(r"First [\d,]+ rows"))).to_be_visible()
    expect(page.locator("button.sort")).to_have_count(0)
    assert [row[0] for row in download_csv_rows(page)] == ["n", *map(str, range(600_000))]


def test_broken_transfer_is_repeated(alliance, open_console):
    page = open_result(alliance, open_console, "SELECT 7 AS n FROM bank_01.accounts LIMIT 1")
    expect(page.locator(".result td")).to_have_text(["7"])
    page.context.route("**/result?*", lambda route: route.abort("connectionreset"), times=1)
    assert download_csv_rows(page) == [["n"], ["7"]]
