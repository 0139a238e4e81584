"""An approval that has lost to a concurrent decision adds no condition under a later policy."""

import asyncio

import pytest

from consentry.ledger.requests import RecordedOutcome
from consentry.model.contract import Conditions
from consentry.model.errors import ConflictError
from tests.simulation.alliance.scenarios import start_workload
from tests.simulation.alliance.test_conditions import LIMIT, call_service
from tests.simulation.alliance.test_delegation import submit_draft
from tests.simulation.alliance.test_late_requests import SECOND_OFFICER, STRICT_POLICY, get_error
from tests.simulation.alliance.users import OFFICER
from tests.simulation.alliance.workload import INITIAL_POLICY, OWNERS, REQUESTER
from tests.simulation.mutation import Edit, apply_mutation
from tests.simulation.runner import run_simulation

OWNER = OWNERS[0]


async def race_approval_with_decision(*, is_by_rule, is_refusal_delayed):
    """Return whether the approval was refused, after a renewal of the rival decision."""
    async with start_workload(0) as workload:
        world, officer = workload.world, workload.officers[OWNER]
        [machine] = world.list_machines(OWNER)
        await officer.apply_policy(STRICT_POLICY)
        analyst = await submit_draft(workload)
        contract_id, reviews = analyst.status.contract_id, machine.services.reviews
        await asyncio.sleep(1)
        has_decision, has_renewal = asyncio.Event(), asyncio.Event()
        outcome = RecordedOutcome(machine.environment, machine.ledger, "id", has_decision.wait)
        approval = machine.process.create_task(
            reviews.approve(SECOND_OFFICER, contract_id, LIMIT, outcome)
        )
        await asyncio.sleep(1)
        await (officer.apply_policy(INITIAL_POLICY) if is_by_rule else officer.approve(contract_id))
        await analyst.refresh_status(40)
        decide = reviews._decide

        async def decide_after_renewal(*arguments):
            await has_renewal.wait()
            return await decide(*arguments)

        if is_refusal_delayed:
            reviews._decide = decide_after_renewal
        has_decision.set()
        await asyncio.sleep(1)
        await officer.apply_policy(INITIAL_POLICY)
        assert await analyst.fetch_result(REQUESTER)
        has_renewal.set()
        is_refused = isinstance(await get_error(approval), ConflictError)
        info = await call_service(
            world, OWNER, lambda s: s.reviews.get_contract(OFFICER, contract_id)
        )
        assert info.conditions == (Conditions() if is_refused else approval.result().conditions)
        return is_refused


@pytest.mark.parametrize(
    ("is_by_rule", "is_refusal_delayed", "is_refusal_expected", "edit"),
    [
        (
            False,
            True,
            True,
            Edit("consent.decisions:Decisions.assess_contract", "decision.officers", "False"),
        ),
        (
            True,
            False,
            True,
            Edit("consent.endorsements:list_endorsements", "not in closures", "not in ()"),
        ),
        (
            True,
            True,
            False,
            Edit(
                "consent.reviews:Reviews.approve",
                "decision = await self._withdraw",
                "await self._withdraw",
            ),
        ),
    ],
)
def test_refused_approval_adds_no_condition(
    is_by_rule, is_refusal_delayed, is_refusal_expected, edit
):
    options = {"is_by_rule": is_by_rule, "is_refusal_delayed": is_refusal_delayed}
    assert run_simulation(race_approval_with_decision(**options)) == is_refusal_expected
    with apply_mutation([edit]), pytest.raises(AssertionError):
        assert run_simulation(race_approval_with_decision(**options)) == is_refusal_expected
