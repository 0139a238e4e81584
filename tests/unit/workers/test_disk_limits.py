"""The activities that the supervisor stops when the disk fills."""

import asyncio
import math
import shutil
from collections import Counter
from types import SimpleNamespace

import pytest

from consentry.model.errors import DiskWriteError
from consentry.runtime.preemption import retry_if_preempted
from consentry.wire.storage import DISK_RESERVE_BYTES
from consentry.workers.supervisor import Activity, Supervisor
from tests.support.simulator.loop import SimulatedLoop

MIB = 1 << 20
DISK_BYTES = 2048 * MIB  # Beside the reserve


@pytest.fixture
def run_jobs(tmp_path, monkeypatch):
    """Return a function from each job's initial MiB and growth to the stopped jobs and the peak."""
    used_bytes, stopped_names, totals = {}, set(), []

    def get_disk_usage(path):
        return SimpleNamespace(free=DISK_RESERVE_BYTES + DISK_BYTES - sum(used_bytes.values()))

    async def run_job(supervisor, name, initial_mib, growth_mib):
        used_bytes[name] = initial_mib * MIB
        try:
            async with supervisor.supervise(Activity(get_staged_bytes=lambda: used_bytes[name])):
                for _ in range(100):
                    await asyncio.sleep(0.1)
                    used_bytes[name] += growth_mib * MIB
                    totals.append(sum(used_bytes.values()))
        except DiskWriteError:
            stopped_names.add(name)
            await asyncio.sleep(0.2)  # The deletion of its files
        del used_bytes[name]

    async def run_all(jobs):
        limits = {"job_disk_bytes": 1 << 40, "job_timeout_seconds": 60, "memory_bytes": 1 << 30}
        supervisor = Supervisor(SimpleNamespace(directory=tmp_path, **limits))
        await asyncio.gather(*(run_job(supervisor, name, *sizes) for name, sizes in jobs.items()))
        return stopped_names, max(totals)

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    return lambda jobs: SimulatedLoop().run(run_all(jobs))


@pytest.mark.parametrize(
    "other_job",
    [
        pytest.param((92, 0), id="idle"),
        pytest.param((1200, 0), id="idle_and_larger"),
        pytest.param((92, 2), id="growing_and_smaller"),
    ],
)
def test_full_disk_stops_only_the_job_that_fills_it(run_jobs, other_job):
    stopped_names, _ = run_jobs({"other": other_job, "exploding": (92, 50)})
    assert stopped_names == {"exploding"}


@pytest.mark.parametrize("job_count", [4, 16])
def test_concurrent_exploding_jobs_are_stopped_at_the_reserve(run_jobs, job_count):
    stopped_names, peak_bytes = run_jobs(dict.fromkeys(range(job_count), (0, 25)))
    assert len(stopped_names) == job_count
    assert peak_bytes <= DISK_BYTES + job_count * 25 * MIB  # The growth between two checks


@pytest.fixture
def run_writers(tmp_path, monkeypatch):
    """Return a function from each job's start time, growth and final MiB to the jobs' outcomes.

    An outcome is whether the job has finished, and how often it has started.
    """
    used_bytes, start_counts = Counter(), Counter()

    def get_disk_usage(path):
        return SimpleNamespace(free=DISK_RESERVE_BYTES + DISK_BYTES - used_bytes.total())

    async def run_job(supervisor, name, delay_seconds, growth_mib, final_mib):
        async def write_files():
            start_counts[name] += 1
            job = None if name == "stream" else object()
            activity = Activity(requester=name, job=job, get_staged_bytes=lambda: used_bytes[name])
            try:
                async with supervisor.supervise(activity):
                    while used_bytes[name] < final_mib * MIB:
                        await asyncio.sleep(0.1)
                        used_bytes[name] += growth_mib * MIB
            finally:
                del used_bytes[name]

        await asyncio.sleep(delay_seconds)
        try:
            await retry_if_preempted(write_files)
        except DiskWriteError:
            return False, start_counts[name]
        return True, start_counts[name]

    async def run_all(jobs):
        limits = {"job_disk_bytes": 1 << 40, "job_timeout_seconds": 3600, "memory_bytes": 1 << 30}
        supervisor = Supervisor(SimpleNamespace(directory=tmp_path, **limits))
        runs = (run_job(supervisor, name, *arguments) for name, arguments in jobs.items())
        return dict(zip(jobs, await asyncio.gather(*runs), strict=True))

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    return lambda **jobs: SimulatedLoop().run(run_all(jobs))


@pytest.mark.parametrize("name", ["job", "stream"])
@pytest.mark.parametrize("delay_seconds", [0, 5, 9])
def test_writer_that_fits_alone_outlasts_an_endless_job(run_writers, name, delay_seconds):
    outcomes = run_writers(**{name: (0, 10, 1400)}, endless=(delay_seconds, 20, math.inf))
    assert (outcomes[name][0], outcomes["endless"][0]) == (True, False)


@pytest.mark.parametrize("job_count", [2, 4])
def test_jobs_that_fit_only_alone_all_finish(run_writers, job_count):
    outcomes = run_writers(**{f"job_{index}": (0, 5, 1400) for index in range(job_count)})
    assert all(is_finished for is_finished, _ in outcomes.values())


def test_endless_job_is_not_restarted_when_it_is_alone(run_writers):
    assert run_writers(endless=(0, 20, math.inf)) == {"endless": (False, 1)}


def test_endless_job_is_refused_although_other_jobs_always_write(run_writers):
    others = {f"job_{index}": (5 * index, 2, 200) for index in range(40)}
    outcomes = run_writers(endless=(0, 20, math.inf), **others)
    assert outcomes == {"endless": (False, 5)} | dict.fromkeys(others, (True, 1))


def test_oversized_stream_displaces_at_most_one_job(run_writers):
    jobs = {f"job_{index}": (0, 1, 150) for index in range(4)}
    outcomes = run_writers(stream=(0, 12, math.inf), **jobs)
    assert outcomes.pop("stream") == (False, 1)
    assert sorted(outcomes.values()) == [(True, 1)] * 3 + [(True, 2)]
