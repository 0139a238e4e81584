"""A file that is attached before `valid_for` is typed lasts as long as the contract."""

import re
import time

from playwright.sync_api import expect

from tests.support.console import click


def test_monitor_keeps_the_validity_that_is_typed_after_attaching(alliance, open_console, tmp_path):
    (path := tmp_path / "suspects.csv").write_text("id\n1\n2\n")
    page = open_console("bank_01", "analyst", "#/analysis")
    page.get_by_label("Purpose").fill("testing")
    sql = "SELECT count(*), $window_start, $window_end FROM attached.suspects"
    page.get_by_label("SQL", exact=True).fill(sql)
    click(page, "Attach…")
    page.get_by_role("dialog").get_by_label("Name").fill("suspects")
    page.get_by_label("CSV or Parquet file").set_input_files(path)
    click(page, "Attach")
    terms = page.get_by_label("Parameters and terms")
    expect(terms).to_have_value(re.compile("frame_id"))
    terms.fill(terms.input_value() + "\nvalid_for: 90d\nschedule: {every: 1h}")
    click(page, "Submit for approval")
    page.wait_for_url(re.compile("#/runs/"))
    (schedule,) = alliance.connect("bank_01").list_schedules()
    assert schedule.expires_at > time.time() + 89.9 * 86400
