"""An acknowledgment bounds the times of the releases before it, even if the clocks go back."""

import asyncio
import io

import pytest

from consentry.client.audit_verification import InvalidExportError, verify_export
from consentry.consent.audit.trail import AuditLog
from consentry.consent.permits.releases import ReleaseLog
from consentry.wire.consent import Scope
from tests.simulation.membership.test_keys import OWNER, start_alliance
from tests.support.audit_trail import AUDITOR
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.users import Analyst
from tests.support.simulator.alliance.workload import REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation


async def read_export(machine):
    log = AuditLog(machine.environment, machine.ledger, machine.signer)
    return b"".join([chunk async for chunk in log.iter_export(AUDITOR)])


async def revoke_after_clock_step(node_count):
    workload = await start_alliance(0, {OWNER: node_count})
    world, analyst = workload.world, await workload.run_analysis(workload.create_draft())
    for machine in world.list_machines(OWNER):
        machine.jump_clock(-1800)
    await asyncio.sleep(10)
    await workload.officers[OWNER].revoke(Scope("contract", analyst.status.contract_id))
    export = await call_any_node(world, OWNER, read_export)
    members = [identity.info for identity in world.identities.values()]
    assert verify_export(io.BytesIO(export), members).release_count


@pytest.mark.parametrize("node_count", [1, 3])
def test_export_verifies_after_the_clocks_were_set_back(node_count):
    run_simulation(revoke_after_clock_step(node_count))
    target = "consent.invalidation.revocations:Revocations._resume"
    edit = Edit(target, "item.time for item in last", "now for item in last")
    with apply_mutation([edit]), pytest.raises(InvalidExportError, match="later than every"):
        run_simulation(revoke_after_clock_step(node_count))


async def log_release_after_a_missed_revocation(monkeypatch):
    """A node is cut off before it logs a release, and crashes before it records the refusal."""
    workload = await start_alliance(0, {OWNER: 3})
    world, open_releases, senders = workload.world, ReleaseLog.open_releases, asyncio.Queue()

    async def delay_release(log, releases, *arguments):
        sender = releases[0].record.sender
        if sender.member == OWNER:
            senders.put_nowait(sender)
            await asyncio.sleep(60)
        return await open_releases(log, releases, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(ReleaseLog, "open_releases", lambda *a: asyncio.shield(delay_release(*a)))
        analyst = Analyst(world, REQUESTER)
        await analyst.submit(workload.create_draft())
        sender = await senders.get()
        world.network.get_extra_delay = lambda source, destination, request, is_reply: (
            1e6 if sender in (source, destination) else 0.0
        )
        await workload.officers[OWNER].revoke(Scope("contract", analyst.status.contract_id))
        await asyncio.sleep(61)
    world.machines[sender].crash()
    world.network.get_extra_delay = None
    await world.boot_all()
    await asyncio.sleep(120)
    export = await call_any_node(world, OWNER, read_export)
    verify_export(io.BytesIO(export), [identity.info for identity in world.identities.values()])


def test_export_verifies_with_a_late_release_that_never_started(monkeypatch):
    run_simulation(log_release_after_a_missed_revocation(monkeypatch))
    target = "client.audit_verification:_ReleaseVerifier._verify_time"
    edit = Edit(target, "self._has_one_node or", "True or")
    with apply_mutation([edit]), pytest.raises(InvalidExportError, match="later than every"):
        run_simulation(log_release_after_a_missed_revocation(monkeypatch))
