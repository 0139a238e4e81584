"""One reset of the connection that a gateway's fetches share causes no cycle of resets."""

import asyncio
import contextlib
from functools import partial
from unittest import mock

import pytest

from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import ESCROW, REQUESTER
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
