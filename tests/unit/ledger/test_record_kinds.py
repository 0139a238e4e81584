"""Each kind of record is archived once it is finished, or has a stated exemption."""

import pytest

from consentry.ledger.archive.rule import (
    AGE_SECONDS_MIN,
    has_archived_kind,
    is_archivable,
    is_table_history,
)
from consentry.ledger.interface import CLOSED_PREFIX, Record
from tests.support.record_kinds import list_source_kinds

# The kinds that stay in SQLite, by what bounds their number
EXEMPT_KINDS = {
    "an officer's or admin's change": """
        scope index witnessed_revocation policy roster document_confirmed webhook
        declared oidc_end active_version version_floor migrated
    """,
    "one small record per sign-in or created token, which each request may look up": "token",
    "one per start of a node": "boot generation history complete cold_start witness_answer",
    "one per recovery, hold or lost file": """
        hold hold_end void waiver lost peer_hold older_attempts_closed acknowledged_after_hold
        witness_hold
    """,
    "one per escrow and day": "escrow_use retention_use",
    "one per hour": "tick",
    "one per segment of the archive": "archive",
}
NON_KEY_PREFIXES = {"application", "blobs", "text", "retained"}  # Media types and paths

exempt_kinds = {kind for kinds in EXEMPT_KINDS.values() for kind in kinds.split()}
source_kinds = list_source_kinds() - NON_KEY_PREFIXES


@pytest.mark.parametrize("kind", sorted(source_kinds - exempt_kinds))
def test_finished_record_is_archived(kind):
    record = Record(f"{kind}/{'0' * 32}", b"", 0.0, kind)
    closure = Record(CLOSED_PREFIX + record.key, b"", 1.0)
    now, get_record = 2 * AGE_SECONDS_MIN, {closure.key: closure}.get
    for item in (record, closure):
        assert is_archivable(item, now, get_record) or is_table_history(item, get_record)
    assert not is_archivable(record, now, {}.get)
    assert not is_table_history(record, {}.get)


def test_each_exemption_is_needed():
    assert exempt_kinds <= source_kinds
    assert not any(map(has_archived_kind, exempt_kinds))


def test_old_snapshot_is_archived_without_further_table_changes():
    assert is_archivable(Record(f"snapshot/{'0' * 32}", b"", 0.0), 2 * AGE_SECONDS_MIN, {}.get)
