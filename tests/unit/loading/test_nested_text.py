"""Text within a list, struct or map is stored or refused like the same text as a column."""

import json

import pyarrow as pa
import pytest

from consentry.model.errors import InvalidRequestError
from tests.unit.loading.conversion import convert

LEAF_TEXTS = {
    "INTEGER": ["7", "3000000000", "1.5", "abc", "N/A", "1,234,567", "007", "", "1 000", "(5)"],
    "UINTEGER": ["-1"],
    "DECIMAL(6,2)": ["12.5", "12345.67", "1.555", "1,234.50", "$3.50", "1.500"],
    "DOUBLE": ["0.1", "1e+400", "1e-400", "nan"],
    "FLOAT": ["1.0e+45"],
    "BOOLEAN": ["true", "maybe"],
    "UUID": ["00000000-0000-0000-0000-000000000001", "1"],
    "ENUM('a', 'b')": ["a", "c"],
    "DATE": ["2026-01-13", "2026-02-30", "13.01.2026", "01/02/2026", "2026-01-13 10:00"],
    "TIMESTAMP": ["2026-01-13 10:00:00", "2026-01-13 10:00:00+02", "2026-01-13 25:00:00"],
    "TIMESTAMPTZ": ["2026-01-13 10:00:00+02", "2026-01-13 10:00:00"],
    "TIME": ["9:05 PM", "25:00"],
    "TIMETZ": ["10:00:00+00", "10:00:00+02"],
    "INTERVAL": ["1.5 years", "1.9 years", "soon"],
    "BLOB": ["abc", "é", " a ", ""],
    "UNION(i INTEGER)": ["abc"],
}
CASES = [(sql_type, text, {}) for sql_type, texts in LEAF_TEXTS.items() for text in texts] + [
    ("DOUBLE", "1.500", {"decimal_separator": ","}),
    ("INTEGER", "N/A", {"null_values": ["N/A"]}),
    ("DATE", "2026-02-01", {"date_format": "%Y-%d-%m"}),
    ("DATE", "20260113", {"date_format": "%Y%m%d"}),
    ("TIMESTAMPTZ", "2026-01-13 10:00:00", {"time_zone": "Europe/Berlin"}),
]
# The type and the text around a leaf, and the SQL that extracts it
NESTINGS = [
    ("@[]", "[null, @]", "v[2]"),
    ("STRUCT(a VARCHAR, b @)", '{"b": @, "a": "1.5"}', "v.b"),
    ("MAP(VARCHAR, STRUCT(b @[1])[])", "{k=[{b: [@]}]}", "v['k'][1].b[1]"),
]


def load_value(data, sql_type, extraction, **options):
    """Return the stored value as text, or the class of the error."""
    try:
        columns = convert(data, schema={"v": sql_type}, derive={"leaf": extraction}, **options)
    except InvalidRequestError as error:
        assert "column 'v'" in str(error)  # noqa: PT017
        return InvalidRequestError
    return columns["leaf"]


def create_json_lines(directory, text):
    (path := directory / "source.jsonl").write_text(f'{{"v": {text}}}\n')
    return str(path)


@pytest.mark.parametrize(("sql_type", "text", "options"), CASES)
def test_nested_text_is_converted_like_a_column(sql_type, text, options):
    expected = load_value(pa.table({"v": [text]}), sql_type, "v", **options)
    for type_template, text_template, extraction in NESTINGS:
        data = pa.table({"v": [text_template.replace("@", json.dumps(text, ensure_ascii=False))]})
        nested_type = type_template.replace("@", sql_type)
        assert load_value(data, nested_type, extraction, **options) == expected, nested_type
    assert load_value(pa.table({"v": [[text]]}), f"{sql_type}[]", "v[1]", **options) == expected


@pytest.mark.parametrize("options", [{}, {"decimal_separator": ","}])
@pytest.mark.parametrize(
    ("number", "sql_type"),
    [
        ("3000000000", "INTEGER"),
        ("1.500", "DECIMAL(6,3)"),
        ("12345.67", "DECIMAL(6,2)"),
        ("1e-7", "DOUBLE"),
        ("1e400", "DOUBLE"),
        ("9007199254740993", "DOUBLE"),
    ],
)
def test_nested_json_number_is_converted_like_a_column(number, sql_type, options, tmp_path):
    expected = load_value(create_json_lines(tmp_path, number), sql_type, "v", **options)
    for type_template, text_template, extraction in NESTINGS[:2]:
        path = create_json_lines(tmp_path, text_template.replace("@", number))
        nested_type = type_template.replace("@", sql_type)
        assert load_value(path, nested_type, extraction, **options) == expected


@pytest.mark.parametrize(
    ("text", "sql_type"),
    [
        ('[{"a": 1}, {"a": 900, "fee": 3}]', "STRUCT(a INTEGER)[]"),
        ('{"a": {"b": "x", "c": "y"}}', "STRUCT(a STRUCT(b VARCHAR))"),
        (r'[{"a": "\n"}, {"b": "x"}]', "STRUCT(a VARCHAR)[]"),
        ("[[1, 2], [3]]", "INTEGER[2][]"),
        ("[0.12345678901234567890123]", "JSON[]"),
        ("[1e-400]", "JSON[]"),
        (
            '{"a": [0.12345678901234567890123], "b": 0.12345678901234567890123}',
            "STRUCT(a JSON[], b VARCHAR)",
        ),
        ("[840 978]", "INTEGER[]"),
        ("[840 978.5]", "DOUBLE[]"),
        ('["1 000", 840 978]', "INTEGER[]"),
        ('["[840 978]"]', "INTEGER[][]"),
        ("{a: [276 250 380]}", "STRUCT(a BIGINT[])"),
        ("[(5), 3]", "INTEGER[]"),
        ('["1,500", 2.5]', "DOUBLE[]"),
        ('["$1,500", 2.5]', "DOUBLE[]"),
        ('{"a": 1, "a": 2}', "MAP(VARCHAR, INTEGER)"),
        ('{"a": 1.5}', "MAP(VARCHAR, INTEGER)"),
        ('{"a": [0.12345678901234567890123]}', "MAP(VARCHAR, VARCHAR)"),
        ("[[1], 2]", "INTEGER[][]"),
        ("{x=1}", "MAP(INTEGER, INTEGER)"),
        ("[{a=1, a=2}]", "MAP(VARCHAR, INTEGER)[]"),
        ('[1.500, "2,5"]', "DOUBLE[]"),
        ("[O'Brien, Smith, D'Arcy]", "VARCHAR[]"),
        ("[Smith, 't Hart, O'Neil]", "VARCHAR[]"),
        ("['O''Brien']", "VARCHAR[]"),
        ('[5" disk, 8" disk]', "VARCHAR[]"),
        ("[note:'a']", "VARCHAR[]"),
        ("[Ann (O'Brien), Bo (D'Arcy)]", "VARCHAR[]"),
        ("[[O'Brien, D'Arcy]]", "VARCHAR[][]"),
        ("""["[O'Brien, D'Arcy]"]""", "VARCHAR[][]"),
        ("{a: O'Brien, b: D'Arcy}", "STRUCT(a VARCHAR, b VARCHAR)"),
        ("{O'Brien=1, D'Arcy=2}", "MAP(VARCHAR, INTEGER)"),
    ],
)
def test_text_that_a_cast_would_change_is_refused(text, sql_type):
    with pytest.raises(InvalidRequestError, match="row 2, column 'v'"):
        convert(pa.table({"v": [None, text]}), schema={"v": sql_type})


@pytest.mark.parametrize(
    ("text", "sql_type", "expected"),
    [
        ("""["O'Brien", 'a, b', c, NULL]""", "VARCHAR[]", ["O'Brien", "a, b", "c", None]),
        ("""["[a]", "O'Brien"]""", "VARCHAR[]", ["[a]", "O'Brien"]),
        ("[{'a': ['b']}, f('x', 1)]", "VARCHAR[]", ["{'a': ['b']}", "f('x', 1)"]),
        ("[[], ['a'], NULL]", "VARCHAR[][]", [[], ["a"], None]),
        ("[('x', 1), NULL]", "STRUCT(a VARCHAR, b BIGINT)[]", [{"a": "x", "b": 1}, None]),
        ("{'a': 10:00, 'b': 1}", "STRUCT(a VARCHAR, b BIGINT)", {"a": "10:00", "b": 1}),
        (r'{"a": "\n", "b": 1.10}', "STRUCT(a VARCHAR, b DOUBLE)", {"a": "\n", "b": 1.1}),
        (r'["a\nb", 1.10]', "VARCHAR[]", ["a\nb", "1.10"]),
        ('[1.25, "2.5"]', "DOUBLE[]", [1.25, 2.5]),
        ('["1,500", "2.5", 3.5]', "DOUBLE[]", [1500.0, 2.5, 3.5]),
        (r'["1\u00a0000", 2]', "BIGINT[]", [1000, 2]),
        ('[" a ", "", b , null]', "BLOB[]", [b" a ", b"", b"b", None]),
    ],
)
def test_well_formed_text_is_loaded(text, sql_type, expected):
    actual = convert(pa.table({"v": [text, None]}), schema={"v": sql_type})
    assert actual == convert(pa.table({"v": [expected, None]}))


@pytest.mark.parametrize(
    ("text", "sql_type", "expected"),
    [
        ('{"a": 1.500, "b": null}', "MAP(VARCHAR, DOUBLE)", "{a=1.5, b=NULL}"),
        ('{"a": "1.500"}', "MAP(VARCHAR, DOUBLE)", "{a=1500.0}"),
        ('{"a": 3000000000}', "MAP(VARCHAR, INTEGER)", None),
        ('{"a": 1.00000000000000000001}', "MAP(VARCHAR, INTEGER)", None),
        ('{"a": {"b": 1, "c": 2}}', "MAP(VARCHAR, STRUCT(b INTEGER))", None),
        ('[{"a": 1, "b": 2}]', "STRUCT(a INTEGER)[]", None),
        ("[1.00000000000000000001]", "DECIMAL(38,20)[]", "[1.00000000000000000001]"),
    ],
)
def test_column_of_the_json_type_is_exact_or_refused(text, sql_type, expected):
    data = pa.table({"v": pa.array([text], pa.json_())})
    actual = load_value(data, sql_type, "v::VARCHAR", decimal_separator=",")
    assert actual == (("VARCHAR", [expected]) if expected else InvalidRequestError)


@pytest.mark.parametrize(
    ("text", "sql_type", "extraction", "expected"),
    [
        ("[0.10000000149011612]", "FLOAT[]", "v[1]", "0.1"),
        ("[0.123456789]", "FLOAT[]", "v[1]", "0.12345679"),
        ("[0.10000000000000001]", "DOUBLE[]", "v[1]", "0.1"),
        ('[" a ", ""]', "ENUM(' a ', 'a', '')[]", "v[1] || '|' || v[2]", " a |"),
        ('[{"p": 0.3333333333333333}]', "JSON[]", "v[1]", '{"p":0.3333333333333333}'),
        ("[0.123456789012345, 1700000000000000001]", "JSON[]", "v[2]", "1700000000000000001"),
        (
            '{"a": [1], "b": 1.00000000000000000001}',
            "STRUCT(a JSON[], b VARCHAR)",
            "v.b",
            "1.00000000000000000001",
        ),
        ('{"a": 1, "b=c": null}', "MAP(VARCHAR, INTEGER)", "v", "{a=1, 'b=c'=NULL}"),
        ('{"a": 1.10, "b": "x"}', "MAP(VARCHAR, VARCHAR)", "v", "{a=1.10, b=x}"),
        ('{"a": {"b": 1}}', "MAP(VARCHAR, VARCHAR)", "v['a']", '{"b":1}'),
        ('[{"m": {"1": 1.500}}]', "STRUCT(m MAP(INTEGER, DOUBLE))[]", "v[1].m", "{1=1.5}"),
        ('{"j": "123", "n": 1}', "STRUCT(j JSON, n INTEGER)", "v.j", '"123"'),
        ('{"j": "abc", "n": 1}', "STRUCT(j JSON, n INTEGER)", "v.j", '"abc"'),
        ('{"j": 123, "n": 1}', "STRUCT(j JSON, n INTEGER)", "v.j", "123"),
        ('{"a": "123", "b": 1}', "MAP(VARCHAR, JSON)", "v['a'] || v['b']", '"123"1'),
    ],
)
def test_json_is_loaded_from_each_text_source(text, sql_type, extraction, expected, tmp_path):
    csv = ('id,v\n1,"' + text.replace('"', '""') + '"\n').encode()
    for data in (create_json_lines(tmp_path, text), csv, pa.table({"v": [text]})):
        assert load_value(data, sql_type, f"({extraction})::VARCHAR") == ("VARCHAR", [expected])


def test_blob_column_keeps_its_spaces_and_an_empty_cell_is_null():
    actual = convert(b'id,v\n1," a "\n2,\n3,NA\n', schema={"v": "BLOB"}, null_values=["NA"])
    assert actual["v"] == ("BLOB", [" a ", None, None])


def test_deeply_nested_struct_is_loaded():
    sql_type, value = "VARCHAR", "x"
    for _ in range(12):
        sql_type, value = f"STRUCT(a {sql_type}, b VARCHAR)", {"a": value, "b": "y"}
    actual = convert(pa.table({"v": [repr(value)]}), schema={"v": sql_type})
    assert actual == convert(pa.table({"v": [value]}))


def test_append_checks_the_items_of_the_tables_type():
    types = {"id": "BIGINT", "v": "DECIMAL(10,3)[]"}
    assert convert(b'id,v\n1,"[7, 1.234]"\n', table_types=types)["v"][1] == ["[7.000, 1.234]"]
    with pytest.raises(InvalidRequestError, match=r"line 2, column 'v'.*has an item that is not"):
        convert(b'id,v\n1,"[7, 4111111111111111]"\n', table_types=types)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("1.5 years", "1 year 6 months"),
        ("1.5 months 0.1 days", "1 month 15 days 02:24:00"),
        ("1.250 years", "1 year 3 months"),
        ("1.001 seconds", "00:00:01.001"),
        ("1 day 00:00:01.5", "1 day 00:00:01.5"),
        ("1.9 years", None),
        ("1.5 years 1.9y", None),
        ("0.5 microseconds", None),
        ("1.0004 milliseconds", None),
    ],
)
def test_fraction_of_an_interval_unit_is_exact_or_refused(text, expected):
    actual = load_value(pa.table({"v": [text]}), "INTERVAL", "v")
    assert actual == (("INTERVAL", [expected]) if expected else InvalidRequestError)


@pytest.mark.parametrize("suffix", [":04", ",5", " 3 days", " ago", "0", "+01", ".5x", " PM"])
@pytest.mark.parametrize("time", ["1:02:03", "1 day 01:02:03"])
def test_interval_with_text_after_its_time_is_refused(time, suffix):
    for sql_type, form in (("INTERVAL", "{}"), ("INTERVAL[]", "['{}']")):
        accepted, refused = (
            load_value(pa.table({"v": [form.format(text)]}), sql_type, "v")
            for text in (time, time + suffix)
        )
        assert accepted[0] == sql_type
        assert refused is InvalidRequestError
