"""Scenarios in which a proxy holds a result, and the mutations that they detect."""

import asyncio

from consentry.consent.rollback.older_attempts import StopOlderAttempts
from consentry.escrow.messages import OpenDelivery
from consentry.protocol.leases import LEASE_WAIT_SECONDS
from tests.support.simulator.alliance.clients import ProxiedConnection
from tests.support.simulator.alliance.data import RESULT_CHUNK_COUNT
from tests.support.simulator.alliance.escrow_mutations import group_mutations
from tests.support.simulator.alliance.restores import end_hold, roll_back, take_snapshot
from tests.support.simulator.alliance.scenarios import SCOPE, delay_requests, start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.loop import NO_PROCESS
from tests.support.simulator.mutation import Edit

OWNER = OWNERS[0]


class _StalledConnection(ProxiedConnection):
    """Its proxy forwards no renewal, and the chunks just before the first lease expires."""

    def __init__(self, world, run_id):
        super().__init__(world, ANALYST, REQUESTER, run_id, 0.001)

    async def _run_renewals(self, lease_id):
        pass

    def _read(self, chunk):
        read_at = self._expires_at - 0.01 + 0.0001 * (self._world.loop.now - self._requested_at)
        self._world.loop.call_at(read_at, super()._read, chunk, context=NO_PROCESS)


async def _hold_result_during(workload, operation):
    world = workload.world
    analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)
    await asyncio.sleep(LEASE_WAIT_SECONDS)  # No wait for an earlier boot hides a missing one.
    workload.add_trigger("write", RESULT_CHUNK_COUNT, lambda _: workload.start(operation()))
    connection = _StalledConnection(world, analyst.status.run_id)
    await connection.fetch_result(world.list_machines(REQUESTER)[0])


async def revoke_while_proxy_holds_result(seed):
    """The gateway has finished the download. Under an odd `seed`, it held the request for long."""
    async with start_workload(seed) as workload:
        delay_requests(workload, OpenDelivery, seconds=seed % 2 * 8.0)
        await _hold_result_during(workload, lambda: workload.officers[OWNER].revoke(SCOPE))


async def revoke_while_client_renews_lease(seed):
    async with start_workload(seed, [REQUESTER]) as workload:
        world = workload.world
        analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)

        async def revoke_later():
            await asyncio.sleep(workload.random.uniform(0, 6))
            await workload.officers[OWNER].revoke(SCOPE)

        workload.add_trigger("write", 1, lambda _: workload.start(revoke_later()))
        arguments = world, ANALYST, REQUESTER, analyst.status.run_id, 4.0
        connection = ProxiedConnection(*arguments, renewal_delay_seconds=seed % 3 + 0.001)
        await connection.fetch_result(world.list_machines(REQUESTER)[0])


async def restart_gateway_while_proxy_holds_result(seed):
    """Under an odd `seed`, the permit is old enough for a sweep to precede the revocation."""
    async with start_workload(seed) as workload:
        [gateway] = workload.world.list_machines(REQUESTER)
        delay_requests(workload, OpenDelivery, seconds=seed % 2 * workload.random.uniform(5, 10))

        async def restart_and_revoke():
            gateway.crash()
            await workload.world.boot_all()
            await asyncio.sleep(seed % 2 * 2.0)
            await workload.officers[OWNER].revoke(SCOPE)

        await _hold_result_during(workload, restart_and_revoke)


async def forget_permit_while_proxy_holds_result(seed):
    """The gateway learns of the hold after a renewal. Under an odd `seed`, it first restarts."""
    async with start_workload(seed) as workload:
        world = workload.world
        snapshot, [gateway] = take_snapshot(world, OWNER), world.list_machines(REQUESTER)
        [owner] = snapshot
        analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)
        delay_requests(workload, StopOlderAttempts, seconds=2.5)

        async def roll_back_and_revoke():
            await owner.process.create_task(owner.services.witnesses.publish())
            roll_back(snapshot)
            if seed % 2:
                await asyncio.sleep(2.2)
                gateway.crash()
                delay_requests(workload)
                await world.boot_all()
            await workload.officers[OWNER].revoke(SCOPE)
            await end_hold(world, OWNER)

        workload.add_trigger(
            "write", RESULT_CHUNK_COUNT, lambda _: workload.start(roll_back_and_revoke())
        )
        arguments = world, ANALYST, REQUESTER, analyst.status.run_id, 3.0
        await ProxiedConnection(*arguments, renewal_delay_seconds=1.0).fetch_result(gateway)


LEASE_SCENARIOS = [
    revoke_while_proxy_holds_result,
    revoke_while_client_renews_lease,
    restart_gateway_while_proxy_holds_result,
    forget_permit_while_proxy_holds_result,
]
_ATTEMPTS = "consent.permits.attempts:Attempts"
_END = "runs.fetch:Fetch._end_after_lease"
MUTATIONS = {
    **group_mutations(
        revoke_while_proxy_holds_result,
        fetch_ends_during_lease=[Edit(_END, "self._loop.time() < expires_at", "False")],
        lease_wait_has_no_drift_margin=[Edit(_END, "LEASE_WAIT_SECONDS", "LEASE_SECONDS")],
        held_time_has_no_drift_margin=[
            Edit("protocol.leases:compute_lease_seconds", "* CLOCK_RATE_MIN", "")
        ],
        gateway_answers_during_lease=[
            Edit(f"{_ATTEMPTS}._handle_stop", "if request.boot_ids:", "if False:")
        ],
    ),
    **group_mutations(
        revoke_while_client_renews_lease,
        stopped_fetch_renews_lease=[
            Edit("runs.leases:Leases._renew_local_lease", "or fetch.is_closed", ""),
            Edit("runs.fetch:Fetch.grant_lease", "self._check_open()", "pass"),
            Edit(_END, "expires_at, self._end_after_lease", "expires_at, self.accept_receipt"),
        ],
        renewal_not_awaited=[
            Edit("runs.leases:Leases._renew_local_lease", "fetch.grant_lease(received_at)", "3.0")
        ],
    ),
    **group_mutations(
        restart_gateway_while_proxy_holds_result,
        restart_ends_lease=[Edit(f"{_ATTEMPTS}._wait_for_leases", "> 0", "> 60")],
        sweep_ends_lease_after_restart=[Edit(f"{_ATTEMPTS}._handle_stop", "> 0", "> 60")],
    ),
    **group_mutations(
        forget_permit_while_proxy_holds_result,
        hold_confirmed_after_restart=[Edit(f"{_ATTEMPTS}.stop_attempts", "=True", "=False")],
        hold_confirmed_during_lease=[
            Edit(f"{_ATTEMPTS}.stop_attempts", "_wait_for_leases(selected,", "_wait_for_leases((),")
        ],
    ),
}
