"""Accepts a run from its driver, and has one node of the escrow compute it once."""

import asyncio
import logging
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from consentry.consent.approval.policies import Policies
from consentry.consent.approval.run_users import record_run_user
from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.permits.attempts import MemberUnavailableError
from consentry.consent.refusals import check_expiry
from consentry.consent.resources.peers import PeerResources
from consentry.escrow.attempts import AttemptStoppedError
from consentry.escrow.cancellations import Cancellations
from consentry.escrow.history import RunHistory
from consentry.escrow.jobs import Jobs
from consentry.escrow.messages import (
    EXECUTION_TIMEOUT_SECONDS,
    RELEASING_ERRORS,
    AttemptFailedError,
    AwaitJob,
    ExecuteRun,
    ExecutionReply,
    Offer,
    PreviewReuse,
    ProbeEscrow,
    ReportWait,
    create_probe,
)
from consentry.escrow.store.objects import StoredResult, get_result_key
from consentry.escrow.store.reuse import Reuse
from consentry.escrow.store.saved_steps import SavedSteps
from consentry.escrow.store.storage_quota import StorageQuota
from consentry.escrow.waits import PHASE_REASONS, get_wait_reason
from consentry.model.encoding import decode
from consentry.model.errors import (
    NotFoundError,
    PermissionDeniedError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.policy.document import matches_member
from consentry.protocol.issuing import check_members
from consentry.runtime.task_index import TaskIndex
from consentry.runtime.tasks import wait_for_first
from consentry.runtime.timings import Stopwatch
from consentry.transport.hedging import call_until_unreachable, hedge, wait_until_unreachable
from consentry.transport.interface import Peer
from consentry.wire.runs import ResultReference

_DATA_DEPENDENT_REASONS = (RefusalReason.EXECUTION_FAILED, RefusalReason.POSTCONDITION_FAILED)
_REPORT_INTERVAL_SECONDS = 0.5
_QUOTA_DELAY_SECONDS = 3.0  # The driver of a window would otherwise ask again within a second.
_BUSY_SILENCE_SECONDS = 3.0  # A large job saturates its node's link

_logger = logging.getLogger(__name__)


class Executions:
    def __init__(
        self,
        resources: PeerResources,
        contracts: Contracts,
        policies: Policies,
        cancellations: Cancellations,
        jobs: Jobs,
        saved_steps: SavedSteps,
        storage_quota: StorageQuota,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._policies = policies
        self._cancellations = cancellations
        self._jobs = jobs
        self._saved_steps = saved_steps
        self._storage_quota = storage_quota
        self._requests = TaskIndex[ExecutionReply](resources.tasks)
        # These wait for no other request of the run, so any node may wait for them.
        self._local_jobs = TaskIndex[ExecutionReply](resources.tasks)
        self._run_counts: Counter[str] = Counter()  # Of `_local_jobs`, by run id
        self.on_request: Callable[[str], None] = lambda run_id: None
        self.create_offer: Callable[[Peer, ProbeEscrow], Awaitable[Offer]]

    def is_running(self, run_id: str) -> bool:
        return run_id in self._run_counts

    def start(self) -> None:
        self._resources.transport.register(ExecuteRun, self._handle_request)
        self._resources.transport.register(AwaitJob, self._handle_wait)
        self._resources.transport.register(PreviewReuse, self._handle_preview)

    async def _handle_request(self, peer: Peer, request: ExecuteRun) -> ExecutionReply:
        is_forwarded = request.is_forwarded and peer.member == self._resources.member
        sender = request.contract.member if is_forwarded else peer.member
        entry = self._contracts.verify_contract(request.contract, sender)
        # A forwarded request never waits for a job that may itself be waiting for the caller.
        key = entry.contract_id, request.run_id, request.is_forwarded
        if request.level_max is not None and self._requests.get_task(key) is None:
            with suppress(PermissionDeniedError):  # `_route_job` refuses the run.
                offer = await self.create_offer(peer, create_probe(entry, request.run_id))
                local_index = self._resources.environment.node.index
                is_loaded = offer.level > request.level_max or offer.backlog_class > 0
                if is_loaded or offer.node_index != local_index:
                    return ExecutionReply(offer=offer)
        # A second driver or a retry joins the running job.
        job = self._requests.ensure_task(key, lambda: self._route_job(entry, request))
        reply = await asyncio.shield(job)
        if reply.result is not None and (
            owners := await self._list_repinned(request, reply.result)
        ):
            return ExecutionReply(None, owners, "approval")
        return reply

    async def _list_repinned(self, request: ExecuteRun, result: ResultReference) -> tuple[str, ...]:
        """P4: return the owners whose approvals at this driver have other snapshots than `result`.

        Another driver may have obtained it after a purge, and the outcome keeps the approvals.
        """
        if not request.snapshots:  # A delegation's approvals follow the result's permits.
            return ()
        record = await self._resources.find_record(get_result_key(result.result_id))
        used = decode(record.value, StoredResult).snapshots if record else {}
        named = request.snapshots
        return tuple(owner for owner in named if used.get(owner, named[owner]) != named[owner])

    async def _handle_wait(self, peer: Peer, request: AwaitJob) -> ExecutionReply | None:
        job = self._local_jobs.get_task((request.contract_id, request.run_id))
        return await asyncio.shield(job) if job else None

    async def _handle_preview(self, peer: Peer, request: PreviewReuse) -> tuple[str, ...]:
        contract = self._contracts.verify_contract(request.contract, peer.member).contract
        reuse = await self._saved_steps.find_reuse(contract, request.snapshots)
        # The contract is not approved, and a match confirms a guess of an origin's parameters.
        is_usable = reuse is not None and all(
            contract.conditions.implies(origin.conditions)
            and peer.member in (*origin.approvers, *contract.recipient_members)
            for origin in reuse.origins
        )
        return reuse.labels if reuse and is_usable else ()

    async def _route_job(self, entry: SignedContract, request: ExecuteRun) -> ExecutionReply:
        """Run the job here, or on the node that holds all pieces of its saved steps."""
        resources, contract = self._resources, entry.contract
        member = resources.member
        check_expiry(resources.environment, contract.expires_at)
        if request.delegation is not None and self._saved_steps.may_reuse(contract):
            return ExecutionReply()  # Matching needs the snapshots, which the driver then brings.
        with self._saved_steps.register_computation(entry, request.snapshots) as earlier:
            try:
                is_admitted = await self._admit_run(entry, request.run_id)
            except RefusedError:
                if (reply := await self._read_earlier_reply(entry, request.run_id)) is not None:
                    return reply
                raise
            if not is_admitted:
                if (reply := await self._read_earlier_reply(entry, request.run_id)) is not None:
                    return reply
                await asyncio.sleep(_QUOTA_DELAY_SECONDS)
                return ExecutionReply(None, (member,), "quota")
            if request.user is not None:
                await record_run_user(resources, entry, request.run_id, request.user)
            roster = resources.environment.roster
            if missing := tuple(name for name in contract.approvers if name not in roster):
                return ExecutionReply(None, missing, "roster")
            find_reuse = partial(self._saved_steps.find_reuse, contract, request.snapshots)
            reuse = await find_reuse()
            if reuse is None and earlier and not request.is_forwarded:
                await self._saved_steps.wait_for_shared_step(contract, request.snapshots, earlier)
                reuse = await find_reuse()
            reuse = reuse or await find_reuse(is_exact=False)
            holder = None if reuse is None or request.is_forwarded else reuse.holder
            if holder is None or holder == resources.environment.node:
                return await self._run_job(entry, request, reuse)
            return await self._forward_job(entry, request, holder)

    async def _admit_run(self, entry: SignedContract, run_id: str) -> bool:
        """Apply `host_for` and `max_stored_bytes`. Return False if a window has to wait."""
        contract, member = entry.contract, self._resources.member
        policy = (await self._policies.get_policy()).policy
        if member not in contract.escrows or not matches_member(
            policy.host_for, contract.requester
        ):
            raise RefusedError(
                RefusalReason.NO_TRUSTED_ESCROW,
                member,
                f"{member} does not host jobs of {contract.requester}. List another escrow.",
            )
        return await self._storage_quota.admit_run(entry, run_id, policy)

    async def _read_earlier_reply(
        self, entry: SignedContract, run_id: str
    ) -> ExecutionReply | None:
        """Return the reply of a job that was admitted before. Only a new job needs admission."""
        key = entry.contract_id, run_id
        history = RunHistory(self._resources, entry.contract.requester, *key)
        if (reply := await self._wait_for_placed_job(history, key)) is not None:
            return reply
        if (job := self._local_jobs.get_task(key)) is not None:
            return await asyncio.shield(job)
        result = await history.read_result()
        return None if result is None else ExecutionReply(result)

    async def _wait_for_placed_job(
        self, history: RunHistory, key: tuple[str, str]
    ) -> ExecutionReply | None:
        """Return the reply of the run's large job on another node, if that has a result."""
        resources, node = self._resources, history.get_placement()
        if node is not None and node != resources.environment.node:
            with suppress(UnavailableError):
                transport, request = resources.transport, AwaitJob(*key)
                call = call_until_unreachable(transport, node, request, EXECUTION_TIMEOUT_SECONDS)
                silence = wait_until_unreachable(transport, [node], _BUSY_SILENCE_SECONDS)
                reply = await wait_for_first([call, silence])
                if reply is not None and reply.result is not None:
                    return reply
        return None

    async def _forward_job(
        self, entry: SignedContract, request: ExecuteRun, holder: NodeId
    ) -> ExecutionReply:
        """Run the job on the `holder` of a saved step, or else recompute it on this node."""
        transport, local_node = self._resources.transport, self._resources.environment.node

        async def run_on_node(node: NodeId) -> ExecutionReply | UnavailableError:
            if node == local_node:
                try:
                    return await self._run_job(entry, request, None)
                except RELEASING_ERRORS as error:
                    return error  # `hedge` would repeat it, and its releases, for a silent holder.
            forwarded = replace(request, is_forwarded=True)
            reply = await call_until_unreachable(
                transport, node, forwarded, EXECUTION_TIMEOUT_SECONDS
            )
            if reply.waiting_for:  # This node may reach them, and then recomputes
                raise UnavailableError(f"{node} cannot reach {', '.join(reply.waiting_for)}")
            return reply

        outcome = await hedge(transport, [holder, local_node], run_on_node)
        if isinstance(outcome, UnavailableError):
            raise outcome
        return outcome

    async def _run_job(
        self, entry: SignedContract, request: ExecuteRun, reuse: Reuse | None
    ) -> ExecutionReply:
        """Compute the run on this node, unless some node has done so or is doing so."""
        resources, key = self._resources, (entry.contract_id, request.run_id)
        history = RunHistory(resources, entry.contract.requester, *key)
        if (reply := await self._wait_for_placed_job(history, key)) is not None:
            return reply
        # Each failure discloses a bit of the inputs, and each success costs a release of them all,
        # so a requester must repeat neither at will.
        if (failure := history.get_failure()) is not None:
            raise failure
        if (result := history.get_result()) is not None:
            return ExecutionReply(result)
        if (job := self._local_jobs.get_task(key)) is not None:
            return await asyncio.shield(job)
        return await self._local_jobs.ensure_task(
            key, lambda: self._compute_reply(entry, request, reuse, history)
        )

    async def _compute_reply(
        self, entry: SignedContract, request: ExecuteRun, reuse: Reuse | None, history: RunHistory
    ) -> ExecutionReply:
        stopwatch, requester = Stopwatch("admission_queue"), entry.contract.requester
        driver = NodeId(requester, request.driver_index)
        reports = self._resources.tasks.start(self._report_waits(driver, request.run_id, stopwatch))
        self._run_counts[request.run_id] += 1
        self.on_request(request.run_id)
        earlier_steps = self._saved_steps.list_saved_steps() if request.snapshots else []
        try:
            async with self._cancellations.watch_run(entry, request.run_id):
                with stopwatch.activate():
                    result = await self._jobs.compute_result(entry, request, reuse, history)
        except AttemptStoppedError:
            return ExecutionReply(has_requested_inputs=_has_requested_inputs(stopwatch))
        except MemberUnavailableError as error:
            _logger.info("attempt stalled: %s", error, extra={"run_id": request.run_id})
            reply = ExecutionReply(None, (error.member,), get_wait_reason(error))
            return replace(reply, has_requested_inputs=_has_requested_inputs(stopwatch))
        except UnavailableError as error:
            if _has_requested_inputs(stopwatch) and not isinstance(error, RELEASING_ERRORS):
                raise AttemptFailedError(str(error)) from None
            raise
        except (NotFoundError, PermissionDeniedError):  # Retryable if an approver was just removed
            resources = self._resources
            check_members(resources.member, resources.environment.roster, entry.contract.approvers)
            raise
        except RefusedError as error:
            if error.reason in _DATA_DEPENDENT_REASONS:
                await history.record_failure(error)
            raise
        finally:
            reports.cancel()
            self._run_counts -= Counter([request.run_id])
        history.record_result(result)
        # Every phase is listed, since only large jobs enter some of them.
        timings = dict.fromkeys(PHASE_REASONS, 0.0) | stopwatch.get_timings()
        misses = (
            ()
            if result.reused_labels
            else self._saved_steps.list_misses(
                entry.contract, request.snapshots, earlier_steps, reuse
            )
        )
        return ExecutionReply(
            result, timings={name: round(timings[name], 3) for name in timings}, reuse_misses=misses
        )

    async def _report_waits(self, driver: NodeId, run_id: str, stopwatch: Stopwatch) -> None:
        reason = None
        while True:
            await asyncio.sleep(_REPORT_INTERVAL_SECONDS)
            if reason != (reason := PHASE_REASONS[stopwatch.phase]):
                self._resources.send_hint(driver, ReportWait(run_id, reason))


def _has_requested_inputs(stopwatch: Stopwatch) -> bool:
    return "transfer" in stopwatch.get_timings()
