"""The policy editor loses no text, and its preview states what a version really does."""

import pytest
from playwright.sync_api import expect

from consentry.model.errors import PolicyPendingError
from tests.support.alliances import wait_for_review
from tests.support.console import click, submit_contract

BANK = "bank_03"
BASE_TEXT = 'trusted_escrows: ["*"]\n'
TWO_OFFICERS = "required_officers: 2\n"


def format_rule(name, action):
    return f'rules:\n  - {{name: {name}, when: "true", action: {action}}}\n'


def apply_policy(alliance, text):
    try:
        alliance.connect(BANK, "officer_2").apply_policy(BASE_TEXT + text)
    except PolicyPendingError:
        alliance.connect(BANK, "officer").apply_policy(BASE_TEXT + text)


def submit_pending_run(alliance):
    sql = "SELECT count(*) FROM bank_01.accounts"
    run = submit_contract(alliance, sql, approvers=[BANK], escrows=["bank_01"])
    wait_for_review(alliance.connect(BANK, "officer"), run)
    return run


def edit_policy(open_console, text):
    page = open_console(BANK, "officer", "#/policy")
    page.get_by_label("Policy as YAML").fill(BASE_TEXT + text)
    return page


def test_edit_survives_a_navigation_and_the_approval_of_a_proposal(
    alliance, open_console, save_screenshot
):
    apply_policy(alliance, TWO_OFFICERS)
    with pytest.raises(PolicyPendingError):
        alliance.connect(BANK, "officer_2").apply_policy(BASE_TEXT)
    page = edit_policy(open_console, "# Mine\n")
    editor = page.get_by_label("Policy as YAML")
    click(page, "Health", "link")
    expect(page.locator("h1")).to_have_text("Health")
    page.go_back()
    expect(editor).to_have_value(f"{BASE_TEXT}# Mine\n")
    save_screenshot(page, "policy_edit")
    click(page, "Approve and apply…")
    click(page, "Apply")
    expect(page.locator(".page-header")).to_contain_text("applied by officer_2 and officer")
    expect(editor).to_have_value(f"{BASE_TEXT}# Mine\n")
    click(page, "Preview and apply…")
    expect(page.locator(".notice.warning")).to_contain_text("- required_officers: 2")
    click(page, "Discard the edit")
    expect(editor).to_have_value(BASE_TEXT)


def test_preview_shows_that_an_unmerged_rule_is_removed(alliance, open_console, save_screenshot):
    apply_policy(alliance, "")
    page = edit_policy(open_console, "# Mine\n")
    apply_policy(alliance, format_rule("colleague_rule", "reject"))
    click(page, "Preview and apply…")
    click(page, "I have merged them")
    click(page, "Preview and apply…")
    dialog = page.get_by_role("dialog")
    expect(dialog).to_contain_text("removes these rules and templates:colleague_rule")
    expect(dialog).to_contain_text("- rules:")
    save_screenshot(page, "policy_diff")


def test_preview_is_checked_again_when_it_is_applied(alliance, open_console, save_screenshot):
    apply_policy(alliance, "")
    page = edit_policy(open_console, format_rule("all", "approve"))
    click(page, "Preview and apply…")
    dialog = page.get_by_role("dialog")
    expect(dialog).to_contain_text("Would approve0")
    run = submit_pending_run(alliance)
    click(page, "Apply")
    expect(dialog).to_contain_text("Nothing was applied")
    expect(dialog).to_contain_text(run.contract_id[:10])
    save_screenshot(page, "policy_recheck")
    assert alliance.connect(BANK, "officer").get_policy().text == BASE_TEXT
    later_run = submit_pending_run(alliance)
    page.get_by_label("even if further contracts arrive").check()
    click(page, "Apply")
    expect(dialog).to_have_count(0)
    assert (run.wait(60).state, later_run.wait(60).state) == ("ready", "ready")


def test_preview_names_required_officers_as_the_reason(alliance, open_console):
    apply_policy(alliance, "")
    alliance.connect(BANK, "officer").approve(submit_pending_run(alliance).contract_id)
    page = edit_policy(open_console, TWO_OFFICERS)
    click(page, "Preview and apply…")
    expect(page.get_by_role("dialog")).to_contain_text("required_officers is now 2")


def test_first_officer_completes_an_approval_once_one_suffices(alliance, open_console):
    apply_policy(alliance, TWO_OFFICERS)
    run = submit_pending_run(alliance)
    alliance.connect(BANK, "officer").approve(run.contract_id, {"max_result_rows": 77})
    page = open_console(BANK, "officer", f"#/contracts/{run.contract_id}")
    expect(page.locator("main")).to_contain_text("The policy requires a second officer")
    apply_policy(alliance, "")
    page.reload()
    click(page, "Approve…")
    click(page, "Approve")
    expect(page.locator("main")).to_contain_text("Approved byofficerMost result rows77")
    assert run.wait(60).state == "ready"


@pytest.mark.parametrize(("user", "label"), [("officer", "Reject"), ("officer_2", "Withdraw")])
def test_ended_proposal_no_longer_counts_as_the_first_officer(alliance, open_console, user, label):
    apply_policy(alliance, TWO_OFFICERS)
    with pytest.raises(PolicyPendingError):
        alliance.connect(BANK, "officer_2").apply_policy(BASE_TEXT)
    page = open_console(BANK, user, "#/policy")
    click(page, f"{label}…")
    click(page, label)
    expect(page.get_by_role("dialog")).to_have_count(0)
    expect(page.locator("main")).to_contain_text("ended a proposal of officer_2")
    officer = alliance.connect(BANK, "officer")
    with pytest.raises(PolicyPendingError):
        officer.apply_policy(BASE_TEXT)
    officer.reject_policy(officer.list_policy_proposals()[0].proposal_id)
    assert officer.list_policy_proposals() == []
    assert officer.get_policy().text == BASE_TEXT + TWO_OFFICERS
