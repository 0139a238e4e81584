"""Recovery at every boot: a node cannot tell from its own disk that the disk is old."""

import asyncio
import contextlib
from collections.abc import Sequence
from dataclasses import dataclass

from consentry.ledger.archive.reader import ArchiveFileError
from consentry.ledger.clock import MemberClock
from consentry.ledger.holds import HOLD_PREFIX, create_hold_record
from consentry.ledger.interface import (
    BOOT_PREFIX,
    CLOSED_PREFIX,
    Record,
    VoidEvent,
    get_next_void_key,
)
from consentry.ledger.messages import Handoff, ReplicaState
from consentry.ledger.replication.history import History
from consentry.ledger.replication.log import LogClient, LogServer
from consentry.ledger.replication.paxos import merge_registers
from consentry.ledger.storage.store import Store
from consentry.model.encoding import decode, encode
from consentry.model.errors import (
    ConflictError,
    ConsentryError,
    InvalidRequestError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.runtime.environment import Environment
from consentry.wire.records import AUDIT_TOPIC, VOID_PREFIX, EventRecord

# `waiver/<boot id>` lets that boot recover from any majority. It follows a `void/` record.
WAIVER_PREFIX = "waiver/"
# `lost/<boot hash>` lists nodes that count as blank disks. Any later boot changes the hash.
LOST_PREFIX = "lost/"
_FIRST_RETRY_SECONDS = 0.02
_RETRY_SECONDS_MAX = 1.0
_JOIN_TIMEOUT_SECONDS = 3.0
_CLOCK_TIMEOUT_SECONDS = 3.0


@dataclass(frozen=True)
class _Report:
    """A peer's state at a time when the local store had all of its records."""

    boot_id: str
    state: ReplicaState


async def _try_sample_clock(clock: MemberClock) -> bool:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_CLOCK_TIMEOUT_SECONDS):
            await clock.wait_until_sampled(is_waived=True)
        return True
    return False


class Recovery:
    def __init__(
        self,
        environment: Environment,
        store: Store,
        history: History,
        server: LogServer,
        clients: list[LogClient],
    ) -> None:
        self._environment = environment
        self._store = store
        self._history = history
        self._server = server
        self._clients = clients
        self._majority = (len(clients) + 1) // 2 + 1
        self._boot = Record(
            BOOT_PREFIX + environment.boot_id, encode(environment.node), environment.get_time()
        )
        self._reports: dict[NodeId, _Report] = {}
        self._is_finished = False
        self._state_changed = asyncio.Event()
        self._wakeups = {client.node: asyncio.Event() for client in clients}

    def get_unreached_nodes(self) -> tuple[NodeId, ...]:
        return tuple(client.node for client in self._clients if client.node not in self._reports)

    async def run(self) -> None:
        """Return once the local store holds everything that this node may have acknowledged."""
        while True:
            try:
                await self._server.record_boot(self._boot)
                break
            except UnavailableError:
                await asyncio.sleep(_RETRY_SECONDS_MAX)
        self._store.listeners.append(self._handle_record)
        tasks = [asyncio.create_task(self._poll(client)) for client in self._clients]
        try:
            while not await self._try_finish():
                await self._state_changed.wait()
                self._state_changed.clear()
        finally:
            self._is_finished = True
            self._store.listeners.remove(self._handle_record)
            for task in tasks:
                task.cancel()

    async def waive_missing_nodes(
        self, user: str, reason: str, clock: MemberClock | None
    ) -> Record:
        """Let the reachable majority finish recovery, and return the `void/` record."""
        self._server.verify_boot_recorded()
        has_time = clock is None or await _try_sample_clock(clock)
        await asyncio.gather(*[self._refresh_report(client) for client in self._clients])
        missing_nodes = self.get_unreached_nodes()
        if len(self._reports) + 1 < self._majority:
            raise UnavailableError(
                f"ending the recovery wait needs {self._majority} reachable nodes; "
                f"unreachable: {', '.join(map(str, missing_nodes))}"
            )
        if not has_time:
            raise UnavailableError(
                "the clocks of the reachable nodes disagree; set them, and repeat the command"
            )
        if self._is_finished:
            raise ConflictError(f"node {self._environment.node} is not waiting for recovery")
        # Unlike a replacement, a directory from `member init` may be blank unintentionally.
        state = self._history.get_state()
        if missing_nodes and state.is_complete and state.record is None:
            raise ConflictError(
                "the reachable directories have never started, so the only whole ledger may be at "
                f"{' or '.join(map(str, missing_nodes))}. Start those nodes, or restore a backup. "
                "If all disks and backups are lost, replace the reachable nodes first"
            )
        environment = self._environment
        now = environment.get_time()
        void = Record(
            get_next_void_key(self._store.get_last_record(VOID_PREFIX)),
            encode(VoidEvent(user, reason, environment.node, missing_nodes)),
            now,
            topic=AUDIT_TOPIC,
        )
        boot_ids = self._list_boot_ids()
        waivers = [Record(WAIVER_PREFIX + boot_id, b"", now) for boot_id in boot_ids]
        description = f"{user} ended a recovery wait ({reason})"
        last_hold = self._store.get_last_record(HOLD_PREFIX)
        hold = create_hold_record(
            last_hold, now, environment.create_id(), "forced_recovery", description, missing_nodes
        )
        history = self._history.create_records(boot_ids)
        # In this order, so that a peer that has pulled its waiver holds the others too.
        self._store.store_records([hold, void, *history, *waivers])
        await self._store.commits.resolve_when_synced()
        return void

    async def declare_nodes_lost(self, indexes: Sequence[int], user: str, reason: str) -> Record:
        """Let the current boots recover without the nodes `indexes`. Return the audit record."""
        environment, store = self._environment, self._store
        lost_nodes = sorted({NodeId(environment.member, index) for index in indexes})
        if unknown := set(lost_nodes) - {environment.node, *self._wakeups}:
            raise InvalidRequestError(f"{environment.member} has no node {min(unknown).index}")
        self._server.verify_boot_recorded()
        if not self._is_finished:
            await asyncio.gather(*[self._refresh_report(client) for client in self._clients])
        if self._is_finished:
            raise ConflictError(f"node {environment.node} is not waiting for recovery")
        if (missing_nodes := list(self.get_unreached_nodes())) != lost_nodes:
            raise ConflictError(
                "exactly the nodes that do not answer must be declared lost: "
                f"{', '.join(map(str, missing_nodes)) or 'all nodes answer'}"
            )
        states = [report.state for report in self._reports.values()]
        if self._count_initialized(states) < self._majority:
            raise ConflictError(
                f"fewer than {self._majority} of the other nodes have a ledger that was neither "
                "restored nor replaced; only `consentry node end-recovery` can end this wait"
            )
        now = environment.get_time()
        details = {"nodes": [str(node) for node in lost_nodes], "reason": reason}
        value = encode(EventRecord("node_lost", user, details))
        event = Record(f"event/node_lost.{store.boot_hash}", value, now, topic=AUDIT_TOPIC)
        declaration = Record(f"{LOST_PREFIX}{store.boot_hash}", encode(lost_nodes), now)
        store.store_records([event, declaration])
        await store.commits.resolve_when_synced()
        return event

    async def create_history_closure(self) -> Record:
        """Wait briefly for the waived peers, and return the record that bars any later one.

        A late peer may meanwhile have copied records from the missing nodes.
        """
        key = self._history.key
        with contextlib.suppress(ConsentryError, TimeoutError):
            async with asyncio.timeout(_JOIN_TIMEOUT_SECONDS):
                for client in self._clients:
                    while client.node in self._reports and (await client.pull()).history.key != key:
                        await asyncio.sleep(_FIRST_RETRY_SECONDS)
        return Record(CLOSED_PREFIX + key, b"", self._environment.get_time())

    def _list_boot_ids(self) -> list[str]:
        return [self._environment.boot_id, *(report.boot_id for report in self._reports.values())]

    def _handle_record(self, record: Record, is_new_key: bool) -> None:
        if record.key.startswith((BOOT_PREFIX, WAIVER_PREFIX, LOST_PREFIX)):
            self._state_changed.set()
            for wakeup in self._wakeups.values():
                wakeup.set()

    async def _poll(self, client: LogClient) -> None:
        wakeup = self._wakeups[client.node]
        delay = _FIRST_RETRY_SECONDS
        while True:
            wakeup.clear()
            await self._refresh_report(client)
            timer = asyncio.get_running_loop().call_later(delay, wakeup.set)
            await wakeup.wait()
            timer.cancel()
            delay = min(2 * delay, _RETRY_SECONDS_MAX)

    async def _refresh_report(self, client: LogClient) -> None:
        try:
            page = await client.pull(self._boot)
        except ConsentryError:
            self._reports.pop(client.node, None)
            return
        assert page.state is not None
        self._reports[client.node] = _Report(page.cursor.boot_id, page.state)
        self._state_changed.set()

    async def _try_finish(self) -> bool:
        store = self._store
        with contextlib.suppress(UnavailableError):
            handoff = self._find_handoff()
            states = [] if handoff else self._find_quorum()
            if states is None:
                return False
            sources = [dict(store.registers), *(state.registers for state in states)]
            sources.append(handoff.registers if handoff else {})
            for key in dict.fromkeys(key for source in sources for key in source):
                merged = merge_registers(source[key] for source in sources if key in source)
                if merged != store.registers.get(key) and not self._is_known_decided(key):
                    store.store_register(key, merged)
            if not handoff and sum(state.is_active for state in states) < self._majority:
                self._start_history()
            self._history.mark_complete()
            store.mark_initialized()
            await store.commits.resolve_when_synced()
            return True
        await asyncio.sleep(_RETRY_SECONDS_MAX)
        self._state_changed.set()
        return False

    def _start_history(self) -> None:
        """Start a history, unless an operator or another node of this cold start has done so."""
        history, boot_ids = self._history, set(self._list_boot_ids())
        # Placeholders for lost nodes. With fewer ids, a late participant could be left behind.
        boot_ids.update(f"{LOST_PREFIX}{node.index}" for node in self.get_unreached_nodes())
        if not self.has_waiver() and not boot_ids.issubset(history.get_state().boot_ids):
            self._store.store_records(history.create_records(boot_ids))

    def has_waiver(self) -> bool:
        return bool(self._store.index.find_entries((WAIVER_PREFIX + self._environment.boot_id,)))

    def _is_known_decided(self, key: str) -> bool:
        """Keeping a vote is safe. `Archiver.prepare_replica` restores the file and checks again."""
        try:
            return bool(self._store.index.find_entries((key,)))
        except ArchiveFileError:
            return False

    def _find_handoff(self) -> Handoff | None:
        """Return the previous boot's handoff, if each of its holders has given it to this boot."""
        handoffs = {node: report.state.handoff for node, report in self._reports.items()}
        for handoff in filter(None, handoffs.values()):
            if all(handoffs.get(node) == handoff for node in handoff.holders):
                return handoff
        return None

    def _find_quorum(self) -> list[ReplicaState] | None:
        """Return the states of a set of peers with equal boot hashes that suffices, if any."""
        states_by_hash: dict[int, list[ReplicaState]] = {}
        for report in self._reports.values():
            states_by_hash.setdefault(report.state.boot_hash, []).append(report.state)
        candidates = list(states_by_hash.values()) or [[]]
        return next((states for states in candidates if self._is_sufficient(states)), None)

    def _is_sufficient(self, states: list[ReplicaState]) -> bool:
        if sum(state.is_active for state in states) >= self._majority:
            return True
        if self.has_waiver():
            return len(states) + 1 >= self._majority
        # A majority of blank disks may have lost every copy of a record, or be a mistaken restore.
        initialized_count = self._count_initialized(states)
        peer_count = len(states) + self._count_lost_nodes(states)
        return peer_count == len(self._clients) and initialized_count >= self._majority

    def _count_initialized(self, states: list[ReplicaState]) -> int:
        is_initialized = self._history.get_state().is_initialized
        return is_initialized + sum(state.is_initialized for state in states)

    def _count_lost_nodes(self, states: list[ReplicaState]) -> int:
        """Count the unreached nodes that were declared lost since the latest boot in `states`."""
        record = self._store.get_record(f"{LOST_PREFIX}{states[0].boot_hash}") if states else None
        return len(decode(record.value, set[NodeId]) - self._reports.keys()) if record else 0
