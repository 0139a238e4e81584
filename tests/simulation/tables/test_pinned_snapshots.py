"""A pinned snapshot stays readable after its merged parts are deleted."""

import asyncio
import os

import pytest

from consentry.model.errors import RefusedError
from tests.simulation.tables.test_long_histories import append_ids, delete_merged_parts
from tests.simulation.tables.test_upkeep import delete_rows
from tests.support.simulator.table_cluster import advance_time


def test_temporary_copies_stay_until_their_scan_has_ended(simulate):
    async def run_scenario(machines):
        ids, tables = await append_ids(machines[0], range(9)), machines[1].tables
        await delete_merged_parts(machines)
        files = await tables.get_parts(ids[2])
        for machine in machines:  # The scan has not started yet.
            await machine.tables._retirement.delete_merged_parts()
        with tables.repair_on_corruption(files):
            await delete_merged_parts(machines)
            assert all(os.path.exists(file.path) for file in files)
        await delete_merged_parts(machines)
        assert [len(machine.list_files()) for machine in machines] == [2] * 3

    simulate(run_scenario, node_count=3)


def test_temporary_copies_of_a_lost_node_are_deleted_after_a_day(simulate):
    async def run_scenario(machines):
        ids = await append_ids(machines[0], range(9))
        await delete_merged_parts(machines)
        assert await machines[2].read_values(ids[2]) == [0, 1, 2]
        machines[2].crash()
        await advance_time(machines[:2], 1)
        await delete_merged_parts(machines[:2])
        assert len(machines[0].list_files()) == 2

    simulate(run_scenario, node_count=3)


def test_only_a_later_purge_makes_a_snapshot_unreadable(simulate):
    async def run_scenario(machines):
        await append_ids(machines[0], range(4))
        pinned = (await delete_rows(machines[0], "id = 1", purge=True)).table
        await append_ids(machines[0], range(4, 12))
        await delete_merged_parts(machines)
        assert await machines[1].read_values(pinned.snapshot_id) == [0, 2, 3]
        await delete_rows(machines[0], "id = 2", purge=True)
        await asyncio.sleep(10)
        with pytest.raises(RefusedError):
            await machines[1].read_values(pinned.snapshot_id)
        table = (await machines[0].tables.list_tables())["transfers"]
        assert len(machines[1].list_files()) == len(
            await machines[0].tables.get_parts(table.snapshot_id)
        )

    simulate(run_scenario, node_count=3)
