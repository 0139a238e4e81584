"""Attaching a file and a run in the editor, and fetching a partition."""

import re

import pyarrow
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


def test_editor_names_the_skipped_lines_of_a_file(open_console, tmp_path):
    (path := tmp_path / "suspects.csv").write_text(
        "May <b>list</b>\n\nname,n\nAl,1\nBo,2\n\nEnd of the list\n"
    )
    page = open_console("bank_01", "analyst", "#/analysis")
    click(page, "Attach…")
    page.get_by_role("dialog").get_by_label("Name").fill("suspects")
    page.get_by_label("CSV or Parquet file").set_input_files(path)
    click(page, "Attach")
    expect(page.get_by_role("dialog", name="Skipped lines").locator("p")).to_have_text(
        [
            "skipped the title on line 1: 'May <b>list</b>'",
            "skipped the footer line 'End of the list'",
        ]
    )
    click(page, "Close")
    expect(page.get_by_label("Parameters and terms")).to_have_value(re.compile("frame_id"))


def test_review_names_the_own_data_behind_an_attached_run(alliance, open_console):
    alliance.connect("bank_02", "admin").load_table("balances", pyarrow.table({"amount": [5]}))
    sql = "SELECT amount FROM bank_02.balances"
    origin = submit_contract(alliance, sql, owners=["bank_02"], title="All balances")
    origin.wait(60)
    contract = {"purpose": "testing", "owners": ["bank_01"], "sql": "FROM attached.earlier"}
    run = alliance.connect("bank_01").submit(contract, attachments={"earlier": origin})
    run.wait(60)
    page = open_console("bank_02", "officer", "#/contracts")
    expect(page.get_by_text("balances (attached result)")).to_be_visible()
    page = open_console("bank_02", "officer", f"#/contracts/{run.contract_id}")
    expect(page.get_by_text("derives from data of bank_02: balances")).to_be_visible()
    click(page, "All balances", role="link")
    expect(page).to_have_url(re.compile(origin.contract_id))
