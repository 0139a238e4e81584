"""A node's time follows the majority of its member's clocks."""

import asyncio

import pytest

from consentry.ledger.clock import SAMPLE_INTERVAL_SECONDS
from tests.support.simulator.runner import run_simulation
from tests.support.simulator.world import EPOCH_SECONDS, ClockMachine, World

HOUR_SECONDS = 3600


def get_errors(world):
    """Return how far the time of each running node is from the true time, in whole seconds."""
    machines = [machine for machine in world.machines.values() if machine.is_up]
    true_time = EPOCH_SECONDS + world.loop.now
    return {round(machine.environment.get_time() - true_time) for machine in machines}


@pytest.mark.parametrize("node_count", [3, 5])
@pytest.mark.parametrize("step_seconds", [25 * HOUR_SECONDS, -2 * HOUR_SECONDS])
@pytest.mark.parametrize("is_before_boot", [False, True])
def test_minority_of_wrong_clocks_is_never_visible(node_count, step_seconds, is_before_boot):
    async def run():
        world = World(0, {"bank": node_count}, ClockMachine)
        machines = list(world.machines.values())
        if not is_before_boot:
            await world.boot_all()
        for direction in (1, -1):
            for machine in machines[: node_count // 2]:
                machine.jump_clock(direction * step_seconds)
            await world.boot_all()
            for delay_seconds in (0, 0.01, 1, 2 * SAMPLE_INTERVAL_SECONDS):
                await asyncio.sleep(delay_seconds)
                assert get_errors(world) == {0}

    run_simulation(run())


def test_wrong_clock_is_ignored_while_another_node_is_down():
    async def run():
        world = World(0, {"bank": 3}, ClockMachine)
        await world.boot_all()
        stopped, wrong, _ = world.machines.values()
        stopped.crash()
        wrong.jump_clock(HOUR_SECONDS)
        await asyncio.sleep(2 * SAMPLE_INTERVAL_SECONDS)
        assert get_errors(world) == {0}

    run_simulation(run())


def test_two_wrong_clocks_of_five_are_ignored_while_two_other_nodes_are_down():
    async def run():
        world = World(0, {"bank": 5}, ClockMachine)
        await world.boot_all()
        machines = list(world.machines.values())
        for machine in machines[3:]:
            machine.crash()
        for machine in machines[:2]:
            machine.jump_clock(48 * HOUR_SECONDS)
        await asyncio.sleep(2 * SAMPLE_INTERVAL_SECONDS)
        assert get_errors(world) == {0}

    run_simulation(run())


def test_node_starts_with_skewed_clocks_while_another_is_down():
    async def run():
        world = World(0, {"bank": 5}, ClockMachine)
        machines = list(world.machines.values())
        for index, machine in enumerate(machines):
            machine.jump_clock(10 * index)
        await world.boot_all()
        for machine in machines[3:]:
            machine.crash()
        machines[3].boot()
        await world.wait_for(machines[3].ledger.wait_until_active(), 60, "the restart")

    run_simulation(run())


def test_all_nodes_follow_once_a_majority_of_clocks_is_set():
    async def run():
        world = World(0, {"bank": 5}, ClockMachine)
        await world.boot_all()
        for index, machine in enumerate(world.machines.values()):
            machine.jump_clock(HOUR_SECONDS)
            machine.environment.get_time()
            await asyncio.sleep(1)
            assert get_errors(world) == {HOUR_SECONDS if index >= 2 else 0}

    run_simulation(run())


def test_drift_is_corrected_at_the_next_sample():
    async def run():
        world = World(0, {"bank": 3}, ClockMachine)
        await world.boot_all()
        for _ in range(20):  # Each step is too small to be noticed.
            next(iter(world.machines.values())).jump_clock(0.5)
            get_errors(world)
        await asyncio.sleep(SAMPLE_INTERVAL_SECONDS + 5)
        assert get_errors(world) == {0}

    run_simulation(run())
