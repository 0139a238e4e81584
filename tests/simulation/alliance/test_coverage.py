"""A revocation, a removal from the roster or an expiry stops each flow that it covers."""

import asyncio
from dataclasses import replace
from unittest import mock

import pytest

from consentry.consent.messages import DeleteDerivedData
from consentry.consent.permits.open_permits import PERMIT_GROUP
from consentry.ledger.interface import Record
from consentry.model.encoding import encode
from consentry.model.errors import NotFoundError, RefusalReason, RefusedError, UnavailableError
from consentry.model.identity import User
from consentry.model.membership import RosterChange
from consentry.wire.consent import Scope
from consentry.wire.records import ROSTER_PREFIX, RosterVersion, get_sequence_key
from tests.simulation.alliance.test_delegation import submit_draft
from tests.simulation.alliance.test_escrow_work import slow_computations
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.scenarios import SCOPE, delay_requests, start_workload
from tests.support.simulator.alliance.storage import FakeStorage
from tests.support.simulator.alliance.users import ANALYST, OFFICER
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

ADMIN = User("admin", frozenset({"admin"}))
ADDED_ESCROW = OWNERS[1]


def get_machine(workload, member):
    return workload.world.list_machines(member)[0]


async def open_fetch(workload, analyst):
    """Return a fetch that has relayed its first chunk, and whose client reads no more."""
    gateway = get_machine(workload, REQUESTER)

    async def read_first_chunk():
        arguments = ANALYST, analyst.status.run_id, workload.random.randbytes(16).hex()
        fetch = await gateway.services.deliveries.open_fetch(*arguments, lambda: None)
        await fetch.read_chunk()
        return fetch

    return await gateway.process.create_task(read_first_chunk())


async def revoke_scope(machine, scope):
    call = machine.services.revocations.revoke(OFFICER, scope, is_in_advance=True)
    return await machine.process.create_task(call)


async def remove_members(machine, *names):
    """Do what the HTTP handler does. Return the unconfirmed permits."""

    async def apply_change():
        change = RosterChange(machine.environment.roster.version, remove=names)
        view = await machine.roster_store.apply_change(ADMIN, change)
        return await machine.services.removals.close_permits(view.version, names)

    return await machine.process.create_task(apply_change())


async def revoke_added_escrow(order):
    async with start_workload(0) as workload:
        officer, owner = workload.officers[OWNERS[0]], get_machine(workload, OWNERS[0])
        await officer.apply_policy(replace(INITIAL_POLICY, trusted_escrows=(ESCROW,)))
        draft = workload.create_draft(escrows=(ESCROW, ADDED_ESCROW))
        analyst = await workload.run_analysis(draft, 0)
        fetch = await open_fetch(workload, analyst)
        await officer.apply_policy(INITIAL_POLICY)
        method_name = "append" if order == "before_marker" else "decide"
        method = getattr(owner.ledger, method_name)

        async def call_late(records, *arguments, **options):
            is_renewal = any(item.key.startswith(("renewal/", "decision/")) for item in records)
            if is_renewal and order != "after_decision":
                await asyncio.sleep(1)
            return await method(records, *arguments, **options)

        with mock.patch.object(owner.ledger, method_name, call_late):
            renewal = asyncio.ensure_future(open_fetch(workload, analyst))
            await asyncio.sleep(0.8)
            await revoke_scope(owner, Scope("escrow", ADDED_ESCROW))
            was_closed = fetch.is_closed
            await asyncio.gather(renewal, return_exceptions=True)
        call = owner.services.listing.get_contract(OFFICER, analyst.status.contract_id)
        info = await owner.process.create_task(call)
        # A renewal that sees the revocation omits the escrow.
        assert info.state == ("revoked" if was_closed else "approved")
        get_machine(workload, REQUESTER).process.run(fetch.close)


@pytest.mark.parametrize("order", ["after_decision", "before_decision", "before_marker"])
def test_revocation_covers_permit_from_before_renewal(order):
    run_simulation(revoke_added_escrow(order))


async def fetch_through_node_with_outdated_roster():
    async with start_workload(0) as workload:
        analyst = await workload.run_analysis(workload.create_draft(), 0)
        owner = get_machine(workload, OWNERS[0])
        with mock.patch.object(owner.roster_store, "_update_roster"):
            change = owner.roster_store.apply_change(ADMIN, RosterChange(0, remove=(REQUESTER,)))
            await owner.process.create_task(change)
        [outcome] = await asyncio.gather(open_fetch(workload, analyst), return_exceptions=True)
        assert isinstance(outcome, UnavailableError)


def test_node_with_outdated_roster_grants_no_permit():
    run_simulation(fetch_through_node_with_outdated_roster())


async def fetch_from_escrow_with_outdated_roster():
    async with start_workload(0) as workload:
        analyst = await workload.run_analysis(workload.create_draft(), 0)
        escrow, gateway = get_machine(workload, ESCROW), get_machine(workload, REQUESTER)
        fetch = await open_fetch(workload, analyst)
        with mock.patch.object(escrow.roster_store, "_update_roster"):
            change = escrow.roster_store.apply_change(ADMIN, RosterChange(0, remove=(REQUESTER,)))
            await escrow.process.create_task(change)
        read = gateway.process.create_task(fetch.read_chunk())
        [outcome] = await asyncio.gather(read, return_exceptions=True)
        assert isinstance(outcome, UnavailableError)
        gateway.process.run(fetch.close)


def test_node_with_outdated_roster_releases_nothing():
    run_simulation(fetch_from_escrow_with_outdated_roster())


LIST_RENEWED = "consent.invalidation.dependents:DependentPermits._list_renewed_contracts"


@pytest.mark.parametrize(
    ("edit", "create_scenario"),
    [
        (
            Edit(LIST_RENEWED, "in decisions.values()", "in ()"),
            lambda: revoke_added_escrow("after_decision"),
        ),
        (
            Edit(LIST_RENEWED, "record.group == RENEWAL_GROUP", "False"),
            lambda: revoke_added_escrow("before_decision"),
        ),
        (
            Edit(
                "consent.approval.renewals:Renewals._decide_renewal", "in added_scopes]", "in ()]"
            ),
            lambda: revoke_added_escrow("before_marker"),
        ),
        (
            Edit("protocol.issuing:guard_permit", "get_next_roster_key(roster)", ""),
            fetch_through_node_with_outdated_roster,
        ),
        (
            Edit("protocol.releasing:verify_release", "get_next_roster_key(release.roster),", ""),
            fetch_from_escrow_with_outdated_roster,
        ),
    ],
)
def test_removed_rule_is_detected(edit, create_scenario):
    with apply_mutation([edit]), pytest.raises(AssertionError):
        run_simulation(create_scenario())


@pytest.mark.parametrize("names", [(REQUESTER,), (ESCROW,), (REQUESTER, ESCROW)])
def test_removal_stops_download(names):
    async def run_scenario():
        async with start_workload(0) as workload:
            analyst = await workload.run_analysis(workload.create_draft(), 0)
            fetch = await open_fetch(workload, analyst)
            assert await remove_members(get_machine(workload, OWNERS[0]), *names) == ()
            assert fetch.is_closed
            with pytest.raises(UnavailableError, match="not in the roster"):
                await open_fetch(workload, analyst)

    run_simulation(run_scenario())


def test_revocation_stops_download_of_removed_members():
    """The node that recorded the removal has not closed its permits."""

    async def run_scenario():
        async with start_workload(0) as workload:
            analyst = await workload.run_analysis(workload.create_draft(), 0)
            fetch, owner = await open_fetch(workload, analyst), get_machine(workload, OWNERS[0])
            change = RosterChange(0, remove=(REQUESTER, ESCROW))
            await owner.process.create_task(owner.roster_store.apply_change(ADMIN, change))
            await revoke_scope(owner, SCOPE)
            assert fetch.is_closed

    run_simulation(run_scenario())


def test_member_stops_a_download_under_the_permit_of_one_that_it_removes():
    async def run_scenario():
        async with start_workload(0) as workload:
            analyst = await workload.run_analysis(workload.create_draft(escrows=(REQUESTER,)), 0)
            fetch = await open_fetch(workload, analyst)
            await remove_members(get_machine(workload, REQUESTER), OWNERS[0])
            assert fetch.is_closed

    run_simulation(run_scenario())
    edit = Edit("consent.invalidation.removals:Removals._stop_local_work", ", *held.approvers", ",")
    with apply_mutation([edit]), pytest.raises(AssertionError):
        run_simulation(run_scenario())


def test_late_copy_of_a_removal_stops_nothing_of_a_member_that_was_added_again():
    async def run_scenario():
        async with start_workload(0) as workload:
            owner = get_machine(workload, OWNERS[0])
            await remove_members(owner, REQUESTER)
            version = RosterVersion(2, tuple(workload.world.members))
            record = Record(get_sequence_key(ROSTER_PREFIX, 2), encode(version), 0.0)
            await owner.process.create_task(owner.ledger.append([record]))
            analyst = await workload.run_analysis(workload.create_draft(), 0)
            fetch = await open_fetch(workload, analyst)
            await owner.process.create_task(owner.services.removals.close_permits(1, [REQUESTER]))
            assert not fetch.is_closed

    run_simulation(run_scenario())


def test_removal_of_silent_owner_and_escrow_ends_the_wait(monkeypatch):
    slow_computations(monkeypatch, 30)

    async def run_scenario():
        async with start_workload(0) as workload:
            await submit_draft(workload)
            await asyncio.sleep(2)
            owner, names = get_machine(workload, OWNERS[0]), (OWNERS[1], ESCROW)
            for name in names:
                get_machine(workload, name).pause()
            [permit] = await remove_members(owner, *names)
            assert (permit.kind, permit.holder) == ("execution", f"{ESCROW}/0")
            revocation = workload.officers[OWNERS[0]].revoke(SCOPE)
            await workload.world.wait_for(revocation, 2, "the revocation")
            for name in names:
                get_machine(workload, name).resume()

    run_simulation(run_scenario())


@pytest.mark.parametrize("is_reading", [False, True])
def test_download_ends_at_expiry(is_reading):
    async def run_scenario():
        async with start_workload(0) as workload:
            analyst = await workload.run_analysis(workload.create_draft(valid_for="3s"), 0)
            fetch, gateway = await open_fetch(workload, analyst), get_machine(workload, REQUESTER)
            await asyncio.sleep(3)
            if is_reading:
                with pytest.raises(RefusedError, match="expired"):
                    await gateway.process.create_task(fetch.read_chunk())
            await asyncio.sleep(12)
            assert fetch.is_closed
            assert not get_machine(workload, OWNERS[0]).ledger.list_open_local(PERMIT_GROUP)

    run_simulation(run_scenario())


async def run_with_purpose(workload, purpose):
    return await workload.run_analysis(workload.create_draft(purpose=purpose), 0)


def store_purposes_as_written():
    """Behave like the releases up to 0.4.0."""
    return mock.patch.object(Scope, "fold_case", lambda scope: scope, create=True)


async def restart_machine(workload, machine):
    await asyncio.sleep(2)
    machine.crash()
    await workload.world.boot_all()
    await asyncio.sleep(0.01)


def test_revocation_matches_purpose_in_any_case():
    async def run_scenario():
        async with start_workload(0) as workload:
            workload.may_reject, workload.row_limits = False, (None,)
            workload.world.counts["revocations"] += 1
            delay_requests(workload, DeleteDerivedData)
            with store_purposes_as_written():
                analysts = [await run_with_purpose(workload, "AML Review")]
            analysts.append(await run_with_purpose(workload, "Aml review"))
            fetches = [await open_fetch(workload, analyst) for analyst in analysts]
            owner = get_machine(workload, OWNERS[0])
            status = await revoke_scope(owner, Scope("purpose", "AML REVIEW"))
            assert status.covered.contract_count == 2
            assert all(fetch.is_closed for fetch in fetches)
            for analyst in analysts:
                with pytest.raises(RefusedError, match="revoked"):
                    await open_fetch(workload, analyst)
            analyst = await run_with_purpose(workload, "aML review")
            assert analyst.status.reason is RefusalReason.REVOKED

    run_simulation(run_scenario())


def test_purpose_revocation_stored_as_written_stays_in_force():
    async def run_scenario():
        async with start_workload(0) as workload:
            workload.may_reject, workload.row_limits = False, (None,)
            workload.world.counts["revocations"] += 1
            owner, officer = get_machine(workload, OWNERS[0]), workload.officers[OWNERS[0]]
            with store_purposes_as_written():
                await revoke_scope(owner, Scope("purpose", "AML Review"))
                await revoke_scope(owner, Scope("purpose", "Research"))
                await officer.reinstate(Scope("purpose", "Research"), 0)
            await restart_machine(workload, owner)
            for purpose in ("AML Review", "aml REVIEW"):
                analyst = await run_with_purpose(workload, purpose)
                assert analyst.status.reason is RefusalReason.REVOKED
            assert (await run_with_purpose(workload, "Research")).status.state == "ready"
            await asyncio.sleep(2)
            listing = owner.services.revocations.list_revocations(OFFICER)
            states = [(s.scope.name, s.state) for s in await owner.process.create_task(listing)]
            assert states == [("aml review", "acknowledged"), ("Research", "reinstated")]
            call = owner.services.revocations.get_status(OFFICER, Scope("purpose", "aml review"))
            reason = (await owner.process.create_task(call)).reason
            assert reason.startswith("the upgrade extended the revocation of purpose AML Review")
            await officer.reinstate(Scope("purpose", "AML Review"), 0)
            await restart_machine(workload, owner)
            assert (await run_with_purpose(workload, "AML Review")).status.state == "ready"

    run_simulation(run_scenario())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the upgrade dates its copy anew")
def test_purpose_revocation_stored_as_written_keeps_its_time():
    async def run_scenario():
        async with start_workload(0) as workload:
            owner, scope = get_machine(workload, OWNERS[0]), Scope("purpose", "Fraud")
            with store_purposes_as_written():
                await revoke_scope(owner, scope)
            await asyncio.sleep(60)
            upgrade_time = owner.environment.get_time()
            await restart_machine(workload, owner)
            call = owner.services.revocations.get_status(OFFICER, scope)
            return (await owner.process.create_task(call)).recorded_at, upgrade_time

    recorded_at, upgrade_time = run_simulation(run_scenario())
    assert recorded_at < upgrade_time - 30


def test_purpose_revocation_stored_as_written_keeps_its_generation():
    async def run_scenario():
        async with start_workload(0) as workload:
            owner, officer = get_machine(workload, OWNERS[0]), workload.officers[OWNERS[0]]
            scope = Scope("purpose", "Fraud")
            analyst = await run_with_purpose(workload, "fraud")
            delay_requests(workload, DeleteDerivedData)
            with store_purposes_as_written():
                await revoke_scope(owner, scope)
                await officer.reinstate(scope, 0)
                await revoke_scope(owner, scope)
            await restart_machine(workload, owner)
            await officer.reinstate(scope, 0)
            call = owner.services.revocations.get_status(OFFICER, scope)
            status = await owner.process.create_task(call)
            assert (status.generation, status.state != "reinstated") == (1, True)
            with pytest.raises(RefusedError, match="revoked"):
                await open_fetch(workload, analyst)

    run_simulation(run_scenario())


def test_retention_of_a_dropped_table_is_a_known_scope():
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.run_analysis(workload.create_draft(), 0)
            owner = get_machine(workload, OWNERS[0])

            def revoke_retention(table):
                call = owner.services.revocations.revoke(OFFICER, Scope("retention", table))
                return owner.process.create_task(call)

            with mock.patch.object(FakeStorage, "list_tables", return_value={}):
                assert (await revoke_retention(TABLES[0])).state == "acknowledged"
                with pytest.raises(NotFoundError):
                    await revoke_retention(TABLES[1])

    run_simulation(run_scenario())
