"""`limits.memory_bytes` is the budget of all of a node's jobs."""

import asyncio

import pytest
from msgspec import Struct

from consentry.escrow.compute.memory_retries import MemoryRetries
from tests.support.simulator.runner import run_simulation

BUDGET_BYTES = 8 << 30


class StubJob(Struct):
    requester: str
    memory_bytes: int


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an endless job would block the rest")
def test_concurrent_memory_retries_stay_within_the_budget():
    running, totals = {}, []

    async def run_job(job):
        running[job.requester] = job.memory_bytes
        totals.append(sum(running.values()))
        await asyncio.sleep(10)
        del running[job.requester]

    async def run_scenario():
        retry_job = MemoryRetries(BUDGET_BYTES).retry_job
        await asyncio.gather(
            *(retry_job(StubJob(name, 1), [StubJob(name, BUDGET_BYTES)], run_job) for name in "abc")
        )

    run_simulation(run_scenario())
    assert max(totals) <= BUDGET_BYTES
