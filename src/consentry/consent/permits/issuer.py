"""Issues permits: reads what `decide_permit` needs, and appends the permit under its guard."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass

from consentry.consent.approval.dependencies import list_approval_dependencies, resolve_origins
from consentry.consent.approval.pins import find_pin, is_replaceable
from consentry.consent.approval.policies import Policies, PolicyVersion
from consentry.consent.approval.renewals import Renewals
from consentry.consent.approval.run_users import check_lineage_users, check_run_user
from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.messages import PermitGrant, RequestPermit, ReturnPermits
from consentry.consent.permits.open_permits import PERMIT_GROUP, OpenPermitIndex, get_permit_key
from consentry.consent.permits.step_keys import create_key_shares
from consentry.consent.quotas import Quotas, RunningQuotaError
from consentry.consent.resources.peers import PeerResources
from consentry.ir.plan import Plan
from consentry.ledger.interface import CLOSED_PREFIX, GuardError, Record
from consentry.model.encoding import decode
from consentry.model.errors import NotFoundError, RefusalReason, RefusedError, UnavailableError
from consentry.protocol.closing import find_route, get_return_evidence
from consentry.protocol.issuing import (
    GuardedPermit,
    IssuerState,
    OriginApproval,
    PermitRequest,
    check_request,
    decide_permit,
    get_attached_conditions,
    get_next_roster_key,
    guard_permit,
    list_omitted_members,
)
from consentry.transport.interface import Peer
from consentry.wire.consent import Attempt
from consentry.wire.contract import Contract
from consentry.wire.records import (
    AUDIT_TOPIC,
    DecisionRecord,
    PermitClosure,
    PermitRecord,
    SlotRecord,
    get_audit_index_fields,
)
from consentry.wire.runs import Outcome, get_outcome_key


@dataclass(frozen=True, slots=True)
class PermitWrite:
    """A guarded append of a permit record."""

    guarded: GuardedPermit
    refusals: asyncio.Task[list[str]]  # The guard keys that replicas hold; empty on success


class Permits:
    def __init__(
        self,
        resources: PeerResources,
        contracts: Contracts,
        policies: Policies,
        renewals: Renewals,
        index: OpenPermitIndex,
        quotas: Quotas,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._policies = policies
        self._renewals = renewals
        self._index = index
        self._quotas = quotas

    def start(self) -> None:
        self._quotas.start()
        self._resources.transport.register(RequestPermit, self.grant_permit)
        self._resources.transport.register(ReturnPermits, self._accept_returns)

    async def _accept_returns(self, peer: Peer, request: ReturnPermits) -> None:
        resources = self._resources
        closures = []
        for finished in request.attempts:
            key = get_permit_key(finished.attempt_id, finished.variant)
            record = await resources.find_record(key)
            if record is None:
                continue
            attempt = decode(record.value, PermitRecord).attempt
            evidence = get_return_evidence(resources.signer, peer.node, attempt, finished.end)
            if route := find_route(attempt.kind, evidence):
                closures.append(resources.create_closure(key, PermitClosure(route)))
        # A lost closure only makes the sweep or a revocation ask the holder again.
        resources.ledger.publish(closures)

    def check_attempt(self, peer: Peer, attempt: Attempt, contract: Contract) -> PermitRequest:
        open_count = self._index.count_other_permits(attempt)
        request = PermitRequest(self._resources.member, peer.node, attempt, contract, open_count)
        check_request(request)
        return request

    async def grant_permit(
        self, peer: Peer, request: RequestPermit, write: PermitWrite | None = None
    ) -> PermitGrant:
        """`write` is an append for this request that was started before the approval was final."""
        resources, attempt = self._resources, request.attempt
        try:
            entry = await self._contracts.get_contract(attempt.contract_id)
        except NotFoundError:
            await resources.hold.check_record(peer.member)
            raise
        contract = entry.contract
        self.check_attempt(peer, attempt, contract)
        await self._check_hold(attempt, contract)
        pin, outcome = await self._find_pin(attempt), await self._find_outcome(attempt, contract)
        plan = None
        if attempt.kind == "execution":
            plan = await self._contracts.plans.get_plan(entry.contract_id, contract)
        stored_keys: list[str] = []
        policy = self._policies.get_known_policy()
        if policy.version == 0:
            policy = await self._policies.get_policy()
        while True:
            decision = await self._renewals.get_current_approval(entry, policy.version)
            # The guard stops a decision from before a hold, and this one that followed it unseen.
            await resources.hold.check_contract(peer.member, contract, decision.void_number)
            if pin is not None and pin.user is not None:
                await check_run_user(resources, self._renewals, entry, attempt.run_id, decision)
            state = IssuerState(
                decision=decision,
                epoch=resources.hold.epoch,
                origins=await self._find_origins(entry, decision, attempt, policy.version),
                now=resources.environment.get_time(),
                pin=pin,
                plan_id=plan.plan_id if plan else "",
                has_column_limits=plan is not None and self._has_limits(policy, contract),
                has_fragments=plan is not None and self._has_fragments(contract, plan.plan),
                is_partitioned_template=contract.deliver is not None
                and policy.policy.is_hash_entry(decision.rule, contract),
                outcome=outcome,
                roster=resources.environment.roster,
                policy_version=policy.version,
                stored_keys=stored_keys,
            )
            try:
                permit, guarded = decide_permit(self.check_attempt(peer, attempt, contract), state)
            except RefusedError as error:
                is_purged = error.reason is RefusalReason.INPUT_UNAVAILABLE
                if pin is not None and is_purged and await is_replaceable(resources, entry, pin):
                    # The driver then asks for the approval again, which has the new snapshots.
                    raise UnavailableError(f"{resources.member} has to pin the run again") from None
                # P4: a refusal is final, and no guarded append checks that `policy` is current.
                policy = await self._policies.get_policy()
                if policy.version == state.policy_version:
                    raise
                continue
            if write is None or write.guarded != guarded:
                key = get_permit_key(attempt.attempt_id, guarded.variant)
                await self._quotas.check_window_bytes(contract, attempt)
                await self._quotas.reserve_running_slot(key, attempt)
                write = self._start_append(entry, guarded)
            if not (refusals := await write.refusals):
                break
            key = get_permit_key(permit.attempt_id, permit.variant)
            await self._quotas.release_running_slot(key, attempt)
            if CLOSED_PREFIX + key in refusals:
                raise UnavailableError(f"the permit for {permit.attempt_id} is closed")
            if get_next_roster_key(resources.environment.roster) in refusals:
                raise UnavailableError(f"the roster of {resources.environment.node} is outdated")
            stored_keys += refusals
            if policy.successor_key in refusals:
                policy = await self._policies.get_policy()
        # The votes of rolled-back nodes may have completed the append.
        await self._check_hold(attempt, contract)
        shares = create_key_shares(resources.signer, contract, attempt, permit)
        return PermitGrant(
            resources.signer.sign(permit),
            step_key_shares=shares,
            attached_conditions=get_attached_conditions(contract, state),
            omitted_members=list_omitted_members(contract, state),
        )

    def start_write(
        self,
        entry: SignedContract,
        attempt: Attempt,
        decision: DecisionRecord,
        snapshot_ids: Iterable[str],
    ) -> PermitWrite:
        """Start the append that `grant_permit` needs if `decision` and the pin become final."""
        if self._quotas.limits_running_count(entry.contract.requester):
            raise RunningQuotaError("the permit needs a reservation under max_running first")
        roster = self._resources.environment.roster
        guarded = guard_permit(attempt, [decision], decision.policy_version, roster, snapshot_ids)
        return self._start_append(entry, guarded)

    async def _check_hold(self, attempt: Attempt, contract: Contract) -> None:
        hold = self._resources.hold
        await hold.check_receivers([attempt.holder.member])
        await hold.check_contract(attempt.holder.member, contract)

    def _has_fragments(self, contract: Contract, plan: Plan) -> bool:
        member = self._resources.member
        return member in contract.owners and bool(plan.get_fragments(member))

    def _has_limits(self, current: PolicyVersion, contract: Contract) -> bool:
        tables = contract.get_tables(self._resources.member)
        return any(map(current.policy.has_column_limits, tables))

    def _start_append(self, entry: SignedContract, guarded: GuardedPermit) -> PermitWrite:
        resources, attempt = self._resources, guarded.record.attempt
        key = get_permit_key(attempt.attempt_id, guarded.variant)
        record = resources.create_record(
            key, guarded.record, group=PERMIT_GROUP, topic=AUDIT_TOPIC, subject=entry.public_id
        )
        records = [record]
        resources.charge_records([attempt.holder.member, entry.contract.requester], records)
        self._index.add_permit(key, attempt)  # At once, so that concurrent requests count it.
        terms = guarded.record.list_index_terms()
        records += (Record(**get_audit_index_fields(term, record.time)) for term in terms)

        async def append_record() -> list[str]:
            try:
                await resources.ledger.append(records, [*guarded.guard, CLOSED_PREFIX + key])
            except GuardError as error:
                return error.keys
            return []

        return PermitWrite(guarded, resources.tasks.start(append_record()))

    async def _find_pin(self, attempt: Attempt) -> SlotRecord | None:
        """P4: only an attempt that names the snapshots of a later pin gets that one."""
        named = attempt.snapshots.get(self._resources.member)
        return await find_pin(
            self._resources,
            attempt.contract_id,
            attempt.slot,
            lambda pin: named in (None, pin.snapshots),
        )

    async def _find_outcome(self, attempt: Attempt, contract: Contract) -> Outcome | None:
        resources, key = self._resources, get_outcome_key(attempt.run_id)
        if contract.requester != resources.member:
            return None
        if attempt.kind == "execution":  # A missed outcome only wastes an attempt.
            record = resources.ledger.get_local(key)
        else:
            record = await resources.find_decided_record(key)
        return decode(record.value, Outcome) if record else None

    async def _find_origins(
        self, entry: SignedContract, approval: DecisionRecord, attempt: Attempt, policy_version: int
    ) -> dict[str, OriginApproval]:
        """Return the attempt's origins that this member approved. It cannot resolve the others."""
        resources = self._resources
        if not (contract_ids := await resolve_origins(resources, attempt.origin_ids)):
            return {}
        required_ids = await list_approval_dependencies(
            resources, entry.contract_id, entry.contract
        )
        origins, approvals = {}, {entry.contract_id: approval}
        for origin_id, contract_id in contract_ids.items():
            origin, decision = await self._contracts.get_contract(contract_id), None
            # The escrow can recompute a step. Any other refusal is reported, so it is recorded.
            is_optional = attempt.kind == "execution" and contract_id not in required_ids
            with suppress(RefusedError):
                decision = await self._renewals.get_current_approval(
                    origin, policy_version, is_optional=is_optional
                )
                approvals[contract_id] = decision
            origins[origin_id] = OriginApproval(origin.contract, decision)
        if entry.contract.attached_runs:
            await check_lineage_users(resources, self._contracts, self._renewals, approvals)
        return origins
