"""A revocation ends only the runs of a standing contract that it covers."""

import asyncio
from datetime import datetime, timedelta

import pytest
from msgspec.structs import replace

from consentry.consent.approval.validity import Validity
from consentry.model.errors import RefusalReason, UnavailableError
from consentry.wire.attachments import AttachmentDraft
from consentry.wire.consent import Scope
from consentry.wire.contract import ScheduleDraft
from consentry.wire.parameter_limits import ParameterLimits
from tests.simulation.alliance.test_after_restore import (
    roll_back_and_end_hold,
    take_settled_snapshot,
)
from tests.simulation.alliance.test_conditions import apply_policy
from tests.simulation.alliance.test_escrow_work import slow_computations
from tests.support.simulator.alliance.consents import RULE_NAME
from tests.support.simulator.alliance.quota_scenarios import OWNER, call_services, submit_draft
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST, Analyst
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


@pytest.mark.parametrize("is_parent", [False, True])
def test_schedule_ends_only_if_its_standing_contract_is_revoked(is_parent, monkeypatch):
    slow_computations(monkeypatch, 3)

    async def run_scenario():
        async with start_workload(0) as workload:
            started = asyncio.Event()
            workload.add_trigger("Permit", 3, lambda _: started.set())
            first = await submit_draft(workload, schedule=ScheduleDraft("8s"), max_runs=3)
            parent_id = first.status.contract_id
            await started.wait()
            revoked_id = parent_id if is_parent else first.status.executed_contract_id
            await workload.officers[OWNER].revoke(Scope("contract", revoked_id))
            await asyncio.sleep(40)
            runs, *_ = await call_services(
                workload, REQUESTER, lambda node: node.gateway.list_runs(ANALYST)
            )
            (schedule,) = await call_services(
                workload, REQUESTER, lambda node: node.schedules.list_schedules(ANALYST)
            )
            outcomes = [item.reason or item.state for item in reversed(runs)]
            assert outcomes == [RefusalReason.REVOKED] + ["ready"] * (0 if is_parent else 2)
            assert schedule.state == ("refused" if is_parent else "finished")

    run_simulation(run_scenario())


@pytest.mark.parametrize(
    ("serves_previews", "is_origin_revoked"), [(False, True), (True, True), (True, False)]
)
def test_revoked_attached_run_ends_the_schedule(serves_previews, is_origin_revoked, monkeypatch):
    async def refuse_request(*_):
        raise UnavailableError("release 0.6.0 does not serve PreviewApprovals")

    slow_computations(monkeypatch, 3)
    if not serves_previews:
        monkeypatch.setattr(Validity, "_preview_approvals", refuse_request)

    async def run_scenario():
        async with start_workload(0) as workload:
            origin = await workload.run_analysis(workload.create_draft())
            draft = workload.create_draft(
                attachments={"earlier": AttachmentDraft(run_id=origin.status.run_id)},
                schedule=ScheduleDraft("8s"),
                max_runs=5,
            )
            draft = replace(
                draft, sql="SELECT * FROM alliance.transactions, attached.earlier LIMIT 3"
            )
            first = await call_services(
                workload, REQUESTER, lambda node: node.gateway.submit(ANALYST, draft, "key")
            )
            started = asyncio.Event()
            workload.add_trigger("Permit", 3, lambda _: started.set())
            await started.wait()
            revoked_id = (origin.status if is_origin_revoked else first).executed_contract_id
            await workload.officers[OWNER].revoke(Scope("contract", revoked_id))
            await asyncio.sleep(60)
            (schedule,) = await call_services(
                workload, REQUESTER, lambda node: node.schedules.list_schedules(ANALYST)
            )
            status = await call_services(
                workload, REQUESTER, lambda node: node.gateway.get_status(ANALYST, first.run_id)
            )
            assert status.reason is RefusalReason.REVOKED
            assert schedule.state == ("refused" if is_origin_revoked else "finished")

    run_simulation(run_scenario())


def test_schedule_ends_if_a_restored_owner_has_forgotten_it():
    async def run_scenario():
        async with start_workload(0) as workload:
            snapshot = await take_settled_snapshot(workload.world, OWNER)
            await submit_draft(workload, schedule=ScheduleDraft("5s"))
            await asyncio.sleep(8)
            await roll_back_and_end_hold(workload.world, OWNER, snapshot)
            (schedule,) = await call_services(
                workload, REQUESTER, lambda node: node.schedules.list_schedules(ANALYST)
            )
            assert schedule.state == "refused"

    run_simulation(run_scenario())


@pytest.mark.parametrize("kind", ["escrow", "counterparty"])
def test_revocation_of_an_omitted_escrow_covers_no_run(kind):
    async def run_scenario():
        async with start_workload(0) as workload:
            officer, scope = workload.officers[OWNER], Scope(kind, OWNERS[1])
            generation = await officer.revoke(scope)
            draft = workload.create_draft(
                owners=(OWNER,),
                escrows=(ESCROW, scope.name),
                run_parameters={"number": ParameterLimits(min=0, max=9)},
            )
            first = await workload.run_analysis(draft)
            await officer.reinstate(scope, generation)
            analyst = Analyst(workload.world, REQUESTER)
            await analyst.start_run(first.status.contract_id)
            await workload.follow_run(analyst, 1)
            await officer.revoke(scope)
            await asyncio.sleep(10)
            assert await analyst.fetch_result(REQUESTER)

    run_simulation(run_scenario())


def test_revocation_of_the_rule_of_one_window_ends_no_schedule():
    async def run_scenario():
        async with start_workload(0) as workload:
            first = await submit_draft(workload, schedule=ScheduleDraft("8s"), max_runs=3)
            await asyncio.sleep(0.5)
            end = datetime.fromisoformat(first.status.parameters["window_end"]["timestamp"])
            second_end = f'timestamp("{(end + timedelta(seconds=8)).isoformat()}Z")'
            rule = {"action": "approve", "allow_standing": True}
            rules = [
                {
                    "name": "second",
                    "when": f"timestamp(contract.parameters.window_end) == {second_end}",
                },
                {"name": RULE_NAME, "when": "true"},
            ]
            await apply_policy(workload.world, OWNER, 1, rules=[rule | item for item in rules])
            await workload.officers[OWNER].revoke(Scope("rule", "second"))
            await asyncio.sleep(40)
            runs, *_ = await call_services(
                workload, REQUESTER, lambda node: node.gateway.list_runs(ANALYST)
            )
            outcomes = [item.reason or item.state for item in reversed(runs)]
            assert outcomes == ["ready", RefusalReason.REVOKED, "ready"], runs[1].message

    run_simulation(run_scenario())
