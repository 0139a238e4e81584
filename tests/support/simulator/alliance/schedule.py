"""One seeded schedule of analyses, revocations and faults on an alliance of four members."""

import asyncio
from random import Random

from tests.support.simulator.alliance.alliance import Alliance, use_hash_signatures
from tests.support.simulator.alliance.dishonest import DishonestRequester
from tests.support.simulator.alliance.outages import run_outage, wait_for_closed_permits
from tests.support.simulator.alliance.restores import run_rollback, take_snapshot
from tests.support.simulator.alliance.step_checker import check_recorded_pieces
from tests.support.simulator.alliance.workload import MEMBERS, OWNERS, RETAINING_POLICY, Workload
from tests.support.simulator.faults import FaultInjector

FAULT_SECONDS_MAX = 15.0
# After the faults stop, every run, fetch and revocation must end within this time.
LIVENESS_SECONDS = 180.0
# Bytes that are still buffered when the last call returns are checked during this time.
_SETTLING_SECONDS = 3.0
_RETENTION_PROBABILITY = 0.3
_OUTAGE_PROBABILITY = 0.05
_ROLLBACK_PROBABILITY = 0.1


async def _wait_for_tasks(workload):
    while pending := [task for task in workload.tasks if not task.done()]:
        await asyncio.wait(pending, return_when=asyncio.FIRST_EXCEPTION)
        for task in workload.tasks:
            if task.done():
                task.result()


async def finish_workload(workload, injector=None):
    """Stop the faults, then check liveness and durability."""
    world = workload.world
    completion = asyncio.ensure_future(_wait_for_tasks(workload))
    await asyncio.wait([completion], timeout=FAULT_SECONDS_MAX)
    workload.is_stopped = True
    if injector is not None:
        injector.stop()
    await world.boot_all()
    await world.wait_for(completion, LIVENESS_SECONDS, "a run, fetch or revocation")
    await asyncio.sleep(_SETTLING_SECONDS)
    for officer in workload.officers.values():
        workload.start(officer.verify_durability())
    for analyst in workload.analysts:
        workload.start(analyst.refresh_status(0.0))
    await world.wait_for(_wait_for_tasks(workload), LIVENESS_SECONDS, "the final reads")


async def run_schedule(seed):
    random = Random(seed)
    node_counts = {member: random.choice([1, 1, 3, 3, 3, 5]) for member in MEMBERS}
    with use_hash_signatures():
        world = Alliance(seed, node_counts)
        world.has_proxies = seed % 3 == 2
        world.is_upgrading = seed % 4 == 3
        world.loop.trace(node_counts)
        if random.random() < 0.3:
            world.enlarge_tables(OWNERS)
            if random.random() < 0.2:
                world.engine_versions[random.choice(list(world.machines))] = "2"
        workload = Workload(world)
        await workload.set_up()
        for owner in OWNERS:
            if random.random() < _RETENTION_PROBABILITY:
                await workload.officers[owner].apply_policy(RETAINING_POLICY)
        snapshot = take_snapshot(world, random.choice(OWNERS))
        injector = FaultInjector(world, random.choice([100, 400, 2000]))
        if random.random() < 0.25:
            DishonestRequester(workload, attack_count=4, attack_probability=0.3)
        workload.start_random_actions()
        if random.random() < _OUTAGE_PROBABILITY:
            await asyncio.sleep(random.choice([0.1, 1.0, 8.0]) * random.random())
            await run_outage(workload)
        await finish_workload(workload, injector)
        await wait_for_closed_permits(world, LIVENESS_SECONDS)
        await check_recorded_pieces(world)
        if random.random() < _ROLLBACK_PROBABILITY and world.checker.dishonest_member is None:
            await world.wait_for(run_rollback(workload, snapshot), LIVENESS_SECONDS, "a hold")
            await world.wait_for(_wait_for_tasks(workload), LIVENESS_SECONDS, "a refusal")
    world.counts["steps"] = world.loop.step_count
    return world.counts
