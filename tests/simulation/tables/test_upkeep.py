import asyncio
import random

import pytest
from msgspec.structs import replace

from consentry.contracts.table_rules import ColumnRequest, DeletionRequest, LoadRequest
from consentry.model.errors import ConflictError, InvalidRequestError, NotFoundError, RefusedError
from consentry.tables import mutation_tasks as upkeep_tasks
from tests.simulation.tables.test_store import list_events
from tests.support.simulator.table_cluster import ADMIN, advance_time


async def delete_rows(machine, where, **options):
    request = DeletionRequest(where, **options)
    change, version = await machine.tables.upkeep.delete_rows(ADMIN, "transfers", request)
    if not request.purge:
        return change
    _, history = await machine.tables.upkeep.delete_purged_parts(version)
    return replace(change, purged_part_count=history.part_count)


async def undo_load(machine, table):
    return await machine.tables.upkeep.undo_load(ADMIN, "transfers", table.snapshot_id)


async def list_part_ids(machine, table):
    return [part.blob_id for part in await machine.tables.get_parts(table.snapshot_id)]


@pytest.mark.parametrize("seed", range(3))
def test_random_changes_match_a_model_despite_merged_parts(simulate, monkeypatch, seed):
    monkeypatch.setattr("consentry.tables.loads.LOAD_HISTORY_LENGTH_MAX", 12)
    generator = random.Random(seed)

    async def run_scenario(machines):
        rows = []  # (id, load id)
        for step in range(60):
            machine, choice = generator.choice(machines), generator.random()
            loads = await machine.tables.upkeep.list_loads("transfers") if step else []
            if choice < 0.7 or not loads:
                ids = range(10 * step, 10 * step + generator.randint(1, 4))
                table = await machine.load({"id": ids})
                rows += [(value, table.snapshot_id) for value in ids]
                continue
            if choice < 0.85:
                load_id = generator.choice(loads).load_id
                change = await machine.tables.upkeep.undo_load(ADMIN, "transfers", load_id)
                remaining_rows = [row for row in rows if row[1] != load_id]
            else:
                remainder = generator.randrange(7)
                change = await delete_rows(machine, f"id % 7 = {remainder}", purge=step % 2 == 0)
                remaining_rows = [row for row in rows if row[0] % 7 != remainder]
            assert change.removed_row_count == len(rows) - len(remaining_rows)
            rows = remaining_rows
            actual = await machines[0].read_values() if change.table.row_count else []
            assert actual == [value for value, _ in rows]

    simulate(run_scenario, node_count=3)


def test_deletion_rewrites_only_mixed_parts_and_keeps_rows_where_the_condition_is_null(simulate):
    async def run_scenario(machines):
        for ids in ([1, 2], [3, None, 4], [5]):
            before = await machines[0].load({"id": ids})
        change = await delete_rows(machines[1], "id <= 3", request_id="first")
        old_ids, new_ids = [await list_part_ids(machines[2], t) for t in (before, change.table)]
        assert [part_id in old_ids for part_id in new_ids] == [False, True]
        assert await machines[2].read_values() == [None, 4, 5]
        assert await machines[2].read_values(before.snapshot_id) == [1, 2, 3, None, 4, 5]
        assert await delete_rows(machines[2], "id <= 3", request_id="first") == change
        [event] = [event for event in await list_events(machines[0]) if event.kind != "table_load"]
        assert (event.kind, event.details["where"]) == ("table_delete", "id <= 3")

    simulate(run_scenario, node_count=3)


def test_deletion_covers_a_load_that_commits_while_it_writes(simulate, monkeypatch):
    async def run_scenario(machines):
        await machines[0].load({"id": [1, 2]})
        rewrite, rewritten_parts = machines[0].tables._parts.rewrite, []

        async def rewrite_during_load(function, part, *arguments):
            if not rewritten_parts:
                await machines[1].load({"id": [1, 3]})
            rewritten_parts.append(part)
            return await rewrite(function, part, *arguments)

        monkeypatch.setattr(machines[0].tables._parts, "rewrite", rewrite_during_load)
        assert (await delete_rows(machines[0], "id = 1")).removed_row_count == 2
        assert await machines[2].read_values() == [2, 3]
        assert len(rewritten_parts) == 2

    simulate(run_scenario, node_count=3)


def test_purge_deletes_every_old_copy_and_nothing_of_other_tables(simulate):
    async def run_scenario(machines):
        other = await machines[0].load({"id": [7]}, name="other")
        await machines[0].load({"id": [8]}, "replace", name="other")
        replaced = await machines[0].load({"id": [7, 1]})
        unused_part_id = await machines[0].upload({"id": [7]})
        await machines[0].load({"id": [7, 2]}, "replace")
        await delete_rows(machines[0], "id = 7")
        change = await delete_rows(machines[1], "id = 7", purge=True)
        assert (change.removed_row_count, change.purged_part_count) == (0, 3)
        await asyncio.sleep(10)
        assert [len(machine.list_files()) for machine in machines] == [3, 3, 3]
        with pytest.raises(RefusedError):
            await machines[2].read_values(replaced.snapshot_id)
        with pytest.raises(ConflictError, match="before a purge"):
            await machines[2].tables.load_table(ADMIN, "transfers", LoadRequest((unused_part_id,)))
        assert await machines[2].read_values(other.snapshot_id) == [7]
        assert await machines[2].read_values() == [2]

    simulate(run_scenario, node_count=3)


def test_purge_names_a_snapshot_whose_copies_outlast_its_parts(simulate):
    async def run_scenario(machines):
        old = await machines[0].load({"id": [7, 1]})
        await delete_rows(machines[0], "id = 7")
        machines[0].jump_clock(59 * 86400)
        request = DeletionRequest("id = 7", purge=True)
        _, version = await machines[0].tables.upkeep.delete_rows(ADMIN, "transfers", request)
        _, history = await machines[0].tables.upkeep.delete_purged_parts(version)
        assert old.snapshot_id in history.snapshot_ids

    simulate(run_scenario, node_count=1)


def test_undone_replacement_restores_parts_and_renews_their_retention(simulate):
    async def run_scenario(machines):
        await machines[0].load({"id": [1]})
        await advance_time(machines, 10)
        replacement = await machines[0].load({"id": ["x"]}, "replace")
        later = await machines[0].load({"id": ["y"]}, idempotency_key="later")
        with pytest.raises(ConflictError, match="undone first"):
            await undo_load(machines[1], replacement)
        assert await undo_load(machines[1], later) == await undo_load(machines[2], later)
        with pytest.raises(ConflictError, match="use a new key"):
            await machines[0].load({"id": ["y"]}, idempotency_key="later")
        await advance_time(machines, 20)
        restored = (await undo_load(machines[1], replacement)).table
        last = await machines[0].load({"id": [2]}, "replace")
        await asyncio.sleep(2)  # Retention lists the uploads of the local replica.
        await advance_time(machines, 20)
        await machines[2].tables.apply_retention()
        assert await machines[2].read_values(restored.snapshot_id) == [1]
        await advance_time(machines, 20)
        await machines[2].tables.apply_retention()
        with pytest.raises(RefusedError):
            await machines[2].read_values(restored.snapshot_id)
        with pytest.raises(ConflictError, match="retention period"):
            await undo_load(machines[1], last)
        with pytest.raises(NotFoundError, match="recent loads"):
            await undo_load(machines[1], restored)

    simulate(run_scenario, node_count=3)


def test_undone_replacement_never_brings_deleted_rows_back(simulate):
    async def run_scenario(machines):
        await machines[0].load({"id": [7]})
        replacement = await machines[0].load({"id": [1]}, "replace")
        await delete_rows(machines[0], "id = 7")
        with pytest.raises(ConflictError, match="rows have been deleted"):
            await undo_load(machines[1], replacement)

    simulate(run_scenario, node_count=3)


def test_added_column_is_null_in_old_parts_and_writes_none(simulate):
    async def run_scenario(machines):
        before, upkeep = await machines[0].load({"id": [1, 2]}), machines[1].tables.upkeep
        table = await upkeep.add_column(ADMIN, "transfers", ColumnRequest("Note", "text"))
        assert await list_part_ids(machines[0], table) == await list_part_ids(machines[0], before)
        await machines[0].load({"note": ["x"], "id": [3]})
        await delete_rows(machines[0], "note IS NULL AND id = 1")
        assert await machines[2].read_values(column="note") == [None, "x"]
        with pytest.raises(ConflictError, match="already has"):
            await upkeep.add_column(ADMIN, "transfers", ColumnRequest("NOTE", "text"))
        for name, sql_type in [("_owner", "text"), ("n", "HUGEINT"), ("n", "INT); SELECT (1")]:
            with pytest.raises(InvalidRequestError):
                await upkeep.add_column(ADMIN, "transfers", ColumnRequest(name, sql_type))

    simulate(run_scenario, node_count=3)


@pytest.mark.parametrize(
    ("where", "expected_message"),
    [
        ("", "not one expression"),
        ("true) UNION (SELECT true", "not one expression"),
        ("id", "has the type BIGINT"),
        ("ident = 1", '"ident" not found'),
        ("id = max(id)", "aggregate"),
        ("id IN (SELECT 1)", "subquery"),
        ("row_number() OVER () = 1", "window"),
        ("DATE '2026-11-31' IS NOT NULL", "2026-11-31"),
        ("name = 1", "would convert text to INTEGER"),
        ("name::INTEGER = 1", r"failed on a row \(ConversionException\)"),
    ],
)
def test_invalid_condition_changes_nothing_and_quotes_no_cell(simulate, where, expected_message):
    async def run_scenario(machines):
        table = await machines[0].load({"id": [1], "name": ["Anna"]})
        with pytest.raises(InvalidRequestError, match=expected_message) as exception_info:
            await delete_rows(machines[0], where)
        assert "Anna" not in str(exception_info.value)
        assert await machines[0].tables.list_tables() == {"transfers": table}

    simulate(run_scenario, node_count=1)


def test_condition_cannot_open_a_file(tmp_path):
    (tmp_path / "other.csv").write_text("a\n1\n")
    with (
        upkeep_tasks._connect_confined() as connection,
        pytest.raises(Exception, match="Permission"),
    ):
        connection.execute(f"FROM read_csv('{tmp_path}/other.csv')")
