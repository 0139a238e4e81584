"""A job past a limit is refused for good, and other requesters' jobs do not wait for it."""

import asyncio
import os
import shutil

import pytest
from msgspec.structs import replace

from consentry.ir.plan import PlanRequest
from consentry.model.encoding import encode
from consentry.model.errors import DiskWriteError, RefusalReason, RefusedError
from consentry.workers.config import get_small_input_bytes
from tests.support.engine import (
    create_scan,
    is_in_background,
    open_workspace,
    run_analysis,
    stage_job,
    wait_until,
)

MIB = 1 << 20
ENDLESS_SQL = (
    "WITH RECURSIVE r(step, n) AS (SELECT 1::BIGINT, n FROM alliance.t "
    "UNION ALL SELECT step + 1, n FROM r) SELECT max(step) FROM r"
)
# These are finite, so that a missing limit fails the test and spares the machine.
LONG_STRINGS_SQL = (
    "SELECT max(length(repeat((a.n + b.n + 1000)::VARCHAR, 200000))) "
    "FROM alliance.t a, alliance.t b WHERE a.n + b.n < 2000 AND b.n < 2"
)
CROSS_JOIN_SQL = (
    "SELECT hash(a.n, b.n, c.n) AS h FROM alliance.t a, alliance.t b, alliance.t c WHERE c.n < 8"
)
SPILLING_SQL = (
    "SELECT max(h - previous) FROM (SELECT h, lag(h) OVER (ORDER BY h) AS previous "
    f"FROM ({CROSS_JOIN_SQL}))"
)


def write_numbers(owner):
    owner.write_part("SELECT range AS n FROM range(2000)")


def list_job_files(escrow):
    directories = escrow.config.blob_directory, escrow.config.spill_directory
    # Unlike `Path.rglob`, `os.walk` skips a directory that is deleted during the traversal.
    return [name for directory in directories for *_, names in os.walk(directory) for name in names]


def list_busy_workers(list_workers, role):
    return [worker for worker in list_workers(role) if worker.cpu_times().user > 0.2]


@pytest.mark.parametrize(
    ("sql", "limits", "expected_message"),
    [
        pytest.param(
            LONG_STRINGS_SQL, {"memory_bytes": 128 * MIB}, "memory limit of 128 MiB", id="memory"
        ),
        pytest.param(
            CROSS_JOIN_SQL, {"result_bytes": 8 * MIB}, "result size limit of 8 MiB", id="result"
        ),
        pytest.param(SPILLING_SQL, {"job_disk_bytes": 8 * MIB}, "disk limit of 8 MiB", id="spill"),
        pytest.param(ENDLESS_SQL, {"job_timeout_seconds": 1}, "time limit of 1 s", id="time"),
    ],
)
def test_job_past_a_limit_is_refused_and_leaves_nothing(
    run_scenario, sql, limits, expected_message
):
    @run_scenario(**limits)
    async def _(escrow, owner):
        write_numbers(owner)
        with pytest.raises(RefusedError, match=expected_message) as caught:
            await run_analysis(escrow, [owner], sql, memory_bytes=128 * MIB)
        assert (caught.value.reason, caught.value.member) == (
            RefusalReason.EXECUTION_FAILED,
            "escrow",
        )
        await wait_until(lambda: not list_job_files(escrow))


@pytest.mark.parametrize(("stream_count", "row_count"), [(1, 100_000_000), (8, 500_000)])
def test_staged_streams_count_against_one_disk_limit(run_scenario, stream_count, row_count):
    scan = create_scan(f"SELECT hash(range) AS n FROM range({row_count})")

    @run_scenario(job_disk_bytes=16 * MIB)
    async def _(escrow, owner):
        async with open_workspace(escrow) as workspace:
            pulls = [workspace.pull(owner.node, encode(scan)) for _ in range(stream_count)]
            with pytest.raises(RefusedError, match="disk limit of 16 MiB"):
                await asyncio.gather(*pulls)


@pytest.mark.parametrize("sql", [CROSS_JOIN_SQL, SPILLING_SQL], ids=["result", "spill"])
def test_job_leaves_the_disk_reserve_to_the_ledger(run_scenario, monkeypatch, sql):
    usage = shutil.disk_usage("/")._replace(free=512 * MIB)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)

    @run_scenario()
    async def _(escrow, owner):
        write_numbers(owner)
        with pytest.raises(DiskWriteError):
            await run_analysis(escrow, [owner], sql, memory_bytes=128 * MIB)
        assert (await run_analysis(escrow, [owner], "FROM alliance.t")).num_rows == 2000


def test_job_whose_worker_keeps_dying_is_refused(run_scenario, list_workers):
    @run_scenario()
    async def _(escrow, owner):
        write_numbers(owner)
        analysis = asyncio.create_task(run_analysis(escrow, [owner], ENDLESS_SQL))
        killed_workers = set()
        while not analysis.done():
            for worker in set(list_busy_workers(list_workers, "compute")) - killed_workers:
                worker.kill()
                killed_workers.add(worker)
            await asyncio.sleep(0.01)
        with pytest.raises(RefusedError, match="ended abnormally 3 times"):
            await analysis
        assert len(killed_workers) == 3


def test_endless_jobs_of_one_analyst_yield_to_a_colleague(run_scenario, list_workers):
    @run_scenario(job_count=2)
    async def _(escrow, owner):
        write_numbers(owner)
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, ENDLESS_SQL)
            job = replace(job, requester="bank_01/first")
            endless_jobs = asyncio.gather(
                *(workspace.compute(job) for _ in range(5)), return_exceptions=True
            )
            await wait_until(lambda: len(list_busy_workers(list_workers, "compute")) == 2)
            workers = list_busy_workers(list_workers, "compute")
            while not all(map(is_in_background, workers)):
                table = await run_analysis(
                    escrow, [owner], "FROM alliance.t", requester="bank_01/second"
                )
                assert table.num_rows == 2000
            assert len(list_workers("compute")) == 3
            assert not endless_jobs.done()
        await endless_jobs


def test_endless_jobs_of_two_analysts_leave_a_worker_to_a_third(run_scenario, list_workers):
    @run_scenario(job_count=2)
    async def _(escrow, owner):
        write_numbers(owner)
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, ENDLESS_SQL)
            jobs = [replace(job, requester=f"bank_01/{name}") for name in "aaabbb"]
            endless_jobs = asyncio.gather(*map(workspace.compute, jobs), return_exceptions=True)
            await wait_until(lambda: len(list_busy_workers(list_workers, "compute")) == 4)
            table = await run_analysis(escrow, [owner], "FROM alliance.t", requester="bank_01/c")
            assert table.num_rows == 2000
        await endless_jobs


def test_large_jobs_have_their_own_workers_at_a_lower_priority(run_scenario, list_workers):
    @run_scenario(job_count=1)
    async def _(escrow, owner):
        write_numbers(owner)
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, ENDLESS_SQL)
            inputs = [replace(i, part=replace(i.part, byte_count=1 << 40)) for i in job.inputs]
            job = replace(job, inputs=tuple(inputs))
            endless_jobs = asyncio.gather(
                *map(workspace.compute, [job] * 3), return_exceptions=True
            )
            await wait_until(lambda: any(map(is_in_background, list_workers("compute"))))
            assert (await run_analysis(escrow, [owner], "FROM alliance.t")).num_rows == 2000
            medium_job = await stage_job(escrow, [owner], workspace, "FROM alliance.t")
            medium_bytes = 2 * get_small_input_bytes(escrow.config.memory_bytes, 1)
            inputs = [
                replace(i, part=replace(i.part, byte_count=medium_bytes)) for i in medium_job.inputs
            ]
            output = await workspace.compute(replace(medium_job, inputs=tuple(inputs)))
            assert output.row_count == 2000
            assert escrow.engine.get_queues()["large_workers"].waiter_count == 2
        await endless_jobs


def test_slow_plans_do_not_delay_a_quick_one(run_scenario, monkeypatch):
    @run_scenario(owner_count=0)
    async def _(escrow):
        # Binding expands each macro call, so the time is exponential in the depth.
        queries = [f"SELECT {'nullif(' * 30}{index}{', 0)' * 30}" for index in range(5)]
        slow_plans = [
            asyncio.create_task(escrow.engine.create_plan(PlanRequest((("sql", sql),), ())))
            for sql in queries
        ]
        await asyncio.sleep(0)
        await escrow.engine.create_plan(PlanRequest((("sql", "SELECT 1"),), ()))
        assert not any(plan.done() for plan in slow_plans)
        for plan in slow_plans:
            plan.cancel()
