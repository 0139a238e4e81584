import pytest

import consentry
from consentry.model.errors import NotFoundError
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    list_releases,
    wait_for_review,
    wait_until,
)

SLOW_SQL = """
    SELECT count(*) FROM alliance.transactions, range(100000000000) AS numbers(n)
    WHERE hash(n, amount) = 1
"""


@pytest.fixture
def officer(alliance):
    return alliance.connect("bank_02", "officer")


def start_slow_run(alliance, analyst):
    run = analyst.submit(create_contract(sql=SLOW_SQL, parameters={}))
    wait_until(lambda: len(list_releases(alliance, run)) >= 3)
    return run


def test_contract_revocation_blocks_fetch_and_deletes_the_result(alliance, analyst, officer):
    run, other = analyst.submit(create_contract(max_runs=2)), analyst.submit(create_contract())
    run.fetch_result(TIMEOUT_SECONDS)
    assert run.contract_id in [holding.contract_id for holding in officer.list_holdings()]
    assert officer.revoke(contract_id=run.contract_id).state == "acknowledged"
    assert_refused(run, "revoked", "bank_02")
    assert_refused(analyst.start_run(run.contract_id), "revoked", "bank_02")
    assert other.fetch_result(TIMEOUT_SECONDS).num_rows > 0
    auditor = alliance.connect("bank_02", "auditor")
    wait_until(
        lambda: list(auditor.iter_audit_records(contract_id=run.contract_id, kind="deletion"))
    )
    assert run.contract_id not in [holding.contract_id for holding in officer.list_holdings()]


@pytest.mark.parametrize(
    "scope",
    [
        {"table": "transactions"},
        {"purpose": "fraud_investigation"},
        {"counterparty": "bank_01"},
        {"counterparty": "bank_03"},
        {"escrow": "bank_04"},
        {"rule": "fraud"},
    ],
    ids=str,
)
def test_reinstating_a_scope_revives_no_old_approval(alliance, analyst, officer, scope):
    old = analyst.submit(create_contract())
    old.wait(TIMEOUT_SECONDS)
    assert old.contract_id in dict(officer.preview_revocation(**scope).contracts)
    officer.revoke(**scope)
    blocked = analyst.submit(create_contract())
    assert_refused(blocked, "revoked", "bank_02")
    assert list_releases(alliance, blocked) == []
    officer.reinstate(**scope)
    assert_refused(old, "revoked", "bank_02")
    assert analyst.submit(create_contract()).fetch_result(TIMEOUT_SECONDS).num_rows > 0


@pytest.mark.parametrize("scope", [{"table": "transaction"}, {"counterparty": "bank_1"}], ids=str)
def test_misspelled_scope_is_an_error(officer, scope):
    with pytest.raises(NotFoundError, match="nothing was revoked"):
        officer.revoke(**scope)


def test_revocation_refuses_a_run_that_waits_for_another_owner(
    alliance, analyst, officer, apply_policy
):
    apply_policy("bank_03", rules=[])
    run = analyst.submit(create_contract())
    wait_for_review(alliance.connect("bank_03", "officer"), run)
    wait_until(lambda: run.get_status().waiting_for == ("bank_03",))
    officer.revoke(contract_id=run.contract_id)
    assert_refused(run, "revoked", "bank_02")


def test_revocation_stops_a_running_computation(alliance, analyst, officer):
    run = start_slow_run(alliance, analyst)
    officer.revoke(contract_id=run.contract_id)
    assert_refused(run, "revoked", "bank_02")


def test_cancellation_closes_the_permits_of_a_running_computation(alliance, analyst, officer):
    run = start_slow_run(alliance, analyst)
    assert run.cancel().reason == "cancelled"
    wait_until(
        lambda: officer.preview_revocation(contract_id=run.contract_id).open_permit_count == 0
    )


def test_revocation_is_acknowledged_through_the_owners_while_the_escrow_is_paused(
    alliance, analyst, officer
):
    run = start_slow_run(alliance, analyst)
    try:
        for index in range(3):
            alliance.pause_node("bank_04", index)
        assert officer.revoke(contract_id=run.contract_id).state == "acknowledged"
    finally:
        for index in range(3):
            alliance.resume_node("bank_04", index)
    assert_refused(run, "revoked", "bank_02")


def test_revocation_stays_pending_while_neither_route_can_finish(alliance, analyst, officer):
    run = start_slow_run(alliance, analyst)
    nodes = [(bank, index) for bank in ("bank_03", "bank_04") for index in range(3)]
    try:
        for node in nodes:
            alliance.pause_node(*node)
        with pytest.raises(consentry.RevocationPendingError) as exception_info:
            officer.revoke(contract_id=run.contract_id, timeout_seconds=3)
    finally:
        for node in nodes:
            alliance.resume_node(*node)
    assert exception_info.value.recorded
    waiting_for = {name.partition("/")[0] for name in exception_info.value.waiting_for}
    assert {"bank_03", "bank_04"} <= waiting_for
    assert officer.revoke(contract_id=run.contract_id).state == "acknowledged"
