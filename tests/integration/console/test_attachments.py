"""Attaching a file and a run in the editor, and fetching a partition."""

from playwright.sync_api import expect

from tests.support.console import click, submit_contract

SQL = (
    "SELECT bank, typeof(id) AS id_type, code, n FROM attached.suspects, attached.total ORDER BY id"
)


def test_editor_attaches_a_file_and_a_run(alliance, open_console, tmp_path):
    recipients = ["bank_01", "bank_02"]
    total = submit_contract(alliance, "SELECT 7 AS n", recipients=recipients)
    total.wait(60)
    (path := tmp_path / "suspects.csv").write_text("id,code,bank\n1,007,bank_01\n2,8,bank_02\n")
    page = open_console("bank_01", "analyst", "#/analysis")
    page.get_by_label("Purpose").fill("testing")
    page.get_by_label("SQL", exact=True).fill(SQL)
    terms = page.get_by_label("Parameters and terms")
    terms.fill(f"recipients: {recipients}\ndeliver: {{partition_by: bank}}")
    click(page, "Attach…")
    page.get_by_role("dialog").get_by_label("Name").fill("suspects")
    page.get_by_label("CSV or Parquet file").set_input_files(path)
    click(page, "Attach")
    expect(page.get_by_role("dialog")).to_have_count(0)
    click(page, "Attach…")
    page.get_by_role("dialog").get_by_label("Name").fill("total")
    page.get_by_label("Or a run id").fill(total.run_id)
    click(page, "Attach")
    expect(page.get_by_role("dialog")).to_have_count(0)
    click(page, "Explain")
    expect(page.get_by_text("is a frame of 2 rows")).to_be_visible()
    click(page, "Submit for approval")
    expect(page.locator(".result td")).to_have_text(["bank_01", "BIGINT", "007", "7"])
