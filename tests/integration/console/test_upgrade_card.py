from playwright.sync_api import expect

from tests.support.console import click
from tests.support.releases import NEXT_VERSION, create_next_release, install_release


def test_admin_finalizes_an_upgrade(alliance, open_console, save_screenshot, tmp_path):
    next_release = create_next_release(tmp_path / "next_release")
    for index in (0, 1):
        install_release(alliance, "bank_01", index, next_release)
    page = open_console("bank_01", "admin", "#/health")
    expect(page.get_by_text(f"with version {NEXT_VERSION} on bank_01/2")).to_be_visible()
    install_release(alliance, "bank_01", 2, next_release)
    click(page, "Finalize the upgrade")
    expect(page.get_by_role("dialog")).to_contain_text("no node can return")
    save_screenshot(page, "finalize")
    click(page, "Finalize")
    expect(page.get_by_text(f"The active protocol version is {NEXT_VERSION}.")).to_be_visible()
