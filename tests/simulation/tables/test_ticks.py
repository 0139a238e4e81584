"""Retention counts ticks, which no clock, restart or rival node makes early."""

import asyncio

import pytest

from consentry.contracts.table_rules import LoadRequest
from consentry.ledger.interface import Record
from consentry.model.encoding import encode
from consentry.model.errors import ConflictError
from consentry.tables import store, ticks
from consentry.tables.records import PART_PREFIX, TICK_PREFIX, Tick
from consentry.wire.records import get_sequence_key
from tests.simulation.tables.test_late_changes import NAME
from tests.simulation.tables.test_lost_snapshots import lose_records
from tests.support.simulator.table_cluster import ADMIN, advance_clocks, advance_time


def test_nodes_delete_replaced_parts_and_unused_uploads_by_themselves(simulate, monkeypatch):
    hour_seconds = 1.0
    monkeypatch.setattr(ticks, "TICK_INTERVAL_SECONDS", hour_seconds)
    monkeypatch.setattr(store, "RETENTION_INTERVAL_SECONDS", 6 * hour_seconds)

    async def run_scenario(machines):
        await machines[0].load({"id": [1]})
        await asyncio.sleep(3 * 24 * hour_seconds)
        await machines[0].load({"id": [2]}, "replace")
        await machines[0].upload({"id": [3]})
        for day_count, expected_file_count in ((31, 3), (1, 2), (2, 1)):
            await asyncio.sleep(day_count * 24 * hour_seconds)
            assert {len(machine.list_files()) for machine in machines} == {expected_file_count}
        assert await machines[1].read_values() == [2]

    simulate(run_scenario, node_count=3)


@pytest.mark.parametrize("seed", range(3))
def test_ticks_are_never_early_under_faults(simulate, monkeypatch, seed):
    interval_seconds = 10.0
    monkeypatch.setattr(ticks, "TICK_INTERVAL_SECONDS", interval_seconds)

    async def run_scenario(machines):
        observer, *others = machines
        random, loop = observer.world.random, observer.world.loop
        for _ in range(30):
            machine = random.choice(others)
            advance_clocks([random.choice(machines)], random.uniform(-100, 100))
            machine.pause()
            await asyncio.sleep(random.uniform(0, 3 * interval_seconds))
            machine.resume()
            if random.random() < 0.3:
                await machine.restart()
            tick_count = await observer.tables._retention._ticks.read_last_number()
            assert tick_count <= loop.time() / interval_seconds
        assert tick_count > 0.9 * loop.time() / interval_seconds

    simulate(run_scenario, seed=seed)


@pytest.mark.parametrize("clock_offset_days", [-100, 0, 100])
def test_upload_expires_after_two_elapsed_days(simulate, clock_offset_days):
    async def run_scenario(machines):
        (machine,) = machines
        first, second = [LoadRequest((await machine.upload({"id": [n]}),)) for n in (1, 2)]
        advance_clocks(machines, clock_offset_days)
        await advance_time(machines, 2)
        await machine.tables.load_table(ADMIN, NAME, first)
        await advance_time(machines, 1 / 24)
        with pytest.raises(ConflictError, match="has expired"):
            await machine.tables.load_table(ADMIN, NAME, second)

    simulate(run_scenario, node_count=1)


def test_load_that_pauses_after_its_checks_is_retained_from_its_commit(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        request = LoadRequest((await machine.upload({"id": [1]}),))
        await advance_time(machines, 1)
        catalog, write_snapshot = machine.tables._catalog, machine.tables._catalog.write_snapshot

        async def write_after_pause(snapshot, base):
            catalog.write_snapshot = write_snapshot
            await advance_time(machines, 10)
            await write_snapshot(snapshot, base)

        catalog.write_snapshot = write_after_pause
        delayed = await machine.tables.load_table(ADMIN, NAME, request)
        await machine.load({"id": [2]}, "replace")
        await advance_time(machines, 31)
        await machine.tables.apply_retention()
        assert await machine.read_values(delayed.snapshot_id) == [1]

    simulate(run_scenario, node_count=1)


def test_recent_part_whose_record_is_lost_is_retained(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        await machine.load({"id": [1]})
        await advance_time(machines, 40)
        tables = [await machine.load({"id": [value]}, "replace") for value in (2, 3, 4)]
        (part,) = await machine.tables.get_parts(tables[1].snapshot_id)
        await lose_records(machine, [PART_PREFIX + part.blob_id])
        await machine.tables.apply_retention()
        assert await machine.read_values(tables[1].snapshot_id) == [3]

    simulate(run_scenario, node_count=1)


def test_tick_of_a_lost_version_does_not_date_a_later_one_with_its_number(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        old = await machine.load({"id": [1]})
        await advance_time(machines, 10)
        tick = Tick(catalog_version=2, change_id="lost")
        await machine.ledger.append([Record(get_sequence_key(TICK_PREFIX, 241), encode(tick), 0.0)])
        await advance_time(machines, 20)
        await machine.load({"id": [2]}, "replace")
        await advance_time(machines, 11)
        await machine.tables.apply_retention()
        assert await machine.read_values(old.snapshot_id) == [1]

    simulate(run_scenario, node_count=1)
