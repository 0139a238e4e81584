"""Expected failures: limits that block other work, and false statuses."""

import asyncio
from dataclasses import replace

import pytest

from consentry.consent.approval import inbox
from consentry.runs import coordination
from tests.simulation.alliance.test_escrow_work import finish_run
from tests.simulation.alliance.test_limits import submit_burst
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import OFFICER, Analyst
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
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


@expect_failure("a run counts as running before its escrow has answered")
def test_runs_that_wait_for_a_failed_escrow_block_no_other_run(monkeypatch):
    async def count_accepted_runs():
        async with start_workload(0) as workload:
            [gateway], [escrow] = map(workload.world.list_machines, (REQUESTER, ESCROW))
            await finish_run(workload)
            escrow.crash()
            await submit_burst(workload, gateway, 4)
            await asyncio.sleep(120)
            accepted_count = await submit_burst(workload, gateway, 1, escrows=OWNERS[:1])
            await workload.world.boot_all()
            return accepted_count

    monkeypatch.setattr(coordination, "RUNNING_COUNT_MAX", 4)
    assert run_scenario(count_accepted_runs()) == 1


@expect_failure("each retry drops the escrow's wait reason")
def test_statuses_of_a_backlog_name_the_failed_escrow():
    async def list_wait_reasons():
        async with start_workload(0) as workload:
            await finish_run(workload)
            workload.world.list_machines(ESCROW)[0].crash()
            analysts = await submit_runs(workload, 40)
            await asyncio.sleep(20)
            for analyst in analysts:
                await analyst.refresh_status(0.0)
            await workload.world.boot_all()
            return [analyst.status.wait_reasons.get(ESCROW) for analyst in analysts]

    assert set(run_scenario(list_wait_reasons())) == {"outage"}


@expect_failure("the state does not show an existing approval")
def test_new_run_of_an_approved_contract_is_not_pending_approval_during_an_outage():
    async def get_state():
        async with start_workload(0) as workload:
            first = await workload.run_analysis(workload.create_draft(max_runs=2), fetch_count=0)
            workload.world.list_machines(OWNERS[0])[0].crash()
            analyst = Analyst(workload.world, REQUESTER)
            await analyst.start_run(first.status.contract_id)
            await analyst.refresh_status(20.0)
            await workload.world.boot_all()
            return analyst.status.state

    assert run_scenario(get_state()) != "pending_approval"


@expect_failure("a long inbox is read from the local replica")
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
