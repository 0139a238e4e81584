import csv

import pyarrow as pa
from playwright.sync_api import expect

from consentry.model.text import escape_formula

MARKUP = '<img src="x" onerror="document.title=1"><b>bold</b>'
SQL = """SELECT a.country, t.channel, count(*) AS transfer_count, sum(t.amount) AS total
FROM alliance.transactions t
JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
WHERE t.amount >= $min_amount
GROUP BY ALL ORDER BY total DESC"""


def click(page, name, role="button"):
    page.get_by_role(role, name=name, exact=True).click()


def download(page, name):
    with page.expect_download() as event:
        click(page, name)
    return event.value.path()


def submit(alliance, sql, **fields):
    contract = {"title": "Check", "purpose": "testing", "owners": ["bank_01"], "sql": sql}
    return alliance.connect("bank_01").submit(contract | fields)


def test_proposal_approval_result_and_revocation(alliance, open_console, save_screenshot):
    analyst = open_console("bank_01", "analyst")
    analyst.get_by_label("Title").fill("Large transfers by country")
    analyst.get_by_label("Purpose").fill("case_review")
    for bank in ("bank_01", "bank_02", "bank_03"):
        analyst.get_by_label(bank).check()
    analyst.get_by_label("Other terms").fill("parameters: {min_amount: 100}\nescrows: [bank_04]")
    analyst.get_by_label("SQL").fill(SQL.replace("a.country", "a.county"))
    click(analyst, "Explain")
    expect(analyst.get_by_role("alert")).to_contain_text("county")
    analyst.get_by_label("SQL").fill(SQL)
    click(analyst, "Explain")
    expect(analyst.get_by_label("Flow diagram")).to_contain_text("bank_04")
    analyst.get_by_text("alliance.transactions", exact=True).click()
    save_screenshot(analyst, "editor")
    click(analyst, "Submit for approval")
    expect(analyst.locator(".timeline .waiting")).to_have_text(["Waiting for approval by bank_02"])
    save_screenshot(analyst, "waiting")
    run = alliance.connect("bank_01").get_run(analyst.url.rpartition("/")[2])

    officer = open_console("bank_02", "officer")
    expect(officer.get_by_role("link", name="Large transfers by country")).to_be_visible()
    save_screenshot(officer, "inbox")
    click(officer, "Large transfers by country", "link")
    flow = officer.locator(".flow", has_text="transactions")
    expect(flow).to_contain_text("counterparty_account_id")
    expect(flow).to_contain_text(">= 100")
    officer.get_by_label("Maximum result rows").fill("500")
    officer.get_by_label("Maximum result rows").press("Enter")
    save_screenshot(officer, "contract")
    click(officer, "Approve")
    expect(officer.locator("h1 .badge")).to_have_text("approved")
    info = alliance.connect("bank_02", "officer").get_contract(run.contract_id)
    assert info.conditions.max_result_rows == 500

    click(analyst, "Show result")
    expected = run.fetch_result(timeout_seconds=60)
    expect(analyst.locator(".result td")).to_have_text(
        [str(value) for row in expected.to_pylist() for value in row.values()]
    )
    save_screenshot(analyst, "result")
    assert pa.ipc.open_stream(download(analyst, "Download Arrow")).read_all() == expected

    click(officer, "Revoke…", "link")
    expect(officer.locator(".preview")).to_contain_text("1 approved contract")
    officer.get_by_label("Reason").fill("Case closed")
    save_screenshot(officer, "preview")
    click(officer, "Revoke now")
    expect(officer.get_by_role("status")).to_contain_text("Acknowledged.")
    expect(officer.get_by_role("row", name="Case closed")).to_contain_text("acknowledged")
    save_screenshot(officer, "revoked")
    click(analyst, "Download CSV")
    expect(analyst.get_by_role("alert")).to_contain_text("Refused by bank_02: revoked")

    auditor = open_console("bank_02", "auditor", f"#/audit?contract_id={run.contract_id}")
    expect(auditor.locator("tbody")).to_contain_text("approval")
    save_screenshot(auditor, "audit")
    auditor.get_by_label("Kind").select_option("release")
    auditor.get_by_role("textbox", name="Table").fill("accounts")
    click(auditor, "Search")
    expect(auditor.locator("tbody tr")).to_have_count(1)
    expect(auditor.locator("tbody tr")).to_contain_text("bank_04")
    assert run.contract_id in download(auditor, "Export signed trail").read_text()


def test_rejection_shows_other_members_markup_as_text(alliance, open_console):
    run = submit(
        alliance,
        f"SELECT count(*) AS n FROM bank_02.accounts /* {MARKUP} */",
        title=MARKUP,
        purpose="case_review",
        owners=["bank_02"],
    )
    officer = open_console("bank_02", "officer")
    click(officer, MARKUP, "link")
    expect(officer.locator("pre").first).to_contain_text(MARKUP)
    officer.get_by_label("Reason for rejection").fill(MARKUP)
    click(officer, "Reject")
    expect(officer.locator("h1 .badge")).to_have_text("rejected")
    analyst = open_console("bank_01", "analyst", f"#/runs/{run.run_id}")
    expect(analyst.get_by_role("alert")).to_contain_text(MARKUP)
    for page in (officer, analyst):
        expect(page.locator("main img, main b")).to_have_count(0)


def test_result_values_are_exact_and_inert(alliance, open_console):
    texts = ["=1+1", " @SUM(A1)", "-2", "\tx", 'a,"b"\nc', MARKUP]
    expected_numbers = {
        "9007199254740993": "9007199254740993",
        "-0.05::DECIMAL(9,2)": "-0.05",
        "12345678901234567890.123456789::DECIMAL(38,9)": "12345678901234567890.123456789",
    }
    expected_texts = {f"'{text}'": text for text in texts} | {
        "DATE '1969-07-20'": "1969-07-20",
        "TIMESTAMP '1969-12-31 23:59:59.000001'": "1969-12-31 23:59:59.000001",
        "TIMESTAMPTZ '2026-01-13 10:00:00+01'": "2026-01-13 09:00:00Z",
        "TIME '10:30:00'": "10:30:00",
        "INTERVAL 36 HOUR": "0 months 0 days 129600 seconds",
        "{'ids': [1.50, NULL], 'name': 'x'}": '{"ids": [1.50, null], "name": "x"}',
        "MAP {'a': 1}": '{"a": 1}',
        "true": "true",
    }
    expressions = [*expected_numbers, *expected_texts]
    columns = ", ".join(f'{sql} AS "=c{index}"' for index, sql in enumerate(expressions))
    run = submit(alliance, f"SELECT {columns} FROM bank_01.accounts LIMIT 1")
    page = open_console("bank_01", "analyst", f"#/runs/{run.run_id}")
    click(page, "Show result")
    expect(page.locator(".result td")).to_have_count(len(expressions))
    assert page.locator(".result td").all_text_contents() == [
        *expected_numbers.values(),
        *expected_texts.values(),
    ]
    with download(page, "Download CSV").open(encoding="utf-8-sig", newline="") as file:
        assert list(csv.reader(file)) == [
            [f"'=c{index}" for index in range(len(expressions))],
            [*expected_numbers.values(), *map(escape_formula, expected_texts.values())],
        ]


def test_result_pages_and_empty_result(alliance, open_console):
    sql = "SELECT row_number() OVER () AS n FROM bank_01.transactions ORDER BY n LIMIT "
    page = open_console("bank_01", "analyst", f"#/runs/{submit(alliance, sql + '150').run_id}")
    click(page, "Show result")
    click(page, "Next page")
    expect(page.locator(".result td")).to_have_text([str(n) for n in range(101, 151)])
    page = open_console("bank_01", "analyst", f"#/runs/{submit(alliance, sql + '0').run_id}")
    click(page, "Show result")
    expect(page.get_by_text("0 rows")).to_be_visible()


def test_scope_is_revoked_and_reinstated(open_console):
    page = open_console("bank_03", "officer", "#/revocations?kind=table&name=devices")
    click(page, "Revoke now")
    page.on("dialog", lambda dialog: dialog.accept())
    click(page, "Reinstate")
    expect(page.get_by_role("row", name="devices")).to_contain_text("reinstated")


def test_every_page_of_every_role_renders(open_console, save_screenshot):
    for role in ("analyst", "officer", "auditor", "admin"):
        page = open_console("bank_01", role)
        expect(page.locator("nav")).to_be_visible()
        for label in page.locator("nav a").all_text_contents():
            click(page, label, "link")
            expect(page.locator("h1")).to_have_text(label)
            expect(page.get_by_role("alert")).to_have_count(0)
            save_screenshot(page, label)


def test_health_shows_a_dead_node(alliance, open_console, save_screenshot):
    page = open_console("bank_01", "admin")
    alliance.kill_node("bank_03", 2)
    click(page, "Probe all nodes")
    expect(page.get_by_role("row", name="bank_03")).to_contain_text("2: no answer")
    save_screenshot(page, "health")
    alliance.restart_node("bank_03", 2)


def test_entered_token_survives_sign_out(alliance, open_console, save_screenshot):
    page = open_console("bank_01", "analyst", token="wrong")
    expect(page.get_by_role("alert")).to_be_visible()
    save_screenshot(page, "sign_in")
    page = open_console("bank_01", "analyst")
    click(page, "Sign out")
    expect(page.get_by_label("API token")).to_be_visible()
    assert page.evaluate("sessionStorage.length") == 0
    assert (
        open_console("bank_01", "analyst").locator(".account strong").inner_text()
        == "bank_01/analyst"
    )


def test_token_in_the_url_counts_only_after_single_sign_on_began(alliance, open_console):
    token = alliance.connect("bank_01", "admin").create_token("analyst_2", ["analyst"]).token
    page = open_console("bank_01", "analyst", token="wrong")
    expect(page.get_by_role("alert")).to_be_visible()
    url = page.url
    page.route(
        "**/v1/sign-in/options",
        lambda route: route.fulfill(json={"member": "bank_01", "has_oidc": True}),
    )
    page.route(
        "**/v1/sign-in",
        lambda route: route.fulfill(status=303, headers={"Location": f"/#token={token}"}),
    )
    page.goto("about:blank")
    page.goto(f"{url}#token={token}")
    click(page, "Use single sign-on", "link")
    expect(page.locator(".account")).to_contain_text("bank_01/analyst_2")
    assert token not in page.url
    with page.expect_response("**/v1/sign-out") as event:
        click(page, "Sign out")
    assert event.value.ok


def test_only_console_files_are_served_and_with_a_strict_policy(open_console):
    page = open_console("bank_01", "analyst")
    url = page.url
    assert "default-src 'none'" in page.request.get(url).headers["content-security-policy"]
    assert page.request.get(f"{url}console/..%2f__init__.py").status == 404
