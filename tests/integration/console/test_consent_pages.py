import pyarrow
from playwright.sync_api import expect

from consentry.devtools.demo import approve_when_pending
from tests.integration.console.conftest import POLICY
from tests.support.alliances import apply_as_both_officers, wait_for_review, wait_until
from tests.support.console import click, download_file, submit_contract

MARKUP = '<img src="x" onerror="document.title=1"><b>bold</b>'
SQL = """SELECT a.country, t.channel, count(*) AS transfer_count, sum(t.amount) AS total
FROM alliance.transactions t
JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
WHERE t.amount >= $min_amount
GROUP BY ALL ORDER BY total DESC"""


def test_proposal_approval_result_and_revocation(alliance, open_console, save_screenshot):
    analyst = open_console("bank_01", "analyst")
    analyst.get_by_label("Title").fill("Large transfers by country")
    analyst.get_by_label("Purpose").fill("case_review")
    for bank in ("bank_02", "bank_03"):
        analyst.get_by_label(bank).check()
    analyst.get_by_label("Parameters").fill("parameters: {min_amount: 100}\nescrows: [bank_04]")
    editor = analyst.get_by_label("SQL", exact=True)
    editor.fill(SQL.replace("t.amount >=", "amont >="))
    click(analyst, "Explain")
    expect(analyst.get_by_role("alert")).to_contain_text("line 4, column 7")
    assert editor.evaluate("e => e.value.slice(e.selectionStart, e.selectionEnd)") == "amont"
    save_screenshot(analyst, "editor_error")
    editor.fill(SQL)
    editor.press("Control+Enter")
    expect(analyst.get_by_label("Data flow")).to_contain_text("bank_04")
    analyst.get_by_text("transactions", exact=True).first.click()
    analyst.get_by_text("Task graph").click()
    expect(analyst.get_by_text("Reads transactions at each owner").first).to_be_visible()
    save_screenshot(analyst, "editor")
    click(analyst, "Submit for approval")
    expect(analyst.locator(".timeline .warning")).to_have_text(["Waiting for bank_02 (review)"])
    save_screenshot(analyst, "waiting")
    run = alliance.connect("bank_01").get_run(analyst.url.rpartition("/")[2])

    officer = open_console("bank_02", "officer")
    expect(officer.get_by_role("link", name="Large transfers by country")).to_be_visible()
    save_screenshot(officer, "inbox")
    click(officer, "Large transfers by country", "link")
    own_flows = officer.locator("section", has_text="What leaves bank_02")
    expect(own_flows).to_contain_text(">= 100")
    expect(own_flows.get_by_role("row", name="counterparty")).to_contain_text("Matches rows")
    expect(own_flows.get_by_role("row", name="customer_name")).to_have_count(0)
    save_screenshot(officer, "contract")
    click(officer, "Approve…")
    officer.get_by_text("Add conditions").click()
    officer.get_by_label("Most result rows").fill("500")
    save_screenshot(officer, "approval")
    click(officer, "Approve")
    expect(officer.locator(".sticky .badge")).to_have_text("Approved")
    info = alliance.connect("bank_02", "officer").get_contract(run.contract_id)
    assert info.conditions.max_result_rows == 500

    expected = run.fetch_result(timeout_seconds=60)
    expect(analyst.locator(".result td")).to_have_text(
        [str(value) for row in expected.to_pylist() for value in row.values()]
    )
    save_screenshot(analyst, "result")
    with analyst.expect_response("**/receipt") as receipt:
        path = download_file(analyst, "Download Arrow")
    assert receipt.value.ok
    assert pyarrow.ipc.open_stream(path).read_all() == expected

    click(officer, "Holdings", "link")
    expect(officer.get_by_role("row", name=run.contract_id[:10])).to_contain_text("bank_04")
    save_screenshot(officer, "holdings")
    officer.go_back()
    expect(officer.locator("h1")).to_have_text("Large transfers by country")
    click(officer, "Revoke…", "link")
    expect(officer.locator(".statistics dd").first).to_have_text("1")
    officer.get_by_label("Reason").fill("Case closed")
    save_screenshot(officer, "preview")
    click(officer, "Revoke now")
    expect(officer.get_by_role("row", name="Case closed")).to_contain_text("Acknowledged")
    save_screenshot(officer, "revoked")
    click(analyst, "Download CSV")
    expect(analyst.get_by_role("alert")).to_contain_text("Refused by bank_02: revoked")
    expect(analyst.locator(".result td")).to_have_count(0)
    analyst.reload()
    expect(analyst.locator(".page-header .badge")).to_have_text("Revoked")
    save_screenshot(analyst, "revoked_run")

    auditor = open_console("bank_02", "auditor", f"#/audit?contract_id={run.contract_id}")
    expect(auditor.locator("tbody")).to_contain_text("Approval")
    auditor.get_by_text("accounts → bank_04").first.click()
    save_screenshot(auditor, "audit")
    auditor.get_by_label("Destination").fill("bank_01")
    click(auditor, "Search")
    expect(auditor.locator("tbody")).not_to_contain_text("Approval")
    for text in ("→ bank_01/analyst", "Large transfers", "$min_amount = 100", "officer"):
        expect(auditor.locator("tbody tr").first).to_contain_text(text)
    save_screenshot(auditor, "audit_destination")
    auditor.get_by_label("Destination").fill("")
    auditor.get_by_label("Kind").select_option("release")
    auditor.get_by_role("textbox", name="Table").fill("accounts")
    click(auditor, "Search")
    expect(auditor.locator("tbody tr")).to_have_count(2)  # The keys for the key check, and the rows
    expect(auditor.locator("tbody tr")).to_contain_text(["bank_04", "bank_04"])
    assert run.contract_id in download_file(auditor, "Download signed export").read_text()


def test_text_of_other_members_stays_text(alliance, open_console):
    run = submit_contract(
        alliance,
        f"SELECT count(*) AS n FROM bank_02.accounts /* {MARKUP} \u202e */",
        title=MARKUP,
        purpose="case_review",
        owners=["bank_02"],
    )
    officer = open_console("bank_02", "officer")
    click(officer, MARKUP, "link")
    expect(officer.locator("h1")).to_have_text(MARKUP)
    expect(officer.locator("pre")).to_contain_text(rf"{MARKUP} \u202e")
    click(officer, "Reject…")
    officer.get_by_label("Reason").fill(MARKUP)
    click(officer, "Reject")
    expect(officer.locator(".sticky .badge")).to_have_text("Rejected")
    analyst = open_console("bank_01", "analyst", f"#/runs/{run.run_id}")
    expect(analyst.get_by_role("alert")).to_contain_text(MARKUP)
    for page in (officer, analyst):
        expect(page.locator("main img, main b")).to_have_count(0)


def test_policy_edit_requires_two_officers(alliance, open_console, save_screenshot):
    first_officer = open_console("bank_03", "officer", "#/policy")
    editor = first_officer.get_by_label("Policy as YAML")
    text = editor.input_value()
    editor.fill(f"{text}required_oficers: 2")
    first_officer.get_by_role("button", name="Apply").click()
    expect(first_officer.get_by_role("alert")).to_contain_text("required_officers")
    rule = "- {name: pair, when: 'contract.purpose == \"pair\"', action: review}"
    editor.fill(text.replace("rules:", f"required_officers: 2\nrules:\n{rule}"))
    click(first_officer, "Preview and apply…")
    click(first_officer, "Apply")
    expect(first_officer.get_by_role("row", name="pair")).to_contain_text("Review")

    source = (
        "import consentry\n\n@consentry.contract_function\n"
        "def copy_rows(context):\n    return context.read()\n"
    )
    submit_contract(
        alliance,
        "SELECT count(*) AS n FROM bank_03.accounts",
        purpose="pair",
        owners=["bank_03"],
        title="Needs two officers",
    )
    for page, expected_text in (
        (first_officer, "requires a second officer"),
        (open_console("bank_03", "officer_2"), "officer, officer_2"),
    ):
        click(page, "Inbox", "link")
        click(page, "Needs two officers", "link")
        click(page, "Approve…")
        click(page, "Approve")
        expect(page.locator(".sticky")).to_contain_text(expected_text)

    click(first_officer, "Policy", "link")
    editor.fill(text)
    click(first_officer, "Preview and apply…")
    click(first_officer, "Apply")
    expect(first_officer.locator("main")).to_contain_text("required_officers falls to 1")
    expect(first_officer.get_by_role("button", name="Approve and apply")).to_have_count(0)
    click(page, "Policy", "link")
    click(page, "Approve and apply…")
    click(page, "Apply")
    expect(page.locator("main")).to_contain_text("applied by officer and officer_2")

    run = submit_contract(
        alliance,
        "SELECT country FROM bank_01.accounts",
        function={"name": "copy_rows", "source": source},
    )
    page = open_console("bank_01", "officer", f"#/contracts/{run.contract_id}")
    expect(page.locator("pre").last).to_contain_text("return context.read()")
    save_screenshot(page, "function")


def test_analyst_cancels_a_waiting_run(alliance, open_console):
    sql = "SELECT count(*) AS n FROM bank_02.devices"
    run = submit_contract(alliance, sql, purpose="case_review", owners=["bank_02"])
    wait_for_review(alliance.connect("bank_02", "officer"), run)
    page = open_console("bank_01", "analyst", f"#/runs/{run.run_id}")
    click(page, "Cancel run…")
    click(page, "Cancel the run")
    expect(page.locator(".page-header .badge")).to_have_text("Cancelled")
    expect(page.locator("main")).not_to_contain_text("Refused")
    officer = alliance.connect("bank_02", "officer")
    wait_until(lambda: officer.get_contract(run.contract_id).state == "withdrawn")


def test_revocation_progress_and_reinstatement(alliance, open_console, save_screenshot):
    """A delivery that its client does not read holds a permit open at a paused gateway."""
    sql = "SELECT a.account_id, r.range FROM bank_03.devices a, range(20000) r LIMIT 8000000"
    run = submit_contract(alliance, sql, owners=["bank_03"], escrows=["bank_04"])
    batches = run.iter_batches()
    next(batches)
    page = open_console("bank_03", "officer", "#/revocations?kind=table&name=devices")
    for index in range(3):
        alliance.pause_node("bank_01", index)
    try:
        click(page, "Revoke now")
        row = page.get_by_role("row", name="devices")
        expect(row).to_contain_text("waiting for bank_01")
        page.reload()
        expect(row.locator(".badge")).to_have_text("Recorded")
        expect(page.locator("main")).not_to_contain_text("The revocation is acknowledged")
        save_screenshot(page, "progress")
    finally:
        for index in range(3):
            alliance.resume_node("bank_01", index)
    expect(row).to_contain_text("Acknowledged")
    batches.close()
    click(page, "Reinstate…")
    click(page, "Reinstate")
    expect(row).to_contain_text("Reinstated")


def test_officer_revokes_retention_from_the_holdings(alliance, open_console):
    names = {"columns": ["*"], "escrows": ["*"], "purposes": ["*"]}
    entry = {"table": "accounts", "retention": "1h", **names}
    apply_as_both_officers(alliance, "bank_04", POLICY | {"retained_inputs": [entry]})
    run = submit_contract(alliance, "SELECT country FROM bank_04.accounts", owners=["bank_04"])
    row_count = run.fetch_result().num_rows
    page = open_console("bank_04", "officer", "#/holdings")
    page.get_by_role("row", name="Rows of country").get_by_role("link", name="Revoke").click()
    click(page, "Revoke now")
    expect(page.get_by_role("row", name="accounts")).to_contain_text("Acknowledged")
    officer = alliance.connect("bank_04", "officer")
    wait_until(lambda: all(item.kind != "retained_input" for item in officer.list_holdings(1000)))
    assert run.fetch_result().num_rows == row_count


def test_officer_sees_which_join_keys_leave(alliance, open_console, save_screenshot):
    run = alliance.connect("bank_01").submit(
        {
            "purpose": "case_review",
            "owners": ["bank_01", "bank_02", "bank_03"],
            "share_join_keys": "accounts.account_id",
            "parameters": {"min_amount": 100},
            "sql": SQL,
        }
    )
    approve_when_pending(alliance.connect("bank_01", "officer"), run.contract_id)
    officer = open_console("bank_01", "officer", f"#/contracts/{run.contract_id}")
    diagram = officer.get_by_label("Data flow")
    expect(diagram).to_contain_text("account_id goes on to bank_01, bank_02, bank_03")
    expect(diagram).to_contain_text("Reduced to rows whose counterparty_account_id is a join key")
    expect(officer.get_by_role("row", name="Sent to other owners")).to_have_count(1)
    save_screenshot(officer, "join_keys")
    run.cancel()


def test_policy_is_previewed_before_it_applies(alliance, open_console, save_screenshot):
    officer = alliance.connect("bank_02", "officer")
    sql = "SELECT count(*) AS n FROM bank_02.accounts"
    run = submit_contract(alliance, sql, title="Waits", purpose="case_review", owners=["bank_02"])
    wait_for_review(officer, run)
    page = open_console("bank_02", "officer", "#/policy")
    editor = page.get_by_label("Policy as YAML")
    editor.fill(editor.input_value().replace("action: review", "action: reject"))
    click(page, "Preview and apply…")
    expect(page.get_by_role("dialog")).to_contain_text("Would reject1")
    expect(page.get_by_role("dialog")).to_contain_text(f"Waits {run.contract_id[:10]}")
    save_screenshot(page, "policy_preview")
    click(page, "Cancel")
    assert officer.get_contract(run.contract_id).state == "pending"
    run.cancel()
