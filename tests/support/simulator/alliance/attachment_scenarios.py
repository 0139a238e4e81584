"""Scenarios with attachments and partitioned results, and the mutations that they detect."""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from consentry.consent.messages import StopAttempts
from consentry.ledger.interface import Record
from consentry.model.encoding import encode
from consentry.model.errors import InvalidContractError, RefusedError
from consentry.wire.attachments import AttachmentDraft, FrameInfo, StoredFrame, get_frame_key
from consentry.wire.consent import Scope
from consentry.wire.contract import Conditions, DeliveryTerms
from consentry.wire.storage import Blob
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.data import FRAME_ID, TABLES
from tests.support.simulator.alliance.escrow_mutations import group_mutations
from tests.support.simulator.alliance.planner import COLUMNS
from tests.support.simulator.alliance.scenarios import delay_requests, pause_machine, start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit

REVOKER = OWNERS[1]  # No attaching contract reads a table of it
_SQL = "SELECT * FROM alliance.transactions, attached.earlier, attached.frame LIMIT {}"


async def _store_frame(world):
    info = FrameInfo(FRAME_ID, COLUMNS, 1, 2.0**34)
    frame = StoredFrame(info, ANALYST.name, Blob(FRAME_ID, 1, ""))
    world.storages[REQUESTER].blob_holders[FRAME_ID] = [
        machine.node for machine in world.list_machines(REQUESTER)
    ]
    record = Record(get_frame_key(FRAME_ID), encode(frame), 0.0)
    await call_any_node(world, REQUESTER, lambda machine: machine.ledger.decide([record]))


async def _run_attaching(workload, origin, row_count=3, **fields):
    """Return the analyst of a run that reads `origin` and a frame, or None if it is not started."""
    await _store_frame(workload.world)
    attachments = {
        "earlier": AttachmentDraft(run_id=origin.status.run_id),
        "frame": AttachmentDraft(FRAME_ID),
    }
    draft = workload.create_draft(owners=OWNERS[:1], attachments=attachments, **fields)
    with suppress(InvalidContractError, RefusedError):
        return await workload.run_analysis(replace(draft, sql=_SQL.format(row_count)), 2)
    workload.analysts.pop()


async def revoke_attached_run(seed):
    """The revocation races with the frame's release, the job and the deliveries of two runs."""
    async with start_workload(seed) as workload:
        random, revocations = workload.random, []
        origin = await workload.run_analysis(workload.create_draft())
        scope = Scope("contract", origin.status.contract_id)

        def start_revocation(machines):
            workload.disturb(machines[-1:])
            revocations.append(workload.start(workload.officers[REVOKER].revoke(scope)))

        event = random.choice(["Permit", "frame", "compute", "read", "write"])
        workload.add_trigger(event, random.randint(1, 2), start_revocation)
        second = await _run_attaching(workload, origin)
        if second and second.status.state == "ready":
            third = await _run_attaching(workload, second) or second
            await asyncio.gather(*revocations)
            await third.fetch_result(REQUESTER)


async def revoke_frame_without_holder(seed):
    """The holder learns of the revocation late, so only a fence stops the frame's sender."""
    async with start_workload(seed) as workload:
        origin = await workload.run_analysis(workload.create_draft())
        delay_requests(workload, StopAttempts, seconds=2.5)

        def revoke(machines):
            pause_machine(workload, machines[0], 1.5)
            scope = Scope("contract", origin.status.contract_id)
            workload.start(workload.officers[REVOKER].revoke(scope))

        workload.add_trigger("frame", 1, revoke)
        await _run_attaching(workload, origin)


async def purge_behind_attached_run(seed):
    async with start_workload(seed) as workload:
        origin = await workload.run_analysis(workload.create_draft())
        second = await _run_attaching(workload, origin)
        assert second.status.state == "ready"
        await workload.purge_table(REVOKER, TABLES[0])
        await _run_attaching(workload, workload.random.choice([origin, second]))


async def widen_attached_run(seed):
    """Each contract asks for more than its attached run allows."""
    async with start_workload(seed) as workload:
        workload.may_reject = False  # The origin's own condition sends it to review
        recipients = (REQUESTER, REVOKER)
        fields = {"recipients": recipients, "deliver": DeliveryTerms("account_id")}
        draft = workload.create_draft(conditions=Conditions(3), **fields)
        origin = await workload.run_analysis(draft, 4)
        assert (await _run_attaching(workload, origin)).status.state == "ready"
        for fields in [{"purpose": "audit"}, {"recipients": recipients}, {"row_count": 10}]:
            await _run_attaching(workload, origin, **fields)


ATTACHMENT_SCENARIOS = (
    revoke_attached_run,
    revoke_frame_without_holder,
    purge_behind_attached_run,
    widen_attached_run,
)

_TERMS = "protocol.attaching:find_widened_term"
MUTATIONS = {
    **group_mutations(
        revoke_attached_run,
        attached_run_is_no_origin=[
            Edit("escrow.jobs:Jobs._execute_graph", "*attached.origins.values(),", "*(),")
        ],
    ),
    **group_mutations(
        revoke_frame_without_holder,
        frame_sender_not_fenced=[
            Edit(
                "protocol.closing:Closing.set_contract",
                "in contract.senders if",
                "in contract.owners if",
            )
        ],
    ),
    **group_mutations(
        purge_behind_attached_run,
        attached_snapshots_not_pinned=[
            Edit("consent.approval.attached_pins:list_attached_tables", "tables.values()", "()")
        ],
    ),
    **group_mutations(
        widen_attached_run,
        attached_run_for_another_purpose=[
            Edit(_TERMS, "contract.purpose != terms.purpose", "False")
        ],
        attached_partition_for_another_member=[Edit(_TERMS, "terms.is_partitioned", "False")],
        attached_conditions_dropped=[
            Edit("protocol.issuing:decide_permit", "added.merge(replace(carried, pre=()))", "added")
        ],
        partition_of_another_member=[
            Edit(
                "escrow.results:ResultSender._handle_open",
                "get_partition(peer.member)",
                "get_partition(min(result.partitions, default=''))",
            )
        ],
    ),
}
