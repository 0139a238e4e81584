"""An operator finalizes while nodes are rolled back, paused, cut off and given old disks."""

import asyncio
from collections import Counter
from contextlib import suppress

import pytest

from consentry.membership.upgrades import GetRelease, Upgrades
from consentry.model.errors import ConflictError, UnavailableError
from consentry.model.identity import User
from consentry.wire.records import AUDIT_TOPIC
from consentry.wire.versions import ACTIVE_VERSION_PREFIX, VersionRange
from tests.support.simulator.faults import FaultInjector
from tests.support.simulator.loop import NO_PROCESS, Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation
from tests.support.simulator.world import Machine, World

ADMIN = User("admin", frozenset({"admin"}))
OLD_RELEASE, NEW_RELEASE = VersionRange(6, 6), VersionRange(6, 7)
SEEDS = range(150)


class UpgradeMachine(Machine):
    upgrades = boot_error = None

    def start_services(self):
        world, upgrades = self.world, Upgrades(self.environment, self.transport, self.ledger)
        try:
            upgrades.start()
        except ConflictError as error:
            self.boot_error = str(error)
            world.counts["refused boots"] += 1
            world.loop.call_soon(self.install_release, NEW_RELEASE, context=NO_PROCESS)
            return
        self.upgrades = upgrades
        self.ledger.add_listener(ACTIVE_VERSION_PREFIX, lambda _: world.check_releases())
        world.check_releases()
        handle_request = self.transport.dispatcher._handlers[GetRelease]

        def reply_and_roll_back(*arguments):
            if world.random.random() < world.rollback_probability:
                delay_seconds = world.random.choice([0.001, 0.02, 1.0]) * world.random.random()
                world.loop.call_later(delay_seconds, self.roll_back_release, context=NO_PROCESS)
            return handle_request(*arguments)

        self.transport.dispatcher._handlers[GetRelease] = reply_and_roll_back

    def handle_crash(self):
        self.upgrades = None

    def install_release(self, versions):
        self.crash()
        self.versions = versions
        self.boot()

    def roll_back_release(self):
        """Half of the rollbacks restore a snapshot of the machine, with its disk."""
        peers = self.world.list_machines(self.node.member)
        is_minority = sum(peer.has_lost_data or peer is self for peer in peers) <= len(peers) // 2
        if is_minority and self.world.random.random() < 0.5:
            self.restore(self.world.random.choice(self.backups))
        self.install_release(OLD_RELEASE)


class UpgradeWorld(World):
    def __init__(self, seed):
        super().__init__(seed, {"bank": (1, 3, 5)[seed % 3]}, UpgradeMachine)
        self.counts = Counter()
        self.rollback_probability = 0.0
        self.was_active = False

    def check_releases(self):
        """Once any node may write the new formats, no node serves with the old release."""
        serving = [machine for machine in self.machines.values() if machine.upgrades]
        self.was_active |= any(m.upgrades.versions.get_active_version() == 7 for m in serving)
        old_nodes = [str(m.node) for m in serving if m.environment.versions == OLD_RELEASE]
        self.require(not (self.was_active and old_nodes), "version", f"{old_nodes} lack version 7")

    async def call_node(self, operation):
        """Return the result of `operation(upgrades)` at a random node, or None if it fails."""
        await asyncio.sleep(0.3 * self.random.random())
        machine = self.random.choice(list(self.machines.values()))
        if machine.upgrades is not None:
            task = machine.process.create_task(operation(machine.upgrades))
            task.add_done_callback(lambda _: task.cancelled() or task.exception())
            await asyncio.wait([task], timeout=5)
            with suppress(ConflictError, UnavailableError):
                return task.result() if task.done() else None
        return None

    async def finalize_upgrade(self):
        return await self.call_node(lambda upgrades: upgrades.finalize_upgrade(ADMIN, 7))

    async def install_everywhere(self, versions):
        for machine in self.machines.values():
            machine.install_release(versions)
            await self.boot_all()


async def run_schedule(seed):
    world = UpgradeWorld(seed)
    for machine in world.machines.values():
        machine.versions = OLD_RELEASE
    await world.boot_all()
    await world.install_everywhere(NEW_RELEASE)
    injector, world.rollback_probability = FaultInjector(world, 150), 0.4 / len(world.machines)
    is_acknowledged = any([await world.finalize_upgrade() for _ in range(3)])
    world.rollback_probability = 0.0
    await asyncio.sleep(3)
    injector.stop()
    await asyncio.sleep(15)
    await world.boot_all()
    await world.install_everywhere(NEW_RELEASE)
    if is_acknowledged:
        status = await world.call_node(Upgrades.get_status)
        world.require(status.active_version == 7, "version", "a finalization was lost")
    world.counts["acknowledged" if is_acknowledged else "interrupted"] += 1

    status = await world.finalize_upgrade()
    assert (status.active_version, status.next_step, status.can_roll_back) == (7, "", False)
    records = await world.call_node(lambda upgrades: upgrades._ledger.list_records(AUDIT_TOPIC))
    expected_keys = {"event/upgrade_finalizing.7", "event/upgrade_finalized.7"}
    assert {record.key for record in records} == expected_keys
    return world.counts


def run_schedules(seeds=SEEDS):
    return sum((run_simulation(run_schedule(seed)) for seed in seeds), Counter())


def test_no_node_serves_with_a_release_that_lacks_the_active_version():
    counts = run_schedules()
    assert min(counts[name] for name in ("acknowledged", "interrupted", "refused boots")) >= 10


@pytest.mark.parametrize(
    ("function", "old", "new"),
    [
        pytest.param("start", "self.versions.check_boot()", "pass", id="no_boot_check"),
        pytest.param(
            "finalize_upgrade",
            "record_step(VERSION_FLOOR_PREFIX,",
            "record_step('unread/',",
            id="no_floor",
        ),
        pytest.param(
            "finalize_upgrade",
            "if obstacle := _find_obstacle(await self._poll_nodes(), version):",
            "if obstacle := None:",
            id="no_second_poll",
        ),
    ],
)
def test_mutation_is_detected(function, old, new):
    edit = Edit(f"membership.upgrades:Upgrades.{function}", old, new)
    with apply_mutation([edit]), pytest.raises(Violation, match="lack version 7"):
        run_schedules()


def test_release_that_skips_a_finalization_does_not_start():
    async def run_scenario():
        world = UpgradeWorld(1)
        for machine in world.machines.values():
            machine.versions = OLD_RELEASE
        await world.boot_all()
        await asyncio.sleep(1)
        machine.restore()
        machine.install_release(VersionRange(7, 8))
        await asyncio.sleep(5)
        assert "the active version of bank is 6" in machine.boot_error

    run_simulation(run_scenario())
