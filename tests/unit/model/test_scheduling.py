"""Ordinary requests start a few at a time, fairly, and after urgent tasks."""

import asyncio

import pytest

from consentry.model.scheduling import Scheduler

pytestmark = pytest.mark.anyio


async def start_requests(scheduler, members, started):
    async def start_request(member):
        await scheduler.wait_for_turn(member)
        started.append(member)

    await asyncio.gather(*map(start_request, members))


async def test_request_does_not_queue_behind_a_flood_of_another_member():
    started = []
    await start_requests(Scheduler(), ["flooder"] * 100 + ["other"], started)
    assert len(started) == 101
    assert started.index("other") < 8


async def test_requests_wait_for_an_urgent_task():
    async def run_urgent_task():
        for _ in range(10):
            await asyncio.sleep(0)
        started.append("urgent")

    scheduler, started = Scheduler(), []
    scheduler.prioritize_task(asyncio.create_task(run_urgent_task()))
    await start_requests(scheduler, ["member"], started)
    assert started == ["urgent", "member"]


async def test_urgent_task_that_never_ends_does_not_starve_requests():
    scheduler, started = Scheduler(), []
    task = asyncio.create_task(asyncio.Event().wait())
    scheduler.prioritize_task(task)
    await start_requests(scheduler, ["member"] * 10, started)
    task.cancel()
    assert len(started) == 10


async def test_cancelled_request_does_not_block_its_queue():
    scheduler, started = Scheduler(), []
    tasks = [asyncio.create_task(scheduler.wait_for_turn("member")) for _ in range(20)]
    await asyncio.sleep(0)
    for task in tasks:
        task.cancel()
    await start_requests(scheduler, ["member"], started)
    assert started == ["member"]
