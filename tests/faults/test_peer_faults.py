"""Kinds of fault that other data-sharing systems have shipped.

tests/integration/consent covers conflicting decisions and the cancellation of a finished run, and
tests/unit/policy a rule for another function.
"""

import os
import time
from contextlib import suppress

import psutil
import pytest

from consentry.model.errors import InvalidPolicyError
from tests.faults.harness.proposal import REVIEW_PURPOSE
from tests.faults.harness.testbed import split_node
from tests.faults.scenarios import (
    ESCROW,
    OWNERS,
    REQUESTER,
    STALL_SECONDS,
    approve_contract,
    assert_delivered,
    assert_refused,
    hold_transfers,
    list_records,
    list_transfers,
    submit_analysis,
    wait_for_permits,
    wait_for_transfer,
    wait_until,
)

OWNER = OWNERS[1]


def apply_rule(testbed, when):
    rules = [{"name": "only", "when": when, "action": "approve"}]
    testbed.alliance.connect(OWNER, "officer").apply_policy(
        {"trusted_escrows": ["*"], "rules": rules}
    )


def list_workers(node):
    """Return the live processes in the process group of `node`, except the node itself."""
    workers = []
    for process in psutil.process_iter():
        with suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
            is_in_group = process.pid != node.pid and os.getpgid(process.pid) == node.pid
            if is_in_group and process.status() != psutil.STATUS_ZOMBIE:
                workers.append(process)
    return workers


@pytest.mark.parametrize(
    "when", ["false", "contract.parameters.missing > 0", "1 / contract.parameters.min_amount > 0"]
)
def test_rule_that_is_false_or_fails_approves_nothing(testbed, users, when):
    apply_rule(testbed, when)
    started_at = time.time()
    proposal = submit_analysis(users, "rows")
    assert users.fetch(proposal, STALL_SECONDS / 2)["outcome"] != "ok"
    assert [t for bank in OWNERS for t in list_transfers(testbed, bank, started_at)] == []
    users.cancel(proposal)
    users.apply_policy(OWNER)


def test_rule_with_an_unknown_operator_is_refused(testbed, users):
    with pytest.raises(InvalidPolicyError):
        apply_rule(testbed, 'contract.purpose =~ "fraud"')
    assert_delivered(users, submit_analysis(users))


def test_approval_whose_notification_is_lost_still_takes_effect(testbed, users):
    proposal = submit_analysis(users, purpose=REVIEW_PURPOSE)
    approve_contract(users, proposal, [REQUESTER, OWNERS[0]])
    officer = testbed.alliance.connect(OWNER, "officer")
    wait_until(
        lambda: proposal.run.contract_id in [item.contract_id for item in officer.list_pending()],
        "the review",
    )
    with testbed.stop_nodes(testbed.list_nodes(REQUESTER)):
        approve_contract(users, proposal, [OWNER, OWNER])
    assert_delivered(users, proposal)


def test_restart_repeats_no_finished_work(testbed, users):
    ready = submit_analysis(users, function="add_nonce", purpose=REVIEW_PURPOSE)
    approve_contract(users, ready, ready.approvers)
    result = assert_delivered(users, ready)
    with hold_transfers(testbed, OWNER):
        started_at = time.time()
        cancelled = submit_analysis(users, "rows")
        wait_for_transfer(testbed, OWNER, started_at)
        assert users.cancel(cancelled)["reason"] == "cancelled"
        nodes = testbed.list_nodes(REQUESTER, ESCROW)
        testbed.kill_nodes(nodes)
    restarted_at = time.time()
    testbed.start_nodes(nodes)
    for proposal in (ready, cancelled):
        users.submit(proposal)
    assert assert_delivered(users, ready) == result  # With the nonce of the first execution
    assert_refused(users, cancelled, "cancelled")
    time.sleep(STALL_SECONDS)
    assert list_transfers(testbed, OWNER, restarted_at) == []


def test_worker_does_not_outlive_its_node(testbed, users):
    proposal = submit_analysis(users, "endless")
    holder = wait_for_permits(users, proposal, "execution")
    node = testbed.alliance.get_node(*split_node(holder))

    wait_until(
        lambda: any(worker.cpu_times().user > 1 for worker in list_workers(node)), "the computation"
    )
    psutil.Process(node.pid).kill()  # Only the node, as the kernel's OOM killer would
    wait_until(lambda: not list_workers(node), "the workers to exit")
    users.cancel(proposal)
    testbed.start_nodes([holder])


def test_expired_contract_is_not_agreed(testbed, users):
    """The contract expires while one owner is paused, and reaches that owner only afterwards."""
    with testbed.pause_nodes(testbed.list_nodes(OWNER)):
        proposal = submit_analysis(users, valid_seconds=3)
        assert_refused(users, proposal, "expired")
    time.sleep(STALL_SECONDS)
    assert list_records(users, OWNER, proposal, "approval") == []


def test_filter_on_a_join_key_reaches_both_sides(testbed, users):
    started_at = time.time()
    proposal = submit_analysis(users, "join_one_account")
    assert_delivered(users, proposal)
    releases = [
        record for bank in OWNERS for record in list_records(users, bank, proposal, "release")
    ]
    assert {record.table for record in releases} == {"payments", "holders"}
    assert all("account_id" in record.details["row_filter"] for record in releases)
    # Without the filter, each table would be a transfer of 9,000 bytes or more.
    transfers = [t for bank in OWNERS for t in list_transfers(testbed, bank, started_at)]
    assert all(transfer["byte_count"] < 3000 for transfer in transfers)
