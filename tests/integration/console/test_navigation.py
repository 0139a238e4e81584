import json
from datetime import timedelta
from pathlib import Path

import pytest
from click.testing import CliRunner
from cryptography import x509
from playwright.sync_api import expect

from consentry.cli.main import main
from consentry.client.profile import load_profile
from consentry.node.certificates import create_authority, issue_node_certificate
from consentry.node.config import load_config
from tests.support.api.oidc_provider import run_provider
from tests.support.console import click, submit_contract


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


@pytest.mark.parametrize("is_delivered", [False, True], ids=["lost_request", "lost_response"])
def test_single_sign_on(alliance, create_page, tmp_path, is_delivered):
    node = alliance.get_node("bank_01", 2)
    config_path = Path(node.data_directory) / "node.toml"
    config_text = config_path.read_text()
    with run_provider(tmp_path) as provider:
        config_path.write_text(
            f"""{config_text}
            [oidc]
            issuer = "{provider.issuer}"
            client_id = "console"
            client_secret = "a:b c"
            name_claim = "email"
            roles_claim = "realm.groups"
            role_mapping = {{compliance = "officer"}}
            ca_path = "{provider.ca_path}"
            """
        )
        try:
            alliance.restart_node("bank_01", 2)
        finally:
            config_path.write_text(config_text)
        # A token in a link counts only after this tab has started single sign-on.
        token = load_profile(alliance.get_profile_path("bank_01", "analyst")).token
        page = create_page()
        page.goto(f"{node.api_url}/#token={token}")
        expect(page.locator("h1")).to_have_text("Sign in")
        page.goto(f"{node.api_url}/#/policy")
        click(page, "Continue with single sign-on")
        expect(page.locator(".account strong")).to_have_text("officer_2@bank.example")
    expect(page.locator("h1")).to_have_text("Policy")
    assert "token" not in page.url
    headers = {"Authorization": f"Bearer {page.evaluate('sessionStorage.token')}"}

    def drop_request(route):
        if is_delivered:
            route.fetch()
        route.abort()

    page.route("**/v1/sign-out", drop_request, times=1)
    click(page, "Sign out")
    expect(page.get_by_role("dialog")).to_contain_text("did not answer")
    page.keyboard.press("Escape")
    click(page, "Sign out")
    expect(page.locator("h1")).to_have_text("Sign in")
    assert page.request.get(f"{node.api_url}/v1/user", headers=headers).status == 401


def test_health_shows_the_served_certificate(alliance, open_console):
    path = load_config(Path(alliance.get_node("bank_01", 0).data_directory)).certificate_path
    served_pem = path.read_text()
    expiry = x509.load_pem_x509_certificate(served_pem.encode()).not_valid_after_utc
    renewed = issue_node_certificate(
        create_authority("bank_01"), 0, ["127.0.0.1"], timedelta(days=3)
    )
    path.write_text(renewed.certificate_pem)
    try:
        page = open_console("bank_01", "admin")
        expect(page.locator(f'time[title^="{expiry:%Y-%m-%d}"]')).to_be_visible()
    finally:
        path.write_text(served_pem)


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


def test_page_stores_nothing_between_sign_out_and_unload(open_console):
    page = open_console("bank_01", "analyst")
    expect(page.get_by_role("button", name="Sign out")).to_be_visible()
    page.evaluate(
        """async () => {
          const base = document.querySelector("script[type=module]").src;
          const { signOut } = await import(new URL("session.js", base));
          const { storeValue } = await import(new URL("storage.js", base));
          setTimeout(() => signOut().then(() => storeValue("draft", "late")));
        }"""
    )
    expect(page.get_by_label("API token")).to_be_visible()
    assert page.evaluate("Object.keys(sessionStorage)") == []
