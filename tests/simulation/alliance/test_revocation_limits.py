"""What an acknowledgment does not cover, as docs/guarantees.md and docs/recovery.md state it."""

import asyncio
from itertools import product

import pytest

from consentry.model.errors import RefusedError
from tests.simulation.alliance.test_coverage import open_fetch
from tests.simulation.alliance.test_revocation_statuses import list_revocations
from tests.simulation.alliance.test_stages import slow_tasks, wait_until
from tests.support.simulator.alliance.restores import (
    end_hold,
    force_recovery,
    take_snapshot,
)
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.users import Analyst
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]


def test_cut_off_escrow_exchanges_rows_after_a_revocation_but_delivers_nothing(monkeypatch):
    started = slow_tasks(monkeypatch, 3)

    async def run_scenario():
        async with start_workload(0, [ESCROW], has_stages=True) as workload:
            world, analyst = workload.world, Analyst(workload.world, REQUESTER)
            await analyst.submit(workload.create_draft())
            await wait_until(lambda: len({machine for machine, _ in started}) == 3)
            pairs = product(world.list_machines(OWNER), world.list_machines(ESCROW))
            world.network.cut_links = {(source.node, target.node) for source, target in pairs}
            await workload.officers[OWNER].revoke(SCOPE)
            earlier_counts = world.counts.copy()
            await asyncio.sleep(30)
            world.network.cut_links = set()
            await analyst.refresh_status(60)
            with pytest.raises(RefusedError, match="revoked"):
                await open_fetch(workload, analyst)
            return world.counts - earlier_counts

    late_counts = run_simulation(run_scenario())
    assert late_counts["exchanged batches"] > 0
    assert late_counts["released batches"] == 0


def test_revocation_reads_recorded_after_a_restore_until_every_node_answers():
    async def run_scenario():
        async with start_workload(0, [OWNER]) as workload:
            world, [other] = workload.world, workload.world.list_machines(OWNERS[1])
            await workload.officers[OWNER].revoke(SCOPE)
            await asyncio.sleep(30)
            other.pause()
            await force_recovery(take_snapshot(world, OWNER))
            await end_hold(world, OWNER)
            await asyncio.sleep(60)
            analyst = await workload.run_analysis(workload.create_draft(owners=(OWNER,)), 0)
            [status] = await list_revocations(world.list_machines(OWNER)[1])
            assert (status.state, analyst.status.reason) == ("recorded", "revoked")
            other.resume()
            await asyncio.sleep(30)
            [status] = await list_revocations(world.list_machines(OWNER)[1])
            assert status.state == "acknowledged"

    run_simulation(run_scenario())
