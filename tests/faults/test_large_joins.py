"""Runs with stages and shared join keys, against lost nodes and revocations."""

import time
from contextlib import ExitStack

import pytest

from tests.faults.harness.fault_run import PARTITION_BYTES
from tests.faults.scenarios import (
    ESCROW,
    OWNERS,
    STALL_SECONDS,
    assert_delivered,
    assert_refused,
    assert_revocation_pending,
    hold_transfers,
    list_records,
    list_transfers,
    revoke_contract,
    submit_analysis,
    wait_for_transfer,
    wait_until,
)

REVOKER, OTHER_OWNER = OWNERS


@pytest.fixture(scope="module")
def partition_bytes():
    return PARTITION_BYTES


@pytest.fixture(scope="module")
def module_users(module_users):
    module_users.load_wires()
    return module_users


def list_bucket_receivers(users, proposal):
    releases = list_records(users, OTHER_OWNER, proposal, "release")
    return sorted({item.details["receiver"] for item in releases if "buckets" in item.details})


def start_held_bucket(testbed, users, stack):
    """Return a run with stages, and a node whose bucket waits in the middle of a stream."""
    started_at = time.time()
    stack.enter_context(hold_transfers(testbed, OTHER_OWNER))
    proposal = submit_analysis(users, "wires_outer")
    holder, *_ = wait_until(lambda: list_bucket_receivers(users, proposal), "a bucket")
    wait_for_transfer(testbed, OTHER_OWNER, started_at, [holder])
    return proposal, holder


@pytest.mark.parametrize("template", ["wires_inner", "wires_outer"])
def test_large_join_is_spread_over_the_nodes_of_the_escrow(users, template):
    proposal = submit_analysis(users, template, function="add_nonce", purpose="fraud_2")
    assert len(assert_delivered(users, proposal)["nonces"]) == 1  # The function ran once
    assert len(list_bucket_receivers(users, proposal)) > 1


@pytest.mark.parametrize(
    ("template", "condition"),
    [("wires_outer", "false_row_limit"), ("wires_safe_form", "false_group_size")],
)
def test_conditions_apply_to_the_merged_result(users, template, condition):
    proposal = submit_analysis(users, template, condition=condition)
    assert_refused(users, proposal, "postcondition_failed")
    assert list_bucket_receivers(users, proposal)


@pytest.mark.parametrize("fault", ["stop_nodes", "pause_nodes", "isolate_nodes"])
def test_lost_bucket_is_repeated_on_the_pinned_snapshots(testbed, users, fault):
    expected = assert_delivered(users, submit_analysis(users, "wires_outer"))
    with ExitStack() as faults:
        with ExitStack() as hold:
            proposal, holder = start_held_bucket(testbed, users, hold)
            users.append_batch(OTHER_OWNER)
            faults.enter_context(getattr(testbed, fault)([holder]))
        assert assert_delivered(users, proposal) == expected


def test_run_survives_an_owner_node_and_an_escrow_node_killed_in_one_transfer(testbed, users):
    expected = assert_delivered(users, submit_analysis(users, "wires_outer"))
    with ExitStack() as faults:
        with ExitStack() as hold:
            started_at = time.time()
            proposal, holder = start_held_bucket(testbed, users, hold)
            sender = wait_for_transfer(testbed, OTHER_OWNER, started_at, [holder])["sender"]
            faults.enter_context(testbed.stop_nodes([sender, holder]))
        assert assert_delivered(users, proposal) == expected


def test_revocation_stops_every_stage_while_one_of_their_nodes_is_paused(testbed, users):
    with ExitStack() as pause, ExitStack() as hold:
        proposal, holder = start_held_bucket(testbed, users, hold)
        pause.enter_context(testbed.pause_nodes([holder]))
        acknowledged_at = revoke_contract(users, proposal)
    assert_refused(users, proposal)
    time.sleep(STALL_SECONDS)
    assert [t for bank in OWNERS for t in list_transfers(testbed, bank, acknowledged_at)] == []


def test_join_keys_are_logged_and_reduce_the_release(testbed, users):
    started_at = time.time()
    proposal = submit_analysis(users, "wires_by_key")
    assert_delivered(users, proposal)
    key_records = list_records(users, ESCROW, proposal, "join_keys")
    assert {record.destination for record in key_records} == set(OWNERS)
    assert {t["kind"] for t in list_transfers(testbed, ESCROW, started_at)} == {"join_keys"}
    # The whole table would be a transfer of about 1 MB.
    transfers = [t for bank in OWNERS for t in list_transfers(testbed, bank, started_at)]
    assert max(transfer["byte_count"] for transfer in transfers) < 200_000


@pytest.mark.parametrize("paused_role", [None, "receiver"])
def test_revocation_stops_join_keys_in_transit(testbed, users, paused_role):
    """The keys include values of the revoking owner, and are on their way to the other one."""
    with ExitStack() as pause, hold_transfers(testbed, ESCROW, testbed.list_nodes(OTHER_OWNER)):
        started_at = time.time()
        proposal = submit_analysis(users, "wires_by_key")
        transfer = wait_for_transfer(testbed, ESCROW, started_at, testbed.list_nodes(OTHER_OWNER))
        pause.enter_context(testbed.pause_nodes([transfer[paused_role]] if paused_role else []))
        acknowledged_at = revoke_contract(users, proposal)
    assert_refused(users, proposal)
    time.sleep(STALL_SECONDS)
    assert list_transfers(testbed, ESCROW, acknowledged_at) == []


def test_revocation_waits_for_a_paused_sender_of_join_keys(testbed, users):
    """Its kernel could still send the keys, and no owner can stop that."""
    with hold_transfers(testbed, ESCROW, testbed.list_nodes(OTHER_OWNER)):
        started_at = time.time()
        proposal = submit_analysis(users, "wires_by_key")
        transfer = wait_for_transfer(testbed, ESCROW, started_at, testbed.list_nodes(OTHER_OWNER))
        with testbed.pause_nodes([transfer["sender"]]):
            assert_revocation_pending(users, proposal)
        acknowledged_at = revoke_contract(users, proposal)
    assert_refused(users, proposal)
    time.sleep(STALL_SECONDS)
    assert list_transfers(testbed, ESCROW, acknowledged_at) == []
