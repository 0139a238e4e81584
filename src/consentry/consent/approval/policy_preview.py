"""What a policy would do to the waiting and the approved contracts, before it is applied."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Mapping

from consentry.consent.approval.decisions import Decisions
from consentry.consent.approval.dependencies import (
    are_in_force,
    find_local_decisions,
    list_approval_dependencies,
    read_decisions,
)
from consentry.consent.approval.policies import Policies, PolicyVersion
from consentry.consent.approval.validity import Validity, describe_refusal, list_usable_escrows
from consentry.consent.contracts import Contracts
from consentry.consent.invalidation.coverage import Coverage
from consentry.consent.permits.open_permits import PERMIT_GROUP
from consentry.consent.resources.ledger import LedgerResources
from consentry.model.encoding import compute_digest, decode
from consentry.model.errors import ConflictError
from consentry.model.identity import User
from consentry.policy.document import Policy, Template
from consentry.wire.api import AffectedContract, AffectedContracts, PolicyPreview
from consentry.wire.records import (
    AUDIT_TOPIC,
    COVERAGE_TOPIC,
    CoverageRecord,
    DecisionRecord,
    PermitRecord,
)

_LISTED_CONTRACT_COUNT_MAX = 100


class PolicyPreviews:
    def __init__(
        self,
        resources: LedgerResources,
        contracts: Contracts,
        policies: Policies,
        decisions: Decisions,
        coverage: Coverage,
        validity: Validity,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._policies = policies
        self._decisions = decisions
        self._coverage = coverage
        self._validity = validity

    async def preview_policy(self, user: User, policy: Policy) -> PolicyPreview:
        """Raises what applying `policy` would raise for its names and postconditions."""
        return (await self._create_preview(user, policy))[0]

    async def _create_preview(self, user: User, policy: Policy) -> tuple[PolicyPreview, list[str]]:
        """Also return the ids of all contracts that `policy` would approve."""
        await self._policies.check_policy(policy)
        current = await self._policies.get_policy()
        loosenings, first_officer = await self._policies.find_proposer(user, policy, current)
        effects: defaultdict[str, list[AffectedContract]] = defaultdict(list)
        async for entry in self._coverage.iter_pending():
            evaluation = await self._decisions.evaluate_rules(entry.contract, policy)
            effects[evaluation.action].append(
                AffectedContract(entry.contract_id, entry.contract.title, evaluation.message)
            )
        changes: dict[str, tuple[str, str]] = {}  # The effect and its message, by public id
        # A child differs from its parent only in its parameter values.
        includes_children = policy.entries != current.policy.entries and any(
            "parameters" in (item.when or "") or (isinstance(item, Template) and item.parameters)
            for item in policy.entries
        )
        async for public_id, contract_id in self._iter_contract_ids(includes_children):
            if contract_id == public_id:
                if change := await self._preview_contract(contract_id, policy, current):
                    changes[public_id] = change
            elif public_id not in changes:
                change = await self._preview_contract(contract_id, policy, current)
                if change is not None and change[0] == "end":
                    changes[public_id] = "end", f"some of its runs would be refused: {change[1]}"
        for contract_id, (effect, message) in changes.items():
            title = (await self._contracts.get_contract(contract_id)).contract.title
            effects[effect].append(AffectedContract(contract_id, title, message))
        approved, rejected, ended = (
            AffectedContracts(len(items), tuple(items[:_LISTED_CONTRACT_COUNT_MAX]))
            for items in (effects["approve"], effects["reject"], effects["end"])
        )
        is_proposal = bool(loosenings) and first_officer is None
        contract_ids = [
            sorted(item.contract_id for item in effects[name])
            for name in ("approve", "reject", "end")
        ]
        names = {entry.name for entry in policy.entries}
        preview = PolicyPreview(
            current.version,
            approved,
            rejected,
            ended,
            is_proposal,
            tuple(entry.name for entry in current.policy.entries if entry.name not in names),
            compute_digest(None if is_proposal else contract_ids),
        )
        return preview, contract_ids[0]

    async def check_effects(self, user: User, policy: Policy, expected_effects: str) -> list[str]:
        """Return the ids that a preview approves, if it still has the digest `expected_effects`."""
        preview, approved_ids = await self._create_preview(user, policy)
        if preview.effects_digest != expected_effects:
            raise ConflictError(
                "the affected contracts have changed since the preview: the policy would now "
                f"approve {preview.approved.count}, reject {preview.rejected.count} and end "
                f"{preview.ended.count}. Nothing was applied; preview it again"
            )
        return approved_ids

    async def _preview_contract(
        self, contract_id: str, policy: Policy, current: PolicyVersion
    ) -> tuple[str, str] | None:
        """Return the effect of `policy` on an approved contract and its message, if it has one."""
        ledger = self._resources.ledger
        contract_ids = await list_approval_dependencies(self._resources, contract_id)
        if len(approvals := find_local_decisions(ledger, contract_ids)) < len(contract_ids):
            approvals = await read_decisions(ledger, contract_ids)
        if contract_id not in approvals or not are_in_force(ledger, approvals.values()):
            return None
        renewals = {}
        for name, approval in approvals.items():
            contract = (await self._contracts.get_contract(name)).contract
            renewals[name] = await self._validity.preview_renewal(name, contract, approval, policy)
        present = await self._validity.apply_to_dependencies(approvals, current)
        refusal = describe_refusal(renewals, contract_id)
        if describe_refusal(present, contract_id) is not None:
            return ("approve", "its suspension would end") if refusal is None else None
        if refusal is not None:
            return "end", refusal
        if escrows := await self._list_dropped_escrows(contract_id, present, renewals):
            return "end", f"its results at {', '.join(escrows)} would no longer be delivered"
        return None

    async def _list_dropped_escrows(
        self,
        contract_id: str,
        approvals: Mapping[str, DecisionRecord],
        renewals: Mapping[str, DecisionRecord],
    ) -> list[str]:
        """Return the escrows that `renewals` omit, and that have had a permit of the contract."""
        dropped = list_usable_escrows(approvals.values()) - list_usable_escrows(renewals.values())
        if not dropped:
            return []
        used = {
            decode(record.value, PermitRecord).attempt.escrow
            async for page in self._resources.iter_pages(AUDIT_TOPIC, subject=contract_id)
            for record in page
            if record.group == PERMIT_GROUP
        }
        return sorted(dropped & used)

    async def _iter_contract_ids(self, includes_children: bool) -> AsyncIterator[tuple[str, str]]:
        """Yield the public id and the id of each contract that may have an unexpired approval."""
        resources, seen_ids = self._resources, set()
        cursor = (resources.environment.get_time(), "")
        async for page in resources.iter_pages(COVERAGE_TOPIC, cursor=cursor):
            for record in page:
                contract_ids = [record.subject]  # For a child, that of its standing contract
                if includes_children:
                    contract_ids.append(decode(record.value, CoverageRecord).contract_id)
                for contract_id in contract_ids:
                    if contract_id not in seen_ids:
                        seen_ids.add(contract_id)
                        yield record.subject, contract_id
                        await asyncio.sleep(0)  # Local reads do not yield to the event loop
            await asyncio.sleep(0)
