"""Expected failures: false or missing statements of the console.

A set-up step raises Playwright's `TimeoutError`, so no mark hides its failure.
"""

import pytest
from playwright.sync_api import expect

from tests.support.alliances import TIMEOUT_SECONDS
from tests.support.console import click, submit_contract

REVIEWED_TERMS = {"purpose": "case_review", "owners": ["bank_02"]}
MONITOR_SQL = "SELECT $window_end AS window_end, count(*) FROM bank_02.accounts"


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def read_text(locator):
    locator.wait_for()
    return locator.inner_text()


@pytest.fixture
def reviewed_monitor(alliance):
    terms = {"schedule": {"every": "1h"}, "valid_for": "365d", **REVIEWED_TERMS}
    run = submit_contract(alliance, MONITOR_SQL, title="Case 9", **terms)
    yield run
    alliance.connect("bank_02", "officer").revoke(contract_id=run.contract_id, in_advance=True)


@expect_failure("it lists only the title, requester and purpose")
def test_bulk_approval_marks_a_schedule(open_console, reviewed_monitor):
    page = open_console("bank_02", "officer", "#/inbox")
    page.get_by_label("Select Case 9").check()
    click(page, "Approve 1…")
    text = read_text(page.get_by_role("dialog")).lower()
    assert any(word in text for word in ("schedule", "standing", "every 1h"))


@expect_failure("every run has the same dialog")
def test_cancellation_of_a_window_says_that_its_schedule_continues(open_console, reviewed_monitor):
    page = open_console("bank_01", "analyst", f"#/runs/{reviewed_monitor.run_id}")
    click(page, "Cancel run…")
    assert "schedule" in read_text(page.get_by_role("dialog")).lower()


@expect_failure("the empty state ignores the filters")
def test_filtered_inbox_does_not_deny_pending_contracts(open_console, submit_for_review):
    submit_for_review(1)
    page = open_console("bank_02", "officer", "#/inbox?purpose=case_reviw")
    page.get_by_role("button", name="Select this page").wait_for()
    assert "Nothing to review" not in read_text(page.locator("main"))


@expect_failure("a selection outlasts the filter that showed it")
def test_inbox_offers_no_approval_of_contracts_that_a_filter_hides(open_console, submit_for_review):
    submit_for_review(1)
    page = open_console("bank_02", "officer", "#/inbox")
    page.get_by_label("Select Case 0").check()
    page.get_by_role("textbox", name="Purpose").fill("other")
    click(page, "Filter")
    page.get_by_label("Select Case 0").wait_for(state="detached")
    page.get_by_role("button", name="Select this page").wait_for()
    text = read_text(page.locator("main"))
    assert "Approve 1…" not in text or "Clear" in text


@expect_failure("every empty result has the same sentence")
def test_empty_partition_does_not_claim_that_no_row_matched(alliance, open_console):
    terms = {"recipients": ["bank_01", "bank_02"], "deliver": {"partition_by": "bank"}}
    run = submit_contract(alliance, "SELECT 'bank_02' AS bank FROM bank_01.accounts", **terms)
    run.fetch_result(TIMEOUT_SECONDS)
    page = open_console("bank_01", "analyst", f"#/runs/{run.run_id}")
    page.get_by_text("No rows", exact=True).wait_for()
    assert "no row matched" not in read_text(page.locator("main"))


@expect_failure("the list stops polling once no run is pending")
def test_list_of_runs_shows_a_later_run(alliance, open_console):
    submit_contract(alliance, "SELECT 1", title="Watched 1").fetch_result(TIMEOUT_SECONDS)
    page = open_console("bank_01", "analyst", "#/runs?search=Watched")
    page.get_by_role("row", name="Watched 1").get_by_text("Ready").wait_for()
    submit_contract(alliance, "SELECT 2", title="Watched 2").fetch_result(TIMEOUT_SECONDS)
    expect(page.get_by_text("Watched 2")).to_be_visible(timeout=8000)


@expect_failure("the editor adds a second key")
def test_attachment_replaces_one_of_the_same_name(open_console, tmp_path):
    page, path = open_console("bank_01", "analyst", "#/analysis"), tmp_path / "suspects.csv"
    for value in (1, 2):
        path.write_text(f"id\n{value}\n")
        click(page, "Attach…")
        page.get_by_role("dialog").get_by_label("Name").fill("suspects")
        page.get_by_label("CSV or Parquet file").set_input_files(path)
        click(page, "Attach")
        page.get_by_role("dialog").wait_for(state="detached")
    assert page.get_by_label("Parameters and terms").input_value().count("suspects:") == 1


@expect_failure("the first probe fails after 30 s")
def test_health_page_warns_of_a_paused_node(alliance, open_console):
    page = open_console("bank_04", "admin", "#/health")
    page.get_by_text("Suspected nodes").wait_for()
    alliance.pause_node("bank_04", 0)
    try:
        expect(page.get_by_text("This view is out of date")).to_be_visible(timeout=15_000)
    finally:
        alliance.resume_node("bank_04", 0)


@expect_failure("it is rounded to minutes")
def test_interval_of_a_schedule_is_shown_exactly(alliance, open_console):
    terms = {"owners": ["bank_02"], "schedule": {"every": "150s"}}
    submit_contract(alliance, MONITOR_SQL, title="Interval", **terms)
    page = open_console("bank_01", "analyst", "#/schedules")
    row = page.get_by_role("row", name="Interval")
    row.wait_for()
    assert "3 min" not in row.get_by_role("cell").all_inner_texts()
