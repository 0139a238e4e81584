import shutil

from playwright.sync_api import expect

from tests.support.console import click


def test_officer_sees_and_ends_a_hold(alliance, open_console, save_screenshot, tmp_path):
    bank, indexes = "bank_03", range(3)
    directory, client = alliance.directory / "nodes" / bank, alliance.connect(bank, "officer")

    def copy_disks(source, destination):
        for index in indexes:
            alliance.kill_node(bank, index)
        shutil.rmtree(destination, ignore_errors=True)
        shutil.copytree(source, destination, ignore=shutil.ignore_patterns("engine"))
        alliance.start_nodes([(bank, index) for index in indexes])

    copy_disks(directory, tmp_path / "snapshot")
    client.revoke(table="transactions")
    copy_disks(tmp_path / "snapshot", directory)
    assert client.get_hold().cause == "rollback"

    analyst = open_console(bank, "analyst")
    expect(analyst.get_by_text("An officer must confirm")).to_be_visible()
    officer = open_console(bank, "officer")
    expect(officer.get_by_text(f"{bank} is on hold")).to_be_visible()
    click(officer, "End the hold")
    for checkbox in ("Policy version 1 is our current policy", "Every revocation"):
        officer.get_by_label(checkbox).check()
    save_screenshot(officer, "hold")
    click(officer, "Confirm")
    expect(officer.get_by_text(f"{bank} is on hold")).to_be_hidden()
    assert not client.get_hold().is_held
