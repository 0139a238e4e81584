"""Scenarios in which a quota meets a revocation or an earlier approval, and their mutations."""

import asyncio
from itertools import product
from unittest import mock

from consentry.escrow.messages import ExecuteRun
from consentry.model.errors import RefusalReason
from consentry.wire.consent import Scope
from consentry.wire.contract import ScheduleDraft
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.escrow_mutations import group_mutations
from tests.support.simulator.alliance.quotas import apply_quota
from tests.support.simulator.alliance.scenarios import delay_requests, start_workload
from tests.support.simulator.alliance.users import ANALYST, OFFICER, Analyst
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit

OWNER = OWNERS[0]
_PROPOSALS, _BYTES = {"max_proposals_per_hour": 1}, {"max_released_bytes_per_day": "1"}
_RUNNING = {"max_running": 1}
_WAITS = (  # The member with the quota, its limits, and the purpose. No rule approves "research".
    (OWNER, _PROPOSALS, "fraud"),
    (OWNER, _PROPOSALS, "research"),
    (OWNER, _RUNNING, "fraud"),
    (OWNER, _BYTES, "fraud"),
    (OWNER, _BYTES, "research"),
    (REQUESTER, _PROPOSALS, "fraud"),
    (REQUESTER, _PROPOSALS, "research"),
)
WAIT_CASES = list(product(("purpose", "contract", "escrow"), _WAITS))
ADDED_QUOTA_CASES = list(
    product((None, {"max_running": 50}), (OWNER, REQUESTER), (_PROPOSALS, _BYTES), (False, True))
)


def call_services(workload, member, operation):
    return call_any_node(workload.world, member, lambda machine: operation(machine.services), 9.0)


async def submit_draft(workload, **fields):
    analyst, draft = Analyst(workload.world, REQUESTER), workload.create_draft(**fields)
    key = str(draft.parameters)
    analyst.status = await call_services(
        workload, REQUESTER, lambda node: node.gateway.submit(ANALYST, draft, key)
    )
    return analyst


async def wait_for_outcome(workload, analyst):
    """Return the finished status. Unlike `Analyst`, this accepts `quota_exceeded`."""
    run_id = analyst.status.run_id
    for _ in range(60):
        status = await call_services(
            workload, REQUESTER, lambda node: node.gateway.get_status(ANALYST, run_id, 2.0)
        )
        if status.is_finished:
            break
        await asyncio.sleep(2)
    return status


async def _compute_slowly(workspace, job, compute=FakeWorkspace.compute):
    await asyncio.sleep(60)
    return await compute(workspace, job)


async def submit_delayed_run(workload, member, limits, purpose):
    """Return the analyst of a run that waits for the quota `limits` of `member`."""
    await apply_quota(workload, member, **limits)
    fields = {"owners": (OWNER,), "purpose": purpose}
    if limits is _RUNNING:
        with mock.patch.object(FakeWorkspace, "compute", _compute_slowly):
            await submit_draft(workload, owners=(OWNER,), purpose="audit", escrows=OWNERS[1:])
            await asyncio.sleep(2)
    else:
        await workload.run_analysis(workload.create_draft(owners=(OWNER,), purpose="audit"), 0)
        fields |= {"schedule": ScheduleDraft("1s"), "max_runs": 1}
    analyst = await submit_draft(workload, **fields)
    if purpose == "research" and member != REQUESTER:
        await workload.officers[REQUESTER].approve(analyst.status.contract_id)
    await asyncio.sleep(20)  # The interval between the driver's requests grows.
    await analyst.refresh_status(0)
    assert analyst.status.wait_reasons == {member: "quota"}, analyst.status
    return analyst


async def revoke_during_quota_wait(seed):
    kind, (member, limits, purpose) = WAIT_CASES[seed % len(WAIT_CASES)]
    replicated = (member,) * (seed // len(WAIT_CASES) % 2)
    async with start_workload(seed, replicated) as workload:
        world, officer = workload.world, workload.officers[member]
        analyst = await submit_delayed_run(workload, member, limits, purpose)
        contract_id = analyst.status.contract_id
        scope = Scope(kind, {"purpose": purpose, "contract": contract_id, "escrow": ESCROW}[kind])
        preview = await call_services(
            workload, member, lambda node: node.revocations.preview(OFFICER, scope)
        )
        inbox = await call_services(
            workload, member, lambda node: node.listing.list_pending(OFFICER)
        )
        assert not inbox
        await officer.reinstate(scope, await officer.revoke(scope))
        await apply_quota(workload, member)
        status = await wait_for_outcome(workload, analyst)
        is_revoked = status.reason is RefusalReason.REVOKED
        world.require(is_revoked, "P2", f"after a reinstatement, the run is {status.state}")
        listed_ids = dict(preview.contracts + preview.pending_contracts)
        world.require(contract_id in listed_ids, "agreement", f"{preview} omits the contract")
        assert await officer.get_state(contract_id) == "revoked"


async def add_quota_after_approval(seed):
    earlier_limits, member, limits, is_scheduled = ADDED_QUOTA_CASES[seed % len(ADDED_QUOTA_CASES)]
    replicated = (member,) * (seed // len(ADDED_QUOTA_CASES) % 2)
    async with start_workload(seed, replicated) as workload:
        world, owners = workload.world, (member, OWNERS[1])
        if earlier_limits is not None:
            await apply_quota(workload, member, **earlier_limits)
        await workload.run_analysis(workload.create_draft(owners=owners), 0)
        fields = {"schedule": ScheduleDraft("5s"), "max_runs": 1} if is_scheduled else {}
        (escrow,) = world.list_machines(ESCROW)
        delay_requests(workload, ExecuteRun, seconds=30.0)
        analysts = [await submit_draft(workload, owners=owners, **fields) for _ in range(3)]
        await asyncio.sleep(20)
        escrow.crash()  # Each run has all approvals, and its driver asks for them again.
        delay_requests(workload)
        await apply_quota(workload, member, **limits)
        await asyncio.sleep(40)
        await world.boot_all()
        for analyst in analysts:
            status = await wait_for_outcome(workload, analyst)
            message = f"an approved run is {status.state}: {status.message}"
            world.require(status.state == "ready", "refusal", message)
        for _ in range(2):  # The quota applies to new runs.
            status = await wait_for_outcome(workload, await submit_draft(workload, owners=owners))
            await asyncio.sleep(2)
        assert status.reason is RefusalReason.QUOTA_EXCEEDED


_APPROVALS = "consent.approval.approvals:Approvals"
MUTATIONS = group_mutations(
    revoke_during_quota_wait,
    delayed_decision_not_recorded=[
        Edit(
            f"{_APPROVALS}._approve_run",
            "records, appends = self._propose_decision(",
            "if quota_wait: return quota_wait\n            "
            "records, appends = self._propose_decision(",
        )
    ],
    deferred_review_not_recorded=[
        Edit(f"{_APPROVALS}._request_review", "key) is None", "key) is None and not is_deferred")
    ],
)
