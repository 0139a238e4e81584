"""Finds the permits that a revocation covers, also through the renewal of an approval.

A permit's record has the scopes of the decision at its issue. A renewal may add a rule or an escrow
while that permit is open, and their revocation then covers the permit too.
"""

from collections.abc import Sequence

from consentry.consent.approval.decisions import RENEWAL_GROUP, get_decision_prefix
from consentry.consent.permits.open_permits import PERMIT_GROUP, OpenPermit
from consentry.consent.resources import Resources
from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.protocol.approving import is_covered
from consentry.wire.consent import MEMBER_SCOPE_KINDS
from consentry.wire.records import (
    DecisionRecord,
    PermitRecord,
    ScopeGeneration,
)

_ADDED_SCOPE_KINDS = ("rule", *MEMBER_SCOPE_KINDS)  # The others depend only on the contract


async def select_covered(
    resources: Resources, records: Sequence[Record], target: ScopeGeneration
) -> list[OpenPermit]:
    """Return the permits that a revocation of `target` has to close.

    `records` are the open ones of `PERMIT_GROUP` and `RENEWAL_GROUP`.
    """
    permits = {r.key: decode(r.value, PermitRecord) for r in records if r.group == PERMIT_GROUP}
    others = {key: item for key, item in permits.items() if not is_covered(item.scopes, target)}
    if others and target.scope.kind in _ADDED_SCOPE_KINDS:
        lineages = {key: item.list_contract_ids() for key, item in others.items()}
        contract_ids = dict.fromkeys(item for lineage in lineages.values() for item in lineage)
        decisions = await resources.ledger.read_last(list(map(get_decision_prefix, contract_ids)))
        scopes = [(r.key, decode(r.value, DecisionRecord).scopes) for r in decisions.values()]
        scopes += [
            (record.key, decode(record.value, tuple[ScopeGeneration, ...]))
            for record in records
            if record.group == RENEWAL_GROUP
        ]
        covered_ids = {key.split("/")[1] for key, items in scopes if is_covered(items, target)}
        others = {key: others[key] for key in others if covered_ids.isdisjoint(lineages[key])}
    return [OpenPermit(key, item.attempt) for key, item in permits.items() if key not in others]
