"""What a run with stages releases and repeats, with and without faults."""

import asyncio
from collections import Counter

import pytest

from consentry.consent.messages import CreateRequestKey
from consentry.escrow.stages.session import Session
from consentry.model.thresholds import Thresholds, set_thresholds
from tests.simulation.alliance.test_escrow_work import finish_run
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.users import Analyst
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

SEEDS = range(12)


def slow_tasks(monkeypatch, seconds):
    """Return the list of the machine and the stage name of each task that has started."""
    compute_task, started = FakeWorkspace.compute_task, []

    async def compute_slowly(workspace, job, task):
        started.append((workspace.machine, job.task.name))
        await asyncio.sleep(seconds)
        return await compute_task(workspace, job, task)

    monkeypatch.setattr(FakeWorkspace, "compute_task", compute_slowly)
    return started


def record_joined_buckets(monkeypatch):
    """Return the list of the node and the bucket of each finished task of the first stage."""
    compute_stage, finished = Session._compute_stage, []

    async def record_task(session, stage, task):
        parts = await compute_stage(session, stage, task)
        if stage.name == "_join":
            finished.extend((session.location.node, bucket) for bucket in task.buckets)
        return parts

    monkeypatch.setattr(Session, "_compute_stage", record_task)
    return finished


async def wait_until(condition):
    async with asyncio.timeout(100):
        while not condition():
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("seed", SEEDS)
def test_each_row_leaves_its_owner_once_under_one_attempt_per_node(seed):
    async def run_scenario():
        async with start_workload(seed, [ESCROW, *OWNERS], has_stages=True) as workload:
            world, attempts = workload.world, set()
            world.network.request_observers.append(
                lambda caller, callee, request: attempts.add(
                    (caller, request.attempt.nonce) if hasattr(request, "attempt") else None
                )
            )
            assert (await finish_run(workload)).state == "ready"
            shares = Counter()
            for item, count in world.released_slices.items():
                shares[item.path] += count / item.hash_share[2]
            assert list(shares.values()) == pytest.approx([1] * len(shares))
            holders = [item[0] for item in attempts if item and item[0].member == ESCROW]
            assert sorted(holders) == [machine.node for machine in world.list_machines(ESCROW)]

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS)
def test_lost_node_costs_only_its_own_buckets(seed, monkeypatch):
    """The lost node is the coordinating one for a third of the seeds."""
    slow_tasks(monkeypatch, 3)
    finished = record_joined_buckets(monkeypatch)

    async def run_scenario():
        async with start_workload(seed, [ESCROW], has_stages=True) as workload:
            run = workload.start(finish_run(workload))
            await wait_until(lambda: finished)
            lost = workload.world.list_machines(ESCROW)[seed % 3]
            lost.crash()
            assert (await run).state == "ready"
            counts = Counter(bucket for node, bucket in finished if node != lost.node)
            assert set(counts.values()) == {1}

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS[:6])
@pytest.mark.parametrize("event", ["none", "ignored_cancellation", "crash"])
def test_other_nodes_finish_the_tasks_of_a_slow_node(seed, event, monkeypatch, caplog):
    """A node of 0.6.0 ignores a cancellation. The crash is that of a node that ran a backup."""
    compute_task, delayed, cancelled = FakeWorkspace.compute_task, [], []

    async def compute_slowly(workspace, job, task):
        is_slow = workspace.machine.node.index == seed % 3
        if is_slow and job.task.name == "_join":
            delayed.append(task)
            try:
                await asyncio.sleep(60)
            except asyncio.CancelledError:
                cancelled.append(task)
                raise
        await asyncio.sleep(1)
        return await compute_task(workspace, job, task)

    monkeypatch.setattr(FakeWorkspace, "compute_task", compute_slowly)
    if event == "ignored_cancellation":
        monkeypatch.setattr(Session, "cancel_task", lambda *_: None)

    async def run_scenario():
        async with start_workload(seed, [ESCROW], has_stages=True) as workload:
            world, run = workload.world, workload.start(finish_run(workload))
            await wait_until(lambda: delayed)
            started_at = world.loop.now
            if event == "crash":
                await wait_until(lambda: cancelled)
                world.list_machines(ESCROW)[(seed + 1) % 3].crash()
            assert (await run).state == "ready"
            if event == "none":
                assert world.loop.now - started_at < 30
            if event != "crash":
                assert not [text for text in caplog.messages if "moving the tasks" in text]

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS[:4])
@pytest.mark.parametrize("action", ["cancel", "revoke"])
def test_every_node_stops_its_tasks(seed, action, monkeypatch):
    started, closed = slow_tasks(monkeypatch, 10), set()
    close = FakeWorkspace.close
    monkeypatch.setattr(FakeWorkspace, "close", lambda w: closed.add(w.machine) or close(w))

    async def run_scenario():
        async with start_workload(seed, [ESCROW], has_stages=True) as workload:
            world, analyst = workload.world, Analyst(workload.world, REQUESTER)
            await analyst.submit(workload.create_draft())
            await wait_until(lambda: len({machine for machine, _ in started}) == 3)
            officer = workload.officers[OWNERS[0]]
            await (analyst.cancel() if action == "cancel" else officer.revoke(SCOPE))
            await asyncio.sleep(1)
            assert closed == set(world.list_machines(ESCROW))
            counts = len(started), world.counts["tasks"], world.counts["exchanged batches"]
            await asyncio.sleep(60)
            assert (
                len(started),
                world.counts["tasks"],
                world.counts["exchanged batches"],
            ) == counts

    run_simulation(run_scenario())


def test_default_thresholds_ask_a_medium_owner_once_from_each_node():
    async def run_scenario():
        set_thresholds(Thresholds())
        async with start_workload(0, [ESCROW, *OWNERS], has_stages=True) as workload:
            world, requests = workload.world, []
            world.network.request_observers.append(
                lambda caller, callee, request: requests.append((caller, callee.member, request))
            )
            assert (await finish_run(workload)).state == "ready"
            counts = Counter(item[:2] for item in requests if isinstance(item[2], CreateRequestKey))
            assert set(counts.values()) == {1}

    run_simulation(run_scenario())
