"""Flows that can follow an acknowledged revocation. journal/limits explains why."""

import pytest

from tests.simulation.alliance.test_coverage import (
    get_machine,
    open_fetch,
    remove_members,
    revoke_scope,
)
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no message reaches that member")
def test_member_that_is_removed_while_cut_off_stops_its_download():
    async def run_scenario():
        async with start_workload(0) as workload:
            analyst = await workload.run_analysis(workload.create_draft(escrows=(REQUESTER,)), 0)
            fetch, owner = await open_fetch(workload, analyst), get_machine(workload, OWNERS[0])
            workload.world.network.cut_links = {(owner.node, get_machine(workload, REQUESTER).node)}
            await remove_members(owner, REQUESTER)
            await revoke_scope(owner, SCOPE)
            assert fetch.is_closed

    run_simulation(run_scenario())
