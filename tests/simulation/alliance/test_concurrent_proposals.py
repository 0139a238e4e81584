"""`max_proposals_per_hour` at a member with several nodes."""

import asyncio

import pytest

from consentry.runs.routing import Router
from tests.support.simulator.alliance.quota_scenarios import OWNER, wait_for_outcome
from tests.support.simulator.alliance.quotas import apply_quota
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST, Analyst
from tests.support.simulator.alliance.workload import REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

RACE_CASES = [(OWNER, True), (REQUESTER, False)]  # The member with the quota, and `is_owner_busy`


def count_delivered_runs(monkeypatch, member, is_owner_busy=False):
    """Submit one run at each of the requester's nodes, under a limit of 1 at `member`."""
    rank_approver_nodes = Router.rank_approver_nodes

    def rank_busy_approver_nodes(router, member, affinity=None):
        router.report_busy(OWNER)  # As after a busy reply: requests spread over the owner's nodes.
        return rank_approver_nodes(router, member, affinity)

    # As after a refusal or a review: the requester nodes ask the owner, not the escrow.
    monkeypatch.setattr(Router, "expects_rule_approvals", lambda *_: False)
    if is_owner_busy:
        monkeypatch.setattr(Router, "rank_approver_nodes", rank_busy_approver_nodes)

    def get_replication_delay(source, destination, request, is_reply):
        return 0.2 if source.member == destination.member == member else 0.0

    async def submit_run(workload, machine):
        analyst, draft = Analyst(workload.world, REQUESTER), workload.create_draft()
        submit = machine.services.gateway.submit
        analyst.status = await machine.process.run(submit, ANALYST, draft, str(draft.parameters))
        return analyst

    async def run_scenario():
        async with start_workload(0, [OWNER, REQUESTER]) as workload:
            await apply_quota(workload, member, max_proposals_per_hour=1)
            await asyncio.sleep(5)
            workload.world.network.get_extra_delay = get_replication_delay
            machines = workload.world.list_machines(REQUESTER)
            analysts = await asyncio.gather(*(submit_run(workload, item) for item in machines))
            states = [(await wait_for_outcome(workload, analyst)).state for analyst in analysts]
            return states.count("ready")

    return run_simulation(run_scenario())


@pytest.mark.parametrize(("member", "is_owner_busy"), [(OWNER, False), *RACE_CASES])
def test_concurrent_submissions_stay_within_max_proposals_per_hour(
    member, is_owner_busy, monkeypatch
):
    assert count_delivered_runs(monkeypatch, member, is_owner_busy) == 1


@pytest.mark.parametrize(("member", "is_owner_busy"), RACE_CASES)
def test_admission_without_reservation_is_detected(member, is_owner_busy, monkeypatch):
    target = "consent.quotas:Quotas._reserve_admission"
    with apply_mutation([Edit(target, "quota.max_proposals_per_hour is None", "True")]):
        assert count_delivered_runs(monkeypatch, member, is_owner_busy) > 1
