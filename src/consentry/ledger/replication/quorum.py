"""Runs rounds: at once on the nearest quorum, and later, in batches, on the other replicas."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar

from consentry.ledger.archive.reader import ArchiveFileError
from consentry.ledger.interface import Record
from consentry.ledger.messages import (
    Accept,
    Append,
    ArchiveFailure,
    Difference,
    Operation,
    Outcome,
    Prepare,
    Query,
    Rejection,
)
from consentry.ledger.replica import Replica
from consentry.ledger.replication.channel import Channel
from consentry.ledger.replication.rounds import Failure, Round
from consentry.ledger.storage.checksums import compute_checksum
from consentry.model.errors import UnavailableError

# The period of the timer that sends non-urgent rounds, and hedges. It runs only while one is open.
TICK_SECONDS = 0.04
# A round that is older than this at a tick is sent to all replicas.
HEDGE_SECONDS = 0.02
# Copies join the next batch. Alone they wait this long, since every message wakes a peer.
COPY_DELAY_SECONDS = 1.0
_LOAD_SAMPLE_SECONDS = 1.0  # How long a peer's reply time says something about the load

# Identifies each `expedite_rounds` of this task and of those that started it. Some may have ended.
_task_scopes: ContextVar[tuple[object, ...]] = ContextVar("task_scopes", default=())


class Quorum:
    """The lowest-numbered majority of the nodes is preferred. It is also the one fast quorum."""

    def __init__(self, replica: Replica, channels: list[Channel]) -> None:
        self._replica = replica
        self._store = replica.store
        self._loop = asyncio.get_running_loop()
        self._channels = channels
        self._node_count = len(channels) + 1
        self.majority = self._node_count // 2 + 1
        self.is_fast_voter = replica.node_index < self.majority
        self._fast_channels = channels[: self.majority - self.is_fast_voter]
        self._unsent: list[Round] = []
        # The send time of each open round, and the channels that have not been given it.
        self._spares: dict[Round, tuple[float, list[Channel]]] = {}
        self._is_flush_scheduled = False
        self._expedited_scopes: dict[object, bool] = {}  # Whether each has started a round
        self._expedited_rounds: set[Round] = set()  # Of `_unsent`
        self._timer: asyncio.TimerHandle | None = None
        self._copy_timer: asyncio.TimerHandle | None = None

    @contextmanager
    def expedite_rounds(self) -> Iterator[None]:
        """Other tasks' rounds stay ordinary, or they would fill the additional batches."""
        _task_scopes.set((*self._list_task_scopes(), scope := object()))
        self._expedited_scopes[scope] = False
        try:
            yield
        finally:
            del self._expedited_scopes[scope]

    def _list_task_scopes(self) -> list[object]:
        return [scope for scope in _task_scopes.get() if scope in self._expedited_scopes]

    def has_lost_majority(self) -> bool:
        now, load_seconds = self._loop.time(), self._get_load_seconds()
        overdue_count = sum(channel.is_overdue(now, load_seconds) for channel in self._channels)
        return self._node_count - overdue_count < self.majority

    def are_fast_voters_responsive(self) -> bool:
        return self._are_responsive(self._fast_channels, self._loop.time())

    def _are_responsive(self, channels: list[Channel], now: float) -> bool:
        for channel in channels:
            if channel.get_penalty(now, 0.0) and channel.get_penalty(now, self._get_load_seconds()):
                return False
        return True

    def _get_load_seconds(self) -> float:
        """Return the extra time to allow any peer when even the fastest one is slow."""
        oldest_time = self._loop.time() - _LOAD_SAMPLE_SECONDS
        means = [
            item.mean_reply_seconds for item in self._channels if item.reply_time > oldest_time
        ]
        return 4 * min(means, default=0.0)

    def start_write(self, operation: Append | Prepare | Accept, *, is_urgent: bool = True) -> Round:
        round_ = self._create_round(operation)
        if self.is_fast_voter or not round_.is_fast:
            try:
                outcome, needs_sync = self._replica.execute(operation)
            except ArchiveFileError:
                round_.add_reply(self._store.boot_hash, ArchiveFailure())
            except UnavailableError:
                round_.add_failure()
            else:
                self._add_local_reply(round_, outcome, needs_sync)
        self._enqueue(round_, is_urgent)
        return round_

    def start_query(self, query: Query, received: Sequence[Record]) -> tuple[Round, list[Record]]:
        """Return the round, and the local matches. Its outcomes omit those, and `received`."""
        round_ = self._create_round(query)
        try:
            entries, needs_sync = self._replica.select_entries(query)
            records = [self._store.index.load_record(entry) for entry in entries]
        except ArchiveFileError:
            query.known, records = {}, []
            round_.add_reply(self._store.boot_hash, ArchiveFailure())
        except UnavailableError:
            query.known, records = {}, []
            round_.add_failure()
        else:
            query.known = {entry.key: entry.checksum for entry in entries}
            voted_keys = self._replica.list_voted_keys(query, entries)
            outcome = Difference([], [], voted_keys=voted_keys) if voted_keys else None
            self._add_local_reply(round_, outcome, needs_sync)
        query.known.update({record.key: compute_checksum(record) for record in received})
        self._enqueue(round_, is_urgent=True)
        return round_, records

    def distribute_copies(self, records: Sequence[Record]) -> None:
        """Store `records` on all replicas in the background, without acknowledgment."""
        self._queue_copies(self._channels, records)
        try:
            self._store.store_records(records)
        except UnavailableError:
            return  # The storage error is logged, and anti-entropy repeats the write.

    def stop(self) -> None:
        """Fail the rounds that still have replicas to ask, and send the remaining copies."""
        for round_ in [*self._unsent, *self._spares]:
            round_.finish(Failure.UNAVAILABLE)
        self._send_copies()

    def _create_round(self, operation: Operation) -> Round:
        self._replica.verify_active()
        return Round(operation, self._node_count, self.majority, self._hedge, self._finish_round)

    def _add_local_reply(self, round_: Round, outcome: Outcome, needs_sync: bool) -> None:
        boot_hash = self._store.boot_hash
        if not needs_sync or isinstance(outcome, Rejection):
            round_.add_reply(boot_hash, outcome)
            return
        self._store.commits.call_when_synced(
            lambda error: round_.add_failure() if error else round_.add_reply(boot_hash, outcome)
        )

    def _enqueue(self, round_: Round, is_urgent: bool) -> None:
        if round_.future.done():
            return
        self._unsent.append(round_)
        if scopes := self._list_task_scopes():
            self._expedited_rounds.add(round_)
        if scopes and not self._expedited_scopes[scopes[-1]]:  # Later ones often come in groups.
            self._expedited_scopes[scopes[-1]] = True
            self._flush()
        elif is_urgent:
            self._schedule_flush()
        else:
            self._start_timer()

    def _hedge(self, round_: Round) -> None:
        if round_.is_fast:  # No other replica can stand in for a voter.
            round_.finish(Failure.INCONCLUSIVE)
        elif round_ in self._spares:
            for channel in self._spares.pop(round_)[1]:
                channel.rounds.append(round_)
            self._schedule_flush()

    def _finish_round(self, round_: Round) -> None:
        if (entry := self._spares.pop(round_, None)) is not None:
            self._queue_copies(entry[1], round_.get_stored_records())
        if self._timer is not None and not self._spares and not self._unsent:
            self._timer.cancel()
            self._timer = None

    def _queue_copies(self, channels: list[Channel], records: Sequence[Record]) -> None:
        if records:
            for channel in channels:
                channel.add_copies(records)
            self._start_copy_timer()

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush)

    def _flush(self) -> None:
        self._is_flush_scheduled = False
        now = self._loop.time()
        rounds, self._unsent = self._unsent, []
        peer_count = self.majority - 1 if self._store.commits.error is None else self.majority
        ranked = self._channels
        expedited_rounds, self._expedited_rounds = self._expedited_rounds, set()
        if any(round_.is_fast for round_ in rounds):
            # The voters also need the records on which the proposals depend.
            peer_count = max(peer_count, len(self._fast_channels))
        elif not self._are_responsive(ranked[:peer_count], now):
            load_seconds = self._get_load_seconds()
            ranked = sorted(ranked, key=lambda channel: channel.get_penalty(now, load_seconds))
        preferred, spares = ranked[:peer_count], ranked[peer_count:]
        expedited_channels: set[Channel] = set()
        for round_ in rounds:
            is_expedited = round_ in expedited_rounds  # The preferred replicas are the busiest.
            self._spares[round_] = (now, [] if is_expedited else spares)
            channels = ranked if is_expedited else preferred
            for channel in self._fast_channels if round_.is_fast else channels:
                channel.rounds.append(round_)
                if is_expedited:
                    expedited_channels.add(channel)
        for channel in ranked:
            if channel.rounds:
                channel.send_batch(is_expedited=channel in expedited_channels)
        self._store.commits.request_sync()
        if self._spares:
            self._start_timer()

    def _start_timer(self) -> None:
        if self._timer is None and self._replica.is_active:
            self._timer = self._loop.call_later(TICK_SECONDS, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer = None
        latest_send_time = self._loop.time() - HEDGE_SECONDS - self._get_load_seconds()
        for round_, (send_time, _) in list(self._spares.items()):
            if round_.future.done():
                self._finish_round(round_)
            elif send_time <= latest_send_time:
                self._hedge(round_)
        self._flush()
        self._start_copy_timer()

    def _start_copy_timer(self) -> None:
        if self._copy_timer is None and self._replica.is_active:
            self._copy_timer = self._loop.call_later(COPY_DELAY_SECONDS, self._send_copies)

    def _send_copies(self) -> None:
        self._copy_timer = None
        for channel in self._channels:
            channel.remove_finished_rounds()  # Bounds the queue towards a paused peer
            channel.send_batch(are_copies_due=True)
