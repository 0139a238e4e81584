"""Outages leave no permit open, and closing costs calls per peer, not per permit."""

import asyncio

import pytest
from msgspec.structs import replace

from consentry.consent.messages import RequestPermit
from consentry.consent.permits.open_permits import PERMIT_GROUP, get_permit_key
from consentry.ledger.interface import Record
from consentry.model.encoding import encode
from consentry.model.errors import OverloadedError
from consentry.model.identity import NodeId
from consentry.protocol.issuing import OPEN_ATTEMPT_COUNT_MAX
from consentry.wire.records import PermitRecord
from tests.simulation.alliance.test_delegation import count_requests, submit_draft
from tests.simulation.alliance.test_escrow_work import slow_computations
from tests.simulation.alliance.test_liveness import cut_links
from tests.support.simulator.alliance.outages import (
    list_open_permits,
    run_outage,
    wait_for_closed_permits,
)
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

SEEDS = range(4)


async def compute_result(workload):
    """Return a finished analysis, and the permits of its first owner by attempt kind."""
    world, records = workload.world, {}
    owner = world.list_machines(OWNERS[0])[0]

    def keep_records(name, machines):
        records.update({item.attempt.kind: item for item in list_open_permits(owner)})

    world.event_listeners.append(keep_records)
    analyst = await workload.run_analysis(workload.create_draft())
    world.event_listeners.remove(keep_records)
    await asyncio.sleep(10)
    await wait_for_closed_permits(world, 60)
    return analyst, records


async def append_copies(machine, permit, count, **changes):
    """Store open permits of `count` attempts that are like that of `permit`, and have ended."""
    attempts = [replace(permit.attempt, nonce=str(index), **changes) for index in range(count)]
    records = [
        Record(
            get_permit_key(attempt.attempt_id, "variant"),
            encode(PermitRecord(attempt, ())),
            machine.get_time(),
            PERMIT_GROUP,
        )
        for attempt in attempts
    ]
    await machine.process.create_task(machine.ledger.append(records))


@pytest.mark.parametrize("seed", range(6))
def test_clients_that_wait_for_an_escrow_cause_no_permit(seed):
    async def run_scenario():
        async with start_workload(seed, [ESCROW]) as workload:
            world = workload.world
            await compute_result(workload)
            counts = count_requests(world, OWNERS[0])
            outage = asyncio.ensure_future(run_outage(workload, ESCROW, 30))
            await asyncio.sleep(20)
            assert counts["RequestPermit"] == 0
            await world.wait_for(workload.officers[OWNERS[0]].revoke(SCOPE), 1, "the revocation")
            await outage

    run_simulation(run_scenario())


@pytest.mark.parametrize("member", [ESCROW, OWNERS[1]])
def test_clients_that_wait_for_a_member_with_full_disks_stop_causing_permits(member):
    async def run_scenario():
        async with start_workload(0, [member]) as workload:
            world = workload.world
            analyst, _ = await compute_result(workload)
            for machine in world.list_machines(member):
                machine.disk.is_full = True
            fetch = workload.start(analyst.fetch_result(REQUESTER))
            await asyncio.sleep(5)  # A write has failed.
            counts = count_requests(world, OWNERS[0])
            await asyncio.sleep(30)
            assert (counts["RequestPermit"], fetch.done()) == (0, False)
            for machine in world.list_machines(member):
                machine.disk.is_full = False
            assert await world.wait_for(fetch, 60, "the fetch")
            await wait_for_closed_permits(world, 60)

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("event", ["Permit", "batch", "compute"])
def test_permits_of_a_holder_that_never_returns_are_closed(seed, event):
    async def run_scenario():
        async with start_workload(seed, [ESCROW]) as workload:
            world, holders = workload.world, []
            world.network.request_observers.append(
                lambda caller, _, request: (
                    isinstance(request, RequestPermit) and holders.append(world.machines[caller])
                )
            )
            workload.add_trigger(event, 1, lambda _: world.loop.call_soon(holders[0].crash))
            analyst = await workload.run_analysis(workload.create_draft())
            assert analyst.status.state == "ready"
            assert not holders[0].is_up
            await wait_for_closed_permits(world, 60)

    run_simulation(run_scenario())


def test_sweep_spares_an_attempt_that_another_node_of_the_issuer_reaches(monkeypatch):
    started = slow_computations(monkeypatch, 90)

    async def run_scenario():
        async with start_workload(0, OWNERS[:1]) as workload:
            world = workload.world
            await submit_draft(workload)
            await asyncio.sleep(3)
            cut_links(world, world.list_machines(OWNERS[0])[2], [ESCROW])
            counts = count_requests(world, OWNERS[1])
            await asyncio.sleep(80)
            assert (len(started), counts["FenceAttempts"]) == (1, 0)
            assert all(map(list_open_permits, world.list_machines(OWNERS[0])))
            world.network.cut_links.clear()

    run_simulation(run_scenario())


def test_permit_that_stays_open_keeps_no_other_open_and_never_times_out():
    async def run_scenario():
        async with start_workload(0) as workload:
            world = workload.world
            _, permits = await compute_result(workload)
            [owner], [escrow] = world.list_machines(OWNERS[0]), world.list_machines(ESCROW)
            escrow.crash()
            await append_copies(owner, permits["execution"], 10)
            await append_copies(owner, permits["delivery"], 600, holder=escrow.node)
            counts = count_requests(world, ESCROW)
            await asyncio.sleep(3600)
            assert [item.attempt.kind for item in list_open_permits(owner)] == ["delivery"] * 600
            assert counts.total() < 3600
            await world.boot_all()
            await wait_for_closed_permits(world, 15)

    run_simulation(run_scenario())


@pytest.mark.parametrize("kind", ["execution", "delivery"])
def test_backlog_is_closed_in_batches(kind):
    async def run_scenario():
        async with start_workload(0, [ESCROW]) as workload:
            world = workload.world
            _, permits = await compute_result(workload)
            [owner] = world.list_machines(OWNERS[0])
            await append_copies(owner, permits[kind], 2048)
            counts = count_requests(world, ESCROW)
            await wait_for_closed_permits(world, 12)
            assert counts["StopAttempts"] + counts["FenceAttempts"] == 2048 // 256
            assert counts["LedgerBatch"] < 100

    run_simulation(run_scenario())


def test_open_permits_are_limited_for_each_run_and_holder():
    async def run_scenario():
        async with start_workload(0, [REQUESTER]) as workload:
            world = workload.world
            _, permits = await compute_result(workload)

            async def request_permits(machine, count):
                attempt = replace(permits["delivery"].attempt, holder=machine.node)
                requests = (RequestPermit(replace(attempt, nonce=str(n))) for n in range(count))
                calls = [machine.transport.call(NodeId(OWNERS[0], 0), item) for item in requests]
                replies = await asyncio.gather(*calls, return_exceptions=True)
                errors = [reply for reply in replies if isinstance(reply, Exception)]
                assert all(isinstance(error, OverloadedError) for error in errors)
                return count - len(errors)

            first, second, _ = world.list_machines(REQUESTER)
            count = OPEN_ATTEMPT_COUNT_MAX
            assert await first.process.create_task(request_permits(first, count + 50)) == count
            assert await second.process.create_task(request_permits(second, 1)) == 1
            await wait_for_closed_permits(world, 15)

    run_simulation(run_scenario())
