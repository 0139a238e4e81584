"""A member whose clocks are all wrong deletes nothing that another member's time still allows."""

import asyncio

import pytest

from consentry.model.identity import NodeId
from tests.simulation.tables.test_late_changes import ADMIN, NAME
from tests.simulation.tables.test_wrong_clocks import purge_table
from tests.support.simulator.runner import run_simulation
from tests.support.simulator.table_cluster import DAY_SECONDS, StorageMachine, advance_time
from tests.support.simulator.world import World

pytestmark = pytest.mark.usefixtures("simulate")  # Runs file operations without threads


def run_with_peer(tmp_path, run_scenario):
    async def run_world():
        world = World(0, {"bank": 1, "peer": 1}, StorageMachine)
        world.directory = tmp_path
        machine, peer = (world.machines[NodeId(name, 0)] for name in ("bank", "peer"))
        machine.directory.mkdir()
        peer.start_services = lambda: peer.blobs.confirmed_time.start()
        await world.boot_all()
        await machine.process.create_task(run_scenario(machine, peer))

    run_simulation(run_world())


def test_result_expires_by_two_members_clocks_and_a_part_by_elapsed_time(tmp_path):
    async def run_scenario(machine, peer):
        old = await machine.load({"id": [1]})
        await machine.load({"id": [2]}, "replace")
        await machine.commit_blob(b"result", expires_at=machine.get_time() + DAY_SECONDS)
        for advanced, expected_file_count in ((machine, 3), (peer, 2)):
            advanced.jump_clock(100 * DAY_SECONDS)
            await asyncio.sleep(10)
            await machine.tables.apply_retention()
            await machine.blobs.sweep()
            assert len(machine.list_files()) == expected_file_count
            assert await machine.read_values(old.snapshot_id) == [1]
        await advance_time([machine], 34)
        await machine.tables.apply_retention()
        assert len(machine.list_files()) == 1

    run_with_peer(tmp_path, run_scenario)


async def jump_clocks(machines, day_count):
    for machine in machines:
        machine.jump_clock(day_count * DAY_SECONDS)
    await asyncio.sleep(60)


@pytest.mark.parametrize("operation", ["undo", "purge", "retention"])
def test_replacements_under_a_clock_that_is_behind_are_retained_for_31_days(tmp_path, operation):
    async def run_scenario(machine, peer):
        await machine.load({"a": [1]})
        await machine.upload({"unused": [1]})  # Its deletion advances `retained_version_min`.
        await advance_time([machine, peer], 50)
        await jump_clocks([machine], -40)
        loads = [await machine.load({name: [2]}, "replace") for name in ("b", "id", "c")]
        await jump_clocks([machine], 40)
        await advance_time([machine, peer], 30.9)
        await machine.tables.apply_retention()
        assert len(machine.list_files()) == 4
        if operation == "undo":
            await machine.tables.upkeep.undo_load(ADMIN, NAME, loads[-1].snapshot_id)
        if operation == "purge":
            await purge_table(machine, NAME)
            assert not machine.list_files()
        else:
            await advance_time([machine, peer], 0.2)
            await machine.tables.apply_retention()
            assert len(machine.list_files()) == 3  # Those parts were uploaded under 33 days ago.
            await advance_time([machine, peer], 2)
            await machine.tables.apply_retention()
            assert len(machine.list_files()) == (2 if operation == "undo" else 1)
        if operation == "undo":
            assert await machine.read_values() == [2]

    run_with_peer(tmp_path, run_scenario)


@pytest.mark.parametrize("peer_offset_days", [0, 1000])
def test_replacement_under_a_right_clock_is_retained_no_longer(tmp_path, peer_offset_days):
    async def run_scenario(machine, peer):
        await machine.load({"id": [1]})
        await advance_time([machine, peer], 10)
        await jump_clocks([peer], peer_offset_days)
        await machine.load({"id": [2]}, "replace")
        await asyncio.sleep(10)
        for day_count, expected_file_count in ((30.9, 2), (0.2, 1)):
            await advance_time([machine, peer], day_count)
            await machine.tables.apply_retention()
            assert len(machine.list_files()) == expected_file_count

    run_with_peer(tmp_path, run_scenario)


@pytest.mark.parametrize("peer_offset_days", [0, 25])
def test_peer_clock_that_is_ahead_does_not_retain_another_table(tmp_path, peer_offset_days):
    async def run_scenario(machine, peer):
        table = await machine.load({"id": [0]}, name="customers")
        dropped_files = set(machine.list_files())
        await machine.load({"id": [1]})
        await jump_clocks([peer], peer_offset_days)
        await machine.load({"id": [2]}, "replace")
        await asyncio.sleep(10)
        await jump_clocks([peer], -peer_offset_days)
        await machine.tables.drop_table(ADMIN, table.name, table.snapshot_id)
        await advance_time([machine, peer], 50)
        await machine.tables.apply_retention()
        assert dropped_files.isdisjoint(machine.list_files())

    run_with_peer(tmp_path, run_scenario)
