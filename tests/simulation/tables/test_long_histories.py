"""An append's cost is independent of the table's age, and retained snapshots stay readable."""

import asyncio
import random
from unittest.mock import patch

import pytest

from consentry.contracts.table_rules import LoadRequest
from consentry.ledger.archive import archiver
from consentry.ledger.archive.rule import get_kind
from consentry.ledger.interface import Record
from consentry.model.errors import ConflictError, RefusedError
from consentry.tables import manifests, retirement, store
from consentry.tables.records import SNAPSHOT_PREFIX
from consentry.wire.records import AUDIT_TOPIC
from tests.simulation.tables.test_late_changes import ADMIN, NAME
from tests.simulation.tables.test_lost_snapshots import lose_records
from tests.simulation.tables.test_upkeep import delete_rows
from tests.support.simulator.table_cluster import advance_time


async def append_ids(machine, ids):
    """Append each id by itself, and return the snapshot ids."""
    return [(await machine.load({"id": [value]})).snapshot_id for value in ids]


async def delete_merged_parts(machines):
    await advance_time(machines, 3 / 24)
    for machine in machines:  # Each deletes its own temporary copies.
        await machine.tables._retirement.delete_merged_parts()
    await asyncio.sleep(10)


def test_manifest_size_is_independent_of_the_history(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        ids = await append_ids(machine, range(200))
        sizes = [len(machine.ledger.get_local(SNAPSHOT_PREFIX + key).value) for key in ids]
        assert sum(size > 1000 for size in sizes) == 1  # The checkpoint
        await machine.restart()
        assert await machine.read_values() == list(range(200))
        assert [item.load_id for item in await machine.tables.upkeep.list_loads(NAME)] == ids[::-1]

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("lost_index", [0, 1, 2, 6, 7, 8, 9, 10])
def test_loss_of_one_manifest_affects_no_other_snapshot(simulate, monkeypatch, lost_index):
    monkeypatch.setattr(manifests, "DELTA_COUNT_MIN", 2)

    async def run_scenario(machines):
        (machine,) = machines
        ids = await append_ids(machine, range(12))
        await lose_records(machine, [SNAPSHOT_PREFIX + ids[lost_index]])
        for index in reversed(range(len(ids))):
            if index != lost_index:
                assert await machine.read_values(ids[index]) == list(range(index + 1))

    simulate(run_scenario, node_count=1)


def test_snapshots_stay_readable_after_their_merged_parts_are_deleted(simulate):
    async def run_scenario(machines):
        ids = await append_ids(machines[0], range(20))
        await machines[0].tables._retirement.delete_merged_parts()
        assert len(machines[0].list_files()) > 20
        for count in (20, 90):  # The second round deletes the merged parts of the first.
            ids += await append_ids(machines[0], range(len(ids), count))
            await delete_merged_parts(machines)
            expected = sorted(part.blob_id for part in await machines[0].tables.get_parts(ids[-1]))
            assert [machine.list_files() for machine in machines] == [expected] * 3
            for index in range(0, count, 3):
                assert await machines[index % 2].read_values(ids[index]) == list(range(index + 1))
        await machines[1].tables.upkeep.undo_load(ADMIN, NAME, ids[2])
        assert await machines[2].read_values() == [0, 1, *range(3, 90)]

    simulate(run_scenario, node_count=3)


def test_part_is_written_again_with_the_columns_that_it_had(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        untyped = await machine.load({"id": [None]})
        await append_ids(machine, range(8))
        await delete_merged_parts(machines)
        assert await machine.read_values(untyped.snapshot_id) == [None]

    simulate(run_scenario, node_count=1)


def test_purge_deletes_the_copies_of_merged_parts_and_prevents_new_ones(simulate):
    async def run_scenario(machines):
        ids = await append_ids(machines[0], range(9))
        await delete_merged_parts(machines)
        assert await machines[0].read_values(ids[1]) == [0, 1]
        await delete_rows(machines[1], "id = 1", purge=True)
        await asyncio.sleep(10)
        with pytest.raises(RefusedError):
            await machines[0].read_values(ids[1])
        assert [len(machine.list_files()) for machine in machines] == [2] * 3

    simulate(run_scenario, node_count=3)


def test_merged_part_that_a_load_adds_again_is_kept_or_the_load_is_refused(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        part_ids = [await machine.upload({"id": [value]}, NAME) for value in range(8)]
        await machine.tables.load_table(ADMIN, NAME, LoadRequest(tuple(part_ids)))
        instance = machine.tables._retirement
        retire_parts = instance._retire_parts

        async def load_around_retirement(*arguments):
            await machine.tables.load_table(ADMIN, NAME, LoadRequest((part_ids[0],)))
            unused_ids = await retire_parts(*arguments)
            with pytest.raises(ConflictError):
                await machine.tables.load_table(ADMIN, NAME, LoadRequest((part_ids[1],)))
            return unused_ids

        instance._retire_parts = load_around_retirement
        await delete_merged_parts(machines)
        assert set(part_ids) & set(machine.list_files()) == {part_ids[0]}
        assert await machine.read_values() == [*range(8), 0]

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("seed", range(2))
def test_history_is_archived_by_volume_while_nodes_restart(simulate, monkeypatch, seed):
    monkeypatch.setattr(archiver, "SEGMENT_VERSION_COUNT", 10)
    monkeypatch.setattr(archiver, "KEPT_VERSION_COUNT", 5)
    monkeypatch.setattr(archiver, "COMBINED_FILE_COUNTS", (2, 6))
    monkeypatch.setattr(retirement, "MERGED_PART_VERSION_COUNT", 10)
    monkeypatch.setattr(store, "_VERSIONS_PER_RETIREMENT", 5)

    async def run_scenario(machines):
        generator, ids = random.Random(seed), []
        for machine in machines:
            machine.process.run(machine.ledger.archiver.start)
        for value in range(130):
            machine = generator.choice(machines)
            if generator.random() < 0.05:
                await machine.restart()
                machine.process.run(machine.ledger.archiver.start)
            table = await machine.load({"id": [value]}, idempotency_key=f"key_{value}")
            ids.append(table.snapshot_id)
            await asyncio.sleep(generator.choice([0, 30]))
        await asyncio.sleep(300)
        for machine in machines:
            ledger_store = machine.ledger._store
            assert len(machine.list_files()) < 35
            assert 0 < len(ledger_store.archive.manifests) <= 4
            for prefix in ("catalog/", "snapshot/", "part/", "event/", "retired/"):
                assert len(list(machine.disk.image.list_keys(prefix))) < 60
        await machine.restart()
        assert await machine.read_values() == list(range(130))
        assert await machine.read_values(ids[4]) == list(range(5))
        assert (await machine.load({"id": [3]}, idempotency_key="key_3")).snapshot_id == ids[3]
        assert len(await machine.ledger.list_records(AUDIT_TOPIC, key_prefix="event/")) == 130
        await machine.tables.upkeep.undo_load(ADMIN, NAME, ids[0])
        await delete_rows(machine, "id = 1", purge=True)
        assert await machine.read_values() == list(range(2, 130))

    simulate(run_scenario, node_count=3, seed=seed)


def test_pass_over_table_history_looks_up_no_record_of_an_analysis(simulate, monkeypatch):
    monkeypatch.setattr(archiver, "SEGMENT_VERSION_COUNT", 10)
    monkeypatch.setattr(archiver, "KEPT_VERSION_COUNT", 5)

    async def run_scenario(machines):
        (machine,) = machines
        ledger, now = machine.ledger, machine.environment.get_time()
        await ledger.append([Record(f"fence/{index:064x}", b"", now) for index in range(50)])
        is_archived = ledger.archiver._is_archived
        with patch.object(ledger.archiver, "_is_archived", wraps=is_archived) as lookup:
            machine.process.run(ledger.archiver.start)
            await append_ids(machine, range(20))
            await asyncio.sleep(60)
        kinds = {get_kind(call.args[0].key) for call in lookup.call_args_list}
        assert ledger._store.archive.manifests
        assert "snapshot" in kinds
        assert "fence" not in kinds

    simulate(run_scenario, node_count=1)
