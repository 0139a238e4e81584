"""The operations of a member's ledger.

Every coroutine needs a majority of the member's nodes and raises `UnavailableError` without one.
"""

from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AbstractContextManager
from typing import Protocol

from msgspec import Struct

from consentry.model.identity import NodeId
from consentry.wire.records import VOID_PREFIX, get_sequence_key, get_sequence_number

CLOSED_PREFIX = "closed/"
# Boot ids are records, so that anti-entropy merges the sets incrementally.
BOOT_PREFIX = "boot/"
# A query also finds the votes for keys under this prefix, so their `decide` needs no later append.
DECISION_PREFIX = "decision/"
# The sequence of table changes. Its length decides when their records are archived.
CATALOG_PREFIX = "catalog/"
CATALOG_TOPIC = "catalog"


class Record(Struct, frozen=True, array_like=True):
    """An immutable fact.

    If one key is appended with different contents, replicas converge on the lowest (time, value).
    """

    key: str
    value: bytes
    time: float
    # The record is open in `group` until a record with the key `closed/<key>` exists.
    group: str = ""
    # `list_records` finds the record by `topic`, and optionally by `subject`.
    topic: str = ""
    subject: str = ""


class VoidEvent(Struct, frozen=True):
    """The value of a `void/` record: `user` ended a recovery wait without `missing_nodes`."""

    user: str
    reason: str
    node: NodeId
    missing_nodes: tuple[NodeId, ...]


class LedgerStatus(Struct, frozen=True):
    is_active: bool
    waiting_for: tuple[NodeId, ...]  # The peers that recovery has not reached
    storage_error: str | None  # Why the last write failed, until a later one succeeds


def get_precedence(record: Record) -> tuple[float, bytes]:
    """Return the sort key by which the lowest of several records under one key wins."""
    return record.time, record.value


def get_next_void_key(last: Record | None) -> str:
    """Return the key that the next forced recovery appends, given the last `void/` record."""
    return get_sequence_key(VOID_PREFIX, 1 if last is None else get_sequence_number(last.key) + 1)


class GuardError(Exception):
    """A replica holds records that the guard names. The append authorizes nothing."""

    def __init__(self, keys: Sequence[str]) -> None:
        super().__init__(f"append refused by guard: keys={list(keys)}")
        self.keys = list(keys)


class Ledger(Protocol):
    @property
    def is_active(self) -> bool:
        """Whether this node has finished recovery."""

    async def wait_until_active(self) -> None: ...

    def get_status(self) -> LedgerStatus: ...

    async def append(
        self, records: Sequence[Record], guard: Sequence[str] = (), *, is_urgent: bool = True
    ) -> None:
        """Store `records` atomically on a majority of replicas that hold no key of `guard`.

        Raises `GuardError` unless such a majority answered and if some replica refused. The
        refusing records are then on a majority. Without `is_urgent`, the write may wait up to 50 ms
        in order to share a sync with other writes.
        """

    async def check_writable(self) -> None:
        """Return if a majority of replicas would accept a write. It stores and syncs nothing."""

    def publish(self, records: Sequence[Record]) -> None:
        """Store `records` on every replica in the background. A crash may lose them."""

    async def revoke(self, record: Record, group: str) -> list[Record]:
        """Store `record` on a majority, and return the union of their open records in `group`."""

    async def revoke_all(self, records: Sequence[Record], groups: Sequence[str]) -> list[Record]:
        """Like `revoke`, for several records and groups in one atomic step of each replica."""

    async def read(self, keys: Sequence[str]) -> dict[str, Record]:
        """Return the records that exist. Each is on a majority when this returns."""

    async def read_last(self, prefixes: Sequence[str]) -> dict[str, Record]:
        """Like `read`, for the greatest key under each prefix. The result is keyed by prefix.

        A key with a 64-digit hexadecimal component is found only by a prefix that includes the
        first such component: `decision/<contract>/`, but not `decision/`.
        """

    async def decide(
        self, records: Sequence[Record], appends: Sequence[Record] = ()
    ) -> list[Record]:
        """Propose each record for its write-once key and return the chosen ones, in order.

        `appends` are on a majority when this returns, and before one of `records` is chosen. The
        chosen records are appended in the background, so `read` may miss them at first: `append`
        them where that matters. No query misses an audit record, or a key under `DECISION_PREFIX`.
        A proposal may be chosen after its call has failed.
        """

    async def complete_decisions(self, prefix: str) -> None:
        """Finish and append each decision under `prefix` in which this replica has voted.

        Without this, the record of a coordinator that is paused after `decide` appears only after
        several seconds.
        """

    async def list_open(self, group: str, key_prefix: str = "") -> list[Record]:
        """Return the records under `key_prefix` that a majority read finds open in `group`.

        Each replica reads the whole group, unless `key_prefix` includes a 64-digit hexadecimal
        component and its slash, as `review/<contract>/` does.
        """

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
        """Return the records of `topic` ordered by (time, key), strictly beyond `cursor`.

        A `key_prefix` of the form `<kind>/<8 to 63 hexadecimal digits>` is an index lookup of the
        keys whose second component is a digest that starts with these digits.
        """

    async def catch_up(self) -> bool:
        """Try briefly to copy each acknowledged record that the local replica lacks.

        Return False if it may still lack one, as after a timeout or with a full disk.
        """

    def expedite_operations(self) -> AbstractContextManager[None]:
        """Return a context in which each operation is sent at once, and to all replicas.

        It covers the calling task and those that it starts, until it ends.
        """

    def get_local(self, key: str) -> Record | None:
        """Return the local replica's record. Absence proves nothing."""

    def get_last_local(self, prefix: str) -> Record | None: ...

    def list_open_local(self, group: str, key_prefix: str = "") -> list[Record]:
        """Like `list_open`, at the local replica. It blocks the event loop for the whole scan."""

    def iter_open_local(self, group: str) -> AsyncIterator[list[Record]]:
        """Yield the local open records of `group` in pages, and let other tasks run between them.

        It includes each record that stays open and unchanged, and none stored after the start.
        """

    def count_open_local(self, group: str) -> int:
        """Return the number of local open records in `group`, without reading them."""

    def list_records_local(self, topic: str, key_prefix: str) -> list[Record]:
        """Return all unarchived local records of `topic` under `key_prefix`, oldest first."""

    def add_listener(self, prefix: str, listener: Callable[[Record], None]) -> None:
        """Call `listener` when the local replica first stores a record under `prefix`."""

    def add_batch_listener(self, listener: Callable[[list[Record]], None]) -> None:
        """Call `listener` once with all records that are new in one iteration of the event loop."""
