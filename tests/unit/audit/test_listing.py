from unittest.mock import AsyncMock

import msgspec
import pytest

from consentry.consent.approval.policies import PolicyVersion
from consentry.consent.audit.trail import BATCH_RECORD_COUNT
from consentry.ledger.interface import VoidEvent
from consentry.model.errors import PermissionDeniedError
from consentry.model.identity import User
from consentry.policy.document import Policy
from consentry.wire.consent import DeletionReceipt, Scope
from consentry.wire.contract import Conditions
from consentry.wire.records import (
    DecisionRecord,
    EndorsementRecord,
    EventRecord,
    ScopeGeneration,
    ScopeRecord,
)
from tests.support.audit_trail import ESCROW_NODE, NODE, SIGNERS, Trail

TARGET = ScopeGeneration(Scope("purpose", "fraud"), 1)
REJECTION = DecisionRecord(is_approved=False, policy_version=1, officers=("officer",))


def test_release_has_byte_count_once_closed():
    trail = Trail()
    contract_id = trail.add_run()
    trail.add_run(is_closed=False)
    closed, still_open = trail.list_records(kind="release")
    assert (closed.contract_id, closed.destination) == (contract_id, "bank_04")
    assert (closed.columns, closed.byte_count) == (("account_id", "amount"), 4096)
    assert still_open.byte_count is None


@pytest.mark.parametrize(
    ("key", "value", "expected_kind", "expected_user"),
    [
        ("decision/c/00000000", REJECTION, "rejection", "officer"),
        ("endorsement/c/officer", EndorsementRecord("u", Conditions()), "endorsement", "u"),
        (TARGET.revocation_key, ScopeRecord(TARGET, "u"), "revocation", "u"),
        (TARGET.reinstatement_key, ScopeRecord(TARGET, "u"), "reinstatement", "u"),
        (
            f"closed/{TARGET.revocation_key}",
            ScopeRecord(TARGET, "u"),
            "revocation_acknowledgment",
            "u",
        ),
        ("policy/00000001", PolicyVersion(1, Policy(), "u"), "policy", "u"),
        ("deletion/c/e/0", SIGNERS["bank_04"].sign(DeletionReceipt("c", (), 0)), "deletion", None),
        ("void/00000001", VoidEvent("u", "fire", NODE, ()), "forced_recovery", "u"),
        ("event/0", EventRecord("table_load", "u", {"table": "t"}), "table_load", "u"),
    ],
)
def test_record_is_found_by_kind(key, value, expected_kind, expected_user):
    trail = Trail()
    trail.add_run()
    trail.add_record(key, value)
    (record,) = trail.list_records(kind=expected_kind)
    assert (record.key, record.user) == (key, expected_user)
    assert msgspec.json.decode(msgspec.json.encode(record))["kind"] == expected_kind


@pytest.mark.parametrize("is_descending", [False, True])
@pytest.mark.parametrize(
    ("filters", "expected_times"),
    [
        ({}, [1, 2, 4, 7, 8, 10]),
        ({"since": 2, "until": 8}, [2, 4, 7]),
        ({"kind": "approval"}, [1, 7]),
        ({"kind": "rejection"}, []),
        ({"table": "Transactions"}, [4]),
        ({"destination": "bank_04"}, [4, 10]),
        ({"destination": "bank_05"}, []),
    ],
)
def test_pages_cover_exactly_the_matching_records(filters, expected_times, is_descending):
    trail = Trail()
    trail.add_run()
    trail.add_run(release_fields={"table": "accounts"})
    times, cursor = [], None
    while page := trail.list_records(
        **filters, cursor=cursor, limit=2, is_descending=is_descending
    ):
        times += [record.time for record in page]
        cursor = (page[-1].time, page[-1].key)
    assert times == sorted(expected_times, reverse=is_descending)


@pytest.mark.parametrize("is_descending", [False, True])
@pytest.mark.parametrize("limit", [1, 100])
def test_indexed_search_skips_periods_and_finds_their_edges(is_descending, limit, monkeypatch):
    monkeypatch.setattr("consentry.consent.audit.trail.BATCH_RECORD_COUNT", 7)
    trail = Trail()
    expected_times = [0, 59, 60, 61, 3000, 5999]
    for time in range(6000):
        decision = DecisionRecord(is_approved=time not in expected_times, policy_version=1)
        trail.add_record(f"decision/{time}/00000000", decision)
    trail.ledger.list_records = list_records = AsyncMock(wraps=trail.ledger.list_records)
    times, cursor = [], None
    while page := trail.list_records(
        kind="rejection", cursor=cursor, limit=limit, is_descending=is_descending
    ):
        times += [record.time for record in page]
        cursor = (page[-1].time, page[-1].key)
    assert times == sorted(expected_times, reverse=is_descending)
    assert list_records.call_count < 150  # A full scan takes over 850


def test_filter_continues_past_batches_without_a_match():
    trail = Trail()
    for index in range(2 * BATCH_RECORD_COUNT):
        trail.add_record(f"event/{index}", EventRecord("token_creation", "admin", {}))
    contract_id = trail.add_run()
    assert [record.kind for record in trail.list_records(table="transactions")] == ["release"]
    assert len(trail.list_records(contract_id=contract_id)) == 3


def test_roles_limit_listing_and_export():
    trail = Trail()
    officer = User("officer", frozenset({"officer"}))
    assert trail.list_records(officer) == []
    with pytest.raises(PermissionDeniedError):
        trail.list_records(User("analyst", frozenset({"analyst", "admin"})))
    with pytest.raises(PermissionDeniedError):
        trail.export_lines(officer)


@pytest.mark.parametrize("is_descending", [False, True])
@pytest.mark.parametrize("limit", [1, 7, 1000])
def test_destination_pages_merge_releases_with_indexed_and_older_deliveries(is_descending, limit):
    trail = Trail()
    for index in range(40):
        if index == 15:  # The earlier permits stand for those of release 0.3.0.
            records = trail.ledger.index_records
            for key in [key for key in records if "recipient=" in key]:
                del records[key]
        member = ESCROW_NODE.member if index % 3 else "bank_09"
        trail.add_run(attempt_fields={"kind": "delivery", "recipient": f"{member}/analyst"})
    everything = trail.list_records(limit=1000, is_descending=is_descending)
    expected = [item for item in everything if item.destination == ESCROW_NODE.member]
    assert {item.kind for item in expected} == {"release", "permit"}
    found, cursor = [], None
    while page := trail.list_records(
        destination=ESCROW_NODE.member, cursor=cursor, limit=limit, is_descending=is_descending
    ):
        found += page
        cursor = page[-1].time, page[-1].key
    assert found == expected
