"""Expected failures: limits that block other work, and false statuses."""

import asyncio
from dataclasses import replace

import pytest

from consentry.consent.approval import inbox
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import OFFICER, Analyst
from tests.support.simulator.alliance.workload import INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

RESEARCH_POLICY = replace(INITIAL_POLICY, purposes=(*INITIAL_POLICY.purposes, "research"))


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def run_scenario(coroutine):
    """A `Violation` is an `AssertionError` too, which the marks must not hide."""
    try:
        return run_simulation(coroutine)
    except AssertionError as error:
        pytest.fail(f"the scenario failed: {error!r}")


def list_links(machine):
    links = {(machine.node, node) for node in machine.world.machines if node != machine.node}
    return links | {link[::-1] for link in links}


async def submit_runs(workload, run_count, **fields):
    analysts = [Analyst(workload.world, REQUESTER) for _ in range(run_count)]
    for analyst in analysts:
        await analyst.submit(workload.create_draft(**fields))
    return analysts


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
    assert run_scenario(count_pending_contracts()) == 3
