"""A fetch that waits for a roster entry gets a final refusal."""

from contextlib import contextmanager

import pytest

from tests.support.alliances import TIMEOUT_SECONDS, assert_refused, create_contract, create_policy

REQUESTER, OWNER, ESCROW = "bank_01", "bank_02", "bank_03"


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=3, nodes_per_bank=1, policy=create_policy())


@contextmanager
def remove_member(alliance, bank, member):
    admin = alliance.connect(bank, "admin")
    entries = [entry for entry in admin.get_roster().entries if entry.member.name == member]
    admin.remove_member(member)
    try:
        yield
    finally:
        admin.add_members(entries)


@pytest.mark.parametrize(
    ("bank", "member"), [(ESCROW, OWNER), (REQUESTER, ESCROW), (REQUESTER, OWNER)]
)
def test_refusal_for_an_added_postcondition_is_final(alliance, analyst, apply_policy, bank, member):
    run = analyst.submit(create_contract(owners=[OWNER], escrows=[ESCROW]))
    assert run.wait(TIMEOUT_SECONDS).state == "ready"
    [rule] = create_policy()["rules"]
    with remove_member(alliance, bank, member):
        apply_policy(
            OWNER, rules=[rule | {"conditions": {"post": ["SELECT count(*) > 0 FROM result"]}}]
        )
        assert_refused(run, "policy_violation", OWNER)
        apply_policy(OWNER)
    assert_refused(run, "policy_violation", OWNER)
