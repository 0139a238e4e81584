"""Member documents that are concurrent, outdated, or signed from a restored `identity.json`."""

import asyncio
from functools import partial

import pytest

from consentry.consent.invalidation import revocations
from consentry.consent.rollback.witness_keeper import StoreWitness
from consentry.model.membership import RosterChange, RosterEntry, compute_member_fingerprint
from consentry.node.member_documents import AnnounceDocument
from consentry.node.provisioning import create_member
from consentry.node.roster_store import RosterStore
from consentry.wire.consent import Scope
from consentry.wire.records import ROSTER_PREFIX
from tests.simulation.alliance.test_witnessed_revocations import (
    TABLE_SCOPE,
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
    force_recovery,
    get_hold,
    roll_back,
    take_snapshot,
)
from tests.support.simulator.alliance.workload import ESCROW
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation


async def change_roster(world, member, add=(), remove=()):
    entries = tuple(RosterEntry(item, compute_member_fingerprint(item)) for item in add)

    async def apply_change(machine):
        version = (await machine.roster_store.get_roster()).version
        await machine.roster_store.apply_change(ADMIN, RosterChange(version, entries, remove))

    await call_any_node(world, member, apply_change)


def get_document(world, member, name):
    return world.list_machines(member)[0].environment.roster.get_member(name)


@pytest.mark.parametrize("is_one_change", [False, True])
def test_old_file_of_a_former_member_revives_no_key(is_one_change):
    async def run_scenario():
        world = (await start_alliance(0, {OWNER: 3, ESCROW: 3})).world
        first_file = world.identities[OWNER].info
        assert await rotate_keys(world, OWNER, [2]) == ()
        documents = []
        for machine in world.list_machines(ESCROW):
            roster = machine.environment.roster
            roster.add_listener(partial(documents.extend, roster))
        if not is_one_change:
            await change_roster(world, ESCROW, remove=(OWNER,))
        await change_roster(world, ESCROW, [first_file], (OWNER,) * is_one_change)
        assert {item for item in documents if item.name == OWNER} == {world.identities[OWNER].info}

    run_simulation(run_scenario())


@pytest.mark.parametrize("is_restored", [False, True], ids=["from_the_ledger", "from_peers"])
def test_outdated_entry_is_replaced(monkeypatch, is_restored):
    """Release 0.6.0 recorded such an entry, and a member that has lost its ledger still does."""

    async def run_scenario():
        world = (await start_alliance(0, {OWNER: 3, ESCROW: 3})).world
        first_file = world.identities[OWNER].info
        if is_restored:
            await change_roster(world, ESCROW, remove=(OWNER,))
            snapshot = take_snapshot(world, ESCROW)
            await change_roster(world, ESCROW, [first_file])
        assert await rotate_keys(world, OWNER, [2]) == ()
        if is_restored:
            await force_recovery(snapshot)
            await asyncio.sleep(10)
            for machine in world.list_machines(OWNER):
                machine.crash()
            await change_roster(world, ESCROW, [first_file])
        else:
            with monkeypatch.context() as patch:
                patch.setattr(RosterStore, "_get_latest_document", lambda _, document: document)
                await change_roster(world, ESCROW, [first_file], (OWNER,))
                assert get_document(world, ESCROW, OWNER) == first_file
            world.list_machines(ESCROW)[1].crash()
            await world.boot_all()
        await asyncio.sleep(10)
        roster = world.list_machines(ESCROW)[1].environment.roster
        assert roster.get_member(OWNER) == world.identities[OWNER].info

    run_simulation(run_scenario())


async def announce_diverged_document(move_count):
    world = (await start_alliance(0, {OWNER: 3})).world
    identity, (first, *_) = world.identities[OWNER], world.list_machines(OWNER)
    assert await rotate_keys(world, OWNER, [2]) == ()
    for _ in range(move_count):
        identity = identity.move_node(0, identity.endpoints[0])
    (escrow,) = world.list_machines(ESCROW)

    async def announce():
        await first.transport.call(escrow.node, AnnounceDocument(identity.info, 1), 5.0)

    (outcome,) = await asyncio.gather(first.process.create_task(announce()), return_exceptions=True)
    keys = get_document(world, ESCROW, OWNER).keys
    world.require(any(key.is_revoked for key in keys), "P1", "a revoked key is active again")
    assert "outdated identity.json" in str(outcome)


@pytest.mark.parametrize("move_count", [2, 3], ids=["same_version", "later_version"])
def test_peer_refuses_a_document_that_drops_a_revocation(move_count):
    run_simulation(announce_diverged_document(move_count))


def test_comparing_only_versions_revives_a_revoked_key():
    edit = Edit("model.membership:is_successor", "in previous.list_keys()", "in ()")
    with apply_mutation([edit]), pytest.raises(Violation, match="active again"):
        run_simulation(announce_diverged_document(3))


async def lose_revocation_of_stolen_node(is_forced):
    """Node 0 sends every witness. It is revoked after the loss, or just before the rollback."""
    workload = await start_alliance(0, {OWNER: 3})
    world, machines = workload.world, workload.world.list_machines(OWNER)
    await asyncio.sleep(100)
    snapshot = take_snapshot(world, OWNER)
    others = [machine.node for machine in machines[1:]]
    world.network.get_extra_delay = lambda source, _, request, is_reply: (
        1e6 if isinstance(request, StoreWitness) and source in others else 0.0
    )
    await workload.officers[OWNER].revoke(TABLE_SCOPE)
    await machines[0].process.create_task(machines[0].services.witnesses.publish())
    await asyncio.sleep(5)
    world.network.get_extra_delay = None
    machines[0].crash()
    identity = world.identities[OWNER] = world.identities[OWNER].add_keys([0])
    if not is_forced:
        await publish_document(world, identity)
        await asyncio.sleep(1)
    for machine in machines:
        machine.identity = identity
    if is_forced:
        await force_recovery(snapshot)
    else:
        roll_back(snapshot)
    await asyncio.sleep(10)
    if (await get_hold(world, OWNER)).is_held:
        await end_hold(world, OWNER)
    await require_refusal(workload)


@pytest.mark.parametrize("is_forced", [False, True], ids=["rollback", "end_recovery"])
def test_revoking_a_node_loses_no_revocation_that_it_had_witnessed(is_forced):
    run_simulation(lose_revocation_of_stolen_node(is_forced))


def test_ignoring_the_lists_of_a_revoked_node_loses_a_revocation():
    edit = Edit(
        "consent.rollback.witnessed_revocations:restore_revocations",
        "for entry in entries:",
        "for entry in entries * (resources.environment.roster.find_key("
        "signed.member, signed.signature[64:])[1] != 'revoked'):",
    )
    with apply_mutation([edit]), pytest.raises(Violation, match=r"P[1235]"):
        run_simulation(lose_revocation_of_stolen_node(is_forced=True))


def test_concurrent_announcements_share_few_roster_versions(monkeypatch):
    member_count = 36

    async def run_scenario():
        world = (await start_alliance(0, {ESCROW: 5})).world
        endpoints, machines = world.identities[OWNER].endpoints, world.list_machines(ESCROW)
        identities = [create_member(f"peer_{index}", endpoints) for index in range(member_count)]
        await change_roster(world, ESCROW, [identity.info for identity in identities])
        proposals = []

        def count_proposals(machine):
            decide = machine.ledger.decide

            def decide_and_count(records, *arguments):
                proposals.extend(item for item in records if item.key.startswith(ROSTER_PREFIX))
                return decide(records, *arguments)

            monkeypatch.setattr(machine.ledger, "decide", decide_and_count)

        async def announce(document, delay_seconds):
            await asyncio.sleep(delay_seconds)
            peer = type("Peer", (), {"member": document.name})
            await machines[0].documents._handle_announcement(peer, AnnounceDocument(document, 1))

        for machine in machines:
            count_proposals(machine)
        documents = [identity.add_keys().info for identity in identities]
        for interval_seconds, proposal_count_max in ((0.1, 4), (0.0, 0)):  # Then repetitions
            proposals.clear()
            calls = (announce(item, i * interval_seconds) for i, item in enumerate(documents))
            await asyncio.gather(*map(machines[0].process.create_task, calls))
            assert len(proposals) <= proposal_count_max
            for machine in machines:
                assert set(documents) <= set(machine.environment.roster)

    run_simulation(run_scenario())


async def lose_revocation_of_earlier_release(monkeypatch):
    workload = await start_alliance(0, {OWNER: 3})
    world, officer = workload.world, workload.officers[OWNER]
    snapshot = take_snapshot(world, OWNER)
    with monkeypatch.context() as patch:
        patch.setattr(revocations, "create_entry_records", lambda _: [])
        await officer.reinstate(SCOPE, await officer.revoke(SCOPE))
        await officer.revoke(TABLE_SCOPE)
        await asyncio.sleep(10)
    await officer.revoke(Scope("escrow", OWNER))
    await restart_member(world)
    await force_recovery(snapshot)
    await asyncio.sleep(5)
    restored = (await get_hold(world, OWNER)).restored_revocations
    world.require(restored == (f"escrow {OWNER}", str(TABLE_SCOPE)), "P2", "a revocation was lost")


def test_witnesses_list_the_revocations_of_earlier_releases(monkeypatch):
    run_simulation(lose_revocation_of_earlier_release(monkeypatch))
    edit = Edit("node.migrations:migrate_unlisted_revocations", "if entries:", "if False:")
    with apply_mutation([edit]), pytest.raises(Violation, match="was lost"):
        run_simulation(lose_revocation_of_earlier_release(monkeypatch))


def test_members_that_cannot_reach_each_other_get_their_documents_from_a_third():
    """The simulator has no addresses, so cut links stand for two members that have both moved."""

    async def run_scenario():
        world = (await start_alliance(0, {})).world
        await asyncio.sleep(60)  # Each member also fetches all documents once after its start.
        [first], [second] = world.list_machines(OWNER), world.list_machines(ESCROW)
        world.network.cut_links |= {(first.node, second.node), (second.node, first.node)}
        identities = [world.identities[name].add_keys(()) for name in (OWNER, ESCROW)]
        await asyncio.gather(*(publish_document(world, identity) for identity in identities))
        await asyncio.sleep(120)
        assert get_document(world, ESCROW, OWNER) == identities[0].info
        assert get_document(world, OWNER, ESCROW) == identities[1].info

    run_simulation(run_scenario())
