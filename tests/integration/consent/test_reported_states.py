"""Statuses, previews and searches report what is true now."""

import pytest

import consentry
from tests.support.alliances import (
    assert_refused,
    create_contract,
    create_policy,
    create_purpose,
    wait_for_review,
    wait_until,
)


@pytest.fixture
def officer(alliance):
    return alliance.connect("bank_02", "officer")


def submit_ready_run(analyst, **fields):
    run = analyst.submit(create_contract(**fields))
    assert run.wait(60).state == "ready"
    return run


def submit_waiting_run(alliance, purpose):
    """Return a run of bank_02 that waits for its own officer."""
    run = alliance.connect("bank_02").submit(create_contract(purpose=purpose, owners=["bank_02"]))
    wait_for_review(alliance.connect("bank_02", "officer"), run)
    return run


def create_rule(purpose, action):
    return {"name": action, "when": f'contract.purpose == "{purpose}"', "action": action}


def list_ids(group):
    return [item.contract_id for item in group.contracts]


def test_policy_preview_predicts_each_effect(alliance, analyst, officer, apply_policy):
    purposes = [create_purpose("case"), create_purpose("case"), create_purpose()]
    approved, rejected = (submit_waiting_run(alliance, purpose) for purpose in purposes[:2])
    ended = submit_ready_run(analyst, purpose=purposes[2])
    rules = [
        create_rule(purposes[0], "approve"),
        create_rule(purposes[1], "reject"),
        create_rule(purposes[2], "review"),
        *create_policy()["rules"],
    ]
    preview = officer.preview_policy(create_policy(rules=rules))
    assert list_ids(preview.approved) == [approved.contract_id]
    assert list_ids(preview.rejected) == [rejected.contract_id]
    assert list_ids(preview.ended) == [ended.contract_id]
    assert officer.get_policy().version == preview.base_version
    assert officer.get_contract(rejected.contract_id).state == "pending"

    apply_policy("bank_02", rules=rules)
    assert approved.wait(60).state == "ready"
    assert_refused(rejected, "rejected")
    assert ended.get_status().current_state == "policy_violation"
    assert officer.get_contract(ended.contract_id).state == "suspended"
    assert_refused(ended, "policy_violation")
    info = officer.get_contract(ended.contract_id)
    assert (info.state, info.decided_by, info.revoked_by) == ("revoked", ("rule:fraud",), "policy")
    assert officer.preview_revocation(purpose=purposes[2]).contract_count == 0


def test_policy_preview_shows_only_what_applying_changes(alliance, analyst, officer, apply_policy):
    purpose = create_purpose()
    run = submit_ready_run(analyst, purpose=purpose)
    rules = [create_rule(purpose, "review"), *create_policy()["rules"]]
    apply_policy("bank_02", rules=rules, required_officers=2)
    preview = officer.preview_policy(create_policy(rules=rules, required_officers=2))
    assert (preview.ended.count, preview.needs_second_officer) == (0, False)
    preview = officer.preview_policy(create_policy())
    assert run.contract_id in list_ids(preview.approved)
    assert preview.needs_second_officer
    with pytest.raises(consentry.InvalidPolicyError, match="acounts"):
        officer.preview_policy(create_policy(tables={"acounts": {"min_group_size": 5}}))


def test_revoked_run_and_contract_name_the_revoker(alliance, analyst, officer):
    purpose = create_purpose()
    run = submit_ready_run(analyst, purpose=purpose)
    assert run.get_status().current_state == "ready"
    alliance.connect("bank_02", "officer_2").revoke(purpose=purpose, reason="Case closed")
    (listed,) = (item for item in analyst.list_runs() if item.run_id == run.run_id)
    for status in (listed.status, run.get_status()):
        assert (status.current_state, status.fetch_refusal.member) == ("revoked", "bank_02")
        assert (status.state, status.reason) == ("ready", None)
    info = officer.get_contract(run.contract_id)
    assert (info.decided_by, info.revoked_by) == (("rule:fraud",), "officer_2")
    assert "Case closed" in info.message


def test_expired_run_is_not_ready(analyst):
    run = submit_ready_run(analyst, valid_for="8s")
    wait_until(lambda: run.get_status().current_state == "expired")


def test_waiting_contract_ends_with_its_scope_or_its_run(alliance, officer):
    purpose = create_purpose("case")
    revoked, cancelled = (submit_waiting_run(alliance, purpose) for _ in range(2))
    cancelled.cancel()
    wait_until(lambda: officer.get_contract(cancelled.contract_id).state == "withdrawn")
    preview = officer.preview_revocation(purpose=purpose)
    assert [item[0] for item in preview.pending_contracts] == [revoked.contract_id]
    officer.revoke(purpose=purpose)
    assert officer.get_contract(revoked.contract_id).state == "revoked"
    assert officer.preview_revocation(contract_id=revoked.contract_id).pending_count == 0


def test_audit_search_finds_deliveries_and_names_the_approver(alliance, officer, apply_policy):
    purpose = create_purpose("case")
    contract = create_contract(purpose=purpose, owners=["bank_02"], recipients=["bank_05"])
    run = alliance.connect("bank_02").submit(contract)
    wait_for_review(officer, run)
    officer.approve(run.contract_id)
    run.wait(60)
    apply_policy("bank_02")
    alliance.connect("bank_05").get_run(run.run_id).fetch_result(60)

    record = next(iter(officer.iter_audit_records(destination="bank_05", is_descending=True)))
    assert (record.run_id, record.details["recipient"]) == (run.run_id, "bank_05/analyst")
    assert record.contract.title == "Totals by channel"
    assert record.contract.approved_by == ("officer",)
    assert record.contract.parameters == {"min_amount": "10"}
    approvals = officer.iter_audit_records(contract_id=run.contract_id, kind="approval")
    assert [item.user for item in approvals] == ["officer", None]


def test_recipients_list_the_runs_that_name_them(alliance, analyst):
    named = submit_ready_run(analyst, recipients=["bank_01", "bank_03/analyst", "bank_05"])
    other = submit_ready_run(analyst, recipients=["bank_03/colleague"])
    unapproved = analyst.submit(create_contract(purpose="case", recipients=["bank_03"]))
    for bank in ("bank_01", "bank_03", "bank_05"):
        run_ids = [run.run_id for run in alliance.connect(bank).list_runs()]
        assert run_ids.count(named.run_id) == 1
        assert (other.run_id in run_ids) == (unapproved.run_id in run_ids) == (bank == "bank_01")
    assert alliance.connect("bank_03").list_runs(1)[0].fetch_result(60).num_rows > 0
    unapproved.cancel()
