"""Approval and permit share a call when rules approve, and no one waits for it otherwise."""

import asyncio
from collections import Counter
from dataclasses import replace

import pytest

from consentry.consent.messages import ReportApprovals
from consentry.consent.permits.open_permits import PERMIT_GROUP
from consentry.model.encoding import decode
from consentry.wire.runs import Outcome, get_outcome_key
from tests.support.simulator.alliance.clients import ClientConnection
from tests.support.simulator.alliance.delegation import SCENARIOS
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST, Analyst
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


def count_requests(world, member, caller_member=None):
    counts = Counter()

    def count_request(caller, callee, request):
        if caller_member in (None, caller.member):
            counts[request.tag] += callee.member == member

    world.network.request_observers.append(count_request)
    return counts


async def submit_draft(workload):
    analyst = Analyst(workload.world, REQUESTER)
    await analyst.submit(workload.create_draft())
    return analyst


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_scenario_has_no_violation(scenario):
    for seed in range(12):
        run_simulation(scenario(seed))


@pytest.mark.parametrize("is_report_lost", [False, True])
def test_outcome_holds_every_approval(is_report_lost):
    async def run_scenario():
        async with start_workload(0) as workload:
            world = workload.world
            world.slow_work_probability = 0.0
            world.network.get_extra_delay = lambda _, __, request, is_reply: (
                60.0 * (is_report_lost and isinstance(request, ReportApprovals))
            )
            counts = count_requests(world, OWNERS[0])
            analyst = await submit_draft(workload)
            await workload.follow_run(analyst, 0)
            [gateway] = world.list_machines(REQUESTER)
            record = gateway.ledger.get_local(get_outcome_key(analyst.status.run_id))
            signers = {signed.member for signed in decode(record.value, Outcome).approvals}
            assert signers == {REQUESTER, *OWNERS}
            assert (counts["ProposeAttempt"], counts["RequestPermit"]) == (1, 0)
            assert counts["RequestApproval"] == is_report_lost

    run_simulation(run_scenario())


def test_next_run_is_not_delegated_after_a_review():
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.officers[OWNERS[0]].apply_policy(replace(INITIAL_POLICY, purposes=()))
            counts = count_requests(workload.world, OWNERS[1])
            for _ in range(2):
                analyst = await submit_draft(workload)
                await analyst.refresh_status(1.0)
                status = analyst.status
                assert (status.state, status.waiting_for) == ("pending_approval", OWNERS[:1])
            assert counts["ProposeAttempt"] == 1

    run_simulation(run_scenario())


def test_refusal_does_not_wait_for_a_paused_escrow():
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.run_analysis(workload.create_draft(), 0)
            terms = replace(INITIAL_POLICY, trusted_escrows=())
            await workload.officers[OWNERS[0]].apply_policy(terms)
            [escrow] = workload.world.list_machines(ESCROW)
            escrow.pause()
            analyst = await submit_draft(workload)
            await asyncio.sleep(3)
            await analyst.refresh_status(0.0)
            escrow.resume()
            assert (analyst.status.state, analyst.status.member) == ("refused", OWNERS[0])

    run_simulation(run_scenario())


def test_one_call_of_the_escrow_returns_the_permits_of_execution_and_delivery():
    async def run_scenario():
        async with start_workload(0) as workload:
            world = workload.world
            world.slow_work_probability = 0.0
            counts = count_requests(world, OWNERS[0])
            analyst = await workload.run_analysis(workload.create_draft(), 0)
            connection = ClientConnection(world, ANALYST, REQUESTER, analyst.status.run_id, 0.002)
            assert await connection.fetch_result(world.list_machines(REQUESTER)[0])
            await asyncio.sleep(2)
            [owner] = world.list_machines(OWNERS[0])
            assert owner.ledger.list_open_local(PERMIT_GROUP) == []
            assert counts["ReturnPermits"] == 1

    run_simulation(run_scenario())
