"""Drives one run from approval to its committed outcome. Two drivers at once are harmless."""

import asyncio
import logging
from contextlib import suppress
from typing import Literal

from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.messages import RequestApproval, WithdrawReview
from consentry.consent.refusals import check_expiry
from consentry.consent.resources import Resources
from consentry.escrow.messages import EXECUTION_TIMEOUT_SECONDS, ExecuteRun, ExecutionReply
from consentry.model.consent import Approval
from consentry.model.encoding import decode
from consentry.model.errors import (
    ConsentryError,
    DiskWriteError,
    OverloadedError,
    PermissionDeniedError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.model.runs import Outcome, ResultReference, RunRecord, get_outcome_key
from consentry.model.signing import Signed
from consentry.model.tasks import Backoff, gather_or_cancel, retry_while_unavailable, wait_for_first
from consentry.model.views import RunEvent, RunState, RunStatus
from consentry.runs.routing import ESCROW_AFFINITY, Router
from consentry.runs.status import create_status
from consentry.transport.hedging import hedge

_POLL_INTERVAL_SECONDS_MAX = 30.0
_APPROVAL_TIMEOUT_SECONDS = 30.0
_MESSAGE_LENGTH_MAX = 2000

_logger = logging.getLogger(__name__)


async def commit_outcome(resources: Resources, run_id: str, proposal: Outcome) -> Outcome:
    """Return the run's one outcome, which is `proposal` unless another was decided first."""
    record = resources.create_record(get_outcome_key(run_id), proposal)
    (chosen,) = await resources.ledger.decide([record])
    return decode(chosen.value, Outcome)


class Driver:
    def __init__(
        self, resources: Resources, contracts: Contracts, router: Router, run: RunRecord
    ) -> None:
        self._router = router
        self.run = run
        self._resources = resources
        self._contracts = contracts
        self.state: RunState = "pending_approval"
        self.unreachable_members: dict[str, None] = {}  # Those whose latest call failed
        self._waiting_for: dict[str, None] = {resources.member: None}
        self._events: dict[tuple[str, str | None], RunEvent] = {}
        self._approvals: dict[str, tuple[Signed, Approval]] = {}
        self._node_indexes: dict[str, int] = {}
        self._reviewers: dict[str, None] = {}  # Approvers that were left to an officer
        self._declined_escrows: dict[str, RefusedError] = {}
        self._full_nodes: set[NodeId] = set()  # Those whose disk could not hold this job
        self._changed = asyncio.Event()

    def get_status(self) -> RunStatus:
        events = list(self._events.values())
        return create_status(self.run, None, self.state, list(self._waiting_for), events)

    def notify_change(self) -> None:
        """Make the driver ask its approvers again now."""
        self._changed.set()
        self._changed = asyncio.Event()

    async def withdraw_reviews(self) -> None:
        """Ask the approvers to remove this refused run from their officers' pending lists."""
        request = WithdrawReview(self.run.contract_id, self.run.run_id)
        calls = [self._router.call_approver(member, request) for member in self._reviewers]
        await asyncio.gather(*calls, return_exceptions=True)

    async def drive_run(self) -> Outcome:
        resources = self._resources
        random = resources.environment.random
        entry = await retry_while_unavailable(
            random, lambda: self._contracts.get_contract(self.run.contract_id)
        )
        result, refusal = None, None
        try:
            result = await wait_for_first([self._obtain_result(entry), self._watch_expiry(entry)])
            self._add_event("ready")
        except RefusedError as error:
            refusal = RefusedError(error.reason, error.member, str(error)[:_MESSAGE_LENGTH_MAX])
            self._add_event("refused", error.member)
        proposal = Outcome(
            result,
            refusal.to_info() if refusal else None,
            tuple(self._events.values()),
            tuple(signed for signed, _ in self._approvals.values()),
        )
        return await retry_while_unavailable(
            random, lambda: commit_outcome(resources, self.run.run_id, proposal)
        )

    def _add_event(
        self, name: Literal["approved", "executing", "ready", "refused"], member: str | None = None
    ) -> None:
        now = self._resources.environment.get_time()
        self._events.setdefault((name, member), RunEvent(now, name, member))

    async def _watch_expiry(self, entry: SignedContract) -> ResultReference:
        environment, expires_at = self._resources.environment, entry.contract.expires_at
        while True:
            check_expiry(environment, expires_at)
            await asyncio.sleep(min(expires_at - environment.get_time() + 0.001, 60.0))

    async def _obtain_result(self, entry: SignedContract) -> ResultReference:
        backoff = Backoff(self._resources.environment.random)
        stall_count = 0
        while True:
            # Approvals are asked for again after a stall, since a revocation may be its cause.
            await self._collect_approvals(entry)
            reply = await self._execute(entry, stall_count)
            if reply.result is not None:
                return reply.result
            self._waiting_for = dict.fromkeys(reply.waiting_for)
            stall_count += 1
            await backoff.sleep()

    async def _collect_approvals(self, entry: SignedContract) -> None:
        """Return once every approver has approved. No moment needs all of them at once."""
        member = self._resources.member
        # The requester's own member goes first, since parameters can name suspects.
        self._waiting_for = {member: None}
        await self._wait_for_approval(entry, member, None)
        slot = self._approvals[member][1].slot
        others = [approver for approver in entry.contract.approvers if approver != member]
        self._waiting_for = dict.fromkeys(others)
        await wait_for_first(
            [
                gather_or_cancel(self._wait_for_approval(entry, other, slot) for other in others),
                self._watch_approvals(entry, slot),
            ]
        )

    async def _watch_approvals(self, entry: SignedContract, slot: int) -> list[None]:
        """Raise once an approver that has already approved reports a refusal."""
        changed = self._changed
        while True:
            await self._wait_for_change(changed, _POLL_INTERVAL_SECONDS_MAX)
            changed = self._changed
            await gather_or_cancel(
                self._wait_for_approval(entry, approver, slot) for approver in list(self._approvals)
            )

    async def _wait_for_change(self, changed: asyncio.Event, timeout_seconds: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await changed.wait()

    async def _wait_for_approval(
        self, entry: SignedContract, approver: str, slot: int | None
    ) -> None:
        resources = self._resources
        random = resources.environment.random
        request = RequestApproval(entry.signed, self.run.run_id, slot)
        retry_backoff = Backoff(random)
        poll_backoff = Backoff(random, 1.0, _POLL_INTERVAL_SECONDS_MAX)
        while True:
            changed = self._changed
            try:
                reply = await self._router.call_approver(
                    approver, request, _APPROVAL_TIMEOUT_SECONDS
                )
                self.unreachable_members.pop(approver, None)
                if reply.is_busy:
                    self._router.report_busy(approver)
                if reply.approval is not None:
                    self._node_indexes[approver] = reply.node_index
                    self._accept_approval(approver, reply.approval, slot)
                    return
                self._reviewers[approver] = None
                delay_seconds = poll_backoff.get_next_delay()
            except UnavailableError:
                self.unreachable_members[approver] = None
                delay_seconds = retry_backoff.get_next_delay()
            except RefusedError as error:
                raise RefusedError(error.reason, approver, str(error)) from None
            except ConsentryError as error:
                message = f"{approver} refused the contract: {error}"
                raise RefusedError(RefusalReason.REJECTED, approver, message) from None
            await self._wait_for_change(changed, delay_seconds)

    def _accept_approval(self, approver: str, signed: Signed, slot: int | None) -> None:
        approval = self._resources.signer.verify(signed, Approval)
        if (
            signed.member != approver
            or (approval.contract_id, approval.run_id) != (self.run.contract_id, self.run.run_id)
            or slot not in (None, approval.slot)
        ):
            raise PermissionDeniedError("its approval names another signer, contract or run")
        self._approvals[approver] = signed, approval
        self._waiting_for.pop(approver, None)
        self._add_event("approved", approver)

    def _rank_escrow_nodes(self, entry: SignedContract) -> list[NodeId]:
        resources, contract = self._resources, entry.contract
        escrows = [escrow for escrow in contract.escrows if escrow in resources.environment.roster]
        for approver, (_, approval) in self._approvals.items():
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
        # Runs meet on one node until it is full: its workers and saved steps serve them all.
        return [
            node for host in hosts for node in resources.transport.rank_nodes(host, ESCROW_AFFINITY)
        ]

    async def _execute(self, entry: SignedContract, stall_count: int) -> ExecutionReply:
        transport = self._resources.transport
        nodes = self._rank_escrow_nodes(entry)
        if self._full_nodes.issuperset(nodes):
            message = "no escrow node has enough free disk space for the job; read fewer rows"
            raise RefusedError(RefusalReason.EXECUTION_FAILED, nodes[0].member, message)
        # The first node may be the one that cannot reach an approver.
        start = stall_count // 2 % len(nodes)
        nodes = nodes[start:] + nodes[:start]
        snapshots = {owner: self._approvals[owner][1].snapshots for owner in entry.contract.owners}
        slot = self._approvals[self._resources.member][1].slot
        busy_nodes: list[NodeId] = []
        self.state = "running"

        async def execute_on_node(node: NodeId) -> ExecutionReply:
            escrow = node.member
            if escrow in self._declined_escrows:
                raise UnavailableError(f"{escrow} has declined the run")
            if node in self._full_nodes:  # Each attempt makes the owners release their rows again.
                raise UnavailableError(f"the disk of {node} cannot hold the job")
            self._waiting_for = {escrow: None}
            request = ExecuteRun(
                entry.signed,
                self.run.run_id,
                slot,
                snapshots,
                self._node_indexes,
                node in busy_nodes,
            )
            try:
                return await transport.call(node, request, EXECUTION_TIMEOUT_SECONDS)
            except OverloadedError:
                busy_nodes.append(node)
                raise
            except DiskWriteError:
                self._full_nodes.add(node)
                raise
            except RefusedError as error:
                if error.reason is not RefusalReason.NO_TRUSTED_ESCROW:
                    raise
                self._declined_escrows[escrow] = error
                raise UnavailableError(str(error)) from None
            except UnavailableError:
                raise
            except ConsentryError as error:
                message = f"escrow {escrow} could not run the contract: {error}"
                raise RefusedError(RefusalReason.EXECUTION_FAILED, escrow, message) from None

        self._add_event("executing")
        try:
            reply = await hedge(transport, self._add_queueing_pass(nodes), execute_on_node)
        except UnavailableError as error:
            _logger.info("no escrow node ran the job: %s", error, extra={"run_id": self.run.run_id})
            self.unreachable_members[nodes[0].member] = None
            return ExecutionReply(waiting_for=tuple(self._waiting_for))
        self.unreachable_members.clear()
        return reply

    def _add_queueing_pass(self, nodes: list[NodeId]) -> list[NodeId]:
        """Repeat one node of the first escrow, where the run queues if all its nodes are busy.

        A later escrow is a fallback for failure and for full queues, not for ordinary load.
        """
        first_escrow = [node for node in nodes if node.member == nodes[0].member]
        others = [node for node in nodes if node not in first_escrow]
        return [*first_escrow, self._resources.environment.random.choice(first_escrow), *others]
