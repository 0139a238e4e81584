"""What a member reports and keeps despite an unreadable file, a wrong clock or a restore."""

import asyncio
from unittest.mock import patch

import pytest

from consentry.consent.approval.reviews import REVIEW_GROUP
from consentry.consent.audit.trail import AuditLog
from consentry.ledger.archive.reader import ArchiveFileError
from consentry.wire.records import ReviewRecord
from tests.simulation.alliance.test_coverage import get_machine, open_fetch
from tests.simulation.alliance.test_revocation_statuses import list_revocations
from tests.support.simulator.alliance.restores import force_recovery, take_snapshot
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.users import OFFICER
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]


def test_audit_log_reads_locally_unreadable_records_from_peers():
    async def run_scenario():
        async with start_workload(0, [OWNER]) as workload:
            await workload.run_analysis(workload.create_draft())
            await asyncio.sleep(30)
            machine = get_machine(workload, OWNER)
            audit = AuditLog(None, machine.ledger, None)
            expected = await machine.process.create_task(audit.list_records(OFFICER))
            assert expected
            with patch.object(machine.ledger, "get_local", side_effect=ArchiveFileError("digest")):
                assert await machine.process.create_task(audit.list_records(OFFICER)) == expected

    run_simulation(run_scenario())


def test_clock_that_is_ahead_closes_no_pending_review():
    async def run_scenario():
        async with start_workload(0) as workload:
            machine = get_machine(workload, OWNER)
            reviews = machine.services.reviews
            now = reviews._resources.environment.get_time()
            records = [
                reviews._resources.create_record(
                    f"review/{digit * 64}/0", ReviewRecord("", expires_at), group=REVIEW_GROUP
                )
                for digit, expires_at in [("a", now - 600), ("b", now + 3600)]
            ]
            await machine.process.create_task(machine.ledger.append(records))
            machine.jump_clock(7200)
            await machine.process.create_task(reviews._close_expired_reviews())
            machine.jump_clock(-7200)
            assert machine.ledger.list_open_local(REVIEW_GROUP) == records[1:]
            closure = reviews._resources.create_closure(records[1].key)
            await machine.process.create_task(machine.ledger.append([closure]))

    run_simulation(run_scenario())


@pytest.mark.parametrize("clock_seconds", [0, -600])
def test_restored_revocation_is_not_acknowledged_while_a_forgotten_permit_is_open(clock_seconds):
    async def run_scenario():
        async with start_workload(0, [OWNER]) as workload:
            await workload.officers[OWNER].revoke(SCOPE)
            await asyncio.sleep(30)
            snapshot = take_snapshot(workload.world, OWNER)
            await workload.officers[OWNER].reinstate(SCOPE, 0)
            await open_fetch(workload, await workload.run_analysis(workload.create_draft(), 0))
            gateway = get_machine(workload, REQUESTER)
            gateway.pause()
            for machine in snapshot:
                machine.jump_clock(clock_seconds)
            await force_recovery(snapshot)
            await asyncio.sleep(60)
            statuses = await list_revocations(workload.world.list_machines(OWNER)[1])
            gateway.resume()
            assert [item.state for item in statuses] == ["recorded"]
            assert statuses[0].waiting_for == (str(gateway.node),)
            await asyncio.sleep(10)
            statuses = await list_revocations(workload.world.list_machines(OWNER)[1])
            assert [item.state for item in statuses] == ["acknowledged"]

    run_simulation(run_scenario())
    edit = Edit(
        "consent.rollback.older_attempts:OlderAttempts.list_unconfirmed_since",
        "marker_key in stored",
        "True",
    )
    with apply_mutation([edit]), pytest.raises(AssertionError):
        run_simulation(run_scenario())
