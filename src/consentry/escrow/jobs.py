"""Builds, verifies and executes the task graph of a run, and stores its result."""

import asyncio
import dataclasses
import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import nullcontext
from functools import partial
from typing import cast

from msgspec.structs import replace

from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.resources.data import BlobResources
from consentry.contracts.description import is_data_failure
from consentry.contracts.tokens import get_result_tokens
from consentry.escrow.admission import Admission, Reservation, format_requester
from consentry.escrow.attempts import AttemptRunner, Execution
from consentry.escrow.fetch.attachments import AttachedInputs
from consentry.escrow.fetch.input_fetcher import InputFetcher
from consentry.escrow.fetch.input_tasks import InputTasks
from consentry.escrow.fetch.join_keys import KeySender
from consentry.escrow.history import RunHistory
from consentry.escrow.messages import ExecuteRun
from consentry.escrow.reuse_checks import confirm_reuse
from consentry.escrow.stages.coordination import run_tasks
from consentry.escrow.stages.layout import ExecutionLayout, create_layout
from consentry.escrow.stages.loading import estimate_descriptor_count
from consentry.escrow.stages.sessions import Sessions
from consentry.escrow.store.object_store import ObjectStore
from consentry.escrow.store.objects import Origin, StoredResult, check_retention
from consentry.escrow.store.reuse import Reuse
from consentry.escrow.store.saved_steps import SavedSteps
from consentry.escrow.store.step_access import StepAccess
from consentry.escrow.store.step_pieces import StepPieces
from consentry.escrow.store.storage_quota import StorageQuota
from consentry.escrow.task_jobs import create_job
from consentry.ir.graph import Load, TaskGraph
from consentry.ir.passes import Pass
from consentry.ir.plan import Plan
from consentry.ledger.interface import Record
from consentry.ledger.messages import MESSAGE_BYTES_MAX
from consentry.model.errors import ConflictError, ConsentryError, RefusedError, UnavailableError
from consentry.planner.task_graph import create_graph
from consentry.protocol.attaching import get_result_terms
from consentry.protocol.graphs import list_passes, verify_graph
from consentry.runtime.tasks import gather_or_cancel, retry_while_unavailable, wait_for_first
from consentry.runtime.timings import enter_phase
from consentry.wire.flows import Flows
from consentry.wire.runs import ResultReference
from consentry.wire.saved_steps import DamagedStepError, StepPiece, StepUnavailableError
from consentry.workers.interface import Job, JobOutput, StagedInput, count_input_bytes

# Inputs of this Arrow size saturate a link for seconds.
_PLACEMENT_BYTES_MIN = 512 << 20
_PASS_WARNINGS = {"reuse": "cannot reuse a step", "stages": "cannot use stages"}

_logger = logging.getLogger(__name__)


class _PassFailedError(ConsentryError):
    """The run may succeed without the pass that the message names."""

    code = "pass_failed"


class Jobs:
    def __init__(
        self,
        resources: BlobResources,
        contracts: Contracts,
        admission: Admission,
        runner: AttemptRunner,
        key_sender: KeySender,
        sessions: Sessions,
        saved_steps: SavedSteps,
        pieces: StepPieces,
        store: ObjectStore,
        storage_quota: StorageQuota,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._admission = admission
        self._runner = runner
        self._key_sender = key_sender
        self._sessions = sessions
        self._saved_steps = saved_steps
        self._pieces = pieces
        self._store = store
        self._storage_quota = storage_quota

    async def compute_result(
        self, entry: SignedContract, request: ExecuteRun, reuse: Reuse | None, history: RunHistory
    ) -> ResultReference:
        denied_passes: list[Pass] = []
        while True:
            try:
                with self._pieces.protect_pieces(entry, request.run_id):
                    return await self._run_attempt(entry, request, reuse, history, denied_passes)
            except _PassFailedError as error:
                name, extra = cast("Pass", str(error)), {"run_id": request.run_id}
                _logger.warning("%s: %s", _PASS_WARNINGS[name], error.__cause__, extra=extra)
                denied_passes.append(name)
                reuse = None if name == "reuse" else reuse
            finally:
                if entry.contract.reuse is not None:  # For the pieces of a failed attempt
                    self._store.start_sweep()

    async def _run_attempt(
        self,
        entry: SignedContract,
        request: ExecuteRun,
        candidate: Reuse | None,
        history: RunHistory,
        denied_passes: Sequence[Pass],
    ) -> ResultReference:
        async def execute(execution: Execution) -> ResultReference:
            constraints = execution.constraints.deny_passes(*denied_passes)
            execution = dataclasses.replace(execution, constraints=constraints)
            reuse = await confirm_reuse(self._resources, execution, candidate)
            return await self._execute_graph(execution, request, reuse, reservation, history)

        origin_ids = [origin.origin_id for origin in candidate.origins] if candidate else []
        with self._admission.create_reservation(format_requester(entry.contract)) as reservation:
            await reservation.admit_attempt()
            try:
                self._check_retention(candidate)
            except StepUnavailableError as error:
                raise _PassFailedError("reuse") from error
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

    async def _execute_graph(
        self,
        execution: Execution,
        request: ExecuteRun,
        reuse: Reuse | None,
        reservation: Reservation,
        history: RunHistory,
    ) -> ResultReference:
        resources, admission, sessions = self._resources, self._admission, self._sessions
        flows, layout = execution.entry.contract.flows, None
        graph = create_graph((reuse or execution.plan).plan, flows, execution.constraints)
        verify_graph(graph, flows, execution.constraints)

        async def announce_inputs(byte_count: int) -> None:
            if byte_count >= _PLACEMENT_BYTES_MIN or (layout is not None and layout.graph.stages):
                await history.record_placement()

        async def fetch_inputs() -> ExecutionLayout:
            nonlocal layout
            await attached.open_sources()
            await InputTasks(
                graph,
                resources.transport,
                self._key_sender,
                fetcher,
                attached,
                admission.job_bytes_min,
            ).run_tasks()
            sizes = fetcher.sum_fragment_bytes(), fetcher.list_pending()
            layout = await create_layout(resources, execution, graph, *sizes, admission, reuse)
            if layout.graph.stages and not sessions.has_lease(layout):  # Else it was admitted
                descriptor_count = estimate_descriptor_count(resources, layout)
                await fetcher.admit_stages(layout.byte_count, descriptor_count)
            await fetcher.stage_large_inputs(layout.list_pulled_inputs())
            return layout

        enter_phase("transfer")
        attached = AttachedInputs(resources, self._contracts, execution)
        if "shared_keys" in list_passes(graph):
            # The audit trail needs the contract behind a release, even if no result follows.
            await history.append_records([self._contracts.create_record(execution.entry)])
        fetcher = InputFetcher(
            resources, execution, admission.partition_bytes, reservation, announce_inputs
        )
        try:
            layout = await wait_for_first([fetch_inputs(), sessions.watch_approvers(execution)])
            inputs, pieces = await run_tasks(
                resources, sessions, execution, request, layout, fetcher.list_inputs()
            )
            origins = (*attached.origins.values(), *(reuse.origins if reuse else ()))
            return await self._finish_job(
                execution, reservation, reuse, origins, layout.graph, inputs, pieces
            )
        except (ConflictError, RefusedError, StepUnavailableError) as error:
            if reuse is not None and isinstance(error, DamagedStepError):
                resources.tasks.start(self._store.evict_objects(reuse.sources))
            if (name := self._find_failed_pass(error, reuse, layout)) is not None:
                raise _PassFailedError(name) from error
            if isinstance(error, StepUnavailableError):  # A step that this run has just saved
                raise UnavailableError(str(error)) from None
            raise

    def _find_failed_pass(
        self, error: Exception, reuse: Reuse | None, layout: ExecutionLayout | None
    ) -> Pass | None:
        # Both passes evaluate expressions in another order than the author's SQL, and on more rows.
        has_failed_on_row = isinstance(error, RefusedError) and is_data_failure(error)
        if reuse is not None and (has_failed_on_row or isinstance(error, StepUnavailableError)):
            return "reuse"
        if layout is None or "stages" not in list_passes(layout.graph):
            return None
        # Most such failures recur in one partition, which is too slow for a larger input.
        is_small = layout.byte_count <= self._admission.large_bytes
        has_other_version = isinstance(error, ConflictError)  # Of DuckDB
        return "stages" if has_other_version or (has_failed_on_row and is_small) else None

    async def _finish_job(
        self,
        execution: Execution,
        reservation: Reservation,
        reuse: Reuse | None,
        origins: tuple[Origin, ...],
        graph: TaskGraph,
        inputs: Sequence[StagedInput],
        pieces: Mapping[str, tuple[StepPiece, ...]],
    ) -> ResultReference:
        """Compute, check and store the result. The stages have saved `pieces`, by `Step.name`."""
        contract = execution.entry.contract
        access = StepAccess(self._pieces, execution, reuse.saved_steps if reuse else {})
        sources = (graph.get_task(item.source_name) for item in graph.result.inputs)
        saved = {
            task.name: access.create_input(task.name) for task in sources if isinstance(task, Load)
        }
        inputs = [*inputs, *await access.stage_copies(saved)]
        memory_bytes = await reservation.reserve_memory(count_input_bytes(inputs, saved))
        self._check_retention(reuse)
        job = replace(
            create_job(execution, graph, graph.result, inputs, memory_bytes),
            function=contract.function,
            result_check=graph.result_check,
            saved_steps=saved,
            step_target=access.create_target(),
        )
        self._admission.final_job_count += 1
        output = await execution.workspace.compute(job)
        reservation.release_memory()  # Its other shares bound the results that await their copies.
        try:
            self._check_retention(reuse)  # The job may have waited for a worker.
            run_id = execution.held.attempt.run_id
            await self._storage_quota.reserve_result(contract, run_id, output.result)
        except (ConsentryError, asyncio.CancelledError):
            self._start_cleanup(partial(self._resources.blobs.delete, output.result))
            raise
        enter_phase("store")
        pieces = {**pieces, **{name: (piece,) for name, piece in output.steps.items()}}
        return await self._store_output(execution, reuse, origins, job, output, pieces)

    async def _store_output(
        self,
        execution: Execution,
        reuse: Reuse | None,
        origins: tuple[Origin, ...],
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
            origins=origins,
            expires_at=contract.expires_at,
            requester=format_requester(contract),
            run_id=attempt.run_id,
            conditions=job.conditions,
            row_count=output.row_count,
            partitions=output.partitions,
            partition_by=contract.deliver.partition_by if contract.deliver else None,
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
            get_result_terms(entry.contract_id, contract),
            get_result_tokens(contract),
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
