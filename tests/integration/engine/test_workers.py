import asyncio
import dataclasses
import subprocess
import sys
from pathlib import Path

import psutil
import pytest
import uvloop
from msgspec.structs import replace

from consentry.engine.service import WorkerEngine
from consentry.ir.plan import PlanRequest
from consentry.model.errors import UnavailableError
from consentry.model.identity import Roster
from consentry.workers.fork_server import start_fork_server
from consentry.workers.interface import Job
from tests.support.engine import (
    create_member,
    create_part_files,
    describe_part,
    open_workspace,
    run_analysis,
    stage_job,
    wait_until,
)
from tests.support.task_graphs import describe_job

NODE_SCRIPT = """
import asyncio, pathlib, sys, time
from consentry.workers.config import EngineConfig
from consentry.engine.service import WorkerEngine
from consentry.runtime.environment import Environment
from consentry.model.identity import NodeId, Roster

async def main(path):
    config = EngineConfig(directory=path, blob_directory=path, certificate_file=path, key_file=path,
                          storage_key=b"", thread_count=1, memory_bytes=1 << 30, job_count=1)
    engine = WorkerEngine(Environment(NodeId("a", 0), "", Roster([]), time.time, None), config)
    await engine.start("127.0.0.1", 0)
    await engine.find_tables((("sql", "FROM alliance.t"),))
    print(sorted({"duckdb", "pyarrow", "numpy"} & set(sys.modules)), flush=True)
    await asyncio.Event().wait()

asyncio.run(main(pathlib.Path(sys.argv[1])))
"""


def test_node_imports_no_engine_library_and_its_paused_worker_dies_with_it(tmp_path):
    command = [sys.executable, "-c", NODE_SCRIPT, tmp_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as node:
        try:
            assert node.stdout.readline() == b"[]\n"
            fork_server, worker = psutil.Process(node.pid).children(recursive=True)
            worker.suspend()
        finally:
            node.kill()

    def has_exited(process):
        try:
            return process.status() == psutil.STATUS_ZOMBIE
        except (psutil.NoSuchProcess, FileNotFoundError):
            return True

    uvloop.run(wait_until(lambda: has_exited(worker) and has_exited(fork_server)))


def test_new_boot_waits_for_earlier_workers_and_wipes_their_files(run_scenario, fork_server):
    @run_scenario(owner_count=0)
    async def _(escrow):
        await escrow.engine.find_tables((("sql", "SELECT 1"),))
        leftover = escrow.config.spill_directory / "leftover"
        leftover.touch()
        engine = WorkerEngine(escrow.environment, escrow.config, fork_server)
        escrow.engine._spawner._lock_file.close()  # Only the planner worker holds the lock now
        start = asyncio.create_task(engine.start("127.0.0.1", 0))
        await asyncio.sleep(0.2)
        assert not start.done()
        await escrow.engine.stop()
        await start
        assert not leftover.exists()
        await engine.stop()


def test_idle_node_retires_every_worker_and_descriptor(run_scenario, list_workers):
    @run_scenario(idle_timeout_seconds=0.3)
    async def _(escrow, owner):
        owner.write_part("SELECT 1 AS n")
        descriptor_count = psutil.Process().num_fds()
        for _ in range(2):
            assert (await run_analysis(escrow, [owner], "FROM alliance.t")).num_rows == 1
            await wait_until(lambda: not list_workers())
        await wait_until(lambda: psutil.Process().num_fds() <= descriptor_count)
        await wait_until(lambda: not any(escrow.config.spill_directory.iterdir()))


def test_node_starts_its_own_fork_server_when_the_shared_one_is_gone(tmp_path):
    fork_server = start_fork_server()
    fork_server.process.kill()
    fork_server.process.wait()

    async def find_tables():
        member, _ = create_member(tmp_path, "bank_01", Roster([]), fork_server)
        await member.engine.start("127.0.0.1", 0)
        try:
            return await member.engine.find_tables((("sql", "FROM alliance.t"),))
        finally:
            await member.engine.stop()

    assert uvloop.run(find_tables()) == [(None, "t")]
    fork_server.close()


def test_prestarted_fork_server_stops_if_no_worker_is_needed(tmp_path):
    async def prestart():
        member, _ = create_member(tmp_path, "bank_01", Roster([]), None, idle_timeout_seconds=0.1)
        await member.engine.start("127.0.0.1", 0)
        try:
            earlier_children = set(psutil.Process().children())
            assert member.engine.prestart_fork_server()
            assert not member.engine.prestart_fork_server()
            (fork_server,) = set(psutil.Process().children()) - earlier_children
            await wait_until(lambda: not fork_server.is_running())
        finally:
            await member.engine.stop()

    uvloop.run(prestart())


def test_job_with_more_parts_than_one_message_can_carry(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        owner.write_part("SELECT 1 AS n")
        async with open_workspace(escrow) as workspace:
            job = await stage_job(escrow, [owner], workspace, "FROM alliance.t")
            output = await workspace.compute(replace(job, inputs=job.inputs * 600))
        assert output.row_count == 600


def test_concurrent_jobs_share_a_bounded_pool(run_scenario, list_workers):
    @run_scenario(job_count=2)
    async def _(escrow, owner):
        owner.write_part("SELECT range AS n FROM range(100)")
        sql = "FROM alliance.t WHERE n < $limit"
        tables = await asyncio.gather(
            *(run_analysis(escrow, [owner], sql, parameters={"limit": n}) for n in range(20))
        )
        assert [table.num_rows for table in tables] == list(range(20))
        assert len(list_workers("compute")) <= 2


def test_sandbox_is_refused_if_it_would_expose_the_node_key(tmp_path, fork_server):
    async def compute():
        member, _ = create_member(tmp_path, "bank_01", Roster([]), fork_server)
        config = dataclasses.replace(member.config, key_file=Path(pytest.__file__))
        engine = WorkerEngine(member.environment, config, fork_server)
        await engine.start("127.0.0.1", 0)
        try:
            job = Job(
                **describe_job(await engine.create_plan(PlanRequest((("sql", "SELECT 1"),), ()))),
                inputs=(),
                saved_steps={},
                memory_bytes=1 << 30,
            )
            await engine.create_workspace().compute(job)
        finally:
            await engine.stop()

    with pytest.raises(UnavailableError, match="sandbox is unavailable"):
        uvloop.run(compute())


def test_worker_that_builds_an_index_does_not_import_pandas(run_scenario, list_workers):
    @run_scenario()
    async def _(escrow, owner):
        path = owner.write_part("SELECT range AS n FROM range(10)")
        arguments = (create_part_files(path)[0], describe_part(path))
        await owner.engine.run_task("workers.key_index:ensure_indexes", arguments, object)
        (worker,) = list_workers("task")
        assert not [item.path for item in worker.memory_maps() if "pandas/" in item.path]
