"""A gateway queues the runs beyond its capacity, fairly between analysts."""

import asyncio

import pytest

from consentry.consent.messages import RequestApproval, RequestPermit
from consentry.escrow.messages import ExecuteRun
from consentry.model.errors import OverloadedError
from consentry.model.identity import User
from consentry.runs import queue
from consentry.wire.contract import ScheduleDraft
from tests.simulation.alliance.test_conditions import submit_draft
from tests.simulation.alliance.test_escrow_work import slow_computations
from tests.simulation.alliance.test_limits import submit_burst
from tests.simulation.alliance.test_pending_runs import submit_pending_runs
from tests.support.simulator.alliance.scenarios import delay_requests, start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

COLLEAGUE = User("colleague", frozenset({"analyst"}))


async def submit_and_wait(workload, user, wait_seconds):
    [machine] = workload.world.list_machines(REQUESTER)
    gateway, draft = machine.services.gateway, workload.create_draft()
    status = await machine.process.create_task(gateway.submit(user, draft, str(draft.parameters)))
    return await machine.process.create_task(gateway.get_status(user, status.run_id, wait_seconds))


def test_flood_is_queued_and_refused_without_delaying_a_colleague(monkeypatch):
    monkeypatch.setattr(queue, "QUEUED_COUNT_PER_USER_MAX", 10)
    computations = slow_computations(monkeypatch, 3)

    async def run_scenario():
        async with start_workload(0) as workload:
            [gateway] = workload.world.list_machines(REQUESTER)
            delay_requests(workload, ExecuteRun, seconds=1.8)
            run_count = await submit_burst(workload, gateway, queue.NEW_RUN_COUNT_MAX + 9)
            queued = await submit_and_wait(workload, ANALYST, 0.5)
            assert (queued.wait_reasons, queued.events[1:]) == ({REQUESTER: "queue"}, ())
            with pytest.raises(OverloadedError, match="10 of your runs are queued") as error:
                await submit_and_wait(workload, ANALYST, 0)
            assert error.value.retry_after_seconds == 1
            status = await submit_and_wait(workload, COLLEAGUE, 0.5)
            assert REQUESTER not in status.wait_reasons
            await asyncio.sleep(20)
            assert len(computations) == run_count + 2

    run_simulation(run_scenario())


def test_slow_approvals_lower_the_limit_until_they_are_fast_again():
    async def run_scenario():
        async with start_workload(0) as workload:
            [gateway] = workload.world.list_machines(REQUESTER)

            async def is_queued_after_burst():
                assert await submit_burst(workload, gateway, 12) == 12
                status = await submit_and_wait(workload, ANALYST, 0)
                await asyncio.sleep(20)
                return status.wait_reasons == {REQUESTER: "queue"}

            delay_requests(workload, ExecuteRun, seconds=1.8)
            assert not await is_queued_after_burst()
            assert await is_queued_after_burst()
            workload.world.network.get_extra_delay = None
            await is_queued_after_burst()
            assert not await is_queued_after_burst()

    run_simulation(run_scenario())


@pytest.mark.parametrize(("run_count", "is_queued"), [(16, False), (17, True)])
def test_only_a_lasting_congestion_lowers_the_limit(monkeypatch, run_count, is_queued):
    monkeypatch.setattr(queue, "BURST_RUN_COUNT", 16)
    monkeypatch.setattr(queue, "BURST_RUN_COUNT_PER_ESCROW", 100)

    async def run_scenario():
        async with start_workload(0) as workload:
            [gateway] = workload.world.list_machines(REQUESTER)
            delay_requests(workload, ExecuteRun, seconds=1.8)
            assert await submit_burst(workload, gateway, run_count) == run_count
            await asyncio.sleep(20)
            await submit_burst(workload, gateway, 12)
            status = await submit_and_wait(workload, ANALYST, 0)
            assert (status.wait_reasons == {REQUESTER: "queue"}) == is_queued

    run_simulation(run_scenario())


def test_runs_that_have_their_permits_delay_no_new_run(monkeypatch):
    monkeypatch.setattr(queue, "NEW_RUN_COUNT_MAX", 8)
    computations = slow_computations(monkeypatch, 30)

    async def run_scenario():
        async with start_workload(0) as workload:
            [gateway] = workload.world.list_machines(REQUESTER)
            await submit_burst(workload, gateway, 16)
            await asyncio.sleep(4)
            assert len(computations) == 16

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", range(3))
def test_backlog_resumes_a_few_runs_at_a_time_and_delays_no_new_run(monkeypatch, seed):
    computations = slow_computations(monkeypatch, 1)

    async def run_scenario():
        async with start_workload(seed) as workload:
            workload.world.slow_work_probability = (
                0.0  # Each such step adds 0.4 s without a backlog.
            )
            await submit_pending_runs(workload, 100)
            await asyncio.sleep(70)
            await workload.officers[OWNERS[0]].apply_policy(INITIAL_POLICY)
            await asyncio.sleep(5)
            assert 0 < len(computations) <= 5 * queue.RESUMED_RUN_COUNT_MAX
            assert (await submit_and_wait(workload, ANALYST, 1.1)).state == "ready"
            assert len(computations) < 80
            await asyncio.sleep(60)
            assert len(computations) == 101

    run_simulation(run_scenario())


def test_windows_with_slow_approvals_are_no_backlog(monkeypatch):
    computations = slow_computations(monkeypatch, 4)

    async def run_scenario():
        async with start_workload(0) as workload:
            for _ in range(16):
                await submit_draft(workload, schedule=ScheduleDraft("600s"), max_runs=1)
            [gateway] = workload.world.list_machines(REQUESTER)
            await asyncio.sleep(-gateway.environment.get_time() % 600 - 1)
            assert not computations
            delay_requests(workload, RequestApproval, RequestPermit, seconds=3.2)
            await asyncio.sleep(25)
            assert len(computations) == 16

    run_simulation(run_scenario())
