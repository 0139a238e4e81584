"""A change under a clock that is behind does not shorten the retention of what it removes."""

import asyncio

import pytest

from consentry.contracts.table_rules import DeletionRequest
from tests.simulation.tables.test_confirmed_time import jump_clocks, run_with_peer
from tests.simulation.tables.test_late_changes import ADMIN, NAME

pytestmark = pytest.mark.usefixtures("simulate")  # Runs file operations without threads


@pytest.mark.parametrize("change", ["replacement", "drop", "deletion"])
def test_change_under_a_clock_that_is_behind_retains_the_removed_parts(tmp_path, change):
    async def run_scenario(machine, peer):
        table = await machine.load({"id": [1]})
        removed_files = set(machine.list_files())
        await jump_clocks([machine, peer], 10)
        await jump_clocks([peer], 40)
        if change == "replacement":
            await machine.load({"id": [2]}, "replace")
        elif change == "drop":
            await machine.tables.drop_table(ADMIN, NAME, table.snapshot_id)
        else:
            await machine.tables.upkeep.delete_rows(ADMIN, NAME, DeletionRequest("true"))
        await asyncio.sleep(60)
        await jump_clocks([machine], 40)
        await machine.tables.apply_retention()
        assert removed_files <= set(machine.list_files())

    run_with_peer(tmp_path, run_scenario)
