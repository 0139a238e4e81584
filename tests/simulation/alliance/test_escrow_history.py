"""What an escrow reads for a request or a sweep does not grow with the results that it stores."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from consentry.consent.messages import ListDependencies, ListHoldings
from consentry.escrow.store.hosted_index import get_position
from consentry.escrow.store.objects import RESULT_GROUP, StoredResult
from consentry.ledger.storage.index import RecordIndex
from consentry.model.encoding import decode
from consentry.wire.operations import EvictionRequest
from tests.support.simulator.alliance.quotas import apply_quota
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import OFFICER
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

COPY_PREFIX = "copy"


async def store_results(workload, count, **fields):
    """Run one analysis, and store `count` copies of its result, each with another size."""
    await workload.run_analysis(workload.create_draft(), 0)
    machine = workload.world.list_machines(ESCROW)[0]
    record, *_ = await machine.process.run(machine.ledger.list_open, RESULT_GROUP)
    result, records = decode(record.value, StoredResult), []
    for index in range(count):
        blob = replace(result.blob, blob_id=f"{COPY_PREFIX}{index}", byte_count=1000 + index)
        records += replace(result, blob=blob, **fields).create_records()
    await machine.process.run(machine.ledger.append, records)
    await asyncio.sleep(40)  # Until every replica has compared its log
    return machine


@pytest.fixture
def read_counts(monkeypatch):
    """Count the loads of the copies' records, by key."""
    counts, load_record = Counter(), RecordIndex.load_record

    def load_and_count(index, entry):
        counts[entry.key] += COPY_PREFIX in entry.key
        return load_record(index, entry)

    monkeypatch.setattr(RecordIndex, "load_record", load_and_count)
    return counts


async def run_under_quota(workload, machine):
    await apply_quota(workload, ESCROW, max_stored_bytes="500GB")
    assert (await workload.run_analysis(workload.create_draft())).status.state == "ready"


async def list_hosted_page(workload, machine):
    assert len(await machine.process.run(machine.services.hosted.list_objects, None, None, 5)) == 5


async def evict_object(workload, machine):
    request = EvictionRequest(object_ids=(f"{COPY_PREFIX}0",))
    assert await machine.process.run(machine.services.hosted.evict_objects, OFFICER, request)


async def list_holdings_page(workload, machine):
    [owner] = workload.world.list_machines(OWNERS[0])
    assert len(await owner.process.run(owner.transport.call, machine.node, ListHoldings(None, 5)))


async def wait_for_sweeps(workload, machine):
    await asyncio.sleep(130)


@pytest.mark.parametrize(
    "operation",
    [run_under_quota, list_hosted_page, evict_object, list_holdings_page, wait_for_sweeps],
)
def test_operation_reads_equally_many_results_at_ten_times_the_history(operation, read_counts):
    async def count_reads(result_count):
        async with start_workload(0, [ESCROW]) as workload:
            machine = await store_results(workload, result_count)
            read_counts.clear()
            await operation(workload, machine)
            return len(+read_counts)

    assert run_simulation(count_reads(300)) == run_simulation(count_reads(3000))


def test_concurrent_listings_of_dependencies_share_their_scans(read_counts):
    async def run_scenario():
        async with start_workload(0, [*OWNERS, ESCROW]) as workload:
            escrow = await store_results(workload, 300)
            read_counts.clear()
            callers = [item for name in OWNERS for item in workload.world.list_machines(name)]
            request = ListDependencies("all")
            calls = (m.process.run(m.transport.call, escrow.node, request) for m in callers)
            assert list(map(len, await asyncio.gather(*calls))) == [1] * len(callers)
            assert max(read_counts.values()) <= 2

    run_simulation(run_scenario())


def test_index_has_each_result_after_a_restart_and_none_after_its_expiry():
    async def list_sizes(machine):
        list_objects, objects, cursor = machine.services.hosted.list_objects, [], None
        while page := await machine.process.run(list_objects, REQUESTER, cursor, 70):
            objects += page
            cursor = get_position(page[-1])
        return [item.byte_count for item in objects if item.object_id.startswith(COPY_PREFIX)]

    async def run_scenario():
        async with start_workload(0, [ESCROW]) as workload:
            world = workload.world
            expires_at = world.list_machines(ESCROW)[0].environment.get_time() + 100
            machine = await store_results(workload, 600, expires_at=expires_at)
            machine.crash()
            await world.boot_all()
            assert await list_sizes(machine) == list(range(1599, 999, -1))
            await asyncio.sleep(expires_at + 0.1 - machine.environment.get_time())
            assert await list_sizes(machine) == []
            await apply_quota(workload, ESCROW, max_stored_bytes="999")
            assert (await workload.run_analysis(workload.create_draft(), 0)).status.state == "ready"
            await asyncio.sleep(130)
            assert machine.ledger.count_open_local(RESULT_GROUP) == 2

    run_simulation(run_scenario())


def test_every_node_lists_a_result_as_soon_as_its_run_is_ready():
    async def run_scenario():
        async with start_workload(0, [ESCROW]) as workload:
            for index, machine in enumerate(workload.world.list_machines(ESCROW) * 2):
                await workload.run_analysis(workload.create_draft(), 0)
                list_objects = machine.services.hosted.list_objects
                assert len(await machine.process.run(list_objects, None, None, 9)) == index + 1

    run_simulation(run_scenario())
