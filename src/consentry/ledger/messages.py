"""The operations that a replica executes, and the requests between the nodes of one member."""

from collections.abc import Sequence
from typing import ClassVar

from msgspec import Struct

from consentry.ledger.interface import Record
from consentry.model.identity import NodeId
from consentry.transport.interface import Lane, Request, ResponseT

# Senders split their messages at this many bytes of record values.
MESSAGE_BYTES_MAX = 4 << 20
# The queries of a batch add no record to its reply beyond this size, which is half a frame.
REPLY_BYTES_MAX = 16 << 20
_RECORD_OVERHEAD_BYTES = 256
CALL_TIMEOUT_SECONDS = 5.0

Ballot = tuple[int, str, int]  # (round, boot id, counter)
LOWEST_BALLOT: Ballot = (0, "", 0)
# Every proposer may use this round without a prepare phase, but needs one particular majority.
FAST_ROUND_NUMBER = 0


def estimate_bytes(records: Sequence[Record]) -> int:
    return sum([len(record.value) + _RECORD_OVERHEAD_BYTES for record in records])


class Register(Struct, frozen=True, array_like=True):
    """The Paxos acceptor state of a key for which the replica holds no record yet."""

    promised: Ballot = LOWEST_BALLOT
    accepted: Ballot = LOWEST_BALLOT  # The ballot at which `proposal` was accepted
    proposal: Record | None = None
    dependency_keys: tuple[str, ...] = ()  # See `Accept`


class Append(Struct, array_like=True, tag=0):
    records: list[Record]
    guard: list[str] = []


class Prepare(Struct, array_like=True, tag=1):
    key: str
    ballot: Ballot


class Accept(Struct, array_like=True, tag=2):
    proposal: Record
    ballot: Ballot
    # Records that must be on a majority before `proposal` is chosen, and may not be there yet.
    # The replica votes only if it holds them, and hands them to any proposer that adopts its vote.
    dependency_keys: tuple[str, ...] = ()
    # In the fast round: the generation of each voter, by node index. The ballot holds their sum.
    generations: tuple[int, ...] = ()


class _Query(Struct, array_like=True):
    # The coordinator's own matches, as checksums by key. A replica reports only its differences.
    known: dict[str, int]


class ReadKeys(_Query, tag=3):
    keys: list[str]


class ReadLast(_Query, tag=4):
    prefixes: list[str]


class ListOpen(_Query, tag=5):
    groups: list[str]
    revocations: list[Record] = []  # Stored in the same atomic step
    key_prefix: str = ""  # Version 6 ignores it, so the coordinator also filters the replies


class ListTopic(_Query, tag=6):
    topic: str
    subject: str | None
    key_prefix: str
    cursor: tuple[float, str] | None
    limit: int
    is_descending: bool

    def is_match(self, key: str, time: float, subject: str) -> bool:
        """Return whether a record of `topic` satisfies the other conditions."""
        is_indexed = self.topic != "" if self.subject is None else subject == self.subject != ""
        if not is_indexed or not key.startswith(self.key_prefix):
            return False
        if self.cursor is None:
            return True
        return (time, key) < self.cursor if self.is_descending else (time, key) > self.cursor


Query = ReadKeys | ReadLast | ListOpen | ListTopic
Operation = Append | Prepare | Accept | Query


class Difference(Struct, array_like=True, tag=0):
    """How a replica's matches for a query differ from `known`."""

    records: list[Record]
    missing_keys: list[str]
    is_partial: bool = False  # More records differ. The coordinator must repeat the query
    voted_keys: list[str] = []  # Matches under `DECISION_PREFIX` for which it has only a vote


class Promise(Struct, array_like=True, tag=1):
    register: Register
    dependencies: list[Record]


class Rejection(Struct, array_like=True, tag=2):
    """The replica holds `records` of the guard or of the decided key, or promised a ballot."""

    records: list[Record]
    promised: Ballot = LOWEST_BALLOT


class ArchiveFailure(Struct, array_like=True, tag=3):
    """The replica cannot execute the operation, because it lacks an archive file."""


Outcome = Difference | Promise | Rejection | ArchiveFailure | None


class _LedgerRequest(Request[ResponseT], frozen=True):
    lane: ClassVar[Lane] = Lane.URGENT
    is_internal: ClassVar[bool] = True


class BatchReply(Struct, array_like=True):
    boot_hash: int
    outcomes: list[Outcome] | None  # None if the replica has another history, and did nothing


class LedgerBatch(_LedgerRequest[BatchReply], frozen=True):
    """Execute `operations` in order. `copies` are stored too, but the reply does not cover them."""

    tag = "LedgerBatch"
    history_key: str
    boot_hash: int
    operations: list[Operation]
    copies: list[Record]
    is_expedited: bool = False  # Sync at once, instead of with the loop iteration's other writes


class Cursor(Struct, frozen=True, array_like=True):
    """A position in a replica's log, as it was during the boot `boot_id` of that replica."""

    boot_id: str = ""
    sequence: int = 0


class HistoryState(Struct, frozen=True):
    """The history to which a replica belongs. See `consentry.ledger.replication.history`."""

    record: Record | None  # None for a blank replica
    boot_ids: tuple[str, ...]  # A disk that one of these boots has written may still join
    is_complete: bool  # The replica has the records that precede `record`
    is_initialized: bool  # It is complete, and not marked as a backup

    @property
    def key(self) -> str:
        return self.record.key if self.record else ""


class Handoff(Struct, frozen=True):
    """The final votes of the boot `boot_id`. Each of `holders` also has all of its records."""

    boot_id: str
    holders: tuple[NodeId, ...]
    registers: dict[str, Register]


class LedgerHandOff(_LedgerRequest[None], frozen=True):
    """Copy the log of the caller, which no longer votes, and keep `handoff` for its next boot."""

    tag = "LedgerHandOff"
    handoff: Handoff


class ReplicaState(Struct, frozen=True):
    """What recovery needs from a peer besides its records."""

    boot_hash: int
    is_active: bool
    is_initialized: bool
    registers: dict[str, Register]
    handoff: Handoff | None  # Of the caller's previous boot


class LogPage(Struct, frozen=True):
    checksums: dict[str, int]  # By key, in log order
    cursor: Cursor
    is_last: bool
    state: ReplicaState | None  # Present on the last page for a recovering caller
    history: HistoryState
    is_continuation: bool  # Whether the replica's disk continues the caller's history


class LedgerListLog(_LedgerRequest[LogPage], frozen=True):
    """List the log after `cursor`. A recovering caller sends its `boot` record to be stored."""

    tag = "LedgerListLog"
    cursor: Cursor
    boot: Record | None
    boot_hash: int
    history: HistoryState


class LedgerFetch(_LedgerRequest[list[Record]], frozen=True):
    """Return the records of a non-empty prefix of `keys`, which the boot `boot_id` listed."""

    tag = "LedgerFetch"
    boot_id: str
    keys: list[str]


class LedgerNotify(_LedgerRequest[None], frozen=True):
    """Copy the caller's log up to `end_sequence`, then reply."""

    tag = "LedgerNotify"
    start: Cursor
    end_sequence: int
    fingerprints: list[int]  # Of the records that follow `start`; may be fewer than all
