import json

import pytest
import yaml
from click.testing import CliRunner
from pyarrow import parquet

from consentry.cli.main import main
from consentry.devtools.pooled import find_difference
from tests.support.api.stubs import wait_until


@pytest.fixture
def invoke(alliance, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def invoke(user, *arguments, expected_code=0):
        profile_path = alliance.get_profile_path(*user.split("/"))
        result = CliRunner().invoke(
            main, [*arguments, "--profile", str(profile_path)], catch_exceptions=False
        )
        assert result.exit_code == expected_code, result.output
        return json.loads(result.stdout) if "--json" in arguments else result.output

    return invoke


def test_analyst_commands(invoke, pooled, contract, tmp_path):
    (tmp_path / "contract.yaml").write_text(yaml.safe_dump(contract))
    analyst = "bank_01/analyst"
    assert "counterparty_account_id" in invoke(analyst, "catalog")
    assert "bank_02: transactions" in invoke(analyst, "explain", "contract.yaml")
    assert "sql = compute(_fragment_0" in invoke(analyst, "explain", "contract.yaml", "--graph")
    assert "payment_count" in invoke(analyst, "run", "contract.yaml")
    run_id = invoke(analyst, "run", "contract.yaml", "-o", "x.parquet", "--json")["run_id"]
    assert find_difference(parquet.read_table("x.parquet"), pooled.run_contract(contract)) is None
    assert "ready" in invoke(analyst, "status", run_id)
    assert run_id in invoke(analyst, "runs")


def test_officer_commands(invoke, reviewed_contract, tmp_path):
    (tmp_path / "contract.yaml").write_text(yaml.safe_dump(reviewed_contract))
    analyst, officer = "bank_02/analyst", "bank_02/officer"
    status = invoke(analyst, "submit", "contract.yaml", "--json")
    run_id, contract_id = status["run_id"], status["contract_id"]
    wait_until(lambda: contract_id in invoke(officer, "pending"))
    invoke(analyst, "fetch", run_id, "--timeout", "0.1", expected_code=4)
    invoke(analyst, "approve", contract_id, expected_code=1)
    invoke(officer, "approve", contract_id, "--max-result-rows", "77")
    assert "77" in invoke(officer, "show", contract_id)
    assert contract_id in invoke(officer, "contracts")
    assert invoke(analyst, "fetch", run_id, "--json")["rows"]
    assert contract_id in invoke(officer, "holdings")
    assert contract_id in invoke(officer, "revoke", "--contract", contract_id, "--preview")
    assert "acknowledged" in invoke(officer, "revoke", contract_id)
    assert contract_id in invoke(officer, "revocations")
    assert "revoked" in invoke(analyst, "fetch", run_id, expected_code=3)
    assert "reinstated" in invoke(officer, "reinstate", "--contract", contract_id)
    records = invoke(officer, "audit", "--contract", contract_id, "--kind", "revocation", "--json")
    assert [record["kind"] for record in records] == ["revocation"]


def test_shown_policy_is_a_valid_policy(invoke, tmp_path):
    (tmp_path / "policy.yaml").write_text(invoke("bank_01/officer", "policy"))
    assert invoke("bank_01/officer", "policy", "check", "policy.yaml", "--json")["is_valid"]
    assert "fraud_investigation" in (tmp_path / "policy.yaml").read_text()


def test_token_is_revoked_if_its_profile_cannot_be_written(invoke, tmp_path):
    (tmp_path / "file").touch()
    arguments = ("token", "create", "unsaved", "--role", "analyst", "-o", "file/profile.toml")
    invoke("bank_05/admin", *arguments, expected_code=1)
    tokens = invoke("bank_05/admin", "token", "list", "--json")
    [token] = [item for item in tokens if item["user"] == "unsaved"]
    assert token["revoked_at"] is not None


def test_admin_commands(invoke, tmp_path):
    admin = "bank_05/admin"
    assert [node["state"] for node in invoke(admin, "health", "--json")] == ["ready"] * 3
    assert "bank_01" in invoke(admin, "roster")
    arguments = ("token", "create", "auditor_2", "--role", "auditor", "-o", "auditor_2.toml")
    token_id = invoke(admin, *arguments, "--json")["info"]["token_id"]
    invoke(admin, *arguments, expected_code=2)
    assert (tmp_path / "auditor_2.toml").stat().st_mode & 0o077 == 0
    whoami = ["whoami", "--profile", "auditor_2.toml"]
    assert CliRunner().invoke(main, whoami).stdout == "bank_05/auditor_2: auditor\n"
    assert token_id in invoke(admin, "token", "list")
    invoke(admin, "token", "revoke", token_id)
    assert CliRunner().invoke(main, whoami).exit_code == 1
