"""Computes and stores a run's result, as one job or as stages and a final job."""

import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import nullcontext
from functools import partial

from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.resources import Resources
from consentry.contracts.description import is_data_failure
from consentry.escrow.admission import Admission, Reservation, format_requester
from consentry.escrow.attempts import AttemptRunner, Execution
from consentry.escrow.fetch.input_fetcher import Stager
from consentry.escrow.fetch.join_keys import list_key_flows
from consentry.escrow.fetch.part_ranges import OwnerEstimate
from consentry.escrow.fetch.reductions import stage_plan
from consentry.escrow.history import RunHistory
from consentry.escrow.messages import ExecuteRun
from consentry.escrow.reuse_checks import confirm_reuse
from consentry.escrow.stages.coordination import compute_stages
from consentry.escrow.stages.layout import ExecutionLayout, create_layout
from consentry.escrow.stages.sessions import Sessions
from consentry.escrow.store.object_store import ObjectStore
from consentry.escrow.store.objects import StoredResult, check_retention
from consentry.escrow.store.saved_steps import Reuse, SavedSteps
from consentry.escrow.store.step_access import StepAccess
from consentry.escrow.store.step_pieces import StepPieces
from consentry.ir.plan import Plan
from consentry.ledger.interface import Record
from consentry.ledger.messages import MESSAGE_BYTES_MAX
from consentry.model.errors import ConflictError, RefusedError, UnavailableError
from consentry.model.thresholds import get_thresholds
from consentry.runtime.tasks import gather_or_cancel, retry_while_unavailable
from consentry.runtime.timings import enter_phase
from consentry.wire.flows import Flows
from consentry.wire.runs import ResultReference
from consentry.wire.saved_steps import DamagedStepError, StepPiece, StepUnavailableError
from consentry.workers.interface import Job, JobOutput, Relation, StagedInput, count_input_bytes

# Inputs of this Arrow size saturate a link for seconds.
_PLACEMENT_BYTES_MIN = 512 << 20

_logger = logging.getLogger(__name__)


class _StageFailureError(Exception):
    """Stages evaluate expressions in another order than the author's SQL, and on more rows."""


class Jobs:
    def __init__(
        self,
        resources: Resources,
        contracts: Contracts,
        admission: Admission,
        runner: AttemptRunner,
        stager: Stager,
        sessions: Sessions,
        saved_steps: SavedSteps,
        pieces: StepPieces,
        store: ObjectStore,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._admission = admission
        self._runner = runner
        self._stager = stager
        self._sessions = sessions
        self._saved_steps = saved_steps
        self._pieces = pieces
        self._store = store

    async def compute_result(
        self, entry: SignedContract, request: ExecuteRun, reuse: Reuse | None, history: RunHistory
    ) -> ResultReference:
        try:
            with self._pieces.protect_pieces(entry, request.run_id):
                return await self._try_stages(entry, request, reuse, history)
        except StepUnavailableError as error:
            if reuse is None:  # A step that this run has just saved
                raise UnavailableError(str(error)) from None
            _logger.warning("cannot reuse a step: %s", error, extra={"run_id": request.run_id})
            if isinstance(error, DamagedStepError):
                self._resources.tasks.start(self._store.evict_objects(reuse.sources))
        except RefusedError as error:
            # A plan over saved steps evaluates the query's expressions in another order.
            if reuse is None or not is_data_failure(error):
                raise
            _logger.warning("cannot reuse a step: %s", error, extra={"run_id": request.run_id})
        finally:
            if entry.contract.reuse is not None:  # For the pieces of a failed attempt
                self._store.start_sweep()
        return await self.compute_result(entry, request, None, history)

    async def _try_stages(
        self, entry: SignedContract, request: ExecuteRun, reuse: Reuse | None, history: RunHistory
    ) -> ResultReference:
        try:
            return await self._run_attempt(entry, request, reuse, history, may_use_stages=True)
        except (ConflictError, _StageFailureError) as error:  # A conflict is of DuckDB versions
            _logger.warning("cannot use stages: %s", error, extra={"run_id": request.run_id})
            return await self._run_attempt(entry, request, reuse, history, may_use_stages=False)

    async def _run_attempt(
        self,
        entry: SignedContract,
        request: ExecuteRun,
        candidate: Reuse | None,
        history: RunHistory,
        *,
        may_use_stages: bool,
    ) -> ResultReference:
        async def execute(execution: Execution) -> ResultReference:
            reuse = await confirm_reuse(self._resources, execution, candidate)
            inputs, layout = await self._stage_inputs(
                execution, reuse, reservation, history, may_use_stages
            )
            if layout is None:
                plan = reuse.plan if reuse else execution.plan.plan
                return await self._finish_job(execution, reservation, reuse, plan, inputs)
            stages = map(layout.plan.get_stage, layout.plan.final_inputs)
            relations = [Relation(stage.name, stage.columns) for stage in stages]
            try:
                inputs, pieces = await compute_stages(
                    self._resources, self._sessions, execution, request, layout, inputs
                )
                return await self._finish_job(
                    execution, reservation, reuse, layout.plan.final, inputs, relations, pieces
                )
            except RefusedError as error:
                # Most such failures recur in one job, which is too slow for a larger input.
                if is_data_failure(error) and layout.byte_count <= self._admission.large_bytes:
                    raise _StageFailureError("an expression failed on a row") from error
                raise

        origin_ids = [origin.origin_id for origin in candidate.origins] if candidate else []
        with self._admission.create_reservation(format_requester(entry.contract)) as reservation:
            await reservation.admit_attempt()
            self._check_retention(candidate)
            # A requester past its quota waits here, before any owner has released a row.
            self._resources.charge_records([entry.contract.requester], ())
            self._preconnect(entry, request, candidate.plan if candidate else entry.contract.flows)
            return await self._runner.run_attempt(entry, request, execute, origin_ids=origin_ids)

    def _check_retention(self, reuse: Reuse | None) -> None:
        check_retention(reuse.sources if reuse else (), self._resources.environment.get_time())

    def _preconnect(self, entry: SignedContract, request: ExecuteRun, plan: Plan | Flows) -> None:
        """Open the data connections while the permits are being obtained."""
        for owner in entry.contract.owners:
            if plan.get_fragments(owner):
                self._resources.engine.preconnect(request.get_first_node(owner), 1)

    async def _stage_inputs(
        self,
        execution: Execution,
        reuse: Reuse | None,
        reservation: Reservation,
        history: RunHistory,
        may_use_stages: bool,
    ) -> tuple[list[StagedInput], ExecutionLayout | None]:
        """Return the rows that this node pulls whole, and the layout that covers the others."""
        resources, limit_bytes, layout = self._resources, self._admission.partition_bytes, None
        admission, plan = self._admission, reuse.plan if reuse else execution.plan.plan
        enter_phase("transfer")

        async def admit_inputs(
            may_start_stages: bool,
            fragment_bytes: Mapping[str, int],
            estimates: Sequence[OwnerEstimate],
        ) -> set[tuple[str, str]]:
            nonlocal layout
            if may_use_stages and may_start_stages:
                layout = await create_layout(
                    resources, execution, fragment_bytes, estimates, limit_bytes, admission, reuse
                )
            await reservation.reserve_disk(sum(fragment_bytes.values()))
            if layout is not None or sum(fragment_bytes.values()) >= _PLACEMENT_BYTES_MIN:
                await history.record_placement()
            return layout.list_pulled_inputs() if layout else set()

        if list_key_flows(execution, plan):
            # The audit trail needs the contract behind a release, even if no result follows.
            await history.append_records([self._contracts.create_record(execution.entry)])
        memory_bytes = self._admission.job_bytes_min
        get_observer = partial(partial, admit_inputs)
        inputs = await self._stager.run_staging(
            execution, lambda staging: stage_plan(staging, plan, get_observer, memory_bytes)
        )
        if may_use_stages and layout is None:
            staged_bytes: Counter[str] = Counter()
            for item in inputs:
                staged_bytes[item.fragment_name] += item.part.byte_count
            # These rows have crossed this node's link already, so only its memory merits stages.
            memory_share = get_thresholds().fetched_input_memory_share_max
            fetched_bytes_max = math.ceil(admission.large_bytes * memory_share)
            layout = await create_layout(
                resources, execution, staged_bytes, (), fetched_bytes_max, admission, reuse
            )
        return inputs, layout

    async def _finish_job(
        self,
        execution: Execution,
        reservation: Reservation,
        reuse: Reuse | None,
        plan: Plan,
        inputs: Sequence[StagedInput],
        relations: Sequence[Relation] = (),
        pieces: Mapping[str, tuple[StepPiece, ...]] = {},
    ) -> ResultReference:
        """Run `plan` with the contract's function and conditions, and store the result.

        `pieces` are those that the stages have saved, by `Step.name`.
        """
        contract = execution.entry.contract
        access = StepAccess(self._pieces, execution, reuse.saved_steps if reuse else {})
        saved = {step.name: access.create_input(step.name) for step in plan.reused_steps}
        inputs = [*inputs, *await access.stage_copies(saved)]
        memory_bytes = await reservation.reserve_memory(count_input_bytes(inputs, saved))
        self._check_retention(reuse)
        job = Job(
            plan=plan,
            parameters=contract.parameters,
            function=contract.function,
            conditions=execution.conditions,
            inputs=tuple(inputs),
            saved_steps=saved,
            memory_bytes=memory_bytes,
            relations=tuple(relations),
            requester=format_requester(contract),
            step_target=access.create_target(),
        )
        self._admission.final_job_count += 1
        output = await execution.workspace.compute(job)
        reservation.release()
        try:
            self._check_retention(reuse)  # The job may have waited for a worker.
        except StepUnavailableError:
            self._start_cleanup(partial(self._resources.blobs.delete, output.result))
            raise
        enter_phase("store")
        pieces = {**pieces, **{name: (piece,) for name, piece in output.steps.items()}}
        return await self._store_output(execution, reuse, job, output, pieces)

    async def _store_output(
        self,
        execution: Execution,
        reuse: Reuse | None,
        job: Job,
        output: JobOutput,
        pieces: Mapping[str, tuple[StepPiece, ...]],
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
            requester=format_requester(contract),
            run_id=attempt.run_id,
            conditions=job.conditions,
            row_count=output.row_count,
            epoch=resources.hold.epoch,
        )
        plan = reuse.plan if reuse else execution.plan.plan
        contract_record = self._contracts.create_record(entry)
        records = [*result.create_records(), contract_record]
        step_records: list[Record] = []
        # A step without room in one write is not saved. The next sweep deletes its pieces.
        for record in self._saved_steps.create_records(
            entry, attempt.run_id, snapshots, reuse, plan, pieces
        ):
            byte_count = sum(len(item.value) for item in (*records, *step_records, record))
            if byte_count <= MESSAGE_BYTES_MAX:
                step_records.append(record)
        reference = ResultReference(
            resources.member,
            output.result.blob_id,
            resources.environment.node.index,
            attempt.slot,
            tuple(held.approvers.values()),
            tuple(origin.origin_id for origin in result.origins),
            reuse.labels if reuse else (),
            result.conditions,
        )
        history = RunHistory(resources, contract.requester, entry.contract_id, attempt.run_id)
        # Each node looks for saved steps in its own replica, which could otherwise lag by a second.
        with resources.ledger.expedite_operations() if pieces else nullcontext():
            try:
                await gather_or_cancel(
                    [
                        resources.blobs.commit(output.result, contract.expires_at),
                        history.append_records(records),
                        history.record_steps(step_records, contract_record),
                    ]
                )
            except UnavailableError:
                self._start_cleanup(partial(self._discard_result, result))
                raise
        return reference

    def _start_cleanup(self, cleanup: Callable[[], Awaitable[None]]) -> None:
        resources = self._resources
        resources.tasks.start(retry_while_unavailable(resources.environment.random, cleanup))

    async def _discard_result(self, result: StoredResult) -> None:
        """Delete a result that no driver has received, and that no run can therefore commit."""
        resources = self._resources
        await resources.blobs.delete(result.blob)
        await resources.ledger.append([resources.create_closure(result.key)], is_urgent=False)
