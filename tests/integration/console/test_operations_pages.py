import pyarrow as pa
from playwright.sync_api import expect

from tests.support.console import click, submit_contract


def test_usage_and_eviction(alliance, open_console):
    alliance.connect("bank_01", "admin").load_table("numbers", pa.table({"n": [1]}))
    run = submit_contract(alliance, "FROM bank_01.numbers", escrows=["bank_01"])
    officer = alliance.connect("bank_01", "officer")
    run.fetch_result()
    page = open_console("bank_01", "officer", "#/usage")
    expect(page.get_by_role("row").last.get_by_role("cell")).to_contain_text(
        ["bank_01", "testing", "1", "0", "1"]
    )
    click(page, "Hosted", "link")
    click(page, "Evict…")
    click(page, "Evict")
    expect(page.get_by_text("No hosted objects")).to_be_visible()
    assert officer.list_hosted_objects() == []


def test_admin_adds_and_removes_a_webhook(alliance, open_console):
    admin = alliance.connect("bank_01", "admin")
    page, url = open_console("bank_01", "admin", "#/webhooks"), admin.profile.urls[0]
    click(page, "Add a webhook…")
    page.get_by_label("URL").fill(url)
    page.get_by_label("Run ready").check()
    click(page, "Add")
    expect(page.get_by_text("whsec_")).to_be_visible()
    assert [(item.url, item.events) for item in admin.list_webhooks()] == [(url, ("run_ready",))]
    click(page, "Close")
    click(page, "Remove…")
    click(page, "Remove")
    expect(page.get_by_text("No webhooks")).to_be_visible()
