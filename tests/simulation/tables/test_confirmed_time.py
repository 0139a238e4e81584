"""A member whose clocks are all wrong deletes nothing that another member's time still allows."""

import asyncio
import math
from contextlib import nullcontext
from unittest import mock

import pytest

from consentry.model.identity import NodeId
from tests.simulation.tables.test_late_changes import ADMIN, NAME
from tests.simulation.tables.test_wrong_clocks import purge_table
from tests.support.simulator.runner import run_simulation
from tests.support.simulator.table_cluster import DAY_SECONDS, StorageMachine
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


def test_deletion_waits_for_the_time_of_another_member(tmp_path):
    async def run_scenario(machine, peer):
        old = await machine.load({"id": [1]})
        await machine.load({"id": [2]}, "replace")
        await machine.commit_blob(b"result", expires_at=machine.get_time() + DAY_SECONDS)
        for advanced, expected_file_count in ((machine, 3), (peer, 1)):
            assert await machine.read_values(old.snapshot_id) == [1]
            advanced.jump_clock(100 * DAY_SECONDS)
            await asyncio.sleep(10)
            await machine.tables.apply_retention()
            await machine.blobs.sweep()
            assert len(machine.list_files()) == expected_file_count

    run_with_peer(tmp_path, run_scenario)


async def jump_clocks(machines, day_count):
    for machine in machines:
        machine.jump_clock(day_count * DAY_SECONDS)
    await asyncio.sleep(60)


@pytest.mark.parametrize("is_peer_delayed", [False, True])
@pytest.mark.parametrize("operation", ["undo", "purge", "retention"])
def test_replacements_under_a_clock_that_is_behind_are_dated_by_the_peer(
    tmp_path, operation, is_peer_delayed
):
    async def run_scenario(machine, peer):
        await machine.load({"a": [1]})
        await machine.upload({"unused": [1]})  # Its deletion advances `retained_since`.
        await jump_clocks([machine, peer], 10)
        await jump_clocks([peer], 40)
        outage = mock.patch.object(
            machine.blobs.confirmed_time, "_read_offset", return_value=-math.inf
        )
        with outage if is_peer_delayed else nullcontext():
            loads = [await machine.load({name: [2]}, "replace") for name in ("b", "id", "c")]
            await asyncio.sleep(60)
        await jump_clocks([machine], 40)
        await jump_clocks([machine, peer], 30.9)
        await machine.tables.apply_retention()
        assert len(machine.list_files()) == 4
        if operation == "undo":
            await machine.tables.upkeep.undo_load(ADMIN, NAME, loads[-1].snapshot_id)
        if operation == "purge":
            await purge_table(machine, NAME)
            assert not machine.list_files()
        else:
            await jump_clocks([machine, peer], 0.2)
            await machine.tables.apply_retention()
            assert len(machine.list_files()) == (2 if operation == "undo" else 1)
        if operation == "undo":
            assert await machine.read_values() == [2]

    run_with_peer(tmp_path, run_scenario)


@pytest.mark.parametrize("peer_offset_days", [0, 1000])
def test_replacement_under_a_right_clock_is_retained_no_longer(tmp_path, peer_offset_days):
    async def run_scenario(machine, peer):
        await machine.load({"id": [1]})
        await jump_clocks([machine, peer], 10)
        await jump_clocks([peer], peer_offset_days)
        await machine.load({"id": [2]}, "replace")
        await asyncio.sleep(10)
        for day_count, expected_file_count in ((30.9, 2), (0.2, 1)):
            await jump_clocks([machine, peer], day_count)
            await machine.tables.apply_retention()
            assert len(machine.list_files()) == expected_file_count

    run_with_peer(tmp_path, run_scenario)


RETAINS_ALL_TABLES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a TimeCorrection retains every table of its version"
)


@pytest.mark.parametrize("peer_offset_days", [0, pytest.param(25, marks=RETAINS_ALL_TABLES)])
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
        await jump_clocks([machine, peer], 50)
        await machine.tables.apply_retention()
        assert dropped_files.isdisjoint(machine.list_files())

    run_with_peer(tmp_path, run_scenario)
