"""The officers' approvals of a contract that count towards its decision."""

from collections.abc import Sequence

from consentry.consent.resources import Resources
from consentry.ledger.interface import CLOSED_PREFIX
from consentry.model.encoding import compute_digest, decode
from consentry.model.records import AUDIT_TOPIC, EndorsementRecord, ScopeGeneration
from consentry.protocol.approving import is_endorsement_current


def get_endorsement_prefix(contract_id: str) -> str:
    return f"endorsement/{contract_id}/"


def get_endorsement_key(contract_id: str, user: str, scopes: Sequence[ScopeGeneration]) -> str:
    return f"{get_endorsement_prefix(contract_id)}{user}/{compute_digest(tuple(scopes))[:16]}"


async def list_endorsements(
    resources: Resources, contract_id: str, scopes: Sequence[ScopeGeneration]
) -> list[EndorsementRecord]:
    """Omit each endorsement that was refused, or precedes a reinstatement of one of `scopes`."""
    records = await resources.ledger.list_records(AUDIT_TOPIC, subject=contract_id)
    records = [record for record in records if record.key.startswith("endorsement/")]
    closures = await resources.ledger.read([CLOSED_PREFIX + record.key for record in records])
    endorsements = (
        decode(record.value, EndorsementRecord)
        for record in records
        if CLOSED_PREFIX + record.key not in closures
    )
    return [item for item in endorsements if is_endorsement_current(item, scopes)]


async def list_endorsers(
    resources: Resources,
    endorsements: Sequence[EndorsementRecord],
    scopes: Sequence[ScopeGeneration],
) -> tuple[str, ...]:
    """P2: omit the officer of an endorsement that is revoked by a scope outside `scopes`.

    The guard of the decision covers `scopes` themselves.
    """

    def list_revocation_keys(endorsement: EndorsementRecord) -> list[str]:
        named = {item.scope for item in endorsement.scopes}
        # Any revocation of a scope that a policy has added since may follow the endorsement.
        added = (ScopeGeneration(item.scope, 0) for item in scopes if item.scope not in named)
        endorsed = (*endorsement.scopes, *added)
        return [item.revocation_key for item in endorsed if item not in scopes]

    keys = dict.fromkeys(key for item in endorsements for key in list_revocation_keys(item))
    revocations = await resources.ledger.read(list(keys))
    valid = (e for e in endorsements if revocations.keys().isdisjoint(list_revocation_keys(e)))
    return tuple(dict.fromkeys(item.user for item in valid))
