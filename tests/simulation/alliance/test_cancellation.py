"""A cancellation also ends the work of a run that no permit covers yet."""

import asyncio

import pytest

from consentry.escrow import admission
from consentry.escrow.attempts import AttemptRunner
from consentry.wire.contract import Conditions
from tests.simulation.alliance.test_escrow_work import slow_computations
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.users import Analyst
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


@pytest.mark.parametrize("has_stages", [False, True], ids=["whole", "stages"])
def test_queued_work_of_a_cancelled_run_never_starts(has_stages, monkeypatch):
    computations = slow_computations(monkeypatch, 100)
    run_attempt, cancelled_ids, late_run_ids = AttemptRunner.run_attempt, set(), []

    def record_attempt(runner, entry, request, *arguments, **options):
        if request.run_id in cancelled_ids:
            late_run_ids.append(request.run_id)
        return run_attempt(runner, entry, request, *arguments, **options)

    monkeypatch.setattr(AttemptRunner, "run_attempt", record_attempt)
    monkeypatch.setattr(admission, "_SMALL_ATTEMPT_COUNT", 4)

    async def run_scenario():
        async with start_workload(0, has_stages=has_stages) as workload:
            analysts = [Analyst(workload.world, REQUESTER) for _ in range(20)]
            for analyst in analysts:
                await analyst.submit(workload.create_draft())
            await asyncio.sleep(20)
            assert 0 < len(computations) < len(analysts)  # The others are queued
            for analyst in reversed(analysts):
                await analyst.cancel()
                cancelled_ids.add(analyst.status.run_id)
                await asyncio.sleep(1)
            await asyncio.sleep(20)
            assert late_run_ids == []

    run_simulation(run_scenario())


@pytest.mark.parametrize("action", ["cancel", "revoke"])
def test_owner_stops_counting_rows_for_a_precondition(action):
    counting_tasks = []

    async def count_endlessly(scan):
        counting_tasks.append(asyncio.current_task())
        await asyncio.Event().wait()

    async def run_scenario():
        async with start_workload(0) as workload:
            [owner] = workload.world.list_machines(OWNERS[0])
            owner.engine.count_rows = count_endlessly
            analyst = Analyst(workload.world, REQUESTER)
            conditions = Conditions(pre=("input.row_count >= 1",))
            await analyst.submit(workload.create_draft(owners=OWNERS[:1], conditions=conditions))
            await asyncio.sleep(5)
            assert [task.done() for task in counting_tasks] == [False]
            officer = workload.officers[OWNERS[0]]
            await (analyst.cancel() if action == "cancel" else officer.revoke(SCOPE))
            await asyncio.sleep(1)
            assert [task.done() for task in counting_tasks] == [True]

    run_simulation(run_scenario())
