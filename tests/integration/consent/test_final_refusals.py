"""A fetch that a stricter policy has refused stays refused when the policy is restored."""

import pytest

from tests.support.alliances import (
    TIMEOUT_SECONDS,
    assert_pooled_result,
    assert_refused,
    create_contract,
    create_policy,
    create_purpose,
    wait_until,
)

RULES = create_policy()["rules"]
REJECT_RULE = {"name": "blocked", "when": '"bank_01" in contract.recipients', "action": "reject"}


@pytest.mark.parametrize(
    ("fields", "reason"),
    [
        pytest.param({"rules": [REJECT_RULE, *RULES]}, "policy_violation", id="reject_rule"),
        pytest.param({"rules": []}, "policy_violation", id="no_rule"),
        pytest.param(
            {"tables": {"transactions": {"columns": {"amount": [], "*": ["output"]}}}},
            "policy_violation",
            id="column_limit",
        ),
        pytest.param(
            {"rules": [RULES[0] | {"conditions": {"max_result_rows": 1}}]},
            "policy_violation",
            id="condition",
        ),
        pytest.param(None, "no_trusted_escrow", id="other_escrow"),
        pytest.param({"trusted_escrows": ["bank_01"]}, "no_trusted_escrow", id="no_escrow"),
    ],
)
def test_refusal_outlasts_the_policy_that_caused_it(analyst, pooled, apply_policy, fields, reason):
    """Without `fields`, the policy trusts only the escrow that the run was not placed on."""
    contract = create_contract(escrows=["bank_04", "bank_05"])
    run = assert_pooled_result(analyst, pooled, contract)
    (other_escrow,) = set(contract["escrows"]) - {run.get_status().escrow}
    apply_policy("bank_02", **(fields or {"trusted_escrows": [other_escrow]}))
    assert_refused(run, reason, "bank_02")
    apply_policy("bank_02")
    assert_refused(run, reason, "bank_02")
    assert_pooled_result(analyst, pooled, contract)


def test_status_reports_an_added_postcondition_before_any_fetch(analyst, apply_policy):
    run = analyst.submit(create_contract())
    assert run.wait(TIMEOUT_SECONDS).state == "ready"
    conditions = {"post": ["SELECT count(*) = 0 FROM result"]}
    apply_policy("bank_02", rules=[RULES[0] | {"conditions": conditions}])
    status = run.get_status()
    assert (status.current_state, status.fetch_refusal.member) == ("policy_violation", "bank_02")
    assert_refused(run, "policy_violation", "bank_02")


def test_status_reports_a_lower_row_limit_only_if_it_refused_a_fetch(analyst, apply_policy):
    run = analyst.submit(create_contract())
    row_count = run.fetch_result(TIMEOUT_SECONDS).num_rows
    apply_policy("bank_02", rules=[RULES[0] | {"conditions": {"max_result_rows": row_count}}])
    assert run.get_status().fetch_refusal is None
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows == row_count
    apply_policy("bank_02", rules=[RULES[0] | {"conditions": {"max_result_rows": row_count - 1}}])
    assert_refused(run, "policy_violation", "bank_02")
    wait_until(lambda: run.get_status().current_state == "policy_violation")


def test_status_forgets_a_revoked_rule_that_refused_no_fetch(alliance, analyst, apply_policy):
    officer, name = alliance.connect("bank_02", "officer"), create_purpose("rule")
    run = analyst.submit(create_contract())
    run.fetch_result(TIMEOUT_SECONDS)
    apply_policy("bank_02", rules=[*RULES, RULES[0] | {"name": name}])
    officer.revoke(rule=name)
    apply_policy("bank_02", rules=[RULES[0] | {"name": name}])
    assert wait_until(lambda: run.get_status().fetch_refusal).reason == "revoked"
    apply_policy("bank_02")
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows > 0
    assert run.get_status().fetch_refusal is None


def test_refusal_under_a_revoked_rule_outlasts_its_reinstatement(alliance, analyst, apply_policy):
    officer, name = alliance.connect("bank_02", "officer"), create_purpose("rule")
    run = analyst.submit(create_contract())
    assert run.wait(TIMEOUT_SECONDS).state == "ready"
    apply_policy("bank_02", rules=[RULES[0] | {"name": name}])
    officer.revoke(rule=name)
    assert_refused(run, "revoked", "bank_02")
    officer.reinstate(rule=name)
    assert_refused(run, "revoked", "bank_02")
    assert officer.get_contract(run.contract_id).state == "revoked"


def test_policy_that_refused_nothing_ends_no_approval(analyst, apply_policy):
    run = analyst.submit(create_contract())
    assert run.wait(TIMEOUT_SECONDS).state == "ready"
    apply_policy("bank_02", rules=[REJECT_RULE])
    apply_policy("bank_02")
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows > 1
