"""Computes the partitions of a run on the escrow's nodes, each as an attempt of its own."""

import asyncio
from collections.abc import Sequence
from functools import partial

from consentry.consent.attempts import MemberUnavailableError
from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.partitions import resolve_scheme
from consentry.consent.resources import Resources
from consentry.engine.interface import Job
from consentry.escrow.admission import Admission, Reservation, format_requester
from consentry.escrow.attempts import AttemptRunner, Execution
from consentry.escrow.cancellations import Cancellations
from consentry.escrow.messages import (
    EXECUTION_TIMEOUT_SECONDS,
    ExecutePartition,
    ExecuteRun,
    PartitionReply,
)
from consentry.escrow.objects import PARTIAL_OUTPUT_GROUP, PartialOutput
from consentry.escrow.retention import Retention
from consentry.escrow.scheduling import PartitionSchedule
from consentry.escrow.staging import Stager
from consentry.escrow.task_index import TaskIndex
from consentry.model.consent import Partition, PartitionScheme
from consentry.model.contract import Conditions
from consentry.model.errors import NotFoundError, UnavailableError
from consentry.model.identity import NodeId
from consentry.model.plan import PartitionPlan
from consentry.transport.interface import Peer


def verify_outputs(
    merge: Execution, scheme: PartitionScheme, outputs: Sequence[PartialOutput]
) -> None:
    """Require exactly one output per partition, all from the inputs that `merge` may read."""
    attempt, snapshots = merge.held.attempt, merge.snapshots
    actual = [(item.contract_id, item.run_id, item.snapshots, item.partition) for item in outputs]
    expected = [
        (attempt.contract_id, attempt.run_id, snapshots, Partition(scheme, index))
        for index in range(scheme.count)
    ]
    if actual != expected:
        raise UnavailableError(f"the partial outputs do not cover the inputs of {attempt.run_id}")


class Partitions:
    def __init__(
        self,
        resources: Resources,
        contracts: Contracts,
        admission: Admission,
        cancellations: Cancellations,
        runner: AttemptRunner,
        stager: Stager,
        retention: Retention,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._admission = admission
        self._cancellations = cancellations
        self._runner = runner
        self._stager = stager
        self._retention = retention
        self._jobs = TaskIndex[PartitionReply](resources.tasks)

    def start(self) -> None:
        self._resources.transport.register(ExecutePartition, self._handle_request)

    async def compute_partitions(
        self, request: ExecuteRun, scheme: PartitionScheme
    ) -> list[PartialOutput]:
        """Return one output per partition, each with a local copy."""
        request_output = partial(self._request_output, request, scheme)
        return await PartitionSchedule(
            self._resources, scheme.count, request_output
        ).collect_outputs()

    async def _request_output(
        self, run: ExecuteRun, scheme: PartitionScheme, node: NodeId, index: int
    ) -> PartialOutput:
        request = ExecutePartition(run, Partition(scheme, index))
        reply = await self._resources.transport.call(node, request, EXECUTION_TIMEOUT_SECONDS)
        if reply.output is None:
            message = f"{node} cannot reach {reply.waiting_for}"
            raise MemberUnavailableError(message, reply.waiting_for)
        if not await self._fetch_output(reply.output):
            raise UnavailableError(f"the output of partition {request.partition} is gone")
        return reply.output

    async def _fetch_output(self, output: PartialOutput) -> bool:
        """Return whether this node now has a copy."""
        try:
            await self._resources.blobs.ensure_local(output.blob)
        except (NotFoundError, UnavailableError):
            return False
        return True

    async def _handle_request(self, peer: Peer, request: ExecutePartition) -> PartitionReply:
        run, partition = request.run, request.partition
        entry = self._contracts.verify_contract(run.contract, run.contract.member)
        key = entry.contract_id, run.run_id, partition
        job = self._jobs.get_task(key)
        if job is None:  # Otherwise the node that asked first has failed, or lost its connection
            job = self._jobs.start_task(key, self._run_partition(entry, run, partition))
        return await asyncio.shield(job)

    async def _run_partition(
        self, entry: SignedContract, run: ExecuteRun, partition: Partition
    ) -> PartitionReply:
        async with self._cancellations.watch_run(entry.contract.requester, run.run_id):
            return await self._admit_partition(entry, run, partition)

    async def _admit_partition(
        self, entry: SignedContract, run: ExecuteRun, partition: Partition
    ) -> PartitionReply:
        plan = await resolve_scheme(self._resources.engine, entry.contract, partition.scheme)
        with self._admission.create_reservation(format_requester(entry.contract)) as reservation:
            await reservation.reserve_disk(self._admission.large_bytes)
            if output := await self._find_output(entry, run.run_id, partition):
                return PartitionReply(output)
            compute = partial(self._compute_output, plan, partition, reservation)
            try:
                output = await self._runner.run_attempt(entry, run, compute, partition=partition)
            except MemberUnavailableError as error:
                return PartitionReply(waiting_for=error.member)
            return PartitionReply(output)

    async def _find_output(
        self, entry: SignedContract, run_id: str, partition: Partition
    ) -> PartialOutput | None:
        """Return what any node computed for an earlier request, if a copy is reachable."""
        for output in self._retention.list_partial_outputs():
            identity = output.contract_id, output.run_id, output.partition
            if identity == (entry.contract_id, run_id, partition) and await self._fetch_output(
                output
            ):
                return output
        return None

    async def _compute_output(
        self,
        plan: PartitionPlan,
        partition: Partition,
        reservation: Reservation,
        execution: Execution,
    ) -> PartialOutput:
        resources, attempt = self._resources, execution.held.attempt
        contract = execution.entry.contract
        inputs = await self._stager.stage_fragments(execution, plan.partial.fragments)
        job = Job(
            plan=plan.partial,
            parameters=contract.parameters,
            function=None,
            conditions=Conditions(),
            inputs=tuple(inputs),
            intermediates={},
            memory_bytes=await reservation.reserve_memory(sum(i.part.byte_count for i in inputs)),
            is_partial=True,
            requester=format_requester(contract),
        )
        blob = (await execution.workspace.compute(job)).result
        reservation.release()
        output = PartialOutput(
            blob=blob,
            label=f"{contract.title} (partition {partition})",
            contract_id=attempt.contract_id,
            approvers=contract.approvers,
            snapshots=execution.snapshots,
            origins=(),
            expires_at=contract.expires_at,
            run_id=attempt.run_id,
            partition=partition,
        )
        # The record comes first, so that a deletion finds every replicated output.
        record = resources.create_record(output.key, output, group=PARTIAL_OUTPUT_GROUP)
        await resources.ledger.append([record])
        await resources.blobs.commit(blob, contract.expires_at)
        return output
