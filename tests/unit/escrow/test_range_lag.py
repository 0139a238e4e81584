"""A lagging part range starts on another replica only if load does not explain the lag."""

import asyncio
import math
from functools import partial
from types import SimpleNamespace

import pytest

from consentry.escrow.fetch.range_lag import RangeLag
from consentry.escrow.fetch.stream_hedging import pull_from_replicas
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.owner.slow_streams import CheckSlowStream, SlowStreamChecker
from tests.support.simulator.runner import run_simulation
from tests.unit.escrow.test_stream_hedging import NODES, create_resources

ESCROW, OTHER_ESCROW = NodeId("escrow", 0), NodeId("other", 0)
HEALTHY_SECONDS, STEP_COUNT = 0.5, 100


class Worker:
    def __init__(self, cpu_share):
        self.cpu_share = cpu_share

    def get_cpu_seconds(self):
        return self.cpu_share * asyncio.get_running_loop().time()


def create_checker(workers=(), is_serving=True, link_rate=math.inf):
    return SlowStreamChecker(
        lambda: workers, lambda: is_serving, lambda _: asyncio.sleep(0, link_rate)
    )


def run_part_ranges(
    slowdown,
    *,
    healthy_seconds=HEALTHY_SECONDS,
    cpu_shares=(0.05, 0.05),
    other_stream_seconds=(),
    is_serving=True,
    is_supported=True,
    link_rate=math.inf,
):
    """Return the duration and the number of requests. All arguments but one describe node 0."""
    workers, requests = [Worker(share) for share in cpu_shares], []
    checker, resources = create_checker(workers, is_serving, link_rate), create_resources()

    async def call_node(node, request):
        assert node == NODES[0]
        if not is_supported:
            raise UnavailableError("the request is unknown")
        return await checker.handle_request(SimpleNamespace(node=ESCROW), request)

    async def send_rows(status, seconds):
        for _ in range(STEP_COUNT):
            await asyncio.sleep(seconds / STEP_COUNT)
            status.staged_bytes += 1000

    async def pull_from_node(node, status):
        requests.append(node)
        if node != NODES[0]:
            return await send_rows(status, healthy_seconds)
        with checker.track_stream(ESCROW):
            return await send_rows(status, slowdown * healthy_seconds)

    async def send_other_stream(seconds):
        with checker.track_stream(OTHER_ESCROW):
            await asyncio.sleep(seconds)

    async def pull_ranges():
        loop, lag = asyncio.get_running_loop(), RangeLag(resources.transport, len(NODES))
        start_time = loop.time()
        pull = partial(pull_from_replicas, resources, NODES, pull_from_node, lag=lag)
        await asyncio.gather(
            *map(pull, range(len(NODES))), *map(send_other_stream, other_stream_seconds)
        )
        return loop.time() - start_time

    resources.transport.call = call_node
    return run_simulation(pull_ranges()), len(requests)


@pytest.mark.parametrize("slowdown", [6, 20, 1000])
@pytest.mark.parametrize("other_stream_seconds", [(), (1, 1), (0.01,) * 20])
def test_degraded_replica_adds_less_than_two_seconds(slowdown, other_stream_seconds):
    seconds, request_count = run_part_ranges(slowdown, other_stream_seconds=other_stream_seconds)

    assert seconds < HEALTHY_SECONDS + 2
    assert request_count == len(NODES) + 1


@pytest.mark.parametrize("stream_count", [4, 50])
def test_degraded_link_with_many_streams_adds_less_than_two_seconds(stream_count):
    seconds, request_count = run_part_ranges(
        100, other_stream_seconds=(2,) * stream_count, link_rate=20e3
    )

    assert seconds < HEALTHY_SECONDS + 2
    assert request_count == len(NODES) + 1


@pytest.mark.parametrize(
    "arguments",
    [
        pytest.param({"other_stream_seconds": (15,) * 10, "link_rate": 150e3}, id="full_link"),
        pytest.param({"slowdown": 3, "healthy_seconds": 5}, id="slower_host"),
        pytest.param({"other_stream_seconds": (15,) * 10}, id="queue"),
        pytest.param({"other_stream_seconds": (0.5,) * 10}, id="last_of_queue"),
        pytest.param({"cpu_shares": (0.4,)}, id="cache_miss"),
        pytest.param({"cpu_shares": (0.2,) * 16}, id="saturated_cores"),
        pytest.param({"is_serving": False}, id="waiting_for_ledger"),
        pytest.param({"is_supported": False}, id="older_version"),
    ],
)
def test_lag_without_confirmed_fault_repeats_no_range(arguments):
    _, request_count = run_part_ranges(**{"slowdown": 30, **arguments})

    assert request_count == len(NODES)


@pytest.mark.parametrize(("link_rate", "expected"), [(1e6, True), (50e6, False)])
def test_saturated_healthy_link_is_not_degraded_beside_faster_replica(link_rate, expected):
    async def check_stream():
        checker = create_checker(is_serving=False, link_rate=link_rate)
        with checker.track_stream(ESCROW):
            return await checker.handle_request(SimpleNamespace(node=ESCROW), CheckSlowStream(1e9))

    assert run_simulation(check_stream()) == expected


def test_caller_without_stream_learns_nothing():
    async def check_stream(node):
        checker = create_checker()
        with checker.track_stream(ESCROW):
            return await checker.handle_request(SimpleNamespace(node=node), CheckSlowStream(1e6))

    assert run_simulation(check_stream(ESCROW))
    assert not run_simulation(check_stream(OTHER_ESCROW))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the node counts as loaded")
@pytest.mark.parametrize(
    "arguments",
    [
        pytest.param({"other_stream_seconds": (2,) * 3}, id="slow_scanners"),
        # The pacer reports no rate for a link that loses packets without delaying them.
        pytest.param({"other_stream_seconds": (2,) * 50, "link_rate": math.inf}, id="lossy_link"),
    ],
)
def test_degraded_replica_with_over_three_streams_adds_less_than_two_seconds(arguments):
    seconds, _ = run_part_ranges(100, **arguments)

    assert seconds < HEALTHY_SECONDS + 2
