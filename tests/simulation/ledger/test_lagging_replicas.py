"""Queries and recovery at a replica that lacks records of its peers."""

import asyncio

import pytest

from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.ledger.messages import LedgerBatch, LedgerFetch
from consentry.transport.dispatch import encode_message
from consentry.transport.framing import PAYLOAD_BYTES_MAX
from tests.simulation.ledger.test_histories import append
from tests.support.simulator.ledger.scenarios import HOLD_SECONDS, Scenario
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

RECORDS = [
    Record(f"large/{index:02}", bytes(1 << 20), float(index), "group", "topic")
    for index in range(36)
]
KEYS = [record.key for record in RECORDS]
REVOCATION = Record("revoked/group", b"", 1.0)


async def append_without_last_node(scenario, records):
    """Afterwards node 2 can ask only node 0, and cannot copy its log."""
    scenario.isolate(2)
    for record in records:
        await append(scenario.machines[0], [record])
    await asyncio.sleep(HOLD_SECONDS)
    scenario.delays = {(2, 0, LedgerFetch): HOLD_SECONDS}
    scenario.isolate(1)

    def verify_size(caller, callee, request, response):
        if isinstance(request, LedgerBatch):
            size = len(encode_message(response))
            scenario.world.require(size <= PAYLOAD_BYTES_MAX, "liveness", f"a reply has {size=}")

    scenario.world.network.response_observers.append(verify_size)
    assert scenario.machines[2].ledger.get_local(records[0].key) is None


async def read_together(ledger):
    return list((await ledger.read(KEYS)).values())


async def read_separately(ledger):
    results = await asyncio.gather(*(ledger.read([key]) for key in KEYS))
    return [record for result in results for record in result.values()]


QUERIES = {
    "read": read_together,
    "batch_of_reads": read_separately,
    "list_records": lambda ledger: ledger.list_records("topic"),
    "list_open": lambda ledger: ledger.list_open("group"),
    "revoke": lambda ledger: ledger.revoke(REVOCATION, "group"),
}


@pytest.mark.parametrize("name", QUERIES)
def test_query_returns_more_missed_records_than_fit_one_reply(name):
    async def run_scenario():
        scenario = await Scenario.start(0, 3)
        await append_without_last_node(scenario, RECORDS)
        machine = scenario.machines[2]
        records = await machine.process.create_task(QUERIES[name](machine.ledger))
        assert sorted(record.key for record in records) == KEYS
        if name != "revoke":  # The others write their results back.
            assert all(map(machine.ledger.get_local, KEYS))

    run_simulation(run_scenario())


def test_listing_omits_closed_records_that_a_lagging_peer_reports():
    async def run_scenario():
        scenario = await Scenario.start(0, 3)
        machine = scenario.machines[0]
        for record in RECORDS:
            await append(scenario.machines[2], [record])
        await asyncio.sleep(HOLD_SECONDS)
        closures = [Record(CLOSED_PREFIX + key, b"", 99.0) for key in KEYS[1:]]
        await append_without_last_node(scenario, closures)
        records = await machine.process.create_task(machine.ledger.list_open("group"))
        assert [record.key for record in records] == KEYS[:1]

    run_simulation(run_scenario())


def test_revocation_that_ends_at_a_partial_reply_is_detected():
    edit = Edit("ledger.replicated:ReplicatedLedger._run_query", "item.is_partial", "False")
    with apply_mutation([edit]), pytest.raises(AssertionError, match="large/"):
        test_query_returns_more_missed_records_than_fit_one_reply("revoke")


async def restart_beside_corrupt_row_header(assignment="topic = 'tonic'"):
    """Node 2 has missed a record, whose header is corrupt at node 1."""
    scenario = await Scenario.start(0, 3)
    intact, damaged, lagging = scenario.machines
    lagging.crash()
    for record in RECORDS[:4]:
        await append(intact, [record])
    await asyncio.sleep(HOLD_SECONDS)
    connection = damaged.ledger._store.commits._connection
    connection.execute(f"UPDATE records SET {assignment} WHERE key = ?", KEYS[:1])
    lagging.boot()
    await asyncio.sleep(HOLD_SECONDS)
    return scenario


@pytest.mark.parametrize(
    "assignment",
    [
        "topic = 'tonic'",
        "key = 'other'",
        "time = time + 1",
        "checksum = checksum + 1",
        "checksum = checksum + (1 << 40)",
    ],
)
def test_node_recovers_beside_a_corrupt_row_header(assignment):
    async def run_scenario():
        ledger = (await restart_beside_corrupt_row_header(assignment)).machines[2].ledger
        assert ledger.is_active
        assert list(map(ledger.get_local, [*KEYS[:4], "other"])) == [*RECORDS[:4], None]

    run_simulation(run_scenario())


def test_replacement_waits_if_the_only_copy_of_a_record_has_a_corrupt_header():
    async def run_scenario():
        scenario = await Scenario.start(0, 3)
        lagging, damaged, replaced = scenario.machines
        await append(damaged, RECORDS[:1])
        await append(damaged, RECORDS[1:2])
        await asyncio.sleep(4 * HOLD_SECONDS)
        for machine, change in [
            (lagging, "DELETE FROM records"),
            (damaged, "UPDATE records SET topic = 'tonic'"),
        ]:
            store = machine.ledger._store
            assert store.commits._connection.execute(f"{change} WHERE key = ?", KEYS[:1]).rowcount
            store.index.clear_caches()
        replaced.restore()
        replaced.boot()
        await asyncio.sleep(HOLD_SECONDS)
        assert not replaced.ledger.is_active, "recovered without the record"

    run_simulation(run_scenario())


def test_listing_that_skips_a_corrupt_row_is_detected():
    edit = Edit(
        "ledger.storage.index:RecordIndex._read_rows", "rows[index] = header", "del rows[index]"
    )
    with apply_mutation([edit]), pytest.raises(AssertionError, match="without the record"):
        test_replacement_waits_if_the_only_copy_of_a_record_has_a_corrupt_header()


def test_replacement_of_the_node_with_a_corrupt_row_header_ends_the_wait():
    async def run_scenario():
        scenario = await restart_beside_corrupt_row_header()
        assert "corrupt" in str(scenario.machines[1].ledger.get_status())
        scenario.machines[1].restore()
        await scenario.world.boot_all()
        for machine in scenario.machines:
            assert list(map(machine.ledger.get_local, KEYS[:4])) == RECORDS[:4]

    run_simulation(run_scenario())
