"""Quotas and listings do not depend on a replica that cannot write, or on one node's memory."""

import asyncio

import pytest

from consentry.ledger.replication.log import LogClient
from consentry.model.errors import RefusalReason, UnavailableError
from consentry.wire.consent import Scope
from consentry.wire.contract import ScheduleDraft
from consentry.wire.operations import EvictionRequest
from tests.simulation.alliance.test_concurrent_quotas import (
    OWNER,
    count_outcomes,
    start_quota,
    stream_runs,  # noqa: F401
    submit_runs,
)
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.quota_scenarios import submit_delayed_run, submit_draft
from tests.support.simulator.alliance.quotas import apply_quota
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import OFFICER
from tests.support.simulator.alliance.workload import ESCROW, MEMBERS, REQUESTER
from tests.support.simulator.runner import run_simulation

pytestmark = pytest.mark.usefixtures("stream_runs")


async def fill_first_disk(workload, member):
    """Return the member's first two machines, once the ledger of the first has failed."""
    full, healthy, *_ = workload.world.list_machines(member)
    full.disk.is_full = True
    await workload.officers[member].revoke(Scope("counterparty", MEMBERS[-1] + "_unused"))
    await asyncio.sleep(2)
    assert full.ledger.get_status().storage_error is not None
    return full, healthy


async def run_once(workload, **fields):
    return await count_outcomes(workload, await submit_runs(workload, 1, **fields))


async def list_hosted_ids(machine):
    objects = await machine.process.run(machine.services.hosted.list_objects, None, None, 100)
    return [item.object_id for item in objects]


async def evict_results(machine):
    request = EvictionRequest(requester=REQUESTER)
    await machine.process.run(machine.services.hosted.evict_objects, OFFICER, request)


@pytest.fixture
def slow_jobs(monkeypatch):
    """Return the workspaces whose job of 20 s has started."""
    compute, workspaces = FakeWorkspace.compute, []

    async def compute_slowly(workspace, job):
        workspaces.append(workspace)
        await asyncio.sleep(20)
        return await compute(workspace, job)

    monkeypatch.setattr(FakeWorkspace, "compute", compute_slowly)
    return workspaces


def test_full_disk_keeps_no_running_slot(slow_jobs):
    async def run_scenario():
        async with start_workload(0, MEMBERS) as workload:
            await start_quota(workload, OWNER, None, max_running=1)
            statuses = await submit_runs(workload, 1)
            await asyncio.sleep(5)
            await fill_first_disk(workload, OWNER)
            statuses += await submit_runs(workload, 3)
            assert await count_outcomes(workload, statuses) == {"ready": 4}

    run_simulation(run_scenario())


def test_released_bytes_count_with_a_full_disk():
    async def run_scenario():
        async with start_workload(0, MEMBERS) as workload:
            await start_quota(workload, OWNER, None, max_released_bytes_per_day="3kB")
            await fill_first_disk(workload, OWNER)
            outcomes = await count_outcomes(workload, await submit_runs(workload, 10))
            assert outcomes == {"ready": 3, RefusalReason.QUOTA_EXCEEDED: 7}

    run_simulation(run_scenario())


@pytest.mark.parametrize("remedy", ["eviction", "higher_limit"])
def test_storage_quota_follows_changes_after_a_full_disk(remedy):
    async def run_scenario():
        async with start_workload(0, MEMBERS) as workload:
            await start_quota(workload, ESCROW, None, max_stored_bytes="1")
            assert await run_once(workload) == {"ready": 1}
            await asyncio.sleep(2)
            _, healthy = await fill_first_disk(workload, ESCROW)
            if remedy == "eviction":
                await evict_results(healthy)
            else:
                await apply_quota(workload, ESCROW, max_stored_bytes="2")
            assert await run_once(workload) == {"ready": 1}
            assert await run_once(workload) == {RefusalReason.QUOTA_EXCEEDED: 1}

    run_simulation(run_scenario())


@pytest.mark.parametrize("fault", ["full_disk", "failed_pull"])
def test_stale_node_lists_and_evicts_the_stored_objects(fault, monkeypatch):
    async def fail_pull(client):
        raise UnavailableError("the pull timed out")

    async def run_scenario():
        async with start_workload(0, MEMBERS) as workload:
            await run_once(workload)
            await asyncio.sleep(2)
            stale, healthy = await fill_first_disk(workload, ESCROW)
            await evict_results(healthy)
            await run_once(workload)
            expected_ids = await list_hosted_ids(healthy)
            assert len(expected_ids) == 1
            if fault == "failed_pull":
                monkeypatch.setattr(LogClient, "pull", fail_pull)
                stale.disk.is_full = False
                while stale.ledger.get_status().storage_error is not None:
                    await asyncio.sleep(0.01)
            assert await list_hosted_ids(stale) == expected_ids
            await evict_results(stale)
            assert await list_hosted_ids(stale) == await list_hosted_ids(healthy) == []

    run_simulation(run_scenario())


def test_full_node_lists_no_withdrawn_review():
    async def run_scenario():
        async with start_workload(0, MEMBERS) as workload:
            analyst = await submit_draft(workload, owners=(OWNER,), purpose="research")
            await workload.officers[REQUESTER].approve(analyst.status.contract_id)
            await asyncio.sleep(5)
            full = workload.world.list_machines(OWNER)[0]
            assert await full.process.run(full.services.listing.list_pending, OFFICER)
            await fill_first_disk(workload, OWNER)
            await analyst.cancel()
            await asyncio.sleep(5)
            assert not await full.process.run(full.services.listing.list_pending, OFFICER)

    run_simulation(run_scenario())


@pytest.mark.parametrize("kind", ["contract", "purpose"])
def test_full_node_previews_a_contract_that_waits_for_a_quota(kind):
    async def run_scenario():
        async with start_workload(0, MEMBERS) as workload:
            full, _ = await fill_first_disk(workload, OWNER)
            limits = {"max_proposals_per_hour": 1}
            analyst = await submit_delayed_run(workload, OWNER, limits, "research")
            contract_id = analyst.status.contract_id
            scope = Scope(kind, contract_id if kind == "contract" else "research")
            preview = await full.process.run(full.services.revocations.preview, OFFICER, scope)
            assert contract_id in dict(preview.pending_contracts)

    run_simulation(run_scenario())


@pytest.mark.parametrize("fields", [{}, {"schedule": ScheduleDraft("5s"), "max_runs": 1}])
@pytest.mark.parametrize("fault", ["quota_node_crash", "long_outage"])
def test_retry_is_not_stopped_by_its_own_bytes(fault, fields, slow_jobs):
    async def run_scenario():
        async with start_workload(0, MEMBERS) as workload:
            world = workload.world
            await start_quota(workload, OWNER, None, max_released_bytes_per_day="1kB")
            statuses = await submit_runs(workload, 1, **fields)
            await asyncio.sleep(15)
            assert len(slow_jobs) == 1
            for machine in world.list_machines(ESCROW):
                machine.crash()
            if fault == "quota_node_crash":
                world.list_machines(OWNER)[0].crash()
            await asyncio.sleep(120 if fault == "long_outage" else 1)
            await world.boot_all()
            assert await count_outcomes(workload, statuses) == {"ready": 1}
            assert len(slow_jobs) > 1
            assert await run_once(workload) == {RefusalReason.QUOTA_EXCEEDED: 1}

    run_simulation(run_scenario())
