"""A copy that waits behind other copies is not a failed copy."""

import asyncio

from consentry.tables.replica import CHUNK_BYTES, BlobReplica


def test_results_wait_for_a_download_slot(simulate, monkeypatch):
    """The last copy waits for 30 s, and then takes 10 s."""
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
