"""Starts the alliance that release 0.6.0 wrote, with its clocks at an hour after that."""

import json
from pathlib import Path

import pyarrow as pa
import pytest

import consentry
from consentry.wire.versions import SUPPORTED_VERSIONS
from tests.integration.formats.recorded_alliance import (
    BANKS,
    CONTRACTS,
    LISTINGS_FILE_NAME,
    TYPED_ROWS,
    create_contract,
    read_listings,
)
from tests.integration.formats.stored_alliance import FAKETIME_LIBRARY, start_packed_alliance
from tests.integration.formats.stored_member import BANK
from tests.integration.formats.test_recorded_alliance import (
    GROUP_ROWS,
    ROWS,
    assert_contains,
    read_rows,
    verify_export,
)
from tests.support.misleading_parquet import ARROW_10_COUNTRIES

pytestmark = pytest.mark.skipif(not FAKETIME_LIBRARY, reason="faketime is not installed")

EXPECTED_RESULTS = {
    **dict.fromkeys(["Rule", "Template", "Officer", "Saved step", "Retained"], ROWS),
    **dict.fromkeys(["Standing", "Frame", "Attached run"], ROWS),
    **dict.fromkeys(["Rule under a group limit", "Officer under a group limit"], GROUP_ROWS),
}
UNMEASURED_TITLE = "Officer's group size"  # Its plan has no guard, so its approval ends


@pytest.fixture(scope="module")
def started_alliance(tmp_path_factory):
    """The alliance, and its listings before any test has changed them."""
    path = Path(__file__).with_name("0.6.0.tar.xz")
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
        if run["title"] == UNMEASURED_TITLE:
            del run["fetch_refusal"]
    for contract in listings[BANK]["contracts"]:
        if contract["title"] == UNMEASURED_TITLE:
            contract["state"] = "suspended"
            del contract["message"]
    return listings


@pytest.fixture
def get_run(alliance, recorded_listings):
    """Returns the first run with a title."""
    run_ids = {run["title"]: run["run_id"] for run in recorded_listings[BANK]["runs"]}
    return lambda title: alliance.connect(BANK).get_run(run_ids[title])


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


@pytest.mark.parametrize("title", EXPECTED_RESULTS)
def test_result_is_delivered_and_approval_serves_a_new_run(alliance, get_run, title):
    run = get_run(title)
    assert run.fetch_result(60).to_pylist() == EXPECTED_RESULTS[title]
    new_run = alliance.connect(BANK).start_run(run.contract_id)
    assert new_run.fetch_result(60).to_pylist() == EXPECTED_RESULTS[title]


def test_approval_with_an_unmeasured_group_size_ends(alliance, get_run):
    run = get_run(UNMEASURED_TITLE)
    with pytest.raises(consentry.RefusedError, match="planned without a group check"):
        run.fetch_result(60)
    with pytest.raises(consentry.RefusedError, match="planned without a group check"):
        alliance.connect(BANK).start_run(run.contract_id).fetch_result(60)


@pytest.mark.parametrize("title", ["Revoked", "Reinstated"])
def test_revoked_contract_stays_refused(alliance, get_run, title):
    with pytest.raises(consentry.RefusedError, match="revoked"):
        get_run(title).fetch_result(60)


def test_schedule_stays_active(alliance):
    assert [item.state for item in alliance.connect(BANK).list_schedules()] == ["active"]


def test_pending_contract_runs_after_approval(alliance, get_run):
    run = get_run("Pending")
    alliance.connect(BANK, "officer").approve(run.contract_id)
    assert run.fetch_result(60).to_pylist() == ROWS


@pytest.mark.parametrize("title", CONTRACTS)
def test_submission_key_still_binds(alliance, get_run, title):
    contract = create_contract(title, **CONTRACTS[title])
    run = alliance.connect(BANK).submit(contract, idempotency_key=title)
    assert run.run_id == get_run(title).run_id


@pytest.mark.parametrize(
    ("table", "expected"),
    [("appended", ROWS), ("upserted", ROWS), ("deleted", ROWS[1:]), ("purged", ROWS[1:])],
)
def test_table_has_its_rows(alliance, table, expected):
    assert read_rows(alliance, table) == expected


@pytest.mark.parametrize(
    ("source", "expected_ids"),
    [
        ("arrow_10 WHERE country = 'SE'", [5, 7]),
        ("half_floats WHERE score = 0.5 AND id < 4", [1, 3]),
    ],
)
def test_filter_ignores_the_misleading_metadata_of_a_stored_file(alliance, source, expected_ids):
    assert [row["id"] for row in read_rows(alliance, source, order="id")] == expected_ids


def test_upsert_replaces_a_row_of_a_stored_file_with_wrong_statistics(alliance):
    rows = pa.table({"id": [8], "country": ["DE"]})
    table = alliance.connect(BANK, "admin").load_table("arrow_10", rows, "upsert", key=["country"])
    assert table.row_count == len(ARROW_10_COUNTRIES)


def test_values_of_each_type_are_unchanged(alliance):
    assert read_rows(alliance, "typed", order="id") == TYPED_ROWS.to_pylist()


@pytest.mark.parametrize("bank", BANKS)
def test_stored_and_new_audit_exports_verify(alliance, bank, tmp_path):
    alliance.connect(bank, "auditor").export_audit(tmp_path / "audit.jsonl")
    for path in (alliance.directory / f"{bank}.jsonl", tmp_path / "audit.jsonl"):
        verify_export(alliance, path)


def test_version_stays_until_the_finalization(alliance, get_run):
    admin = alliance.connect(BANK, "admin")
    assert admin.get_upgrade_status().active_version == 6
    assert admin.finalize_upgrade().active_version == SUPPORTED_VERSIONS.highest
    assert get_run("Rule").fetch_result(60).to_pylist() == ROWS
