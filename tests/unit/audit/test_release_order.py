"""`audit verify` orders each release before the acknowledgments of its revocations."""

import pytest
from msgspec.structs import replace

from consentry.client.audit_verification import InvalidExportError
from consentry.model.encoding import decode, encode
from consentry.model.identity import NodeAddress
from consentry.wire.audit_export import Acknowledgment
from consentry.wire.consent import Scope
from consentry.wire.records import PermitRecord, ReleaseClosure, ScopeGeneration, ScopeRecord
from tests.support.audit_trail import MEMBERS, Trail
from tests.unit.audit.test_resealed_exports import change_record, find_record
from tests.unit.audit.test_verification import verify_lines

TARGET = ScopeGeneration(Scope("purpose", "fraud"), 0)
ACKNOWLEDGED_AT = 100.0
SENT, REFUSED = ReleaseClosure(9, False), ReleaseClosure(0, False)


def is_release_valid(acknowledgment, delay_seconds, node_count, closure=SENT):
    trail = Trail()
    trail.add_run(is_closed=closure is not None)
    permit = decode(find_record(trail, "permit/").value, PermitRecord)
    change_record(trail, "permit/", value=encode(replace(permit, scopes=(TARGET,))))
    trail.add_record(f"closed/{TARGET.revocation_key}", acknowledgment)
    change_record(trail, "closed/scope/", time=ACKNOWLEDGED_AT)
    change_record(trail, "release/", time=ACKNOWLEDGED_AT + delay_seconds)
    if closure is not None:
        change_record(trail, "closed/release/", value=encode(closure))
    members = [replace(item, nodes=(NodeAddress("", ""),) * node_count) for item in MEMBERS]
    try:
        verify_lines(trail.export_lines(), members)
    except InvalidExportError as error:
        if "acknowledgment" not in str(error):
            raise
        return False
    return True


@pytest.mark.parametrize("node_count", [1, 3])
def test_release_59_minutes_after_an_acknowledged_revocation_is_reported(node_count):
    value = Acknowledgment(TARGET, "officer", release_time_max=ACKNOWLEDGED_AT)
    assert not is_release_valid(value, 59 * 60, node_count)


@pytest.mark.parametrize("node_count", [1, 3])
def test_export_of_0_6_0_still_verifies_after_a_clock_was_set_back(node_count):
    """Its acknowledgment has only a time."""
    assert is_release_valid(ScopeRecord(TARGET, "officer"), 20 * 60, node_count)
    assert not is_release_valid(ScopeRecord(TARGET, "officer"), 61 * 60, node_count)


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("clock_step_seconds", [0, 1800])
def test_acknowledgment_bounds_the_times_of_earlier_releases(node_count, clock_step_seconds):
    value = Acknowledgment(TARGET, "officer", release_time_max=ACKNOWLEDGED_AT + clock_step_seconds)
    assert is_release_valid(value, clock_step_seconds, node_count)
    assert not is_release_valid(value, clock_step_seconds + 0.001, node_count)


@pytest.mark.parametrize(
    ("node_count", "closure", "expected"), [(3, REFUSED, True), (3, None, True), (1, None, False)]
)
def test_only_a_node_with_peers_can_log_a_release_that_is_refused(node_count, closure, expected):
    value = Acknowledgment(TARGET, "officer", release_time_max=ACKNOWLEDGED_AT)
    assert is_release_valid(value, 1, node_count, closure) == expected


def test_record_from_the_far_future_does_not_lift_the_bound():
    assert not is_release_valid(Acknowledgment(TARGET, "officer", release_time_max=1e12), 86400, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing orders the two records")
@pytest.mark.parametrize(
    ("acknowledgment", "closure"),
    [
        (ScopeRecord(TARGET, "officer"), SENT),
        (Acknowledgment(TARGET, "officer", release_time_max=ACKNOWLEDGED_AT), None),
    ],
    ids=["acknowledgment_of_0_6_0", "no_byte_count"],
)
def test_release_a_minute_after_an_acknowledgment_is_reported(acknowledgment, closure):
    assert not is_release_valid(acknowledgment, 60, 3, closure)
