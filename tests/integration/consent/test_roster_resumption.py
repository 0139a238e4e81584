"""A run waits, and releases nothing, while a roster lacks a member that it involves."""

import pytest

from consentry.devtools.pooled import find_difference
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    create_contract,
    create_policy,
    list_releases,
    wait_for_review,
    wait_until,
)

REQUESTER, OWNER, APPROVER, ESCROW = "bank_01", "bank_02", "bank_03", "bank_04"


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(
        bank_count=4, nodes_per_bank=1, policy=create_policy(), synthetic_row_count=2_000
    )


@pytest.mark.parametrize(
    ("member", "removed_member"), [(OWNER, REQUESTER), (OWNER, APPROVER), (REQUESTER, ESCROW)]
)
def test_run_resumes_once_the_member_is_added_again(alliance, pooled, member, removed_member):
    contract = create_contract(purpose="review", owners=[OWNER], approvers=[APPROVER])
    run = alliance.connect(REQUESTER).submit(contract)

    def approve_at(bank):
        officer = alliance.connect(bank, "officer")
        wait_for_review(officer, run)
        officer.approve(run.contract_id)

    approve_at(REQUESTER)
    approve_at(OWNER)
    wait_until(lambda: run.get_status().waiting_for == (APPROVER,))
    admin = alliance.connect(member, "admin")
    entries = [entry for entry in admin.get_roster().entries if entry.member.name == removed_member]
    admin.remove_member(removed_member)
    try:
        approve_at(APPROVER)
        wait_until(
            lambda: (item := run.get_status()).is_finished or "roster" in item.wait_reasons.values()
        )
        assert not run.get_status().is_finished, run.get_status().message
        assert list_releases(alliance, run, [OWNER]) == []
    finally:
        admin.add_members(entries)
    result = run.fetch_result(timeout_seconds=TIMEOUT_SECONDS)
    assert find_difference(result, pooled.run_contract(contract)) is None
