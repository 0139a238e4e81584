"""Bucket spools wait for an owner's disk space, and two owners never wait for each other."""

import asyncio
from types import SimpleNamespace

import pytest

from consentry.ir.scans import ScanSpec
from consentry.owner.scan import bucket_spools
from consentry.wire.storage import DISK_RESERVE_BYTES
from consentry.workers.interface import BucketHash, Scan, ScanEstimate
from consentry.workers.messages import Segment, SegmentFile
from tests.support.simulator.loop import SimulatedLoop

SPOOL_BYTES = 1 << 30


class FakeOwner:
    """Its disk has room for `spool_count` spools. It stands in for the scanners too."""

    def __init__(self, spool_count):
        self.spill_directory = self
        self.spools = bucket_spools.BucketSpools(self)
        self.scan_count = self.peak_bytes = 0
        self._disk_bytes = DISK_RESERVE_BYTES + spool_count * SPOOL_BYTES

    def count_used_bytes(self):
        return sum(spool.written_bytes for spool in self.spools._spools.values())

    def get_disk_usage(self):
        return SimpleNamespace(free=self._disk_bytes - self.count_used_bytes())

    async def estimate_scan(self, scan):
        return scan

    async def send_bucket(self, run_id, bucket, table="t", expected_bytes=SPOOL_BYTES):
        estimate = ScanEstimate((1,), 8, expected_bytes, ())
        bucket_hash = BucketHash("hash(n)", 2, "")
        scan = Scan(ScanSpec(table, (), ()), (), (), (), bucket_hash, estimate=estimate)
        with self.spools.open_spool(run_id, scan, [bucket], False) as spool:
            async for _ in spool.iter_files([bucket]):
                await asyncio.sleep(1)


class FakeTransfer:
    def __init__(self, owner, scans, spool, is_compressed):
        self._owner, self._spool = owner, spool

    async def send_rows(self):
        owner, segments = self._owner, [Segment(1, SPOOL_BYTES // 2)] * 2
        owner.scan_count += 1
        await asyncio.sleep(1)
        await self._spool.write_file(0, SegmentFile(None, segments, buckets=[0, 1]))
        owner.peak_bytes = max(owner.peak_bytes, owner.count_used_bytes())


@pytest.fixture(autouse=True)
def replace_disk(monkeypatch):
    monkeypatch.setattr(bucket_spools, "Transfer", FakeTransfer)
    monkeypatch.setattr(bucket_spools, "duplicate_file", lambda file: file)
    monkeypatch.setattr(bucket_spools.BucketSpool, "close", lambda spool: spool.scanning.cancel())
    monkeypatch.setattr(bucket_spools.shutil, "disk_usage", FakeOwner.get_disk_usage)


async def pull_buckets(run_id, sources):
    """Like an escrow, request a bucket only once the previous one is complete."""
    for bucket in range(2):
        await asyncio.gather(*(owner.send_bucket(run_id, bucket, name) for owner, name in sources))


@pytest.mark.parametrize("run_count", [4, 16])
def test_excess_spools_wait_for_disk_space(run_count):
    async def run():
        owner = FakeOwner(8)
        await asyncio.gather(*(pull_buckets(str(i), [(owner, "t")]) for i in range(run_count)))
        assert (owner.peak_bytes, owner.scan_count) == (4 * SPOOL_BYTES, run_count)

    SimulatedLoop().run(run())


def test_small_spool_does_not_wait_for_large_ones():
    async def run():
        owner = FakeOwner(8)
        large = asyncio.gather(*(pull_buckets(str(i), [(owner, "t")]) for i in range(16)))
        await asyncio.sleep(0.1)
        async with asyncio.timeout(2.5):
            await owner.send_bucket("small", 0, expected_bytes=128 << 20)
        await large

    SimulatedLoop().run(run())


def test_spools_of_one_run_do_not_wait_for_each_other():
    async def run():
        owner = FakeOwner(3)
        await pull_buckets("run", [(owner, name) for name in "abc"])
        assert owner.scan_count == 3

    SimulatedLoop().run(run())


def test_runs_that_each_hold_one_owner_finish():
    async def run():
        sources = [(FakeOwner(2), "t"), (FakeOwner(2), "t")]
        async with asyncio.timeout(30):
            await asyncio.gather(
                sources[0][0].send_bucket("a", 0), sources[1][0].send_bucket("b", 0)
            )
            await asyncio.gather(pull_buckets("a", sources), pull_buckets("b", sources))
        assert [owner.peak_bytes for owner, _ in sources] == [SPOOL_BYTES] * 2

    SimulatedLoop().run(run())
