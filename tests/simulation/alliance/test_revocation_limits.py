"""Flows that can follow an acknowledged revocation. journal/limits explains why."""

import asyncio

import pytest

from consentry.consent.messages import StopAttempts
from consentry.escrow.messages import CancelRun
from consentry.escrow.staging import Staging
from tests.simulation.alliance.data import TABLES
from tests.simulation.alliance.planner import LOCAL_JOIN_ROW_COUNT
from tests.simulation.alliance.scenarios import SCOPE, delay_requests, start_workload
from tests.simulation.alliance.test_coverage import (
    get_machine,
    open_fetch,
    remove_members,
    revoke_scope,
)
from tests.simulation.alliance.users import Analyst
from tests.simulation.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.simulation.runner import run_simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no message reaches that member")
def test_member_that_is_removed_while_cut_off_stops_its_download():
    async def run_scenario():
        async with start_workload(0) as workload:
            analyst = await workload.run_analysis(workload.create_draft(escrows=(REQUESTER,)), 0)
            fetch, owner = await open_fetch(workload, analyst), get_machine(workload, OWNERS[0])
            workload.world.network.cut_links = {(owner.node, get_machine(workload, REQUESTER).node)}
            await remove_members(owner, REQUESTER)
            await revoke_scope(owner, SCOPE)
            assert fetch.is_closed

    run_simulation(run_scenario())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no fence waits for that request")
def test_paused_escrow_sends_no_outcome_of_a_key_check(monkeypatch):
    stage_small_inputs = Staging.stage_small_inputs

    async def run_scenario():
        async with start_workload(0) as workload:
            world, escrow = workload.world, get_machine(workload, ESCROW)
            paused = world.loop.create_future()

            async def pause_after_check(staging, fragments, **options):
                if options.get("matched_names"):
                    escrow.pause()
                    paused.set_result(None)
                await stage_small_inputs(staging, fragments, **options)

            monkeypatch.setattr(Staging, "stage_small_inputs", pause_after_check)
            delay_requests(workload, StopAttempts, CancelRun)
            draft = workload.create_draft(TABLES, LOCAL_JOIN_ROW_COUNT)
            await Analyst(world, REQUESTER).submit(draft)
            await asyncio.wait_for(paused, 10)
            await workload.officers[OWNERS[0]].revoke(SCOPE)
            request_count = world.counts["requests of key checks"]
            escrow.resume()
            await asyncio.sleep(5)
            assert world.counts["requests of key checks"] == request_count

    run_simulation(run_scenario())
