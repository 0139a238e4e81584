"""Conditions that disclose rows, or that check less than they appear to. Each needs an officer."""

from collections.abc import Iterable

from msgspec.structs import replace

from consentry.consent.resources.data import EngineResources
from consentry.policy.preconditions import list_counted_tables
from consentry.wire.contract import Conditions, Contract


def find_disclosing_condition(contract: Contract, member: str, added: Conditions) -> str | None:
    """Return how the contract's own conditions test rows that the requester does not receive.

    A condition that the policy's conditions `added` imply discloses nothing more than they do.
    """
    if member == contract.requester and not contract.get_fragments(member):
        return None
    if not contract.hides_rows_from_requester:
        return None
    own = replace(contract.conditions, strict_groups=False)
    if added.merge(own) == added:
        return None
    if contract.deliver:
        test = "the rows of every partition, since it and each recipient see"
    else:
        test = "a result that it does not get, since it sees"
    return f"the contract's own conditions let {contract.requester} test {test} whether they hold"


async def find_filtered_precondition(
    resources: EngineResources, contract: Contract, expressions: Iterable[str]
) -> str | None:
    """Return how one of `expressions` counts rows of this member that the result may not use."""
    member = resources.member
    if not (counted := list_counted_tables(expressions, contract.get_tables(member))):
        return None
    for owner, table in await resources.engine.find_filtered_tables(contract.computation):
        if owner in (None, member) and table in counted:
            return (
                f"a precondition counts all rows of {table} that {member} releases, but the SQL "
                "can then drop all but one, by a join, a subquery, LIMIT or another filter"
            )
    return None
