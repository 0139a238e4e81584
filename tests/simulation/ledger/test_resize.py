"""The merged replica keeps what any majority of the old nodes has acknowledged."""

import asyncio

import pytest

from consentry.ledger.replication.merging import merge_replicas
from consentry.ledger.storage.store import Store
from consentry.model.errors import ConflictError
from tests.support.simulator.disk import SimulatedDatabase, SimulatedDisk
from tests.support.simulator.ledger.scenarios import Scenario
from tests.support.simulator.ledger.schedule import verify_final_state
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation
from tests.support.simulator.world import World

MERGE = "ledger.replication.merging:merge_replicas"


async def resize(scenario, node_count):
    """Return a world whose nodes start from the merged disks of `scenario`."""
    old_world, machines = scenario.world, scenario.machines
    for machine in machines:
        machine.crash(is_power_loss=True)
    disk = SimulatedDisk(len(machines), old_world.random, old_world.draw_sync_delay)
    disk.replace_image(machines[0].disk.image)
    stores = [Store(SimulatedDatabase(item)) for item in (disk, *(m.disk for m in machines))]
    try:
        await merge_replicas(stores[0], stores[1:], node_count)
    finally:
        for store in stores:
            await store.commits.close()
    world = World(0, {"bank": node_count})
    world.random.seed(old_world.random.random())  # For new boot ids
    for machine in world.machines.values():
        machine.disk.replace_image(disk.image)
    return world


async def resize_with_old_disk(node_count):
    """Node 1 alone has a revocation and a deciding vote: 0 was paused, and 2 is rolled back."""
    scenario = await Scenario.start(0, 3)
    first, second, third = scenario.machines
    first.pause()
    assert await scenario.start_operation(2, scenario.history.revoke, "contract")
    assert await scenario.start_operation(2, scenario.history.decide, ["key"], b"chosen")
    third.restore(third.backups[-1])  # Before it has sent the chosen record
    assert second.ledger.get_local("key") is None
    world = await resize(scenario, node_count)
    await world.boot_all()
    await asyncio.sleep(0.5)
    last = world.list_machines("bank")[-1]
    await last.process.create_task(scenario.history.decide(last.ledger, ["key"], b"late"))
    await verify_final_state(world, scenario.history)


@pytest.mark.parametrize("node_count", [1, 5])
@pytest.mark.parametrize(
    ("edit", "violation"),
    [
        (Edit(MERGE, "source, missing, skipped_entries", "source, (), []"), "durability"),
        (
            Edit(MERGE, "target.store_register(key, merge_registers(registers))", "pass"),
            "agreement",
        ),
    ],
    ids=["records", "votes"],
)
def test_resize_keeps_records_and_votes(node_count, edit, violation):
    run_simulation(resize_with_old_disk(node_count))
    with apply_mutation([edit]), pytest.raises(Violation, match=violation):
        run_simulation(resize_with_old_disk(node_count))


def test_resize_refuses_blank_disks():
    async def run_scenario():
        scenario = await Scenario.start(0, 3)
        for machine in scenario.machines[1:]:
            machine.restore()
        with pytest.raises(ConflictError, match="restored, blank"):
            await resize(scenario, 5)

    run_simulation(run_scenario())
