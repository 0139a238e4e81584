"""Expected failures: records that stay in a ledger for good."""

import pytest

from consentry.ledger.archive.rule import AGE_SECONDS_MIN, is_archivable
from consentry.ledger.interface import CLOSED_PREFIX, Record


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the archive's rule omits the kind")
@pytest.mark.parametrize("kind", ["unreported_deletion", "pending_deletion", "pending_erasure"])
def test_record_of_a_finished_deletion_is_archived(kind):
    record = Record(f"{kind}/{'0' * 32}", b"", 0.0, kind)
    closure = Record(CLOSED_PREFIX + record.key, b"", 1.0)
    assert is_archivable(record, 2 * AGE_SECONDS_MIN, {closure.key: closure}.get)
