"""The current formats against those of the released versions. See docs/upgrades.md."""

import json
from typing import Annotated, Literal

import pytest
from msgspec import Meta, defstruct

from consentry.contracts.term_versions import TERM_VERSIONS
from consentry.wire.versions import SUPPORTED_VERSIONS
from tests.support.formats import (
    FROZEN_DIRECTORY,
    compare_formats,
    describe_formats,
    describe_types,
    format_description,
)

# By the path of an addition: the check that keeps it from earlier releases, or why they may drop it
GUARDED_ADDITIONS: dict[str, str] = {
    "URGENT request LedgerBatch.operations.key_prefix": "the coordinator filters the replies",
    "NORMAL response ProposeAttempt.attached_conditions": "version 6 omits only that check",
    "NORMAL response ProposeAttempt.omitted_members": "version 6 refuses the run for such a row",
    "NORMAL request JoinRun.layout.graph.result_check.partitioning.omitted_members": (
        "a node of version 6 refuses the run for such a row"
    ),
    "NORMAL response PreviewDecision.conditions": "the escrow refuses what a draft does not repeat",
    "struct consentry.consent.approval.policies.PolicyVersion.previewed_ids": (
        "a node of version 6 approves each pending contract that a rule matches"
    ),
    "NORMAL request RequestApproval.user": "version 6 takes the proposer for the run's user",
    "NORMAL request ExecuteRun.user": "version 6 takes the proposer for the run's user",
    "struct consentry.wire.records.SlotRecord.user": "version 6 applies the rules to the proposer",
    "NORMAL request CancelTask": "a node of version 6 finishes the task, and nobody reads it",
    "NORMAL response CancelTask": "a node of version 6 finishes the task, and nobody reads it",
    "NORMAL request GetScanBacklog": "a node of version 6 fails it, and so gets no scan task",
    "NORMAL response GetScanBacklog": "a node of version 6 fails it, and so gets no scan task",
    "NORMAL request CheckSlowStream": "a node of version 6 fails it, and so keeps its stream",
    "NORMAL response CheckSlowStream": "a node of version 6 fails it, and so keeps its stream",
    "NORMAL request ShareCheckpoint": "a node of version 6 fails it, and resumes from the start",
    "NORMAL response ShareCheckpoint": "a node of version 6 fails it, and resumes from the start",
    "stream RunScanTask": "sent only to a node that has answered GetScanBacklog",
    "NORMAL request CheckRowLimits": "a node of version 6 fails it, and the status says so",
    "NORMAL response CheckRowLimits": "a node of version 6 fails it, and the status says so",
    "struct consentry.wire.records.ReleaseClosure.overhead_byte_count": "version 6 omits a detail",
    "NORMAL request PreviewDeliveries.run_ids": "version 6 applies no rule to a run's user",
    "NORMAL request ReleaseRunningSlot": "a node of version 6 fails it, and has no reservation",
    "NORMAL response ReleaseRunningSlot": "a node of version 6 fails it, and has no reservation",
    "NORMAL request PreviewApprovals": "the caller treats a node of version 6 as silent",
    "NORMAL response PreviewApprovals": "the caller treats a node of version 6 as silent",
    "NORMAL request ScanReceivedRuns": "after a failure, the caller sends ListReceivedRuns",
    "NORMAL response ScanReceivedRuns": "after a failure, the caller sends ListReceivedRuns",
    "struct consentry.ledger.archive.format.Manifest.is_redacted": "only saves a second pass",
    "struct consentry.ledger.archive.format.Manifest.last_keys": "version 6 searches the files",
    "struct consentry.tables.records.Upload.encrypted_statistics": "a scan computes unknown bounds",
    "struct consentry.tables.records.NewPart": "version 6 leaves such a part to retention",
    "struct consentry.tables.records.Contention": "version 6 ignores the value of a hint",
    "NORMAL request RequestApproval.window_end": "version 6 makes the window's own contract wait",
    "NORMAL request RequestApproval.is_scheduled": "version 6 applies quotas to that contract",
    **{
        f"NORMAL {kind} {tag}": "a node of version 6 does not serve it, so the next one is called"
        for kind in ("request", "response")
        for tag in ("ReserveAdmission", "ReserveRunningSlot", "ReserveStorage", "ReserveStream")
    },
}

FIELDS = [("name", str), ("state", Literal["a", "b"], "a"), ("count", int, 0)]
ADDED_FIELD = ("limit", int, 0)


@pytest.fixture(scope="module")
def current():
    return describe_formats()


def list_incompatibilities(frozen, current, version):
    differences = compare_formats(frozen, current)
    if version == SUPPORTED_VERSIONS.highest:
        return differences
    paths = {f"signed Contract.{path}" for path, n in TERM_VERSIONS.items() if n > version}
    # A node refuses a signed document with an unknown field, so it cannot drop that field.
    paths |= {path for path in GUARDED_ADDITIONS if not path.startswith("signed ")}
    return [item for item in differences if not (item.is_addition and item.path in paths)]


def read_frozen_versions():
    return {int(p.stem): json.loads(p.read_text()) for p in FROZEN_DIRECTORY.glob("*.json")}


def select_urgent_requests(description):
    roots = {name: item for name, item in description["roots"].items() if name.startswith("URGENT")}
    return description | {"roots": roots}


def test_formats_are_compatible_with_each_supported_release(current):
    frozen_versions = read_frozen_versions()
    lowest, highest = SUPPORTED_VERSIONS.lowest, SUPPORTED_VERSIONS.highest
    assert frozen_versions.keys() >= {lowest, *range(lowest, highest)}
    for version, frozen in frozen_versions.items():
        if version in SUPPORTED_VERSIONS:
            assert list_incompatibilities(frozen, current, version) == []


def test_stop_and_fence_requests_never_change_incompatibly(current):
    urgent = select_urgent_requests(current)
    for tag in ("StopAttempts", "FenceAttempts", "StopRelease", "CheckReceipts"):
        assert f"URGENT request {tag}" in urgent["roots"]
    for frozen in read_frozen_versions().values():
        differences = compare_formats(select_urgent_requests(frozen), urgent)
        assert [item for item in differences if not item.is_addition] == []


def test_new_contract_term_needs_a_version(current, monkeypatch):
    frozen, version = json.loads(format_description(describe_formats())), SUPPORTED_VERSIONS.highest
    assert list_incompatibilities(frozen, current, version) == []
    del frozen["structs"]["consentry.wire.flows.FragmentFlow"]["fields"]["group_by"]
    (difference,) = list_incompatibilities(frozen, current, version - 1)
    assert difference.path == "signed Contract.plan.fragments.group_by"
    monkeypatch.setitem(TERM_VERSIONS, "plan.fragments.group_by", version)
    assert list_incompatibilities(frozen, current, version - 1) == []


@pytest.mark.parametrize(
    ("root", "fields", "options", "expected_additions"),
    [
        pytest.param("request", FIELDS, {}, [], id="class_renamed"),
        pytest.param("request", [*FIELDS, ADDED_FIELD], {}, [True], id="optional_field"),
        pytest.param("request", [("limit", int), *FIELDS], {}, [False], id="required_field"),
        pytest.param("signed", [*FIELDS, ADDED_FIELD], {}, [False], id="default_is_signed"),
        pytest.param("signed", [*FIELDS, ADDED_FIELD], {"omit_defaults": True}, [True], id="term"),
        pytest.param("request", FIELDS[:2], {}, [False], id="field_removed"),
        pytest.param("request", [FIELDS[0], *FIELDS[:0:-1]], {}, [False], id="order"),
        pytest.param("request", [*FIELDS[:2], ("count", int, 1)], {}, [False], id="default"),
        pytest.param("request", [("name", bytes), *FIELDS[1:]], {}, [False], id="type"),
        pytest.param(
            "request",
            [("name", Annotated[str, Meta(max_length=1)]), *FIELDS[1:]],
            {},
            [False],
            id="limit",
        ),
        pytest.param(
            "request",
            [FIELDS[0], ("state", Literal["a", "b", "c"], "a"), FIELDS[2]],
            {},
            [True],
            id="new_value",
        ),
        pytest.param(
            "request",
            [FIELDS[0], ADDED_FIELD, *FIELDS[1:]],
            {"array_like": True},
            [False, True],
            id="array_shifted",
        ),
    ],
)
def test_change_of_a_nested_struct_is_classified(root, fields, options, expected_additions):
    old = describe_types({root: dict[str, defstruct("Old", FIELDS, **options) | None]})
    new = describe_types({root: dict[str, defstruct("New", fields, **options) | None]})
    assert [item.is_addition for item in compare_formats(old, new)] == expected_additions
