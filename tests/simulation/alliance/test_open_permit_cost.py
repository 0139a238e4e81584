"""What a member spends on the open permits of other, waiting runs."""

import asyncio
from unittest import mock

import pytest

from consentry.consent.invalidation import dependents
from consentry.consent.messages import ProbeHolder, ReportAttempts, StopAttempts
from consentry.consent.permits.issued import SWEEP_INTERVAL_SECONDS
from consentry.consent.permits.open_permits import PERMIT_GROUP, get_permit_key
from consentry.ledger.interface import Record
from consentry.model.encoding import compute_digest, encode
from consentry.wire.consent import Scope
from consentry.wire.records import PermitRecord, ScopeGeneration
from tests.simulation.alliance.test_backlog_cost import append_records
from tests.simulation.alliance.test_coverage import get_machine
from tests.simulation.alliance.test_pending_runs import count_requests
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import OFFICER
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]


def get_attempts(machine):
    return machine.services.revocations._older_attempts._attempts


async def open_permit(workload, holder, approver, index):
    """Register an attempt at `holder`, and return it with its permit's record."""

    attempts = get_attempts(holder)

    async def stop_attempt():
        attempts.remove_attempt(held)

    contract_id = compute_digest(index)
    held = attempts.register_attempt(
        [approver.node],
        stop_attempt,
        kind="execution",
        contract_id=contract_id,
        run_id=f"{REQUESTER}.{index}",
        slot=0,
        escrow=ESCROW,
    )
    permit = PermitRecord(held.attempt, (ScopeGeneration(Scope("contract", contract_id), 0),))
    key, now = get_permit_key(held.attempt_id, "0"), approver.environment.get_time()
    await append_records(workload, [Record(key, encode(permit), now, PERMIT_GROUP)])
    return held


@pytest.mark.parametrize("permit_count", [10, 100])
def test_revocation_of_a_contract_decodes_only_its_permits(permit_count):
    async def run_scenario():
        async with start_workload(0) as workload:
            owner, holder = get_machine(workload, OWNER), get_machine(workload, ESCROW)
            attempts = [await open_permit(workload, holder, owner, i) for i in range(permit_count)]
            scope = Scope("contract", attempts[5].attempt.contract_id)
            with mock.patch.object(dependents, "decode", wraps=dependents.decode) as decode:
                await owner.process.create_task(
                    owner.services.revocations.revoke(OFFICER, scope, is_in_advance=True)
                )
            assert decode.call_count == 1
            assert [held for held in attempts if held.removed.is_set()] == [attempts[5]]
            for held in attempts:
                await held.stop()
            await asyncio.sleep(15)

    run_simulation(run_scenario())


@pytest.mark.parametrize("permit_count", [10, 100])
def test_waiting_attempts_of_a_holder_share_their_heartbeats_and_sweeps(permit_count):
    async def run_scenario():
        async with start_workload(0, [OWNER]) as workload:
            machines, holder = workload.world.list_machines(OWNER), get_machine(workload, ESCROW)
            attempts, watches = [], []
            for index in range(permit_count):
                held = await open_permit(workload, holder, machines[index % len(machines)], index)
                attempts.append(held)
                watches.append(
                    holder.process.create_task(get_attempts(holder).watch_approvers(held))
                )
                await asyncio.sleep(15 / permit_count)
            await asyncio.sleep(15)
            counts = await count_requests(workload.world, 12 * SWEEP_INTERVAL_SECONDS)
            for held, watch in zip(attempts, watches, strict=True):
                watch.cancel()
                await held.stop()
            await asyncio.sleep(3 * SWEEP_INTERVAL_SECONDS)
            assert not machines[0].ledger.list_open_local(PERMIT_GROUP)
            return counts

    counts = run_simulation(run_scenario())
    assert counts[StopAttempts] == 0
    assert 0 < counts[ReportAttempts] <= 13
    assert 0 < counts[ProbeHolder] <= 13
