"""The console stays truthful when the state changes, or a request fails, while a page is open."""

import re

import pytest
from playwright.sync_api import expect

from consentry.client.profile import load_profile
from consentry.model.errors import PolicyPendingError
from tests.support.alliances import wait_for_review, wait_until
from tests.support.console import click, hold_request, submit_contract

SQL = "SELECT count(*) FROM bank_01.accounts"


def fill_draft(page, sql=SQL):
    page.get_by_label("Purpose").fill("testing")
    page.get_by_label("SQL", exact=True).fill(sql)


def test_merge_notice_shows_a_line_that_the_policy_already_had(alliance, open_console):
    colleague, ban = alliance.connect("bank_04", "officer_2"), "    min_group_size: 5\n"
    text = f"tables:\n  transactions:\n{ban}  accounts:\n    subject: account_id\n"
    colleague.apply_policy(text)
    page = open_console("bank_04", "officer", "#/policy")
    expect(page.get_by_label("Policy as YAML")).to_have_value(text)
    colleague.apply_policy(text + ban)
    click(page, "Preview and apply…")
    expect(page.locator(".notice")).to_contain_text("At line 6+ min_group_size: 5")


def test_officers_learn_that_a_version_ends_a_proposal(alliance, open_console):
    colleague = alliance.connect("bank_04", "officer_2")
    text = f"{colleague.get_policy().text}required_officers: 2\n"
    colleague.apply_policy(text)
    page = open_console("bank_04", "officer", "#/policy")
    expect(page.get_by_label("Policy as YAML")).to_have_value(text)
    looser_text = text.replace("required_officers: 2", "required_officers: 1")
    with pytest.raises(PolicyPendingError):
        colleague.apply_policy(looser_text)
    click(page, "Preview and apply…")
    expect(page.get_by_role("dialog")).to_contain_text("ends the waiting proposal of officer_2")
    click(page, "Apply")
    expect(page.locator("main")).to_contain_text("ended a proposal of officer_2")
    with pytest.raises(PolicyPendingError):
        colleague.apply_policy(looser_text)
    alliance.connect("bank_04", "officer").apply_policy(looser_text)


def test_closing_the_dialog_stops_a_bulk_decision(alliance, open_console, submit_for_review):
    submit_for_review(3)
    page = open_console("bank_02", "officer")
    click(page, "Select this page")
    click(page, "Approve 3…")
    route = hold_request(page, "/approve", lambda: click(page, "Approve"))
    page.keyboard.press("Escape")
    route.continue_()
    expect(page.locator(".notice")).to_contain_text(
        re.compile(r"Decided 1 of 3 contracts:Not sent(Case \d){2}ApprovedCase \d")
    )
    assert len(alliance.connect("bank_02", "officer").list_pending()) == 2


@pytest.mark.parametrize("is_table_current", [False, True])
def test_withdrawn_contract_leaves_the_selection(
    alliance, open_console, submit_for_review, is_table_current
):
    officer, runs = alliance.connect("bank_02", "officer"), submit_for_review(2)
    page = open_console("bank_02", "officer")
    click(page, "Select this page")
    if not is_table_current:
        click(page, "Approve 2…")
    runs[0].cancel()
    wait_until(lambda: officer.get_contract(runs[0].contract_id).state == "withdrawn")
    if is_table_current:
        click(page, "Approve 1…")
    click(page, "Approve")
    expect(page.locator("main")).to_contain_text("Nothing to review")
    assert [officer.get_contract(run.contract_id).state for run in runs] == [
        "withdrawn",
        "approved",
    ]


def test_emptied_page_of_the_inbox_gives_way_to_the_first(
    alliance, open_console, submit_for_review
):
    submit_for_review(51)
    officer, page = alliance.connect("bank_02", "officer"), open_console("bank_02", "officer")
    click(page, "Next")
    expect(page.locator("tbody tr")).to_have_count(1)
    officer.reject(officer.list_pending()[-1].contract_id)
    expect(page.locator("tbody tr")).to_have_count(50)


def test_second_officer_sees_the_first_approval_and_its_condition(alliance, open_console):
    officer = alliance.connect("bank_03", "officer")
    officer.apply_policy({"required_officers": 2})
    run = submit_contract(alliance, SQL, approvers=["bank_03"], escrows=["bank_01"])
    wait_for_review(officer, run)
    officer.approve(run.contract_id, {"max_result_rows": 77})
    page = open_console("bank_03", "officer_2")
    expect(page.get_by_role("cell", name="officer", exact=True)).to_be_visible()
    click(page, "Check", "link")
    expect(page.locator("main")).to_contain_text("Most result rows77")


def test_revocation_page_reports_a_lost_reply_and_a_reinstatement(open_console):
    page = open_console("bank_01", "officer", "#/revocations?kind=counterparty&name=bank_04")
    expect(page.get_by_role("button", name="Revoke now")).to_be_visible()
    route = hold_request(page, "/revocations$", lambda: click(page, "Revoke now"))
    route.fetch()
    route.abort()
    expect(page.get_by_role("alert")).to_contain_text("It is unknown whether this took effect")
    click(page, "Revoke now")
    expect(page.locator("main")).to_contain_text("released or delivered any more")
    click(page, "Reinstate…")
    click(page, "Reinstate")
    expect(page.locator("main")).to_contain_text("New approvals are allowed")
    expect(page.locator("main")).not_to_contain_text("released or delivered any more")


def test_pending_contract_stays_revoked_after_a_reinstatement(
    alliance, open_console, submit_for_review
):
    [run], officer = submit_for_review(1), alliance.connect("bank_02", "officer_2")
    officer.revoke(counterparty="bank_01", reason="Under investigation")
    officer.reinstate(counterparty="bank_01")
    page = open_console("bank_02", "officer")
    expect(page.locator("main")).to_contain_text("Nothing to review")
    assert run.wait(60).reason == "revoked"
    page = open_console("bank_02", "officer", f"#/contracts/{run.contract_id}")
    expect(page.locator("main")).to_contain_text(
        "StateRevokedRevoked byofficer_2Notecounterparty bank_01 was revoked: Under investigation"
    )


def test_misspelled_owner_of_a_file_is_reported_after_an_edit(open_console, tmp_path):
    path = tmp_path / "contract.yaml"
    path.write_text(f"purpose: testing\nowners: [bank_01, bank_3]\nsql: {SQL}")
    page = open_console("bank_01", "analyst")
    click(page, "Open file…")
    page.get_by_label("YAML or JSON file").set_input_files(path)
    click(page, "Open")
    expect(page.get_by_label("SQL", exact=True)).to_have_value(SQL)
    page.get_by_label("Title").fill("Edited")
    click(page, "Submit for approval")
    expect(page.get_by_role("alert")).to_contain_text("'bank_3' is not in the roster")


def test_equal_text_starts_one_run_after_a_lost_reply(open_console):
    page = open_console("bank_01", "analyst")
    fill_draft(page)
    route = hold_request(page, "/v1/runs", lambda: click(page, "Submit for approval"))
    run_id = route.fetch().json()["run_id"]
    route.abort()
    expect(page.get_by_role("alert")).to_be_visible()
    fill_draft(page, f"{SQL} ")
    fill_draft(page)
    click(page, "Submit for approval")
    expect(page).to_have_url(re.compile(run_id))


def test_draft_that_was_submitted_at_another_node_starts_a_new_run(alliance, open_console):
    def submit_draft():
        click(page, "Submit for approval")
        expect(page).to_have_url(re.compile("#/runs/"))
        return page.url.rpartition("/")[2]

    page = open_console("bank_01", "analyst")
    first_url, other_url = (alliance.get_node("bank_01", index).api_url for index in range(2))
    fill_draft(page)
    hold_request(page, "/explanations", lambda: click(page, "Explain")).abort()
    click(page, other_url, "link")
    page.get_by_label("API token").fill(load_profile(alliance.get_profile_path("bank_01")).token)
    click(page, "Sign in")
    run_id = submit_draft()
    page.goto(f"{first_url}/#/analysis")
    assert submit_draft() != run_id


def test_submit_is_not_dropped_while_explain_runs(open_console):
    page = open_console("bank_01", "analyst")
    fill_draft(page)
    hold_request(page, "/explanations", lambda: click(page, "Explain"))
    click(page, "Submit for approval")
    expect(page).to_have_url(re.compile("#/runs/"))


def test_late_reply_to_a_submission_keeps_the_next_draft(open_console):
    page = open_console("bank_01", "analyst")
    fill_draft(page)
    route = hold_request(page, "/v1/runs", lambda: click(page, "Submit for approval"))
    click(page, "Catalog", "link")
    click(page, "New analysis", "link")
    fill_draft(page, "SELECT 2")
    with page.expect_request_finished(lambda request: request.method == "POST"):
        route.continue_()
    page.wait_for_timeout(200)
    page.reload()
    expect(page.get_by_label("SQL", exact=True)).to_have_value("SELECT 2")


def test_draft_follows_from_another_page_and_through_a_token_link(alliance, open_console):
    page, other_url = open_console("bank_01", "analyst"), alliance.get_node("bank_01", 1).api_url
    fill_draft(page)
    hold_request(page, "/v1/runs", lambda: click(page, "Runs", "link")).abort()
    click(page, other_url, "link")
    expect(page.get_by_label("API token")).to_be_visible()
    token = load_profile(alliance.get_profile_path("bank_01")).token
    page.goto(f"{other_url}/#profile_token={token}")
    expect(page.get_by_label("API token")).to_have_value(token)
    click(page, "Sign in")
    expect(page.get_by_label("SQL", exact=True)).to_have_value(SQL)


def test_other_nodes_are_not_offered_for_another_members_outage(open_console):
    page = open_console("bank_01", "analyst")
    fill_draft(page)
    error = {"code": "unavailable", "message": "the catalog of bank_02 is not available"}
    hold_request(page, "/explanations", lambda: click(page, "Explain")).fulfill(
        status=503, json={"error": error}
    )
    expect(page.get_by_role("alert")).to_have_text(f"The request failed{error['message']}")


def test_cancellation_of_a_finished_run_says_so(alliance, open_console, submit_for_review):
    [run] = submit_for_review(1)
    page = open_console("bank_01", "analyst", f"#/runs/{run.run_id}")
    click(page, "Cancel run…")
    alliance.connect("bank_02", "officer").reject(run.contract_id)
    run.wait(60)
    click(page, "Cancel the run")
    expect(page.get_by_role("dialog")).to_contain_text("The run was not cancelled")


def test_audit_search_ignores_the_case_of_a_destination(alliance):
    submit_contract(alliance, SQL, escrows=["bank_02"]).wait(60)
    assert list(alliance.connect("bank_01", "auditor").iter_audit_records(destination="Bank_02"))
