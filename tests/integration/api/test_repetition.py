"""Repeating a run with other parameters, and the commands that take several or short ids."""

import datetime
import json
from decimal import Decimal

import pytest
import yaml
from click.testing import CliRunner

import consentry
from consentry.cli.main import main
from consentry.contracts.drafts import parse_draft
from consentry.contracts.repetition import create_form
from tests.support.alliances import create_contract, wait_for_review

SQL = "SELECT $amount AS amount, $day AS day FROM bank_01.accounts LIMIT 1"


def invoke_command(alliance, role, *arguments):
    profile = str(alliance.get_profile_path("bank_01", role))
    result = CliRunner().invoke(main, [*map(str, arguments), "--profile", profile])
    assert result.exit_code == 0, result.output
    return result.stdout


def test_run_is_repeated_with_another_parameter(alliance, tmp_path):
    parameters = {"amount": 1, "day": datetime.date(2026, 1, 31)}
    contract = create_contract(owners=["bank_01"], escrows=[], sql=SQL, parameters=parameters)
    (path := tmp_path / "contract.yaml").write_text(yaml.safe_dump(contract))
    first = json.loads(
        invoke_command(alliance, "analyst", "run", path, "--param", "amount=2", "--json")
    )
    assert first["rows"] == [{"amount": 2, "day": "2026-01-31"}]
    arguments = ["rerun", first["run_id"], "--param", "day=2026-02-01", "--json"]
    second = json.loads(invoke_command(alliance, "analyst", *arguments))
    assert second["rows"] == [{"amount": 2, "day": "2026-02-01"}]

    analyst = alliance.connect("bank_01")
    result = analyst.rerun(first["run_id"], {"amount": Decimal("2.50")}).fetch_result(60)
    assert result.to_pylist() == [{"amount": Decimal("2.50"), "day": parameters["day"]}]
    with pytest.raises(consentry.InvalidContractError, match="amont"):
        analyst.rerun(first["run_id"], {"amont": 3})
    found = analyst.list_runs(search=first["contract_id"][:10])
    assert [run.run_id for run in found] == [first["run_id"]]


@pytest.mark.parametrize(
    "value",
    [
        0.1,
        1e-07,
        1e22,
        2**63 - 1,
        "0123",
        "NO",
        "2026-01-31",
        "a\u2028😀",
        Decimal("1.10"),
        [1, None],
    ],
)
def test_editor_form_keeps_a_parameter(value):
    draft = parse_draft(create_contract(parameters={"no": value}))
    form = create_form(draft)
    text = f"{form.terms}\npurpose: testing\nowners: [bank_01]\nsql: SELECT 1"
    assert repr(parse_draft(text).parameters) == repr(draft.parameters)


def test_officer_previews_a_policy_and_rejects_by_short_ids(alliance, tmp_path):
    officer = alliance.connect("bank_01", "officer")
    contract = create_contract(purpose="case", owners=["bank_01"], escrows=[])
    runs = [alliance.connect("bank_01").submit(contract) for _ in range(2)]
    for run in runs:
        wait_for_review(officer, run)
    (path := tmp_path / "policy.yaml").write_text("trusted_escrows: []\n")
    output = invoke_command(alliance, "officer", "policy", "preview", path)
    assert "rejects for good" in output
    assert runs[0].contract_id in output
    invoke_command(alliance, "officer", "reject", *(run.contract_id[:10] for run in runs))
    assert [run.wait(60).reason for run in runs] == ["rejected", "rejected"]
    assert list(officer.iter_audit_records(contract_id=runs[0].contract_id[:10], kind="rejection"))
