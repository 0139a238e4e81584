"""Repeating runs, deciding many contracts, concurrent edits, and failed nodes."""

import csv
import json

from playwright.sync_api import expect

from consentry.client.profile import load_profile
from tests.support.alliances import wait_for_review
from tests.support.console import click, download_file, submit_contract

SQL = "SELECT $amount + range AS n FROM (SELECT country FROM bank_01.accounts LIMIT 1), range(3)"


def test_analyst_finds_a_run_and_repeats_it(alliance, open_console, save_screenshot):
    submit_contract(alliance, SQL, title="Weekly mules", parameters={"amount": 10}).wait(60)
    submit_contract(alliance, SQL, title="Other", parameters={"amount": 10})
    page = open_console("bank_01", "analyst", "#/runs")
    page.get_by_label("Title or id").fill("MULES")
    click(page, "Search")
    expect(page.locator("tbody tr")).to_have_count(1)
    save_screenshot(page, "search")
    click(page, "Weekly mules", "link")
    click(page, "Run again…")
    terms = page.get_by_label("Parameters and terms")
    terms.fill(terms.input_value().replace("amount: 10", "amount: 20"))
    save_screenshot(page, "run_again")
    click(page, "Submit for approval")
    expect(page.locator(".result td")).to_have_text(["20", "21", "22"])

    page.locator("button.sort").dblclick()
    expect(page.locator(".result td")).to_have_text(["22", "21", "20"])
    with download_file(page, "Download CSV").open(encoding="utf-8-sig", newline="") as file:
        assert list(csv.reader(file)) == [["n"], ["22"], ["21"], ["20"]]


def test_editor_opens_a_contract_file(open_console, tmp_path):
    path = tmp_path / "contract.yaml"
    parameters = "{amount: 9007199254740993}"
    path.write_text(f"purpose: testing\nowners: [bank_01]\nparameters: {parameters}\nsql: {SQL}")
    page = open_console("bank_01", "analyst")
    click(page, "Open file…")
    page.get_by_label("YAML or JSON file").set_input_files(path)
    click(page, "Open")
    expect(page.get_by_label("SQL", exact=True)).to_have_value(SQL)
    click(page, "Submit for approval")
    expect(page.locator(".result td").first).to_have_text("9007199254740993")


def test_recipient_at_another_member_finds_the_result(alliance, open_console):
    fields = {"title": "For bank_03", "parameters": {"amount": 1}, "recipients": ["bank_03"]}
    submit_contract(alliance, SQL, **fields).wait(60)
    page = open_console("bank_03", "analyst", "#/runs")
    click(page, "For bank_03", "link")
    expect(page.locator(".result td")).to_have_text(["1", "2", "3"])


def test_export_has_the_typed_dates(open_console):
    page = open_console("bank_01", "auditor")
    page.get_by_label("From (UTC)").fill("2020-01-01")
    page.get_by_label("Through (UTC)").fill("2020-01-01")
    header, _ = download_file(page, "Download signed export").read_text().splitlines()
    assert (json.loads(header)["since"], json.loads(header)["until"]) == (1577836800, 1577923200)


def test_officer_decides_several_contracts_at_once(alliance, open_console, save_screenshot):
    officer, sql = alliance.connect("bank_02", "officer"), "SELECT count(*) FROM bank_02.accounts"
    runs = [
        submit_contract(
            alliance, sql, title=f"Routine {n}", purpose="case_review", owners=["bank_02"]
        )
        for n in range(3)
    ]
    for run in runs:
        wait_for_review(officer, run)
    page = open_console("bank_02", "officer")
    click(page, "Select this page")
    page.get_by_label("Select Routine 0").uncheck()
    click(page, "Approve 2…")
    save_screenshot(page, "bulk")
    click(page, "Approve")
    expect(page.locator("tbody tr")).to_have_count(1)
    states = [officer.get_contract(run.contract_id).state for run in runs]
    assert states == ["pending", "approved", "approved"]
    click(page, "Contracts", "link")
    page.get_by_label("Contract id").fill(runs[0].contract_id[:10])
    click(page, "Open")
    expect(page.locator("h1")).to_have_text("Routine 0")
    runs[0].cancel()


def test_officer_merges_a_concurrent_policy_change(alliance, open_console, save_screenshot):
    colleague = alliance.connect("bank_04", "officer_2")
    page = open_console("bank_04", "officer", "#/policy")
    editor = page.get_by_label("Policy as YAML")
    text = editor.input_value()
    editor.fill(f"# Mine\n{text}")
    colleague.apply_policy(f"# Theirs\n{text}")
    click(page, "Preview and apply…")
    expect(page.locator(".notice")).to_contain_text("+ # Theirs")
    save_screenshot(page, "merge")
    editor.fill(f"# Theirs\n{editor.input_value()}")
    click(page, "I have merged them")
    click(page, "Preview and apply…")
    click(page, "Apply")
    expect(page.locator(".page-header")).to_contain_text("applied by officer.")
    expect(page.get_by_role("dialog")).to_have_count(0)
    assert colleague.get_policy().text == f"# Theirs\n# Mine\n{text}"


def test_lists_and_runs_name_a_member_that_is_down(alliance, open_console, save_screenshot):
    runs = [
        submit_contract(alliance, SQL, parameters={"amount": 1}, escrows=[escrow])
        for escrow in ("bank_03", "bank_04")
    ]
    assert [run.wait(60).state for run in runs] == ["ready", "ready"]
    nodes = [("bank_04", index) for index in range(3)]
    for node in nodes:
        alliance.kill_node(*node)
    try:
        assert alliance.connect("bank_01", "officer").list_holdings().unavailable_members == (
            "bank_04",
        )
        page = open_console("bank_01", "officer", "#/holdings")
        expect(page.locator(".notice")).to_contain_text("No answer from bank_04")
        expect(page.get_by_role("row", name=runs[0].contract_id[:10])).to_be_visible()
        save_screenshot(page, "holdings")
        run = submit_contract(alliance, SQL, parameters={"amount": 1}, approvers=["bank_04"])
        page = open_console("bank_01", "analyst", f"#/runs/{run.run_id}")
        expect(page.locator(".timeline")).to_contain_text("bank_04 (not answering)")
        run.cancel()
    finally:
        alliance.start_nodes(nodes)


def test_draft_continues_at_another_node(alliance, open_console, save_screenshot):
    page = open_console("bank_01", "analyst")
    page.get_by_label("Purpose").fill("testing")
    page.get_by_label("SQL", exact=True).fill(SQL)
    page.get_by_label("Parameters and terms").fill("parameters: {amount: 5}")
    other_page = open_console("bank_01", "officer")
    expect(other_page.locator("h1")).to_have_text("Inbox")
    other_url = alliance.get_node("bank_01", 1).api_url
    alliance.kill_node("bank_01", 0)
    try:
        click(other_page, "Holdings", "link")
        expect(other_page.get_by_role("alert")).to_contain_text(other_url)
        click(page, "Submit for approval")
        expect(page.get_by_role("alert").last).to_be_in_viewport()
        save_screenshot(page, "failed_node")
        page.locator("form").get_by_role("link", name=other_url).click()
        token = load_profile(alliance.get_profile_path("bank_01", "analyst")).token
        page.get_by_label("API token").fill(token)
        click(page, "Sign in")
        click(page, "Submit for approval")
        expect(page.locator(".result td")).to_have_text(["5", "6", "7"])
    finally:
        alliance.restart_node("bank_01", 0)
