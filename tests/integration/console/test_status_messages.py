"""The console's statuses, lists and dialogs make only true statements. All share one alliance."""

import re
import time
from contextlib import contextmanager
from datetime import UTC, datetime

import pyarrow
import pytest
import yaml
from playwright.sync_api import expect

from consentry.model.errors import PolicyPendingError
from tests.support.alliances import TIMEOUT_SECONDS, wait_for_review, wait_until
from tests.support.console import click, download_file, hold_request, submit_contract
from tests.support.proxies import run_haproxy

REVIEWED_TERMS = {"purpose": "case_review", "owners": ["bank_02"]}
MONITOR_SQL = "SELECT $window_end AS window_end, count(*) FROM bank_02.accounts"
COUNT_SQL = "SELECT count(*) FROM bank_02.accounts"
JOIN_SQL = """SELECT count(*) FROM bank_02.accounts a
    JOIN bank_03.transactions t ON t.counterparty_account_id = a.account_id"""


def format_future_time(delay_seconds):
    return datetime.fromtimestamp(time.time() + delay_seconds, UTC).isoformat()


def compute_run(alliance, sql, **fields):
    run = submit_contract(alliance, sql, **fields)
    run.fetch_result(TIMEOUT_SECONDS)
    return run


def wait_for_preload(page, path):
    """Return once the page has requested the module at `path`, and its imports are loaded."""
    script = "path => performance.getEntriesByName(location.origin + path).length"
    wait_until(lambda: page.evaluate(script, path))
    page.evaluate("path => import(path).then(() => null)", path)


@contextmanager
def pause_nodes(alliance, bank, indexes):
    for index in indexes:
        alliance.pause_node(bank, index)
    try:
        yield
    finally:
        for index in indexes:
            alliance.resume_node(bank, index)


@pytest.fixture
def reviewed_monitor(alliance):
    terms = {"schedule": {"every": "1h"}, "valid_for": "365d", **REVIEWED_TERMS}
    run = submit_contract(alliance, MONITOR_SQL, title="Hourly <b>", **terms)
    yield run
    alliance.connect("bank_02", "officer").revoke(contract_id=run.contract_id, in_advance=True)


def test_bulk_approval_marks_a_schedule_and_shared_join_keys(
    alliance, open_console, submit_for_review, reviewed_monitor, save_screenshot
):
    submit_for_review(1)
    terms = {"owners": ["bank_02", "bank_03"], "share_join_keys": "bank_02.accounts.account_id"}
    run = submit_contract(alliance, JOIN_SQL, title="Keys", purpose="case_review", **terms)
    wait_for_review(officer := alliance.connect("bank_01", "officer"), run)
    officer.approve(run.contract_id)
    page = open_console("bank_02", "officer", "#/inbox")
    expect(page.locator("tbody tr")).to_have_count(3)
    click(page, "Select this page")
    save_screenshot(page, "inbox")
    click(page, "Approve 3…")
    for items in (page.locator("tbody tr"), page.locator("dialog li")):
        expect(items.filter(has_text="Case 0").locator(".badge")).to_have_count(0)
        expect(items.filter(has_text="Hourly <b>")).to_contain_text("Schedule: every 1 h until 20")
        expect(items.filter(has_text="Keys")).to_contain_text("our join keys: accounts.account_id")
    save_screenshot(page, "dialog")
    run.cancel()


def test_cancellation_of_a_window_says_that_its_schedule_continues(open_console, reviewed_monitor):
    page = open_console("bank_01", "analyst", f"#/runs/{reviewed_monitor.run_id}")
    click(page, "Cancel run…")
    dialog = page.get_by_role("dialog")
    expect(dialog).to_contain_text("Its schedule continues if it has further windows")
    expect(dialog.get_by_role("link", name="Stop")).to_have_attribute("href", "#/schedules")
    click(page, "Cancel the run")
    expect(page.locator("main .notice")).to_contain_text("other runs, if any, continue")


def test_filtered_inbox_does_not_deny_pending_contracts(open_console, submit_for_review):
    submit_for_review(1)
    page = open_console("bank_02", "officer", "#/inbox?purpose=case_reviw")
    expect(page.locator(".empty")).to_contain_text("No match for these filters")
    page.get_by_label("Group by").select_option("purpose")
    click(page, "Filter")
    expect(page.locator("header")).to_contain_text("largest group")
    expect(page.locator(".empty")).to_contain_text("No match for these filters")
    for group_field in ("purpose", ""):
        page.get_by_role("textbox", name="Requester").fill(f"<b>{group_field}")
        page.get_by_label("Group by").select_option(group_field)
        click(page, "Filter")
        expect(page.get_by_role("alert")).to_contain_text(
            f"'<b>{group_field}' is not in the roster"
        )
    expect(page.get_by_role("button", name="Filter")).to_be_visible()


def test_audit_filters_find_permits_and_the_revocation_of_a_wider_scope(
    alliance, open_console, save_screenshot
):
    run = compute_run(alliance, COUNT_SQL, owners=["bank_02"], purpose="audit", escrows=["bank_03"])
    officer = alliance.connect("bank_02", "officer")
    officer.revoke(purpose="audit")
    page = open_console("bank_02", "auditor", "#/audit?kind=delivery&destination=bank_01")
    expect(page.locator("tbody").first).to_contain_text("Delivery of the result → bank_01/analyst")
    save_screenshot(page, "deliveries")
    page = open_console("bank_02", "auditor", f"#/audit?contract_id={run.contract_id}")
    expect(page.locator("tbody tr").filter(has_text="purpose audit")).to_have_count(2)
    page.get_by_label("Contract id").fill("f" * 64)
    click(page, "Search")
    expect(page.locator(".empty")).to_contain_text("No match for these filters")

    def list_keys(**query):
        headers = {"Authorization": f"Bearer {officer.profile.token}"}
        url, query = f"{officer.profile.urls[0]}/v1/audit", query | {"contract_id": run.contract_id}
        reply = page.request.get(url, params=query, headers=headers).json()
        keys, cursor = [item["key"] for item in reply["items"]], reply["next_cursor"]
        return keys + list_keys(**query | {"cursor": cursor}) if cursor else keys

    assert list_keys(limit=1) == list_keys() == list_keys(limit=1, order="desc")[::-1]
    assert len(list_keys(kind="revocation")) == 1
    assert list_keys(kind="revocation", since=time.time()) == []


def test_selection_that_a_filter_hides_can_be_cleared(
    open_console, submit_for_review, save_screenshot
):
    submit_for_review(1)
    page = open_console("bank_02", "officer", "#/inbox")
    page.get_by_label("Select Case 0").check()
    click(page, "Clear selection")
    expect(page.get_by_label("Select Case 0")).not_to_be_checked()
    page.get_by_label("Select Case 0").check()
    page.get_by_role("textbox", name="Purpose").fill("other")
    click(page, "Filter")
    expect(page.get_by_text("1 selected outside this page")).to_be_visible()
    save_screenshot(page, "hidden_selection")
    click(page, "Clear selection")
    expect(page.get_by_role("button", name="Approve 0…")).to_be_disabled()


def test_refused_contract_leaves_the_selection(alliance, open_console):
    token = alliance.connect("bank_02", "admin").create_token("both", ["analyst", "officer"]).token
    page = open_console("bank_02", None, "#/inbox", token)
    response = page.request.post(
        f"{alliance.get_node('bank_02', 0).api_url}/v1/runs",
        data={"title": "Own", "sql": COUNT_SQL, **REVIEWED_TERMS},
        headers={"Authorization": f"Bearer {token}"},
    )
    page.get_by_label("Select Own").check()
    click(page, "Approve 1…")
    click(page, "Approve")
    expect(page.get_by_role("alert")).to_contain_text("nobody approves their own proposal")
    expect(page.get_by_label("Select Own")).not_to_be_checked()
    expect(page.get_by_role("button", name="Reject 0…")).to_be_disabled()
    alliance.connect("bank_02", "officer").reject(response.json()["contract_id"])


@pytest.mark.parametrize(("label", "state"), [("Reject", "rejected"), ("Approve", "approved")])
def test_bulk_report_attributes_a_concurrent_decision_to_the_colleague(
    alliance, open_console, submit_for_review, label, state
):
    (run,) = submit_for_review(1)
    page = open_console("bank_02", "officer", "#/inbox")
    page.get_by_label("Select Case 0").check()
    click(page, f"{label} 1…")
    route = hold_request(page, f"/{label.lower()}", lambda: click(page, label))
    getattr(alliance.connect("bank_02", "officer_2"), label.lower())(run.contract_id)
    route.continue_()
    expected = f"Decided 0 of 1 contract:Not decided by youCase 0It was {state} by officer_2"
    expect(page.get_by_role("alert")).to_contain_text(expected)


def test_refused_decision_updates_the_contract_behind_its_dialog(
    alliance, open_console, submit_for_review
):
    (run,) = submit_for_review(1)
    page = open_console("bank_02", "officer", f"#/contracts/{run.contract_id}")
    click(page, "Reject…")
    alliance.connect("bank_02", "officer_2").approve(run.contract_id)
    click(page, "Reject")
    expect(page.get_by_role("dialog")).to_contain_text("already approved")
    expect(page.locator("main")).to_contain_text("StateApprovedApproved byofficer_2")


def test_first_of_two_officers_is_not_shown_as_an_approval(alliance, open_console):
    officer, colleague = (alliance.connect("bank_04", role) for role in ("officer", "officer_2"))
    original_text = officer.get_policy().text
    officer.apply_policy({"required_officers": 2})
    run = submit_contract(alliance, "SELECT 1", approvers=["bank_04"], escrows=["bank_01"])
    wait_for_review(officer, run)
    officer.approve(run.contract_id)
    page = open_console("bank_04", "officer", "#/contracts")
    cell = page.locator("tbody tr").first.get_by_role("cell").last
    expect(cell).to_have_text("PendingApproved so far by officer")
    colleague.revoke(contract_id=run.contract_id)
    page.reload()
    expect(cell).to_have_text("RevokedBy officer_2")

    # The withdrawal of a proposal that the second officer has just approved
    with pytest.raises(PolicyPendingError):
        officer.apply_policy(original_text)
    click(page, "Policy", "link")
    click(page, "Withdraw…")
    colleague.apply_policy(original_text)
    click(page, "Withdraw")
    expect(page.get_by_role("dialog")).to_contain_text("The proposal is in force")
    expect(page.locator("main")).to_contain_text("applied by officer and officer_2")


@pytest.mark.parametrize(
    ("sql", "terms", "expected_text"),
    [
        (
            "SELECT 1 FROM bank_01.accounts WHERE false",
            {},
            "The computation returned an empty table.",
        ),
        (
            "SELECT 'bank_02' AS bank FROM bank_01.accounts",
            {"recipients": ["bank_01", "bank_02"], "deliver": {"partition_by": "bank"}},
            "may have been delivered to other recipients.",
        ),
        (
            "SELECT account_id, count(*) FROM bank_02.accounts GROUP BY 1",
            {"owners": ["bank_02"], "conditions": {"min_group_size": 5}, "omit_small_groups": True},
            "may have been omitted as small groups.",
        ),
    ],
    ids=["no_match", "partition", "small_groups"],
)
def test_empty_result_names_its_possible_cause(alliance, open_console, sql, terms, expected_text):
    run = compute_run(alliance, sql, **terms)
    page = open_console("bank_01", "analyst", f"#/runs/{run.run_id}")
    expect(page.locator(".empty")).to_contain_text(expected_text)


def test_list_of_runs_shows_a_later_run(alliance, open_console):
    compute_run(alliance, "SELECT 1", title="Watched 1")
    page = open_console("bank_01", "analyst", "#/runs?search=Watched")
    page.get_by_role("row", name="Watched 1").get_by_text("Ready").wait_for()
    compute_run(alliance, "SELECT 2", title="Watched 2")
    expect(page.get_by_text("Watched 2")).to_be_visible()


def test_attachment_replaces_one_of_the_same_name(open_console):
    page = open_console("bank_01", "analyst", "#/analysis")
    editor, other = page.get_by_label("Parameters and terms"), {"other": {"run_id": "kept"}}
    for text, kept_entries in [
        ("", {}),
        ("attachments:\n  run_id: {run_id: old}", {}),
        ("attachments: {}", {}),
        ('attachments: {"run_id": {run_id: old}, other: {run_id: kept}}', other),
        ("attachments: {other: {run_id: kept},\n  RUN_ID: {run_id: old}}", other),
        ("attachments: # x\n\n    run_id:\n      # y\n      run_id: old", {}),
        ("attachments:\n  other:\n    run_id: kept\n  run_id:\n    run_id: old", other),
    ]:
        editor.fill(f"{text}\nparameters:\n  run_id: 1")
        for run_id in ("first", "second"):
            click(page, "Attach…")
            page.get_by_role("dialog").get_by_label("Name").fill("run_id")
            page.get_by_label("Or a run id").fill(run_id)
            click(page, "Attach")
            expect(editor).to_have_value(re.compile(run_id))
        assert not re.search("old|first", editor.input_value())
        assert yaml.safe_load(editor.input_value()) == {
            "attachments": {"run_id": {"run_id": "second"}, **kept_entries},
            "parameters": {"run_id": 1},
        }


def test_sidebar_inserts_keywords_as_identifiers(alliance, open_console):
    alliance.connect("bank_01", "admin").load_table("group", pyarrow.table({"order": [7]}))
    page = open_console("bank_01", "analyst", "#/analysis")
    page.get_by_label("Purpose").fill("testing")
    page.get_by_label("SQL", exact=True).fill("SELECT ")
    page.locator("summary", has_text="group").click()
    click(page, "order BIGINT")
    page.keyboard.type(" FROM ")
    click(page, "alliance.group all owners")
    click(page, "Submit for approval")
    expect(page.locator(".result td")).to_have_text(["7"])


def test_only_window_is_waiting_and_can_be_stopped(alliance, open_console, save_screenshot):
    schedule = {"every": "150s", "start": format_future_time(3600)}
    terms = {"owners": ["bank_02"], "schedule": schedule, "max_runs": 1}
    run = submit_contract(alliance, MONITOR_SQL, title="Interval", **terms)
    page = open_console("bank_01", "analyst", f"#/runs/{run.run_id}")
    expect(page.locator("header .badge")).to_have_text("Waiting")
    expect(page.locator("[aria-current=step]")).to_contain_text("the window has not ended")
    expect(page.locator("[aria-current=step] strong")).to_have_text("Execution")
    save_screenshot(page, "waiting_run")
    row = page.get_by_role("row", name="Interval")
    click(page, "Runs", "link")
    expect(row.locator(".badge")).to_have_text("Waiting")
    click(page, "Schedules", "link")
    expect(row).to_contain_text("2 min 30 sActive")
    row.get_by_role("button", name="Stop…").click()
    click(page, "Stop the schedule")
    expect(row).to_contain_text("Stopped")
    assert run.wait(TIMEOUT_SECONDS).reason == "cancelled"


def test_finished_schedule_names_an_unfinished_run(alliance, open_console):
    terms = {"schedule": {"every": "1h", "start": format_future_time(-7200)}, "max_runs": 1}
    run = submit_contract(alliance, MONITOR_SQL, title="Last", **terms, **REVIEWED_TERMS)
    wait_until(lambda: alliance.connect("bank_01").list_schedules()[0].state == "finished")
    page = open_console("bank_01", "analyst", "#/schedules")
    row = page.get_by_role("row", name="Last")
    expect(row).to_contain_text("a run has not ended yet")
    run.cancel()
    page.reload()
    expect(row.get_by_text("its last window has a run", exact=True)).to_be_visible()


def test_stopped_schedule_starts_no_run_of_a_later_window(alliance, open_console):
    terms = {"parameters": {"n": 1}, "run_parameters": {"n": {"min": 0}}, "owners": ["bank_02"]}
    run = submit_contract(
        alliance, f"{MONITOR_SQL} WHERE $n > 0", schedule={"every": "1s"}, **terms
    )
    run.wait(TIMEOUT_SECONDS)
    alliance.connect("bank_01").stop_schedule(run.contract_id)
    time.sleep(1)  # One more window ends.
    page = open_console("bank_01", "analyst", f"#/contracts/{run.contract_id}")
    click(page, "Start a run…")
    click(page, "Start the run")
    expect(page.get_by_role("dialog")).to_contain_text("the schedule was stopped before")


def test_ready_run_and_schedule_name_a_silent_approver(alliance, open_console, save_screenshot):
    terms = {"title": "Silent", "approvers": ["bank_03"], "escrows": ["bank_01"]}
    run = compute_run(alliance, "SELECT 1", **terms)
    schedule = {"every": "1h", "start": format_future_time(3600)}
    window = submit_contract(alliance, "SELECT $window_end", schedule=schedule, **terms)
    wait_until(lambda: "window" in window.get_status().wait_reasons.values())
    run_page = open_console("bank_01", "analyst", f"#/runs/{run.run_id}")
    expect(run_page.locator(".result td")).to_have_text(["1"])
    with pause_nodes(alliance, "bank_03", range(3)):
        page = open_console("bank_01", "analyst", f"#/runs?search={run.run_id}")
        expect(page.locator("tbody")).to_contain_text(
            "Ready, unconfirmedNot confirmed by bank_03 (not answering)"
        )
        click(page, "Schedules", "link")
        expect(page.get_by_role("row", name="Silent")).to_contain_text(
            "Active, unconfirmedbank_03 did not confirm"
        )
        expect(run_page.locator("header .badge")).to_have_text("Ready, unconfirmed")
        expect(run_page.locator(".notice")).to_contain_text("by bank_03 (not answering)")
        expect(run_page.locator(".result td")).to_have_text(["1"])
        save_screenshot(run_page, "unconfirmed_run")


def test_schedule_names_a_refused_window(alliance, open_console):
    terms = {"title": "Too many rows", "conditions": {"max_result_rows": 1}}
    sql = "SELECT account_id, $window_end FROM bank_02.accounts"
    run = submit_contract(alliance, sql, owners=["bank_02"], schedule={"every": "3s"}, **terms)
    wait_until(lambda: run.get_status().state == "refused")
    page = open_console("bank_01", "analyst", "#/schedules")
    row = page.get_by_role("row", name="Too many rows")
    expect(row.locator(".badge")).to_have_text("Active, window refused", timeout=25_000)
    expect(row).to_contain_text("was refused: ")
    alliance.connect("bank_01").stop_schedule(run.contract_id)


def test_health_page_warns_of_a_paused_node(alliance, open_console, save_screenshot):
    page = open_console("bank_04", "admin", "#/health")
    page.get_by_text("Suspected nodes").wait_for()
    warning = page.get_by_text("This view is out of date")
    with pause_nodes(alliance, "bank_04", [0]):
        expect(warning).to_be_visible(timeout=15_000)
        save_screenshot(page, "paused_node")
    expect(warning).to_have_count(0)


@pytest.mark.parametrize("terminates_tls", [False, True])
def test_requests_through_a_load_balancer_leave_a_paused_node(
    alliance, open_console, submit_for_review, tmp_path, terminates_tls
):
    """The balancer has no health check, so it keeps sending requests to the paused node."""
    (run,) = submit_for_review(1)
    with run_haproxy(alliance, "bank_02", tmp_path, terminates_tls, "127.0.0.1") as port:
        page = open_console("bank_02", "officer", "#/inbox", url=f"https://127.0.0.1:{port}")
        page.get_by_label("Select Case 0").wait_for()
        for name in ("contract", "audit"):
            wait_for_preload(page, f"/console/pages/{name}.js")
        with pause_nodes(alliance, "bank_02", [0]):
            click(page, "Case 0", "link")
            click(page, "Approve…")
            click(page, "Approve")
            expect(page.locator("main")).to_contain_text("StateApproved")
            click(page, "Audit records of this contract", "link")
            expect(page.locator("tbody .badge", has_text="Approval")).to_have_count(1)
    assert run.wait(TIMEOUT_SECONDS).state == "ready"


def test_download_through_a_load_balancer_leaves_a_paused_node(alliance, open_console, tmp_path):
    """The download starts before the health check, which the worker's scripts need, has failed."""
    run = compute_run(alliance, "SELECT 7 AS n")
    lines = [
        "  option httpchk GET /v1/health/ready",
        "  default-server check check-ssl verify none",
    ]
    lines += ["  default-server inter 1s fall 2"]
    with run_haproxy(alliance, "bank_01", tmp_path, False, "127.0.0.1", lines) as port:
        url = f"https://127.0.0.1:{port}"
        page = open_console("bank_01", "analyst", f"#/runs/{run.run_id}", url=url)
        expect(page.locator(".result td")).to_have_text(["7"])
        with pause_nodes(alliance, "bank_01", [0]):
            assert download_file(page, "Download CSV").read_text().split()[-1] == "7"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each script is requested once")
def test_page_loads_through_a_load_balancer_with_a_paused_node(alliance, create_page, tmp_path):
    """The balancer has no health check, and sends every third request to the paused node."""
    with (
        run_haproxy(alliance, "bank_01", tmp_path, True, "127.0.0.1") as port,
        pause_nodes(alliance, "bank_01", [2]),
    ):
        page = create_page()
        page.goto(f"https://127.0.0.1:{port}/", wait_until="commit")
        expect(page.get_by_label("API token")).to_be_visible(timeout=5000)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_audit_search_omits_a_revocation_after_the_withdrawal(alliance, is_cancelled):
    table, officer = f"withdrawal_{int(is_cancelled)}", alliance.connect("bank_02", "officer")
    alliance.connect("bank_02", "admin").load_table(table, pyarrow.table({"n": [7]}))
    run = submit_contract(alliance, f"SELECT count(*) FROM bank_02.{table}", **REVIEWED_TERMS)
    wait_for_review(officer, run)
    if is_cancelled:
        run.cancel()
        wait_until(lambda: officer.get_contract(run.contract_id).state == "withdrawn")
    officer.revoke(table=table)
    run.wait(TIMEOUT_SECONDS)
    kinds = [record.kind for record in officer.iter_audit_records(contract_id=run.contract_id)]
    assert ("revocation" in kinds) != is_cancelled


def test_iteration_of_an_only_window_ends_after_its_run(alliance):
    schedule = {"every": "1h", "start": format_future_time(3600)}
    run = submit_contract(alliance, MONITOR_SQL, owners=["bank_02"], schedule=schedule, max_runs=1)
    assert len(list(alliance.connect("bank_01").iter_runs(run.contract_id, None, 3))) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stop can still cancel that run")
def test_iteration_of_an_only_window_ends_with_its_schedule(alliance):
    schedule = {"every": "1h", "start": format_future_time(3600)}
    run = submit_contract(alliance, MONITOR_SQL, owners=["bank_02"], schedule=schedule, max_runs=1)
    analyst = alliance.connect("bank_01")
    list(analyst.iter_runs(run.contract_id, None, 3))
    states = {item.contract_id: item.state for item in analyst.list_schedules()}
    assert states[run.contract_id] != "active"
