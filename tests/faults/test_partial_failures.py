"""Faults that leave a node answering pings. Each analysis is delivered while the fault lasts."""

import time

import pytest

from tests.faults.scenarios import (
    ESCROW,
    OWNERS,
    REQUESTER,
    assert_delivered,
    list_records,
    submit_analysis,
    wait_until,
)

OWNER = OWNERS[0]
SECOND_ESCROW = "bank_05"
# Waiting for the timeout of a connection or a proposal takes at least 10 s.
DELIVERY_SECONDS_MAX = 8


def run_analysis(users):
    """Return the release records of `OWNER`."""
    started_at = time.monotonic()
    proposal = submit_analysis(users, escrows=(ESCROW, SECOND_ESCROW))
    assert_delivered(users, proposal)
    assert time.monotonic() - started_at < DELIVERY_SECONDS_MAX
    return list_records(users, OWNER, proposal, "release")


def list_ends(releases, end):
    return {record.details[end] for record in releases}


@pytest.fixture
def usual_ends(users, hidden_host_load):
    """The sender and the receiver that healthy runs use."""
    assert_delivered(users, submit_analysis(users, escrows=(ESCROW, SECOND_ESCROW)))
    details = run_analysis(users)[-1].details
    return details["sender"], details["receiver"]


def test_hung_workers_are_replaced(testbed, users, usual_ends):
    with testbed.stop_workers(usual_ends) as workers:
        assert {"sender", "receiver", "compute"} <= {item.name() for item in workers}
        run_analysis(users)
        run_analysis(users)
        wait_until(lambda: not any(item.is_running() for item in workers), "the workers' exit")


def test_dropped_data_port_is_avoided_until_it_recovers(testbed, users, usual_ends):
    sender, _ = usual_ends
    with testbed.drop_data_ports([sender]):
        for _ in range(2):
            assert sender not in list_ends(run_analysis(users), "sender")
    wait_until(lambda: sender in list_ends(run_analysis(users), "sender"), f"a use of {sender}")


def test_run_leaves_an_escrow_node_without_a_data_path(testbed, users, usual_ends):
    _, receiver = usual_ends
    with testbed.drop_data_ports([receiver]):
        for _ in range(2):
            assert receiver not in list_ends(run_analysis(users), "receiver")


def test_node_without_its_majority_is_avoided(testbed, users, usual_ends):
    sender, _ = usual_ends
    with testbed.cut_links([sender], set(testbed.list_nodes(OWNER)) - {sender}):
        started_at = time.monotonic()
        for _ in range(4):
            assert sender not in list_ends(run_analysis(users), "sender")
        # Each would otherwise wait 5 s for that node's ledger.
        assert time.monotonic() - started_at < 12


def test_slow_node_is_avoided(testbed, users, usual_ends):
    sender, _ = usual_ends
    with testbed.slow_down_nodes([sender]):
        for _ in range(3):
            run_analysis(users)
        for _ in range(8):
            assert sender not in list_ends(run_analysis(users), "sender")


def test_client_leaves_a_gateway_that_reaches_no_other_member(testbed, users, usual_ends):
    proposal = submit_analysis(users)
    assert_delivered(users, proposal)
    permits = list_records(users, OWNER, proposal, "permit")
    gateways = {item.details["holder"] for item in permits} & set(testbed.list_nodes(REQUESTER))
    with testbed.cut_links(gateways, set(testbed.nodes) - set(testbed.list_nodes(REQUESTER))):
        run_analysis(users)


def test_run_leaves_an_escrow_node_that_cannot_reach_an_owner(testbed, users, usual_ends):
    _, receiver = usual_ends
    with testbed.cut_links([receiver], testbed.list_nodes(OWNER)):
        for _ in range(2):
            assert receiver not in list_ends(run_analysis(users), "receiver")


def test_run_leaves_an_escrow_that_cannot_reach_an_owner(testbed, users, usual_ends):
    nodes = testbed.list_nodes(usual_ends[1].partition("/")[0])
    with testbed.cut_links(nodes, testbed.list_nodes(OWNER)):
        for _ in range(2):
            assert list_ends(run_analysis(users), "receiver").isdisjoint(nodes)
