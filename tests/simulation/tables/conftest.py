import asyncio

import pytest

from tests.support.simulator.loop import SimulatedLoop
from tests.support.simulator.table_cluster import StorageMachine
from tests.support.simulator.world import World


@pytest.fixture
def simulate(tmp_path, monkeypatch):
    """Return a function that runs `scenario(machines)` on one member."""

    async def run_inline(function, *arguments):
        await asyncio.sleep(0.0001)
        return function(*arguments)

    monkeypatch.setattr(asyncio, "to_thread", run_inline)

    def run_scenario(scenario, node_count=5, seed=1):
        async def run_world():
            world = World(seed, {"bank_01": node_count}, StorageMachine)
            world.directory = tmp_path
            await world.boot_all()
            await asyncio.sleep(1)
            await scenario(world.list_machines("bank_01"))

        SimulatedLoop().run(run_world())

    return run_scenario
