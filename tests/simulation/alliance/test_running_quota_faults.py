"""Runs under `max_running` at two owners that each have a paused node."""

import asyncio

import pytest

from tests.support.simulator.alliance.quota_scenarios import call_services, submit_draft
from tests.support.simulator.alliance.quotas import apply_quota
from tests.support.simulator.alliance.scenarios import pause_machine, start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


@pytest.mark.parametrize("seed", range(4))
def test_attempts_that_hold_opposite_slots_do_not_wait_for_paused_nodes(seed):
    async def run_scenario():
        async with start_workload(seed, OWNERS) as workload:
            for owner in OWNERS:
                await apply_quota(workload, owner, max_running=1)
            await asyncio.sleep(5)
            for owner in OWNERS:
                pause_machine(workload, workload.world.list_machines(owner)[0], 100)
            analysts = await asyncio.gather(*(submit_draft(workload) for _ in range(6)))
            await asyncio.sleep(60)
            for run_id in (analyst.status.run_id for analyst in analysts):
                status = await call_services(
                    workload,
                    REQUESTER,
                    lambda node, run_id=run_id: node.gateway.get_status(ANALYST, run_id, 0.0),
                )
                assert status.state == "ready", status.wait_reasons

    run_simulation(run_scenario())
