"""An officer abandons the downloads of a removed member, through each interface."""

import json
import subprocess
import sys
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from playwright.sync_api import expect

import consentry
from tests.support.alliances import TIMEOUT_SECONDS, create_contract, create_policy
from tests.support.api.http_client import get_headers, open_connection, send_request
from tests.support.console import click

REQUESTER, OWNER = "bank_01", "bank_02"
SQL = f"""SELECT sha256(t.total || '-' || r.range) AS digest
FROM (SELECT count(*) AS total FROM {OWNER}.transactions) t, range(200000) r"""
INTERFACES = ["Python", "command line", "HTTP", "console"]


@pytest.fixture(scope="module")
def alliance(browser, create_module_alliance):
    return create_module_alliance(bank_count=2, nodes_per_bank=1, policy=create_policy())


def run_command(alliance, role, *arguments):
    command = [Path(sys.executable).with_name("consentry"), *arguments]
    command += ["--profile", alliance.get_profile_path(OWNER, role)] if role else []
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


@pytest.fixture
def stalled_run(alliance):
    """A run whose downloads are open at a paused gateway."""
    analyst = alliance.connect(REQUESTER)
    run = analyst.submit(create_contract(sql=SQL, owners=[OWNER], escrows=[OWNER], parameters={}))
    run.wait(TIMEOUT_SECONDS)
    with ExitStack() as stack:
        for _ in INTERFACES:
            connection = stack.enter_context(closing(open_connection(analyst.profile)))
            path = f"/v1/runs/{run.run_id}/result"
            connection.request("GET", path, headers=get_headers(analyst.profile))
            assert stack.enter_context(connection.getresponse()).status == 200
        alliance.pause_node(REQUESTER, 0)
        yield run
        alliance.resume_node(REQUESTER, 0)


def test_revocation_stays_recorded_until_the_last_abandonment(
    alliance, stalled_run, open_console, save_screenshot, tmp_path
):
    officer, scope = alliance.connect(OWNER, "officer"), {"contract_id": stalled_run.contract_id}
    permits = alliance.connect(OWNER, "admin").remove_member(REQUESTER).unconfirmed_permits
    assert set(officer.list_abandonable_permits()) == set(permits)
    ids = [permit.attempt_id for permit in permits]
    with pytest.raises(consentry.RevocationPendingError, match=r"abandon their 4 permit"):
        officer.revoke(**scope, timeout_seconds=1)
    with pytest.raises(consentry.NotFoundError, match="abandoned nothing"):
        officer.abandon_permits([ids[0], "0" * 64], reason="Misspelled")
    with pytest.raises(consentry.InvalidRequestError, match="reason"):
        officer.abandon_permits(ids, reason="")

    assert officer.abandon_permits(ids[0], reason="Python") == [permits[0]]
    assert ids[1][:12] in run_command(alliance, "officer", "abandon")
    run_command(alliance, "officer", "abandon", ids[1][:12], "--reason", "command line")
    body = json.dumps({"attempt_ids": [ids[2]], "reason": "HTTP"}).encode()
    assert send_request(officer.profile, "POST", "/v1/abandonments", body).status == 200
    page = open_console(OWNER, "officer", "#/revocations")
    click(page, "Abandon…")
    page.get_by_role("dialog").get_by_label("Reason").fill("console")
    save_screenshot(page, "abandonment")
    assert officer.get_revocation(**scope).state == "recorded"
    click(page, "Abandon")
    expect(page.get_by_text("In force after")).to_be_visible()
    expect(page.get_by_text("Downloads of removed members")).to_be_hidden()

    records = alliance.connect(OWNER, "auditor").iter_audit_records(
        **scope, kind="permit_abandonment"
    )
    assert [
        (item.user, item.details["attempt_id"], item.details["reason"]) for item in records
    ] == [("officer", *pair) for pair in zip(ids, INTERFACES, strict=True)]
    run_command(alliance, "auditor", "audit", "export", tmp_path / "audit.jsonl")
    member_paths = (alliance.directory / "members").iterdir()
    run_command(alliance, None, "audit", "verify", tmp_path / "audit.jsonl", *member_paths)
