"""The endless or abandoned work of some analysts does not block the work of another."""

import asyncio
import os
from unittest import mock

import duckdb
import pytest
from msgspec.structs import replace

from consentry.escrow.compute.pools import ComputePools
from consentry.escrow.compute.runner import JobRunner
from consentry.ir.plan import PlanRequest
from consentry.model.encoding import encode
from consentry.runtime.priority import attribute_work
from consentry.workers.messages import MemoryLimitError
from tests.integration.engine.test_limits import ENDLESS_SQL, MIB, write_numbers
from tests.support.engine import (
    create_scan,
    open_workspace,
    run_analysis,
    stage_job,
    wait_until,
)

TIMEOUT_SECONDS = 40
REQUESTERS = [f"bank_01/{name}" for name in "abc"]


@pytest.fixture(autouse=True)
def shorten_waits(monkeypatch):
    monkeypatch.setattr("consentry.runtime.preemption._LONG_CALL_SECONDS", 1.0)
    monkeypatch.setattr("consentry.escrow.compute.memory_retries._LOCK_TIMEOUT_SECONDS", 0.1)


@pytest.mark.parametrize("pool", ["small_pool", "medium_pool", "large_pool"])
def test_endless_jobs_of_three_analysts_yield_to_a_fourth(run_scenario, monkeypatch, pool):
    monkeypatch.setattr(ComputePools, "_choose_pool", lambda self, _: getattr(self, pool))

    @run_scenario(job_count=1)
    async def _(escrow, owner):
        write_numbers(owner)
        slots = escrow.engine.get_queues()[pool.replace("pool", "workers").removeprefix("small_")]
        async with open_workspace(escrow) as workspace, asyncio.timeout(TIMEOUT_SECONDS):
            job = await stage_job(escrow, [owner], workspace, ENDLESS_SQL)
            jobs = [replace(job, requester=requester) for requester in REQUESTERS]
            endless_jobs = [asyncio.create_task(workspace.compute(item)) for item in jobs]
            await wait_until(lambda: slots.used_weight == 3)
            table = await run_analysis(escrow, [owner], "FROM alliance.t", requester="bank_01/d")
            assert table.num_rows == 2000
            await wait_until(lambda: (slots.used_weight, slots.waiter_count) == (3, 0))
            assert not any(task.done() for task in endless_jobs)
        await asyncio.gather(*endless_jobs, return_exceptions=True)


@pytest.mark.parametrize("queue", ["scanners", "small_tables"])
def test_endless_scans_of_three_analysts_yield_to_a_fourth(run_scenario, monkeypatch, queue):
    monkeypatch.setattr("consentry.owner.scan.tasks.has_small_table", lambda _: queue != "scanners")
    scan = create_scan("SELECT range AS n FROM range(1000000000000000) WHERE hash(range) = 1")

    @run_scenario(thread_count=2)
    async def _(escrow, owner):
        write_numbers(owner)
        slots = owner.engine.get_queues()[queue]
        async with open_workspace(escrow) as workspace, asyncio.timeout(TIMEOUT_SECONDS):
            requests = [encode(replace(scan, requester=name)) for name in sorted(REQUESTERS * 2)]
            pulls = [asyncio.create_task(workspace.pull(owner.node, item)) for item in requests]
            await wait_until(lambda: slots.used_weight == 6)
            table = await run_analysis(escrow, [owner], "FROM alliance.t", requester="bank_01/d")
            assert table.num_rows == 2000
            assert not any(task.done() for task in pulls)
        await asyncio.gather(*pulls, return_exceptions=True)


def test_endless_memory_retries_of_two_analysts_do_not_block_a_third(run_scenario):
    compute, retried_jobs = JobRunner._compute, []

    async def require_memory(runner, inputs, job):
        if job.memory_bytes < 256 * MIB:
            raise MemoryLimitError("the memory limit")
        retried_jobs.append(job)
        return await compute(runner, inputs, job)

    with mock.patch.object(JobRunner, "_compute", require_memory):

        @run_scenario(memory_bytes=1024 * MIB)
        async def _(escrow, owner):
            write_numbers(owner)
            async with open_workspace(escrow) as workspace, asyncio.timeout(TIMEOUT_SECONDS):
                job = await stage_job(escrow, [owner], workspace, ENDLESS_SQL)
                job = replace(job, memory_bytes=128 * MIB)
                jobs = [replace(job, requester=requester) for requester in REQUESTERS[:2] * 2]
                endless_jobs = asyncio.gather(*map(workspace.compute, jobs), return_exceptions=True)
                await wait_until(lambda: retried_jobs)
                table = await run_analysis(
                    escrow, [owner], "FROM alliance.t", memory_bytes=128 * MIB
                )
                assert table.num_rows == 2000
                assert [item.memory_bytes // MIB for item in retried_jobs] == [1024, 256, 256]
            await endless_jobs


def test_plan_overtakes_the_queued_plans_of_another_requester(run_scenario, monkeypatch):
    monkeypatch.setattr("consentry.engine.planners._CALL_COUNT_MAX", 60)
    monkeypatch.setattr("consentry.engine.planners._WORKERS_PER_LANE", 1)
    monkeypatch.setattr("consentry.engine.planners._QUICK_CPU_SECONDS_MAX", 20)

    @run_scenario(owner_count=0)
    async def _(escrow):
        finished_requesters = []

        async def create_plan(number, requester):
            with attribute_work(requester):
                await escrow.engine.create_plan(PlanRequest((("sql", f"SELECT {number}"),), ()))
            finished_requesters.append(requester)

        await asyncio.gather(*map(create_plan, range(61), ["bank_01/a"] * 60 + ["bank_02"]))
        assert finished_requesters.index("bank_02") == 1


def test_reset_of_a_stream_cancels_its_preparation(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        preparations = []

        async def prepare_forever(stream, request):
            preparations.append(asyncio.get_running_loop().create_future())
            await stream.run_until_reset(preparations[0])

        owner.engine.serve_streams(prepare_forever)
        async with open_workspace(escrow) as workspace:
            pull = asyncio.create_task(workspace.pull(owner.node, b"request"))
            await wait_until(lambda: preparations)
        await wait_until(preparations[0].cancelled)
        await asyncio.gather(pull, return_exceptions=True)


@pytest.mark.parametrize("task_count", [4, 16])
def test_long_tasks_of_one_user_do_not_block_those_of_another(
    run_scenario, list_workers, tmp_path, task_count
):
    os.mkfifo(fifo_path := tmp_path / "fifo")  # Opening it blocks.

    @run_scenario()
    async def _(escrow, owner):
        run_task, arguments = owner.engine.run_task, (str(fifo_path), str(tmp_path))
        with attribute_work("bank_01/a"):
            calls = [
                asyncio.create_task(run_task("tables.frame_tasks:convert_frame", arguments, object))
                for _ in range(task_count)
            ]
        await wait_until(lambda: len(list_workers("task")) == 4)
        with attribute_work("bank_01/b"):
            async with asyncio.timeout(20):
                await run_task("engine.worker_main:answer_ping", (), object)
        assert len(list_workers("task")) <= 5
        assert not any(call.done() for call in calls)
        for call in calls:
            call.cancel()
        await asyncio.wait(calls)


def test_tasks_of_many_analysts_do_not_block_an_upload(run_scenario, list_workers, tmp_path):
    os.mkfifo(fifo_path := tmp_path / "fifo")  # Opening it blocks.
    duckdb.sql("SELECT 1 AS id").write_parquet(part_path := str(tmp_path / "part.parquet"))

    @run_scenario()
    async def _(escrow, owner):
        run_task, calls = owner.engine.run_task, []
        for index in range(16):
            with attribute_work(f"bank_01/{index}"):
                arguments = str(fifo_path), str(tmp_path)
                call = run_task("tables.frame_tasks:convert_frame", arguments, object)
                calls.append(asyncio.create_task(call))
        await wait_until(lambda: len(list_workers("task")) >= 4)
        async with asyncio.timeout(20):
            await run_task("tables.parquet_tasks:describe_part", (part_path,), object)
        assert not any(call.done() for call in calls)
        for call in calls:
            call.cancel()
        await asyncio.wait(calls)
