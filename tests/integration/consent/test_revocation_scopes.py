"""A revocation reports what it covered, and refuses a scope that matches nothing."""

import pytest

from consentry.model.errors import NotFoundError
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    create_purpose,
    wait_for_review,
)


@pytest.fixture
def officer(alliance):
    return alliance.connect("bank_02", "officer")


@pytest.mark.parametrize(
    "scope",
    [
        {"purpose": "fraud_investigaton"},
        {"rule": "fruad"},
        {"contract_id": "0" * 64},
    ],
    ids=lambda scope: next(iter(scope)),
)
def test_scope_that_matches_nothing_is_not_recorded(analyst, officer, scope):
    analyst.submit(create_contract()).wait(TIMEOUT_SECONDS)
    with pytest.raises(NotFoundError, match="nothing was revoked"):
        officer.revoke(**scope)
    with pytest.raises(NotFoundError, match="never been revoked"):
        officer.get_revocation(**scope)


def test_member_that_only_hosts_a_contract_cannot_revoke_it(alliance, analyst):
    run = analyst.submit(create_contract())
    run.wait(TIMEOUT_SECONDS)
    with pytest.raises(NotFoundError, match="nothing was revoked"):
        alliance.connect("bank_04", "officer").revoke(contract_id=run.contract_id)


def test_revocation_in_advance_blocks_later_contracts(analyst, officer):
    purpose = create_purpose()
    covered = officer.revoke(purpose=purpose, in_advance=True).covered
    assert (covered.contract_count, covered.pending_count) == (0, 0)
    assert officer.revoke(purpose=purpose).state == "acknowledged"
    assert_refused(analyst.submit(create_contract(purpose=purpose)), "revoked", "bank_02")


def test_purpose_that_only_a_rule_names_is_accepted(officer, apply_policy):
    purpose = create_purpose()
    rule = {"name": "one", "when": f"contract.purpose in ['{purpose}']", "action": "approve"}
    apply_policy("bank_02", rules=[rule])
    assert officer.revoke(purpose=purpose).state == "acknowledged"


def test_revocation_reports_live_approvals_and_pending_contracts(analyst, officer, apply_policy):
    rule = {"name": "titled", "when": 'contract.title == "routine"', "action": "approve"}
    apply_policy("bank_02", rules=[rule])
    purpose = create_purpose()
    approved, revoked, pending = (
        analyst.submit(create_contract(purpose=purpose, title=title))
        for title in ("routine", "routine", "unusual")
    )
    for run in (approved, revoked):
        run.wait(TIMEOUT_SECONDS)
    wait_for_review(officer, pending)
    assert officer.revoke(contract_id=revoked.contract_id).covered.contract_count == 1
    covered = officer.revoke(purpose=purpose).covered
    assert covered.contracts == ((approved.contract_id, "routine"),)
    assert covered.pending_contracts == ((pending.contract_id, "unusual"),)
    assert_refused(pending, "revoked", "bank_02")
