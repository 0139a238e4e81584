"""Nodes that wait for a core repeat no driver and no job."""

import asyncio
import itertools
from unittest import mock

import pytest

from consentry.runs.driver import Driver
from tests.simulation.alliance.test_escrow_work import slow_computations
from tests.simulation.alliance.test_liveness import submit_at_node, wait_until_finished
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.workload import ESCROW, REQUESTER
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


@pytest.mark.parametrize("seed", range(3))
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
