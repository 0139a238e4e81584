"""Runs rounds: at once on the nearest quorum, and later, in batches, on the other replicas."""

import asyncio
from collections.abc import Sequence

from consentry.ledger.channel import Channel
from consentry.ledger.interface import Record
from consentry.ledger.messages import Accept, Append, Operation, Outcome, Prepare, Query, Rejection
from consentry.ledger.replica import Replica
from consentry.ledger.rounds import Failure, Round
from consentry.model.errors import UnavailableError

# The period of the timer that sends non-urgent rounds, and hedges. It stops when idle.
TICK_SECONDS = 0.04
# A round that is older than this at a tick is sent to all replicas.
HEDGE_SECONDS = 0.02
# Copies join the next batch. Alone they wait this long, since every message wakes a peer.
COPY_DELAY_SECONDS = 1.0


class Quorum:
    def __init__(self, replica: Replica, channels: list[Channel]) -> None:
        self._replica = replica
        self._store = replica.store
        self._channels = channels
        self._node_count = len(channels) + 1
        self._majority = self._node_count // 2 + 1
        self._unsent: list[Round] = []
        # The send time of each recent round, and the channels that have not been given it.
        self._spares: dict[Round, tuple[float, list[Channel]]] = {}
        self._is_flush_scheduled = False
        self._timer: asyncio.TimerHandle | None = None
        self._copy_timer: asyncio.TimerHandle | None = None

    def are_all_peers_responsive(self) -> bool:
        now, load_seconds = asyncio.get_running_loop().time(), self._get_load_seconds()
        return not any(channel.get_penalty(now, load_seconds) for channel in self._channels)

    def _get_load_seconds(self) -> float:
        """Return the extra time to allow any peer when even the fastest one is slow."""
        return 4 * min([channel.mean_reply_seconds for channel in self._channels], default=0.0)

    def start_write(
        self,
        operation: Append | Prepare | Accept,
        *,
        needs_all: bool = False,
        is_urgent: bool = True,
    ) -> Round:
        round_ = self._create_round(operation, needs_all)
        try:
            outcome, needs_sync = self._replica.execute(operation)
        except UnavailableError:
            round_.add_failure()
        else:
            self._add_local_reply(round_, outcome, needs_sync)
        self._enqueue(round_, is_urgent)
        return round_

    def start_query(self, query: Query) -> tuple[Round, list[Record]]:
        """Return the round, and the local matches to which its outcomes are relative."""
        round_ = self._create_round(query, needs_all=False)
        try:
            entries, needs_sync = self._replica.select_entries(query)
            records = [self._store.index.load_record(entry) for entry in entries]
        except UnavailableError:
            query.known, records = {}, []
            round_.add_failure()
        else:
            query.known = {entry.key: entry.checksum for entry in entries}
            self._add_local_reply(round_, None, needs_sync)
        self._enqueue(round_, is_urgent=True)
        return round_, records

    def distribute_copies(self, records: Sequence[Record]) -> None:
        """Store `records` on all replicas in the background, without acknowledgment."""
        for channel in self._channels:
            channel.add_copies(records)
        self._start_copy_timer()
        try:
            self._store.store_records(records)
        except UnavailableError:
            return  # The storage error is logged, and anti-entropy repeats the write.

    def stop(self) -> None:
        """Fail the rounds that still have replicas to ask, and send the remaining copies."""
        for round_ in [*self._unsent, *self._spares]:
            round_.finish(Failure.UNAVAILABLE)
        if self._timer is not None:
            self._timer.cancel()
        self._handle_timer()
        self._send_copies()

    def _create_round(self, operation: Operation, needs_all: bool) -> Round:
        self._replica.verify_active()
        quorum_size = self._node_count if needs_all else self._majority
        return Round(operation, self._node_count, quorum_size, self._hedge)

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
        if is_urgent:
            self._schedule_flush()
        else:
            self._start_timer()

    def _hedge(self, round_: Round) -> None:
        if round_ in self._spares and not round_.future.done():
            for channel in self._spares.pop(round_)[1]:
                channel.rounds.append(round_)
            self._schedule_flush()

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            asyncio.get_running_loop().call_soon(self._flush)

    def _flush(self) -> None:
        self._is_flush_scheduled = False
        now = asyncio.get_running_loop().time()
        load_seconds = self._get_load_seconds()
        ranked = sorted(self._channels, key=lambda channel: channel.get_penalty(now, load_seconds))
        peer_count = self._majority - 1 if self._store.commits.error is None else self._majority
        preferred, spares = ranked[:peer_count], ranked[peer_count:]
        for round_ in self._unsent:
            if round_.quorum_size == self._majority and spares:
                self._spares[round_] = (now, spares)
                targets = preferred
            else:
                targets = ranked
            for channel in targets:
                channel.rounds.append(round_)
        self._unsent.clear()
        for channel in ranked:
            if channel.rounds:
                channel.send_batch()
        self._store.commits.request_sync()
        if self._spares:
            self._start_timer()

    def _start_timer(self) -> None:
        if self._timer is None and self._replica.is_active:
            self._timer = asyncio.get_running_loop().call_later(TICK_SECONDS, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer = None
        now = asyncio.get_running_loop().time()
        hedge_seconds = HEDGE_SECONDS + self._get_load_seconds()
        for round_, (send_time, channels) in list(self._spares.items()):
            if round_.future.done() or now - send_time >= hedge_seconds:
                del self._spares[round_]
                for channel in channels:
                    channel.rounds.append(round_)
        self._flush()
        for channel in self._channels:
            channel.remove_finished_rounds()  # Bounds the queue towards a paused peer
            channel.send_batch()
        self._start_copy_timer()

    def _start_copy_timer(self) -> None:
        if self._copy_timer is None and self._replica.is_active:
            loop = asyncio.get_running_loop()
            self._copy_timer = loop.call_later(COPY_DELAY_SECONDS, self._send_copies)

    def _send_copies(self) -> None:
        self._copy_timer = None
        for channel in self._channels:
            channel.send_batch(are_copies_due=True)
