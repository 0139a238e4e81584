"""One operation's collection of replies."""

import asyncio
from collections.abc import Callable, Sequence
from enum import Enum, auto
from random import Random

from consentry.ledger.interface import Record
from consentry.ledger.messages import (
    FAST_ROUND_NUMBER,
    Accept,
    Append,
    ArchiveFailure,
    ListOpen,
    Operation,
    Outcome,
    Query,
    Rejection,
    estimate_bytes,
)
from consentry.model.errors import UnavailableError
from consentry.runtime.tasks import Backoff

# How long a round waits for the remaining replicas after a majority has answered inconclusively.
GRACE_SECONDS = 0.04
ATTEMPT_COUNT_MAX = 13  # Of inconclusive or contended rounds, for one operation
_OPERATION_OVERHEAD_BYTES = 2048
_KNOWN_KEY_OVERHEAD_BYTES = 12  # Its length and its checksum


class Failure(Enum):
    UNAVAILABLE = auto()  # Too many replicas failed
    MISSING_FILE = auto()  # Likewise, and one of them for lack of an archive file
    INCONCLUSIVE = auto()  # A majority answered, but not a quorum with equal boot hashes


RoundResult = list[Outcome] | Rejection | Failure


def create_backoff(random: Random) -> Backoff:
    """Return the delays between the rounds of one operation."""
    return Backoff(random, initial_seconds=0.004, max_seconds=0.4)


def create_unavailable_error(failure: Failure) -> UnavailableError:
    if failure is Failure.MISSING_FILE:
        return UnavailableError(
            "the request needs an archive file that is missing or corrupt; the nodes' logs name it"
        )
    return UnavailableError("no majority of the member's ledger replicas is available")


class Round:
    """Resolves `future` with the outcomes of a quorum, the first rejection, or a failure."""

    __slots__ = (
        "_failure",
        "_failure_count",
        "_grace_timer",
        "_node_count",
        "_on_finish",
        "_on_insufficient_replies",
        "_outcomes_by_hash",
        "_quorum_size",
        "_reply_count",
        "future",
        "is_fast",
        "operation",
    )

    def __init__(
        self,
        operation: Operation,
        node_count: int,
        quorum_size: int,
        on_insufficient_replies: Callable[["Round"], None],
        on_finish: Callable[["Round"], None],
    ) -> None:
        """`on_insufficient_replies` is called when the replicas asked so far may not suffice."""
        self.operation = operation
        self.is_fast = isinstance(operation, Accept) and operation.ballot[0] == FAST_ROUND_NUMBER
        self._quorum_size = quorum_size
        self.future: asyncio.Future[RoundResult] = asyncio.get_running_loop().create_future()
        self._node_count = node_count
        self._on_insufficient_replies = on_insufficient_replies
        self._on_finish = on_finish
        self._outcomes_by_hash: dict[int, list[Outcome]] = {}
        self._reply_count = 0
        self._failure = Failure.UNAVAILABLE
        self._failure_count = 0
        self._grace_timer: asyncio.TimerHandle | None = None

    def get_payload(self) -> Sequence[Record]:
        """Return the records that the operation carries."""
        operation = self.operation
        if isinstance(operation, Append):
            return operation.records
        if isinstance(operation, Accept):
            return (operation.proposal,)
        if isinstance(operation, ListOpen):
            return operation.revocations
        return ()

    def estimate_bytes(self) -> int:
        """Return the operation's size in a batch, with the keys that a query lists as known."""
        known_keys = self.operation.known if isinstance(self.operation, Query) else {}
        key_bytes = sum(map(len, known_keys)) + _KNOWN_KEY_OVERHEAD_BYTES * len(known_keys)
        return estimate_bytes(self.get_payload()) + key_bytes + _OPERATION_OVERHEAD_BYTES

    def get_stored_records(self) -> Sequence[Record]:
        """Return the records that this finished round has stored on a quorum."""
        if isinstance(self.operation, Accept) or self.future.cancelled():
            return ()
        return self.get_payload() if isinstance(self.future.result(), list) else ()

    def add_reply(self, boot_hash: int, outcome: Outcome) -> None:
        if self.future.done():
            return
        if isinstance(outcome, Rejection):
            self.finish(outcome)
            return
        if isinstance(outcome, ArchiveFailure):
            self._failure = Failure.MISSING_FILE
            self.add_failure()
            return
        # Only replies with equal hashes count together: a replica that has rebooted since it
        # replied may have lost the write, and any peer that helped it recover has another hash.
        outcomes = self._outcomes_by_hash.setdefault(boot_hash, [])
        outcomes.append(outcome)
        if len(outcomes) == self._quorum_size:
            self.finish(outcomes)
        else:
            self.count_reply()

    def count_reply(self) -> None:
        """Count a reply that completes no quorum."""
        self._reply_count += 1
        if self._reply_count == self._quorum_size and not self.future.done():
            loop = self.future.get_loop()
            self._grace_timer = loop.call_later(GRACE_SECONDS, self.finish, Failure.INCONCLUSIVE)
            self._on_insufficient_replies(self)

    def add_failure(self) -> None:
        self._failure_count += 1
        if self._failure_count > self._node_count - self._quorum_size:
            self.finish(self._failure)
        elif not self.future.done():
            self._on_insufficient_replies(self)

    def finish(self, result: RoundResult) -> None:
        if self._grace_timer is not None:
            self._grace_timer.cancel()
        if not self.future.done():
            self.future.set_result(result)
        self._on_finish(self)
