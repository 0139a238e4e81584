"""A purge stops the streams that are sending its rows. The checker does not model deletions."""

import time

from tests.faults.scenarios import (
    OWNERS,
    STALL_SECONDS,
    assert_delivered,
    assert_refused,
    hold_transfers,
    list_transfers,
    submit_analysis,
    wait_for_transfer,
)

OWNER = OWNERS[1]


def purge_rows(testbed, remainder):
    admin = testbed.alliance.connect(OWNER, "admin")
    change = admin.delete_rows("payments", f"hash(account_id) % 8 = {remainder}", purge=True)
    assert change.removed_row_count
    return change


def test_purge_stops_a_stream_that_has_read_the_rows(testbed, module_users):
    with hold_transfers(testbed, OWNER):
        started_at = time.time()
        proposal = submit_analysis(module_users, "rows")
        wait_for_transfer(testbed, OWNER, started_at)
        change = purge_rows(testbed, 0)
        purged_at = time.time()
    assert_refused(module_users, proposal, "input_unavailable")
    time.sleep(STALL_SECONDS)
    assert list_transfers(testbed, OWNER, purged_at) == []
    assert (change.waiting_for, change.stored_results) == ((), ())
    assert_delivered(module_users, submit_analysis(module_users, "rows"))


def test_purge_is_pending_while_both_ends_of_a_stream_are_paused(testbed, module_users):
    with hold_transfers(testbed, OWNER):
        started_at = time.time()
        proposal = submit_analysis(module_users, "rows")
        transfer = wait_for_transfer(testbed, OWNER, started_at)
        ends = {transfer["sender"], transfer["receiver"]}
        with testbed.pause_nodes(ends):
            assert ends <= set(purge_rows(testbed, 1).waiting_for)
        assert purge_rows(testbed, 2).waiting_for == ()
        purged_at = time.time()
    assert_refused(module_users, proposal, "input_unavailable")
    assert list_transfers(testbed, OWNER, purged_at) == []
