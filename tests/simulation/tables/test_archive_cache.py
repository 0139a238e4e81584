"""An idle node releases the archive files that it has decoded."""

import asyncio

import pytest

from consentry.ledger.archive import archiver
from consentry.ledger.storage.group_commit import RELEASE_MEMORY_SECONDS
from tests.simulation.tables.test_long_histories import append_ids, delete_merged_parts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a write schedules the release")
def test_idle_node_clears_the_archive_cache_after_a_read(simulate, monkeypatch):
    monkeypatch.setattr(archiver, "SEGMENT_VERSION_COUNT", 10)
    monkeypatch.setattr(archiver, "KEPT_VERSION_COUNT", 5)

    async def run_scenario(machines):
        [machine] = machines
        machine.process.run(machine.ledger.archiver.start)
        await append_ids(machine, list(range(30)))
        await delete_merged_parts(machines)
        await asyncio.sleep(5 * RELEASE_MEMORY_SECONDS)
        reader = machine.ledger._store.archive
        manifest = next(iter(reader.manifests.values()))
        machine.process.run(reader._load_records, manifest.files[0].digest)
        await asyncio.sleep(5 * RELEASE_MEMORY_SECONDS)
        assert reader._load_records.cache_info().currsize == 0

    simulate(run_scenario, node_count=1)
