"""After a policy change, a refused fetch stays refused and a reported state is true."""

from dataclasses import replace

import msgspec
import pytest

from consentry.consent.messages import PermitGrant, RequestPermit
from consentry.consent.permits import Permits
from consentry.model.contract import ReuseDraft
from consentry.transport.hedging import call_member
from tests.simulation.alliance.data import TABLES
from tests.simulation.alliance.scenarios import start_workload
from tests.simulation.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
from tests.simulation.runner import run_seeds, run_simulation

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


def test_refusal_of_an_uncommitted_result_is_not_reported():
    """In this schedule, an owner ceases to trust the first escrow, and the second one commits."""
    assert run_seeds("alliance", [431925]).failures == {}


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
