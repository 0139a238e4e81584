"""A flood of runs stages no more bytes at the escrow than its `disk` queue admits."""

import asyncio

from consentry.escrow.admission import EscrowLimits
from tests.simulation.alliance.test_fairness import submit_draft
from tests.support.simulator.alliance.alliance import Alliance, use_hash_signatures
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.schedule import finish_workload
from tests.support.simulator.alliance.workload import MEMBERS, Workload
from tests.support.simulator.runner import run_simulation

MIB = 1 << 20
MEMORY_BYTES = 2048 * MIB
RUN_COUNT = 50


def test_runs_between_the_small_limit_and_stages_wait_for_disk(monkeypatch):
    pull, compute = FakeWorkspace.pull, FakeWorkspace.compute
    staged_sizes = []

    async def run_scenario():
        may_compute = asyncio.Event()

        async def record_pull(workspace, *arguments):
            stream = await pull(workspace, *arguments)
            staged_sizes.extend(part.byte_count for part in stream.parts)
            return stream

        async def compute_later(workspace, job):
            await may_compute.wait()
            return await compute(workspace, job)

        monkeypatch.setattr(FakeWorkspace, "pull", record_pull)
        monkeypatch.setattr(FakeWorkspace, "compute", compute_later)
        with use_hash_signatures():
            world = Alliance(0, dict.fromkeys(MEMBERS, 1))
            world.limits = EscrowLimits(MEMORY_BYTES, 4, 1 << 30, 8 << 30)
            world.staged_bytes = dict.fromkeys(world.staged_bytes, 128 * MIB)
            workload = Workload(world)
            await workload.set_up()
            for _ in range(RUN_COUNT):
                await submit_draft(workload)
            await asyncio.sleep(30.0)
            assert MEMORY_BYTES < sum(staged_sizes) <= 4 * MEMORY_BYTES
            may_compute.set()
            await asyncio.sleep(60.0)
            assert sum(staged_sizes) >= RUN_COUNT * 2 * 128 * MIB
            await finish_workload(workload)

    run_simulation(run_scenario())
