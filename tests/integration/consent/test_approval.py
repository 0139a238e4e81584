import pytest
from msgspec.structs import replace

import consentry
from consentry.devtools.pooled import find_difference
from consentry.model.errors import ConflictError, PermissionDeniedError
from tests.support.alliances import (
    OWNERS,
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    create_policy,
    create_purpose,
    list_releases,
    wait_for_review,
    wait_until,
)

REVIEW_ALL = {"rules": []}


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=5, nodes_per_bank=3, policy=create_policy())


def test_rule_approval_delivers_pooled_result_and_logs_releases(alliance, analyst, pooled):
    contract = create_contract()
    run = analyst.submit(contract)
    assert find_difference(run.fetch_result(TIMEOUT_SECONDS), pooled.run_contract(contract)) is None
    releases = list_releases(alliance, run)
    assert len(releases) == len(OWNERS)
    assert {(record.destination, frozenset(record.columns)) for record in releases} == {
        ("bank_04", frozenset({"channel", "amount"}))
    }
    wait_until(lambda: all(record.byte_count for record in list_releases(alliance, run)))


def test_nothing_is_released_until_the_last_officer_approves(alliance, analyst, apply_policy):
    apply_policy("bank_03", **REVIEW_ALL)
    officer = alliance.connect("bank_03", "officer")
    run = analyst.submit(create_contract())
    wait_for_review(officer, run)
    wait_until(lambda: run.get_status().waiting_for == ("bank_03",))
    assert run.state == "pending_approval"
    assert list_releases(alliance, run) == []
    officer.approve(run.contract_id)
    officer.approve(run.contract_id)
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows > 0
    assert run.contract_id not in [item.contract_id for item in officer.list_pending()]
    with pytest.raises(ConflictError, match="revoke"):
        officer.reject(run.contract_id, reason="too late")


def test_one_rejection_refuses_while_another_owner_is_pending(alliance, analyst, apply_policy):
    apply_policy("bank_02", **REVIEW_ALL)
    apply_policy("bank_03", **REVIEW_ALL)
    rejecting, approving = (alliance.connect(bank, "officer") for bank in ("bank_02", "bank_03"))
    run = analyst.submit(create_contract())
    wait_for_review(rejecting, run)
    wait_for_review(approving, run)
    rejecting.reject(run.contract_id, reason="no legal basis")
    assert "no legal basis" in str(assert_refused(run, "rejected", "bank_02"))
    approving.approve(run.contract_id)
    with pytest.raises(ConflictError, match="rejected"):
        rejecting.approve(run.contract_id)
    assert_refused(run, "rejected", "bank_02")
    assert list_releases(alliance, run) == []


def test_contract_stays_at_the_requester_until_it_approves(alliance, analyst):
    run = analyst.submit(create_contract(purpose=create_purpose("research")))
    wait_for_review(alliance.connect("bank_01", "officer"), run)
    contracts = alliance.connect("bank_02", "officer").list_contracts()
    assert run.contract_id not in [item.contract_id for item in contracts]


def test_nobody_approves_their_own_proposal(alliance):
    token = alliance.connect("bank_01", "admin").create_token("both", ["analyst", "officer"])
    profile = replace(alliance.connect("bank_01").profile, token=token.token)
    with consentry.connect(profile) as client:
        run = client.submit(create_contract(purpose=create_purpose("research")))
        wait_for_review(client, run)
        with pytest.raises(PermissionDeniedError, match="own proposal"):
            client.approve(run.contract_id)


def test_two_officer_policy_needs_two_different_officers(alliance, analyst, apply_policy):
    apply_policy("bank_02", required_officers=2, **REVIEW_ALL)
    first, second = (alliance.connect("bank_02", role) for role in ("officer", "officer_2"))
    run = analyst.submit(create_contract())
    wait_for_review(first, run)
    first.approve(run.contract_id)
    assert first.approve(run.contract_id).state == "pending"
    assert second.approve(run.contract_id).decided_by == ("officer", "officer_2")
    assert run.wait(TIMEOUT_SECONDS).state == "ready"


def test_idempotency_key_names_one_run(analyst):
    first = analyst.submit(create_contract(), idempotency_key="case-142")
    assert analyst.submit(create_contract(), idempotency_key="case-142").run_id == first.run_id
    with pytest.raises(ConflictError, match="idempotency key"):
        analyst.submit(create_contract(title="Another"), idempotency_key="case-142")


def test_run_limit(analyst):
    first = analyst.submit(create_contract(max_runs=2))
    expected = first.fetch_result(TIMEOUT_SECONDS)
    assert analyst.start_run(first.contract_id).fetch_result(TIMEOUT_SECONDS) == expected
    assert_refused(analyst.start_run(first.contract_id), "run_limit_reached")


def test_only_recipients_fetch(alliance, analyst):
    run = analyst.submit(create_contract(recipients=["bank_05"]))
    run.wait(TIMEOUT_SECONDS)
    assert alliance.connect("bank_05").get_run(run.run_id).fetch_result(TIMEOUT_SECONDS).num_rows
    assert_refused(run, "not_recipient")
    assert_refused(alliance.connect("bank_01", "officer").get_run(run.run_id), "not_recipient")
    with pytest.raises(consentry.RefusedError, match="not a recipient"):
        alliance.connect("bank_02").get_run(run.run_id)


def test_pending_contract_expires(analyst):
    assert_refused(analyst.submit(create_contract(purpose="research", valid_for="2s")), "expired")


def test_cancel_refuses_a_pending_run_and_leaves_a_finished_one(analyst):
    pending = analyst.submit(create_contract(purpose="research"))
    assert pending.cancel().reason == "cancelled"
    assert_refused(pending, "cancelled")
    finished = analyst.submit(create_contract())
    finished.wait(TIMEOUT_SECONDS)
    assert finished.cancel().state == "ready"


def test_escrow_must_be_trusted_and_willing(analyst, apply_policy):
    apply_policy("bank_02", trusted_escrows=["bank_05"])
    assert_refused(analyst.submit(create_contract()), "no_trusted_escrow", "bank_02")
    for escrows in (["bank_04", "bank_05"], []):
        assert analyst.submit(create_contract(escrows=escrows)).wait(60).escrow == "bank_05"
    apply_policy("bank_05", host_for=[])
    run = analyst.submit(create_contract(escrows=["bank_05"]))
    assert_refused(run, "no_trusted_escrow", "bank_05")


def test_changed_policy_is_applied_to_the_next_fetch(analyst, apply_policy):
    run = analyst.submit(create_contract())
    expected = run.fetch_result(TIMEOUT_SECONDS)
    apply_policy("bank_02", host_for=[])
    assert run.fetch_result(TIMEOUT_SECONDS) == expected
    apply_policy("bank_02", **REVIEW_ALL)
    assert_refused(run, "policy_violation", "bank_02")


def test_explain_proposes_nothing(alliance, analyst, apply_policy):
    apply_policy("bank_03", **REVIEW_ALL)
    officer = alliance.connect("bank_03", "officer")
    contract_count = len(officer.list_contracts())
    explanation = analyst.explain(create_contract())
    assert [flow.owner for flow in explanation.flows] == OWNERS
    assert [item.action for item in explanation.expected_decisions] == ["approve"] * 2 + ["review"]
    assert len(officer.list_contracts()) == contract_count


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        pytest.param({"owners": ["bank_01", "bank_99"]}, "bank_99", id="unknown_member"),
        pytest.param({"sql": "FROM alliance.transfers"}, "transfers", id="unknown_table"),
        pytest.param({"sql": "FROM bank_05.accounts"}, "not among the owners", id="not_an_owner"),
        pytest.param({"sql": "SELECT amont FROM alliance.transactions"}, "amont", id="column"),
        pytest.param({"sql": "SELEC 1"}, "SELEC", id="syntax"),
        pytest.param({"conditions": {"pre": ["input.rows >"]}}, "pre", id="precondition"),
        pytest.param({"conditions": {"post": ["SELECT x FROM result"]}}, "x", id="postcondition"),
    ],
)
def test_invalid_contract_is_reported_before_it_is_proposed(analyst, fields, expected_text):
    if "sql" in fields:
        fields = {**fields, "parameters": {}}
    with pytest.raises(consentry.InvalidContractError, match=expected_text):
        analyst.submit(create_contract(**fields))


def test_escrow_lists_a_contract_that_it_only_hosts_as_hosted(alliance, analyst):
    run = analyst.submit(create_contract())
    run.wait(TIMEOUT_SECONDS)
    assert alliance.connect("bank_04", "officer").get_contract(run.contract_id).state == "hosted"
