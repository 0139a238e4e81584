"""What a node has stored when it stops, reports a decision, or fails to end a recovery wait."""

import asyncio
from contextlib import suppress

import pytest

from consentry.ledger.interface import Record
from consentry.model.errors import ConflictError, UnavailableError
from tests.support.simulator.ledger.scenarios import Scenario
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation
from tests.support.simulator.world import ClockMachine, World

RECORD = Record("decision/0", b"rejected", 0.0, topic="audit")


def test_stopping_node_copies_the_records_that_it_has_missed():
    async def run_scenario():
        scenario = await Scenario.start(0, 5)
        first, *_, last = scenario.machines
        scenario.isolate(3, 4)
        await first.process.create_task(first.ledger.append([RECORD]))
        await asyncio.sleep(7)
        first.pause()
        scenario.isolate()
        assert last.ledger.get_local(RECORD.key) is None
        await last.process.create_task(last.ledger.catch_up())
        assert last.ledger.get_local(RECORD.key) == RECORD

    run_simulation(run_scenario())


async def list_decision_without_its_coordinator(record):
    scenario = await Scenario.start(0, 3)
    first, _, last = scenario.machines
    await first.process.create_task(first.ledger.decide([record]))
    first.pause()
    records = await last.process.create_task(last.ledger.list_records("audit"))
    scenario.world.require(records == [record], "durability", "a reported decision is not listed")


@pytest.mark.parametrize(
    ("key", "edit"),
    [
        ("event/0", Edit("ledger.replicated:ReplicatedLedger.decide", "== AUDIT_TOPIC", "is None")),
        (RECORD.key, Edit("ledger.replica:Replica.list_voted_keys", "== query.topic", "is None")),
    ],
)
def test_decided_audit_record_is_listed_by_every_majority(key, edit):
    record = Record(key, b"rejected", 0.0, topic="audit")
    run_simulation(list_decision_without_its_coordinator(record))
    with apply_mutation([edit]), pytest.raises(Violation, match="durability"):
        run_simulation(list_decision_without_its_coordinator(record))


async def end_recovery_with_replaced_majority(node_count):
    scenario = await Scenario.start(0, node_count)
    first, majority_count = scenario.machines[0], node_count // 2 + 1
    await first.process.create_task(first.ledger.append([RECORD]))
    await asyncio.sleep(5)
    for machine in scenario.machines:
        machine.crash()
    for machine in scenario.machines[:majority_count]:
        machine.restore()
        machine.boot()
    await asyncio.sleep(5)
    with suppress(ConflictError):
        await first.process.create_task(first.ledger.end_recovery_wait("admin", "test"))
    await asyncio.sleep(5)
    return scenario


@pytest.mark.parametrize("node_count", [3, 5])
def test_majority_of_replacements_ends_the_recovery_with_a_hold(node_count):
    async def run_scenario():
        scenario = await end_recovery_with_replaced_majority(node_count)
        ledger = scenario.machines[0].ledger
        scenario.world.require(ledger.is_active, "liveness", "the replacements still wait")
        assert ledger.get_last_local("hold/") is not None

    run_simulation(run_scenario())
    target = "ledger.replication.recovery:Recovery.waive_missing_nodes"
    edit = Edit(target, "state.is_complete and state.record is None", "state.record is None")
    with apply_mutation([edit]), pytest.raises(Violation, match="still wait"):
        run_simulation(run_scenario())


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a forced recovery leaves the only ledger behind"
)
def test_forced_recovery_of_replacements_keeps_the_records_of_a_returning_node():
    async def run_scenario():
        scenario = await end_recovery_with_replaced_majority(3)
        scenario.machines[-1].boot()
        await asyncio.sleep(30)
        return scenario.machines[0].ledger.get_local(RECORD.key)

    assert run_simulation(run_scenario()) == RECORD


def test_end_of_recovery_with_disagreeing_clocks_has_no_effect():
    async def run_scenario():
        world = World(0, {"bank": 3}, ClockMachine)
        first, second, _ = world.list_machines("bank")
        second.clock_error = 301.0
        first.boot()
        second.boot()
        await asyncio.sleep(5)
        with pytest.raises(UnavailableError) as failure:
            await first.process.create_task(first.ledger.end_recovery_wait("admin", "test"))
        await world.boot_all()
        assert first.ledger.get_last_local("hold/") is None
        assert "clocks" in str(failure.value)

    run_simulation(run_scenario())


def test_recovery_does_not_end_with_directories_that_have_never_started():
    """They may be images from before the first start, and the missing node may have data."""

    async def run_scenario():
        world = World(0, {"bank": 3}, ClockMachine)
        first, second, _ = world.list_machines("bank")
        first.boot()
        second.boot()
        await asyncio.sleep(5)
        with pytest.raises(ConflictError, match="whole ledger"):
            await first.process.create_task(first.ledger.end_recovery_wait("admin", "test"))

    run_simulation(run_scenario())


def test_recovery_can_end_while_the_clocks_differ_by_seconds():
    async def run_scenario():
        world = World(0, {"bank": 3}, ClockMachine)
        await world.boot_all()
        await asyncio.sleep(10)
        first, second, third = world.list_machines("bank")
        for machine in (first, second, third):
            machine.crash()
        second.clock_error = 3.0
        first.boot()
        second.boot()
        await asyncio.sleep(5)
        task = first.process.create_task(first.ledger.end_recovery_wait("admin", "test"))
        await asyncio.wait([task])
        return task.exception()

    assert run_simulation(run_scenario()) is None
