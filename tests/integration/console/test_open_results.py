"""An open result notices a revocation and a paused node."""

from playwright.sync_api import expect

from tests.support.console import click, download_file, submit_contract

SQL = """SELECT unnest([10, 9, NULL, -100])::BIGNUM AS n
FROM (SELECT country FROM bank_01.accounts LIMIT 1)"""


def open_result(alliance, open_console):
    run = submit_contract(alliance, SQL)
    page = open_console("bank_01", "analyst", f"#/runs/{run.run_id}")
    expect(page.locator(".result td")).to_have_count(4)
    return run, page


def test_big_integers_sort_by_value_and_a_null_row_is_no_empty_line(alliance, open_console):
    _, page = open_result(alliance, open_console)
    page.locator("button.sort").click()
    expect(page.locator(".result td")).to_have_text(["-100", "9", "10", "NULL"])
    assert download_file(page, "Download CSV").read_text().splitlines()[-1] == '""'


def test_open_result_shows_a_later_revocation(alliance, open_console):
    run, page = open_result(alliance, open_console)
    alliance.connect("bank_01", "officer").revoke(contract_id=run.contract_id)
    expect(page.get_by_role("alert")).to_contain_text("revoked", timeout=60_000)
    expect(page.locator(".result")).to_have_count(0)


def test_actions_end_with_an_error_if_the_node_is_paused(alliance, open_console):
    _, page = open_result(alliance, open_console)
    alliance.pause_node("bank_01", 0)
    try:
        click(page, "Download CSV")
        click(page, "Run again…")
        alerts = page.locator("dialog [role=alert]", has_text="Continue at another node")
        expect(alerts).to_have_count(2, timeout=60_000)
    finally:
        alliance.resume_node("bank_01", 0)
