"""A member of the test's alliance sends invalid requests with its own keys and the real transport.

Each request must get a clear error and release nothing. bank_03 is requester and escrow.
"""

import asyncio
import secrets
import time
from contextlib import AsyncExitStack
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from consentry.consent.messages import (
    InputRequest,
    ReleaseRequest,
    RequestApproval,
    RequestPermit,
    WithdrawReview,
)
from consentry.engine.service import WorkerEngine
from consentry.escrow.messages import Level, Offer, ProbeEscrow
from consentry.model.encoding import encode
from consentry.model.errors import (
    InvalidContractError,
    InvalidRequestError,
    PermissionDeniedError,
    UnavailableError,
)
from consentry.model.identity import NodeId, Roster
from consentry.node.config import load_config, load_secrets
from consentry.node.roster_store import read_bootstrap_roster
from consentry.runtime.environment import Environment
from consentry.transport.network import TlsTransport
from consentry.transport.tls import TlsIdentity
from consentry.wire.consent import Approval, Attempt, Permit
from consentry.wire.records import PermitSet
from consentry.wire.signing import Signer
from consentry.workers.config import EngineConfig
from tests.support.alliances import TIMEOUT_SECONDS, create_contract, create_policy

OWNERS = ["bank_01", "bank_02"]
OWNER_NODE = NodeId("bank_01", 0)
RUN_ID = "bank_03.run"


class Peer:
    """Stands in for the stopped node of a member."""

    def __init__(self, node_directory, scratch_directory):
        config, keys = load_config(node_directory), load_secrets(node_directory)
        roster = Roster(read_bootstrap_roster(node_directory))
        identity = TlsIdentity(config.member, config.certificate_path, config.key_path, roster)
        self.node = config.node
        self.signer = Signer(config.member, keys.signing_key, roster)
        self.transport = TlsTransport(config.node, roster, identity)
        self.engine = WorkerEngine(
            Environment(config.node, "boot", roster, time.time, Random(0), time.thread_time),
            EngineConfig(
                directory=scratch_directory / "engine",
                blob_directory=scratch_directory,
                certificate_file=config.certificate_path,
                key_file=config.key_path,
                storage_key=keys.storage_key,
                thread_count=1,
                memory_bytes=1 << 30,
                job_count=1,
            ),
        )

    async def call(self, request, member="bank_01"):
        return await self.transport.call(NodeId(member, 0), request, TIMEOUT_SECONDS)

    async def create_attempt(self, contract):
        """Obtain the owners' approvals of `contract`, and return an attempt of this node."""
        signed = self.signer.sign(contract)
        snapshots = {}
        for owner in OWNERS:
            reply = await self.call(RequestApproval(signed, RUN_ID, 0), owner)
            snapshots[owner] = self.signer.verify(reply.approval, Approval).snapshots
        return Attempt(
            kind="execution",
            contract_id=signed.digest,
            run_id=RUN_ID,
            slot=0,
            holder=self.node,
            boot_id="boot",
            nonce=secrets.token_hex(16),
            escrow=self.node.member,
            snapshots=snapshots,
        )

    async def acquire_permits(self, attempt):
        permits = {
            owner: (await self.call(RequestPermit(attempt), owner)).permit for owner in OWNERS
        }
        plan_id = self.signer.verify(permits[OWNERS[0]], Permit).plan_id
        own_permit = Permit(attempt.attempt_id, "own", plan_id=plan_id)
        return {**permits, self.node.member: self.signer.sign(own_permit)}

    async def pull(self, request):
        workspace = self.engine.create_workspace()
        try:
            return await workspace.pull(OWNER_NODE, request)
        finally:
            await workspace.close()


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=4, nodes_per_bank=1, policy=create_policy())


@pytest.fixture(scope="module")
def valid_contract(alliance):
    analyst = alliance.connect("bank_03")
    run = analyst.submit(create_contract(owners=OWNERS, escrows=["bank_03"]))
    assert run.wait(TIMEOUT_SECONDS).state == "ready"
    return analyst.get_contract(run.contract_id).contract


@pytest.fixture
def contract(valid_contract):
    return replace(valid_contract, nonce=secrets.token_hex(16))


@pytest.fixture(scope="module")
def run_coroutine():
    with asyncio.Runner() as runner:
        yield runner.run


@pytest.fixture(scope="module")
def peers(alliance, valid_contract, run_coroutine, tmp_path_factory):
    stack = AsyncExitStack()

    async def start_peer(member):
        alliance.kill_node(member, 0)
        node_directory = Path(alliance.get_node(member, 0).data_directory)
        peer = Peer(node_directory, tmp_path_factory.mktemp(member))
        stack.callback(peer.transport.close)
        await peer.engine.start("127.0.0.1", 0)
        stack.push_async_callback(peer.engine.stop)
        return peer

    yield [run_coroutine(start_peer(member)) for member in ("bank_03", "bank_04")]
    run_coroutine(stack.aclose())


@pytest.fixture
def holder(peers):
    return peers[0]


@pytest.fixture
def outsider(peers):
    return peers[1]


@pytest.fixture
def attempt(holder, contract, run_coroutine):
    return run_coroutine(holder.create_attempt(contract))


@pytest.fixture
def permits(holder, attempt, run_coroutine):
    return run_coroutine(holder.acquire_permits(attempt))


@pytest.fixture
def assert_rejected(alliance, run_coroutine):
    """Return a function that asserts an error, and that the owner logged no new decision."""

    def count_records():
        records = alliance.connect("bank_01", "auditor").iter_audit_records()
        return sum(record.kind in ("approval", "permit", "release") for record in records)

    def check(coroutine, expected_error, expected_message):
        record_count = count_records()
        with pytest.raises(expected_error, match=expected_message):
            run_coroutine(coroutine)
        assert count_records() == record_count

    return check


def encode_request(contract, attempt, permits, fragment_name=None):
    permit_set = encode(PermitSet(attempt, tuple(permits.values())))
    return encode(
        ReleaseRequest(
            permit_set, (InputRequest(fragment_name or contract.flows.fragments[0].name),)
        )
    )


def test_complete_permit_set_releases_the_fragment(
    alliance, holder, contract, attempt, permits, run_coroutine
):
    (part,) = run_coroutine(holder.pull(encode_request(contract, attempt, permits))).parts

    assert part.byte_count > 0
    auditor = alliance.connect("bank_01", "auditor")
    releases = auditor.iter_audit_records(contract_id=attempt.contract_id, kind="release")
    assert [release.destination for release in releases] == ["bank_03"]


def test_permits_that_name_different_plans(holder, contract, attempt, permits, assert_rejected):
    own_permit = holder.signer.sign(Permit(attempt.attempt_id, "own", plan_id="other"))
    request = encode_request(contract, attempt, {**permits, holder.node.member: own_permit})
    assert_rejected(holder.pull(request), PermissionDeniedError, "bank_03 names another plan")


def test_contract_signed_in_the_name_of_another_member(holder, contract, assert_rejected):
    signed = replace(holder.signer.sign(replace(contract, requester="bank_02")), member="bank_02")
    request = RequestApproval(signed, RUN_ID, 0)
    assert_rejected(holder.call(request), PermissionDeniedError, "invalid signature of bank_02")


def test_contract_changed_after_signing(holder, contract, assert_rejected):
    signed = replace(holder.signer.sign(contract), payload=encode(replace(contract, max_runs=9)))
    request = RequestApproval(signed, RUN_ID, 0)
    assert_rejected(holder.call(request), PermissionDeniedError, "invalid signature of bank_03")


def test_contract_sent_by_a_member_other_than_its_requester(
    holder, outsider, contract, assert_rejected
):
    request = RequestApproval(holder.signer.sign(contract), RUN_ID, 0)
    assert_rejected(outsider.call(request), PermissionDeniedError, "sent by bank_04")


@pytest.mark.parametrize(
    "changes",
    [{"aggregates": ("count(*)",)}, {"source_columns": ()}, {"row_filter": "amount > 1e9"}],
    ids=["aggregates", "source_columns", "row_filter"],
)
def test_flows_that_understate_the_sql(holder, contract, assert_rejected, changes):
    plan = replace(contract.flows, fragments=(replace(contract.flows.fragments[0], **changes),))
    request = RequestApproval(holder.signer.sign(replace(contract, flows=plan)), RUN_ID, 0)
    assert_rejected(holder.call(request), InvalidContractError, "exceeds the contract's flows")


def test_contract_that_omits_an_owner_from_its_approvers(holder, contract, assert_rejected):
    signed = holder.signer.sign(replace(contract, approvers=("bank_03", "bank_01")))
    request = RequestApproval(signed, RUN_ID, 0)
    assert_rejected(holder.call(request), InvalidContractError, "lacks 'bank_02'")


def test_oversized_contract(holder, contract, assert_rejected):
    signed = holder.signer.sign(replace(contract, title="x" * (3 << 20)))
    request = RequestApproval(signed, RUN_ID, 0)
    assert_rejected(holder.call(request), InvalidContractError, "the limit is")


def test_review_withdrawn_by_a_member_other_than_the_requester(outsider, attempt, assert_rejected):
    request = WithdrawReview(attempt.contract_id, RUN_ID)
    assert_rejected(outsider.call(request), PermissionDeniedError, "not the requester")


def test_permit_requested_for_another_holder(outsider, attempt, assert_rejected):
    request = RequestPermit(attempt)
    assert_rejected(outsider.call(request), PermissionDeniedError, "is not the holder bank_03/0")


@pytest.mark.parametrize("escrow", ["bank_03", "bank_04"])
def test_permit_requested_by_an_unlisted_escrow(outsider, attempt, assert_rejected, escrow):
    request = RequestPermit(replace(attempt, holder=outsider.node, escrow=escrow))
    assert_rejected(outsider.call(request), PermissionDeniedError, "bank_04 is not (an|the) escrow")


@pytest.mark.parametrize(
    ("changes", "expected_error", "expected_message"),
    [
        ({"snapshots": {"bank_01": {"transactions": "0"}}}, PermissionDeniedError, "did not pin"),
        ({"run_id": "bank_03.other"}, PermissionDeniedError, "belongs to another run"),
        ({"slot": 1}, UnavailableError, "has not approved run"),
    ],
    ids=["snapshots", "run", "slot"],
)
def test_permit_requested_outside_the_approval(
    holder, attempt, assert_rejected, changes, expected_error, expected_message
):
    request = RequestPermit(replace(attempt, **changes))
    assert_rejected(holder.call(request), expected_error, expected_message)


@pytest.mark.parametrize("member", ["bank_01", "bank_02", "bank_03"])
def test_incomplete_permit_set(holder, contract, attempt, permits, assert_rejected, member):
    del permits[member]
    request = encode_request(contract, attempt, permits)
    assert_rejected(holder.pull(request), PermissionDeniedError, f"lacks a permit of {member}")


def test_permit_with_a_forged_signature(holder, contract, attempt, permits, assert_rejected):
    permits["bank_02"] = replace(permits["bank_03"], member="bank_02")
    request = encode_request(contract, attempt, permits)
    assert_rejected(holder.pull(request), PermissionDeniedError, "invalid signature of bank_02")


def test_permit_of_another_attempt(
    holder, contract, attempt, permits, assert_rejected, run_coroutine
):
    other_permits = run_coroutine(holder.acquire_permits(replace(attempt, nonce="other")))
    permits["bank_02"] = other_permits["bank_02"]
    request = encode_request(contract, attempt, permits)
    assert_rejected(holder.pull(request), PermissionDeniedError, "bank_02 names another attempt")


def test_permit_set_of_another_holder(
    holder, outsider, contract, attempt, permits, assert_rejected, run_coroutine
):
    request = encode_request(contract, attempt, permits)
    run_coroutine(holder.pull(request))  # The owner now has the verified set in its cache
    assert_rejected(outsider.pull(request), PermissionDeniedError, "is not the holder bank_03/0")


def test_fragment_outside_the_contract(holder, contract, attempt, permits, assert_rejected):
    request = encode_request(contract, attempt, permits, "accounts")
    assert_rejected(holder.pull(request), PermissionDeniedError, "has no flow 'accounts'")


def test_malformed_release_request(holder, assert_rejected):
    assert_rejected(holder.pull(b"\xc1"), InvalidRequestError, "malformed stream request")


def test_escrow_reports_its_load_only_to_members_that_it_hosts(
    alliance, holder, outsider, run_coroutine
):
    officer, probe = (
        alliance.connect("bank_02", "officer"),
        ProbeEscrow("", RUN_ID, (), False, True),
    )
    officer.apply_policy(create_policy(host_for=["bank_03"]))
    try:
        offers = Offer(Level.IDLE, 0), Offer(Level.SATURATED, 0)  # By this machine's other work
        assert run_coroutine(holder.call(probe, "bank_02")) in offers
        with pytest.raises(PermissionDeniedError, match="not hosted"):
            run_coroutine(outsider.call(probe, "bank_02"))
    finally:
        officer.apply_policy(create_policy())
