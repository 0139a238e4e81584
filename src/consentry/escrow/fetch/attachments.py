"""Stages the fragments of attachments, which the escrow evaluates in place of an owner."""

import asyncio
from functools import partial
from itertools import product

from consentry.consent.contracts import Contracts
from consentry.consent.messages import FrameRequest
from consentry.consent.resources.data import BlobResources
from consentry.escrow.admission import format_requester
from consentry.escrow.attempts import Execution
from consentry.escrow.fetch.input_fetcher import pull_from_owner
from consentry.escrow.store.objects import (
    Origin,
    StoredResult,
    get_delivered_key,
    get_result_key,
)
from consentry.ir.graph import Attach, Compute, create_inputs
from consentry.ir.plan import Query
from consentry.ir.scan_sql import format_scan
from consentry.ir.scans import SOURCE_RELATION
from consentry.ledger.interface import CLOSED_PREFIX
from consentry.model.encoding import decode, encode
from consentry.model.errors import NotFoundError, RefusalReason, RefusedError, UnavailableError
from consentry.model.identity import NodeId
from consentry.protocol.attaching import (
    check_attached_result,
    create_attachment_error,
    find_widened_term,
    get_result_terms,
)
from consentry.protocol.releasing import are_origins_permitted
from consentry.runtime.tasks import gather_or_cancel
from consentry.runtime.timings import enter_phase
from consentry.transport.hedging import rank_from_node
from consentry.wire.attachments import AttachedFrame, AttachedRun
from consentry.wire.contract import ReuseTerms
from consentry.workers.interface import (
    AttachedSource,
    Job,
    Partition,
    Relation,
    SpooledInput,
    StagedInput,
    StagedStream,
)


class AttachedInputs:
    """The attachments of one attempt."""

    def __init__(
        self, resources: BlobResources, contracts: Contracts, execution: Execution
    ) -> None:
        self.origins: dict[str, Origin] = {}  # By contract id
        self._resources = resources
        self._contracts = contracts
        self._execution = execution
        self._contract = execution.entry.contract
        self._sources: dict[str, AttachedSource] = {}  # Both by the attachment's name
        self._frames: dict[str, SpooledInput] = {}

    async def open_sources(self) -> None:
        """Check every attached run, even one that the plan does not read. Then pull the frames."""
        await gather_or_cancel(map(self._open_run, self._contract.attached_runs))
        await gather_or_cancel(map(self._pull_frame, self._contract.attached_frames))

    async def stage_fragment(self, task: Attach, memory_bytes: int) -> list[SpooledInput]:
        contract, fragment = self._contract, task.fragment
        source, frame = self._sources[fragment.table], self._frames.get(fragment.table)
        query = Query(task.name, format_scan(fragment.spec), fragment.columns)
        columns = contract.get_attached_columns(fragment.table)
        job = Job(
            task=Compute(task.name, create_inputs(SOURCE_RELATION), (query,)),
            relations=(Relation(SOURCE_RELATION, columns),),
            parameters=contract.parameters,
            inputs=(StagedInput(SOURCE_RELATION, contract.requester, frame),) if frame else (),
            attached=source,
            memory_bytes=memory_bytes,
            requester=format_requester(contract),
        )
        try:
            output = await self._execution.workspace.compute_task(job, Partition(0, 1, ""))
        except UnavailableError:
            if source.result is not None:
                self._resources.blobs.report_corruption(source.result.blob_id)
            raise
        enter_phase("transfer")
        return list(output.parts.values())

    async def _pull_frame(self, frame: AttachedFrame) -> None:
        resources, execution = self._resources, self._execution
        payload = encode(FrameRequest(execution.held.permit_set, frame))

        async def pull_from_node(node: NodeId, stalled: asyncio.Event) -> StagedStream:
            return await execution.workspace.pull(node, payload, stalled=stalled)

        first = execution.held.approvers[self._contract.requester]
        nodes = rank_from_node(resources.transport, first)
        if len(parts := (await pull_from_owner(resources, nodes, pull_from_node)).parts) != 1:
            raise UnavailableError(f"{first.member} sent no rows for {frame.table_name}")
        self._frames[frame.name], self._sources[frame.name] = parts[0], AttachedSource(frame)

    async def _open_run(self, run: AttachedRun) -> None:
        resources, contract = self._resources, self._contract
        key = get_result_key(run.result_id)
        # Only a run's one delivered result counts. Drafting has delivered its schema.
        delivered_key = get_delivered_key(run.contract_id, run.run_id)
        records = await resources.ledger.read([key, CLOSED_PREFIX + key])
        delivered = await resources.find_decided_record(delivered_key)
        create_missing_error = partial(
            RefusedError,
            RefusalReason.INPUT_UNAVAILABLE,
            resources.member,
            f"{resources.member} no longer stores the result of {run.run_id}. Run it again.",
        )
        if set(records) != {key} or not delivered or decode(delivered.value, str) != run.result_id:
            raise create_missing_error()
        result = decode(records[key].value, StoredResult)
        await resources.hold.check_record(contract.requester, result.epoch)
        origin = (await self._contracts.get_contract(result.contract_id)).contract
        terms = ReuseTerms(0.0, (origin.purpose,), origin.recipients)
        origins = (
            *result.origins,
            Origin(run.contract_id, origin.approvers, terms, origin.conditions),
        )
        cause = find_widened_term(contract, get_result_terms(result.contract_id, origin))
        if cause is None and not are_origins_permitted(origins, self._execution.held.permits):
            cause = "an approver of a contract behind it has not permitted this one"
        if cause is not None:
            raise create_attachment_error(resources.member, cause)
        for (issuer, grant), item in product(self._execution.held.grants.items(), origins):
            if (required := grant.attached_conditions.get(item.origin_id)) is not None:
                check_attached_result(issuer, required, result.conditions, result.row_count)
        try:
            await resources.blobs.ensure_local(result.blob)
        except NotFoundError:
            raise create_missing_error() from None
        self.origins |= {item.contract_id: item for item in origins}
        partition = result.get_partition(contract.requester)
        self._sources[run.name] = AttachedSource(None, result.blob, partition)
