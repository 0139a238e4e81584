"""Promises that yield to another one. See journal/limits/conflicting-promises.md."""

import asyncio

import pytest

from consentry.wire.contract import ReuseDraft
from tests.simulation.alliance.test_escrow_limits import list_step_ids
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.runner import run_simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a run waits only 30 s for a step")
def test_concurrent_long_runs_save_their_step_once(monkeypatch):
    compute = FakeWorkspace.compute

    async def compute_slowly(*arguments, **options):
        await asyncio.sleep(45)
        return await compute(*arguments, **options)

    async def count_steps():
        async with start_workload(0) as workload:
            draft = workload.create_draft(reuse=ReuseDraft(("joined",), "1h"))
            await asyncio.gather(*(workload.run_analysis(draft, fetch_count=0) for _ in range(2)))
            return len(await list_step_ids(workload.world))

    monkeypatch.setattr(FakeWorkspace, "compute", compute_slowly)
    assert run_simulation(count_steps()) == 1
