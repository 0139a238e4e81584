"""A change that withdraws no approval ends no run, and finished work blocks no revocation."""

import asyncio
from dataclasses import replace

import pytest

from consentry.policy.document import parse_policy
from consentry.wire.consent import Scope
from consentry.wire.contract import ReuseDraft
from tests.simulation.alliance.test_coverage import get_machine, open_fetch, revoke_scope
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.users import OFFICER, Analyst
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


def test_trusting_a_revoked_escrow_ends_no_approval():
    async def run_scenario():
        async with start_workload(0) as workload:
            officer = workload.officers[OWNERS[0]]
            await officer.apply_policy(replace(INITIAL_POLICY, trusted_escrows=(ESCROW,)))
            await officer.revoke(Scope("escrow", OWNERS[1]))
            draft = workload.create_draft(escrows=(ESCROW, OWNERS[1]))
            analyst = await workload.run_analysis(draft, 0)
            await officer.apply_policy(INITIAL_POLICY)
            assert await analyst.fetch_result(REQUESTER)

    run_simulation(run_scenario())


@pytest.mark.parametrize("is_renewed", [False, True])
def test_revocation_never_covers_an_omitted_escrow(is_renewed):
    async def run_scenario():
        async with start_workload(0) as workload:
            officer, scope = workload.officers[OWNERS[0]], Scope("escrow", OWNERS[1])
            generation = await officer.revoke(scope)
            draft = workload.create_draft(owners=OWNERS[:1], escrows=(ESCROW, scope.name))
            analyst = await workload.run_analysis(draft, 0)
            await officer.reinstate(scope, generation)
            if is_renewed:
                await officer.apply_policy(replace(INITIAL_POLICY, max_result_rows=100))
            assert await analyst.fetch_result(REQUESTER)
            await officer.revoke(Scope("counterparty", scope.name))
            assert await analyst.fetch_result(REQUESTER)

    run_simulation(run_scenario())


def test_preview_shows_that_a_revoked_rule_would_end_an_approval():
    async def run_scenario():
        async with start_workload(0) as workload:
            owner = get_machine(workload, OWNERS[0])
            await revoke_scope(owner, Scope("rule", "renamed"))
            analyst = await workload.run_analysis(workload.create_draft(), 0)
            rule = {"name": "renamed", "when": "true", "action": "approve"}
            policy = parse_policy({"trusted_escrows": [ESCROW], "rules": [rule]})
            call = owner.services.policy_previews.preview_policy(OFFICER, policy)
            [ended] = (await owner.process.create_task(call)).ended.contracts
            assert ended.contract_id == analyst.status.contract_id

    run_simulation(run_scenario())


def test_run_of_another_contract_ends_no_suspended_origin():
    async def run_scenario():
        async with start_workload(0) as workload:
            officer, reuse = workload.officers[OWNERS[0]], ReuseDraft(("joined",), "1h", ("audit",))
            origin = await workload.run_analysis(workload.create_draft(reuse=reuse), 0)
            await officer.apply_policy(replace(INITIAL_POLICY, purposes=("audit",)))
            other = await workload.run_analysis(workload.create_draft(purpose="audit"), 0)
            assert other.status.state == "ready"
            assert not workload.world.counts["computations with reuse"]
            await officer.apply_policy(INITIAL_POLICY)
            assert await origin.fetch_result(REQUESTER)

    run_simulation(run_scenario())


@pytest.mark.parametrize("member", [REQUESTER, ESCROW, OWNERS[1]])
def test_run_waits_while_a_roster_lacks_an_owner(member):
    async def run_scenario():
        async with start_workload(0) as workload:
            officer, machine = workload.officers[OWNERS[0]], get_machine(workload, member)
            await officer.apply_policy(replace(INITIAL_POLICY, purposes=()))
            analyst, members = Analyst(workload.world, REQUESTER), workload.world.members
            await analyst.submit(workload.create_draft())
            await asyncio.sleep(3)
            replace_members = machine.environment.roster.replace_members
            machine.process.run(replace_members, [m for m in members if m.name != OWNERS[0]])
            await officer.approve(analyst.status.contract_id)
            await analyst.refresh_status(40)
            assert not analyst.status.is_finished
            machine.process.run(replace_members, members)
            await workload.follow_run(analyst, 0)
            assert analyst.status.state == "ready"

    run_simulation(run_scenario())


def test_escrow_that_fails_just_after_a_fetch_blocks_no_revocation():
    async def run_scenario():
        async with start_workload(0) as workload:
            analyst = await workload.run_analysis(workload.create_draft(), 0)
            await asyncio.sleep(3)
            fetch, gateway = await open_fetch(workload, analyst), get_machine(workload, REQUESTER)
            while await gateway.process.create_task(fetch.read_chunk()):
                pass
            gateway.process.run(fetch.accept_receipt)
            await asyncio.sleep(0.3)
            get_machine(workload, ESCROW).crash()
            revocation = workload.officers[OWNERS[0]].revoke(SCOPE)
            await workload.world.wait_for(revocation, 5, "the revocation")

    run_simulation(run_scenario())
