"""A fetch gets a final refusal while its own member's roster lacks a participant."""

import asyncio
from dataclasses import replace

import pytest

from consentry.model.errors import RefusedError, UnavailableError
from consentry.wire.parameter_limits import ParameterLimits
from tests.simulation.alliance.test_coverage import get_machine, open_fetch, remove_members
from tests.simulation.alliance.test_roster_changes import OWNER, add_member
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, REQUESTER
from tests.support.simulator.runner import run_simulation


@pytest.mark.parametrize("is_escrow_removed", [False, True])
@pytest.mark.parametrize(
    "policy_fields",
    [{"purposes": ()}, {"max_result_rows": 1}],
    ids=str,
)
def test_fetch_under_a_stricter_policy_prevents_a_later_delivery(is_escrow_removed, policy_fields):
    async def run_scenario():
        async with start_workload(0) as workload:
            officer, gateway = workload.officers[OWNER], get_machine(workload, REQUESTER)
            analyst = await workload.run_analysis(workload.create_draft(), 0)
            if is_escrow_removed:
                await remove_members(gateway, ESCROW)
            await officer.apply_policy(replace(INITIAL_POLICY, **policy_fields))
            needs_row_count = is_escrow_removed and "max_result_rows" in policy_fields
            with pytest.raises(UnavailableError if needs_row_count else RefusedError):
                await open_fetch(workload, analyst)
            await officer.apply_policy(INITIAL_POLICY)
            await add_member(gateway, ESCROW)
            return await analyst.fetch_result(REQUESTER)

    assert not run_simulation(run_scenario())


@pytest.mark.parametrize(
    "members",
    [(ESCROW,), (REQUESTER,), (REQUESTER, ESCROW)],
    ids="+".join,
)
def test_fetch_of_a_revoked_result_is_refused_after_the_removal_of_its_owner(members):
    async def run_scenario():
        async with start_workload(0) as workload:
            analyst = await workload.run_analysis(workload.create_draft(), 0)
            await workload.officers[OWNER].revoke(SCOPE)
            for member in members:
                await remove_members(get_machine(workload, member), OWNER)
            for _ in range(3):
                await asyncio.sleep(30)
                fetch = open_fetch(workload, analyst)
                (outcome,) = await asyncio.gather(fetch, return_exceptions=True)
            return outcome

    outcome = run_simulation(run_scenario())
    assert isinstance(outcome, RefusedError), outcome


def test_removal_of_an_approver_during_its_request_refuses_no_run():
    async def run_scenario():
        async with start_workload(0) as workload:
            gateway = get_machine(workload, REQUESTER)
            router = gateway.services.gateway._coordinator._router
            call_approver, removals = router.call_approver, []

            async def call_after_removal(member, *arguments):
                if member == OWNER and not removals:
                    removals.append(workload.start(remove_members(gateway, OWNER)))
                    await removals[0]
                return await call_approver(member, *arguments)

            router.call_approver = call_after_removal
            draft = workload.create_draft(run_parameters={"number": ParameterLimits(0, 9)})
            analysis = workload.start(workload.run_analysis(draft))
            await asyncio.sleep(5)
            await add_member(gateway, OWNER)
            return len(removals), (await analysis).status.state

    assert run_simulation(run_scenario()) == (1, "ready")
