import asyncio
import csv
import json
from decimal import Decimal

import duckdb
import pyarrow as pa
import pytest
from click.testing import CliRunner
from pyarrow import parquet

from consentry.cli.main import COMMANDS, main
from consentry.client.profile import write_profile
from tests.support.api.stubs import CONTRACT


@pytest.fixture
def invoke(member, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("CONSENTRY_PROFILE", "analyst.toml")
    write_profile(tmp_path / "analyst.toml", member.get_profile())
    (tmp_path / "contract.yaml").write_text(json.dumps(CONTRACT))
    return lambda *arguments: CliRunner().invoke(main, arguments, catch_exceptions=False)


@pytest.mark.parametrize("name", COMMANDS)
def test_command_accepts_the_shared_options(name):
    result = CliRunner().invoke(main, [name, "--help"], catch_exceptions=False)
    assert "--profile" in result.stdout
    assert "--json" in result.stdout


@pytest.mark.parametrize(
    "arguments",
    [
        ("--json", "--profile", "analyst.toml", "status", "r"),
        ("status", "r", "--json", "--profile", "analyst.toml"),
    ],
)
def test_shared_options_work_on_either_side(invoke, monkeypatch, arguments):
    monkeypatch.delenv("CONSENTRY_PROFILE")
    assert json.loads(invoke(*arguments).stdout)["state"] == "ready"


@pytest.mark.parametrize(
    ("state", "arguments", "expected_code"),
    [
        ("ready", ("run", "contract.yaml"), 0),
        ("ready", ("run", "missing.yaml"), 1),
        ("ready", ("status", "r", "--profile", "missing.toml"), 1),
        ("ready", ("status", "r", "--profile", "contract.yaml"), 1),
        ("ready", ("run", "contract.yaml", "--output", "x.txt"), 2),
        ("ready", ("revoke",), 2),
        ("ready", ("revoke", "id", "--table", "transactions"), 2),
        ("ready", ("audit", "--kind", "release", "export", "x.jsonl"), 2),
        ("refused", ("run", "contract.yaml"), 3),
        ("refused", ("status", "r"), 3),
        ("running", ("submit", "contract.yaml"), 0),
        ("running", ("run", "contract.yaml", "--timeout", "0.1"), 4),
        ("running", ("status", "r"), 4),
    ],
)
def test_exit_code(member, invoke, state, arguments, expected_code):
    member.state = state
    assert invoke(*arguments).exit_code == expected_code


def test_terminal_output_keeps_text_inert(member, invoke):
    text = "[bold]x[/bold] :smile: \x1b[2J\x9b1m\u202e"
    member.title = text
    member.set_result(pa.table({text: [text]}), 10)
    for arguments in (("status", "r"), ("fetch", "r")):
        assert r"[bold]x[/bold] :smile: \x1b[2J\x9b1m\u202e" in invoke(*arguments).stdout
    output = invoke("fetch", "r", "--json").stdout
    assert output.isascii()
    assert json.loads(output)["rows"] == [{text: text}]


def test_csv_has_no_formulas_and_keeps_negative_numbers(member, invoke, tmp_path):
    columns = {
        "=name": ["=1+1", " @x", "a=b", None],
        "amount": [Decimal("-1.50")] * 4,
        "path": [["=a", "b"]] * 4,
    }
    member.set_result(pa.table(columns), 2)
    assert invoke("fetch", "r", "-o", "x.csv").exit_code == 0
    assert list(csv.reader((tmp_path / "x.csv").read_text().splitlines())) == [
        ["'=name", "amount", "path"],
        *([name, "-1.50", '["=a", "b"]'] for name in ("'=1+1", "' @x", "a=b", "")),
    ]


def test_repeated_column_names_lose_no_values(member, invoke, tmp_path):
    member.set_result(pa.table([[1], [2], [3]], names=["a", "a", "a_1"]), 10)
    expected_rows = [{"a": 1, "a_2": 2, "a_1": 3}]
    assert json.loads(invoke("fetch", "r", "--json").stdout)["rows"] == expected_rows
    invoke("fetch", "r", "-o", "x.parquet")
    assert parquet.read_table(tmp_path / "x.parquet").to_pylist() == expected_rows


def test_json_keeps_values_that_python_or_json_types_cannot_hold(member, invoke):
    sql = """
        SELECT 'inf'::DOUBLE AS ratio, DATE '10000-01-01' AS day,
            TIMESTAMP_NS '2027-01-01 00:00:00.123456789' AS booked_at
    """
    member.set_result(duckdb.sql(sql).to_arrow_table(), 10)
    assert json.loads(invoke("fetch", "r", "--json").stdout)["rows"] == [
        {"ratio": "inf", "day": "10000-01-01", "booked_at": "2027-01-01 00:00:00.123456789"}
    ]


def test_intervals_are_written_as_text_that_casts_back(member, invoke):
    texts = ["0 seconds", "14 months -3 days 100 hours 5 microseconds", "-90 seconds", None]
    table = duckdb.sql("SELECT unnest($1)::INTERVAL AS gap", params=[texts]).to_arrow_table()
    member.set_result(table, 2)
    assert invoke("fetch", "r", "-o", "x.parquet").exit_code == 0
    assert duckdb.sql("SELECT gap::INTERVAL AS gap FROM 'x.parquet'").to_arrow_table() == table


def test_refusal_midway_keeps_the_existing_output(member, invoke, tmp_path):
    async def revoke(fetch):
        if fetch.chunk_index == 5:
            await asyncio.sleep(0.1)
            member.state = "refused"
            fetch.reset_client()

    member.before_chunk = revoke
    (tmp_path / "x.parquet").write_text("previous")
    files = set(tmp_path.iterdir())
    assert invoke("fetch", "r", "-o", "x.parquet").exit_code == 3
    assert (tmp_path / "x.parquet").read_text() == "previous"
    assert set(tmp_path.iterdir()) == files


@pytest.mark.parametrize(
    "command",
    [
        "table load t a.csv --derive a=1 --derive a=2",
        "table load t a.csv --type a=DATE --type a=VARCHAR",
        "table load t a.csv --rename a=b --rename a=c",
        "submit contract.yaml --param a=1 --param a=2",
    ],
)
def test_two_values_for_one_name_are_refused(invoke, command):
    result = invoke(*command.split())
    assert result.exit_code == 2
    assert "'a' is given twice" in result.stderr
