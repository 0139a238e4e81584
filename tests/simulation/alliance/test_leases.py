"""Only a client that sends no receipt makes a revocation wait, and only until its lease expires."""

import asyncio

import pytest

from consentry.consent.permits.open_permits import PERMIT_GROUP
from consentry.protocol.leases import LEASE_SECONDS, LEASE_WAIT_SECONDS
from tests.simulation.alliance.test_coverage import get_machine, open_fetch, revoke_scope
from tests.support.simulator.alliance.clients import ProxiedConnection
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

ROUND_TRIPS_SECONDS = 0.25  # Bounds the messages and syncs of one revocation


async def start_download(workload, read_seconds, sends_receipt):
    analyst = await workload.run_analysis(workload.create_draft(), 0)
    arguments = workload.world, ANALYST, REQUESTER, analyst.status.run_id, read_seconds
    connection = ProxiedConnection(*arguments, sends_receipt=sends_receipt)
    return workload.start(connection.fetch_result(get_machine(workload, REQUESTER)))


@pytest.mark.parametrize("read_seconds", [0.001, 100.0], ids=["finished", "unfinished"])
@pytest.mark.parametrize("sends_receipt", [False, True])
def test_revocation_waits_for_the_receipt_or_the_expiry(read_seconds, sends_receipt):
    async def measure_revocation():
        async with start_workload(0) as workload:
            await start_download(workload, read_seconds, sends_receipt)
            await asyncio.sleep(0.3)
            started_at = workload.world.loop.now
            await revoke_scope(get_machine(workload, OWNERS[0]), SCOPE)
            return workload.world.loop.now - started_at

    seconds = run_simulation(measure_revocation())
    if sends_receipt:
        assert seconds < ROUND_TRIPS_SECONDS
    else:
        assert LEASE_SECONDS - 0.3 < seconds < LEASE_WAIT_SECONDS + ROUND_TRIPS_SECONDS


def test_slow_download_finishes_and_its_permits_close_without_a_receipt():
    async def run_scenario():
        async with start_workload(0, [REQUESTER]) as workload:
            assert await (await start_download(workload, 5.0, sends_receipt=False))
            assert workload.world.counts["lease renewals"] > 2
            await asyncio.sleep(122)
            assert not get_machine(workload, OWNERS[0]).ledger.list_open_local(PERMIT_GROUP)

    run_simulation(run_scenario())


def test_download_pauses_from_the_expiry_until_the_client_has_a_valid_lease():
    async def read_with_late_renewal(fetch, leases):
        lease_id = leases.create_lease(fetch, asyncio.get_running_loop().time()).lease_id
        await asyncio.sleep(LEASE_WAIT_SECONDS)
        read = asyncio.create_task(fetch.read_chunk())
        for is_paused in (True, False):
            await asyncio.sleep(2)
            assert not read.done()
            await leases.renew_lease(lease_id, is_paused)
        assert await asyncio.wait_for(read, 2)

    async def run_scenario():
        async with start_workload(0) as workload:
            fetch = await open_fetch(
                workload, await workload.run_analysis(workload.create_draft(), 0)
            )
            gateway = get_machine(workload, REQUESTER)
            await gateway.process.create_task(
                read_with_late_renewal(fetch, gateway.services.leases)
            )

    run_simulation(run_scenario())
