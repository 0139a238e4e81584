"""Neither a failed upload nor a part of two tables keeps purged rows on a disk."""

import asyncio
from unittest import mock

import pytest

from consentry.contracts.table_rules import DeletionRequest, LoadRequest
from consentry.model.errors import InvalidRequestError, NotFoundError, UnavailableError
from consentry.tables import purging, retention
from consentry.tables.records import PART_PREFIX, PurgeReference
from tests.simulation.tables.test_late_changes import ADMIN, NAME


async def purge_all_rows(machine, name):
    upkeep = machine.tables.upkeep
    _, catalog_version = await upkeep.delete_rows(ADMIN, name, DeletionRequest("true", purge=True))
    await upkeep.delete_purged_parts(catalog_version)
    await asyncio.sleep(30)


@pytest.mark.parametrize("is_recorded", [False, True])
def test_node_that_is_cut_off_during_an_upload_keeps_no_file(simulate, is_recorded):
    async def run_scenario(machines):
        isolated, *peers = machines
        network, append_records = isolated.world.network, isolated.ledger.append
        links = {(isolated.node, peer.node) for peer in peers}
        links |= {link[::-1] for link in links}

        async def append_and_lose_peers(records, *arguments, **options):
            is_upload = records[0].key.startswith(PART_PREFIX)
            if is_upload:
                await purge_all_rows(peers[0], NAME)
                network.cut_links = set() if is_recorded else links
            await append_records(records, *arguments, **options)
            if is_upload:
                network.cut_links = links

        await peers[0].load({"id": [1]})
        isolated.ledger.append = append_and_lose_peers
        with pytest.raises(UnavailableError):
            await isolated.upload({"id": [1]})
        network.cut_links = set()
        await asyncio.sleep(30)
        assert not any(machine.list_files() for machine in machines)

    simulate(run_scenario, node_count=3)


def test_part_of_two_tables_is_deleted_once_both_are_purged(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        request = LoadRequest((await machine.upload({"id": [1, 2]}),))
        for name in ("staging", NAME):
            await machine.tables.load_table(ADMIN, name, request)
        await purge_all_rows(machine, "staging")
        assert await machine.read_values() == [1, 2]
        await purge_all_rows(machine, NAME)
        assert not machine.list_files()

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("has_later_load", [True, False])
@pytest.mark.parametrize("name", [NAME, None])
def test_purge_deletes_the_parts_of_a_failed_first_load(simulate, name, has_later_load):
    async def run_scenario(machines):
        (machine,) = machines
        await machine.upload({"id": [1]}, name)
        if has_later_load:
            await machine.load({"id": [2]})
        await purge_all_rows(machine, NAME)
        assert not machine.list_files()
        assert (NAME in await machine.tables.list_tables()) == has_later_load
        assert (await machine.load({"id": [3]})).row_count == 1

    simulate(run_scenario, node_count=1)


def test_purge_of_a_dropped_table_covers_its_snapshots(simulate):
    async def run_scenario(machines):
        (machine,), request = machines, DeletionRequest("id = 1", purge=True)
        upkeep, table = machine.tables.upkeep, await machine.load({"id": [1, 2]})
        await machine.tables.drop_table(ADMIN, NAME, table.snapshot_id)
        with pytest.raises(NotFoundError):
            await upkeep.delete_rows(ADMIN, "misspelled", request)
        with pytest.raises(NotFoundError):
            await upkeep.delete_rows(ADMIN, NAME, DeletionRequest("id = 1"))
        for expected_part_count in (1, 0):
            _, catalog_version = await upkeep.delete_rows(ADMIN, NAME, request)
            _, history = await upkeep.delete_purged_parts(catalog_version)
            assert history.snapshot_ids == (table.snapshot_id,)
            assert history.part_count == expected_part_count
            assert not machine.list_files()

    simulate(run_scenario, node_count=1)


def test_upload_for_another_table_survives_a_purge_and_loads_only_there(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        await machine.load({"id": [1]})
        request = LoadRequest((await machine.upload({"id": [1]}, "Other"),))
        await purge_all_rows(machine, NAME)
        with pytest.raises(InvalidRequestError, match="was uploaded for table 'other'"):
            await machine.tables.load_table(ADMIN, NAME, request)
        assert (await machine.tables.load_table(ADMIN, "other", request)).row_count == 1

    simulate(run_scenario, node_count=1)


def test_resumed_purge_of_an_earlier_release_keeps_an_upload_that_was_loaded_since(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        await machine.load({"other": [1]}, name="purged")
        request = LoadRequest((await machine.upload({"id": [1]}),))
        with (  # Release 0.5.0 recorded no table, and compared the columns.
            mock.patch.object(purging, "PurgeReference", lambda *a: PurgeReference(*a[:3])),
            mock.patch.object(retention, "is_purged", return_value=False),
        ):
            deletion = DeletionRequest("true", purge=True)
            _, catalog_version = await machine.tables.upkeep.delete_rows(ADMIN, "purged", deletion)
            await machine.tables.load_table(ADMIN, NAME, request)
        await machine.tables.upkeep.delete_purged_parts(catalog_version)
        assert len(machine.list_files()) == 1
        assert await machine.read_values() == [1]

    simulate(run_scenario, node_count=1)
