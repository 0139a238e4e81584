from playwright.sync_api import expect

from tests.integration.console.conftest import POLICY
from tests.support.alliances import wait_for_review
from tests.support.console import click, submit_contract


def test_officer_waives_the_group_size_explicitly(alliance, open_console, save_screenshot):
    officer = alliance.connect("bank_02", "officer")
    officer.apply_policy(POLICY | {"tables": {"accounts": {"min_group_size": 10}}})
    run = submit_contract(
        alliance, "SELECT max(risk_score) FROM bank_02.accounts", owners=["bank_02"]
    )
    wait_for_review(officer, run)
    page = open_console("bank_02", "officer", f"#/contracts/{run.contract_id}")
    expect(page.locator(".notice.warning")).to_contain_text("because it uses max")

    click(page, "Approve…")
    click(page, "Approve")
    checkbox = page.get_by_label("Waive the minimum group size")
    expect(checkbox).to_be_focused()
    assert officer.get_contract(run.contract_id).state == "pending"
    checkbox.check()
    save_screenshot(page, "waiver")
    click(page, "Approve")

    expect(
        page.get_by_text("The minimum group size of 10 for accounts", exact=True)
    ).to_be_visible()
    assert run.fetch_result(60).num_rows == 1
    click(page, "Audit records of this contract", "link")
    expect(page.get_by_text("Waived the minimum group size")).to_have_count(2)
