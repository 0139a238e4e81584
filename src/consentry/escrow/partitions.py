"""Computes the partitions of a run on the escrow's nodes, each as an attempt of its own."""

import asyncio
import logging
from collections import Counter
from collections.abc import Sequence
from functools import partial

from consentry.consent.attempts import MemberUnavailableError
from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.partitions import resolve_scheme
from consentry.consent.resources import Resources
from consentry.engine.interface import Job
from consentry.escrow.admission import Admission, Reservation
from consentry.escrow.attempts import AttemptRunner, Execution
from consentry.escrow.messages import ExecutePartition, ExecuteRun, PartitionReply
from consentry.escrow.objects import PARTIAL_OUTPUT_GROUP, PartialOutput
from consentry.escrow.retention import Retention
from consentry.escrow.siblings import call_busy_node
from consentry.escrow.slices import list_slices
from consentry.escrow.staging import Stager
from consentry.escrow.task_index import TaskIndex
from consentry.model.consent import Partition, PartitionScheme
from consentry.model.contract import Conditions
from consentry.model.errors import DiskWriteError, NotFoundError, UnavailableError
from consentry.model.identity import NodeId
from consentry.model.plan import PartitionPlan
from consentry.transport.interface import Peer

_PARTITIONS_PER_NODE = 2  # One is staged while the other is computed

_logger = logging.getLogger(__name__)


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
        runner: AttemptRunner,
        stager: Stager,
        retention: Retention,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._admission = admission
        self._runner = runner
        self._stager = stager
        self._retention = retention
        self._jobs = TaskIndex[PartitionReply](resources.tasks)

    def start(self) -> None:
        self._resources.transport.register(ExecutePartition, self._handle_request)

    async def compute_partitions(
        self, request: ExecuteRun, scheme: PartitionScheme
    ) -> list[PartialOutput]:
        """Return one output per partition, each with a local copy.

        A node takes the next partition when it finishes one, so a hot key delays only its own. A
        node that fails gets no more, and only the partitions that it was computing are repeated.
        """
        nodes = self._resources.transport.rank_nodes(self._resources.member)
        pending = list(range(scheme.count))
        running: dict[asyncio.Task[PartialOutput], tuple[NodeId, int]] = {}
        outputs: dict[int, PartialOutput] = {}
        errors: dict[NodeId, UnavailableError] = {}
        try:
            while pending or running:
                loads = Counter(node for node, _ in running.values())
                node = min(
                    (n for n in nodes if n not in errors), key=loads.__getitem__, default=None
                )
                if pending and node and loads[node] < _PARTITIONS_PER_NODE:
                    # A successor of this node then finds each partition where it is running.
                    index = next((i for i in pending if i % len(nodes) == node.index), pending[-1])
                    pending.remove(index)
                    call = self._request_output(node, request, Partition(scheme, index))
                    running[self._resources.tasks.start(call)] = node, index
                    continue
                if not running:
                    raise max(errors.values(), key=_rank_error)
                await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
                for task in [task for task in running if task.done()]:
                    node, index = running.pop(task)
                    try:
                        outputs[index] = task.result()
                    except UnavailableError as error:
                        extra = {"run_id": request.run_id}
                        _logger.info(
                            "partition %d failed on %s: %s", index, node, error, extra=extra
                        )
                        errors[node] = error
                        pending.append(index)
        finally:
            for task in running:
                task.cancel()
        return [outputs[index] for index in sorted(outputs)]

    async def _request_output(
        self, node: NodeId, request: ExecuteRun, partition: Partition
    ) -> PartialOutput:
        resources = self._resources
        reply = await call_busy_node(
            resources.transport, node, ExecutePartition(request, partition)
        )
        if reply.output is None:
            message = f"{node} cannot reach {reply.waiting_for}"
            raise MemberUnavailableError(message, reply.waiting_for)
        if not await self._fetch_output(reply.output):
            raise UnavailableError(f"the output of partition {partition.index} is gone")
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
        plan = await resolve_scheme(self._resources.engine, entry.contract, partition.scheme)
        with self._admission.create_reservation(entry.contract.requester, True) as reservation:
            await reservation.reserve_link()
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
        split_names = [item.name for item in plan.inputs if item.distribution == "split"]
        slices = list_slices(execution, plan.partial, split_names)
        inputs = await self._stager.stage_slices(execution, slices)
        job = Job(
            plan=plan.partial,
            parameters=contract.parameters,
            function=None,
            conditions=Conditions(),
            inputs=tuple(inputs),
            intermediates={},
            memory_bytes=await reservation.reserve_memory(sum(i.part.byte_count for i in inputs)),
            is_partial=True,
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


def _rank_error(error: UnavailableError) -> tuple[bool, bool]:
    """Prefer the errors on which the driver acts: it stops retrying, or names the member."""
    return isinstance(error, DiskWriteError), isinstance(error, MemberUnavailableError)
