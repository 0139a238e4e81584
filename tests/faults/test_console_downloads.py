"""P2 and P4 for downloads in the console: in Chromium, and as the load imitates them."""

import re
import shutil
from contextlib import ExitStack
from urllib.parse import urlsplit

import pyarrow
import pytest
from playwright.sync_api import expect, sync_playwright

from tests.faults.checker.dataset import summarize_result
from tests.faults.harness.download import Downloader
from tests.faults.harness.users import TIMEOUT_SECONDS
from tests.faults.scenarios import (
    REQUESTER,
    assert_delivered,
    revoke_contract,
    submit_analysis,
)
from tests.support.console import click, download_file

GATEWAY = f"{REQUESTER}/0"
LARGE_OWNER = "bank_05"
LARGE_ROW_COUNT = 500_000  # About 28 MB, more than the buffers between a gateway and a page hold
SLOW_BYTES_PER_SECOND = 200_000


@pytest.fixture(scope="module")
def module_users(module_users):
    module_users.append_batch(LARGE_OWNER, LARGE_ROW_COUNT)
    return module_users


@pytest.fixture
def open_result(testbed):
    """Return a function that shows a run's result in a new tab."""
    if (executable_path := shutil.which("chromium")) is None:
        pytest.skip("Chromium is not installed")
    profile = testbed.alliance.connect(REQUESTER).profile
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable_path)

        def open_page(proposal):
            page = browser.new_page(ignore_https_errors=True)
            page.goto(f"{profile.urls[0]}/#/runs/{proposal.run.run_id}")
            page.get_by_label("API token").fill(profile.token)
            page.get_by_role("button", name="Sign in").click()
            expect(page.locator(".result td").first).to_be_visible(timeout=TIMEOUT_SECONDS * 1000)
            return page

        yield open_page


def mask_fetch_id(method, url):
    address = urlsplit(url)
    return method, re.sub(r"\b[0-9a-f]{32}\b", "<fetch id>", f"{address.path}?{address.query}")


def omit_renewals(requests):
    """Return the API requests whose number does not depend on the download's duration."""
    return [(method, url) for method, url in requests if re.match("/v1/(?!leases/)", url)]


def test_load_sends_the_requests_of_the_browser(users, open_result, monkeypatch):
    proposal = submit_analysis(users, "rows")
    page, browser_requests, load_requests = open_result(proposal), [], []
    page.context.on("request", lambda r: browser_requests.append(mask_fetch_id(r.method, r.url)))
    with pyarrow.ipc.open_stream(download_file(page, "Download Arrow").read_bytes()) as reader:
        assert summarize_result(reader.read_all()) == assert_delivered(users, proposal)
    send_request = Downloader.request

    def record_request(downloader, method, url, **options):
        load_requests.append(mask_fetch_id(method, url))
        send_request(downloader, method, url, **options)

    monkeypatch.setattr(Downloader, "request", record_request)
    assert users.download_in_console(proposal, 0)["outcome"] == "ok"
    assert omit_renewals(load_requests) == omit_renewals(browser_requests)


@pytest.mark.parametrize(
    ("interruption", "expected_text"), [("revocation", "revoked"), ("crash", "did not answer")]
)
def test_interrupted_download_saves_no_file(
    testbed, users, open_result, interruption, expected_text
):
    proposal = submit_analysis(users, "rows", owners=("bank_02", LARGE_OWNER))
    page, downloads = open_result(proposal), []
    page.on("download", downloads.append)
    conditions = {"offline": False, "latency": 0, "uploadThroughput": -1}
    page.context.new_cdp_session(page).send(
        "Network.emulateNetworkConditions",
        {**conditions, "downloadThroughput": SLOW_BYTES_PER_SECOND},
    )
    with page.context.expect_event("response", lambda response: "/result?" in response.url):
        click(page, "Download Arrow")
    with ExitStack() as faults:
        if interruption == "revocation":
            revoke_contract(users, proposal)
        else:
            faults.enter_context(testbed.stop_nodes([GATEWAY]))
        expect(page.get_by_text(expected_text).first).to_be_visible(timeout=TIMEOUT_SECONDS * 1000)
    assert downloads == []
