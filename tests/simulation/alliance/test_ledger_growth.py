"""Witnesses, receipts and purges leave a ledger, and the archive finds them without a scan."""

import asyncio
from unittest import mock

import pytest

from consentry.consent.rollback.witness_keeper import StoreWitness
from consentry.consent.rollback.witnessed_revocations import LIST_COUNT, GetRevocationLists
from consentry.contracts.table_rules import TableChange
from consentry.ledger.archive.reader import ArchiveReader
from consentry.ledger.archive.rule import get_kind, has_archived_kind, is_sequence_prefix
from consentry.ledger.interface import CATALOG_PREFIX
from consentry.ledger.storage.locators import find_tag
from consentry.ledger.storage.store import Store
from consentry.model.encoding import decode
from consentry.wire.storage import TableInfo
from tests.support.record_kinds import list_source_kinds
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.schedule import run_schedule
from tests.support.simulator.alliance.workload import ESCROW, OWNERS
from tests.support.simulator.runner import run_simulation

OWNER = OWNERS[0]


def list_local_lists(machine):
    records = machine.ledger.list_records_local("peer_revocations", "")
    return [record for record in records if OWNER in record.key]


@pytest.mark.parametrize("has_backlog", [False, True])
def test_peer_keeps_only_the_revocation_lists_that_it_can_return(has_backlog):
    async def run_scenario():
        async with start_workload(0, [ESCROW]) as workload:
            world, lists = workload.world, []
            [owner], keepers = world.list_machines(OWNER), world.list_machines(ESCROW)
            await workload.officers[OWNER].revoke(SCOPE)

            def record_list(caller, callee, request):
                if isinstance(request, StoreWitness) and caller.member == OWNER:
                    lists.append(request.revocations)

            async def publish_witnesses(count):  # As after each upsert
                for _ in range(count):
                    await owner.process.create_task(owner.services.witnesses.publish())
                    await asyncio.sleep(1)

            world.network.request_observers.append(record_list)
            with mock.patch(  # As a node of version 6 does
                "consentry.consent.rollback.witness_keeper.LIST_COUNT",
                1000 if has_backlog else LIST_COUNT,
            ):
                await publish_witnesses(30)
            await publish_witnesses(1)
            reply = await owner.process.run(
                owner.transport.call, keepers[0].node, GetRevocationLists()
            )
            assert list(reply) == list(dict.fromkeys(lists[::-1]))[:LIST_COUNT]
            await asyncio.sleep(5)
            assert [len(list_local_lists(keeper)) for keeper in keepers] == [LIST_COUNT] * 3

    run_simulation(run_scenario())


@pytest.mark.parametrize("is_escrow_down", [False, True])
def test_purge_stores_only_the_snapshots_since_the_previous_one(is_escrow_down):
    async def run_scenario():
        async with start_workload(0) as workload:
            [owner], [escrow] = map(workload.world.list_machines, (OWNER, ESCROW))
            await workload.run_analysis(workload.create_draft())
            snapshot_ids = [f"earlier.{index}" for index in range(102)]
            for count in (100, 101, 102):
                if is_escrow_down and count == 102:
                    escrow.crash()
                change = TableChange(TableInfo("earlier", (), f"earlier.{count}", 1, 1, 0.0, ""), 1)
                purge = owner.services.erasures.complete_purge(change, snapshot_ids[:count])
                await owner.process.create_task(purge)
            records = owner.ledger.list_open_local("pending_erasure")
            await workload.world.boot_all()
            return [len(decode(record.value, dict)["snapshot_ids"]) for record in records]

    assert run_simulation(run_scenario()) == [100, 1, 1, *([102] if is_escrow_down else [])]


def test_schedules_store_only_known_kinds_and_read_no_whole_kind_from_the_archive():
    kinds, prefixes = set(), set()
    store_records = Store.store_records

    def record_kinds(store, records):
        kinds.update(get_kind(record.key) for record in records)
        store_records(store, records)

    with (
        mock.patch.object(Store, "store_records", record_kinds),
        mock.patch.object(ArchiveReader, "find_last_key", lambda _, prefix: prefixes.add(prefix)),
    ):
        for seed in range(6):
            run_simulation(run_schedule(seed))
    assert len(kinds) > 40
    assert kinds <= list_source_kinds()
    archived = filter(has_archived_kind, prefixes - {CATALOG_PREFIX})
    assert [p for p in archived if find_tag(p) is None and not is_sequence_prefix(p)] == []
