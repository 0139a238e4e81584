"""Computes and stores a run's result, in one attempt or as partitions and a merging attempt."""

import logging
from collections.abc import Mapping, Sequence
from functools import partial

from consentry.consent.attempts import notify_driver
from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.messages import AnnounceResult
from consentry.consent.partitions import resolve_scheme
from consentry.consent.resources import Resources
from consentry.engine.interface import Job, JobOutput, StagedInput
from consentry.escrow.admission import Admission, Reservation, format_requester
from consentry.escrow.attempts import AttemptRunner, AttemptStoppedError, Execution
from consentry.escrow.history import RunHistory
from consentry.escrow.intermediates import Intermediates, Reuse
from consentry.escrow.join_keys import list_key_flows
from consentry.escrow.messages import ExecuteRun
from consentry.escrow.objects import StoredResult
from consentry.escrow.partitioning import OversizedInputError, check_input_size
from consentry.escrow.partitions import Partitions, verify_outputs
from consentry.escrow.retention import Retention
from consentry.escrow.staging import Stager
from consentry.model.consent import PartitionScheme
from consentry.model.errors import ConflictError, RefusedError
from consentry.model.flows import Flows
from consentry.model.plan import Plan
from consentry.model.runs import ResultReference
from consentry.model.storage import Blob
from consentry.model.tasks import gather_or_cancel
from consentry.protocol.releasing import are_origins_permitted
from consentry.runtime.timings import enter_phase

# Inputs of this Arrow size saturate a link for seconds.
_PLACEMENT_BYTES_MIN = 512 << 20

_logger = logging.getLogger(__name__)


class Jobs:
    def __init__(
        self,
        resources: Resources,
        contracts: Contracts,
        admission: Admission,
        runner: AttemptRunner,
        stager: Stager,
        partitions: Partitions,
        intermediates: Intermediates,
        retention: Retention,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._admission = admission
        self._runner = runner
        self._stager = stager
        self._partitions = partitions
        self._intermediates = intermediates
        self._retention = retention

    async def compute_result(
        self, entry: SignedContract, request: ExecuteRun, reuse: Reuse | None, history: RunHistory
    ) -> ResultReference:
        run_whole = partial(self._run_whole, entry, request, reuse, history)
        scheme = None if reuse else history.get_scheme()
        if scheme is None:
            try:
                return await run_whole(may_partition=True)
            except OversizedInputError as error:
                scheme = await history.pin_scheme(error.scheme)
        if request.delegation is not None:
            raise AttemptStoppedError("partitions need the snapshots, which the driver then brings")
        await history.record_placement()
        delete_outputs = partial(
            self._retention.delete_partial_outputs, entry.contract_id, request.run_id
        )
        try:
            result = await self._run_partitioned(entry, request, scheme)
        except RefusedError:  # After any other error, the next request finds the outputs
            self._resources.tasks.start(delete_outputs())
            raise
        except ConflictError as error:  # Some node runs another version
            _logger.warning("cannot partition the run: %s", error, extra={"run_id": request.run_id})
            result = await run_whole(may_partition=False)
        self._resources.tasks.start(delete_outputs())
        return result

    async def _run_whole(
        self,
        entry: SignedContract,
        request: ExecuteRun,
        candidate: Reuse | None,
        history: RunHistory,
        *,
        may_partition: bool,
    ) -> ResultReference:
        async def execute(execution: Execution) -> ResultReference:
            reuse, permits = candidate, execution.held.permits
            if reuse is not None and not are_origins_permitted(reuse.origins, permits):
                reuse = None
            plan = reuse.plan if reuse else execution.plan.plan
            inputs = await self._stage_whole(
                execution, plan, reservation, history, may_partition and reuse is None
            )
            return await self._finish_job(execution, reservation, plan, inputs=inputs, reuse=reuse)

        origin_ids = [origin.origin_id for origin in candidate.origins] if candidate else []
        with self._admission.create_reservation(format_requester(entry.contract)) as reservation:
            await reservation.admit_attempt()
            self._preconnect(entry, request, candidate.plan if candidate else entry.contract.plan)
            return await self._runner.run_attempt(entry, request, execute, origin_ids=origin_ids)

    def _preconnect(self, entry: SignedContract, request: ExecuteRun, plan: Plan | Flows) -> None:
        """Open the data connections while the permits are being obtained."""
        for owner in entry.contract.owners:
            if plan.get_fragments(owner):
                self._resources.engine.preconnect(request.get_first_node(owner), 1)

    async def _stage_whole(
        self,
        execution: Execution,
        plan: Plan,
        reservation: Reservation,
        history: RunHistory,
        may_partition: bool,
    ) -> list[StagedInput]:
        resources = self._resources
        enter_phase("transfer")

        async def admit_inputs(fragment_bytes: Mapping[str, int]) -> None:
            if may_partition and not flows:
                node_count = len(resources.environment.roster.get_member(resources.member).nodes)
                limit_bytes = self._admission.partition_bytes
                await check_input_size(
                    resources.engine, execution, fragment_bytes, node_count, limit_bytes
                )
            await reservation.reserve_disk(sum(fragment_bytes.values()))
            if sum(fragment_bytes.values()) >= _PLACEMENT_BYTES_MIN:
                await history.record_placement()

        if flows := list_key_flows(execution, plan):
            # The audit trail needs the contract behind a release, even if no result follows.
            await resources.ledger.append([self._contracts.create_record(execution.entry)])
            memory_bytes = self._admission.job_bytes_min
            return await self._stager.stage_with_keys(
                execution, plan.fragments, flows, admit_inputs, memory_bytes
            )
        return await self._stager.stage_fragments(execution, plan.fragments, admit_inputs)

    async def _run_partitioned(
        self, entry: SignedContract, request: ExecuteRun, scheme: PartitionScheme
    ) -> ResultReference:
        plan = await resolve_scheme(self._resources.engine, entry.contract, scheme)
        enter_phase("compute")
        outputs = await self._partitions.compute_partitions(request, scheme)

        async def merge_outputs(execution: Execution) -> ResultReference:
            verify_outputs(execution, scheme, outputs)
            partials = [output.blob for output in outputs]
            return await self._finish_job(execution, reservation, plan.merge, partials=partials)

        with self._admission.create_reservation(format_requester(entry.contract)) as reservation:
            await reservation.admit_attempt()
            return await self._runner.run_attempt(entry, request, merge_outputs)

    async def _finish_job(
        self,
        execution: Execution,
        reservation: Reservation,
        plan: Plan,
        *,
        inputs: Sequence[StagedInput] = (),
        partials: Sequence[Blob] = (),
        reuse: Reuse | None = None,
    ) -> ResultReference:
        """Run `plan` with the contract's function and conditions, and store the result."""
        resources, contract = self._resources, execution.entry.contract
        saved = {name: item.blob for name, item in reuse.intermediates.items()} if reuse else {}
        memory_bytes = await reservation.reserve_memory(
            sum(item.part.byte_count for item in inputs)
            + sum(blob.byte_count for blob in (*saved.values(), *partials))
        )
        job = Job(
            plan=plan,
            parameters=contract.parameters,
            function=contract.function,
            conditions=execution.conditions,
            inputs=tuple(inputs),
            intermediates=saved,
            memory_bytes=memory_bytes,
            partials=tuple(partials),
            requester=format_requester(contract),
        )
        output = await execution.workspace.compute(job)
        reservation.release()
        enter_phase("store")
        try:
            return await self._store_output(execution, reuse, job, output)
        except BaseException:
            for blob in output.steps.values():
                resources.tasks.start(resources.engine.delete_intermediate(blob))
            raise

    async def _store_output(
        self, execution: Execution, reuse: Reuse | None, job: Job, output: JobOutput
    ) -> ResultReference:
        resources, entry, held = self._resources, execution.entry, execution.held
        contract, attempt, snapshots = entry.contract, held.attempt, execution.snapshots
        result = StoredResult(
            blob=output.result,
            label=contract.title,
            contract_id=entry.contract_id,
            approvers=contract.approvers,
            snapshots=snapshots,
            origins=reuse.origins if reuse else (),
            expires_at=contract.expires_at,
            run_id=attempt.run_id,
            conditions=job.conditions,
            row_count=output.row_count,
            epoch=resources.hold.epoch,
        )
        records = [
            *result.create_records(),
            self._contracts.create_record(entry),
            *self._intermediates.create_records(entry, snapshots, reuse, job.plan, output.steps),
        ]
        reference = ResultReference(
            resources.member,
            output.result.blob_id,
            resources.environment.node.index,
            attempt.slot,
            tuple(held.approvers.values()),
            tuple(origin.origin_id for origin in result.origins),
            reuse.labels if reuse else (),
        )
        notify_driver(resources, held, AnnounceResult(attempt.run_id, reference))
        await gather_or_cancel(
            [
                resources.blobs.commit(output.result, contract.expires_at),
                resources.ledger.append(records),
            ]
        )
        if output.steps:
            resources.tasks.start(self._retention.evict_intermediates())
        return reference
