"""Which replica runs a scan task. The nodes here differ only in their speed."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from consentry.model.errors import UnavailableError
from consentry.model.thresholds import get_thresholds
from consentry.owner.scan.offloading import Offloader
from consentry.runtime.priority import Priority, PrioritySemaphore
from tests.support.simulator.runner import run_simulation

SCANNER_COUNT, STREAM_COUNT, STREAM_TASK_COUNT = 8, 40, 20
TASK_COUNT = STREAM_COUNT * STREAM_TASK_COUNT  # Of each node


class Node:
    """Implements `ReplicaClient`, with indexes in `nodes` as node ids."""

    def __init__(self, nodes, task_seconds, is_refusing=False):
        self.nodes, self.task_seconds, self.is_refusing = nodes, task_seconds, is_refusing
        self.slots, self.offloader = PrioritySemaphore(SCANNER_COUNT), Offloader(SCANNER_COUNT)
        self.offloader.client = self
        self.scan_counts = Counter()  # By task id

    def list_replicas(self):
        return [index for index, node in enumerate(self.nodes) if node is not self]

    async def fetch_backlog(self, index):
        await asyncio.sleep(0.01)
        return self.nodes[index].offloader.get_backlog()

    async def pull_output(self, index, task, is_bulk, is_compressed):
        await asyncio.sleep(0.02)
        if self.nodes[index].is_refusing:
            raise UnavailableError("the part is missing")
        await self.nodes[index].run_task(task, Priority(), is_local=True)
        return "output"

    async def run_task(self, task, priority, is_local=False):
        with self.offloader.track_cost(lambda: (task.cost, True)):
            while not await self._try_task(task, priority, is_local):
                is_local = True

    async def _try_task(self, task, priority, is_local):
        offloader, slots = self.offloader, self.slots
        with offloader.offer_task(task, priority, slots, is_bulk=True, is_local=is_local) as offer:
            with offer.exit_on_assignment():
                async with slots.hold(priority):
                    offer.withdraw()
                    self.scan_counts[task.task_id] += 1
                    await asyncio.sleep(self.task_seconds)
                    return True
            return await offloader.pull_output(offer, True) is not None


def run_wave(task_seconds, is_refusing=False):
    """Return the nodes, and the seconds after which each has all of its outputs."""
    nodes, cost, scan = [], get_thresholds().scan_task_cost, SimpleNamespace(join_keys=None)

    async def run_streams(index):
        loop, priorities = (
            asyncio.get_running_loop(),
            [Priority("", n) for n in range(STREAM_COUNT)],
        )
        start_time = loop.time()
        tasks = [
            SimpleNamespace(task_id=(index, n), cost=cost, scan=scan) for n in range(TASK_COUNT)
        ]
        await asyncio.gather(*map(nodes[index].run_task, tasks, priorities * STREAM_TASK_COUNT))
        return loop.time() - start_time

    async def run_nodes():
        nodes.extend(Node(nodes, seconds, is_refusing) for seconds in task_seconds)
        return await asyncio.gather(*map(run_streams, range(len(nodes))))

    durations = run_simulation(run_nodes())
    scan_counts = sum((node.scan_counts for node in nodes), Counter())
    assert list(scan_counts.values()) == [1] * TASK_COUNT * len(nodes)
    return nodes, durations


@pytest.mark.parametrize("task_seconds", [(0.9, 0.3, 0.3, 0.3, 0.3), (0.9, 0.6, 0.4, 0.3, 0.3)])
def test_unequal_replicas_finish_together(task_seconds):
    nodes, durations = run_wave(task_seconds)

    task_rates = [SCANNER_COUNT / seconds for seconds in task_seconds]
    least_seconds = len(nodes) * TASK_COUNT / sum(task_rates)
    assert max(durations) < 1.05 * least_seconds
    least_count = sum(max(TASK_COUNT - rate * least_seconds, 0) for rate in task_rates)
    assert sum(node.offloader.offloaded_count for node in nodes) < 1.25 * least_count


def test_equal_replicas_keep_their_tasks():
    nodes, _ = run_wave([0.3, 0.3, 0.3, 0.301, 0.299])

    assert sum(node.offloader.offloaded_count for node in nodes) < 0.01 * len(nodes) * TASK_COUNT


def test_task_that_fails_at_a_replica_runs_locally():
    nodes, _ = run_wave([0.9, 0.3, 0.3], is_refusing=True)

    assert [len(node.scan_counts) for node in nodes] == [TASK_COUNT] * 3
