"""A change finishes beside other writers, and leaves no part that it has not committed."""

import asyncio
import itertools
import shutil
from collections import Counter
from contextlib import asynccontextmanager

import pytest

from consentry.contracts.table_rules import LoadRequest
from consentry.model.errors import InsufficientStorageError, StaleRequestError, UnavailableError
from consentry.tables import parts
from consentry.tables.records import NEW_PART_GROUP
from consentry.wire.storage import DISK_RESERVE_BYTES
from tests.simulation.tables.test_late_changes import ADMIN, NAME
from tests.simulation.tables.test_long_histories import append_ids, delete_merged_parts
from tests.simulation.tables.test_upkeep import delete_rows
from tests.simulation.tables.test_upserts import load_rows
from tests.support.simulator.alliance.clients import create_outcome
from tests.support.simulator.table_cluster import advance_time

LARGE_IDS = list(range(1000))


def delay_tasks(machine, delay_seconds):
    """Make each task of `machine` slow that writes a part. Return their counts by name."""
    engine, counts = machine.tables._parts._engine, Counter()
    run_task = engine.run_task

    async def run_slowly(function, arguments, result_type):
        name = function.partition(":")[2]
        if name in ("merge_parts", "remove_matches", "remove_range", "copy_rows"):
            counts[name] += 1
            await asyncio.sleep(delay_seconds)
        return await run_task(function, arguments, result_type)

    engine.run_task = run_slowly
    return counts


async def change_table(machine, send):
    """Repeat a stale request, like the client."""
    snapshot_id = (await machine.tables.list_tables())[NAME].snapshot_id
    for _ in range(100):
        try:
            return await send(snapshot_id)
        except StaleRequestError as error:
            snapshot_id = error.snapshot_id
    pytest.fail("every request was stale")


async def upsert_ids(machine, ids, mode="upsert"):
    part_ids, key = (await machine.upload({"id": ids}, NAME),), ("id",) * (mode == "upsert")

    def send(snapshot_id):
        request = LoadRequest(part_ids, mode, None, snapshot_id, key)
        outcome = create_outcome(machine, machine.environment.create_id())
        return machine.tables.load_table(ADMIN, NAME, request, outcome)

    return await change_table(machine, send)


@asynccontextmanager
async def start_feeds(machines, write, feed_count):
    values, is_stopped = itertools.count(10_000), False

    async def run_feed(machine):
        while not is_stopped:
            await write(machine, next(values))
            await asyncio.sleep(0.1)

    feeds = [asyncio.ensure_future(run_feed(machines[i % 2])) for i in range(feed_count)]
    await asyncio.sleep(0.2)
    yield
    is_stopped = True
    await asyncio.gather(*feeds)


async def list_uncommitted_ids(machine):
    """Return the files of parts that a node has written, and that no catalog version names."""
    catalog = machine.tables._catalog
    unnamed_ids = set(machine.list_files())
    async for version in catalog.iter_versions(1, (await catalog.read_current()).number):
        for snapshot in await catalog.read_snapshots(version.snapshot_ids.values()):
            unnamed_ids -= {part.blob.blob_id for part in snapshot.parts}
    keys = await machine.ledger.read(list(map(parts.get_new_part_key, unnamed_ids)))
    return sorted(keys)


FEEDS = {
    "other_table": lambda machine, value: machine.load({"id": [value]}, name="accounts"),
    "appends": lambda machine, value: machine.load({"id": [value]}),
    "new_keys": lambda machine, value: upsert_ids(machine, [value]),
    "same_key": lambda machine, value: upsert_ids(machine, [5000]),
}
CHANGES = {
    "append": lambda machine: machine.load({"id": [5000]}),
    "upsert": lambda machine: upsert_ids(machine, [1, 5000]),
    "replacement": lambda machine: upsert_ids(machine, [1], "replace"),
    "deletion": lambda machine: change_table(
        machine, lambda key: delete_rows(machine, "id IN (1, 5000)", expected_snapshot_id=key)
    ),
}


@pytest.mark.parametrize("feed_count", [1, 4])
@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("feed", FEEDS)
def test_change_finishes_beside_faster_writers(simulate, feed, change, feed_count):
    async def run_scenario(machines):
        slow = machines[0]
        await slow.load({"id": LARGE_IDS})
        await append_ids(slow, range(2000, 2007))  # The next load merges these.
        counts, peak_count = delay_tasks(slow, 1), 0
        async with start_feeds(machines[1:], FEEDS[feed], feed_count), asyncio.timeout(12):
            task = asyncio.ensure_future(CHANGES[change](slow))
            while not task.done():
                await asyncio.sleep(0.05)
                items = slow.tables._parts.list_new_parts()
                peak_count = max(peak_count, sum(item.node_index == 0 for item in items))
            await task
        await asyncio.sleep(10)
        assert counts["merge_parts"] <= 2
        assert counts["remove_matches"] <= (4 if feed == "same_key" else 1)
        assert peak_count <= 3  # The large part, a merge, and a merged part with the key 5000
        for machine in machines:
            assert await list_uncommitted_ids(machine) == []
            assert machine.ledger.list_open_local(NEW_PART_GROUP) == []
        if change != "replacement":
            values = await slow.read_values()
            assert set(values) >= {*LARGE_IDS, *range(2000, 2007)} - {1}
            assert values.count(1) == (change != "deletion")

    simulate(run_scenario, node_count=3)


def test_appends_at_all_nodes_keep_the_table_merged(simulate):
    async def run_scenario(machines):
        for machine in machines:
            delay_tasks(machine, 0.2)
        ranges = [range(start, 90, 3) for start in range(3)]
        await asyncio.gather(*map(append_ids, machines, ranges))
        assert sorted(await machines[0].read_values()) == list(range(90))
        table = (await machines[0].tables.list_tables())[NAME]
        assert len(await machines[0].tables.get_parts(table.snapshot_id)) <= 12
        await asyncio.sleep(10)
        assert await list_uncommitted_ids(machines[0]) == []

    simulate(run_scenario, node_count=3)


def test_late_upsert_passes_later_upserts_only_if_it_keeps_their_rows(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        base_id = (await machine.load({"id": [1, 2, 3]})).snapshot_id
        await load_rows(machine, {"id": [2]})
        await load_rows(machine, {"id": [1]}, expected_snapshot_id=base_id)
        with pytest.raises(StaleRequestError):
            await load_rows(machine, {"id": [2]}, expected_snapshot_id=base_id)
        await delete_rows(machine, "id = 3")
        with pytest.raises(StaleRequestError):
            await load_rows(machine, {"id": [3]}, expected_snapshot_id=base_id)
        assert await machine.read_values() == [2, 1]

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("is_committed", [False, True])
@pytest.mark.parametrize("fault", ["error", "restart", "loss"])
def test_interrupted_change_keeps_its_parts_only_if_it_has_committed(simulate, fault, is_committed):
    async def run_scenario(machines):
        writer, reader, _ = machines
        await writer.load({"id": [1, 2, 3]})
        decide, is_interrupted = writer.ledger.decide, asyncio.Event()

        async def interrupt_decision(records):
            writer.ledger.decide = decide
            if is_committed:
                await decide(records)
            is_interrupted.set()
            if fault != "error":
                await asyncio.Event().wait()
            raise UnavailableError("no majority has answered")

        writer.ledger.decide = interrupt_decision
        task = writer.process.run(asyncio.ensure_future, delete_rows(writer, "id = 2"))
        await is_interrupted.wait()
        if fault == "error":
            with pytest.raises(UnavailableError):
                await task
        elif fault == "restart":
            await writer.restart()
        else:
            writer.crash()
            await asyncio.sleep(60)
            await advance_time(machines[1:], 3 / 24)
            await reader.tables._writers.delete_abandoned_parts()
        await asyncio.sleep(20)
        assert await reader.read_values() == ([1, 3] if is_committed else [1, 2, 3])
        assert len(reader.list_files()) == 1 + is_committed
        assert reader.ledger.list_open_local(NEW_PART_GROUP) == []

    simulate(run_scenario, node_count=3)


def limit_free_space(monkeypatch, machine, spare_bytes):
    """Give `machine` a volume that has `spare_bytes` above the reserve now."""

    def count_bytes():
        return sum(path.stat().st_size for path in machine.directory.iterdir())

    usage, size = shutil.disk_usage("/"), DISK_RESERVE_BYTES + count_bytes() + spare_bytes

    def get_usage(path):
        return usage._replace(free=size - count_bytes() if path == machine.directory else 8 << 30)

    monkeypatch.setattr(shutil, "disk_usage", get_usage)
    return lambda: get_usage(machine.directory).free - DISK_RESERVE_BYTES


@pytest.mark.parametrize("change", ["append", "upsert", "deletion", "undo"])
def test_every_writer_checks_the_reserve(simulate, monkeypatch, change):
    async def run_scenario(machines):
        machine = machines[0]
        ids = await append_ids(machine, range(8))
        request = LoadRequest((await machine.upload({"id": [1]}, NAME),), "upsert", key=("id",))
        await asyncio.sleep(10)
        files = machine.list_files()
        limit_free_space(monkeypatch, machines[2], -1)
        with pytest.raises(InsufficientStorageError):
            await {
                "append": lambda: machine.load({"id": [8]}),
                "upsert": lambda: machine.tables.load_table(ADMIN, NAME, request),
                "deletion": lambda: delete_rows(machine, "id = 1"),
                "undo": lambda: machine.tables.upkeep.undo_load(ADMIN, NAME, ids[1]),
            }[change]()
        assert machine.list_files() == files
        await delete_rows(machine, "true", purge=True)  # It writes no part, and frees space.
        await asyncio.sleep(10)
        await machine.load({"id": [8]})

    simulate(run_scenario, node_count=3)


def test_append_succeeds_without_space_for_its_merge(simulate, monkeypatch):
    async def run_scenario(machines):
        (machine,) = machines
        await append_ids(machine, range(7))
        request = LoadRequest((await machine.upload({"id": [7]}, NAME),))
        get_spare_bytes = limit_free_space(monkeypatch, machine, 10)
        assert (await machine.tables.load_table(ADMIN, NAME, request)).row_count == 8
        assert get_spare_bytes() == 10

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("change_count", [4, 16])
def test_concurrent_rewrites_stay_above_the_reserve(simulate, monkeypatch, change_count):
    async def run_scenario(machines):
        (machine,) = machines
        await machine.load({"id": LARGE_IDS})
        table = (await delete_rows(machine, "id = 0")).table
        get_spare_bytes = limit_free_space(monkeypatch, machine, table.byte_count * 5 // 2)
        delay_tasks(machine, 1)
        changes = [delete_rows(machine, f"id = {index + 1}") for index in range(change_count)]
        outcomes = asyncio.gather(*changes, return_exceptions=True)
        while not outcomes.done():
            assert get_spare_bytes() >= 0
            await asyncio.sleep(0.1)
        errors = [item for item in await outcomes if isinstance(item, Exception)]
        assert 0 < len(errors) < change_count
        assert all(isinstance(error, InsufficientStorageError) for error in errors)
        assert await list_uncommitted_ids(machine) == []

    simulate(run_scenario, node_count=1)


@pytest.mark.parametrize("change", ["upsert", "replacement", "deletion", "undo"])
def test_inputs_of_a_merge_are_deleted_although_a_change_has_removed_it(simulate, change):
    async def run_scenario(machines):
        (machine,) = machines
        ids = await append_ids(machine, range(8))
        if change == "undo":
            await machine.tables.upkeep.undo_load(ADMIN, NAME, ids[1])
        else:
            await CHANGES[change](machine)
        await delete_merged_parts(machines)
        assert len(machine.list_files()) <= 3
        for index, snapshot_id in enumerate(ids):
            assert await machine.read_values(snapshot_id) == list(range(index + 1))

    simulate(run_scenario, node_count=1)


def test_merge_with_which_the_previous_release_lost_an_attempt_is_deleted(simulate):
    async def run_scenario(machines):
        (machine,) = machines
        ids = await append_ids(machine, range(7))
        catalog, store = machine.tables._catalog, machine.tables._parts
        snapshot, number = await catalog.read_snapshot(ids[-1]), len(ids)
        lost = await store.merge(snapshot.parts, snapshot.table.columns, NAME, number, None)
        await machine.load({"id": [1]}, name="accounts")
        await delete_merged_parts(machines)
        assert lost.part.blob.blob_id not in machine.list_files()
        assert await machine.read_values() == list(range(7))

    simulate(run_scenario, node_count=1)
