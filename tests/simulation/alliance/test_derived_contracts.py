"""A derived contract ends with each approval that it depends on."""

from dataclasses import replace

import pytest

from consentry.wire.consent import Scope
from consentry.wire.parameter_limits import ParameterLimits
from tests.support.simulator.alliance.dependency_scenarios import (
    POLICY_CASES,
    REVOCATION_CASES,
    lower_limit_of_attached_run,
    revoke_dependency,
    tighten_policy_of_dependency,
)
from tests.support.simulator.alliance.ledger_limits import limit_ledger_operations
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]


@pytest.mark.parametrize("seed", range(len(REVOCATION_CASES)))
def test_all_views_agree_after_a_revocation(seed):
    run_simulation(revoke_dependency(seed))


@pytest.mark.parametrize("seed", range(len(POLICY_CASES)))
def test_all_views_agree_under_a_stricter_policy(seed):
    run_simulation(tighten_policy_of_dependency(seed))


@pytest.mark.parametrize("seed", range(6))
def test_attached_result_must_meet_a_lowered_limit(seed):
    run_simulation(lower_limit_of_attached_run(seed))


@pytest.mark.parametrize("replicated_members", [(), (OWNER,)])
def test_child_is_refused_after_revocation_of_scope_that_only_its_parent_gained(replicated_members):
    async def run_scenario():
        async with start_workload(0, replicated_members) as workload:
            officer = workload.officers[OWNER]
            limit_ledger_operations(workload.world, OWNER)
            await officer.apply_policy(replace(INITIAL_POLICY, trusted_escrows=(ESCROW,)))
            limits = {"number": ParameterLimits(min=0, max=100)}
            draft = workload.create_draft(run_parameters=limits, escrows=(ESCROW, REQUESTER))
            first = await workload.run_analysis(draft)
            await officer.apply_policy(INITIAL_POLICY)
            await workload.repeat_run(first.status.contract_id)
            await officer.revoke(Scope("escrow", REQUESTER))
            assert not await first.fetch_result(REQUESTER)

    run_simulation(run_scenario())
