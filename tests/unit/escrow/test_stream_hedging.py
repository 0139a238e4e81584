"""When a stream also starts on the next replica."""

import asyncio
from functools import partial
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


@pytest.mark.parametrize(
    ("slow_indexes", "expected_repeats"), [((), []), ((1,), [(1, 2)]), ((0, 3), [(0, 1), (3, 4)])]
)
def test_only_lagging_part_ranges_start_on_the_next_replica(
    monkeypatch, slow_indexes, expected_repeats
):
    monkeypatch.setattr(stream_hedging, "_LAG_SECONDS", 0.05)
    resources, requests = create_resources(), []

    async def pull_from_node(part_range_index, node, stalled):
        requests.append((part_range_index, node.index))
        if node.index in slow_indexes:
            await asyncio.Future()

    def pull_part_range(index, lagging):
        pull = partial(pull_from_node, index)
        return stream_hedging.pull_from_replicas(resources, NODES, pull, index, lagging=lagging)

    asyncio.run(
        stream_hedging.pull_part_ranges([partial(pull_part_range, index) for index in range(5)])
    )
    assert sorted(item for item in requests if item[0] != item[1]) == expected_repeats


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


@pytest.mark.parametrize(
    ("queue_seconds", "failing_index", "expected_senders"),
    [
        ((0, 0), None, [0]),
        ((5, 0), None, [1]),
        ((5, 9), None, [0]),
        ((5, 0, 99), 1, [1, 0]),
    ],
)
def test_only_one_replica_sends_a_lagging_part_range(
    queue_seconds, failing_index, expected_senders
):
    senders = []

    async def pull_from_node(node, status):
        await asyncio.sleep(queue_seconds[node.index])
        senders.append(node.index)
        status.staged_bytes = 1
        await asyncio.sleep(30)  # The link is full.
        if node.index == failing_index:
            raise UnavailableError("the node has crashed")

    async def pull_part_range():
        lagging = asyncio.Event()
        asyncio.get_running_loop().call_later(1, lagging.set)
        resources = create_resources()
        await stream_hedging.pull_from_replicas(resources, NODES, pull_from_node, lagging=lagging)

    run_simulation(pull_part_range())
    assert senders == expected_senders


@pytest.mark.parametrize(("is_receiving", "expected_index"), [(True, 0), (False, 1)])
def test_unanswered_pings_move_only_a_stream_without_heartbeats(is_receiving, expected_index):
    async def pull_from_node(node, status):
        status.is_receiving = is_receiving
        await asyncio.sleep(0 if node.index else 30)
        return node.index

    resources = create_resources(is_silent=True)
    pull = stream_hedging.pull_from_replicas(resources, NODES, pull_from_node, is_spooled=True)
    assert run_simulation(pull) == expected_index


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
