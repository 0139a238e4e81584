"""A congested gateway admits a submission that its client has retried for a long time."""

import asyncio
import itertools

from consentry.model.errors import OverloadedError
from consentry.runs.window import ReportCongestion
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import REQUESTER
from tests.support.simulator.runner import run_simulation


async def is_admitted(workload, machine, idempotency_key):
    call = machine.services.gateway.submit(ANALYST, workload.create_draft(), idempotency_key)
    try:
        await machine.process.create_task(call)
    except OverloadedError:
        return False
    return True


def test_congestion_at_a_peer_refuses_a_submission_only_briefly():
    async def run_scenario():
        async with start_workload(0, [REQUESTER]) as workload:
            gateway, peer, _ = workload.world.list_machines(REQUESTER)
            for refusal_count in itertools.count():
                assert refusal_count < 50
                peer.process.run(peer.transport.call, gateway.node, ReportCongestion())
                await asyncio.sleep(0.5)
                assert not await is_admitted(workload, gateway, f"new_{refusal_count}")
                if await is_admitted(workload, gateway, "retried"):
                    break

    run_simulation(run_scenario())


def test_retried_submission_precedes_newer_ones():
    async def run_scenario():
        async with start_workload(0) as workload:
            [gateway] = workload.world.list_machines(REQUESTER)
            window = gateway.services.gateway._coordinator._window
            entries = [window.add_run() for _ in range(3)]
            await asyncio.sleep(3)
            entries[0].report_approval()  # The window shrinks to one run.
            await asyncio.sleep(3.5)
            assert not await is_admitted(workload, gateway, "retried")
            admitted_keys = []

            async def submit_with_key(key):
                if await is_admitted(workload, gateway, key):
                    admitted_keys.append(key)

            for key in ("new_1", "new_2", "retried"):
                workload.start(submit_with_key(key))
                await asyncio.sleep(0.1)
            for entry in entries:
                entry.remove()
            await asyncio.sleep(5)
            assert admitted_keys[0] == "retried"

    run_simulation(run_scenario())
