"""The format of an audit export: JSON Lines, each holding the SHA-256 of the line before it.

A header comes first and a seal last. Between them are batches of audit records, each preceded by
the evidence for its releases, so that a verifier needs only one batch in memory.
"""

import hashlib

from msgspec import Raw, Struct

from consentry.model.encoding import Tagged
from consentry.model.identity import MemberInfo
from consentry.wire.records import ScopeRecord
from consentry.wire.signing import Signed

EXPORT_FORMAT_VERSION = 3
EXPORT_MEDIA_TYPE = "application/x-ndjson"


class _Line(Struct, frozen=True, tag_field="type"):
    previous_hash: str  # Empty in the header


class HeaderLine(_Line, frozen=True, tag="header"):
    format_version: int
    member: str
    exported_by: str
    exported_at: float
    # The export has the records with `since <= time < until`. None means no bound.
    since: float | None = None
    until: float | None = None
    # The signed documents that the exporter knew, so that earlier member files suffice
    documents: tuple[MemberInfo, ...] = ()


class RecordLine(_Line, frozen=True, tag="record"):
    """A ledger record of the audit trail. `model.records` lists the keys and value types."""

    key: str
    time: float
    value: Raw


class EvidenceLine(RecordLine, frozen=True, tag="evidence"):
    """A ledger record that a record in the following batch depends on."""


class Acknowledgment(ScopeRecord, frozen=True):
    """The value of `closed/<revocation key>`."""

    # No release that preceded the revocation has a later time, however the clocks were set.
    # None up to release 0.6.0, or if the audit trail could not be read.
    release_time_max: float | None = None


class ExportSeal(Tagged, frozen=True):
    tag = "ExportSeal"
    last_hash: str  # Of the line before the seal, which covers all earlier lines


class SealLine(_Line, frozen=True, tag="seal"):
    seal: Signed  # `ExportSeal`


ExportLine = HeaderLine | RecordLine | EvidenceLine | SealLine


def compute_line_hash(line: bytes) -> str:
    """Return the SHA-256 of `line` without its line ending."""
    return hashlib.sha256(line.rstrip(b"\r\n")).hexdigest()
