"""Runs that reach all nodes of a member at once stay within its quotas."""

import asyncio
from collections import Counter

import pytest

from consentry.consent.quotas import ReserveRunningSlot, ReserveStream
from consentry.escrow.store.objects import RESULT_GROUP
from consentry.escrow.store.storage_quota import ReserveStorage
from consentry.model.errors import RefusalReason
from consentry.wire.contract import ScheduleDraft
from tests.simulation.alliance.test_liveness import wait_until_finished
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.quotas import apply_quota
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.streams import Stream
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import ESCROW, MEMBERS, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]
STREAM_BYTES = 1200  # As the simulated owner estimates a table


async def submit_runs(workload, run_count, escrows=(ESCROW,), **fields):
    """Submit at every node at once, with `escrows` in alternating order. Return the statuses."""
    gateways = [item for item in workload.world.list_machines(REQUESTER) if item.is_serving]

    async def submit_run(index):
        ordered = escrows[:: 1 if index % 2 else -1]
        draft = workload.create_draft(owners=(OWNER,), escrows=ordered, **fields)
        gateway = gateways[index % len(gateways)]
        submit = gateway.services.gateway.submit
        return await gateway.process.run(submit, ANALYST, draft, str(draft.parameters))

    return await asyncio.gather(*map(submit_run, range(run_count)))


async def count_outcomes(workload, statuses):
    gateway = workload.world.list_machines(REQUESTER)[0]
    finished = asyncio.gather(*(wait_until_finished(gateway, item.run_id) for item in statuses))
    statuses = await workload.world.wait_for(finished, 600, "the runs")
    return Counter(item.reason or item.state for item in statuses)


async def start_quota(workload, member, fault, **limits):
    world = workload.world
    world.staged_bytes = dict.fromkeys(world.staged_bytes, STREAM_BYTES)
    world.storages[OWNER].part_count = 1
    await apply_quota(workload, member, **limits)
    await asyncio.sleep(2)
    first = world.list_machines(member)[0]
    if fault == "crash":
        first.crash()
    elif fault == "version_6":
        for request_type in (ReserveRunningSlot, ReserveStream, ReserveStorage):
            del first.transport.dispatcher._request_types[request_type.tag]


@pytest.fixture
def stream_runs(monkeypatch):
    """Give each stream its estimated size. Return the streams that have sent rows."""
    streams, send = [], Stream.send

    async def send_rows(stream, *arguments):
        streams.append(stream)
        await send(stream, *arguments)

    monkeypatch.setattr(Stream, "send", send_rows)
    monkeypatch.setattr(Stream, "get_byte_count", lambda stream, index: STREAM_BYTES)
    return streams


@pytest.mark.parametrize("fault", [None, "crash", "version_6"])
@pytest.mark.parametrize("seed", range(3))
def test_max_running_holds_across_nodes_and_escrows(seed, fault, monkeypatch):
    compute, jobs, counts = FakeWorkspace.compute, [], []

    async def compute_slowly(workspace, job):
        jobs.append(job)
        counts.append(len(jobs))
        try:
            await asyncio.sleep(3)
            return await compute(workspace, job)
        finally:
            jobs.remove(job)

    async def run_scenario():
        async with start_workload(seed, MEMBERS) as workload:
            await start_quota(workload, OWNER, fault, max_running=2)
            statuses = await submit_runs(workload, 12, (ESCROW, OWNERS[1]))
            assert await count_outcomes(workload, statuses) == {"ready": 12}
            assert max(counts) == 2

    monkeypatch.setattr(FakeWorkspace, "compute", compute_slowly)
    run_simulation(run_scenario())


@pytest.mark.parametrize("fault", [None, "crash", "version_6"])
@pytest.mark.parametrize("run_count", [10, 40])
def test_concurrent_runs_release_as_much_as_sequential_ones(run_count, fault, stream_runs):
    async def run_scenario():
        async with start_workload(0, MEMBERS) as workload:
            await start_quota(workload, OWNER, fault, max_released_bytes_per_day="3kB")
            statuses = await submit_runs(workload, run_count, (ESCROW, OWNERS[1]))
            outcomes = await count_outcomes(workload, statuses)
            assert outcomes == {"ready": 3, RefusalReason.QUOTA_EXCEEDED: run_count - 3}
            assert len(stream_runs) == 3

    run_simulation(run_scenario())


@pytest.mark.parametrize("fault", [None, "crash", "version_6"])
@pytest.mark.parametrize("run_count", [10, 40])
def test_concurrent_runs_store_as_much_as_sequential_ones(run_count, fault):
    async def run_scenario():
        async with start_workload(0, MEMBERS) as workload:
            await start_quota(workload, ESCROW, fault, max_stored_bytes="3")  # A result has 1 byte.
            outcomes = await count_outcomes(workload, await submit_runs(workload, run_count))
            assert outcomes == {"ready": 3, RefusalReason.QUOTA_EXCEEDED: run_count - 3}
            machine = workload.world.list_machines(ESCROW)[1]
            assert len(await machine.process.run(machine.ledger.list_open, RESULT_GROUP)) == 3

    run_simulation(run_scenario())


@pytest.mark.parametrize(
    ("member", "limits"),
    [(OWNER, {"max_released_bytes_per_day": "3kB"}), (ESCROW, {"max_stored_bytes": "3"})],
)
def test_concurrent_windows_wait_without_further_releases(member, limits, stream_runs):
    async def run_scenario():
        async with start_workload(0, MEMBERS) as workload:
            await start_quota(workload, member, None, **limits)
            statuses = await submit_runs(workload, 10, schedule=ScheduleDraft("30s"), max_runs=1)
            await asyncio.sleep(60)
            stream_count = len(stream_runs)
            await asyncio.sleep(120)
            assert len(stream_runs) == stream_count <= 10
            gateway = workload.world.list_machines(REQUESTER)[0]
            get_status = gateway.services.gateway.get_status
            statuses = [await gateway.process.run(get_status, ANALYST, s.run_id) for s in statuses]
            assert sum(item.state == "ready" for item in statuses) == 3
            await apply_quota(workload, member)
            assert await count_outcomes(workload, statuses) == {"ready": 10}

    run_simulation(run_scenario())


def test_byte_quotas_far_from_their_limits_refuse_no_staged_run():
    async def run_scenario():
        async with start_workload(0, MEMBERS, has_stages=True) as workload:
            for member in MEMBERS:
                limits = {"max_released_bytes_per_day": "5TB", "max_stored_bytes": "5TB"}
                await apply_quota(workload, member, **limits)
            runs = (workload.run_analysis(workload.create_draft()) for _ in range(4))
            assert {item.status.state for item in await asyncio.gather(*runs)} == {"ready"}

    run_simulation(run_scenario())
