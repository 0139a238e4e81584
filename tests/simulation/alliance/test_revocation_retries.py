"""The retries and copies of a slow revocation do not repeat its work."""

import asyncio
from contextlib import suppress
from unittest import mock

import pytest

from consentry.consent.invalidation.invalidator import Invalidator
from consentry.ledger.messages import LedgerBatch
from consentry.model.errors import RevocationPendingError
from tests.simulation.alliance.test_coverage import get_machine, open_fetch
from tests.support.simulator.alliance.clients import create_outcome
from tests.support.simulator.alliance.scenarios import SCOPE, delay_requests, start_workload
from tests.support.simulator.alliance.users import OFFICER
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]
REVOCATIONS = "consent.invalidation.revocations:Revocations"


@pytest.fixture
def record_change():
    """Each call lists the open permits, and is followed by a witness to every peer."""
    method = Invalidator._record_change
    with mock.patch.object(Invalidator, "_record_change", autospec=True, side_effect=method) as spy:
        yield spy


def send_copy(machine, timeout_seconds=30.0, key="key"):
    outcome, revocations = create_outcome(machine, key), machine.services.revocations
    return machine.process.create_task(
        revocations.revoke(
            OFFICER, SCOPE, "", timeout_seconds, key, is_in_advance=True, outcome=outcome
        )
    )


def test_call_returns_the_result_of_a_request_that_ended_after_the_previous_call(record_change):
    async def run_scenario():
        async with start_workload(0, [OWNER]) as workload:
            machine = workload.world.list_machines(OWNER)[0]
            with pytest.raises(RevocationPendingError):
                await send_copy(machine, 0)
            await asyncio.sleep(10)
            delay_requests(workload, LedgerBatch)  # No ledger round can end in time.
            assert (await send_copy(machine, 0.1)).state == "acknowledged"
            assert not machine.services.revocations._requests
            delay_requests(workload)

    run_simulation(run_scenario())
    assert record_change.call_count == 1


def test_copies_of_an_acknowledged_revocation_list_no_permits(record_change):
    async def run_scenario():
        async with start_workload(0, [OWNER]) as workload:
            for machine in workload.world.list_machines(OWNER) * 2:
                status = await send_copy(machine)
                assert (status.state, status.generation) == ("acknowledged", 0)
                await asyncio.sleep(2)

    run_simulation(run_scenario())
    assert record_change.call_count == 1


def test_other_nodes_do_not_resume_a_revocation_that_slow_rounds_delay(record_change):
    async def run_scenario():
        async with start_workload(0, [OWNER]) as workload:
            machine = workload.world.list_machines(OWNER)[-1]
            workload.world.network.get_extra_delay = lambda *arguments: 0.25
            await send_copy(machine)
            await asyncio.sleep(30)

    run_simulation(run_scenario())
    assert record_change.call_count == 1


def test_copies_of_an_unacknowledged_revocation_wait_for_its_permits():
    async def count_acknowledged_copies():
        async with start_workload(0) as workload:
            owner, gateway = get_machine(workload, OWNER), get_machine(workload, REQUESTER)
            await send_copy(owner, key="earlier")
            await workload.officers[OWNER].reinstate(SCOPE, 0)
            await open_fetch(workload, await workload.run_analysis(workload.create_draft(), 0))
            gateway.pause()
            acknowledged_count = 0
            for _ in range(2):
                with suppress(RevocationPendingError):
                    await send_copy(owner, 3.0)
                    acknowledged_count += 1
            gateway.resume()
            await send_copy(owner)
            return acknowledged_count

    assert run_simulation(count_acknowledged_copies()) == 0
    edit = Edit(f"{REVOCATIONS}._is_acknowledged", "ledger.get_local(key) is None", "False")
    with apply_mutation([edit]):
        assert run_simulation(count_acknowledged_copies()) == 2
