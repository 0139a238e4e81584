"""No copy of a large result takes the disk space that is reserved for the ledger."""

import asyncio
import shutil

import pytest

from consentry.model.errors import DiskWriteError, UnavailableError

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
