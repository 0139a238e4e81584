"""Lists and statuses show every revocation, and each refusal that a fetch would get."""

import asyncio
from dataclasses import replace

import pytest

from consentry.model.errors import RefusalReason
from consentry.wire.consent import Scope
from tests.simulation.alliance.test_coverage import get_machine, open_fetch, revoke_scope
from tests.support.simulator.alliance.consents import create_policy
from tests.support.simulator.alliance.restores import roll_back, take_snapshot
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.users import ANALYST, OFFICER
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]


def list_revocations(machine):
    return machine.process.create_task(machine.services.revocations.list_revocations(OFFICER))


async def get_refusal_reason(workload, analyst):
    gateway = get_machine(workload, REQUESTER)
    call = gateway.services.gateway.get_current_status(ANALYST, analyst.status.run_id)
    refusal = (await gateway.process.create_task(call)).fetch_refusal
    return refusal and refusal.reason


def test_list_has_every_revoked_scope():
    async def run_scenario():
        async with start_workload(0) as workload:
            owner = get_machine(workload, OWNER)
            scopes = [Scope("purpose", f"case_{number}") for number in range(1001)]
            await asyncio.gather(*(revoke_scope(owner, scope) for scope in scopes))
            assert sorted(item.scope for item in await list_revocations(owner)) == sorted(scopes)

    run_simulation(run_scenario())


def test_list_has_the_unacknowledged_revocation_of_a_reinstated_scope():
    async def run_scenario():
        async with start_workload(0) as workload:
            await open_fetch(workload, await workload.run_analysis(workload.create_draft(), 0))
            owner, gateway = get_machine(workload, OWNER), get_machine(workload, REQUESTER)
            gateway.pause()
            revocation = workload.start(revoke_scope(owner, SCOPE))
            await asyncio.sleep(2)
            await workload.officers[OWNER].reinstate(SCOPE, 0)
            statuses = await list_revocations(owner)
            assert [item.state for item in statuses] == ["reinstated", "recorded"]
            assert str(gateway.node) in statuses[1].waiting_for
            gateway.resume()
            await revocation
            assert [item.state for item in await list_revocations(owner)] == ["reinstated"]

    run_simulation(run_scenario())


def test_node_with_a_storage_error_reports_a_revocation():
    async def run_scenario():
        async with start_workload(0, [OWNER]) as workload:
            owner = get_machine(workload, OWNER)
            owner.disk.fails_next_sync = True
            await owner.process.create_task(owner.services.witnesses.publish())
            analyst = await workload.run_analysis(workload.create_draft(), 0)
            await workload.officers[OWNER].revoke(Scope("contract", analyst.status.contract_id))
            await asyncio.sleep(2)
            assert owner.ledger.get_status().storage_error
            assert await get_refusal_reason(workload, analyst) is RefusalReason.REVOKED
            preview = owner.services.revocations.preview(OFFICER, SCOPE)
            assert (await owner.process.create_task(preview)).contract_count == 0

    run_simulation(run_scenario())


def test_status_shows_the_refusal_of_a_forgotten_contract():
    async def run_scenario():
        async with start_workload(0) as workload:
            snapshot, owner = take_snapshot(workload.world, OWNER), get_machine(workload, OWNER)
            analyst = await workload.run_analysis(workload.create_draft(), 0)
            await owner.process.create_task(owner.services.witnesses.publish())
            roll_back(snapshot)
            await asyncio.sleep(5)
            assert await get_refusal_reason(workload, analyst) is RefusalReason.REVOKED

    run_simulation(run_scenario())


@pytest.mark.parametrize("holds_result", [False, True])
def test_preview_and_status_show_a_dropped_escrow(holds_result):
    async def run_scenario():
        async with start_workload(0) as workload:
            owner, escrows = get_machine(workload, OWNER), (ESCROW, REQUESTER)
            analyst = await workload.run_analysis(workload.create_draft(escrows=escrows), 0)
            kept = [name for name in escrows if (name == analyst.status.escrow) != holds_result]
            terms = replace(INITIAL_POLICY, trusted_escrows=tuple(kept))
            preview = owner.services.policy_previews.preview_policy(OFFICER, create_policy(terms))
            assert (await owner.process.create_task(preview)).ended.count == holds_result
            await workload.officers[OWNER].apply_policy(terms)
            expected = RefusalReason.NO_TRUSTED_ESCROW if holds_result else None
            assert await get_refusal_reason(workload, analyst) is expected

    run_simulation(run_scenario())


def test_escrow_lists_no_result_that_was_revoked_under_a_clock_that_was_ahead():
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.run_analysis(workload.create_draft(valid_for="1d"), 0)
            owner = get_machine(workload, OWNER)
            owner.jump_clock(5 * 86400)
            await revoke_scope(owner, SCOPE)
            await asyncio.sleep(1)
            owner.jump_clock(-5 * 86400)
            await asyncio.sleep(350)
            call = owner.services.holdings.list_holdings(OFFICER)
            assert await owner.process.create_task(call) == ([], [])

    run_simulation(run_scenario())
