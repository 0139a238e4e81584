"""Expected failures: audit records after the fault of one node."""

import asyncio

import pytest
from msgspec.structs import replace

from consentry.consent.audit.records import RELEASE_PREFIX, create_audit_record, get_closure_key
from consentry.wire.attachments import AttachmentDraft
from consentry.wire.records import AUDIT_TOPIC
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


def list_releases(machine):
    ledger = machine.ledger
    return [
        create_audit_record(record, ledger.get_local(get_closure_key(record)))
        for record in ledger.list_records_local(AUDIT_TOPIC, RELEASE_PREFIX)
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the sender knew the count")
def test_release_of_a_crashed_sender_has_a_byte_count():
    async def run_scenario():
        async with start_workload(0) as workload:
            world, [owner] = workload.world, workload.world.list_machines(OWNERS[0])
            workload.add_trigger("batch", 1, lambda _: world.loop.call_soon(owner.crash))
            analysis = workload.start(
                workload.run_analysis(workload.create_draft(owners=OWNERS[:1]))
            )
            await asyncio.sleep(5)
            await world.boot_all()
            await analysis
            await asyncio.sleep(120)
            return [record.byte_count for record in list_releases(owner)]

    assert None not in run_simulation(run_scenario())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each node fetches the schema")
def test_submission_that_leaves_a_stalled_gateway_delivers_the_attached_schema_once():
    async def run_scenario():
        async with start_workload(0, [REQUESTER]) as workload:
            origin = await workload.run_analysis(workload.create_draft(), 0)
            await asyncio.sleep(5)
            attachments = {"earlier": AttachmentDraft(run_id=origin.status.run_id)}
            draft = replace(
                workload.create_draft(owners=OWNERS[:1], attachments=attachments),
                sql="SELECT * FROM alliance.transactions, attached.earlier LIMIT 3",
            )
            first, second, _ = workload.world.list_machines(REQUESTER)

            def submit_copy(machine):
                call = machine.services.gateway.submit(ANALYST, draft, "key")
                return machine.process.create_task(call)

            workload.add_trigger("Permit", 1, lambda _: first.pause())
            stalled_copy = submit_copy(first)
            await asyncio.sleep(1)
            await submit_copy(second)
            first.resume()
            await asyncio.wait([stalled_copy])
            stalled_copy.exception()
            await asyncio.sleep(30)
            [escrow] = workload.world.list_machines(ESCROW)
            return [record.details["row_filter"] for record in list_releases(escrow)]

    assert run_simulation(run_scenario()).count("false") == 1
