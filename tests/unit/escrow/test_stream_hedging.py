"""A part range that lags behind the others also starts on the next replica."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pytest

from consentry.escrow.fetch import stream_hedging
from consentry.model.identity import NodeId
from consentry.runtime.overload import HedgeBudget

NODES = [NodeId("bank", index) for index in range(5)]


@pytest.mark.parametrize(
    ("slow_indexes", "expected_repeats"), [((), []), ((1,), [(1, 2)]), ((0, 3), [(0, 1), (3, 4)])]
)
def test_only_lagging_part_ranges_start_on_the_next_replica(
    monkeypatch, slow_indexes, expected_repeats
):
    monkeypatch.setattr(stream_hedging, "_LAG_SECONDS", 0.05)
    transport = SimpleNamespace(
        hedge_budget=HedgeBudget(),
        is_suspected=lambda node: False,
        wait_until_suspected=lambda node: asyncio.Event().wait(),
        are_unreachable=lambda nodes, seconds: False,
    )
    engine = SimpleNamespace(is_path_stalled=lambda node: False)
    resources, requests = SimpleNamespace(transport=transport, engine=engine), []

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
