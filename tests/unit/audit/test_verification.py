import io
import itertools
import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from consentry.client.audit_verification import InvalidExportError, verify_export
from consentry.consent.audit.trail import BATCH_RECORD_COUNT
from consentry.model.encoding import encode
from consentry.model.identity import NodeId
from consentry.wire.audit_export import compute_line_hash
from consentry.wire.consent import Permit
from consentry.wire.records import DecisionRecord
from consentry.wire.signing import Signed
from tests.support.audit_trail import MEMBERS, SIGNERS, Trail


def verify_lines(lines, members=MEMBERS, on_release=None):
    return verify_export(io.BytesIO(b"".join(lines)), members, on_release)


def rebuild_chain(lines):
    """Return `lines` with consistent hashes, as someone without the signing key could."""
    rebuilt = []
    for line in lines:
        fields = json.loads(line)
        fields["previous_hash"] = compute_line_hash(rebuilt[-1]) if rebuilt else ""
        rebuilt.append(json.dumps(fields).encode() + b"\n")
    return rebuilt


def swap_with_previous(lines, index):
    changed = list(lines)
    changed[index - 1], changed[index] = lines[index], lines[index - 1]
    return changed


def edit_line(lines, index):
    return [*lines[:index], lines[index].replace(b"0", b"1"), *lines[index + 1 :]]


@pytest.fixture(scope="module")
def lines():
    trail = Trail()
    trail.add_run()
    trail.add_run()
    return trail.export_lines()


@pytest.mark.parametrize("run_count", [0, 1, BATCH_RECORD_COUNT])
def test_verify_export_ties_every_release_to_its_consent(run_count):
    trail = Trail()
    contract_ids = [trail.add_run() for _ in range(run_count)]
    traces = []
    report = verify_lines(trail.export_lines(), on_release=traces.append)
    assert (report.member, report.unverified_members) == ("bank_02", ())
    assert (report.record_count, report.release_count) == (3 * run_count, run_count)
    assert [(t.release.contract_id, t.approved_by, t.permit_issuers) for t in traces] == [
        (contract_id, ("rule:fraud",), ("bank_01", "bank_02", "bank_03"))
        for contract_id in contract_ids
    ]


def test_signer_without_member_file_fails_unless_skipped(lines):
    with pytest.raises(InvalidExportError, match="member files of bank_01, bank_03"):
        verify_lines(lines, MEMBERS[1:2])
    report = verify_export(io.BytesIO(b"".join(lines)), MEMBERS[1:2], skips_unknown_signers=True)
    assert report.unverified_members == ("bank_01", "bank_03")


def test_exports_of_adjacent_periods_have_each_record_once():
    trail = Trail()
    for _ in range(200):
        trail.add_run()

    def list_records(lines):
        documents = map(json.loads, lines)
        return [(item["time"], item["key"]) for item in documents if item["type"] == "record"]

    expected = list_records(trail.export_lines())
    bounds = [None, expected[0][0], expected[100][0], expected[500][0], None]
    records = []
    for since, until in itertools.pairwise(bounds):
        lines = trail.export_lines(since=since, until=until)
        report = verify_lines(lines)
        assert (report.since, report.until) == (since, until)
        records.append(list_records(lines))
    assert records == [[], expected[:100], expected[100:500], expected[500:]]


@pytest.mark.parametrize(
    "change_lines",
    [
        pytest.param(lambda lines, i: lines[:i] + lines[i + 1 :], id="remove"),
        pytest.param(lambda lines, i: lines[: i + 1] + lines[i:], id="duplicate"),
        pytest.param(lambda lines, i: lines[:i], id="truncate"),
        pytest.param(lambda lines, i: [*lines[:i], lines[i][:-9]], id="truncate_within_line"),
        pytest.param(swap_with_previous, id="reorder"),
        pytest.param(edit_line, id="edit"),
    ],
)
def test_change_of_any_line_is_detected(lines, change_lines):
    for index in range(len(lines)):
        with pytest.raises(InvalidExportError):
            verify_lines(change_lines(lines, index))


def test_error_locates_missing_line(lines):
    with pytest.raises(InvalidExportError, match="the hash chain breaks at line 4"):
        verify_lines(lines[:3] + lines[4:])


def test_rebuilt_chain_does_not_match_seal(lines):
    with pytest.raises(InvalidExportError, match="differ from those that bank_02 sealed"):
        verify_lines(rebuild_chain(lines[:-2] + lines[-1:]))


def test_export_of_format_version_1_verifies():
    with Path(__file__).with_name("export_version_1.jsonl").open("rb") as file:
        report = verify_export(file, MEMBERS)
    assert (report.release_count, report.since, report.until) == (1, None, None)


def test_unknown_format_version_is_refused(lines):
    header = lines[0].replace(b'"format_version":3', b'"format_version":4')
    with pytest.raises(InvalidExportError, match="unsupported export format_version 4"):
        verify_lines([header, *lines[1:]])


@pytest.mark.parametrize(
    ("members", "expected_message"),
    [
        (MEMBERS[:1], "the member file of the exporter, bank_02, is required"),
        ([replace(MEMBERS[0], name="bank_02")], "the seal does not match the member file"),
    ],
)
def test_seal_requires_the_exporters_key(lines, members, expected_message):
    with pytest.raises(InvalidExportError, match=expected_message):
        verify_lines(lines, members)


@pytest.mark.parametrize(
    ("run_options", "expected_message"),
    [
        ({"edit_permits": lambda permits: permits[:-1]}, "bank_03 granted no permit"),
        (
            {"edit_permits": lambda permits: [*permits, SIGNERS["bank_03"].sign(Permit("a", "v"))]},
            "bank_03 granted no permit",
        ),
        (
            {"edit_permits": lambda permits: [*permits, replace(permits[0], member="bank_03")]},
            "invalid signature of bank_03",
        ),
        ({"release_fields": {"columns": ("ssn",)}}, "no flow of the contract covers"),
        ({"release_fields": {"table": "accounts"}}, "no flow of the contract covers"),
        ({"release_fields": {"snapshot_id": "other"}}, "another snapshot"),
        ({"release_fields": {"run_id": "other"}}, "another contract or run"),
        ({"release_fields": {"destination": NodeId("bank_01", 0)}}, "does not hold the permits"),
        ({"release_fields": {"kind": "delivery"}}, "not for a delivery by bank_02"),
        ({"attempt_fields": {"kind": "delivery"}}, "not for an execution"),
        ({"attempt_fields": {"escrow": "bank_01"}}, "bank_01 is not an escrow"),
    ],
)
def test_release_outside_its_permits_is_reported(run_options, expected_message):
    trail = Trail()
    trail.add_run()
    trail.add_run(**run_options)
    with pytest.raises(InvalidExportError, match=f"(?s)1 of 2 releases failed.*{expected_message}"):
        verify_lines(trail.export_lines())


@pytest.mark.parametrize("prefix", ["contract/", "decision/", "permit/", "permit_set/"])
def test_release_without_evidence_is_reported(prefix):
    trail = Trail()
    trail.add_run()
    (key,) = [key for key in trail.ledger.records if key.startswith(prefix)]
    del trail.ledger.records[key]
    with pytest.raises(InvalidExportError, match=f"the record {key} is missing"):
        verify_lines(trail.export_lines())


def test_release_under_rejected_contract_is_reported():
    trail = Trail()
    key = f"decision/{trail.add_run()}/00000000"
    rejection = encode(DecisionRecord(is_approved=False, policy_version=1))
    trail.ledger.records[key] = replace(trail.ledger.records[key], value=rejection)
    with pytest.raises(InvalidExportError, match="bank_02 did not approve"):
        verify_lines(trail.export_lines())


def test_extra_entries_in_permit_set_are_ignored():
    trail = Trail()
    extras = [Signed("bank_02", b"\xc1", b""), Signed("bank_04", b"\xc1", b"")]
    trail.add_run(edit_permits=lambda permits: [*extras, *permits])
    assert verify_lines(trail.export_lines()).release_count == 1
