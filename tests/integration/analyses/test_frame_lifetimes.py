"""A frame lasts as long as the contracts that name it, and an explanation keeps none."""

import time
from pathlib import Path

import pyarrow
import pytest

from consentry import InvalidContractError
from tests.support.alliances import create_policy, wait_for_review
from tests.support.api.http_client import send_request

DAY_SECONDS = 86400
SUSPECTS = {"suspects": pyarrow.table({"id": [1, 2]})}
CONTRACT = {
    "purpose": "fraud",
    "owners": ["bank_01"],
    "sql": "SELECT count(*) AS n FROM bank_01.numbers JOIN attached.suspects USING (id)",
}
STANDING = {"parameters": {"unused": 1}, "run_parameters": {"unused": {"min": 0}}}


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(
        bank_count=2, nodes_per_bank=3, synthetic_row_count=0, policy=create_policy()
    )
    alliance.connect("bank_01", "admin").load_table("numbers", pyarrow.table({"id": range(9)}))
    return alliance


def upload_frame(analyst, query):
    response = send_request(analyst.profile, "POST", f"/v1/frames?{query}", b"id\n1\n2\n")
    assert response.status == 200, response.data
    return {"attachments": {"suspects": {"frame_id": response.json["frame_id"]}}}


def get_contract(alliance, run):
    return alliance.connect("bank_01", "officer").get_contract(run.contract_id).contract


def check_validity(alliance, run, day_count):
    assert run.fetch_result(60).to_pylist() == [{"n": 2}]
    remaining_seconds = get_contract(alliance, run).expires_at - time.time()
    assert remaining_seconds == pytest.approx(day_count * DAY_SECONDS, abs=300)


def list_files(alliance):
    directories = [Path(alliance.get_node("bank_01", index).data_directory) for index in range(3)]
    return {path.name for directory in directories for path in directory.glob("blobs/*")}


def test_corrected_submission_has_its_whole_validity(alliance):
    analyst = alliance.connect("bank_01")
    with pytest.raises(InvalidContractError):
        analyst.submit(
            {**CONTRACT, "sql": "SELECT x FROM attached.suspects"}, "k", attachments=SUSPECTS
        )
    contract = {**CONTRACT, **STANDING, "valid_for": "90d"}
    run = analyst.submit(contract, "k", attachments=SUSPECTS)
    officer = alliance.connect("bank_01", "officer")
    wait_for_review(officer, run)
    officer.approve(run.contract_id)
    check_validity(alliance, run, 90)
    assert analyst.submit(contract, "k", attachments=SUSPECTS).run_id == run.run_id


def test_contracts_that_outlast_a_frame_share_its_renewal(alliance):
    analyst = alliance.connect("bank_01")
    contract = {**CONTRACT, **upload_frame(analyst, "valid_for=1h"), "valid_for": "20d"}
    runs = [analyst.submit(contract), analyst.submit(contract)]
    runs.append(analyst.rerun(runs[0].run_id))
    for run in runs:
        check_validity(alliance, run, 20)
    (frame_id,) = {get_contract(alliance, run).attachments[0].frame_id for run in runs}
    assert frame_id != contract["attachments"]["suspects"]["frame_id"]


def test_standing_contract_that_outlasts_an_attached_run_is_refused(alliance):
    analyst = alliance.connect("bank_01")
    attachments = {
        "suspects": analyst.submit({**CONTRACT, "sql": "SELECT id FROM bank_01.numbers"})
    }
    with pytest.raises(InvalidContractError, match="Lower valid_for"):
        analyst.submit({**CONTRACT, **STANDING, "valid_for": "90d"}, attachments=attachments)
    analyst.submit({**CONTRACT, **STANDING}, attachments=attachments)


def test_explanation_stores_no_rows(alliance):
    analyst, contract = alliance.connect("bank_01"), {**CONTRACT, "valid_for": "20d"}
    uploaded = upload_frame(analyst, "valid_for=1h")
    file_names = list_files(alliance)
    analyst.explain(contract, attachments=SUSPECTS)
    analyst.explain(contract | uploaded)
    with pytest.raises(InvalidContractError, match="attach it again"):
        analyst.submit(contract | upload_frame(analyst, "keeps_rows=false"))
    assert list_files(alliance) <= file_names


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no route deletes a frame")
def test_analyst_deletes_an_unused_frame(alliance):
    analyst = alliance.connect("bank_01")
    frame_id = upload_frame(analyst, "valid_for=1h")["attachments"]["suspects"]["frame_id"]
    assert send_request(analyst.profile, "DELETE", f"/v1/frames/{frame_id}").status in (200, 204)
