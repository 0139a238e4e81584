import asyncio
from collections import defaultdict
from types import SimpleNamespace

import pytest

from consentry.model.errors import ConflictError, UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.overload import LASTING_SILENCE_SECONDS, HedgeBudget
from consentry.transport.hedging import WATCH_DELAY_SECONDS, hedge
from tests.support.simulator.runner import run_simulation
from tests.support.transport import run_async, wait_until

NODES = [NodeId("bank", index) for index in range(3)]


class ScriptedNodes:
    """The test decides when each node's operation ends, and when the node is silent."""

    def __init__(self, **options):
        self.hedge_budget = HedgeBudget()
        self.operations = []
        self.started_nodes = []
        self.silences = defaultdict(asyncio.Event)
        self.result = asyncio.create_task(hedge(self, NODES, self._start_operation, **options))

    async def wait_until_suspected(self, node):
        await self.silences[node].wait()

    def is_suspected(self, node):
        return self.silences[node].is_set()

    async def wait_for_operation(self, index):
        await wait_until(lambda: len(self.operations) > index)
        return self.operations[index]

    def _start_operation(self, node):
        self.started_nodes.append(node)
        self.operations.append(asyncio.get_running_loop().create_future())
        return self.operations[-1]


@run_async
async def test_slow_but_live_node_is_not_hedged():
    nodes = ScriptedNodes()
    await asyncio.sleep(5 * WATCH_DELAY_SECONDS)
    nodes.operations[0].set_result("first")
    assert await nodes.result == "first"
    assert len(nodes.operations) == 1


@pytest.mark.parametrize("winner", [0, 1])
@run_async
async def test_silent_node_keeps_running_until_one_wins(winner):
    nodes = ScriptedNodes()
    nodes.silences[NODES[0]].set()
    await nodes.wait_for_operation(1)
    nodes.operations[winner].set_result(winner)
    assert await nodes.result == winner
    assert nodes.started_nodes == NODES[:2]
    assert nodes.operations[1 - winner].cancelled()


@run_async
async def test_silence_must_last_for_the_given_minimum():
    loop = asyncio.get_running_loop()
    started_at, nodes = loop.time(), ScriptedNodes(silence_seconds_min=0.3)
    nodes.silences[NODES[0]].set()
    (await nodes.wait_for_operation(1)).set_result("second")
    assert loop.time() - started_at >= 0.3
    assert await nodes.result == "second"


@run_async
async def test_late_failure_of_a_silent_node_starts_no_further_node():
    nodes = ScriptedNodes()
    nodes.silences[NODES[0]].set()
    second = await nodes.wait_for_operation(1)
    nodes.operations[0].set_exception(UnavailableError("timeout"))
    await asyncio.sleep(5 * WATCH_DELAY_SECONDS)
    second.set_result("second")
    assert await nodes.result == "second"
    assert len(nodes.operations) == 2


@run_async
async def test_error_is_raised_only_after_every_node_has_failed():
    nodes = ScriptedNodes()
    nodes.silences[NODES[0]].set()
    for index in (1, 2, 0):
        operation = await nodes.wait_for_operation(index)
        await asyncio.sleep(0.001)
        assert not nodes.result.done()
        operation.set_exception(UnavailableError(f"node {index}"))
    with pytest.raises(UnavailableError, match="node 0"):
        await nodes.result


@pytest.mark.parametrize("silent_index", range(3))
@run_async
async def test_failed_nodes_are_retried_while_another_is_silent(silent_index):
    nodes = ScriptedNodes()
    nodes.silences[NODES[silent_index]].set()
    for index in range(6):
        operation = await nodes.wait_for_operation(index)
        if index != silent_index:
            operation.set_exception(UnavailableError("not yet"))
    (await nodes.wait_for_operation(6)).set_result("retried")
    assert await nodes.result == "retried"
    assert nodes.started_nodes == NODES + 2 * (NODES[:silent_index] + NODES[silent_index + 1 :])


@run_async
async def test_failed_node_is_not_retried_while_the_last_one_is_live():
    nodes = ScriptedNodes()
    for index in range(2):
        (await nodes.wait_for_operation(index)).set_exception(UnavailableError("not yet"))
    await asyncio.sleep(10 * WATCH_DELAY_SECONDS)
    (await nodes.wait_for_operation(2)).set_result("last")
    assert await nodes.result == "last"
    assert nodes.started_nodes == NODES


@run_async
async def test_non_retryable_error_ends_the_hedge():
    nodes = ScriptedNodes()
    (await nodes.wait_for_operation(0)).set_exception(ConflictError("final"))
    with pytest.raises(ConflictError):
        await nodes.result
    assert len(nodes.operations) == 1


@run_async
async def test_cancellation_reaches_every_operation():
    nodes = ScriptedNodes()
    nodes.silences[NODES[0]].set()
    await nodes.wait_for_operation(1)
    nodes.result.cancel()
    await asyncio.wait([nodes.result])
    assert [operation.cancelled() for operation in nodes.operations] == [True, True]


@pytest.mark.parametrize(
    ("silence_seconds", "expected_count"), [(0.2, 9), (LASTING_SILENCE_SECONDS + 0.1, 100)]
)
def test_budget_limits_only_the_hedges_of_brief_silences(silence_seconds, expected_count):
    async def call_node(node):
        await asyncio.sleep(silence_seconds * (node == NODES[0]))
        return node.index

    async def count_hedges():
        transport = SimpleNamespace(
            hedge_budget=HedgeBudget(),
            wait_until_suspected=lambda node: asyncio.sleep(0),
            is_suspected=lambda node: True,
        )
        return sum([await hedge(transport, NODES, call_node) for _ in range(100)])

    assert run_simulation(count_hedges()) == expected_count
