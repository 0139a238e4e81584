"""A derived contract ends with each approval that it depends on."""

import asyncio
from dataclasses import replace
from datetime import UTC, datetime

import pytest
from msgspec import structs

from consentry.consent.messages import NotifyChange
from consentry.model.errors import RefusalReason
from consentry.wire.attachments import AttachmentDraft
from consentry.wire.consent import Scope
from consentry.wire.contract import ScheduleDraft
from consentry.wire.parameter_limits import ParameterLimits
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.dependency_scenarios import (
    OMISSION_CASES,
    POLICY_CASES,
    REVOCATION_CASES,
    lower_limit_of_attached_run,
    reinstate_omitted_escrow,
    revoke_dependency,
    tighten_policy_of_dependency,
    upgrade_after_adding_omitted_escrow,
)
from tests.support.simulator.alliance.ledger_limits import limit_ledger_operations
from tests.support.simulator.alliance.scenarios import delay_requests, start_workload
from tests.support.simulator.alliance.users import ANALYST, OFFICER, Analyst
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]


@pytest.mark.parametrize("seed", range(len(REVOCATION_CASES)))
def test_all_views_agree_after_a_revocation(seed):
    run_simulation(revoke_dependency(seed))


@pytest.mark.parametrize("seed", range(len(POLICY_CASES)))
def test_all_views_agree_under_a_stricter_policy(seed):
    run_simulation(tighten_policy_of_dependency(seed))


@pytest.mark.parametrize("seed", range(len(OMISSION_CASES)))
def test_no_renewal_adds_an_escrow_that_a_revocation_omitted(seed):
    run_simulation(reinstate_omitted_escrow(seed))


@pytest.mark.parametrize("seed", range(len(OMISSION_CASES) // 2))
def test_upgrade_drops_an_omitted_escrow_that_0_6_0_added(seed):
    run_simulation(upgrade_after_adding_omitted_escrow(seed))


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


async def start_idle_schedule(workload):
    """Return the analyst of the ready first window. The next window ends in an hour."""
    now = workload.world.list_machines(REQUESTER)[0].environment.get_time()
    schedule = ScheduleDraft("1h", start=datetime.fromtimestamp(now - 3610, UTC))
    return await workload.run_analysis(workload.create_draft(schedule=schedule))


def call_requester(workload, operation):
    return call_any_node(workload.world, REQUESTER, lambda item: operation(item.services), 9.0)


async def get_schedule_state(workload):
    (info,) = await call_requester(workload, lambda node: node.schedules.list_schedules(ANALYST))
    return info.state


@pytest.mark.parametrize("trigger", ["listing", "hint", "sweep"])
def test_revocation_ends_a_schedule_between_its_windows(trigger):
    async def run_scenario():
        async with start_workload(0, (REQUESTER,)) as workload:
            contract_id = (await start_idle_schedule(workload)).status.contract_id
            assert await get_schedule_state(workload) == "active"
            if trigger != "hint":
                delay_requests(workload, NotifyChange, seconds=100.0)
            await workload.officers[OWNER].revoke(Scope("contract", contract_id))
            if trigger == "listing":
                assert await get_schedule_state(workload) == "refused"
            await asyncio.sleep(70 if trigger == "sweep" else 2)
            runs = await call_requester(
                workload,
                lambda node: node.gateway.list_contract_runs(ANALYST, contract_id, None, 10, 0.0),
            )
            assert runs.is_complete
            assert await get_schedule_state(workload) == "refused"

    run_simulation(run_scenario())


def test_schedule_is_suspended_while_a_policy_refuses_it():
    async def run_scenario():
        async with start_workload(0) as workload:
            await start_idle_schedule(workload)
            officer = workload.officers[OWNER]
            await officer.apply_policy(replace(INITIAL_POLICY, purposes=("audit",)))
            await asyncio.sleep(70)
            assert await get_schedule_state(workload) == "suspended"
            await officer.apply_policy(INITIAL_POLICY)
            assert await get_schedule_state(workload) == "active"

    run_simulation(run_scenario())


def test_revoked_origin_ends_a_pending_contract_and_its_run():
    async def run_scenario():
        async with start_workload(0) as workload:
            officer, world = workload.officers[OWNER], workload.world
            origin = await workload.run_analysis(workload.create_draft())
            await officer.apply_policy(
                INITIAL_POLICY.add_condition("contract.parameters.number < 2")
            )
            attachments = {"earlier": AttachmentDraft(run_id=origin.status.run_id)}
            draft = workload.create_draft(attachments=attachments)
            sql = "SELECT * FROM alliance.transactions, attached.earlier LIMIT 3"
            analyst = Analyst(world, REQUESTER)
            await analyst.submit(structs.replace(draft, sql=sql))
            await asyncio.sleep(5)
            assert await officer.get_state(analyst.status.contract_id) == "pending"
            scope = Scope("contract", origin.status.contract_id)
            preview = await call_any_node(
                world, OWNER, lambda item: item.services.revocations.preview(OFFICER, scope)
            )
            assert (preview.contract_count, preview.pending_count) == (1, 1)
            await officer.revoke(scope)
            assert await officer.get_state(analyst.status.contract_id) == "revoked"
            await analyst.refresh_status(2)
            assert analyst.status.reason is RefusalReason.REVOKED

    run_simulation(run_scenario())
