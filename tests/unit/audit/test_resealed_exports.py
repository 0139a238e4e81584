"""Exports with a valid seal, whose records or signers need a second look."""

import json

import pytest
from msgspec.structs import replace

from consentry.client.audit_verification import InvalidExportError
from consentry.model.encoding import decode, encode
from consentry.model.identity import NodeId
from consentry.wire.consent import Scope
from consentry.wire.records import (
    PermitRecord,
    ReleaseClosure,
    ReleaseRecord,
    ScopeGeneration,
    ScopeRecord,
)
from tests.support import audit_trail as trail_module
from tests.support.audit_trail import ESCROW_NODE, MEMBERS, Trail
from tests.support.policies import create_contract
from tests.unit.audit.test_verification import verify_lines


def find_record(trail, prefix):
    return next(item for key, item in trail.ledger.records.items() if key.startswith(prefix))


def change_record(trail, prefix, **fields):
    record = find_record(trail, prefix)
    trail.ledger.records[record.key] = replace(record, **fields)


def is_valid(lines):
    try:
        verify_lines(lines)
    except InvalidExportError:
        return False
    return True


@pytest.fixture
def trail():
    trail = Trail()
    trail.add_run()
    return trail


def test_seal_line_holds_no_other_field(trail):
    *lines, seal = trail.export_lines()
    assert is_valid([*lines, seal.replace(b"\n", b"\r\n")])
    assert not is_valid([*lines, json.dumps(json.loads(seal) | {"key": "release/x"}).encode()])


def test_member_that_was_created_anew_has_two_files(trail):
    others = [replace(member, verify_key=MEMBERS[3].verify_key) for member in MEMBERS]
    for members in ([*others, *MEMBERS], [*MEMBERS, *others]):
        assert verify_lines(trail.export_lines(), members).release_count == 1


@pytest.mark.parametrize("since", [None, 50.0])
@pytest.mark.parametrize(
    ("time", "byte_count", "expected"), [(60.0, 9, True), (86400.0, 9, False), (86400.0, 0, True)]
)
def test_release_long_after_its_revocation_is_reported(trail, time, byte_count, expected, since):
    target = ScopeGeneration(Scope("purpose", "fraud"), 0)
    permit = decode(find_record(trail, "permit/").value, PermitRecord)
    change_record(trail, "permit/", value=encode(replace(permit, scopes=(target,))))
    change_record(trail, "release/", time=time)
    change_record(trail, "closed/release/", value=encode(ReleaseClosure(byte_count, False)))
    trail.add_record(f"closed/{target.revocation_key}", ScopeRecord(target, "officer"))
    assert is_valid(trail.export_lines(since=since)) == expected


@pytest.mark.parametrize(
    ("row_filter", "expected"),
    [("a OR b", True), ("c AND (a OR b)", True), ("a OR b OR c", False), (None, False)],
)
def test_release_keeps_the_approved_filter(monkeypatch, row_filter, expected):
    contract = create_contract(fragment_fields={"row_filter": "a OR b"})
    monkeypatch.setattr(trail_module, "create_contract", lambda **_: contract)
    trail = Trail()
    trail.add_run(release_fields={"row_filter": row_filter})
    assert is_valid(trail.export_lines()) == expected


@pytest.mark.parametrize("destination", [ESCROW_NODE, NodeId("bank_01", 0)], ids=str)
def test_target_size_goes_to_the_holder_of_its_permit(trail, destination):
    release = decode(find_record(trail, "release/").value, ReleaseRecord)
    value = replace(release, kind="target_size", destination=destination)
    trail.add_record(f"target_size/{release.attempt_id}/0", value)
    assert is_valid(trail.export_lines()) == (destination == ESCROW_NODE)


@pytest.mark.parametrize("is_descending", [False, True])
def test_search_finds_a_release_that_was_indexed_under_the_previous_minute(trail, is_descending):
    change_record(trail, "release/", time=60.001)
    assert trail.list_records(table="transactions", since=60.0, is_descending=is_descending)
