"""The queue of operations towards one peer, sent in batches."""

import asyncio
import math
from collections.abc import Callable, Sequence
from functools import partial

from consentry.ledger.interface import Record
from consentry.ledger.messages import (
    CALL_TIMEOUT_SECONDS,
    MESSAGE_BYTES_MAX,
    BatchReply,
    LedgerBatch,
    estimate_bytes,
)
from consentry.ledger.replication.history import History
from consentry.ledger.replication.rounds import Round
from consentry.ledger.storage.store import Store
from consentry.model.identity import NodeId
from consentry.transport.interface import Transport

IN_FLIGHT_BATCHES_MAX = 2
_EXPEDITED_BATCHES_MAX = 6  # So that the rounds of a revocation wait for no earlier reply
# A peer whose oldest unanswered batch is older than this is avoided.
LATE_SECONDS = 0.04
_OVERDUE_SECONDS = 0.4
_COPY_BATCH_BYTES = 256 << 10  # This many are sent at once, which also bounds the peer's stall


class Channel:
    def __init__(
        self,
        node: NodeId,
        transport: Transport,
        store: Store,
        history: History,
        on_mismatch: Callable[[NodeId], None],
    ) -> None:
        """`on_mismatch` is called if the peer's boot ids or history differ from the local ones."""
        self._node = node
        self._transport = transport
        self._store = store
        self._history = history
        self._on_mismatch = on_mismatch
        self.rounds: list[Round] = []
        self._copies: list[Record] = []
        self._copy_bytes = 0
        self._is_send_scheduled = False
        self._send_times: list[float] = []
        self.mean_reply_seconds = 0.0
        self.reply_time = -math.inf  # Of the last sample of that mean
        self._is_usable = True  # Whether the last batch succeeded with the local boot hash

    def get_penalty(self, now: float, load_seconds: float) -> float:
        """Return 0 for a peer that is expected to answer promptly, and more for a worse one."""
        if not self._is_usable:
            return 2 * CALL_TIMEOUT_SECONDS
        age = now - self._send_times[0] if self._send_times else 0.0
        return age if age > LATE_SECONDS + load_seconds else 0.0

    def is_overdue(self, now: float, load_seconds: float) -> bool:
        """Return whether a batch is unanswered for long, or since the previous one failed."""
        if not self._send_times:
            return False
        return not self._is_usable or now - self._send_times[0] > _OVERDUE_SECONDS + load_seconds

    def add_copies(self, records: Sequence[Record]) -> None:
        """Queue records that need no acknowledgment. Anti-entropy repairs what is dropped."""
        if records and self._copy_bytes < MESSAGE_BYTES_MAX:
            self._copies += records
            self._copy_bytes += estimate_bytes(records)
            if self._copy_bytes >= _COPY_BATCH_BYTES and not self._is_send_scheduled:
                self._is_send_scheduled = True
                asyncio.get_running_loop().call_soon(self._send_full_batch)

    def _send_full_batch(self) -> None:
        self._is_send_scheduled = False
        self.send_batch()

    def remove_finished_rounds(self) -> None:
        waiting = []
        for round_ in self.rounds:
            if round_.future.done():
                self.add_copies(round_.get_stored_records())
            else:
                waiting.append(round_)
        self.rounds = waiting

    def send_batch(self, *, are_copies_due: bool = False, is_expedited: bool = False) -> None:
        """Send what is queued, unless too many batches are in flight."""
        batch_count_max = _EXPEDITED_BATCHES_MAX if is_expedited else IN_FLIGHT_BATCHES_MAX
        if len(self._send_times) >= batch_count_max:
            return
        self.remove_finished_rounds()
        are_copies_due = are_copies_due or self._copy_bytes >= _COPY_BATCH_BYTES
        if not self.rounds and not (self._copies and are_copies_due):
            return
        byte_count = round_count = 0
        while round_count < len(self.rounds) and byte_count < MESSAGE_BYTES_MAX:
            byte_count += self.rounds[round_count].estimate_bytes()
            round_count += 1
        rounds, self.rounds = self.rounds[:round_count], self.rounds[round_count:]
        operations = [round_.operation for round_ in rounds]
        batch = LedgerBatch(
            self._history.key, self._store.boot_hash, operations, self._copies, is_expedited
        )
        self._copies, self._copy_bytes = [], 0
        now = asyncio.get_running_loop().time()
        self._send_times.append(now)
        call = asyncio.ensure_future(self._transport.call(self._node, batch, CALL_TIMEOUT_SECONDS))
        call.add_done_callback(partial(self._receive_reply, rounds, now))

    def _receive_reply(
        self, rounds: list[Round], send_time: float, call: "asyncio.Future[BatchReply]"
    ) -> None:
        self._send_times.remove(send_time)
        if call.cancelled() or call.exception() is not None:
            self._is_usable = False
            for round_ in rounds:
                round_.add_failure()
        elif (reply := call.result()).outcomes is None:
            self._is_usable = False
            self._on_mismatch(self._node)
            for round_ in rounds:
                round_.count_reply()
        else:
            if rounds:  # Copies are answered without a sync.
                self.reply_time = asyncio.get_running_loop().time()
                reply_seconds = self.reply_time - send_time
                self.mean_reply_seconds += (reply_seconds - self.mean_reply_seconds) / 4
            self._is_usable = reply.boot_hash == self._store.boot_hash
            if not self._is_usable:
                self._on_mismatch(self._node)
            for round_, outcome in zip(rounds, reply.outcomes, strict=True):
                round_.add_reply(reply.boot_hash, outcome)
        if self.rounds or self._copy_bytes >= _COPY_BATCH_BYTES:
            self.send_batch()
