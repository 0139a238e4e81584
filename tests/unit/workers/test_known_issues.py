"""Expected failures: the limits of jobs."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest

from consentry.model.errors import DiskWriteError
from consentry.wire.storage import DISK_RESERVE_BYTES
from consentry.workers.supervisor import Activity, Supervisor
from tests.support.simulator.loop import SimulatedLoop

MIB = 1 << 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one pass stops every large job")
def test_full_disk_stops_only_the_job_that_fills_it(tmp_path, monkeypatch):
    used_bytes, stopped_names = {}, set()

    def get_disk_usage(path):
        return SimpleNamespace(free=DISK_RESERVE_BYTES + 2048 * MIB - sum(used_bytes.values()))

    async def run_job(supervisor, name, growth_bytes):
        used_bytes[name] = 92 * MIB
        try:
            async with supervisor.supervise(Activity(get_staged_bytes=lambda: used_bytes[name])):
                for _ in range(100):
                    await asyncio.sleep(0.1)
                    used_bytes[name] += growth_bytes
        except DiskWriteError:
            stopped_names.add(name)
        del used_bytes[name]

    async def run_jobs():
        supervisor = Supervisor(
            SimpleNamespace(directory=tmp_path, job_disk_bytes=1 << 40, job_timeout_seconds=60)
        )
        await asyncio.gather(
            run_job(supervisor, "idle", 0), run_job(supervisor, "growing", 50 * MIB)
        )

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    SimulatedLoop().run(run_jobs())
    assert stopped_names == {"growing"}
