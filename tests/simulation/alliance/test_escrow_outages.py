"""Runs that wait for a failed member block no other run, and their statuses name that member."""

import asyncio
from contextlib import contextmanager
from dataclasses import replace

import pytest
from msgspec import structs

from consentry.consent.messages import RequestApproval
from consentry.escrow.messages import ExecuteRun, ProbeEscrow
from consentry.runs import coordination
from tests.simulation.alliance.test_escrow_work import finish_run
from tests.simulation.alliance.test_limits import submit_burst
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.scenarios import delay_requests, start_workload
from tests.support.simulator.alliance.users import ANALYST, Analyst
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

RESEARCH_POLICY = replace(INITIAL_POLICY, purposes=(*INITIAL_POLICY.purposes, "research"))

each_fault = pytest.mark.parametrize("fault", ["crash", "pause"])


async def submit_runs(workload, run_count, **fields):
    analysts = [Analyst(workload.world, REQUESTER) for _ in range(run_count)]
    for analyst in analysts:
        await analyst.submit(workload.create_draft(**fields))
    return analysts


@contextmanager
def block_computations(monkeypatch):
    compute, is_unblocked = FakeWorkspace.compute, asyncio.Event()

    async def compute_later(*arguments, **options):
        await is_unblocked.wait()
        return await compute(*arguments, **options)

    monkeypatch.setattr(FakeWorkspace, "compute", compute_later)
    yield
    is_unblocked.set()


def start_fault(workload, member, fault):
    for machine in workload.world.list_machines(member):
        getattr(machine, fault)()


async def end_fault(workload, member, fault):
    if fault == "crash":
        return await workload.world.boot_all()
    for machine in workload.world.list_machines(member):
        machine.resume()


async def list_wait_reasons(analysts):
    for analyst in analysts:
        await analyst.refresh_status(0.0)
    return [analyst.status.wait_reasons for analyst in analysts]


def record_requests(workload, request_type):
    """Return a list that gets the destination member of each request of `request_type`."""
    members = []

    def record_request(_source, destination, request, _):
        if isinstance(request, request_type):
            members.append(destination.member)
        return 0.0

    workload.world.network.get_extra_delay = record_request
    return members


@each_fault
@pytest.mark.parametrize("replicated", [(), (ESCROW,)])
def test_runs_that_wait_for_a_failed_escrow_block_no_other_run(monkeypatch, fault, replicated):
    async def run_scenario():
        async with start_workload(0, replicated) as workload:
            [gateway] = workload.world.list_machines(REQUESTER)
            await finish_run(workload)
            start_fault(workload, ESCROW, fault)
            for _ in range(3):
                assert await submit_burst(workload, gateway, 4) == 4
                await asyncio.sleep(20)
            [analyst] = await submit_runs(workload, 1, escrows=OWNERS[:1])
            await analyst.refresh_status(2.0)
            assert analyst.status.state == "ready"
            await end_fault(workload, ESCROW, fault)

    monkeypatch.setattr(coordination, "RUNNING_COUNT_MAX", 4)
    run_simulation(run_scenario())


@each_fault
@pytest.mark.parametrize("replicated", [(), (ESCROW,)])
def test_statuses_of_a_backlog_name_the_escrow_only_during_its_outage(
    monkeypatch, fault, replicated
):
    async def run_scenario():
        async with start_workload(0, replicated) as workload:
            await finish_run(workload)
            start_fault(workload, ESCROW, fault)
            analysts = await submit_runs(workload, 40)
            for _ in range(3):
                await asyncio.sleep(8)
                assert await list_wait_reasons(analysts) == [{ESCROW: "outage"}] * 40
            with block_computations(monkeypatch):
                await end_fault(workload, ESCROW, fault)
                await asyncio.sleep(15)
                assert {ESCROW: "outage"} not in await list_wait_reasons(analysts)

    run_simulation(run_scenario())


def test_run_that_skips_an_unreachable_escrow_names_it_during_a_retry():
    async def run_scenario():
        async with start_workload(0) as workload:
            await finish_run(workload)
            start_fault(workload, ESCROW, "pause")
            await submit_runs(workload, 1)
            await asyncio.sleep(10)
            analysts = await submit_runs(workload, 1)
            await asyncio.sleep(5)
            delay_requests(workload, RequestApproval, seconds=1.0)
            for _ in range(200):
                await asyncio.sleep(0.4)
                assert await list_wait_reasons(analysts) == [{ESCROW: "outage"}]
            delay_requests(workload)
            await end_fault(workload, ESCROW, "pause")

    run_simulation(run_scenario())


def test_limit_of_running_analyses_applies_to_every_analyst(monkeypatch):
    async def run_scenario():
        async with start_workload(0) as workload:
            [machine] = workload.world.list_machines(REQUESTER)
            gateway, runs = machine.services.gateway, []
            executions = record_requests(workload, ExecuteRun)

            async def list_statuses():
                calls = (gateway.get_status(user, run_id) for user, run_id in runs)
                return [await machine.process.create_task(call) for call in calls]

            with block_computations(monkeypatch):
                for index in range(7):
                    user = structs.replace(ANALYST, name=f"analyst_{index}")
                    call = gateway.submit(user, workload.create_draft(), "key")
                    runs.append((user, (await machine.process.create_task(call)).run_id))
                await asyncio.sleep(20)
                assert len(executions) == 4
                reasons = [status.wait_reasons for status in await list_statuses()]
                assert reasons[4:] == [{REQUESTER: "queue"}] * 3
            await asyncio.sleep(20)
            assert {status.state for status in await list_statuses()} == {"ready"}

    monkeypatch.setattr(coordination, "RUNNING_COUNT_MAX", 4)
    run_simulation(run_scenario())


def test_backlog_does_not_probe_a_paused_escrow_for_each_run():
    async def run_scenario():
        async with start_workload(0) as workload:
            start_fault(workload, OWNERS[0], "crash")
            analysts = await submit_runs(workload, 40, escrows=(ESCROW, OWNERS[1]))
            await asyncio.sleep(20)
            start_fault(workload, ESCROW, "pause")
            probes = record_requests(workload, ProbeEscrow)
            await end_fault(workload, OWNERS[0], "crash")
            for analyst in analysts:
                await analyst.refresh_status(60.0)
            assert {analyst.status.state for analyst in analysts} == {"ready"}
            assert probes.count(ESCROW) <= 8
            await end_fault(workload, ESCROW, "pause")

    run_simulation(run_scenario())


@each_fault
@pytest.mark.parametrize("is_approved", [False, True])
def test_run_is_pending_approval_during_an_outage_only_if_its_contract_is(fault, is_approved):
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.officers[REQUESTER].apply_policy(RESEARCH_POLICY)
            fields = {} if is_approved else {"purpose": "research"}
            [first] = await submit_runs(workload, 1, max_runs=2, **fields)
            await first.refresh_status(10.0)
            start_fault(workload, OWNERS[0], fault)
            analyst = Analyst(workload.world, REQUESTER)
            await analyst.start_run(first.status.contract_id)
            await analyst.refresh_status(60.0)
            assert analyst.status.state == ("running" if is_approved else "pending_approval")
            assert analyst.status.wait_reasons[OWNERS[0]] == "outage"
            await end_fault(workload, OWNERS[0], fault)

    run_simulation(run_scenario())
