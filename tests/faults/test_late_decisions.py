"""P1, P4: a paused node holds a copy of a request that another node has refused."""

import json
import ssl
import time
import urllib.request
from contextlib import ExitStack
from urllib.error import HTTPError

import pytest
from msgspec.structs import replace

from consentry import connect
from consentry.client.profile import load_profile
from consentry.ledger.replication.paxos import ABANDONED_SECONDS
from consentry.model.errors import AuthenticationError, InvalidContractError, NotFoundError
from tests.faults.harness.proposal import REVIEW_PURPOSE
from tests.faults.harness.users import repeat_call
from tests.faults.scenarios import (
    ESCROW,
    OWNERS,
    REQUESTER,
    STALL_SECONDS,
    approve_contract,
    revoke_scope,
    submit_analysis,
    wait_until,
)

OWNER = OWNERS[0]


def post_approval(profile, node_index, contract_id, idempotency_key):
    request = urllib.request.Request(
        f"{profile.urls[node_index]}/v1/contracts/{contract_id}/approve",
        json.dumps({"idempotency_key": idempotency_key}).encode(),
        {"Authorization": f"Bearer {profile.token}"},
    )
    context = ssl.create_default_context(cadata=profile.ca_certificate)
    urllib.request.urlopen(request, context=context).close()


def wait_for_review(testbed, proposal):
    officer = testbed.alliance.connect(OWNER, "officer")
    wait_until(
        lambda: proposal.run.contract_id in [info.contract_id for info in officer.list_pending()],
        f"the review of {proposal.key}",
    )


def assert_undecided(testbed, users, proposal):
    time.sleep(STALL_SECONDS)
    officer = testbed.alliance.connect(OWNER, "officer")
    assert officer.get_contract(proposal.run.contract_id).state == "pending"
    repeat_call(lambda: users.decide("reject", OWNER, proposal))
    users.wait_for_run(proposal)


@pytest.mark.parametrize("operation", ["approve", "reject"])
def test_decision_refused_before_the_contract_arrives_never_takes_effect(
    testbed, users, executor, operation
):
    proposal = submit_analysis(users, purpose=REVIEW_PURPOSE)
    with connect(testbed.alliance.get_profile_path(OWNER, "officer")) as officer:
        call = executor.submit(getattr(officer, operation), proposal.run.contract_id)
        wait_until(
            lambda: testbed.has_waited_for_contract(f"{OWNER}/0", proposal.run.contract_id),
            "the request to reach the first node",
        )
        with testbed.pause_nodes([f"{OWNER}/0"]):
            with pytest.raises(NotFoundError):
                call.result()
            approve_contract(users, proposal, [REQUESTER])
            wait_for_review(testbed, proposal)
    assert_undecided(testbed, users, proposal)


def test_approval_refused_in_a_revoked_scope_does_not_follow_the_reinstatement(testbed, users):
    proposal = submit_analysis(users, purpose=REVIEW_PURPOSE)
    approve_contract(users, proposal, [REQUESTER])
    wait_for_review(testbed, proposal)
    profile = load_profile(testbed.alliance.get_profile_path(OWNER, "officer"))
    scope = OWNER, "counterparty", REQUESTER
    revoke_scope(users, *scope)
    with pytest.raises(HTTPError, match="403"):
        post_approval(profile, 0, proposal.run.contract_id, "key")
    repeat_call(lambda: users.call_scope("reinstate", *scope))
    with pytest.raises(HTTPError, match="403"):
        post_approval(profile, 1, proposal.run.contract_id, "key")
    time.sleep(STALL_SECONDS)
    info = testbed.alliance.connect(OWNER, "officer").get_contract(proposal.run.contract_id)
    assert (info.state, info.decided_by) == ("revoked", ())
    users.wait_for_run(proposal)


def test_copy_of_an_approval_that_took_effect_is_not_refused_after_a_revocation(testbed, users):
    proposal = submit_analysis(users, purpose=REVIEW_PURPOSE)
    approve_contract(users, proposal, [REQUESTER])
    wait_for_review(testbed, proposal)
    profile = load_profile(testbed.alliance.get_profile_path(OWNER, "officer"))
    contract_id = proposal.run.contract_id
    with users.recorder.record_call("approve", bank=OWNER, key=proposal.key, condition=None):
        post_approval(profile, 0, contract_id, "key")
    revoke_scope(users, OWNER, "contract", contract_id)
    post_approval(profile, 1, contract_id, "key")
    with pytest.raises(HTTPError, match="403"):
        post_approval(profile, 1, contract_id, "other_key")
    assert testbed.alliance.connect(OWNER, "officer").get_contract(contract_id).state == "revoked"
    assert users.wait_for_run(proposal)["reason"] == "revoked"


def test_submission_refused_after_a_roster_change_starts_no_run(testbed, users, executor):
    """Node 0 accepts its copy and votes for the run. It reaches its peers after the refusal."""
    proposal = users.create_proposal(REQUESTER, OWNERS, [ESCROW])
    first_node, *peers = testbed.list_nodes(REQUESTER)
    profile = load_profile(testbed.alliance.get_profile_path(REQUESTER, "admin"))
    with (
        connect(replace(profile, urls=profile.urls[1:])) as admin,
        connect(testbed.alliance.get_profile_path(REQUESTER)) as analyst,
    ):
        entries = [entry for entry in admin.get_roster().entries if entry.member.name == OWNER]
        with ExitStack() as partition:
            with testbed.suspend_requests(peers, "submission"):
                with testbed.suspend_requests([first_node], "run_vote"):
                    submission = executor.submit(analyst.submit, proposal.create_contract())
                    wait_until(
                        lambda: testbed.has_reached_breakpoint(first_node, "run_vote"),
                        "the intent of node 0, which needs a majority",
                    )
                    partition.enter_context(testbed.stall_traffic([first_node], peers))
                    partition.enter_context(testbed.stall_traffic(peers, [first_node]))
                # The key is the title of its vote. The intent does not contain it.
                wait_until(lambda: testbed.has_written(first_node, proposal.key), "the vote")
                admin.remove_member(OWNER)
            with pytest.raises(InvalidContractError, match="not in the roster"):
                submission.result()
        admin.add_members(entries)
        time.sleep(2 * ABANDONED_SECONDS + STALL_SECONDS)  # Node 0 completes its decision
        assert proposal.key not in [run.status.title for run in analyst.list_runs()]


def test_submission_that_passed_its_last_token_check_starts_no_run_after_the_revocation(
    testbed, users, executor
):
    proposal = users.create_proposal(REQUESTER, OWNERS, [ESCROW])
    first_node, admin = f"{REQUESTER}/0", testbed.alliance.connect(REQUESTER, "admin")
    issued = admin.create_token("analyst", ["analyst"])
    profile = load_profile(testbed.alliance.get_profile_path(REQUESTER))
    with connect(replace(profile, urls=profile.urls[:1], token=issued.token)) as analyst:
        with testbed.suspend_requests([first_node], "run_vote"):
            submission = executor.submit(analyst.submit, proposal.create_contract())
            wait_until(
                lambda: testbed.has_reached_breakpoint(first_node, "run_vote"), "the token check"
            )
            admin.revoke_token(issued.info.token_id)
        with pytest.raises(AuthenticationError):
            submission.result()
    runs = testbed.alliance.connect(REQUESTER).list_runs()
    assert proposal.key not in [run.status.title for run in runs]
