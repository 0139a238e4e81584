"""Clean stops and declarations of lost nodes: random schedules, and scenarios for each rule."""

import asyncio
import contextlib

from consentry.ledger.messages import LedgerFetch, LedgerHandOff, LedgerListLog
from consentry.model.errors import ConsentryError
from tests.support.simulator.faults import FaultInjector
from tests.support.simulator.ledger.scenarios import HOLD_SECONDS, Scenario
from tests.support.simulator.ledger.schedule import run_schedule
from tests.support.simulator.loop import NO_PROCESS


class RestartInjector(FaultInjector):
    """A node that was declared lost counts towards the minority of old disks from then on."""

    def __init__(self, world, mean_gap_steps):
        super().__init__(world, mean_gap_steps)
        self._declared_nodes = set()
        self._kinds += [self._stop_cleanly] * 4 + [self._roll_back, self._lose_machine] * 2

    def _is_minority(self, nodes):
        machines = self._world.machines
        nodes = {*nodes, *self._declared_nodes, *(n for n in machines if machines[n].has_lost_data)}
        return len(nodes) <= len(machines) // 2

    def _roll_back(self, machine):
        if self._is_minority([machine.node]):
            super()._roll_back(machine)

    def _stop_cleanly(self, machine):
        def restart(process):
            if process.is_alive and not self._is_stopped:
                self._random.choice([self._crash, self._roll_back])(machine)
            if process.is_alive:
                machine.crash()
                machine.boot()

        async def stop():
            await machine.ledger.send_handoff()
            self._world.loop.call_soon(restart, machine.process, context=NO_PROCESS)

        if machine.is_up:
            machine.process.create_task(stop())

    def _lose_machine(self, machine):
        """The operator may be wrong: the node may be only cut off, or start again later."""
        self._random.choice([self._crash, self._partition])(machine)
        survivor = self._random.choice(list(self._world.machines.values()))
        survivor.crash()
        survivor.boot()

        async def declare():
            await asyncio.sleep(self._random.choice([0.05, 0.5]))
            nodes = survivor.ledger.get_status().waiting_for
            if nodes and self._is_minority(nodes) and not self._is_stopped:
                self._declared_nodes.update(nodes)
                with contextlib.suppress(ConsentryError):
                    await survivor.ledger.declare_nodes_lost([n.index for n in nodes], "admin", "-")

        survivor.process.create_task(declare())


def run_restart_schedule(seed):
    return run_schedule(seed, RestartInjector)


async def stop_cleanly(machine):
    holders = await machine.process.create_task(machine.ledger.send_handoff())
    machine.crash()
    return [node.index for node in holders]


async def declare_lost(machine, *indexes):
    await machine.process.create_task(machine.ledger.declare_nodes_lost(indexes, "admin", "test"))


async def revoke_with_node_2(scenario):
    """Nodes 0 and 2 acknowledge a revocation, of which node 1 gets no copy."""
    scenario.isolate(1)
    assert await scenario.start_operation(0, scenario.history.revoke, "contract")


async def read_after_rollback(scenario):
    """Node 0 returns with an old disk, and reaches only node 1."""
    scenario.isolate(2)
    scenario.restore(0)
    await asyncio.sleep(10)
    assert not await scenario.read_revocation(0)
    await scenario.finish()


async def start_with_holder_1(seed):
    """Return a scenario in which node 0 can hand off only to node 1, which copies nothing later."""
    scenario = await Scenario.start(seed, 3)
    scenario.delays = {(1, 2, LedgerFetch): HOLD_SECONDS}
    scenario.isolate(2)
    return scenario


async def reuse_handoff_after_later_boot(seed):
    scenario = await start_with_holder_1(seed)
    assert await stop_cleanly(scenario.machines[0]) == [1]
    scenario.isolate()
    await scenario.world.boot_all()
    await asyncio.sleep(2)
    await revoke_with_node_2(scenario)
    await read_after_rollback(scenario)


async def deliver_handoff_after_later_boot(seed):
    scenario = await start_with_holder_1(seed)
    scenario.delays[0, 1, LedgerHandOff] = 4.0
    assert await stop_cleanly(scenario.machines[0]) == []
    scenario.isolate()
    await scenario.world.boot_all()
    await asyncio.sleep(4)
    await revoke_with_node_2(scenario)
    await read_after_rollback(scenario)


async def vote_after_handoff(seed):
    scenario = await start_with_holder_1(seed)
    first = scenario.machines[0]
    await first.process.create_task(first.ledger.send_handoff())
    scenario.isolate(1)
    if await scenario.start_operation(2, scenario.history.revoke, "contract"):
        await read_after_rollback(scenario)


async def recover_from_one_of_two_holders(seed):
    """The boot in between recovers without node 1, which therefore keeps its handoff."""
    scenario = await Scenario.start(seed, 5)
    scenario.isolate(3, 4)
    assert sorted(await stop_cleanly(scenario.machines[0])) == [1, 2]
    scenario.isolate(1)
    await scenario.world.boot_all()
    await asyncio.sleep(2)
    scenario.delays = {(i, j, LedgerFetch): HOLD_SECONDS for i in (1, 2) for j in (3, 4)}
    scenario.isolate(1, 2)
    assert await scenario.start_operation(0, scenario.history.revoke, "contract")
    scenario.isolate(3, 4)
    scenario.restore(0)
    await asyncio.sleep(10)
    assert not await scenario.read_revocation(0)
    await scenario.finish()


async def hand_off_vote(seed):
    """Of the two votes that chose a value, node 1's is lost and node 0's is only in its handoff."""
    scenario = await Scenario.start(seed, 3)
    first, second, _ = scenario.machines
    scenario.isolate(2)
    assert await scenario.start_operation(1, scenario.history.decide, ["key"], b"chosen")
    second.crash()  # Before it has stored or sent the chosen record
    scenario.isolate()
    assert await stop_cleanly(first) == [2]
    scenario.restore(0)
    await first.wait_until_active()
    await asyncio.sleep(0.5)
    assert await scenario.start_operation(0, scenario.history.decide, ["key"], b"late")
    await scenario.finish()


async def hand_off_latest_record(seed):
    """Node 0 stores a revocation after node 1 has copied its log, and before it stops voting."""
    scenario = await Scenario.start(seed, 3)
    first = scenario.machines[0]
    network = scenario.world.network
    network.cut_links = {(scenario.machines[2].node, scenario.machines[1].node)}
    scenario.delays = {(0, 2, None): HOLD_SECONDS, (1, 2, None): HOLD_SECONDS}
    get_delay = network.get_extra_delay
    network.get_extra_delay = lambda *call: (
        1.0 if call[3] and type(call[2]).tag == "LedgerNotify" else get_delay(*call)
    )
    handoff = first.process.create_task(first.ledger.send_handoff())
    await asyncio.sleep(0.3)
    assert await scenario.start_operation(2, scenario.history.revoke, "contract")
    assert await handoff
    scenario.isolate(2)
    scenario.restore(0)
    await first.wait_until_active()
    assert await scenario.read_revocation(0)
    await scenario.finish()


async def reuse_declaration_after_return(seed):
    """Node 2 was declared lost, and has since returned and voted."""
    scenario = await Scenario.start(seed, 3)
    first, _, last = scenario.machines
    last.crash()
    first.crash()
    first.boot()
    await asyncio.sleep(1)
    await declare_lost(first, 2)
    await scenario.world.boot_all()
    await asyncio.sleep(20)
    first.backups.append(first.disk.image)
    scenario.delays = {(1, 2, LedgerListLog): HOLD_SECONDS}
    await revoke_with_node_2(scenario)
    await read_after_rollback(scenario)


async def declare_lost_beside_blank_disk(seed):
    """The revocation is only on the lost node and on the replaced one."""
    scenario = await Scenario.start(seed, 3)
    first, _, last = scenario.machines
    await revoke_with_node_2(scenario)
    last.crash()
    first.restore()
    scenario.isolate()
    first.boot()
    await asyncio.sleep(1)
    with contextlib.suppress(ConsentryError):
        await declare_lost(first, 2)
    assert not await scenario.read_revocation(0)
    await scenario.finish()


async def meet_returned_node_before_declarer(seed):
    """Node 1 took part in the new history, and first hears of it from the node that was lost."""
    scenario = await Scenario.start(seed, 3)
    first, second, _ = scenario.machines
    scenario.isolate(2)
    scenario.delays = {(1, 0, LedgerListLog): HOLD_SECONDS}
    first.crash()
    first.boot()
    await asyncio.sleep(1)
    with contextlib.suppress(ConsentryError):
        await declare_lost(first, 2)
    scenario.isolate()
    await asyncio.sleep(HOLD_SECONDS)
    scenario.world.require(not second.replacement_count, "durability", "node 1 lost its ledger")
    await scenario.finish()


SCENARIOS = {
    "declaration_leaves_participant_behind": meet_returned_node_before_declarer,
    "handoff_not_consumed": reuse_handoff_after_later_boot,
    "late_handoff_accepted": deliver_handoff_after_later_boot,
    "votes_after_handoff": vote_after_handoff,
    "one_holder_suffices": recover_from_one_of_two_holders,
    "handoff_without_votes": hand_off_vote,
    "handoff_without_records": hand_off_latest_record,
    "declaration_outlasts_boots": reuse_declaration_after_return,
    "declaration_counts_blank_disks": declare_lost_beside_blank_disk,
}
