"""P2: revocations against attachments and partitioned results."""

import time
from dataclasses import replace

from tests.faults.scenarios import (
    OWNERS,
    REQUESTER,
    assert_delivered,
    assert_refused,
    hold_transfers,
    list_transfers,
    revoke_scope,
    submit_analysis,
    wait_for_transfer,
)


def submit_attaching_run(users, origin):
    proposal = users.create_attaching_proposal(origin)
    assert users.submit(proposal)["outcome"] == "ok"
    return proposal


def revoke_origin(users, origin):
    """That owner has no table in the attaching run, and revokes only the earlier contract."""
    return revoke_scope(users, OWNERS[1], "contract", origin.run.contract_id)


def test_revoking_an_origin_stops_downloads_of_partitions_and_derived_results(
    users, start_download
):
    origin = submit_analysis(users, "rows", partition_banks=[REQUESTER, OWNERS[0]])
    assert_delivered(users, origin)
    other = replace(origin, terms=origin.terms | {"recipient": OWNERS[0]})
    proposals = [origin, other, submit_attaching_run(users, origin)]
    for proposal in proposals:
        assert_delivered(users, proposal)
    downloads = [start_download(proposal, index) for index, proposal in enumerate(proposals)]
    for download in downloads:
        download.wait_for_first_bytes()
    revoke_origin(users, origin)
    assert {download.finish()["outcome"] for download in downloads} == {"unknown"}
    for proposal in proposals:
        assert_refused(users, proposal)


def test_revoking_an_origin_stops_the_release_of_a_frame(testbed, users):
    origin = submit_analysis(users, "rows")
    assert_delivered(users, origin)
    with hold_transfers(testbed, REQUESTER):
        started_at = time.time()
        derived = submit_attaching_run(users, origin)
        wait_for_transfer(testbed, REQUESTER, started_at)
        acknowledged_at = revoke_origin(users, origin)
    assert_refused(users, derived)
    assert list_transfers(testbed, REQUESTER, acknowledged_at) == []
