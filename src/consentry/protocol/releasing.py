"""Decides whether bytes may leave a node. Every kind of release passes `verify_release`.

To add a kind, add a `ReleaseContent` class with its rules for steps 3 and 5, and list its sender in
`closing.Closing.set_contract`, so that a fence reaches it. Only the bit of a key check is exempt
from that, or a paused holder would delay the revocation of every join.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol, assert_never

from msgspec.structs import replace

from consentry.ir.plan import ContainedPlan, KeyFlow, LocalJoin
from consentry.model.errors import PermissionDeniedError, RefusalReason, RefusedError
from consentry.model.identity import NodeId, Roster
from consentry.protocol.approving import (
    check_unexpired,
    create_expired_error,
    create_revoked_error,
    expand_scopes,
)
from consentry.protocol.constraints import merge_constraints
from consentry.protocol.containment import find_key_flow
from consentry.protocol.issuing import check_holder, check_members, get_next_roster_key
from consentry.protocol.key_checks import list_checked_joins
from consentry.wire.attachments import AttachedFrame
from consentry.wire.consent import Attempt, Permit
from consentry.wire.contract import Conditions, Contract
from consentry.wire.records import PermitSet, ScopeGeneration
from consentry.wire.runs import get_requester
from consentry.wire.signing import Signer


class Origin(Protocol):
    """A contract whose releases are behind a stored object."""

    @property
    def origin_id(self) -> str: ...

    @property
    def approvers(self) -> tuple[str, ...]: ...


@dataclass(frozen=True, slots=True)
class _ContractContent:
    contract_id: str
    contract: Contract
    plan: ContainedPlan  # As the sender derives it from `contract`

    @property
    def approvers(self) -> tuple[str, ...]:
        return self.contract.approvers

    @property
    def expires_at(self) -> float:
        return self.contract.expires_at


@dataclass(frozen=True, slots=True)
class FragmentContent(_ContractContent):
    """Owner to holder. The owner takes the fragment from `plan`, never from the request."""


@dataclass(frozen=True, slots=True)
class PreconditionContent(_ContractContent):
    """Owner to holder: whether the preconditions of the owner's permit hold."""


@dataclass(frozen=True, slots=True)
class FrameContent(_ContractContent):
    """The requester's member to holder."""

    frame: AttachedFrame


@dataclass(frozen=True, slots=True)
class JoinKeyContent(_ContractContent):
    """Holder to owner."""

    flow: KeyFlow


@dataclass(frozen=True, slots=True)
class KeyCheckContent(_ContractContent):
    """Holder to owner: whether it asks for a proof, and then for only the matching rows."""

    join: LocalJoin


@dataclass(frozen=True, slots=True, kw_only=True)
class ResultContent:
    """Escrow to the gateway that is the holder."""

    contract_id: str
    approvers: tuple[str, ...]
    expires_at: float
    run_id: str
    result_id: str
    origins: Sequence[Origin]
    conditions: Conditions  # Those that the result was checked against
    row_count: int
    deleted_at: float | None  # By the clock of the node that deleted it
    is_evicted: bool = False  # Whether a user of the escrow deleted it
    partition_members: Collection[str] = ()  # The recipients of a partitioned result


# What would leave, as the sender's own ledger describes it
ReleaseContent = (
    FragmentContent
    | FrameContent
    | PreconditionContent
    | JoinKeyContent
    | KeyCheckContent
    | ResultContent
)


@dataclass(frozen=True, slots=True, kw_only=True)
class Release:
    content: ReleaseContent
    sender: NodeId
    receiver: NodeId  # As authenticated by TLS
    attempt: Attempt
    permits: Mapping[str, Permit]  # By issuer, from `authenticate_permits`
    # Of the permit of the sender's member, if it has one, and of the renewals since
    own_scopes: Sequence[ScopeGeneration]
    roster: Roster
    now: float


def get_fence_key(attempt_id: str) -> str:
    return f"fence/{attempt_id}"


def verify_release(release: Release) -> list[str]:
    """Return the guard for the release's record, or raise the refusal.

    The sender sends the first byte only once its own append under that guard has succeeded.
    """
    content, attempt, permits = release.content, release.attempt, release.permits
    attempt_id = attempt.attempt_id
    # 1. P1: the attempt belongs to the contract of the content.
    if attempt.contract_id != content.contract_id:
        raise PermissionDeniedError("the attempt names another contract")
    # 2. P1, P5: every approver has issued a permit for this one attempt.
    if missing := [approver for approver in content.approvers if approver not in permits]:
        raise PermissionDeniedError(f"the permit set lacks a permit of {', '.join(missing)}")
    for issuer, permit in permits.items():
        if permit.attempt_id != attempt_id:
            raise PermissionDeniedError(f"the permit of {issuer} names another attempt")
        if permit.is_provisional and not isinstance(content, PreconditionContent):
            raise PermissionDeniedError(f"{issuer} has not confirmed its preconditions")
    # 3. P1: the contract has this flow, between these two nodes, for this kind of attempt.
    _check_flow(release)
    # 4. P1: the contract is in force.
    check_unexpired(release.sender.member, release.now, content.expires_at)
    # 5. P1, P2: the content meets what the permits demand today.
    _check_content(release)
    # 6. P5: the receiver is a member, by a roster that the guard shows to be current.
    check_members(release.sender.member, release.roster, [release.receiver.member])
    # 7. P1, P2: either the append sees a fence or the sender's revocation, or they see the release.
    revocation_keys = dict.fromkeys(
        item.revocation_key for item in expand_scopes(release.own_scopes)
    )
    return [get_fence_key(attempt_id), get_next_roster_key(release.roster), *revocation_keys]


def authenticate_permits(
    signer: Signer, permit_set: PermitSet, approvers: Sequence[str]
) -> dict[str, Permit]:
    """P1: return the permits of `approvers`, or raise `PermissionDeniedError` for a forged one."""
    signed_permits = {signed.member: signed for signed in permit_set.permits}
    return {
        member: signer.verify(signed_permits[member], Permit)
        for member in approvers
        if member in signed_permits
    }


def check_plan_ids(member: str, plan: ContainedPlan, permits: Mapping[str, Permit]) -> None:
    """P1, P4: all permits of an execution name one plan, which is the one that `member` runs."""
    if others := [issuer for issuer, permit in permits.items() if permit.plan_id != plan.plan_id]:
        raise PermissionDeniedError(
            f"the permit of {', '.join(others)} names another plan than {member} derives; check "
            "that all nodes of these members run the same Consentry version"
        )


def are_origins_permitted(origins: Iterable[Origin], permits: Mapping[str, Permit]) -> bool:
    """P2: return whether each approver of each origin has guarded its permit under that origin."""
    return all(
        approver in permits and origin.origin_id in permits[approver].origin_ids
        for origin in origins
        for approver in origin.approvers
    )


def _check_flow(release: Release) -> None:
    content, attempt, member = release.content, release.attempt, release.sender.member
    match content:
        case FragmentContent() | PreconditionContent():
            holder, kind = release.receiver, "execution"
            is_declared = member in content.contract.owners
        case FrameContent(contract=contract, frame=frame):
            holder, kind = release.receiver, "execution"
            is_declared = member == contract.requester and frame in contract.attachments
        case JoinKeyContent(contract=contract, flow=flow):
            holder, kind = release.sender, "execution"
            approved = find_key_flow(contract.flows, content.plan.plan, flow)
            receivers = contract.get_key_receivers(approved) if approved else []
            is_declared = release.receiver.member in receivers
        case KeyCheckContent(contract=contract, plan=plan, join=join):
            holder, kind = release.sender, "execution"
            constraints = merge_constraints(contract, release.permits)
            is_declared = release.receiver.member in contract.owners and (
                join in list_checked_joins(contract.flows, plan.plan, constraints)
            )
        case ResultContent():
            holder, kind = release.receiver, "delivery"
            named = (attempt.escrow, attempt.run_id, attempt.result_id)
            is_declared = named == (member, content.run_id, content.result_id)
        case _:
            assert_never(content)
    check_holder(holder, attempt)
    if attempt.kind != kind:
        raise PermissionDeniedError(f"this release needs permits of the kind {kind!r}")
    if not is_declared:
        raise PermissionDeniedError(
            f"the permits cover no such flow from {member} to {release.receiver.member}"
        )


def _check_content(release: Release) -> None:
    content = release.content
    match content:
        case FragmentContent() | FrameContent() | PreconditionContent() | KeyCheckContent():
            # Conditions limit the result, not the fragment.
            check_plan_ids(release.sender.member, content.plan, release.permits)
        case JoinKeyContent():
            check_plan_ids(release.sender.member, content.plan, release.permits)
            if not merge_constraints(content.contract, release.permits).allows_pass("shared_keys"):
                raise PermissionDeniedError("no join keys are sent under a minimum group size")
        case ResultContent():
            _check_result(release.sender.member, content, release.permits)
        case _:
            assert_never(content)


def create_evicted_error(escrow: str) -> RefusedError:
    message = f"the escrow {escrow} has evicted the result. Run the contract again."
    return RefusedError(RefusalReason.RESULT_EVICTED, escrow, message)


def _check_result(escrow: str, result: ResultContent, permits: Mapping[str, Permit]) -> None:
    if not are_origins_permitted(result.origins, permits):
        raise PermissionDeniedError("the permits do not name every origin of the result")
    if result.is_evicted:
        raise create_evicted_error(escrow)
    if result.deleted_at is not None:
        if result.deleted_at >= result.expires_at:
            raise create_expired_error(escrow)
        raise create_revoked_error(escrow, None)
    for issuer, permit in permits.items():
        row_count: int | None = result.row_count
        members = result.partition_members
        if members and issuer in (get_requester(result.run_id), *members):
            # P1: by lowering its row limit, that member could count the rows of all partitions.
            row_count = result.conditions.max_result_rows
        check_result_conditions(issuer, permit.conditions, result.conditions, row_count)


def check_result_conditions(
    issuer: str, required: Conditions, checked: Conditions, row_count: int | None
) -> None:
    """P1: a result that was checked against `checked` meets what `issuer` requires today."""
    if not replace(checked, max_result_rows=row_count).implies(required):
        raise RefusedError(
            RefusalReason.POLICY_VIOLATION,
            issuer,
            f"{issuer} has tightened its conditions since the result was computed. "
            "Submit a new contract.",
        )
