"""Key rotations and node revocations, with real signatures. A thief signs with a stolen key."""

import asyncio
from random import Random
from unittest import mock

import pytest

from consentry.consent.permits.open_permits import PERMIT_GROUP
from consentry.model.errors import PermissionDeniedError
from consentry.model.identity import User
from consentry.node.member_documents import MemberDocuments
from consentry.node.provisioning import Endpoint, create_member
from tests.simulation.alliance.test_escrow_work import slow_computations
from tests.support.simulator.alliance.alliance import Alliance, AllianceMachine
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.restores import end_hold, get_hold, roll_back, take_snapshot
from tests.support.simulator.alliance.schedule import finish_workload
from tests.support.simulator.alliance.users import Analyst
from tests.support.simulator.alliance.workload import ESCROW, MEMBERS, OWNERS, REQUESTER, Workload
from tests.support.simulator.faults import FaultInjector
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

ADMIN = User("admin", frozenset({"admin"}))
OWNER = OWNERS[0]


class KeyMachine(AllianceMachine):
    def start_services(self):
        with mock.patch(f"{AllianceMachine.__module__}.get_member_key", return_value=bytes(32)):
            super().start_services()
        services = self.services
        self.documents = MemberDocuments(
            services.resources, self.roster_store, services.removals.close_node_permits
        )
        self.documents.start()
        self._load_credentials()

    def install_credentials(self, identity):
        self.identity = identity
        if self.is_serving:
            self.process.run(self._load_credentials)

    def _load_credentials(self):
        keys = self.identity.get_node_secrets(self.node.index)
        self.roster_store.set_provisioned_document(self.identity.info)
        self.signer.replace_keys(keys.signing_key, keys.storage_key)  # Fake steps need one key.


async def start_alliance(seed, node_counts, is_upgrading=False):
    world = Alliance(seed, dict.fromkeys(MEMBERS, 1) | node_counts, KeyMachine)
    world.is_upgrading = is_upgrading
    world.identities = {}
    for index, member in enumerate(world.members):
        endpoints = [Endpoint(f"10.0.0.{node.index}", 1, 2, 3) for node in member.node_ids]
        identity = world.identities[member.name] = create_member(member.name, endpoints)
        world.members[index] = identity.info
        for machine in world.list_machines(member.name):
            machine.identity = identity
    workload = Workload(world)
    await workload.set_up()
    return workload


async def publish_document(world, identity):
    """Return the members that have not confirmed."""

    def publish(machine):
        return machine.documents.publish_document(ADMIN, identity.info, 3.0)

    return (await call_any_node(world, identity.name, publish, 10.0)).unconfirmed_members


async def rotate_keys(world, member, revoked_indexes=()):
    """Do what the command does. A revoked node stands for its replacement."""
    identity = world.identities[member].add_keys(revoked_indexes)
    await publish_document(world, identity)
    for machine in world.list_machines(member):
        machine.install_credentials(identity)
        await asyncio.sleep(0.1 * world.random.random())
    identity = world.identities[member] = identity.retire_keys()
    return await publish_document(world, identity)


async def rotate_under_faults(seed):
    random = Random(seed)
    workload = await start_alliance(seed, {name: random.choice([1, 3, 3, 5]) for name in MEMBERS})
    world = workload.world
    injector = FaultInjector(world, random.choice([400, 2000]))

    async def rotate_later(member):
        await asyncio.sleep(random.choice([0.02, 0.3, 3.0]) * random.random())
        is_revocation = len(world.list_machines(member)) > 1 and random.random() < 0.5
        await rotate_keys(world, member, [0] if is_revocation else [])
        while await publish_document(world, world.identities[member]):
            await asyncio.sleep(1)

    for member in random.sample(MEMBERS, 2):
        workload.start(rotate_later(member))
    workload.start_random_actions()
    await finish_workload(workload, injector)
    await asyncio.sleep(20)
    for machine in world.machines.values():
        assert list(machine.environment.roster) == [i.info for i in world.identities.values()]


@pytest.mark.parametrize("seed", range(12))
def test_rotations_under_faults_keep_the_promises_and_refuse_nothing(seed):
    run_simulation(rotate_under_faults(seed))


async def sign_with_stolen_key(is_rolled_back):
    """The thief approves and permits for `OWNER`. Only the requester verifies its signatures."""
    workload = await start_alliance(0, {OWNER: 3, REQUESTER: 3})
    world = workload.world
    stolen_key = world.identities[OWNER].signing_keys[2]
    snapshot = take_snapshot(world, REQUESTER)
    assert await rotate_keys(world, OWNER, [2]) == ()
    for machine in world.list_machines(OWNER):
        machine.signer.replace_keys(stolen_key, b"")
    if is_rolled_back:
        roll_back(snapshot)
        await asyncio.sleep(10)
        if (await get_hold(world, REQUESTER)).is_held:
            await end_hold(world, REQUESTER)
    analyst = Analyst(world, REQUESTER)
    workload.analysts.append(analyst)
    draft = workload.create_draft(owners=(REQUESTER,), escrows=(REQUESTER,), approvers=(OWNER,))
    await analyst.submit(draft)
    await analyst.refresh_status(30)
    world.require(not analyst.status.is_finished, "P1", "a revoked key has permitted a flow")
    for machine in world.list_machines(OWNER):
        machine.install_credentials(world.identities[OWNER])
    await workload.follow_run(analyst, 1)
    assert analyst.status.state == "ready"


@pytest.mark.parametrize(
    ("is_rolled_back", "edit"),
    [
        (
            False,
            Edit(
                "model.identity:_index_keys",
                '"active" if key.end_version is None else state',
                '"active"',
            ),
        ),
        (
            True,
            Edit(
                "consent.rollback.witnesses:Witnesses.ask_member",
                "await resources.hold.fetch_documents(member)",
                "pass",
            ),
        ),
    ],
    ids=["after_the_acknowledgment", "after_a_rollback_of_the_peer"],
)
def test_revoked_key_permits_nothing(is_rolled_back, edit):
    run_simulation(sign_with_stolen_key(is_rolled_back))
    with apply_mutation([edit]), pytest.raises(Violation, match="revoked key"):
        run_simulation(sign_with_stolen_key(is_rolled_back))


async def revoke_holder_during_execution(computations):
    workload = await start_alliance(0, {ESCROW: 3})
    world, (owner,) = workload.world, workload.world.list_machines(OWNER)
    await Analyst(world, REQUESTER).submit(workload.create_draft())
    await asyncio.sleep(1)
    keys = {record.key for record in owner.ledger.list_open_local(PERMIT_GROUP)}
    holder = computations[-1][0].node
    assert keys
    identity = world.identities[ESCROW].add_keys([holder.index])
    assert await publish_document(world, identity) == ()
    open_keys = keys.intersection(r.key for r in owner.ledger.list_open_local(PERMIT_GROUP))
    world.require(not open_keys, "P2", "a revoked node still holds an execution permit")


def test_member_confirms_only_after_closing_the_executions_of_the_revoked_node(monkeypatch):
    edit = Edit(
        "node.member_documents:MemberDocuments._handle_announcement",
        "await self._close_node_permits(nodes)",
        "pass",
    )
    computations = slow_computations(monkeypatch, 20.0)
    run_simulation(revoke_holder_during_execution(computations))
    with apply_mutation([edit]), pytest.raises(Violation, match="still holds"):
        run_simulation(revoke_holder_during_execution(computations))


def test_paused_member_is_named_until_it_confirms():
    async def run_scenario():
        world = (await start_alliance(0, {OWNER: 3})).world
        (escrow,), (first, second, _) = world.list_machines(ESCROW), world.list_machines(OWNER)
        escrow.pause()
        assert await rotate_keys(world, OWNER, [2]) == (ESCROW,)
        first.crash()  # Another node continues the announcement.
        escrow.resume()
        await asyncio.sleep(30)
        assert second.documents.get_status().unconfirmed_members == ()
        assert escrow.environment.roster.get_member(OWNER) == world.identities[OWNER].info

    run_simulation(run_scenario())


def test_document_of_another_root_is_refused():
    async def run_scenario():
        world = (await start_alliance(0, {})).world
        identity = create_member(OWNER, world.identities[OWNER].endpoints).add_keys()
        with pytest.raises(PermissionDeniedError, match="has not signed"):
            await publish_document(world, identity)
        (owner,), (escrow,) = world.list_machines(OWNER), world.list_machines(ESCROW)
        owner.install_credentials(identity)  # It now announces that document.
        await asyncio.sleep(10)
        assert escrow.environment.roster.get_member(OWNER) == world.identities[OWNER].info

    run_simulation(run_scenario())


def test_peers_adopt_a_flood_of_documents_slowly_and_reach_the_last():
    async def run_scenario():
        world = (await start_alliance(0, {})).world
        (escrow,), identity = world.list_machines(ESCROW), world.identities[OWNER]
        for _ in range(45):
            identity = identity.move_node(0, identity.endpoints[0])
            await publish_document(world, identity)
        assert escrow.environment.roster.version <= 33
        await asyncio.sleep(80)
        assert escrow.environment.roster.get_member(OWNER) == identity.info

    run_simulation(run_scenario())
