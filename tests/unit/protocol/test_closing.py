"""Which evidence closes a permit."""

from itertools import combinations

import pytest
from nacl.signing import SigningKey

from consentry.model.errors import PermissionDeniedError
from consentry.model.identity import MemberInfo, NodeId, Roster
from consentry.protocol.closing import Closing, Evidence, find_route, get_return_evidence
from consentry.wire.consent import Attempt, DeliveryEnd, FenceReceipt
from consentry.wire.signing import Signer

ESCROW_NODE, GATEWAY = NodeId("escrow", 0), NodeId("requester", 0)
ALL_EVIDENCE_SETS = [
    set(items) for count in range(len(Evidence) + 1) for items in combinations(Evidence, count)
]


def create_attempt(kind):
    return Attempt(
        kind=kind,
        contract_id="contract",
        run_id="run",
        slot=0,
        holder=ESCROW_NODE if kind == "execution" else GATEWAY,
        boot_id="boot",
        nonce="nonce",
        escrow="escrow",
    )


def list_closing_sets(kind):
    closing_sets = [evidence for evidence in ALL_EVIDENCE_SETS if find_route(kind, evidence)]
    assert closing_sets
    return closing_sets


def test_execution_closes_only_once_its_holder_or_every_sender_has_stopped():
    silent_escrow = {
        Evidence.ESCROW_ONLY_RECEIVES,
        Evidence.ESCROW_STOPPED,
        Evidence.ESCROW_REMOVED,
    }
    silent_owners = {Evidence.OWNERS_STOPPED, Evidence.REMAINING_OWNERS_STOPPED}
    for evidence in list_closing_sets("execution"):
        has_no_sender = evidence & silent_owners and evidence & silent_escrow
        assert Evidence.HOLDER_STOPPED in evidence or has_no_sender


def test_delivery_closes_only_on_evidence_about_both_hops():
    first_hop = {Evidence.ESCROW_FENCED, Evidence.ESCROW_STOPPED, Evidence.ESCROW_REMOVED}
    last_hop = {
        Evidence.HOLDER_STOPPED,
        Evidence.NOTHING_RELEASED,
        Evidence.CLIENT_CONFIRMED,
        Evidence.GATEWAY_ABANDONED,
    }
    for evidence in list_closing_sets("delivery"):
        assert evidence & first_hop
        assert evidence & last_hop


@pytest.mark.parametrize(
    ("released", "open_senders", "other_evidence", "expected_route"),
    [
        pytest.param(False, (), set(), "fence", id="nothing_released"),
        pytest.param(True, (), set(), None, id="gateway_may_hold_bytes"),
        pytest.param(True, (), {Evidence.CLIENT_CONFIRMED}, "receipt", id="receipt"),
        pytest.param(True, (ESCROW_NODE,), {Evidence.CLIENT_CONFIRMED}, None, id="open_sender"),
        pytest.param(True, (ESCROW_NODE,), {Evidence.HOLDER_STOPPED}, "holder", id="reset"),
    ],
)
def test_fence_receipt_of_a_delivery(released, open_senders, other_evidence, expected_route):
    closing = Closing(create_attempt("delivery"), set(other_evidence))
    closing.add_fence_receipt("escrow", FenceReceipt("attempt", released, open_senders))
    assert find_route("delivery", closing.evidence) == expected_route


@pytest.mark.parametrize(
    ("kind", "caller"), [("execution", NodeId("escrow", 1)), ("delivery", GATEWAY)]
)
def test_return_by_an_untrusted_node_is_refused(kind, caller):
    key = SigningKey(bytes(32))
    roster = Roster([MemberInfo(GATEWAY.member, "", bytes(key.verify_key), ())])
    signer, attempt = Signer(GATEWAY.member, bytes(key), roster), create_attempt(kind)
    end = signer.sign(DeliveryEnd(attempt.attempt_id))
    with pytest.raises(PermissionDeniedError):
        get_return_evidence(signer, caller, attempt, end)
    assert find_route(kind, get_return_evidence(signer, ESCROW_NODE, attempt, end)) == "holder"
