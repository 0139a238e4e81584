"""Drives one run from approval to its committed outcome. Two drivers at once are harmless."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.messages import Delegation, ReportApprovals
from consentry.consent.outbox import create_notifications
from consentry.consent.refusals import check_expiry
from consentry.consent.resources.data import EngineResources
from consentry.consent.resources.ledger import LedgerResources
from consentry.contracts.standing import PARENT_REFUSAL_SUFFIX, get_window_end
from consentry.escrow.messages import (
    EXECUTION_TIMEOUT_SECONDS,
    ExecuteRun,
    ExecutionReply,
    Offer,
    ReportWait,
)
from consentry.ledger.intents import Write
from consentry.ledger.requests import UNRECORDED, RequestOutcome
from consentry.model.encoding import decode
from consentry.model.errors import (
    ConsentryError,
    NotFoundError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.runs.children import register_child
from consentry.runs.collector import ApprovalCollector, get_other_user
from consentry.runs.placement import Placement, place_run, rank_escrow_nodes
from consentry.runs.polling import ApprovalPoller
from consentry.runs.progress import Progress
from consentry.runs.queue import QueueEntry, RunQueue
from consentry.runs.retries import RetryPolicy
from consentry.runs.routing import ESCROW_AFFINITY, Router
from consentry.runs.running_limit import RunningLimit, RunningSlot
from consentry.runs.status import create_status
from consentry.runs.windows import wait_for_parties
from consentry.runtime.overload import LASTING_SILENCE_SECONDS, get_confirmation_seconds
from consentry.runtime.tasks import Backoff, retry_while_unavailable, wait_for_first
from consentry.transport.hedging import call_until_unreachable, hedge
from consentry.wire.records import get_slot_key
from consentry.wire.runs import (
    Outcome,
    ResultReference,
    RunRecord,
    get_outcome_key,
    get_proposal_key,
)
from consentry.wire.views import ReuseMiss, RunStatus, WaitReason

_DELEGATION_SECONDS = 2.0
_CONGESTED_DELEGATION_SECONDS = 8.0
_RESUMED_AGE_SECONDS = 60.0  # After a takeover or a restart, an older run is part of a backlog.
_EVIDENCE_SECONDS = 1.0  # A waiting fetch needs a few iterations of a busy event loop.
_SILENCE_CHECK_SECONDS = 1.0
_MESSAGE_LENGTH_MAX = 2000
_DECLINING_REASONS = (RefusalReason.NO_TRUSTED_ESCROW, RefusalReason.QUOTA_EXCEEDED)  # Of an escrow

# Receives the user of a schedule and its submission's time. It raises `RefusedError`.
WindowCheck = Callable[[str, float], Awaitable[None]]

_logger = logging.getLogger(__name__)


async def commit_outcome(
    resources: LedgerResources,
    run_id: str,
    proposal: Outcome,
    request_outcome: RequestOutcome = UNRECORDED,
) -> Outcome:
    """Return the run's one outcome, which is `proposal` unless another was decided first."""
    record = resources.create_record(get_outcome_key(run_id), proposal)
    appends = (
        replace(record, key=get_proposal_key(run_id)),
        *await create_notifications(resources, ("run_ready", "run_refused"), run_id=run_id),
    )
    await request_outcome.authorize_write(Write((record,), appends))
    (chosen,) = await resources.ledger.decide([record], appends)
    return decode(chosen.value, Outcome)


async def read_outcome(resources: LedgerResources, run_id: str) -> Outcome | None:
    """Return the outcome if any node may have reported one, though its record is not stored yet."""
    key = get_proposal_key(run_id)
    marker = (await resources.ledger.read([key])).get(key)
    if marker is None:
        return None
    return await commit_outcome(resources, run_id, decode(marker.value, Outcome))


def _get_approved_key(entry: SignedContract) -> str:
    """Its record says that every approver has approved a contract that can have further runs."""
    return f"standing_approved/{entry.public_id}"


class Driver:
    def __init__(
        self,
        resources: EngineResources,
        contracts: Contracts,
        router: Router,
        queue: RunQueue,
        running_limit: RunningLimit,
        poller: ApprovalPoller,
        run: RunRecord,
        check_window: WindowCheck,
    ) -> None:
        self._check_window = check_window
        self._router = router
        self._queue = queue
        self._running_limit = running_limit
        self._poller = poller
        self.run = run
        self._resources = resources
        self._contracts = contracts
        age_seconds = resources.environment.get_time() - run.submitted_at
        entry = QueueEntry(queue, run.user, is_resumed=age_seconds > _RESUMED_AGE_SECONDS)
        self.progress = Progress(resources.environment, {resources.member: "approval"}, entry)
        self.collector = ApprovalCollector(resources, router, poller, run, self.progress)
        # The result that will probably be committed. It is set only once.
        self.expected_result: ResultReference | None = None
        self.has_expected_result = asyncio.Event()
        self.unanswered_nodes: set[NodeId] = set()  # Each may still be running an attempt.
        self._entry: SignedContract | None = None
        self._calling_nodes: dict[NodeId, None] = {}  # Those with an `ExecuteRun` in progress
        self._stall = ExecutionReply()  # The reply to the last attempt
        self._stored_at = -math.inf
        self._called_escrows: dict[str, None] = {}
        self._has_skipped_escrows = False  # All were unreachable at an attempt
        self._delegated_approvers: Sequence[str] = ()  # Those that an escrow is asking
        self._declined_escrows: dict[str, RefusedError] = {}
        self._retries = RetryPolicy()
        self._reuse_misses: tuple[ReuseMiss, ...] = ()
        self._placement: Placement | None = None
        self._first_offer: tuple[str, Offer] | None = None  # The answer to a tentative request
        self._is_new_run = age_seconds < _DELEGATION_SECONDS  # However long its approval takes

    @property
    def has_called_escrow(self) -> bool:
        return bool(self._called_escrows)

    def list_called_escrows(self) -> list[str]:
        return list(self._called_escrows)

    def get_status(self) -> RunStatus:
        progress = self.progress
        events = list(progress.events.values())
        return create_status(
            self.run,
            None,
            progress.state,
            self._get_wait_reasons(),
            events,
            progress.get_timings(),
            [signed for signed, _ in self.collector.approvals.values()],
        )

    def _get_wait_reasons(self) -> dict[str, WaitReason]:
        """Between attempts, the cause of the wait takes precedence over the steps of a retry."""
        reasons = self.progress.waiting_for
        if self._calling_nodes or not {"approval", "queue"}.issuperset(reasons.values()):
            return reasons
        has_attempted = self.has_called_escrow or self._has_skipped_escrows
        if self._entry is not None and (has_attempted or "queue" in reasons.values()):
            with suppress(RefusedError):
                escrows = self._list_escrows(self._entry)
                if all(map(self._router.escrow_outages.has_outage, escrows)):
                    return dict.fromkeys(escrows, "outage")
        # An outage may have ended since. The collector shows that of an approver.
        if self._stall.waiting_for and self._stall.wait_reason != "outage":
            return dict.fromkeys(self._stall.waiting_for, self._stall.wait_reason)
        return reasons

    def accept_report(self, escrow: str, report: ReportApprovals) -> None:
        """Take the approvals that `escrow` has obtained with the permits of its attempt."""
        approvers = self._delegated_approvers
        if escrow in self._called_escrows and approvers and set(approvers) == set(report.replies):
            for approver in approvers:
                self.collector.accept_reply(approver, report.replies[approver], self.collector.slot)
            self._show_execution(escrow)
            self.progress.queue_entry.report_approval(escrow)
            self.progress.queue_entry.report_execution()

    def accept_wait(self, escrow: str, report: ReportWait) -> None:
        if escrow in self._called_escrows and self.progress.state == "running":
            self._router.escrow_outages.record_answer(escrow)
            self.progress.waiting_for = {escrow: report.reason}
            if report.reason in ("inputs", "computation"):
                self.progress.queue_entry.report_execution()

    def claim_majority_evidence(self, result: ResultReference) -> bool:
        """Return True at most once, if a majority of the escrow has just stored `result`."""
        stored_at, self._stored_at = self._stored_at, -math.inf
        age_seconds = asyncio.get_running_loop().time() - stored_at
        return result == self.expected_result and age_seconds < _EVIDENCE_SECONDS

    async def drive_run(self) -> Outcome:
        resources = self._resources
        random = resources.environment.random
        entry = self._entry = await retry_while_unavailable(
            random, lambda: self._contracts.get_contract(self.run.contract_id)
        )
        result, refusal = None, None
        try:
            result = await wait_for_first([self._obtain_result(entry), self._watch_expiry(entry)])
            self.progress.add_event("ready")
            self.expected_result = result
            self.has_expected_result.set()
        except RefusedError as error:
            refusal = RefusedError(error.reason, error.member, str(error)[:_MESSAGE_LENGTH_MAX])
            self.progress.add_event("refused", error.member)
        proposal = Outcome(
            result,
            refusal.to_info() if refusal else None,
            tuple(self.progress.events.values()),
            tuple(signed for signed, _ in self.collector.approvals.values()),
            self.progress.get_timings(),
            self._reuse_misses,
        )
        return await retry_while_unavailable(
            random, lambda: commit_outcome(resources, self.run.run_id, proposal)
        )

    def _show_execution(self, escrow: str) -> None:
        has_outage = self._router.escrow_outages.has_outage(escrow)
        self.progress.state = "running"
        self.progress.waiting_for = {escrow: "outage" if has_outage else "inputs"}
        self.progress.add_event("executing")
        if self._entry is not None and self._entry.contract.max_runs > 1:
            self._record_approval(self._entry)

    def _record_approval(self, entry: SignedContract) -> None:
        resources, key = self._resources, _get_approved_key(entry)
        if not self.progress.is_contract_approved and resources.ledger.get_local(key) is None:
            resources.ledger.publish([resources.create_record(key, None)])
        self.progress.is_contract_approved = True

    async def _watch_expiry(self, entry: SignedContract) -> ResultReference:
        environment, expires_at = self._resources.environment, entry.contract.expires_at
        while True:
            check_expiry(environment, expires_at)
            await asyncio.sleep(min(expires_at - environment.get_time() + 0.001, 60.0))

    async def _obtain_result(self, entry: SignedContract) -> ResultReference:
        collector, member = self.collector, self._resources.member
        others = [approver for approver in entry.contract.approvers if approver != member]
        if entry.contract.parent is not None or entry.contract.max_runs > 1:
            record = self._resources.ledger.get_local(_get_approved_key(entry))
            self.progress.is_contract_approved = record is not None
        if entry.contract.parent is not None:
            await self._prepare_child(entry)
        if not self.progress.queue_entry.is_resumed:
            await self.progress.wait_for_admission()
        await collector.collect_own_approval(entry)
        if self._may_delegate(entry, others) and (result := await self._delegate(entry, others)):
            return result
        backoff = Backoff(self._resources.environment.random)
        while True:
            self.progress.stopwatch.enter_phase("approval")
            await self._collect_approvals(entry, others)
            if not self.has_called_escrow:
                self.progress.queue_entry.report_approval(entry.contract.escrows[0])
            await self.progress.wait_for_admission()
            if (parent := entry.contract.parent) is not None and parent.is_scheduled:
                check = partial(self._check_window, self.run.user, parent.created_at)
                await retry_while_unavailable(self._resources.environment.random, check)
            reply = self._stall = await self._execute(entry)
            if reply.result is not None:
                return reply.result
            self.progress.waiting_for = dict.fromkeys(reply.waiting_for, reply.wait_reason)
            self.progress.queue_entry.release()
            if reply.wait_reason == "quota":  # That member delays the next request instead.
                backoff = Backoff(self._resources.environment.random)
            await backoff.sleep()
            # Approvals are asked for again after a stall, since a revocation may be its cause.
            await collector.collect_own_approval(entry)
            self.progress.waiting_for = dict.fromkeys(reply.waiting_for, reply.wait_reason)

    async def _prepare_child(self, entry: SignedContract) -> None:
        """Wait for the run's slot, its parent's approvals and the end of its window."""
        resources, environment = self._resources, self._resources.environment
        self.collector.parent_slot = await retry_while_unavailable(
            environment.random, partial(register_child, resources, self.run)
        )
        if not self.progress.is_contract_approved:
            await self._collect_parent_approvals(entry)
            self._record_approval(entry)
        while (seconds := (get_window_end(entry.contract) or 0) - environment.get_time()) > 0:
            self.progress.waiting_for = {resources.member: "window"}
            await asyncio.sleep(min(seconds + 0.001, 60.0))
            # Like the runs of later windows, it is new at its window's end, and in no backlog.
            self.progress.queue_entry = QueueEntry(self._queue, self.run.user, is_resumed=False)
        is_pinned = resources.ledger.get_local(get_slot_key(entry.contract_id, 0)) is not None
        if get_window_end(entry.contract) is not None and not is_pinned:
            # Time without a slot would count as a wait for an outage, and put it in the backlog.
            if not self.progress.queue_entry.is_resumed:
                await self.progress.wait_for_admission()
            await self._wait_for_parties(entry)

    async def _wait_for_parties(self, entry: SignedContract) -> None:
        resources, own_collector = self._resources, self.collector
        parent = await retry_while_unavailable(
            resources.environment.random, partial(self._contracts.get_parent, entry.contract)
        )
        run = replace(self.run, contract_id=parent.contract_id)
        self.collector = collector = ApprovalCollector(
            resources, self._router, self._poller, run, self.progress
        )
        collector.parent_slot = own_collector.parent_slot
        collector.window_end = get_window_end(entry.contract)
        collector.is_scheduled = bool(entry.contract.parent and entry.contract.parent.is_scheduled)
        try:
            await wait_for_parties(resources, collector, self.progress, parent, run.run_id)
        finally:
            self.collector = own_collector

    async def _collect_parent_approvals(self, entry: SignedContract) -> None:
        resources, own_collector = self._resources, self.collector
        parent = await retry_while_unavailable(
            resources.environment.random, partial(self._contracts.get_parent, entry.contract)
        )
        run = replace(self.run, contract_id=parent.contract_id)
        self.collector = ApprovalCollector(
            resources, self._router, self._poller, run, self.progress
        )
        try:
            await self.collector.collect_own_approval(parent)
            others = [name for name in parent.contract.approvers if name != resources.member]
            await self.collector.collect_approvals(parent, others)
        except RefusedError as error:
            if error.reason is RefusalReason.QUOTA_EXCEEDED:  # It refuses only this run.
                raise
            message = str(error)[: _MESSAGE_LENGTH_MAX // 2] + PARENT_REFUSAL_SUFFIX
            raise RefusedError(error.reason, error.member, message) from None
        finally:
            self.collector = own_collector

    async def _collect_approvals(self, entry: SignedContract, approvers: Sequence[str]) -> None:
        await self.collector.collect_approvals(entry, approvers)
        try:
            self._list_escrows(entry)
        except RefusedError:  # A policy may have changed while a later approver was deciding.
            await self.collector.collect_approvals(entry, entry.contract.approvers)

    def _may_delegate(self, entry: SignedContract, others: Sequence[str]) -> bool:
        """Return whether rules will probably approve a new run that saves no step."""
        return (
            bool(others)
            and entry.contract.reuse is None  # Runs that share a step find it by their snapshots.
            and entry.contract.parent is None  # An owner may make it wait for a load.
            and not entry.contract.attached_runs  # A permit for their origins cannot start early.
            and get_other_user(entry.contract, self.run) is None  # An attempt names no user.
            and self._is_new_run
            and self._running_limit.has_free_slot(self.run.user)
            and self._router.expects_rule_approvals(others)
        )

    async def _delegate(
        self, entry: SignedContract, others: Sequence[str]
    ) -> ResultReference | None:
        """Let the escrow ask `others` for approval and permit at once. Return None on a stall."""
        collector, environment = self.collector, self._resources.environment

        async def collect_unreported() -> None:
            if unreported := [name for name in others if name not in collector.approvals]:
                await self._collect_approvals(entry, unreported)
                self._show_execution([*self._list_escrows(entry), *self._called_escrows][-1])

        async def collect_after_delay() -> ExecutionReply:
            # Neither a rejection nor an officer waits for an escrow that is silent or full.
            await asyncio.sleep(_DELEGATION_SECONDS)
            if self._is_escrow_loaded() or self._queue.is_congested:  # Asking twice adds load.
                await asyncio.sleep(_CONGESTED_DELEGATION_SECONDS)
            await collect_unreported()
            return await asyncio.Future[ExecutionReply]()

        self._delegated_approvers = others
        self.progress.wait_for_approvals(others)
        delegation = Delegation(collector.approvals[environment.member][0], environment.node.index)
        reply = await wait_for_first([self._execute(entry, delegation), collect_after_delay()])
        self._delegated_approvers = ()
        if reply.result is not None:
            await collect_unreported()  # The outcome keeps every approval as evidence.
        for member in set(reply.waiting_for).intersection(others):
            self._router.report_answer(member, is_rule_approval=False)
        return reply.result

    def _is_escrow_loaded(self) -> bool:
        """Return whether the chosen node answers, and its escrow has other runs in progress."""
        placement, transport = self._placement, self._resources.transport
        return (
            placement is not None
            and placement.is_loaded
            and not transport.is_suspected(placement.node)
        )

    def _list_escrows(self, entry: SignedContract) -> list[str]:
        """Return the escrows that no known approval excludes, and that have not declined."""
        escrows = list(entry.contract.escrows)
        for approver, (_, approval) in self.collector.approvals.items():
            escrows = [escrow for escrow in escrows if escrow in approval.escrows]
            if not escrows:
                raise RefusedError(
                    RefusalReason.NO_TRUSTED_ESCROW,
                    approver,
                    f"{approver} trusts none of the escrows that the other owners trust. "
                    "List an escrow that every owner trusts.",
                )
        hosts = [escrow for escrow in escrows if escrow not in self._declined_escrows]
        if not hosts:
            raise self._declined_escrows[escrows[0]]
        return hosts

    def _list_callable_escrows(self, entry: SignedContract) -> list[str]:
        """Return those of `_list_escrows` that are in the roster, or raise `NotFoundError`."""
        roster = self._resources.environment.roster
        if escrows := [escrow for escrow in self._list_escrows(entry) if escrow in roster]:
            return escrows
        raise NotFoundError(f"no usable escrow is in the roster of {self._resources.member}")

    async def _place_run(self, entry: SignedContract) -> Placement | None:
        """Return None if a tentative request to the first escrow can stand for its probe."""
        resources, run, escrows = self._resources, self.run, self._list_callable_escrows(entry)
        levels, outages = self._router.escrow_levels, self._router.escrow_outages
        place = partial(place_run, resources, levels, outages, entry, escrows, run.run_id)
        if self._first_offer is not None and (first := self._first_offer[0]) in escrows:
            escrows.sort(key=first.__ne__)
            return await place(False, self._first_offer[1])
        queue_seconds = self.progress.stopwatch.get_timings().get("admission_queue", 0.0)
        age_seconds = resources.environment.get_time() - run.submitted_at - queue_seconds
        may_have_started = (
            run.gateway_index != resources.environment.node.index
            or age_seconds > _DELEGATION_SECONDS
            or self.has_called_escrow
        )
        first_node = resources.transport.rank_nodes(escrows[0], ESCROW_AFFINITY)[0]
        if may_have_started or resources.transport.is_suspected(first_node):
            return await place(may_have_started)
        return None

    async def _rank_escrow_nodes(self, entry: SignedContract) -> list[NodeId]:
        if self._placement is None:  # A retry starts where the job may still be running.
            self.progress.stopwatch.enter_phase("placement")
            self._placement = await self._place_run(entry)
            if self._placement is not None and self._placement.is_loaded:
                self._router.report_load()
        self.progress.stopwatch.enter_phase("dispatch")
        escrows = self._list_callable_escrows(entry)
        nodes = rank_escrow_nodes(self._resources.transport, escrows, self._placement)
        return self._router.unreachable_peers.rank_nodes(nodes, entry.contract.approvers)

    async def _execute(
        self, entry: SignedContract, delegation: Delegation | None = None
    ) -> ExecutionReply:
        """Make one attempt, within the node's limit of running runs."""
        progress, outages = self.progress, self._router.escrow_outages
        escrows = self._list_escrows(entry)
        if all(map(outages.is_unreachable, escrows)):  # A call would hold the run's queue slot.
            self._has_skipped_escrows = True
            for escrow in escrows:
                outages.record_outage(escrow)
            if delegation is None:
                self._show_execution(escrows[0])
            progress.unreachable_members[escrows[0]] = None
            return ExecutionReply(None, tuple(escrows), "outage")
        slot = self._running_limit.request_slot(self.run.user)
        try:
            if not slot.granted.is_set():
                progress.queue_entry.release()
                await progress.wait_in_queue(slot.granted.wait())
            return await wait_for_first(
                [self._call_escrows(entry, delegation), self._watch_silence(slot)]
            )
        finally:
            self._running_limit.release_slot(slot)

    async def _watch_silence(self, slot: RunningSlot) -> ExecutionReply:
        """Release `slot` while no called node answers. The calls stay open, as their jobs may."""
        progress, outages = self.progress, self._router.escrow_outages
        get_time = asyncio.get_running_loop().time
        started_at = get_time()
        silent_escrows: dict[str, WaitReason] = {}
        earlier_reasons: dict[str, WaitReason] = {}
        while True:
            await asyncio.sleep(_SILENCE_CHECK_SECONDS)
            nodes = list(self._calling_nodes)
            seconds = 0.0 if silent_escrows else get_confirmation_seconds(get_time() - started_at)
            if nodes and self._resources.transport.are_unreachable(nodes, seconds):
                earlier_reasons = earlier_reasons if silent_escrows else progress.waiting_for
                silent_escrows = {node.member: "outage" for node in nodes}
                for escrow in silent_escrows:
                    outages.record_outage(escrow)
                if progress.state == "running":
                    progress.waiting_for = silent_escrows
                progress.queue_entry.release()
                self._running_limit.release_slot(slot)
            elif silent_escrows:
                if progress.waiting_for is silent_escrows:
                    progress.waiting_for = {
                        name: earlier_reasons.get(name, "inputs") for name in silent_escrows
                    }
                silent_escrows = {}
                self._running_limit.hold_slot(slot)

    async def _call_escrows(
        self, entry: SignedContract, delegation: Delegation | None
    ) -> ExecutionReply:
        transport, collector, contract = self._resources.transport, self.collector, entry.contract
        outages = self._router.escrow_outages
        try:
            nodes = await self._rank_escrow_nodes(entry)
        except NotFoundError:  # Also if an escrow leaves the roster during its probe
            if len(collector.approvals) == len(contract.approvers):
                self.progress.state = "running"
            return ExecutionReply(None, tuple(self._list_escrows(entry)), "roster")
        self._retries.check_disk_space(nodes)
        if (stall := self._retries.get_pending_stall()) is not None:
            return stall
        pinning = contract.approvers if contract.attached_runs else contract.owners
        owners = () if delegation else pinning
        snapshots = {owner: collector.approvals[owner][1].snapshots for owner in owners}
        unasked = [name for name in contract.approvers if name not in collector.node_indexes]
        # By the escrow node, which so keeps one connection to each approver.
        rank_nodes = partial(self._router.rank_approver_nodes, affinity=str(nodes[0]))
        node_indexes = {name: rank_nodes(name)[0].index for name in unasked}
        node_indexes |= collector.node_indexes
        level_max = None
        if self._placement is None:
            alternatives = {node.member for node in nodes} - {nodes[0].member}
            level_max = self._router.escrow_levels.get_level_max(alternatives)

        async def execute_on_node(node: NodeId) -> ExecutionReply:
            escrow = node.member
            if escrow in self._declined_escrows:
                raise UnavailableError(f"{escrow} has declined the run")
            self._retries.start_attempt(node)
            self._called_escrows[escrow] = None
            if len(collector.approvals) == len(contract.approvers):
                self._show_execution(escrow)
            request = ExecuteRun(
                entry.signed,
                self.run.run_id,
                collector.slot,
                snapshots,
                node_indexes,
                self._resources.environment.node.index,
                delegation=delegation,
                level_max=level_max,
                user=get_other_user(contract, self.run),
            )
            self.unanswered_nodes.add(node)
            self._calling_nodes[node] = None
            try:
                reply = await call_until_unreachable(
                    transport, node, request, EXECUTION_TIMEOUT_SECONDS
                )
                self.unanswered_nodes.discard(node)
            except RefusedError as error:
                is_of_owner = (
                    error.reason is RefusalReason.QUOTA_EXCEEDED and error.member != escrow
                )
                if error.reason not in _DECLINING_REASONS or is_of_owner:
                    raise
                self._declined_escrows[escrow] = error
                raise UnavailableError(str(error)) from None
            except ConsentryError as error:
                self._retries.record_error(node, error)
                raise
            finally:
                self._calling_nodes.pop(node, None)
            outages.record_answer(escrow)
            if level_max is not None and reply.offer is not None:
                self._first_offer = escrow, reply.offer
            self._retries.record_reply(node, reply)
            self._router.unreachable_peers.record_failure(
                node, set(reply.waiting_for) & set(contract.approvers)
            )
            return reply

        try:
            reply = await hedge(transport, nodes, execute_on_node, None, LASTING_SILENCE_SECONDS)
        except UnavailableError as error:
            _logger.info("no escrow node ran the job: %s", error, extra={"run_id": self.run.run_id})
            escrow = nodes[0].member
            self.progress.unreachable_members[escrow] = None
            reason = self._retries.get_escrow_reason(escrow, error)
            for name in dict.fromkeys(node.member for node in nodes):
                is_outage = self._retries.get_escrow_reason(name, error) == "outage"
                if is_outage and name not in self._declined_escrows:
                    outages.record_outage(name)
                else:
                    outages.record_answer(name)
            return ExecutionReply(None, (escrow,), reason)
        self.progress.unreachable_members.clear()
        if self._placement is None and reply.offer is not None:
            return await self._call_escrows(entry, delegation)
        self.progress.escrow_timings, self._reuse_misses = reply.timings, reply.reuse_misses
        if reply.timings:  # A reply that repeats an earlier job's result has none.
            self._stored_at = asyncio.get_running_loop().time()
        if "permits" in reply.timings:
            self.progress.queue_entry.report_permit_delay(reply.timings["permits"])
        return reply
