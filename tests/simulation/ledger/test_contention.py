"""Proposers that compete for one key choose a value, however slow their rounds are."""

import asyncio
from functools import partial

import pytest

from consentry.ledger.interface import Record
from consentry.ledger.messages import Register
from consentry.runtime.tasks import retry_while_unavailable
from tests.support.simulator.ledger.scenarios import Scenario
from tests.support.simulator.runner import run_simulation

LATENCY_SECONDS = 0.4
TIMEOUT_SECONDS = 60


@pytest.mark.parametrize("proposers_per_node", [1, 4])
@pytest.mark.parametrize("seed", range(5))
def test_contended_key_is_decided_over_slow_links(seed, proposers_per_node):
    async def run_scenario():
        scenario = await Scenario.start(seed, 5)
        random = scenario.world.random
        scenario.world.network.get_extra_delay = lambda *_: (
            LATENCY_SECONDS * random.uniform(0.5, 1.5)
        )
        tasks = [
            machine.process.create_task(
                retry_while_unavailable(
                    random, partial(machine.ledger.decide, [Record("key", bytes([index]), 0.0)])
                )
            )
            for index, machine in enumerate(scenario.machines * proposers_per_node)
        ]
        _, pending = await asyncio.wait(tasks, timeout=TIMEOUT_SECONDS)
        assert not pending
        assert len({task.result()[0].value for task in tasks}) == 1

    run_simulation(run_scenario())


def test_one_stalled_round_causes_no_long_wait_for_a_proposer_that_has_failed():
    async def run_scenario():
        scenario = await Scenario.start(0, 3)
        (first, *others), loop = scenario.machines, scenario.world.loop
        for machine in others:
            machine.process.run(machine.ledger._store.store_register, "key", Register((5, "", 0)))
            machine.pause()
        decision = first.process.create_task(first.ledger.decide([Record("key", b"", 0.0)]))
        await asyncio.sleep(4)
        for machine in others:
            machine.resume()
        resumed_at = loop.now
        await decision
        assert loop.now - resumed_at < 2

    run_simulation(run_scenario())
