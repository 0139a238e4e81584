import asyncio
import io
import shutil
from types import SimpleNamespace

import pytest

from consentry.model.thresholds import get_thresholds
from consentry.owner.scan.cache import ScanCache
from consentry.workers.messages import Segment, SegmentFile

ENTRY_BYTES = 1 << 20
KEYS = ["whole", "repeated", "old", "new"]


async def fill_cache(directory, quota_bytes):
    cache = ScanCache(SimpleNamespace(directory=directory, scan_cache_bytes=quota_bytes))
    with io.FileIO(directory / "output", "w+") as file:
        for key in KEYS:
            spec = SimpleNamespace(stated_terms=[] if key == "whole" else ["amount > 5"])
            task = SimpleNamespace(scan=SimpleNamespace(spec=spec, parts=()))
            cache.add_output(key, task, SegmentFile(file, [Segment(1, 8)]))
            if key == "repeated":
                (await cache.open_output(key)).file.close()
    return cache


def list_cached_keys(cache):
    return [key for key in KEYS if cache.is_available(key, False)]


def test_quota_evicts_a_filtered_output_without_a_hit_first(tmp_path):
    async def run_scenario():
        cache = await fill_cache(tmp_path, 3 * ENTRY_BYTES)
        assert list_cached_keys(cache) == ["whole", "repeated", "new"]
        cache.clear()

    asyncio.run(run_scenario())


@pytest.mark.parametrize(
    ("missing_bytes", "kept_count"), [(0, 4), (ENTRY_BYTES + 1, 2), (1 << 30, 0)]
)
def test_full_disk_evicts_only_the_missing_bytes(tmp_path, monkeypatch, missing_bytes, kept_count):
    free_bytes = get_thresholds().scan_cache_free_bytes_min - missing_bytes
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free_bytes))

    async def run_scenario():
        cache = await fill_cache(tmp_path, 1 << 30)
        cache._sweep_entries()
        assert list_cached_keys(cache) == KEYS[:kept_count]
        cache.clear()

    asyncio.run(run_scenario())
