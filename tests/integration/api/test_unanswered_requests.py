"""Requests whose node is paused or whose reply is lost end in time, with their true outcome."""

import asyncio
import threading
import time
from unittest import mock

import pyarrow
import pytest
from msgspec.structs import replace

import consentry
from consentry import dbapi
from consentry.client import blocking
from consentry.client.endpoint import Endpoint
from consentry.client.session import Session
from tests.support.alliances import create_policy, wait_until
from tests.support.proxies import run_haproxy

ROWS = pyarrow.table({"id": [1]})


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(
        bank_count=1, nodes_per_bank=3, synthetic_row_count=0, policy=create_policy()
    )
    alliance.connect("bank_01", "admin").load_table("payments", ROWS)
    return alliance


def connect_to_one_url(alliance, role, url=None, **options):
    profile = alliance.connect("bank_01", role).profile
    return consentry.connect(replace(profile, urls=(url or profile.urls[0],)), **options)


def delay_replies(monkeypatch, path_suffix, delays_seconds):
    """Delay the next replies of a route, and return the list of all its requests' headers."""
    open_response, requests = Endpoint.open_response, []

    async def open_late_response(self, method, path, **options):
        if not path.endswith(path_suffix):
            return await open_response(self, method, path, **options)
        requests.append(options.get("headers"))
        delay_seconds = delays_seconds.pop(0) if delays_seconds else 0
        response = await open_response(self, method, path, **options)
        await asyncio.sleep(delay_seconds)
        return response

    monkeypatch.setattr(Endpoint, "open_response", open_late_response)
    return requests


def test_fetch_of_a_pending_run_through_one_url_names_its_state(alliance):
    contract = {"purpose": "research", "owners": ["bank_01"], "sql": "FROM bank_01.payments"}
    with connect_to_one_url(alliance, "analyst") as analyst:
        run = analyst.submit(contract)
        with pytest.raises(consentry.RunPendingError):
            run.fetch_result(timeout_seconds=2)
        run.cancel()


def test_slow_request_through_one_url_is_sent_once_while_all_nodes_answer(alliance, monkeypatch):
    requests = delay_replies(monkeypatch, "/v1/user", [3])
    with connect_to_one_url(alliance, "analyst") as analyst:
        analyst.get_user()
    assert len(requests) == 1


@pytest.mark.parametrize("mode", ["append", "replace", "upsert"])
def test_load_whose_reply_is_lost_succeeds_once(alliance, monkeypatch, mode):
    admin, name = alliance.connect("bank_01", "admin"), f"lost_{mode}"
    admin.load_table(name, pyarrow.table({"id": [0]}))
    requests = delay_replies(monkeypatch, "/loads", [3600])
    with connect_to_one_url(alliance, "admin", timeout_seconds=3) as client:
        table = client.load_table(name, ROWS, mode, key=["id"] if mode == "upsert" else None)
    assert requests[0] == requests[1]
    monkeypatch.undo()
    assert table.row_count == (1 if mode == "replace" else 2)
    assert admin.list_loads(name)[0].load_id == table.snapshot_id
    assert len(admin.list_loads(name)) <= 2


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="no node tells the outcome")
def test_load_whose_reply_is_lost_succeeds_although_no_node_answers(alliance, monkeypatch):
    delay_replies(monkeypatch, "/loads", [3600] * 9)
    monkeypatch.setattr(Session, "_can_commit", mock.AsyncMock(return_value=False))
    with connect_to_one_url(alliance, "admin", timeout_seconds=2) as client:
        assert client.load_table("unanswered", ROWS).row_count == 1


def test_driver_cancels_a_submission_that_outlasts_its_timeout(alliance, monkeypatch):
    profile_path, title = alliance.get_profile_path("bank_01"), "outlasts its timeout"
    fields = {"purpose": "research", "owners": ["bank_01"], "title": title}
    monkeypatch.setattr("consentry.dbapi.cursor.token_hex", lambda byte_count: "late")
    for index in (1, 2):
        alliance.pause_node("bank_01", index)
    try:
        started_at = time.monotonic()
        with (
            dbapi.connect(profile_path, timeout_seconds=0.5, **fields) as connection,
            pytest.raises(dbapi.OperationalError, match="the submission has no answer"),
        ):
            connection.cursor().execute("FROM bank_01.payments")
        assert time.monotonic() - started_at < 15  # Half of the client's own timeout
    finally:
        for index in (1, 2):
            alliance.resume_node("bank_01", index)
    analyst = alliance.connect("bank_01")
    # A late copy, since the first node drops the request unless it has a lease on the token
    analyst.submit({**fields, "sql": "FROM bank_01.payments"}, "late")
    wait_until(
        lambda: [run.status.reason for run in analyst.list_runs(search=title)] == ["cancelled"]
    )


@pytest.mark.parametrize("error_type", [TimeoutError, KeyboardInterrupt])
@pytest.mark.parametrize("is_received", [False, True])
def test_driver_never_submits_in_order_to_cancel(alliance, monkeypatch, is_received, error_type):
    title, submit = f"{error_type.__name__} {is_received}", blocking.Client.submit

    def submit_without_answer(client, contract, key, timeout_seconds):
        monkeypatch.setattr(blocking.Client, "submit", submit)
        if is_received:
            threading.Timer(0.2, submit, (analyst, contract, key)).start()
        raise error_type

    analyst = alliance.connect("bank_01")
    fields = {"purpose": "research", "owners": ["bank_01"], "title": title}
    monkeypatch.setattr(blocking.Client, "submit", submit_without_answer)
    monkeypatch.setattr("consentry.dbapi.connection.DEFAULT_TIMEOUT_SECONDS", 30 * is_received + 1)
    with dbapi.connect(alliance.get_profile_path("bank_01"), **fields) as connection:
        with pytest.raises((dbapi.OperationalError, KeyboardInterrupt)):
            connection.cursor().execute("FROM bank_01.payments")
        for thread in connection._cancellations:
            thread.join()
    reasons = [run.status.reason for run in analyst.list_runs(search=title)]
    assert reasons == ["cancelled"] * is_received


@pytest.mark.parametrize("terminates_tls", [False, True])
def test_loads_through_a_load_balancer_leave_a_paused_node(alliance, tmp_path, terminates_tls):
    name = f"balanced_{terminates_tls}".lower()
    with (
        run_haproxy(alliance, "bank_01", tmp_path, terminates_tls, "127.0.0.1") as port,
        connect_to_one_url(alliance, "admin", f"https://127.0.0.1:{port}") as admin,
    ):
        admin.load_table(name, ROWS)
        alliance.pause_node("bank_01", 0)
        try:
            assert [admin.load_table(name, ROWS).row_count for _ in range(3)] == [2, 3, 4]
        finally:
            alliance.resume_node("bank_01", 0)
