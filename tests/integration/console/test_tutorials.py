"""The steps of docs/tutorials in the console, with the SQL that those pages contain."""

import re
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pyarrow.csv
import pytest
import yaml
from playwright.sync_api import expect

from tests.support.console import click, download_file

BANKS = ["bank_01", "bank_02", "bank_03"]


@pytest.fixture(scope="module")
def alliance(browser, create_module_alliance):
    return create_module_alliance(bank_count=4, nodes_per_bank=1)


def list_literals(tutorial):
    text = (Path(__file__).parents[3] / "docs" / "tutorials" / f"{tutorial}.md").read_text()
    matches = re.findall(r'"""(.*?)"""|"(SELECT .*?)"', text, re.DOTALL)
    return ["".join(groups).strip() for groups in matches]


def submit_draft(page, sql, terms, owners=BANKS, attachments=()):
    """Return the run's id. Each of `attachments` is a name with a path or a run id."""
    click(page, "New analysis", "link")
    page.get_by_label("Title").fill("Tutorial")
    page.get_by_label("Purpose").fill("fraud_investigation")
    for bank in BANKS:
        page.get_by_label(bank).set_checked(bank in owners)
    page.get_by_label("SQL", exact=True).fill(sql)
    page.get_by_label("Parameters and terms").fill(yaml.safe_dump(terms) if terms else "")
    for name, source in attachments:
        click(page, "Attach…")
        page.get_by_role("dialog").get_by_label("Name").fill(name)
        if isinstance(source, Path):
            page.get_by_label("CSV or Parquet file").set_input_files(source)
        else:
            page.get_by_label("Or a run id").fill(source)
        click(page, "Attach")
        expect(page.get_by_label("Parameters and terms")).to_have_value(re.compile(f"{name}: "))
    click(page, "Submit for approval")
    page.wait_for_url(re.compile("#/runs/"))
    return page.url.rpartition("/")[2]


def read_result(page):
    return pyarrow.csv.read_csv(download_file(page, "Download CSV"))


def test_scam_case(open_console, tmp_path):
    victims_sql, payees_sql, alerts_sql = list_literals("scam-case")
    page, terms = open_console("bank_01", "analyst"), {"escrows": ["bank_04"]}
    submit_draft(page, victims_sql, terms)
    (path := tmp_path / "victims.csv").write_bytes(download_file(page, "Download CSV").read_bytes())
    submit_draft(page, payees_sql, terms, attachments=[("victims", path)])
    payee_ids = set(read_result(page)["account_id"].to_pylist())
    terms |= {"recipients": BANKS, "deliver": {"partition_by": "bank"}}
    alerts_id = submit_draft(page, alerts_sql, terms, attachments=[("victims", path)])
    assert set(read_result(page)["bank"].to_pylist()) == {"bank_01"}
    rows = read_result(open_console("bank_02", "analyst", f"#/runs/{alerts_id}"))
    assert set(rows["bank"].to_pylist()) == {"bank_02"}
    assert set(rows["account_id"].to_pylist()) < payee_ids


def test_hourly_monitor(open_console):
    [sql], page = list_literals("hourly-monitor"), open_console("bank_01", "analyst")
    start = datetime.now(UTC) - timedelta(hours=3)
    terms = {"valid_for": "365d", "schedule": {"every": "1h", "window": "24h", "start": start}}
    terms |= {"parameters": {"min_amount": 1000}, "run_parameters": {"min_amount": {"min": 900}}}
    submit_draft(page, sql, terms)
    assert read_result(page).column_names == ["counterparty_account_id", "sender_count"]
    click(page, "Schedules", "link")
    click(page, "Tutorial", "link")
    click(page, "Start a run…")
    page.get_by_label("min_amount").fill("950")
    click(page, "Start the run")
    assert read_result(page).column_names == ["counterparty_account_id", "sender_count"]
    click(page, "Schedules", "link")
    click(page, "Stop…")
    click(page, "Stop the schedule")
    expect(page.get_by_text("analyst stopped it")).to_be_visible()


def test_training_and_scoring(open_console):
    source, training_sql, scoring_sql = list_literals("training-and-scoring")
    page = open_console("bank_01", "analyst")
    training_id = submit_draft(
        page, training_sql, {"function": {"name": "train", "source": source}}
    )
    for bank in BANKS:
        officer = open_console(bank, "officer", "#/inbox")
        click(officer, "Tutorial", "link")
        click(officer, "Approve…")
        click(officer, "Approve")
        expect(officer.get_by_role("dialog")).to_have_count(0)
    assert read_result(page).column_names == ["mean", "deviation"]
    submit_draft(page, scoring_sql, {}, ["bank_01"], [("model", training_id)])
    assert read_result(page).num_rows == 10
    click(officer, "Revoke…", "link")
    click(officer, "Revoke now")
    expect(officer.get_by_text("acknowledged").first).to_be_visible()
    page.reload()
    expect(page.locator(".badge").first).to_have_text(re.compile("revoked", re.IGNORECASE))
    expect(page.get_by_role("button", name="Download CSV")).to_have_count(0)
