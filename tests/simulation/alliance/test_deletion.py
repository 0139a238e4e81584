"""A revocation and the deletions after it finish although single steps fail."""

import asyncio

import pytest

from consentry.consent.messages import DELETIONS_PER_APPROVER_MAX, DeleteDerivedData, ReturnPermits
from consentry.consent.permits.closing import PermitCloser
from consentry.consent.scopes import REVOCATION_GROUP
from consentry.escrow.store.object_store import ObjectStore
from consentry.escrow.store.objects import SAVED_STEP_GROUP, get_result_key
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.encoding import decode, encode
from consentry.model.errors import RefusedError, UnavailableError
from consentry.wire.consent import DeletionReceipt
from consentry.wire.contract import ReuseDraft
from consentry.wire.operations import EvictionRequest
from consentry.wire.records import ScopeGeneration, ScopeRecord
from consentry.wire.signing import Signed, decode_document
from tests.support.simulator.alliance.scenarios import SCOPE, delay_requests, start_workload
from tests.support.simulator.alliance.storage import FakeStorage
from tests.support.simulator.alliance.users import ANALYST, OFFICER
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER, RETAINING_POLICY
from tests.support.simulator.runner import run_simulation


def fail_first_calls(monkeypatch, owner, name, count):
    """Make the coroutine method `name` of the class `owner` fail `count` times."""
    method, errors = getattr(owner, name), [UnavailableError("injected")] * count

    async def call_or_fail(*arguments):
        if errors:
            raise errors.pop()
        return await method(*arguments)

    monkeypatch.setattr(owner, name, call_or_fail)
    return errors


async def list_step_ids(world):
    machine = next(item for item in world.list_machines(ESCROW) if item.is_serving)
    records = await machine.process.create_task(machine.ledger.list_open(SAVED_STEP_GROUP))
    return sorted(record.key.rpartition("/")[2] for record in records)


async def list_receipted_objects(machine):
    records = await machine.process.create_task(
        machine.ledger.list_records("audit", key_prefix="deletion/")
    )
    receipts = [decode_document(decode(item.value, Signed), DeletionReceipt) for item in records]
    return sorted(object_id for receipt in receipts for object_id in receipt.object_ids)


def test_retries_of_a_slow_deletion_do_not_accumulate_at_the_escrow(monkeypatch):
    async def run_scenario():
        async with start_workload(0, [ESCROW]) as workload:
            await workload.run_analysis(workload.create_draft(reuse=ReuseDraft(("joined",), "1h")))
            delete_objects, is_resumed, stores = ObjectStore.delete_objects, asyncio.Event(), []

            async def delete_slowly(store, objects, withdrawal=("", ()), cause=None):
                if withdrawal[0]:
                    stores.append(store)
                    await is_resumed.wait()
                return await delete_objects(store, objects, withdrawal, cause)

            monkeypatch.setattr(ObjectStore, "delete_objects", delete_slowly)
            await workload.officers[OWNERS[0]].revoke(SCOPE)
            await asyncio.sleep(300)
            assert max(map(stores.count, stores)) == DELETIONS_PER_APPROVER_MAX
            assert await list_step_ids(workload.world)
            is_resumed.set()
            await asyncio.sleep(20)
            assert not await list_step_ids(workload.world)

    run_simulation(run_scenario())


@pytest.mark.parametrize("fault", ["lost_reply", "interrupted_deletion"])
def test_retried_deletion_returns_one_receipt_for_each_object(fault, monkeypatch):
    async def run_scenario():
        async with start_workload(0, [ESCROW]) as workload:
            world = workload.world
            await workload.run_analysis(workload.create_draft(reuse=ReuseDraft(("joined",), "1h")))
            object_ids = sorted([*world.derived, *await list_step_ids(world)])
            reply_delays = [1000.0] if fault == "lost_reply" else []
            fail_first_calls(monkeypatch, FakeStorage, "delete", 1 - len(reply_delays))
            world.network.get_extra_delay = lambda _, __, request, is_reply: (
                reply_delays.pop()
                if reply_delays and is_reply and isinstance(request, DeleteDerivedData)
                else 0.0
            )
            await workload.officers[OWNERS[0]].revoke(SCOPE)
            [owner] = world.list_machines(OWNERS[0])
            for seconds in (20, 150):  # Before and after the sweep repeats the request
                await asyncio.sleep(seconds)
                assert await list_receipted_objects(owner) == object_ids
            assert len(object_ids) == 2
            assert len(world.storages[ESCROW].deleted_blob_ids) == 1
            assert not reply_delays

    run_simulation(run_scenario())


@pytest.mark.parametrize("is_caller_waiting", [False, True])
def test_revocation_is_acknowledged_after_its_task_has_failed(is_caller_waiting, monkeypatch):
    async def run_scenario():
        async with start_workload(0) as workload:
            workload.world.slow_work_probability = 0.0
            delay_requests(workload, ReturnPermits, seconds=60.0)
            await workload.run_analysis(workload.create_draft())
            errors = fail_first_calls(monkeypatch, PermitCloser, "close_permits", 3)
            [owner] = workload.world.list_machines(OWNERS[0])
            ledger, revocations = owner.ledger, owner.services.revocations
            workload.world.counts["revocations"] += 1
            if is_caller_waiting:
                call = revocations.revoke(OFFICER, SCOPE, "", 0.9)
                assert (await owner.process.create_task(call)).state == "acknowledged"
            else:
                value = ScopeRecord(ScopeGeneration(SCOPE, 0), OFFICER.name)
                record = Record(value.target.revocation_key, encode(value), 0.0, REVOCATION_GROUP)
                await owner.process.create_task(ledger.append([record]))
                await asyncio.sleep(10)
            assert not errors
            assert ledger.list_open_local(REVOCATION_GROUP) == []

    run_simulation(run_scenario())


def test_hosted_objects_are_listed_by_requester_and_evicted_with_receipts(monkeypatch):
    stores, start = {}, ObjectStore.start

    def start_and_index(store):
        stores[store._resources.member] = store
        start(store)

    monkeypatch.setattr(ObjectStore, "start", start_and_index)

    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.officers[OWNERS[0]].apply_policy(RETAINING_POLICY)
            await workload.run_analysis(workload.create_draft(reuse=ReuseDraft(("joined",), "1h")))
            [escrow], store = workload.world.list_machines(ESCROW), stores[ESCROW]
            call = escrow.process.create_task
            hosted = await call(escrow.services.hosted.list_objects(None, None, 100))
            [requester] = {item.requester for item in hosted}
            objects = await call(store.find_objects(item.object_id for item in hosted))
            assert requester.startswith(f"{REQUESTER}/")
            assert {item.kind for item in objects} == {"result", "intermediate", "retained_input"}
            assert all(item.blob.byte_count for item in objects)

            await call(store.evict_objects(objects))
            await asyncio.sleep(1.0)
            assert await call(escrow.services.hosted.list_objects(None, None, 100)) == []
            assert not escrow.step_store.piece_ids
            for owner in OWNERS:
                expected = [item.blob.blob_id for item in objects if owner in item.snapshots]
                [machine] = workload.world.list_machines(owner)
                assert await list_receipted_objects(machine) == sorted(expected)

    run_simulation(run_scenario())


def test_node_that_has_missed_an_eviction_delivers_nothing(monkeypatch):
    async def keep_blob(*_):
        pass

    async def run_scenario():
        async with start_workload(0, [ESCROW]) as workload:
            world = workload.world
            analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)
            *lagging_machines, machine = world.list_machines(ESCROW)
            monkeypatch.setattr(type(machine.services.resources.blobs), "delete", keep_blob)
            evict = machine.services.hosted.evict_objects
            await machine.process.run(evict, OFFICER, EvictionRequest(requester=REQUESTER))
            for ledger in (item.ledger for item in lagging_machines):
                ledger.get_local = lambda key, get_local=ledger.get_local: (
                    None if key.startswith(CLOSED_PREFIX + get_result_key("")) else get_local(key)
                )
            gateway = world.list_machines(REQUESTER)[0]
            arguments = ANALYST, analyst.status.run_id
            status = await gateway.process.run(
                gateway.services.gateway.get_current_status, *arguments
            )
            assert status.current_state == "result_evicted"
            with pytest.raises(RefusedError, match="evicted"):
                await gateway.process.run(gateway.services.deliveries.fetch_schema, *arguments)

    run_simulation(run_scenario())
