"""Escrows delete every object of a withdrawn approval, also one that no index names."""

import asyncio
from dataclasses import replace
from unittest import mock

import pytest

from consentry.consent.messages import DeleteDerivedData, ListDependencies
from consentry.contracts.table_rules import TableChange
from consentry.escrow.store.object_store import ObjectStore
from consentry.escrow.store.objects import (
    RESULT_GROUP,
    RESULT_TOPIC,
    RETAINED_GROUP,
    SAVED_STEP_GROUP,
)
from consentry.model.errors import UnavailableError
from consentry.wire.consent import Scope
from consentry.wire.contract import ReuseDraft
from tests.simulation.alliance.test_coverage import get_machine, revoke_scope
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.restores import roll_back, take_snapshot
from tests.support.simulator.alliance.scenarios import SCOPE, delay_requests, start_workload
from tests.support.simulator.alliance.users import OFFICER, Analyst
from tests.support.simulator.alliance.workload import (
    ESCROW,
    INITIAL_POLICY,
    OWNERS,
    REQUESTER,
    RETAINING_POLICY,
)
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]
REUSE = ReuseDraft(("joined",), "1h")
REPETITION_SECONDS = 130


def list_objects(workload, groups=(RESULT_GROUP, SAVED_STEP_GROUP, RETAINED_GROUP)):
    ledger = get_machine(workload, ESCROW).ledger
    return [record.key for group in groups for record in ledger.list_open_local(group)]


def test_revocation_deletes_at_an_escrow_that_is_no_longer_trusted():
    async def run_scenario():
        async with start_workload(0) as workload:
            draft = workload.create_draft(escrows=(ESCROW, REQUESTER), reuse=REUSE)
            officer = workload.officers[OWNER]
            await officer.apply_policy(replace(INITIAL_POLICY, trusted_escrows=(ESCROW,)))
            analyst = await workload.run_analysis(draft, 0)
            await officer.apply_policy(replace(INITIAL_POLICY, trusted_escrows=(REQUESTER,)))
            assert not await analyst.fetch_result(REQUESTER)
            assert list_objects(workload)
            await officer.revoke(Scope("escrow", ESCROW))
            await asyncio.sleep(5)
            assert not list_objects(workload)

    run_simulation(run_scenario())


def test_revocation_of_an_expired_origin_deletes_derived_results():
    async def run_scenario():
        async with start_workload(0) as workload:
            draft = workload.create_draft(reuse=ReuseDraft(("joined",), "15s"), valid_for="15s")
            origin = await workload.run_analysis(draft, 0)
            await workload.run_analysis(workload.create_draft(), 0)
            assert workload.world.counts["computations with reuse"]
            await asyncio.sleep(31)
            await workload.officers[OWNER].revoke(Scope("contract", origin.status.contract_id))
            await asyncio.sleep(REPETITION_SECONDS)
            assert not list_objects(workload)

    run_simulation(run_scenario())


def test_revocation_by_another_approver_deletes_inputs_of_an_expired_contract():
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.officers[OWNER].apply_policy(RETAINING_POLICY)
            await workload.run_analysis(workload.create_draft(valid_for="15s"), 0)
            await asyncio.sleep(20)
            assert list_objects(workload, [RETAINED_GROUP])
            await workload.officers[REQUESTER].revoke(SCOPE)
            await asyncio.sleep(REPETITION_SECONDS)
            assert not list_objects(workload)

    run_simulation(run_scenario())


def test_hold_deletes_the_objects_of_forgotten_contracts():
    async def run_scenario():
        async with start_workload(0) as workload:
            owner = get_machine(workload, OWNER)
            await workload.officers[OWNER].apply_policy(RETAINING_POLICY)
            snapshot = take_snapshot(workload.world, OWNER)
            await workload.run_analysis(workload.create_draft(), 0)
            await workload.run_analysis(workload.create_draft(reuse=REUSE), 0)
            await owner.process.create_task(owner.services.witnesses.publish())
            assert len({key.partition("/")[0] for key in list_objects(workload)}) == 3
            roll_back(snapshot)
            await asyncio.sleep(10)
            assert not list_objects(workload)

    run_simulation(run_scenario())


def test_restored_escrow_deletes_its_void_results():
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.run_analysis(workload.create_draft(), 0)
            await asyncio.sleep(2)
            snapshot = take_snapshot(workload.world, ESCROW)
            await workload.officers[OWNER].revoke(SCOPE)
            await asyncio.sleep(2 * REPETITION_SECONDS)
            roll_back(snapshot)
            await asyncio.sleep(1)
            assert list_objects(workload)
            await asyncio.sleep(70)
            assert not list_objects(workload)

    run_simulation(run_scenario())


def test_node_with_a_storage_error_deletes_revoked_inputs_and_steps():
    async def list_files(machine):
        return await machine.engine.steps.list_pieces()

    async def run_scenario(reuse):
        async with start_workload(0, [ESCROW]) as workload:
            await workload.officers[OWNER].apply_policy(RETAINING_POLICY)
            await workload.run_analysis(workload.create_draft(reuse=reuse), 0)
            await asyncio.sleep(5)
            machines = [m for m in workload.world.list_machines(ESCROW) if await list_files(m)]
            machine = machines[0]
            machine.disk.fails_next_sync = True
            await machine.process.create_task(machine.services.witnesses.publish())
            await asyncio.sleep(2)
            assert machine.ledger.get_status().storage_error
            await workload.officers[OWNER].revoke(SCOPE)
            await asyncio.sleep(70)
            assert not await list_files(machine)

    for reuse in (None, REUSE):
        run_simulation(run_scenario(reuse))


def test_escrow_that_left_the_roster_is_reported_and_deletes_on_its_return():
    async def run_scenario():
        async with start_workload(0) as workload:
            owner, members = get_machine(workload, OWNER), workload.world.members
            await workload.run_analysis(workload.create_draft(reuse=REUSE), 0)
            replace_members, call = (
                owner.environment.roster.replace_members,
                owner.process.create_task,
            )
            owner.process.run(replace_members, [item for item in members if item.name != ESCROW])
            assert await call(owner.services.holdings.list_holdings(OFFICER)) == ([], [ESCROW])
            change = TableChange(mock.Mock(snapshot_id="new"), 1)
            change.table.name = TABLES[0]
            change = await call(owner.services.erasures.complete_purge(change, ["old"]))
            assert change.pending_escrows == (ESCROW,)
            await revoke_scope(owner, SCOPE)
            await asyncio.sleep(3 * REPETITION_SECONDS)
            assert list_objects(workload)
            owner.process.run(replace_members, members)
            await asyncio.sleep(40)
            assert not list_objects(workload)

    run_simulation(run_scenario())


@pytest.mark.parametrize("has_crash", [False, True])
def test_objects_that_are_stored_after_their_deletion_are_deleted(has_crash):
    async def run_scenario():
        async with start_workload(0) as workload:
            escrow, delayed_records = get_machine(workload, ESCROW), []
            append = escrow.ledger.append

            async def withhold_result(records, *arguments, **options):
                if any(record.group == RESULT_GROUP for record in records):
                    delayed_records.extend(records)
                    await asyncio.Future()
                await append(records, *arguments, **options)

            with mock.patch.object(escrow.ledger, "append", withhold_result):
                await Analyst(workload.world, REQUESTER).submit(workload.create_draft(reuse=REUSE))
                await asyncio.sleep(5)
            assert delayed_records
            await workload.officers[OWNER].revoke(SCOPE)
            await asyncio.sleep(3 * REPETITION_SECONDS)
            await escrow.process.create_task(append(delayed_records))
            if has_crash:
                escrow.crash()
                await workload.world.boot_all()
            await asyncio.sleep(10)
            assert not list_objects(workload)
            assert workload.world.storages[ESCROW].deleted_blob_ids

    run_simulation(run_scenario())


def test_repeated_deletion_lists_no_results_of_a_contract_that_has_none_left():
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.run_analysis(workload.create_draft(), 0)
            ledger = get_machine(workload, ESCROW).ledger
            with mock.patch.object(ledger, "list_records", wraps=ledger.list_records) as listing:
                await workload.officers[OWNER].revoke(SCOPE)
                await asyncio.sleep(3 * REPETITION_SECONDS)
            topics = [call.args[0] for call in listing.call_args_list if call.kwargs.get("subject")]
            assert topics.count(RESULT_TOPIC) == 1
            assert not list_objects(workload)

    run_simulation(run_scenario())


def test_repeated_deletion_finds_the_results_of_an_interrupted_one_by_contract_and_origin():
    async def run_scenario():
        async with start_workload(0) as workload:
            origin = await workload.run_analysis(workload.create_draft(reuse=REUSE), 0)
            await workload.run_analysis(workload.create_draft(), 0)
            assert workload.world.counts["computations with reuse"]
            failures = [UnavailableError("interrupted")]
            delete_objects = ObjectStore.delete_objects

            async def fail_once(store, objects, *arguments, **options):
                if arguments and failures:
                    raise failures.pop()
                return await delete_objects(store, objects, *arguments, **options)

            with mock.patch.object(ObjectStore, "delete_objects", fail_once):
                await workload.officers[OWNER].revoke(Scope("contract", origin.status.contract_id))
                await asyncio.sleep(3)
            assert not failures
            assert not list_objects(workload)

    run_simulation(run_scenario())


def test_deletions_of_one_sweep_share_one_reconciliation():
    async def run_scenario():
        async with start_workload(0) as workload:
            analysts = [await workload.run_analysis(workload.create_draft(), 0) for _ in range(5)]
            for analyst in analysts:
                await workload.officers[OWNER].revoke(Scope("contract", analyst.status.contract_id))
            delay_requests(workload, DeleteDerivedData, seconds=2)
            requests = []
            workload.world.network.request_observers.append(lambda *item: requests.append(item[2]))
            await asyncio.sleep(3 * REPETITION_SECONDS)
            assert requests.count(ListDependencies("all")) == 1
            assert not get_machine(workload, OWNER).ledger.list_open_local("pending_deletion")

    run_simulation(run_scenario())
