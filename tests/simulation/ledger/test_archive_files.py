"""The repair of archive files after a start."""

import asyncio
import errno
from unittest.mock import patch

import pytest

from consentry.ledger.archive import archiver
from consentry.ledger.interface import Record
from consentry.model.errors import UnavailableError
from tests.simulation.ledger.test_archive import SETTLING_SECONDS, start_member
from tests.support.simulator.disk import SimulatedArchiveFiles
from tests.support.simulator.ledger.archive_schedule import OLD_TIME
from tests.support.simulator.runner import run_simulation


def list_data_digests(machine):
    manifests = machine.ledger._store.archive.manifests.values()
    return [file.digest for manifest in manifests for file in manifest.files]


def test_replacement_without_room_for_a_file_keeps_restoring():
    async def run_scenario():
        async with start_member(0) as (world, _, machines):
            await asyncio.sleep(SETTLING_SECONDS)
            digests, write_file = list_data_digests(machines[0]), SimulatedArchiveFiles.write_file

            async def write_other_file(files, digest, data):
                if digest == digests[2]:
                    raise OSError(errno.ENOSPC, "No space left on device")
                await write_file(files, digest, data)

            with patch.object(SimulatedArchiveFiles, "write_file", write_other_file):
                machines[2].restore()
                await world.boot_all()
                await asyncio.sleep(10)
                assert machines[2].ledger.archive.is_restoring
            await asyncio.sleep(10)
            assert not machines[2].ledger.archive.is_restoring

    run_simulation(run_scenario())


def test_file_counts_as_lost_only_after_every_node_has_answered():
    async def run_scenario():
        async with start_member(0, node_count=5) as (world, _, machines):
            await asyncio.sleep(SETTLING_SECONDS)
            digest = list_data_digests(machines[0])[2]
            data = machines[0].disk.image.archive_files[digest]
            for machine in machines:
                machine.disk.set_archive_file(digest, b"corrupt")
            machines[3].crash()
            machines[4].restore()
            machines[4].boot()
            await asyncio.sleep(60)
            assert machines[4].ledger.is_active
            assert machines[4].ledger.archive.is_restoring
            await world.boot_all()
            await asyncio.sleep(30)
            assert not machines[4].ledger.archive.is_restoring
            machines[0].disk.set_archive_file(digest, data)

    run_simulation(run_scenario())


def test_lost_file_fails_only_the_operations_that_need_it():
    async def run_scenario():
        async with start_member(0) as (world, history, machines):
            records = [Record(key, b"", OLD_TIME) for key in ("audit_index/table=t/0", "plan/0")]
            await machines[0].ledger.append(records)
            await history.add_contract(machines[0].ledger, OLD_TIME)
            await asyncio.sleep(SETTLING_SECONDS)
            assert machines[0].disk.image.list_keys("plan/") == []
            files = machines[0].disk.image.archive_files
            for machine in machines:
                machine.crash()
                for digest in list_data_digests(machine):
                    machine.disk.set_archive_file(digest, b"corrupt")
            await world.boot_all()
            ledger = machines[0].ledger
            read = asyncio.ensure_future(ledger.read([f"fence/{history.contract_ids[0]}"]))
            await asyncio.gather(
                ledger.append([Record("policy/1", b"", 0.0)]), ledger.append(records)
            )
            with pytest.raises(UnavailableError, match="archive file"):
                await read
            for item in files.items():
                machines[0].disk.set_archive_file(*item)

    run_simulation(run_scenario())


def test_start_verifies_every_file():
    async def run_scenario():
        async with start_member(0) as (world, _, machines):
            await asyncio.sleep(SETTLING_SECONDS)
            machine = machines[1]
            expected = machine.disk.image.archive_files
            machine.crash()
            for digest in list_data_digests(machine):
                machine.disk.set_archive_file(digest, b"corrupt")
            with patch.object(archiver, "SCRUB_INTERVAL_SECONDS", 86400.0):
                await world.boot_all()
                await asyncio.sleep(10)
            assert machine.disk.image.archive_files == expected

    run_simulation(run_scenario())
