"""A client with many unanswered submissions distributes them over the member's nodes."""

import asyncio
import math
from collections import Counter

import pytest

import consentry
from consentry.client.endpoint import Endpoint
from consentry.client.session import SPREAD_SUBMISSION_COUNT_MIN
from consentry.model.errors import OverloadedError
from tests.support.api.stubs import CONTRACT


@pytest.fixture(autouse=True)
def disable_hedging(monkeypatch):
    """On a busy machine, a hedged copy would change the counts."""
    monkeypatch.setattr(Endpoint, "wait_until_silent", lambda _: asyncio.sleep(math.inf))


def run_bursts(member, *burst_sizes):
    async def run_analysis(client):
        run = await client.submit(CONTRACT)
        assert await run.fetch_result(60) == member.table

    async def run_all():
        async with consentry.connect_async(member.get_profile()) as client:
            for burst_size in burst_sizes:
                await asyncio.gather(*(run_analysis(client) for _ in range(burst_size)))

    asyncio.run(run_all())
    return [node.submit_count for node in member.nodes]


def test_small_bursts_stay_at_the_first_node(member):
    count = SPREAD_SUBMISSION_COUNT_MIN
    assert run_bursts(member, count, count) == [2 * count, 0, 0]


def test_large_burst_is_balanced_and_each_result_is_fetched_at_its_gateway(member):
    assert run_bursts(member, 30, 1) == [11, 10, 10]
    fetch_counts = Counter(fetch.node for fetch in member.fetches)
    assert [fetch_counts[node] for node in member.nodes] == [11, 10, 10]


def test_share_of_a_stopped_node_fails_over_and_the_next_burst_omits_it(member):
    member.nodes[2].stop()
    assert run_bursts(member, 30, 30) == [20 + 15, 10 + 15, 0]


def test_burst_after_a_refusal_for_overload_stays_at_the_first_node(member):
    async def refuse_first_request(node):
        if node.submit_count == 1:
            raise OverloadedError("queue full", retry_after_seconds=1)

    member.before_submit = refuse_first_request
    assert run_bursts(member, 1, 30) == [2 + 30, 0, 0]
