"""Collects the approvals of one run. No moment needs all approvers at once."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from consentry.consent.contracts import SignedContract
from consentry.consent.messages import ApprovalReply, RequestApproval
from consentry.consent.resources.peers import PeerResources
from consentry.escrow.waits import get_wait_reason
from consentry.model.errors import (
    ConsentryError,
    NotFoundError,
    PermissionDeniedError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.protocol.issuing import check_members
from consentry.runs.polling import ApprovalPoller
from consentry.runs.progress import Progress
from consentry.runs.routing import Router
from consentry.runtime.tasks import Backoff, gather_or_cancel, wait_for_first
from consentry.wire.consent import Approval
from consentry.wire.contract import Contract
from consentry.wire.runs import RunRecord
from consentry.wire.signing import Signed
from consentry.wire.views import WaitReason

_POLL_INTERVAL_SECONDS_MAX = 30.0
_APPROVAL_TIMEOUT_SECONDS = 30.0


def get_other_user(contract: Contract, run: RunRecord) -> str | None:
    """Return who has started `run`, if that is not the user that an ordinary `contract` names."""
    return None if contract.standing or run.user == contract.requester_user else run.user


class ApprovalCollector:
    def __init__(
        self,
        resources: PeerResources,
        router: Router,
        poller: ApprovalPoller,
        run: RunRecord,
        progress: Progress,
    ) -> None:
        self._resources = resources
        self._router = router
        self._poller = poller
        self._run = run
        self._progress = progress
        self.approvals: dict[str, tuple[Signed, Approval]] = {}
        self.node_indexes: dict[str, int] = {}  # Of the node that approved
        self._reviewers: dict[str, None] = {}  # Approvers that were left to an officer
        self._changed = asyncio.Event()
        self.parent_slot: int | None = None  # Of the standing contract, if the run has one
        self.window_end: int | None = None  # See `RequestApproval`
        self.is_scheduled = False  # Likewise

    @property
    def slot(self) -> int:
        return self.approvals[self._resources.member][1].slot

    def notify_change(self) -> None:
        """Make the driver ask its approvers again now."""
        self._changed.set()
        self._changed = asyncio.Event()

    async def collect_own_approval(self, entry: SignedContract) -> None:
        """The requester's own member goes first, since parameters can name suspects."""
        member = self._resources.member
        self._progress.wait_for_approvals([member])
        await self._wait_for_approval(entry, member, None)

    async def collect_approvals(self, entry: SignedContract, approvers: Sequence[str]) -> None:
        """Return once each of `approvers` has approved. Follows `collect_own_approval`."""
        slot = self.slot
        self._progress.wait_for_approvals(approvers)
        await wait_for_first(
            [
                gather_or_cancel(self._wait_for_approval(entry, name, slot) for name in approvers),
                self._watch_approvals(entry, slot),
            ]
        )

    async def _watch_approvals(self, entry: SignedContract, slot: int) -> list[None]:
        """Raise once an approver that has already approved reports a refusal."""
        loop = asyncio.get_running_loop()
        changed, asked_at = self._changed, loop.time()
        while True:
            await self._poller.wait_for_turn(
                self._run,
                entry.contract.approvers,
                changed,
                _POLL_INTERVAL_SECONDS_MAX,
                asked_at=asked_at,
            )
            changed, asked_at = self._changed, loop.time()
            await gather_or_cancel(
                self._wait_for_approval(entry, approver, slot) for approver in list(self.approvals)
            )

    async def _wait_for_approval(
        self, entry: SignedContract, approver: str, slot: int | None
    ) -> None:
        resources = self._resources
        random = resources.environment.random
        request = RequestApproval(
            entry.signed,
            self._run.run_id,
            slot,
            self.parent_slot,
            self.window_end,
            self.is_scheduled,
            get_other_user(entry.contract, self._run),
        )
        retry_backoff = Backoff(random)
        poll_backoff = Backoff(random, 1.0, _POLL_INTERVAL_SECONDS_MAX)
        while True:
            changed, asked_at = self._changed, asyncio.get_running_loop().time()
            try:
                async with self._progress.queue_entry.limit_request(approver):
                    reply = await self._call_approver(approver, request)
                self._progress.unreachable_members.pop(approver, None)
                self.accept_reply(approver, reply, slot)
                if reply.approval is not None:
                    return
                self._show_wait(approver, reply.wait_reason)
                delay_seconds = poll_backoff.get_next_delay()
                if reply.wait_reason != "review":  # The poller would not learn when it ends.
                    self._progress.queue_entry.release()
                    with suppress(TimeoutError):
                        await asyncio.wait_for(changed.wait(), delay_seconds)
                    continue
                self._reviewers[approver] = None
            except UnavailableError as error:
                self._show_wait(approver, get_wait_reason(error))
                if self._progress.is_contract_approved:  # It waits for no decision.
                    self._progress.state = "running"
                self._router.report_answer(approver, is_rule_approval=False)
                self._progress.unreachable_members[approver] = None
                delay_seconds = retry_backoff.get_next_delay()
            except RefusedError as error:
                self._router.report_answer(approver, is_rule_approval=False)
                raise RefusedError(error.reason, approver, str(error)) from None
            except ConsentryError as error:
                message = f"{approver} refused the contract: {error}"
                raise RefusedError(RefusalReason.REJECTED, approver, message) from None
            self._progress.queue_entry.release()
            is_retry = approver in self._progress.unreachable_members
            await self._poller.wait_for_turn(
                self._run, (approver,), changed, delay_seconds, asked_at=asked_at, is_retry=is_retry
            )

    async def _call_approver(self, approver: str, request: RequestApproval) -> ApprovalReply:
        """A removal from the roster during the call is an outage, and no refusal."""
        resources = self._resources
        check_members(resources.member, resources.environment.roster, [approver])
        try:
            return await self._router.call_approver(approver, request, _APPROVAL_TIMEOUT_SECONDS)
        except NotFoundError:
            check_members(resources.member, resources.environment.roster, [approver])
            raise

    def _show_wait(self, approver: str, reason: WaitReason) -> None:
        if approver in self._progress.waiting_for:
            self._progress.waiting_for[approver] = reason

    def accept_reply(self, approver: str, reply: ApprovalReply, slot: int | None) -> None:
        if reply.is_busy:
            self._router.report_busy(approver)
        signed = reply.approval
        is_rule_approval = signed is not None and approver not in self._reviewers
        if self.parent_slot is None:  # A child says nothing about ordinary contracts.
            self._router.report_answer(approver, is_rule_approval=is_rule_approval)
        if signed is None:
            return
        check_members(self._resources.member, self._resources.environment.roster, [approver])
        approval = self._resources.signer.verify(signed, Approval)
        if (
            signed.member != approver
            or (approval.contract_id, approval.run_id) != (self._run.contract_id, self._run.run_id)
            or slot not in (None, approval.slot)
        ):
            raise PermissionDeniedError("its approval names another signer, contract or run")
        self.approvals[approver] = signed, approval
        self.node_indexes[approver] = reply.node_index
        self._progress.waiting_for.pop(approver, None)
        self._progress.add_event("approved", approver)
