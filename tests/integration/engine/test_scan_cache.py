"""An owner scans a part once for all runs whose output from it is the same."""

import asyncio
import os

import pytest
from msgspec.structs import replace

from consentry.model.encoding import encode
from consentry.owner.scan import cache as scan_cache
from consentry.workers.handle import Worker
from tests.integration.engine.test_transfers import read_values
from tests.support.engine import open_workspace, plan_scan, wait_until
from tests.support.thresholds import override_thresholds

PART_ROW_COUNT = 200_000
SQL = "SELECT n FROM alliance.t WHERE n >= $low"


@pytest.fixture
def scanned_paths(monkeypatch):
    """The parts that scanners have read so far."""
    paths, call = [], Worker.call

    def record_call(worker, function, arguments, result_type):
        if function == "owner.scan.scanner:start_scan":
            paths.extend(part.path for part in arguments[0].parts)
        return call(worker, function, arguments, result_type)

    monkeypatch.setattr(Worker, "call", record_call)
    monkeypatch.setattr(scan_cache, "_SWEEP_INTERVAL_SECONDS", 0.01)
    override_thresholds(scan_cache_free_bytes_min=1)
    return paths


def write_parts(owner):
    ranges = [(index * PART_ROW_COUNT, (index + 1) * PART_ROW_COUNT) for index in range(3)]
    return [
        owner.write_part(f"SELECT range n, hash(range) h FROM range{item}", f"part{item[0]}")
        for item in ranges
    ]


async def check_window(escrow, owner, paths, low):
    scan = plan_scan(SQL, *paths, parameters={"low": low})
    scan = await owner.engine.estimate_scan(scan)
    # Each part gets a task of its own.
    scan = replace(scan, estimate=replace(scan.estimate, output_row_bytes=100))
    async with open_workspace(escrow) as workspace:
        (part,) = (await workspace.pull(owner.node, encode(scan))).parts
        values = await read_values(escrow, workspace, scan, part)
    assert values == list(range(low, 3 * PART_ROW_COUNT))


def list_cached_outputs(owner):
    return [entry.data for entry in owner.engine._scanners.cache._entries.values()]


def test_concurrent_and_later_runs_share_the_parts_inside_their_windows(
    run_scenario, scanned_paths
):
    @run_scenario(thread_count=4)
    async def _(escrow, owner):
        paths = write_parts(owner)
        await asyncio.gather(*(check_window(escrow, owner, paths, low) for low in (5, 6, 7)))
        await check_window(escrow, owner, paths, 8)
        assert list(map(scanned_paths.count, paths)) == [4, 1, 1]


@pytest.mark.parametrize("earlier_hit_count", [0, 2])
def test_damaged_output_is_scanned_again(run_scenario, scanned_paths, earlier_hit_count):
    @run_scenario()
    async def _(escrow, owner):
        paths = write_parts(owner)
        for _ in range(1 + earlier_hit_count):
            await check_window(escrow, owner, paths, 0)
        data = list_cached_outputs(owner)[0]
        os.pwrite(data.file.fileno(), b"damage", data.segments[0].byte_count // 2)
        await check_window(escrow, owner, paths, 0)
        assert len(scanned_paths) == 4


def test_output_is_deleted_with_its_part_and_on_a_full_disk(
    run_scenario, scanned_paths, monkeypatch
):
    @run_scenario()
    async def _(escrow, owner):
        paths = write_parts(owner)
        await check_window(escrow, owner, paths, 0)
        files = [data.file for data in list_cached_outputs(owner)]
        os.unlink(paths[0])
        await wait_until(lambda: sorted(file.closed for file in files) == [False, False, True])
        override_thresholds(scan_cache_free_bytes_min=1 << 60)
        await wait_until(lambda: all(file.closed for file in files))


def test_cache_keeps_to_its_quota(run_scenario, scanned_paths):
    @run_scenario(scan_cache_bytes=1)
    async def _(escrow, owner):
        paths = write_parts(owner)
        await asyncio.gather(*(check_window(escrow, owner, paths, 0) for _ in range(3)))
        assert len(scanned_paths) == 9
        assert not list_cached_outputs(owner)
