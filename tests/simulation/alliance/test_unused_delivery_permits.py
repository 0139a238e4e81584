"""A fetch that waits for a roster entry, or is refused for memory, leaves no open permit."""

import asyncio
from dataclasses import replace
from unittest import mock

import pytest

from consentry.consent.approval.validity import PreviewDeliveries
from consentry.consent.permits.open_permits import PERMIT_GROUP
from consentry.model.errors import OverloadedError
from tests.simulation.alliance.test_coverage import get_machine, open_fetch, remove_members
from tests.simulation.alliance.test_late_requests import get_error
from tests.simulation.alliance.test_roster_changes import add_member
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import (
    ESCROW,
    INITIAL_POLICY,
    OWNERS,
    REQUESTER,
)
from tests.support.simulator.runner import run_simulation

OWNER, SLOW_OWNER = OWNERS


def get_extra_delay(source, destination, request, is_reply):
    if (source.member, destination.member) == (OWNER, ESCROW):
        return 200.0  # A real escrow refuses the TLS handshake of a removed member.
    return 20.0 * (isinstance(request, PreviewDeliveries) and destination.member == SLOW_OWNER)


@pytest.mark.parametrize("delay_seconds", [1, 3, 10])
def test_policy_restoration_during_a_roster_wait_leaves_no_open_permit(delay_seconds):
    async def run_scenario():
        async with start_workload(0) as workload:
            analyst = await workload.run_analysis(workload.create_draft(), 0)
            await asyncio.sleep(10)
            await remove_members(escrow := get_machine(workload, ESCROW), OWNER)
            await workload.officers[OWNER].apply_policy(replace(INITIAL_POLICY, purposes=()))
            workload.world.network.get_extra_delay = get_extra_delay
            fetch = workload.start(get_error(asyncio.create_task(open_fetch(workload, analyst))))
            await asyncio.sleep(delay_seconds)
            await workload.officers[OWNER].apply_policy(INITIAL_POLICY)
            await fetch
            await asyncio.sleep(120)
            permits = get_machine(workload, OWNER).ledger.list_open_local(PERMIT_GROUP)
            workload.world.network.get_extra_delay = lambda *_: 0.0
            await add_member(escrow, OWNER)
            return len(permits)

    assert run_simulation(run_scenario()) == 0


def test_memory_refusal_is_not_retried_and_leaves_no_open_permit():
    reserve_memory = mock.AsyncMock(side_effect=OverloadedError("the share is full"))

    async def run_scenario():
        async with start_workload(0) as workload:
            analyst = await workload.run_analysis(workload.create_draft(), 0)
            gateway = get_machine(workload, REQUESTER)
            fetch = gateway.services.deliveries.open_fetch(
                ANALYST,
                analyst.status.run_id,
                "f" * 32,
                lambda: None,
                reserve_memory=reserve_memory,
            )
            with pytest.raises(OverloadedError, match="the share is full"):
                await gateway.process.create_task(fetch)
            await asyncio.sleep(10)
            return len(get_machine(workload, OWNER).ledger.list_open_local(PERMIT_GROUP))

    assert run_simulation(run_scenario()) == 0
    assert reserve_memory.await_count == 1
