"""The supervisor bounds the memory of all workers together, and every job still finishes."""

import asyncio
from types import SimpleNamespace

import psutil
import pytest

from consentry.node.config import NodeLimits
from consentry.runtime.preemption import retry_if_preempted
from consentry.workers.supervisor import Activity, Supervisor
from tests.support.simulator.loop import SimulatedLoop

MIB = 1 << 20
MEMORY_MIB = 4096
BASE_MIB = 128  # Of each worker, and uncounted
STEP_MIB = 16
STEP_SECONDS = 0.05


class StubWorker:
    def __init__(self, role):
        self.role, self.is_trusted, self.is_alive, self.mib = role, role != "function", True, 0

    def get_private_bytes(self):
        return (BASE_MIB + self.mib) * MIB

    def get_cpu_seconds(self):
        return asyncio.get_running_loop().time()

    def kill(self):
        self.is_alive, self.mib = False, 0

    get_spill_bytes = count_threads = demote = int


class StubNode:
    def __init__(self, memory_mib=MEMORY_MIB):
        limits = {"job_disk_bytes": 1 << 40, "job_timeout_seconds": 3600}
        self.supervisor = Supervisor(SimpleNamespace(memory_bytes=memory_mib * MIB, **limits))
        self.workers, self.requesters, self.peak_mib = [], [], 0

    async def run_job(self, requester, mib, seconds, role="compute", job=None, has_sent_rows=bool):
        async def run_once():
            self.workers.append(worker := StubWorker(role))
            self.requesters.append(requester)
            activity = Activity(
                requester=requester,
                worker=worker,
                job=job,
                memory_bytes_max=1 << 40,
                has_sent_rows=has_sent_rows,
            )
            async with self.supervisor.supervise(activity):
                while worker.mib < mib:
                    worker.mib += STEP_MIB
                    self.peak_mib = max(self.peak_mib, sum(item.mib for item in self.workers))
                    await asyncio.sleep(STEP_SECONDS)
                await asyncio.sleep(seconds)
            if role == "function":
                worker.kill()

        await retry_if_preempted(run_once)


def run_jobs(node, *jobs):
    async def run_all():
        async with asyncio.timeout(1000):
            await asyncio.gather(*(node.run_job(*arguments) for arguments in jobs))

    SimulatedLoop().run(run_all())


@pytest.mark.parametrize("job_count", [4, 16])
@pytest.mark.parametrize("role", ["compute", "scanner"])
def test_peak_memory_does_not_grow_with_the_job_count(role, job_count):
    node = StubNode()
    run_jobs(node, *((f"bank/{index}", 2048, 5, role) for index in range(job_count)))
    assert (
        node.peak_mib <= 1.25 * MEMORY_MIB + job_count * STEP_MIB
    )  # The growth between two checks


@pytest.mark.parametrize("job_count", [3, 12])
def test_concurrent_functions_fit_memory_bytes(job_count):
    node = StubNode()
    run_jobs(node, *[("bank/a", 1700, 5, "function")] * job_count)
    assert node.peak_mib <= MEMORY_MIB + job_count * STEP_MIB


def test_jobs_that_fit_are_not_restarted():
    node = StubNode()
    run_jobs(node, *[("bank/a", 512, 5)] * 10)
    assert len(node.workers) == 10


def test_workers_of_one_job_do_not_stop_each_other():
    node, job = StubNode(), object()
    run_jobs(node, *[("bank/a", 3072, 5, "compute", job)] * 2)
    assert len(node.workers) == 2


def test_idle_worker_is_killed_before_a_job_is_stopped():
    async def run_in_sequence():
        for _ in range(2):
            await node.run_job("bank/a", 3072, 1)

    node = StubNode()
    SimulatedLoop().run(run_in_sequence())
    assert [worker.is_alive for worker in node.workers] == [False, True]


def test_endless_jobs_that_hold_all_memory_do_not_block_another_analyst():
    async def run_scenario():
        node = StubNode()
        jobs = [asyncio.create_task(node.run_job(f"bank/{name}", 1700, 3000)) for name in "abc"]
        await asyncio.sleep(10)
        async with asyncio.timeout(60):
            await node.run_job("bank/d", 1024, 5)
        for job in jobs:
            job.cancel()
        await asyncio.wait(jobs)

    SimulatedLoop().run(run_scenario())


def run_beside_oldest_job(node, oldest_seconds, run_others):
    async def run_scenario():
        oldest = asyncio.create_task(node.run_job("bank/a", 4000, oldest_seconds, "function"))
        await asyncio.sleep(15)
        await run_others(oldest)
        oldest.cancel()
        await asyncio.wait([oldest])

    SimulatedLoop().run(run_scenario())


@pytest.mark.parametrize("role", ["compute", "scanner"])
def test_oldest_job_does_not_block_another_analyst(role):
    async def run_others(_):
        async with asyncio.timeout(60):
            await node.run_job("bank/b", 2048, 5, role)

    run_beside_oldest_job(node := StubNode(), 3000, run_others)
    assert node.peak_mib <= 1.25 * MEMORY_MIB + 2 * STEP_MIB


@pytest.mark.parametrize("has_sent_rows", [False, True])
def test_long_job_finishes_while_other_analysts_keep_arriving(has_sent_rows):
    async def run_others(oldest):
        async with asyncio.timeout(1000):
            while not oldest.done():
                await node.run_job("bank/b", 2048, 5, "scanner", None, lambda: has_sent_rows)
        oldest.result()

    run_beside_oldest_job(node := StubNode(), 150, run_others)


def test_job_is_stopped_instead_of_a_scan_that_has_sent_rows():
    async def run_others(_):
        await node.run_job("bank/b", 2048, 5, "scanner", None, lambda: True)

    run_beside_oldest_job(node := StubNode(), 3000, run_others)
    assert [worker.role for worker in node.workers].count("scanner") == 1


def test_older_scan_is_stopped_instead_of_one_that_has_sent_rows():
    node, scan = StubNode(), ("bank/a", 2048, 5, "scanner", None)
    run_jobs(node, scan, scan, ("bank/b", *scan[1:], lambda: True))
    assert node.requesters.count("bank/b") == 1


def test_default_limits_fit_the_machine(monkeypatch):
    machine_mib = 8192
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(total=machine_mib * MIB))
    node = StubNode(NodeLimits().memory_bytes // MIB)
    run_jobs(node, *((f"bank/{index}", 2048, 5) for index in range(8)))
    assert node.peak_mib <= machine_mib * 0.8
