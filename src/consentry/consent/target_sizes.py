"""Tells the escrow whether a speculative key check could save enough bytes to pay for its round."""

from collections.abc import Mapping

from consentry.consent.resources import Resources
from consentry.model.consent import Permit
from consentry.model.contract import Contract
from consentry.model.errors import NotFoundError
from consentry.model.plan import Plan
from consentry.protocol.key_checks import list_checked_joins

_SMALL_TABLE_BYTES_MAX = 256 << 10  # As stored


async def has_large_target(
    resources: Resources,
    contract: Contract,
    plan: Plan,
    permit: Permit,
    snapshots: Mapping[str, str],
) -> bool:
    """`snapshots` are this member's, by table.

    The answer derives from rows, so it covers only checks that `contract` and `permit` allow.
    """
    for join in list_checked_joins(contract, plan, {resources.member: permit}):
        if join.check is None or not join.check.is_speculative:
            continue
        target = plan.get_fragment(join.target_fragment)
        if target.owner in (None, resources.member) and target.table in snapshots:
            try:
                byte_count = await resources.tables.get_stored_bytes(snapshots[target.table])
            except NotFoundError:  # The release reports that
                continue
            if byte_count > _SMALL_TABLE_BYTES_MAX:
                return True
    return False
