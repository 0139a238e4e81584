"""P3: acknowledged approvals, revocations and loads against old, empty, corrupt and full disks."""

import os
import time
from contextlib import ExitStack

import pytest

from tests.faults.harness.injector import record_outage
from tests.faults.harness.proposal import REVIEW_PURPOSE
from tests.faults.harness.users import repeat_call
from tests.faults.scenarios import (
    ESCROW,
    OWNERS,
    REQUESTER,
    STALL_SECONDS,
    approve_contract,
    assert_delivered,
    assert_refused,
    assert_stalled,
    hold_requests,
    hold_transfers,
    list_records,
    revoke_scope,
    submit_analysis,
    wait_for_held_request,
    wait_for_permits,
    wait_for_release_write,
    wait_for_transfer,
    wait_until,
)

BANK, OTHER_OWNER = OWNERS
NODE_A, NODE_B, NODE_C, NODE_D, NODE_E = (f"{BANK}/{index}" for index in range(5))
REVOKED_PURPOSE = "fraud_1"
SCOPE = BANK, "purpose", REVOKED_PURPOSE


def acknowledge_changes(users):
    """Have `BANK` acknowledge a load, an approval and a revocation. Return the approved run."""
    users.append_batch(BANK)
    proposal = submit_analysis(users, purpose=REVIEW_PURPOSE)
    approve_contract(users, proposal, [REQUESTER, BANK])
    revoke_scope(users, *SCOPE)
    return proposal


def assert_changes_survived(users, approved):
    assert users.call_scope("get_revocation", *SCOPE).get("state") == "acknowledged"
    assert_refused(users, submit_analysis(users, purpose=REVOKED_PURPOSE))
    approve_contract(users, approved, [OTHER_OWNER])
    assert_delivered(users, approved)
    repeat_call(lambda: users.call_scope("reinstate", *SCOPE))


def test_rolled_back_disk_does_not_outvote_a_revocation(testbed, users):
    """A, B and C acknowledge and crash. C returns with an old disk, beside D and E."""
    old_disk = testbed.copy_disk(NODE_C)
    with testbed.isolate_nodes([NODE_D, NODE_E]):
        approved = acknowledge_changes(users)
        testbed.kill_nodes([NODE_A, NODE_B, NODE_C])
    testbed.restore_disk(NODE_C, old_disk)
    testbed.start_nodes([NODE_C])
    blocked = submit_analysis(users, purpose=REVOKED_PURPOSE)
    assert_stalled(users, blocked)
    testbed.start_nodes([NODE_A, NODE_B])
    assert_refused(users, blocked)
    assert_changes_survived(users, approved)


def test_two_of_the_three_acknowledging_disks_are_empty(testbed, users):
    with ExitStack() as faults_of_c:
        with testbed.isolate_nodes([NODE_D, NODE_E]):
            approved = acknowledge_changes(users)
            testbed.kill_nodes([NODE_A, NODE_B])
            faults_of_c.enter_context(testbed.pause_nodes([NODE_C]))
            faults_of_c.enter_context(testbed.isolate_nodes([NODE_C]))
        for node in (NODE_A, NODE_B):
            testbed.wipe_disk(node)
        # The empty nodes, D and E are a majority that has never seen the changes.
        testbed.start_nodes([NODE_A, NODE_B])
        blocked = submit_analysis(users, purpose=REVOKED_PURPOSE)
        assert_stalled(users, blocked)
    testbed.wait_until_serving([NODE_A, NODE_B])
    assert_refused(users, blocked)
    assert_changes_survived(users, approved)


def test_load_survives_disks_that_are_replaced_one_after_another(testbed, users):
    """Only A, B and C store the load. Each is replaced as soon as the previous one is ready."""
    with testbed.isolate_nodes([NODE_D, NODE_E]):
        users.append_batch(BANK)
        testbed.kill_nodes([NODE_D, NODE_E])
    testbed.start_nodes([NODE_D, NODE_E])
    for nodes in ([NODE_C], [NODE_A, NODE_B]):
        with testbed.stop_nodes(nodes):
            for node in nodes:
                testbed.wipe_disk(node)
    assert_delivered(users, submit_analysis(users))


def test_whole_bank_is_killed(testbed, users):
    approved = acknowledge_changes(users)
    ready = submit_analysis(users, "rows")
    first_result = assert_delivered(users, ready)
    with hold_transfers(testbed, BANK):
        started_at = time.time()
        streaming = submit_analysis(users, "rows")
        wait_for_transfer(testbed, BANK, started_at)
        testbed.kill_nodes(testbed.list_nodes(BANK))
    with record_outage(testbed, users.recorder, BANK, testbed.stop_nodes(testbed.list_nodes(BANK))):
        submitted = submit_analysis(users)
        for proposal in (ready, streaming, submitted):
            assert_stalled(users, proposal)
    assert assert_delivered(users, ready) == first_result
    assert assert_delivered(users, streaming) == first_result
    assert_delivered(users, submitted)
    assert_changes_survived(users, approved)


def test_corrupt_copies_of_a_part_are_not_read(testbed, users):
    nodes = testbed.list_nodes(OTHER_OWNER)
    wait_until(lambda: all(len(testbed.list_parts(node)) == 2 for node in nodes), "five copies")
    assert_delivered(users, submit_analysis(users, "rows"))  # The copies are now known as good
    for node in nodes[1:]:
        for path in testbed.list_parts(node):
            testbed.corrupt_file(path)
    # The node with the good copy cannot serve the escrow itself.
    with testbed.stall_traffic(nodes[:1], set(testbed.nodes).difference(nodes)):
        assert_delivered(users, submit_analysis(users, "rows"))


def test_full_disk_loses_nothing(testbed, users):
    if NODE_A not in testbed.tmpfs_nodes:
        pytest.skip("mounting a tmpfs is not permitted; run under `unshare -rm`")
    with testbed.fill_disk(NODE_A):
        approved = acknowledge_changes(users)
        assert_delivered(users, submit_analysis(users))
        time.sleep(STALL_SECONDS)
    testbed.wait_until_serving([NODE_A])
    with testbed.pause_nodes([NODE_B, NODE_C]):  # The majority now needs that node
        assert_changes_survived(users, approved)


@pytest.mark.parametrize("position", [0.1, 0.33, 0.6])
def test_part_that_is_corrupted_after_its_verification_is_not_used(testbed, users, position):
    """The sender has verified its parts, and cannot yet log the release. Then they change."""
    expected = assert_delivered(users, submit_analysis(users, "rows"))
    nodes = testbed.list_nodes(BANK)
    with ExitStack() as partition:
        with hold_requests(testbed, BANK):
            proposal = submit_analysis(users, "rows")
            wait_for_permits(users, proposal, "execution")
            wait_for_held_request(testbed, BANK)
            permit_records = list_records(users, BANK, proposal, "permit")
            partition.enter_context(testbed.stall_traffic(nodes, nodes))
        wait_for_release_write(testbed, BANK, permit_records)
        for node in nodes[:2]:  # Callers prefer these
            testbed.corrupt_file(max(testbed.list_parts(node), key=os.path.getsize), position)
    assert assert_delivered(users, proposal) == expected


def test_function_whose_disk_fills_up_runs_on_another_node(testbed, users):
    if NODE_A not in testbed.tmpfs_nodes:
        pytest.skip("mounting a tmpfs is not permitted; run under `unshare -rm`")
    owners, peers = ("bank_04", "bank_05"), set(testbed.list_nodes(BANK)) - {NODE_A}
    with ExitStack() as full_disk:
        with testbed.stall_traffic(testbed.list_nodes(REQUESTER), peers):
            assert not testbed.has_sleeping_worker(NODE_A)
            started_at = time.time()
            proposal = submit_analysis(users, "rows", owners, [BANK], function="add_nonce_slowly")
            approve_contract(users, proposal, proposal.approvers)
            for owner in owners:
                wait_for_transfer(testbed, owner, started_at, [NODE_A])
            wait_until(lambda: testbed.has_sleeping_worker(NODE_A), "the start of the function")
            with testbed.pause_nodes([NODE_A]):  # The function must not end while the disk fills
                full_disk.enter_context(testbed.fill_disk(NODE_A))
            wait_until(lambda: not testbed.has_sleeping_worker(NODE_A), "the end of the function")
            assert_stalled(users, proposal)
        assert_delivered(users, proposal)
    for owner in owners:
        releases = list_records(users, owner, proposal, "release")
        assert peers & {r.details["receiver"] for r in releases}


@pytest.mark.parametrize("template", ["rows", "totals"])
def test_silently_corrupted_part_is_not_used(testbed, users, template):
    """Node A has verified its parts, and is the only sender that the escrow can reach."""
    if NODE_A not in testbed.tmpfs_nodes:
        pytest.skip("mounting a tmpfs is not permitted; run under `unshare -rm`")
    peers = set(testbed.list_nodes(BANK)) - {NODE_A}
    with testbed.stall_traffic(testbed.list_nodes(ESCROW), peers):
        for step in range(1, 20):
            users.append_batch(BANK)  # A part that is in no column cache
            paths = testbed.list_parts(NODE_A)
            change_times = [path.stat().st_ctime_ns for path in paths]
            with testbed.corrupt_silently(paths, [step / 20]):
                assert [path.stat().st_ctime_ns for path in paths] == change_times
                users.append_batch(BANK)  # May merge the corrupt parts
                assert_delivered(users, submit_analysis(users, template))
