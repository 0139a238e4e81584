import http.client
from contextlib import closing

import pyarrow as pa
import pytest
import yaml
from prometheus_client.parser import text_string_to_metric_families

from consentry.client.profile import load_profile
from consentry.devtools.pooled import find_difference
from tests.support.api.http_client import get_headers, open_connection, send_request


@pytest.fixture
def profile(alliance):
    return load_profile(alliance.get_profile_path("bank_02"))


def submit_contract(profile, contract):
    response = send_request(profile, "POST", "/v1/runs?wait_seconds=60", yaml.safe_dump(contract))
    assert response.json["state"] == "ready"
    return response.json


def test_yaml_contract_to_arrow_result(profile, pooled, contract):
    run_id = submit_contract(profile, contract)["run_id"]
    table = pa.ipc.open_stream(
        send_request(profile, "GET", f"/v1/runs/{run_id}/result").data
    ).read_all()
    assert find_difference(table, pooled.run_contract(contract)) is None


def test_pages_cover_the_list(profile, contract):
    run_ids = [submit_contract(profile, contract)["run_id"] for _ in range(3)]
    first_page = send_request(profile, "GET", "/v1/runs?limit=2").json
    path = f"/v1/runs?limit=1&cursor={first_page['next_cursor']}"
    items = first_page["items"] + send_request(profile, "GET", path).json["items"]
    assert [item["run_id"] for item in items] == run_ids[::-1]
    for cursor in ("x", "nan_x"):
        assert send_request(profile, "GET", f"/v1/runs?cursor={cursor}").status == 400


def test_revocation_resets_a_stalled_download(alliance, profile, contract):
    sql = "SELECT md5(concat(transaction_id, i)) FROM bank_01.transactions, range(500) AS r(i)"
    status = submit_contract(
        profile, {**contract, "owners": ["bank_01"], "sql": sql, "parameters": {}}
    )
    path = f"/v1/runs/{status['run_id']}/result"
    with closing(open_connection(profile)) as connection:
        connection.request("GET", path, headers=get_headers(profile))
        response = connection.getresponse()
        assert response.read(1000)
        alliance.connect("bank_01", "officer").revoke(contract_id=status["contract_id"])
        with pytest.raises((OSError, http.client.IncompleteRead)):
            response.read()
    response = send_request(profile, "GET", path)
    assert (response.status, response.json["error"]["reason"]) == (403, "revoked")


def test_metrics_need_a_role_and_count_requests(alliance, profile):
    assert send_request(profile, "GET", "/v1/metrics").status == 403
    admin_profile = load_profile(alliance.get_profile_path("bank_02", "admin"))
    text = send_request(admin_profile, "GET", "/v1/metrics").data.decode()
    values = {
        (sample.name, *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
    assert values["consentry_ledger_active",] == 1
    for queue in ("planners", "scanners", "bulk_scans", "link", "memory", "workers"):
        assert values["consentry_queue_length", queue] == 0
        assert values["consentry_queue_wait_seconds_total", queue] >= 0
    assert values["consentry_api_requests_total", "get_metrics", "403"] >= 1
