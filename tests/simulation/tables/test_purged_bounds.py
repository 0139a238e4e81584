"""A part's minimum and maximum are in no ledger and in no archive."""

import asyncio
from contextlib import contextmanager
from functools import partial
from unittest.mock import patch

import pytest

from consentry.ir.columns import Column
from consentry.ledger.archive import archiver
from consentry.ledger.archive.format import Manifest, decode_data_file, is_data_file
from consentry.ledger.archive.redaction import list_manifest_records
from consentry.ledger.storage import store as store_module
from consentry.tables import parts
from consentry.wire.part_statistics import ColumnStatistics, get_statistics
from tests.simulation.tables.test_long_histories import append_ids, delete_merged_parts
from tests.simulation.tables.test_upkeep import delete_rows

FIRST_ID = 4_929_173_650_281_000
ID_PREFIX = str(FIRST_ID)[:-3].encode()


def count_archived_bounds(machine):
    files = filter(is_data_file, machine.disk.image.archive_files.values())
    return sum(ID_PREFIX in record.value for data in files for record in decode_data_file(data))


@contextmanager
def write_as_previous_release():
    create_record = Manifest.create_record

    def create_unredacted_record(manifest, now):
        return create_record(manifest.__replace__(is_redacted=False), now)

    async def skip_redaction(self):
        pass

    with (
        patch.object(store_module, "redact_record", lambda record: record),
        patch.object(parts, "remove_bounds", lambda statistics: statistics),
        patch.object(archiver.Archiver, "_redact_files", skip_redaction),
        patch.object(Manifest, "create_record", create_unredacted_record),
        patch.object(archiver, "redact_record", lambda record: record),
    ):
        yield


def test_bounds_reach_scans_but_no_ledger(simulate):
    async def run_scenario(machines):
        table = await machines[0].load({"id": [FIRST_ID, FIRST_ID + 1]})
        await asyncio.sleep(10)
        for machine in machines:
            (file,) = await machine.tables.get_parts(table.snapshot_id)
            expected = ColumnStatistics(0, str(FIRST_ID), str(FIRST_ID + 1))
            assert get_statistics(file, Column("id", "BIGINT")) == expected
            image = machine.disk.image
            assert image.list_keys("part/")
            assert all(ID_PREFIX not in data for data in (image.database, *image.log_files))

    simulate(run_scenario, node_count=3)


@pytest.mark.parametrize("fault", ["none", "node_is_down", "empty_disk_has_old_manifests"])
def test_bounds_leave_the_archive_of_the_previous_release(simulate, monkeypatch, fault):
    monkeypatch.setattr(archiver, "SEGMENT_VERSION_COUNT", 10)
    monkeypatch.setattr(archiver, "KEPT_VERSION_COUNT", 5)
    monkeypatch.setattr(archiver, "COMBINED_FILE_COUNTS", (2, 6))

    async def run_scenario(machines):
        values, ids = list(range(FIRST_ID, FIRST_ID + 60)), []
        with write_as_previous_release():
            for machine in machines:
                machine.process.run(machine.ledger.archiver.start)
            for offset in range(0, len(values), 10):
                ids += await append_ids(machines[0], values[offset : offset + 10])
                await delete_merged_parts(machines)
        assert all(map(count_archived_bounds, machines))
        old_manifests = list_manifest_records(machines[0].ledger._store)
        for machine in machines:
            await machine.restart()
        if fault == "node_is_down":
            machines[2].crash()
        for machine in machines[:2]:
            machine.process.run(machine.ledger.archiver.start)
        for _ in range(6000):  # The health note must last until the original files are deleted.
            await asyncio.sleep(0.01)
            if machines[1].ledger.archive.is_redacted:
                assert not count_archived_bounds(machines[1])
        assert machines[1].ledger.archive.is_redacted == (fault != "node_is_down")
        await machines[2].restart()
        machines[2].process.run(machines[2].ledger.archiver.start)
        await asyncio.sleep(20)  # A backup follows the upgrade's last restart.
        assert not any(map(count_archived_bounds, machines))
        assert all(machine.ledger.archive.is_redacted for machine in machines)
        await asyncio.sleep(2 * archiver.CHECK_INTERVAL_SECONDS)
        assert not any(map(count_archived_bounds, machines))
        machines[2].crash()
        machines[2].restore()
        machines[2].boot()
        if fault == "empty_disk_has_old_manifests":
            store = machines[2].ledger._store
            machines[2].process.run(partial(store.store_records, old_manifests))
        await asyncio.wait_for(machines[2].ledger.wait_until_active(), 300)
        await asyncio.sleep(60)
        assert await machines[2].read_values(ids[4]) == values[:5]
        await delete_rows(machines[2], "id % 1000 = 1", purge=True)
        assert await machines[2].read_values() == [values[0], *values[2:]]

    simulate(run_scenario, node_count=3)
