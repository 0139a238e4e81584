"""Officers' approvals and rejections of contracts."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from consentry.consent.approval.approvals import REVIEW_GROUP
from consentry.consent.approval.condition_warnings import find_filtered_precondition
from consentry.consent.approval.decisions import Assessment, Decisions
from consentry.consent.approval.endorsements import (
    get_endorsement_key,
    list_endorsements,
    list_endorsers,
    read_escrow_generations,
)
from consentry.consent.approval.listing import ContractListing
from consentry.consent.approval.renewals import Renewals
from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.notifications import notify_requester
from consentry.consent.refusals import check_expiry, create_unsafe_form_error
from consentry.consent.resources.data import TableResources
from consentry.consent.scopes import DEFERRED_REVIEW_GROUP, get_review_prefix
from consentry.contracts.description import (
    describe_waiver,
)
from consentry.contracts.tokens import list_token_indexes
from consentry.ledger.intents import Write
from consentry.ledger.interface import Record
from consentry.ledger.requests import UNRECORDED, RequestOutcome
from consentry.model.encoding import decode
from consentry.model.errors import (
    ConflictError,
    ConsentryError,
    ErrorInfo,
    InvalidContractError,
    NotFoundError,
    PermissionDeniedError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import User
from consentry.policy.evaluation import find_unevaluated_condition
from consentry.policy.guards import find_unmeasured_size
from consentry.protocol.approving import (
    check_approved,
    check_unrevoked,
    create_revoked_error,
    get_guard_keys,
)
from consentry.wire.contract import Conditions, Contract
from consentry.wire.records import (
    AUDIT_TOPIC,
    DecisionRecord,
    EndorsementRecord,
    ReviewRecord,
    ScopeGeneration,
    get_void_endorsement_key,
)
from consentry.wire.views import ContractInfo

_SWEEP_INTERVAL_SECONDS = 600.0
_ARRIVAL_DELAYS_SECONDS = (0.05, 0.1, 0.25, 0.5, 1.0, 1.0)


class CheckResult(Struct, frozen=True):
    """The result of the checks that a request to approve or reject has passed."""

    decision: DecisionRecord  # The recorded decision if `is_recorded`, else the proposed one
    is_recorded: bool = False
    required_officers: int = 1
    untrusted_scopes: tuple[ScopeGeneration, ...] = ()  # See `EndorsementRecord`


async def check_conditions(
    resources: TableResources, contract: Contract, added: Conditions
) -> None:
    """Raise `InvalidContractError` unless the expressions in `added` are valid for `contract`."""
    tables = [schema.table for schema in contract.computation.tables]
    await resources.engine.check_preconditions(added.pre, tables)
    if added.post:
        columns = None if contract.function else contract.flows.queries[0].columns
        await resources.engine.check_postconditions(
            added.post, columns, list_token_indexes(contract)
        )


def _has_conditions(decision: DecisionRecord, conditions: Conditions) -> bool:
    return decision.conditions.merge(conditions) == decision.conditions


@contextmanager
def _retry_if_not_found() -> Iterator[None]:
    """The node that checked a request may hold the only copy of its contract so far."""
    try:
        yield
    except NotFoundError as error:
        raise UnavailableError(str(error)) from None


class Reviews:
    def __init__(
        self,
        resources: TableResources,
        contracts: Contracts,
        decisions: Decisions,
        renewals: Renewals,
        listing: ContractListing,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._decisions = decisions
        self._renewals = renewals
        self._listing = listing

    def start(self) -> None:
        self._resources.tasks.start_periodic(_SWEEP_INTERVAL_SECONDS, self._close_expired_reviews)

    async def approve(
        self,
        user: User,
        contract_id: str,
        conditions: Conditions | None = None,
        outcome: RequestOutcome = UNRECORDED,
        *,
        waive_group_size: bool = False,
    ) -> ContractInfo:
        user.require_role("officer")
        resources = self._resources
        conditions = conditions or Conditions()
        check_result = await outcome.decide_checks(
            partial(self._check_approval, user, contract_id, conditions, waive_group_size),
            CheckResult,
        )
        with _retry_if_not_found():
            entry = await self._contracts.get_contract(contract_id)
            decision = check_result.decision
            scopes, untrusted_scopes = decision.scopes, check_result.untrusted_scopes
            waiver = decision.group_size_waiver if waive_group_size else None
            own_endorsement = EndorsementRecord(
                user.name, conditions, scopes, decision.policy_version, untrusted_scopes, waiver
            )
            if check_result.is_recorded:
                if user.name not in decision.officers:
                    # Only for the audit trail: the closure keeps it out of renewals.
                    key = get_endorsement_key(contract_id, user.name, conditions)
                    closure = resources.create_closure(key)
                    await self._endorse(contract_id, key, own_endorsement, outcome, closure)
                return await self._listing.describe_contract(contract_id)
            identity = (scopes, untrusted_scopes, waiver) if waiver else (scopes, untrusted_scopes)
            key = get_endorsement_key(contract_id, user.name, identity)
            await self._endorse(contract_id, key, own_endorsement, outcome)
            endorsements = await list_endorsements(resources, contract_id, scopes)
            officers = await list_endorsers(resources, entry.contract, endorsements, decision)
            proposal = None
            if len(officers) >= check_result.required_officers:
                for endorsement in endorsements:
                    merged = decision.conditions.merge(endorsement.conditions)
                    decision = replace(decision, conditions=merged)
                proposal = replace(decision, officers=officers, message="")
            elif conditions != Conditions():
                proposal = await self._find_rule_approval(entry)
            proposal = await outcome.decide_value("proposal", proposal, DecisionRecord | None)
            if proposal is None:
                return await self._listing.describe_contract(contract_id)
            decision = await self._decide(entry, proposal, outcome)
            if decision.is_approved and not _has_conditions(decision, conditions):
                decision = await self._withdraw_endorsement(entry, key)
            refusal = None
            try:
                # If this request made the decision, a release may have preceded a revocation.
                await self._check_decision(
                    contract_id, decision, conditions, may_be_revoked=user.name in decision.officers
                )
            except (ConflictError, RefusedError) as error:
                refusal = error.to_info()
            if refusal := await outcome.decide_value("refusal", refusal, ErrorInfo | None):
                chosen_error = ConsentryError.from_info(refusal)
                marker = resources.create_record(get_void_endorsement_key(key), str(chosen_error))
                await resources.ledger.append([marker])
                raise chosen_error
            return await self._listing.describe_contract(contract_id)

    async def reject(
        self, user: User, contract_id: str, reason: str, outcome: RequestOutcome = UNRECORDED
    ) -> ContractInfo:
        user.require_role("officer")
        check_result = await outcome.decide_checks(
            partial(self._check_rejection, user, contract_id, reason), CheckResult
        )
        with _retry_if_not_found():
            entry = await self._contracts.get_contract(contract_id)
            if (await self._decide(entry, check_result.decision, outcome)).is_approved:
                raise ConflictError(
                    f"contract {contract_id} is already approved; "
                    "revoke it to withdraw the approval"
                )
            return await self._listing.describe_contract(contract_id)

    async def _check_approval(
        self, user: User, contract_id: str, conditions: Conditions, waive_group_size: bool
    ) -> CheckResult:
        resources, member = self._resources, self._resources.member
        entry = await self._get_reviewable_contract(contract_id)
        contract = entry.contract
        if (contract.requester, contract.requester_user) == (member, user.name):
            raise PermissionDeniedError("nobody approves their own proposal; ask another officer")
        check_expiry(resources.environment, contract.expires_at)
        await resources.hold.check_contract(contract.requester, contract)
        await check_conditions(resources, contract, conditions)
        if message := find_unevaluated_condition(contract, member, conditions):
            raise InvalidContractError(message)
        # First, so that a revocation that follows the assessment also follows these generations.
        generations = await read_escrow_generations(resources, contract)
        assessment = await self._decisions.assess_contract(entry, is_by_officer=True)
        if assessment.decision is not None:
            await self._check_decision(contract_id, assessment.decision, conditions)
            return CheckResult(assessment.decision, is_recorded=True)
        if assessment.revoked_scope is not None:
            raise create_revoked_error(member, assessment.revoked_scope)
        check_approved(member, assessment.proposal)
        await self._contracts.plans.get_plan(entry.contract_id, contract)
        await self._check_group_size(contract, assessment, conditions, waive_group_size)
        if cause := await find_filtered_precondition(resources, contract, conditions.pre):
            raise InvalidContractError(
                f"conditions.pre: {cause}. Omit the precondition, or state only an upper bound"
            )
        scopes = {item.scope for item in assessment.proposal.scopes}
        return CheckResult(
            assessment.proposal,
            required_officers=assessment.policy.required_officers,
            untrusted_scopes=tuple(item for item in generations if item.scope not in scopes),
        )

    async def _check_group_size(
        self, contract: Contract, assessment: Assessment, added: Conditions, waive_group_size: bool
    ) -> None:
        """Refuse an approval whose officer may expect a `min_group_size` that nothing enforces."""
        if (waiver := assessment.proposal.group_size_waiver) and not waive_group_size:
            raise InvalidContractError(
                f"{describe_waiver(self._resources.member, waiver, is_given=False)} To give it, "
                "approve with waive_group_size (--waive-group-size on the command line)."
            )
        if not added.allows_single_values and (
            violation := await self._decisions.find_violation(contract, assessment.policy)
        ):
            raise create_unsafe_form_error(added, violation)
        if cause := find_unmeasured_size(contract, self._resources.member, added.min_group_size):
            raise InvalidContractError(f"conditions: {cause}")

    async def _check_decision(
        self,
        contract_id: str,
        decision: DecisionRecord,
        conditions: Conditions,
        *,
        may_be_revoked: bool = False,
    ) -> None:
        """Refuse an officer's approval with `conditions`, unless `decision` agrees with it."""
        if not decision.is_approved:
            raise ConflictError(f"contract {contract_id} is already rejected: {decision.message}")
        if not may_be_revoked:
            stored = await self._resources.ledger.read(get_guard_keys(decision))
            check_unrevoked(self._resources.member, decision, list(stored))
        if not _has_conditions(decision, conditions):
            raise ConflictError(
                f"contract {contract_id} is already approved without these conditions; "
                "revoke it to withdraw that approval"
            )

    async def _find_rule_approval(self, entry: SignedContract) -> DecisionRecord | None:
        """A node that has not read the latest endorsement may be recording the same approval."""
        assessment = await self._decisions.assess_contract(entry)
        is_approved = assessment.proposal.is_approved and assessment.revoked_scope is None
        return assessment.proposal if is_approved else None

    async def _check_rejection(self, user: User, contract_id: str, reason: str) -> CheckResult:
        entry = await self._get_reviewable_contract(contract_id)
        assessment = await self._decisions.assess_contract(entry, is_by_officer=True)
        return CheckResult(
            DecisionRecord(
                is_approved=False,
                policy_version=assessment.proposal.policy_version,
                officers=(user.name,),
                message=reason or "an officer rejected it",
                reason=RefusalReason.REJECTED,
            )
        )

    async def _get_reviewable_contract(self, contract_id: str) -> SignedContract:
        entry = await self._wait_for_contract(contract_id)
        if (member := self._resources.member) not in entry.contract.approvers:
            raise PermissionDeniedError(
                f"{member} only hosts contract {contract_id} and is not one of its approvers"
            )
        if entry.contract.parent is not None:
            raise PermissionDeniedError(
                f"{contract_id} is one run of standing contract {entry.public_id}; decide that one"
            )
        return entry

    async def _wait_for_contract(self, contract_id: str) -> SignedContract:
        """`submit` returns the id of a contract before its proposal reaches the approvers."""
        for delay_seconds in _ARRIVAL_DELAYS_SECONDS:
            with suppress(NotFoundError):
                return await self._contracts.get_contract(contract_id)
            await asyncio.sleep(delay_seconds)
        try:
            return await self._contracts.get_contract(contract_id)
        except NotFoundError as error:
            raise NotFoundError(
                f"{error}; a contract is sent only after its requester's member approves it"
            ) from None

    async def _endorse(
        self,
        contract_id: str,
        key: str,
        endorsement: EndorsementRecord,
        outcome: RequestOutcome,
        *appends: Record,
    ) -> None:
        resources = self._resources
        proposal = resources.create_record(key, endorsement, topic=AUDIT_TOPIC, subject=contract_id)
        await outcome.authorize_write(Write((proposal,), appends))
        chosen = await resources.ledger.decide([proposal], appends)
        await resources.ledger.append(chosen)
        recorded = decode(chosen[0].value, EndorsementRecord).conditions
        if recorded.merge(endorsement.conditions) != recorded:
            raise ConflictError(
                f"{endorsement.user} has already approved contract {contract_id} "
                "without these conditions"
            )

    async def _withdraw_endorsement(self, entry: SignedContract, key: str) -> DecisionRecord:
        """Keep `key` out of later renewals. Return the latest decision, which may include it."""
        await self._resources.ledger.append([self._resources.create_closure(key)])
        return await self._renewals.settle_renewals(entry)

    async def _decide(
        self, entry: SignedContract, proposal: DecisionRecord, outcome: RequestOutcome
    ) -> DecisionRecord:
        resources = self._resources
        record, index_records = self._decisions.create_records(entry, proposal)
        # The officer's node may have the only copy of the contract, from an append that failed.
        await resources.ledger.append([self._contracts.create_record(entry)])
        await outcome.authorize_write(Write((record,), tuple(index_records)))
        (chosen,) = await resources.ledger.decide([record], index_records)
        # Reviews for other runs of the contract are no longer listed, and close when it expires.
        reviews = await resources.ledger.read_last([get_review_prefix(entry.contract_id)])
        closures = [resources.create_closure(review.key) for review in reviews.values()]
        await resources.ledger.append([chosen, *closures])
        notify_requester(resources, entry.contract.requester, [entry.contract_id])
        return decode(chosen.value, DecisionRecord)

    async def _close_expired_reviews(self) -> None:
        resources = self._resources
        for group in (REVIEW_GROUP, DEFERRED_REVIEW_GROUP):
            async for page in resources.ledger.iter_open_local(group):
                closures = [
                    resources.create_closure(record.key)
                    for record in page
                    if await resources.confirmed_time.has_passed(
                        decode(record.value, ReviewRecord).expires_at
                    )
                ]
                if closures:
                    await resources.ledger.append(closures, is_urgent=False)
