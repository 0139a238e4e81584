"""Long outages of a whole member, while clients wait for their results."""

import asyncio
from collections import Counter

from consentry.consent.permits.open_permits import PERMIT_GROUP, decode_permit
from tests.support.simulator.alliance.workload import ESCROW, MEMBERS, REQUESTER

_CLIENT_COUNT = 2
_PERIOD_SECONDS = 5.0
# Far below the issuer's own limit: the holders must stop asking, not merely be refused.
_OPEN_COUNT_MAX = 64  # Per run and holder


def list_open_permits(machine):
    return [decode_permit(record) for record in machine.ledger.list_open_local(PERMIT_GROUP)]


def _verify_permit_counts(world):
    for machine in world.machines.values():
        if machine.is_serving and not machine.disk.is_full:
            attempts = (permit.attempt for permit in list_open_permits(machine))
            counts = Counter((attempt.run_id, attempt.holder) for attempt in attempts)
            is_bounded = max(counts.values(), default=0) <= _OPEN_COUNT_MAX
            world.require(is_bounded, "liveness", f"{machine.node} has the open permits {counts}")


async def run_outage(workload, member=None, duration_seconds=None):
    """Crash, pause or cut off a majority of `member`, or all its nodes, and then undo that."""
    world, random = workload.world, workload.random
    member = member or random.choice([ESCROW, ESCROW, *MEMBERS])
    duration_seconds = duration_seconds or random.choice([20, 40, 90])
    machines = world.list_machines(member)
    machines = random.sample(machines, random.choice([len(machines) // 2 + 1, len(machines)]))
    kind = random.choice(["crash", "pause", "cut"])
    nodes = [machine.node for machine in machines]
    links = [(a, b) for a in world.machines for b in world.machines if (a in nodes) != (b in nodes)]
    world.counts["long outages"] += 1
    world.loop.trace("outage:", kind, *nodes)
    fetching = []
    for _ in range(int(duration_seconds / _PERIOD_SECONDS)):
        # Repeated, because the end of another fault may have undone it.
        if kind == "cut":
            world.network.cut_links.update(links)
            world.network.report_change()
        else:
            for machine in machines:
                getattr(machine, kind)()
        for analyst in workload.analysts:
            if analyst not in fetching and analyst.status is not None:
                fetching.append(analyst)
                for _ in range(_CLIENT_COUNT):
                    workload.start(analyst.fetch_result(REQUESTER))
        await asyncio.sleep(_PERIOD_SECONDS)
        _verify_permit_counts(world)
    world.network.cut_links.difference_update(links)
    for machine in machines:
        machine.resume()
        machine.boot()


async def wait_for_closed_permits(world, timeout_seconds):
    """Require that, without any revocation, no running node has an open permit in time."""
    deadline = world.loop.now + timeout_seconds
    for machine in world.machines.values():
        while machine.is_serving and (permits := list_open_permits(machine)):
            message = f"{machine.node} still has the open permits {[item.key for item in permits]}"
            world.require(world.loop.now < deadline, "liveness", message)
            await asyncio.sleep(1.0)
