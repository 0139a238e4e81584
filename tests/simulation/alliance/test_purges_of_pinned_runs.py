"""A purge refuses no run that has released nothing."""

import asyncio
from datetime import UTC, datetime

import pytest

from consentry.consent.contracts import get_contract_key
from consentry.consent.messages import RequestApproval
from consentry.consent.permits.open_permits import PERMIT_GROUP
from consentry.escrow.messages import ExecuteRun
from consentry.model.encoding import decode
from consentry.transport.hedging import call_member
from consentry.wire.consent import Approval
from consentry.wire.contract import ScheduleDraft
from consentry.wire.runs import Outcome, get_outcome_key
from consentry.wire.signing import Signed
from tests.simulation.alliance.test_preconditions import CONDITIONS, set_row_counts
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.quota_scenarios import (
    OWNER,
    _compute_slowly,
    submit_draft,
    wait_for_outcome,
)
from tests.support.simulator.alliance.quotas import apply_quota
from tests.support.simulator.alliance.scenarios import delay_requests, start_workload
from tests.support.simulator.alliance.users import ANALYST, Analyst
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation


@pytest.mark.parametrize("wait", ["escrow", "officer"])
def test_pinned_run_continues_after_a_purge(wait):
    """A window has its approvals but no permit, or an ordinary run waits for another officer."""

    async def run_scenario():
        async with start_workload(0) as workload:
            if wait == "escrow":
                delay_requests(workload, ExecuteRun, seconds=30.0)
                analyst = await submit_draft(workload, schedule=ScheduleDraft("5s"), max_runs=1)
            else:
                analyst = await submit_draft(workload, purpose="research")
            await asyncio.sleep(10)
            contract_id = analyst.status.contract_id
            officers = [workload.officers[name] for name in (REQUESTER, *OWNERS)]
            if wait == "officer":
                for officer in officers[:2]:
                    await officer.approve(contract_id)
                    await asyncio.sleep(5)
            await workload.purge_table(OWNER, TABLES[0])
            if wait == "officer":
                for officer in officers[2:]:
                    await officer.approve(contract_id)
            delay_requests(workload)
            return await wait_for_outcome(workload, analyst)

    status = run_simulation(run_scenario())
    assert status.state == "ready", status.message


def get_signed_contract(machine, contract_id):
    return decode(machine.ledger.get_local(get_contract_key(contract_id)).value, Signed)


async def purge_while_waiting(workload, *, purge_count=1):
    """Return the analyst of a run whose approvals the purges follow, with its escrow delayed."""
    delay_requests(workload, ExecuteRun, seconds=10.0)
    analyst = await submit_draft(workload)
    for _ in range(purge_count):
        await asyncio.sleep(15 if workload.world.counts["purges"] else 5)
        await workload.purge_table(OWNER, TABLES[0])
    delay_requests(workload)
    return analyst


@pytest.mark.parametrize("purge_count", [1, 2])
def test_outcome_has_the_snapshot_after_the_last_purge(purge_count):
    async def run_scenario():
        async with start_workload(0, OWNERS) as workload:
            analyst = await purge_while_waiting(workload, purge_count=purge_count)
            status = await wait_for_outcome(workload, analyst)
            number = workload.world.storages[OWNER].snapshot_numbers[TABLES[0]]
            assert status.state == "ready", status.message
            [machine] = workload.world.list_machines(REQUESTER)
            record = machine.ledger.get_local(get_outcome_key(status.run_id))
            [signed] = (a for a in decode(record.value, Outcome).approvals if a.member == OWNER)
            return decode(signed.payload, Approval).snapshots, f"{TABLES[0]}.{number}"

    snapshots, expected_id = run_simulation(run_scenario())
    assert snapshots == {TABLES[0]: expected_id}


@pytest.mark.parametrize("replicated_members", [(), (OWNER,)])
def test_permit_that_a_purge_refuses_occupies_no_running_slot(replicated_members):
    async def run_scenario():
        async with start_workload(0, replicated_members) as workload:
            await apply_quota(workload, OWNER, max_running=1)
            delay_requests(workload, ExecuteRun, seconds=10.0)
            analyst = await submit_draft(workload)
            await asyncio.sleep(5)
            await workload.purge_table(OWNER, TABLES[0])
            await asyncio.sleep(6)  # The first attempt has failed, and the second is delayed.
            delay_requests(workload)
            other = await submit_draft(workload, tables=TABLES[1:2])
            await other.refresh_status(1.0)
            assert other.status.state == "ready", other.status.wait_reasons
            assert (await wait_for_outcome(workload, analyst)).state == "ready"

    run_simulation(run_scenario())


def test_run_that_has_released_rows_is_not_pinned_again():
    """A requester could otherwise execute a finished run once more, beyond `max_runs`."""

    async def run_scenario():
        async with start_workload(0) as workload:
            status = (await workload.run_analysis(workload.create_draft())).status
            await workload.purge_table(OWNER, TABLES[0])
            await asyncio.sleep(10)
            [machine] = workload.world.list_machines(REQUESTER)
            signed = get_signed_contract(machine, status.contract_id)
            request = RequestApproval(signed, status.run_id, 0)
            await machine.process.create_task(call_member(machine.transport, OWNER, request))

    run_simulation(run_scenario())
    edit = Edit("consent.approval.pins:is_replaceable", "not is_used", "True")
    with apply_mutation([edit]), pytest.raises(AssertionError, match="pinned two snapshot sets"):
        run_simulation(run_scenario())


def test_run_that_has_released_only_a_preconditions_outcome_is_not_pinned_again():
    async def run_scenario():
        async with start_workload(0) as workload:
            set_row_counts(workload, (0, 0))
            draft = workload.create_draft(owners=(OWNER,), conditions=CONDITIONS)
            analyst = Analyst(workload.world, REQUESTER)
            await analyst.submit(draft)
            await asyncio.sleep(10)
            await workload.purge_table(OWNER, TABLES[0])
            await asyncio.sleep(10)
            [machine] = workload.world.list_machines(REQUESTER)
            signed = get_signed_contract(machine, analyst.status.contract_id)
            request = RequestApproval(signed, analyst.status.run_id, 0)
            await machine.process.create_task(call_member(machine.transport, OWNER, request))

    run_simulation(run_scenario())
    edit = Edit("consent.approval.pins:_read_usage", 'startswith("release/")', 'startswith(" ")')
    with apply_mutation([edit]), pytest.raises(AssertionError, match="pinned two snapshot sets"):
        run_simulation(run_scenario())


def test_second_purge_stops_an_execution_on_the_second_pin(monkeypatch):
    async def run_scenario():
        async with start_workload(0) as workload:
            analyst = await purge_while_waiting(workload)
            [machine] = workload.world.list_machines(OWNER)
            while not workload.world.counts["released batches"]:
                await asyncio.sleep(0.1)
            await workload.purge_table(OWNER, TABLES[0])
            open_permits = machine.ledger.list_open_local(PERMIT_GROUP)
            await wait_for_outcome(workload, analyst)
            return open_permits

    monkeypatch.setattr(FakeWorkspace, "compute", _compute_slowly)
    assert not run_simulation(run_scenario())
    target = "consent.invalidation.dependents:DependentPermits._may_read"
    edit = Edit(target, "*attempt.snapshots.values()", "")
    with apply_mutation([edit]), pytest.raises(AssertionError, match="follows the purge"):
        run_simulation(run_scenario())


def test_escrow_returns_no_result_to_a_driver_with_the_purged_approval():
    async def run_scenario():
        async with start_workload(0) as workload:
            purged_id = f"{TABLES[0]}.{workload.world.storages[OWNER].snapshot_numbers[TABLES[0]]}"
            status = await wait_for_outcome(workload, await purge_while_waiting(workload))
            [machine] = workload.world.list_machines(REQUESTER)
            signed = get_signed_contract(machine, status.contract_id)
            snapshots = {OWNER: {TABLES[0]: purged_id}}
            request = ExecuteRun(signed, status.run_id, 0, snapshots, {}, 0)
            call = call_member(machine.transport, status.escrow, request)
            return await machine.process.create_task(call)

    reply = run_simulation(run_scenario())
    assert (reply.result, reply.waiting_for) == (None, (OWNER,))


def test_backlog_that_waits_for_a_byte_quota_continues_after_a_purge():
    """Four windows become complete together, and the first release exhausts the daily bytes."""

    async def run_scenario():
        async with start_workload(0) as workload:
            storage = workload.world.storages[OWNERS[1]]
            storage.complete_through = datetime.fromtimestamp(0, UTC)
            await apply_quota(workload, OWNERS[1], max_released_bytes_per_day="1")
            first = await submit_draft(workload, schedule=ScheduleDraft("5s"), max_runs=4)
            await asyncio.sleep(30)
            # The simulated load notifies no requester, so each window polls at a different time.
            delay_requests(workload, ExecuteRun, seconds=30.0)
            storage.complete_through = None
            await asyncio.sleep(60)
            delay_requests(workload)
            await asyncio.sleep(120)
            await workload.purge_table(OWNER, TABLES[0])
            await apply_quota(workload, OWNERS[1])
            await asyncio.sleep(120)
            page = await call_any_node(
                workload.world,
                REQUESTER,
                lambda machine: machine.services.gateway.list_contract_runs(
                    ANALYST, first.status.contract_id, None, 100, 1.0
                ),
                4.0,
            )
            return [status.state for status in page.items]

    assert run_simulation(run_scenario()) == ["ready"] * 4


def test_pinned_run_continues_after_a_purge_while_a_node_is_down():
    async def run_scenario():
        async with start_workload(0, (OWNER,)) as workload:
            workload.world.list_machines(OWNER)[-1].crash()
            return await wait_for_outcome(workload, await purge_while_waiting(workload))

    assert run_simulation(run_scenario()).state == "ready"
