"""The ledger's interface, availability and resource bounds, in virtual time."""

import asyncio
import functools

import pytest

from consentry.ledger.interface import GuardError, Record, VoidEvent
from consentry.ledger.messages import MESSAGE_BYTES_MAX, Accept, LedgerBatch, LedgerFetch, LogPage
from consentry.model.encoding import decode
from consentry.model.errors import ConflictError, InvalidRequestError, UnavailableError
from tests.support.simulator.ledger.scenarios import Scenario
from tests.support.simulator.runner import run_simulation


def simulate(test):
    """Run the coroutine function `test` with a started five-node member."""

    async def run():
        await test(await Scenario.start(0, 5))

    def wrapper():
        run_simulation(run())

    return wrapper


def create_records(count, prefix="key/", value=b"value"):
    return [Record(f"{prefix}{index:05d}", value, float(index)) for index in range(count)]


def call(machine, method, *arguments, **options):
    return machine.process.create_task(getattr(machine.ledger, method)(*arguments, **options))


@simulate
async def test_conflicting_appends_converge_on_the_lowest(scenario):
    lowest = Record("key", b"b", 1.0, "group")
    for machine, record in zip(
        scenario.machines[2:],
        [Record("key", b"a", 2.0, "group"), lowest, Record("key", b"c", 1.0)],
        strict=True,
    ):
        await call(machine, "append", [record])
    await asyncio.sleep(10)
    for machine in scenario.machines:
        assert machine.ledger.get_local("key") == lowest
        assert machine.ledger.list_open_local("group") == [lowest]


@simulate
async def test_record_closed_before_it_arrives_is_not_open(scenario):
    machine = scenario.machines[0]
    await call(machine, "append", [Record("closed/a", b"", 0.0)])
    await call(machine, "append", [Record("a", b"", 0.0, "group"), Record("b", b"", 0.0, "group")])
    assert [record.key for record in await call(machine, "list_open", "group")] == ["b"]


@simulate
async def test_list_records_pages_and_filters(scenario):
    records = [
        Record(f"{'ab'[index % 2]}/{index}", b"", float(index // 2), "", "topic", "xyz"[index % 3])
        for index in range(8)
    ]
    await call(scenario.machines[0], "append", records)
    list_records = functools.partial(call, scenario.machines[4], "list_records", "topic")
    assert await list_records(limit=3) == records[:3]
    assert await list_records(cursor=(1.0, "a/2"), limit=2) == records[3:5]
    assert await list_records(cursor=(1.0, "b/3"), is_descending=True) == records[2::-1]
    assert await list_records(subject="y") == records[1::3]
    assert await list_records(key_prefix="b/", limit=2) == records[1:4:2]


@simulate
async def test_refusing_record_is_readable_after_guard_error(scenario):
    scenario.isolate(4)
    fence = Record("fence", b"", 0.0)
    with pytest.raises(UnavailableError):
        await call(scenario.machines[4], "append", [fence])
    scenario.isolate()
    with pytest.raises(GuardError) as error:
        await call(scenario.machines[4], "append", create_records(1), ["absent", "fence"])
    assert error.value.keys == ["fence"]
    scenario.isolate(4)
    assert await call(scenario.machines[3], "read", ["fence"]) == {"fence": fence}


@simulate
async def test_oversized_write_is_refused(scenario):
    with pytest.raises(InvalidRequestError, match="exceeds the limit"):
        await call(scenario.machines[0], "append", create_records(2, value=bytes(3 << 20)))


@simulate
async def test_listeners_run_once_on_every_node_after_coordinator_crash(scenario):
    seen = []
    for machine in scenario.machines[1:]:
        machine.ledger.add_listener("key/", seen.append)
    records = create_records(1)
    await call(scenario.machines[0], "append", [*records, Record("other", b"", 0.0)])
    scenario.machines[0].crash()
    await asyncio.sleep(10)
    assert seen == records * 4


@simulate
async def test_concurrent_operations_share_one_batch_per_peer(scenario):
    network, machine = scenario.world.network, scenario.machines[0]
    before = network.message_count
    await asyncio.gather(*[call(machine, "append", [record]) for record in create_records(50)])
    assert network.message_count - before == 4  # Two peers, request and reply


@simulate
async def test_uncontended_decide_takes_one_round_and_repeats_locally(scenario):
    network, machine = scenario.world.network, scenario.machines[0]
    before = network.message_count
    records = create_records(3)
    assert await call(machine, "decide", records, create_records(1, "side/")) == records
    assert await call(machine, "decide", create_records(3, value=b"other")) == records
    assert network.message_count - before == 4


@simulate
async def test_uniformly_slow_disks_cause_no_classic_round(scenario):
    for machine in scenario.machines:
        machine.disk.get_sync_delay = lambda: 0.06
    operation_types = set()

    def observe(caller, callee, request):
        if isinstance(request, LedgerBatch):
            operation_types.update(map(type, request.operations))

    for index, record in enumerate(create_records(60)):
        if index == 10:  # The coordinator has measured the disks by now.
            scenario.world.network.request_observers.append(observe)
        await call(scenario.machines[0], "decide", [record])
    assert operation_types == {Accept}


@simulate
async def test_undecided_proposal_is_invisible_until_a_replica_completes_it(scenario):
    scenario.isolate(0, 1)
    [record] = create_records(1)
    with pytest.raises(UnavailableError):
        await call(scenario.machines[0], "decide", [record])
    scenario.isolate()
    assert await call(scenario.machines[0], "read", [record.key]) == {}
    await asyncio.sleep(30)
    assert await call(scenario.machines[4], "read", [record.key]) == {record.key: record}
    assert [machine.ledger._store.registers for machine in scenario.machines] == [{}] * 5


@simulate
async def test_paused_peers_delay_only_the_first_operations_and_bound_memory(scenario):
    loop, machine = scenario.world.loop, scenario.machines[4]
    scenario.machines[0].pause()
    scenario.machines[1].pause()
    durations = []
    for record in create_records(30, value=bytes(200_000)):
        start_time = loop.time()
        await call(machine, "decide", [record])
        durations.append(loop.time() - start_time)
    assert max(durations) < 0.15
    assert max(durations[2:]) < 0.03
    for channel in machine.ledger._quorum._channels:
        assert channel._copy_bytes < MESSAGE_BYTES_MAX + 300_000


@simulate
async def test_full_disk_fails_requests_until_space_returns(scenario):
    machines = scenario.machines
    for machine in machines[:2]:
        machine.disk.is_full = True
    await call(machines[0], "append", create_records(1))
    assert "full" in machines[0].ledger.get_status().storage_error
    machines[2].disk.is_full = True
    with pytest.raises(UnavailableError):
        await call(machines[3], "append", create_records(1, "refused/"))
    for machine in machines:
        machine.disk.is_full = False
    await asyncio.sleep(20)
    assert all(machine.ledger.get_local("key/00000") for machine in machines)
    assert machines[0].ledger.get_status().storage_error is None


@simulate
async def test_refused_duplicates_are_repaired_when_space_returns(scenario):
    first, second, *_ = scenario.machines
    second.disk.is_full = True
    await call(first, "append", create_records(1, "failed/"))
    await call(first, "append", create_records(1) * 2)
    await asyncio.sleep(2)
    second.disk.is_full = False
    await asyncio.sleep(40)
    assert second.ledger.get_local("key/00000")


@simulate
async def test_restart_lists_no_old_records(scenario):
    await call(scenario.machines[0], "append", create_records(2500))
    await asyncio.sleep(20)
    listed_keys = []

    def observe(caller, callee, request, response):
        if isinstance(response, LogPage):
            listed_keys.extend(response.checksums)

    scenario.world.network.response_observers.append(observe)
    scenario.machines[1].crash()
    await scenario.world.boot_all()
    await asyncio.sleep(20)
    assert {key.partition("/")[0] for key in listed_keys} == {"boot", "generation"}


@simulate
async def test_anti_entropy_lists_no_keys_while_no_copy_is_lost(scenario):
    request_types = set()
    observers = scenario.world.network.request_observers
    observers.append(lambda caller, callee, request: request_types.add(request.tag))
    for index, record in enumerate(create_records(100)):
        await call(scenario.machines[index % 5], "append", [record])
        await asyncio.sleep(0.1)
    await asyncio.sleep(20)
    assert request_types == {"LedgerBatch", "LedgerNotify"}


@simulate
async def test_empty_disk_recovers_more_than_one_page_and_message(scenario):
    records = create_records(1500, value=bytes(6000))
    for start in range(0, 1500, 500):
        await call(scenario.machines[0], "append", records[start : start + 500])
    scenario.machines[1].restore()
    await scenario.world.boot_all()
    assert [scenario.machines[1].ledger.get_local(record.key) for record in records] == records


@simulate
async def test_empty_disk_fetches_most_records_from_one_peer_only(scenario):
    await call(scenario.machines[0], "append", create_records(5100))
    await asyncio.sleep(20)
    fetched_keys = []

    def observe(caller, callee, request):
        if isinstance(request, LedgerFetch):
            fetched_keys.extend(request.keys)

    scenario.world.network.request_observers.append(observe)
    scenario.machines[1].restore()
    await scenario.world.boot_all()
    assert 5100 < len(fetched_keys) < 6000


@simulate
async def test_operator_ends_recovery_wait_only_with_a_majority(scenario):
    machines = scenario.machines
    with pytest.raises(ConflictError):
        await call(machines[0], "end_recovery_wait", "admin", "no reason")
    for machine in machines:
        machine.crash()
    for machine in machines[:2]:
        machine.boot()
    await asyncio.sleep(5)
    with pytest.raises(UnavailableError, match="needs 3 reachable nodes"):
        await call(machines[0], "end_recovery_wait", "admin", "site lost")
    machines[2].boot()
    await asyncio.sleep(5)
    missing_nodes = (machines[3].node, machines[4].node)
    assert machines[1].ledger.get_status().waiting_for == missing_nodes

    void = await call(machines[0], "end_recovery_wait", "admin", "site lost")

    assert void.key == "void/00000001"
    assert decode(void.value, VoidEvent) == VoidEvent(
        "admin", "site lost", machines[0].node, missing_nodes
    )
    with pytest.raises(GuardError):
        await call(machines[2], "append", create_records(1), [void.key])
    machines[2].crash()
    machines[2].boot()  # The waiver covered only the previous boot.
    await asyncio.sleep(5)
    assert not machines[2].ledger.is_active
    with pytest.raises(UnavailableError):
        await call(machines[0], "read", [void.key])


@simulate
async def test_idle_replicas_free_their_memory_and_survive_a_power_loss(scenario):
    records = create_records(3)
    for record in records:
        await call(scenario.machines[0], "append", [record])
        await asyncio.sleep(60)
        for machine in scenario.machines:
            store = machine.ledger._store
            assert not any(store.commits.pending_rows)
            assert not store.index.cached_entries
            assert not store.fingerprints.merged
    records.append(Record("key/last", b"", 0.0))
    await call(scenario.machines[0], "append", records[-1:])
    for machine in scenario.machines[:3]:
        machine.crash(is_power_loss=True)
        assert machine.disk.image.list_keys("key/") == [record.key for record in records]


@simulate
async def test_expedited_operations_wait_for_no_ordinary_batch(scenario):
    machine, loop, round_trip_seconds = scenario.machines[0], asyncio.get_running_loop(), 0.1
    machine.world.network.draw_latency = lambda: round_trip_seconds / 2

    async def start_ordinary_appends():
        for record in create_records(500, "ordinary/"):
            call(machine, "append", [record])
            await asyncio.sleep(0.005)

    async def time_expedited_appends():
        durations = []
        with machine.ledger.expedite_operations():
            for index, record in enumerate(create_records(10)):
                await asyncio.sleep(0.01 * index)
                start_time = loop.time()
                await machine.ledger.append([record])
                durations.append(loop.time() - start_time)
        return max(durations)

    traffic = asyncio.create_task(start_ordinary_appends())
    await asyncio.sleep(0.5)
    assert await machine.process.create_task(time_expedited_appends()) < 1.1 * round_trip_seconds
    await traffic
