"""Each stricter policy refuses a fetch permanently, even if it waits for a roster entry."""

import asyncio
from dataclasses import replace

import pytest

from consentry.model.errors import RefusedError
from tests.simulation.alliance.test_coverage import get_machine, open_fetch, remove_members
from tests.simulation.alliance.test_late_requests import get_error
from tests.simulation.alliance.test_roster_changes import add_member
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]


async def read_first_chunk(workload, analyst):
    (await open_fetch(workload, analyst)).close()


@pytest.mark.parametrize("is_removed", [False, True])
def test_refusal_for_a_distrusted_escrow_is_final(is_removed):
    async def run_scenario():
        async with start_workload(0) as workload:
            officer, escrow = workload.officers[OWNER], get_machine(workload, ESCROW)
            terms = replace(INITIAL_POLICY, trusted_escrows=(ESCROW,))
            await workload.officers[OWNERS[1]].apply_policy(terms)  # Determines the placement
            draft = workload.create_draft(escrows=(ESCROW, REQUESTER))
            analyst = await workload.run_analysis(draft, 0)
            if is_removed:
                await remove_members(escrow, OWNER)
            await officer.apply_policy(replace(INITIAL_POLICY, trusted_escrows=(REQUESTER,)))
            await get_error(asyncio.create_task(read_first_chunk(workload, analyst)))
            await officer.apply_policy(INITIAL_POLICY)
            if is_removed:
                await add_member(escrow, OWNER)
            return await get_error(asyncio.create_task(read_first_chunk(workload, analyst)))

    assert isinstance(run_simulation(run_scenario()), RefusedError)
