import os
import pwd
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

import adbc_driver_postgresql.dbapi as postgresql
import pytest

from consentry import InvalidRequestError, PostgresSource
from consentry.client.profile import write_profile
from tests.support.api.stubs import StubMember, wait_until
from tests.unit.loading.conversion import convert

SETUP_STATEMENTS = [
    "CREATE SCHEMA core",
    "CREATE DOMAIN amount AS numeric(20, 2)",
    "CREATE TYPE channel AS ENUM ('wire', 'card')",
    """CREATE TABLE core."Transfers" (
        account_id varchar(8), amount amount, fee money, booked_at timestamptz, booked_on date,
        channel channel, address inet, reference uuid, note text, sequence integer)""",
    """INSERT INTO core."Transfers" VALUES
        ('007', 123456789012345678.91, 1.5, '2026-01-13 10:00+01', '2026-01-13', 'wire',
         '192.0.2.1', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '', 1),
        (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)""",
    "CREATE SEQUENCE counter",
    "CREATE DATABASE legacy ENCODING 'LATIN1' TEMPLATE template0",
]


def find_program_directory():
    if program := shutil.which("initdb"):
        return Path(program).parent
    return max(Path("/usr/lib/postgresql").glob("*/bin"), default=None)


@pytest.fixture(scope="module")
def uri():
    program_directory = find_program_directory()
    if program_directory is None:
        pytest.skip("the PostgreSQL server is not installed")
    user = pwd.getpwnam("nobody").pw_uid if os.geteuid() == 0 else None  # It refuses to run as root
    with tempfile.TemporaryDirectory() as directory:
        if user is not None:
            os.chown(directory, user, -1)

        def run_program(name, *arguments):
            command = [program_directory / name, "-D", "data", *arguments]
            subprocess.run(command, check=True, user=user, cwd=directory)

        run_program("initdb", "--no-sync", "--locale=C", "--encoding=UTF8", "--username=loader")
        options = f"-c listen_addresses= -k {directory} -F"
        run_program("pg_ctl", "start", "--wait", "--log=server.log", "-o", options)
        try:
            uri = f"postgresql://loader@/postgres?host={directory}"
            with postgresql.connect(uri, autocommit=True) as connection:
                for statement in SETUP_STATEMENTS:
                    with connection.cursor() as cursor:
                        cursor.execute(statement)
            yield uri
        finally:
            run_program("pg_ctl", "stop", "--mode=immediate")


def test_table_keeps_exact_values(uri):
    expected = {
        "account_id": ("VARCHAR", "007"),
        "amount": ("DECIMAL(38,2)", "123456789012345678.91"),
        "fee": ("DECIMAL(18,2)", "1.50"),
        "booked_at": ("TIMESTAMP WITH TIME ZONE", "2026-01-13 09:00:00+00"),
        "booked_on": ("DATE", "2026-01-13"),
        "channel": ("VARCHAR", "wire"),
        "address": ("VARCHAR", "192.0.2.1"),
        "reference": ("VARCHAR", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
        "note": ("VARCHAR", ""),
        "sequence": ("INTEGER", "1"),
    }
    assert convert(PostgresSource(uri, table='core."Transfers"')) == {
        name: (sql_type, [value, None]) for name, (sql_type, value) in expected.items()
    }


def test_database_in_another_encoding_is_converted(uri):
    source = PostgresSource(uri.replace("/postgres?", "/legacy?"), query="SELECT chr(252) AS größe")
    assert convert(source) == {"größe": ("VARCHAR", ["ü"])}


@pytest.mark.parametrize("row_count", [0, 50_000])
def test_query_is_read_in_order(uri, row_count):
    query = f"SELECT n * 1.001 AS total FROM generate_series(1, {row_count}) n ORDER BY n DESC;"
    source = PostgresSource(uri, query=query)
    expected = [f"{n * 1001 // 1000}.{n % 1000:03d}" for n in range(row_count, 0, -1)]
    assert convert(source, schema={"total": "DECIMAL(18,3)"})["total"][1] == expected


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ({"table": "missing"}, 'relation "missing" does not exist'),
        ({"query": "SELECT nextval('counter')"}, "read-only"),
        ({"query": "SELECT 'NaN'::numeric AS total"}, "row 1, column 'total'"),
        ({"query": "SELECT 1 / (n - 40000) FROM generate_series(1, 50000) n"}, "division by zero"),
        ({"query": "SELECT 1 AS id, 2 AS id"}, "repeated"),
        ({"query": "SELECT 'infinity'::timestamp AS valid_until"}, "valid_until"),
        ({"query": "SELECT 'infinity'::date AS valid_until"}, "valid_until"),
    ],
)
def test_failure_names_its_cause(uri, arguments, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        convert(PostgresSource(uri, **arguments))


def test_connection_error_does_not_show_the_password(uri):
    source = PostgresSource(uri.replace("loader@", "unknown:hunter2@"), table="t")
    with pytest.raises(InvalidRequestError, match="unknown") as exception_info:
        convert(source)
    assert "hunter2" not in f"{exception_info.value} {source}"


def test_text_options_apply_to_text_but_not_to_numeric(uri):
    query = "SELECT '1.250'::text AS amount, '01.02.2026'::text AS day, 1.250 AS rate"
    options = {"decimal_separator": ",", "date_format": "%m.%d.%Y"}
    schema = {"amount": "DECIMAL(18,2)", "day": "DATE"}
    actual = convert(PostgresSource(uri, query=query), schema=schema, **options)
    assert [value for _, (value,) in actual.values()] == ["1250.00", "2026-01-02", "1.250"]


@pytest.mark.parametrize(
    ("sql_type", "value"), [("FLOAT", "1234567.89"), ("DOUBLE", "123456789012345678")]
)
def test_numeric_is_not_rounded_to_floating_point(uri, sql_type, value):
    source = PostgresSource(uri, query=f"SELECT unnest(ARRAY[0.10, {value}]::numeric[]) AS v")
    with pytest.raises(InvalidRequestError, match=r"row 2, .* not exactly representable"):
        convert(source, table_types={"v": sql_type})


@pytest.mark.parametrize(
    ("expression", "expected_type"),
    [
        ("NULL::numeric(18, 6)", "DECIMAL(18,6)"),
        ("1::numeric(20, 0)", "DECIMAL(38,2)"),
        ("1.5::numeric(100, 1)", "DECIMAL(18,2)"),
        ("NULL::numeric", '"NULL"'),
    ],
)
def test_numeric_type_determines_the_column_type(uri, expression, expected_type):
    assert convert(PostgresSource(uri, query=f"SELECT {expression} AS v"))["v"][0] == expected_type


def test_null_values_do_not_apply_to_numeric(uri):
    source = PostgresSource(uri, query="SELECT 0::numeric AS balance, '0' AS day")
    actual = convert(source, null_values=["0"], schema={"day": "DATE"})
    assert (actual["balance"][1], actual["day"][1]) == (["0.00"], [None])


def test_interval_that_parquet_would_change_is_refused(uri):
    with pytest.raises(InvalidRequestError, match="1,193 hours"):
        convert(PostgresSource(uri, query="SELECT '1500 hours'::interval AS v"))


def test_timestamp_beyond_the_range_of_arrow_is_refused(uri):
    with pytest.raises(InvalidRequestError, match="valid_until"):
        convert(PostgresSource(uri, query="SELECT '294276-12-31'::timestamp AS valid_until"))


def test_invalid_password_is_not_quoted():
    with pytest.raises(InvalidRequestError, match="percent-encoded") as error:
        convert(PostgresSource("postgresql://loader:secret%zz@127.0.0.1:1/core", table="t"))
    assert "secret" not in str(error.value)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_ends_a_load_that_waits_for_the_server(uri, tmp_path, signal_number):
    member = StubMember(tmp_path / "member", node_count=1)
    write_profile(profile_path := tmp_path / "profile.toml", member.get_profile("admin"))
    member.stop()
    source = (
        "import signal, tempfile; from consentry.cli.main import main; "
        "signal.signal(signal.SIGINT, signal.default_int_handler); "
        f"tempfile.tempdir = '{tmp_path}'; main()"
    )
    query = f"SELECT pg_sleep(600)::text AS signal_{signal_number:d}"
    arguments = [
        "--profile",
        profile_path,
        "table",
        "load",
        "slow",
        uri,
        "--query",
        query,
        "--mode",
        "replace",
    ]
    process = subprocess.Popen([sys.executable, "-c", source, *arguments])
    try:
        with postgresql.connect(uri, autocommit=True) as connection, connection.cursor() as cursor:
            sql = (
                "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ $1"
            )
            wait_until(
                lambda: cursor.execute(sql, (f"signal_{signal_number:d}",)).fetchone()[0], 60
            )
        assert list(tmp_path.glob("consentry-load-*"))
        process.send_signal(signal_number)
        assert process.wait(30) == 1
    finally:
        process.kill()
    assert not list(tmp_path.glob("consentry-load-*"))


def test_output_settings_of_the_server_do_not_change_values(uri):
    with postgresql.connect(uri, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute(
            "CREATE TABLE arrays AS "
            "SELECT ARRAY[12345.67::real] AS amounts, ARRAY['2026-02-01'::date] AS days"
        )
    uri += "&options=-cextra_float_digits%3D0%20-cDateStyle%3DSQL,DMY"
    assert convert(PostgresSource(uri, table="arrays")) == {
        "amounts": ("VARCHAR", ["{12345.67}"]),
        "days": ("VARCHAR", ["{2026-02-01}"]),
    }
    for sql in ("amounts", "days", "daterange(days[1], NULL)", "arrays"):
        with pytest.raises(InvalidRequestError, match=r"column 'v'.*PGOPTIONS"):
            convert(PostgresSource(uri, query=f"SELECT {sql} AS v FROM arrays"))
    query = "SELECT days[1]::text AS a, days[1] AS b, amounts[1] AS c, ARRAY[1] AS d FROM arrays"
    actual = [values[0] for _, values in convert(PostgresSource(uri, query=query)).values()]
    assert actual == ["01/02/2026", "2026-02-01", "12345.67", "{1}"]


def execute_statements(uri, *statements):
    with postgresql.connect(uri, autocommit=True) as connection, connection.cursor() as cursor:
        for statement in statements:
            cursor.execute(statement)


def test_view_keeps_the_date_style_of_the_server(uri):
    execute_statements(
        uri,
        "CREATE TABLE days AS SELECT DATE '2026-01-13' AS day",
        "CREATE VIEW day_keys AS SELECT '1/' || day AS v FROM days WHERE day::text = '13.01.2026'",
    )
    source = PostgresSource(uri + "&options=-cDateStyle%3DGerman", table="day_keys")
    assert convert(source)["v"][1] == ["1/13.01.2026"]


def test_row_security_policy_keeps_the_date_style_of_the_server(uri):
    execute_statements(
        uri,
        "CREATE TABLE secured AS SELECT DATE '2026-01-13' AS day",
        "ALTER TABLE secured ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY by_year ON secured USING (day::text LIKE '%.2026')",
        "CREATE USER secured_reader",
        "GRANT SELECT ON secured TO secured_reader",
    )
    uri = uri.replace("loader@", "secured_reader@") + "&options=-cDateStyle%3DGerman"
    assert convert(PostgresSource(uri, table="secured"))["day"][1] == ["2026-01-13"]


def test_advised_date_style_keeps_the_order_of_day_and_month(uri, monkeypatch):
    execute_statements(uri, "CREATE DATABASE dmy", "ALTER DATABASE dmy SET DateStyle = 'SQL, DMY'")
    query = "SELECT ARRAY['01/02/2026'::date] AS v"
    source = PostgresSource(uri.replace("/postgres?", "/dmy?"), query=query)
    with pytest.raises(InvalidRequestError) as raised:
        convert(source)
    monkeypatch.setenv("PGOPTIONS", re.search(r"PGOPTIONS=(\S+), ", str(raised.value))[1])
    assert convert(source)["v"][1] == ["{2026-02-01}"]


@pytest.fixture(scope="module")
def inexact_uri(uri):
    execute_statements(
        uri,
        "CREATE DOMAIN rate AS real",
        "CREATE TYPE address AS (street text, city text)",
        "CREATE TYPE booking AS (note text, days date[])",
        "CREATE TYPE rate_range AS RANGE (subtype = float8)",
    )
    return uri + "&options=-cextra_float_digits%3D0%20-cDateStyle%3DGerman"


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("'16:00+01'::timetz", "16:00:00+01"),
        ("ARRAY['16:00'::time]", "{16:00:00}"),
        ("ROW('a', 'b')::address", "(a,b)"),
        ("int4range(1, 3)", "[1,3)"),
    ],
)
def test_type_that_no_output_setting_affects_is_loaded(inexact_uri, sql, expected):
    assert convert(PostgresSource(inexact_uri, query=f"SELECT {sql} AS v"))["v"][1] == [expected]


@pytest.mark.parametrize(
    "sql",
    [
        "ARRAY[12345.67::rate]",
        "ROW('a', ARRAY[current_date])::booking",
        "ROW(current_date)",
        "rate_range(1, 2)",
        "datemultirange(daterange(current_date, NULL))",
        "circle(point(1, 2), 3)",
    ],
)
def test_type_that_an_output_setting_affects_is_refused_only_if_it_is_read(inexact_uri, sql):
    source = PostgresSource(inexact_uri, query=f"SELECT 1 AS id, {sql} AS v")
    for options in ({}, {"derive": {"n": "id"}}, {"derive": {"w": "v"}, "columns": ["w"]}):
        with pytest.raises(InvalidRequestError, match=r"column 'v'.*PGOPTIONS"):
            convert(source, **options)
    assert convert(source, columns=["id"]) == {"id": ("INTEGER", ["1"])}


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("to_jsonb(12345.67::real)", "12345.67"),
        ("to_jsonb(12345678::real)", "12345678"),
        ("ARRAY[json_build_array(12345.67::real)]", "{[12345.67]}"),
    ],
)
def test_json_that_the_server_rounds_loads_only_with_all_digits(uri, inexact_uri, sql, expected):
    query = f"SELECT {sql} AS v"
    with pytest.raises(InvalidRequestError, match=r"column 'v'.*PGOPTIONS=-cextra_float_digits=3"):
        convert(PostgresSource(inexact_uri, query=query))
    exact_uri = uri + "&options=-cextra_float_digits%3D3"
    assert convert(PostgresSource(exact_uri, query=query))["v"][1] == [expected]


def test_json_that_the_server_does_not_round_is_loaded(inexact_uri):
    query = (
        "SELECT '12345.67'::jsonb AS a, to_json(1.5::real) AS b, NULL::json AS c, "
        "12345.67::real::text AS d"
    )
    columns = convert(PostgresSource(inexact_uri, query=query)).values()
    assert [values[0] for _, values in columns] == ["12345.67", "1.5", None, "12345.7"]


@pytest.mark.parametrize(
    ("style", "text_format"),
    [("iso_8601", "PT{}H"), ("sql_standard", "{}:00:00"), ("postgres_verbose", "@ {} hours")],
)
def test_interval_style_applies_only_to_the_casts_of_a_query(uri, style, text_format):
    query = (
        "SELECT ARRAY[span] AS a, span::text AS b, CASE WHEN n <> 3 THEN ROW(span) END AS c, "
        "ROW(span::text) AS d FROM generate_series(2, 4) n, "
        "LATERAL (SELECT n * INTERVAL '1 hour' AS span) s WHERE span::text NOT LIKE '0%'"
    )
    actual = convert(PostgresSource(f"{uri}&options=-cIntervalStyle%3D{style}", query=query))
    expected_texts = [text_format.format(hours) for hours in (2, 3, 4)]
    assert actual["a"][1] == ["{02:00:00}", "{03:00:00}", "{04:00:00}"]
    assert actual["b"][1] == [text.strip('(")') for text in actual["d"][1]] == expected_texts
    assert actual["c"][1] == ["(02:00:00)", None, "(04:00:00)"]


@pytest.mark.parametrize("function", ["json_agg", "jsonb_agg"])
def test_json_whose_item_order_differs_between_executions_is_loaded(inexact_uri, function):
    order = "n * (1 - current_setting('extra_float_digits')::int)"  # Varies like a parallel plan
    query = f"SELECT {function}(n ORDER BY {order}) AS v FROM generate_series(1, 3) n"
    assert convert(PostgresSource(inexact_uri, query=query))["v"][1] == ["[1, 2, 3]"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the two checksums differ")
def test_json_with_a_random_value_is_loaded(inexact_uri):
    columns = {}
    with suppress(InvalidRequestError):
        query = "SELECT to_jsonb(gen_random_uuid()) AS v FROM generate_series(1, 99)"
        columns = convert(PostgresSource(inexact_uri, query=query))
    assert list(columns) == ["v"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the checksum hashes each token")
def test_checksum_of_stored_json_is_not_computed_per_token(inexact_uri, monkeypatch):
    statements, execute = [], postgresql.Cursor.execute

    def record_statement(cursor, sql, *args, **kwargs):
        statements.append(sql)
        return execute(cursor, sql, *args, **kwargs)

    monkeypatch.setattr(postgresql.Cursor, "execute", record_statement)
    convert(PostgresSource(inexact_uri, query="SELECT '[1, 2]'::jsonb AS v"))
    assert not any("string_to_array" in sql for sql in statements)
