"""A query over a CSV frame gives the answer that the file's text implies, or is refused."""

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
    find_draft_checks(PlanRequest((("sql", sql),), tables, ()))


def fetch_rows(sql, frame):
    with duckdb.connect() as connection:
        connection.register("frame", frame)
        connection.execute(
            "CREATE SCHEMA bank_01; CREATE SCHEMA attached; CREATE TABLE attached.s AS FROM frame; "
            f"CREATE TABLE bank_01.payees AS SELECT unnest({PAYEES}) AS account"
        )
        return sorted(connection.execute(sql).fetchall(), key=repr)


@pytest.mark.parametrize(
    ("value", "queries"),
    [("47 110", COMPARING_QUERIES + PRINTING_QUERIES), ("47.5", COMPARING_QUERIES)],
)
def test_number_that_prints_differently_is_refused_as_text(tmp_path, value, queries):
    frame, accepted_queries = encode_csv(tmp_path, "account", ["47", value]), []
    for sql in queries:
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
        ("7 000", "SELECT max(account)::BIGINT::VARCHAR FROM attached.s", "7000"),
        (
            "7 000",
            f"SELECT arg_max(p.account, s.account) FROM {TABLES} WHERE p.account = '48'",
            "48",
        ),
        ("47.5", "SELECT 'Total: ' || sum(account) FROM attached.s", "Total: 94.50"),
        ("47.5", f"SELECT max(concat(p.account, ': ', s.account)) FROM {TABLES}", "48: 47.50"),
    ],
)
def test_amounts_remain_numbers(tmp_path, value, sql, expected):
    frame = encode_csv(tmp_path, "account", ["47", value])
    check_draft(sql, frame)
    assert fetch_rows(sql, frame) == [(expected,)]
