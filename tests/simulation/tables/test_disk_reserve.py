"""No large result or upload takes the disk space that is reserved for the ledger."""

import asyncio
import shutil
from contextlib import nullcontext, suppress

import pytest

from consentry.contracts.table_rules import LoadRequest
from consentry.model.errors import (
    ConflictError,
    DiskWriteError,
    InsufficientStorageError,
    UnavailableError,
)
from tests.simulation.tables.test_long_histories import append_ids, delete_merged_parts
from tests.support.simulator.table_cluster import ADMIN, iter_chunks

DATA = bytes(3 << 20)


@pytest.fixture
def full_directories(monkeypatch):
    """The directories in this set have 2 MiB more than the reserve, and others have 8 GiB."""
    directories, usage = set(), shutil.disk_usage("/")

    def get_usage(path):
        return usage._replace(free=1026 << 20 if path in directories else 8 << 30)

    monkeypatch.setattr(shutil, "disk_usage", get_usage)
    return directories


def test_result_that_would_take_the_reserve_of_a_majority_is_not_stored(simulate, full_directories):
    async def run_scenario(machines):
        full_directories.update(machine.directory for machine in machines[1:])
        with pytest.raises(DiskWriteError):
            await machines[0].commit_blob(DATA, machines[0].get_time() + 3600)
        await asyncio.sleep(60)
        assert [machine.list_files() for machine in machines[1:]] == [[], []]

    simulate(run_scenario, node_count=3)


def test_node_without_space_copies_parts_but_no_result(simulate, full_directories):
    async def run_scenario(machines):
        full_directories.add(machines[2].directory)
        result = await machines[0].commit_blob(DATA, machines[0].get_time() + 3600)
        part = await machines[0].commit_blob(DATA)
        await asyncio.sleep(20)
        assert machines[2].list_files() == [part.blob_id]
        full_directories.clear()
        await asyncio.sleep(60)
        assert result.blob_id in machines[2].list_files()

    simulate(run_scenario, node_count=3)


def test_one_full_node_and_one_that_is_down_are_no_lack_of_space(simulate, full_directories):
    async def run_scenario(machines):
        full_directories.add(machines[2].directory)
        machines[1].crash()
        with pytest.raises(UnavailableError) as caught:
            await machines[0].commit_blob(DATA, machines[0].get_time() + 3600)
        assert not isinstance(caught.value, DiskWriteError)

    simulate(run_scenario, node_count=3)


def test_upload_is_refused_if_a_node_that_answers_has_no_space(simulate, full_directories):
    async def run_scenario(machines):
        full_directories.add(machines[2].directory)
        for machine in machines:
            with pytest.raises(InsufficientStorageError):
                await machine.tables.upload_part(ADMIN, iter_chunks(DATA), byte_count=len(DATA))
            assert machine.list_files() == []
        machines[2].crash()
        await machines[0].blobs.check_space(len(DATA))

    simulate(run_scenario, node_count=3)


@pytest.mark.parametrize("seed", range(6))
def test_discard_deletes_no_part_that_a_load_has_used(simulate, seed):
    async def run_scenario(machines):
        first, second, _ = machines
        part_ids = [await first.upload({"id": [value]}, "transfers") for value in range(3)]
        replaced = await first.tables.load_table(ADMIN, "transfers", LoadRequest((part_ids[0],)))
        await first.load({"id": [9]}, "replace")
        discard = asyncio.create_task(second.tables.discard_unused_parts(ADMIN, part_ids))
        await asyncio.sleep(seed * 0.002)
        expected = [9]
        with suppress(ConflictError):
            await first.tables.load_table(ADMIN, "transfers", LoadRequest((part_ids[1],)))
            expected.append(1)
        await discard
        await asyncio.sleep(10)
        assert all(part_ids[2] not in machine.list_files() for machine in machines)
        assert await first.read_values(replaced.snapshot_id) == [0]
        assert await first.read_values() == expected

    simulate(run_scenario, node_count=3, seed=seed)


@pytest.mark.parametrize(
    ("free_mib", "byte_count", "is_refused"),
    [
        ((8192, 8192, 0), 1000, False),
        ((8192, 8192, 0), len(DATA), True),
        ((8192, 8192, 500), 1000, True),
        ((8192, 0, 0), 1000, True),
    ],
)
def test_small_write_ignores_only_a_minority_of_full_disks(
    simulate, monkeypatch, free_mib, byte_count, is_refused
):
    usage = shutil.disk_usage("/")
    monkeypatch.setattr(
        shutil, "disk_usage", lambda path: usage._replace(free=free_mib[int(path.name)] << 20)
    )

    async def run_scenario(machines):
        with pytest.raises(InsufficientStorageError) if is_refused else nullcontext():
            await machines[0].blobs.check_space(byte_count)

    simulate(run_scenario, node_count=3)


def test_small_loads_write_no_part_to_a_full_disk_until_it_has_space(simulate, monkeypatch):
    free_mib, usage = [8192, 8192, 30], shutil.disk_usage("/")
    monkeypatch.setattr(
        shutil, "disk_usage", lambda path: usage._replace(free=free_mib[int(path.name)] << 20)
    )

    async def run_scenario(machines):
        await append_ids(machines[0], range(3))
        with pytest.raises(UnavailableError, match="no free disk space"):
            await machines[2].upload({"id": [9]}, "transfers")
        await asyncio.sleep(60)
        assert machines[2].list_files() == []
        free_mib[2] = 8192
        await asyncio.sleep(600)
        assert machines[2].list_files() == machines[0].list_files() != []

    simulate(run_scenario, node_count=3)


@pytest.mark.parametrize(("free_mib", "is_readable"), [(1000, True), (500, False)])
def test_copy_for_a_pinned_run_may_use_half_of_the_reserve(
    simulate, monkeypatch, free_mib, is_readable
):
    async def run_scenario(machines):
        snapshot_ids = await append_ids(machines[0], range(20))
        await delete_merged_parts(machines)
        usage = shutil.disk_usage("/")._replace(free=free_mib << 20)
        monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
        with nullcontext() if is_readable else pytest.raises(UnavailableError, match="restore"):
            assert await machines[0].read_values(snapshot_ids[2]) == [0, 1, 2]

    simulate(run_scenario, node_count=3)


@pytest.mark.parametrize("has_majority", [True, False])
def test_full_node_finishes_restoring_only_if_a_majority_has_its_missing_parts(
    simulate, monkeypatch, has_majority
):
    free_mib, usage = [8192, 8192, 30], shutil.disk_usage("/")
    monkeypatch.setattr(
        shutil, "disk_usage", lambda path: usage._replace(free=free_mib[int(path.name)] << 20)
    )

    async def run_scenario(machines):
        await append_ids(machines[0], range(3))
        await asyncio.sleep(60)
        if not has_majority:
            await machines[1].blobs.discard(machines[1].list_files()[0])
        await machines[2].restart()
        await asyncio.sleep(60)
        assert machines[2].list_files() == []
        assert machines[2].blobs.is_restoring != has_majority
        free_mib[2] = 8192
        await asyncio.sleep(600)
        assert not machines[2].blobs.is_restoring
        assert machines[2].list_files() == machines[0].list_files() != []

    simulate(run_scenario, node_count=3)
