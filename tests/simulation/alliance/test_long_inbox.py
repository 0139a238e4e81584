"""An inbox that is too long for a majority's read still has every acknowledged review."""

import asyncio

from consentry.consent.approval import inbox
from tests.simulation.alliance.test_escrow_outages import RESEARCH_POLICY, submit_runs
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import OFFICER
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


def list_links(machine):
    links = {(machine.node, node) for node in machine.world.machines if node != machine.node}
    return links | {link[::-1] for link in links}


def test_long_inbox_lists_a_contract_that_the_node_has_missed(monkeypatch):
    async def count_pending_contracts():
        async with start_workload(0, OWNERS[:1]) as workload:
            world = workload.world
            await workload.officers[REQUESTER].apply_policy(RESEARCH_POLICY)
            await submit_runs(workload, 2, purpose="research")
            await asyncio.sleep(10)
            lagging = world.list_machines(OWNERS[0])[0]
            world.network.cut_links = list_links(lagging)
            await submit_runs(workload, 1, purpose="research")
            await asyncio.sleep(10)
            world.network.cut_links = set()
            call = lagging.services.listing.list_pending(OFFICER)
            return len(await lagging.process.create_task(call))

    monkeypatch.setattr(inbox, "_MAJORITY_READ_COUNT_MAX", 1)
    assert run_simulation(count_pending_contracts()) == 3
