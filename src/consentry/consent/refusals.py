"""Checks a contract's expiry against the node's clock."""

from consentry.protocol.approving import check_unexpired
from consentry.runtime.environment import Environment


def check_expiry(environment: Environment, expires_at: float) -> None:
    check_unexpired(environment.member, environment.get_time(), expires_at)
