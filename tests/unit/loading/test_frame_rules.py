"""A CSV frame loses no row and no spelling silently, whether the client or the node reads it."""

import re

import pytest

from consentry import InvalidRequestError
from consentry.client.attachments import _encode_frame
from consentry.client.loading import csv_source, frame_rules
from consentry.tables.frame_tasks import convert_frame
from tests.unit.loading.conversion import convert
from tests.unit.loading.test_source_equivalence import read_frame


@pytest.fixture
def read_csv(tmp_path):
    def read_both_ways(text):
        (path := tmp_path / "a.csv").write_text(text)
        frame = read_frame(tmp_path, path.read_bytes)
        assert frame == read_frame(tmp_path, lambda: _encode_frame(path))
        return frame and convert(frame[1])

    return read_both_ways


@pytest.mark.parametrize("value", ["1234.5", "1.5e-7"])
def test_number_that_prints_differently_is_no_integer(read_csv, value):
    sql_type, _ = read_csv(f"n;account\n1;{value}\n")["account"]
    assert sql_type in ("DECIMAL(18,2)", "DOUBLE")


@pytest.mark.parametrize("value", ["7 500", "47 110 815", "123.456.789", "7\u00a0500"])
def test_ambiguous_integer_needs_a_declared_type(read_csv, tmp_path, value):
    assert read_csv(f"n;a\n1;47\n2;{value}\n") is None
    with pytest.raises(InvalidRequestError, match=r"line 3, column 'a'.*a::BIGINT.*a::VARCHAR"):
        _encode_frame(tmp_path / "a.csv")
    expected = ("BIGINT", ["47", re.sub(r"\D", "", value)])
    assert read_csv(f"n;a::bigint\n1;47\n2;{value}\n")["a"] == expected


def test_declared_integer_is_not_rounded(read_csv):
    assert read_csv("a::BIGINT\n47\n47.5\n") is None


def test_unambiguous_integers_need_no_declared_type(read_csv):
    assert read_csv("a;b;c\n47;1,234,567;(5)\n -48 ;;-7 000\n;2;\n") == {
        "a": ("BIGINT", ["47", "-48", None]),
        "b": ("BIGINT", ["1234567", None, "2"]),
        "c": ("BIGINT", ["-5", "-7000", None]),
    }


@pytest.mark.parametrize(
    "value", ["47 110 815", "123.456.789", "1234.5", "47", "1.234", "01/02/2026", "$5", "N/A"]
)
def test_header_declares_text(read_csv, value):
    expected = {"account_no": ("VARCHAR", [value, "48"])}
    assert read_csv(f"Account No.::VARCHAR\n{value}\n48\n") == expected
    expected["n"] = ("BIGINT", ["1", "2"])
    assert read_csv(f"n;account_no :: varchar\n1;{value}\n2;48\n") == expected


@pytest.mark.parametrize("type_name", ["TEXT", "string"])
def test_header_declares_text_with_an_alias(read_csv, type_name):
    assert read_csv(f"account::{type_name}\n47 110\n") == {"account": ("VARCHAR", ["47 110"])}


@pytest.mark.parametrize("header", ["account", "account::VARCHAR"])
def test_spaces_around_a_cell_are_no_part_of_its_text(read_csv, header):
    assert read_csv(f"{header}\n 47\n48 \n")["account"][1] == ["47", "48"]


@pytest.mark.parametrize("template", ["Suspects of May\n\n{}", "{}\nEnd of the list\n"])
def test_upload_skips_no_line_silently(tmp_path, template):
    (path := tmp_path / "a.csv").write_text(template.format("name,amount\nAlice,100\nBob,200\n"))
    try:
        reply = convert_frame(str(path), str(tmp_path))
    except InvalidRequestError as error:
        reply = error
    assert re.search("Suspects of May|End of the list", str(reply))


@pytest.mark.parametrize("tail", ["Nordic Trade Ltd,\n", "End of the list\nCarol,\n"])
def test_last_line_that_may_be_a_row_is_refused(read_csv, tail):
    assert read_csv(f"name,amount\nAlice,100\nBob,200\n\n{tail}") is None


def test_footer_without_the_fields_of_a_row_is_skipped(read_csv):
    text = "name,amount\nAlice,100\nBob,200\n"
    assert read_csv(f"{text}\nEnd of the list\n") == convert(text.encode())


@pytest.mark.parametrize("row", ["x1", '""', '"a1\nb"'])
def test_reading_stops_soon_after_the_row_limit(tmp_path, monkeypatch, row):
    monkeypatch.setattr(frame_rules, "FRAME_ROW_COUNT_MAX", 10)
    monkeypatch.setattr(csv_source, "_COPY_CHARACTER_COUNT", 1000)
    chunks, normalize_lines = [], csv_source.normalize_lines

    def record_chunks(*arguments):
        for chunk in normalize_lines(*arguments):
            chunks.append(chunk)
            yield chunk

    monkeypatch.setattr(csv_source, "normalize_lines", record_chunks)
    (path := tmp_path / "a.csv").write_text("account\n" + f"{row}\n" * 100_000)
    with pytest.raises(InvalidRequestError, match=r"^a frame has at most"):
        convert_frame(str(path), str(tmp_path))
    assert len(chunks) < 10


def test_row_limit_counts_rows_and_not_lines(read_csv, monkeypatch):
    monkeypatch.setattr(frame_rules, "FRAME_ROW_COUNT_MAX", 10)
    text = "n,note\n" + ('1,"' + "a\n" * 500 + 'b"\n') * 10
    assert len(read_csv(text + ",\n" * 5000 + "\nEnd of the list\n")["n"][1]) == 10
    assert read_csv(text + "2,c\n") is None
