"""Rollbacks whose witnesses have a revoked or lost key, and forged witnesses that resemble them."""

import asyncio

import pytest

from consentry.consent.rollback import witnesses
from consentry.consent.rollback.witness_keeper import GetWitness, StoreWitness, Witness
from consentry.consent.rollback.witness_origin import create_witness
from consentry.model.identity import Roster
from consentry.model.membership import are_diverged
from consentry.node.member_documents import AnnounceDocument, GetDocuments
from consentry.wire.consent import Scope
from consentry.wire.records import ScopeGeneration
from consentry.wire.signing import Signed, Signer
from tests.simulation.alliance.test_witnessed_revocations import (
    TABLE_SCOPE,
    get_state,
    require_refusal,
    restart_member,
)
from tests.simulation.membership.test_keys import (
    ADMIN,
    OWNER,
    publish_document,
    rotate_keys,
    start_alliance,
)
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.restores import (
    SCOPE,
    end_hold,
    get_hold,
    roll_back,
    take_snapshot,
)
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

ASK_MEMBER = "consent.rollback.witnesses:Witnesses.ask_member"
FORGED_TIME = 10**15
ANNOUNCE = "node.member_documents:MemberDocuments._announce"
SKIP_LISTS = Edit(ASK_MEMBER, "has_unverified_witness = True", "pass")
SKIP_HOLD = Edit(ASK_MEMBER, "is_own_witness(resources.signer, signed)", "False")


@pytest.fixture
def witnesses_without_mac(monkeypatch):
    """Create witnesses as release 0.6.0 does."""
    monkeypatch.setattr(witnesses, "create_witness", lambda _, *fields: Witness(*fields))


def list_peer_machines(world):
    return [machine for machine in world.machines.values() if machine.node.member != OWNER]


def replace_peer_handlers(world, request_type, handler):
    for machine in list_peer_machines(world):
        machine.transport.dispatcher._handlers[request_type] = handler


def record_announcements(world):
    """Return a list that receives each document that is announced to a peer."""
    announced = []
    world.network.request_observers.append(
        lambda caller, destination, request: (
            isinstance(request, AnnounceDocument)
            and destination.member != OWNER
            and announced.append(request.document)
        )
    )
    return announced


async def has_revocation(world, scope):
    key = ScopeGeneration(scope, 0).revocation_key
    return bool(await call_any_node(world, OWNER, lambda machine: machine.ledger.read([key])))


def roll_back_with_identity(world, snapshot, identity):
    world.identities[OWNER] = identity
    for machine in snapshot:
        machine.identity = identity
    roll_back(snapshot)


async def roll_back_and_revoke_signer(workload, scope):
    """Node 0 signs every witness of `scope`'s revocation. Its key is revoked after the rollback."""
    world, (signer, *others) = workload.world, workload.world.list_machines(OWNER)
    await asyncio.sleep(100)
    snapshot = take_snapshot(world, OWNER)
    nodes = [machine.node for machine in others]
    world.network.get_extra_delay = lambda source, _, request, is_reply: (
        1e6 if isinstance(request, StoreWitness) and source in nodes else 0.0
    )
    await workload.officers[OWNER].revoke(scope)
    await signer.process.create_task(signer.services.witnesses.publish())
    await asyncio.sleep(5)
    world.network.get_extra_delay = None
    roll_back_with_identity(world, snapshot, world.identities[OWNER].add_keys([0]))
    await asyncio.sleep(10)


async def lose_revocation_with_revoked_key():
    workload = await start_alliance(0, {OWNER: 3})
    await roll_back_and_revoke_signer(workload, TABLE_SCOPE)
    if (await get_hold(workload.world, OWNER)).is_held:
        await end_hold(workload.world, OWNER)
    await require_refusal(workload)


async def lose_revocation_with_lost_key(is_key_id_reused, expects_hold, is_upgrading=False):
    """No peer reports the lost keys, like one on release 0.6.0 that has fetched a later version."""
    workload = await start_alliance(0, {OWNER: 3}, is_upgrading)
    world, identity = workload.world, workload.world.identities[OWNER]
    await asyncio.sleep(100)
    snapshot = take_snapshot(world, OWNER)
    world.network.get_extra_delay = lambda _, destination, request, is_reply: (
        1e6 if isinstance(request, StoreWitness) else 0.0
    )
    assert await rotate_keys(world, OWNER) == ()
    world.network.get_extra_delay = None
    await workload.officers[OWNER].revoke(TABLE_SCOPE)
    await asyncio.sleep(5)
    replace_peer_handlers(world, GetDocuments, lambda *_: ())
    roll_back_with_identity(world, snapshot, identity.add_keys() if is_key_id_reused else identity)
    await asyncio.sleep(10)
    world.require(
        (await get_hold(world, OWNER)).is_held == expects_hold, "P2", "a wrong hold state"
    )
    world.require(await has_revocation(world, TABLE_SCOPE), "P3", "a revocation was lost")


def test_witness_with_revoked_key_restores_revocations():
    run_simulation(lose_revocation_with_revoked_key())
    with apply_mutation([SKIP_LISTS, SKIP_HOLD]), pytest.raises(Violation, match=r"P[1235]"):
        run_simulation(lose_revocation_with_revoked_key())


@pytest.mark.parametrize("is_key_id_reused", [False, True], ids=["unknown_id", "reused_id"])
@pytest.mark.usefixtures("witnesses_without_mac")
def test_witness_with_lost_key_restores_revocations(is_key_id_reused):
    run_simulation(lose_revocation_with_lost_key(is_key_id_reused, expects_hold=False))
    with apply_mutation([SKIP_LISTS]), pytest.raises(Violation, match="was lost"):
        run_simulation(lose_revocation_with_lost_key(is_key_id_reused, expects_hold=False))


@pytest.mark.parametrize("is_key_id_reused", [False, True], ids=["unknown_id", "reused_id"])
def test_witness_with_lost_key_starts_hold(is_key_id_reused):
    run_simulation(lose_revocation_with_lost_key(is_key_id_reused, expects_hold=True))
    with apply_mutation([SKIP_HOLD]), pytest.raises(Violation, match="wrong hold state"):
        run_simulation(lose_revocation_with_lost_key(is_key_id_reused, expects_hold=True))


@pytest.mark.parametrize("has_mac", [True, False])
def test_witness_with_revoked_key_protects_revocation_of_contract(request, has_mac):
    if not has_mac:
        request.getfixturevalue("witnesses_without_mac")

    async def run_scenario():
        workload = await start_alliance(0, {OWNER: 3})
        world, analyst = workload.world, await workload.run_analysis(workload.create_draft())
        scope = Scope("contract", analyst.status.contract_id)
        await roll_back_and_revoke_signer(workload, scope)
        is_held = (await get_hold(world, OWNER)).is_held
        is_revoked = await has_revocation(world, scope)
        world.require(is_held or is_revoked, "P2", "a revocation was lost")

    run_simulation(run_scenario())
    with apply_mutation([SKIP_HOLD]), pytest.raises(Violation, match="was lost"):
        run_simulation(run_scenario())


def forge_witnesses(world, identity, forger):
    """A thief has the revoked key of node 0 and the storage key. A peer has neither."""
    signer = Signer(OWNER, b"p" * 32, Roster([identity.info]))
    if forger == "thief":
        storage_key = world.list_machines(OWNER)[0].signer._storage_key
        signer = Signer(OWNER, identity.signing_keys[0], Roster([identity.info]), b"", storage_key)
    epochs = (FORGED_TIME, 0, FORGED_TIME + 1)
    documents = (
        signer.sign(create_witness(signer, epoch, FORGED_TIME, "0" * 32)) for epoch in epochs
    )
    return tuple(Signed(OWNER, item.payload, item.signature) for item in documents)


async def restart_healthy_member(forger=None, is_upgrading=False):
    workload = await start_alliance(0, {OWNER: 3}, is_upgrading)
    world, officer, identity = (
        workload.world,
        workload.officers[OWNER],
        workload.world.identities[OWNER],
    )
    await officer.reinstate(SCOPE, await officer.revoke(SCOPE))
    for revoked_indexes in ([0], [], [1]):
        assert await rotate_keys(world, OWNER, revoked_indexes) == ()
    if forger is not None:
        replace_peer_handlers(
            world, GetWitness, lambda *_: forge_witnesses(world, identity, forger)
        )
    if forger == "thief" or (forger and is_upgrading):
        await restart_member(world)
        assert 0 < world.list_machines(OWNER)[0].services.resources.hold.epoch < FORGED_TIME
        await end_hold(world, OWNER)
    await restart_member(world)
    world.require(not (await get_hold(world, OWNER)).is_held, "liveness", "a needless hold")
    assert await get_state(world, SCOPE) == "reinstated"
    assert (await workload.run_analysis(workload.create_draft())).status.state == "ready"


def test_revoked_key_starts_no_hold():
    run_simulation(restart_healthy_member())


def test_peer_cannot_forge_witness():
    run_simulation(restart_healthy_member("peer"))
    edit = Edit(ASK_MEMBER, "is_own_witness(resources.signer, signed)", "True")
    with apply_mutation([edit]), pytest.raises(Violation, match="needless hold"):
        run_simulation(restart_healthy_member("peer"))


def test_thief_starts_at_most_one_hold():
    run_simulation(restart_healthy_member("thief"))
    target = "consent.rollback.witnesses:Witnesses._has_started_hold"
    edit = Edit(
        target, "witness.epoch == resources.hold.epoch", "not resources.hold.is_held_locally"
    )
    with apply_mutation([edit]), pytest.raises(Violation, match="needless hold"):
        run_simulation(restart_healthy_member("thief"))


async def rotate_after_undetected_rollback():
    """A peer on release 0.6.0 would adopt any announced document with a later version."""
    workload = await start_alliance(0, {OWNER: 3})
    world, identity = workload.world, workload.world.identities[OWNER]
    await asyncio.sleep(100)
    snapshot = take_snapshot(world, OWNER)
    assert await rotate_keys(world, OWNER, [2]) == ()
    await workload.officers[OWNER].revoke(TABLE_SCOPE)
    await asyncio.sleep(5)
    lost_document, announced = world.identities[OWNER].info, record_announcements(world)
    roll_back_with_identity(world, snapshot, identity.skip_lost_versions().add_keys())
    await asyncio.sleep(10)
    identity = world.identities[OWNER]
    status = await call_any_node(
        world,
        OWNER,
        lambda machine: machine.documents.publish_document(ADMIN, identity.info, 3.0),
        10.0,
    )
    has_diverged = any(are_diverged(document, lost_document) for document in announced)
    world.require(not has_diverged, "P2", "a diverged document was announced")
    assert status.diverged_documents == (lost_document,)
    world.identities[OWNER] = identity.follow_documents(status.diverged_documents)
    await rotate_keys(world, OWNER)
    await asyncio.sleep(100)
    assert await publish_document(world, world.identities[OWNER]) == ()
    await end_hold(world, OWNER)
    await require_refusal(workload)


def test_member_compares_documents_before_each_announcement():
    run_simulation(rotate_after_undetected_rollback())
    edit = Edit(ANNOUNCE, "await self._fetch_documents(member, is_own_only=True)", "pass")
    with apply_mutation([edit]), pytest.raises(Violation, match="was announced"):
        run_simulation(rotate_after_undetected_rollback())


async def replace_document_during_comparison():
    """The merged document passes the comparison that the diverged one's announcement started."""
    world = (await start_alliance(0, {OWNER: 3})).world
    identity, snapshot = world.identities[OWNER], take_snapshot(world, OWNER)
    assert await rotate_keys(world, OWNER, [2]) == ()
    lost_document, announced = world.identities[OWNER].info, record_announcements(world)
    diverged = identity.skip_lost_versions().add_keys()
    world.network.get_extra_delay = lambda _, destination, request, is_reply: (
        4.0
        if isinstance(request, GetDocuments) and destination.member != OWNER and not is_reply
        else 0.0
    )
    roll_back_with_identity(world, snapshot, diverged)
    await asyncio.sleep(2)
    await publish_document(world, diverged.follow_documents([lost_document]).add_keys())
    await asyncio.sleep(10)
    assert announced
    world.require(diverged.info not in announced, "P2", "a diverged document was announced")


def test_replaced_document_is_not_announced():
    run_simulation(replace_document_during_comparison())
    edit = Edit(ANNOUNCE, "get_own_document() != document", "get_own_document() is None")
    with apply_mutation([edit]), pytest.raises(Violation, match="was announced"):
        run_simulation(replace_document_during_comparison())


@pytest.mark.parametrize("is_key_id_reused", [False, True], ids=["unknown_id", "reused_id"])
@pytest.mark.usefixtures("witnesses_without_mac")
def test_witness_of_0_6_0_with_lost_key_starts_hold(is_key_id_reused):
    """A ledger on which that release can run has not finalized the upgrade."""
    options = {"expects_hold": True, "is_upgrading": True}
    run_simulation(lose_revocation_with_lost_key(is_key_id_reused, **options))
    edit = Edit(ASK_MEMBER, "< _WITNESS_MAC_VERSION", "< 0")
    with apply_mutation([edit]), pytest.raises(Violation, match="wrong hold state"):
        run_simulation(lose_revocation_with_lost_key(is_key_id_reused, **options))


@pytest.mark.usefixtures("witnesses_without_mac")
def test_cold_start_during_the_upgrade_starts_no_hold():
    run_simulation(restart_healthy_member(is_upgrading=True))


def test_replayed_forgery_starts_one_hold_during_the_upgrade():
    run_simulation(restart_healthy_member("peer", is_upgrading=True))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only announcements are compared first"
)
def test_peer_cannot_fetch_a_diverged_document():
    """A peer on release 0.6.0 would adopt it, and forget the revocation of node 2's key."""

    async def run_scenario():
        world = (await start_alliance(0, {OWNER: 3})).world
        identity, snapshot = world.identities[OWNER], take_snapshot(world, OWNER)
        await rotate_keys(world, OWNER, [2])
        lost_document = world.identities[OWNER].info
        roll_back_with_identity(world, snapshot, identity.skip_lost_versions().add_keys())
        await asyncio.sleep(10)
        peer, node = list_peer_machines(world)[0], world.list_machines(OWNER)[0].node
        request = GetDocuments({lost_document.verify_key: lost_document.version})
        documents = await peer.process.run(peer.transport.call, node, request)
        return [item for item in documents if are_diverged(item, lost_document)]

    assert run_simulation(run_scenario()) == []
