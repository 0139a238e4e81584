"""A purge refuses no run that has released nothing."""

import asyncio

import pytest

from consentry.escrow.messages import ExecuteRun
from consentry.wire.contract import ScheduleDraft
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.quota_scenarios import OWNER, submit_draft, wait_for_outcome
from tests.support.simulator.alliance.scenarios import delay_requests, start_workload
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
