"""Runs an analysis: admission, permits, staging, computation and storage of the result."""

import asyncio
import logging
from functools import partial, reduce

from msgspec.structs import replace

from consentry.consent.attempts import Attempts, HeldAttempt, MemberUnavailableError
from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.policies import Policies
from consentry.consent.refusals import check_expiry
from consentry.consent.resources import Resources
from consentry.engine.interface import Job, JobOutput, Workspace
from consentry.escrow.admission import Admission, Reservation
from consentry.escrow.intermediates import Intermediates, Reuse, are_origins_permitted
from consentry.escrow.messages import (
    EXECUTION_TIMEOUT_SECONDS,
    ExecuteRun,
    ExecutionReply,
    PreviewReuse,
)
from consentry.escrow.objects import StoredResult
from consentry.escrow.retention import Retention
from consentry.escrow.staging import estimate_stored_bytes, stage_inputs
from consentry.model.contract import Conditions
from consentry.model.encoding import decode
from consentry.model.errors import (
    ConsentryError,
    ErrorInfo,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.model.runs import ResultReference
from consentry.model.tasks import gather_or_cancel
from consentry.policy.document import matches_member
from consentry.transport.hedging import hedge
from consentry.transport.interface import Peer

_DATA_DEPENDENT_REASONS = (RefusalReason.EXECUTION_FAILED, RefusalReason.POSTCONDITION_FAILED)

_logger = logging.getLogger(__name__)


class Executions:
    def __init__(
        self,
        resources: Resources,
        contracts: Contracts,
        policies: Policies,
        attempts: Attempts,
        admission: Admission,
        intermediates: Intermediates,
        retention: Retention,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._policies = policies
        self._attempts = attempts
        self._admission = admission
        self._intermediates = intermediates
        self._retention = retention
        self._jobs: dict[tuple[str, str, bool], asyncio.Task[ExecutionReply]] = {}

    def start(self) -> None:
        self._resources.transport.register(ExecuteRun, self._handle_request)
        self._resources.transport.register(PreviewReuse, self._handle_preview)

    async def _handle_request(self, peer: Peer, request: ExecuteRun) -> ExecutionReply:
        is_forwarded = request.is_forwarded and peer.member == self._resources.member
        sender = request.contract.member if is_forwarded else peer.member
        entry = self._contracts.verify_contract(request.contract, sender)
        # A forwarded request never waits for a job that may itself be waiting for the caller.
        key = entry.contract_id, request.run_id, request.is_forwarded
        job = self._jobs.get(key)
        if job is None:  # Otherwise this is a second driver, or a retry
            job = self._jobs[key] = self._resources.tasks.start(self._route_job(entry, request))
            job.add_done_callback(lambda _: self._jobs.pop(key))
        return await asyncio.shield(job)

    async def _handle_preview(self, peer: Peer, request: PreviewReuse) -> tuple[str, ...]:
        contract = self._contracts.verify_contract(request.contract, peer.member).contract
        reuse = await self._intermediates.find_reuse(contract, request.snapshots, is_local=False)
        # The contract is not approved, and a match confirms a guess of an origin's parameters.
        is_usable = reuse is not None and all(
            contract.conditions.implies(origin.conditions)
            and peer.member in (*origin.approvers, *contract.recipient_members)
            for origin in reuse.origins
        )
        return reuse.labels if reuse and is_usable else ()

    async def _route_job(self, entry: SignedContract, request: ExecuteRun) -> ExecutionReply:
        """Run the job here, or on the node that holds an intermediate for it."""
        resources, contract = self._resources, entry.contract
        member, transport = resources.member, resources.transport
        check_expiry(resources.environment, contract.expires_at)
        with self._intermediates.register_computation(entry, request.snapshots) as earlier:
            policy = (await self._policies.get_policy()).policy
            if member not in contract.escrows or not matches_member(
                policy.host_for, contract.requester
            ):
                raise RefusedError(
                    RefusalReason.NO_TRUSTED_ESCROW,
                    member,
                    f"{member} does not host jobs of {contract.requester}. List another escrow.",
                )
            find_reuse = partial(self._intermediates.find_reuse, contract, request.snapshots)
            reuse = await find_reuse(is_local=request.is_forwarded)
            if reuse is None and earlier and not request.is_forwarded:
                await self._intermediates.wait_for_shared_step(contract, request.snapshots, earlier)
                reuse = await find_reuse(is_local=True)
            if reuse is None or reuse.node == resources.environment.node:
                return await self._run_job(entry, request, reuse)

            async def run_on_node(node: NodeId) -> ExecutionReply:
                if node == resources.environment.node:
                    return await self._run_job(entry, request, None)
                forwarded = replace(request, is_forwarded=True)
                reply = await transport.call(node, forwarded, EXECUTION_TIMEOUT_SECONDS)
                if reply.waiting_for:  # This node may reach them, and then recomputes
                    raise UnavailableError(f"{node} cannot reach {', '.join(reply.waiting_for)}")
                return reply

            return await hedge(transport, [reuse.node, resources.environment.node], run_on_node)

    async def _run_job(
        self, entry: SignedContract, request: ExecuteRun, reuse: Reuse | None
    ) -> ExecutionReply:
        resources = self._resources
        # Each failure discloses a bit of the inputs, so a requester must not repeat it at will.
        failure_key = f"failure/{entry.contract_id}/{request.run_id}"
        if (failure := resources.ledger.get_local(failure_key)) is not None:
            raise ConsentryError.from_info(decode(failure.value, ErrorInfo))
        # Queueing here costs less than recomputing the intermediate on an idle node.
        may_queue = request.may_queue or reuse is not None
        with self._admission.create_reservation(entry.contract.requester, may_queue) as reservation:
            await reservation.acquire_slot()
            try:
                return await self._run_attempt(entry, request, reuse, reservation)
            except MemberUnavailableError as error:
                _logger.info("attempt stalled: %s", error, extra={"run_id": request.run_id})
                return ExecutionReply(waiting_for=(error.member,))
            except RefusedError as error:
                if error.reason in _DATA_DEPENDENT_REASONS:
                    record = resources.create_record(failure_key, error.to_info())
                    await resources.ledger.append([record])
                raise

    async def _run_attempt(
        self,
        entry: SignedContract,
        request: ExecuteRun,
        reuse: Reuse | None,
        reservation: Reservation,
    ) -> ExecutionReply:
        resources = self._resources
        workspace = resources.engine.create_workspace()

        async def stop_attempt() -> None:
            task.cancel()
            await workspace.close()

        async def end_attempt() -> None:
            await stop_attempt()
            self._attempts.remove_attempt(held)
            self._attempts.return_permits(held)

        held = self._attempts.register_attempt(
            [NodeId(name, request.node_indexes.get(name, 0)) for name in entry.contract.approvers],
            stop_attempt,
            kind="execution",
            contract_id=entry.contract_id,
            run_id=request.run_id,
            slot=request.slot,
            escrow=resources.member,
            origin_ids=tuple(origin.origin_id for origin in reuse.origins) if reuse else (),
            snapshots=request.snapshots,
        )
        task = resources.tasks.start(self._execute(entry, held, reuse, workspace, reservation))
        try:
            await asyncio.wait([task])
            return ExecutionReply() if task.cancelled() else ExecutionReply(task.result())
        finally:
            resources.tasks.start(end_attempt())

    async def _execute(
        self,
        entry: SignedContract,
        held: HeldAttempt,
        reuse: Reuse | None,
        workspace: Workspace,
        reservation: Reservation,
    ) -> ResultReference:
        resources, contract = self._resources, entry.contract
        permits = await self._attempts.acquire_permits(held)
        if reuse is not None and not are_origins_permitted(reuse.origins, permits):
            reuse = None
        plan = reuse.plan if reuse else contract.plan
        saved = {name: item.blob for name, item in reuse.intermediates.items()} if reuse else {}
        conditions = reduce(
            Conditions.merge,
            (permit.conditions for permit in permits.values()),
            contract.conditions,
        )
        await reservation.reserve_transfer(estimate_stored_bytes(contract, plan, held))
        inputs = await stage_inputs(resources, self._attempts, workspace, contract, plan, held)
        memory_bytes = await reservation.reserve_memory(
            sum(item.part.byte_count for item in inputs)
            + sum(blob.byte_count for blob in saved.values())
        )
        try:
            output = await workspace.compute(
                Job(
                    plan=plan,
                    parameters=contract.parameters,
                    function=contract.function,
                    conditions=conditions,
                    inputs=tuple(inputs),
                    intermediates=saved,
                    memory_bytes=memory_bytes,
                )
            )
        except RefusedError as error:
            raise RefusedError(error.reason, resources.member, str(error)) from None
        reservation.release()
        try:
            return await self._store_output(entry, held, reuse, conditions, output)
        except BaseException:
            for blob in output.steps.values():
                resources.tasks.start(resources.engine.delete_intermediate(blob))
            raise

    async def _store_output(
        self,
        entry: SignedContract,
        held: HeldAttempt,
        reuse: Reuse | None,
        conditions: Conditions,
        output: JobOutput,
    ) -> ResultReference:
        resources, contract, attempt = self._resources, entry.contract, held.attempt
        result = StoredResult(
            blob=output.result,
            label=contract.title,
            contract_id=entry.contract_id,
            approvers=contract.approvers,
            snapshots=attempt.snapshots,
            origins=reuse.origins if reuse else (),
            expires_at=contract.expires_at,
            run_id=attempt.run_id,
            conditions=conditions,
            row_count=output.row_count,
        )
        result_id = output.result.blob_id
        records = [
            *result.create_records(),
            self._contracts.create_record(entry),
            *self._intermediates.create_records(entry, attempt.snapshots, reuse, output.steps),
        ]
        await gather_or_cancel(
            [
                resources.blobs.commit(output.result, contract.expires_at),
                resources.ledger.append(records),
            ]
        )
        if output.steps:
            resources.tasks.start(self._retention.evict_intermediates())
        return ResultReference(
            resources.member,
            result_id,
            resources.environment.node.index,
            attempt.slot,
            tuple(held.approvers.values()),
            tuple(origin.origin_id for origin in result.origins),
            reuse.labels if reuse else (),
        )
