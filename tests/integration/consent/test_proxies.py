"""P2 behind HAProxy: no client of ours accepts result bytes after an acknowledged revocation."""

import asyncio
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pyarrow
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect, sync_playwright

import consentry
from consentry.client.profile import load_profile, write_profile
from consentry.node.config import CONFIG_FILE_NAME
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    create_contract,
    create_policy,
    wait_until,
)
from tests.support.api.http_client import send_request
from tests.support.console import click, download_file
from tests.support.proxies import TRUSTED_ADDRESS, BufferingLink, run_haproxy

REQUESTER, OWNER = "bank_01", "bank_02"
ROW_COUNT = 20_000
RESULT_BYTES = 64 * ROW_COUNT  # A lower bound
FORWARDED_BYTES = 512 << 10  # More than the console's files
SLOW_DOWNLOAD_SECONDS = 4.5  # Longer than a lease


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(bank_count=2, nodes_per_bank=3, policy=create_policy())
    for index in range(3):
        path = Path(alliance.get_node(REQUESTER, index).data_directory, CONFIG_FILE_NAME)
        path.write_text(f'trusted_proxies = ["{TRUSTED_ADDRESS}"]\n{path.read_text()}')
        alliance.restart_node(REQUESTER, index)
    return alliance


@pytest.fixture(params=[False, True], ids=["tls_passthrough", "tls_termination"])
def link(request, alliance, tmp_path):
    with (
        run_haproxy(alliance, REQUESTER, tmp_path, request.param) as port,
        closing(BufferingLink(port)) as link,
    ):
        yield link


@pytest.fixture
def profile_path(analyst, link, tmp_path):
    write_profile(tmp_path / "analyst.toml", replace(analyst.profile, urls=(link.url,)))
    return tmp_path / "analyst.toml"


@pytest.fixture
def open_result_page(analyst, link):
    if (executable_path := shutil.which("chromium")) is None:
        pytest.skip("Chromium is not installed")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable_path)

        def open_page(run):
            page = browser.new_page(ignore_https_errors=True)
            page.goto(f"{link.url}/#/runs/{run.run_id}")
            page.get_by_label("API token").fill(analyst.profile.token)
            click(page, "Sign in")
            return page

        yield open_page


def compute_result(analyst, row_count=ROW_COUNT):
    sql = f"""SELECT sha256(t.total || '-' || r.range) AS digest
    FROM (SELECT count(*) AS total FROM {OWNER}.transactions) t, range({row_count}) r"""
    run = analyst.submit(create_contract(sql=sql, owners=[OWNER], escrows=[OWNER], parameters={}))
    assert run.wait(TIMEOUT_SECONDS).state == "ready"
    return run


def list_deliveries(alliance, run):
    auditor = alliance.connect(OWNER, "auditor")
    return list(auditor.iter_audit_records(contract_id=run.contract_id, kind="delivery"))


def revoke_while_held(alliance, link, run, held_byte_count):
    wait_until(lambda: link.held_byte_count >= held_byte_count)
    status = alliance.connect(OWNER, "officer").revoke(contract_id=run.contract_id)
    assert status.state == "acknowledged"
    link.release_responses()


def fetch_with_client(profile_path, run_id):
    with consentry.connect(profile_path) as client, pytest.raises(consentry.RefusedError):
        client.get_run(run_id).fetch_result(TIMEOUT_SECONDS)


def stream_with_async_client(profile_path, run_id):
    async def read_batches():
        async with consentry.connect_async(profile_path) as client:
            async for batch in (await client.get_run(run_id)).iter_batches():
                batches.append(batch)

    batches = []
    with pytest.raises(consentry.RefusedError):
        asyncio.run(read_batches())
    assert sum(batch.nbytes for batch in batches) <= FORWARDED_BYTES


def fetch_with_command_line(profile_path, run_id):
    output_path = profile_path.with_name("result.parquet")
    command = [Path(sys.executable).with_name("consentry"), "fetch", run_id]
    command += ["--output", output_path, "--profile", profile_path]
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert "revoked" in process.stderr
    assert not output_path.exists()


@pytest.mark.parametrize(
    "assert_refused", [fetch_with_client, stream_with_async_client, fetch_with_command_line]
)
def test_buffered_end_of_a_result_is_discarded(
    alliance, analyst, link, profile_path, assert_refused
):
    run = compute_result(analyst)
    link.hold_responses(FORWARDED_BYTES)
    with ThreadPoolExecutor() as executor:
        fetch = executor.submit(assert_refused, profile_path, run.run_id)
        revoke_while_held(alliance, link, run, RESULT_BYTES - FORWARDED_BYTES)
        fetch.result()


def test_wholly_buffered_response_is_discarded(alliance, analyst, link, profile_path):
    run = compute_result(analyst, 1000)
    with consentry.connect(profile_path) as client, ThreadPoolExecutor() as executor:
        handle = client.get_run(run.run_id)
        link.hold_responses()
        fetch = executor.submit(handle.fetch_result, TIMEOUT_SECONDS)
        revoke_while_held(alliance, link, run, 64_000)
        with pytest.raises(consentry.RefusedError):
            fetch.result()


def test_console_discards_a_buffered_result(alliance, analyst, link, open_result_page):
    run = compute_result(analyst)
    link.hold_responses(FORWARDED_BYTES)
    page = open_result_page(run)
    revoke_while_held(alliance, link, run, RESULT_BYTES - FORWARDED_BYTES)
    cells, refusal = page.locator(".result td"), page.get_by_text("revoked")
    expect(cells.or_(refusal).first).to_be_visible(timeout=TIMEOUT_SECONDS * 1000)
    assert cells.count() == 0


def test_download_that_outlasts_its_first_lease_needs_one_delivery(
    alliance, analyst, link, profile_path
):
    scale = 20  # The bytes before the first renewal then exceed the client's socket buffer.
    run = compute_result(analyst, scale * ROW_COUNT)
    link.bytes_per_second = scale * RESULT_BYTES / SLOW_DOWNLOAD_SECONDS
    with consentry.connect(profile_path) as client:
        assert (
            client.get_run(run.run_id).fetch_result(TIMEOUT_SECONDS).num_rows == scale * ROW_COUNT
        )
    assert len(list_deliveries(alliance, run)) == 1


def test_console_finishes_a_slow_download(alliance, analyst, link, open_result_page):
    run = compute_result(analyst)
    page = open_result_page(run)
    expect(page.locator(".result td").first).to_be_visible(timeout=TIMEOUT_SECONDS * 1000)
    link.bytes_per_second = RESULT_BYTES / SLOW_DOWNLOAD_SECONDS
    data = download_file(page, "Download Arrow").read_bytes()
    assert len(list_deliveries(alliance, run)) == 2  # The preview and the download
    assert pyarrow.ipc.open_stream(data).read_all() == run.fetch_result()


def test_audit_records_name_a_trusted_proxy(alliance, analyst, profile_path):
    run = compute_result(analyst, 10)
    response = send_request(load_profile(profile_path), "GET", f"/v1/runs/{run.run_id}/result")
    assert pyarrow.ipc.open_stream(response.data).read_all() == run.fetch_result()
    proxied, *_, direct = list_deliveries(alliance, run)
    assert (proxied.details["proxy"], direct.details.get("proxy")) == (TRUSTED_ADDRESS, None)
    for bank in (REQUESTER, OWNER):
        auditor = alliance.connect(bank, "auditor")
        permits = auditor.iter_audit_records(contract_id=run.contract_id, kind="permit")
        assert TRUSTED_ADDRESS in [record.details.get("proxy") for record in permits]


def test_undeclared_proxy_that_terminates_tls_gets_no_result(alliance, analyst, tmp_path):
    run = compute_result(analyst, 10)
    with (
        run_haproxy(alliance, REQUESTER, tmp_path, True, "127.0.0.3") as port,
        consentry.connect(replace(analyst.profile, urls=(f"https://127.0.0.1:{port}",))) as client,
        pytest.raises(consentry.InvalidRequestError, match=r"127\.0\.0\.3.*trusted_proxies"),
    ):
        client.get_run(run.run_id).fetch_result(TIMEOUT_SECONDS)
    assert list_deliveries(alliance, run) == []
