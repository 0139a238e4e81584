"""Operations wait for each other only while the nodes are short of CPU time."""

import asyncio
from contextlib import nullcontext

from consentry.ledger.messages import LedgerBatch
from tests.simulation.ledger.test_operations import call, create_records, simulate

OPERATION_COUNT = 100
ARRIVAL_INTERVAL_SECONDS = 0.061


async def starve_machines(machines):
    """Let each machine run only once in 60 ms."""
    while True:
        for machine in machines:
            machine.pause()
        await asyncio.sleep(0.059)
        for machine in machines:
            machine.resume()
        await asyncio.sleep(0.001)


async def count_batches(scenario, is_starved, is_expedited=False, is_sequential=False):
    """Return how many batches of appends node 1 receives from node 0."""
    coordinator, replica = scenario.machines[:2]
    batches = []

    def observe(caller, callee, request):
        if isinstance(request, LedgerBatch) and request.operations and callee == replica.node:
            batches.append(request)

    scenario.world.network.request_observers.append(observe)
    starvation = asyncio.ensure_future(starve_machines(scenario.machines if is_starved else []))
    calls = []
    with coordinator.ledger.expedite_operations() if is_expedited else nullcontext():
        for record in create_records(OPERATION_COUNT):
            calls.append(asyncio.ensure_future(call(coordinator, "append", [record])))
            await (calls[-1] if is_sequential else asyncio.sleep(ARRIVAL_INTERVAL_SECONDS))
        await asyncio.gather(*calls)
    starvation.cancel()
    for machine in scenario.machines:
        machine.resume()
    return len(batches)


@simulate
async def test_starved_nodes_share_batches(scenario):
    assert await count_batches(scenario, is_starved=True) < OPERATION_COUNT / 2


@simulate
async def test_expedited_operations_do_not_wait(scenario):
    assert await count_batches(scenario, is_starved=True, is_expedited=True) > 0.8 * OPERATION_COUNT


@simulate
async def test_slow_disks_do_not_make_operations_wait(scenario):
    for machine in scenario.machines:
        machine.disk.get_sync_delay = lambda: 0.055
    assert await count_batches(scenario, is_starved=False) > 0.8 * OPERATION_COUNT


@simulate
async def test_operation_does_not_wait_while_no_other_is_open(scenario):
    start_time = scenario.world.loop.now
    await count_batches(scenario, is_starved=True, is_sequential=True)
    assert scenario.world.loop.now - start_time < OPERATION_COUNT * 0.15
