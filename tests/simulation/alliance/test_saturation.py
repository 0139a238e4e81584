"""Nodes that wait for a core repeat no driver and no job."""

import asyncio
import itertools
from unittest import mock

import pytest

from consentry.consent.messages import EndDelivery, StopAttempts
from consentry.runs.driver import Driver
from tests.simulation.alliance.test_coverage import get_machine, open_fetch
from tests.simulation.alliance.test_delegation import count_requests, submit_draft
from tests.simulation.alliance.test_escrow_work import slow_computations
from tests.simulation.alliance.test_liveness import submit_at_node, wait_until_finished
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.outages import wait_for_closed_permits
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

RUN_COUNT = 50


async def deschedule_in_turn(machines, random):
    """One at a time, since the simulated blob store does not wait for a paused majority."""
    for machine in itertools.cycle(machines):
        machine.pause()
        try:
            await asyncio.sleep(random.uniform(0.2, 0.3))
        finally:
            machine.resume()


@pytest.mark.parametrize("seed", range(16))
@pytest.mark.parametrize("members", [[REQUESTER], [ESCROW], [REQUESTER, ESCROW]], ids="+".join)
def test_brief_silences_repeat_no_driver_or_job(members, seed, monkeypatch):
    computations = slow_computations(monkeypatch, 3)
    drive_run = mock.create_autospec(Driver.drive_run, side_effect=Driver.drive_run)
    monkeypatch.setattr(Driver, "drive_run", drive_run)

    async def run_scenario():
        async with start_workload(seed, [REQUESTER, ESCROW]) as workload:
            world = workload.world
            gateways = world.list_machines(REQUESTER)

            async def run_analysis(index):
                await asyncio.sleep(index / 10)
                run_id = (await submit_at_node(workload, gateways[0], str(index))).run_id
                assert (await wait_until_finished(gateways[1], run_id)).state == "ready"

            schedulers = [
                asyncio.create_task(deschedule_in_turn(machines, world.network.random))
                for machines in map(world.list_machines, members)
            ]
            await asyncio.gather(*map(run_analysis, range(RUN_COUNT)))
            for scheduler in schedulers:
                scheduler.cancel()
            assert (drive_run.call_count, len(computations)) == (RUN_COUNT, RUN_COUNT)

    run_simulation(run_scenario())


def test_slow_answers_to_the_sweep_fence_no_live_attempt(monkeypatch):
    computations = slow_computations(monkeypatch, 60)

    def delay_probe(source, destination, request, is_reply):
        return 12.0 if isinstance(request, StopAttempts) and is_reply else 0.0

    async def run_scenario():
        async with start_workload(0) as workload:
            workload.world.network.get_extra_delay = delay_probe
            counts = count_requests(workload.world, OWNERS[0])
            await submit_draft(workload)
            await asyncio.sleep(55)
            assert (counts["FenceAttempts"], len(computations)) == (0, 1)

    run_simulation(run_scenario())


def test_holder_that_waits_for_inputs_is_not_probed(monkeypatch):
    pull = FakeWorkspace.pull

    async def pull_slowly(workspace, *arguments, **options):
        await asyncio.sleep(60)
        return await pull(workspace, *arguments, **options)

    monkeypatch.setattr(FakeWorkspace, "pull", pull_slowly)

    async def run_scenario():
        async with start_workload(0) as workload:
            await submit_draft(workload)
            await asyncio.sleep(10)
            counts = count_requests(workload.world, ESCROW)
            await asyncio.sleep(40)
            assert counts["StopAttempts"] == 0

    run_simulation(run_scenario())


def test_each_node_pings_one_other_while_runs_are_open(monkeypatch):
    slow_computations(monkeypatch, 60)

    async def run_scenario():
        async with start_workload(0, [REQUESTER]) as workload:
            gateways = workload.world.list_machines(REQUESTER)
            await submit_at_node(workload, gateways[0], "key")
            await asyncio.sleep(10)
            counts = count_requests(workload.world, REQUESTER, REQUESTER)
            await asyncio.sleep(20)
            assert 0 < counts["Ping"] <= 10 * (len(gateways) - 1)

    run_simulation(run_scenario())


def test_sweep_does_not_fence_a_delivery_whose_permits_are_returning():
    def delay_return(source, destination, request, is_reply):
        return 3.0 if isinstance(request, EndDelivery) and not is_reply else 0.0

    async def run_scenario(download_seconds):
        async with start_workload(0) as workload:
            fetch = await open_fetch(
                workload, await workload.run_analysis(workload.create_draft(), 0)
            )
            workload.world.network.get_extra_delay = delay_return
            counts = count_requests(workload.world, ESCROW)
            await asyncio.sleep(download_seconds)
            await get_machine(workload, REQUESTER).process.create_task(close_fetch(fetch))
            await wait_for_closed_permits(workload.world, 12)
            return counts["FenceAttempts"]

    async def close_fetch(fetch):
        fetch.close()

    assert [run_simulation(run_scenario(seconds)) for seconds in (6, 8, 10)] == [0, 0, 0]
