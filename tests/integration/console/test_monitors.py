"""Schedules, runs with chosen values, and the inbox's filters and groups."""

from playwright.sync_api import expect

from tests.support.console import click, submit_contract

SQL = """
    SELECT $min_amount AS chosen, count(*) AS payment_count FROM alliance.transactions
    WHERE amount >= $min_amount AND booked_at >= $window_start AND booked_at < $window_end"""


def test_analyst_starts_a_run_and_stops_the_schedule(alliance, open_console):
    terms = {"parameters": {"min_amount": 1000}, "run_parameters": {"min_amount": {"min": 900}}}
    submit_contract(
        alliance, SQL, title="Monitor", schedule={"every": "26w"}, valid_for="365d", **terms
    )
    page = open_console("bank_01", "analyst", "#/schedules")
    click(page, "Monitor", "link")
    expect(page.get_by_text("A run may choose $min_amount: at least 900")).to_be_visible()
    click(page, "Start a run…")
    page.get_by_label("min_amount").fill("5")
    click(page, "Start the run")
    expect(page.get_by_role("dialog")).to_contain_text("outside its limits")
    page.get_by_label("min_amount").fill("950")
    click(page, "Start the run")
    expect(page.locator(".result td").first).to_have_text("950")
    expect(page.get_by_text("Window 20")).to_be_visible()
    click(page, "Schedules", "link")
    click(page, "Stop…")
    click(page, "Stop the schedule")
    expect(page.get_by_text("analyst stopped it")).to_be_visible()


def test_officer_groups_and_filters_the_inbox(alliance, open_console):
    for title in ("Mules", "Mules", "Loans"):
        sql = f"SELECT count(*) AS {title} FROM alliance.accounts"
        submit_contract(alliance, sql, title=title, owners=["bank_02"], purpose="case_review")
    page = open_console("bank_02", "officer", "#/inbox")
    expect(page.locator("tbody tr")).to_have_count(3)
    page.get_by_label("Group by").select_option("template")
    click(page, "Filter")
    expect(page.locator("tbody td.number")).to_have_text(["2", "1"])
    page.get_by_role("row", name="Loans").get_by_role("link").click()
    expect(page.locator("tbody tr")).to_have_count(1)
    expect(page.get_by_role("link", name="Loans")).to_be_visible()
