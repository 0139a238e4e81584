"""Whether this member's approvals still hold, for statuses and previews.

Nothing here records a decision or authorizes a release: only a permit does.
"""

import asyncio
from collections.abc import Iterable
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from consentry.consent.contracts import Contracts
from consentry.consent.decisions import Decisions, get_decision_prefix, get_origin_key, is_evaluated
from consentry.consent.policies import Policies, PolicyVersion
from consentry.consent.resources import Resources
from consentry.consent.scopes import get_generation
from consentry.ledger.interface import Ledger
from consentry.model.api import PAGE_SIZE_MAX
from consentry.model.consent import Scope
from consentry.model.contract import Conditions, Contract
from consentry.model.encoding import decode
from consentry.model.errors import ErrorInfo, RefusedError
from consentry.model.records import DecisionRecord, get_scope_prefix
from consentry.policy.document import Policy
from consentry.policy.evaluation import Evaluation, evaluate_review
from consentry.protocol.approving import (
    check_approved,
    check_unexpired,
    check_unrevoked,
    get_guard_keys,
    renew_approval,
)
from consentry.transport.interface import Peer, Request


class DeliveryPreview(Struct, frozen=True):
    """An approver's answer if it were asked for a delivery permit now."""

    refusal: ErrorInfo | None = None
    conditions: Conditions = Conditions()  # The output conditions of that permit


class PreviewDeliveries(Request[dict[int, DeliveryPreview]], frozen=True):
    """Gateway to approver. The reply is by index in `results`, and may omit a result."""

    # The contract id and the origin ids of each result
    results: Annotated[tuple[tuple[str, tuple[str, ...]], ...], Meta(max_length=PAGE_SIZE_MAX)]


def find_local_decision(ledger: Ledger, contract_id: str) -> DecisionRecord | None:
    record = ledger.get_last_local(get_decision_prefix(contract_id))
    return None if record is None else decode(record.value, DecisionRecord)


def is_in_force(ledger: Ledger, decision: DecisionRecord, ignored_key: str = "") -> bool:
    """Return whether `decision` is an approval that no local record but `ignored_key` withdraws."""
    keys = (key for key in get_guard_keys(decision) if key != ignored_key)
    return decision.is_approved and not any(map(ledger.get_local, keys))


class Validity:
    def __init__(
        self, resources: Resources, contracts: Contracts, policies: Policies, decisions: Decisions
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._policies = policies
        self._decisions = decisions

    def start(self) -> None:
        self._resources.transport.register(PreviewDeliveries, self._handle_request)

    async def preview_renewal(
        self, contract: Contract, approval: DecisionRecord, policy: Policy
    ) -> DecisionRecord:
        """Return the decision that would follow `approval` at its next use under `policy`."""
        member = self._resources.member
        if len(approval.officers) >= policy.required_officers:
            evaluation = evaluate_review(contract, member, policy)
        else:
            evaluation = await self._decisions.evaluate_rules(contract, policy)
        proposal = DecisionRecord(
            is_approved=evaluation.action == "approve",
            policy_version=approval.policy_version,
            message=evaluation.message,
            reason=evaluation.reason,
            conditions=evaluation.conditions,
            escrows=evaluation.escrows,
        )
        return renew_approval(
            member, approval, proposal, self._find_revoked_rule(approval, evaluation)
        )

    def _find_revoked_rule(self, approval: DecisionRecord, evaluation: Evaluation) -> Scope | None:
        """Return the rule that a renewal would add to `approval`, if that rule is revoked."""
        scope = Scope("rule", evaluation.rule or "")
        if evaluation.action != "approve" or any(item.scope == scope for item in approval.scopes):
            return None
        record = self._resources.ledger.get_last_local(get_scope_prefix(scope))
        return scope if get_generation(scope, record)[1] else None

    async def apply_current_policy(
        self, contract_id: str, approval: DecisionRecord, current: PolicyVersion | None = None
    ) -> DecisionRecord:
        """Like `preview_renewal` under `current`, unless `approval` was decided under it."""
        current = current or await self._policies.get_policy()
        if is_evaluated(approval, current.version):
            return approval
        entry = await self._contracts.get_contract(contract_id)
        return await self.preview_renewal(entry.contract, approval, current.policy)

    async def _handle_request(
        self, peer: Peer, request: PreviewDeliveries
    ) -> dict[int, DeliveryPreview]:
        resources, member = self._resources, self._resources.member
        prefixes = [get_decision_prefix(contract_id) for contract_id, _ in request.results]
        for prefix in prefixes:  # The node that decided may not have sent its record yet.
            await resources.ledger.complete_decisions(prefix)
        await resources.ledger.read_last(prefixes)  # Writes back what the local replica lacks
        lineages = [self._read_lineage(*result) for result in request.results]
        keys = {
            key: None
            for lineage in lineages
            for decision in lineage.values()
            for key in get_guard_keys(decision)
        }
        stored_keys = list(await resources.ledger.read(list(keys)))
        current = await self._policies.get_policy()
        previews = {}
        for index, lineage in enumerate(lineages):
            if not lineage:
                continue
            contract = (await self._contracts.get_contract(request.results[index][0])).contract
            if peer.member not in (contract.requester, *contract.recipient_members):
                continue
            conditions = Conditions()
            try:
                for contract_id, decision in lineage.items():
                    check_approved(member, decision)
                    check_unrevoked(member, decision, stored_keys)
                    renewal = await self.apply_current_policy(contract_id, decision, current)
                    check_approved(member, renewal)
                    conditions = conditions.merge(replace(renewal.conditions, pre=()))
                check_unexpired(member, resources.environment.get_time(), contract.expires_at)
            except RefusedError as error:
                previews[index] = DeliveryPreview(error.to_info())
            else:
                previews[index] = DeliveryPreview(conditions=conditions)
            await asyncio.sleep(0)  # Local reads do not yield to the event loop
        return previews

    def _read_lineage(
        self, contract_id: str, origin_ids: Iterable[str]
    ) -> dict[str, DecisionRecord]:
        """Return the decisions on a contract and its origins, or none if it has no decision."""
        ledger = self._resources.ledger
        if (decision := find_local_decision(ledger, contract_id)) is None:
            return {}
        lineage = {contract_id: decision}
        for record in filter(None, map(ledger.get_local, map(get_origin_key, origin_ids))):
            origin_contract_id = decode(record.value, str)
            if (decision := find_local_decision(ledger, origin_contract_id)) is not None:
                lineage[origin_contract_id] = decision
        return lineage
