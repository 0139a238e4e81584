"""Directed schedules for races that random schedules rarely reach."""

import asyncio
import contextlib
import itertools

from consentry.ledger.interface import Record
from consentry.ledger.messages import LedgerBatch, LedgerFetch
from consentry.model.errors import UnavailableError
from tests.support.simulator.ledger.history import CheckedHistory, get_revocation_key
from tests.support.simulator.ledger.schedule import verify_final_state
from tests.support.simulator.world import World

HOLD_SECONDS = 30.0  # Longer than any call timeout
REVOCATION_KEY = get_revocation_key("contract")


class Scenario:
    """One member, whose nodes are addressed by index."""

    def __init__(self, seed, node_count):
        self.world = World(seed, {"bank": node_count})
        self.machines = list(self.world.machines.values())
        self.history = CheckedHistory(self.world.require)
        self.delays = {}  # (source index, destination index, request type or None) -> seconds
        self.world.network.get_extra_delay = self._get_extra_delay

    @classmethod
    async def start(cls, seed, node_count):
        scenario = cls(seed, node_count)
        await scenario.world.boot_all()
        await asyncio.sleep(10)
        for machine in scenario.machines:
            machine.backups.append(machine.disk.image)
        return scenario

    def start_operation(self, index, operation, *arguments):
        """Run `operation(ledger, *arguments)` on a node. The task yields whether it succeeded."""
        machine = self.machines[index]

        async def run():
            with contextlib.suppress(UnavailableError):
                await operation(machine.ledger, *arguments)
                return True
            return False

        return machine.process.create_task(run())

    def isolate(self, *indexes):
        """Cut `indexes` off from the other nodes, and heal all other links."""
        side = [self.machines[index].node for index in indexes]
        links = [
            (node, other) for node in side for other in self.world.machines if other not in side
        ]
        self.world.network.cut_links = {*links, *((other, node) for node, other in links)}

    def restore(self, *indexes):
        for index in indexes:
            self.machines[index].restore(self.machines[index].backups[-1])
        for index in indexes:
            self.machines[index].boot()

    async def revoke_on_first_three(self):
        self.isolate(3, 4)
        assert await self.start_operation(0, self.history.revoke, "contract")
        await asyncio.sleep(0.2)

    async def read_revocation(self, index):
        return await self.start_operation(index, self.history.read, [REVOCATION_KEY])

    async def finish(self):
        self.isolate()
        self.delays.clear()
        await verify_final_state(self.world, self.history)

    def _get_extra_delay(self, source, destination, request, is_reply):
        if is_reply:
            return 0.0
        link = (source.index, destination.index)
        return self.delays.get((*link, type(request)), self.delays.get((*link, None), 0.0))


async def return_with_old_disk_beside_uninformed_nodes(seed):
    """Nodes 0, 1 and 2 acknowledge a revocation and crash; 2 returns with an old disk."""
    scenario = await Scenario.start(seed, 5)
    await scenario.revoke_on_first_three()
    scenario.machines[0].crash()
    scenario.machines[1].crash()
    scenario.restore(2)
    scenario.isolate()
    await asyncio.sleep(10)
    assert not await scenario.read_revocation(3)
    await scenario.finish()


async def restore_two_disks_at_once(seed):
    """Two rolled-back nodes must not vouch for each other while the last copy is down."""
    scenario = await Scenario.start(seed, 5)
    await scenario.revoke_on_first_three()
    scenario.machines[0].crash()
    scenario.restore(1, 2)
    scenario.isolate()
    await asyncio.sleep(10)
    assert not await scenario.read_revocation(3)
    await scenario.finish()


async def wipe_majority(seed):
    """Beyond the fault model, the member must wait for an operator instead of forgetting."""
    scenario = await Scenario.start(seed, 3)
    scenario.isolate(2)
    assert await scenario.start_operation(0, scenario.history.revoke, "contract")
    for machine in scenario.machines[:2]:
        machine.restore()
        machine.boot()
    scenario.isolate()
    await asyncio.sleep(10)
    assert not await scenario.read_revocation(2)


async def lose_acknowledgment_before_quorum(seed):
    """Node 1 acknowledges, loses its disk and recovers before node 2 completes the quorum."""
    scenario = await Scenario.start(seed, 5)
    scenario.delays = {(0, 2, LedgerBatch): 0.5, (1, 0, None): HOLD_SECONDS}
    scenario.delays |= {(0, index, None): HOLD_SECONDS for index in (3, 4)}
    revocation = scenario.start_operation(0, scenario.history.revoke, "contract")
    await asyncio.sleep(0.1)
    scenario.restore(1)
    await asyncio.wait([revocation], timeout=1.5)
    scenario.isolate(0, 2)
    assert await scenario.read_revocation(3)
    await scenario.finish()


async def recover_from_successively_restored_peers(seed):
    """Node 1 hears from 2 and later from 0, each at a time when that peer had lost the record."""
    scenario = await Scenario.start(seed, 5)
    delays = scenario.delays
    delays |= {(i, j, LedgerFetch): HOLD_SECONDS for i in (3, 4) for j in range(3)}
    await scenario.revoke_on_first_three()
    delays |= {(1, 0, None): HOLD_SECONDS, (2, 0, None): 0.3}
    delays |= {(0, index, None): HOLD_SECONDS for index in (3, 4)}
    scenario.isolate()
    scenario.restore(1, 2)
    await asyncio.sleep(0.25)
    delays[1, 2, None] = HOLD_SECONDS
    await scenario.machines[2].ledger.wait_until_active()
    del delays[1, 0, None], delays[0, 3, None], delays[0, 4, None]
    delays[0, 2, None] = HOLD_SECONDS
    scenario.restore(0)
    await asyncio.sleep(1)
    await scenario.read_revocation(1)
    await scenario.finish()


async def restore_conflicting_fast_vote(seed):
    """A backup holds a fast vote that its node lost before it voted for the chosen value."""
    scenario = await Scenario.start(seed, 3)
    first, second, _ = scenario.machines
    decide = scenario.history.decide
    scenario.isolate(0)
    scenario.start_operation(0, decide, ["decision"], b"lost", "side/0")
    await asyncio.sleep(0.1)
    first.backups.append(first.disk.image)
    first.restore()
    scenario.isolate()
    await scenario.world.boot_all()
    await asyncio.sleep(10)
    assert await scenario.start_operation(1, decide, ["decision"], b"chosen", "side/1")
    second.crash()  # Before it has stored or sent the chosen record
    scenario.restore(0)
    await scenario.world.boot_all()
    await scenario.start_operation(0, decide, ["decision"], b"late", "side/2")
    await scenario.finish()


async def propose_with_old_generations(seed):
    """As above, but node 1 has missed node 0's generation, so its ballot equals the lost vote's."""
    scenario = await Scenario.start(seed, 5)
    first, second, *_ = scenario.machines
    decide = scenario.history.decide
    scenario.isolate(0)
    scenario.start_operation(0, decide, ["decision"], b"lost")
    await asyncio.sleep(0.1)
    first.backups.append(first.disk.image)
    first.restore()
    scenario.isolate()
    scenario.delays = {(0, 1, LedgerBatch): HOLD_SECONDS}
    await scenario.world.boot_all()
    await asyncio.sleep(1)
    assert await scenario.start_operation(1, decide, ["decision"], b"chosen")
    second.crash()  # Before it has stored or sent the chosen record
    scenario.restore(0)
    await scenario.world.boot_all()
    scenario.isolate(1, 2)
    await scenario.start_operation(0, decide, ["decision"], b"late")
    await scenario.finish()


async def pull_from_shortened_log(seed):
    """Node 1's backup has a cursor beyond the end of the log that node 2 has since rebuilt."""
    scenario = await Scenario.start(seed, 5)
    _, second, third, *_ = scenario.machines
    for time in range(20, 0, -1):  # Each replacement takes a new log sequence.
        await third.process.create_task(third.ledger.append([Record("key", b"", float(time))]))
    await asyncio.sleep(10)
    second.backups.append(second.disk.image)
    third.restore()
    await scenario.world.boot_all()
    await asyncio.sleep(10)
    scenario.delays |= {(i, j, LedgerFetch): HOLD_SECONDS for i in (3, 4) for j in range(3)}
    await scenario.revoke_on_first_three()
    scenario.machines[0].crash()
    scenario.isolate()
    scenario.restore(1)
    await second.ledger.wait_until_active()
    scenario.isolate(2)
    assert await scenario.read_revocation(1)
    await scenario.finish()


async def lose_power_after_decision(seed):
    scenario = await Scenario.start(seed, 3)
    scenario.world.slow_sync_probability = 1.0
    assert await scenario.start_operation(0, scenario.history.decide, ["decision"], b"chosen")
    for machine in scenario.machines:
        machine.crash(is_power_loss=True)
    await scenario.world.boot_all()
    assert await scenario.start_operation(1, scenario.history.decide, ["decision"], b"late")
    await scenario.finish()


async def adopt_proposal_of_isolated_coordinator(seed):
    """The records that node 0 appended with its proposal have reached no other node."""
    scenario = await Scenario.start(seed, 3)
    decide = scenario.history.decide
    scenario.isolate(0)
    scenario.start_operation(0, decide, ["decision"], b"first", "side/0")
    await asyncio.sleep(0.1)
    scenario.isolate(2)
    assert await scenario.start_operation(1, decide, ["decision"], b"second")
    scenario.isolate(0)
    assert await scenario.start_operation(1, scenario.history.read, ["side/0"])
    await scenario.finish()


async def split_fast_votes(seed):
    """Nodes 0 and 1 vote for one value and node 2 for another; then node 0 falls silent."""
    scenario = await Scenario.start(seed, 3)
    decide = scenario.history.decide
    scenario.isolate(2)
    scenario.start_operation(2, decide, ["decision"], b"second")
    assert await scenario.start_operation(0, decide, ["decision"], b"first")
    scenario.isolate(0)
    await scenario.start_operation(2, decide, ["decision"], b"third")
    await scenario.finish()


async def interrupt_writes_of_single_node(seed):
    """No peer can repair what one node loses to a full disk, a torn write or a slow checkpoint."""
    scenario = await Scenario.start(seed, 1)
    (machine,), history, random = scenario.machines, scenario.history, scenario.world.random
    scenario.world.slow_sync_probability = random.choice([0, 0.05, 0.2])
    for index in range(200):
        scenario.start_operation(0, history.append, f"key/{index - random.randrange(2)}")
        await asyncio.sleep(random.choice([0.0005, 0.003, 0.01]))
        if machine.disk.is_full or random.random() < 0.15:
            machine.disk.is_full = not machine.disk.is_full
        elif random.random() < 0.15:
            machine.crash(is_power_loss=True)
            await scenario.world.boot_all()
            assert await scenario.start_operation(0, history.read, sorted(history.attempted_keys))
    machine.disk.is_full = False
    await scenario.finish()


async def revoke_behind_failed_sync(seed):
    """The restarted node replays the failed frame from the page cache. Then power is lost."""
    scenario = await Scenario.start(seed, 1)
    history, (machine,) = scenario.history, scenario.machines
    machine.disk.fails_next_sync = True
    assert not await scenario.start_operation(0, history.append, "unacknowledged")
    machine.crash()
    await scenario.world.boot_all()
    assert await scenario.start_operation(0, history.revoke, "contract")
    machine.crash(is_power_loss=True)
    await scenario.finish()


async def revoke_with_corrupt_open_records(seed):
    """Only node 1 is in both majorities, and one copy of its `open_records` lacks the permit."""
    scenario = await Scenario.start(seed, 3)
    scenario.isolate(2)
    assert await scenario.start_operation(0, scenario.history.grant_permit, "contract", 0)
    commits = scenario.machines[1].ledger._store.commits
    for number in itertools.count():
        if commits.read("SELECT 1 FROM open_records WHERE group_name = 'contract'"):
            break  # A checkpoint has stored the permit.
        assert await scenario.start_operation(0, scenario.history.append, f"padding/{number}")
    commits._connection.executescript(
        """
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = sql || ' WHERE 0' WHERE name LIKE 'copy_of_%open_records%';
        PRAGMA writable_schema = RESET;
        DELETE FROM open_records WHERE group_name = 'contract';
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, ' WHERE 0', '');
        PRAGMA writable_schema = RESET;
        """
    )
    scenario.isolate(0)
    for index in (1, 2):
        await scenario.start_operation(index, scenario.history.revoke, "contract")


# The scenario that detects each mutation, where random schedules are too slow to.
SCENARIOS = {
    "index_copies_not_compared": revoke_with_corrupt_open_records,
    "recovering_replica_answers": return_with_old_disk_beside_uninformed_nodes,
    "recovering_peers_count_as_active": restore_two_disks_at_once,
    "blank_majority_recovers": wipe_majority,
    "quorum_ignores_boot_hash": lose_acknowledgment_before_quorum,
    "recovery_ignores_boot_hash": recover_from_successively_restored_peers,
    "cursor_ignores_rollback": pull_from_shortened_log,
    "vote_acknowledged_before_sync": lose_power_after_decision,
    "dependencies_not_adopted": adopt_proposal_of_isolated_coordinator,
    "no_recovery": return_with_old_disk_beside_uninformed_nodes,
    "fast_quorum_is_any_majority": split_fast_votes,
    "registers_not_recovered": restore_conflicting_fast_vote,
    "fast_ballot_ignores_generations": restore_conflicting_fast_vote,
    "fast_vote_for_old_generation": propose_with_old_generations,
    "failed_commit_acknowledged": interrupt_writes_of_single_node,
    "frame_reported_before_sync": interrupt_writes_of_single_node,
    "running_sync_not_awaited": interrupt_writes_of_single_node,
    "failed_frame_dropped": interrupt_writes_of_single_node,
    "failed_frame_retried_in_other_file": interrupt_writes_of_single_node,
    "log_overwritten_before_checkpoint": interrupt_writes_of_single_node,
    "replayed_log_not_rewritten": revoke_behind_failed_sync,
    "second_log_file_not_replayed": interrupt_writes_of_single_node,
}
