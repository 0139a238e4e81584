"""Evaluates an approval again under a later policy or release, and records the outcome."""

from collections.abc import Sequence
from contextlib import suppress

from msgspec.structs import replace

from consentry.consent.approval.decisions import (
    Assessment,
    Decisions,
    get_decision_prefix,
    is_evaluated,
)
from consentry.consent.approval.policies import Policies
from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.resources.ledger import LedgerResources
from consentry.ledger.interface import GuardError, Record
from consentry.model.encoding import decode
from consentry.model.errors import RefusedError, UnavailableError
from consentry.policy.document import Policy
from consentry.policy.evaluation import (
    BARRED_ESCROW_VERSION,
    GROUP_GUARD_VERSION,
    SAFE_FORM_VERSION,
)
from consentry.policy.guards import find_unmeasured_size
from consentry.protocol.approving import (
    NO_LONGER_APPROVED,
    check_approved,
    check_unrevoked,
    get_guard_keys,
    inherit_approval,
    list_barred_escrows,
    renew_approval,
)
from consentry.wire.consent import MEMBER_SCOPE_KINDS
from consentry.wire.contract import Contract
from consentry.wire.records import (
    DecisionRecord,
    ScopeGeneration,
    get_sequence_key,
    get_sequence_number,
)

RENEWAL_GROUP = "renewal"


def describe_missing_officers(
    approval: DecisionRecord, policy: Policy, *, has_new_uses: bool
) -> str:
    """Return the start of a refusal's message if the officers of `approval` do not suffice."""
    if approval.officers and has_new_uses:
        return "the SQL may use a column in a way that its officers did not see, and "
    if 0 < len(approval.officers) < policy.required_officers:
        return f"required_officers is now {policy.required_officers}, and "
    return ""


class Renewals:
    def __init__(
        self,
        resources: LedgerResources,
        contracts: Contracts,
        policies: Policies,
        decisions: Decisions,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._policies = policies
        self._decisions = decisions

    async def get_approval(
        self,
        entry: SignedContract,
        policy_version: int,
        contract: Contract,
        *,
        is_optional: bool = False,
    ) -> DecisionRecord:
        """Return the approval as evaluated under `policy_version` or a later policy.

        `contract` is the result of `Plans.add_current_uses` for `entry`.
        With `is_optional`, the caller reports no refusal, so none is recorded.
        The caller must guard on the successor of `policy_version` and on `get_guard_keys`.
        """
        ledger, member = self._resources.ledger, self._resources.member
        prefix = get_decision_prefix(entry.contract_id)
        if (record := ledger.get_last_local(prefix)) is None:
            record = (await ledger.read_last([prefix])).get(prefix)
        if record is None:
            # Retryable, because the proposal may still be in flight.
            raise UnavailableError(f"{member} has not approved contract {entry.contract_id}")
        # No record says which column uses a decision saw, so added uses are evaluated each time.
        is_outdated = contract is not entry.contract
        entry = SignedContract(entry.contract_id, contract, entry.signed)
        stored_keys: list[str] = []
        while True:
            decision = decode(record.value, DecisionRecord)
            check_approved(member, decision)
            if is_evaluated(decision, policy_version) and not is_outdated:
                return decision
            proposal = await self._reevaluate(entry, decision, has_new_uses=is_outdated)
            proposal = await self._apply_parent(
                contract, proposal, stored_keys, is_optional=is_optional
            )
            if is_outdated and proposal == decision:
                return decision
            if is_optional:
                check_approved(member, proposal)
            # The evaluation misses a revoked scope that is inherited, dropped or since reinstated.
            if proposal.is_approved and await ledger.read(get_guard_keys(decision)):
                return proposal  # Not recorded. It keeps those guard keys, which refuse the caller.
            number = get_sequence_number(record.key) + 1
            records = self._decisions.create_records(entry, proposal, number)
            scopes = proposal.scopes if proposal.is_approved else ()
            added_scopes = [item for item in scopes if item not in decision.scopes]
            try:
                record = await self._decide_renewal(*records, added_scopes)
            except GuardError as error:
                # The next evaluation reads the contract's own scopes, but not its parent's.
                stored_keys += error.keys

    async def get_current_approval(
        self, entry: SignedContract, policy_version: int, *, is_optional: bool = False
    ) -> DecisionRecord:
        """Like `get_approval`, with the column uses that this release finds."""
        contract = await self._contracts.plans.add_current_uses(entry.contract_id, entry.contract)
        return await self.get_approval(entry, policy_version, contract, is_optional=is_optional)

    async def derive_child_decision(
        self, entry: SignedContract, parent_approval: DecisionRecord
    ) -> DecisionRecord:
        """Return a child's first decision: the renewal of its parent's with the child's values."""
        proposal = await self._reevaluate(entry, parent_approval)
        refusal = "its policy does not approve the parameter values of this run"
        proposal = replace(proposal, message=proposal.message.replace(NO_LONGER_APPROVED, refusal))
        return await self._apply_parent(entry.contract, proposal)

    async def _apply_parent(
        self,
        contract: Contract,
        proposal: DecisionRecord,
        stored_keys: Sequence[str] = (),
        *,
        is_optional: bool = False,
    ) -> DecisionRecord:
        """P5: a child is approved under a policy only if its parent's approval is renewed too.

        `stored_keys` are the revocations that have refused an earlier renewal of the child.
        """
        if contract.parent is None:
            return proposal
        parent, version = await self._contracts.get_parent(contract), proposal.policy_version
        if not proposal.is_approved:
            with suppress(RefusedError):  # If that policy refuses the parent too, that is final.
                await self.get_current_approval(parent, version, is_optional=is_optional)
            return proposal
        try:
            approval = await self.get_current_approval(parent, version, is_optional=is_optional)
            check_unrevoked(self._resources.member, approval, stored_keys)
        except RefusedError as error:
            message = str(error).removeprefix(f"{self._resources.member} refused the contract: ")
            return replace(
                proposal, is_approved=False, reason=error.reason, message=message, escrows=()
            )
        return inherit_approval(proposal, approval)

    async def preview_approval(
        self, entry: SignedContract, decision: DecisionRecord, policy_version: int
    ) -> DecisionRecord:
        """Return the approval that the next permit would record after `decision`.

        Returns `decision` instead of a refusal, which only a permit may record and report.
        """
        if is_evaluated(decision, policy_version):
            return decision
        renewal = await self._reevaluate(entry, decision)
        return renewal if renewal.is_approved else decision

    async def evaluate_renewal(
        self, entry: SignedContract, decision: DecisionRecord
    ) -> DecisionRecord:
        """Return what would follow `decision` under the current policy. Nothing is recorded."""
        return await self._reevaluate(entry, decision)

    async def settle_renewals(self, entry: SignedContract) -> DecisionRecord:
        """Return the latest decision. No later one rests on an earlier read of the endorsements.

        If a renewal can be in progress, a copy of its predecessor competes for its key.
        """
        ledger, prefix = self._resources.ledger, get_decision_prefix(entry.contract_id)
        version = (await self._policies.get_policy()).version
        record = (await ledger.read_last([prefix]))[prefix]
        while True:
            decision = decode(record.value, DecisionRecord)
            if not decision.is_approved or decision.officers or is_evaluated(decision, version):
                return decision
            number = get_sequence_number(record.key) + 1
            copy, index_records = self._decisions.create_records(entry, decision, number)
            (record,) = await ledger.decide([copy], index_records)
            await ledger.append([record])
            if record == copy:
                return decision

    async def _decide_renewal(
        self,
        record: Record,
        index_records: Sequence[Record],
        added_scopes: Sequence[ScopeGeneration],
    ) -> Record:
        """Return the chosen decision, or raise `GuardError` if one of `added_scopes` is revoked."""
        resources, ledger = self._resources, self._resources.ledger
        if not added_scopes:
            return (await ledger.decide([record], index_records))[0]
        contract_id = record.key.split("/")[1]
        key = f"{RENEWAL_GROUP}/{contract_id}/{resources.environment.create_id()}"
        marker = resources.create_record(key, added_scopes, group=RENEWAL_GROUP)
        # Either this append sees the revocation, or the revocation sees the marker.
        await ledger.append([marker], [item.revocation_key for item in added_scopes])
        (chosen,) = await ledger.decide([record], index_records)
        # A revocation that finds the marker closed reads the decision from a majority.
        await ledger.append([chosen])
        ledger.publish([resources.create_closure(key)])
        return chosen

    async def _assess_renewal(
        self, entry: SignedContract, decision: DecisionRecord, *, is_by_officer: bool
    ) -> Assessment:
        """Add no scope of an escrow that is or was revoked, since `decision` does not gain it."""
        omitted: list[str] = []
        while True:
            assessment = await self._decisions.assess_contract(
                entry, is_by_officer=is_by_officer, omitted_escrows=omitted
            )
            scope = assessment.revoked_scope
            added = set(assessment.evaluation.escrows).difference(decision.escrows, omitted)
            barred = added.intersection(list_barred_escrows(decision, assessment.proposal))
            if scope is not None and scope.kind in MEMBER_SCOPE_KINDS and scope.name in added:
                barred.add(scope.name)
            if not barred:
                return assessment
            omitted += sorted(barred)

    async def _reevaluate(
        self, entry: SignedContract, decision: DecisionRecord, *, has_new_uses: bool = False
    ) -> DecisionRecord:
        member = self._resources.member
        decision = await self.drop_omitted_escrows(entry.contract_id, decision)
        assessment = await self._assess_renewal(
            entry, decision, is_by_officer=bool(decision.officers)
        )
        note = (
            describe_missing_officers(decision, assessment.policy, has_new_uses=has_new_uses)
            if assessment.proposal.is_approved
            else ""
        )
        if note:
            # Only a rule can still approve it.
            assessment = await self._assess_renewal(entry, decision, is_by_officer=False)
        proposal = assessment.proposal
        if not proposal.is_approved:
            proposal = replace(proposal, message=note + proposal.message)
        proposal = await self.check_earlier_size(
            entry.contract, assessment.policy, decision, proposal
        )
        return renew_approval(member, decision, proposal, assessment.revoked_scope)

    async def drop_omitted_escrows(
        self, contract_id: str, approval: DecisionRecord
    ) -> DecisionRecord:
        """Return `approval` without the once revoked escrows that an earlier release added."""
        if approval.evaluation_version >= BARRED_ESCROW_VERSION:
            return approval
        key = get_sequence_key(get_decision_prefix(contract_id), 0)
        if (record := (await self._resources.ledger.read([key])).get(key)) is None:
            return approval  # It is the parent's, from which a child's first decision follows.
        barred = list_barred_escrows(decode(record.value, DecisionRecord), approval)
        escrows = tuple(escrow for escrow in approval.escrows if escrow not in barred)
        return replace(approval, escrows=escrows)

    async def check_earlier_size(
        self, contract: Contract, policy: Policy, approval: DecisionRecord, proposal: DecisionRecord
    ) -> DecisionRecord:
        """Return `proposal`, or a refusal if `approval` has a size that cannot be enforced."""
        size = approval.conditions.min_group_size or 1
        is_officer_size = size > (proposal.conditions.min_group_size or 1)  # Not set by `policy`
        checked_version = GROUP_GUARD_VERSION if is_officer_size else SAFE_FORM_VERSION
        if not proposal.is_approved or size <= 1 or approval.evaluation_version >= checked_version:
            return proposal
        if violation := await self._decisions.find_violation(
            contract, policy, is_officer_size=is_officer_size
        ):
            message = (
                "it was approved with a min_group_size, and now needs a waiver. The query is not "
                f"in a safe form, because {violation}"
            )
            return replace(proposal, is_approved=False, message=message)
        if is_officer_size and (
            cause := find_unmeasured_size(contract, self._resources.member, size)
        ):
            return replace(proposal, is_approved=False, message=cause)
        return proposal
