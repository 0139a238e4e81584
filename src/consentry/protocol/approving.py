"""Whether a member's approval holds, and which records would withdraw it."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from consentry.model.errors import RefusalReason, RefusedError
from consentry.wire.consent import MEMBER_SCOPE_KINDS, Scope
from consentry.wire.contract import Contract, GroupSizeWaiver
from consentry.wire.dependencies import InvalidatedSet
from consentry.wire.records import (
    VOID_PREFIX,
    DecisionRecord,
    EndorsementRecord,
    ScopeGeneration,
    get_sequence_key,
)

NO_LONGER_APPROVED = "its policy no longer approves it"


def create_revoked_error(member: str, scope: Scope | None) -> RefusedError:
    # The name of a rule or of another counterparty is the revoking member's own business.
    cause = "" if scope is None else f" (scope: {scope.kind})"
    if scope is not None and scope.kind == "counterparty":
        cause += ". A counterparty is any member in owners, approvers, recipients and escrows"
    return RefusedError(
        RefusalReason.REVOKED,
        member,
        f"{member} has revoked an approval that this run depends on{cause}. "
        f"Ask an officer of {member}, then submit a new contract.",
    )


def create_expired_error(member: str) -> RefusedError:
    return RefusedError(
        RefusalReason.EXPIRED,
        member,
        "the contract has expired. Submit it again, with a longer valid_for if necessary.",
    )


def create_run_limit_error(member: str, max_runs: int) -> RefusedError:
    return RefusedError(
        RefusalReason.RUN_LIMIT_REACHED,
        member,
        f"the contract allows {max_runs} run(s), and all are used. "
        "Submit a new contract, with a higher max_runs if necessary.",
    )


def check_unexpired(member: str, now: float, expires_at: float) -> None:
    """P1: a contract covers nothing from `expires_at` on."""
    if now >= expires_at:
        raise create_expired_error(member)


def check_approved(member: str, decision: DecisionRecord) -> None:
    """P1: only an explicit yes is an approval."""
    if not decision.is_approved:
        raise RefusedError(
            decision.reason or RefusalReason.REJECTED,
            member,
            f"{member} refused the contract: {decision.message}",
        )


def expand_scopes(scopes: Iterable[ScopeGeneration]) -> list[ScopeGeneration]:
    """P2: add the lower-case scope of a purpose that a release up to 0.4.0 stored as written."""
    expanded = []
    for item in scopes:
        expanded.append(item)
        if (folded := item.scope.fold_case()) != item.scope:
            expanded.append(ScopeGeneration(folded, 0))
    return expanded


def is_endorsement_current(
    endorsement: EndorsementRecord, scopes: Iterable[ScopeGeneration]
) -> bool:
    """P2: return whether `endorsement` and `scopes` agree on each common scope's generation."""
    generations = {item.scope: item.generation for item in endorsement.scopes}
    return all(generations.get(item.scope, item.generation) == item.generation for item in scopes)


def check_unrevoked(member: str, decision: DecisionRecord, stored_keys: Sequence[str]) -> None:
    """P2: raise `RefusedError` if `stored_keys` includes a guard key of `decision`."""
    for item in expand_scopes(decision.scopes):
        if item.revocation_key in stored_keys:
            raise create_revoked_error(member, item.scope)
    if get_sequence_key(VOID_PREFIX, decision.void_number) in stored_keys:
        raise create_revoked_error(member, None)


def list_barred_escrows(approval: DecisionRecord, proposal: DecisionRecord) -> list[str]:
    """P1, P4: return the escrows of `proposal` that no renewal adds to `approval`.

    These are the ones that it has dropped, and those that a revocation may have kept out of it.
    """
    earlier_scopes = {item.scope for item in approval.scopes}
    revoked_names = {
        item.scope.name
        for item in proposal.scopes
        if item.scope.kind in MEMBER_SCOPE_KINDS
        and item.scope not in earlier_scopes
        and item.generation > 0
    }
    return [
        escrow
        for escrow in proposal.escrows
        if escrow not in approval.escrows
        and (Scope("escrow", escrow) in earlier_scopes or escrow in revoked_names)
    ]


def renew_approval(
    member: str, approval: DecisionRecord, proposal: DecisionRecord, revoked_scope: Scope | None
) -> DecisionRecord:
    """Return the decision that follows `approval`, given its evaluation under a newer policy.

    P2, P4: what one decision of the sequence refuses, every later one refuses. So a refusal is a
    decision too, which the member records before it reports it, and which has no successor.
    """
    earlier_scopes = {item.scope for item in expand_scopes(approval.scopes)}
    if revoked_scope in earlier_scopes:  # The revocation's own record is already final.
        raise create_revoked_error(member, revoked_scope)
    barred_escrows = list_barred_escrows(approval, proposal)
    escrows = tuple(escrow for escrow in proposal.escrows if escrow not in barred_escrows)
    if revoked_scope is not None:
        reason, cause = RefusalReason.REVOKED, f"the {revoked_scope.kind} it depends on is revoked"
    elif not proposal.is_approved:
        is_untrusted = proposal.reason is RefusalReason.NO_TRUSTED_ESCROW
        reason = RefusalReason.NO_TRUSTED_ESCROW if is_untrusted else RefusalReason.POLICY_VIOLATION
        cause = proposal.message
    elif (waiver := _find_missing_waiver(approval, proposal)) is not None:
        reason = RefusalReason.POLICY_VIOLATION
        cause = (
            "its officers have not waived the current min_group_size, and the query is not in a "
            f"safe form, because {waiver.reason}"
        )
    elif not escrows:
        reason, cause = RefusalReason.NO_TRUSTED_ESCROW, "it has distrusted or revoked each escrow"
    else:
        return replace(
            proposal,
            officers=approval.officers,
            conditions=approval.conditions.merge(proposal.conditions),
            escrows=escrows,
            scopes=tuple(dict.fromkeys(approval.scopes + proposal.scopes)),
            void_number=approval.void_number,
            # The officers' waiver outlasts a policy that does not need all of it.
            group_size_waiver=(
                proposal if proposal.rule or approval.rule else approval
            ).group_size_waiver,
        )
    message = f"{NO_LONGER_APPROVED}: {cause}. Submit a new contract."
    return replace(
        proposal,
        is_approved=False,
        reason=reason,
        message=message,
        escrows=(),
        group_size_waiver=None,
    )


def adds_requirements(approval: DecisionRecord, other: DecisionRecord) -> bool:
    """Return whether `approval` has a condition or scope that `other` lacks, or fewer escrows."""
    return not (
        other.conditions.merge(approval.conditions) == other.conditions
        and set(approval.scopes) <= set(other.scopes)
        and set(approval.escrows) >= set(other.escrows)
    )


def inherit_approval(proposal: DecisionRecord, parent: DecisionRecord) -> DecisionRecord:
    """P1, P2: a child's approval has each condition and scope of its standing contract's."""
    return replace(
        proposal,
        conditions=parent.conditions.merge(proposal.conditions),
        escrows=tuple(escrow for escrow in proposal.escrows if escrow in parent.escrows),
        scopes=tuple(dict.fromkeys(parent.scopes + proposal.scopes)),
    )


def _find_missing_waiver(
    approval: DecisionRecord, proposal: DecisionRecord
) -> GroupSizeWaiver | None:
    """P1: a renewal waives only what a template waives now, or what the officers have waived."""
    if proposal.group_size_waiver is None or proposal.rule is not None:
        return None
    given = approval.group_size_waiver if approval.rule is None else None
    return None if proposal.group_size_waiver.is_within(given) else proposal.group_size_waiver


def get_guard_keys(decision: DecisionRecord) -> list[str]:
    """P2, P3: return the keys of the records that would withdraw the approval."""
    keys = [scope.revocation_key for scope in expand_scopes(decision.scopes)]
    keys.append(get_sequence_key(VOID_PREFIX, decision.void_number))
    return keys


def is_covered(scopes: Iterable[ScopeGeneration], revoked: ScopeGeneration) -> bool:
    """P2: return whether the revocation of `revoked` covers a permit or approval with `scopes`."""
    return depends_on(scopes, InvalidatedSet([revoked.dependency]))


def depends_on(scopes: Iterable[ScopeGeneration], invalidated: InvalidatedSet) -> bool:
    return invalidated.contains_any(
        item.dependency for item in expand_scopes(scopes) if item.scope.kind in invalidated.kinds
    )


def get_coverage_end(contract: Contract) -> float:
    """Return the time after which no execution can depend on an approval of `contract`."""
    return contract.expires_at + (contract.reuse.retention_seconds if contract.reuse else 0)
