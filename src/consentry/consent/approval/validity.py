"""Whether this member's approvals still hold, for statuses and previews.

Nothing here authorizes a release: only a permit does.
"""

import asyncio
from collections.abc import Iterable, Mapping
from contextlib import suppress
from itertools import chain
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from consentry.consent.approval.decisions import Decisions, is_evaluated
from consentry.consent.approval.dependencies import (
    find_local_decisions,
    list_approval_dependencies,
    list_guard_keys,
    read_decisions,
    resolve_origins,
)
from consentry.consent.approval.policies import Policies, PolicyVersion
from consentry.consent.approval.renewals import Renewals, describe_missing_officers
from consentry.consent.approval.run_users import check_lineage_users, has_refused_attachment
from consentry.consent.contracts import Contracts, is_contract_id
from consentry.consent.resources.ledger import LedgerResources
from consentry.consent.resources.peers import PeerResources
from consentry.consent.rollback.hold import create_void_error
from consentry.consent.scopes import get_generation
from consentry.model.errors import ErrorInfo, NotFoundError, RefusalReason, RefusedError
from consentry.policy.document import Policy
from consentry.policy.evaluation import Evaluation
from consentry.policy.guards import find_unmeasured_size
from consentry.protocol.approving import (
    check_approved,
    check_unexpired,
    check_unrevoked,
    renew_approval,
)
from consentry.protocol.attaching import create_origin_error
from consentry.protocol.issuing import check_escrow
from consentry.transport.interface import ConcurrencyLimit, Peer, Request
from consentry.wire.api import PAGE_SIZE_MAX
from consentry.wire.consent import MEMBER_SCOPE_KINDS, Scope
from consentry.wire.contract import Conditions, Contract
from consentry.wire.records import DecisionRecord, ScopeGeneration, get_scope_prefix


class DeliveryPreview(Struct, frozen=True):
    """An approver's answer if it were asked for a delivery permit now."""

    refusal: ErrorInfo | None = None
    conditions: Conditions = Conditions()  # The output conditions of that permit
    is_provisional: bool = False  # The refusal is a renewal that is not recorded yet


class PreviewDeliveries(Request[dict[int, DeliveryPreview]], frozen=True):
    """Gateway or escrow to approver. The reply is by index in `results`, and may omit a result."""

    tag = "PreviewDeliveries"
    # The contract id, the origin ids and the escrow of each result
    results: Annotated[tuple[tuple[str, tuple[str, ...], str], ...], Meta(max_length=PAGE_SIZE_MAX)]
    # Record each renewal, as a request for a permit would, so that every refusal is final (P4).
    is_final: bool = False
    run_ids: Annotated[tuple[str, ...], Meta(max_length=PAGE_SIZE_MAX)] = ()  # Of `results`

    def get_concurrency_limit(self) -> ConcurrencyLimit | None:
        """Listings of runs must not displace the status or the fetch of a single run."""
        return ConcurrencyLimit("previews of listed runs", 16) if len(self.results) > 1 else None


class PreviewApprovals(Request[dict[str, DeliveryPreview]], frozen=True):
    """Requester to approver. The reply has those of the contracts that can have no further run."""

    tag = "PreviewApprovals"
    contract_ids: Annotated[tuple[str, ...], Meta(max_length=PAGE_SIZE_MAX)]

    def get_concurrency_limit(self) -> ConcurrencyLimit | None:
        is_page = len(self.contract_ids) > 1
        return ConcurrencyLimit("previews of listed schedules", 16) if is_page else None


def _may_read_row_limit(
    peer: Peer, request: PreviewDeliveries, contract: Contract, escrow: str
) -> bool:
    return peer.member == escrow and escrow in contract.escrows and not request.is_final


def list_usable_escrows(approvals: Iterable[DecisionRecord]) -> set[str]:
    """Return the escrows that all of `approvals` allow. There must be at least one approval."""
    return set.intersection(*(set(item.escrows) for item in approvals))


def describe_refusal(decisions: Mapping[str, DecisionRecord], contract_id: str) -> str | None:
    """Return why `decisions`, those of the dependencies of `contract_id`, allow it no run."""
    for name, decision in decisions.items():
        if not decision.is_approved:
            prefix = "" if name == contract_id else f"it depends on contract {name}, and "
            return prefix + decision.message
    if not list_usable_escrows(decisions.values()):
        return "none of its escrows is trusted for each contract that it depends on"
    return None


async def is_void(resources: LedgerResources, contracts: Contracts, contract_id: str) -> bool:
    """Return whether a contract that once had a permit of this member precedes its latest hold."""
    hold = resources.hold
    await hold.refresh()
    try:
        contract = (await contracts.get_contract(contract_id)).contract
    except NotFoundError:
        return hold.epoch > 0
    return hold.has_voided(contract)


class Validity:
    def __init__(
        self,
        resources: PeerResources,
        contracts: Contracts,
        policies: Policies,
        decisions: Decisions,
        renewals: Renewals,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._policies = policies
        self._decisions = decisions
        self._renewals = renewals

    def start(self) -> None:
        self._resources.transport.register(PreviewDeliveries, self._handle_request)
        self._resources.transport.register(PreviewApprovals, self._preview_approvals)

    async def preview_renewal(
        self,
        contract_id: str,
        contract: Contract,
        approval: DecisionRecord,
        policy: Policy,
        *,
        has_new_uses: bool = False,
    ) -> DecisionRecord:
        """Return the decision that would follow `approval` at its next use under `policy`."""
        member = self._resources.member
        approval = await self._renewals.drop_omitted_escrows(contract_id, approval)
        note = describe_missing_officers(approval, policy, has_new_uses=has_new_uses)
        if approval.officers and not note:
            evaluation = await self._decisions.evaluate_for_officer(contract, policy)
        else:
            evaluation = await self._decisions.evaluate_rules(contract, policy)
        proposal = DecisionRecord(
            is_approved=evaluation.action == "approve",
            policy_version=approval.policy_version,
            message=note + evaluation.message,
            reason=evaluation.reason,
            conditions=evaluation.conditions,
            escrows=evaluation.escrows,
            scopes=self._list_added_scopes(approval, evaluation),
            rule=evaluation.rule,
            group_size_waiver=evaluation.group_size_waiver,
        )
        proposal = await self._renewals.check_earlier_size(contract, policy, approval, proposal)
        return renew_approval(
            member, approval, proposal, self._find_revoked_rule(approval, evaluation)
        )

    def _list_added_scopes(
        self, approval: DecisionRecord, evaluation: Evaluation
    ) -> tuple[ScopeGeneration, ...]:
        """Return the first unrevoked generation of each scope of the escrows that are new."""
        added = (escrow for escrow in evaluation.escrows if escrow not in approval.escrows)
        scopes = (Scope(kind, escrow) for escrow in added for kind in MEMBER_SCOPE_KINDS)
        return tuple(
            ScopeGeneration(scope, current.generation + is_revoked)
            for scope in scopes
            for record in [self._resources.ledger.get_last_local(get_scope_prefix(scope))]
            for current, is_revoked in [get_generation(scope, record)]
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
        contract, tables = entry.contract, entry.contract.get_tables(self._resources.member)
        is_unexpired = contract.expires_at > self._resources.environment.get_time()
        if (
            is_unexpired
            and not is_evaluated(approval, 0)
            and (approval.officers or any(map(current.policy.has_column_limits, tables)))
        ):
            contract = await self._contracts.plans.add_current_uses(contract_id, contract)
        return await self.preview_renewal(
            contract_id,
            contract,
            approval,
            current.policy,
            has_new_uses=contract is not entry.contract,
        )

    async def apply_to_dependencies(
        self, approvals: Mapping[str, DecisionRecord], current: PolicyVersion | None = None
    ) -> dict[str, DecisionRecord]:
        """Call `apply_current_policy` for each of `approvals`, which are by contract id."""
        current = current or await self._policies.get_policy()
        return {
            contract_id: await self.apply_current_policy(contract_id, approval, current)
            for contract_id, approval in approvals.items()
        }

    async def _record_renewal(self, contract_id: str, policy_version: int) -> DecisionRecord:
        entry = await self._contracts.get_contract(contract_id)
        return await self._renewals.get_current_approval(entry, policy_version)

    async def _preview_approvals(
        self, peer: Peer, request: PreviewApprovals
    ) -> dict[str, DeliveryPreview]:
        resources, member = self._resources, self._resources.member
        dependencies = {}
        for contract_id in filter(is_contract_id, request.contract_ids):
            with suppress(NotFoundError):
                contract = (await self._contracts.get_contract(contract_id)).contract
                if peer.member == contract.requester:
                    contract_ids = await list_approval_dependencies(
                        resources, contract_id, contract
                    )
                    dependencies[contract_id] = contract_ids
            await asyncio.sleep(0)  # Local reads do not yield to the event loop
        all_ids = list(dict.fromkeys(chain.from_iterable(dependencies.values())))
        decisions, stored_keys, current = await self._read_state(all_ids)
        previews = {}
        for contract_id in filter(decisions.__contains__, dependencies):
            approvals = {
                key: decisions[key] for key in dependencies[contract_id] if key in decisions
            }
            is_provisional = False
            try:
                for key, decision in approvals.items():
                    if key != contract_id and not decision.is_approved:
                        raise create_origin_error(member)
                    check_approved(member, decision)
                    check_unrevoked(member, decision, stored_keys)
                # This approval stays valid for the stored results, but each new run is refused.
                contract = (await self._contracts.get_contract(contract_id)).contract
                size = contract.conditions.min_group_size
                if cause := find_unmeasured_size(contract, None, size):
                    raise RefusedError(RefusalReason.REJECTED, member, f"conditions: {cause}")
                renewals = await self.apply_to_dependencies(approvals, current)
                is_provisional = renewals != approvals
                check_approved(member, renewals[contract_id])
                if describe_refusal(renewals, contract_id) is not None:
                    raise create_origin_error(member)  # The requester may not know that origin.
                is_final = await has_refused_attachment(resources, self._contracts, approvals)
                is_provisional = not is_final
                await check_lineage_users(
                    resources, self._contracts, self._renewals, approvals, is_final=is_final
                )
            except RefusedError as error:
                previews[contract_id] = DeliveryPreview(
                    error.to_info(), is_provisional=is_provisional
                )
            await asyncio.sleep(0)
        return previews

    async def _handle_request(
        self, peer: Peer, request: PreviewDeliveries
    ) -> dict[int, DeliveryPreview]:
        resources, member = self._resources, self._resources.member
        id_lists = await self._read_lineages(request)
        contract_ids = list(dict.fromkeys(chain.from_iterable(id_lists)))
        decisions, stored_keys, current = await self._read_state(contract_ids)
        lineages = [{key: decisions[key] for key in ids if key in decisions} for ids in id_lists]
        previews = {}
        for index, lineage in enumerate(lineages):
            result_contract_id, _, escrow = request.results[index]
            if result_contract_id not in lineage:
                if await is_void(resources, self._contracts, result_contract_id):
                    previews[index] = DeliveryPreview(create_void_error(member).to_info())
                continue
            contract = (await self._contracts.get_contract(result_contract_id)).contract
            is_party = peer.member in (contract.requester, *contract.recipient_members)
            if not is_party and not _may_read_row_limit(peer, request, contract, escrow):
                continue
            conditions, is_provisional, is_revoked = Conditions(), False, False
            try:
                for decision in lineage.values():
                    check_approved(member, decision)
                    check_unrevoked(member, decision, stored_keys)
                for contract_id, decision in lineage.items():
                    if request.is_final:
                        renewal = await self._record_renewal(contract_id, current.version)
                    else:
                        renewal = await self.apply_current_policy(contract_id, decision, current)
                    is_provisional = not renewal.is_approved
                    check_approved(member, renewal)
                    check_escrow(member, renewal, escrow)
                    conditions = conditions.merge(replace(renewal.conditions, pre=()))
                runs = [(result_contract_id, item) for item in request.run_ids[index : index + 1]]
                is_provisional = not (is_final := request.is_final)
                await check_lineage_users(
                    resources, self._contracts, self._renewals, lineage, runs, is_final=is_final
                )
            except RefusedError as error:
                is_revoked = error.reason is RefusalReason.REVOKED and not is_provisional
                previews[index] = DeliveryPreview(error.to_info(), is_provisional=is_provisional)
            else:
                previews[index] = DeliveryPreview(conditions=conditions)
            try:
                check_unexpired(member, resources.environment.get_time(), contract.expires_at)
            except RefusedError as error:
                if not is_revoked:  # Only a final revocation takes precedence over the expiry.
                    previews[index] = DeliveryPreview(error.to_info())
            # The escrow learns only the row limit, which the permit of a fetch would have too.
            if not is_party and previews.pop(index).refusal is None:
                row_limit = Conditions(max_result_rows=conditions.max_result_rows)
                previews[index] = DeliveryPreview(conditions=row_limit)
            await asyncio.sleep(0)  # Local reads do not yield to the event loop
        return previews

    async def _read_lineages(self, request: PreviewDeliveries) -> list[list[str]]:
        """Return, for each result, the dependencies of its contract and of its origins."""
        resources = self._resources
        origin_ids = (item for _, ids, _ in request.results for item in ids)
        origins = await resolve_origins(resources, origin_ids)
        dependencies: dict[str, list[str]] = {}
        lineages = []
        for contract_id, ids, _ in request.results:
            sources = [contract_id, *filter(None, map(origins.get, ids))]
            for name in sources:
                if name not in dependencies:
                    dependencies[name] = await list_approval_dependencies(resources, name)
            lineages.append([item for name in sources for item in dependencies[name]])
        return lineages

    async def _read_state(
        self, contract_ids: list[str]
    ) -> tuple[dict[str, DecisionRecord], list[str], PolicyVersion]:
        """Return a majority's decisions, those of their guard keys that exist, and its policy.

        The reads share one round if the local replica has the latest decisions.
        """
        ledger = self._resources.ledger
        keys = list_guard_keys(find_local_decisions(ledger, contract_ids).values())
        decisions, records, current = await asyncio.gather(
            read_decisions(ledger, contract_ids),
            ledger.read(keys),
            self._policies.get_policy(),
        )
        other_keys = set(list_guard_keys(decisions.values())).difference(keys)
        return decisions, [*records, *await ledger.read(sorted(other_keys))], current
