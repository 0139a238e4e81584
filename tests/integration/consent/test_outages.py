"""No outage leaves a permit open that would block a later revocation."""

import asyncio
import http.client
import ssl
from contextlib import closing, contextmanager
from urllib.parse import urlsplit

import pytest

import consentry
from consentry.model.errors import UnavailableError
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    create_contract,
    create_purpose,
    list_releases,
    wait_until,
)

REVOKER, ESCROW = "bank_02", "bank_04"
LARGE_SQL = """
    SELECT t.*, md5((t.transaction_id + r.range)::VARCHAR) AS digest
    FROM alliance.transactions t, range(40) r
"""
SLOW_SQL = """
    SELECT max(md5((t.transaction_id + r.range)::VARCHAR)) AS digest
    FROM alliance.transactions t, range(400) r
"""


@pytest.fixture
def officer(alliance):
    return alliance.connect(REVOKER, "officer")


@contextmanager
def kill_nodes(alliance, bank, indexes):
    for index in indexes:
        alliance.kill_node(bank, index)
    try:
        yield
    finally:
        alliance.start_nodes([(bank, index) for index in indexes])


@contextmanager
def open_download(analyst, run, **headers):
    """Request the result from node 0 as a plain HTTP client, which sends no receipt."""
    profile = analyst.profile
    context = ssl.create_default_context(cadata=profile.ca_certificate)
    address = urlsplit(profile.urls[0]).netloc
    with closing(http.client.HTTPSConnection(address, context=context)) as connection:
        headers["Authorization"] = f"Bearer {profile.token}"
        connection.request("GET", f"/v1/runs/{run.run_id}/result", headers=headers)
        yield connection.getresponse()


def wait_for_closed_permits(officer, run):
    wait_until(
        lambda: not officer.preview_revocation(contract_id=run.contract_id).open_permit_count
    )


def compute_result(analyst, officer, **fields):
    run = analyst.submit(create_contract(**fields))
    assert run.wait(TIMEOUT_SECONDS).state == "ready"
    wait_for_closed_permits(officer, run)
    return run


def count_permits(alliance, run):
    auditor = alliance.connect(REVOKER, "auditor")
    return len(list(auditor.iter_audit_records(contract_id=run.contract_id, kind="permit")))


def fetch_concurrently(alliance, run, client_count, timeout_seconds):
    async def fetch_results():
        async with consentry.connect_async(alliance.get_profile_path("bank_01")) as client:
            handle = await client.get_run(run.run_id)
            fetches = (handle.fetch_result(timeout_seconds) for _ in range(client_count))
            return await asyncio.gather(*fetches, return_exceptions=True)

    return asyncio.run(fetch_results())


@pytest.mark.parametrize("indexes", [(0, 1), (0, 1, 2)], ids=["majority", "all_nodes"])
def test_fetches_during_an_escrow_outage_take_no_permit(alliance, analyst, officer, indexes):
    purpose = create_purpose()
    run = compute_result(analyst, officer, purpose=purpose)
    permit_count = count_permits(alliance, run)
    with kill_nodes(alliance, ESCROW, indexes):
        errors = fetch_concurrently(alliance, run, 20, 2)
        assert all(isinstance(error, TimeoutError | UnavailableError) for error in errors)
        assert count_permits(alliance, run) == permit_count
        assert officer.revoke(purpose=purpose, timeout_seconds=10).state == "acknowledged"


def test_fetches_during_an_approver_outage_stop_taking_permits(alliance, analyst, officer):
    run = compute_result(analyst, officer)
    permit_count = count_permits(alliance, run)
    with kill_nodes(alliance, "bank_03", (0, 1, 2)):
        (error,) = fetch_concurrently(alliance, run, 1, 3)
        assert isinstance(error, TimeoutError | UnavailableError)
        assert count_permits(alliance, run) <= permit_count + 3  # One from each gateway
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows > 1


def test_completed_download_needs_no_receipt_and_no_gateway(alliance, analyst, officer):
    run = compute_result(analyst, officer, sql=LARGE_SQL, parameters={})
    with open_download(analyst, run) as response:
        assert len(response.read()) > 1_000_000
        wait_for_closed_permits(officer, run)
        with kill_nodes(alliance, "bank_01", [0]):
            status = officer.revoke(contract_id=run.contract_id, timeout_seconds=10)
            assert status.state == "acknowledged"


def test_waiting_revocation_says_why_in_its_status_and_the_log(alliance, analyst, officer):
    run = compute_result(analyst, officer, sql=LARGE_SQL, parameters={})
    with open_download(analyst, run) as response, kill_nodes(alliance, "bank_01", [0]):
        assert response.status == 200
        with pytest.raises(consentry.RevocationPendingError, match="client's receipt") as info:
            officer.revoke(contract_id=run.contract_id, timeout_seconds=2)
        reason = "bank_01/0 has not confirmed that it stopped (1 open permit(s))"
        assert any(item.startswith(reason) for item in info.value.wait_reasons)

        def list_reasons():
            return officer.get_revocation(contract_id=run.contract_id).wait_reasons

        wait_until(lambda: any(item.startswith(reason) for item in list_reasons()))
        message = f"the revocation of contract {run.contract_id} waits: "
        logs = list(alliance.directory.glob(f"**/*{REVOKER}*/**/*.log"))
        wait_until(lambda: any(message in path.read_text() for path in logs))
    assert officer.revoke(contract_id=run.contract_id).state == "acknowledged"


def test_permits_of_a_dead_escrow_node_close_without_a_revocation(alliance, analyst, officer):
    run = analyst.submit(create_contract(sql=SLOW_SQL, parameters={}))
    release = wait_until(lambda: list_releases(alliance, run, [REVOKER]))[0]
    index = int(release.details["receiver"].partition("/")[2])
    with kill_nodes(alliance, ESCROW, [index]):
        assert run.fetch_result(TIMEOUT_SECONDS).num_rows == 1
        receivers = {item.details["receiver"] for item in list_releases(alliance, run, [REVOKER])}
        assert len(receivers) > 1, "the run finished before its node was killed"
        wait_for_closed_permits(officer, run)
        with kill_nodes(alliance, "bank_03", (0, 1)):
            status = officer.revoke(contract_id=run.contract_id, timeout_seconds=10)
            assert status.state == "acknowledged"


@pytest.mark.parametrize("header", ["Forwarded", "Via", "X-Forwarded-For"])
def test_result_is_not_sent_through_a_proxy_that_declares_itself(
    alliance, analyst, officer, header
):
    run = compute_result(analyst, officer)
    permit_count = count_permits(alliance, run)
    with open_download(analyst, run, **{header: "proxy"}) as response:
        assert response.status == 400
        assert b"fetch results from a node directly" in response.read()
    assert count_permits(alliance, run) == permit_count
