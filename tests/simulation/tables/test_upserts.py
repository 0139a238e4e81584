"""Upserts and `complete_through`."""

import asyncio
import random
from datetime import UTC, datetime, timedelta

import pytest

from consentry.contracts.table_rules import LoadRequest
from consentry.model.errors import ConflictError, InvalidRequestError, StaleRequestError
from consentry.tables import loads
from tests.simulation.tables.test_late_changes import ADMIN, NAME
from tests.simulation.tables.test_long_histories import append_ids, delete_merged_parts
from tests.simulation.tables.test_upkeep import delete_rows
from tests.support.simulator.table_cluster import advance_time


async def load_rows(machine, *tables, mode="upsert", key=("id",), **fields):
    part_ids = tuple([await machine.upload(table, NAME) for table in tables])
    request = LoadRequest(part_ids, mode, key=key if mode == "upsert" else (), **fields)
    return await machine.tables.load_table(ADMIN, NAME, request)


async def undo_load(machine, table):
    return (await machine.tables.upkeep.undo_load(ADMIN, NAME, table.snapshot_id)).table


@pytest.mark.parametrize("seed", range(3))
def test_random_upserts_and_undos_match_a_model(simulate, seed):
    async def run_scenario(machines):
        generator = random.Random(seed)
        history = [(await load_rows(machines[0], {"id": [0], "value": [0]}), {0: 0})]
        pinned = list(history)
        for step in range(1, 50):
            machine = generator.choice(machines)
            if step % 12 == 0:
                await delete_merged_parts(machines)
            if len(history) > 1 and generator.random() < 0.3:
                await undo_load(machine, history.pop()[0])
            else:
                ids = generator.sample(range(60), 3)
                table = await load_rows(machine, {"ID": ids, "value": [step] * 3})
                history.append((table, history[-1][1] | dict.fromkeys(ids, step)))
                pinned.append(history[-1])
            actual = await machine.read_values(column="(id, value)")
            assert sorted(actual) == sorted(history[-1][1].items())
        for table, expected in pinned:
            actual = await machines[0].read_values(table.snapshot_id, "(id, value)")
            assert sorted(actual) == sorted(expected.items())

    simulate(run_scenario, node_count=3, seed=seed)


def test_concurrent_upserts_at_different_nodes_leave_one_row_per_key(simulate):
    async def run_scenario(machines):
        loads = (
            load_rows(machine, {"id": [0, index], "value": [index] * 2})
            for index, machine in enumerate(machines, 1)
        )
        await asyncio.gather(*loads)
        assert sorted(await machines[0].read_values()) == list(range(6))

    simulate(run_scenario)


@pytest.mark.parametrize(
    ("tables", "key", "expected_message"),
    [
        ([{"id": [7, 8]}, {"id": [7]}], ("id",), "rows 1 and 3 are duplicates"),
        ([{"id": [7, None]}], ("id",), "row 2 has a NULL"),
        ([{"id": [None]}], ("id",), "row 1 has a NULL"),
        ([{"id": [7]}], ("other",), "no column"),
        ([{"id": [7]}], (), "needs a key"),
    ],
)
def test_invalid_key_changes_nothing(simulate, tables, key, expected_message):
    async def run_scenario(machines):
        await machines[0].load({"id": [7]})
        with pytest.raises(InvalidRequestError, match=expected_message):
            await load_rows(machines[0], *tables, key=key)
        assert await machines[0].read_values() == [7]

    simulate(run_scenario, node_count=1)


def test_upsert_replaces_every_row_with_its_whole_key(simulate):
    async def run_scenario(machines):
        await machines[0].load(
            {"a": [1, 1, 1, None], "b": ["x", "y", "x", "x"], "id": [1, 2, 3, 4]}
        )
        await load_rows(machines[0], {"a": [1], "b": ["x"], "id": [5]}, key=("A", "b"))
        assert await machines[0].read_values() == [2, 4, 5]

    simulate(run_scenario, node_count=1)


def test_late_upsert_replaces_no_row_that_was_loaded_after_it_was_sent(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        expected_id, _ = await append_ids(machine, [1, 2])
        with pytest.raises(StaleRequestError):
            await load_rows(machine, {"id": [2]}, expected_snapshot_id=expected_id)
        await load_rows(machine, {"id": [1]}, expected_snapshot_id=expected_id)
        with pytest.raises(StaleRequestError):
            await load_rows(machine, {"id": [1]}, expected_snapshot_id=expected_id)

    simulate(run_scenario, node_count=1)


def test_undo_of_an_upsert_writes_its_merged_parts_again(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        await append_ids(machine, range(7))
        table = await load_rows(machine, {"id": [7]})
        await delete_merged_parts(machines)
        assert len(machine.list_files()) == 1
        await undo_load(machine, table)
        await advance_time(machines, 40)
        await machine.tables.apply_retention()
        await delete_merged_parts(machines)
        assert await machine.read_values() == list(range(7))

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("change", ["deletion", "undo", "append"])
def test_undo_of_an_upsert_reverts_no_later_change(simulate, change):
    async def run_scenario(machines):
        (machine,) = machines
        first = await machine.load({"id": [1]})
        table = await load_rows(machine, {"id": [1]})
        if change == "deletion":
            await delete_rows(machine, "id = 1")
        else:
            await (undo_load(machine, first) if change == "undo" else machine.load({"id": [2]}))
        with pytest.raises(ConflictError, match="cannot be restored"):
            await undo_load(machine, table)

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("mode", ["append", "upsert", "replace"])
def test_complete_through_moves_back_only_with_an_undo(simulate, mode):
    first, second, third = (datetime(2026, 10, day, tzinfo=UTC) for day in (1, 2, 3))

    async def run_scenario(machines):
        (machine,) = machines

        async def load_value(value, time):
            return await load_rows(machine, {"id": [value]}, mode=mode, complete_through=time)

        assert (await load_value(0, None)).complete_through is None
        await load_value(1, second.replace(tzinfo=None))
        assert (await load_value(2, None)).complete_through == second
        with pytest.raises(ConflictError, match="complete_through"):
            await load_value(3, first)
        assert 3 not in await machine.read_values()
        table = await load_value(4, third)
        assert table.complete_through == third
        assert (await undo_load(machine, table)).complete_through == second

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("mode", ["append", "upsert", "replace"])
def test_complete_through_far_in_the_future_is_refused(simulate, mode):
    async def run_scenario(machines):
        (machine,) = machines
        now = datetime.fromtimestamp(machine.get_time(), UTC)
        await load_rows(machine, {"id": [0]}, mode=mode, complete_through=now + timedelta(hours=39))
        for time in (now + timedelta(hours=49), datetime(2072, 1, 1), datetime.max):
            with pytest.raises(InvalidRequestError, match=r"complete_through=.* 48 hours ahead"):
                await load_rows(machine, {"id": [1]}, mode=mode, complete_through=time)
        assert await machine.read_values() == [0]

    simulate(run_scenario, node_count=1)


def test_load_corrects_a_stored_complete_through_far_in_the_future(simulate, monkeypatch):
    async def run_scenario(machines):
        (machine,) = machines
        with monkeypatch.context() as patch:  # Like release 0.6.0
            patch.setattr(loads, "_FUTURE_HOURS_MAX", 1 << 30)
            await load_rows(machine, {"id": [0]}, complete_through=datetime(2072, 1, 1))
        time = datetime(2026, 1, 1, tzinfo=UTC)
        table = await load_rows(machine, {"id": [1]}, complete_through=time)
        assert table.complete_through == time

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("mode", ["append", "upsert", "replace"])
def test_recreated_table_is_incomplete_if_the_dropped_one_had_a_time(simulate, mode):
    time, epoch = (datetime(year, 1, 1, tzinfo=UTC) for year in (2026, 1970))

    async def run_scenario(machines):
        for declared, expected in [(None, None)] * 2 + [(time, time)] + [(None, epoch)] * 2:
            table = await load_rows(machines[0], {"id": [0]}, mode=mode, complete_through=declared)
            assert table.complete_through == expected
            await machines[1].tables.drop_table(ADMIN, NAME, table.snapshot_id)

    simulate(run_scenario, node_count=3)


@pytest.mark.parametrize(
    ("mode", "undone_index"),
    [("append", 0), ("append", 1), ("append", 2), ("upsert", 2), ("replace", 2)],
)
def test_undo_never_removes_complete_through(simulate, mode, undone_index):
    async def run_scenario(machines):
        (machine,) = machines
        tables = [
            await load_rows(machine, {"id": [value]}, mode=mode, complete_through=time)
            for value, time in enumerate([None, None, datetime(2026, 10, 1, tzinfo=UTC)])
        ]
        table = await undo_load(machine, tables[undone_index])
        assert table.complete_through == datetime(1970, 1, 1, tzinfo=UTC)
        assert (await machine.load({"id": [9]})).complete_through == table.complete_through

    simulate(run_scenario, node_count=1)
