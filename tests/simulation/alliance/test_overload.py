"""Resets, full queues and long waits evict no node that answers pings, and repeat no release."""

import asyncio
from collections import Counter
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from consentry.consent.messages import ReportAttempts
from consentry.escrow.messages import ExecuteRun
from consentry.escrow.stages.messages import JoinRun, RenewSession, RunTask
from consentry.escrow.stages.session import Session
from consentry.escrow.stages.shuffle_blocks import ShuffleBlockStore
from consentry.model.errors import OverloadedError
from consentry.runtime import priority
from tests.simulation.alliance.test_escrow_outages import submit_runs
from tests.simulation.alliance.test_escrow_work import finish_run, slow_computations
from tests.simulation.alliance.test_stages import slow_tasks, wait_until
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.streams import Stream
from tests.support.simulator.alliance.workload import ESCROW, OWNERS
from tests.support.simulator.runner import run_simulation


def delay_requests(*request_types):
    def inject_delay(world, monkeypatch):
        world.network.get_extra_delay = lambda source, destination, request, is_reply: (
            11.0 if isinstance(request, request_types) and is_reply else 0.0
        )

    return inject_delay


def reset_connections(request_type, delay_seconds):
    """Reset the connection of each node's first three such calls."""

    def inject_resets(world, monkeypatch):
        network, counts = world.network, Counter()

        def reset_connection(caller, callee, request):
            if isinstance(request, request_type) and caller != callee:
                counts[callee] += 1
                if counts[callee] <= 3:
                    key = network.transports[caller], network.transports[callee], False
                    world.loop.call_later(delay_seconds, network.reset_connection, key)

        network.request_observers.append(reset_connection)

    return inject_resets


def refuse_calls(owner_class, name):
    """Raise `OverloadedError` in each instance's first 10 s of calls."""

    def inject_overload(world, monkeypatch):
        method, start_times = getattr(owner_class, name), {}

        async def refuse_call(instance, *arguments):
            if world.loop.now < start_times.setdefault(instance, world.loop.now) + 10:
                raise OverloadedError("the node is at capacity")
            return await method(instance, *arguments)

        monkeypatch.setattr(owner_class, name, refuse_call)

    return inject_overload


def refuse_releases(world, monkeypatch):
    """Every replica of an owner refuses the first 10 s of requests for buckets."""
    serve, start_times = Stream._serve, {}

    async def refuse_stream(stream, engine):
        if stream.is_disclosure:
            start_time = start_times.setdefault(stream.sender.node.member, world.loop.now)
            if world.loop.now < start_time + 10:
                handler = AsyncMock(side_effect=OverloadedError("the node is sending 2048 streams"))
                engine = SimpleNamespace(handler=handler, streams=engine.streams)
        await serve(stream, engine)

    monkeypatch.setattr(Stream, "_serve", refuse_stream)


def reset_shuffle_streams(world, monkeypatch):
    send_blocks, counts = ShuffleBlockStore.send_blocks, Counter()

    async def reset_stream(store, stream, groups, priority):
        counts[groups] += 1
        if counts[groups] <= 2:
            stream.reset()
        await send_blocks(store, stream, groups, priority)

    monkeypatch.setattr(ShuffleBlockStore, "send_blocks", reset_stream)


LOADS = {
    "queued_joins": delay_requests(JoinRun),
    "queued_renewals": delay_requests(RenewSession, RunTask),
    "queued_heartbeats": delay_requests(ReportAttempts),
    "reset_joins": reset_connections(JoinRun, 0.0),
    "reset_renewals": reset_connections(RenewSession, 0.0),
    "reset_executions": reset_connections(ExecuteRun, 2.0),
    "reset_shuffles": reset_shuffle_streams,
    "full_memory_queue": refuse_calls(Session, "_run_stage"),
    "full_owner_queues": refuse_releases,
    "full_shuffle_queue": refuse_calls(ShuffleBlockStore, "send_blocks"),
}


def list_moves(caplog):
    return [text for text in caplog.messages if text.startswith(("moving the tasks", "omitting"))]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("load", LOADS)
def test_load_evicts_no_node_and_repeats_no_release(load, seed, monkeypatch, caplog):
    slow_tasks(monkeypatch, 10)

    async def run_scenario():
        async with start_workload(seed, [ESCROW, *OWNERS], has_stages=True) as workload:
            world, attempts = workload.world, []
            LOADS[load](world, monkeypatch)
            world.network.request_observers.append(
                lambda caller, callee, request: attempts.append(getattr(request, "attempt", None))
            )
            assert (await finish_run(workload)).state == "ready"
            assert list_moves(caplog) == []
            holders = {i.nonce: i.holder for i in attempts if i and i.kind == "execution"}
            assert sorted(holders.values()) == [
                machine.node for machine in world.list_machines(ESCROW)
            ]
            shares = Counter()
            for item, count in world.released_slices.items():
                shares[item.path] += count / item.hash_share[2]
            assert list(shares.values()) == pytest.approx([1] * len(shares))

    run_simulation(run_scenario())


@pytest.mark.parametrize(("fault", "seconds_max"), [("crash", 0.7), ("pause", 4.7)])
def test_failed_worker_is_evicted_in_time(fault, seconds_max, monkeypatch, caplog):
    started = slow_tasks(monkeypatch, 10)

    async def run_scenario():
        async with start_workload(0, [ESCROW], has_stages=True) as workload:
            world, workers = workload.world, []
            world.network.request_observers.append(
                lambda caller, callee, request: type(request) is RunTask and workers.append(callee)
            )
            run = workload.start(finish_run(workload))
            await wait_until(lambda: started and workers)
            getattr(world.machines[workers[0]], fault)()
            await asyncio.sleep(seconds_max)
            assert len(list_moves(caplog)) == 1
            assert (await run).state == "ready"

    run_simulation(run_scenario())


def test_concurrent_staged_runs_release_each_row_once(monkeypatch):
    run_count = 6

    async def count_releases():
        async with start_workload(0, [ESCROW], has_stages=True) as workload:
            analysts = await submit_runs(workload, run_count)
            await asyncio.gather(*(workload.follow_run(analyst, 0) for analyst in analysts))
            shares = Counter()
            for item, count in workload.world.released_slices.items():
                shares[item.path] += count / item.hash_share[2]
            return max(shares.values())

    slow_tasks(monkeypatch, 1)
    monkeypatch.setattr(priority, "_QUEUE_SIZE_PER_REQUESTER", 4)
    assert run_simulation(count_releases()) == pytest.approx(run_count)


@pytest.mark.parametrize("seed", range(3))
def test_reset_of_a_drivers_connection_repeats_no_job(seed, monkeypatch):
    computations = slow_computations(monkeypatch, 10)

    async def run_scenario():
        async with start_workload(seed, [ESCROW]) as workload:
            LOADS["reset_executions"](workload.world, monkeypatch)
            assert (await finish_run(workload)).state == "ready"
            assert len(computations) == 1

    run_simulation(run_scenario())
