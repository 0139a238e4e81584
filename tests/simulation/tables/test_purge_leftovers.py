"""Neither a failed upload nor a part of two tables keeps purged rows on a disk."""

import asyncio
from contextlib import suppress

import pytest

from consentry.contracts.table_rules import DeletionRequest, LoadRequest
from consentry.model.errors import NotFoundError, UnavailableError
from consentry.tables.records import PART_PREFIX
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


NEEDS_TABLE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a purge needs a table")


@pytest.mark.parametrize("has_later_load", [True, pytest.param(False, marks=NEEDS_TABLE)])
def test_purge_deletes_the_parts_of_a_failed_first_load(simulate, has_later_load):
    async def run_scenario(machines):
        (machine,) = machines
        await machine.upload({"id": [1]})
        if has_later_load:
            await machine.load({"id": [2]})
        with suppress(NotFoundError):
            await purge_all_rows(machine, NAME)
        assert not machine.list_files()

    simulate(run_scenario, node_count=1)
