"""Expected failures: memory outside a node's budget, and work that a failover repeats."""

import http.client
import ssl
from contextlib import ExitStack, closing
from urllib.parse import urlsplit

import pyarrow
import pytest
from msgspec.structs import replace

import consentry
from consentry.wire.storage import RESULT_CHUNK_BYTES
from tests.support.alliances import TIMEOUT_SECONDS, create_policy, wait_until
from tests.support.api.http_client import send_request
from tests.support.proxies import run_haproxy

MEMORY_BYTES = 64 << 20
ROWS_SQL = "SELECT iban, range AS id, repeat('x', 99) AS text FROM bank_01.payments, range($count)"
FUNCTION_SOURCE = f"""
import consentry

@consentry.contract_function
def train(context):
    return {{"byte_count": len(b"x" * {8 * MEMORY_BYTES})}}
"""


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(
        bank_count=2,
        nodes_per_bank=3,
        synthetic_row_count=0,
        policy=create_policy(),
        node_memory_bytes=MEMORY_BYTES,
    )
    alliance.connect("bank_01", "admin").load_table("payments", pyarrow.table({"iban": ["NL91"]}))
    return alliance


def create_contract(row_count, **fields):
    terms = {"purpose": "fraud", "owners": ["bank_01"], "parameters": {"count": row_count}}
    return {"sql": ROWS_SQL, **terms, **fields}


def finish_run(alliance, contract):
    run = alliance.connect("bank_01").submit(contract)
    if (status := run.wait(TIMEOUT_SECONDS)).state != "ready":
        pytest.fail(f"the run is not ready: {status}")
    return run


def test_function_cannot_hold_eight_times_the_memory_budget(alliance):
    analyst = alliance.connect("bank_01")
    contract = create_contract(1, function={"name": "train", "source": FUNCTION_SOURCE})
    [rule] = create_policy()["rules"]
    rule["function_hashes"] = [analyst.explain(contract).function_hash]
    policy = create_policy(rules=[rule, {**create_policy()["rules"][0], "name": "sql"}])
    alliance.connect("bank_01", "officer").apply_policy(policy)
    assert analyst.submit(contract).wait(TIMEOUT_SECONDS).state != "ready"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it starts at its only batch")
def test_resumed_download_of_a_tokenized_result_reads_only_its_end(alliance):
    rows = pyarrow.table({"iban": ["NL91"] * 100_000, "text": ["x" * 99] * 100_000})
    alliance.connect("bank_01", "admin").load_table("notes", rows)
    contract = create_contract(0, sql="SELECT * FROM bank_01.notes", tokenize=["notes.iban"])
    run = finish_run(alliance, contract | {"escrows": ["bank_02"]})
    profile, path = alliance.connect("bank_01").profile, f"/v1/runs/{run.run_id}/result"
    byte_count = len(send_request(profile, "GET", path).data)
    send_request(profile, "GET", f"{path}?offset={byte_count - 100}")
    auditor = alliance.connect("bank_02", "auditor")

    def list_delivered_bytes():
        records = auditor.iter_audit_records(kind="delivery", contract_id=run.contract_id)
        byte_counts = [record.byte_count for record in records]
        return len(byte_counts) >= 2 and None not in byte_counts and byte_counts

    assert wait_until(list_delivered_bytes)[-1] < byte_count / 2


def test_tokenized_download_resumes_at_any_offset_and_node(alliance):
    ibans = [f"NL{index}" * (index % 5) for index in range(380_000)]
    rows = pyarrow.table({"iban": ibans, "text": ["x" * 99] * len(ibans)})
    alliance.connect("bank_01", "admin").load_table("remarks", rows)
    contract = create_contract(0, sql="SELECT * FROM bank_01.remarks", tokenize=["remarks.iban"])
    run = finish_run(alliance, contract | {"escrows": ["bank_02"]})
    profile, path = alliance.connect("bank_01").profile, f"/v1/runs/{run.run_id}/result"
    first, *others = (replace(profile, urls=(url,)) for url in profile.urls)
    data = send_request(first, "GET", path).data
    assert sorted(pyarrow.ipc.open_stream(data).read_all()["iban"].to_pylist()) == sorted(ibans)
    auditor = alliance.connect("bank_02", "auditor")

    def list_delivered_bytes():
        records = auditor.iter_audit_records(kind="delivery", contract_id=run.contract_id)
        byte_counts = [record.byte_count for record in records]
        return len(byte_counts) >= 2 and None not in byte_counts and byte_counts

    assert send_request(others[0], "GET", f"{path}?offset={len(data) - 100}").data == data[-100:]
    assert min(wait_until(list_delivered_bytes)) < len(data) / 2
    for offset in (1, len(data) // 3, len(data) // 2, len(data) - 8, len(data)):
        assert send_request(others[1], "GET", f"{path}?offset={offset}").data == data[offset:]
    assert send_request(others[1], "GET", f"{path}?offset={len(data) + 1}").status == 400


def test_download_that_exceeds_the_budget_is_not_logged_as_a_delivery(alliance):
    run = finish_run(alliance, create_contract(400_001, escrows=["bank_02"]))
    profile = alliance.connect("bank_01").profile
    context = ssl.create_default_context(cadata=profile.ca_certificate)
    address, headers = (
        urlsplit(profile.urls[0]).netloc,
        {"Authorization": f"Bearer {profile.token}"},
    )
    with ExitStack() as stack:
        connections = [
            http.client.HTTPSConnection(address, timeout=60, context=context) for _ in range(60)
        ]
        for connection in connections:
            stack.enter_context(closing(connection)).connect()
        for connection in connections:
            connection.request("GET", f"/v1/runs/{run.run_id}/result", headers=headers)
        responses = [stack.enter_context(item.getresponse()) for item in connections]
    statuses = [response.status for response in responses]
    assert set(statuses) == {200, 429}
    auditor = alliance.connect("bank_02", "auditor")

    def count_deliveries():
        return len(list(auditor.iter_audit_records(kind="delivery", contract_id=run.contract_id)))

    wait_until(lambda: count_deliveries() >= statuses.count(200))
    assert count_deliveries() == statuses.count(200)


def test_downloads_that_wait_for_a_paused_approver_do_not_block_others(alliance):
    alliance.connect("bank_02", "admin").load_table("accounts", pyarrow.table({"id": [1]}))
    terms = {"purpose": "fraud", "owners": ["bank_02"], "escrows": ["bank_01"]}
    blocked_run = finish_run(alliance, {"sql": "SELECT id FROM bank_02.accounts", **terms})
    unrelated_run = finish_run(alliance, create_contract(1, escrows=["bank_01"]))
    profile, auditor = alliance.connect("bank_01").profile, alliance.connect("bank_01", "auditor")
    context = ssl.create_default_context(cadata=profile.ca_certificate)
    address = urlsplit(profile.urls[0]).netloc
    headers = {"Authorization": f"Bearer {profile.token}"}

    def count_permits():
        records = auditor.iter_audit_records(kind="permit", contract_id=blocked_run.contract_id)
        return len(list(records))

    with ExitStack() as stack:

        def request_result(run):
            connection = http.client.HTTPSConnection(address, timeout=60, context=context)
            stack.enter_context(closing(connection))
            connection.request("GET", f"/v1/runs/{run.run_id}/result", headers=headers)
            return connection

        initial_permit_count = count_permits()
        for index in range(3):
            alliance.pause_node("bank_02", index)
            stack.callback(alliance.resume_node, "bank_02", index)
        for _ in range(40):  # The user's share holds 32 reservations.
            request_result(blocked_run)
        wait_until(lambda: count_permits() >= initial_permit_count + 32)
        assert request_result(unrelated_run).getresponse().status == 200


def test_buffers_of_stalled_downloads_fit_the_memory_budget(alliance):
    """Each open download holds at least one chunk."""
    run, profile = (
        finish_run(alliance, create_contract(400_000)),
        alliance.connect("bank_01").profile,
    )
    context = ssl.create_default_context(cadata=profile.ca_certificate)
    address, statuses = urlsplit(profile.urls[0]).netloc, []
    headers = {"Authorization": f"Bearer {profile.token}"}
    with ExitStack() as stack:
        for _ in range(MEMORY_BYTES // RESULT_CHUNK_BYTES + 16):
            connection = http.client.HTTPSConnection(address, timeout=60, context=context)
            stack.enter_context(closing(connection))
            connection.request("GET", f"/v1/runs/{run.run_id}/result", headers=headers)
            statuses.append(connection.getresponse().status)
    assert set(statuses) == {200, 429}
    assert statuses.count(200) * RESULT_CHUNK_BYTES <= MEMORY_BYTES


def test_request_through_a_load_balancer_leaves_a_paused_node(alliance, tmp_path):
    """The client reuses its open connections, one of which leads to a node that is paused."""
    with run_haproxy(alliance, "bank_01", tmp_path, False, "127.0.0.1") as port:
        profile = replace(alliance.connect("bank_01").profile, urls=(f"https://127.0.0.1:{port}",))
        with consentry.connect(profile, timeout_seconds=10) as client:
            expected = client.list_tables()
            for index in range(3):
                alliance.pause_node("bank_01", index)
                try:
                    for _ in range(6):
                        assert client.list_tables() == expected
                finally:
                    alliance.resume_node("bank_01", index)
