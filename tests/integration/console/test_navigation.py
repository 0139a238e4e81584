import json

from click.testing import CliRunner
from playwright.sync_api import expect

from consentry.cli.main import main
from tests.integration.console.actions import click, submit_contract


def test_every_page_of_every_role_renders(alliance, open_console, save_screenshot):
    submit_contract(alliance, "SELECT count(*) AS n FROM bank_01.accounts").wait(60)
    for role in ("admin", "analyst", "auditor", "officer"):
        page = open_console("bank_01", role)
        expect(page.locator("h1").and_(page.locator(".page-header *"))).to_be_visible()
        for label in page.locator("nav a").all_text_contents():
            page.locator("nav").get_by_role("link", name=label).click()
            expect(page.locator("h1")).to_have_text(label)
            expect(page.get_by_role("alert")).to_have_count(0)
            save_screenshot(page, label)


def test_page_outside_the_role_names_the_required_role(open_console):
    page = open_console("bank_01", "analyst", "#/inbox")
    expect(page.get_by_role("alert")).to_contain_text("officer")


def test_list_has_pages(alliance, open_console):
    admin = alliance.connect("bank_04", "admin")
    for index in range(50):
        admin.create_token(f"user_{index}", ["analyst"])
    page = open_console("bank_04", "auditor", "#/audit?kind=token_created")
    expect(page.locator("tbody tr")).to_have_count(50)
    click(page, "Next")
    expect(page.locator("tbody tr")).to_have_count(5)  # The tokens from provisioning
    expect(page.get_by_role("button", name="Next")).to_be_disabled()
    click(page, "Previous")
    expect(page.locator("tbody tr")).to_have_count(50)


def test_health_shows_a_dead_node(alliance, open_console, save_screenshot):
    page = open_console("bank_01", "admin")
    alliance.kill_node("bank_03", 2)
    click(page, "Probe all nodes")
    expect(page.locator(".tiles li", has_text="bank_03")).to_contain_text("No answer from node 2")
    save_screenshot(page, "health")
    alliance.restart_node("bank_03", 2)


def test_node_without_a_majority_shows_its_health(alliance, open_console):
    for index in (1, 2):
        alliance.kill_node("bank_03", index)
    try:
        page = open_console("bank_03", "admin")
        expect(page.get_by_role("alert")).to_contain_text("no answer from bank_03/1, bank_03/2")
    finally:
        alliance.start_nodes([("bank_03", 1), ("bank_03", 2)])


def test_entered_token_survives_sign_out(open_console, save_screenshot):
    page = open_console("bank_01", "analyst", token="wrong")
    expect(page.get_by_role("alert")).to_be_visible()
    save_screenshot(page, "sign_in")
    page = open_console("bank_01", "analyst")
    click(page, "Sign out")
    expect(page.get_by_label("API token")).to_be_visible()
    assert page.evaluate("sessionStorage.length") == 0
    expect(open_console("bank_01", "analyst").locator(".account strong")).to_have_text("analyst")


def test_token_in_the_url_counts_only_after_single_sign_on_began(alliance, create_page):
    token = alliance.connect("bank_01", "admin").create_token("analyst_2", ["analyst"]).token
    page = create_page()
    page.route(
        "**/v1/sign-in/options",
        lambda route: route.fulfill(json={"member": "bank_01", "has_oidc": True}),
    )
    page.route(
        "**/v1/sign-in",
        lambda route: route.fulfill(status=303, headers={"Location": f"/#token={token}"}),
    )
    page.goto(f"{alliance.get_node('bank_01', 0).api_url}/#token={token}")
    click(page, "Continue with single sign-on")
    expect(page.locator(".account strong")).to_have_text("analyst_2")
    assert token not in page.url
    with page.expect_response("**/v1/sign-out") as event:
        click(page, "Sign out")
    assert event.value.ok


def test_command_prints_a_link_that_fills_in_the_token(alliance, create_page):
    profile_path = str(alliance.get_profile_path("bank_01", "auditor"))
    arguments = ["console", "--with-token", "--json", "--profile", profile_path]
    page = create_page()
    page.goto(json.loads(CliRunner().invoke(main, arguments).stdout)["url"])
    click(page, "Sign in")
    expect(page.locator("h1")).to_have_text("Audit log")
    assert "token" not in page.url


def test_only_console_files_are_served_and_with_a_strict_policy(alliance, create_page):
    url, client = alliance.get_node("bank_01", 0).api_url, create_page().request
    headers = client.get(url).headers
    assert "default-src 'none'" in headers["content-security-policy"]
    assert client.get(url, headers={"If-None-Match": headers["etag"]}).status == 304
    assert client.get(f"{url}/console/core/..%2f..%2fassets.py").status == 404
