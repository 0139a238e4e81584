"""An escrow runs no unchecked SQL, and repeats no finished work."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from consentry.model.errors import DiskWriteError, RefusalReason
from consentry.protocol import issuing
from consentry.wire.contract import Conditions, ReuseDraft
from tests.simulation.alliance.test_disclosure import call_escrow, record_execution_requests
from tests.simulation.alliance.test_liveness import submit_at_node, wait_until_finished
from tests.support.simulator.alliance import planner
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.scenarios import pause_machine, start_workload
from tests.support.simulator.alliance.second_result import fetch_second_result
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

TIMEOUT_SECONDS = 120
SEEDS = range(6)


async def finish_run(workload):
    [driver] = workload.world.list_machines(REQUESTER)
    run_id = (await submit_at_node(workload, driver)).run_id
    finished = wait_until_finished(driver, run_id)
    return await workload.world.wait_for(finished, TIMEOUT_SECONDS, "the run")


def slow_computations(monkeypatch, seconds):
    """Return the list of the node and job of each computation that starts."""
    compute, started = FakeWorkspace.compute, []

    async def compute_slowly(workspace, job):
        started.append((workspace.machine, job))
        await asyncio.sleep(seconds)
        return await compute(workspace, job)

    monkeypatch.setattr(FakeWorkspace, "compute", compute_slowly)
    return started


def test_requester_cannot_repeat_a_successful_computation():
    async def run_scenario():
        async with start_workload(0) as workload:
            requests = record_execution_requests(workload.world)
            await workload.run_analysis(workload.create_draft())
            # A dishonest requester's member grants permits for a run that has finished.
            with mock.patch.object(issuing, "_check_outcome"):
                replies = [await call_escrow(workload.world, REQUESTER, requests[0]) for _ in "ab"]
            assert replies[0].result == replies[1].result is not None
            assert workload.world.counts["computations"] == 1

    run_simulation(run_scenario())


def test_escrow_runs_its_own_plan_and_not_the_requesters(monkeypatch):
    started, altered_plans = slow_computations(monkeypatch, 0), []

    async def create_altered_plan(request):
        plan = planner.create_plan(request)
        query = replace(plan.queries[0], sql="FROM secret LIMIT 3")
        altered_plans.append(replace(plan, queries=(query,)))
        return altered_plans[-1]

    async def run_scenario():
        async with start_workload(0) as workload:
            workload.may_reject = False
            [machine] = workload.world.list_machines(REQUESTER)
            machine.engine.create_plan = create_altered_plan
            analyst = await workload.run_analysis(workload.create_draft(owners=(REQUESTER,)))
            assert analyst.status.state == "ready"

    run_simulation(run_scenario())
    [(_, job)] = started
    assert altered_plans
    assert "FROM secret" not in repr(job)


@pytest.mark.parametrize("altered_part", ["plan", "postcondition"])
def test_escrow_checks_the_sql_of_a_requester_that_is_its_only_approver(altered_part):
    async def create_altered_plan(request):
        plan = planner.create_plan(request)
        return replace(plan, fragments=plan.fragments * 2)

    async def run_scenario():
        async with start_workload(0) as workload:
            world, conditions = workload.world, Conditions()
            workload.may_reject = False
            world.checker.dishonest_member = REQUESTER
            [machine] = world.list_machines(REQUESTER)
            if altered_part == "plan":
                machine.engine.create_plan = create_altered_plan
            else:
                machine.engine.check_postconditions = mock.AsyncMock()
                conditions = Conditions(post=("FROM secret",))
            draft = workload.create_draft(owners=(REQUESTER,), conditions=conditions)
            analyst = await workload.run_analysis(draft)
            assert analyst.status.reason is RefusalReason.EXECUTION_FAILED
            assert world.counts["computations"] == world.counts["released batches"] == 0

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("has_stages", [False, True])
def test_false_silence_does_not_repeat_a_large_job(seed, has_stages, monkeypatch):
    started = slow_computations(monkeypatch, 20)

    async def run_scenario():
        async with start_workload(seed, [ESCROW], has_stages) as workload:
            world = workload.world
            if not has_stages:
                world.staged_bytes = dict.fromkeys(world.staged_bytes, 1 << 29)
            requests = record_execution_requests(world)
            run = workload.start(finish_run(workload))
            await asyncio.sleep(5)
            # The driver hears nothing of the node for 2 s, as behind a saturated link.
            [driver] = world.list_machines(REQUESTER)
            request_count = len(requests)
            world.network.cut_links |= {(m.node, driver.node) for m in world.list_machines(ESCROW)}
            world.network.report_change()
            await asyncio.sleep(2)
            world.network.cut_links.clear()
            assert (await run).state == "ready"
            assert len(requests) > request_count

    run_simulation(run_scenario())
    assert len(started) == 1


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("has_stages", [False, True])
def test_run_is_refused_when_staging_fills_every_disk(seed, has_stages, monkeypatch):
    pull = FakeWorkspace.pull

    async def fill_disk(workspace, *arguments):
        part = await pull(workspace, *arguments)
        if not has_stages or b"EncryptedRequest" in arguments[1]:  # A request for buckets
            raise DiskWriteError("no space left")
        return part

    async def run_scenario():
        async with start_workload(seed, [ESCROW, *OWNERS], has_stages) as workload:
            status = await finish_run(workload)
            assert status.reason is RefusalReason.EXECUTION_FAILED
            assert "disk space" in status.message

    monkeypatch.setattr(FakeWorkspace, "pull", fill_disk)
    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS)
def test_recomputation_on_a_full_disk_is_not_repeated_for_a_silent_holder(seed, monkeypatch):
    attempted_nodes = []

    async def fill_disk(workspace, job):
        attempted_nodes.append(workspace.machine.node)
        raise DiskWriteError("no space left")

    async def run_scenario():
        async with start_workload(seed, [ESCROW]) as workload:
            world = workload.world
            await workload.run_analysis(workload.create_draft(reuse=ReuseDraft(("joined",), "1h")))
            await asyncio.sleep(5)
            holder = next(m for m in world.list_machines(ESCROW) if m.step_store.piece_ids)
            monkeypatch.setattr(FakeWorkspace, "compute", fill_disk)
            pause_machine(workload, holder, 60)
            run = workload.start(finish_run(workload))
            await asyncio.sleep(50)
            assert len(attempted_nodes) == len(set(attempted_nodes)) == 2
            status = await run
            assert status.reason is RefusalReason.EXECUTION_FAILED
            assert "disk space" in status.message

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS)
def test_escrow_delivers_no_second_result(seed):
    run_simulation(fetch_second_result(seed))
