"""Copying a run, and searching the audit log."""

import pytest
from playwright.sync_api import expect

from consentry.model.errors import InvalidRequestError
from tests.support.console import click, submit_contract

SQL = "SELECT count(*) > 0 AS has_rows FROM alliance.accounts"


def test_copy_of_a_run_asks_before_it_replaces_an_unsent_draft(alliance, open_console):
    run = submit_contract(alliance, SQL)
    page = open_console("bank_01", "analyst", f"#/runs/{run.run_id}")
    editor = page.get_by_label("SQL", exact=True)
    click(page, "New analysis", "link")
    editor.fill("SELECT 2")
    page.go_back()
    click(page, "Run again…")
    expect(page.get_by_role("dialog")).to_contain_text("SELECT 2")
    click(page, "Cancel")
    page.go_forward()
    expect(editor).to_have_value("SELECT 2")
    page.go_back()
    click(page, "Run again…")
    click(page, "Replace the draft")
    expect(editor).to_have_value(SQL)


def test_copy_of_a_run_chooses_its_default_escrows_again(alliance, open_console):
    analyst, officer = alliance.connect("bank_01"), alliance.connect("bank_01", "officer")
    run = submit_contract(alliance, SQL, owners=["bank_01", "bank_03"])
    assert run.wait(60).state == "ready"
    assert "bank_03" in officer.get_contract(run.contract_id).contract.escrows
    officer.revoke(counterparty="bank_03")
    try:
        page = open_console("bank_01", "analyst", f"#/runs/{run.run_id}")
        click(page, "Run again…")
        page.get_by_label("bank_03").uncheck()
        assert "escrows" not in page.get_by_label("Parameters and terms").input_value()
        click(page, "Submit for approval")
        expect(page.locator(".result td")).to_have_text(["true"])
    finally:
        officer.reinstate(counterparty="bank_03")
    run = submit_contract(alliance, SQL, escrows=["bank_04"])
    assert analyst.get_draft(run.contract_id)["escrows"] == ["bank_04"]


@pytest.mark.parametrize(
    ("query", "expected_message"),
    [
        ("destination=bank_1", "did you mean 'bank_01'"),
        ("table=acounts", "did you mean 'accounts'"),
        ("first_day=2026-02-01&last_day=2026-01-01", "ends before it starts"),
    ],
)
def test_filter_that_can_match_nothing_is_an_error(
    open_console, save_screenshot, query, expected_message
):
    page = open_console("bank_01", "auditor", f"#/audit?{query}")
    expect(page.get_by_role("alert")).to_contain_text(expected_message)
    expect(page.get_by_role("button", name="Search")).to_be_visible()
    save_screenshot(page, "audit_filter")


def test_only_an_unknown_kind_is_an_error(alliance):
    auditor = alliance.connect("bank_01", "auditor")
    assert list(auditor.iter_audit_records(kind="forced_recovery", table="accounts")) == []
    with pytest.raises(InvalidRequestError, match="did you mean 'release'"):
        list(auditor.iter_audit_records(kind="releases"))


def test_destination_finds_the_deliveries_to_one_user(alliance, open_console):
    submit_contract(alliance, SQL).fetch_result(timeout_seconds=60)
    page = open_console("bank_01", "auditor", "#/audit?destination=bank_01/analyst")
    expect(page.locator("tbody")).to_contain_text("Delivery of the result → bank_01/analyst")
    page.get_by_label("Destination").fill("bank_01/officer")
    click(page, "Search")
    expect(page.locator("main")).to_contain_text("No match for these filters")
