import csv
import io
import json

import pytest
from click.testing import CliRunner

from consentry.cli.main import main
from consentry.model.errors import PermissionDeniedError

OWNER, ESCROW = "bank_02", "bank_04"


@pytest.fixture(scope="module")
def contract_id(alliance):
    run = alliance.connect("bank_01").submit(
        {
            "purpose": "fraud_investigation",
            "owners": [OWNER, "bank_03"],
            "escrows": [ESCROW],
            "parameters": {"min_amount": 900},
            "sql": "SELECT account_id FROM alliance.transactions WHERE amount >= $min_amount",
        }
    )
    run.fetch_result(timeout_seconds=60)
    return run.contract_id


def invoke_audit(alliance, bank, *arguments):
    environment = {"CONSENTRY_PROFILE": str(alliance.get_profile_path(bank, "auditor"))}
    return CliRunner().invoke(main, ["audit", *map(str, arguments)], env=environment)


def test_owner_lists_approval_permits_and_release(alliance, contract_id):
    records = list(alliance.connect(OWNER, "auditor").iter_audit_records(contract_id=contract_id))
    assert {record.kind for record in records} >= {"approval", "permit", "release"}
    assert {
        (record.table, record.columns, record.destination)
        for record in records
        if record.kind == "release"
    } == {("transactions", ("account_id",), ESCROW)}


def test_analyst_cannot_read_audit_trail(alliance, tmp_path):
    with pytest.raises(PermissionDeniedError):
        list(alliance.connect(OWNER).iter_audit_records())
    with pytest.raises(PermissionDeniedError):
        alliance.connect(OWNER).export_audit(tmp_path / "audit.jsonl")
    assert list(tmp_path.iterdir()) == []


def test_list_command_prints_table_and_csv(alliance, contract_id):
    filters = ["list", "--contract", contract_id, "--kind", "release", "--since", "2020-01-01"]
    assert f"transactions(account_id) to {ESCROW}" in invoke_audit(alliance, OWNER, *filters).stdout
    rows = csv.DictReader(io.StringIO(invoke_audit(alliance, OWNER, *filters, "--csv").stdout))
    assert {(row["columns"], row["destination"]) for row in rows} == {("account_id", ESCROW)}
    assert invoke_audit(alliance, OWNER).exit_code == 0


@pytest.mark.parametrize(("bank", "expected_kind"), [(OWNER, "release"), (ESCROW, "delivery")])
def test_export_verifies_until_edited(alliance, contract_id, tmp_path, bank, expected_kind):
    path = tmp_path / "audit.jsonl"
    member_files = sorted((alliance.directory / "members").iterdir())
    assert invoke_audit(alliance, bank, "export", path).exit_code == 0

    result = invoke_audit(alliance, bank, "verify", path, *member_files, "--releases", "--json")
    assert result.exit_code == 0, result.output
    output = json.loads(result.stdout)
    assert output["report"]["unverified_members"] == []
    releases = [trace["release"] for trace in output["releases"]]
    assert {item["kind"] for item in releases if item["contract_id"] == contract_id} == {
        expected_kind
    }
    result = invoke_audit(alliance, bank, "verify", path, *member_files, "--releases")
    assert "The export is intact" in result.stdout

    path.write_text(path.read_text().replace(contract_id, "0" * 64, 1))
    result = invoke_audit(alliance, bank, "verify", path, *member_files)
    assert result.exit_code == 1
    assert "the hash chain breaks at line" in result.stderr
