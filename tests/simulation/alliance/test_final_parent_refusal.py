"""A policy that refuses a child's fetch, and its standing contract too, ends both for good."""

import pytest

from consentry.wire.parameter_limits import ParameterLimits
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import Analyst
from tests.support.simulator.alliance.workload import INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation


async def restore_policy_after_refusal(seed):
    async with start_workload(seed) as workload:
        officer, analyst = workload.officers[OWNERS[0]], Analyst(workload.world, REQUESTER)
        limits = {"number": ParameterLimits(min=0, max=100)}
        await analyst.submit(workload.create_draft(run_parameters=limits))
        await workload.follow_run(analyst, 1)
        await officer.apply_policy(INITIAL_POLICY.add_condition("false"))
        assert not await analyst.fetch_result(REQUESTER)
        await officer.apply_policy(INITIAL_POLICY)
        state = await officer.get_state(analyst.status.contract_id)
        workload.world.require(state != "approved", "P3", "a refused parent is approved again")


@pytest.mark.parametrize("seed", range(3))
def test_restored_policy_does_not_revive_the_parent(seed):
    run_simulation(restore_policy_after_refusal(seed))


def test_mutation_is_detected():
    edit = Edit(
        "consent.approval.renewals:Renewals._apply_parent",
        "with suppress(RefusedError):",
        "if False:",
    )
    with apply_mutation([edit]), pytest.raises(Violation, match="approved again"):
        run_simulation(restore_policy_after_refusal(0))
