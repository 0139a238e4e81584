"""Issues permits under the revocation guard, and verifies complete permit sets."""

import asyncio
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.decisions import (
    Decisions,
    check_unrevoked,
    get_coverage_end,
    get_guard_keys,
    get_origin_key,
)
from consentry.consent.messages import FinishedAttempt, PermitGrant, RequestPermit, ReturnPermits
from consentry.consent.policies import Policies
from consentry.consent.preconditions import enforce_preconditions
from consentry.consent.refusals import check_expiry, create_revoked_error
from consentry.consent.resources import Resources
from consentry.ledger.interface import CLOSED_PREFIX, GuardError
from consentry.model.consent import Attempt, Permit
from consentry.model.contract import Conditions, Contract, is_recipient
from consentry.model.encoding import compute_digest, decode
from consentry.model.errors import (
    InvalidRequestError,
    PermissionDeniedError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.model.records import (
    AUDIT_TOPIC,
    POLICY_PREFIX,
    DecisionRecord,
    PermitClosure,
    PermitRecord,
    PermitSet,
    SlotRecord,
    get_sequence_key,
    get_slot_key,
)
from consentry.model.runs import Outcome, get_outcome_key
from consentry.model.signing import Signer
from consentry.transport.interface import Peer

PERMIT_GROUP = "permit"
ORIGIN_COUNT_MAX = 64


def get_permit_key(attempt_id: str, variant: str) -> str:
    return f"permit/{attempt_id}/{variant}"


def check_holder(node: NodeId, attempt: Attempt) -> None:
    if node != attempt.holder:
        raise PermissionDeniedError(f"{node} is not the holder {attempt.holder}")


def verify_permit_set(
    signer: Signer,
    permit_set: PermitSet,
    approvers: Sequence[str],
    tags: Mapping[str, bytes] | None = None,
) -> dict[str, Permit]:
    """Return each approver's permit. Raises `PermissionDeniedError` unless the set is complete.

    `tags` replace signature checks that the holder has made: see journal/permit-macs.md.
    """
    signed_permits = {signed.member: signed for signed in permit_set.permits}
    missing = [approver for approver in approvers if approver not in signed_permits]
    if missing:
        raise PermissionDeniedError(f"the permit set lacks a permit of {', '.join(missing)}")
    attempt_id = permit_set.attempt.attempt_id
    # No other member has verified the holder's own signature.
    tags = {**(tags or {}), permit_set.attempt.holder.member: b""}
    permits = {
        member: signer.verify(signed_permits[member], Permit, tags.get(member))
        for member in approvers
    }
    for member, permit in permits.items():
        if permit.attempt_id != attempt_id:
            raise PermissionDeniedError(f"the permit of {member} names another attempt")
    return permits


@dataclass(frozen=True, slots=True)
class _Origin:
    origin_id: str
    decision: DecisionRecord


@dataclass(frozen=True, slots=True)
class PermitWrite:
    """A guarded append of a permit record."""

    variant: str
    guard: list[str]
    refusals: asyncio.Task[list[str]]  # The guard keys that replicas hold; empty on success


class Permits:
    def __init__(
        self, resources: Resources, contracts: Contracts, policies: Policies, decisions: Decisions
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._policies = policies
        self._decisions = decisions

    def start(self) -> None:
        self._resources.transport.register(RequestPermit, self._handle_request)
        self._resources.transport.register(
            ReturnPermits, lambda peer, request: self._accept_returns(peer, request.attempts)
        )

    async def _handle_request(self, peer: Peer, request: RequestPermit) -> PermitGrant:
        self.start_returns(peer, request)
        return await self.grant_permit(peer, request)

    def start_returns(self, peer: Peer, request: RequestPermit) -> None:
        """Close the permits that travel with `request`, whatever its own outcome."""
        if request.returns:
            self._resources.tasks.start(self._accept_returns(peer, request.returns))

    async def _accept_returns(self, peer: Peer, returns: Sequence[FinishedAttempt]) -> None:
        resources = self._resources
        closures = []
        for finished in returns:
            key = get_permit_key(finished.attempt_id, finished.variant)
            record = await resources.find_record(key)
            if record is None:
                continue
            attempt = decode(record.value, PermitRecord).attempt
            if attempt.kind == "execution":
                check_holder(peer.node, attempt)
            elif peer.member != attempt.escrow:  # A gateway is not trusted to have stopped.
                raise PermissionDeniedError(f"only {attempt.escrow} returns this delivery permit")
            closures.append(resources.create_closure(key, PermitClosure("holder")))
        # A lost closure only makes the sweep or a revocation ask the holder again.
        resources.ledger.publish(closures)

    async def grant_permit(
        self, peer: Peer, request: RequestPermit, write: PermitWrite | None = None
    ) -> PermitGrant:
        """`write` is an append for this request that was started before the approval was final."""
        signer = self._resources.signer
        attempt = request.attempt
        entry = await self._contracts.get_contract(attempt.contract_id)
        self.check_attempt(peer, attempt, entry.contract)
        pin = await self._get_pin(attempt)
        if entry.contract.requester == self._resources.member:
            await self._check_outcome(attempt)
        permit = signer.sign(await self._issue_permit(entry, attempt, pin, write))
        if attempt.kind == "delivery":
            return PermitGrant(permit)
        tags = signer.create_tags(permit, Permit, entry.contract.owners)
        return PermitGrant(permit, pin.size_classes, tags)

    def start_write(
        self,
        entry: SignedContract,
        attempt: Attempt,
        decisions: Sequence[DecisionRecord],
        policy_version: int,
        started: PermitWrite | None = None,
    ) -> PermitWrite:
        """Append the permit under the guards of `decisions`, unless `started` does exactly that."""
        resources = self._resources
        scopes = tuple(dict.fromkeys(scope for item in decisions for scope in item.scopes))
        variant = compute_digest(scopes)[:16]
        key = get_permit_key(attempt.attempt_id, variant)
        guard = [name for item in decisions for name in get_guard_keys(item)]
        guard += [get_sequence_key(POLICY_PREFIX, policy_version + 1), CLOSED_PREFIX + key]
        if started is not None and started.guard == guard:
            return started
        record = resources.create_record(
            key,
            PermitRecord(attempt, scopes),
            group=PERMIT_GROUP,
            topic=AUDIT_TOPIC,
            subject=attempt.contract_id,
        )
        resources.charge_records([attempt.holder.member, entry.contract.requester], [record])

        async def append_record() -> list[str]:
            try:
                # Either this append sees a revocation, or that revocation sees this permit.
                await resources.ledger.append([record], guard)
            except GuardError as error:
                return error.keys
            return []

        return PermitWrite(variant, guard, resources.tasks.start(append_record()))

    def check_attempt(self, peer: Peer, attempt: Attempt, contract: Contract) -> None:
        check_holder(peer.node, attempt)
        if attempt.escrow not in contract.escrows:
            raise PermissionDeniedError(f"{attempt.escrow} is not an escrow of the contract")
        if len(attempt.origin_ids) > ORIGIN_COUNT_MAX:
            raise InvalidRequestError(f"an attempt names at most {ORIGIN_COUNT_MAX} origins")
        if attempt.kind == "execution":
            if peer.member != attempt.escrow:
                raise PermissionDeniedError(f"{peer.member} is not the escrow {attempt.escrow}")
        elif not (
            attempt.recipient
            and attempt.recipient.startswith(f"{peer.member}/")
            and is_recipient(attempt.recipient, contract.recipients)
        ):
            raise RefusedError(
                RefusalReason.NOT_RECIPIENT,
                self._resources.member,
                f"{attempt.recipient} at {peer.member} is not a recipient of the contract",
            )

    async def _get_pin(self, attempt: Attempt) -> SlotRecord:
        member = self._resources.member
        key = get_slot_key(attempt.contract_id, attempt.slot)
        record = await self._resources.find_decided_record(key)
        if record is None:
            raise UnavailableError(f"{member} has not approved run {attempt.run_id}")
        pin = decode(record.value, SlotRecord)
        if pin.run_id != attempt.run_id:
            raise PermissionDeniedError(f"slot {attempt.slot} belongs to another run at {member}")
        if attempt.snapshots and attempt.snapshots.get(member, {}) != pin.snapshots:
            raise PermissionDeniedError(f"the attempt names snapshots that {member} did not pin")
        return pin

    async def _check_outcome(self, attempt: Attempt) -> None:
        """At the requester's member: execute only open runs, and deliver only the one outcome."""
        key = get_outcome_key(attempt.run_id)
        if attempt.kind == "execution":
            if self._resources.ledger.get_local(key) is not None:
                raise UnavailableError(f"run {attempt.run_id} has already finished")
            return
        record = await self._resources.find_decided_record(key)
        if record is None:
            raise UnavailableError(f"run {attempt.run_id} has no recorded outcome yet")
        result = decode(record.value, Outcome).result
        if result is None or (result.escrow, result.result_id) != (
            attempt.escrow,
            attempt.result_id,
        ):
            raise PermissionDeniedError(f"the attempt does not name the result of {attempt.run_id}")

    async def _issue_permit(
        self, entry: SignedContract, attempt: Attempt, pin: SlotRecord, write: PermitWrite | None
    ) -> Permit:
        resources, member, contract = self._resources, self._resources.member, entry.contract
        attempt_id = attempt.attempt_id
        stored_keys: list[str] = []  # Guard keys that a replica has reported
        policy = self._policies.get_known_policy()
        if policy.version == 0:
            policy = await self._policies.get_policy()
        while True:
            check_expiry(resources.environment, contract.expires_at)
            decision = await self._decisions.get_approval(entry, policy.version)
            check_unrevoked(member, decision, stored_keys)
            self._check_escrow(attempt, decision)
            conditions = contract.conditions.merge(decision.conditions)
            origins = await self._resolve_origins(
                contract, attempt, conditions, policy.version, stored_keys
            )
            if attempt.kind == "execution":
                await enforce_preconditions(resources, contract, conditions.pre, pin.snapshots)

            decisions = [decision, *(origin.decision for origin in origins)]
            write = self.start_write(entry, attempt, decisions, policy.version, write)
            if not (refusals := await write.refusals):
                origin_ids = tuple(origin.origin_id for origin in origins)
                is_pin_stated = attempt.kind == "execution" and not attempt.snapshots
                snapshots = pin.snapshots if is_pin_stated else {}
                return Permit(attempt_id, write.variant, conditions, origin_ids, snapshots)
            if CLOSED_PREFIX + get_permit_key(attempt_id, write.variant) in refusals:
                raise UnavailableError(f"the permit for {attempt_id} is closed")
            stored_keys += refusals
            if policy.successor_key in refusals:
                policy = await self._policies.get_policy()

    def _check_escrow(self, attempt: Attempt, decision: DecisionRecord) -> None:
        if attempt.escrow not in decision.escrows:
            member = self._resources.member
            raise RefusedError(
                RefusalReason.NO_TRUSTED_ESCROW,
                member,
                f"{member} does not trust {attempt.escrow} as an escrow. List another escrow.",
            )

    async def _resolve_origins(
        self,
        contract: Contract,
        attempt: Attempt,
        conditions: Conditions,
        policy_version: int,
        stored_keys: Sequence[str],
    ) -> list[_Origin]:
        """Return the origins that this member approved and that still allow the attempt.

        An execution permit omits any other origin, and the escrow then recomputes. A delivery
        permit is refused, because the result already derives from the origin.
        """
        resources, member = self._resources, self._resources.member
        origins = []
        for origin_id in attempt.origin_ids:
            record = await resources.find_record(get_origin_key(origin_id))
            if record is None:
                continue
            entry = await self._contracts.get_contract(decode(record.value, str))
            try:
                decision = await self._decisions.get_approval(entry, policy_version)
                check_unrevoked(member, decision, stored_keys)
                self._check_escrow(attempt, decision)
                origin = entry.contract
                if attempt.kind == "execution":
                    check_expiry(resources.environment, get_coverage_end(origin))
            except RefusedError:
                pass
            else:
                if (
                    origin.reuse is not None
                    and origin.reuse.admits(contract)
                    and conditions.implies(origin.conditions.merge(decision.conditions))
                ):
                    origins.append(_Origin(origin_id, decision))
                    continue
            if attempt.kind == "delivery":
                raise create_revoked_error(member, None)
        return origins
