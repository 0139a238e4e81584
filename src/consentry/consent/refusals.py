"""Checks a contract's expiry against the node's clock."""

from consentry.model.environment import Environment
from consentry.protocol.approving import check_unexpired


def check_expiry(environment: Environment, expires_at: float) -> None:
    check_unexpired(environment.member, environment.get_time(), expires_at)
