"""A revocation waits for the download of a removed member, until an officer abandons its permit."""

import asyncio

import pytest

from consentry.consent.permits.open_permits import PERMIT_GROUP, decode_permit
from consentry.model.errors import NotFoundError, PermissionDeniedError, RevocationPendingError
from consentry.model.membership import AbandonRequest
from tests.simulation.alliance.test_coverage import (
    ADMIN,
    get_machine,
    open_fetch,
    remove_members,
    revoke_scope,
)
from tests.simulation.alliance.test_revocation_statuses import list_revocations
from tests.support.simulator.alliance.clients import create_outcome
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.users import OFFICER
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]


def abandon_permit(machine, permit, user=OFFICER, request_id=None):
    request = AbandonRequest((permit.attempt_id,), "The member has closed")
    outcome = create_outcome(machine, request_id or machine.environment.create_id())
    return machine.process.create_task(
        machine.services.removals.abandon_permits(user, request, outcome)
    )


async def start_cut_off_downloads(workload, escrow, download_count):
    analyst = await workload.run_analysis(workload.create_draft(escrows=(escrow,)), 0)
    await asyncio.sleep(1)  # The escrow returns the permits of the execution.
    fetches = [await open_fetch(workload, analyst) for _ in range(download_count)]
    world, gateway = workload.world, get_machine(workload, REQUESTER)
    world.network.cut_links = {(item.node, gateway.node) for item in world.list_machines(OWNER)}
    return fetches


async def get_later_state(machine):
    await asyncio.sleep(10)
    [status] = await list_revocations(machine)
    return status.state


@pytest.mark.parametrize("escrow", [ESCROW, REQUESTER])
def test_revocation_waits_for_a_member_that_is_removed_while_cut_off(escrow):
    async def run_scenario():
        async with start_workload(0) as workload:
            [fetch] = await start_cut_off_downloads(workload, escrow, 1)
            await remove_members(owner := get_machine(workload, OWNER), REQUESTER)
            [error] = await asyncio.gather(revoke_scope(owner, SCOPE), return_exceptions=True)
            assert isinstance(error, RevocationPendingError), "acknowledged during a download"
            assert "consentry abandon" in str(error)
            assert (await get_later_state(owner), fetch.is_closed) == ("recorded", False)
            workload.world.network.cut_links = set()
            assert (await get_later_state(owner), fetch.is_closed) == ("acknowledged", True)

    run_simulation(run_scenario())
    edit = Edit(
        "protocol.closing:find_route", "required <=", "required - {_E.GATEWAY_ABANDONED} <="
    )
    with apply_mutation([edit]), pytest.raises(AssertionError, match="during a download"):
        run_simulation(run_scenario())


@pytest.mark.parametrize("escrow", [ESCROW, REQUESTER])
def test_revocation_is_acknowledged_once_every_permit_is_abandoned(escrow):
    async def run_scenario():
        async with start_workload(0, [OWNER]) as workload:
            await start_cut_off_downloads(workload, escrow, 2)
            machines = workload.world.list_machines(OWNER)
            first, second = await remove_members(machines[0], REQUESTER)
            workload.start(workload.officers[OWNER].revoke(SCOPE))
            await abandon_permit(machines[1], first)
            with pytest.raises(PermissionDeniedError):
                await abandon_permit(machines[1], second, ADMIN)
            assert await get_later_state(machines[0]) == "recorded"
            await abandon_permit(machines[2], second)
            for machine in machines:
                machine.crash(is_power_loss=True)
            await workload.world.boot_all()
            assert await get_later_state(machines[0]) == "acknowledged"

    run_simulation(run_scenario())


def test_abandonment_does_not_replace_the_answer_of_the_escrow():
    async def run_scenario():
        async with start_workload(0) as workload:
            await start_cut_off_downloads(workload, ESCROW, 1)
            get_machine(workload, ESCROW).pause()
            [permit] = await remove_members(owner := get_machine(workload, OWNER), REQUESTER)
            workload.start(workload.officers[OWNER].revoke(SCOPE))
            for _ in range(2):  # Copies of one request
                assert await abandon_permit(owner, permit, request_id="first") == [permit]
            with pytest.raises(NotFoundError, match="already abandoned"):
                await abandon_permit(owner, permit)
            assert await get_later_state(owner) == "recorded"
            get_machine(workload, ESCROW).resume()
            assert await get_later_state(owner) == "acknowledged"

    run_simulation(run_scenario())


def test_abandonment_before_the_removal_is_refused_for_every_copy():
    async def run_scenario():
        async with start_workload(0) as workload:
            await start_cut_off_downloads(workload, ESCROW, 1)
            owner = get_machine(workload, OWNER)
            [permit] = map(decode_permit, owner.ledger.list_open_local(PERMIT_GROUP))
            with pytest.raises(NotFoundError, match="removed member"):
                await abandon_permit(owner, permit, request_id="first")
            await remove_members(owner, REQUESTER)
            with pytest.raises(NotFoundError):
                await abandon_permit(owner, permit, request_id="first")
            assert await abandon_permit(owner, permit)

    run_simulation(run_scenario())
