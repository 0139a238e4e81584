"""A schedule reports the refusals of its windows that no approver can preview."""

import asyncio

import pytest

from consentry.escrow.messages import ExecuteRun
from consentry.runs.schedules import UNFINISHED_RUN_COUNT_MAX
from consentry.wire.contract import Conditions, DeliveryTerms, ScheduleDraft
from consentry.wire.runs import get_schedule_end_key
from tests.simulation.alliance.test_conditions import RULE, apply_policy
from tests.simulation.alliance.test_planner_upgrade import upgrade_members
from tests.simulation.alliance.test_unmeasured_sizes import SIZE, emulate_previous_release
from tests.support.simulator.alliance import planner
from tests.support.simulator.alliance.quota_scenarios import call_services
from tests.support.simulator.alliance.scenarios import delay_requests, start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

STANDING_RULE = RULE | {"allow_standing": True}
LIMITED_RULE = STANDING_RULE | {"conditions": {"max_result_rows": 10**6}}


async def submit_schedule(workload, interval="8s", **fields):
    draft = workload.create_draft(schedule=ScheduleDraft(interval), max_runs=50, **fields)
    await call_services(workload, REQUESTER, lambda node: node.gateway.submit(ANALYST, draft, "k"))


async def get_schedule_after_windows(workload, delay_seconds=20):
    await asyncio.sleep(delay_seconds)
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
def test_schedule_has_a_message_while_its_escrow_refuses_each_window(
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
    assert [item.state for item in schedules] == ["active"] * 3
    assert [bool(item.message) for item in schedules] == [False, True, False]
    assert expected_message in schedules[1].message
    assert not schedules[1].waiting_for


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
            return status, schedule

    status, schedule = run_simulation(run_scenario())
    assert (status.reason, schedule.state) == ("postcondition_failed", "active")
    assert status.message in schedule.message


@pytest.mark.parametrize("is_refused", [False, True])
def test_cancelled_windows_do_not_change_the_message(is_refused):
    async def run_scenario():
        async with start_workload(0) as workload:
            conditions = Conditions(max_result_rows=1 if is_refused else None)
            await submit_schedule(workload, conditions=conditions)
            first = schedule = await get_schedule_after_windows(workload)
            await asyncio.sleep(1)
            delay_requests(workload, ExecuteRun, seconds=600.0)
            cancelled_ids = {first.latest_run_id}
            while len(cancelled_ids) <= UNFINISHED_RUN_COUNT_MAX + 2:
                schedule = await get_schedule_after_windows(workload, 2)
                if (run_id := schedule.latest_run_id) not in cancelled_ids:
                    cancelled_ids.add(run_id)
                    await call_services(
                        workload, REQUESTER, lambda node, i=run_id: node.gateway.cancel(ANALYST, i)
                    )
            delay_requests(workload)
            return first.message, (await get_schedule_after_windows(workload, 0)).message

    first_message, last_message = run_simulation(run_scenario())
    assert (last_message, bool(last_message)) == (first_message, is_refused)


def test_message_names_a_silent_approver_and_a_refused_window():
    async def run_scenario():
        async with start_workload(0) as workload:
            await submit_schedule(workload, conditions=Conditions(max_result_rows=1))
            await asyncio.sleep(20)
            for machine in workload.world.list_machines(OWNERS[0]):
                machine.crash()
            return await get_schedule_after_windows(workload, 0)

    schedule = run_simulation(run_scenario())
    assert (schedule.state, schedule.waiting_for) == ("active", (OWNERS[0],))
    assert schedule.message.startswith(f"{OWNERS[0]} did not confirm")
    assert "was refused" in schedule.message


@pytest.mark.parametrize(("interval", "is_listed"), [("8s", False), ("1h", True)])
def test_schedule_with_an_unmeasured_group_size_ends_after_the_upgrade(
    monkeypatch, interval, is_listed
):
    """A window's refusal ends it, and so does a listing before the next window."""

    async def run_scenario():
        async with start_workload(0) as workload:
            with emulate_previous_release():
                await submit_schedule(workload, interval, conditions=SIZE)
                schedule = await get_schedule_after_windows(workload)
                assert (schedule.state, schedule.message) == ("active", "")
            await upgrade_members(workload.world, monkeypatch, OWNERS, planner.create_plan)
            if not is_listed:
                await asyncio.sleep(20)
                [machine] = workload.world.list_machines(REQUESTER)
                assert machine.ledger.get_local(get_schedule_end_key(schedule.contract_id))
            return await get_schedule_after_windows(workload, 0)

    schedule = run_simulation(run_scenario())
    assert schedule.state == "refused"
    assert "min_group_size=5 cannot be enforced" in schedule.message
