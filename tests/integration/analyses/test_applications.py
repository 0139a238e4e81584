import runpy
from pathlib import Path

import pytest
import yaml

import consentry
from consentry.devtools.demo import approve_when_pending
from consentry.devtools.pooled import PooledDatabase, find_difference

EXAMPLE_DIRECTORY = Path(__file__).parents[3] / "examples" / "applications"
TIMEOUT_SECONDS = 120


@pytest.fixture(scope="module")
def alliance(create_module_alliance, tmp_path_factory):
    data_directory = tmp_path_factory.mktemp("data")
    runpy.run_path(EXAMPLE_DIRECTORY / "generate_data.py")["write_tables"](data_directory)
    return create_module_alliance(
        bank_count=4,
        nodes_per_bank=1,
        data_directory=data_directory,
        policy=(EXAMPLE_DIRECTORY / "policy.yaml").read_text(),
    )


def load_contract(name):
    return yaml.safe_load((EXAMPLE_DIRECTORY / f"{name}.yaml").read_text())


def run_checked(alliance, name):
    run = alliance.connect("bank_01").submit(EXAMPLE_DIRECTORY / f"{name}.yaml")
    result = run.fetch_result(timeout_seconds=TIMEOUT_SECONDS)
    with PooledDatabase(alliance.data_directory) as pooled:
        assert find_difference(result, pooled.run_contract(load_contract(name))) is None
    return run, result


def list_releases(alliance, run):
    auditors = [alliance.connect(bank, "auditor") for bank in alliance.banks]
    return [
        record
        for auditor in auditors
        for record in auditor.iter_audit_records(contract_id=run.contract_id, kind="release")
    ]


def submit_fraud_model(alliance, **conditions):
    contract = load_contract("fraud_model")
    contract["function"] = str(EXAMPLE_DIRECTORY / contract["function"])
    contract["conditions"] |= conditions
    run = alliance.connect("bank_01").submit(contract)
    assert run.get_status().state == "pending_approval"
    for owner in contract["owners"]:
        approve_when_pending(alliance.connect(owner, "officer"), run.contract_id)
    return run


def test_fraud_model_is_delivered_after_officers_approve(alliance):
    result = submit_fraud_model(alliance).fetch_result(timeout_seconds=TIMEOUT_SECONDS).to_pydict()
    coefficients = dict(zip(result["term"], result["coefficient"], strict=True))
    assert coefficients["amount"] > 0 > coefficients["account_age_days"]
    assert min(result["accuracy"]) >= 0.9


def test_fraud_model_with_too_few_rows_is_refused_before_any_release(alliance):
    run = submit_fraud_model(alliance, pre=["input.row_count >= 2001"])
    with pytest.raises(consentry.RefusedError) as exception_info:
        run.fetch_result(timeout_seconds=TIMEOUT_SECONDS)
    assert exception_info.value.reason == "precondition_failed"
    assert list_releases(alliance, run) == []


def test_inaccurate_fraud_model_is_not_delivered(alliance):
    run = submit_fraud_model(alliance, post=["SELECT min(accuracy) >= 0.999 FROM result"])
    with pytest.raises(consentry.RefusedError) as exception_info:
        run.fetch_result(timeout_seconds=TIMEOUT_SECONDS)
    assert exception_info.value.reason == "postcondition_failed"


def test_registry_study_is_approved_by_rule_and_recovers_the_effect(alliance):
    _, result = run_checked(alliance, "patient_registry")
    rates = result["readmission_rate"].to_pylist()
    mean_effect = (sum(rates[1::2]) - sum(rates[0::2])) / 4
    assert mean_effect == pytest.approx(-0.1, abs=0.03)


def test_standing_rule_does_not_release_patient_names(alliance):
    contract = load_contract("patient_registry")
    contract["sql"] = contract["sql"].replace("r.age_band", "r.patient_name")
    with pytest.raises(consentry.RefusedError, match="patient_name") as exception_info:
        alliance.connect("bank_01").submit(contract).fetch_result(timeout_seconds=TIMEOUT_SECONDS)
    assert (exception_info.value.reason, exception_info.value.member) == (
        "policy_violation",
        "bank_02",
    )


def test_second_ad_question_reuses_the_saved_join_without_a_release(alliance):
    first_run, _ = run_checked(alliance, "ad_matching")
    second_run, _ = run_checked(alliance, "ad_matching_by_region")
    assert list_releases(alliance, first_run) != []
    assert second_run.get_status().reused_intermediates == ("matches",)
    assert list_releases(alliance, second_run) == []
