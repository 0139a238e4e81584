"""After a policy change, a refused fetch stays refused and a reported state is true."""

import asyncio
from dataclasses import replace

import msgspec
import pytest

from consentry.consent.messages import PermitGrant, RequestPermit
from consentry.consent.permits.issuer import Permits
from consentry.escrow.history import RunHistory
from consentry.escrow.messages import ExecuteRun
from consentry.transport.hedging import call_member
from consentry.wire.contract import ReuseDraft
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import Analyst
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

_REUSE = ReuseDraft(("joined",), "1h")
_LIMITED_POLICY = replace(INITIAL_POLICY, max_result_rows=5)


async def run_origin_and_reuse(workload, row_count):
    draft = workload.create_draft(reuse=_REUSE)
    origin = await workload.run_analysis(draft, fetch_count=0)
    reusing = await workload.run_analysis(workload.create_draft(TABLES, row_count), fetch_count=0)
    assert reusing.status.reused_intermediates
    return origin, reusing


@pytest.mark.parametrize(("row_count", "is_delivered"), [(3, True), (10, False)])
def test_result_is_checked_against_the_tightened_limit_of_its_origin(row_count, is_delivered):
    async def run_scenario():
        async with start_workload(0) as workload:
            officer = workload.officers[OWNERS[0]]
            origin, reusing = await run_origin_and_reuse(workload, row_count)
            await officer.apply_policy(_LIMITED_POLICY)
            assert await origin.fetch_result(REQUESTER)  # Adds the limit to its approval only
            for terms in (INITIAL_POLICY, _LIMITED_POLICY):
                await officer.apply_policy(terms)
                assert await reusing.fetch_result(REQUESTER) == is_delivered

    run_simulation(run_scenario())


def test_node_with_a_stale_policy_reads_the_current_one_before_it_refuses(monkeypatch):
    attempts, grant_permit = [], Permits.grant_permit

    async def record_call(permits, peer, request, *arguments):
        attempts.append(request.attempt)
        return await grant_permit(permits, peer, request, *arguments)

    monkeypatch.setattr(Permits, "grant_permit", record_call)

    async def run_scenario():
        async with start_workload(0) as workload:
            world, officer = workload.world, workload.officers[OWNERS[0]]
            await officer.apply_policy(replace(INITIAL_POLICY, trusted_escrows=(ESCROW,)))
            draft = workload.create_draft(escrows=(ESCROW, OWNERS[1]))
            await workload.run_analysis(draft, fetch_count=0)
            await officer.apply_policy(INITIAL_POLICY)
            (issuer,), (holder,) = map(world.list_machines, OWNERS)
            assert issuer.services.policies.get_known_policy().version == 2  # Of 3

            attempt = msgspec.structs.replace(attempts[-1], escrow=OWNERS[1], holder=holder.node)
            call = call_member(holder.transport, OWNERS[0], RequestPermit(attempt))
            assert isinstance(await holder.process.create_task(call), PermitGrant)

    run_simulation(run_scenario())


def expect_stored_result(world, status):
    """Put the driver in the state of one that has a reply of `ESCROW`, and loses the commit."""
    (escrow,), (gateway,) = map(world.list_machines, (ESCROW, REQUESTER))
    history = RunHistory(escrow.services.resources, REQUESTER, status.contract_id, status.run_id)
    driver = gateway.services.deliveries._coordinator.get_driver(status.run_id)
    driver.expected_result = history.get_result()
    driver.has_expected_result.set()


async def fetch_uncommitted_result(seed):
    """An owner ceases to trust the escrow of a driver's result, and the other one commits."""
    async with start_workload(seed) as workload:
        world, analyst = workload.world, Analyst(workload.world, REQUESTER)
        computed = asyncio.Event()

        def get_extra_delay(source, destination, request, is_reply):
            if isinstance(request, ExecuteRun) and is_reply:
                computed.set()
            if isinstance(request, RequestPermit) and request.attempt.kind == "delivery":
                world.counts["permit requests for the first result"] += (
                    request.attempt.escrow == ESCROW
                )
            return 60.0 * (
                isinstance(request, ExecuteRun)
                and is_reply
                and ESCROW in (source.member, destination.member)
            )

        world.network.get_extra_delay = get_extra_delay
        await analyst.submit(workload.create_draft(escrows=(ESCROW, OWNERS[1])))
        await computed.wait()
        expect_stored_result(world, analyst.status)
        await workload.officers[OWNERS[0]].apply_policy(
            replace(INITIAL_POLICY, trusted_escrows=(OWNERS[1],))
        )
        fetch = workload.start(analyst.fetch_result(REQUESTER))
        await asyncio.wait([fetch], timeout=1)
        assert world.counts["permit requests for the first result"]
        world.list_machines(ESCROW)[0].crash()
        await world.wait_for(
            workload.start(workload.follow_run(analyst, fetch_count=1)), 60, "the run"
        )
        assert analyst.status.escrow == OWNERS[1]
        assert await fetch
        await world.boot_all()


def test_refusal_of_an_uncommitted_result_is_not_reported():
    for seed in range(4):
        run_simulation(fetch_uncommitted_result(seed))
    edit = Edit("runs.fetch:Fetch._start_delivery", "isinstance(error, RefusedError)", "False")
    with apply_mutation([edit]), pytest.raises(Violation, match="a fetch succeeded after"):
        run_simulation(fetch_uncommitted_result(0))


def test_approval_by_a_removed_rule_is_suspended():
    async def run_scenario():
        async with start_workload(0) as workload:
            officer = workload.officers[OWNERS[0]]
            analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)
            contract_id = analyst.status.contract_id
            await officer.approve(contract_id)  # Returns the rule's earlier decision
            await officer.apply_policy(replace(INITIAL_POLICY, purposes=("audit",)))
            assert await officer.get_state(contract_id) == "suspended"

    run_simulation(run_scenario())
