"""A table change under a wrong clock does not shorten the retention of other snapshots."""

import asyncio

import pytest

from consentry.contracts.table_rules import DeletionRequest, LoadRequest
from consentry.model.errors import ConflictError
from tests.simulation.tables.test_late_changes import ADMIN, NAME
from tests.support.simulator.table_cluster import advance_clocks, advance_time


@pytest.mark.parametrize(
    ("is_before_load", "offset_days"), [(True, 5), (True, 1000), (False, -33), (False, 1000)]
)
def test_replaced_parts_are_kept_for_the_retention_period(simulate, is_before_load, offset_days):
    async def run_scenario(machines):
        (machine,) = machines

        async def load_under_wrong_clock():
            advance_clocks(machines, offset_days)
            await machine.load({"other": [1]}, name="other")
            advance_clocks(machines, -offset_days)

        async def list_files_after(day_count):
            await advance_time(machines, day_count)
            await machine.tables.apply_retention()
            await asyncio.sleep(30)
            return set(machine.list_files())

        if is_before_load:
            await load_under_wrong_clock()
        other_files = set(machine.list_files())
        await machine.load({"id": [1]})
        replaced_files = set(machine.list_files()) - other_files
        await advance_time(machines, 36)
        await machine.load({"id": [2]}, "replace")
        if not is_before_load:
            await load_under_wrong_clock()
        assert replaced_files <= await list_files_after(0.25)
        assert replaced_files <= await list_files_after(30)
        assert replaced_files.isdisjoint(await list_files_after(1))

    simulate(run_scenario, node_count=1)


def test_undo_does_not_restore_deleted_parts(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        await machine.load({"id": [1]})
        (upload,) = await machine.tables._parts.list_uploads()
        replacement = await machine.load({"id": [2]}, "replace")
        await machine.tables._parts.delete(upload.part)
        with pytest.raises(ConflictError, match="has been deleted"):
            await machine.tables.upkeep.undo_load(ADMIN, NAME, replacement.snapshot_id)
        assert await machine.read_values() == [2]

    simulate(run_scenario, node_count=1)


def test_purge_under_a_clock_that_is_ahead_affects_only_its_table(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        upkeep = machine.tables.upkeep
        await machine.load({"id": [1]})
        earlier = await machine.load({"id": [2]}, "replace")
        expected_files = machine.list_files()
        purged = [await machine.load({name: [1]}, "replace", name="other") for name in ("a", "id")]
        advance_clocks(machines, 100)
        _, number = await upkeep.delete_rows(ADMIN, "other", DeletionRequest("true", True))
        _, history = await upkeep.delete_purged_parts(number)
        assert machine.list_files() == expected_files
        advance_clocks(machines, -100)
        later = await machine.load({"id": [3]}, "replace")
        for replacement in (later, earlier):
            await upkeep.undo_load(ADMIN, NAME, replacement.snapshot_id)
        assert await machine.read_values() == [1]
        assert history.snapshot_ids == tuple(table.snapshot_id for table in purged)

    simulate(run_scenario, node_count=1)


def test_purges_under_a_clock_that_is_ahead_prevent_no_later_load(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        await machine.load({"id": [1]})
        for day_count in (95, 5):
            advance_clocks(machines, day_count)
            await machine.tables.upkeep.delete_rows(ADMIN, NAME, DeletionRequest("true", True))
        advance_clocks(machines, -100)
        assert (await machine.load({"id": [2]})).row_count == 1

    simulate(run_scenario, node_count=1)


async def purge_table(machine, name):
    _, number = await machine.tables.upkeep.delete_rows(ADMIN, name, DeletionRequest("true", True))
    await machine.tables.upkeep.delete_purged_parts(number)


@pytest.mark.parametrize("mode", ["append", "replace"])
@pytest.mark.parametrize("node_count", [1, 3])
def test_load_refuses_a_part_purged_under_a_clock_that_is_behind(simulate, node_count, mode):
    async def run_scenario(machines):
        machine, tables = machines[0], machines[-1].tables
        await machine.load({"id": [1]})
        await machine.load({"id": [2]}, name="purged")
        await machine.load({"other": [1]}, name="other")
        deleted_id = await machine.upload({"id": [3]})
        advance_clocks(machines, -5)
        await purge_table(machine, "purged")
        advance_clocks(machines, 5)
        await purge_table(machine, "other")
        intact_id = await machine.upload({"id": [4]})
        with pytest.raises(ConflictError, match=deleted_id):
            await tables.load_table(ADMIN, NAME, LoadRequest((intact_id, deleted_id), mode))
        await tables.load_table(ADMIN, NAME, LoadRequest((intact_id,), "append"))
        assert await machine.read_values() == [1, 4]

    simulate(run_scenario, node_count=node_count)


def test_purge_under_a_clock_that_is_ahead_covers_uploads_with_earlier_columns(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        await machine.load({"id": [1]})
        unrelated_id = await machine.upload({"other": [1]}, "other")
        expected_files = machine.list_files()
        await machine.load({"id": [2]}, name="purged")
        await machine.upload({"id": [2]})
        await machine.load({"fee": [1]}, "replace", name="purged")
        advance_clocks(machines, 50)
        await purge_table(machine, "purged")
        advance_clocks(machines, -50)
        assert machine.list_files() == expected_files
        await machine.tables.load_table(ADMIN, "other", LoadRequest((unrelated_id,), "append"))

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize(
    "expression",
    [
        "current_date",
        "today()",
        "now()",
        "current_timestamp",
        "localtimestamp",
        "transaction_timestamp()",
        "ago(INTERVAL 0 DAY)",
        "DATE '1970-01-01' + age(TIMESTAMP '1970-01-01')",
        "main.now()",
        "system.ago(INTERVAL 0 DAY)",
        "system.pg_catalog.pg_conf_load_time()",
    ],
)
def test_deletion_uses_the_member_time_and_not_the_system_clock(simulate, expression):
    async def run_scenario(machines):
        (machine,) = machines
        advance_clocks(machines, 50_000)
        now = int(machine.tables.upkeep._environment.get_time())
        times = [now - 2 * 86400, now + 2 * 86400]
        await machine.load({"id": times})
        request = DeletionRequest(f"id < epoch({expression})")
        await machine.tables.upkeep.delete_rows(ADMIN, NAME, request)
        assert await machine.read_values() == times[1:]

    simulate(run_scenario, node_count=1)


def test_replacement_under_a_clock_that_is_behind_keeps_the_replaced_parts(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        await machine.load({"id": [1]})
        replaced_files = set(machine.list_files())
        advance_clocks(machines, 10)  # 50 days have passed.
        await machine.load({"id": [2]}, "replace")
        advance_clocks(machines, 40)
        await machine.tables.apply_retention()
        await asyncio.sleep(30)
        assert replaced_files <= set(machine.list_files())

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("name", [NAME, None])
def test_purge_covers_an_unused_upload_with_a_further_column(simulate, name):
    async def run_scenario(machines):
        (machine,) = machines
        await machine.load({"id": [1]})
        await machine.upload({"id": [1], "further": [2]}, name)
        await purge_table(machine, NAME)
        assert not await machine.tables._parts.list_uploads()

    simulate(run_scenario, node_count=1)
