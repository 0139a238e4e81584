"""Expected failures of `audit verify`."""

import pytest
from msgspec.structs import replace

from consentry.model.encoding import decode, encode
from consentry.wire.consent import Scope
from consentry.wire.records import PermitRecord, ReleaseClosure, ScopeGeneration, ScopeRecord
from tests.support.audit_trail import Trail
from tests.unit.audit.test_resealed_exports import change_record, find_record, is_valid


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it allows an hour of clock skew")
def test_release_59_minutes_after_an_acknowledged_revocation_is_reported():
    """The exporter has one node, so both times are of one clock."""
    trail, target = Trail(), ScopeGeneration(Scope("purpose", "fraud"), 0)
    trail.add_run()
    permit = decode(find_record(trail, "permit/").value, PermitRecord)
    change_record(trail, "permit/", value=encode(replace(permit, scopes=(target,))))
    trail.add_record(f"closed/{target.revocation_key}", ScopeRecord(target, "officer"))
    acknowledged_at = find_record(trail, f"closed/{target.revocation_key}").time
    change_record(trail, "release/", time=acknowledged_at + 59 * 60)
    change_record(trail, "closed/release/", value=encode(ReleaseClosure(9, False)))
    assert not is_valid(trail.export_lines())
