"""No record of an abandoned history enters the current one, and its nodes rejoin."""

import asyncio
import contextlib

import pytest

from consentry.ledger.interface import GuardError, Record
from consentry.ledger.messages import LedgerListLog
from consentry.model.errors import UnavailableError
from tests.support.simulator.ledger.scenarios import HOLD_SECONDS, Scenario
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

ABANDONED = [Record("policy/1", b"abandoned", 1.0), Record("policy/2", b"abandoned", 1.0)]
CURRENT = Record("policy/1", b"current", 2.0)


async def append(machine, records, guard=()):
    await machine.process.create_task(machine.ledger.append(records, guard))


def boot_images(machines, images):
    for machine, image in zip(machines, images, strict=True):
        machine.restore(image)
    for machine in machines:
        machine.boot()


async def end_recovery(machine):
    await asyncio.sleep(7)
    await machine.process.create_task(machine.ledger.end_recovery_wait("admin", "test"))


async def start_with_abandoned_records(seed, node_count, has_cold_start=False):
    scenario = await Scenario.start(seed, node_count)
    if has_cold_start:
        scenario.restore(*range(node_count))
        await scenario.world.boot_all()
    await append(scenario.machines[0], ABANDONED)
    await asyncio.sleep(10)
    return scenario


async def verify_current_history(scenario):
    world = scenario.world
    scenario.isolate()
    scenario.delays.clear()
    await world.boot_all()
    await asyncio.sleep(60)
    for machine in scenario.machines:
        actual = machine.ledger.get_last_local("policy/")
        world.require(actual == CURRENT, "durability", f"{machine.node} has {actual}")
    await scenario.finish()


async def start_node_after_forced_recovery(seed):
    scenario = await start_with_abandoned_records(seed, 3, has_cold_start=seed % 2)
    first, _, last = scenario.machines
    last.crash()
    scenario.restore(0, 1)
    await end_recovery(first)
    await append(first, [CURRENT])
    await verify_current_history(scenario)
    assert [machine.replacement_count for machine in scenario.machines] == [0, 0, 1]


async def reconnect_running_node_after_forced_recovery(seed):
    scenario = await start_with_abandoned_records(seed, 3, has_cold_start=seed % 2)
    first, _, last = scenario.machines
    scenario.isolate(2)
    scenario.restore(0, 1)
    await end_recovery(first)
    await append(first, [CURRENT])
    scenario.isolate()
    scenario.delays = {(2, index, LedgerListLog): 1.0 for index in (0, 1)}
    scenario.start_operation(2, lambda ledger: ledger.append(ABANDONED))

    async def check_guard(ledger):
        with contextlib.suppress(GuardError), ledger.expedite_operations():
            await ledger.append([], ["policy/2"])

    await first.process.create_task(check_guard(first.ledger))
    await asyncio.sleep(2)
    await verify_current_history(scenario)
    assert last.replacement_count == 1


async def restore_later_backup_after_rollback(seed):
    """With an odd seed, the abandoned history has a cold start at a later time than the current."""
    scenario = await start_with_abandoned_records(seed, 3, has_cold_start=seed % 2)
    first, _, last = scenario.machines
    backup = last.disk.image
    for machine in scenario.machines:
        machine.jump_clock(-3600)
    scenario.restore(0, 1, 2)
    await scenario.world.boot_all()
    await append(first, [CURRENT])
    last.restore(backup)
    if seed % 4 > 1:
        first.crash()
    await verify_current_history(scenario)


async def replace_node_while_abandoned_node_returns(seed):
    """The blank node reaches the abandoned history first."""
    scenario = await start_with_abandoned_records(seed, 3, has_cold_start=seed % 2)
    first, second, last = scenario.machines
    last.crash()
    scenario.restore(0, 1)
    await end_recovery(first)
    await append(first, [CURRENT])
    scenario.isolate(0)
    boot_images([second, last], [None, last.disk.image])
    await asyncio.sleep(10)
    await verify_current_history(scenario)


async def delay_waived_node_until_missing_node_returns(seed):
    scenario = await start_with_abandoned_records(seed, 5)
    first, *_, late, missing = scenario.machines
    missing.crash()
    scenario.delays = {(3, index, LedgerListLog): HOLD_SECONDS for index in range(3)}
    scenario.restore(0, 1, 2, 3)
    await end_recovery(first)
    await append(first, [CURRENT])
    scenario.isolate(3, 4)
    missing.boot()
    await asyncio.sleep(10)
    assert late.ledger.get_local("policy/2") is not None
    await verify_current_history(scenario)


async def roll_back_majority_across_cold_start(seed):
    """The one current disk suffices, so the member needs no operator."""
    scenario = await Scenario.start(seed, 3)
    scenario.restore(0, 1, 2)
    await scenario.world.boot_all()
    await append(scenario.machines[0], [CURRENT])
    scenario.restore(1, 2)
    await verify_current_history(scenario)


MUTATIONS = {
    "pull_ignores_history": (
        Edit(
            "ledger.replication.history:History.is_continuation",
            "state.record is None or",
            "True or",
        ),
        start_node_after_forced_recovery,
    ),
    "batch_ignores_history": (
        Edit(
            "ledger.replicated:ReplicatedLedger._execute_batch",
            "batch.history_key != self._history.key",
            "False",
        ),
        reconnect_running_node_after_forced_recovery,
    ),
    "cold_start_continues_history": (
        Edit(
            "ledger.replication.recovery:Recovery._start_history",
            "self.has_waiver()",
            "history.key",
        ),
        restore_later_backup_after_rollback,
    ),
    "waived_node_joins_late": (
        Edit("ledger.replication.history:History.get_state", "boot_ids = ()", "pass"),
        delay_waived_node_until_missing_node_returns,
    ),
}
SCENARIOS = [
    *(scenario for _, scenario in MUTATIONS.values()),
    replace_node_while_abandoned_node_returns,
    roll_back_majority_across_cold_start,
]


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("scenario", SCENARIOS)
def test_scenario_keeps_the_current_history(scenario, seed):
    run_simulation(scenario(seed))


@pytest.mark.parametrize("name", MUTATIONS)
def test_removed_rule_is_detected(name):
    edit, scenario = MUTATIONS[name]
    with apply_mutation([edit]), pytest.raises(Violation, match="durability"):
        run_simulation(scenario(0))


def test_new_replicas_do_not_serve_before_they_have_copied_their_history():
    async def lose_source():
        scenario = await Scenario.start(0, 3)
        first, *others = scenario.machines
        scenario.restore(0, 1, 2)
        await scenario.world.boot_all()
        scenario.delays = {(index, 0, LedgerListLog): 1.0 for index in (1, 2)}
        scenario.restore(1, 2)
        await asyncio.sleep(1.5)
        assert [machine.replacement_count for machine in others] == [1, 1]
        boot_images([first], [None])
        await asyncio.sleep(30)
        with pytest.raises(UnavailableError):
            await append(first, [CURRENT])

    run_simulation(lose_source())
