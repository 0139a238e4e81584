"""One reset of the connection that a gateway's fetches share causes no cycle of resets."""

import asyncio
import contextlib
from functools import partial
from unittest import mock

import pytest

from consentry.escrow.messages import OpenDelivery, ReadDelivery
from consentry.model.errors import OverloadedError, UnavailableError
from consentry.model.identity import NodeId
from consentry.node.api.download_budget import DownloadBudget
from consentry.transport.connection import BACKLOG_BYTES_MAX
from consentry.wire.storage import RESULT_CHUNK_BYTES
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


async def read_result(gateway, run_id, on_open=lambda: None):
    """Fetch like a client that never abandons a download."""

    async def read_chunks():
        fetch_id = gateway.environment.create_id()
        fetch = await gateway.services.deliveries.open_fetch(
            ANALYST, run_id, fetch_id, lambda: None
        )
        on_open()
        with contextlib.closing(fetch):
            while await fetch.read_chunk():
                await asyncio.sleep(0.005)  # A reset may also fall between two requests.

    await gateway.process.create_task(read_chunks())


@pytest.mark.parametrize("replicated_members", [(), (ESCROW,)])
def test_resets_end_while_fetches_overlap(replicated_members):
    async def run_scenario():
        async with start_workload(0, replicated_members) as workload:
            world, fetch_count, reset_fetch_counts = workload.world, 0, []
            analyst = await workload.run_analysis(workload.create_draft())
            [gateway], reset_deliveries = (
                world.list_machines(REQUESTER),
                world.network.reset_deliveries,
            )

            def record_reset(*arguments):
                reset_fetch_counts.append(fetch_count)
                reset_deliveries(*arguments)

            async def fetch_repeatedly():
                nonlocal fetch_count
                while fetch_count < 300:
                    with contextlib.suppress(UnavailableError):
                        await read_result(gateway, analyst.status.run_id)
                    fetch_count += 1
                    for escrow in world.list_machines(ESCROW) if fetch_count == 50 else ():
                        gateway.transport.reset_deliveries(escrow.node)

            world.network.reset_deliveries = record_reset
            await asyncio.gather(*(fetch_repeatedly() for _ in range(20)))
            assert 50 <= max(reset_fetch_counts) < 150

    run_simulation(run_scenario())


def test_fetch_whose_stream_has_ended_resets_nothing():
    async def run_scenario():
        async with start_workload(0) as workload:
            [gateway], network = workload.world.list_machines(REQUESTER), workload.world.network
            analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)
            reset = partial(gateway.transport.reset_deliveries, NodeId(ESCROW, 0))
            with mock.patch.object(network, "reset_deliveries", wraps=network.reset_deliveries):
                await read_result(gateway, analyst.status.run_id, on_open=reset)
                await asyncio.sleep(1)
                assert network.reset_deliveries.call_count == 1

    run_simulation(run_scenario())


def time_fetches(fetch_count, get_chunk_delay):
    """Return the seconds that concurrent fetches take, and the number of their deliveries."""

    async def run_scenario():
        async with start_workload(0) as workload:
            world, requests = workload.world, []
            analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)
            [gateway], started_at = world.list_machines(REQUESTER), world.loop.now

            def get_extra_delay(source, destination, request, is_reply):
                if not is_reply or not isinstance(request, OpenDelivery | ReadDelivery):
                    return 0.0
                requests.append(request)
                return get_chunk_delay(world.loop.now)

            world.network.get_extra_delay = get_extra_delay
            fetches = (read_result(gateway, analyst.status.run_id) for _ in range(fetch_count))
            await asyncio.gather(*fetches)
            delivery_count = sum(isinstance(request, OpenDelivery) for request in requests)
            return world.loop.now - started_at, delivery_count

    return run_simulation(run_scenario())


@pytest.mark.parametrize("fetch_count", [32, 128])
def test_chunks_that_queue_on_a_slow_link_are_delivered_once(fetch_count):
    idle_time, chunk_seconds = 0.0, 4

    def enqueue_chunk(now):
        nonlocal idle_time
        idle_time = max(idle_time, now) + chunk_seconds
        assert (idle_time - now) / chunk_seconds * RESULT_CHUNK_BYTES < BACKLOG_BYTES_MAX
        return idle_time - now

    assert time_fetches(fetch_count, enqueue_chunk)[1] == fetch_count


def test_chunk_of_a_node_that_sends_none_is_requested_again_after_a_minute():
    delays = iter([600.0])
    seconds, delivery_count = time_fetches(1, lambda now: next(delays, 0.0))
    assert delivery_count == 2
    assert 60 <= seconds < 65


@pytest.mark.xfail(strict=True, raises=OverloadedError, reason="it stays reserved until the end")
def test_downloads_that_wait_for_new_permits_hold_no_memory():
    async def run_scenario():
        async with start_workload(0) as workload, contextlib.AsyncExitStack() as stack:
            world, budget, fetches = workload.world, DownloadBudget(0), []
            analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)
            [gateway], [owner] = world.list_machines(REQUESTER), world.list_machines(OWNERS[0])
            open_fetch = partial(
                gateway.services.deliveries.open_fetch,
                ANALYST,
                analyst.status.run_id,
                reset_client=lambda: None,
                reserve_memory=lambda: stack.enter_async_context(budget.admit_download("analyst")),
            )

            async def read_chunks(fetch):
                with contextlib.closing(fetch), contextlib.suppress(UnavailableError):
                    while await fetch.read_chunk():
                        pass

            for _ in range(32):  # One user's share
                opening = open_fetch(gateway.environment.create_id())
                fetches.append(await gateway.process.create_task(opening))
            owner.pause()
            stack.callback(owner.resume)
            gateway.transport.reset_deliveries(NodeId(ESCROW, 0))
            reads = [gateway.process.create_task(read_chunks(fetch)) for fetch in fetches]
            await asyncio.sleep(0.5)
            assert not any(read.done() for read in reads)
            await budget.wait_for_capacity("analyst")

    run_simulation(run_scenario())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it resets the shared connection")
def test_abandoned_fetch_repeats_no_other_delivery():
    """A client with one URL abandons a download that has had no bytes for 5 s."""

    async def run_scenario():
        async with start_workload(0) as workload:
            world, requests = workload.world, []
            analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)
            [gateway] = world.list_machines(REQUESTER)
            world.network.request_observers.append(lambda _, __, item: requests.append(item))
            world.network.get_extra_delay = lambda source, destination, request, is_reply: (
                10.0 if is_reply and isinstance(request, OpenDelivery) else 0.0
            )
            abandoned, other = (
                asyncio.create_task(read_result(gateway, analyst.status.run_id)) for _ in range(2)
            )
            await asyncio.sleep(5)
            abandoned.cancel()
            await other
            assert sum(isinstance(request, OpenDelivery) for request in requests) == 2

    run_simulation(run_scenario())
