"""Starts the alliance that release 0.5.0 wrote, with its clocks at an hour after that."""

import json
import subprocess
import sys
from decimal import Decimal
from pathlib import Path

import pytest

import consentry
from tests.integration.formats.recorded_alliance import (
    BANKS,
    CONTRACTS,
    LISTINGS_FILE_NAME,
    PARTNER,
    TYPED_ROWS,
    create_contract,
    post_request,
    read_listings,
)
from tests.integration.formats.stored_alliance import FAKETIME_LIBRARY, start_packed_alliance
from tests.integration.formats.stored_member import BANK, PAYMENTS

pytestmark = pytest.mark.skipif(not FAKETIME_LIBRARY, reason="faketime is not installed")

ROWS = PAYMENTS.to_pylist()
GROUP_ROWS = [{"country": "DE", "total": 1332}, {"country": "NO", "total": 1344}]
EXPECTED_RESULTS = {
    **dict.fromkeys(["Rule", "Template", "Officer", "Saved step", "Retained"], ROWS),
    **dict.fromkeys(["Rule under a group limit", "Officer under a group limit"], GROUP_ROWS),
}
UNSAFE_FORM_TITLES = ("Weighted sum", "Small weighted group")
# A release derives these fields from the stored contract, so it may change them.
DERIVED_FIELDS = {"summary", "description"}


@pytest.fixture(scope="module")
def started_alliance(tmp_path_factory):
    """The alliance, and its listings before any test has changed them."""
    path = Path(__file__).with_name("0.5.0.tar.xz")
    with start_packed_alliance(path, tmp_path_factory.mktemp("alliance")) as alliance:
        yield alliance, {bank: read_listings(alliance, bank) for bank in BANKS}


@pytest.fixture
def alliance(started_alliance):
    return started_alliance[0]


@pytest.fixture
def recorded_listings(alliance):
    listings = json.loads((alliance.directory / LISTINGS_FILE_NAME).read_text())
    for run in listings[BANK]["runs"]:
        if run["state"] == "pending_approval":  # Its progress is only in memory.
            for name in ("timings", "events", "waiting_for", "wait_reasons"):
                del run[name]
    # `test_approval_of_another_form_under_a_group_limit_ends` asserts these fields.
    for name, fields in (("runs", ["fetch_refusal"]), ("contracts", ["state", "message"])):
        for item in listings[BANK][name]:
            for field in fields if item["title"] in UNSAFE_FORM_TITLES else ():
                del item[field]
    return listings


@pytest.fixture
def get_run(alliance, recorded_listings):
    run_ids = {run["title"]: run["run_id"] for run in recorded_listings[BANK]["runs"]}
    return lambda title: alliance.connect(BANK).get_run(run_ids[title])


def assert_contains(actual, expected, path):
    """Assert that two JSON values are equal, except for fields that only `actual` has."""
    if isinstance(expected, dict):
        for name in expected.keys() - DERIVED_FIELDS:
            assert name in actual, path
            assert_contains(actual[name], expected[name], f"{path}.{name}")
    elif isinstance(expected, list):
        assert len(actual) == len(expected), path
        for index, item in enumerate(expected):
            assert_contains(actual[index], item, f"{path}[{index}]")
    else:
        assert actual == expected, path


def read_rows(alliance, table, order="paid_on"):
    contract = create_contract(table, sql=f"FROM {BANK}.{table} ORDER BY {order}")
    return alliance.connect(BANK).submit(contract).fetch_result(60).to_pylist()


def verify_export(alliance, path):
    command = [Path(sys.executable).with_name("consentry"), "audit", "verify", path]
    subprocess.run([*command, *(alliance.directory / "members").iterdir()], check=True)


@pytest.mark.parametrize("bank", BANKS)
@pytest.mark.parametrize(
    "name",
    [
        *("runs", "contracts", "pending", "revocations", "policy", "policy_proposals"),
        *("tables", "loads", "tokens", "roster"),
    ],
)
def test_listing_is_unchanged(started_alliance, recorded_listings, bank, name):
    assert_contains(started_alliance[1][bank][name], recorded_listings[bank][name], name)


@pytest.mark.parametrize("bank", BANKS)
def test_every_audit_record_is_unchanged(started_alliance, recorded_listings, bank):
    actual, expected = (
        {f"{record['key']} {record.get('table')}": record for record in listings[bank]["audit"]}
        for listings in (started_alliance[1], recorded_listings)
    )
    assert_contains(actual, expected, "audit")


def test_results_are_listed(started_alliance, recorded_listings):
    actual, expected = (  # A new release deletes saved steps and retained inputs.
        [holding for holding in listings[BANK]["holdings"] if holding["kind"] == "result"]
        for listings in (started_alliance[1], recorded_listings)
    )
    assert_contains(actual, expected, "holdings")


@pytest.mark.parametrize("title", EXPECTED_RESULTS)
def test_result_is_delivered_and_approval_serves_a_new_run(alliance, get_run, title):
    run = get_run(title)
    assert run.fetch_result(60).to_pylist() == EXPECTED_RESULTS[title]
    new_run = alliance.connect(BANK).start_run(run.contract_id)
    assert new_run.fetch_result(60).to_pylist() == EXPECTED_RESULTS[title]


@pytest.mark.parametrize(
    "title", ["Revoked", "Reinstated", "Rejected", "Small group", "Small weighted group"]
)
def test_refused_contract_stays_refused(alliance, get_run, title):
    run = get_run(title)
    with pytest.raises(consentry.RefusedError):
        run.fetch_result(60)
    with pytest.raises(consentry.RefusedError):
        alliance.connect(BANK).start_run(run.contract_id).fetch_result(60)


@pytest.mark.parametrize("title", UNSAFE_FORM_TITLES)
def test_approval_of_another_form_under_a_group_limit_ends(started_alliance, get_run, title):
    alliance, listings = started_alliance
    (contract,) = (item for item in listings[BANK]["contracts"] if item["title"] == title)
    assert contract["state"] == "suspended"
    assert "now needs a waiver" in contract["message"]
    run = get_run(title)
    if run.get_status().state == "ready":
        assert run.get_status().fetch_refusal.reason == "policy_violation"
        for refused_run in (run, alliance.connect(BANK).start_run(run.contract_id)):
            with pytest.raises(consentry.RefusedError, match="now needs a waiver"):
                refused_run.fetch_result(60)


def test_own_group_limit_on_another_form_keeps_its_result_and_has_no_new_run(alliance, get_run):
    run = get_run("Own group limit")
    assert run.fetch_result(60).to_pylist() == [{"largest": max(row["amount"] for row in ROWS)}]
    with pytest.raises(consentry.ConsentryError, match="add the postcondition"):
        alliance.connect(BANK).start_run(run.contract_id).fetch_result(60)


def test_revoked_purpose_refuses_new_contracts(alliance):
    with pytest.raises(consentry.RefusedError, match="revoked"):
        alliance.connect(BANK).submit(create_contract("New", purpose="marketing")).fetch_result(60)


def test_template_approves_new_contracts(alliance):
    contract = create_contract("New", **CONTRACTS["Template"]) | {"parameters": {"min_amount": 2}}
    assert alliance.connect(BANK).submit(contract).fetch_result(60).to_pylist() == ROWS[1:]


def test_pending_contract_runs_after_approval(alliance, get_run):
    run = get_run("Pending")
    alliance.connect(BANK, "officer").approve(run.contract_id)
    assert run.fetch_result(60).to_pylist() == ROWS


def test_first_endorsement_counts(alliance, get_run):
    run = get_run("Endorsed once")
    decision = alliance.connect(PARTNER, "officer_2").approve(run.contract_id)
    assert decision.decided_by == ("officer", "officer_2")
    expected = [{"_owner": bank, "total": Decimal("6.60")} for bank in BANKS]
    assert run.fetch_result(60).to_pylist() == expected


@pytest.mark.parametrize("title", CONTRACTS)
def test_submission_key_still_binds(alliance, get_run, title):
    contract = create_contract(title, **CONTRACTS[title])
    run = alliance.connect(BANK).submit(contract, idempotency_key=title)
    assert run.run_id == get_run(title).run_id


@pytest.mark.parametrize(
    ("table", "expected"),
    [
        ("reinstated", ROWS),
        ("deleted", ROWS[1:]),
        ("purged", ROWS[1:]),
        ("widened", [{**row, "note": None} for row in ROWS]),
    ],
)
def test_table_has_its_rows(alliance, table, expected):
    assert read_rows(alliance, table) == expected


def test_values_of_each_type_are_unchanged(alliance):
    assert read_rows(alliance, "typed", order="id") == TYPED_ROWS.to_pylist()


def test_append_keeps_its_key_and_can_be_undone(alliance):
    admin = alliance.connect(BANK, "admin")
    admin.load_table("appended", PAYMENTS.slice(1, 1), idempotency_key="day-1")
    assert read_rows(alliance, "appended") == ROWS
    admin.undo_load("appended", admin.list_loads("appended")[1].load_id)
    assert read_rows(alliance, "appended") == [ROWS[0], ROWS[2]]


def test_replacement_can_be_undone(alliance):
    assert read_rows(alliance, "replaced") == ROWS[2:]
    alliance.connect(BANK, "admin").undo_load("replaced")
    assert read_rows(alliance, "replaced") == ROWS


def test_dropped_table_starts_empty(alliance):
    alliance.connect(BANK, "admin").load_table("dropped", PAYMENTS.slice(2))
    assert read_rows(alliance, "dropped") == ROWS[2:]


def test_unused_upload_can_be_loaded_and_loaded_parts_survive_a_purge(alliance, recorded_listings):
    content = json.dumps({"part_ids": [recorded_listings["unused_part_id"]]}).encode()
    post_request(alliance, "/v1/tables/uploaded/loads", content)
    # Release 0.5.0 recorded no table for an upload.
    change = alliance.connect(BANK, "admin").delete_rows("dropped", "false", purge=True)
    assert change.purged_part_count == 1
    for table in ("uploaded", "payments"):
        assert read_rows(alliance, table) == ROWS


def test_policy_file_gives_the_stored_policy(alliance):
    officer = alliance.connect(BANK, "officer")
    stored = officer.get_policy()
    officer.apply_policy(alliance.directory / "policy.yaml")
    assert officer.get_policy().policy == stored.policy


def test_member_without_a_recorded_version_starts_at_the_lowest(alliance):
    assert alliance.connect(BANK, "admin").get_upgrade_status().active_version == 6


def test_tokens_keep_their_state(alliance):
    assert alliance.connect(BANK, "current_user").get_user().roles == ("analyst",)
    with pytest.raises(consentry.AuthenticationError):
        alliance.connect(BANK, "former_user").get_user()


@pytest.mark.parametrize("bank", BANKS)
def test_stored_and_new_audit_exports_verify(alliance, bank, tmp_path):
    paths = (alliance.directory / f"{bank}.jsonl", tmp_path / "audit.jsonl")
    alliance.connect(bank, "auditor").export_audit(paths[1])
    record_keys = []
    for path in paths:
        verify_export(alliance, path)
        lines = map(json.loads, path.read_text().splitlines())
        record_keys.append({line["key"] for line in lines if line["type"] == "record"})
    assert set() < record_keys[0] <= record_keys[1]
