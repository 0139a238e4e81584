"""The leaderless ledger of one node: a replica, and a coordinator of quorum operations."""

import asyncio
import sys
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AbstractContextManager, suppress
from functools import partial
from typing import NoReturn, cast

from msgspec.structs import replace

from consentry.ledger.archive.archiver import Archiver
from consentry.ledger.archive.reader import ArchiveFileError
from consentry.ledger.archive.replication import ArchiveReplication
from consentry.ledger.clock import MemberClock
from consentry.ledger.interface import (
    CLOSED_PREFIX,
    DECISION_PREFIX,
    GuardError,
    LedgerStatus,
    Record,
    get_precedence,
)
from consentry.ledger.listeners import Listeners
from consentry.ledger.messages import (
    CALL_TIMEOUT_SECONDS,
    MESSAGE_BYTES_MAX,
    REPLY_BYTES_MAX,
    Append,
    ArchiveFailure,
    BatchReply,
    Difference,
    LedgerBatch,
    LedgerFetch,
    LedgerHandOff,
    LedgerListLog,
    LedgerNotify,
    ListOpen,
    ListTopic,
    LogPage,
    Operation,
    Outcome,
    Query,
    ReadKeys,
    ReadLast,
    Rejection,
    estimate_bytes,
)
from consentry.ledger.replica import Replica
from consentry.ledger.replication.anti_entropy import AntiEntropy
from consentry.ledger.replication.channel import Channel
from consentry.ledger.replication.generations import GENERATION_PREFIX, claim_generation
from consentry.ledger.replication.handoff import Handoffs
from consentry.ledger.replication.history import History
from consentry.ledger.replication.log import LogClient, LogServer
from consentry.ledger.replication.paxos import Proposer
from consentry.ledger.replication.quorum import Quorum
from consentry.ledger.replication.recovery import Recovery
from consentry.ledger.replication.rounds import (
    ATTEMPT_COUNT_MAX,
    Failure,
    Round,
    RoundResult,
    create_backoff,
    create_unavailable_error,
)
from consentry.ledger.storage.database import Database
from consentry.ledger.storage.schema import ChangedRows
from consentry.ledger.storage.store import Store
from consentry.model.errors import (
    ConflictError,
    ConsentryError,
    InvalidRequestError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import TaskSet, gather_or_cancel, retry_while_unavailable
from consentry.transport.interface import Peer, Transport
from consentry.wire.records import AUDIT_TOPIC

_PROBE_INTERVAL_SECONDS = 2.0  # Each waiting client checks its node's readiness more often.
_SLOW_SYNC_SECONDS = 2.0
_HUNG_SYNC_SECONDS = 10.0
_OPEN_PAGE_SIZE = 250  # A page occupies the event loop for a few milliseconds.


class ReplicatedLedger:
    """Implements `Ledger`, which documents the operations."""

    def __init__(self, environment: Environment, transport: Transport, database: Database) -> None:
        self._environment = environment
        self._transport = transport
        self._store = store = Store(database)
        self._replica = replica = Replica(store, environment.node.index)
        nodes = environment.roster.get_member(environment.member).node_ids
        peers = [node for node in nodes if node != environment.node]
        catch_up_lock = asyncio.Lock()
        self.archive = archive = ArchiveReplication(transport, peers, store.archive)
        self.archiver = Archiver(environment, store, archive, self.append)
        self._history = history = History(store, environment.boot_id, len(nodes))
        clients = [
            LogClient(node, transport, store, history, archive, catch_up_lock) for node in peers
        ]
        self._log_server = LogServer(environment.boot_id, replica, history)
        self._recovery = Recovery(environment, store, history, self._log_server, clients)
        self._anti_entropy = AntiEntropy(environment.boot_id, transport, replica, clients)
        self._handoffs = Handoffs(environment.boot_id, transport, replica, clients)
        start_pull = self._anti_entropy.start_pull
        channels = [Channel(node, transport, store, history, start_pull) for node in peers]
        self._quorum = Quorum(replica, channels)
        self._proposer = Proposer(environment, self._quorum, store, self.append)
        self._activated = asyncio.Event()
        self._tasks = TaskSet()
        self._probe: tuple[asyncio.Task[None], float] | None = None  # With its start time
        self._clock: MemberClock | None = None
        self._main_task: asyncio.Task[None] | None = None
        self._listeners = Listeners()

    def start(self, clock: MemberClock | None = None) -> None:
        """Serve the peers and start recovery, which also waits for the member's time."""
        self._transport.register(LedgerBatch, self._execute_batch)
        self._transport.register(LedgerListLog, self._list_log)
        self._transport.register(LedgerFetch, self._log_server.fetch_records)
        self._transport.register(LedgerNotify, self._anti_entropy.handle_notify)
        self._transport.register(LedgerHandOff, self._handoffs.handle_handoff)
        self.archive.register_handlers()
        self._clock = clock
        self._main_task = asyncio.create_task(self._run(clock))

    async def catch_up(self) -> bool:
        """Try briefly to copy the records that this replica has missed."""
        if self.is_active:
            with suppress(TimeoutError):
                async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
                    return await self._anti_entropy.catch_up()
        return False

    async def send_handoff(self) -> tuple[NodeId, ...]:
        """Prepare a clean stop. Return the peers that suffice for the next recovery, if any."""
        return await self._handoffs.send_handoff() if self.is_active else ()

    async def stop(self) -> None:
        self._replica.is_active = False
        self._quorum.stop()
        tasks = self._anti_entropy.get_tasks()
        if self._main_task is not None:
            tasks.append(self._main_task)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._tasks.stop()
        await self._store.commits.close()

    @property
    def is_active(self) -> bool:
        return self._replica.is_active

    async def wait_until_active(self) -> None:
        await self._activated.wait()

    async def wait_until_superseded(self) -> ChangedRows:
        """Return once this replica must be replaced, with the initial rows of the new one.

        The new replica counts as initialized only when it has copied its history from a peer.
        """
        history = await self._history.wait_for_successor()
        return self._store.create_initial_rows(history)

    def get_status(self) -> LedgerStatus:
        waiting_for = () if self.is_active else self._recovery.get_unreached_nodes()
        commits = self._store.commits
        error = commits.error
        if error is None and commits.sync_seconds > _HUNG_SYNC_SECONDS:
            error = f"a sync of the ledger has been running for {commits.sync_seconds:.0f} s"
        return LedgerStatus(self.is_active, waiting_for, error)

    async def watch_storage(self) -> NoReturn:
        """Raise once the replica cannot follow the ledger any more, not even in memory."""
        await self._store.commits.has_overflowed.wait()
        raise UnavailableError(f"ledger storage failed: {self._store.commits.error}")

    async def end_recovery_wait(self, user: str, reason: str) -> Record:
        """Finish recovery without the unreachable nodes, and void the member's approvals."""
        if self.is_active:
            raise ConflictError(f"node {self._environment.node} is not waiting for recovery")
        void = await self._recovery.waive_missing_nodes(user, reason, self._clock)
        effect = "the end of the wait, which voids the contracts"
        await self._append_after_recovery(void, effect)
        await self._append_after_recovery(await self._recovery.create_history_closure(), effect)
        return void

    async def declare_nodes_lost(self, indexes: Sequence[int], user: str, reason: str) -> None:
        """Finish recovery as if the nodes `indexes` had answered with blank disks."""
        event = await self._recovery.declare_nodes_lost(indexes, user, reason)
        await self._append_after_recovery(event, "the declaration, which takes effect")

    async def _append_after_recovery(self, record: Record, effect: str) -> None:
        """The peers become active once they have pulled the operator's decision."""
        deadline = asyncio.get_running_loop().time() + 2 * CALL_TIMEOUT_SECONDS
        while True:
            try:
                return await self.append([record])
            except UnavailableError as error:
                if asyncio.get_running_loop().time() > deadline:
                    raise ConsentryError(
                        f"node {self._environment.node} has recorded {effect} once a majority of "
                        f"the nodes serves: {error}"
                    ) from None
                await asyncio.sleep(0.1)

    async def append(
        self, records: Sequence[Record], guard: Sequence[str] = (), *, is_urgent: bool = True
    ) -> None:
        if not records and not guard:
            return
        _verify_size(records)
        operation = Append(list(records), list(guard))
        start_round = partial(self._quorum.start_write, operation, is_urgent=is_urgent)
        if isinstance(result := await start_round().future, Failure):
            result = await self._repeat_round(result, start_round)
        if isinstance(result, Rejection):
            # The write-back makes the cause of the refusal visible to every later read.
            await self.append(result.records)
            raise GuardError([record.key for record in result.records])

    def is_impaired(self) -> bool:
        """Return whether the disk fails, or operations wait in vain. Callers route by this hint."""
        commits = self._store.commits
        has_disk_fault = commits.error is not None or commits.sync_seconds > _SLOW_SYNC_SECONDS
        return has_disk_fault or self._quorum.has_lost_majority()

    def probe_majority(self) -> bool:
        """Return False if no majority has been writable for seconds. A call may start a probe."""
        now = asyncio.get_running_loop().time()
        if self._probe is None or (
            self._probe[0].done() and now - self._probe[1] >= _PROBE_INTERVAL_SECONDS
        ):
            probe = retry_while_unavailable(self._environment.random, self.check_writable)
            self._probe = self._tasks.start(probe), now
        return now - self._probe[1] < CALL_TIMEOUT_SECONDS

    async def check_writable(self) -> None:
        start_round = partial(self._quorum.start_write, Append([]))
        await self._repeat_round(await start_round().future, start_round)

    def publish(self, records: Sequence[Record]) -> None:
        self._replica.verify_active()
        self._quorum.distribute_copies(records)

    async def revoke(self, record: Record, group: str) -> list[Record]:
        return await self.revoke_all([record], [group])

    async def revoke_all(self, records: Sequence[Record], groups: Sequence[str]) -> list[Record]:
        matches, _ = await self._run_query(ListOpen({}, list(groups), list(records)))
        return list(matches.values())

    async def read(self, keys: Sequence[str]) -> dict[str, Record]:
        if not keys:
            return {}
        records, disputed_keys = await self._run_query(ReadKeys({}, list(keys)))
        if disputed_keys:
            await self._write_back(list(records.values()), disputed_keys)
        return records

    async def read_last(self, prefixes: Sequence[str]) -> dict[str, Record]:
        if not prefixes:
            return {}
        records, disputed_keys = await self._run_query(ReadLast({}, list(prefixes)))
        result = {
            prefix: records[key]
            for key in sorted(records)
            for prefix in filter(key.startswith, prefixes)
        }
        if disputed_keys:
            await self._write_back(list(result.values()), disputed_keys)
        return result

    async def decide(
        self, records: Sequence[Record], appends: Sequence[Record] = ()
    ) -> list[Record]:
        self._replica.verify_active()
        _verify_size(records)
        _verify_size(appends)
        chosen = await self._proposer.decide(records, appends)
        # The caller may report the decision, after which an audit export must list it.
        audited = [record for record in chosen if record.topic == AUDIT_TOPIC]
        await self.append([item for item in audited if not item.key.startswith(DECISION_PREFIX)])
        return chosen

    async def complete_decisions(self, prefix: str) -> None:
        self._replica.verify_active()
        await self._proposer.complete_decisions(prefix)

    async def list_open(self, group: str, key_prefix: str = "") -> list[Record]:
        records, disputed_keys = await self._run_query(ListOpen({}, [group], [], key_prefix))
        records = {key: record for key, record in records.items() if key.startswith(key_prefix)}
        disputed_keys &= records.keys()
        # A replica that does not list a record either lacks it or has closed it.
        closed = await self.read([CLOSED_PREFIX + key for key in sorted(disputed_keys)])
        result = [record for key, record in records.items() if CLOSED_PREFIX + key not in closed]
        await self._write_back(result, disputed_keys)
        return result

    async def list_records(
        self,
        topic: str,
        *,
        subject: str | None = None,
        key_prefix: str = "",
        cursor: tuple[float, str] | None = None,
        limit: int = 1000,
        is_descending: bool = False,
    ) -> list[Record]:
        query = ListTopic({}, topic, subject, key_prefix, cursor, limit, is_descending)
        records, disputed_keys = await self._run_query(query)
        result = sorted(
            records.values(), key=lambda record: (record.time, record.key), reverse=is_descending
        )[:limit]
        await self._write_back(result, disputed_keys)
        return result

    def expedite_operations(self) -> AbstractContextManager[None]:
        return self._quorum.expedite_rounds()

    def get_local(self, key: str) -> Record | None:
        return self._store.get_record(key)

    def get_last_local(self, prefix: str) -> Record | None:
        return self._store.get_last_record(prefix)

    def list_open_local(self, group: str, key_prefix: str = "") -> list[Record]:
        index = self._store.index
        return list(map(index.load_record, index.find_open_entries(group, key_prefix=key_prefix)))

    async def iter_open_local(self, group: str) -> AsyncIterator[list[Record]]:
        index, sequence, end_sequence = self._store.index, 0, self._store.commits.last_sequence
        while entries := index.find_open_page(group, sequence, end_sequence, _OPEN_PAGE_SIZE):
            sequence = entries[-1].sequence
            yield list(map(index.load_record, entries))
            await asyncio.sleep(0)

    def count_open_local(self, group: str) -> int:
        return self._store.index.count_open_entries(group)

    def list_records_local(self, topic: str, key_prefix: str) -> list[Record]:
        query = ListTopic({}, topic, None, key_prefix, None, sys.maxsize, False)
        return list(map(self._store.index.load_record, self._store.index.find_topic_rows(query)))

    def add_listener(self, prefix: str, listener: Callable[[Record], None]) -> None:
        self._listeners.add_prefix_listener(prefix, listener)

    def add_batch_listener(self, listener: Callable[[list[Record]], None]) -> None:
        self._listeners.add_batch_listener(listener)

    async def _run(self, clock: MemberClock | None) -> None:
        await self._recovery.run()
        await self.archiver.prepare_replica()
        if clock is not None:
            await clock.wait_until_sampled(is_waived=self._recovery.has_waiver())
        self._replica.is_active = True
        self._store.listeners.append(self._listeners.schedule_calls)
        self._anti_entropy.start()
        self._tasks.start(self.archive.repair_files())
        self._activated.set()
        self._proposer.refresh_generations()
        self.add_listener(GENERATION_PREFIX, lambda _: self._proposer.refresh_generations())
        if self._quorum.is_fast_voter:
            self._replica.generation = await claim_generation(self._environment, self)
        await self._proposer.complete_abandoned_decisions()

    def _list_log(self, peer: Peer, request: LedgerListLog) -> LogPage | Awaitable[LogPage]:
        boot = request.boot
        handoff = self._handoffs.consume_handoff(peer.node, boot.key) if boot else None
        page = self._log_server.list_log(request, handoff)
        # A recovering caller may be the only node that knows some other boot id.
        if request.boot is not None and request.boot_hash != self._store.boot_hash:
            self._anti_entropy.start_pull(peer.node)
        return page

    def _execute_batch(self, peer: Peer, batch: LedgerBatch) -> BatchReply | Awaitable[BatchReply]:
        self._replica.verify_active()
        if batch.history_key != self._history.key:
            self._anti_entropy.start_pull(peer.node)
            return BatchReply(self._store.boot_hash, None)
        if batch.boot_hash != self._store.boot_hash:
            self._anti_entropy.start_pull(peer.node)
        if batch.copies:
            with suppress(ArchiveFileError):  # Anti-entropy repeats the write.
                self._store.store_records(batch.copies)
        results, remaining_bytes = [], REPLY_BYTES_MAX
        for operation in batch.operations:
            results.append(result := self._execute_operation(operation, remaining_bytes))
            if isinstance(result[0], Difference):
                remaining_bytes -= estimate_bytes(result[0].records)
        reply = BatchReply(self._store.boot_hash, [outcome for outcome, _ in results])
        if any(needs_sync for _, needs_sync in results):
            synced = self._store.commits.resolve_when_synced(reply, is_immediate=batch.is_expedited)
            return cast("BatchReply", synced.result()) if synced.done() else synced
        return reply

    def _execute_operation(
        self, operation: Operation, reply_bytes_max: int
    ) -> tuple[Outcome, bool]:
        try:
            return self._replica.execute(operation, reply_bytes_max)
        except ArchiveFileError:  # It must not fail the other operations of the batch.
            return ArchiveFailure(), False

    async def _run_query(self, query: Query) -> tuple[dict[str, Record], set[str]]:
        """Return the union of a majority's matches, and the keys on which they disagree."""
        local_records: list[Record] = []
        received: list[Record] = []
        disputed_keys: set[str] = set()

        def start_round() -> Round:
            round_, local_records[:] = self._quorum.start_query(replace(query), received)
            return round_

        while True:  # Only a round without a partial reply covers a majority's matches.
            if isinstance(result := await start_round().future, Failure):
                result = await self._repeat_round(result, start_round)
            assert isinstance(result, list)  # Replicas never reject a query.
            differences = [outcome for outcome in result if isinstance(outcome, Difference)]
            for difference in differences:
                disputed_keys.update(difference.missing_keys)
            new_records = [record for item in differences for record in item.records]
            is_partial = any(item.is_partial for item in differences)
            if is_partial and new_records and set(received).issuperset(new_records):
                raise UnavailableError("the replicas' conflicting records exceed one reply")
            received += new_records
            if not is_partial:
                break
        records = {record.key: record for record in local_records}
        for record in received:
            disputed_keys.add(record.key)
            records[record.key] = min(record, records.get(record.key, record), key=get_precedence)
        # A majority has voted for a chosen record, so one of these replicas has it or its vote.
        if voted_keys := {key for item in differences for key in item.voted_keys} - records.keys():
            lookups = map(self._proposer.find_chosen_record, sorted(voted_keys))
            for record in filter(None, await gather_or_cancel(lookups)):
                if not isinstance(query, ListTopic) or query.is_match(
                    record.key, record.time, record.subject
                ):
                    disputed_keys.add(record.key)
                    records[record.key] = record
        return records, disputed_keys

    async def _write_back(self, records: list[Record], disputed_keys: set[str]) -> None:
        chunk: list[Record] = []
        byte_count = 0
        for record in records:
            if record.key in disputed_keys:
                byte_count += len(record.value)
                if byte_count > MESSAGE_BYTES_MAX:
                    await self.append(chunk)
                    chunk, byte_count = [], len(record.value)
                chunk.append(record)
        await self.append(chunk)

    async def _repeat_round(
        self, result: RoundResult, start_round: Callable[[], Round]
    ) -> list[Outcome] | Rejection:
        """Repeat a round until `result` is conclusive. The replicas merge boot ids meanwhile."""
        backoff = create_backoff(self._environment.random)
        for _ in range(ATTEMPT_COUNT_MAX - 1):
            if result is not Failure.INCONCLUSIVE:
                break
            await backoff.sleep()
            result = await start_round().future
        if result is Failure.INCONCLUSIVE:
            raise UnavailableError(
                f"the replicas' boot ids differ after {ATTEMPT_COUNT_MAX} rounds"
            )
        if isinstance(result, Failure):
            raise create_unavailable_error(result)
        return result


def _verify_size(records: Sequence[Record]) -> None:
    byte_count = sum([len(record.value) for record in records])
    if byte_count > MESSAGE_BYTES_MAX:
        raise InvalidRequestError(
            f"a ledger write of {byte_count} bytes exceeds the limit of {MESSAGE_BYTES_MAX} bytes"
        )
