"""The machines of a simulated alliance, each with a disk, a clock and a ledger process."""

import asyncio
from random import Random

from consentry.ledger.clock import MemberClock
from consentry.ledger.replicated import ReplicatedLedger
from consentry.model.identity import MemberInfo, NodeAddress, Roster
from consentry.runtime.environment import Environment
from consentry.wire.versions import SUPPORTED_VERSIONS
from tests.support.simulator.disk import SimulatedDatabase, SimulatedDisk
from tests.support.simulator.loop import NO_PROCESS, Process, Violation
from tests.support.simulator.network import Network, SimulatedTransport

EPOCH_SECONDS = 1_800_000_000.0


def get_member_key(member):
    """Return the key of the simulated signature layout, which is symmetric."""
    return member.encode()


def _create_member(name, node_count):
    addresses = tuple(NodeAddress(f"{name}-{index}:1", "") for index in range(node_count))
    return MemberInfo(name, "", get_member_key(name), addresses)


class Machine:
    def __init__(self, world, node, node_count):
        self.world = world
        self.node = node
        self.disk = SimulatedDisk(node_count, world.random, world.draw_sync_delay)
        self.backups = [self.disk.image]
        self.clock_offset = self.clock_offset_min = self.clock_offset_max = EPOCH_SECONDS
        self.clock_error = 0.0  # Of one node per member at most. No check allows for it.
        self.clock = None
        self.versions = SUPPORTED_VERSIONS  # Of the release that the next boot runs
        self.has_lost_data = False  # From a rollback until the next completed recovery
        self.replacement_count = 0  # Of ledgers that another history has superseded
        self._has_finished_boot = asyncio.Event()
        self.process = self.environment = self.transport = self.ledger = None

    @property
    def is_up(self):
        return self.process is not None and self.process.is_alive

    def get_time(self):
        return self.clock_offset + self.clock_error + self.world.loop.now

    def jump_clock(self, seconds):
        self.clock_offset += seconds
        self.clock_offset_min = min(self.clock_offset_min, self.clock_offset)
        self.clock_offset_max = max(self.clock_offset_max, self.clock_offset)

    def boot(self):
        if self.is_up:
            return
        world = self.world
        world.loop.trace("boot", self.node)
        random = Random(world.random.getrandbits(64))
        boot_id = random.randbytes(16).hex()
        roster = Roster(world.members)
        self.environment = Environment(
            self.node, boot_id, roster, self.create_clock(), random, versions=self.versions
        )
        self.process = Process(world.loop, self.node)
        self.transport = SimulatedTransport(world.network, self.environment, self.process)
        database = SimulatedDatabase(self.disk)
        self.ledger = self.process.run(ReplicatedLedger, self.environment, self.transport, database)
        self.process.run(self.ledger.start, self.clock)
        self.process.create_task(self._finish_boot())
        self.process.create_task(self._replace_superseded_ledger())

    def crash(self, is_power_loss=False):
        """Lose or tear the unsynced writes. After a power loss, peers get no connection reset."""
        if not self.is_up:
            return
        self.world.loop.trace("crash", self.node)
        self.process.is_alive = self.process.is_paused = False
        self.disk.interrupt_writes()
        if is_power_loss:
            self.disk.cached_writes.clear()
        self.world.network.reset_connections(self.transport, is_power_loss)
        self.world.network.report_change()
        self.handle_crash()

    def restore(self, image=None):
        """Crash, and replace the disk with the old `image` or with an empty disk."""
        self.crash()
        self.world.loop.trace("wipe" if image is None else "restore", self.node)
        self.has_lost_data = True
        self.disk.replace_image(image)

    def pause(self):
        if self.is_up:
            self.world.loop.trace("pause", self.node)
            self.process.is_paused = True
            self.world.network.report_change()

    def resume(self):
        if self.is_up and self.process.is_paused:
            self.world.loop.trace("resume", self.node)
            self.process.resume()

    def create_clock(self):
        """Return the `get_time` of a new boot."""
        return self.get_time

    def start_services(self):
        """Called in the process once its ledger is active."""

    def handle_crash(self):
        """Called after the process was killed."""

    async def wait_until_active(self):
        """Unlike the ledger's method, this continues across boots."""
        while not (self.is_up and self.ledger.is_active):
            self._has_finished_boot.clear()
            await self._has_finished_boot.wait()

    async def _replace_superseded_ledger(self):
        process = self.process
        initial_rows = await self.ledger.wait_until_superseded()

        def restart():
            if process.is_alive:
                self.crash()
                self.world.loop.trace("replace ledger", self.node)
                self.disk.replace_ledger(initial_rows)
                self.replacement_count += 1
                self.boot()

        self.world.loop.call_soon(restart, context=NO_PROCESS)

    async def _finish_boot(self):
        await self.ledger.wait_until_active()
        self.world.loop.trace("active", self.node)
        self.has_lost_data = False
        self.start_services()
        self._has_finished_boot.set()


class ClockMachine(Machine):
    """A machine whose process uses the member's time, as in production."""

    def create_clock(self):
        nodes = [machine.node for machine in self.world.list_machines(self.node.member)]
        self.clock = MemberClock(nodes, self.node, self.get_time, self.world.loop.time)
        return self.clock.get_time

    def boot(self):
        if not self.is_up:
            super().boot()
            self.process.run(self.clock.start, self.transport)


class World:
    """Must be created inside `SimulatedLoop.run`."""

    def __init__(self, seed, node_counts, machine_class=Machine):
        self.loop = asyncio.get_running_loop()
        self.random = Random(seed)
        self.network = Network(self.loop, self.random)
        self.slow_sync_probability = 0.0
        self.members = [_create_member(name, count) for name, count in node_counts.items()]
        self.machines = {
            node: machine_class(self, node, len(member.nodes))
            for member in self.members
            for node in member.node_ids
        }

    def draw_sync_delay(self):
        limit = 0.3 if self.random.random() < self.slow_sync_probability else 0.003
        return self.random.uniform(0.0001, limit)

    def list_machines(self, member):
        return [machine for node, machine in self.machines.items() if node.member == member]

    def require(self, condition, name, message):
        if not condition:
            violation = Violation(name, message)
            self.loop.fail(violation)
            raise violation

    async def wait_for(self, awaitable, timeout_seconds, description):
        """Return the result of `awaitable`, or report a liveness violation."""
        future = asyncio.ensure_future(awaitable)
        await asyncio.wait([future], timeout=timeout_seconds)
        self.require(future.done(), "liveness", f"{description} took over {timeout_seconds} s")
        return future.result()

    async def boot_all(self):
        for machine in self.machines.values():
            machine.boot()
        for machine in self.machines.values():
            await self.wait_for(machine.wait_until_active(), 60, f"{machine.node} recovery")
