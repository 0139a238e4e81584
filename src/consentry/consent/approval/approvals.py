"""Answers a requester's proposal: checks the contract, decides it, and pins the run."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial

from msgspec.structs import replace

from consentry.consent.approval.attached_pins import list_attached_tables
from consentry.consent.approval.children import Children
from consentry.consent.approval.decisions import Assessment, Decisions, get_decision_prefix
from consentry.consent.approval.index_records import create_index_records
from consentry.consent.approval.pins import CLOCK_SKEW_SECONDS_MAX, replace_purged_pin
from consentry.consent.approval.renewals import Renewals
from consentry.consent.approval.run_users import check_run_user, record_run_user
from consentry.consent.approval.schemas import (
    check_catalog_is_current,
    check_columns,
    has_changed_columns,
)
from consentry.consent.approval.slot_index import SlotIndex
from consentry.consent.approval.stale_pins import StalePins
from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.messages import (
    ApprovalReply,
    DecisionPreview,
    PermitGrant,
    PreviewDecision,
    ProposeAttempt,
    RequestApproval,
    WithdrawReview,
)
from consentry.consent.outbox import create_notifications
from consentry.consent.permits.issuer import Permits, PermitWrite
from consentry.consent.quotas import Quotas, RunningQuotaError
from consentry.consent.refusals import check_expiry
from consentry.consent.resources.data import TableResources
from consentry.consent.scopes import (
    DEFERRED_REVIEW_GROUP,
    get_deferred_review_key,
    get_review_prefix,
    summarize_review,
)
from consentry.contracts.standing import get_window_end
from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.model.errors import (
    ConflictError,
    PermissionDeniedError,
    UnavailableError,
)
from consentry.protocol.approving import (
    check_approved,
    check_unrevoked,
    create_revoked_error,
    create_run_limit_error,
    get_guard_keys,
)
from consentry.protocol.constraints import list_observers
from consentry.protocol.issuing import create_purge_error
from consentry.runtime.cpu import CpuMeter
from consentry.runtime.pacing import Pacer
from consentry.transport.interface import Peer
from consentry.wire.consent import Approval, Attempt
from consentry.wire.contract import Contract
from consentry.wire.records import (
    DecisionRecord,
    ReviewRecord,
    SlotRecord,
    get_slot_key,
    get_slot_prefix,
)
from consentry.wire.runs import get_requester
from consentry.wire.signing import Signed
from consentry.wire.storage import TableInfo
from consentry.wire.views import ExpectedDecision, WaitReason

REVIEW_GROUP = "review"
# In progress at once. Each waits for several ledger rounds, which a burst should share.
_PROPOSALS_PER_MEMBER_MAX = 64


def _create_approval(
    entry: SignedContract, slot: int, pin: SlotRecord, decision: DecisionRecord
) -> Approval:
    return Approval(
        entry.contract_id,
        pin.run_id,
        slot,
        pin.snapshots,
        decision.escrows,
        decision.retention,
        pin.complete_through,
    )


class Approvals:
    def __init__(
        self,
        resources: TableResources,
        contracts: Contracts,
        decisions: Decisions,
        renewals: Renewals,
        permits: Permits,
        quotas: Quotas,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._decisions = decisions
        self._renewals = renewals
        self._permits = permits
        self._quotas = quotas
        self._stale_pins = StalePins(resources, contracts)
        self._slots = SlotIndex(resources.ledger)
        self._children = Children(resources, contracts, renewals)
        self._member_slots: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(_PROPOSALS_PER_MEMBER_MAX)
        )
        self._pacer = Pacer()
        self._cpu_meter = CpuMeter(resources.environment.get_cpu_time)

    def start(self) -> None:
        self._children.start()
        self._resources.transport.register(RequestApproval, self._handle_proposal)
        self._resources.transport.register(ProposeAttempt, self._handle_attempt)
        self._resources.transport.register(PreviewDecision, self._handle_preview)
        self._resources.transport.register(WithdrawReview, self._handle_withdrawal)

    @asynccontextmanager
    async def _admit_proposal(self, requester: str) -> AsyncIterator[None]:
        """A flood from one member waits here, before any work is done for it."""
        async with self._member_slots[requester]:
            await self._pacer.wait_for_turn(requester)
            yield

    async def _handle_proposal(self, peer: Peer, request: RequestApproval) -> ApprovalReply:
        async with self._admit_proposal(peer.member):
            entry = await self._accept_contract(request.contract, peer.member)
            if request.slot is None and peer.member != self._resources.member:
                raise PermissionDeniedError("only the requester's member allocates a run's slot")
            approval = await self._approve_run(entry, request)
        return self._create_reply(approval)

    async def _handle_attempt(self, peer: Peer, request: ProposeAttempt) -> PermitGrant:
        attempt, signed = request.attempt, request.contract
        self._check_delegation(request)
        writes: list[PermitWrite] = []

        def start_permit_write(proposal: DecisionRecord, pin: SlotRecord) -> None:
            # The record authorizes nothing, and `grant_permit` checks the chosen decision and pin.
            if attempt.escrow in proposal.escrows:
                snapshot_ids = pin.snapshots.values()
                with suppress(RunningQuotaError):  # `grant_permit` checks the quota again.
                    writes.append(self._permits.start_write(entry, attempt, proposal, snapshot_ids))

        async with self._admit_proposal(signed.member):
            entry = await self._accept_contract(signed, signed.member)
            self._permits.check_attempt(peer, attempt, entry.contract)
            proposal = RequestApproval(signed, attempt.run_id, attempt.slot)
            approval = self._find_approval(entry, attempt) or await self._approve_run(
                entry, proposal, start_permit_write
            )
        if isinstance(approval, str):
            await self._quotas.wait_for_other_permits()
            raise ConflictError(f"{self._resources.member} has not approved the run yet")
        grant = await self._permits.grant_permit(peer, request, *writes)
        return replace(grant, approval=self._create_reply(approval))

    def _check_delegation(self, request: ProposeAttempt) -> None:
        """Require the requester's approval of this run, without which an escrow could use slots."""
        attempt, signed = request.attempt, request.requester_approval
        approval = self._resources.signer.verify(signed, Approval)
        if not (
            signed.member == request.contract.member
            and approval.contract_id == attempt.contract_id == request.contract.digest
            and (approval.run_id, approval.slot) == (attempt.run_id, attempt.slot)
            and attempt.escrow in approval.escrows
            and attempt.kind == "execution"
        ):
            raise PermissionDeniedError("the requester has not approved the run of this attempt")

    def _find_approval(self, entry: SignedContract, attempt: Attempt) -> Approval | None:
        """Return an approval that the local replica holds. Only a permit shows that it is valid."""
        ledger = self._resources.ledger
        pin_record = ledger.get_local(get_slot_key(entry.contract_id, attempt.slot))
        record = pin_record and ledger.get_last_local(get_decision_prefix(entry.contract_id))
        if pin_record is None or record is None:
            return None
        pin, decision = decode(pin_record.value, SlotRecord), decode(record.value, DecisionRecord)
        return _create_approval(entry, attempt.slot, pin, decision)

    def _create_reply(self, approval: Approval | WaitReason) -> ApprovalReply:
        index = self._resources.environment.node.index
        is_busy = self._cpu_meter.is_busy(asyncio.get_running_loop().time())
        if isinstance(approval, str):
            return ApprovalReply(None, index, is_busy, approval)
        return ApprovalReply(self._resources.signer.sign(approval), index, is_busy)

    async def _approve_run(
        self,
        entry: SignedContract,
        request: RequestApproval,
        start_permit_write: Callable[[DecisionRecord, SlotRecord], None] | None = None,
    ) -> Approval | WaitReason:
        """Return the approval, or what it waits for. That of a standing contract pins nothing.

        `start_permit_write` is called in time to share a sync with a rule's approval.
        """
        resources, member = self._resources, self._resources.member
        listed_at = resources.environment.get_time()
        tables_future = resources.tasks.start(self._list_tables(entry.contract))
        assessment = await self._decisions.assess_contract(entry)
        current_tables = await tables_future
        tables = await self._stale_pins.choose_tables(entry.contract, current_tables)

        if request.user is not None:
            await record_run_user(resources, entry, request.run_id, request.user)

        decision = assessment.decision
        if entry.contract.parent is not None:
            is_window = get_window_end(entry.contract) is not None
        else:
            is_window = entry.contract.is_parent and bool(decision and request.window_end)
        # `find_window_wait` delays such a window, so its columns are checked after the reload.
        awaits_reload = is_window and await self._children.has_dropped_table(entry, tables)
        if decision is None and tables and not awaits_reload:
            check_columns(self._resources.member, entry.contract, tables)
            await check_catalog_is_current(resources, entry.contract, tables)
        if entry.contract.parent is not None:
            derived = await self._children.assess_child(entry, request, assessment, tables)
            if isinstance(derived, str):
                return derived
            assessment = derived
        # A contract is recorded before it waits for a quota, so that a revocation covers it.
        if decision is not None:
            check_approved(member, decision)
            stored = await resources.ledger.read(get_guard_keys(decision))
            check_unrevoked(member, decision, list(stored))
            # An officer's decision pins nothing. Later runs keep the columns of the first.
            if has_changed_columns(member, entry.contract, tables) and not (
                awaits_reload
                or await resources.ledger.read_last([get_slot_prefix(entry.contract_id)])
            ):
                check_columns(member, entry.contract, tables)
                await check_catalog_is_current(resources, entry.contract, tables)
            policy_version = assessment.proposal.policy_version
            decision = await self._renewals.preview_approval(entry, decision, policy_version)
            quota_wait = None
            if not entry.contract.is_parent:  # Its children count toward the quotas.
                quota_wait = await self._apply_quota(entry, request, assessment)
        elif assessment.revoked_scope is not None:
            raise create_revoked_error(member, assessment.revoked_scope)
        elif assessment.evaluation.action == "review":
            quota_wait = await self._apply_quota(entry, request, assessment)
            if start_permit_write is not None:  # Only the driver can withdraw a review again.
                raise ConflictError(f"an officer of {member} has to decide the contract")
            check_columns(self._resources.member, entry.contract, tables)
            await self._request_review(
                entry, request.run_id, assessment, is_deferred=quota_wait is not None
            )
            return quota_wait or "review"
        else:
            quota_wait = await self._apply_quota(entry, request, assessment)
            records, appends = self._propose_decision(
                entry, request, assessment.proposal, tables, may_pin=quota_wait is None
            )
            resources.charge_records([entry.contract.requester], [*records, *appends])
            if (
                start_permit_write is not None
                and assessment.proposal.is_approved
                and not quota_wait
            ):
                pin = self._create_pin(entry.contract, request.run_id, tables, request.user)
                start_permit_write(assessment.proposal, pin)
            chosen = await resources.ledger.decide(records, appends)
            decision = decode(chosen[0].value, DecisionRecord)
            check_approved(member, decision)
            self._contracts.cache_contract(entry)
        if quota_wait is not None:
            return quota_wait
        if entry.contract.is_parent:
            end = request.window_end
            if end and (
                reason := await self._children.find_window_wait(entry, end, current_tables)
            ):
                return reason
            if request.is_scheduled and await self._awaits_quota(entry, request):
                return "quota"
            return _create_approval(entry, 0, SlotRecord(request.run_id, {}), decision)
        if request.user is not None:
            await check_run_user(resources, self._renewals, entry, request.run_id, decision)
        slot, pin = await self._pin_run(entry, request, tables)
        create_pin = partial(self._create_successor_pin, entry, pin)
        pin = await replace_purged_pin(resources, entry, slot, pin, create_pin)
        if entry.contract.reuse and set(pin.snapshots.values()) <= {
            table.snapshot_id for table in current_tables.values()
        }:
            self._stale_pins.record_pin(entry, slot, pin.snapshots, listed_at)
        return _create_approval(entry, slot, pin, decision)

    async def _apply_quota(
        self, entry: SignedContract, request: RequestApproval, assessment: Assessment
    ) -> WaitReason | None:
        """A run that the member refuses anyway gets that reason, and is not counted."""
        if not assessment.policy.quotas:
            return None
        is_approved = (assessment.decision or assessment.proposal).is_approved
        if not (
            is_approved or (assessment.evaluation.action == "review" and not assessment.decision)
        ):
            return None
        is_pinned = partial(self._is_pinned, entry, request, assessment)
        reason = await self._quotas.admit_run(entry, request.run_id, is_pinned)
        if reason is not None or entry.contract.is_parent:
            return reason
        if request.slot is not None:  # Else the run is this member's own.
            await self._quotas.claim_run_id(entry, request.run_id, request.slot)
        return self._quotas.delay_run(entry, request.run_id) if is_approved else None

    async def _awaits_quota(self, parent: SignedContract, request: RequestApproval) -> bool:
        """Apply the quotas to a window of `parent` before any member pins a snapshot for it."""

        async def is_admitted() -> bool:
            return request.parent_slot == 0 and await self._quotas.is_approved_without_quota(
                parent.contract_id, parent.contract.requester
            )

        reason = await self._quotas.admit_run(parent, request.run_id, is_admitted)
        return (reason or self._quotas.delay_run(parent, request.run_id)) is not None

    async def _is_pinned(
        self, entry: SignedContract, request: RequestApproval, assessment: Assessment
    ) -> bool:
        if assessment.decision is None:
            return False
        slots = await self._list_candidate_slots(entry, request)
        return await self._slots.is_pinned(entry.contract_id, request.run_id, slots)

    async def _handle_preview(self, peer: Peer, request: PreviewDecision) -> DecisionPreview:
        member = self._resources.member
        entry = await self._accept_contract(request.contract, peer.member)
        assessment = await self._decisions.assess_contract(entry)
        if assessment.revoked_scope is not None:
            raise create_revoked_error(member, assessment.revoked_scope)
        evaluation = assessment.evaluation
        needs_waiver = evaluation.group_size_waiver is not None
        decision = ExpectedDecision(member, evaluation.action, evaluation.message, needs_waiver)
        conditions = replace(evaluation.conditions, pre=())
        preview = DecisionPreview(
            decision, conditions=conditions if list_observers(entry.contract) else None
        )
        if evaluation.action != "approve":
            return preview
        tables = await self._list_tables(entry.contract)
        tables = await self._stale_pins.choose_tables(entry.contract, tables)
        pin = self._create_pin(entry.contract, "", tables)
        return replace(preview, snapshots=pin.snapshots)

    async def _accept_contract(self, signed: Signed, sender: str) -> SignedContract:
        resources = self._resources
        entry = self._contracts.verify_contract(signed, sender)
        contract = entry.contract
        if resources.member not in contract.approvers:
            raise PermissionDeniedError(f"{resources.member} is not an approver of the contract")
        check_expiry(resources.environment, contract.expires_at)
        if contract.created_at > resources.environment.get_time() + CLOCK_SKEW_SECONDS_MAX:
            raise UnavailableError(  # Retryable, because either member's time may be wrong.
                f"the contract's created_at is in the future of the clock of {resources.member}"
            )
        await resources.hold.check_contract(sender, contract)
        await self._contracts.plans.get_plan(entry.contract_id, contract)
        return entry

    async def _list_tables(self, contract: Contract) -> dict[str, TableInfo]:
        tables = await list_attached_tables(self._resources, self._contracts, contract)
        if self._resources.member in contract.owners:
            tables |= await self._resources.tables.list_tables()
        return tables

    def _create_pin(
        self, contract: Contract, run_id: str, tables: dict[str, TableInfo], user: str | None = None
    ) -> SlotRecord:
        check_columns(self._resources.member, contract, tables)
        pinned = [tables[name] for name in contract.get_tables(self._resources.member)]
        pinned += (table for name, table in tables.items() if name.startswith("attached."))
        return SlotRecord(
            run_id,
            {table.name: table.snapshot_id for table in pinned},
            {table.name: table.complete_through for table in pinned if table.complete_through},
            user=user,
        )

    async def _create_successor_pin(self, entry: SignedContract, purged: SlotRecord) -> SlotRecord:
        member, tables = self._resources.member, await self._list_tables(entry.contract)
        end = get_window_end(entry.contract)
        if not tables.keys() >= purged.snapshots.keys() or (
            end is not None and await self._children.find_window_wait(entry, end, tables)
        ):
            raise create_purge_error(member, entry.contract)
        pin = self._create_pin(entry.contract, purged.run_id, tables)
        return replace(purged, snapshots=pin.snapshots, complete_through=pin.complete_through)

    async def _request_review(
        self, entry: SignedContract, run_id: str, assessment: Assessment, *, is_deferred: bool
    ) -> None:
        resources = self._resources
        key, group = get_review_prefix(entry.contract_id) + run_id, REVIEW_GROUP
        if is_deferred:
            key, group = get_deferred_review_key(entry.contract_id, run_id), DEFERRED_REVIEW_GROUP
        if resources.ledger.get_local(key) is None:
            review = ReviewRecord(
                assessment.evaluation.message,
                entry.contract.expires_at,
                assessment.proposal.scopes,
                summarize_review(entry.contract),
            )
            records = [
                self._contracts.create_record(entry),
                resources.create_record(key, review, group=group),
                *create_index_records(
                    entry.contract_id,
                    (item.scope for item in review.scopes),
                    entry.contract.attachments,
                    review.expires_at,
                ),
            ]
            if not is_deferred:
                records += self._create_deferral_closures(entry.contract_id, run_id)
                records += await create_notifications(
                    resources,
                    ("review_pending",),
                    run_id,
                    contract_id=entry.contract_id,
                    requester=entry.contract.requester,
                )
            resources.charge_records([entry.contract.requester], records)
            await resources.ledger.append(records)

    def _create_deferral_closures(self, contract_id: str, run_id: str) -> list[Record]:
        """A deferred review that the local replica lacks is closed when it expires."""
        resources, key = self._resources, get_deferred_review_key(contract_id, run_id)
        return [resources.create_closure(key)] if resources.ledger.get_local(key) else []

    async def _handle_withdrawal(self, peer: Peer, request: WithdrawReview) -> None:
        resources = self._resources
        if peer.member != get_requester(request.run_id):
            raise PermissionDeniedError(f"{peer.member} is not the requester of the run")
        # The closure may precede the review, whose proposal can still be in flight.
        closure = resources.create_closure(get_review_prefix(request.contract_id) + request.run_id)
        closures = [closure, *self._create_deferral_closures(request.contract_id, request.run_id)]
        resources.charge_records([peer.member], closures)
        await resources.ledger.append(closures, is_urgent=False)

    def _propose_decision(
        self,
        entry: SignedContract,
        request: RequestApproval,
        proposal: DecisionRecord,
        tables: dict[str, TableInfo],
        *,
        may_pin: bool,
    ) -> tuple[list[Record], list[Record]]:
        """Return the arguments of the `decide` that records a rule's decision."""
        resources = self._resources
        record, appends = self._decisions.create_records(entry, proposal)
        appends.append(self._contracts.create_record(entry))
        proposals = [record]
        if may_pin and proposal.is_approved and not request.slot and not entry.contract.is_parent:
            # Sharing the round with the decision lets `_pin_run` find slot 0 already chosen.
            pin = self._create_pin(entry.contract, request.run_id, tables, request.user)
            proposals.append(resources.create_record(get_slot_key(entry.contract_id, 0), pin))
        return proposals, appends

    async def _list_candidate_slots(self, entry: SignedContract, request: RequestApproval) -> range:
        slots = range(entry.contract.max_runs)
        if request.slot is not None:
            return slots[request.slot : request.slot + 1]
        return slots[await self._slots.find_first_candidate(entry.contract_id, request.run_id) :]

    async def _pin_run(
        self, entry: SignedContract, request: RequestApproval, tables: dict[str, TableInfo]
    ) -> tuple[int, SlotRecord]:
        """Return the run's slot and snapshots. Every driver probes slots in the same order."""
        resources, contract = self._resources, entry.contract
        for slot in await self._list_candidate_slots(entry, request):
            key = get_slot_key(entry.contract_id, slot)
            record: Record | None = resources.ledger.get_local(key)
            if record is None:
                pin = self._create_pin(contract, request.run_id, tables, request.user)
                record = resources.create_record(key, pin)
                resources.charge_records([contract.requester], [record])
                (record,) = await resources.ledger.decide([record])
            pin = decode(record.value, SlotRecord)
            if pin.run_id == request.run_id:
                return slot, pin
        raise create_run_limit_error(resources.member, contract.max_runs)
