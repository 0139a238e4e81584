"""A literal or parameter has the value that its author meant, or the contract is invalid."""

import datetime

import pandas
import pytest

from consentry.contracts.drafts import load_draft
from consentry.contracts.parameters import create_parameters, resolve_type_tags
from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.model.errors import InvalidContractError, InvalidRequestError
from consentry.model.sql import quote_literal
from consentry.planner.api import check_postconditions, find_draft_checks, run_checks
from consentry.tables.mutation_tasks import check_condition

COLUMNS = {
    "id": "INTEGER",
    "amount": "DECIMAL(12,2)",
    "memo": "VARCHAR",
    "day": "DATE",
    "booked_at": "TIMESTAMP",
    "zoned_at": "TIMESTAMP WITH TIME ZONE",
    "clock": "TIME",
    "uid": "UUID",
    "flag": "BOOLEAN",
}
TABLE = TableSchema(None, "t", tuple(Column(*item) for item in COLUMNS.items()))


def check_draft(sql, **values):
    parameters = create_parameters(values)
    types = tuple((item.name, item.type) for item in parameters)
    checks = find_draft_checks(PlanRequest((("sql", sql),), (TABLE,), types))
    run_checks(checks.constants, parameters)
    return checks


def check_text(sql, text, is_parameter):
    if is_parameter:
        return check_draft(sql.replace("?", "$p"), p=text)
    return check_draft(sql.replace("?", quote_literal(text)))


@pytest.mark.parametrize("is_parameter", [True, False])
@pytest.mark.parametrize(
    ("column", "text", "expected_message"),
    [
        ("booked_at", "15/12/26", "ambiguous"),
        ("day", "15-12-26", "ambiguous"),
        ("zoned_at", "01/02/03 10:00", "ambiguous"),
        ("booked_at", "2026-12-15 00:00 CET", "time zone CET"),
        ("booked_at", "2026-12-15T00:00:00+01:00", r"time zone \+01:00"),
        ("day", "2026-12-15 00:00:00 Europe/Berlin", "time zone Europe/Berlin"),
        ("clock", "10:00:00+02", r"time zone \+02"),
        ("booked_at", "2026-12-15 03:00:00 PM", "24-hour clock"),
        ("zoned_at", "2026-07-15 00:00:00 BST", "does not identify a time zone"),
        ("day", "2026-12-15 10:00", "lose precision"),
        ("clock", "2026-12-15", "lose precision"),
        ("booked_at", "2026-12-15 10:00:00.0000001", "lose precision"),
        ("booked_at", "2026-11-31", "not a valid TIMESTAMP"),
        ("day", "13.10.2026", "not a valid DATE"),
        ("zoned_at", "2026-12-15 00:00:00 Mars/Olympus", "not a valid"),
        ("clock", "25:00", "not a valid TIME"),
        ("id", "1.5", "rounded"),
        ("amount", "900.555", "rounded"),
        ("amount", "1,5", "not a valid DECIMAL"),
        ("uid", "123", "not a valid UUID"),
        ("flag", "maybe", "not a valid BOOLEAN"),
    ],
)
def test_misread_or_invalid_text_is_refused(column, text, expected_message, is_parameter):
    with pytest.raises(InvalidContractError, match=expected_message) as exception_info:
        check_text(f"SELECT count(*) FROM alliance.t WHERE {column} >= ?", text, is_parameter)
    assert ("$p" in str(exception_info.value)) == is_parameter


@pytest.mark.parametrize("is_parameter", [True, False])
@pytest.mark.parametrize("text", ["15/12/26", "2026-11-31"])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM alliance.t WHERE day BETWEEN ? AND '2027-01-01'",
        "SELECT id FROM alliance.t WHERE day IN ('2027-01-01', ?)",
        "SELECT id FROM alliance.t WHERE id = 1 OR booked_at > ?::DATE - INTERVAL 1 DAY",
        "SELECT CASE WHEN id = 1 THEN day > ? END FROM alliance.t",
        "SELECT coalesce(day, ?) FROM alliance.t",
        "SELECT count(*) FILTER (day > ?) FROM alliance.t",
        "SELECT a.id FROM alliance.t a LEFT JOIN alliance.t b ON a.id = b.id AND b.day = ?",
        "SELECT list_filter([day], lambda x: x > ?::DATE) FROM alliance.t",
        "SELECT id FROM alliance.t WHERE day = ANY ([?]::DATE[])",
        "SELECT id FROM alliance.t WHERE booked_at > (? || ' 00:00:00')::TIMESTAMP",
        "WITH p AS (SELECT ? AS since) SELECT id FROM alliance.t, p WHERE day > since::DATE",
        "SELECT id FROM alliance.t JOIN (VALUES ('2027-01-01'), (?)) v(x) ON day = x",
        "SELECT id FROM alliance.t WHERE day IN (SELECT unnest([?])::DATE)",
        "SELECT id FROM alliance.t, range(?::DATE, DATE '2027-01-01', INTERVAL 1 DAY)",
    ],
)
def test_text_is_checked_wherever_it_is_converted(sql, text, is_parameter):
    check_text(sql, "2026-12-15", is_parameter)
    with pytest.raises(InvalidContractError, match=text):
        check_text(sql, text, is_parameter)


@pytest.mark.parametrize(
    ("condition", "valid_value", "invalid_value"),
    [
        ("day = ANY ($p::DATE[])", ["2026-12-15", None], ["2026-12-15", "15/12/26"]),
        ("day > make_date(2026, 11, $p)", 30, 31),
        ("booked_at > strptime($p, '%d.%m.%Y')", "30.11.2026", "31.11.2026"),
        ("id > $p::TINYINT", 127, 128),
        ("regexp_matches(memo, $p)", "a+", "("),
        ("date_trunc($p, booked_at) = day", "month", "monht"),
        ("timezone($p, zoned_at) > day", "Europe/Berlin", "Europe/Berln"),
        ("booked_at > day + $p::INTERVAL", "3 days", "3 dais"),
        ("true LIMIT $p", 1, -1),
    ],
)
def test_parameter_on_which_an_expression_fails_is_named(condition, valid_value, invalid_value):
    sql = f"SELECT id FROM alliance.t WHERE {condition}"
    check_draft(sql, p=valid_value)
    with pytest.raises(InvalidContractError, match=r"parameter \$p"):
        check_draft(sql, p=invalid_value)


@pytest.mark.parametrize("is_parameter", [True, False])
@pytest.mark.parametrize(
    ("condition", "text"),
    [
        ("booked_at >= ?", "2026-12-15T08:00:00.250Z"),
        ("booked_at >= ?", "2026/1/5"),
        ("booked_at < ?", "infinity"),
        ("day >= ?", "2026-12-15 00:00:00"),
        ("zoned_at >= ?", "2026-12-15 00:00 CET"),
        ("zoned_at >= ?", "2026-12-15 00:00:00 America/Juneau"),
        ("booked_at >= ?::TIMESTAMPTZ", "2026-12-15T00:00:00+01:00"),
        ("clock >= ?", "08:30"),
        ("day >= CAST(? AS DATE)", "2026-12-15 10:00:00"),
        ("id = CAST(? AS INTEGER)", "1.5"),
        ("amount = ?", "900.50"),
        ("memo = ?", "15/12/26"),
        ("day >= TRY_CAST(? AS DATE)", "2026-11-31"),
        ("day >= try(CAST(? AS DATE))", "2026-11-31"),
        ("CASE WHEN ? = '' THEN true ELSE day >= ?::DATE END", ""),
        ("? = '' OR day >= ?::DATE", ""),
        ("day >= strptime(?, '%d/%m/%y')", "15/12/26"),
        ("CASE WHEN id < 0 THEN error(?) ELSE true END", "negative"),
    ],
)
def test_unambiguous_or_unused_text_is_accepted(condition, text, is_parameter):
    checks = check_text(f"SELECT id FROM alliance.t WHERE {condition}", text, is_parameter)
    assert is_parameter or not checks.constants


def test_typed_parameters_need_no_evaluation():
    sql = "SELECT count(*) FROM alliance.t WHERE amount > $a AND booked_at > $d AND memo = $m"
    checks = check_draft(sql, a=900, d=datetime.date(2026, 12, 15), m="x")
    assert (checks.constants, checks.has_unnamed_columns) == ((), False)


def test_misread_literal_in_a_postcondition_is_refused():
    statement = "SELECT min(day) > '15/12/26' FROM result"
    with pytest.raises(InvalidContractError, match=r"post\[0\]: '15/12/26' is ambiguous"):
        check_postconditions((statement,), TABLE.columns)


def test_misread_literal_deletes_no_row():
    check_condition(TABLE.columns, "booked_at < now() - INTERVAL 1 YEAR OR day > '2026-12-15'")
    with pytest.raises(InvalidRequestError, match="where: '15/12/26' is ambiguous"):
        check_condition(TABLE.columns, "booked_at > '15/12/26'")


def test_timestamp_parameter_keeps_its_nanoseconds_or_is_refused(tmp_path):
    text = "2026-12-15 10:00:00.000000001"
    path = tmp_path / "contract.yaml"
    path.write_text(f"purpose: p\nowners: [a]\nsql: SELECT $p\nparameters:\n  p: {text}\n")
    assert load_draft(path).parameters == {"p": text}
    for value in (pandas.Timestamp(text), {"timestamp": text}):
        with pytest.raises(InvalidContractError, match="nanoseconds"):
            create_parameters({"p": resolve_type_tags(value)})
