"""The revocation scopes of an approval, and their generations."""

from consentry.contracts.hashes import get_template_hash
from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.policy.evaluation import Evaluation
from consentry.wire.consent import MEMBER_SCOPE_KINDS, Scope
from consentry.wire.contract import Contract
from consentry.wire.records import ReviewRecord, ReviewSummary, ScopeGeneration, ScopeRecord

SCOPE_PREFIX = "scope/"
REVOCATION_GROUP = "revocation"  # Open until acknowledged
# Reviews that a quota keeps out of the officers' inbox. They fix the scope generations only.
DEFERRED_REVIEW_GROUP = "deferred_review"


def get_review_prefix(contract_id: str) -> str:
    """Return the prefix of the contract's reviews. The id of the waiting run follows it."""
    return f"review/{contract_id}/"


def get_deferred_review_key(contract_id: str, run_id: str) -> str:
    """The key sorts before those of the contract's reviews in the inbox, which replace it."""
    return f"{get_review_prefix(contract_id)}.{run_id}"


def summarize_review(contract: Contract) -> ReviewSummary:
    requester = f"{contract.requester}/{contract.requester_user}"
    return ReviewSummary(
        requester, contract.purpose, get_template_hash(contract), contract.title[:100]
    )


def list_scopes(
    contract_id: str, contract: Contract, member: str, evaluation: Evaluation
) -> list[Scope]:
    """Return every scope whose revocation withdraws the approval of `member`."""
    parties = {*contract.approvers, *contract.recipient_members, *evaluation.escrows} - {member}
    scopes = [Scope("contract", contract_id), Scope("purpose", contract.purpose).fold_case()]
    scopes += [Scope("table", table) for table in contract.get_tables(member)]
    scopes += [Scope("counterparty", party) for party in sorted(parties)]
    scopes += [Scope("escrow", escrow) for escrow in evaluation.escrows]
    if evaluation.action == "approve" and evaluation.rule is not None:
        scopes.append(Scope("rule", evaluation.rule))
    return scopes


def list_escrow_scopes(contract: Contract, member: str) -> list[Scope]:
    """Return the scopes that an approval of `member` has for the escrows, if it trusts them all."""
    scopes = [Scope("counterparty", escrow) for escrow in contract.escrows if escrow != member]
    return scopes + [Scope("escrow", escrow) for escrow in contract.escrows]


def get_generation(scope: Scope, last_record: Record | None) -> tuple[ScopeGeneration, bool]:
    """Return the current generation and whether it is revoked, given the scope's last record."""
    if last_record is None:
        return ScopeGeneration(scope, 0), False
    current = decode(last_record.value, ScopeRecord).target
    return current, last_record.key == current.revocation_key


def list_reviewed_scopes(review: Record | None, contract: Contract, member: str) -> list[Scope]:
    """Return the scopes from when the contract became pending, which no later policy removes.

    A review without scopes counts every listed escrow as trusted.
    """
    if review is None:
        return []
    reviewed = decode(review.value, ReviewRecord).scopes
    return [item.scope for item in reviewed] or list_escrow_scopes(contract, member)


def get_pending_generation(
    scope: Scope, last_record: Record | None, review: Record | None
) -> tuple[ScopeGeneration, bool]:
    """Like `get_generation`, for an undecided contract: a revocation since `review` is final."""
    current, is_revoked = get_generation(scope, last_record)
    if review is None or last_record is None:
        return current, is_revoked
    reviewed = decode(review.value, ReviewRecord).scopes
    if not reviewed and not is_revoked and review.time < last_record.time:
        return ScopeGeneration(scope, current.generation - 1), True
    for item in reviewed:
        if item.scope == scope and item.generation < current.generation:
            return item, True
    return current, is_revoked


def is_omitted_escrow(scope: Scope, evaluation: Evaluation, review: Record | None) -> bool:
    """Return whether a first approval leaves out the escrow that the revoked `scope` names.

    It does not if `review` names the scope, since the revocation then covered the pending contract.
    """
    if scope.kind not in MEMBER_SCOPE_KINDS or scope.name not in evaluation.escrows:
        return False
    if review is None:
        return True
    reviewed = decode(review.value, ReviewRecord).scopes
    return bool(reviewed) and all(item.scope != scope for item in reviewed)
