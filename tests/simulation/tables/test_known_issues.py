"""Expected failures: the history that a purge reads, and copies that wait for a slow link."""

import pytest

from consentry.contracts.table_rules import DeletionRequest
from tests.simulation.tables.test_late_changes import ADMIN, NAME


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each purge lists all snapshots")
def test_purge_lists_no_snapshot_that_an_earlier_purge_has_covered(simulate):
    snapshot_ids = []

    async def run_scenario(machines):
        [machine] = machines
        upkeep = machine.tables.upkeep
        for value in range(20):
            await machine.load({"id": [value]})
        for value in range(2):
            request = DeletionRequest(f"id = {value}", purge=True)
            _, version = await upkeep.delete_rows(ADMIN, NAME, request)
            _, history = await upkeep.delete_purged_parts(version)
            snapshot_ids.append(set(history.snapshot_ids))

    simulate(run_scenario, node_count=1)
    assert snapshot_ids[0].isdisjoint(snapshot_ids[1])
