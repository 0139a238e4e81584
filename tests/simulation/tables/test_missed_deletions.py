"""A node removes a deleted blob's file although the deletion's listener did not."""

import asyncio
import errno
from unittest import mock

from consentry.ledger.archive import archiver, rule


def test_deletion_that_arrives_through_the_archive_removes_the_file(simulate, monkeypatch):
    for module in (archiver, rule):
        monkeypatch.setattr(module, "AGE_SECONDS_MIN", 1)

    async def run_scenario(machines):
        first, _, lagging = machines
        deleted, live = await first.commit_blob(b"deleted"), await first.commit_blob(b"live")
        await asyncio.sleep(100)
        network = first.world.network
        network.cut_links = {(first.node, lagging.node)}
        await first.blobs.delete(deleted)
        await asyncio.sleep(3)
        network.cut_links = set()
        assert deleted.blob_id in lagging.list_files()
        await first.ledger.archiver._write_segments()
        await asyncio.sleep(60)
        assert lagging.list_files() == [live.blob_id]

    simulate(run_scenario, node_count=3)


def test_failed_removal_is_repeated(simulate):
    async def run_scenario(machines):
        blob = await machines[0].commit_blob(b"deleted")
        await asyncio.sleep(10)
        error = OSError(errno.EIO, "Input/output error")
        with mock.patch.object(machines[2].blobs.replica.files, "remove", side_effect=error):
            await machines[0].blobs.delete(blob)
            await asyncio.sleep(3)
        await asyncio.sleep(60)
        assert machines[2].list_files() == []

    simulate(run_scenario, node_count=3)
