"""Expected failures: the history that a purge reads, and copies that wait for a slow link."""

import asyncio

import pytest

from consentry.contracts.table_rules import DeletionRequest
from consentry.model.errors import UnavailableError
from consentry.tables.replica import CHUNK_BYTES, BlobReplica
from tests.simulation.tables.test_late_changes import ADMIN, NAME


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each purge lists all snapshots")
def test_purge_lists_no_snapshot_that_an_earlier_purge_has_covered(simulate):
    snapshot_ids = []

    async def run_scenario(machines):
        [machine] = machines
        upkeep = machine.tables.upkeep
        for value in range(20):
            await machine.load({"id": [value]})
        for value in range(2):
            request = DeletionRequest(f"id = {value}", purge=True)
            _, version = await upkeep.delete_rows(ADMIN, NAME, request)
            _, history = await upkeep.delete_purged_parts(version)
            snapshot_ids.append(set(history.snapshot_ids))

    simulate(run_scenario, node_count=1)
    assert snapshot_ids[0].isdisjoint(snapshot_ids[1])


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="the timeout includes the queue")
def test_results_wait_for_a_download_slot(simulate, monkeypatch):
    """One copy takes 10 s, which is less than half of its timeout."""
    download = BlobReplica._download

    async def download_slowly(*arguments):
        await asyncio.sleep(10)
        await download(*arguments)

    async def run_scenario(machines):
        data, expires_at = bytes(CHUNK_BYTES + 1), machines[0].environment.get_time() + 3600
        await machines[0].commit_blob(data, expires_at)
        await asyncio.gather(*(machines[0].commit_blob(data, expires_at) for _ in range(12)))

    monkeypatch.setattr(BlobReplica, "_download", download_slowly)
    simulate(run_scenario, node_count=3)
