"""A schedule reports the refusals of its windows that no approver can preview."""

import asyncio

import pytest

from consentry.wire.contract import Conditions, DeliveryTerms, ScheduleDraft
from tests.simulation.alliance.test_conditions import RULE, apply_policy
from tests.support.simulator.alliance.quota_scenarios import call_services
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

STANDING_RULE = RULE | {"allow_standing": True}
LIMITED_RULE = STANDING_RULE | {"conditions": {"max_result_rows": 10**6}}


async def submit_schedule(workload, **fields):
    draft = workload.create_draft(schedule=ScheduleDraft("8s"), max_runs=50, **fields)
    await call_services(workload, REQUESTER, lambda node: node.gateway.submit(ANALYST, draft, "k"))


async def get_schedule_after_windows(workload):
    await asyncio.sleep(20)
    [schedule] = await call_services(
        workload, REQUESTER, lambda node: node.schedules.list_schedules(ANALYST)
    )
    return schedule


@pytest.mark.parametrize(
    ("member", "policy_fields", "expected_message"),
    [
        (OWNERS[1], {"rules": [LIMITED_RULE]}, "would test rows of other owners"),
        (ESCROW, {"rules": [STANDING_RULE], "host_for": []}, ESCROW),
    ],
)
def test_schedule_is_suspended_while_its_escrow_refuses_each_window(
    member, policy_fields, expected_message
):
    async def run_scenario():
        async with start_workload(0) as workload:
            await submit_schedule(
                workload, recipients=(REQUESTER, OWNERS[1]), deliver=DeliveryTerms("account_id")
            )
            schedules = [await get_schedule_after_windows(workload)]
            await apply_policy(workload.world, member, 1, **policy_fields)
            schedules.append(await get_schedule_after_windows(workload))
            for name in (*OWNERS, ESCROW):  # A limit that every owner has needs no review.
                version = 2 if name == member else 1
                fields = {"rules": [LIMITED_RULE], "host_for": ["*"]}
                await apply_policy(workload.world, name, version, **fields)
            return [*schedules, await get_schedule_after_windows(workload)]

    schedules = run_simulation(run_scenario())
    assert [item.state for item in schedules] == ["active", "suspended", "active"]
    assert expected_message in schedules[1].message


def test_window_that_fails_its_condition_suspends_no_schedule():
    async def run_scenario():
        async with start_workload(0) as workload:
            await submit_schedule(workload, conditions=Conditions(max_result_rows=1))
            schedule = await get_schedule_after_windows(workload)
            await asyncio.sleep(4)
            status = await call_services(
                workload,
                REQUESTER,
                lambda node: node.gateway.get_status(ANALYST, schedule.latest_run_id, 10),
            )
            return status.reason, schedule.state

    assert run_simulation(run_scenario()) == ("postcondition_failed", "active")
