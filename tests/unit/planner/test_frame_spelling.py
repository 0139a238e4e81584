"""A query over a CSV frame gives the answer that the file's text implies, or is refused."""

from itertools import permutations

import duckdb
import pyarrow
import pyarrow.parquet
import pytest

from consentry.client.attachments import _encode_frame
from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.model.errors import InvalidContractError
from consentry.planner.api import find_draft_checks

PAYEES = ["47", "48", "47 110", "47110", "47.00", "47.5", "47.50"]
P, S = "SELECT account FROM bank_01.payees", "SELECT account FROM attached.s"
TEXT_SQL = "SELECT account::VARCHAR FROM attached.s"
TABLES = "bank_01.payees p, attached.s s"
COMPARING_QUERIES = [
    *(
        f"{P} {operator} {operand}"
        for operator in ("INTERSECT", "INTERSECT ALL", "EXCEPT", "UNION", "UNION BY NAME")
        for operand in (S, "SELECT account::VARCHAR AS account FROM attached.s")
    ),
    f"{S} EXCEPT {P}",
    f"SELECT account, count(*) FROM ({P} UNION ALL {S}) GROUP BY 1",
    f"SELECT count(DISTINCT account) FROM ({P} UNION ALL {TEXT_SQL})",
    f"{P} WHERE account IN ({TEXT_SQL})",
    f"{P} WHERE account NOT IN ({TEXT_SQL})",
    f"{P} WHERE list_contains((SELECT list(account)::VARCHAR[] FROM attached.s), account)",
    f"SELECT DISTINCT unnest([p.account, s.account::VARCHAR]) FROM {TABLES}",
    *(
        f"SELECT p.account FROM {TABLES} WHERE {condition}"
        for condition in (
            "p.account = s.account::VARCHAR",
            "'NO' || p.account = 'NO' || s.account",
            "concat('NO', p.account) = concat('NO', s.account)",
            "concat_ws('-', 'NO', p.account) = concat_ws('-', 'NO', s.account)",
            "p.account LIKE s.account || '%'",
            "strpos(p.account, s.account::VARCHAR) = 1",
            "levenshtein(p.account, s.account::VARCHAR) = 0",
            "nullif(p.account, s.account::VARCHAR) IS NULL",
            "list_position([p.account], s.account::VARCHAR) = 1",
            "len(list_intersect([p.account], [s.account::VARCHAR])) > 0",
            "p.account = array_to_string([s.account], '')",
            "p.account = list_aggr([s.account], 'string_agg')",
            "p.account = list_transform([s.account], lambda x: x::VARCHAR)[1]",
            "len(list_filter([s.account], lambda x: x::VARCHAR = p.account)) > 0",
            "len(list_filter([p.account], lambda x: x = s.account::VARCHAR)) > 0",
            "len(list_filter([p.account], lambda x: x = concat(s.account))) > 0",
            "p.account = ({'a': s.account, 'b': 1}::STRUCT(a VARCHAR, b DOUBLE)).a",
            "p.account = (to_json(s.account) ->> '$')",
        )
    ),
]
PRINTING_QUERIES = [
    TEXT_SQL,
    "SELECT 'NO' || account FROM attached.s",
    "SELECT concat('NO', account) FROM attached.s",
    "SELECT count(*) FROM attached.s WHERE account::VARCHAR LIKE '47 %'",
    "SELECT string_agg(account, ',') FROM attached.s",
]


def encode_csv(tmp_path, header, values):
    (path := tmp_path / "s.csv").write_text("\n".join([header, *values, ""]))
    return pyarrow.parquet.read_table(pyarrow.BufferReader(_encode_frame(path)))


def check_draft(sql, frame):
    with duckdb.connect() as connection:
        [sql_type] = connection.from_arrow(frame).types
    tables = (
        TableSchema("bank_01", "payees", (Column("account", "VARCHAR"),)),
        TableSchema("attached", "s", (Column("account", str(sql_type)),)),
    )
    find_draft_checks(PlanRequest((("sql", sql),), tables, ())).check_frames(["s"])


def fetch_rows(sql, frame):
    with duckdb.connect() as connection:
        connection.register("frame", frame)
        connection.execute(
            "CREATE SCHEMA bank_01; CREATE SCHEMA attached; CREATE TABLE attached.s AS FROM frame; "
            f"CREATE TABLE bank_01.payees AS SELECT unnest({PAYEES}) AS account"
        )
        return sorted(connection.execute(sql).fetchall(), key=repr)


def test_number_that_prints_differently_is_refused_as_text(tmp_path):
    frame, accepted_queries = encode_csv(tmp_path, "account", ["47", "47.5"]), []
    for sql in COMPARING_QUERIES:
        try:
            check_draft(sql, frame)
            accepted_queries.append(sql)
        except InvalidContractError as error:
            assert "write its header as account::VARCHAR" in str(error), sql  # noqa: PT017
    assert accepted_queries == []


@pytest.mark.parametrize(
    ("header", "value"),
    [("account", "47110"), ("account::VARCHAR", "47 110"), ("account::VARCHAR", "47.5")],
)
def test_column_that_prints_as_spelled_gives_the_answer_of_the_text(tmp_path, header, value):
    frame = encode_csv(tmp_path, header, ["47", value])
    text_frame = pyarrow.table({"account": ["47", value]})
    for sql in COMPARING_QUERIES + PRINTING_QUERIES:
        check_draft(sql, frame)
        assert fetch_rows(sql, frame) == fetch_rows(sql, text_frame), sql


@pytest.mark.parametrize(
    ("value", "sql", "expected"),
    [
        ("7 000", "SELECT sum(account) FROM attached.s", 7047),
        ("7 500", "SELECT max(account // 1000) FROM attached.s", 7),
        ("7 500", "SELECT format('{}', max(account)) FROM attached.s", "7500"),
        ("7 500", "SELECT printf('%d', max(account)) FROM attached.s", "7500"),
        (
            "7 500",
            "SELECT round(100 * min(account) / sum(account), 1) || '%' FROM attached.s",
            "0.6%",
        ),
        ("7 000", "SELECT max(account)::BIGINT::VARCHAR FROM attached.s", "7000"),
        (
            "7 000",
            f"SELECT arg_max(p.account, s.account) FROM {TABLES} WHERE p.account = '48'",
            "48",
        ),
        ("47.5", "SELECT 'Total: ' || sum(account) FROM attached.s", "Total: 94.50"),
        (
            "47.5",
            f"SELECT max(format('{{}}: {{:.2f}}', p.account, s.account)) FROM {TABLES}",
            "48: 47.50",
        ),
    ],
)
def test_amounts_remain_numbers(tmp_path, value, sql, expected):
    frame = encode_csv(tmp_path, "account::BIGINT" if " " in value else "account", ["47", value])
    check_draft(sql, frame)
    assert fetch_rows(sql, frame) == [(expected,)]


@pytest.mark.parametrize(
    "expression",
    [
        "string_agg(p.account || ': ' || s.account, ', ' ORDER BY p.account)",
        "lag('EUR ' || s.account) OVER (PARTITION BY p.account)",
        "lag('EUR ' || s.account) OVER (ORDER BY p.account)",
        "'EUR ' || coalesce(first(s.account::VARCHAR ORDER BY p.account), max(s.account::VARCHAR))",
    ],
)
def test_sort_and_partition_keys_are_no_operands(tmp_path, expression):
    frame = encode_csv(tmp_path, "account", ["47", "47.5"])
    expression = expression.replace("s.account", "round(s.account, 1)")
    check_draft(f"SELECT {expression} FROM {TABLES}", frame)
    with pytest.raises(InvalidContractError, match="is combined as text"):
        check_draft(f"{P} INTERSECT SELECT {expression} FROM {TABLES}", frame)


@pytest.mark.parametrize("value", ["47.5", "1.5e-7"])
@pytest.mark.parametrize(
    "sql",
    [
        TEXT_SQL,
        "SELECT string_agg(account, ',') FROM attached.s",
        "SELECT 'NO' || account FROM attached.s",
        "SELECT concat_ws('-', 'NO', account) FROM attached.s",
        "SELECT format('NO{}', account::VARCHAR) FROM attached.s",
        f"SELECT max(concat(p.account, ': ', s.account)) FROM {TABLES}",
        "SELECT {'a': upper(max(account)::VARCHAR)} FROM attached.s",
        *(
            f"SELECT count(*) FROM ({left} {keyword} {right})"
            for keyword in ("INTERSECT", "EXCEPT", "EXCEPT ALL")
            for left, right in permutations(
                ["SELECT account::VARCHAR FROM attached.s", "SELECT '47.5'"]
            )
        ),
        "SELECT list_position(['47.5'], account::VARCHAR) FROM attached.s",
        "SELECT levenshtein(account::VARCHAR, '47.5') FROM attached.s",
        "SELECT len(list_intersect([account::VARCHAR], ['47.5'])) FROM attached.s",
        "SELECT len(list_filter([account::VARCHAR], lambda x: x = '47.5')) FROM attached.s",
        "SELECT length(account::VARCHAR) FROM attached.s",
        "SELECT split_part(account::VARCHAR, '.', 2)::INTEGER FROM attached.s",
        "SELECT list_transform([account], lambda x: x::VARCHAR)[1] FROM attached.s",
        *(
            f"SELECT count(*) FROM attached.s WHERE {condition}"
            for condition in (
                "account::VARCHAR = '47.5'",
                "account::VARCHAR IN ('47.5', '48')",
                "account::VARCHAR IN (VALUES ('47.5'))",
                "account::VARCHAR LIKE '%.5'",
                "account::VARCHAR NOT LIKE '%.00'",
                "'NO' || account LIKE '%.5'",
                "'NO' || account = 'NO47.5'",
                "concat('NO', account) = 'NO47.5'",
            )
        ),
    ],
)
def test_decimal_prints_as_spelled_or_is_refused(tmp_path, sql, value):
    with pytest.raises(InvalidContractError, match="write its header as account::VARCHAR"):
        check_draft(sql, encode_csv(tmp_path, "account", [value]))
    check_draft(sql, encode_csv(tmp_path, "account::VARCHAR", [value]))


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("sum(account)::VARCHAR", "47.50"),
        ("format('{:.1f}', account) = '47.5'", True),
        ("account::VARCHAR IS NULL", False),
        ("account::VARCHAR::DOUBLE", 47.5),
        ("count(account::VARCHAR)", 1),
        ("CASE WHEN account > 47 THEN 'high' END", "high"),
    ],
)
def test_computed_or_formatted_decimal_may_be_text(tmp_path, expression, expected):
    frame, sql = encode_csv(tmp_path, "account", ["47.5"]), f"SELECT {expression} FROM attached.s"
    check_draft(sql, frame)
    assert fetch_rows(sql, frame) == [(expected,)]


@pytest.mark.parametrize(
    "expression",
    [
        "(to_json(account) ->> '$') = '47.5'",
        "to_json(account) ->> '$'",
        "to_json(account) = '47.5'",
        "to_json(account)::VARCHAR",
        "account::JSON::VARCHAR",
        "length(to_json(account))",
        "'NO' || json_array(account)",
        "json_object('a', account) -> 'a' ->> '$'",
        "json_group_array(account) ->> 0",
        "json_pretty(to_json({'a': account}))",
        "to_json(account::VARCHAR)",
        "json_keys(json_object(account::VARCHAR, 1))",
        "to_json(account)::DECIMAL(9, 2)::VARCHAR",
        "list_transform([account], lambda x: to_json(x) ->> '$')",
        "list_transform([account], lambda x: json_array(x) ->> 0)",
        "list_transform([account], lambda x: concat(x))",
        "list_aggr([account], 'string_agg')",
    ],
)
def test_json_text_of_a_decimal_is_refused(tmp_path, expression):
    sql = f"SELECT {expression} FROM attached.s"
    with pytest.raises(InvalidContractError, match="source's spelling"):
        check_draft(sql, encode_csv(tmp_path, "account", ["47.5"]))
    check_draft(sql, encode_csv(tmp_path, "account", ["47"]))


@pytest.mark.parametrize(
    "expression",
    [
        "to_json(account)",
        "json_object('name', 'a', 'score', account)",
        "json_group_array(account)",
        "json_group_object('a', account)",
        "to_json(account)::DOUBLE > 47",
        "json_array_length(json_array(account))",
        "to_json(account) IS NULL",
        "to_json(sum(account)) ->> '$'",
    ],
)
def test_decimal_may_be_a_json_number(tmp_path, expression):
    check_draft(f"SELECT {expression} FROM attached.s", encode_csv(tmp_path, "account", ["47.5"]))


@pytest.mark.xfail(strict=True, raises=InvalidContractError, reason="It counts as measuring text")
def test_text_of_a_decimal_that_is_cast_back_to_a_number_is_accepted(tmp_path):
    sql = "SELECT sum(replace(account::VARCHAR, ',', '')::DOUBLE) FROM attached.s"
    check_draft(sql, encode_csv(tmp_path, "account", ["47.5"]))
