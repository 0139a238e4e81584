"""Statements of release 0.4.0's manual. See journal/limits/conflicting-promises.md."""

import pytest

from consentry.escrow import jobs
from consentry.wire.contract import ReuseDraft
from tests.simulation.alliance.test_deletion import list_step_ids
from tests.simulation.alliance.test_planner_upgrade import (
    create_plan,
    finish_run,
    understate_uses,
    upgrade_members,
)
from tests.simulation.alliance.test_retries import poll_statuses, submit_run
from tests.support.simulator.alliance import planner
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.workload import MEMBERS, OWNERS
from tests.support.simulator.runner import run_simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the 50th failure refuses the run")
def test_run_waits_for_an_owner_whose_data_port_is_unreachable(monkeypatch):
    async def get_last_status():
        async with start_workload(0) as workload:
            [owner], network = workload.world.list_machines(OWNERS[0]), workload.world.network
            network.dropped_data_ports = {owner.node}
            *_, status = await poll_statuses(workload, await submit_run(workload), 900)
            network.dropped_data_ports = set()
            return status

    monkeypatch.setattr("consentry.runs.retries._DELAY_SECONDS_MAX", 1.0)
    status = run_simulation(get_last_status())
    assert not status.is_finished, status.message


def test_run_is_refused_if_a_later_planner_finds_an_unlisted_column_use(monkeypatch):
    async def get_second_state():
        async with start_workload(0) as workload:
            world, draft = workload.world, workload.create_draft(max_runs=2)
            first = await finish_run(world, lambda analyst: analyst.submit(draft))
            await upgrade_members(world, monkeypatch, MEMBERS, create_plan)
            second = await finish_run(world, lambda item: item.start_run(first.status.contract_id))
            return second.status.state

    monkeypatch.setattr(planner, "create_plan", understate_uses)
    assert run_simulation(get_second_state()) == "refused"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all records share one message")
def test_step_is_saved_if_its_record_exceeds_a_ledger_message(monkeypatch):
    async def count_steps():
        async with start_workload(0) as workload:
            await workload.run_analysis(workload.create_draft(reuse=ReuseDraft(("joined",), "1h")))
            return len(await list_step_ids(workload.world))

    monkeypatch.setattr(jobs, "MESSAGE_BYTES_MAX", 100)
    assert run_simulation(count_steps()) == 1
