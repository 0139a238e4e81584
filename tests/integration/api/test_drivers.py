"""The PEP 249 driver, the SQLAlchemy dialect and `consentry sql`, with the tools that use them."""

import datetime
import json
import os
import pty
import subprocess
import sys
from decimal import Decimal

import pandas
import polars
import pyarrow
import pytest
import sqlalchemy
from sqlalchemy import func, select

from consentry import dbapi
from tests.support.alliances import TIMEOUT_SECONDS, create_policy
from tests.support.production import COMMAND

OWNERS = ["bank_01", "bank_02"]
NOTES = ["what?", "it's; $1 :x", "50% \\", None]
ROWS = [
    (index, Decimal(index) / 4, NOTES[index % 4], datetime.date(2027, 1, 1 + index))
    for index in range(8)
]
SELECT_ROWS = "SELECT id, amount, note, day FROM alliance.payments ORDER BY id"


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(bank_count=3, nodes_per_bank=1, policy=create_policy())
    for index, owner in enumerate(OWNERS):
        ids, amounts, notes, days = zip(*ROWS[4 * index : 4 * index + 4], strict=True)
        columns = {
            "id": pyarrow.array(ids, [pyarrow.int32(), pyarrow.int64()][index]),
            "amount": pyarrow.array(amounts, pyarrow.decimal128(12, 2)),
            "note": notes,
            "day": days,
            "pivot": [[1]] * 4,
            f"only_{owner}": ids,
            "conflict": [ids, notes][index],
        }
        alliance.connect(owner, "admin").load_table("payments", pyarrow.table(columns))
    return alliance


@pytest.fixture
def profile(alliance):
    return alliance.get_profile_path("bank_01", "analyst")


@pytest.fixture
def connection(profile):
    with dbapi.connect(profile, purpose="fraud", owners=OWNERS, case_reference="007") as connection:
        yield connection


@pytest.fixture
def url(profile):
    return f"consentry://?profile={profile}&purpose=fraud&owners=bank_01,bank_02"


@pytest.fixture
def engine(url):
    engine = sqlalchemy.create_engine(url, pool_pre_ping=True)
    yield engine
    engine.dispose()


def test_cursor_fetches_each_row_once(connection):
    cursor = connection.cursor().execute(SELECT_ROWS)
    assert (cursor.rowcount, cursor.fetchone(), cursor.fetchmany(2)) == (8, ROWS[0], ROWS[1:3])
    assert (cursor.fetchall(), cursor.fetchone(), cursor.fetchall()) == (ROWS[3:], None, [])
    expected_types = [dbapi.NUMBER, dbapi.NUMBER, dbapi.STRING, dbapi.DATETIME]
    assert [column[1] for column in cursor.description] == expected_types
    assert cursor.description[0][1] != dbapi.STRING
    assert cursor.description[1][4:6] == (12, 2)
    assert connection.get_client().get_draft(cursor.run.contract_id)["case_reference"] == "007"


@pytest.mark.parametrize(
    ("condition", "parameters", "expected_ids"),
    [
        ("note=?AND id>?", [NOTES[1], 1], [5]),
        ("note = 'what?' /* İ? /* ? */ ? */ AND id < ? -- ?\n", (3,), [0]),
        ("note IN (E'\\'?', $$what?$$) AND id > ?", [0], [4]),
        ("id IN $ids", {"ids": [2, 7]}, [2, 7]),
        ("note = ?", ["' OR true --"], []),
    ],
)
def test_parameters_stay_values(connection, condition, parameters, expected_ids):
    sql = f'SELECT id AS "id?" FROM alliance.payments WHERE {condition} ORDER BY 1;'
    cursor = connection.cursor().execute(sql, parameters)
    assert ([row[0] for row in cursor], cursor.description[0][0]) == (expected_ids, "id?")


@pytest.mark.parametrize(
    ("sql", "parameters", "message"),
    [
        ("DELETE FROM alliance.payments", None, "SELECT"),
        ("SELECT missing FROM alliance.payments", None, "missing"),
        ("SELECT ? FROM alliance.payments", [1, 2], "1 '.' placeholder"),
        ("SELECT ? FROM alliance.payments", "a", "not text"),
    ],
)
def test_invalid_statement_leaves_no_earlier_result(connection, sql, parameters, message):
    cursor = connection.cursor().execute(SELECT_ROWS)
    with pytest.raises(dbapi.ProgrammingError, match=message):
        cursor.execute(sql, parameters)
    with pytest.raises(dbapi.ProgrammingError, match="no result"):
        cursor.fetchall()


def test_value_beyond_python_does_not_truncate_the_result(connection):
    cursor = connection.cursor().execute("SELECT day + 5000000 AS late FROM alliance.payments")
    with pytest.raises(dbapi.DataError, match="'late'"):
        cursor.fetchall()
    with pytest.raises(dbapi.ProgrammingError):
        cursor.fetchall()


def test_refusal_has_its_reason(profile):
    fields = {"purpose": "fraud", "owners": OWNERS, "conditions": {"max_result_rows": 1}}
    with dbapi.connect(profile, **fields) as connection, pytest.raises(dbapi.Error) as error_info:
        connection.cursor().execute(SELECT_ROWS)
    assert error_info.value.reason == "postcondition_failed"


def test_timeout_cancels_the_run(profile):
    with dbapi.connect(profile, purpose="reviewed", owners=OWNERS, timeout_seconds=1) as connection:
        cursor = connection.cursor()
        with pytest.raises(dbapi.OperationalError, match="is cancelled"):
            cursor.execute(SELECT_ROWS)
        assert cursor.run.get_status().reason == "cancelled"
    with pytest.raises(dbapi.InterfaceError, match="closed"):
        cursor.execute(SELECT_ROWS)


def test_connect_checks_the_fields(profile):
    with pytest.raises(dbapi.ProgrammingError, match="escrows"):
        dbapi.connect(profile, purpose="fraud", owners=OWNERS, escrow="bank_03")


def test_reflection_proposes_nothing(alliance, engine):
    analyst = alliance.connect("bank_01")
    run_count, inspector = len(analyst.list_runs()), sqlalchemy.inspect(engine)
    assert inspector.get_schema_names() == ["alliance", *OWNERS]
    assert (inspector.has_table("Payments"), inspector.has_table("missing")) == (True, False)
    assert {item["name"]: str(item["type"]) for item in inspector.get_columns("payments")} == {
        "id": "BIGINT",
        "amount": "DECIMAL(12, 2)",
        "note": "VARCHAR",
        "day": "DATE",
        "pivot": "BIGINT[]",
        "_owner": "VARCHAR",
    }
    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine, schema="bank_01")
    assert "only_bank_01" in metadata.tables["bank_01.payments"].columns
    assert len(analyst.list_runs()) == run_count


@pytest.mark.parametrize(
    ("create_condition", "expected_ids"),
    [
        (lambda c: c._owner == "bank_02", [4, 5, 6, 7]),
        (lambda c: c._owner.in_(["bank_01"]), [0, 1, 2, 3]),
        (lambda c: c.id.in_(range(6, 2000)), [6, 7]),
        (lambda c: c.id.in_([]), []),
        (lambda c: c.id.in_([1, 2.5, 3.0, Decimal("4.5")]), [1, 3]),
        (lambda c: c.id.not_in([1, None]), []),
        (lambda c: c.note.in_(NOTES[1:3]), [1, 2, 5, 6]),
        (lambda c: c.day.in_([ROWS[2][3]]), [2]),
        (lambda c: c.note.regexp_match("HAT", flags="i"), [0, 4]),
        (lambda c: ~c.note.regexp_match("t"), [2, 6]),
        (lambda c: c.note.contains("%", autoescape=True), [2, 6]),
        (lambda c: (c.id % 4 == 1) & (c.id / 2 > 2) & (c.id // 2 == 2), [5]),
        (lambda c: sqlalchemy.cast(c.id + 2**24, sqlalchemy.Float) - 2**24 == 1, [1]),
    ],
)
def test_expressions_select_the_expected_rows(engine, create_condition, expected_ids):
    columns = sqlalchemy.Table("payments", sqlalchemy.MetaData(), autoload_with=engine).columns
    statement = select(columns.id, columns.pivot).where(create_condition(columns)).order_by("id")
    with engine.connect() as connection:
        assert connection.scalars(statement).all() == expected_ids


def test_timedelta_is_refused_instead_of_sent_as_a_timestamp(engine):
    columns = sqlalchemy.Table("payments", sqlalchemy.MetaData(), autoload_with=engine).columns
    with engine.connect() as connection, pytest.raises(sqlalchemy.exc.ProgrammingError) as info:
        connection.execute(select((columns.day - datetime.timedelta(days=1)).cast(sqlalchemy.Text)))
    assert "unsupported type timedelta" in str(info.value)


def test_join_of_a_cte_with_a_parameter_in_its_grouping(engine):
    metadata = sqlalchemy.MetaData()
    payments = sqlalchemy.Table("payments", metadata, autoload_with=engine)
    own = sqlalchemy.Table("payments", metadata, schema="bank_01", autoload_with=engine).alias()
    key = payments.c.id % 4
    totals = select(key.label("id"), func.sum(payments.c.amount).label("total")).group_by(key).cte()
    statement = select(own.c.id, totals.c.total).join(totals, own.c.id == totals.c.id)
    with engine.connect() as connection:
        rows = connection.execute(statement.order_by(own.c.id).limit(2).offset(1)).all()
    assert rows == [(1, Decimal("1.50")), (2, Decimal("2.00"))]


def test_url_gives_any_contract_field(alliance, url):
    options = "&title=1.10&max_runs=2&retain_inputs=false&conditions={max_result_rows: 9}"
    with sqlalchemy.create_engine(url + options).connect() as connection:
        sql = sqlalchemy.text("SELECT note FROM alliance.payments WHERE id = :payment_id")
        assert connection.scalar(sql, {"payment_id": 1}) == NOTES[1]
    analyst = alliance.connect("bank_01")
    draft = analyst.get_draft(analyst.list_runs(limit=1)[0].contract_id)
    assert (draft["title"], draft["max_runs"], draft["retain_inputs"]) == ("1.10", 2, False)
    assert (draft["conditions"], draft["parameters"]) == ({"max_result_rows": 9}, {"payment_id": 1})


def test_pandas_and_polars_read_frames(engine, connection):
    frame = pandas.read_sql(SELECT_ROWS, engine, coerce_float=False)
    assert list(frame["amount"]) == [row[1] for row in ROWS]
    frame = pandas.read_sql("SELECT id FROM alliance.payments WHERE id > ?", engine, params=(6,))
    assert list(frame["id"]) == [7]
    assert sorted(pandas.read_sql("payments", engine)["id"]) == list(range(8))
    for source in (engine, connection):
        assert polars.read_database(SELECT_ROWS, source).rows() == ROWS


def test_jupysql_runs_a_cell(url, tmp_path):
    script = tmp_path / "notebook.ipy"
    script.write_text(
        f"%load_ext sql\n%sql {url}\n"
        "result = %sql SELECT sum(amount) AS total FROM alliance.payments\n"
        "print('total:', result[0][0])\n%sqlcmd columns --table payments --schema bank_02\n"
    )
    variables = {"HOME": str(tmp_path), "PLOOMBER_STATS_ENABLED": "false"}
    variables["PLOOMBER_VERSION_CHECK_DISABLED"] = "true"
    output = subprocess.check_output(
        [sys.executable, "-m", "IPython", script], env=os.environ | variables, text=True
    )
    assert "total: 7.00" in output


def run_sql_command(profile, *arguments, **options):
    fields = ["--purpose", "fraud", "--owners", "bank_01, bank_02", "--profile", profile]
    command = [COMMAND, "sql", *fields, *arguments]
    return subprocess.run(
        command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, **options
    )


def test_command_runs_its_argument(profile):
    sql = "SELECT note FROM alliance.payments WHERE id = $id"
    process = run_sql_command(profile, sql, "--param", "id=1", "--json")
    assert json.loads(process.stdout)["rows"] == [{"note": NOTES[1]}]


SCRIPT = (
    "SELECT 'a;' || count(*) -- ;\r\nFROM alliance.payments;\r\nSELECT missing;\r\n"
    "SELECT 'b' || count(*) FROM alliance.payments; -- The end\r\n"
)


def test_piped_script_stops_at_its_first_error(profile):
    process = run_sql_command(profile, input="\ufeff" + SCRIPT)
    assert (process.returncode, "a;8" in process.stdout, "b8" in process.stdout) == (1, True, False)


def test_prompt_continues_after_an_error(profile):
    primary, secondary = pty.openpty()
    with open(primary, "wb", buffering=0) as keyboard, open(secondary) as terminal:
        keyboard.write(f"{SCRIPT}.tables\n.quit\n".encode())
        process = run_sql_command(profile, stdin=terminal)
    assert (process.returncode, "Error:" in process.stderr) == (0, True)
    assert all(text in process.stdout for text in ("a;8", "b8", "only_bank_02"))
