"""P1, P4 and P5: a run against lost escrows, broken streams, appends and partitions."""

import time
from contextlib import ExitStack

import pytest

from tests.faults.harness.injector import record_outage
from tests.faults.scenarios import (
    ESCROW,
    OWNERS,
    REQUESTER,
    assert_delivered,
    assert_stalled,
    hold_requests,
    hold_transfers,
    list_records,
    list_transfers,
    submit_analysis,
    wait_for_held_request,
    wait_for_permits,
    wait_for_release_write,
    wait_for_transfer,
    wait_until,
)

OWNER = OWNERS[1]
SECOND_ESCROW = "bank_05"
SEVERAL_BATCHES_ROW_COUNT = 300_000


@pytest.mark.usefixtures("hidden_host_load")
def test_escrow_node_and_then_the_whole_escrow_are_lost_between_appends(testbed, users):
    expected = assert_delivered(users, submit_analysis(users, "rows"))
    escrow_nodes = testbed.list_nodes(ESCROW)
    with hold_transfers(testbed, OWNER, escrow_nodes):
        started_at = time.time()
        proposal = submit_analysis(users, "rows", escrows=(ESCROW, SECOND_ESCROW))
        first_receiver = wait_for_transfer(testbed, OWNER, started_at)["receiver"]
        users.append_batch(OWNER)
        testbed.kill_nodes([first_receiver])
        wait_until(
            lambda: (
                {t["receiver"] for t in list_transfers(testbed, OWNER, started_at)}
                > {first_receiver}
            ),
            "an attempt on another node",
        )
        users.append_batch(OWNERS[0])
        with testbed.stop_nodes(escrow_nodes):
            assert assert_delivered(users, proposal) == expected  # The pinned snapshots
            assert proposal.run.status.escrow == SECOND_ESCROW
    assert assert_delivered(users, proposal) == expected
    assert assert_delivered(users, submit_analysis(users, "rows")) != expected


def test_result_survives_the_disk_of_the_node_that_computed_it(testbed, users):
    proposal = submit_analysis(users, "rows")
    users.wait_for_run(proposal)
    holder = wait_for_permits(users, proposal, "execution")
    with testbed.stop_nodes([holder]):
        testbed.wipe_disk(holder)
        users.append_batch(OWNER)
        result = assert_delivered(users, proposal)
    assert assert_delivered(users, proposal) == result


def test_owner_that_cannot_log_a_release_sends_nothing(testbed, users):
    nodes = testbed.list_nodes(OWNER)
    with ExitStack() as partition:
        with hold_requests(testbed, OWNER):
            proposal = submit_analysis(users, "rows")
            wait_for_permits(users, proposal, "execution")
            wait_for_held_request(testbed, OWNER)
            permit_records = list_records(users, OWNER, proposal, "permit")
            partition.enter_context(testbed.stall_traffic(nodes, nodes))
            started_at = time.time()
        wait_for_release_write(testbed, OWNER, permit_records)
        assert_stalled(users, proposal)
        assert list_transfers(testbed, OWNER, started_at) == []
    assert_delivered(users, proposal)


@pytest.mark.parametrize("direction", ["both", "inbound", "outbound"])
def test_partitioned_approver_stalls_runs_reuse_and_fetches(testbed, users, executor, direction):
    origin = submit_analysis(users, "join", is_saved=True)
    assert_delivered(users, origin)
    partition = testbed.isolate_nodes(testbed.list_nodes(OWNER), direction)
    with record_outage(testbed, users.recorder, OWNER, partition):
        submissions = executor.map(lambda t: submit_analysis(users, t), ["rows", "join_counts"])
        proposals = [origin, *submissions]
        list(executor.map(lambda proposal: assert_stalled(users, proposal), proposals))
    for proposal in proposals:
        assert_delivered(users, proposal)


def test_run_continues_without_the_gateways_that_recorded_it(testbed, users):
    nodes = testbed.list_nodes(REQUESTER)
    with hold_transfers(testbed, OWNER):
        started_at = time.time()
        proposal = submit_analysis(users, "rows")
        wait_for_transfer(testbed, OWNER, started_at)
        testbed.kill_nodes(nodes)
    testbed.start_nodes(nodes)
    assert users.submit(proposal)["outcome"] == "ok"
    assert_delivered(users, proposal)


def test_stream_cut_at_a_batch_boundary_is_not_taken_as_complete(testbed, users):
    """Arrow reads such a stream without an error. The relay ends it with a FIN, not a reset.

    The relay cannot see batches, so it cuts the stream after each of the sender's writes in turn.
    """
    owner = SECOND_ESCROW
    users.append_batch(owner, SEVERAL_BATCHES_ROW_COUNT)
    started_at = time.time()
    with hold_transfers(testbed, owner, is_cut=True):
        assert_delivered(users, submit_analysis(users, "medians", owners=(OWNER, owner)))
    transfers = list_transfers(testbed, owner, started_at)
    cut_sizes = [transfer["byte_count"] for transfer in transfers if transfer.get("is_cut")]
    whole_sizes = [transfer["byte_count"] for transfer in transfers if not transfer.get("is_cut")]
    assert sum(size < 0.9 * max(whole_sizes) for size in cut_sizes) >= 2
    assert max(whole_sizes) > max(cut_sizes)
