"""A stream that only one node can send is watched too."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest

from consentry.escrow.fetch.stream_hedging import pull_from_replicas
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.overload import HedgeBudget
from tests.support.simulator.runner import run_simulation

RESOURCES = SimpleNamespace(
    transport=SimpleNamespace(hedge_budget=HedgeBudget(), is_suspected=lambda node: False),
    engine=SimpleNamespace(is_path_stalled=lambda node: False),
    environment=SimpleNamespace(random=Random(0)),
)


def pull_with_stall(stall_seconds):
    async def pull_rows(node, stalled):
        stalled.set()
        await asyncio.sleep(stall_seconds)
        stalled.clear()
        await asyncio.sleep(100)
        return "rows"

    return run_simulation(pull_from_replicas(RESOURCES, [NodeId("bank", 0)], pull_rows))


def test_stream_survives_a_short_stall():
    assert pull_with_stall(3) == "rows"


def test_stream_fails_after_a_long_stall():
    with pytest.raises(UnavailableError):
        pull_with_stall(30)
