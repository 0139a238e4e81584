"""A new policy version applies to the contracts that an officer has already approved."""

import pytest

import consentry
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    create_policy,
    list_releases,
    wait_for_review,
)

REJECT_RULE = {"name": "blocked", "when": '"bank_01" in contract.recipients', "action": "reject"}
APPROVE_RULE = {"name": "all", "when": "true", "action": "approve"}


@pytest.fixture
def officer(alliance):
    return alliance.connect("bank_02", "officer")


@pytest.fixture
def approved_run(analyst, officer, apply_policy):
    apply_policy("bank_02", rules=[])
    run = analyst.submit(create_contract(max_runs=2))
    wait_for_review(officer, run)
    officer.approve(run.contract_id)
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows > 1
    return run


@pytest.mark.parametrize(
    "fields",
    [
        pytest.param({"rules": [REJECT_RULE]}, id="reject_rule"),
        pytest.param({"rules": [], "required_officers": 2}, id="required_officers"),
        pytest.param({"tables": {"transactions": {"columns": {"*": []}}}}, id="column_limit"),
        pytest.param(
            {"rules": [], "tables": {"transactions": {"subject": "account_id"}}}, id="subject"
        ),
    ],
)
def test_stricter_policy_stops_fetches_and_new_runs(
    alliance, analyst, officer, approved_run, fields
):
    release_count = len(list_releases(alliance, approved_run))
    officer.apply_policy(create_policy(**fields))
    assert_refused(approved_run, "policy_violation", "bank_02")
    assert_refused(analyst.start_run(approved_run.contract_id), "policy_violation", "bank_02")
    assert len(list_releases(alliance, approved_run)) == release_count


@pytest.mark.parametrize("action", ["approve", "review"])
def test_conditions_of_a_new_rule_bind_an_earlier_approval(analyst, officer, approved_run, action):
    rule = APPROVE_RULE | {"action": action, "conditions": {"max_result_rows": 1}}
    officer.apply_policy(create_policy(rules=[rule]))
    assert_refused(approved_run, "policy_violation", "bank_02")
    assert_refused(analyst.start_run(approved_run.contract_id), "postcondition_failed")


def test_rule_approval_needs_no_second_officer(officer, approved_run):
    officer.apply_policy(create_policy(rules=[APPROVE_RULE], required_officers=2))
    assert approved_run.fetch_result(TIMEOUT_SECONDS).num_rows > 1


def test_officer_cannot_approve_past_a_new_reject_rule(alliance, analyst, officer, apply_policy):
    apply_policy("bank_02", rules=[])
    run = analyst.submit(create_contract())
    wait_for_review(officer, run)
    apply_policy("bank_02", rules=[REJECT_RULE])
    with pytest.raises(consentry.ConsentryError, match="blocked"):
        officer.approve(run.contract_id)
    assert list_releases(alliance, run) == []
