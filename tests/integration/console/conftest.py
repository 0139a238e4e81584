import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from consentry.client.profile import load_profile
from tests.support.alliances import wait_for_review, wait_until
from tests.support.console import submit_contract

POLICY = {
    "trusted_escrows": ["*"],
    "host_for": ["*"],
    "rules": [{"name": "all", "when": "true", "action": "approve", "allow_standing": True}],
}
REVIEW_RULE = {"name": "review", "when": 'contract.purpose == "case_review"', "action": "review"}


@pytest.fixture(scope="module")
def alliance(browser, create_module_alliance):
    """Only bank_02 sends a purpose, `case_review`, to an officer."""
    alliance = create_module_alliance(bank_count=4, nodes_per_bank=3, policy=POLICY)
    alliance.connect("bank_02", "officer").apply_policy(
        POLICY | {"rules": [REVIEW_RULE, *POLICY["rules"]]}
    )
    return alliance


@pytest.fixture(scope="module")
def browser():
    executable_path = shutil.which("chromium")
    if executable_path is None:
        pytest.skip("Chromium is not installed")
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable_path)


@pytest.fixture
def create_page(browser):
    """Return a function that opens a tab. Script errors and CSP violations fail the test."""
    problems = []
    # The browser does not know the CAs that the test generated.
    context = browser.new_context(ignore_https_errors=True, viewport={"width": 1360, "height": 860})

    def record_message(message):
        if message.type == "error" and "Failed to load resource" not in message.text:
            problems.append(message.text)

    context.on("weberror", lambda event: problems.append(event.error))
    context.on("console", record_message)
    yield context.new_page
    context.close()
    assert problems == []


@pytest.fixture
def open_console(create_page, alliance):
    """Return a function that opens a tab at `url`, by default node 0 of `bank`, and signs in."""

    def open_page(bank, role, fragment="", token=None, url=None):
        page = create_page()
        page.goto(f"{url or alliance.get_node(bank, 0).api_url}/{fragment}")
        token = token or load_profile(alliance.get_profile_path(bank, role)).token
        page.get_by_label("API token").fill(token)
        page.get_by_role("button", name="Sign in").click()
        return page

    return open_page


@pytest.fixture
def save_screenshot(tmp_path):
    """Screenshots stay in pytest's temporary directory, for review."""
    return lambda page, name: page.screenshot(path=tmp_path / f"{name}.png", full_page=True)


@pytest.fixture
def submit_for_review(alliance):
    runs = []

    def submit_runs(run_count):
        fields = {"purpose": "case_review", "owners": ["bank_02"]}
        sql = "SELECT count(*) FROM bank_02.accounts"
        runs.extend(
            submit_contract(alliance, sql, title=f"Case {n}", **fields) for n in range(run_count)
        )
        for run in runs:
            wait_for_review(alliance.connect("bank_02", "officer"), run)
        return runs

    yield submit_runs
    for run in runs:
        run.cancel()
    wait_until(lambda: not alliance.connect("bank_02", "officer").list_pending())
