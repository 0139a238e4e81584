"""Starts the alliance that release 0.4.0 wrote, with its clocks at an hour after that."""

from functools import partial
from pathlib import Path

import pytest

import consentry
from tests.integration.formats.stored_alliance import (
    FAKETIME_LIBRARY,
    HELD_BANK,
    RETAINING_CONTRACT,
    SAVING_CONTRACT,
    start_packed_alliance,
)
from tests.integration.formats.stored_member import BANK, PAYMENTS
from tests.support.alliances import wait_until

pytestmark = pytest.mark.skipif(not FAKETIME_LIBRARY, reason="faketime is not installed")


@pytest.fixture(scope="module")
def stored_alliance(tmp_path_factory):
    path = Path(__file__).with_name("0.4.0.tar.xz")
    with start_packed_alliance(path, tmp_path_factory.mktemp("alliance")) as alliance:
        yield alliance


def test_saved_step_and_cells_are_deleted_with_receipts(stored_alliance):
    auditor, officer = (stored_alliance.connect(BANK, role) for role in ("auditor", "officer"))
    expected = {"result"}
    wait_until(lambda: {holding.kind for holding in officer.list_holdings()} == expected)
    runs = stored_alliance.connect(BANK).list_runs()
    for title in ("Payments", "Retained"):
        *_, contract_id = (run.contract_id for run in runs if run.status.title == title)
        records = partial(auditor.iter_audit_records, kind="deletion", contract_id=contract_id)
        wait_until(lambda records=records: list(records()))
    wait_until(lambda: not list(stored_alliance.directory.glob("**/engine/retained/*")))


def test_stored_results_are_delivered(stored_alliance):
    runs = {run.status.title: run for run in stored_alliance.connect(BANK).list_runs()}
    assert list(runs) == ["Retained", "Payments", "Archived"]
    for title in ("Retained", "Payments"):
        assert runs[title].fetch_result(60).to_pylist() == PAYMENTS.to_pylist()


def test_archived_records_are_found(stored_alliance):
    *_, archived_run = stored_alliance.connect(BANK).list_runs()
    records = stored_alliance.connect(BANK, "auditor").iter_audit_records()
    kinds = {record.kind for record in records if record.contract_id == archived_run.contract_id}
    assert {"approval", "permit", "release", "delivery"} <= kinds


def test_revocation_and_idempotency_keys_still_bind(stored_alliance):
    with pytest.raises(consentry.RefusedError, match="revoked"):
        stored_alliance.connect(BANK).submit(
            {**SAVING_CONTRACT, "purpose": "research"}
        ).fetch_result(60)
    admin = stored_alliance.connect(BANK, "admin")
    assert admin.load_table("fees", PAYMENTS, idempotency_key="fees").row_count == len(PAYMENTS)


@pytest.mark.parametrize("contract", [SAVING_CONTRACT, RETAINING_CONTRACT], ids=["step", "cells"])
def test_new_run_has_the_stored_rows(stored_alliance, contract):
    result = stored_alliance.connect(BANK).submit(contract).fetch_result(60)
    assert result.to_pylist() == PAYMENTS.to_pylist()


def test_holds_keep_their_state(stored_alliance):
    assert not stored_alliance.connect(BANK, "officer").get_hold().is_held
    officer = stored_alliance.connect(HELD_BANK, "officer")
    assert officer.get_hold().is_held
    officer.end_hold()
    result = stored_alliance.connect(HELD_BANK).submit(RETAINING_CONTRACT).fetch_result(60)
    assert result.to_pylist() == PAYMENTS.to_pylist()
