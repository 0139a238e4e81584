"""One seeded schedule of concurrent ledger operations and faults on one member."""

import asyncio
import contextlib
from collections import Counter

from consentry.ledger.interface import CLOSED_PREFIX
from consentry.model.errors import UnavailableError
from tests.support.simulator.faults import FaultInjector
from tests.support.simulator.ledger.history import CheckedHistory, get_revocation_key
from tests.support.simulator.world import World

OPERATION_COUNT = 120
QUIESCENCE_SECONDS = 60


def _draw_operation(random, history, ledger, index):
    # Neighboring operations share their keys, so that they race.
    group_number = max(0, index // 12 - random.choice([0, 0, 0, 1]))
    group = str(group_number).zfill(group_number % 2 * 64)  # Keys with a digest are indexed by it.
    permit_number = random.randrange(4)
    decided_keys = [f"decision/{group}/{number}" for number in random.sample(range(3), 2)]
    keys = [get_revocation_key(group), f"permit/{group}/{permit_number}", *decided_keys]
    keys += [f"side/{number}" for number in range(index - 20, index)]
    operations = [
        (5, history.grant_permit, group, permit_number),
        (1, history.revoke, group),
        (1, history.append, f"{CLOSED_PREFIX}permit/{group}/{permit_number}", False),
        (1, history.append, f"version/{index:04d}"),
        (2, history.decide, decided_keys[:1], b"%d" % index),
        (2, history.decide, decided_keys[: random.randint(1, 2)], b"%d" % index, f"side/{index}"),
        (3, history.read, keys),
        (1, history.read_last, "version/"),
        (1, history.read_last, f"decision/{group}/"),
        (1, history.list_decisions, random.choice([2, 100]), random.random() < 0.5),
        (1, history.list_open, group),
        (1, history.list_records, group),
    ]
    _, method, *arguments = random.choices(operations, [item[0] for item in operations])[0]
    return method(ledger, *arguments)


async def _run_operation(world, history, machine, index, counts):
    with contextlib.suppress(UnavailableError):
        await _draw_operation(world.random, history, machine.ledger, index)
        counts["completed operations"] += 1


async def verify_final_state(world, history):
    """Check durability, then convergence and silence, on a member without faults."""
    await world.boot_all()
    await asyncio.sleep(QUIESCENCE_SECONDS)
    machines = list(world.machines.values())
    keys = sorted(history.attempted_keys)
    contents = [[machine.ledger.get_local(key) for key in keys] for machine in machines]
    world.require(world.loop.count_timers() == 0, "idleness", "an idle member has pending timers")
    for key in history.decisions:
        world.require(machines[0].ledger.get_local(key), "convergence", f"{key} was never stored")
    ledger = world.random.choice(machines).ledger
    await history.read(ledger, keys)
    await history.decide(ledger, list(history.decisions), b"final", "side/final")
    world.require(contents.count(contents[0]) == len(machines), "convergence", "replicas differ")


async def run_schedule(seed, injector_class=FaultInjector):
    world = World(seed, {"bank": (3, 5, 5, 3, 5, 5, 3, 1)[seed % 8]})
    random = world.random
    history = CheckedHistory(world.require)
    counts = Counter()
    await world.boot_all()
    injector = injector_class(world, random.choice([30, 100, 400]))
    mean_gap_seconds = random.choice([0.001, 0.01, 0.1])
    tasks = []
    for index in range(OPERATION_COUNT):
        await asyncio.sleep(random.expovariate(1 / mean_gap_seconds))
        for _ in range(20):
            if active := [m for m in world.machines.values() if m.is_up and m.ledger.is_active]:
                machine = random.choice(active)
                operation = _run_operation(world, history, machine, index, counts)
                tasks.append((machine.process, machine.process.create_task(operation)))
                break
            await asyncio.sleep(0.05)
    injector.stop()
    await verify_final_state(world, history)
    is_finished = all(task.done() or not process.is_alive for process, task in tasks)
    world.require(is_finished, "liveness", "an operation never returned")
    counts["steps"] = world.loop.step_count
    return counts
