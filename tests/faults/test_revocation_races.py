"""P2: revocations against flows in every stage, and against nodes that wake up late."""

import time
from contextlib import ExitStack

import pytest

from tests.faults.harness.users import repeat_call
from tests.faults.scenarios import (
    ESCROW,
    GATEWAY,
    GATEWAY_INDEX,
    OWNERS,
    REQUESTER,
    STALL_SECONDS,
    assert_delivered,
    assert_refused,
    assert_revocation_pending,
    hold_requests,
    hold_transfers,
    list_records,
    list_transfers,
    revoke_contract,
    revoke_scope,
    submit_analysis,
    wait_for_permits,
    wait_for_transfer,
    wait_until,
)

REVOKER, OTHER_OWNER = OWNERS


def test_revocation_stops_200_flows_in_every_stage(testbed, users, executor, start_download):
    purpose, reviewer = "fraud_1", "bank_05"
    users.apply_policy(reviewer, **{purpose: "review"})

    def submit_many(count, template, **terms):
        return list(
            executor.map(
                lambda _: submit_analysis(users, template, purpose=purpose, **terms), range(count)
            )
        )

    def wait_until_ready(proposals):
        statuses = [users.wait_for_run(proposal) for proposal in proposals]
        assert [status for status in statuses if status.get("state") != "ready"] == []
        return proposals

    def list_receivers(proposal):
        return {r.details["receiver"] for r in list_records(users, REVOKER, proposal, "release")}

    saved = wait_until_ready(submit_many(1, "join", is_saved=True))
    reusing, recomputed = [], []
    for _ in range(3):  # Another node recomputes the step while its node is late with a ping.
        for proposal in wait_until_ready(submit_many(39 - len(reusing), "join_counts")):
            (reusing if proposal.run.status.reused_intermediates else recomputed).append(proposal)
    assert len(reusing) == 39
    assert list_receivers(saved[0]) not in map(list_receivers, recomputed)
    suspicions = (e for e in testbed.list_node_events() if e["event"] == "late_step_holder")
    assert {p.run.contract_id for p in recomputed} <= {e["contract_id"] for e in suspicions}
    ready = wait_until_ready(submit_many(30, "totals"))
    fetching = wait_until_ready(submit_many(20, "rows"))
    waiting = submit_many(66, "totals", owners=(REVOKER, reviewer))
    downloads = [start_download(p, index % 5) for index, p in enumerate(fetching)]
    for download in downloads:
        download.wait_for_first_bytes()
    computing = submit_many(4, "endless", escrows=(reviewer,))
    for proposal in computing:
        wait_until(lambda p=proposal: list_records(users, REVOKER, p, "release"), "a release")
    flow_counts = {ESCROW: 20, REQUESTER: 10, REVOKER: 10}  # By escrow; some have to queue
    with hold_transfers(testbed, OTHER_OWNER, testbed.list_nodes(*flow_counts)):
        started_at = time.time()
        streaming = [
            proposal
            for escrow, count in flow_counts.items()
            for proposal in submit_many(count, "rows", escrows=(escrow,))
        ]
        wait_until(lambda: len(list_transfers(testbed, OTHER_OWNER, started_at)) >= 10, "streams")
        acknowledged_at = revoke_scope(users, REVOKER, "purpose", purpose)

    proposals = saved + reusing + ready + fetching + waiting + computing + streaming
    assert len(proposals) == 200
    assert {download.finish()["outcome"] for download in downloads} == {"unknown"}
    users.apply_policy(reviewer)
    list(executor.map(lambda proposal: assert_refused(users, proposal), proposals + recomputed))
    assert [t for bank in users.banks for t in list_transfers(testbed, bank, acknowledged_at)] == []

    repeat_call(lambda: users.call_scope("reinstate", REVOKER, "purpose", purpose))
    later = submit_analysis(users, "join_counts", purpose=purpose)
    assert_delivered(users, later)
    assert later.run.status.reused_intermediates == ()


@pytest.mark.parametrize("paused_role", ["sender", "escrow_node"])
def test_node_paused_before_the_first_byte(testbed, users, paused_role):
    assert_delivered(users, submit_analysis(users, "rows"))  # Leaves open data connections
    with ExitStack() as pause:
        with hold_requests(testbed, OTHER_OWNER):
            proposal = submit_analysis(users, "rows")
            holder = wait_for_permits(users, proposal, "execution")
            if paused_role == "sender":  # Any of these nodes may have been asked
                pause.enter_context(testbed.pause_nodes(testbed.list_nodes(OTHER_OWNER)))
            else:
                pause.enter_context(testbed.pause_nodes([holder]))
                acknowledged_at = revoke_contract(users, proposal)
        if paused_role == "sender":  # The request now waits in the paused node's socket
            acknowledged_at = revoke_contract(users, proposal)
    assert_refused(users, proposal)
    time.sleep(STALL_SECONDS)
    assert list_transfers(testbed, OTHER_OWNER, acknowledged_at) == []


@pytest.mark.parametrize(
    ("paused_role", "sending_bank"),
    [("sender", REVOKER), ("sender", OTHER_OWNER), ("receiver", OTHER_OWNER)],
)
def test_node_paused_in_the_middle_of_a_stream(testbed, users, paused_role, sending_bank):
    with ExitStack() as pause, hold_transfers(testbed, sending_bank):
        started_at = time.time()
        proposal = submit_analysis(users, "rows")
        transfer = wait_for_transfer(testbed, sending_bank, started_at)
        pause.enter_context(testbed.pause_nodes([transfer[paused_role]]))
        acknowledged_at = revoke_contract(users, proposal)
    assert_refused(users, proposal)
    time.sleep(STALL_SECONDS)
    assert list_transfers(testbed, sending_bank, acknowledged_at) == []


def test_revocation_waits_while_both_ends_of_a_stream_are_paused(testbed, users):
    with hold_transfers(testbed, OTHER_OWNER):
        started_at = time.time()
        proposal = submit_analysis(users, "rows")
        transfer = wait_for_transfer(testbed, OTHER_OWNER, started_at)
        with testbed.pause_nodes([transfer["sender"], transfer["receiver"]]):
            assert_revocation_pending(users, proposal)
        acknowledged_at = revoke_contract(users, proposal)
    assert_refused(users, proposal)
    assert list_transfers(testbed, OTHER_OWNER, acknowledged_at) == []


def list_delivery_permits(users, proposal):
    records = list_records(users, REVOKER, proposal, "permit")
    return [record for record in records if record.details["attempt_kind"] == "delivery"]


@pytest.mark.parametrize("paused_role", ["gateway", "escrow_node"])
def test_node_paused_between_a_delivery_permit_and_its_use(testbed, users, executor, paused_role):
    proposal = submit_analysis(users, "rows")
    users.wait_for_run(proposal)
    nodes = {"gateway": GATEWAY, "escrow_node": wait_for_permits(users, proposal, "execution")}
    with ExitStack() as pause, ExitStack() as stall:
        # The gateway takes permits only once the escrow has answered it.
        with testbed.stall_traffic([GATEWAY], testbed.list_nodes(OTHER_OWNER)):
            download = executor.submit(users.download, proposal, GATEWAY_INDEX)
            wait_until(lambda: list_delivery_permits(users, proposal), "the first permit")
            stall.enter_context(testbed.stall_traffic([GATEWAY], testbed.list_nodes(ESCROW)))
        wait_for_permits(users, proposal, "delivery")
        pause.enter_context(testbed.pause_nodes([nodes[paused_role]]))
        revoke_contract(users, proposal)
    assert download.result()["outcome"] != "ok"
    assert "byte_count" not in download.result()


def test_revocation_waits_for_a_paused_gateway_that_holds_result_bytes(
    testbed, users, start_download
):
    proposal = submit_analysis(users, "rows")
    users.wait_for_run(proposal)
    download = start_download(proposal)
    download.wait_for_first_bytes()
    with testbed.pause_nodes([GATEWAY]):
        assert_revocation_pending(users, proposal)
    revoke_contract(users, proposal)
    assert download.finish()["outcome"] == "unknown"


def test_killed_gateway_flushes_nothing(testbed, users, start_download):
    proposal = submit_analysis(users, "rows")
    users.wait_for_run(proposal)
    download = start_download(proposal)
    download.wait_for_first_bytes()
    testbed.kill_nodes([GATEWAY])
    testbed.start_nodes([GATEWAY])
    revoke_contract(users, proposal)
    assert download.finish()["outcome"] == "unknown"


@pytest.mark.parametrize("fault", ["pause_nodes", "isolate_nodes"])
def test_late_copy_of_a_revocation_does_not_undo_a_reinstatement(testbed, users, fault):
    """The client sends its request to a faulty node, and then to another."""
    scope = REVOKER, "purpose", "fraud_2"
    for node in testbed.list_nodes(REVOKER):  # One of them is the client's first choice
        with getattr(testbed, fault)([node]):
            revoke_scope(users, *scope)
            reinstatement = repeat_call(lambda: users.call_scope("reinstate", *scope))
        time.sleep(STALL_SECONDS / 2)
        status = users.call_scope("get_revocation", *scope)
        assert (status["state"], status["generation"]) == (
            "reinstated",
            reinstatement["generation"],
        )
