"""Copies of one submission that reach nodes before and after the catalog has changed."""

import json
import ssl
import urllib.request
import uuid
from urllib.error import HTTPError

import pyarrow
import pytest

from consentry.client.profile import load_profile
from consentry.model.errors import ConflictError, InvalidContractError
from consentry.runs.submissions import REFUSAL_COUNT_MAX
from tests.support.alliances import TIMEOUT_SECONDS, create_contract

INVALID_CONTRACT = create_contract(sql="SELECT no_such_column FROM alliance.transactions")


@pytest.fixture
def key():
    return uuid.uuid4().hex


def post_submission(alliance, node_index, contract, key, request_id):
    profile = load_profile(alliance.get_profile_path("bank_01"))
    request = urllib.request.Request(
        f"{profile.urls[node_index]}/v1/runs?idempotency_key={key}&request_id={request_id}",
        json.dumps(contract).encode(),
        {"Authorization": f"Bearer {profile.token}"},
    )
    context = ssl.create_default_context(cadata=profile.ca_certificate)
    with urllib.request.urlopen(request, context=context) as response:
        return json.load(response)["run_id"]


def test_late_copy_of_a_refused_submission_starts_no_run(alliance, analyst, key):
    contract = create_contract(owners=["bank_01"], parameters={}, sql="FROM bank_01.late")
    run_count = len(analyst.list_runs())
    with pytest.raises(HTTPError, match="400"):
        post_submission(alliance, 0, contract, key, "first")
    alliance.connect("bank_01", "admin").load_table("late", pyarrow.table({"value": [1]}))
    with pytest.raises(HTTPError, match="400"):
        post_submission(alliance, 1, contract, key, "first")
    assert len(analyst.list_runs()) == run_count

    run_id = post_submission(alliance, 2, contract, key, "second")
    assert analyst.get_run(run_id).fetch_result(TIMEOUT_SECONDS).to_pylist() == [{"value": 1}]
    assert post_submission(alliance, 0, contract, key, "third") == run_id
    with pytest.raises(HTTPError, match="400"):
        post_submission(alliance, 2, contract, key, "first")


def test_corrected_contract_reuses_the_key(analyst, key):
    for _ in range(2):
        with pytest.raises(InvalidContractError, match="no_such_column"):
            analyst.submit(INVALID_CONTRACT, key)
    run = analyst.submit(create_contract(), key)
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows > 0
    assert analyst.submit(create_contract(), key).run_id == run.run_id
    with pytest.raises(ConflictError, match="another contract"):
        analyst.submit(INVALID_CONTRACT, key)


def test_key_admits_a_limited_number_of_refusals(alliance, key):
    analyst = alliance.connect("bank_02")
    for _ in range(REFUSAL_COUNT_MAX):
        with pytest.raises(InvalidContractError):
            analyst.submit(INVALID_CONTRACT, key)
    with pytest.raises(ConflictError, match="use a new key"):
        analyst.submit(create_contract(), key)
