"""Which records may move into the archive.

Archiving changes where a record is stored, never whether it exists: guards, reads, decisions and
listings all search the archive too. So this rule, and the clock that it uses, affect only speed.
A kind that is not listed stays in SQLite, as do scope revocations, policies, holds and rosters.
tests/unit/ledger/test_record_kinds.py states why each of those may stay.
"""

import re
from collections.abc import Callable, Iterable

from consentry.ledger.interface import CLOSED_PREFIX, Record

AGE_SECONDS_MIN = 30 * 86400.0
WITNESS_TOPIC = "peer_witness"
WITNESS_LIST_TOPIC = "peer_revocations"

# The records that every analysis adds. Stored archives rely on this set, so it must never shrink.
_KINDS = frozenset(
    """
    contract plan review endorsement decision coverage origin slot saving_pin
    run proposed_outcome recipient receipt request intent
    permit permit_set release request_key target_size fence audit_index
    computed placement failure delivered result result_origin blob deletion issued_receipt
    quota window withdrawn notification frame
    """.split()  # noqa: SIM905
)
# The records of deletions, purges, reuse, schedules and witnesses, which protocol version 7 added.
_VERSION_7_KINDS = frozenset(
    """
    unreported_deletion pending_deletion pending_erasure purge purged purge_acknowledged
    intermediate retained_input partial_output later_refusal renewal schedule standing_approved
    repin witness witness_sent peer_witness peer_revocations
    """.split()  # noqa: SIM905
)
# The records that every table change adds. They move by their number, whatever their age.
_TABLE_KINDS = frozenset(
    "catalog snapshot part retired event contention blob request intent".split()  # noqa: SIM905
)
# A deletion's snapshot lists every part, and a member may need years for a segment of changes.
_AGED_KINDS = _KINDS | _VERSION_7_KINDS | {"snapshot"}
_ARCHIVED_KINDS = _AGED_KINDS | _TABLE_KINDS
# The sequences whose last key is read by a prefix without a digest. A match is that prefix.
_match_sequence = re.compile(
    rf"(witness|witness_sent|{WITNESS_TOPIC}/[^/]+|coverage/scope/[^/]+/[^/]+)/"
).match


def get_kind(key: str) -> str:
    """Return the first component of `key`, or of the key that it closes."""
    return key.removeprefix(CLOSED_PREFIX).partition("/")[0]


def has_archived_kind(key: str) -> bool:
    return get_kind(key) in _ARCHIVED_KINDS


def has_table_kind(key: str) -> bool:
    return get_kind(key) in _TABLE_KINDS


def is_searched_by_version(key: str, protocol_version: int) -> bool:
    """Return whether a node of `protocol_version` would find `key` in the archive."""
    return protocol_version >= 7 or get_kind(key) not in _VERSION_7_KINDS


def is_sequence_prefix(prefix: str) -> bool:
    match = _match_sequence(prefix)
    return match is not None and match[0] == prefix


def select_last_keys(keys: Iterable[str]) -> tuple[str, ...]:
    """Return the greatest of `keys` in each sequence."""
    matches = filter(None, map(_match_sequence, sorted(keys)))
    return tuple({match[0]: match.string for match in matches}.values())


def is_repeatable(key: str) -> bool:
    """Return whether `key` determines its value, and no guard or decision depends on it."""
    return get_kind(key) in ("audit_index", "plan")


def is_archivable(record: Record, now: float, get_record: Callable[[str], Record | None]) -> bool:
    """Return whether `record` is old and, if it has a group, was closed equally long ago."""
    cutoff_time = now - AGE_SECONDS_MIN
    if get_kind(record.key) not in _AGED_KINDS or record.time >= cutoff_time:
        return False
    if record.topic == WITNESS_LIST_TOPIC:  # Its keeper has yet to replace it by a tombstone.
        return False
    if not record.group:
        return True
    closure = get_record(CLOSED_PREFIX + record.key)
    return closure is not None and closure.time < cutoff_time


def is_table_history(record: Record, get_record: Callable[[str], Record | None]) -> bool:
    """Return whether a table change adds records of this kind, and `record` is not open."""
    return has_table_kind(record.key) and (
        record.group == "" or get_record(CLOSED_PREFIX + record.key) is not None
    )
