"""Statements of release 0.4.0's manual. See journal/limits/conflicting-promises.md."""

import asyncio
from itertools import product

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
from tests.simulation.alliance.test_revocation_statuses import list_revocations
from tests.simulation.alliance.test_stages import slow_tasks, wait_until
from tests.support.simulator.alliance import planner
from tests.support.simulator.alliance.restores import end_hold, force_recovery, take_snapshot
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.workload import ESCROW, MEMBERS, OWNERS
from tests.support.simulator.runner import run_simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the owners' fences close the permit")
def test_no_row_moves_within_a_cut_off_escrow_after_a_revocation(monkeypatch):
    started = slow_tasks(monkeypatch, 3)

    async def count_late_batches():
        async with start_workload(0, [ESCROW], has_stages=True) as workload:
            world = workload.world
            await submit_run(workload)
            await wait_until(lambda: len({machine for machine, _ in started}) == 3)
            pairs = product(world.list_machines(OWNERS[0]), world.list_machines(ESCROW))
            world.network.cut_links = {(source.node, target.node) for source, target in pairs}
            await workload.officers[OWNERS[0]].revoke(SCOPE)
            batch_count = world.counts["exchanged batches"]
            await asyncio.sleep(30)
            world.network.cut_links = set()
            return world.counts["exchanged batches"] - batch_count

    assert run_simulation(count_late_batches()) == 0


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the policy limits a new use")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its reinstatement may be lost")
def test_revocation_stays_acknowledged_after_a_restore_while_a_member_is_paused():
    async def list_states():
        async with start_workload(0, OWNERS[:1]) as workload:
            world, [other] = workload.world, workload.world.list_machines(OWNERS[1])
            await workload.officers[OWNERS[0]].revoke(SCOPE)
            await asyncio.sleep(30)
            other.pause()
            await force_recovery(take_snapshot(world, OWNERS[0]))
            await asyncio.sleep(60)
            statuses = await list_revocations(world.list_machines(OWNERS[0])[1])
            other.resume()
            await end_hold(world, OWNERS[0])
            return [item.state for item in statuses]

    assert run_simulation(list_states()) == ["acknowledged"]
