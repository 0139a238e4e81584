"""Tells the escrow whether a speculative key check could save enough bytes to pay for its round.

The answer derives from rows. So it covers only the checks that the contract and the permit allow,
and the owner logs it in the permit's append.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress

from consentry.consent.resources import Resources
from consentry.ledger.interface import Record
from consentry.model.consent import Attempt, Permit
from consentry.model.contract import Contract
from consentry.model.errors import NotFoundError
from consentry.model.plan import Plan
from consentry.model.records import (
    AUDIT_TOPIC,
    TARGET_SIZE_PREFIX,
    ReleaseRecord,
    get_audit_index_fields,
)
from consentry.protocol.key_checks import list_checked_joins

_SMALL_TABLE_BYTES_MAX = 256 << 10  # As stored


def list_sized_tables(member: str, contract: Contract, plan: Plan, permit: Permit) -> list[str]:
    """Return the tables of `member` whose size the reply with `permit` may depend on."""
    if member not in contract.owners or not plan.local_joins:
        return []
    targets = (
        plan.get_fragment(join.target_fragment)
        for join in list_checked_joins(contract, plan, {member: permit})
        if join.check is not None and join.check.is_speculative
    )
    return sorted({target.table for target in targets if target.owner in (None, member)})


def create_size_records(
    resources: Resources, attempt: Attempt, tables: Sequence[str]
) -> list[Record]:
    """Return an audit record for each of `tables`, and their index records."""
    records = []
    for table in tables:
        value = ReleaseRecord(
            kind="target_size",
            contract_id=attempt.contract_id,
            run_id=attempt.run_id,
            attempt_id=attempt.attempt_id,
            sender=resources.environment.node,
            destination=attempt.holder,
            table=table,
        )
        key = f"{TARGET_SIZE_PREFIX}{value.attempt_id}/{resources.environment.create_id()}"
        record = resources.create_record(key, value, topic=AUDIT_TOPIC, subject=value.contract_id)
        terms = value.list_index_terms()
        records += [record, *(Record(**get_audit_index_fields(t, record.time)) for t in terms)]
    return records


async def has_large_target(resources: Resources, snapshot_ids: Iterable[str]) -> bool:
    for snapshot_id in snapshot_ids:
        with suppress(NotFoundError):  # The release reports that
            if await resources.tables.get_stored_bytes(snapshot_id) > _SMALL_TABLE_BYTES_MAX:
                return True
    return False
