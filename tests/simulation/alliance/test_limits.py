"""Work past a limit gets a retryable answer, and other members and runs are not affected."""

from dataclasses import replace

import pytest

from consentry.consent import resources
from consentry.model.errors import OverloadedError
from consentry.runs import coordination
from tests.simulation.alliance.scenarios import start_workload
from tests.simulation.alliance.users import ANALYST, Analyst
from tests.simulation.alliance.workload import INITIAL_POLICY, OWNERS, REQUESTER
from tests.simulation.runner import run_simulation


def test_node_refuses_a_run_beyond_its_pending_limit(monkeypatch):
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.officers[OWNERS[0]].apply_policy(replace(INITIAL_POLICY, purposes=()))
            analysts = [Analyst(workload.world, REQUESTER) for _ in range(3)]
            for analyst in analysts[:2]:
                await analyst.submit(workload.create_draft())
            [machine] = workload.world.list_machines(REQUESTER)
            call = machine.services.gateway.submit(ANALYST, workload.create_draft(), "key")
            with pytest.raises(OverloadedError, match="2 unfinished runs"):
                await machine.process.create_task(call)
            await analysts[0].cancel()
            await analysts[2].submit(workload.create_draft())

    monkeypatch.setattr(coordination, "OPEN_COUNT_MAX", 2)
    run_simulation(run_scenario())


def test_member_past_its_ledger_quota_delays_only_its_own_runs(monkeypatch):
    async def run_scenario():
        async with start_workload(0) as workload:

            async def get_state(member):
                analyst = Analyst(workload.world, member)
                await analyst.submit(workload.create_draft(owners=OWNERS[:1]))
                await analyst.refresh_status(5.0)
                return analyst.status.state

            states = [await get_state(member) for member in (REQUESTER, REQUESTER, OWNERS[1])]
            assert states == ["ready", "pending_approval", "ready"]

    # A day's quota is then less than one contract, and more than a few permits.
    monkeypatch.setattr(resources, "LEDGER_BYTES_PER_SECOND", 2500 / 86400)
    run_simulation(run_scenario())
