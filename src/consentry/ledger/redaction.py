"""Removes the column bounds that release 0.6.0 stored in `part/` records. No I/O.

A bound is a value of a row, which a purge could not erase from an immutable record. A replica
therefore redacts each such record before it stores it.
"""

import math
from typing import Any

import msgspec
from msgspec.structs import replace

from consentry.ledger.interface import Record
from consentry.model.encoding import decode, encode
from consentry.wire.part_statistics import ColumnStatistics, remove_bounds

REDACTED_PREFIX = "part/"


class _PartStatistics(msgspec.Struct):
    statistics: tuple[ColumnStatistics, ...] = ()


def has_plaintext_bounds(record: Record) -> bool:
    if not record.key.startswith(REDACTED_PREFIX):
        return False
    try:
        statistics = decode(record.value, _PartStatistics).statistics
    except msgspec.DecodeError:
        return False
    return statistics != remove_bounds(statistics)


def redact_record(record: Record) -> Record:
    """Return `record` without bounds. The result is equal on all replicas."""
    if not has_plaintext_bounds(record):
        return record
    statistics = remove_bounds(decode(record.value, _PartStatistics).statistics)
    fields = decode(record.value, dict[str, Any]) | {"statistics": statistics}
    return create_replacement(record, encode(fields))


def create_replacement(record: Record, value: bytes) -> Record:
    """Return a record that precedes `record`, so that replicas of any release converge on it."""
    return replace(record, value=value, time=math.nextafter(record.time, -math.inf))
