"""Decides whether a contract may read the result of another. That must widen none of its terms."""

from msgspec.structs import replace

from consentry.model.errors import RefusalReason, RefusedError
from consentry.wire.contract import Conditions, Contract, is_recipient
from consentry.wire.runs import ResultTerms


def get_result_terms(contract_id: str, contract: Contract) -> ResultTerms:
    return ResultTerms(
        contract_id,
        contract.purpose,
        contract.recipients,
        contract.expires_at,
        is_partitioned=contract.deliver is not None,
    )


def find_widened_term(contract: Contract, terms: ResultTerms) -> str | None:
    """P1: return why `contract` may not read a result that has `terms`, or None if it may."""
    if contract.purpose != terms.purpose:
        return f"its purpose is {terms.purpose!r}, not {contract.purpose!r}"
    for name in (f"{contract.requester}/{contract.requester_user}", *contract.recipients):
        if not is_recipient(name, terms.recipients):
            return f"{name} is not among its recipients"
    if terms.is_partitioned and contract.recipient_members != [contract.requester]:
        return f"it is partitioned, so every recipient must be at {contract.requester}"
    if contract.expires_at > terms.expires_at:
        return "it expires earlier than this contract"
    return None


def check_attached_result(
    issuer: str, required: Conditions, checked: Conditions, row_count: int
) -> None:
    """P1: a run reads no attached result whose own fetch the conditions `required` would refuse."""
    if not replace(checked, max_result_rows=row_count).implies(required):
        cause = "it has tightened its conditions since that result was computed"
        raise create_attachment_error(issuer, cause)


def create_origin_error(member: str) -> RefusedError:
    message = f"the policy of {member} no longer approves a contract behind an attached run"
    return RefusedError(RefusalReason.REVOKED, member, message)


def create_attachment_error(member: str, cause: str) -> RefusedError:
    message = f"{member} does not let the contract read an attached run: {cause}"
    return RefusedError(RefusalReason.POLICY_VIOLATION, member, message)
