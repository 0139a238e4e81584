"""The records that mark a ledger whose past may be incomplete."""

from consentry.ledger.interface import Record
from consentry.model.encoding import decode, encode
from consentry.model.identity import NodeId
from consentry.wire.holds import HoldCause, HoldId, HoldRecord

HOLD_PREFIX = "hold/"
# Written by a recovery without a majority of active peers, after which every disk may be old.
COLD_START_GROUP = "cold_start"


def get_hold_key(epoch: int) -> str:
    return f"{HOLD_PREFIX}{epoch:016d}"


def create_hold_record(
    last: Record | None,
    now: float,
    nonce: str,
    cause: HoldCause,
    description: str,
    missing_nodes: tuple[NodeId, ...] = (),
) -> Record:
    """Return the hold that follows `last`. Store it together with the next `void/` record."""
    epoch = max(int(now * 1000), decode(last.value, HoldRecord).epoch if last else 0) + 1
    value = HoldRecord(HoldId(epoch, nonce), cause, description, missing_nodes)
    return Record(f"{get_hold_key(epoch)}/{nonce}", encode(value), now)


def create_cold_start_record(history_key: str) -> Record:
    """Nodes that start together write the same record. No older disk can hold its closure."""
    return Record(f"{COLD_START_GROUP}/{history_key}", b"", 0.0, COLD_START_GROUP)
