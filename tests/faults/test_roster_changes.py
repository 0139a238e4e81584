"""A bank removes a member from its roster in the middle of a flow, and adds it again."""

import time
from contextlib import ExitStack

import pytest

from tests.faults.scenarios import (
    ESCROW,
    OWNERS,
    REQUESTER,
    assert_delivered,
    assert_refused,
    assert_stalled,
    hold_transfers,
    list_transfers,
    revoke_contract,
    submit_analysis,
    wait_for_transfer,
)

OWNER = OWNERS[1]


def test_stream_to_a_removed_escrow_stops_until_it_is_added_again(testbed, users):
    with ExitStack() as removal:
        with hold_transfers(testbed, OWNER):
            started_at = time.time()
            proposal = submit_analysis(users, "rows")
            wait_for_transfer(testbed, OWNER, started_at)
            removal.enter_context(users.remove_member(OWNER, ESCROW))
            removed_at = time.time()
        assert_stalled(users, proposal)
        assert list_transfers(testbed, OWNER, removed_at) == []
    assert_delivered(users, proposal)


def test_removed_requester_fetches_nothing_until_it_is_added_again(users):
    proposal = submit_analysis(users)
    result = assert_delivered(users, proposal)
    with users.remove_member(OWNER, REQUESTER):
        assert_stalled(users, proposal)
    assert assert_delivered(users, proposal) == result


@pytest.mark.parametrize("member", [REQUESTER, ESCROW])
def test_adding_a_member_again_revives_nothing_that_was_revoked_meanwhile(users, member):
    proposal = submit_analysis(users)
    assert_delivered(users, proposal)
    with users.remove_member(OWNER, member):
        revoke_contract(users, proposal, OWNER)
    assert_refused(users, proposal)
