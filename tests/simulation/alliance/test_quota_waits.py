"""A quota applies only to new work, and a contract that waits for one can be revoked."""

import asyncio

import pytest

from consentry.consent.scopes import DEFERRED_REVIEW_GROUP
from consentry.escrow.history import RunHistory
from consentry.escrow.messages import ExecuteRun
from consentry.model.errors import RefusalReason, UnavailableError
from consentry.policy.document import parse_policy
from consentry.wire.consent import Scope
from consentry.wire.contract import ScheduleDraft
from consentry.wire.parameter_limits import ParameterLimits
from tests.simulation.alliance.test_conditions import apply_policy
from tests.support.simulator.alliance.quota_scenarios import (
    ADDED_QUOTA_CASES,
    OWNER,
    WAIT_CASES,
    add_quota_after_approval,
    call_services,
    revoke_during_quota_wait,
    submit_delayed_run,
    submit_draft,
    wait_for_outcome,
)
from tests.support.simulator.alliance.quotas import apply_quota
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST, OFFICER
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


@pytest.mark.parametrize("seed", range(2 * len(WAIT_CASES)))
def test_reinstatement_revives_no_contract_that_waits_for_a_quota(seed):
    run_simulation(revoke_during_quota_wait(seed))


@pytest.mark.parametrize("seed", range(2 * len(ADDED_QUOTA_CASES)))
def test_added_quota_refuses_no_approved_run(seed):
    run_simulation(add_quota_after_approval(seed))


@pytest.mark.parametrize(
    "limits", [{"max_proposals_per_hour": 1}, {"max_released_bytes_per_day": "1"}]
)
@pytest.mark.parametrize("purpose", ["fraud", "research"], ids=["rule", "officer"])
def test_added_quota_exempts_only_the_first_run_of_an_approved_standing_contract(purpose, limits):
    async def run_scenario():
        async with start_workload(0, [OWNER]) as workload:
            await workload.run_analysis(workload.create_draft(), 0)
            await apply_policy(workload.world, OWNERS[1], 1, rules=[])
            fields = {
                "purpose": purpose,
                "run_parameters": {"number": ParameterLimits(min=0, max=9)},
            }
            analysts = [await submit_draft(workload, **fields) for _ in range(3)]
            contract_ids = [analyst.status.contract_id for analyst in analysts]
            for contract_id in contract_ids if purpose == "research" else ():
                await workload.officers[REQUESTER].approve(contract_id)
            await asyncio.sleep(5)
            await apply_quota(workload, OWNER, **limits)
            for contract_id in contract_ids:
                for member in OWNERS[0 if purpose == "research" else 1 :]:
                    await workload.officers[member].approve(contract_id)
            for analyst in analysts:
                status = await wait_for_outcome(workload, analyst)
                assert status.state == "ready", status.message
            for key in ("first", "second"):
                analyst.status = await call_services(
                    workload,
                    REQUESTER,
                    lambda s, key=key: s.gateway.start_run(ANALYST, contract_id, key),
                )
                status = await wait_for_outcome(workload, analyst)
                await asyncio.sleep(2)
            assert status.reason is RefusalReason.QUOTA_EXCEEDED

    run_simulation(run_scenario())


def test_retry_after_a_failed_append_records_the_admission(monkeypatch):
    async def run_scenario():
        async with start_workload(0) as workload:
            await apply_quota(workload, OWNER, max_proposals_per_hour=1)
            (machine,) = workload.world.list_machines(OWNER)
            append, failed_keys = machine.ledger.append, []

            async def fail_first_admission(records, *args, **kwargs):
                if not failed_keys and any(item.topic == "quota" for item in records):
                    failed_keys.append(records[0].key)
                    raise UnavailableError("no majority")
                await append(records, *args, **kwargs)

            monkeypatch.setattr(machine.ledger, "append", fail_first_admission)
            assert (await wait_for_outcome(workload, await submit_draft(workload))).state == "ready"
            assert machine.ledger.get_local(*failed_keys) is not None

    run_simulation(run_scenario())


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_deferred_review_closes_when_it_reaches_the_inbox_or_is_withdrawn(is_cancelled):
    async def run_scenario():
        async with start_workload(0, [OWNER]) as workload:
            limits, officer = {"max_proposals_per_hour": 1}, workload.officers[OWNER]
            analyst = await submit_delayed_run(workload, OWNER, limits, "research")
            contract_id, machine = (
                analyst.status.contract_id,
                workload.world.list_machines(OWNER)[0],
            )
            assert machine.ledger.count_open_local(DEFERRED_REVIEW_GROUP) == 1
            assert await officer.get_state(contract_id) == "pending"
            await (analyst.cancel() if is_cancelled else apply_quota(workload, OWNER))
            await asyncio.sleep(40)
            assert machine.ledger.count_open_local(DEFERRED_REVIEW_GROUP) == 0
            inbox = await call_services(workload, OWNER, lambda s: s.listing.list_pending(OFFICER))
            assert len(inbox) == (not is_cancelled)
            if is_cancelled:
                assert await officer.get_state(contract_id) == "withdrawn"
            else:
                await officer.approve(contract_id)
                assert (await wait_for_outcome(workload, analyst)).state == "ready"

    run_simulation(run_scenario())


def test_quota_applies_to_a_contract_that_omits_a_revoked_escrow():
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.officers[OWNER].revoke(Scope("escrow", OWNERS[1]))
            await apply_quota(workload, OWNER, max_proposals_per_hour=1)
            draft = workload.create_draft(owners=(OWNER,), escrows=(OWNERS[1], ESCROW), max_runs=2)
            analyst = await workload.run_analysis(draft, 0)
            assert analyst.status.state == "ready"
            contract_id = analyst.status.contract_id
            analyst = analyst.create_follower(
                await call_services(
                    workload, REQUESTER, lambda s: s.gateway.start_run(ANALYST, contract_id, "key")
                )
            )
            status = await wait_for_outcome(workload, analyst)
            assert status.reason is RefusalReason.QUOTA_EXCEEDED

    run_simulation(run_scenario())


@pytest.mark.parametrize("limit_name", ["max_stored_bytes", "host_for", "lost_reference"])
@pytest.mark.parametrize("is_scheduled", [False, True])
@pytest.mark.parametrize("replicated_members", [(), (ESCROW,)])
def test_repeated_request_gets_the_stored_result(
    limit_name, is_scheduled, replicated_members, monkeypatch
):
    async def run_scenario():
        async with start_workload(0, replicated_members) as workload:
            world = workload.world
            await apply_quota(workload, ESCROW, max_stored_bytes="1")  # A result has 1 byte.
            if limit_name == "lost_reference":
                monkeypatch.setattr(RunHistory, "record_result", lambda *_: None)
            world.network.get_extra_delay = lambda source, destination, request, is_reply: (
                60.0 * world.counts["computations"] * (is_reply and isinstance(request, ExecuteRun))
            )
            fields = {"schedule": ScheduleDraft("1s"), "max_runs": 1} if is_scheduled else {}
            analyst = await submit_draft(workload, **fields)
            await asyncio.sleep(3)
            await analyst.refresh_status(0)
            assert (analyst.status.state, world.counts["computations"]) == ("running", 1)
            world.list_machines(REQUESTER)[0].crash()
            world.network.get_extra_delay = lambda *_: 0.0
            if limit_name == "host_for":
                policy = parse_policy({"host_for": []})
                await call_services(
                    workload, ESCROW, lambda s: s.policies.apply_policy(OFFICER, policy, 2)
                )
            await world.boot_all()
            status = await wait_for_outcome(workload, analyst)
            assert status.state == "ready", status.message
            assert await analyst.fetch_result(REQUESTER)

    run_simulation(run_scenario())
