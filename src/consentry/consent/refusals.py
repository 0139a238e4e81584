"""Refusals of a contract that several services raise."""

from consentry.model.errors import InvalidContractError
from consentry.protocol.approving import check_unexpired
from consentry.runtime.environment import Environment
from consentry.wire.contract import Conditions


def check_expiry(environment: Environment, expires_at: float) -> None:
    check_unexpired(environment.member, environment.get_time(), expires_at)


def create_unsafe_form_error(conditions: Conditions, violation: str) -> InvalidContractError:
    return InvalidContractError(
        f"conditions.min_group_size: the query is not in a safe form, because {violation}. Remove "
        "min_group_size, return the size of each group, as in count(*) AS group_size, and add the "
        "postcondition (conditions.post) "
        f"SELECT count(*) = 0 FROM result WHERE group_size < {conditions.min_group_size}"
    )
