import json
import subprocess
import sys
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pytest

from consentry import ConflictError, InvalidRequestError, PermissionDeniedError, connect
from consentry.contracts.table_rules import PART_ROWS_TARGET


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=2, nodes_per_bank=3, synthetic_row_count=0)


def query(alliance, sql):
    contract = {
        "title": "Check",
        "purpose": "fraud_investigation",
        "owners": ["bank_01"],
        "sql": sql,
    }
    return alliance.connect("bank_01").submit(contract).fetch_result(timeout_seconds=60).to_pylist()


def run_command(alliance, *arguments):
    profile = alliance.get_profile_path("bank_01", "admin")
    command = [
        Path(sys.executable).with_name("consentry"),
        "--profile",
        profile,
        "table",
        *arguments,
    ]
    return subprocess.run(command, capture_output=True, text=True)


def test_command_line_loads_lists_and_drops_an_export(alliance, tmp_path):
    (tmp_path / "schema.yaml").write_text("account_id: VARCHAR\namount: DECIMAL(18,2)\n")
    (tmp_path / "export.csv").write_text("Umsätze\nKonto;Betrag;Notiz\n007;1.234,5;x\n", "utf-8")
    arguments = ["load", "Export", tmp_path / "export.csv", "--schema", tmp_path / "schema.yaml"]
    arguments += ["--rename", "Konto=account_id", "--rename", "Betrag=amount"]
    for _ in range(2):
        result = run_command(alliance, *arguments, "--idempotency-key", "monday")
        assert "export now has 1 rows" in result.stdout, result.stderr
    assert "skipped the title on line 1" in result.stderr
    assert query(alliance, "SELECT account_id, amount::VARCHAR AS amount FROM bank_01.export") == [
        {"account_id": "007", "amount": "1234.50"}
    ]
    assert run_command(alliance, "drop", "export", "--yes").returncode == 0
    tables = json.loads(run_command(alliance, "list", "--json").stdout)
    assert "export" not in [table["name"] for table in tables]


def test_command_line_derives_columns(alliance, tmp_path):
    (tmp_path / "export.csv").write_text("Betrag;Art;Zeit\n1,005;S;2026-07-01 12:00\n0,5;H;\n")
    arguments = ["--derive", "amount=round(if(art = 'S', -betrag, betrag), 2)", "--column", "zeit"]
    arguments += ["--time-zone", "Europe/Berlin"]
    result = run_command(alliance, "load", "mapped", tmp_path / "export.csv", *arguments)
    assert result.returncode == 0, result.stderr
    assert query(alliance, "SELECT COLUMNS(*)::VARCHAR FROM bank_01.mapped ORDER BY amount") == [
        {"zeit": "2026-07-01 10:00:00+00", "amount": "-1.01"},
        {"zeit": None, "amount": "0.50"},
    ]


def test_failed_load_changes_nothing(alliance):
    admin = alliance.connect("bank_01", "admin")
    before = admin.load_table("atomic", pa.table({"id": [1]}))
    late_fraction = pa.chunked_array([pa.repeat(1.0, PART_ROWS_TARGET + 50_000), [1.5]])
    with pytest.raises(InvalidRequestError, match="column 'id'"):
        admin.load_table("atomic", pa.table({"id": late_fraction}))
    with pytest.raises(ConflictError, match="BIGINT in the table but VARCHAR"):
        admin.load_table("atomic", pa.table({"id": ["1"]}))
    with pytest.raises(PermissionDeniedError):
        alliance.connect("bank_01").load_table("atomic", pa.table({"id": [2]}))
    assert before in admin.list_tables()


def test_merged_and_large_parts_survive_corruption_and_a_dead_node(alliance):
    admin = alliance.connect("bank_01", "admin")
    row_count = PART_ROWS_TARGET + 10
    admin.load_table("numbers", pa.table({"id": pa.arange(0, row_count)}))
    alliance.kill_node("bank_01", 2)
    for index in range(9):
        admin.load_table("numbers", pa.table({"id": [row_count + index]}))
    row_count += 9
    alliance.restart_node("bank_01", 2)
    for path in Path(alliance.get_node("bank_01", 0).data_directory, "blobs").iterdir():
        path.write_bytes(b"corrupt")
    alliance.kill_node("bank_01", 2)
    assert query(
        alliance, "SELECT count(*) AS n, sum(id)::BIGINT AS total FROM bank_01.numbers"
    ) == [{"n": row_count, "total": row_count * (row_count - 1) // 2}]
    alliance.restart_node("bank_01", 2)


def test_empty_first_file_leaves_the_types_to_later_files(alliance, tmp_path):
    admin, path = alliance.connect("bank_01", "admin"), tmp_path / "fees.csv"
    sql = "SELECT * FROM bank_01.fees WHERE amount > 9.5 OR amount IS NULL ORDER BY id"
    for rows, expected_amounts in [
        ("", []),
        ("1,\n", [None]),
        ("2,100.50\n3,9.00\n", [None, Decimal("100.50")]),
    ]:
        path.write_text(f"id,amount\n{rows}")
        table = admin.load_table("fees", path)
        assert [row["amount"] for row in query(alliance, sql)] == expected_amounts
    assert [column.type for column in table.columns] == ["BIGINT", "DECIMAL(18,2)"]
    assert query(alliance, "SELECT id FROM bank_01.fees WHERE amount > 10") == [{"id": 2}]


def test_profile_may_start_with_a_byte_order_mark(alliance, tmp_path):
    path = tmp_path / "admin.toml"
    path.write_text(alliance.get_profile_path("bank_01", "admin").read_text(), "utf-8-sig")
    with connect(path) as admin:
        assert admin.list_tables() == alliance.connect("bank_01", "admin").list_tables()
