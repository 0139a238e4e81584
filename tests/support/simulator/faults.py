"""Seeded fault injection within the fault model: at most a minority of disks is rolled back."""

from functools import partial

from consentry.ledger.messages import LedgerBatch
from tests.support.simulator.loop import NO_PROCESS
from tests.support.simulator.network import NetworkFaults


class FaultInjector:
    """Enables a random subset of the fault kinds, so that schedules differ in character."""

    def __init__(self, world, mean_gap_steps):
        self._world = world
        self._random = random = world.random
        self._mean_gap_steps = mean_gap_steps
        self._is_stopped = False
        self._active_count = 0
        self._overlap = random.choice([0.1, 0.3, 0.6])
        kinds = [
            self._pause,
            self._crash,
            self._crash_member,
            self._roll_back,
            self._partition,
            self._cut_link,
            self._cut_member_link,
            self._drop_data_port,
            self._slow_down,
            self._fill_disk,
            self._fail_sync,
            self._jump_clock,
            self._set_wrong_clock,
        ]
        self._kinds = random.sample(kinds, random.randint(1, len(kinds)))
        self._duration_max = random.choice([0.02, 0.3, 3.0, 12.0])
        world.slow_sync_probability = random.choice([0, 0, 0.05, 0.3])
        world.network.faults = NetworkFaults(
            loss_probability=random.choice([0, 0, 0.005, 0.05]),
            duplicate_probability=random.choice([0, 0.05]),
            delay_probability=random.choice([0, 0.02, 0.2]),
            delay_seconds_max=random.choice([0.05, 0.5, 3.0]),
            false_suspicion_probability=random.choice([0, 0.3]),
        )
        self._type_delays = {}
        self._wrong_clocks = {}  # By member
        if random.random() < 0.5:
            world.network.get_extra_delay = self._get_type_delay
        self._schedule_next()

    def stop(self):
        """End all faults. Crashed machines stay down until `World.boot_all`."""
        world = self._world
        world.loop.trace("faults stop")
        self._is_stopped = True
        world.slow_sync_probability = 0.0
        world.network.faults = NetworkFaults()
        world.network.get_extra_delay = None
        world.network.cut_links.clear()
        world.network.dropped_data_ports.clear()
        for machine in world.machines.values():
            machine.disk.is_full = False
            self._restart_after_failed_sync(machine)
            machine.resume()

    def _get_type_delay(self, source, destination, request, is_reply):
        """Delay some kinds of message throughout, so that others overtake them."""
        key = type(request), is_reply
        if key not in self._type_delays:
            is_slow = self._random.random() < (0.03 if key[0] is LedgerBatch else 0.15)
            self._type_delays[key] = self._random.choice([0.3, 1.0, 4.0]) if is_slow else 0.0
        return self._type_delays[key] and self._type_delays[key] * self._random.random()

    def _schedule_next(self):
        # Counting callbacks instead of seconds places faults at arbitrary awaits of busy nodes.
        step_count = 1 + int(self._random.expovariate(1 / self._mean_gap_steps))
        self._world.loop.call_after_steps(step_count, self._inject)

    def _inject(self, process):
        if self._is_stopped:
            return
        machines = self._world.machines
        machine = machines[process.name]
        machine.backups.append(machine.disk.image)
        if self._random.random() < 0.3:
            machine = self._random.choice(list(machines.values()))
        # Recovery runs many callbacks, so without this limit faults would sustain each other.
        impaired_count = sum(not (m.is_up and m.ledger.is_active) for m in machines.values())
        if self._random.random() < self._overlap ** max(impaired_count, self._active_count):
            self._random.choice(self._kinds)(machine)
        self._schedule_next()

    def _undo_later(self, undo, *arguments):
        delay = self._duration_max * self._random.random() ** 2
        self._active_count += 1
        self._world.loop.call_later(delay, self._undo, undo, arguments, context=NO_PROCESS)

    def _undo(self, undo, arguments):
        self._active_count -= 1
        undo(*arguments)

    def _pause(self, machine):
        machine.pause()
        self._undo_later(machine.resume)

    def _crash(self, machine):
        machine.crash(is_power_loss=self._random.random() < 0.3)
        self._undo_later(machine.boot)

    def _crash_member(self, machine):
        for peer in self._world.list_machines(machine.node.member):
            self._crash(peer)

    def _roll_back(self, machine):
        peers = self._world.list_machines(machine.node.member)
        if sum(peer.has_lost_data or peer is machine for peer in peers) <= len(peers) // 2:
            machine.restore(self._random.choice([None, *machine.backups]))
            self._undo_later(machine.boot)

    def _partition(self, machine):
        nodes = list(self._world.machines)
        members = [peer.node for peer in self._world.list_machines(machine.node.member)]
        side = self._random.choice(
            [[machine.node], members, self._random.sample(nodes, len(nodes) // 2)]
        )
        outgoing = [(node, other) for node in side for other in nodes if other not in side]
        incoming = [(other, node) for node, other in outgoing]
        self._cut_links(self._random.choice([outgoing, incoming, outgoing + incoming]))

    def _cut_link(self, machine):
        other = self._random.choice(list(self._world.machines))
        if other != machine.node:
            self._cut_links([(machine.node, other)])

    def _cut_member_link(self, machine):
        """One node, or its whole member, cannot reach one other member."""
        world, member = self._world, machine.node.member
        other = self._random.choice(list(world.machines)).member
        if other != member:
            side = self._random.choice([[machine], world.list_machines(member)])
            links = [(a.node, b.node) for a in side for b in world.list_machines(other)]
            self._cut_links(links + [link[::-1] for link in links])

    def _drop_data_port(self, machine):
        """To its peers, a node with hung stream workers looks the same."""
        ports = self._world.network.dropped_data_ports
        self._world.loop.trace("drop data port", machine.node)
        ports.add(machine.node)
        self._undo_later(ports.discard, machine.node)

    def _slow_down(self, machine):
        """The node runs for 10 ms in every 100."""
        call_later = partial(self._world.loop.call_later, context=NO_PROCESS)
        for index in range(self._random.randint(1, 1 + int(10 * self._duration_max))):
            call_later(0.1 * index, lambda: self._is_stopped or machine.pause())
            call_later(0.1 * index + 0.09, machine.resume)

    def _cut_links(self, links):
        network = self._world.network
        self._world.loop.trace("cut", *(f"{source}>{target}" for source, target in links))
        network.cut_links.update(links)
        network.report_change()
        self._undo_later(network.cut_links.difference_update, links)

    def _fill_disk(self, machine):
        self._world.loop.trace("disk full", machine.node)
        machine.disk.is_full = True
        self._undo_later(setattr, machine.disk, "is_full", False)

    def _fail_sync(self, machine):
        self._world.loop.trace("sync fails", machine.node)
        machine.disk.fails_next_sync = True
        self._undo_later(self._restart_after_failed_sync, machine)

    def _restart_after_failed_sync(self, machine):
        machine.disk.fails_next_sync = False
        if machine.disk.cached_writes:
            machine.crash()
            machine.boot()

    def _set_wrong_clock(self, machine):
        if len(self._world.list_machines(machine.node.member)) > 1:
            machine = self._wrong_clocks.setdefault(machine.node.member, machine)
            self._world.loop.trace("wrong clock", machine.node)
            machine.clock_error = self._random.choice([-1, 1]) * self._random.uniform(2, 48) * 3600
            self._undo_later(setattr, machine, "clock_error", 0.0)

    def _jump_clock(self, machine):
        machine.jump_clock(self._random.uniform(-20, 20))
