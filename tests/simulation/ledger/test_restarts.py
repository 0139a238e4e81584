"""A bare majority restarts after a handoff or a declaration. test_safety.py has their mutations."""

import asyncio

import pytest

from consentry.model.errors import ConflictError, InvalidRequestError
from tests.support.simulator.ledger.restarts import (
    declare_lost,
    run_restart_schedule,
    stop_cleanly,
)
from tests.support.simulator.ledger.scenarios import Scenario
from tests.support.simulator.runner import run_simulation


@pytest.mark.parametrize("first_seed", range(0, 60, 20))
def test_random_restarts_have_no_violation(first_seed):
    for seed in range(first_seed, first_seed + 20):
        run_simulation(run_restart_schedule(seed))


async def start_bare_majority(node_count):
    """Return a scenario with a revocation, and the indexes of its crashed nodes."""
    scenario = await Scenario.start(0, node_count)
    assert await scenario.start_operation(0, scenario.history.revoke, "contract")
    lost_indexes = range(node_count // 2 + 1, node_count)
    for index in lost_indexes:
        scenario.machines[index].crash()
    return scenario, lost_indexes


@pytest.mark.parametrize("node_count", [3, 5])
@pytest.mark.parametrize("disk", ["intact", "old", "blank"])
def test_each_node_of_a_bare_majority_restarts_cleanly(node_count, disk):
    async def run_scenario():
        scenario, lost_indexes = await start_bare_majority(node_count)
        history = scenario.machines[0].ledger.get_last_local("history/")
        for index, machine in enumerate(scenario.machines[: lost_indexes[0]]):
            assert len(await stop_cleanly(machine)) == node_count // 2
            if disk != "intact":
                machine.restore(machine.backups[-1] if disk == "old" else None)
            machine.boot()
            await scenario.world.wait_for(machine.wait_until_active(), 1, "recovery")
            assert await scenario.read_revocation(index)
            assert machine.ledger.get_last_local("history/") == history
        await scenario.finish()

    run_simulation(run_scenario())


def test_restart_of_a_holder_voids_the_handoff():
    async def run_scenario():
        scenario, _ = await start_bare_majority(3)
        first, second, _ = scenario.machines
        assert await stop_cleanly(first) == [1]
        assert await stop_cleanly(second) == []
        first.boot()
        second.boot()
        await asyncio.sleep(30)
        assert not first.ledger.is_active
        await scenario.finish()

    run_simulation(run_scenario())


@pytest.mark.parametrize("node_count", [3, 5])
def test_declaration_ends_the_wait_after_a_power_cut_and_bars_the_lost_disks(node_count):
    async def run_scenario():
        scenario, lost_indexes = await start_bare_majority(node_count)
        survivors = scenario.machines[: lost_indexes[0]]
        for machine in survivors:
            machine.crash(is_power_loss=True)
        for machine in survivors:
            machine.boot()
        await asyncio.sleep(10)
        with pytest.raises(ConflictError, match=f"must be declared lost: .*bank/{node_count - 1}"):
            await declare_lost(survivors[0], 1)
        with pytest.raises(InvalidRequestError, match="has no node 7"):
            await declare_lost(survivors[0], 7)
        await declare_lost(survivors[0], *lost_indexes)
        assert await scenario.read_revocation(1)
        assert survivors[1].ledger.get_last_local("hold/") is None
        with pytest.raises(ConflictError, match="not waiting"):
            await declare_lost(survivors[0], *lost_indexes)
        await scenario.finish()
        counts = [machine.replacement_count for machine in scenario.machines]
        assert counts == [index in lost_indexes for index in range(node_count)]

    run_simulation(run_scenario())
