"""Damage to one of three replicas loses none of the member's records."""

import asyncio

import pytest

from consentry.ledger.interface import Record
from consentry.ledger.storage.redo_log import BLOCK_BYTES
from consentry.model.errors import UnavailableError
from tests.simulation.ledger.test_histories import append
from tests.support.simulator.ledger.scenarios import HOLD_SECONDS, Scenario
from tests.support.simulator.runner import run_simulation

RECORDS = [Record(f"policy/{number}", b"value", 1.5, topic="audits") for number in range(3)]


def corrupt_frame(disk, key, offset):
    """Flip a bit at `offset` in the redo frame that has `key`."""
    log_files = list(map(bytearray, disk.image.log_files))
    (data,) = (item for item in log_files if key.encode() in item)
    data[data.index(key.encode()) // BLOCK_BYTES * BLOCK_BYTES + offset] ^= 4
    disk.image = disk.image._replace(log_files=tuple(map(bytes, log_files)))


def corrupt_topic_index(ledger):
    ledger._store.commits._connection.executescript(
        """
        DROP INDEX records_by_topic;
        CREATE INDEX records_by_topic ON records (topic, time)
        WHERE topic != '' AND key != 'policy/1';
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, ' AND key != ''policy/1''', '');
        PRAGMA writable_schema = RESET;
        """
    )


async def verify_every_majority(scenario):
    for isolated in scenario.machines:
        scenario.isolate(isolated.node.index)
        await asyncio.sleep(HOLD_SECONDS)
        for machine in scenario.machines:
            if machine is not isolated:
                listing = machine.process.create_task(machine.ledger.list_records("audits"))
                assert await listing == RECORDS


@pytest.mark.parametrize("offset", [0, 9, 17, 30])
def test_node_with_a_corrupt_last_frame_copies_its_record_before_it_votes(offset):
    async def run_scenario():
        scenario = await Scenario.start(0, 3)
        intact, damaged, _ = scenario.machines
        damaged.ledger._store.commits._database.checkpoint_bytes = 1 << 20
        scenario.isolate(2)
        for record in RECORDS:
            await append(intact, [record])
        damaged.crash()
        corrupt_frame(damaged.disk, RECORDS[-1].key, offset)
        assert damaged.disk.image.list_keys("policy/") == ["policy/0", "policy/1"]

        scenario.isolate(0)  # It has the only remaining copy.
        damaged.boot()
        await asyncio.sleep(HOLD_SECONDS)
        assert not damaged.ledger.is_active
        scenario.isolate()
        await damaged.process.create_task(damaged.ledger.wait_until_active())
        assert damaged.ledger.get_local(RECORDS[-1].key) == RECORDS[-1]
        await verify_every_majority(scenario)

    run_simulation(run_scenario())


@pytest.mark.parametrize("node_index", range(3))
def test_member_omits_no_record_that_one_topic_index_lacks(node_index):
    async def run_scenario():
        scenario = await Scenario.start(0, 3)
        await append(scenario.machines[0], RECORDS)
        await asyncio.sleep(4 * HOLD_SECONDS)  # Until the checkpoint
        ledger = scenario.machines[node_index].ledger
        corrupt_topic_index(ledger)
        with pytest.raises(UnavailableError, match="differs from its copy"):
            ledger.list_records_local("audits", "")
        for machine in scenario.machines:
            if machine.ledger is not ledger:
                listing = machine.process.create_task(machine.ledger.list_records("audits"))
                assert await listing == RECORDS

    run_simulation(run_scenario())


@pytest.mark.parametrize("reader_index", [1, 2])
def test_listing_fails_if_its_only_replica_of_a_record_has_a_corrupt_index(reader_index):
    async def run_scenario():
        scenario = await Scenario.start(0, 3)
        scenario.isolate(2)
        await append(scenario.machines[0], RECORDS)
        await asyncio.sleep(4 * HOLD_SECONDS)
        corrupt_topic_index(scenario.machines[1].ledger)
        scenario.isolate(0)
        reader = scenario.machines[reader_index]
        with pytest.raises(UnavailableError):
            await reader.process.create_task(reader.ledger.list_records("audits"))

    run_simulation(run_scenario())


def test_corrupt_last_frame_loses_no_record_if_all_nodes_crash():
    async def run_scenario():
        scenario = await Scenario.start(0, 3)
        intact, damaged, lagging = scenario.machines
        damaged.ledger._store.commits._database.checkpoint_bytes = 1 << 20
        scenario.isolate(2)
        for record in RECORDS:
            await append(intact, [record])
        for machine in scenario.machines:
            machine.crash()
        corrupt_frame(damaged.disk, RECORDS[-1].key, 30)
        scenario.isolate()
        damaged.boot()
        lagging.boot()
        await asyncio.sleep(HOLD_SECONDS)
        assert not damaged.ledger.is_active
        assert not lagging.ledger.is_active
        intact.boot()
        await asyncio.sleep(HOLD_SECONDS)
        await verify_every_majority(scenario)

    run_simulation(run_scenario())
