"""The officers' approvals of a contract that count towards its decision."""

from collections.abc import Sequence

from consentry.consent.resources import Resources
from consentry.model.encoding import decode
from consentry.model.records import AUDIT_TOPIC, EndorsementRecord, ScopeGeneration
from consentry.protocol.approving import is_endorsement_current


def get_endorsement_prefix(contract_id: str) -> str:
    return f"endorsement/{contract_id}/"


async def list_endorsements(
    resources: Resources, contract_id: str, scopes: Sequence[ScopeGeneration]
) -> list[EndorsementRecord]:
    """Omit each endorsement that precedes a reinstatement of one of `scopes`."""
    records = await resources.ledger.list_records(AUDIT_TOPIC, subject=contract_id)
    endorsements = (
        decode(record.value, EndorsementRecord)
        for record in records
        if record.key.startswith("endorsement/")
    )
    return [item for item in endorsements if is_endorsement_current(item, scopes)]
