"""A bulk decision reports what became of each contract."""

import re

import pytest
from playwright.sync_api import expect

from tests.support.console import click, hold_request


def open_bulk_dialog(open_console, button_name):
    page = open_console("bank_02", "officer", "#/health")
    click(page, "Inbox", "link")
    click(page, "Select this page")
    click(page, button_name)
    return page


def hold_second_approval(page):
    route = hold_request(page, "/approve", lambda: click(page, "Approve"))
    return hold_request(page, "/approve", route.continue_)


def test_rejection_reports_a_contract_that_a_colleague_approved(
    alliance, open_console, submit_for_review, save_screenshot
):
    runs = submit_for_review(3)
    page = open_bulk_dialog(open_console, "Reject 3…")
    alliance.connect("bank_02", "officer_2").approve(runs[1].contract_id)
    expect(page.locator("tbody tr")).to_have_count(2)
    click(page, "Reject")
    notice = page.get_by_role("alert")
    expect(notice).to_contain_text("Decided 2 of 3 contracts")
    expect(notice).to_contain_text("Case 1It was approved by officer_2, so its data may have left")
    save_screenshot(page, "bulk_report")


def test_lost_reply_lists_decided_unknown_and_unsent_contracts(open_console, submit_for_review):
    submit_for_review(3)
    page = open_bulk_dialog(open_console, "Approve 3…")
    route = hold_second_approval(page)
    expect(page.get_by_role("dialog")).to_contain_text("1 of 3 done")
    route.fetch()
    route.abort()
    expected = r"Decided 1 of 3.*unknown.*Case \dThe node did not.*Not sentCase \dApprovedCase \d"
    expect(page.locator(".notice")).to_contain_text(re.compile(expected))
    expect(page.locator("tbody tr")).to_have_count(1)
    click(page, "Approve 1…")
    click(page, "Approve")
    expect(page.locator(".notice.success")).to_contain_text("Decided 1 of 1 contract:Approved")
    click(page, "Dismiss")
    page.reload()
    expect(page.locator("main")).to_contain_text("Nothing to review")
    expect(page.locator(".notice")).to_have_count(0)


@pytest.mark.parametrize(
    ("navigation", "expected_text"),
    [
        ("go_back", "Decided 2 of 3 contracts:Not sent"),
        ("reload", "1 of 3 contracts:It is unknown"),
    ],
)
def test_navigation_during_a_bulk_approval_lists_the_decisions(
    open_console, submit_for_review, navigation, expected_text
):
    submit_for_review(3)
    page = open_bulk_dialog(open_console, "Approve 3…")
    route = hold_second_approval(page)
    response = route.fetch()
    getattr(page, navigation)()
    if navigation == "go_back":
        expect(page.locator("h1")).to_have_text("Health")
        route.fulfill(response=response)
    expect(page.locator(".notice", has_text="Decided")).to_contain_text(expected_text)


def test_selection_survives_a_visit_to_a_contract(open_console, submit_for_review):
    submit_for_review(2)
    page = open_console("bank_02", "officer")
    page.get_by_label("Select Case 0").check()
    click(page, "Case 1", "link")
    expect(page.locator("h1")).to_have_text("Case 1")
    page.go_back()
    expect(page.get_by_label("Select Case 0")).to_be_checked()
    expect(page.get_by_label("Select Case 1")).not_to_be_checked()
