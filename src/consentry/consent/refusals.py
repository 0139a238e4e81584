"""Refusals that several services raise."""

from consentry.model.consent import Scope
from consentry.model.environment import Environment
from consentry.model.errors import RefusalReason, RefusedError


def create_revoked_error(member: str, scope: Scope | None) -> RefusedError:
    # The name of a rule or of another counterparty is the revoking member's own business.
    cause = "" if scope is None else f" (scope: {scope.kind})"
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


def check_expiry(environment: Environment, expires_at: float) -> None:
    if environment.get_time() >= expires_at:
        raise create_expired_error(environment.member)
