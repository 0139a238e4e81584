"""When a stream also starts on the next replica."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest

from consentry.escrow.fetch import stream_hedging
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.overload import HedgeBudget
from consentry.runtime.stalls import PathHealth, StallDetector
from tests.support.simulator.runner import run_simulation

NODES = [NodeId("bank", index) for index in range(5)]


def create_resources(is_silent=False):
    async def wait_until_suspected(node):
        await (asyncio.sleep(0) if is_silent and node == NODES[0] else asyncio.Future())

    transport = SimpleNamespace(
        hedge_budget=HedgeBudget(),
        is_suspected=lambda node: is_silent and node == NODES[0],
        is_silent=lambda node: is_silent and node == NODES[0],
        wait_until_suspected=wait_until_suspected,
        are_unreachable=lambda nodes, seconds: False,
    )
    engine = SimpleNamespace(is_path_stalled=lambda node: False)
    environment = SimpleNamespace(random=Random(0))
    return SimpleNamespace(transport=transport, engine=engine, environment=environment)


@pytest.mark.parametrize(("failing_index", "expected_indexes"), [(None, [0]), (0, [0, 1])])
def test_queued_stream_moves_only_if_its_replica_fails(failing_index, expected_indexes):
    requested_indexes = []

    async def pull_from_node(node, status):
        requested_indexes.append(node.index)
        await asyncio.sleep(60)  # It waits for a scanner, and sends heartbeats.
        if node.index == failing_index:
            raise UnavailableError("the node has crashed")

    run_simulation(stream_hedging.pull_from_replicas(create_resources(), NODES, pull_from_node))
    assert requested_indexes == expected_indexes


@pytest.mark.parametrize(("is_receiving", "expected_index"), [(True, 0), (False, 1)])
def test_unanswered_pings_move_only_a_stream_without_heartbeats(is_receiving, expected_index):
    async def pull_from_node(node, status):
        status.is_receiving = is_receiving
        await asyncio.sleep(0 if node.index else 30)
        return node.index

    resources = create_resources(is_silent=True)
    pull = stream_hedging.pull_from_replicas(resources, NODES, pull_from_node, is_spooled=True)
    assert run_simulation(pull) == expected_index


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an impairment states no cause")
def test_stream_is_not_repeated_while_its_sender_is_impaired_by_a_full_link():
    requested_indexes = []

    async def pull_from_node(node, status):
        requested_indexes.append(node.index)
        status.is_receiving = True
        for _ in range(300):
            await asyncio.sleep(0.1)
            status.staged_bytes += 50_000

    resources = create_resources(is_silent=True)
    resources.transport.is_silent = lambda node: False  # It answers that it is impaired.
    pull = stream_hedging.pull_from_replicas(resources, NODES, pull_from_node, is_spooled=True)
    run_simulation(pull)
    assert requested_indexes == [0]


@pytest.mark.parametrize(("is_path_delivering", "expected_seconds"), [(False, 3), (True, 13)])
def test_large_stream_may_be_silent_for_longer_while_its_path_delivers(
    is_path_delivering, expected_seconds
):
    async def measure_stall_seconds():
        paths, stalled, seconds = PathHealth(), asyncio.Event(), 0
        detector, other = (StallDetector(paths, "a", True, e) for e in (stalled, asyncio.Event()))
        while not stalled.is_set():
            await asyncio.sleep(0.999)
            seconds += 1
            if is_path_delivering:
                other.record_progress(seconds)
            detector.check_timeout()
        return seconds

    assert run_simulation(measure_stall_seconds()) == expected_seconds


@pytest.mark.parametrize(("has_second_stall", "expected_senders"), [(False, [0]), (True, [0, 1])])
def test_duplicate_is_dropped_once_a_stalled_stream_continues(has_second_stall, expected_senders):
    senders = []

    async def pull_from_node(node, status):
        await asyncio.sleep(2 * node.index)  # The second replica has a queue.
        senders.append(node.index)
        status.staged_bytes = 1
        if node.index == 0:
            status.set()
            await asyncio.sleep(1)
            status.clear()
            await asyncio.sleep(10)
            if has_second_stall:
                status.set()
                await asyncio.Future()

    run_simulation(stream_hedging.pull_from_replicas(create_resources(), NODES, pull_from_node))
    assert senders == expected_senders
