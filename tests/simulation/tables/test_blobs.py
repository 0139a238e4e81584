import asyncio
import errno
import shutil
import time
from random import Random

import pytest

from consentry.model.errors import (
    InvalidRequestError,
    NotFoundError,
    OverloadedError,
    UnavailableError,
)
from consentry.tables import blob_files, blobs
from consentry.tables.blobs import ORPHAN_AGE_SECONDS, SWEEP_INTERVAL_SECONDS
from consentry.tables.replica import CHUNK_BYTES, VERIFICATION_LIFETIME_SECONDS

SMALL = b"result" * 100
LARGE = Random(0).randbytes(5 * CHUNK_BYTES + 17)

with_each_size = pytest.mark.parametrize("data", [b"", SMALL, LARGE], ids=len)


def count_copies(machines, blob, data):
    paths = [machine.directory / blob.blob_id for machine in machines]
    return sum(path.exists() and path.read_bytes() == data for path in paths)


def flip_byte(path):
    with path.open("r+b") as file:
        value = file.read(1)[0]
        file.seek(0)
        file.write(bytes([value ^ 1]))


@with_each_size
@pytest.mark.parametrize("node_count", [1, 3, 5])
def test_commit_returns_at_majority_and_completes_to_all_nodes(simulate, data, node_count):
    async def run_scenario(machines):
        blob = await machines[0].commit_blob(data)
        assert count_copies(machines, blob, data) > node_count // 2
        await asyncio.sleep(2)
        assert count_copies(machines, blob, data) == node_count

    simulate(run_scenario, node_count)


@pytest.mark.parametrize(("overloaded_indexes", "expected_seconds"), [({1, 2}, 30), ({2}, 0)])
def test_commit_waits_at_a_full_backlog_only_for_a_majority(
    simulate, monkeypatch, overloaded_indexes, expected_seconds
):
    call_node, rejection_times = blobs.call_until_unreachable, []

    async def run_scenario(machines):
        get_time = asyncio.get_running_loop().time
        started_at = get_time()

        async def reject_call(transport, node, *arguments):
            if node.index in overloaded_indexes and get_time() < started_at + 30:
                rejection_times.append(get_time() - started_at)
                raise OverloadedError(f"too many bytes are queued for {node}")
            return await call_node(transport, node, *arguments)

        monkeypatch.setattr(blobs, "call_until_unreachable", reject_call)
        blob = await machines[0].commit_blob(SMALL)
        assert expected_seconds <= get_time() - started_at < expected_seconds + 3
        await asyncio.sleep(20)
        assert max(rejection_times) < expected_seconds + 3
        assert count_copies(machines, blob, SMALL) == 3

    simulate(run_scenario, 3)


@with_each_size
def test_commit_needs_a_majority_and_absent_nodes_catch_up(simulate, data):
    async def run_scenario(machines):
        machines[1].pause()
        machines[2].crash()
        blob = await machines[0].commit_blob(data)
        machines[3].pause()
        with pytest.raises(UnavailableError):
            await machines[0].commit_blob(data)
        machines[1].resume()
        machines[3].resume()
        await machines[2].restart()
        await asyncio.sleep(60)
        assert count_copies(machines, blob, data) == 5

    simulate(run_scenario)


def test_empty_disk_refetches_live_blobs(simulate):
    async def run_scenario(machines):
        blob = await machines[0].commit_blob(LARGE)
        await machines[0].blobs.delete(await machines[0].commit_blob(SMALL))
        await asyncio.sleep(2)
        machines[0].restore()
        shutil.rmtree(machines[0].directory)
        await machines[0].restart()
        await asyncio.sleep(30)
        assert machines[0].list_files() == [blob.blob_id]
        assert count_copies(machines, blob, LARGE) == 5

    simulate(run_scenario)


@pytest.mark.parametrize("data", [SMALL, LARGE], ids=len)
def test_corruption_after_verification_is_repaired_from_the_only_good_copy(simulate, data):
    async def run_scenario(machines):
        blob = await machines[0].commit_blob(data)
        await asyncio.sleep(2)
        for machine in machines[:4]:
            flip_byte(await machine.blobs.ensure_local(blob))
        assert (await machines[0].blobs.ensure_local(blob)).read_bytes() == data
        await asyncio.sleep(SWEEP_INTERVAL_SECONDS + 60)
        assert count_copies(machines, blob, data) == 5

    simulate(run_scenario)


def test_blob_without_a_good_copy_is_unavailable(simulate):
    async def run_scenario(machines):
        blob = await machines[0].commit_blob(SMALL)
        await asyncio.sleep(2)
        for machine in machines:
            flip_byte(machine.directory / blob.blob_id)
        with pytest.raises(UnavailableError):
            await machines[0].blobs.ensure_local(blob)

    simulate(run_scenario)


def test_file_is_hashed_again_only_when_its_verification_expires(simulate, monkeypatch):
    async def run_scenario(machines):
        blob = await machines[0].commit_blob(SMALL)
        await asyncio.sleep(30)
        hashed_paths, checksums = [], (blob.checksum, b"")
        monkeypatch.setattr(
            blob_files, "compute_checksums", lambda path: hashed_paths.append(path) or checksums
        )
        await machines[1].blobs.ensure_local(blob)
        assert hashed_paths == []
        await asyncio.sleep(VERIFICATION_LIFETIME_SECONDS)
        paths = await asyncio.gather(*(machines[1].blobs.ensure_local(blob) for _ in range(3)))
        assert hashed_paths == paths[:1]

    simulate(run_scenario)


def test_deletion_reaches_a_node_that_was_down(simulate):
    async def run_scenario(machines):
        blob = await machines[0].commit_blob(SMALL)
        await asyncio.sleep(2)
        machines[4].crash()
        await machines[1].blobs.delete(blob)
        await machines[4].restart()
        await asyncio.sleep(30)
        assert count_copies(machines, blob, SMALL) == 0
        with pytest.raises(NotFoundError):
            await machines[4].blobs.ensure_local(blob)

    simulate(run_scenario)


def test_sweep_removes_expired_blobs_and_old_orphans_only(simulate):
    async def run_scenario(machines):
        machine = machines[0]
        machine.clock_offset = time.time() + 7200  # The clock that stamps files is 2 h behind.
        live = await machine.commit_blob(SMALL)
        await machine.commit_blob(SMALL, expires_at=machine.get_time() + 60)
        await machine.write_blob(SMALL)
        await machine.blobs.sweep()
        assert len(machine.list_files()) == 3
        await asyncio.sleep(ORPHAN_AGE_SECONDS + SWEEP_INTERVAL_SECONDS + 60)
        assert [peer.list_files() for peer in machines] == [[live.blob_id]] * 5

    simulate(run_scenario)


@pytest.mark.parametrize("data", [SMALL, LARGE], ids=len)
def test_full_disks_are_retryable_and_leave_no_temporary_file(simulate, monkeypatch, data):
    def fail_sync(path):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def run_scenario(machines):
        blob = await machines[0].write_blob(data)
        await machines[0].blobs.ensure_local(blob)
        with monkeypatch.context() as patch:
            patch.setattr(blob_files, "_sync_file", fail_sync)
            with pytest.raises(UnavailableError, match="majority"):
                await machines[0].blobs.commit(blob)
            await asyncio.sleep(3)
            assert [machine.list_files() for machine in machines[1:]] == [[]] * 4
        await machines[0].blobs.commit(blob)
        assert count_copies(machines, blob, data) >= 3

    simulate(run_scenario)


def test_blob_id_cannot_name_another_file(tmp_path):
    with pytest.raises(InvalidRequestError):
        blob_files.BlobDirectory(tmp_path).get_path("../ledger.db")
