"""A download continues at its offset, when its gateway dies or is paused behind a load balancer."""

import pyarrow
import pytest
from msgspec.structs import replace

import consentry
from consentry.wire.storage import RESULT_CHUNK_BYTES
from tests.support.alliances import wait_until
from tests.support.api.http_client import send_request
from tests.support.proxies import run_haproxy

ROW_COUNT = 2_000_000  # 80 MB, which no buffers hold


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=2, nodes_per_bank=3, synthetic_row_count=0)


def submit_rows(alliance, row_count):
    sql = f"SELECT range AS id, repeat('x', 28) AS text FROM range({row_count})"
    contract = {"purpose": "fraud_investigation", "owners": ["bank_02"], "sql": sql}
    run = alliance.connect("bank_01").submit({**contract, "escrows": ["bank_02"]})
    assert run.wait(60).state == "ready"
    return run


def list_deliveries(alliance, run):
    auditor = alliance.connect("bank_02", "auditor")
    return list(auditor.iter_audit_records(kind="delivery", contract_id=run.contract_id))


def test_offset_omits_that_many_bytes(alliance):
    profile = alliance.connect("bank_01").profile
    path = f"/v1/runs/{submit_rows(alliance, 60_000).run_id}/result"
    whole = send_request(profile, "GET", path).data
    for offset in (1, RESULT_CHUNK_BYTES, RESULT_CHUNK_BYTES + 1, len(whole) - 1, len(whole)):
        assert send_request(profile, "GET", f"{path}?offset={offset}").data == whole[offset:]
    for offset in (-1, len(whole) + 1, 1 << 40):
        assert send_request(profile, "GET", f"{path}?offset={offset}").status == 400


@pytest.mark.parametrize("is_balanced", [False, True], ids=["killed", "paused_behind_haproxy"])
def test_download_resumes_at_another_gateway(alliance, tmp_path, is_balanced):
    run, profile = submit_rows(alliance, ROW_COUNT), alliance.connect("bank_01").profile
    with run_haproxy(alliance, "bank_01", tmp_path, False, "127.0.0.1") as port:
        urls = (f"https://127.0.0.1:{port}",) if is_balanced else profile.urls
        with consentry.connect(replace(profile, urls=urls)) as client:
            batches, received = client.get_run(run.run_id).iter_batches(30), []
            while sum(map(len, received)) < ROW_COUNT // 2:
                received.append(next(batches))
            [delivery] = list_deliveries(alliance, run)
            index = int(delivery.details["receiver"].partition("/")[2])
            (alliance.pause_node if is_balanced else alliance.kill_node)("bank_01", index)
            try:
                table = pyarrow.Table.from_batches([*received, *batches])
            finally:
                (alliance.resume_node if is_balanced else alliance.restart_node)("bank_01", index)
    assert table["id"].equals(pyarrow.chunked_array([pyarrow.arange(0, ROW_COUNT)]))
    wait_until(lambda: list_deliveries(alliance, run)[-1].byte_count)
    assert list_deliveries(alliance, run)[-1].byte_count < 0.55 * table.nbytes
