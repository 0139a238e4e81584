"""A member whose clocks are all ahead deletes nothing that another member's time still allows."""

import asyncio

import pytest

from consentry.model.identity import NodeId
from tests.simulation.runner import run_simulation
from tests.simulation.tables.cluster import DAY_SECONDS, StorageMachine
from tests.simulation.world import World


@pytest.mark.usefixtures("simulate")  # Runs file operations without threads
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

    async def run_world():
        world = World(0, {"bank": 1, "peer": 1}, StorageMachine)
        world.directory = tmp_path
        machine, peer = (world.machines[NodeId(name, 0)] for name in ("bank", "peer"))
        machine.directory.mkdir()
        peer.start_services = lambda: peer.blobs.confirmed_time.start()
        await world.boot_all()
        await machine.process.create_task(run_scenario(machine, peer))

    run_simulation(run_world())
