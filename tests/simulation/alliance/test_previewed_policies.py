"""A policy with `expected_effects` approves only the pending contracts of its preview."""

import asyncio
from dataclasses import replace
from functools import partial

from tests.support.simulator.alliance.consents import create_policy
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import OFFICER, Analyst
from tests.support.simulator.alliance.workload import INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

RESEARCH_POLICY = replace(INITIAL_POLICY, purposes=(*INITIAL_POLICY.purposes, "research"))


async def list_contract_states():
    """Contracts arrive before the preview, between its last check and the write, and later."""
    async with start_workload(0) as workload:
        [owner], officer = workload.world.list_machines(OWNERS[0]), workload.officers[OWNERS[0]]
        await workload.officers[REQUESTER].apply_policy(RESEARCH_POLICY)
        policy, previews = create_policy(RESEARCH_POLICY), owner.services.policy_previews
        analysts = []

        async def receive_contract():
            analysts.append(Analyst(workload.world, REQUESTER))
            draft = workload.create_draft(owners=OWNERS[:1], purpose="research")
            await workload.start(analysts[-1].submit(draft))
            await asyncio.sleep(1)

        async def check_and_receive_contract():
            approved_ids = await previews.check_effects(OFFICER, policy, preview.effects_digest)
            await receive_contract()
            return approved_ids

        await receive_contract()
        preview = await owner.process.create_task(previews.preview_policy(OFFICER, policy))
        policies = owner.services.policies
        policies.apply_policy = partial(
            policies.apply_policy, check_effects=check_and_receive_contract
        )
        await officer.apply_policy(RESEARCH_POLICY)
        await receive_contract()
        await asyncio.sleep(10)
        return [await officer.get_state(item.status.contract_id) for item in analysts]


def test_policy_is_not_applied_to_a_contract_that_its_preview_has_missed():
    assert run_simulation(list_contract_states()) == ["approved", "pending", "approved"]
    edit = Edit("consent.approval.policies:PolicyVersion.may_approve_pending", "ids is None", "1")
    with apply_mutation([edit]):
        assert run_simulation(list_contract_states()) == ["approved"] * 3
