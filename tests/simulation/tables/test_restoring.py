"""A replacement is restoring until it has each blob that any node may have."""

import asyncio
import errno
import os
import shutil
from collections import Counter
from unittest import mock

import pytest

from consentry.ledger.interface import Record
from consentry.ledger.storage.index import RecordIndex
from consentry.model.errors import ConflictError
from consentry.tables.blob_files import BlobDirectory
from consentry.tables.replica import CHUNK_BYTES, ReadBlobChunk


async def replace_disk(machine):
    machine.restore()
    shutil.rmtree(machine.directory)
    machine.boot()
    await asyncio.sleep(60)
    assert machine.ledger.is_active


def test_replacement_with_a_full_disk_keeps_restoring(simulate, monkeypatch):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def run_scenario(machines):
        blob = await machines[0].commit_blob(b"part")
        await asyncio.sleep(2)
        with monkeypatch.context() as patch:
            patch.setattr(BlobDirectory, "install", fail_write)
            await replace_disk(machines[2])
            assert machines[2].blobs.is_restoring
            assert "No space left" in machines[2].blobs.restore_error
        await asyncio.sleep(30)
        assert not machines[2].blobs.is_restoring
        assert machines[2].list_files() == [blob.blob_id]

    simulate(run_scenario, node_count=3)


def test_blob_counts_as_lost_only_after_every_node_has_answered(simulate):
    async def run_scenario(machines):
        blob = await machines[0].commit_blob(b"part")
        await asyncio.sleep(10)
        machines[3].crash()
        for machine in machines:
            (machine.directory / blob.blob_id).unlink()
        await replace_disk(machines[4])
        assert machines[4].blobs.is_restoring
        machines[3].boot()
        await asyncio.sleep(60)
        assert not any(machine.blobs.is_restoring for machine in machines)

    simulate(run_scenario)


def test_interrupted_commit_keeps_no_restarted_node_restoring(simulate):
    async def run_scenario(machines):
        blob = await machines[0].write_blob(bytes(2 * CHUNK_BYTES))
        machines[0].world.network.get_extra_delay = lambda _, __, request, is_reply: (
            5.0 * isinstance(request, ReadBlobChunk)
        )
        machines[0].process.create_task(machines[0].blobs.commit(blob))
        await asyncio.sleep(1)
        machines[0].crash()
        await machines[1].restart()
        await asyncio.sleep(60)
        assert not machines[1].blobs.is_restoring

    simulate(run_scenario)


def test_node_is_restoring_until_it_has_repaired_a_corrupt_blob(simulate):
    async def run_scenario(machines):
        blob = await machines[0].commit_blob(b"part")
        await asyncio.sleep(2)
        path = machines[2].directory / blob.blob_id
        path.write_bytes(b"pars")
        await machines[2].restart()
        while machines[2].blobs.is_restoring:
            await asyncio.sleep(0.01)
        assert path.read_bytes() == b"part"

    simulate(run_scenario, node_count=3)


def test_node_with_a_failed_sync_still_removes_deleted_blobs(simulate):
    async def run_scenario(machines):
        machines[1].disk.fails_next_sync = True
        blob = await machines[0].commit_blob(b"part")
        await asyncio.sleep(10)
        assert machines[1].ledger.get_status().storage_error
        assert machines[1].list_files() == [blob.blob_id]
        deletion, observed_records = Record(f"closed/blob/{blob.blob_id}", b"", 0.0), []
        machines[1].ledger.add_listener(deletion.key, observed_records.append)
        await machines[0].ledger.append([deletion])
        await asyncio.sleep(30)
        assert observed_records == [deletion]  # Retained cells are deleted by such a listener.
        assert machines[1].list_files() == []

    simulate(run_scenario, node_count=3)


def test_lost_snapshot_disables_only_its_own_table(simulate):
    async def run_scenario(machines):
        first, second, survivor = machines
        await first.load({"id": [1]})
        await asyncio.sleep(60)
        first.world.network.cut_links = {(first.node, survivor.node)}
        await first.load({"id": [1]}, name="missed")
        await asyncio.sleep(7)
        first.world.network.cut_links = set()
        await first.load({"id": [1]}, name="latest")
        await asyncio.sleep(2)
        await survivor.ledger.append([Record("synced", b"", 0.0)])
        for machine in (first, second):
            machine.restore()
        for machine in (first, second):
            machine.boot()
        await asyncio.sleep(5)
        await first.ledger.end_recovery_wait("admin", "disks lost")
        assert sorted(await first.tables.list_tables()) == ["latest", "transfers"]
        await first.tables.apply_retention()
        with pytest.raises(ConflictError):  # An append must not pass for the whole table.
            await first.load({"id": [2]}, name="missed")
        await first.load({"id": [1, 2]}, "replace", name="missed")
        assert (await first.tables.list_tables())["missed"].row_count == 2

    simulate(run_scenario, node_count=3)


def test_stopping_node_fetches_a_blob_that_it_has_missed(simulate):
    async def run_scenario(machines):
        blob = await machines[0].commit_blob(b"part")
        await asyncio.sleep(2)
        (machines[2].directory / blob.blob_id).unlink()
        await machines[2].process.create_task(machines[2].blobs.finish_copies())
        assert machines[2].list_files() == [blob.blob_id]

    simulate(run_scenario, node_count=3)


def test_verification_after_a_restart_syncs_only_what_is_unsynced(tmp_path):
    def count_syncs(files, blobs):
        with mock.patch.object(os, "fsync", wraps=os.fsync) as fsync:
            assert all(map(files.verify, blobs))
        return fsync.call_count

    files, blob_ids = BlobDirectory(tmp_path), [f"{index:032}" for index in range(20)]
    for blob_id in blob_ids:
        files.get_path(blob_id).write_bytes(b"part")
    blobs = list(map(files.describe, blob_ids))
    assert count_syncs(files, blobs[1:]) == 2 * 19  # Each file, and its directory entry
    files = BlobDirectory(tmp_path)
    assert count_syncs(files, blobs[1:]) == 1
    with (
        mock.patch.object(os, "fsync", side_effect=[None, OSError(errno.EIO, "injected")]),
        pytest.raises(OSError, match="injected"),
    ):
        files.verify(blobs[0])
    assert count_syncs(files, blobs) == 1  # The entry whose sync has failed


def test_upkeep_of_tables_reads_results_and_parts_in_pages(simulate):
    async def run_scenario(machines):
        (machine,), row_counts, load_record = machines, Counter(), RecordIndex.load_record
        for value in range(20):
            await machine.load({"id": [value]})
            await machine.commit_blob(b"result", machine.get_time() + 3600)

        def count_record(index, entry):
            row_counts[machine.world.loop.step_count] += entry.key.startswith(("blob/", "part/"))
            return load_record(index, entry)

        with (
            mock.patch("consentry.ledger.replicated._OPEN_PAGE_SIZE", 4),
            mock.patch.object(RecordIndex, "load_record", count_record),
        ):
            await machine.process.create_task(machine.tables._retirement.delete_merged_parts())
        assert max(row_counts.values()) == 4

    simulate(run_scenario, node_count=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a start verifies every file")
def test_restarted_node_is_ready_before_it_has_hashed_every_file(simulate, monkeypatch):
    verify, blocking_blob_ids = BlobDirectory.verify, set()

    async def run_scenario(machines):
        def record_verification(files, blob):
            if machine.blobs.is_restoring:
                blocking_blob_ids.add(blob.blob_id)
            return verify(files, blob)

        (machine,) = machines
        for index in range(20):
            await machine.commit_blob(b"result %d" % index, machine.get_time() + 3600)
        machine.crash()
        monkeypatch.setattr(BlobDirectory, "verify", record_verification)
        machine.boot()
        await asyncio.sleep(60)
        assert not machine.blobs.is_restoring

    simulate(run_scenario, node_count=1)
    assert len(blocking_blob_ids) < 20
