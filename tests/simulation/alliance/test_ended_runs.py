"""No attempt outlives its run, even if every message about the run's end is lost."""

import asyncio

import pytest

from tests.simulation.alliance.test_escrow_outages import submit_runs
from tests.simulation.alliance.test_escrow_work import finish_run
from tests.simulation.alliance.test_long_inbox import list_links
from tests.simulation.alliance.test_stages import wait_until
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


@pytest.mark.parametrize(("is_cut_off", "seconds_max"), [(False, 0.1), (True, 30)])
def test_superseded_attempt_ends_once_its_run_is_ready(is_cut_off, seconds_max, monkeypatch):
    compute, attempts = FakeWorkspace.compute, []

    async def delay_first_computation(workspace, job):
        attempts.append((workspace.machine, asyncio.current_task()))
        if len(attempts) == 1:
            await asyncio.sleep(900)
        return await compute(workspace, job)

    async def count_running_attempts():
        async with start_workload(0, [ESCROW]) as workload:
            network, run = workload.world.network, workload.start(finish_run(workload))
            await wait_until(lambda: attempts)
            [(machine, _)] = attempts
            network.cut_links = list_links(machine) if is_cut_off else set()
            machine.pause()
            await run
            network.cut_links = set()
            machine.resume()
            await asyncio.sleep(seconds_max)
            return sum(not task.done() for _, task in attempts)

    monkeypatch.setattr(FakeWorkspace, "compute", delay_first_computation)
    assert run_simulation(count_running_attempts()) == 0


@pytest.mark.parametrize("restart_seconds", [0, 2])  # After 2 s, a fence has closed the permit.
def test_cancelled_job_ends_although_the_requester_restarts(restart_seconds, monkeypatch):
    job_tasks = []

    async def compute_endlessly(workspace, job):
        job_tasks.append(asyncio.current_task())
        await asyncio.Event().wait()

    async def count_running_jobs():
        async with start_workload(0) as workload:
            world = workload.world
            [gateway], [escrow] = map(world.list_machines, (REQUESTER, ESCROW))
            [analyst] = await submit_runs(workload, 1)
            await wait_until(lambda: job_tasks)
            world.network.cut_links = {(gateway.node, escrow.node), (escrow.node, gateway.node)}
            await analyst.cancel()
            await asyncio.sleep(restart_seconds)
            gateway.crash()
            await asyncio.sleep(1)
            world.network.cut_links = set()
            await world.boot_all()
            await asyncio.sleep(35)
            running_count = sum(not task.done() for task in job_tasks)
            await workload.officers[OWNERS[0]].revoke(SCOPE)
            return running_count

    monkeypatch.setattr(FakeWorkspace, "compute", compute_endlessly)
    assert run_simulation(count_running_jobs()) == 0
