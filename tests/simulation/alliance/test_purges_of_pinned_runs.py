"""A purge refuses no run that has released nothing."""

import asyncio
from datetime import UTC, datetime

import pytest

from consentry.escrow.messages import ExecuteRun
from consentry.wire.contract import ScheduleDraft
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.quota_scenarios import OWNER, submit_draft, wait_for_outcome
from tests.support.simulator.alliance.quotas import apply_quota
from tests.support.simulator.alliance.scenarios import delay_requests, start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a run is pinned only once")
@pytest.mark.parametrize("wait", ["escrow", "officer"])
def test_pinned_run_continues_after_a_purge(wait):
    """A window has its approvals but no permit, or an ordinary run waits for another officer."""

    async def run_scenario():
        async with start_workload(0) as workload:
            if wait == "escrow":
                delay_requests(workload, ExecuteRun, seconds=30.0)
                analyst = await submit_draft(workload, schedule=ScheduleDraft("5s"), max_runs=1)
            else:
                analyst = await submit_draft(workload, purpose="research")
            await asyncio.sleep(10)
            contract_id = analyst.status.contract_id
            officers = [workload.officers[name] for name in (REQUESTER, *OWNERS)]
            if wait == "officer":
                for officer in officers[:2]:
                    await officer.approve(contract_id)
                    await asyncio.sleep(5)
            await workload.purge_table(OWNER, TABLES[0])
            if wait == "officer":
                for officer in officers[2:]:
                    await officer.approve(contract_id)
            delay_requests(workload)
            return await wait_for_outcome(workload, analyst)

    status = run_simulation(run_scenario())
    assert status.state == "ready", status.message


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the quota check reserves no bytes")
def test_backlog_that_waits_for_a_byte_quota_continues_after_a_purge():
    """Four windows become complete together, and the first release exhausts the daily bytes."""

    async def run_scenario():
        async with start_workload(0) as workload:
            storage = workload.world.storages[OWNERS[1]]
            storage.complete_through = datetime.fromtimestamp(0, UTC)
            await apply_quota(workload, OWNERS[1], max_released_bytes_per_day="1")
            first = await submit_draft(workload, schedule=ScheduleDraft("5s"), max_runs=4)
            await asyncio.sleep(30)
            # The simulated load notifies no requester, so each window polls at a different time.
            delay_requests(workload, ExecuteRun, seconds=30.0)
            storage.complete_through = None
            await asyncio.sleep(60)
            delay_requests(workload)
            await asyncio.sleep(120)
            await workload.purge_table(OWNER, TABLES[0])
            await apply_quota(workload, OWNERS[1])
            await asyncio.sleep(120)
            page = await call_any_node(
                workload.world,
                REQUESTER,
                lambda machine: machine.services.gateway.list_contract_runs(
                    ANALYST, first.status.contract_id, None, 100, 1.0
                ),
                4.0,
            )
            return [status.state for status in page.items]

    assert run_simulation(run_scenario()) == ["ready"] * 4
