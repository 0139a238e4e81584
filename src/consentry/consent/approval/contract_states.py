"""Derives the state of a contract at this member from its decisions, reviews and scopes."""

from msgspec import Struct
from msgspec.structs import replace

from consentry.consent.approval.approvals import REVIEW_GROUP
from consentry.consent.approval.decisions import Assessment, Decisions, get_decision_prefix
from consentry.consent.approval.dependencies import (
    list_approval_dependencies,
    list_guard_keys,
    read_decisions,
)
from consentry.consent.approval.validity import Validity, describe_refusal
from consentry.consent.contracts import SignedContract
from consentry.consent.resources.ledger import LedgerResources
from consentry.consent.scopes import DEFERRED_REVIEW_GROUP, SCOPE_PREFIX, get_review_prefix
from consentry.ledger.interface import CLOSED_PREFIX, Record, VoidEvent
from consentry.model.encoding import decode
from consentry.wire.consent import Scope
from consentry.wire.records import (
    DecisionRecord,
    ReviewRecord,
    ScopeRecord,
    get_sequence_key,
)
from consentry.wire.views import ContractState


class ContractStatus(Struct, frozen=True):
    state: ContractState
    message: str = ""
    decision: DecisionRecord | None = None  # The latest one
    decided_by: tuple[str, ...] = ()  # The authors of the first decision
    revoked_by: str | None = None
    proposal: DecisionRecord | None = None  # Without a decision: what officers would approve now
    revocation_key: str | None = None  # Of the ledger record that has ended it


_WITHDRAWN = ContractStatus(
    "withdrawn", "its run was cancelled or refused before a decision of this member"
)


class ContractStates:
    def __init__(
        self, resources: LedgerResources, decisions: Decisions, validity: Validity
    ) -> None:
        self._resources = resources
        self._decisions = decisions
        self._validity = validity

    async def get_status(self, entry: SignedContract) -> ContractStatus:
        resources = self._resources
        if resources.member not in entry.contract.approvers:
            return ContractStatus("hosted")
        prefixes = [get_decision_prefix(entry.contract_id), get_review_prefix(entry.contract_id)]
        decision, review = map((await resources.ledger.read_last(prefixes)).get, prefixes)
        if decision is None:
            assessment = await self._decisions.assess_contract(entry, is_by_officer=True)
            status = await self._describe_undecided(entry, assessment, review)
            if status.state == "pending":
                status = await self._apply_dependencies(entry, status)
            status = replace(status, proposal=assessment.proposal)
        else:
            status = await self._describe_decided(entry, decision)
        is_expired = resources.environment.get_time() >= entry.contract.expires_at
        if is_expired and status.state not in ("rejected", "revoked"):
            return replace(status, state="expired")
        return status

    async def find_ending_revocation_key(self, entry: SignedContract) -> str | None:
        """Return the status's `revocation_key`, unless an expiry or a withdrawal preceded it."""
        status, ledger = await self.get_status(entry), self._resources.ledger
        if status.revocation_key is None:
            return None
        end_times, prefix = [entry.contract.expires_at], get_review_prefix(entry.contract_id)
        groups = (REVIEW_GROUP, DEFERRED_REVIEW_GROUP)
        if status.decision is None and not any(ledger.list_open_local(g, prefix) for g in groups):
            closures = await ledger.read_last([CLOSED_PREFIX + prefix])
            end_times += [closure.time for closure in closures.values()]
        record = await self._resources.find_record(status.revocation_key)
        return record.key if record and record.time <= min(end_times) else None

    async def _describe_undecided(
        self, entry: SignedContract, assessment: Assessment, review: Record | None
    ) -> ContractStatus:
        ledger = self._resources.ledger
        for item in assessment.proposal.scopes:
            if item.scope == assessment.revoked_scope and (
                revocation := await self._resources.find_record(item.revocation_key)
            ):
                return _add_revocation(ContractStatus("pending"), revocation, entry.contract_id)
        hold = self._resources.hold
        if hold.has_voided(entry.contract):
            await hold.refresh()  # The contract may name a hold that the local replica lacks.
            if hold.has_voided(entry.contract):
                return ContractStatus("revoked", "a restore voided each earlier contract")
        prefix = get_review_prefix(entry.contract_id)
        if review is None:
            closures = await ledger.read_last(
                [f"{CLOSED_PREFIX}{prefix}{entry.contract.requester}."]
            )
            return _WITHDRAWN if closures else ContractStatus("pending")
        is_closed = ledger.get_local(CLOSED_PREFIX + review.key) is not None
        groups = (REVIEW_GROUP, DEFERRED_REVIEW_GROUP)
        if is_closed and not any(ledger.list_open_local(group, prefix) for group in groups):
            return _WITHDRAWN
        return ContractStatus("pending", decode(review.value, ReviewRecord).message)

    async def _describe_decided(self, entry: SignedContract, record: Record) -> ContractStatus:
        first_key = get_sequence_key(get_decision_prefix(entry.contract_id), 0)
        first_record = await self._resources.find_record(first_key) or record
        first, decision = (decode(item.value, DecisionRecord) for item in (first_record, record))
        authors = first.officers or (f"rule:{first.rule}" if first.rule else "policy",)
        status = ContractStatus("approved", decision.message, decision, authors)
        if not first.is_approved:
            return replace(status, state="rejected")
        if not decision.is_approved:
            return replace(status, state="revoked", revoked_by="policy")
        return await self._apply_dependencies(entry, status)

    async def _apply_dependencies(
        self, entry: SignedContract, status: ContractStatus
    ) -> ContractStatus:
        """Return `status`, which is pending or approved, unless a dependency has ended."""
        ledger, contract_id = self._resources.ledger, entry.contract_id
        contract_ids = await list_approval_dependencies(
            self._resources, contract_id, entry.contract
        )
        decisions = {} if status.decision is None else {contract_id: status.decision}
        decisions |= await read_decisions(ledger, contract_ids[1:])
        if not decisions:
            return status
        if revocations := await ledger.read(list_guard_keys(decisions.values())):
            earliest = min(revocations.values(), key=lambda item: item.time)
            return _add_revocation(status, earliest, contract_id)
        renewals = decisions
        if status.decision is not None and all(item.is_approved for item in decisions.values()):
            renewals = await self._validity.apply_to_dependencies(decisions)
        if (message := describe_refusal(renewals, contract_id)) is None:
            return status
        if renewals == decisions:
            return replace(status, state="revoked", message=message, revoked_by="policy")
        return replace(status, state="suspended", message=message)


def _add_revocation(status: ContractStatus, record: Record, contract_id: str) -> ContractStatus:
    """`record` is the revocation of a scope, a forced recovery, or a rollback."""
    if not record.value:
        return replace(status, state="revoked", message="a rollback ended each approval")
    event: ScopeRecord | VoidEvent
    if record.key.startswith(SCOPE_PREFIX):
        event = decode(record.value, ScopeRecord)
        scope = event.target.scope
        is_own = scope == Scope("contract", contract_id)
        cause = "this contract was revoked" if is_own else f"{scope} was revoked"
    else:
        event, cause = decode(record.value, VoidEvent), "a forced recovery ended each approval"
    message = f"{cause}: {event.reason}" if event.reason else cause
    return replace(
        status, state="revoked", message=message, revoked_by=event.user, revocation_key=record.key
    )
