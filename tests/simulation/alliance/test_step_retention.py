"""No result derives from a saved step that was read after its retention."""

import asyncio
from unittest import mock

import pytest

from consentry.escrow.admission import Reservation
from consentry.wire.contract import ReuseDraft
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.storage import FakeStorage
from tests.support.simulator.alliance.workload import ESCROW
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

RETENTION_SECONDS = 15
QUEUES = [
    pytest.param(Reservation, "admit_attempt", False, id="admission"),
    pytest.param(Reservation, "reserve_memory", False, id="memory"),
    pytest.param(FakeWorkspace, "compute", False, id="worker"),
    pytest.param(Reservation, "reserve_slots", True, id="stage"),
]


async def is_step_reused(queue_class, method_name, has_stages, queue_seconds):
    """The run finds the step, and then waits in `method_name` for `queue_seconds`."""
    async with start_workload(0, [ESCROW], has_stages) as workload:
        reuse, loop = ReuseDraft(("joined",), f"{RETENTION_SECONDS}s"), workload.world.loop
        await workload.run_analysis(workload.create_draft(reuse=reuse), 0)
        method, admission_time = getattr(queue_class, method_name), loop.now + queue_seconds

        async def call_late(*arguments):
            await asyncio.sleep(admission_time - loop.now)
            return await method(*arguments)

        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(queue_class, method_name, call_late)
            analyst = await workload.run_analysis(workload.create_draft())
        assert analyst.status.state == "ready"
        return bool(analyst.status.reused_intermediates)


@pytest.mark.parametrize(("queue_class", "method_name", "has_stages"), QUEUES)
def test_queued_run_recomputes_a_step_that_expires(queue_class, method_name, has_stages):
    def run_scenario(queue_seconds):
        return run_simulation(is_step_reused(queue_class, method_name, has_stages, queue_seconds))

    assert run_scenario(RETENTION_SECONDS - 5)
    assert not run_scenario(RETENTION_SECONDS + 5)
    edit = Edit("escrow.store.objects:check_retention", "step.expires_at <= now", "False")
    with apply_mutation([edit]):
        assert run_scenario(RETENTION_SECONDS + 5)


def test_result_from_an_expired_step_is_deleted(monkeypatch):
    compute, delete, results, deleted_blobs = FakeWorkspace.compute, FakeStorage.delete, [], []

    async def record_result(workspace, job):
        output = await compute(workspace, job)
        if job.saved_steps:
            results.append(output.result)
        return output

    async def record_deletion(storage, blob):
        await delete(storage, blob)
        deleted_blobs.append(blob)

    monkeypatch.setattr(FakeWorkspace, "compute", record_result)
    monkeypatch.setattr(FakeStorage, "delete", record_deletion)
    run_simulation(is_step_reused(FakeWorkspace, "compute", False, RETENTION_SECONDS + 5))
    assert results
    assert all(blob in deleted_blobs for blob in results)


async def is_expired_step_a_candidate():
    async with start_workload(0) as workload:
        reuse = ReuseDraft(("joined",), f"{RETENTION_SECONDS}s")
        await workload.run_analysis(workload.create_draft(reuse=reuse), 0)
        await asyncio.sleep(RETENTION_SECONDS)
        engine = workload.world.list_machines(ESCROW)[0].engine
        with mock.patch.object(engine, "create_reuse_plan", wraps=engine.create_reuse_plan) as spy:
            await workload.run_analysis(workload.create_draft())
        return spy.called


def test_run_does_not_select_an_expired_step():
    """`check_retention` hides the removal of this check from the checker."""
    assert not run_simulation(is_expired_step_a_candidate())
    edit = Edit("escrow.store.saved_steps:SavedSteps.find_reuse", "item.expires_at > now", "True")
    with apply_mutation([edit]):
        assert run_simulation(is_expired_step_a_candidate())
