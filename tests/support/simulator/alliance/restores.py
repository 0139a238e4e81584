"""Restores and rollbacks of a whole member, and wrong clocks."""

import asyncio

from consentry.consent.rollback.witnessed_revocations import GetRevocationLists
from consentry.wire.consent import Scope
from consentry.wire.holds import EndHoldRequest
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.users import OFFICER, Analyst
from tests.support.simulator.alliance.workload import REQUESTER

SCOPE = Scope("purpose", "fraud")
_HOLD_SECONDS = 10.0


def take_snapshot(world, member):
    return {machine: machine.disk.image for machine in world.list_machines(member)}


def withhold_revocation_lists(world):
    """Until their next boot, no peer restores a revocation, so only the hold protects it."""
    for machine in world.machines.values():
        machine.transport.dispatcher._handlers[GetRevocationLists] = lambda *_: ()


def roll_back(snapshot):
    for machine, image in snapshot.items():
        machine.restore(image)
    for machine in snapshot:
        machine.boot()


async def force_recovery(snapshot):
    """Start all nodes but one from `snapshot`, and end their wait for the remaining one."""
    missing, *others = snapshot
    missing.crash()
    roll_back({machine: snapshot[machine] for machine in others})
    await asyncio.sleep(0.2)
    await others[0].process.create_task(others[0].ledger.end_recovery_wait("admin", "test"))


def get_hold(world, member):
    return call_any_node(world, member, lambda machine: machine.services.hold.get_status(), 5.0)


async def end_hold(world, member):
    status = await get_hold(world, member)
    world.require(status.is_held, "liveness", f"{member} is not on hold")
    request = EndHoldRequest(status.hold_id, status.policy_version)
    await call_any_node(
        world, member, lambda machine: machine.services.hold.end_hold(OFFICER, request)
    )


async def submit_during_hold(workload, **fields):
    """Return the analyst of a new run, once a member that is not held would have served it."""
    analyst = Analyst(workload.world, REQUESTER)
    await analyst.submit(workload.create_draft(**fields))
    await asyncio.sleep(_HOLD_SECONDS)
    return analyst


async def run_rollback(workload, snapshot):
    """Lose a revocation with all of an owner's disks. No covered flow may follow."""
    world, member = workload.world, next(iter(snapshot)).node.member
    officer = workload.officers[member]
    world.counts["rollbacks"] += 1
    await officer.revoke(SCOPE)
    roll_back(snapshot)
    for analyst in workload.analysts:
        if analyst.status.state == "ready":
            workload.start(analyst.fetch_result(REQUESTER))
    for _ in range(2):  # The first contract may be older than the hold.
        await submit_during_hold(workload)
    await officer.revoke(SCOPE)
    await end_hold(world, member)
