"""After the loss of most disks, a missing snapshot prevents neither a purge nor a drop."""

import asyncio

import pytest

from consentry.contracts.table_rules import DeletionRequest
from consentry.ledger.storage.checksums import delete_dangling_open_rows
from consentry.model.errors import NotFoundError, StaleRequestError
from consentry.runtime.cache import LruCache
from consentry.tables.records import PART_PREFIX, SNAPSHOT_PREFIX
from tests.simulation.tables.test_late_changes import ADMIN, NAME
from tests.simulation.tables.test_upkeep import delete_rows
from tests.support.simulator.table_cluster import advance_time


async def lose_snapshot(machines, change_table):
    """Lose the snapshot of the table that `change_table()` returns, but not its catalog entry."""
    first, second, survivor = machines
    await first.load({"id": [1, 2]})
    await asyncio.sleep(60)
    first.world.network.cut_links = {(first.node, survivor.node), (second.node, survivor.node)}
    snapshot_id = (await change_table()).snapshot_id
    await first.load({"other": [1]}, name="latest")
    catalog = first.ledger.get_last_local("catalog/")
    latest_id = (await first.tables.list_tables())["latest"].snapshot_id
    records = [first.ledger.get_local(SNAPSHOT_PREFIX + latest_id), catalog]
    survivor.process.run(survivor.ledger.publish, records)
    for machine in (first, second):
        machine.restore()
    first.world.network.cut_links = set()
    for machine in (first, second):
        machine.boot()
    await asyncio.sleep(30)
    await first.ledger.end_recovery_wait("admin", "disks lost")
    await asyncio.sleep(30)
    assert not await first.ledger.read([SNAPSHOT_PREFIX + snapshot_id])
    return snapshot_id


async def lose_records(machine, keys):
    """Remove `keys` from a member's only replica, as a backup does with corrupt records."""
    await asyncio.sleep(120)  # Until the checkpoint
    store = machine.ledger._store
    for key in keys:
        assert store.commits._connection.execute(
            "DELETE FROM records WHERE key = ?", (key,)
        ).rowcount
    delete_dangling_open_rows(store.commits._connection)
    store.index.clear_caches()
    machine.tables._catalog._snapshots = LruCache(16)


async def commit_purge(machine, where):
    return await machine.tables.upkeep.delete_rows(ADMIN, NAME, DeletionRequest(where, purge=True))


@pytest.mark.parametrize("lost_change", ["own_load", "other_load", "purge"])
def test_purge_deletes_old_parts_despite_a_lost_snapshot(simulate, lost_change):
    async def run_scenario(machines):
        first, name = machines[0], "missed" if lost_change == "other_load" else NAME
        old_files = set()

        async def change_table():
            old_files.update(first.list_files())
            if lost_change == "purge":
                return (await commit_purge(first, "id = 2"))[0].table
            return await first.load({"id": [3]}, name=name)

        lost_id = await lose_snapshot(machines, change_table)
        await first.load({"id": [1, 4]}, "replace", name=name)
        assert old_files <= set(machines[2].list_files())
        _, catalog_version = await commit_purge(first, "id = 1")
        _, history = await first.tables.upkeep.delete_purged_parts(catalog_version)
        await asyncio.sleep(30)
        assert all(old_files.isdisjoint(machine.list_files()) for machine in machines)
        assert (lost_id in history.snapshot_ids) == (name == NAME)

    simulate(run_scenario, node_count=3)


def test_drop_without_a_snapshot_id_learns_that_of_a_lost_snapshot(simulate):
    async def run_scenario(machines):
        first = machines[0]
        await lose_snapshot(machines, lambda: first.load({"id": [3]}))
        with pytest.raises(StaleRequestError) as error_info:
            await first.tables.drop_table(ADMIN, NAME, "", is_strict=True)
        await first.tables.drop_table(ADMIN, NAME, error_info.value.snapshot_id, is_strict=True)
        with pytest.raises(NotFoundError):
            await first.tables.drop_table(ADMIN, NAME, "", is_strict=True)
        assert (await first.load({"id": [5]})).row_count == 1

    simulate(run_scenario, node_count=3)


@pytest.mark.parametrize("lost_change", ["load", "undo"])
def test_retention_continues_despite_a_lost_snapshot(simulate, lost_change):
    async def run_scenario(machines):
        first, old_files = machines[0], set()

        async def change_table():
            old_files.update(first.list_files())
            table = await first.load({"id": [3]}, "replace")
            if lost_change == "load":
                return table
            return (await first.tables.upkeep.undo_load(ADMIN, NAME, table.snapshot_id)).table

        await lose_snapshot(machines, change_table)
        await advance_time(machines, 20)
        retained = await first.load({"id": [4]}, "replace")
        await first.load({"id": [5]}, "replace")
        await advance_time(machines, 20)
        assert old_files <= set(machines[2].list_files())
        await first.tables.apply_retention()
        await asyncio.sleep(30)
        assert all(old_files.isdisjoint(machine.list_files()) for machine in machines)
        assert await first.read_values(retained.snapshot_id) == [4]

    simulate(run_scenario, node_count=3)


def test_purge_deletes_a_part_whose_columns_only_a_lost_snapshot_had(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        lost_id = (await machine.load({"id": [1], "extra": [1]})).snapshot_id
        old_files = set(machine.list_files())
        await machine.load({"id": [1, 2]}, "replace")
        catalog = machine.tables._catalog
        find_snapshot = catalog.find_snapshot

        async def find_surviving_snapshot(snapshot_id):
            return None if snapshot_id == lost_id else await find_snapshot(snapshot_id)

        catalog.find_snapshot = find_surviving_snapshot
        await machine.tables.upkeep.delete_purged_parts((await commit_purge(machine, "id = 1"))[1])
        await asyncio.sleep(30)
        assert old_files.isdisjoint(machine.list_files())

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("is_version_lost", [False, True])
def test_purge_finds_the_part_of_a_lost_replacement_and_keeps_other_tables(
    simulate, is_version_lost
):
    async def run_scenario(machines):
        (machine,) = machines

        async def load_table(rows, name=NAME):
            old_files = set(machine.list_files())
            snapshot_id = (await machine.load(rows, "replace", name=name)).snapshot_id
            version_key = machine.ledger.get_last_local("catalog/").key
            return snapshot_id, version_key, set(machine.list_files()) - old_files

        await load_table({"account": [1]}, "damaged")
        foreign_id, _, _ = await load_table({"account": [2]}, "damaged")
        await load_table({"account": [3]}, "damaged")
        _, replaced_key, _ = await load_table({"card": [7]}, "cards")
        replacement_id, _, _ = await load_table({"number": [8]}, "cards")
        lost_id, version_key, lost_files = await load_table({"customer": [1]})
        _, _, purged_files = await load_table({"id": [1]})
        await machine.upload({"later": [1]}, "later")
        keys = [SNAPSHOT_PREFIX + lost_id, SNAPSHOT_PREFIX + foreign_id]
        await lose_records(machine, keys + [replaced_key, version_key] * is_version_lost)
        expected = set(machine.list_files()) - lost_files - purged_files

        await machine.tables.upkeep.delete_purged_parts((await commit_purge(machine, "id = 1"))[1])
        await asyncio.sleep(30)
        assert set(machine.list_files()) == expected
        change = await machine.tables.upkeep.undo_load(ADMIN, "cards", replacement_id)
        assert await machine.read_values(change.table.snapshot_id, column="card") == [7]

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("is_purged", [False, True])
def test_part_whose_record_is_lost_is_still_deleted(simulate, is_purged):
    async def run_scenario(machines):
        (machine,) = machines
        await machine.load({"id": [1, 2]})
        (blob_id,) = machine.list_files()
        await lose_records(machine, [PART_PREFIX + blob_id])
        await advance_time(machines, 40)
        await machine.tables.apply_retention()
        assert await machine.read_values() == [1, 2]
        await delete_rows(machine, "id = 1", purge=is_purged)
        if not is_purged:
            await advance_time(machines, 40)
            await machine.tables.apply_retention()
        assert blob_id not in machine.list_files()

    simulate(run_scenario, node_count=1)


def test_history_lists_the_loads_after_a_lost_snapshot(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        load_ids = [(await machine.load({"id": [index]})).snapshot_id for index in range(4)]
        await lose_records(machine, [SNAPSHOT_PREFIX + load_ids[1]])
        loads = await machine.tables.upkeep.list_loads(NAME)
        assert [load.load_id for load in loads] == [load_ids[3], load_ids[2]]

    simulate(run_scenario, node_count=1)
